//! Ages one storage engine under the mix of `growth.toml`, on one thread and in virtual time, and
//! prints the CPU time of each kind of work. `build.sh` compiles it as a module of `jovial-storage`.

use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use jovial_core::storage::{Checkpoint, StorageCommand};
use jovial_proto::read::{Query, ReadTarget};
use jovial_types::{CollectionId, GroupId, KeyRange, RowsBuilder, Timestamp};
use rand::prelude::*;
use rand_distr::Zipf;

use crate::file_system::LocalDirectory;
use crate::maintenance::Scheduler;
use crate::options::Tuning;
use crate::{Engine, Options};

const TENANT_COUNT: usize = 600;
const TABLE_COUNT: f64 = 9000.0;
const GROUP_COUNT: usize = 9;
const KEY_COUNT: u64 = 10_000;
const ROUNDS_PER_SEC: u64 = 250;
const WRITES_PER_ROUND: usize = 96;
const READS_PER_ROUND: usize = 24;
const START_MICROS: u64 = 1_800_000_000_000_000;
/// The rows at which the logs' budget makes one group, or the largest of all, take a checkpoint.
const GROUP_FLUSH_BYTES: usize = 11 << 20;
const TOTAL_FLUSH_BYTES: usize = 45 << 20;

#[derive(Clone, Copy)]
enum Work {
    Write,
    Flush,
    Merge,
    Range,
    Scan,
}

/// The nanoseconds and the units of each `Work`.
#[derive(Default)]
struct Costs([(u64, u64); 5]);

impl Costs {
    fn measure_work(&mut self, work: Work, run: impl FnOnce() -> u64) {
        let start_nanos = read_thread_nanos();
        self.0[work as usize].1 += run();
        self.0[work as usize].0 += read_thread_nanos() - start_nanos;
    }
}

fn read_thread_nanos() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the call.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

pub fn read_setting(name: &str, default: f64) -> f64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap())
}

struct Generator {
    random: SmallRng,
    /// The group, the first table and the distribution of the tables of each tenant.
    tenants: Vec<(usize, u32, Zipf<f64>)>,
    /// The key and the seed of each table's rows that may be retracted.
    retractable_rows: Vec<Vec<(u64, u64)>>,
    distributions: [Zipf<f64>; 3],
}

impl Generator {
    fn new() -> Self {
        let weight_sum: f64 = (1..=TENANT_COUNT).map(|rank| (rank as f64).powf(-0.8)).sum();
        let (mut tenants, mut table_count) = (Vec::new(), 0);
        for index in 0..TENANT_COUNT {
            let count =
                (TABLE_COUNT * (index as f64 + 1.0).powf(-0.8) / weight_sum).max(2.0).round();
            tenants.push((index % GROUP_COUNT, table_count, Zipf::new(count, 0.8).unwrap()));
            table_count += count as u32;
        }
        let distributions = [
            (TENANT_COUNT as f64, 1.0),
            (KEY_COUNT as f64, 1.0),
            (KEY_COUNT as f64, read_setting("KEY_SKEW", 0.0)),
        ]
        .map(|(count, skew)| Zipf::new(count, skew).unwrap());
        let retractable_rows = vec![Vec::new(); table_count as usize];
        Self { random: SmallRng::seed_from_u64(1), tenants, retractable_rows, distributions }
    }

    fn draw_index(&mut self, distribution_index: usize) -> u64 {
        self.distributions[distribution_index].sample(&mut self.random) as u64 - 1
    }

    fn draw_table(&mut self, tenant: usize) -> CollectionId {
        let (_, first_table, tables) = self.tenants[tenant];
        CollectionId(first_table + tables.sample(&mut self.random) as u32 - 1)
    }

