use futures::FutureExt;
use jovial_client::{HoldMode, ReadHold, WriteHandle};
use jovial_cluster::Signal;

use super::*;

async fn create_short_lived_table(fixture: &Fixture, name: &str) -> Collection {
    fixture.create(CollectionSpec::table(name).with_retention(Duration::from_millis(100))).await
}

#[tokio::test]
async fn pin_since_until_downgrade_and_drop() {
    let fixture = Fixture::start().await;
    let held = create_short_lived_table(&fixture, "a/held").await;
    let unheld = create_short_lived_table(&fixture, "a/unheld").await;
    let (first, hold) =
        fixture.lease.hold_timestamp(std::slice::from_ref(&held), ReadTime::Latest).await.unwrap();
    let second = commit_key(&fixture.lease, &[&held], "key").await.unwrap();
    fixture.wait_until_since_above(&unheld, second).await;
    assert!(fixture.read_keys(&held, ReadTime::At(first)).await.unwrap().is_empty());

    let too_old = [(unheld.clone(), first)];
    assert_error_kind(hold.add(&too_old, HoldMode::Exact).await, ErrorKind::Compacted);
    hold.add(&too_old, HoldMode::AtLeast).await.unwrap();
    assert!(hold.get_since(&unheld) > Some(second));

    fixture.move_collection(&held).await;
    hold.downgrade(&held, second);
    fixture.wait_until_since_above(&held, first).await;
    assert_error_kind(
        fixture.read_keys(&held, ReadTime::At(second.previous())).await,
        ErrorKind::Compacted,
    );
    assert_eq!(fixture.read_keys(&held, ReadTime::At(second)).await.unwrap(), ["key"]);
    assert_error_kind(
        hold.add(&[(held.clone(), first)], HoldMode::AtLeast).await,
        ErrorKind::Invalid,
    );

    hold.remove(&[unheld]).await.unwrap();
    assert_eq!(fixture.count_holds().await, 1);
    drop(hold);
    fixture.client.finish_cleanup().await;
    assert_eq!(fixture.count_holds().await, 0);
}

#[tokio::test]
async fn hold_many_collections_each_at_its_own_since() {
    let fixture = Fixture::start().await;
    let build_spec = |index| {
        CollectionSpec::table(format!("t{}/c{index}", index % 600)).with_retention(10 * TIMEOUT)
    };
    let collections = fixture
        .client
        .create_collections(&(0..15_000).map(build_spec).collect::<Vec<_>>())
        .await
        .unwrap();
    let now = commit_key(&fixture.lease, &[&collections[0]], "key").await.unwrap();
    let get_since =
        |collection: &Collection, base: Timestamp| Timestamp(base.0 + u64::from(collection.id().0));
    let sinces: Vec<_> = collections
        .iter()
        .map(|collection| (collection.clone(), get_since(collection, now)))
        .collect();
    let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
    hold.downgrade_each(|collection| get_since(collection, now.next()));
    hold.flush().await.unwrap();

    let mut listed: Vec<_> = fixture
        .client
        .list_holds(&[])
        .await
        .unwrap()
        .into_iter()
        .flat_map(|set| set.sinces.into_vec())
        .collect();
    listed.sort();
    assert!(
        listed
            .into_iter()
            .eq(hold.list_sinces().into_iter().map(|(collection, since)| (collection.id(), since)))
    );
    hold.release().await.unwrap();
    assert_eq!(fixture.count_holds().await, 0);
}

#[tokio::test]
async fn release_partial_acquisition() {
    let fixture = Fixture::start().await;
    let [kept, dropped] = fixture.create_separate_tables().await;
    fixture.client.drop_collections(std::slice::from_ref(&dropped)).await.unwrap();
    wait_until("the removal", async || fixture.client.describe_collection(&dropped).await.is_err())
        .await;
    let sinces = [(kept, Timestamp::MIN), (dropped, Timestamp::MIN)];
    assert_error_kind(
        fixture.lease.acquire_holds(&sinces, HoldMode::AtLeast).await,
        ErrorKind::NotFound,
    );
    fixture.client.finish_cleanup().await;
    assert_eq!(fixture.count_holds().await, 0);
}

#[tokio::test]
async fn release_cancelled_acquisition() {
    let mut fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    commit_key(&fixture.lease, &[&table], "key").await.unwrap();
    fixture.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGSTOP));
    let sinces = [(table, Timestamp::MIN)];
    let acquire = fixture.lease.acquire_holds(&sinces, HoldMode::AtLeast);
    assert!(tokio::time::timeout(Duration::from_millis(200), acquire).await.is_err());
    fixture.cluster.nodes.iter_mut().for_each(|node| node.send_signal(Signal::SIGCONT));
    fixture.client.finish_cleanup().await;
    commit_key(&fixture.lease, &[&sinces[0].0], "barrier").await.unwrap();
    assert_eq!(fixture.count_holds().await, 0);
}

