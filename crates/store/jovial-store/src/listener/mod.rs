//! Accepts connections, and hands each to the thread that serves its purpose.
//!
//! Handshakes run on the main thread, so a reconnect storm delays only other new connections.

mod relays;
pub mod versions;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use jovial_core::{ConnectionId, PlaneKind};
use jovial_net::{Channel, Connection, Incoming, PoolShare, Purpose, Role, Transport, Welcome};
use jovial_proto::admin::ConnectedProcess;
use jovial_proto::control::Topology;
use jovial_types::{Error, ErrorKind, Result};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use self::relays::RelayLinks;
use crate::member::Member;
use crate::node::Node;
use crate::offload::run_offloadable;
use crate::{client, peers, snapshot};

/// A further channel is closed, and its client opens another.
const MAX_WAITING_CHANNELS: usize = 16_384;
/// A handshake takes several turns on the thread. If all of a storm's took turns together, none
/// would finish until the end, when their clients have given up. So they start in order of arrival.
const MAX_CHANNEL_HANDSHAKES: usize = 256;

struct Listener {
    node: Arc<Node>,
    relay_links: RelayLinks,
    last_connection_id: AtomicU64,
    waiting_channels: Semaphore,
    channel_handshakes: Semaphore,
}

/// Runs until the process exits.
pub async fn accept_connections(node: Arc<Node>, socket: TcpListener) {
    let listener = Arc::new(Listener {
        relay_links: RelayLinks::default(),
        node,
        last_connection_id: AtomicU64::new(0),
        waiting_channels: Semaphore::new(MAX_WAITING_CHANNELS),
        channel_handshakes: Semaphore::new(MAX_CHANNEL_HANDSHAKES),
    });
    let handshake = move |socket: tokio::net::TcpStream| {
        complete_handshake(listener.clone(), socket.into(), None)
    };
    jovial_net::accept_sockets(socket, &[], handshake).await;
}

/// `link_thread_index` is the client thread of the relay's link that `channel` belongs to.
fn accept_channel(listener: &Arc<Listener>, channel: Channel, link_thread_index: usize) {
    let (runtime, listener) = (&listener.node.runtimes.main, listener.clone());
    runtime.spawn(async move {
        let Ok(_waiting_permit) = listener.waiting_channels.try_acquire() else { return };
        // A silent channel takes no turn.
        let first_byte = async { Ok(channel.peek_byte().await) };
        if jovial_net::run_handshake("a relay", first_byte).await.is_some()
            && let Ok(_permit) = listener.channel_handshakes.acquire().await
            && !channel.is_closed()
        {
            let handshake =
                complete_handshake(listener.clone(), channel.into(), Some(link_thread_index));
            jovial_net::run_handshake("a relay", handshake).await;
        }
    });
}

async fn complete_handshake(
    listener: Arc<Listener>,
    transport: Transport,
    link_thread_index: Option<usize>,
) -> Result<()> {
    let node = &listener.node;
    let incoming = jovial_net::accept(transport, &node.seed_client.security).await?;
    let member = node.member.get().cloned();
    let dialer = member.as_ref().map(|member| &member.dialer);
    let welcome = Welcome {
        cluster_id: dialer.map(|dialer| dialer.cluster_id),
        node: dialer.map(|dialer| dialer.node),
    };
    let verdict = authorize_purpose(&incoming, link_thread_index.is_some())
        .and_then(|()| check_hello(node, &incoming, welcome))
        .and_then(|()| node.versions.check_process(&incoming.remote.version))
        .and_then(|()| acquire_connection_share(node, &incoming));
    let connection_share = match verdict {
        Ok(share) => share,
        Err(error) => {
            incoming.refuse(&error).await;
            return Err(error);
        }
    };
    let (principal, purpose) = (incoming.principal.clone(), incoming.hello.purpose);
    let mut connection = incoming.welcome(welcome).await?;
    let registration = connection_share.is_some().then(|| {
        let jovial_net::RemoteProcess { version, pid } = connection.remote().clone();
        let ip_address = connection.get_remote_ip_address().map(|address| address.to_string());
        let principal = principal.to_string();
        node.versions.register_connection(ConnectedProcess { version, principal, ip_address, pid })
    });

    let runtimes = &node.runtimes;
    let is_data = matches!(purpose, Purpose::Client | Purpose::Relay { is_heartbeat: false });
    let thread_index = link_thread_index
        .unwrap_or_else(|| runtimes.next_client_index.fetch_add(is_data.into(), Ordering::Relaxed));
    let client_runtime = runtimes.clients[thread_index % runtimes.clients.len()].clone();
    let is_offloadable = purpose == Purpose::Client && link_thread_index.is_none();
    let runtime = match purpose {
        _ if is_offloadable => &runtimes.data,
        Purpose::Client | Purpose::Relay { is_heartbeat: false } => &client_runtime,
        Purpose::Heartbeat
        | Purpose::Renewal
        | Purpose::Relay { .. }
        | Purpose::ControlPeer { .. } => &runtimes.control,
        Purpose::DataPeer { .. } => &runtimes.data,
        Purpose::Snapshot { .. } | Purpose::NodeAddresses => &runtimes.main,
    };
    let (node, listener) = (node.clone(), listener.clone());
    let helper = client_runtime.clone();
    let serve = async move |connection: Connection| match (purpose, member) {
        (Purpose::ControlPeer { from, .. }, Some(member)) => {
            peers::serve_link(connection, PlaneKind::Control, from, false, member).await;
        }
        (Purpose::DataPeer { from, .. }, Some(member)) => {
            peers::serve_link(connection, PlaneKind::Data, from, false, member).await;
        }
        (Purpose::Snapshot { from, .. }, Some(member)) => {
            if let Err(error) =
                snapshot::receive_snapshot(connection, from, member.engine.clone()).await
            {
                tracing::info!(%from, "cannot receive a snapshot: {error:#}");
            }
        }
        (Purpose::NodeAddresses, Some(member)) => send_node_addresses(connection, &member),
        (Purpose::Relay { is_heartbeat }, _) => {
            let accept = |channel| accept_channel(&listener, channel, thread_index);
            listener.relay_links.serve_link(&node, connection, is_heartbeat, accept).await;
        }
        (Purpose::Client | Purpose::Heartbeat | Purpose::Renewal, _) => {
            let id = ConnectionId(listener.last_connection_id.fetch_add(1, Ordering::Relaxed) + 1);
            let relayed_count = u64::from(connection.is_relayed());
            listener.node.relayed_connection_count.fetch_add(relayed_count, Ordering::Relaxed);
            let (batching, has_large_requests) =
                (node.batching.clone(), Arc::<AtomicBool>::default());
            let is_bulk = has_large_requests.clone();
            let should_offload = move || {
                is_offloadable
                    && (is_bulk.load(Ordering::Relaxed) || batching.get_policy().should_offload)
            };
            let task =
                client::serve_client(node, connection, id, principal, purpose, has_large_requests);
            run_offloadable(task, helper, should_offload).await;
            listener.node.relayed_connection_count.fetch_sub(relayed_count, Ordering::Relaxed);
        }
        (_, None) => {}
    };
    jovial_net::serve_on(runtime, connection, async move |connection| {
        serve(connection).await;
        drop((connection_share, registration));
    });
    Ok(())
}