    fn draw_write(&mut self, timestamp: Timestamp) -> (usize, StorageCommand) {
        let tenant = self.draw_index(0) as usize;
        let (collection, mut rows) = (self.draw_table(tenant), RowsBuilder::default());
        for _ in 0..self.random.random_range(1..=4) {
            let inserted = (self.draw_index(1), self.random.random());
            let retractable = &mut self.retractable_rows[collection.0 as usize];
            let ((key, seed), diff) = if !retractable.is_empty() && self.random.random_bool(0.3) {
                (retractable.swap_remove(self.random.random_range(0..retractable.len())), -1)
            } else {
                if retractable.len() >= 8192 {
                    retractable.swap_remove(self.random.random_range(0..retractable.len()));
                }
                retractable.push(inserted);
                (inserted, 1)
            };
            let mut value = vec![0; 64 + seed as usize % 193];
            SmallRng::seed_from_u64(seed).fill_bytes(&mut value);
            rows.push(&key.to_be_bytes(), &value, diff);
        }
        (
            self.tenants[tenant].0,
            StorageCommand::Write { collection, timestamp, rows: rows.finish() },
        )
    }

    fn draw_read(&mut self, is_scan: bool) -> (usize, Query) {
        let (tenant, start) = (self.draw_index(0) as usize, self.draw_index(2));
        let [start, end] = [start, start + 20].map(|key| key.to_be_bytes().to_vec());
        let range = if is_scan { KeyRange::all() } else { KeyRange::new(start, end) };
        let targets = (0..self.random.random_range(1..=3)).map(|_| ReadTarget {
            collection: self.draw_table(tenant),
            range: range.clone(),
            ..ReadTarget::default()
        });
        let query = Query { targets: targets.collect(), ..Query::default() };
        (self.tenants[tenant].0, query)
    }
}

/// Returns the bytes of the rows, and whether the first page needed no read thread.
fn run_read(engine: &Engine, group: usize, timestamp: Timestamp, mut query: Query) -> (u64, bool) {
    let (mut byte_count, mut is_inline) = (0, true);
    loop {
        let read = engine.pin_read(GroupId(group as _), timestamp, query.clone());
        let page = if read.is_cheap() { None } else { read.find_cached_page() };
        is_inline &= page.is_some() || read.is_cheap();
        let page = page.unwrap_or_else(|| read.read_page().unwrap());
        byte_count += page.chunks.iter().map(|it| it.rows.byte_count() as u64).sum::<u64>();
        query.cursor = page.next;
        if query.cursor.is_none() {
            return (byte_count, is_inline);
        }
    }
}

