//! Loads one storage engine with 160-byte incompressible rows, while one thread reads key ranges
//! and another syncs a log on the same disk. The results are in `journal/storage-engine.md`.

mod engines;

use std::collections::HashMap;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use clap::Parser;
use hdrhistogram::Histogram;
use jovial_proto::read::ReadTarget;
use jovial_types::{CollectionId, KeyRange, Rows, RowsBuilder, Timestamp};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::Zipf;

use crate::engines::{Store, open_store};

/// The allocator of the `jovial` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_BYTES: u64 = 160;
const WRITES_PER_BATCH: u64 = 200;

#[derive(Parser)]
struct Arguments {
    /// Measures fjall instead of jovial-storage.
    #[arg(long)]
    lsm: bool,
    #[arg(long, default_value_t = 12_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 600_000)]
    rows_per_sec: u64,
    #[arg(long, default_value_t = 9000)]
    tables: u32,
    #[arg(long, default_value_t = 10_000)]
    keys: u64,
    #[arg(long, default_value_t = 1.0)]
    key_skew: f64,
    /// Makes each write retract the previous value of its key.
    #[arg(long)]
    overwrite: bool,
    /// Never advances the sinces, which otherwise trail by 5 s.
    #[arg(long)]
    hold: bool,
    #[arg(long, default_value_t = 256)]
    memory_mib: u64,
}

struct Workload<'a> {
    arguments: &'a Arguments,
    random: SmallRng,
    tables: Zipf<f64>,
    keys: Zipf<f64>,
    value_seeds: HashMap<(CollectionId, u64), u64>,
}

fn encode_key(key: u64) -> [u8; 8] {
    key.to_be_bytes()
}

fn generate_value(seed: u64) -> [u8; ROW_BYTES as usize - 8] {
    let mut value = [0; _];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut value);
    value
}

impl<'a> Workload<'a> {
    fn new(arguments: &'a Arguments, seed: u64) -> Self {
        Self {
            arguments,
            random: SmallRng::seed_from_u64(seed),
            tables: Zipf::new(arguments.tables.into(), 0.8).unwrap(),
            keys: Zipf::new(arguments.keys as f64, arguments.key_skew).unwrap(),
            value_seeds: HashMap::new(),
        }
    }

    fn choose_table(&mut self) -> CollectionId {
        CollectionId(self.random.sample(self.tables) as u32 - 1)
    }

    /// Returns a write of two rows.
    fn generate_write(&mut self) -> (CollectionId, Rows) {
        let (table, mut rows) = (self.choose_table(), RowsBuilder::default());
        while rows.byte_count() < 2 * ROW_BYTES as usize {
            let (key, seed) = (self.random.sample(self.keys) as u64 - 1, self.random.random());
            rows.push(&encode_key(key), &generate_value(seed), 1);
            if self.arguments.overwrite && rows.byte_count() < 2 * ROW_BYTES as usize {
                let previous = self.value_seeds.insert((table, key), seed);
                let (diff, seed) = previous.map_or((1, 0), |previous| (-1, previous));
                rows.push(&encode_key(key), &generate_value(seed), diff);
            }
        }
        (table, rows.finish())
    }

    /// Returns 20 adjacent keys from a uniform start.
    fn generate_read(&mut self) -> ReadTarget {
        let start = self.random.random_range(0..self.arguments.keys);
        select_keys(self.choose_table(), start)
    }
}

fn select_keys(collection: CollectionId, start: u64) -> ReadTarget {
    let range = KeyRange::new(encode_key(start).to_vec(), encode_key(start + 20).to_vec());
    ReadTarget { collection, range, shard: None }
}

/// Times `operation`, with a pause of 1 ms between calls, until `is_done` returns true.
fn measure_latency(
    mut is_done: impl FnMut() -> bool,
    mut operation: impl FnMut(),
) -> Histogram<u64> {
    let mut histogram = Histogram::new(2).unwrap();
    while !is_done() {
        let start = Instant::now();
        operation();
        histogram.record(start.elapsed().as_micros() as u64).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
    histogram
}

fn print_latency(name: &str, histogram: &Histogram<u64>) {
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|q| histogram.value_at_quantile(q));
    println!("{name}_us: p50={p50} p99={p99} p999={p999} max={max}");
}

