//! The connections between clients and nodes. The client library sees byte streams, with the real
//! handshake and framing. The world sees the frames, and decides when each arrives.
//!
//! Frames arrive in order, unless the connection is reset. On top of that, a request can be held
//! back while later ones pass it, or be repeated much later, as through a forwarding node.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use jovial_client::{Connector, Transport};
use jovial_core::ConnectionId;
use jovial_core::gateway::Requester;
use jovial_net::{FrameSender, Purpose, Security, Welcome};
use jovial_proto::control::{AuthorityRequest, CatalogRequest, ControlRequest};
use jovial_proto::data::DataRequest;
use jovial_proto::{Principal, Rejection, Request, RequestFrame, ResponseFrame};
use jovial_types::limits::MAX_FRAME_BYTES;
use jovial_types::{Error, ErrorKind, NodeId, Result};
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::io::DuplexStream;

use crate::simulation::Simulation;
use crate::world::{Environment, Event, ProcessId};

const PIPE_BYTES: usize = 1 << 20;
/// As for a TCP connection whose packets are lost.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The mean delays of a late request.
const LATE_DELAYS_MILLIS: [u64; 4] = [20, 300, 1000, 3000];
/// No late request arrives later than this after the fault phase.
const LATE_REQUEST_MARGIN: Duration = Duration::from_millis(500);

/// Selects client connections. `None` selects all.
#[derive(Clone, Copy, Debug, Default)]
pub struct ConnectionFilter {
    pub client: Option<u32>,
    pub node: Option<NodeId>,
    pub is_heartbeat: Option<bool>,
}

#[derive(Clone, Copy)]
struct Route {
    client: u32,
    node: NodeId,
    is_heartbeat: bool,
}

impl ConnectionFilter {
    fn selects(self, route: Route) -> bool {
        self.client.is_none_or(|client| client == route.client)
            && self.node.is_none_or(|node| node == route.node)
            && self.is_heartbeat.is_none_or(|is_heartbeat| is_heartbeat == route.is_heartbeat)
    }
}

pub struct Connection {
    route: Route,
    process: ProcessId,
    sender: FrameSender,
    /// When the latest frame in each direction arrives.
    request_arrival: Duration,
    response_arrival: Duration,
    /// The unanswered requests of which a copy was sent.
    repeated_requests: BTreeSet<u64>,
    /// Dropping it ends the task that reads the client's frames.
    _closed: oneshot::Sender<()>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.sender.close();
    }
}

/// A request on its way to a node.
#[derive(Clone)]
pub struct InboundRequest {
    pub requester: Rc<Requester>,
    pub frame: RequestFrame,
    pub frame_bytes: usize,
}

type ConnectRequest = (String, oneshot::Sender<Result<DuplexStream>>);

#[derive(Debug)]
pub struct SimulatedConnector(mpsc::UnboundedSender<ConnectRequest>);

impl Connector for SimulatedConnector {
    fn open_transport<'a>(&'a self, address: &'a str) -> BoxFuture<'a, Result<Transport>> {
        let (sender, receiver) = oneshot::channel();
        let _ = self.0.unbounded_send((address.into(), sender));
        let timed_out = |_| Error::new(ErrorKind::Unavailable, "connection timed out");
        async move { Ok(receiver.await.map_err(timed_out)??.into()) }.boxed()
    }
}

impl SimulatedConnector {
    /// Returns the connector of the process `client`, whose credential proves `principal`. With a
    /// `gateway`, every other node refuses its connections.
    pub fn start(
        simulation: &Simulation,
        client: u32,
        principal: Principal,
        gateway: Option<NodeId>,
    ) -> Self {
        let (sender, mut requests) = mpsc::unbounded();
        let acceptor = Acceptor { simulation: simulation.clone(), client, principal, gateway };
        simulation.spawn_detached(async move {
            while let Some(request) = requests.next().await {
                acceptor.simulation.spawn_detached(acceptor.clone().serve(request).map(drop));
            }
        });
        Self(sender)
    }
}

#[derive(Clone)]
struct Acceptor {
    simulation: Simulation,
    client: u32,
    principal: Principal,
    gateway: Option<NodeId>,
}

