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
async fn count_open_stages_toward_a_storage_quota() {
    let fixture = Fixture::start().await;
    let (table, other) = (fixture.create_table("a/t").await, fixture.create_table("a/u").await);
    let mut transaction = fixture.lease.begin_transaction();
    (0..200u32).for_each(|key| transaction.write(&table, &key.to_be_bytes(), &[0; 1000], 1));
    transaction.stage_all().await.unwrap();
    fixture.cluster.run(&["tenant", "set-quota", "a", "--storage", "100kB"]);
    let is_over_quota =
        async || fixture.client.list_tenants().await.unwrap()[0].entry.is_over_storage_quota;
    wait_until("the stage to count", is_over_quota).await;
    let refusal = commit_key(&fixture.lease, &[&other], "key").await.unwrap_err();
    assert!(refusal.message.contains("storage quota"), "{refusal}");

    drop(transaction);
    wait_until("the dropped stage to stop counting", async || !is_over_quota().await).await;
}

#[tokio::test]
async fn accept_rows_after_deletion_beside_larger_collection_of_partition() {
    let fixture = Fixture::start().await;
    let table =
        &fixture.create(CollectionSpec::table("a/jobs").with_retention(Duration::ZERO)).await;
    let neighbour = &fixture.create_table("b/archive").await;
    let (collections, partition) = (vec![neighbour.id()], table.partition());
    let mutation = CatalogMutation::MoveCollections { collections, partition };
    fixture.client.change_catalog(mutation).await.unwrap();
    let write_rows = async |table, row_count: u32, diff| {
        let mut transaction = fixture.lease.begin_transaction();
        (0..row_count)
            .for_each(|key| transaction.write(table, &key.to_be_bytes(), &[0; 1000], diff));
        transaction.commit().await.unwrap()
    };
    let timestamp = write_rows(table, 100, 1).await;
    fixture.wait_until_since_above(table, timestamp).await;
    // This fills the memtable, so the retractions cancel rows of a file.
    write_rows(neighbour, 30_000, 1).await;
    fixture.cluster.run(&["tenant", "set-quota", "a", "--storage", "50kB"]);
    let is_accepted = async || commit_key(&fixture.lease, &[table], "key").await.is_ok();
    wait_until("the quota to be enforced", async || !is_accepted().await).await;

    write_rows(table, 100, -1).await;
    let is_nearly_empty = async || {
        write_rows(neighbour, 1, 1).await;
        let tenant = fixture.client.list_tenants().await.unwrap().remove(0);
        tenant.stored_bytes.is_some_and(|byte_count| byte_count < 1000)
    };
    wait_until("the size without garbage", is_nearly_empty).await;
    wait_until("an insert", is_accepted).await;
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

#[tokio::test]
async fn finish_staged_first_transaction_of_stream_at_write_rate() {
    let fixture = Fixture::start().await;
    fixture.cluster.run(&["tenant", "set-quota", "a", "--write-rate", "100kB"]);
    let table = &fixture.create_table("a/table").await;
    let mut stream = fixture.open_stream(None).await;
    let mut transaction = fixture.lease.begin_transaction();
    (0..6).for_each(|key| transaction.write(table, &[key], &[0; 100_000], 1));
    transaction.stage_all().await.unwrap();
    transaction.write(table, b"buffered", b"", 1);
    stream.submit(transaction).await.await.unwrap();
    assert_eq!(fixture.read_keys(table, ReadTime::Latest).await.unwrap().len(), 7);
}

/// Creates two tables of a tenant with `write_rate`, on partitions that have different leaders.
async fn create_tables_on_two_leaders(
    fixture: &Fixture,
    tenant: &str,
    write_rate: &str,
) -> [Collection; 2] {
    // A leader that knows a table then knows the quota too.
    fixture.cluster.run(&["tenant", "set-quota", tenant, "--write-rate", write_rate]);
    let tables = [
        fixture.create_table(&format!("{tenant}/first")).await,
        fixture.create_table(&format!("{tenant}/second")).await,
    ];
    if tables[0].partition() == tables[1].partition() {
        fixture.move_collection(&tables[1]).await;
    }
    for table in &tables {
        fixture.client.describe_collection(table).await.unwrap();
    }
    wait_until("two leaders", async || {
        let first = fixture.find_leader(tables[0].partition()).await;
        first != fixture.find_leader(tables[1].partition()).await
    })
    .await;
    tables
}

async fn commit_value(lease: &Lease, tables: &[&Collection], value_bytes: usize) -> Result<()> {
    let mut transaction = lease.begin_transaction();
    tables.iter().for_each(|table| transaction.write(table, b"key", &vec![0; value_bytes], 1));
    transaction.commit().await.map(drop)
}

/// Waits until each node has received what the leader of `partition` has sent so far.
async fn wait_for_messages_of_leader(fixture: &Fixture, partition: GroupId) {
    let list_indexes = || {
        (0..fixture.cluster.nodes.len()).map(move |node| {
            let replicas = fixture.cluster.get_node_status(node).unwrap().replicas;
            replicas.iter().find(|it| it.group == partition).map_or(0, |it| it.applied_index)
        })
    };
    let index = list_indexes().max().unwrap();
    wait_until("a later entry", async || list_indexes().all(|it| it > index)).await;
}

#[tokio::test]
async fn enforce_one_write_rate_on_all_leaders_of_a_tenant() {
    let fixture = Fixture::start().await;
    // Each commit takes a day of the rate. Its retry-after exceeds the timeout, so a refusal is final.
    let [first, second] = &create_tables_on_two_leaders(&fixture, "a", "1").await;
    commit_value(&fixture.lease, &[first], 86_400).await.unwrap();
    wait_for_messages_of_leader(&fixture, first.partition()).await;
    for tables in [&[second][..], &[first, second], &[first]] {
        let result = commit_value(&fixture.lease, tables, 86_400).await;
        let error = result.expect_err("the tenant exceeded its write rate");
        assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
        let debt_secs = error.retry_after.unwrap().as_secs();
        assert!((80_000..90_000).contains(&debt_secs), "debt_secs={debt_secs}: {error}");
    }
}

#[tokio::test]
async fn share_one_write_rate_among_steady_writers_on_two_leaders() {
    const RATE: usize = 100_000;
    const VALUE_BYTES: usize = RATE / 5;
    let fixture = Fixture::start().await;
    let [first, second] = &create_tables_on_two_leaders(&fixture, "a", &RATE.to_string()).await;
    // Each writer must get its share, and writes 8 s of the rate.
    let write_share = async |tables: &[&Collection]| {
        for _ in 0..8 * RATE / VALUE_BYTES / tables.len() {
            while let Err(error) = commit_value(&fixture.lease, tables, VALUE_BYTES).await {
                assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
                tokio::time::sleep(error.retry_after.unwrap()).await;
            }
        }
    };
    let (started_at, writers) = (Instant::now(), [&[first][..], &[second], &[first, second]]);
    let write_all = futures::future::join_all(writers.map(write_share));
    tokio::time::timeout(2 * TIMEOUT, write_all).await.unwrap();
    // One rate takes 23 s after the burst, and one for each leader 11 s.
    let elapsed = started_at.elapsed();
    assert!(elapsed.as_secs() >= 18, "the tenant exceeded its write rate: elapsed={elapsed:?}");
}

#[tokio::test]
async fn keep_allowance_for_retractions_when_views_have_used_theirs() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let source = &fixture.create(CollectionSpec::source("a/source")).await;
    commit_key(&fixture.lease, &[table], "key").await.unwrap();
    fixture.cluster.run(&["tenant", "set-quota", "a", "--storage", "1"]);
    let is_refused = async || commit_key(&fixture.lease, &[table], "other").await.is_err();
    wait_until("the quota to be enforced", is_refused).await;

    let writer = fixture.lease.open_writer(source).await.unwrap().mark_derived();
    let value = [0; 100_000];
    let append_row = async |diff| {
        let rows = Rows::from_iter([Row { key: b"", value: &value, diff }]);
        let upper = writer.upper();
        let result = writer.compare_and_append(upper, upper.next(), vec![(upper, rows)]).await;
        result.map_err(Error::from)
    };
    let error = loop {
        if let Err(error) = append_row(1).await {
            break error;
        }
        assert!(writer.upper() < Timestamp(100), "the allowance has no limit");
    };
    let mut transaction = fixture.lease.begin_transaction();
    transaction.write(table, b"key", &value, -1);
    transaction.commit().await.unwrap();
    assert_eq!(error.kind, ErrorKind::Invalid, "{error}");
    // The view can retract all that it has added, also after that retraction.
    for _ in 0..writer.upper().0 {
        append_row(-1).await.unwrap();
    }
}

