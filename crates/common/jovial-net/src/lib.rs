//! Framed, versioned and authenticated connections between clients and store nodes.
//!
//! A connection starts with a TLS handshake, unless both sides use plaintext on loopback. Each side
//! then sends a preamble, and a [`Hello`] or its answer in each version that it supports. All that
//! follows is `postcard` frames, each with a header that has its length and its checksum.
//!
//! ```no_run
//! # async fn example() -> Result<(), Box<dyn std::error::Error>> {
//! use jovial_net::{Hello, Purpose, Security, connect};
//! use jovial_proto::{Request, RequestFrame, ResponseFrame, admin::AdminRequest};
//!
//! let hello = Hello { purpose: Purpose::Client, cluster_id: None };
//! let (connection, _welcome) = connect("127.0.0.1:7400", &Security::plaintext(), &hello).await?;
//! let (mut reader, sender) = connection.split(usize::MAX);
//! sender.send(&RequestFrame::new(1, Request::Admin(AdminRequest::Ping)))?;
//! let response: ResponseFrame = reader.receive().await?;
//! # Ok(()) }
//! ```

mod address_map;
mod buffer_size;
mod dial;
mod frame;
mod handshake;
mod listener;
mod multiplexer;
mod pool;
mod principal;
mod read_ahead;
mod reader;
pub mod relay;
mod resolver;
mod security;
mod seeds;
mod sender;
mod stream;
mod ticks;
mod version;

pub use address_map::{AddressMap, parse_address};
pub use dial::{connect_to_any, list_socket_addresses, open_socket};
pub use handshake::{
    Hello, Incoming, Purpose, Welcome, accept, accept_foreign_protocol, connect, connect_over,
    connect_to_monitoring_port,
};
pub use jovial_proto::{Principal, Role};
pub use listener::{
    accept_sockets, raise_descriptor_limit, run_handshake, serve_on, start_runtime,
    start_runtime_with,
};
pub use multiplexer::{Channel, Demultiplexer, Multiplexer};
pub use pool::{FairPool, PoolShare};
pub use reader::FrameReader;
pub use security::{Security, SecurityArgs};
pub use seeds::SeedAnswers;
pub use sender::FrameSender;
pub use stream::{Connection, Transport};
pub use ticks::get_time_to_next_tick;
pub use version::{RemoteProcess, check_request_version, check_wire_schema, find_version_error};
