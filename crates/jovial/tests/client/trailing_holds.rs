use std::slice::from_ref;

use jovial_client::{FrontierWatch, HoldMode, ReadHold};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// Holds collections of one tenant, whose lags are 1 ms, 2 ms and so on.
struct Owner {
    fixture: Fixture,
    collections: Vec<Collection>,
    hold: ReadHold,
    watch: FrontierWatch,
    start: Timestamp,
}

fn get_lag(index: usize) -> Duration {
    Duration::from_millis(index as u64 + 1)
}

impl Owner {
    async fn start(source_count: usize, table_count: usize) -> Self {
        let fixture = Fixture::start().await;
        let sources = (0..source_count).map(|index| CollectionSpec::source(format!("a/s{index}")));
        let tables = (0..table_count).map(|index| CollectionSpec::table(format!("a/t{index}")));
        let specs =
            Vec::from_iter(sources.chain(tables).map(|it| it.with_retention(Duration::ZERO)));
        let collections = fixture.client.create_collections(&specs).await.unwrap();
        let sinces = Vec::from_iter(collections.iter().map(|it| (it.clone(), Timestamp::MIN)));
        let hold = fixture.lease.acquire_holds(&sinces, HoldMode::AtLeast).await.unwrap();
        let lags = collections.iter().cloned().zip((0..).map(get_lag));
        hold.set_lags(&Vec::from_iter(lags)).unwrap();
        let watch = fixture.client.watch_frontiers(&collections, Default::default());
        let start = fixture.client.get_timestamp().await.unwrap();
        Self { fixture, collections, hold, watch, start }
    }

    /// Advances to `start + offset`, and checks that the store has the same holds as the owner.
    async fn advance(
        &self,
        offset: Duration,
        limits: &[(Collection, Timestamp)],
    ) -> Vec<(Collection, Timestamp)> {
        let frontier = self.start + offset;
        let kept_back = self.hold.advance(frontier, &self.watch, limits);
        self.hold.flush().await.unwrap();
        let compute_since = |(index, collection): (usize, &Collection)| {
            let kept = kept_back.iter().find(|(other, _)| other == collection);
            (collection.id(), kept.map_or(frontier - get_lag(index), |(_, since)| *since))
        };
        let mut expected = Vec::from_iter(self.collections.iter().enumerate().map(compute_since));
        expected.sort();
        // A change of leader may undo an explicit downgrade for a while.
        wait_until("the holds", async || {
            let sets = self.fixture.client.list_holds(&self.collections).await.unwrap();
            let mut listed = Vec::from_iter(sets.into_iter().flat_map(|set| set.sinces.into_vec()));
            listed.sort();
            listed == expected
        })
        .await;
        kept_back
    }
}

#[tokio::test]
async fn stay_at_frontier_less_lag_while_owner_is_paused() {
    let owner = Owner::start(0, 4).await;
    let (fixture, table) = (&owner.fixture, &owner.collections[0]);
    let first = commit_key(&fixture.lease, &[table], "first").await.unwrap();
    let offset = first.duration_since(owner.start) + get_lag(3);
    assert_eq!(owner.advance(offset, &[]).await, []);
    let held = first + get_lag(3) - get_lag(0);
    assert_eq!(owner.hold.get_since(table), Some(held));
    fixture.wait_until_since_above(table, held.previous()).await;

    let second = commit_key(&fixture.lease, &[table], "second").await.unwrap();
    let unheld =
        fixture.create(CollectionSpec::table("a/free").with_retention(Duration::ZERO)).await;
    fixture.wait_until_since_above(&unheld, second + SECOND).await;
    assert_eq!(fixture.client.describe_collection(table).await.unwrap().since, held);
    assert_eq!(fixture.read_keys(table, ReadTime::At(held)).await.unwrap(), ["first"]);
}

#[tokio::test]
async fn keep_hold_at_its_limit_until_an_advance_omits_it() {
    let owner = Owner::start(0, 4).await;
    owner.advance(SECOND, &[]).await;
    let table = &owner.collections[1];
    let limits = [(table.clone(), owner.hold.get_since(table).unwrap().next())];
    for offset in [2 * SECOND, 3 * SECOND] {
        assert_eq!(owner.advance(offset, &limits).await, limits);
    }
    assert_eq!(owner.advance(3 * SECOND, &[]).await, []);
}

#[tokio::test]
async fn keep_stalled_source_and_offset_source_readable() {
    let owner = Owner::start(2, 6).await;
    let uppers = [Timestamp(10), owner.start + SECOND / 100];
    let mut expected = Vec::new();
    for (source, upper) in owner.collections.iter().zip(uppers) {
        let writer = owner.fixture.lease.open_writer(source).await.unwrap();
        writer.compare_and_append(Timestamp::MIN, upper, Vec::new()).await.unwrap();
        owner.watch.wait_for_upper(source, upper.previous()).await.unwrap();
        expected.push((source.clone(), upper.previous()));
    }
    for offset in [SECOND, 2 * SECOND] {
        assert_eq!(owner.advance(offset, &[]).await, expected);
    }

    // The hold follows a source that resumes only when its owner advances.
    let (source, held) = &expected[1];
    let writer = owner.fixture.lease.open_writer(source).await.unwrap();
    let upper = owner.start + 10 * SECOND;
    writer.compare_and_append(uppers[1], upper, Vec::new()).await.unwrap();
    owner.watch.wait_for_upper(source, upper.previous()).await.unwrap();
    let description = owner.fixture.client.describe_collection(source).await.unwrap();
    assert_eq!(description.get_held_since(), Some(*held));
    assert_eq!(owner.advance(2 * SECOND, &[]).await, expected[..1]);
}

#[tokio::test]
async fn follow_moves_and_changes_of_the_set() {
    let mut owner = Owner::start(0, 5).await;
    let mut offsets = (1..).map(|count| count * SECOND);
    owner.advance(offsets.next().unwrap(), &[]).await;
    // The second pair of moves is over before the owner could notice it.
    for move_count in [1, 1, 2] {
        for _ in 0..move_count {
            owner.fixture.move_collection(&owner.collections[0]).await;
        }
        owner.advance(offsets.next().unwrap(), &[]).await;
        owner.advance(offsets.next().unwrap(), &[]).await;
    }

    // A hold that is acquired again has no lag.
    let table = owner.collections.pop().unwrap();
    owner.hold.remove(from_ref(&table)).await.unwrap();
    owner.hold.add(&[(table.clone(), Timestamp::MIN)], HoldMode::AtLeast).await.unwrap();
    for offset in offsets.take(2) {
        owner.advance(offset, &[]).await;
    }
    let description = owner.fixture.client.describe_collection(&table).await.unwrap();
    assert_eq!(description.get_held_since(), owner.hold.get_since(&table));
}

#[tokio::test]
async fn refuse_invalid_lags_and_advance_of_closed_lease() {
    let owner = Owner::start(0, 2).await;
    let unheld = owner.fixture.create_table("a/unheld").await;
    let valid = (owner.collections[0].clone(), SECOND);
    for invalid in [(unheld, SECOND), (owner.collections[1].clone(), Duration::MAX)] {
        assert_error_kind(owner.hold.set_lags(&[valid.clone(), invalid]), ErrorKind::Invalid);
    }
    owner.advance(SECOND, &[]).await;
    owner.fixture.lease.close().await.unwrap();
    owner.hold.advance(owner.start + 2 * SECOND, &owner.watch, &[]);
    assert_error_kind(owner.hold.flush().await, ErrorKind::Invalid);
}