impl Acceptor {
    async fn serve(self, (address, reply): ConnectRequest) -> Option<()> {
        let simulation = &self.simulation;
        let node = simulation.world().find_node(&address);
        let route =
            Route { client: self.client, node: node.unwrap_or_default(), is_heartbeat: false };
        let delay = simulation.world().environment.draw_client_transit(route);
        simulation.sleep(CONNECT_TIMEOUT.min(2 * delay)).await;
        if 2 * delay > CONNECT_TIMEOUT {
            return None;
        }
        let node = node.filter(|node| self.gateway.is_none_or(|gateway| gateway == *node));
        let Some(process) = node.and_then(|node| simulation.world().nodes[&node].get_process_id())
        else {
            return reply.send(Err(Error::new(ErrorKind::Unavailable, "connection refused"))).ok();
        };
        let (client_end, node_end) = tokio::io::duplex(PIPE_BYTES);
        reply.send(Ok(client_end)).ok()?;
        let incoming = jovial_net::accept(node_end, &Security::plaintext()).await.ok()?;
        let is_heartbeat = match incoming.hello.purpose {
            Purpose::Client => false,
            Purpose::Heartbeat => true,
            _ => {
                incoming.refuse(&Error::new(ErrorKind::Unavailable, "not simulated")).await;
                return None;
            }
        };
        let paused_until = simulation.world().nodes[&process.node].paused_until;
        simulation.sleep_until(paused_until).await;
        let cluster_id = Some(simulation.world().environment.bootstrap.cluster_id);
        let connection = incoming.welcome(Welcome { cluster_id, node }).await.ok()?;
        self.read_requests(connection, Route { is_heartbeat, ..route }, process).await;
        Some(())
    }

    async fn read_requests(
        &self,
        connection: jovial_net::Connection,
        route: Route,
        process: ProcessId,
    ) {
        let (mut reader, sender) = connection.split(MAX_FRAME_BYTES);
        let (closed_sender, closed) = oneshot::channel();
        let connection = Connection {
            route,
            process,
            sender,
            request_arrival: Duration::ZERO,
            response_arrival: Duration::ZERO,
            repeated_requests: BTreeSet::new(),
            _closed: closed_sender,
        };
        let id = self.simulation.world().environment.add_connection(connection);
        let requester = Rc::new(create_requester(id, &self.principal));
        let read_frames = async {
            while let Ok(mut frame) = reader.receive::<RequestFrame>().await {
                let frame_bytes = normalize_frame(&mut frame).unwrap_or(reader.last_frame_bytes());
                let request = InboundRequest { requester: requester.clone(), frame, frame_bytes };
                self.simulation.world().environment.send_request(request);
            }
        };
        futures::future::select(closed, std::pin::pin!(read_frames)).await;
        self.simulation.world().environment.close_connection(id);
    }
}

fn create_requester(connection: ConnectionId, principal: &Principal) -> Requester {
    Requester { connection, principal: principal.clone(), identity: principal.to_string().into() }
}

/// Removes the host name and the process id, which differ between runs. Returns a fixed size for a
/// frame that had them.
fn normalize_frame(frame: &mut RequestFrame) -> Option<usize> {
    let Request::Control(ControlRequest::Authority(AuthorityRequest::OpenLease { owner, .. })) =
        &mut frame.request
    else {
        return None;
    };
    (owner.host, owner.pid) = Default::default();
    Some(size_of::<RequestFrame>())
}

/// Returns whether a late copy of `request` could change something.
fn has_effect(request: &Request) -> bool {
    match request {
        Request::Data(request) => matches!(
            request,
            DataRequest::Commit { .. }
                | DataRequest::Mutate { .. }
                | DataRequest::DowngradeEach { .. }
                | DataRequest::Reserve { .. }
        ),
        Request::Control(ControlRequest::Catalog(request)) => {
            matches!(request, CatalogRequest::Mutate { .. })
        }
        Request::Control(ControlRequest::Authority(request)) => !matches!(
            request,
            AuthorityRequest::WatchMembership { .. }
                | AuthorityRequest::ListMembership { .. }
                | AuthorityRequest::ListLeases { .. }
        ),
        _ => false,
    }
}

impl Environment {
    fn allocate_connection_id(&mut self) -> ConnectionId {
        self.network.connection_count += 1;
        ConnectionId(self.network.connection_count)
    }

    fn add_connection(&mut self, connection: Connection) -> ConnectionId {
        let id = self.allocate_connection_id();
        self.network.connections.insert(id, connection);
        id
    }

    /// Closes the connection. Requests in flight still arrive, and responses do not.
    pub fn close_connection(&mut self, id: ConnectionId) {
        if let Some(connection) = self.network.connections.remove(&id) {
            let event = Event::ConnectionClosed { process: connection.process, connection: id };
            self.schedule(connection.request_arrival.saturating_sub(self.now), event);
        }
    }

