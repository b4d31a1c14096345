//! Executes a plane's outputs, in order: encodes messages and responses, writes the sockets, and passes
//! commands to the log and the storage engine.
//!
//! That runs on the plane's thread, where it needs no wake-up. While the data thread is busy, the
//! `output` thread does it, one round behind the plane. Its queue is bounded because a request keeps its
//! credits and its memory, and an entry its place in the log, until outputs have been executed.

use std::io;
use std::sync::Arc;

use jovial_core::control::ControlOutput;
use jovial_core::replica::LogCommand;
use jovial_core::{Caller, ConnectionId, Input, Monotonic, Output, PlaneKind};
use jovial_link::{BatchPolicy, WriteClass};
use jovial_proto::{Rejection, Response};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::frontier::FrontierEvent;
use crate::member::Member;
use crate::node::Node;
use crate::offload::{BatchQueue, take_items};
use crate::peers::{LinkEvent, PeerLinks};
use crate::reads::Reader;
use crate::responder::Responder;
use crate::storage_queue::{ReadTask, StorageQueue, StorageTask};
use crate::writes::SocketWrites;

/// The results of one round of a plane.
struct Round {
    started_at: Monotonic,
    /// Those of the requests that the round has begun, by request id.
    responders: Vec<(u64, Responder)>,
    outputs: Vec<Output>,
    barriers: Vec<oneshot::Sender<()>>,
}

pub struct OutputQueue {
    executor: Arc<Mutex<Executor>>,
    new_responders: Vec<(u64, Responder)>,
    /// Each is answered once the storage commands of this round have run.
    pub new_barriers: Vec<oneshot::Sender<()>>,
    /// `None` if the plane has no `output` thread.
    submitted: Option<BatchQueue<Round>>,
}

impl OutputQueue {
    pub fn start(kind: PlaneKind, node: &Node, member: Arc<Member>) -> io::Result<Self> {
        let has_thread = kind == PlaneKind::Data && !node.config.is_data_thread_shared();
        let executor = Arc::new(Mutex::new(Executor {
            storage: StorageQueue::start(member.clone())?,
            peers: PeerLinks::new(kind, member.clone()),
            member: member.clone(),
            responders: FxHashMap::default(),
            writes: SocketWrites::default(),
            log_commands: Vec::new(),
            frontier_events: Vec::new(),
        }));
        let (shared, runtime) = (executor.clone(), node.runtimes.data.clone());
        let execute_rounds = move |rounds: &mut Vec<Round>| {
            // A link's dial is a task of the data thread.
            let (_context, mut executor) = (runtime.enter(), shared.lock());
            for Round { started_at, mut responders, mut outputs, barriers } in rounds.drain(..) {
                executor.execute_round(started_at, &mut responders, &mut outputs, barriers);
            }
            let now = member.clock.read_monotonic();
            executor.flush(now, member.batching.get_policy()).saturating_sub(now)
        };
        let submitted = has_thread.then(|| BatchQueue::start("output", execute_rounds));
        let (new_responders, new_barriers) = Default::default();
        Ok(Self { executor, new_responders, new_barriers, submitted: submitted.transpose()? })
    }

    /// `responder` gets the output for the caller with `request_id`.
    pub fn add_responder(&mut self, request_id: u64, responder: Responder) {
        self.new_responders.push((request_id, responder));
    }

    /// Returns the hints for the plane. Messages of earlier rounds may still be sent after it.
    pub fn handle_link_event(&self, event: LinkEvent) -> impl Iterator<Item = Input> + use<> {
        self.executor.lock().peers.handle_event(event)
    }

    /// Executes or submits `outputs`, and leaves it empty. Returns the latest time for the next call.
    pub fn execute(
        &mut self,
        now: Monotonic,
        policy: BatchPolicy,
        outputs: &mut Vec<Output>,
    ) -> Monotonic {
        let (responders, barriers) =
            (&mut self.new_responders, std::mem::take(&mut self.new_barriers));
        match self.submitted.as_ref().filter(|it| policy.should_offload || !it.is_idle()) {
            Some(submitted) => {
                let (responders, outputs) = (take_items(responders), take_items(outputs));
                submitted.push(Round { started_at: now, responders, outputs, barriers });
                Monotonic::MAX
            }
            None => {
                let mut executor = self.executor.lock();
                executor.execute_round(now, responders, outputs, barriers);
                executor.flush(now, policy)
            }
        }
    }
}

