//! Simulated client processes. They retry with the library's own state machine, and record their
//! calls for the independent checker.

mod holds;
mod lease;
mod operator;
mod reads;
mod transport;
mod watcher;
mod workload;
mod writes;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use jovial_check::history::{
    Call, CallId, Event, FILE_EXTENSION, Header, Observation, Recorder, Reply,
};
use jovial_proto::control::CollectionEntry;
use jovial_types::{CollectionId, CollectionKind, GroupId, NodeId};

use self::transport::Failure;
pub use self::workload::run_workload;
use crate::simulation::Simulation;

/// One client process.
pub struct Client {
    simulation: Simulation,
    name: String,
    recorder: Recorder,
    /// The source of call, hold, stage and campaign numbers.
    last_number: Cell<u64>,
    leader_hints: RefCell<BTreeMap<GroupId, NodeId>>,
    collections: RefCell<BTreeMap<CollectionId, CollectionEntry>>,
    /// No task of the process runs before this time.
    paused_until: Cell<Duration>,
}

impl Client {
    fn new(
        simulation: &Simulation,
        directory: &Path,
        name: String,
        collections: &[CollectionEntry],
    ) -> Rc<Self> {
        let path = directory.join(format!("{name}.{FILE_EXTENSION}"));
        Rc::new(Self {
            simulation: simulation.clone(),
            recorder: Recorder::create(path, Header::new(&name))
                .expect("the history directory is writable"),
            name,
            last_number: Cell::new(0),
            leader_hints: RefCell::default(),
            collections: RefCell::new(
                collections.iter().map(|entry| (entry.id, entry.clone())).collect(),
            ),
            paused_until: Cell::default(),
        })
    }

    fn take_number(&self) -> u64 {
        self.last_number.update(|number| number + 1);
        self.last_number.get()
    }

    async fn wait_while_paused(&self) {
        while self.simulation.now() < self.paused_until.get() {
            self.simulation.sleep_until(self.paused_until.get()).await;
        }
    }

    async fn sleep_about(&self, mean: Duration) {
        self.simulation.sleep_about(mean).await;
        self.wait_while_paused().await;
    }

    fn list_collections(&self, kind: Option<CollectionKind>) -> Vec<CollectionId> {
        let collections = self.collections.borrow();
        collections
            .values()
            .filter(|entry| kind.is_none_or(|kind| kind == entry.kind))
            .map(|entry| entry.id)
            .collect()
    }

    fn choose_collection(&self, kind: Option<CollectionKind>) -> CollectionId {
        self.simulation
            .choose(&self.list_collections(kind))
            .expect("there are collections of each kind")
    }

    fn get_partition(&self, collection: CollectionId) -> GroupId {
        self.collections.borrow()[&collection].partition
    }

    fn record_event(&self, event: &Event) {
        let time = self.simulation.now();
        tracing::debug!(?time, client = self.name, ?event);
        self.recorder.record_at(time.as_micros() as u64, event).expect("the history is writable");
    }

    fn record_observation(&self, observation: Observation) {
        self.record_event(&Event::Observation(observation));
    }

    fn record_call(&self, call: Call) -> CallId {
        let call_id = CallId(self.take_number());
        self.record_event(&Event::Call(call_id, call));
        call_id
    }

    /// Records `call`, runs `operation`, and records the reply that `describe` makes of its result.
    async fn record_operation<T>(
        &self,
        call: Call,
        operation: impl Future<Output = Result<T, Failure>>,
        describe: impl FnOnce(&T) -> Reply,
    ) -> Result<T, Failure> {
        let call_id = self.record_call(call);
        let result = operation.await;
        if let Err(failure) = &result {
            tracing::debug!(client = self.name, ?call_id, ?failure);
        }
        let reply =
            result.as_ref().map_or_else(|failure| Reply::Failed(failure.to_history()), describe);
        self.record_event(&Event::Reply(call_id, reply));
        result
    }
}
