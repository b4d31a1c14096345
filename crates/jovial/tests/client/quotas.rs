use jovial_client::{Error, Row, Rows};

use super::*;

#[tokio::test]
async fn free_space_over_a_storage_quota() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let source = &fixture.create(CollectionSpec::source("a/source")).await;
    commit_key(&fixture.lease, &[table], "key").await.unwrap();
    fixture.cluster.run(&["tenant", "set-quota", "a", "--storage", "1"]);
    let is_refused = async || commit_key(&fixture.lease, &[table], "other").await.is_err();
    wait_until("the quota to be enforced", is_refused).await;

    let mut transaction = fixture.lease.begin_transaction();
    transaction.write(table, b"key", b"value", -1);
    transaction.stage_all().await.unwrap();
    transaction.commit().await.unwrap();

    // The timeout is below the quota's retry-after, so a refusal is final.
    let lease = fixture.lease.with_timeout(Duration::from_secs(5));
    for (is_derived, diff, expected) in
        [(false, -1, Ok(())), (true, 1, Ok(())), (false, 1, Err(ErrorKind::Overloaded))]
    {
        let lease = if expected.is_ok() { &fixture.lease } else { &lease };
        let writer = lease.open_writer(source).await.unwrap();
        let writer = if is_derived { writer.mark_derived() } else { writer };
        let (upper, rows) = (writer.upper(), Rows::from_iter([Row { key: b"", value: b"", diff }]));
        let result = writer.compare_and_append(upper, upper.next(), vec![(upper, rows)]).await;
        assert_eq!(result.map_err(|error| Error::from(error).kind), expected);
    }
}

#[tokio::test]
async fn finish_a_staged_write_whose_chunks_each_outlast_the_timeout_at_the_write_rate() {
    let fixture = Fixture::start().await;
    fixture.cluster.run(&["tenant", "set-quota", "a", "--write-rate", "45kB"]);
    let table = &fixture.create_table("a/table").await;
    let mut transaction = fixture.lease.with_timeout(Duration::from_secs(10)).begin_transaction();
    (0..6).for_each(|key| transaction.write(table, &[key], &[0; 100_000], 1));
    transaction.write(table, b"staged", b"", 1);
    transaction.stage_all().await.unwrap();
    transaction.write(table, b"buffered", b"", 1);
    transaction.commit().await.unwrap();
    assert_eq!(fixture.read_keys(table, ReadTime::Latest).await.unwrap().len(), 8);
}

/// A known issue: each leader allows the whole rate.
#[tokio::test]
#[should_panic(expected = "the tenant exceeded its write rate")]
async fn enforce_one_write_rate_on_all_leaders_of_a_tenant() {
    let fixture = Fixture::start().await;
    // A leader that knows a table then knows the quota too.
    fixture.cluster.run(&["tenant", "set-quota", "a", "--write-rate", "1"]);
    let tables = [fixture.create_table("a/first").await, fixture.create_table("a/second").await];
    if tables[0].partition() == tables[1].partition() {
        fixture.move_collection(&tables[1]).await;
        fixture.client.describe_collection(&tables[1]).await.unwrap();
    }
    let find_leaders = async || {
        let first = fixture.find_leader(tables[0].partition()).await;
        [first, fixture.find_leader(tables[1].partition()).await]
    };
    // Each commit takes a day of the rate. Its retry-after exceeds the timeout, so a refusal is final.
    let mut commit_count = 0;
    wait_until("a write to each of two leaders", async || {
        let leaders = find_leaders().await;
        for table in &tables {
            let mut transaction = fixture.lease.begin_transaction();
            transaction.write(table, b"key", &[0; 86_400], 1);
            match transaction.commit().await {
                Ok(_) => commit_count += 1,
                Err(error) => assert_eq!(error.kind, ErrorKind::Overloaded, "{error}"),
            }
        }
        commit_count > 1 || (leaders[0] != leaders[1] && leaders == find_leaders().await)
    })
    .await;
    assert!(commit_count <= 1, "the tenant exceeded its write rate: commit_count={commit_count}");
}
