//! Two processes run one sink. Its database stalls and loses replies, and each state that it
//! commits is recorded as a read.

use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::RemoteHandle;
use jovial_check::history::KeyRange;
use jovial_client::{
    Collection, Error, ErrorKind, Result, ResumePoint, Sink, SinkBatch, SinkOptions, Timestamp,
};

use super::RETRY_INTERVAL;
use super::process::Process;
use super::reads::{Contents, build_targets};
use crate::scenario::Profile;

const LEASE_DURATION: Duration = Duration::from_millis(600);
/// Long enough for a standby to take over.
const STALL_DURATION: Duration = Duration::from_millis(1800);
/// Of the batches with updates, one in this many stalls, and another loses its reply.
const FAULT_PERIOD: u64 = 13;

#[derive(Default)]
struct Database {
    fencing_token: u64,
    resume_point: ResumePoint,
    contents: [Contents; 2],
    update_batch_count: u64,
    /// The states that are not recorded yet.
    commits: Vec<(Timestamp, [Contents; 2])>,
}

#[derive(Clone, Default)]
struct SimulatedSink(Arc<Mutex<Database>>);

impl SimulatedSink {
    fn lock(&self) -> std::sync::MutexGuard<'_, Database> {
        self.0.lock().expect("a panic ends the simulation")
    }
}

impl Sink for SimulatedSink {
    async fn load_resume_point(&mut self) -> Result<ResumePoint> {
        Ok(self.lock().resume_point)
    }

    async fn begin_epoch(&mut self, fencing_token: u64) -> Result<ResumePoint> {
        let mut database = self.lock();
        if database.fencing_token > fencing_token {
            return Err(Error::new(ErrorKind::Fenced, "a later epoch has begun"));
        }
        database.fencing_token = fencing_token;
        Ok(database.resume_point)
    }

    async fn apply_batch(&mut self, batch: SinkBatch) -> Result<()> {
        let fault = (!batch.updates.is_empty()).then(|| {
            let mut database = self.lock();
            database.update_batch_count += 1;
            database.update_batch_count % FAULT_PERIOD
        });
        if fault == Some(0) {
            tokio::time::sleep(STALL_DURATION).await;
        }
        let database = &mut *self.lock();
        if database.fencing_token != batch.fencing_token {
            return Err(Error::new(ErrorKind::Fenced, "a later epoch has begun"));
        }
        assert_eq!(database.resume_point, batch.previous_point, "a sink has lost its position");
        if batch.replaces_contents {
            database.contents = Default::default();
        }
        for chunk in &batch.updates {
            database.contents[chunk.target_index as usize].add_rows(chunk.rows.iter());
        }
        database.resume_point = batch.resume_point;
        if batch.resume_point.upper > Timestamp::MIN {
            database.commits.push((batch.resume_point.upper.previous(), database.contents.clone()));
        }
        match fault {
            Some(5) => Err(Error::new(ErrorKind::Indeterminate, "the reply was lost")),
            _ => Ok(()),
        }
    }
}

async fn run_sink(process: &Process, names: [&str; 2], mut sink: SimulatedSink) {
    let collections = [process.resolve_name(names[0]).await, process.resolve_name(names[1]).await];
    let mut options = SinkOptions::new("tenant/t0/sink", build_targets(&collections));
    (options.lease.duration, options.lease.watchdog) = (LEASE_DURATION, Some(LEASE_DURATION));
    let database = sink.clone();
    let record_commits = async {
        loop {
            process.simulation.sleep_about(RETRY_INTERVAL).await;
            for (timestamp, contents) in std::mem::take(&mut database.lock().commits) {
                let contents = collections.iter().map(Collection::id).zip(&contents);
                process.record_contents(timestamp, KeyRange::ALL, contents);
                process.simulation.record_coverage("sink batches");
            }
        }
    };
    let (run, record_commits) =
        (Box::pin(process.client.run_sink(&options, &mut sink)), Box::pin(record_commits));
    let (Err(error), _) = futures::future::select(run, record_commits).await.factor_first();
    panic!("a sink has ended: {error}");
}

/// Starts the sink in a quarter of the seeds.
pub fn spawn_sinks(processes: [&Rc<Process>; 2]) -> Vec<RemoteHandle<()>> {
    let simulation = &processes[0].simulation;
    if simulation.scenario.profile != Profile::Store || !simulation.draw_bool(0.25) {
        return Vec::new();
    }
    let names = ["t0/a", if simulation.draw_bool(0.3) { "t0/s" } else { "t1/a" }];
    let spawn_sink = |(process, sink): (&Rc<Process>, SimulatedSink)| {
        process.spawn_for_fault_phase(async move |it| run_sink(it, names, sink).await)
    };
    processes.into_iter().zip(std::iter::repeat(SimulatedSink::default())).map(spawn_sink).collect()
}
