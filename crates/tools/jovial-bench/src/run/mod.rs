//! The launcher: starts the processes of one part of a run, injects its faults and observes the
//! store. It leaves `run.json` and each process's files in the output directory.
//!
//! Cancelling [`run_part`] kills every child process and deletes the store's data.

mod churn;
mod delay_line;
mod faults;
mod fleet;
mod monitor;
mod operator;
mod proxy;
mod reference_clock;
mod relays;
mod selection;
mod store;

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use jovial_client::{Client, ClientConfig, Collection, CollectionSpec, ErrorKind};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use self::fleet::Fleet;
use self::monitor::SilentLease;
pub use self::proxy::Network;
use self::reference_clock::ReferenceClock;
use self::relays::Relays;
use self::store::Store;
use crate::clock::{Clock, Micros, SECOND, convert_to_secs};
use crate::generator::Layout;
use crate::history::History;
use crate::protocol::{RunSettings, Stage};
use crate::record::{Part, RunRecord, Schedule, Target};
use crate::workload::{FaultRole, NetworkModel, OperatorTasks, Workload};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const PROGRESS_INTERVAL: Micros = 2 * SECOND;
const STAGE_PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const CREATE_BATCH_SIZE: usize = 5000;
/// Bounds the set-up and the audit, which grow with the data.
const STAGE_TIMEOUT: Duration = Duration::from_secs(900);
/// How long after the operations' deadline a faulted process may take to be ready again.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// How long controllers wait for the last transactions of other parts.
const PART_DRAIN_TIME: Duration = Duration::from_secs(2);
/// Keeps a scan of the large table readable without a hold.
const LARGE_TABLE_RETENTION: Duration = Duration::from_secs(24 * 3600);

/// Where and when a workload runs.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// The `jovial` binary.
    pub executable: PathBuf,
    /// A running store. Without one, the launcher starts its own.
    pub store: Option<ClientConfig>,
    /// The credential of the relays, if `store` uses TLS.
    pub relay_credential: Option<PathBuf>,
    pub part: Part,
    /// The start of the warm-up. Without it, the warm-up starts when the set-up is done.
    pub start_at: Option<SystemTime>,
    /// The parent of the temporary directory of the store's data.
    pub work_directory: PathBuf,
}

impl RunOptions {
    /// Returns the options of a whole run on a new local store.
    pub fn new(executable: PathBuf, work_directory: PathBuf) -> Self {
        Self {
            executable,
            store: None,
            relay_credential: None,
            part: Part::default(),
            start_at: None,
            work_directory,
        }
    }

    /// Fails if `workload` cannot run with these options.
    pub fn validate(&self, workload: &Workload) -> Result<()> {
        ensure!(
            self.part.count == 1 || (self.store.is_some() && self.start_at.is_some()),
            "--part needs --store and --start-at"
        );
        let faults = workload.schedule_faults();
        let local_features = [
            ("a fault with role=\"store\"", faults.iter().any(|it| it.role == FaultRole::Store)),
            ("[network]", workload.network != NetworkModel::default()),
            ("[operator]", workload.operator != OperatorTasks::default()),
        ];
        for (feature, is_used) in local_features {
            ensure!(
                self.store.is_none() || !is_used,
                "{feature} needs a store that the benchmark starts, but --store or JOVIAL_STORE \
                 names a running one"
            );
        }
        Ok(())
    }
}

struct Launcher {
    settings: RunSettings,
    layout: Layout,
    client: Client,
    history: History,
    // The clients are declared, and so killed, before the store.
    fleet: Fleet,
    relays: Relays,
    store: Store,
    network: Network,
    /// By number. Empty in a part that neither observes the store nor injects faults.
    collections: Vec<Collection>,
    record: RefCell<RunRecord>,
    /// The targets of the active faults, in all parts.
    faulted_targets: RefCell<Vec<Target>>,
    silent_leases: RefCell<Vec<SilentLease>>,
    is_outage: Cell<bool>,
}

