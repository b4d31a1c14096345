//! One client process: the library's `Client`, and the recording of its calls.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use jovial_check::history::{Call, CallId, Event, Failure, Observation, Reply};
use jovial_client::{
    Client, ClientConfig, Collection, CollectionId, CollectionKind, Error, ErrorKind, Lease,
    LeaseId, LeaseOptions, OwnerKind, Result, Timestamp,
};
use jovial_proto::{Principal, Role};
use jovial_types::NodeId;

use super::reads::Contents;
use super::{COLLECTIONS, RETRY_INTERVAL};
use crate::connection::{ConnectionFilter, SimulatedConnector};
use crate::history::History;
use crate::simulation::Simulation;
use crate::timeline::TimelineMonitor;

/// What the processes of one run share.
pub struct Fleet {
    pub simulation: Simulation,
    pub history: History,
    /// The whole contents that clients have received, in `Profile::Recovery`.
    pub answers: RefCell<BTreeMap<(CollectionId, Timestamp, u64), Contents>>,
    pub insertion_count: Cell<u64>,
    pub has_failed_creation: Cell<bool>,
    /// Set in a fleet that starts after a forced recovery. It uses no earlier timestamp and no source,
    /// and its history omits the rows of the other fleet.
    pub recovered_at: Option<Timestamp>,
    process_count: Cell<u32>,
}

/// The insertions of a fleet that starts after a forced recovery are numbered from this.
pub const FIRST_INSERTION_AFTER_RECOVERY: u64 = 1 << 24;

pub struct Process {
    pub fleet: Rc<Fleet>,
    pub simulation: Simulation,
    pub name: Rc<str>,
    pub client: Client,
    number: u32,
    role: Role,
    last_number: Cell<u64>,
    /// The highest timestamp that it has learned.
    present: Cell<Timestamp>,
}

impl Fleet {
    pub fn new(simulation: &Simulation, history: &History) -> Rc<Self> {
        let (answers, insertion_count, has_failed_creation, process_count) = Default::default();
        Rc::new(Self {
            simulation: simulation.clone(),
            history: history.clone(),
            answers,
            insertion_count,
            has_failed_creation,
            recovered_at: None,
            process_count,
        })
    }

    /// Returns a fleet that runs beside this one, from `recovered_at` on, and records into `history`.
    pub fn create_successor(&self, history: &History, recovered_at: Timestamp) -> Rc<Self> {
        Rc::new(Self {
            simulation: self.simulation.clone(),
            history: history.clone(),
            answers: RefCell::default(),
            insertion_count: Cell::new(FIRST_INSERTION_AFTER_RECOVERY),
            has_failed_creation: Cell::default(),
            recovered_at: Some(recovered_at),
            process_count: self.process_count.clone(),
        })
    }

    pub async fn start_process(self: &Rc<Self>, kind: &str, role: Role) -> Rc<Process> {
        self.start_process_at(kind, role, None).await
    }

    /// With a `gateway`, the process reaches no other node.
    pub async fn start_process_at(
        self: &Rc<Self>,
        kind: &str,
        role: Role,
        gateway: Option<NodeId>,
    ) -> Rc<Process> {
        let (simulation, number) = (self.simulation.clone(), self.process_count.get());
        self.process_count.set(number + 1);
        let name: Rc<str> = format!("{kind}-{number}").into();
        let principal = Principal { name: (*name).into(), role: role.clone() };
        let addresses =
            Vec::from_iter(simulation.world().nodes.values().map(|it| it.address.clone()));
        let mut config = ClientConfig::new(addresses);
        config.timeout = simulation.scenario.call_timeout;
        config.connector =
            Arc::new(SimulatedConnector::start(&simulation, number, principal, gateway));
        config.heartbeat_runtime = Some(tokio::runtime::Handle::current());
        let client =
            retry_call(&simulation, &name, async || Client::connect(config.clone()).await).await;
        let (last_number, present) = Default::default();
        let fleet = self.clone();
        Rc::new(Process { fleet, simulation, name, client, number, role, last_number, present })
    }
}

async fn retry_call<T>(
    simulation: &Simulation,
    name: &str,
    call: impl AsyncFn() -> Result<T>,
) -> T {
    loop {
        match call().await {
            Ok(value) => return value,
            Err(error) => simulation.report_obstacle(format!("{name} keeps failing: {error:?}")),
        }
        simulation.sleep_about(RETRY_INTERVAL).await;
    }
}

/// Panics on an error that the workload never deserves.
pub fn classify_error(error: &Error) -> Failure {
    tracing::debug!(?error);
    match error.kind {
        ErrorKind::Indeterminate => Failure::Indeterminate,
        ErrorKind::Compacted => Failure::Compacted,
        ErrorKind::Conflict => Failure::Conflict,
        ErrorKind::Fenced => Failure::Fenced,
        ErrorKind::Denied => panic!("an authorized call was denied: {error}"),
        _ => Failure::Other,
    }
}

impl Process {
    /// Repeats `call` until it succeeds.
    pub async fn retry_call<T>(&self, call: impl AsyncFn() -> Result<T>) -> T {
        retry_call(&self.simulation, &self.name, call).await
    }

