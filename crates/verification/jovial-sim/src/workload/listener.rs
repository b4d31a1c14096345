//! Listens to a few names, and resumes after every interruption. The sum of the updates that it has
//! received is recorded as a read just below and at each of their timestamps, and at each upper.

use std::time::Duration;

use jovial_check::history::KeyRange;
use jovial_client::{
    Collection, CollectionKind, ErrorKind, Lease, LeaseState, ListenOptions, ListenStart,
    ReadChunk, ReadTime, Result, Timestamp,
};
use jovial_proto::control::DEFAULT_LEASE_DURATION;

use super::RETRY_INTERVAL;
use super::process::Process;
use super::reads::{Contents, build_targets};

/// The mean time until a listen is interrupted.
const LISTEN_DURATION: Duration = Duration::from_millis(800);

/// What a consumer keeps between listens.
struct Mirror {
    names: Vec<&'static str>,
    contents: Vec<Contents>,
    /// `contents` has exactly the updates below this.
    upper: Timestamp,
    history_version: Option<u64>,
}

impl Mirror {
    fn draw(process: &Process) -> Self {
        let simulation = &process.simulation;
        let mut names =
            process.list_names(simulation.draw_bool(0.8).then_some(CollectionKind::Table));
        let count = simulation.draw(1..=3);
        let names =
            Vec::from_iter((0..count).map(|_| names.swap_remove(simulation.draw(0..names.len()))));
        Self {
            names,
            contents: vec![Contents::default(); count],
            upper: Timestamp::MIN,
            history_version: None,
        }
    }

    fn record_contents(&self, process: &Process, collections: &[Collection], timestamp: Timestamp) {
        let contents = collections.iter().map(Collection::id).zip(&self.contents);
        let history_version = self.history_version.unwrap_or_default();
        process.record_versioned_contents(timestamp, history_version, KeyRange::ALL, contents);
    }

    /// Applies `updates`, which complete the timestamps below `upper`.
    fn advance(
        &mut self,
        process: &Process,
        collections: &[Collection],
        updates: &[ReadChunk],
        upper: Timestamp,
    ) {
        for chunks in updates.chunk_by(|left, right| left.timestamp == right.timestamp) {
            let timestamp = chunks[0].timestamp;
            assert!(
                (self.upper..upper).contains(&timestamp),
                "a listen's update is out of order: timestamp={timestamp}, expected={}..{upper}",
                self.upper
            );
            if self.upper > Timestamp::MIN {
                self.record_contents(process, collections, timestamp.previous());
            }
            for chunk in chunks {
                self.contents[chunk.target_index as usize].add_rows(chunk.rows.iter());
            }
            self.record_contents(process, collections, timestamp);
            self.upper = timestamp.next();
        }
        self.upper = upper;
        self.record_contents(process, collections, upper.previous());
        process.simulation.record_coverage("listen batches");
    }

    async fn listen(&mut self, process: &Process, lease: &Lease) -> Result<()> {
        let simulation = &process.simulation;
        let collections = process.client.resolve_collections(&self.names).await?;
        let start = match self.upper == Timestamp::MIN && simulation.draw_bool(0.3) {
            true => ListenStart::Snapshot(ReadTime::Freshest),
            false => ListenStart::resume_at(self.upper),
        };
        let options = ListenOptions {
            is_held: simulation.draw_bool(0.7),
            // A consumer that has lost its version must be refused, not given another history.
            history_version: self.history_version.filter(|_| simulation.draw_bool(0.8)),
            ..Default::default()
        };
        let mut listen = lease.listen_with(&build_targets(&collections), start, options).await?;
        self.history_version = listen.history_version();
        if self.upper > Timestamp::MIN {
            simulation.record_coverage("resumed listens");
        }
        let mut updates = Vec::new();
        loop {
            let batch = listen.next_batch().await?;
            assert!(
                batch.upper >= self.upper,
                "a listen's upper fell: from={}, to={}",
                self.upper,
                batch.upper
            );
            updates.extend(batch.updates);
            if batch.upper > self.upper {
                self.advance(process, &collections, &std::mem::take(&mut updates), batch.upper);
            }
        }
    }
}

pub async fn run_listener(process: &Process) {
    let (simulation, mut mirror) = (&process.simulation, Mirror::draw(process));
    let mut lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
    loop {
        if lease.state() == LeaseState::Fenced {
            lease = process.open_lease(DEFAULT_LEASE_DURATION).await;
        }
        let end = simulation.now() + simulation.draw_delay(LISTEN_DURATION);
        let result = simulation.run_until(end, mirror.listen(process, &lease)).await;
        let is_compacted =
            result.is_some_and(|it| it.is_err_and(|error| error.kind == ErrorKind::Compacted));
        if is_compacted || simulation.draw_bool(0.2) {
            mirror = Mirror::draw(process);
        }
        simulation.sleep_about(RETRY_INTERVAL).await;
    }
}