/// Runs `options.part` of `workload`. `output_directory` must exist and be empty.
pub async fn run_part(
    workload: &Workload,
    options: &RunOptions,
    output_directory: &Path,
) -> Result<()> {
    let start_instant = Instant::now();
    options.validate(workload)?;
    for (index, fault) in workload.faults.iter().enumerate() {
        if fault.at_secs >= workload.duration_secs {
            eprintln!("warning: faults.{index}.at_secs={} is after the run ends", fault.at_secs);
        }
    }
    let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;

    let mut network = Network::new(workload.network.clone());
    let store = Store::open(workload, options, output_directory, &mut network).await?;
    let client = Client::connect(store.config.clone()).await?;
    let mut reference = None;
    if options.part.count > 1 {
        reference = Some(ReferenceClock::measure(&store, workload, options.start_at).await?);
    }
    let settings = RunSettings {
        workload: workload.clone(),
        name_prefix: choose_name_prefix(options),
        clock: reference.as_ref().map_or(Clock::default(), ReferenceClock::get_clock),
        output_directory: output_directory.into(),
    };
    let layout = Layout::new(workload);
    let collections = prepare_collections(&client, &settings, &layout, options.part).await?;
    let record = RunRecord {
        workload: workload.clone(),
        part: options.part,
        wall_clock_offset: (SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as Micros)
            .saturating_sub(settings.clock.now()),
        name_prefix: settings.name_prefix.clone(),
        table_partitions: collections
            .iter()
            .take(layout.tables().len())
            .map(|c| c.partition().0)
            .collect(),
        ..RunRecord::default()
    };
    let relays = Relays::start(workload, options, &store, output_directory).await?;
    let launcher = Launcher {
        fleet: Fleet::prepare(&settings, options, &store, &relays, &mut network).await?,
        history: History::create(&settings, &format!("launcher-{}", options.part.number))?,
        record: RefCell::new(record),
        faulted_targets: RefCell::default(),
        silent_leases: RefCell::default(),
        is_outage: Cell::default(),
        settings,
        layout,
        client,
        relays,
        store,
        network,
        collections,
    };
    tokio::select! {
        biased;
        result = launcher.detect_crashes() => result?,
        result = launcher.run_stages(options, start_instant) => result?,
    }

    let mut record = launcher.record.take();
    record.processes = launcher.fleet.list_processes();
    if let Some(reference) = reference {
        record.clock_error_micros = reference.measure_error(&launcher.store).await;
    }
    if options.store.is_some() && options.part.count == 1 {
        for batch in launcher.collections.chunks(CREATE_BATCH_SIZE) {
            if let Err(error) = launcher.client.drop_collections(batch).await {
                eprintln!("warning: cannot drop the collections of the run: {error}");
            }
        }
    }
    record.save(output_directory)
}

/// On a running store, each run has tenants of its own. All parts derive the same prefix.
fn choose_name_prefix(options: &RunOptions) -> String {
    if options.store.is_none() {
        return String::new();
    }
    let time = options.start_at.unwrap_or_else(SystemTime::now);
    format!("bench{}-", time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis())
}

/// Creates the collections in the first part, and waits for them in the others.
async fn prepare_collections(
    client: &Client,
    settings: &RunSettings,
    layout: &Layout,
    part: Part,
) -> Result<Vec<Collection>> {
    let names =
        layout.collections().map(|number| layout.format_name(&settings.name_prefix, number));
    if part.is_first() {
        let build_spec = |(number, name)| match number {
            _ if layout.sources().contains(&number) => CollectionSpec::source(name),
            _ if layout.large_table() == Some(number) => {
                CollectionSpec::table(name).with_retention(LARGE_TABLE_RETENTION)
            }
            _ => CollectionSpec::table(name),
        };
        let specs: Vec<_> = layout.collections().zip(names).map(build_spec).collect();
        let mut collections = Vec::new();
        for batch in specs.chunks(CREATE_BATCH_SIZE) {
            collections.extend(
                client.create_collections(batch).await.context("cannot create the collections")?,
            );
        }
        return Ok(collections);
    }
    let names: Vec<String> = names.collect();
    let deadline = Instant::now() + STAGE_TIMEOUT;
    while let Err(error) = client.resolve_collection(&names[names.len() - 1]).await {
        if error.kind != ErrorKind::NotFound || Instant::now() > deadline {
            return Err(error).context("part 1 has not created the collections");
        }
        tokio::time::sleep(10 * POLL_INTERVAL).await;
    }
    if settings.workload.schedule_faults().is_empty() {
        return Ok(Vec::new());
    }
    Ok(client.resolve_collections(&names).await?)
}

