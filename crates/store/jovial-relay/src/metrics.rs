//! The Prometheus metrics of the relay. No label has a client's text: a `node` is in the directory.

use std::sync::LazyLock;

use jovial_types::{Error, ErrorKind};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

pub static METRICS: LazyLock<Metrics> = LazyLock::new(Metrics::default);

type NodeLabel = [(&'static str, String); 1];

#[derive(Default)]
pub struct Metrics {
    pub client_connections: Gauge,
    pub channels: Gauge,
    pub client_bytes: Counter,
    pub node_bytes: Counter,
    refused_connections: Family<[(&'static str, &'static str); 1], Counter>,
    links: Family<NodeLabel, Gauge>,
    link_failures: Family<NodeLabel, Counter>,
}

impl Metrics {
    /// Counts a failed handshake, unless a closed socket or an unreachable node caused it.
    pub fn record_refusal(&self, error: &Error) {
        if error.kind != ErrorKind::Unavailable {
            self.refused_connections.get_or_create(&[("reason", error.kind.as_str())]).inc();
        }
    }

    /// Counts an attempt to open a link to `address`. Creates both series of that node.
    pub fn record_link_attempt(&self, address: &str, is_open: bool) {
        let label = [("node", address.into())];
        self.links.get_or_create(&label).inc_by(is_open.into());
        self.link_failures.get_or_create(&label).inc_by((!is_open).into());
    }

    pub fn record_closed_link(&self, address: String) {
        self.links.get_or_create(&[("node", address)]).dec();
    }
}

/// Registers the metrics of [`run_relay`](crate::run_relay).
pub fn register_relay_metrics(registry: &mut Registry) {
    // Prometheus takes the first sample of a series as its baseline, so each must start at 0.
    for kind in [ErrorKind::Denied, ErrorKind::Invalid, ErrorKind::NotFound, ErrorKind::Overloaded]
    {
        drop(METRICS.refused_connections.get_or_create(&[("reason", kind.as_str())]));
    }
    let registry = registry.sub_registry_with_prefix("relay");
    let help = "Open connections of clients";
    registry.register("client_connections", help, METRICS.client_connections.clone());
    registry.register("channels", "Connections carried to nodes", METRICS.channels.clone());
    registry.register("client_bytes", "Bytes from clients", METRICS.client_bytes.clone());
    registry.register("node_bytes", "Bytes from nodes", METRICS.node_bytes.clone());
    let help = "Refused connections and channels, by kind of error";
    registry.register("refused_connections", help, METRICS.refused_connections.clone());
    registry.register("links", "Open links to a node", METRICS.links.clone());
    let help = "Failed attempts to open a link to a node";
    registry.register("link_failures", help, METRICS.link_failures.clone());
}