/// `SECONDS_OF_LOAD` is the age at the end, and `MERGE_SECS` the interval at which merges are planned.
pub fn run_benchmark() {
    let directory = std::env::temp_dir().join(format!("aged-reads-{}", std::process::id()));
    let local_directory = Arc::new(LocalDirectory::open(&directory).unwrap());
    let tuning = Tuning::from(&Options::default());
    let (engine, _) = Engine::recover(local_directory, tuning, Arc::new(|_| {})).unwrap();
    let (shared, started_at) = (&engine.shared, Instant::now());
    let (mut scheduler, mut generator) = (Scheduler::new(shared.clone()), Generator::new());
    let (mut costs, mut unsaved_bytes) = (Costs::default(), [0; GROUP_COUNT]);
    let (mut inline_count, mut returned_bytes) = (0, 0);
    let buffer_scale = read_setting("BUFFER_SCALE", 1.0) as usize;
    let prefetches = read_setting("PREFETCH", 1.0) > 0.0;
    let other_memory = vec![1_u8; 2 << 20];
    let run_flushes = || {
        let earlier_bytes = shared.metrics.flushed_bytes.load(Relaxed);
        while let Ok(group) = shared.flush_queue.try_recv() {
            crate::flush::flush_group(shared, &group).unwrap();
        }
        for name in shared.store.obsolete_files.try_iter() {
            crate::background::delete_file(&shared.store, name, || {}).unwrap();
        }
        shared.metrics.flushed_bytes.load(Relaxed) - earlier_bytes
    };
    println!(
        "age files  disk_MiB | write_ns flush_ns/KiB merge_ns/KiB range_ns scan_ns/KiB inline% | millicores: write flush merge range scan | returned_bytes"
    );
    for second in 1..=read_setting("SECONDS_OF_LOAD", 120.0) as u64 {
        for round in 0..ROUNDS_PER_SEC {
            // A node's other work evicts the core's caches between two rounds.
            black_box(other_memory.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
            let micros = START_MICROS + second * 1_000_000 + round * 1_000_000 / ROUNDS_PER_SEC;
            let mut writes = Vec::from_iter(
                (0..WRITES_PER_ROUND as u64).map(|it| generator.draw_write(Timestamp(micros + it))),
            );
            writes.sort_by_key(|(group, _)| *group);
            for (group, command) in &writes {
                let StorageCommand::Write { rows, .. } = command else { unreachable!() };
                unsaved_bytes[*group] += rows.byte_count();
            }
            costs.measure_work(Work::Write, || {
                for run in writes.chunk_by(|left, right| left.0 == right.0).filter(|_| prefetches) {
                    engine.prefetch_commands(GroupId(run[0].0 as _), run.iter().map(|it| &it.1));
                }
                for (group, command) in writes {
                    engine.execute(GroupId(group as _), command);
                }
                WRITES_PER_ROUND as u64
            });
            let timestamp = Timestamp(micros + WRITES_PER_ROUND as u64);
            let reads = Vec::from_iter((0..READS_PER_ROUND).map(|_| generator.draw_read(false)));
            costs.measure_work(Work::Range, || {
                for (group, query) in reads {
                    let (byte_count, is_inline) = run_read(&engine, group, timestamp, query);
                    returned_bytes += byte_count;
                    inline_count += u64::from(is_inline);
                }
                READS_PER_ROUND as u64
            });
            // A tenth of the workload's scans.
            if generator.random.random_bool(0.002 * READS_PER_ROUND as f64) {
                let (group, query) = generator.draw_read(true);
                costs.measure_work(Work::Scan, || run_read(&engine, group, timestamp, query).0);
            }
            let group = (0..GROUP_COUNT).max_by_key(|index| unsaved_bytes[*index]).unwrap();
            if unsaved_bytes[group] > buffer_scale * GROUP_FLUSH_BYTES
                || unsaved_bytes.iter().sum::<usize>() > buffer_scale * TOTAL_FLUSH_BYTES
            {
                unsaved_bytes[group] = 0;
                let collections = (0..generator.retractable_rows.len() as u32).map(CollectionId);
                let tenants = &generator.tenants;
                let sinces = collections
                    .filter(|it| tenants[tenants.partition_point(|t| t.1 <= it.0) - 1].0 == group)
                    .map(|collection| (collection, Timestamp(micros - 5_000_000)));
                let group = GroupId(group as _);
                engine.execute(group, StorageCommand::AdvanceSinces(sinces.collect()));
                let checkpoint =
                    Checkpoint { index: micros, metadata: "".into(), state: "".into() };
                engine.execute(group, StorageCommand::Checkpoint(checkpoint));
                costs.measure_work(Work::Flush, run_flushes);
            }
        }
        if second % read_setting("MERGE_SECS", 1.0) as u64 == 0 {
            costs.measure_work(Work::Merge, || {
                let earlier_bytes = shared.metrics.compacted_bytes.load(Relaxed);
                for compaction in scheduler.tick(started_at + Duration::from_secs(second)) {
                    compaction.run(shared, || true).unwrap();
                }
                run_flushes();
                shared.metrics.compacted_bytes.load(Relaxed) - earlier_bytes
            });
        }
        if second % 60 == 0 {
            let Costs(costs) = std::mem::take(&mut costs);
            let statistics = engine.statistics();
            print!("{second:3} {:5} {:9} |", statistics.file_count, statistics.disk_bytes >> 20);
            for ((nanos, count), scale) in costs.iter().zip([1, 1024, 1024, 1, 1024]) {
                print!(" {:10}", nanos * scale / count.max(&1));
            }
            print!(
                " {:7} |",
                std::mem::take(&mut inline_count) * 100 / costs[Work::Range as usize].1
            );
            // Three nodes each write everything, and one of them serves a read.
            for ((nanos, _), scale) in costs.iter().zip([3, 3, 3, 1, 10]) {
                print!(" {:5}", nanos * scale / 60_000_000);
            }
            println!(" | {}", returned_bytes + costs[Work::Scan as usize].1);
        }
    }
    std::fs::remove_dir_all(directory).unwrap();
}
