//! The loop around a plane: take a batch of events, poll, execute the outputs, flush the sockets.
//!
//! It is a task on the same thread as the plane's peer links, and writes to sockets itself, so a
//! message from a peer is answered without waking another thread. Only a busy data thread leaves that to others.

use std::any::Any;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use jovial_core::control::ControlPlane;
use jovial_core::data::DataPlane;
use jovial_core::{Caller, Input, Monotonic, Now, Output, Plane, PlaneKind};
use jovial_proto::control::ControlRequest;
use jovial_proto::data::DataRequest;
use jovial_storage::WritePressure;
use tokio::sync::oneshot;

use crate::io_poll::IoPoll;
use crate::mailbox::Mailbox;
use crate::member::Member;
use crate::node::Node;
use crate::offload::job_pool::run_jobs;
use crate::outputs::OutputQueue;
use crate::peers::LinkEvent;
use crate::responder::Responder;
use crate::write_pressure::describe_pressure;

pub trait HostedPlane: Plane + Send + 'static {
    const KIND: PlaneKind;

    /// Passes the driver's measurements to the plane, before each batch.
    fn prepare_batch(&mut self, member: &Member);

    /// Runs after each batch, before its outputs leave the process.
    fn finish_batch(&self, _member: &Member) {}
}

impl HostedPlane for ControlPlane {
    const KIND: PlaneKind = PlaneKind::Control;

    fn prepare_batch(&mut self, member: &Member) {
        self.host_mut().set_disk_level(member.engine.get_disk_level());
    }
}

impl HostedPlane for DataPlane {
    const KIND: PlaneKind = PlaneKind::Data;

    fn prepare_batch(&mut self, member: &Member) {
        let pressure = member.engine.write_pressure();
        let is_disk_nearly_full = pressure == Some(WritePressure::DiskNearlyFull);
        self.set_storage_refusal(pressure.map(describe_pressure), is_disk_nearly_full);
        self.replicas_mut().set_disk_level(member.engine.get_disk_level());
        self.replicas_mut().set_busy(member.batching.is_data_thread_busy());
        let policy = member.batching.get_policy();
        self.set_job_runner(policy.should_offload.then_some(run_jobs));
        self.set_round_interval(policy.round_interval);
    }

    fn finish_batch(&self, member: &Member) {
        let (now, cluster_id) = (member.clock.read(), member.dialer.cluster_id);
        member.batching.measure_load(now.monotonic);
        let (marker, link) = (&member.timestamp_marker, self.link());
        let result = marker.record_timeline(now, cluster_id, link.timeline()).and_then(|()| {
            marker.record_collection(cluster_id, link.catalog().get_highest_collection())
        });
        result.expect("the timestamp marker is allocated, so overwriting it succeeds");
    }
}

type Inspection = Box<dyn FnOnce(&mut dyn Any) + Send>;

pub enum Event {
    Input(Input),
    /// With the time at which the client stops waiting.
    DataRequest(Responder, DataRequest, Instant),
    ControlRequest(Responder, ControlRequest),
    Link(LinkEvent),
    Inspect(Inspection),
    StorageBarrier(oneshot::Sender<()>),
}

#[derive(Clone, Default)]
pub struct PlaneMailboxes {
    pub control: Mailbox<Event>,
    pub data: Mailbox<Event>,
}

impl PlaneMailboxes {
    pub fn get(&self, plane: PlaneKind) -> &Mailbox<Event> {
        match plane {
            PlaneKind::Control => &self.control,
            PlaneKind::Data => &self.data,
        }
    }

    pub fn send_input(&self, plane: PlaneKind, input: Input) {
        self.get(plane).push(Event::Input(input));
    }

    /// Runs `update` on the plane's thread, between two batches.
    pub fn update<P: HostedPlane>(&self, update: impl FnOnce(&mut P) + Send + 'static) {
        self.get(P::KIND).push(Event::Inspect(Box::new(move |plane| {
            update(plane.downcast_mut().expect("the mailbox belongs to P"))
        })));
    }

