//! Reaches a leader through one of its followers, when only its peers can reach it.
//!
//! A failed leader's followers name another within an election timeout. So if a follower still
//! names a leader whose link has failed for longer, the fault is between the client and that node.
//! Only then is a tunnel tried, so a node that is down causes no handshakes on the others.

use std::time::Duration;

use jovial_net::Connection;
use jovial_net::tunnel::connect_through_node;
use jovial_types::NodeId;
use tokio::sync::watch;

use super::Dialer;
use crate::backoff::add_jitter;

/// Longer than followers take to give up a silent leader, which is 500 to 700 ms, together with
/// the 250 ms of silence that precede a link's failure.
pub const MIN_FAILURE_DURATION: Duration = Duration::from_millis(600);
/// Behind relays a node has thousands of clients, whose tunnels would overload a node that is only busy.
pub const MIN_RELAYED_FAILURE_DURATION: Duration = Duration::from_secs(5);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How often a link in a tunnel tries its usual path.
const RETURN_INTERVAL: Duration = Duration::from_secs(2);

/// A follower's report that the node of a failed link leads.
#[derive(Clone)]
pub struct TunnelHint {
    pub leader: NodeId,
    pub follower_address: String,
}

/// Tries a tunnel after each new hint, and returns the first that opens.
pub async fn open_tunnel(
    dialer: &Dialer,
    mut hints: watch::Receiver<Option<TunnelHint>>,
) -> Connection {
    loop {
        hints.mark_unchanged();
        hints.changed().await.expect("the link keeps the sender");
        let Some(TunnelHint { leader, follower_address }) = hints.borrow().clone() else {
            continue;
        };
        let (config, hello) = (&dialer.config, dialer.build_hello());
        let address = config.address_map.translate(&follower_address);
        let connect = async {
            let follower = config.connector.open_transport(address).await?;
            connect_through_node(follower, leader, &config.security, &hello).await
        };
        match tokio::time::timeout(CONNECT_TIMEOUT, connect).await {
            Ok(Ok(connection)) => return connection,
            Ok(Err(error)) => tracing::debug!(%error, "cannot open a tunnel"),
            Err(_) => tracing::debug!(%leader, "a tunnel does not respond"),
        }
        tokio::time::sleep(add_jitter(RETRY_DELAY)).await;
    }
}

/// Tries the usual path to the node at `address` until it works.
pub async fn reconnect_without_tunnel(dialer: &Dialer, address: &str) -> Connection {
    loop {
        tokio::time::sleep(add_jitter(RETURN_INTERVAL)).await;
        let hello = dialer.build_hello();
        let connect = dialer.relays.connect(address, &dialer.config, &hello);
        if let Ok(Ok(connection)) = tokio::time::timeout(CONNECT_TIMEOUT, connect).await {
            return connection;
        }
    }
}
