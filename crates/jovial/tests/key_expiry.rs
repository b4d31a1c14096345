//! The expiry of many idempotency keys, beside a long history of their table.

use std::path::Path;
use std::time::Duration;

use jovial_client::{CollectionSpec, KeyRange, ReadTarget, ReadTime};
use jovial_services_bench::Fleet;
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(90);
const KEY_COUNT: usize = 100_000;
const UPDATES_PER_POLL: usize = 2_000;

#[tokio::test]
async fn expire_many_keys_while_their_table_is_written() {
    let mut fleet = Fleet::start(Path::new(env!("CARGO_BIN_EXE_jovial")), 1).await.unwrap();
    let specs = [CollectionSpec::table("t/_idempotency")];
    let table = fleet.client.create_collections(&specs).await.unwrap().remove(0);
    let now = fleet.client.get_timestamp().await.unwrap().next();
    let mut transaction = fleet.lease.begin_transaction();
    for index in 0..KEY_COUNT {
        // Every other record lacks its commit timestamp, as one of release 0.4.0 does.
        let record = serde_json::json!({"v1": {
            "is_committed": false, "read_timestamp": now, "written_at": now,
            "committed_at": (index % 2 == 0).then_some(now),
        }});
        transaction.write(
            &table,
            format!("key-{index}").as_bytes(),
            record.to_string().as_bytes(),
            1,
        );
    }
    transaction.commit().await.unwrap();
    fleet.spawn_session(&["--idempotency-retention", "4s"]).await.unwrap();

    let keys = [ReadTarget::range(&table, KeyRange::new("key-", "key."))];
    let write_until_expired = async {
        for diff in [1, -1].into_iter().cycle() {
            let mut transaction = fleet.lease.begin_transaction();
            for index in 0..UPDATES_PER_POLL {
                transaction.write(&table, format!("other-{index}").as_bytes(), b"", diff);
            }
            transaction.commit().await.unwrap();
            let mut scan = fleet.client.scan(&keys, ReadTime::Latest).await.unwrap();
            if scan.next_chunk().await.unwrap().is_none() {
                return;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(TIMEOUT, write_until_expired).await.expect("the keys have not expired");
}