/// Stages `row_count` rows of 100 kB in the first table. The last 2 MiB may stay in flight, so
/// rows for the second table, of another tenant, follow them.
async fn stage_rows(
    lease: &Lease,
    [table, padding]: &[Collection; 2],
    row_count: u8,
    diff: i64,
) -> Result<jovial_client::Transaction> {
    let mut transaction = lease.begin_transaction();
    for (table, row_count) in [(table, row_count), (padding, 40)] {
        (0..row_count).for_each(|key| transaction.write(table, &[key], &[0; 100_000], diff));
        transaction.stage_all().await?;
    }
    Ok(transaction)
}

/// Puts the tenant of `table` over its storage quota, and uses its allowance once.
async fn exceed_storage_quota(fixture: &Fixture, table: &Collection) {
    commit_key(&fixture.lease, &[table], "key").await.unwrap();
    fixture.cluster.run(&["tenant", "set-quota", "a", "--storage", "1"]);
    let is_refused = async || commit_key(&fixture.lease, &[table], "other").await.is_err();
    wait_until("the quota to be enforced", is_refused).await;
    let mut transaction = fixture.lease.begin_transaction();
    transaction.write(table, b"absent", b"", -1);
    transaction.commit().await.unwrap();
}

#[tokio::test]
async fn retract_rows_that_were_committed_after_first_use_of_allowance() {
    let fixture = Fixture::start().await;
    let tables = &[fixture.create_table("a/table").await, fixture.create_table("b/padding").await];
    let transaction = stage_rows(&fixture.lease, tables, 40, 1).await.unwrap();
    exceed_storage_quota(&fixture, &tables[0]).await;
    transaction.commit().await.unwrap();
    stage_rows(&fixture.lease, tables, 40, -1).await.unwrap().commit().await.unwrap();
}