    /// Waits until the storage engine has run every command that the data plane has issued.
    pub async fn wait_for_storage_commands(&self) {
        let (sender, receiver) = oneshot::channel();
        self.data.push(Event::StorageBarrier(sender));
        receiver.await.expect("a plane runs until the process exits")
    }

    /// Like [`Self::update`], and returns the result.
    pub async fn inspect<P: HostedPlane, T: Send + 'static>(
        &self,
        inspect: impl FnOnce(&mut P) -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.update(move |plane| drop(sender.send(inspect(plane))));
        receiver.await.expect("a plane runs until the process exits")
    }
}

pub struct PlaneDriver {
    kind: PlaneKind,
    member: Arc<Member>,
    last_request_id: u64,
    outputs: OutputQueue,
}

impl PlaneDriver {
    pub fn new(kind: PlaneKind, node: &Node, member: Arc<Member>) -> std::io::Result<Self> {
        let outputs = OutputQueue::start(kind, node, member.clone())?;
        Ok(Self { kind, member, last_request_id: 0, outputs })
    }

    /// Runs `plane` until the process exits.
    pub async fn run(mut self, mut plane: impl HostedPlane) {
        let (clock, mailbox) = (self.member.clock, self.member.planes.get(self.kind).clone());
        let (mut events, mut outputs) = (Vec::new(), Vec::new());
        let mut timer = pin!(tokio::time::sleep_until(clock.to_instant(Monotonic::ZERO).into()));
        let io_poll = IoPoll::new().expect("the process has a file descriptor for each plane");
        loop {
            let policy = self.member.batching.get_policy();
            mailbox.take_all(&mut events);
            let now = clock.read();
            plane.prepare_batch(&self.member);
            for event in events.drain(..) {
                self.handle_event(now, event, &mut plane, &mut outputs);
            }
            let deadline = plane.poll(now, &mut outputs);
            plane.finish_batch(&self.member);
            let deadline = deadline.min(self.outputs.execute(now.monotonic, policy, &mut outputs));

            if deadline <= now.monotonic {
                self.member.batching.skip_pause(self.kind);
            }
            if deadline <= now.monotonic || !mailbox.is_empty() {
                io_poll.wait_for_poll().await;
                continue;
            }
            // A timer that is too early costs one idle poll, which is cheaper than moving it often.
            let deadline =
                clock.to_instant(deadline.min(now.monotonic + Monotonic::from_secs(1))).into();
            if timer.is_elapsed() || deadline < timer.deadline() {
                timer.as_mut().reset(deadline);
            }
            poll_fn(|context| {
                if mailbox.poll_nonempty(context).is_ready() {
                    return Poll::Ready(());
                }
                timer.as_mut().poll(context)
            })
            .await;
        }
    }

    fn handle_event(
        &mut self,
        now: Now,
        event: Event,
        plane: &mut impl HostedPlane,
        outputs: &mut Vec<Output>,
    ) {
        let input = match event {
            Event::Input(input) => input,
            Event::DataRequest(mut responder, request, deadline) => {
                responder.started_at = self.member.clock.to_instant(now.monotonic);
                let timeout = deadline - responder.started_at;
                Input::DataRequest { caller: self.register_caller(responder), request, timeout }
            }
            Event::ControlRequest(responder, request) => {
                let principal = responder.client.requester.identity.clone();
                Input::ControlRequest {
                    caller: self.register_caller(responder),
                    principal,
                    request,
                }
            }
            Event::Link(event) => {
                let hints = self.outputs.handle_link_event(event);
                return hints.for_each(|hint| plane.handle_input(now, hint, outputs));
            }
            Event::Inspect(inspect) => return inspect(plane),
            Event::StorageBarrier(sender) => return self.outputs.new_barriers.push(sender),
        };
        plane.handle_input(now, input, outputs);
    }

    /// The plane sees the driver's request ids, because a client may repeat its own.
    fn register_caller(&mut self, responder: Responder) -> Caller {
        self.last_request_id += 1;
        let connection = responder.client.requester.connection;
        self.outputs.add_responder(self.last_request_id, responder);
        Caller::new(connection, self.last_request_id)
    }
}