/// Polls `is_done`, and returns whether it became true within `timeout`.
async fn wait_until(timeout: Duration, is_done: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !is_done() && Instant::now() < deadline {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    is_done()
}

impl Launcher {
    fn workload(&self) -> &Workload {
        &self.settings.workload
    }

    fn now(&self) -> Micros {
        self.settings.clock.now()
    }

    /// Prints `message`, with the time since the end of the warm-up.
    fn print_event(&self, message: impl std::fmt::Display) {
        let start_time = self.record.borrow().schedule.start_time;
        eprintln!("{:7.1}s  {message}", convert_to_secs(self.now()) - convert_to_secs(start_time));
    }

    /// Fails when a process exits by itself.
    async fn detect_crashes(&self) -> Result<()> {
        loop {
            tokio::time::sleep(5 * POLL_INTERVAL).await;
            self.store.ensure_running()?;
            self.relays.ensure_running()?;
            self.fleet.ensure_running()?;
        }
    }

    async fn run_stages(&self, options: &RunOptions, start_instant: Instant) -> Result<()> {
        let slots = options.part.list_slots(self.workload());
        eprintln!("starting {} client processes", slots.len());
        slots.into_iter().try_for_each(|slot| self.fleet.spawn(slot))?;
        self.wait_for_processes("set-up", || self.fleet.list_unready()).await?;
        let setup_secs = start_instant.elapsed().as_secs_f64();
        eprintln!("set-up took {setup_secs:.1} s");
        // The timeline of a new store can still be at 0 when the collections are created.
        let creation_timestamp = self.client.get_timestamp().await? - start_instant.elapsed();
        self.record.borrow_mut().creation_timestamp = creation_timestamp.0;

        let schedule = Schedule::new(self.workload(), self.choose_warmup_time(options)?);
        self.record.borrow_mut().setup_secs = setup_secs;
        self.record.borrow_mut().schedule = schedule;
        self.fleet.set_stage(Stage { schedule: Some(schedule), is_finishing: false });
        let run_load = async {
            tokio::try_join!(
                self.inject_faults(schedule),
                self.churn_workers(schedule),
                self.run_operator(schedule),
                self.measure_delay_error(schedule),
            )?;
            self.drain_load(options.part).await;
            anyhow::Ok(())
        };
        tokio::select! {
            result = run_load => result?,
            () = self.observe_store(options.part) => {}
            () = self.observe_relays(schedule) => {}
            () = self.print_progress(schedule) => {}
        }

        eprintln!("auditing the collections");
        self.fleet.set_stage(Stage { schedule: Some(schedule), is_finishing: true });
        self.wait_for_processes("audit", || self.fleet.list_running()).await?;
        self.fleet.ensure_running()
    }

    /// Returns at the end of the measured period.
    async fn measure_delay_error(&self, schedule: Schedule) -> Result<()> {
        for time in [schedule.start_time, schedule.end_time] {
            self.settings.clock.sleep_until(time).await;
            self.record.borrow_mut().delay_error_ms = self.network.take_delay_errors();
        }
        Ok(())
    }

    /// Waits until `list_pending` returns no process, and names one of them every few seconds.
    async fn wait_for_processes(
        &self,
        stage: &str,
        list_pending: impl Fn() -> Vec<String>,
    ) -> Result<()> {
        let start_instant = Instant::now();
        while !wait_until(STAGE_PROGRESS_INTERVAL, || list_pending().is_empty()).await {
            let (pending, elapsed) = (list_pending(), start_instant.elapsed());
            let (count, name) = (pending.len(), pending.first().map_or("", String::as_str));
            let message = format!(
                "the {stage} waits for {count} processes, such as {name}, after {elapsed:.0?}"
            );
            ensure!(elapsed < STAGE_TIMEOUT, message);
            eprintln!("{message}");
        }
        Ok(())
    }

    fn choose_warmup_time(&self, options: &RunOptions) -> Result<Micros> {
        let Some(start_at) = options.start_at else { return Ok(self.now() + SECOND / 10) };
        match start_at.duration_since(SystemTime::now()) {
            Ok(remaining) => Ok(self.now() + remaining.as_micros() as Micros),
            Err(error) => {
                let lateness = error.duration();
                ensure!(
                    lateness.as_secs_f64() < self.workload().warmup_secs,
                    "the set-up ended {lateness:.1?} after --start-at, which is past the warm-up"
                );
                Ok(self.now().saturating_sub(lateness.as_micros() as Micros))
            }
        }
    }

    /// Waits for the operations in flight, and for the holds of silenced controllers.
    async fn drain_load(&self, part: Part) {
        let timeout = 2 * self.workload().get_timeout() + RECOVERY_TIMEOUT;
        if !wait_until(timeout, || self.fleet.list_undrained().is_empty()).await {
            let names = self.fleet.list_undrained().join(", ");
            self.print_event(format_args!("warning: operations are incomplete in {names}"));
        }
        self.wait_for_releases().await;
        if part.count > 1 {
            tokio::time::sleep(PART_DRAIN_TIME).await;
        }
    }

    async fn print_progress(&self, schedule: Schedule) {
        let (mut previous_time, mut failure_count) = (schedule.warmup_time, 0);
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.fleet.take_events().into_iter().for_each(|event| self.print_event(event));
            let time = self.now();
            if time < previous_time + PROGRESS_INTERVAL {
                continue;
            }
            let progress = self.fleet.take_progress();
            failure_count += progress.failures;
            let stage = match time {
                _ if time < schedule.start_time => "warm-up",
                _ if time < schedule.end_time => "running",
                _ => "draining",
            };
            self.print_event(format_args!(
                "{stage}: {:.0} table writes/s, slowest commit {:.1} ms, {failure_count} failed calls",
                progress.table_writes as f64 / convert_to_secs(time - previous_time),
                progress.max_commit_latency as f64 / 1000.0,
            ));
            previous_time = time;
        }
    }
}