#[tokio::test]
async fn return_allowance_of_failed_retractions() {
    let fixture = Fixture::start().await;
    let table = &fixture.create_table("a/table").await;
    let source = &fixture.create(CollectionSpec::source("a/source")).await;
    exceed_storage_quota(&fixture, table).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    // Each attempt takes more than half of the allowance.
    let rows = Rows::from_iter([Row { key: b"", value: &[0; 700_000], diff: -1 }]);
    let mismatch = Err(ErrorKind::Conflict);
    for (upper, expected) in
        [(Timestamp(5), mismatch), (Timestamp(5), mismatch), (Timestamp::MIN, Ok(()))]
    {
        let updates = vec![(upper, rows.clone())];
        let result = writer.compare_and_append(upper, upper.next(), updates).await;
        assert_eq!(result.map_err(|error| Error::from(error).kind), expected);
    }
}

#[tokio::test]
async fn count_open_stages_toward_allowance_for_retractions() {
    let fixture = Fixture::start().await;
    let tables = &[fixture.create_table("a/table").await, fixture.create_table("b/padding").await];
    exceed_storage_quota(&fixture, &tables[0]).await;
    // Each chunk is sent again after later measurements.
    let lease = fixture.lease.with_timeout(Duration::from_secs(15));
    let error =
        async { stage_rows(&lease, tables, 20, -1).await?.commit().await }.await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
}

#[tokio::test]
async fn count_stages_of_earlier_leader_toward_allowance_for_retractions() {
    let mut fixture = Fixture::start().await;
    let tables = &[fixture.create_table("a/table").await, fixture.create_table("b/padding").await];
    exceed_storage_quota(&fixture, &tables[0]).await;
    // Each transaction takes more than half of the allowance.
    let _open_transaction = stage_rows(&fixture.lease, tables, 6, -1).await.unwrap();
    let leader = fixture.find_leader(tables[0].partition()).await;
    fixture.cluster.nodes[leader].kill();
    let mut transaction = fixture.lease.begin_transaction();
    tables.iter().for_each(|table| transaction.write(table, b"absent", b"", -1));
    transaction.commit().await.unwrap();

    // The timeout is below twice the quota's retry-after, so a refusal is final.
    let mut transaction = fixture.lease.with_timeout(Duration::from_secs(5)).begin_transaction();
    transaction.write(&tables[0], b"absent", &[0; 600_000], -1);
    assert_error_kind(transaction.commit().await, ErrorKind::Overloaded);
}

#[tokio::test]
async fn charge_write_rate_only_for_attempts_with_effect() {
    let fixture = Fixture::start().await;
    fixture.cluster.run(&["tenant", "set-quota", "a", "--write-rate", "1"]);
    let source = &fixture.create(CollectionSpec::source("a/source")).await;
    let writer = fixture.lease.open_writer(source).await.unwrap();
    // Each attempt takes a day of the rate.
    let rows = Rows::from_iter([Row { key: b"", value: &[0; 86_400], diff: 1 }]);
    for (upper, expected) in [
        (Timestamp(5), Err(ErrorKind::Conflict)),
        (Timestamp::MIN, Ok(())),
        (Timestamp::MIN.next(), Err(ErrorKind::Overloaded)),
    ] {
        let updates = vec![(upper, rows.clone())];
        let result = writer.compare_and_append(upper, upper.next(), updates).await;
        assert_eq!(result.map_err(|error| Error::from(error).kind), expected);
    }
}