#[tokio::test]
async fn keep_each_timestamp_when_moves_regroup_acquire() {
    let fixture = Fixture::start().await;
    let tables = [fixture.create_table("a/first").await, fixture.create_table("a/second").await];
    // The client knows the lower id to be on the higher partition, and both then move to a third.
    fixture.move_collection(&tables[0]).await;
    fixture.client.describe_collections(&tables).await.unwrap();
    if tables[0].partition() < tables[1].partition() {
        fixture.move_collection(&tables[0]).await;
        fixture.move_collection(&tables[1]).await;
        fixture.client.describe_collections(&tables).await.unwrap();
    }
    let partition = GroupId(GroupId::FIRST_PARTITION.0 + 2);
    assert!(tables[1].partition() < tables[0].partition() && tables[0].partition() < partition);
    let (operator, ids) = (fixture.connect().await, tables.each_ref().map(Collection::id));
    let mutation = CatalogMutation::MoveCollections { collections: ids.to_vec(), partition };
    operator.change_catalog(mutation).await.unwrap();
    wait_until("the moves", async || {
        let moved = operator.resolve_collection_ids(&ids).await.unwrap();
        moved.iter().all(|table| table.partition() == partition)
    })
    .await;

    let now = fixture.client.get_timestamp().await.unwrap();
    let sinces = [(tables[0].clone(), now.previous()), (tables[1].clone(), now)];
    let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
    assert_eq!(hold.list_sinces(), sinces);
}

#[tokio::test]
async fn grant_hold_on_new_source_only_at_readable_timestamp() {
    let fixture = Fixture::start().await;
    let Fixture { client, lease, .. } = &fixture;
    let table = fixture.create_table("a/table").await;
    // A source that is created hidden, as a view is, may skip any time in its first append.
    let spec = CollectionSpec::source("a/view").with_retention(10 * TIMEOUT);
    let source = client.create_hidden_collections(&[spec]).await.unwrap().remove(0);
    client.publish_collections(std::slice::from_ref(&source)).await.unwrap();
    let writer = lease.open_writer(&source).await.unwrap();
    let skipped = commit_key(lease, &[&table], "key").await.unwrap();
    let collections = [table, source];
    let skip_awaited_timestamp = async {
        client.wait_for_reader(&collections[1], Timestamp::MIN).await.unwrap();
        let readable_from = commit_key(lease, &[&collections[0]], "later").await.unwrap();
        let mut append = writer.begin_append();
        append.set_readable_from(readable_from);
        append.write(readable_from, b"row", b"", 1);
        append.compare_and_append(writer.upper(), readable_from.next()).await.unwrap();
        readable_from
    };
    let (exact, freshest, readable_from) = tokio::join!(
        lease.hold_timestamp(&collections, ReadTime::At(skipped)),
        lease.hold_timestamp(&collections, ReadTime::Freshest),
        within_timeout(skip_awaited_timestamp)
    );
    assert_error_kind(exact, ErrorKind::Compacted);
    let (timestamp, _hold) = freshest.unwrap();
    assert_eq!(timestamp, readable_from);
    assert_eq!(fixture.read_keys(&collections[1], ReadTime::At(timestamp)).await.unwrap(), ["row"]);
}

#[tokio::test]
async fn keep_hold_that_is_added_while_its_release_is_pending() {
    let fixture = Fixture::start().await;
    let tables = [fixture.create_table("a/first").await, fixture.create_table("a/second").await];
    let (timestamp, hold) = fixture.lease.hold_timestamp(&tables, ReadTime::Latest).await.unwrap();
    let sinces = tables.clone().map(|table| (table, timestamp));
    // Each removal is polled once, so its release stays pending. The add sends the first release,
    // and the second removal comes while it waits for the answer.
    assert!(hold.remove(&tables[..1]).now_or_never().is_none());
    let mut add = std::pin::pin!(hold.add(&sinces, HoldMode::Exact));
    assert!(add.as_mut().now_or_never().is_none());
    assert!(hold.remove(&tables[1..]).now_or_never().is_none());
    add.await.unwrap();
    hold.flush().await.unwrap();
    assert_eq!((hold.list_sinces().len(), fixture.count_holds().await), (2, 2));
}

#[tokio::test]
async fn refuse_exact_hold_in_far_future() {
    let fixture = Fixture::start().await;
    let table = fixture.create_table("a/table").await;
    let nanoseconds = Timestamp(fixture.client.get_timestamp().await.unwrap().0 * 1000);
    let result = fixture.lease.acquire_holds(&[(table, nanoseconds)], HoldMode::Exact).await;
    assert_error_kind(result, ErrorKind::Invalid);
}

