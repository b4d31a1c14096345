//! Delivery of requests to the leaders of groups.
//!
//! A slow answer is never abandoned because it is slow. Silence only starts a search for the
//! group's leader among its other replicas, and the request is sent again only if that finds
//! another leader or the connection closes.

mod batch;
mod call;
mod coalescing;
mod connector;
mod leader_wait;
mod link;
mod probe;
mod relay;
mod response_check;
mod router;
mod silence;
mod tunnel;

pub(crate) use call::{Call, Failure, extract_response};
pub use connector::Connector;
pub(crate) use connector::TcpConnector;
pub(crate) use link::{Dialer, Link, Reply, Subscription};
pub(crate) use router::Router;