    pub async fn resolve_name(&self, name: &str) -> Collection {
        self.retry_call(async || self.client.resolve_collection(name).await).await
    }

    pub async fn open_lease(&self, duration: Duration) -> Lease {
        let mut options = LeaseOptions::new(OwnerKind::Client, &*self.name);
        options.duration = duration;
        self.retry_call(async || self.client.open_lease(options.clone()).await).await
    }

    /// Delays the process's frames until `until`: those of its heartbeat connections, or all.
    pub fn stall_connections(&self, is_heartbeat_only: bool, until: Duration) {
        let is_heartbeat = is_heartbeat_only.then_some(true);
        let filter = ConnectionFilter { client: Some(self.number), node: None, is_heartbeat };
        self.simulation.world().environment.stall_connections(filter, until);
    }

    /// While set, the process's mutations of partitions are kept back until further notice.
    pub fn set_intercepting(&self, is_intercepting: bool) {
        self.simulation.world().environment.network.intercepted_client =
            is_intercepting.then_some(self.number);
    }

    pub fn allocate_number(&self) -> u64 {
        self.last_number.update(|number| number + 1);
        self.last_number.get()
    }

    pub fn get_present(&self) -> Timestamp {
        self.present.get()
    }

    pub fn observe_timestamp(&self, timestamp: Timestamp) {
        self.present.update(|present| present.max(timestamp));
    }

    /// Returns a timestamp that is often, but not always, still retained.
    pub fn draw_recent_timestamp(&self) -> Timestamp {
        let retention = self.simulation.scenario.retention;
        let mean_age =
            if self.simulation.draw_bool(0.2) { Duration::from_secs(1) } else { retention / 2 };
        let timestamp = self.get_present() - self.simulation.draw_delay(mean_age);
        timestamp.max(self.fleet.recovered_at.unwrap_or_default())
    }

    pub fn has_sources(&self) -> bool {
        self.fleet.recovered_at.is_none()
    }

    /// Returns the names of the collections of `kind` that the process's role may use.
    pub fn list_names(&self, kind: Option<CollectionKind>) -> Vec<&'static str> {
        let is_allowed = |name: &str| match &self.role {
            Role::Tenant { tenant } => name.starts_with(tenant),
            _ => true,
        };
        let selected = COLLECTIONS.iter().filter(|it| kind.is_none_or(|kind| kind == it.1));
        let selected = selected.filter(|it| self.has_sources() || it.1 == CollectionKind::Table);
        selected.map(|(name, _)| *name).filter(|name| is_allowed(name)).collect()
    }

    /// Resolves a random name, through the library's cache.
    pub async fn choose_collection(&self, kind: Option<CollectionKind>) -> Result<Collection> {
        let name =
            self.simulation.choose(&self.list_names(kind)).expect("each tenant has both kinds");
        self.client.resolve_collection(name).await
    }

    /// Returns 1 to `max_count` distinct collections, in random order.
    pub async fn choose_collections(
        &self,
        kind: Option<CollectionKind>,
        max_count: usize,
    ) -> Result<Vec<Collection>> {
        let mut collections = Vec::new();
        for _ in 0..self.simulation.draw(1..=max_count) {
            let collection = self.choose_collection(kind).await?;
            if !collections.contains(&collection) {
                collections.push(collection);
            }
        }
        Ok(collections)
    }

    fn record_event(&self, build_event: impl FnOnce(CallId) -> Event) -> CallId {
        self.fleet.history.add_event(&self.name, self.simulation.now(), build_event)
    }

    pub fn record_observation(&self, observation: Observation) {
        self.record_event(|_| Event::Observation(observation));
    }

    pub fn record_lease_end(&self, lease: LeaseId) {
        self.simulation.world().environment.invariants.ended_leases.insert(lease);
        self.record_observation(Observation::LeaseEnded { lease: lease.0 });
    }

    pub fn record_call(&self, call: Call) -> CallId {
        self.record_event(|call_id| Event::Call(call_id, call))
    }

    pub fn record_reply(&self, call_id: CallId, reply: Reply) {
        self.record_event(|_| Event::Reply(call_id, reply));
    }

    /// Records `call`, runs `operation`, and records the reply that `describe` makes of its result.
    pub async fn record_operation<T>(
        &self,
        call: Call,
        operation: impl Future<Output = Result<T>>,
        describe: impl FnOnce(&T) -> Reply,
    ) -> Result<T> {
        let is_latest_read = matches!(call, Call::Read { timestamp: None, .. });
        let call_id = self.record_call(call);
        let floor = self.simulation.world().environment.invariants.timeline.published;
        let result = operation.await;
        let reply =
            result.as_ref().map_or_else(|error| Reply::Failed(classify_error(error)), describe);
        if let Reply::Committed { timestamp } = reply {
            let timeline = &self.simulation.world().environment.invariants.timeline;
            timeline.check_commit(floor, Timestamp(timestamp));
        } else if is_latest_read && let Reply::Read { timestamp, .. } = reply {
            TimelineMonitor::check_latest_read(floor, Timestamp(timestamp));
        }
        self.record_reply(call_id, reply);
        result
    }
}
