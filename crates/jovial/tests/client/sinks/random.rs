//! Compares a sink with its table, while seeded faults fail and delay the sink's writes.

use std::collections::BTreeMap;
use std::sync::Mutex;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const SEED_COUNT: u64 = 6;
const FAULT_COUNT: usize = 10;
/// With `VALUE`, a snapshot has several parts.
const ROW_COUNT: usize = 300;
const VALUE: &[u8] = &[7; 3000];

type Counts = BTreeMap<Vec<u8>, i64>;

/// Checks both fences of [`Sink`], as docs/embedding.md does.
struct Database {
    random: ChaCha8Rng,
    remaining_fault_count: usize,
    fencing_token: u64,
    resume_point: ResumePoint,
    counts: Counts,
    /// Writes that have timed out, and may arrive before any later one.
    delayed_batches: Vec<SinkBatch>,
    /// The contents at each complete resume point.
    states: Vec<(Timestamp, Counts)>,
}

impl Database {
    fn write_batch(&mut self, batch: &SinkBatch) -> Result<()> {
        if (self.fencing_token, self.resume_point) != (batch.fencing_token, batch.previous_point) {
            return Err(Error::new(ErrorKind::Fenced, "another process has written"));
        }
        if batch.replaces_contents {
            self.counts.clear();
        }
        for row in batch.updates.iter().flat_map(|chunk| chunk.rows.iter()) {
            *self.counts.entry(row.key.to_vec()).or_default() += row.diff;
        }
        self.counts.retain(|_, count| *count != 0);
        self.resume_point = batch.resume_point;
        if self.resume_point.upper > Timestamp::MIN {
            self.states.push((self.resume_point.upper.previous(), self.counts.clone()));
        }
        Ok(())
    }

    fn deliver_delayed_batches(&mut self) {
        for batch in std::mem::take(&mut self.delayed_batches) {
            match self.random.random_bool(0.4) {
                true => drop(self.write_batch(&batch)),
                false => self.delayed_batches.push(batch),
            }
        }
    }
}

struct RandomSink(Arc<Mutex<Database>>);

impl Sink for RandomSink {
    async fn load_resume_point(&mut self) -> Result<ResumePoint> {
        Ok(self.0.lock().unwrap().resume_point)
    }

    async fn begin_epoch(&mut self, fencing_token: u64) -> Result<ResumePoint> {
        let mut database = self.0.lock().unwrap();
        database.deliver_delayed_batches();
        if database.fencing_token > fencing_token {
            return Err(Error::new(ErrorKind::Fenced, "a later epoch has begun"));
        }
        database.fencing_token = fencing_token;
        Ok(database.resume_point)
    }

    async fn apply_batch(&mut self, batch: SinkBatch) -> Result<()> {
        let mut database = self.0.lock().unwrap();
        database.deliver_delayed_batches();
        if database.remaining_fault_count == 0 || database.random.random_bool(0.7) {
            return database.write_batch(&batch);
        }
        database.remaining_fault_count -= 1;
        match database.random.random_range(0..4) {
            0 => return Err(Error::new(ErrorKind::Unavailable, "the write was not sent")),
            1 => database.write_batch(&batch)?,
            _ => database.delayed_batches.push(batch),
        }
        Err(Error::new(ErrorKind::Indeterminate, "the write has timed out"))
    }
}

async fn check_seed(fixture: &Fixture, seed: u64) {
    let table = fixture.create_table(&format!("shop/orders-{seed}")).await;
    let commit_rows = async |indexes: std::ops::Range<usize>| {
        let mut transaction = fixture.lease.begin_transaction();
        indexes.for_each(|index| transaction.write(&table, &index.to_be_bytes(), VALUE, 1));
        transaction.commit().await.unwrap()
    };
    commit_rows(0..ROW_COUNT).await;
    let database = Arc::new(Mutex::new(Database {
        random: ChaCha8Rng::seed_from_u64(seed),
        remaining_fault_count: FAULT_COUNT,
        fencing_token: 0,
        resume_point: ResumePoint::default(),
        counts: Counts::new(),
        delayed_batches: Vec::new(),
        states: Vec::new(),
    }));
    let options = SinkOptions::new(format!("sink/{seed}"), vec![ReadTarget::all(&table)]);
    let mut sink = RandomSink(database.clone());
    // The commit timestamp of each row after the first `ROW_COUNT`.
    let mut timestamps = Vec::new();
    let write_rows = async {
        while database.lock().unwrap().remaining_fault_count > 0 {
            let index = ROW_COUNT + timestamps.len();
            timestamps.push(commit_rows(index..index + 1).await);
            tokio::time::sleep(Duration::from_millis(30)).await;
        }
        let end = fixture.client.get_timestamp().await.unwrap();
        wait_until("the sink", async || database.lock().unwrap().resume_point.upper > end).await;
    };
    tokio::select! {
        Err(error) = fixture.client.run_sink(&options, &mut sink) => panic!("seed={seed}: {error}"),
        () = write_rows => {}
    }
    for (timestamp, counts) in &database.lock().unwrap().states {
        let row_count = ROW_COUNT + timestamps.partition_point(|it| it <= timestamp);
        let expected = Counts::from_iter((0..row_count).map(|it| (it.to_be_bytes().to_vec(), 1)));
        assert!(*counts == expected, "the sink differs: seed={seed}, timestamp={timestamp}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn equal_the_table_at_each_resume_point_with_delayed_and_failed_writes() {
    let fixture = Fixture::start().await;
    futures::future::join_all((0..SEED_COUNT).map(|seed| check_seed(&fixture, seed))).await;
}