    pub fn reset_connections(&mut self, filter: ConnectionFilter) {
        let selected = self.network.connections.iter().filter(|(_, it)| filter.selects(it.route));
        for id in Vec::from_iter(selected.map(|(id, _)| *id)) {
            self.close_connection(id);
        }
    }

    /// Delays the frames and the handshakes of the selected connections until `until`.
    pub fn stall_connections(&mut self, filter: ConnectionFilter, until: Duration) {
        let now = self.now;
        self.network.stalls.retain(|(_, until)| *until > now);
        self.network.stalls.push((filter, until));
    }

    fn draw_client_transit(&mut self, route: Route) -> Duration {
        let stalls = self.network.stalls.iter().filter(|(filter, _)| filter.selects(route));
        let stall = stalls.map(|(_, until)| until.saturating_sub(self.now)).max();
        stall.unwrap_or_default() + self.draw_latency(route.client, route.node.0)
    }

    /// Returns when a frame that is sent now would arrive, unless a fault resets the connection.
    fn draw_frame_arrival(&mut self, id: ConnectionId) -> Option<Duration> {
        let route = self.network.connections.get(&id)?.route;
        if self.draw_fault() && self.random.random_ratio(1, 4) {
            self.close_connection(id);
            return None;
        }
        Some(self.now + self.draw_client_transit(route))
    }

    fn send_request(&mut self, request: InboundRequest) {
        let id = request.requester.connection;
        let Some(arrival) = self.draw_frame_arrival(id) else { return };
        let is_late = self.now < self.scenario.fault_phase
            && has_effect(&request.frame.request)
            && self.random.random_bool(self.scenario.late_request_probability);
        let is_repeated = is_late && self.random.random_bool(0.7);
        let connection = self.network.connections.get_mut(&id).expect("the connection is open");
        connection.request_arrival = arrival.max(connection.request_arrival);
        connection.repeated_requests.extend(is_repeated.then_some(request.frame.id));
        let (process, delay) = (connection.process, connection.request_arrival - self.now);
        if self.network.intercepted_client == Some(connection.route.client)
            && matches!(
                request.frame.request,
                Request::Data(DataRequest::Mutate { .. } | DataRequest::DowngradeEach { .. })
            )
        {
            return self.network.intercepted_requests.push(Event::Request { process, request });
        }
        if is_repeated {
            self.invariants.record_coverage("repeated requests");
            let requester =
                create_requester(self.allocate_connection_id(), &request.requester.principal);
            let copy = InboundRequest { requester: requester.into(), ..request.clone() };
            let delay = delay + self.draw_late_delay();
            self.schedule(delay, Event::RepeatedRequest(copy));
        } else if is_late {
            self.invariants.record_coverage("overtaken requests");
            let delay = delay + self.draw_late_delay();
            return self.schedule(delay, Event::Request { process, request });
        }
        self.schedule(delay, Event::Request { process, request });
    }

    pub fn send_intercepted_requests(&mut self) {
        for event in std::mem::take(&mut self.network.intercepted_requests) {
            self.schedule(Duration::ZERO, event);
        }
    }

    fn draw_late_delay(&mut self) -> Duration {
        let mean = *LATE_DELAYS_MILLIS.choose(&mut self.random).expect("the list is not empty");
        let max_delay = self.scenario.fault_phase + LATE_REQUEST_MARGIN - self.now;
        self.draw_delay(Duration::from_millis(mean)).min(max_delay)
    }

    pub fn send_response(&mut self, id: ConnectionId, mut frame: ResponseFrame) {
        if matches!(&frame.result, Err(Rejection::Failed(error)) if error.kind == ErrorKind::Overloaded)
        {
            self.invariants.record_coverage("requests refused as overloaded");
        }
        let Some(arrival) = self.draw_frame_arrival(id) else { return };
        let connection = self.network.connections.get_mut(&id).expect("the connection is open");
        // These say that one send had no effect, which is not true of a send that has a copy.
        if connection.repeated_requests.remove(&frame.id)
            && frame.result.as_ref().is_err_and(|it| !matches!(it, Rejection::Refused(_)))
        {
            frame.result = Err(Rejection::Unknown);
        }
        connection.response_arrival = arrival.max(connection.response_arrival);
        let delay = connection.response_arrival - self.now;
        self.schedule(delay, Event::Response { connection: id, frame });
    }

    /// Returns whether the connection is open.
    pub fn deliver_response(&mut self, id: ConnectionId, frame: &ResponseFrame) -> bool {
        let Some(Connection { sender, .. }) = self.network.connections.get(&id) else {
            return false;
        };
        let _ = sender.enqueue(frame);
        sender.flush();
        true
    }
}
