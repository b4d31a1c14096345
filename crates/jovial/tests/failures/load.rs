//! A background load that records its history: transactions on one and on several partitions,
//! latest reads, a frontier subscription, and repeated reads below the announced uppers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use jovial_check::history::{self, Call, Failure, Header, Observation, Recorder, Reply};
use jovial_client::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::store::*;

const WRITER_COUNT: usize = 3;
const TABLE_COUNT: usize = 6;
/// Short enough that a long fault leaves some outcomes unknown.
const CALL_TIMEOUT: Duration = Duration::from_secs(2);

struct Shared {
    recorder: Recorder,
    tables: Vec<Collection>,
    is_stopped: AtomicBool,
    /// The successful rounds of each writer, and then of the subscriber.
    round_counts: [AtomicU64; WRITER_COUNT + 1],
}

pub struct Load {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
    lease: Lease,
    directory: tempfile::TempDir,
}

impl Load {
    pub async fn start(store: &Store) -> Self {
        Self::start_with_subscriber(store, store.client.clone()).await
    }

    pub async fn start_with_subscriber(store: &Store, subscriber: Client) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("load.history");
        let shared = Arc::new(Shared {
            recorder: Recorder::create(path, Header::new("load")).unwrap(),
            tables: store.create_tables("load", TABLE_COUNT, Duration::from_secs(5)).await,
            is_stopped: AtomicBool::new(false),
            round_counts: Default::default(),
        });
        let (lease, mut tasks) = (open_lease(&store.client, "load").await, JoinSet::new());
        for index in 0..WRITER_COUNT {
            tasks.spawn(shared.clone().run_writer(lease.with_timeout(CALL_TIMEOUT), index));
        }
        tasks.spawn(shared.clone().run_subscriber(subscriber.with_timeout(CALL_TIMEOUT)));
        let load = Self { shared, tasks, lease, directory };
        load.wait_for_progress().await;
        load
    }

    pub fn tables(&self) -> &[Collection] {
        &self.shared.tables
    }

    /// Waits until each writer has had several more commits acknowledged.
    pub async fn wait_for_commits(&self) {
        wait_for_rounds(&self.shared.round_counts[..WRITER_COUNT]).await;
    }

    /// Also waits until the subscriber has seen the upper of every table advance.
    pub async fn wait_for_progress(&self) {
        wait_for_rounds(&self.shared.round_counts).await;
    }

    /// Requires progress, reads every table, and checks the history. The lease must have survived.
    pub async fn finish(self) {
        self.wait_for_progress().await;
        self.shared.is_stopped.store(true, Relaxed);
        self.tasks.join_all().await;
        for table in &self.shared.tables {
            assert!(self.shared.read_table(self.lease.client(), table, None).await);
        }
        self.shared.recorder.flush().unwrap();
        let report = jovial_check::check_files(&[self.directory.path().to_owned()]).unwrap();
        assert_eq!(
            (report.violation_count, report.coverage.undecidable_read_slices),
            (0, 0),
            "{report}"
        );
    }
}

async fn wait_for_rounds(counts: &[AtomicU64]) {
    let targets: Vec<_> = counts.iter().map(|count| count.load(Relaxed) + 5).collect();
    let is_reached =
        || counts.iter().zip(&targets).all(|(count, target)| count.load(Relaxed) >= *target);
    wait_until("progress of the load", async || is_reached()).await;
}

fn convert_error(error: &Error) -> Reply {
    Reply::Failed(match error.kind {
        ErrorKind::Indeterminate => Failure::Indeterminate,
        ErrorKind::Compacted => Failure::Compacted,
        ErrorKind::Unavailable | ErrorKind::Overloaded => Failure::Other,
        _ => panic!("a healthy client got an error that no fault explains: {error}"),
    })
}

impl Shared {
    async fn run_writer(self: Arc<Self>, lease: Lease, index: usize) {
        let mut random = ChaCha8Rng::seed_from_u64(index as u64);
        while !self.is_stopped.load(Relaxed) {
            let (first, table_count) =
                (random.random_range(0..TABLE_COUNT), random.random_range(1..=3));
            let (mut transaction, mut writes) = (lease.begin_transaction(), Vec::new());
            for table in self.tables.iter().cycle().skip(first).take(table_count) {
                let (key, value) = (random.random_range(0..100u64), random.random::<[u8; 16]>());
                transaction.write(table, &key.to_be_bytes(), &value, 1);
                let rows = vec![history::Row::new(key, &value, 1)];
                writes.push(history::Write { collection: table.id().0, rows });
            }
            let call = Call::Commit { lease: lease.id().0, writes, preconditions: Vec::new() };
            let call_id = self.recorder.record_call(call).unwrap();
            let result = transaction.commit().await;
            self.round_counts[index].fetch_add(result.is_ok().into(), Relaxed);
            let reply = result.map(|timestamp| Reply::Committed { timestamp: timestamp.0 });
            let reply = reply.unwrap_or_else(|error| convert_error(&error));
            self.recorder.record_reply(call_id, reply).unwrap();
            let table = &self.tables[random.random_range(0..TABLE_COUNT)];
            self.read_table(lease.client(), table, None).await;
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Reads each table just below its upper, and again at the same timestamp one round later.
    async fn run_subscriber(self: Arc<Self>, client: Client) {
        let watch = client.watch_frontiers(&self.tables, FrontierOptions::default());
        let mut previous_uppers = [Timestamp::MIN; TABLE_COUNT];
        while !self.is_stopped.load(Relaxed) {
            let mut has_advanced = true;
            for (table, previous) in self.tables.iter().zip(&mut previous_uppers) {
                has_advanced &= watch.wait_for_upper(table, *previous).await.is_ok();
                let upper = watch.get_upper(table);
                let (table_groups, source_uppers) = Default::default();
                let table_uppers = [(table.id().0, upper.0)].into_iter().collect();
                let frontiers =
                    Observation::Frontiers { table_groups, table_uppers, source_uppers };
                self.recorder.record_observation(frontiers).unwrap();
                for upper in [std::mem::replace(previous, upper), upper] {
                    if upper > Timestamp::MIN {
                        self.read_table(&client, table, Some(upper.previous())).await;
                    }
                }
            }
            self.round_counts[WRITER_COUNT].fetch_add(has_advanced.into(), Relaxed);
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the read succeeded.
    async fn read_table(&self, client: &Client, table: &Collection, at: Option<Timestamp>) -> bool {
        let call = Call::Read { collections: vec![table.id().0], timestamp: at.map(|at| at.0) };
        let call_id = self.recorder.record_call(call).unwrap();
        let time = at.map_or(ReadTime::Latest, ReadTime::At);
        let result = client.read(&[ReadTarget::all(table)], time).await;
        let reply = result.as_ref().map_or_else(convert_error, |snapshot| {
            let mut slices = history::SliceBuilder::new(table.id().0, history::KeyRange::ALL);
            for row in snapshot.rows(0) {
                slices.push(history::Row::new(decode_key(row), row.value, row.diff));
            }
            Reply::Read { timestamp: snapshot.timestamp().0, slices: slices.finish() }
        });
        self.recorder.record_reply(call_id, reply).unwrap();
        result.is_ok()
    }
}
