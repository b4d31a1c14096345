//! Accepts connections, and hands each to the thread that serves its purpose.
//!
//! Handshakes run on the main thread, so a reconnect storm delays only other new connections.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use jovial_core::{ConnectionId, PlaneKind};
use jovial_net::{Connection, Incoming, Purpose, Role, Welcome};
use jovial_types::{Error, ErrorKind, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::node::Node;
use crate::{client, peers, snapshot};

/// In a storm a handshake waits behind `MAX_HANDSHAKES` others, and one that is cut short is wasted.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// Further connections wait in the kernel's backlog.
const MAX_HANDSHAKES: usize = 1024;
const MAX_CLIENT_CONNECTIONS: u64 = 16_384;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Runs until the process exits. Clients get at most `max_descriptor_count` connections.
pub async fn accept_connections(node: Arc<Node>, listener: TcpListener, max_descriptor_count: u64) {
    let max_client_count = max_descriptor_count.min(MAX_CLIENT_CONNECTIONS);
    let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKES));
    for id in (1..).map(ConnectionId) {
        let permit = handshakes.clone().acquire_owned().await;
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                continue;
            }
        };
        let handshake = complete_handshake(node.clone(), socket, id, max_client_count);
        tokio::spawn(async move {
            if let Ok(Err(error)) = tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await {
                match error.kind {
                    ErrorKind::Unavailable | ErrorKind::Overloaded => {
                        tracing::debug!(%address, %error, "handshake failed")
                    }
                    _ => tracing::warn!(%address, %error, "refused a connection"),
                }
            }
            drop(permit);
        });
    }
}

async fn complete_handshake(
    node: Arc<Node>,
    socket: TcpStream,
    id: ConnectionId,
    max_client_count: u64,
) -> Result<()> {
    let incoming = jovial_net::accept(socket, &node.seed_client.security).await?;
    let member = node.member.get().cloned();
    let dialer = member.as_ref().map(|member| &member.dialer);
    let welcome = Welcome {
        cluster_id: dialer.map(|dialer| dialer.cluster_id),
        node: dialer.map(|dialer| dialer.node),
    };
    if let Err(error) = check_hello(&node, &incoming, welcome, max_client_count) {
        incoming.refuse(&error).await;
        return Err(error);
    }
    let (principal, purpose) = (incoming.principal.clone(), incoming.hello.purpose);
    let connection = incoming.welcome(welcome).await?;

    let runtimes = &node.runtimes;
    let thread_index = runtimes
        .next_client_index
        .fetch_add((purpose == Purpose::Client).into(), Ordering::Relaxed);
    let (client_runtime, intake) = runtimes.clients[thread_index % runtimes.clients.len()].clone();
    let runtime = match purpose {
        Purpose::Client => &client_runtime,
        Purpose::Heartbeat | Purpose::ControlPeer { .. } => &runtimes.control,
        Purpose::DataPeer { .. } => &runtimes.data,
        Purpose::Snapshot { .. } => &runtimes.main,
    };
    let node = node.clone();
    serve_on(runtime, connection, async move |connection| match (purpose, member) {
        (Purpose::ControlPeer { from, .. }, Some(member)) => {
            peers::serve_link(connection, PlaneKind::Control, from, false, member.planes.clone())
                .await;
        }
        (Purpose::DataPeer { from, .. }, Some(member)) => {
            peers::serve_link(connection, PlaneKind::Data, from, false, member.planes.clone())
                .await;
        }
        (Purpose::Snapshot { from, .. }, Some(member)) => {
            if let Err(error) =
                snapshot::receive_snapshot(connection, from, member.engine.clone()).await
            {
                tracing::info!(%from, "cannot receive a snapshot: {error:#}");
            }
        }
        _ => {
            client::serve_client(
                node,
                connection,
                id,
                principal,
                intake,
                purpose == Purpose::Heartbeat,
            )
            .await
        }
    });
    Ok(())
}

fn serve_on<F: Future<Output = ()> + Send>(
    runtime: &Handle,
    mut connection: Connection,
    serve: impl FnOnce(Connection) -> F + Send + 'static,
) {
    runtime.spawn(async move {
        match connection.move_to_current_runtime() {
            Ok(()) => serve(connection).await,
            Err(error) => tracing::warn!(%error, "cannot serve a connection"),
        }
    });
}

fn check_hello(
    node: &Node,
    incoming: &Incoming,
    own: Welcome,
    max_client_count: u64,
) -> Result<()> {
    let is_client = matches!(incoming.hello.purpose, Purpose::Client | Purpose::Heartbeat);
    if !is_client && !matches!(incoming.principal.role, Role::Store | Role::Local) {
        let message = format!("{} may not act as a store node", incoming.principal);
        return Err(Error::new(ErrorKind::Denied, message));
    }
    if let Some((expected, actual)) = incoming.hello.cluster_id.zip(own.cluster_id)
        && expected != actual
    {
        return Err(Error::invalid(format!(
            "the node belongs to another cluster: expected={expected}, actual={actual}"
        )));
    }
    match (incoming.hello.purpose, own.node) {
        (Purpose::Client | Purpose::Heartbeat, _) => {
            if node.client_connection_count.load(Ordering::Relaxed) >= max_client_count {
                let message = format!("too many client connections: limit={max_client_count}");
                return Err(Error::overloaded(message, Duration::from_secs(1)));
            }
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
        (_, None) => {}
    }
    Err(Error::new(ErrorKind::Unavailable, node.describe_absent_member()))
}