struct Executor {
    member: Arc<Member>,
    peers: PeerLinks,
    responders: FxHashMap<u64, Responder>,
    writes: SocketWrites,
    log_commands: Vec<LogCommand>,
    frontier_events: Vec<FrontierEvent>,
    storage: StorageQueue,
}

impl Executor {
    fn execute_round(
        &mut self,
        now: Monotonic,
        responders: &mut Vec<(u64, Responder)>,
        outputs: &mut Vec<Output>,
        barriers: Vec<oneshot::Sender<()>>,
    ) {
        self.responders.extend(responders.drain(..));
        outputs.drain(..).for_each(|output| self.execute_output(now, output));
        barriers.into_iter().for_each(|sender| self.storage.push(StorageTask::Barrier(sender)));
    }

    fn execute_output(&mut self, now: Monotonic, output: Output) {
        let member = &self.member;
        match output {
            Output::Send { to, plane, message } if to == member.dialer.node => {
                member.planes.send_input(plane, Input::Peer { from: to, message });
            }
            Output::Send { to, plane, message } => self.peers.send(to, plane, message),
            Output::Reply { caller, result } => {
                if let Some(responder) = self.responders.remove(&caller.request_id) {
                    self.respond(now, responder, result);
                }
            }
            Output::Started { caller } => {
                if let Some(responder) = self.responders.get_mut(&caller.request_id) {
                    responder.started_at = member.clock.to_instant(now);
                }
            }
            Output::Read { caller, group, timestamp, query, permit } => {
                if let Some(reader) = self.create_reader(caller) {
                    let task = ReadTask { reader, group, timestamp, query, permit };
                    self.storage.push(StorageTask::Read(Box::new(task)));
                }
            }
            Output::Log(command) => self.log_commands.push(command),
            Output::Storage { group, command } => {
                self.storage.push(StorageTask::Command(group, command))
            }
            Output::StorageBatch { group, commands } => commands
                .into_iter()
                .for_each(|it| self.storage.push(StorageTask::Command(group, it))),
            Output::Frontier(update) => self.frontier_events.push(FrontierEvent::Update(update)),
            Output::Control(ControlOutput::Catalog(delta)) => {
                member.request_filter.apply_catalog_delta(&delta)
            }
            Output::Control(ControlOutput::Topology(topology)) => {
                drop(member.topology.send_replace(topology))
            }
            Output::Control(ControlOutput::Secret(secret)) => member.set_secret(secret),
        }
    }

    fn respond(
        &mut self,
        now: Monotonic,
        responder: Responder,
        mut result: Result<Response, Rejection>,
    ) {
        if let Ok(Response::Control(response)) = &mut result {
            self.member.request_filter.prepare_response(&responder.client.requester, response);
        }
        let class = responder.get_write_class();
        self.writes.add_client(now, responder.respond(result), class);
    }

    fn create_reader(&mut self, caller: Caller) -> Option<Reader> {
        if caller.gateway.is_some() || caller.connection == ConnectionId::INTERNAL {
            let (mailboxes, pages) =
                (self.member.planes.clone(), self.member.reads.forwarded_pages.clone());
            return Some(Reader::Plane { caller, mailboxes, pages });
        }
        self.responders.remove(&caller.request_id).map(Reader::Client)
    }

    /// Starts with what other commits wait for. Returns the latest time for the next call.
    fn flush(&mut self, now: Monotonic, policy: BatchPolicy) -> Monotonic {
        self.member.log_commands.extend(self.log_commands.drain(..));
        self.writes.write_peers(now, &mut self.peers);
        self.member.frontier_events.extend(self.frontier_events.drain(..));
        self.storage.flush(policy.should_offload, |client| {
            self.writes.add_client(now, client, WriteClass::Batched)
        });
        self.writes.release_batch(now, policy.get_background_interval());
        self.writes.write_peers(now, &mut self.peers);
        self.writes.write_clients()
    }
}