#[tokio::test]
async fn check_gap_against_latest_downgrade() {
    let fixture = Fixture::start().await;
    for (downgrades, is_refused) in [([7, 20], true), ([15, 40], false)] {
        let spec = CollectionSpec::source(format!("a/{is_refused}")).with_retention(10 * TIMEOUT);
        let source = fixture.attach_version(&fixture.create(spec).await).await;
        let writer = fixture.lease.open_writer(&source).await.unwrap();
        writer.compare_and_append(Timestamp::MIN, Timestamp(10), Vec::new()).await.unwrap();
        let sinces = [(source.clone(), Timestamp(5))];
        let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
        for since in downgrades {
            hold.downgrade(&source, Timestamp(since));
            hold.flush().await.unwrap();
        }
        let mut append = writer.begin_append();
        append.set_readable_from(Timestamp(25));
        let result = append.compare_and_append(Timestamp(10), Timestamp(50)).await;
        let error_kind = result.err().map(|error| jovial_client::Error::from(error).kind);
        assert_eq!(error_kind, is_refused.then_some(ErrorKind::Conflict));
    }
}

#[tokio::test]
async fn refuse_first_gap_only_under_exact_hold_at_zero() {
    let fixture = Fixture::start().await;
    let source = fixture.create(CollectionSpec::source("a/source")).await;
    let source = fixture.attach_version(&source).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    let skip_start = async || {
        let mut append = writer.begin_append();
        append.set_readable_from(Timestamp(10));
        Ok(append.compare_and_append(Timestamp::MIN, Timestamp(20)).await?)
    };
    let sinces = [(source.clone(), Timestamp::MIN)];
    let hold = fixture.lease.acquire_holds(&sinces, HoldMode::Exact).await.unwrap();
    assert_error_kind(skip_start().await, ErrorKind::Conflict);
    hold.remove(std::slice::from_ref(&source)).await.unwrap();
    hold.add(&sinces, HoldMode::AtLeast).await.unwrap();
    skip_start().await.unwrap();
}

/// Returns the writer of a source whose upper is 10, and a `Skippable` hold on it at `since`.
async fn hold_skippable_source(
    fixture: &Fixture,
    name: &str,
    since: u64,
) -> (WriteHandle, ReadHold) {
    let source = fixture.attach_version(&fixture.create(CollectionSpec::source(name)).await).await;
    let writer = fixture.lease.open_writer(&source).await.unwrap();
    writer.compare_and_append(Timestamp::MIN, Timestamp(10), Vec::new()).await.unwrap();
    let sinces = [(source, Timestamp(since))];
    (writer, fixture.lease.acquire_holds(&sinces, HoldMode::Skippable).await.unwrap())
}

async fn append_gap(writer: &WriteHandle, end: Timestamp) -> Result<()> {
    let mut append = writer.begin_append();
    append.set_readable_from(end);
    Ok(append.compare_and_append(writer.upper(), end).await?)
}

#[tokio::test]
async fn protect_skippable_hold_that_is_added_in_another_mode() {
    let fixture = Fixture::start().await;
    for (name, mode) in [("a/exact", HoldMode::Exact), ("a/at-least", HoldMode::AtLeast)] {
        let (writer, hold) = hold_skippable_source(&fixture, name, 15).await;
        hold.add(&[(writer.source().clone(), Timestamp(15))], mode).await.unwrap();
        assert_error_kind(append_gap(&writer, Timestamp(20)).await, ErrorKind::Conflict);
        hold.release().await.unwrap();
        append_gap(&writer, Timestamp(20)).await.unwrap();
    }
}

#[tokio::test]
async fn grant_exact_timestamp_above_kept_hold_only_if_it_is_readable() {
    let fixture = Fixture::start().await;
    let (writer, hold) = hold_skippable_source(&fixture, "a/source", 12).await;
    let build_since = |since| (writer.source().clone(), Timestamp(since));
    let add_exact = async |since| hold.add(&[build_since(since)], HoldMode::Exact).await;
    let sinces = [build_since(15), build_since(9)];
    // The acquires are refused in either order. The delay lets them precede the gap.
    let skip_timestamp = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        append_gap(&writer, Timestamp(20)).await.unwrap();
    };
    let acquire = fixture.lease.acquire_holds(&sinces, HoldMode::Exact);
    let (added, acquired, ()) = tokio::join!(add_exact(15), acquire, skip_timestamp);
    assert_error_kind(added, ErrorKind::Compacted);
    assert_error_kind(acquired, ErrorKind::Compacted);
    assert_error_kind(add_exact(15).await, ErrorKind::Compacted);

    writer.compare_and_append(Timestamp(20), Timestamp(30), Vec::new()).await.unwrap();
    add_exact(25).await.unwrap();
    assert_eq!(hold.get_since(writer.source()), Some(Timestamp(12)));
    fixture.client.finish_cleanup().await;
    assert_eq!(fixture.count_holds().await, 1);
}
