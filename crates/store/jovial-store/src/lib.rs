//! The store node: threads, sockets and disks around the state machines of `jovial-core`.
//!
//! | Thread | Work |
//! |---|---|
//! | main | Handshakes, admin requests, snapshot transfer, signals |
//! | `control` | The control plane, its peer links and heartbeat connections |
//! | `data` | The data plane and its peer links |
//! | `client` | Decoding and authorizing client requests |
//! | `link` | Decoding the data plane's messages from other nodes |
//! | `log` | The write-ahead log of both planes |
//! | `output` | Encoding and writing the data plane's messages and responses |
//! | `partition` | Applying log entries, together with a busy `data` thread |
//! | `frontier` | Frontier fan-out |
//! | `read`, `scan` | Reads that may need the disk |
//!
//! The thread that produces a message writes it to the socket, so a commit wakes few threads. The
//! `control` thread shares nothing with data traffic except the log. `data` also does the work of
//! `client`, `link`, `output` and `frontier` until it is busy, and with `client-threads = 0` always.

mod activity;
mod admin;
mod batching;
mod client;
mod client_limits;
mod clock;
mod config;
mod counters;
mod dialer;
mod directory;
mod erasure;
mod fitness;
mod frontier;
mod io_poll;
mod join;
mod listener;
mod load;
mod log_writer;
mod mailbox;
mod member;
mod memory;
mod node;
mod offload;
mod outputs;
mod paced_stream;
mod peers;
mod plane;
mod reachability;
mod reads;
mod responder;
mod snapshot;
mod storage_queue;
mod timestamp_marker;
mod write_pressure;
mod writes;

pub use config::StoreConfig;
pub use memory::{MemoryUsage, get_memory_usage};
pub use node::{NodeHandle, run_store};
