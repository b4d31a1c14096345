//! What the tasks of one client process share.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use jovial_client::{Client, Collection, Error, ErrorKind, Lease};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use tokio::sync::{mpsc, watch};

use super::retry_until_available;
use crate::clock::Micros;
use crate::generator::{Layout, create_rng};
use crate::history::{History, exit_on_error};
use crate::measurement::{FILE_EXTENSION, Measurement, MeasurementWriter, OperationKind};
use crate::protocol::{Assignment, Notice, Progress, RunSettings, Stage};
use crate::record::{Schedule, Slot};
use crate::workload::Workload;

/// The most failures of one kind that a process logs.
const MAX_LOGGED_FAILURES: u64 = 20;

pub struct Context {
    pub settings: RunSettings,
    pub slot: Slot,
    pub incarnation: u32,
    pub name: String,
    pub layout: Layout,
    pub client: Client,
    pub history: History,
    /// The latest lease of the process, which may have ended.
    pub lease: watch::Sender<Option<Lease>>,
    /// Whether the process has begun to close its lease.
    pub is_leaving: AtomicBool,
    stage: watch::Receiver<Stage>,
    notices: mpsc::Sender<Notice>,
    output: Mutex<Output>,
}

struct Output {
    measurements: MeasurementWriter,
    progress: Progress,
    failure_counts: rustc_hash::FxHashMap<ErrorKind, u64>,
}

/// Resolved collections, by their number in the layout.
pub struct Collections(rustc_hash::FxHashMap<u32, Collection>);

impl std::ops::Index<u32> for Collections {
    type Output = Collection;

    fn index(&self, number: u32) -> &Collection {
        &self.0[&number]
    }
}

impl Context {
    /// Creates the process's files. The context lives as long as the process.
    pub fn create(
        Assignment { settings, slot, incarnation, name }: Assignment,
        client: Client,
        stage: watch::Receiver<Stage>,
        notices: mpsc::Sender<Notice>,
    ) -> Result<&'static Self> {
        let path = settings.output_directory.join(format!("{name}.{FILE_EXTENSION}"));
        let measurements = MeasurementWriter::create(&path)?;
        let output = Output {
            measurements,
            progress: Progress::default(),
            failure_counts: Default::default(),
        };
        Ok(Box::leak(Box::new(Self {
            layout: Layout::new(&settings.workload),
            history: History::create(&settings, &name)?,
            lease: watch::Sender::new(None),
            is_leaving: AtomicBool::new(false),
            output: Mutex::new(output),
            settings,
            slot,
            incarnation,
            name,
            client,
            stage,
            notices,
        })))
    }

    pub fn workload(&self) -> &Workload {
        &self.settings.workload
    }

    /// Returns the deadline of an operation that starts now.
    pub fn get_deadline(&self) -> tokio::time::Instant {
        tokio::time::Instant::now() + self.workload().get_timeout()
    }

    pub fn now(&self) -> Micros {
        self.settings.clock.now()
    }

    /// Returns a generator that no other process or `purpose` shares.
    pub fn create_rng(&self, purpose: &str) -> SmallRng {
        create_rng(self.workload().seed, &format!("{}/{purpose}", self.name), 0)
    }

    pub async fn resolve_collections(&self, numbers: &[u32]) -> Result<Collections> {
        let format_name =
            |number: &u32| self.layout.format_name(&self.settings.name_prefix, *number);
        let names: Vec<String> = numbers.iter().map(format_name).collect();
        let collections = retry_until_available(|| self.client.resolve_collections(&names)).await?;
        Ok(Collections(numbers.iter().copied().zip(collections).collect()))
    }

    pub async fn notify(&self, notice: Notice) {
        // The receiver is gone only while the process exits.
        let _ = self.notices.send(notice).await;
    }

    pub async fn wait_for_schedule(&self) -> Schedule {
        let stage = self.wait_for_stage(|stage| stage.schedule.is_some()).await;
        stage.schedule.expect("the stage has a schedule")
    }

    pub async fn wait_until_finishing(&self) {
        self.wait_for_stage(|stage| stage.is_finishing).await;
    }

    async fn wait_for_stage(&self, is_reached: impl FnMut(&Stage) -> bool) -> Stage {
        let stage = self.stage.clone().wait_for(is_reached).await.map(|stage| *stage);
        match stage {
            Ok(stage) => stage,
            Err(_) => std::future::pending().await,
        }
    }

    pub fn measure(&self, measurement: &Measurement) {
        let mut output = self.output.lock();
        exit_on_error(output.measurements.write(measurement));
        if let Measurement::Transaction { latency, result: Ok(_), tables, .. } = measurement {
            let table_writes = tables.len() as u64;
            output.progress.add(Progress {
                table_writes,
                failures: 0,
                max_commit_latency: *latency,
            });
        }
    }

    /// Measures an operation that completes now, unless the process's deregistration cut it short.
    pub fn measure_operation<T>(
        &self,
        kind: OperationKind,
        scheduled_time: Micros,
        result: &Result<T, Error>,
    ) {
        self.measure_row_operation(kind, scheduled_time, result, false);
    }

    /// Measures a read, whose `result` is its number of rows.
    pub fn measure_read(
        &self,
        kind: OperationKind,
        scheduled_time: Micros,
        result: &Result<u64, Error>,
    ) {
        self.measure_row_operation(kind, scheduled_time, result, matches!(result, Ok(0)));
    }

    /// Like [`Self::measure_operation`], for one that carries no rows if `is_empty`.
    pub fn measure_row_operation<T>(
        &self,
        kind: OperationKind,
        scheduled_time: Micros,
        result: &Result<T, Error>,
        is_empty: bool,
    ) {
        if result.is_err() && self.is_leaving.load(Ordering::Relaxed) {
            return;
        }
        let latency = self.now().saturating_sub(scheduled_time);
        let error = result.as_ref().err().inspect(|error| self.log_failure(&kind, error));
        let error = error.map(|error| error.kind);
        self.measure(&Measurement::Operation { kind, scheduled_time, latency, error, is_empty });
    }

    pub fn log_failure(&self, operation: &dyn std::fmt::Debug, error: &Error) {
        let mut output = self.output.lock();
        output.progress.failures += 1;
        let failure_count = output.failure_counts.entry(error.kind).or_default();
        *failure_count += 1;
        if *failure_count <= MAX_LOGGED_FAILURES {
            tracing::warn!(?operation, %error, "operation failed");
        }
    }

    pub fn take_progress(&self) -> Progress {
        std::mem::take(&mut self.output.lock().progress)
    }

    pub fn flush(&self) {
        exit_on_error(self.output.lock().measurements.flush());
        self.history.flush();
    }
}