fn measure_log_syncs(path: &Path, is_done: &AtomicBool) -> Histogram<u64> {
    let file = std::fs::File::create(path).unwrap();
    file.write_all_at(&[0; 4096], 0).and_then(|()| file.sync_all()).unwrap();
    measure_latency(
        || is_done.load(Relaxed),
        || file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data()).unwrap(),
    )
}

/// Returns the time of each batch of writes, including any wait for admission.
fn load_rows(arguments: &Arguments, store: &dyn Store) -> Histogram<u64> {
    let (mut workload, mut histogram) = (Workload::new(arguments, 1), Histogram::new(2).unwrap());
    let (start, mut since_secs) = (Instant::now(), 0);
    for row_index in (0..arguments.rows).step_by(2 * WRITES_PER_BATCH as usize) {
        let writes = (0..WRITES_PER_BATCH).map(|_| workload.generate_write()).collect();
        let scheduled = Duration::from_secs_f64(row_index as f64 / arguments.rows_per_sec as f64);
        std::thread::sleep(scheduled.saturating_sub(start.elapsed()));
        let (batch_start, timestamp) = (Instant::now(), Timestamp(1 << 50) + scheduled);
        while !store.poll() {
            std::thread::sleep(Duration::from_millis(1));
        }
        store.write(writes, timestamp);
        if !arguments.hold && scheduled.as_secs() > since_secs {
            since_secs = scheduled.as_secs();
            store.advance_sinces(arguments.tables, timestamp - Duration::from_secs(5));
        }
        histogram.record(batch_start.elapsed().as_micros() as u64).unwrap();
    }
    histogram
}

fn measure_load(arguments: &Arguments, store: &dyn Store, directory: &Path) {
    let (is_done, start) = (AtomicBool::new(false), Instant::now());
    std::thread::scope(|scope| {
        let syncs = scope.spawn(|| measure_log_syncs(&directory.join("log"), &is_done));
        let reads = scope.spawn(|| {
            let mut workload = Workload::new(arguments, 2);
            measure_latency(
                || is_done.load(Relaxed),
                || _ = store.read(workload.generate_read(), None),
            )
        });
        print_latency("write_batch", &load_rows(arguments, store));
        is_done.store(true, Relaxed);
        print_latency("log_sync", &syncs.join().unwrap());
        print_latency("read_under_load", &reads.join().unwrap());
    });
    let (seconds, usage) =
        (start.elapsed().as_secs_f64(), getrusage(UsageWho::RUSAGE_SELF).unwrap());
    println!(
        "rows_per_sec={:.0} cores={:.2} write_amplification={:.2} max_rss_mib={} {}",
        arguments.rows as f64 / seconds,
        (usage.user_time() + usage.system_time()).num_milliseconds() as f64 / 1e3 / seconds,
        (usage.block_writes() * 512) as f64 / (arguments.rows * ROW_BYTES) as f64,
        usage.max_rss() >> 10,
        store.describe(),
    );
}

fn measure_reads(arguments: &Arguments, store: &dyn Store) {
    let mut workload = Workload::new(arguments, 3);
    let mut choose_range = || workload.generate_read();
    let mut choose_hottest = || select_keys(CollectionId(0), 0);
    let choices: [(&str, &mut dyn FnMut() -> ReadTarget); 2] =
        [("read", &mut choose_range), ("read_hottest_keys", &mut choose_hottest)];
    for (name, choose_target) in choices {
        let deadline = Instant::now() + Duration::from_secs(1);
        let latency =
            measure_latency(|| Instant::now() > deadline, || _ = store.read(choose_target(), None));
        print_latency(name, &latency);
    }
    for (name, after) in [("scan", None), ("scan_updates", Some(Timestamp::MIN))] {
        let start = Instant::now();
        if let Some(row_count) = store.read(ReadTarget::default(), after) {
            println!("{name}: rows={row_count} ms={}", start.elapsed().as_millis());
        }
    }
}

fn main() {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(".").unwrap();
    let path = directory.path().join("store");
    let store = open_store(arguments.lsm, &path, arguments.memory_mib << 20);
    measure_load(&arguments, &*store, directory.path());
    measure_reads(&arguments, &*store);
    store.persist();
    drop(store);
    let start = Instant::now();
    let _store = open_store(arguments.lsm, &path, arguments.memory_mib << 20);
    println!("open_ms={}", start.elapsed().as_millis());
}
