//! Runs a range of seeds, and reports those that fail.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use clap::Parser;
use jovial_sim::{IS_REPLAYABLE, Profile, Selection, Summary, run_modified_seed};
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const REPORTED_COMMIT_WAIT: Duration = Duration::from_secs(3);

/// Simulates the store under faults. Set RUST_LOG to info, debug or trace to follow one seed.
#[derive(Parser)]
struct Options {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    #[command(flatten)]
    selection: Selection,
    /// Replaces the drawn number of nodes, except where the profile needs its own.
    /// From 12 on, they have a grid.
    #[arg(long, value_parser = clap::value_parser!(u32).range(3..=64))]
    node_count: Option<u32>,
    /// Replaces the drawn round trip between zones.
    #[arg(long)]
    zone_round_trip_ms: Option<u64>,
    /// Selects a short timeout and low limits by the seed, even for the faults of slow links.
    #[arg(long)]
    low_limits: bool,
    /// Adds a client that commits 300 kB at a time.
    #[arg(long)]
    large_commits: bool,
    /// The number of threads.
    #[arg(long, default_value_t = std::thread::available_parallelism().map_or(1, usize::from))]
    threads: usize,
    /// Start no more seeds after this many have failed.
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    /// Run each seed twice, and fail it if the runs differ.
    #[arg(long)]
    check_replay: bool,
}

thread_local! {
    /// Taken by the first panic of a seed. Later ones are its consequences.
    static CURRENT_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

#[derive(Default)]
struct Totals {
    passed_count: u64,
    failed_count: u64,
    counts: BTreeMap<&'static str, u64>,
    /// With its seed.
    longest_commit_wait: (Duration, u64),
}

impl Totals {
    fn add_summary(&mut self, seed: u64, summary: &Summary) {
        let coverage = &summary.coverage;
        self.passed_count += 1;
        if let Some(report) = &summary.burst {
            println!("seed {seed}: {report}\nmisses: {:#?}", report.list_misses());
        }
        if let Some(report) = &summary.failover {
            println!("seed {seed}: {report}");
        }
        if summary.longest_commit_wait >= REPORTED_COMMIT_WAIT {
            println!("seed {seed}: a commit waited for {:.2?}", summary.longest_commit_wait);
        }
        self.longest_commit_wait =
            self.longest_commit_wait.max((summary.longest_commit_wait, seed));
        for (name, count) in [
            ("events", summary.event_count),
            ("simulated seconds", summary.simulated_time.as_secs()),
            ("acknowledged commits", coverage.acknowledged_commits),
            ("acknowledged appends", coverage.acknowledged_appends),
            ("indeterminate writes", coverage.indeterminate_writes),
            ("key ranges read", coverage.read_slices),
            ("key ranges without a verdict", coverage.undecidable_read_slices),
            ("frontier changes", coverage.frontier_changes),
            ("live hold intervals", coverage.live_hold_intervals),
            ("role elections", coverage.elections),
            ("calls after a fence", coverage.calls_after_fence),
            ("silent owners released", coverage.released_owners),
        ]
        .into_iter()
        .chain(summary.counts.clone())
        {
            *self.counts.entry(name).or_default() += count;
        }
    }
}

fn run_seeds(options: &Options, next_offset: &AtomicU64, totals: &Mutex<Totals>) {
    let lock_totals = || totals.lock().expect("no thread panics with the lock");
    while lock_totals().failed_count < options.max_failures {
        let offset = next_offset.fetch_add(1, Ordering::Relaxed);
        if offset >= options.count {
            return;
        }
        let seed = options.seed.wrapping_add(offset);
        CURRENT_SEED.set(Some(seed));
        let run_once = || {
            run_modified_seed(seed, options.selection, |scenario| {
                if !matches!(
                    scenario.profile,
                    Profile::Recovery | Profile::PartialRecovery | Profile::Burst
                ) {
                    scenario.node_count = options.node_count.unwrap_or(scenario.node_count);
                }
                scenario.has_large_commits = options.large_commits;
                if options.low_limits {
                    scenario.use_low_limits(seed);
                }
                if let Some(millis) = options.zone_round_trip_ms {
                    scenario.zone_round_trip = Duration::from_millis(millis);
                }
            })
        };
        let run = || {
            let summary = run_once();
            if options.check_replay {
                let replayed_digest = run_once().trace_digest;
                assert_eq!(summary.trace_digest, replayed_digest, "the seed does not replay");
            }
            summary
        };
        match std::panic::catch_unwind(run) {
            Ok(summary) if CURRENT_SEED.take().is_some() => {
                lock_totals().add_summary(seed, &summary)
            }
            _ => lock_totals().failed_count += 1,
        }
    }
}

fn main() -> ExitCode {
    let options = Options::parse();
    if !IS_REPLAYABLE {
        eprintln!("warning: seeds do not replay exactly in this build: use `cargo sim`");
    }
    tracing_subscriber::fmt()
        .with_env_filter(
            EnvFilter::builder()
                .with_default_directive(tracing::level_filters::LevelFilter::OFF.into())
                .from_env_lossy(),
        )
        .without_time()
        .with_ansi(false)
        .init();
    std::panic::set_hook(Box::new(|panic| {
        let location = panic.location().map(ToString::to_string).unwrap_or_default();
        if let Some(seed) = CURRENT_SEED.take() {
            println!(
                "seed {seed} failed at {location}: {}",
                panic.payload_as_str().unwrap_or_default()
            );
        }
    }));
    let (started_at, next_offset, totals) = (Instant::now(), AtomicU64::new(0), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..options.threads {
            scope.spawn(|| {
                // The checker uses rayon. A pool of one thread keeps each seed's work on one core.
                let pool = rayon::ThreadPoolBuilder::new()
                    .num_threads(1)
                    .build()
                    .expect("a thread can start");
                pool.install(|| run_seeds(&options, &next_offset, &totals));
            });
        }
    });
    let totals: Totals = totals.into_inner().expect("no thread panics with the lock");
    totals.counts.iter().for_each(|(name, count)| println!("{count:>14} {name}"));
    let (wait, seed) = totals.longest_commit_wait;
    println!("longest wait for a commit under a single fault: {wait:.2?} (seed {seed})");
    println!(
        "{} seeds passed and {} failed in {:.1?}",
        totals.passed_count,
        totals.failed_count,
        started_at.elapsed()
    );
    if totals.failed_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
