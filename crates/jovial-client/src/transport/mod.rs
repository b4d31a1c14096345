//! Delivery of requests through gateways.
//!
//! Any node serves any request, so a client connects to a few near ones (`selection`, `gateways`),
//! and picks one of them for each send (`policy`, `replicas`). A slow answer is never abandoned because it is
//! slow. A request is sent to another gateway only if its own rejects it, closes the connection, or
//! is late while a standby is not (`monitor`, `suspicion`, `attempt`).

mod attempt;
mod call;
mod connector;
mod gateways;
mod link;
mod monitor;
mod outage;
mod policy;
mod relay;
mod replicas;
mod response_check;
mod router;
mod selection;
mod suspicion;
#[cfg(test)]
mod tests;

pub(crate) use attempt::AttemptEvents;
pub(crate) use call::{Call, Failure, OverloadPolicy, extract_response};
pub use connector::Connector;
pub(crate) use connector::TcpConnector;
pub(crate) use gateways::Gateway;
pub(crate) use link::{Dialer, Link, Reply, Subscription};
pub(crate) use router::Router;