fn send_node_addresses(connection: Connection, member: &Member) {
    let topology = member.topology.borrow();
    let (groups, settings) = Default::default();
    let _ = connection.split(0).1.send(&Topology { groups, settings, ..topology.clone() });
}

/// A relay's credential opens no client connection, so the request filter never sees its role.
fn authorize_purpose(incoming: &Incoming, is_relayed: bool) -> Result<()> {
    let role = &incoming.principal.role;
    let (is_allowed, action) = match incoming.hello.purpose {
        Purpose::Client | Purpose::Heartbeat | Purpose::Renewal => {
            (*role != Role::Relay, "act as a client")
        }
        _ if is_relayed => (false, "open anything but a client connection through a relay"),
        Purpose::Relay { .. } | Purpose::NodeAddresses => {
            (matches!(role, Role::Relay | Role::Local), "act as a relay")
        }
        Purpose::ControlPeer { .. } | Purpose::DataPeer { .. } | Purpose::Snapshot { .. } => {
            (matches!(role, Role::Store | Role::Local), "act as a store node")
        }
    };
    if is_allowed {
        return Ok(());
    }
    Err(Error::new(ErrorKind::Denied, format!("{} may not {action}", incoming.principal)))
}

/// Connections between nodes are not counted, so that clients cannot cut a node off.
fn acquire_connection_share(node: &Node, incoming: &Incoming) -> Result<Option<PoolShare>> {
    let limits = &node.client_limits;
    let (pool, unit) = match incoming.hello.purpose {
        Purpose::Client | Purpose::Heartbeat | Purpose::Relay { .. } => {
            (&limits.connections, "client connections")
        }
        Purpose::Renewal => (&limits.renewal_connections, "connections for renewals"),
        _ => return Ok(None),
    };
    pool.acquire(&incoming.principal, 1, unit).map(Some)
}

fn check_hello(node: &Node, incoming: &Incoming, own: Welcome) -> Result<()> {
    if let Some((expected, actual)) = incoming.hello.cluster_id.zip(own.cluster_id)
        && expected != actual
    {
        return Err(Error::invalid(format!(
            "the node belongs to another cluster: expected={expected}, actual={actual}"
        )));
    }
    match (incoming.hello.purpose, own.node) {
        (Purpose::Client | Purpose::Heartbeat | Purpose::Renewal, _) => {
            // A blank node may yet join another cluster than the client's.
            if incoming.hello.cluster_id.is_none() || own.cluster_id.is_some() {
                return Ok(());
            }
        }
        (
            Purpose::ControlPeer { to, .. }
            | Purpose::DataPeer { to, .. }
            | Purpose::Snapshot { to, .. },
            Some(actual),
        ) => {
            if to != actual || incoming.hello.cluster_id.is_none() {
                return Err(Error::invalid(format!(
                    "another node has the address: expected={to}, actual={actual}"
                )));
            }
            return Ok(());
        }
        // A starting node refuses one handshake of a relay, instead of one of each of its clients.
        (Purpose::Relay { .. } | Purpose::NodeAddresses, Some(_)) => return Ok(()),
        (_, None) => {}
    }
    Err(Error::new(ErrorKind::Unavailable, node.describe_absent_member()))
}
