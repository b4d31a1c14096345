//! Creates clusters: credentials, initialization and local processes.
//!
//! `jovial up`, `jovial demo`, the benchmark and the end-to-end tests all start their store
//! through [`LocalCluster`].

mod admin;
mod available_memory;
mod credentials;
mod local;
mod memory_headroom;
mod port;
mod process;
mod revocation;

pub use admin::{AdminClient, initialize_cluster};
pub use available_memory::read_available_memory_bytes;
pub use credentials::CertificateAuthority;
pub use local::{ClusterOptions, LocalCluster};
pub use memory_headroom::MemoryHeadroom;
pub use port::ReservedPort;
pub use process::{Process, ProcessSpec, Signal, read_memory_field};
pub use revocation::SerialNumber;
