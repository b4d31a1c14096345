//! One client connection: decodes its requests, passes them through the request filter and routes them.
//!
//! A frame that cannot be decoded is answered with request id 0, and ends the connection.

mod subscriptions;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use jovial_core::gateway::{Requester, VerifiedTokens, authorize_admin, find_first_collection};
use jovial_core::{Caller, ConnectionId, Input};
use jovial_net::{Connection, FrameReader, Principal, Purpose};
use jovial_proto::admin::{AdminRequest, AdminResponse};
use jovial_proto::control::ControlRequest;
use jovial_proto::data::DataRequest;
use jovial_proto::frontier::{FrontierRequest, ReplacedStream};
use jovial_proto::{Rejection, Request, RequestFrame, Response, ResponseFrame, hops};
use jovial_types::Error;
use jovial_types::limits::MAX_FRAME_BYTES;

use self::subscriptions::Subscriptions;
use crate::admin::handle_admin_request;
use crate::frontier::FrontierEvent;
use crate::member::Member;
use crate::node::Node;
use crate::plane::Event;
use crate::responder::{ClientHandle, MAX_QUEUED_RESPONSE_BYTES, Responder, is_timed};

const MAX_HEARTBEAT_FRAME_BYTES: usize = 64 << 10;
const MAX_RENEWAL_CONNECTION_DURATION: Duration = Duration::from_secs(2);
const MAX_PENDING_REQUESTS: usize = 65_536;
/// A longer frame is received under a share of `large_frame_bytes`, within `LARGE_FRAME_TIMEOUT`.
const LARGE_FRAME_BYTES: usize = 128 << 10;
const LARGE_FRAME_TIMEOUT: Duration = Duration::from_secs(10);
const LARGE_FRAME_RETRY_INTERVAL: Duration = Duration::from_millis(10);

struct ClientConnection {
    node: Arc<Node>,
    client: Arc<ClientHandle>,
    is_heartbeat: bool,
    version: jovial_types::ProcessVersion,
    verified_tokens: VerifiedTokens,
    subscriptions: Subscriptions,
    has_subscribed: bool,
    has_reserved: bool,
    has_own_responses: bool,
    has_large_requests: Arc<AtomicBool>,
    /// The requests of one read from the socket, which reach the data plane together.
    data_requests: Vec<Event>,
}

/// Serves `connection` until it closes. Sets `has_large_requests` once decoding them would delay others.
pub async fn serve_client(
    node: Arc<Node>,
    mut connection: Connection,
    id: ConnectionId,
    principal: Principal,
    purpose: Purpose,
    has_large_requests: Arc<AtomicBool>,
) {
    let is_heartbeat = purpose != Purpose::Client;
    if connection.enable_keepalive().is_err() {
        return;
    }
    let version = connection.remote().version.clone();
    let (mut reader, sender) =
        connection.split(if is_heartbeat { MAX_HEARTBEAT_FRAME_BYTES } else { MAX_FRAME_BYTES });
    reader.enable_progress_frames(sender.clone());
    node.client_limits.responses.add_connection(id, sender.clone());
    let client = ClientHandle {
        limits: node.client_limits.clone(),
        requester: Requester { connection: id, identity: principal.to_string().into(), principal },
        sender,
        counters: node.counters.clone(),
        pending_request_count: AtomicUsize::new(0),
        deferrable_request_count: AtomicUsize::new(0),
    };
    node.client_connection_count.fetch_add(1, Ordering::Relaxed);
    let mut connection = ClientConnection {
        node,
        client: Arc::new(client),
        is_heartbeat,
        version,
        verified_tokens: VerifiedTokens::default(),
        subscriptions: Subscriptions::default(),
        has_subscribed: false,
        has_reserved: false,
        has_own_responses: false,
        has_large_requests,
        data_requests: Vec::new(),
    };
    let sender = connection.client.sender.clone();
    tokio::select! {
        biased;
        () = connection.serve(reader) => {}
        () = sender.wait_until_closed() => {}
        () = tokio::time::sleep(MAX_RENEWAL_CONNECTION_DURATION), if purpose == Purpose::Renewal => {}
    }
    connection.node.client_limits.responses.remove_connection(id);
    if let Some(member) = connection.node.member.get().filter(|_| connection.has_subscribed) {
        member.frontier_events.push(FrontierEvent::ConnectionClosed(id));
    }
    if connection.has_reserved {
        // It must not overtake the connection's requests.
        connection
            .node
            .planes
            .data
            .push(Event::Input(Input::ClientDisconnected { connection: id }));
    }
    connection.client.sender.close();
    connection.node.client_connection_count.fetch_sub(1, Ordering::Relaxed);
}

impl ClientConnection {
    async fn serve(&mut self, mut reader: FrameReader) {
        let Err(error) = self.receive_requests(&mut reader).await;
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(principal = %self.client.requester.principal, %error, "closing a client connection");
            let rejection = Rejection::Failed(Error::invalid(error.to_string()));
            self.client.enqueue_response(&ResponseFrame::new(0, Err(rejection)));
            self.client.sender.flush();
            // Closing with unread input would reset the connection, and could discard the error.
            let _ =
                tokio::time::timeout(Duration::from_secs(1), reader.discard_until_closed()).await;
        }
    }

    async fn receive_requests(
        &mut self,
        reader: &mut FrameReader,
    ) -> io::Result<std::convert::Infallible> {
        loop {
            let frame = match reader.next_frame_bytes() {
                Some(frame_bytes) if frame_bytes > LARGE_FRAME_BYTES => {
                    self.has_large_requests.store(true, Ordering::Relaxed);
                    Some(self.receive_large_frame(reader, frame_bytes).await?)
                }
                _ => reader.fill_buffer().await.map(|()| None)?,
            };
            let is_large_batch = frame.is_some() || reader.buffered_bytes() > LARGE_FRAME_BYTES / 4;
            if let Some(frame) = frame {
                self.handle_frame(frame, reader.last_frame_bytes());
            }
            while let Some(frame) = reader.take_buffered()? {
                self.handle_frame(frame, reader.last_frame_bytes());
            }
            self.node.planes.data.extend(self.data_requests.drain(..));
            if self.flush_own_responses() > MAX_QUEUED_RESPONSE_BYTES {
                self.client.sender.wait_for_capacity(MAX_QUEUED_RESPONSE_BYTES).await;
            }
            if is_large_batch {
                tokio::task::yield_now().await;
            }
        }
    }

    /// Writes the responses that this task has queued. Returns the bytes that the socket has not taken.
    fn flush_own_responses(&mut self) -> usize {
        match std::mem::take(&mut self.has_own_responses) {
            true => self.client.sender.flush(),
            false => self.client.sender.queued_bytes(),
        }
    }

    async fn receive_large_frame(
        &mut self,
        reader: &mut FrameReader,
        frame_bytes: usize,
    ) -> io::Result<RequestFrame> {
        let pool = &self.node.client_limits.large_frame_bytes;
        loop {
            if let Some(_share) = pool.try_acquire(&self.client.requester.principal, frame_bytes) {
                return tokio::time::timeout(LARGE_FRAME_TIMEOUT, reader.receive()).await?;
            }
            tokio::time::sleep(LARGE_FRAME_RETRY_INTERVAL).await;
        }
    }

    fn handle_frame(&mut self, frame: RequestFrame, frame_bytes: usize) {
        let id = frame.id;
        if let Err(rejection) = self.route_request(frame, frame_bytes) {
            self.client.enqueue_response(&ResponseFrame::new(id, Err(rejection)));
            self.has_own_responses = true;
        }
    }

    fn route_request(
        &mut self,
        RequestFrame { id, timeout_ms, request }: RequestFrame,
        frame_bytes: usize,
    ) -> Result<(), Rejection> {
        if self.client.pending_request_count.load(Ordering::Relaxed) >= MAX_PENDING_REQUESTS {
            let message = format!(
                "too many unanswered requests on the connection: limit={MAX_PENDING_REQUESTS}"
            );
            return Err(Rejection::Failed(Error::overloaded(message, Duration::from_millis(100))));
        }
        let versions = &self.node.versions;
        versions.check_process(&self.version).map_err(Rejection::Failed)?;
        jovial_net::check_request_version(&request, versions.get_cluster_version())
            .map_err(Rejection::Failed)?;
        match request {
            Request::Admin(request) => self.route_admin_request(id, request),
            Request::Control(request) => self.route_control_request(id, request, frame_bytes),
            Request::Data(_) | Request::Frontier(_) if self.is_heartbeat => Err(Rejection::Failed(
                Error::invalid("a heartbeat connection carries control requests only"),
            )),
            Request::Data(request) => {
                self.route_data_request((id, timeout_ms), request, frame_bytes)
            }
            Request::Frontier(request) => self.route_frontier_request(id, request),
        }
    }

    fn route_admin_request(&mut self, id: u64, mut request: AdminRequest) -> Result<(), Rejection> {
        if let AdminRequest::ListActivity(query) = &mut request
            && let Some(tenant) = self.client.requester.principal.role.get_tenant()
        {
            query.tenant.get_or_insert_with(|| tenant.into());
        }
        authorize_admin(&self.client.requester.principal, &request)?;
        if matches!(request, AdminRequest::Ping) {
            self.client.enqueue_response(&ResponseFrame::new(
                id,
                Ok(Response::Admin(AdminResponse::Pong)),
            ));
            self.has_own_responses = true;
            return Ok(());
        }
        let (node, responder) = (self.node.clone(), Responder::new(self.client.clone(), id, None));
        self.node.runtimes.main.spawn(async move {
            let result = handle_admin_request(&node, request).await;
            responder
                .respond(result.map(Response::Admin).map_err(Rejection::Failed))
                .sender
                .flush();
        });
        Ok(())
    }

    fn route_control_request(
        &self,
        id: u64,
        mut request: ControlRequest,
        frame_bytes: usize,
    ) -> Result<(), Rejection> {
        let member = get_member(&self.node)?;
        let permit = member.request_filter.check_control_request(
            &self.client.requester,
            &mut request,
            frame_bytes,
        )?;
        self.node.counters.heartbeats.fetch_add(self.is_heartbeat.into(), Ordering::Relaxed);
        let responder = Responder::new(self.client.clone(), id, Some(permit));
        member.planes.control.push(Event::ControlRequest(responder, request));
        Ok(())
    }

    fn route_data_request(
        &mut self,
        (id, timeout_ms): (u64, u32),
        mut request: DataRequest,
        frame_bytes: usize,
    ) -> Result<(), Rejection> {
        let (member, requester) = (get_member(&self.node)?, &self.client.requester);
        let permit = member.request_filter.check_data_request(
            requester,
            &mut self.verified_tokens,
            &mut request,
            frame_bytes,
        );
        let collection = find_first_collection(&request);
        let activity = &self.node.counters.activity;
        let permit = permit.inspect_err(|it| activity.record_rejection(collection, it))?;
        self.has_reserved |= matches!(request, DataRequest::Reserve { .. });
        let mut responder = Responder::new(self.client.clone(), id, Some(permit));
        responder.is_timed = is_timed(&request);
        hops::trace_commit(hops::DECODED, &request);
        responder.commit_attempt = hops::get_commit_attempt(&request);
        responder.set_collection(collection, &request);
        if request.is_deferrable() {
            responder.set_deferrable();
        }
        let deadline = responder.decoded_at + Duration::from_millis(timeout_ms.into());
        self.data_requests.push(Event::DataRequest(responder, request, deadline));
        Ok(())
    }

    fn route_frontier_request(
        &mut self,
        id: u64,
        request: FrontierRequest,
    ) -> Result<(), Rejection> {
        let member = get_member(&self.node)?;
        let caller = Caller::new(self.client.requester.connection, id);
        let send_request = |request, masked_collections| {
            let sender = self.client.sender.clone();
            let event = FrontierEvent::Request { caller, sender, request, masked_collections };
            member.frontier_events.push(event);
        };
        let replaced = match &request {
            FrontierRequest::Subscribe { .. } => None,
            FrontierRequest::Resubscribe { replaced, .. } => Some(replaced),
            FrontierRequest::Unsubscribe { subscription } => {
                if self.subscriptions.remove_subscription(*subscription) {
                    send_request(request, Default::default());
                }
                return Ok(());
            }
        };
        let (requester, partitions) = (&self.client.requester, request.partitions());
        let masked_collections = member.request_filter.check_subscription(requester, partitions)?;
        // The mirror would look for a replica of it again and again.
        let group_count = member.topology.borrow().groups.len();
        if let Some(unknown) = partitions.iter().find(|it| it.partition.0 as usize >= group_count) {
            let reason = format!("the node does not know partition {}", unknown.partition);
            return Err(Rejection::NotReady { reason });
        }
        let pool = &self.node.client_limits.subscription_entries;
        let acquire = |count| pool.acquire(&requester.principal, count, "subscribed collections");
        let result = self.subscriptions.add_subscription(id, partitions, replaced, acquire);
        self.has_subscribed = true;
        match (&result, replaced) {
            (Ok(()), _) => send_request(request, masked_collections),
            (Err(_), Some(ReplacedStream { subscription, .. })) => {
                let request = FrontierRequest::Unsubscribe { subscription: *subscription };
                send_request(request, Default::default())
            }
            (Err(_), None) => {}
        }
        result
    }
}

fn get_member(node: &Node) -> Result<&Member, Rejection> {
    let member = node.member.get().map(Arc::as_ref);
    member.ok_or_else(|| Rejection::NotReady { reason: node.describe_absent_member().into() })
}
