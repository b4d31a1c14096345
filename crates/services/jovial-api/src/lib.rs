//! The messages and gRPC stubs of the session API, generated from `proto/`.
//!
//! Every message also implements `serde`, which gives the JSON of the HTTP API.

pub mod codec;
pub mod json;

include!(concat!(env!("OUT_DIR"), "/jovial.v1.rs"));

/// The encoded descriptors of the API, for gRPC reflection.
pub const FILE_DESCRIPTOR_SET: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors.bin"));

/// The response header of a listen that has started. One on an idle source sends no message.
pub const LISTEN_STARTED_HEADER: &str = "jovial-listen-started";

/// The trailer of a failed call that has the kind of error, such as `conflict`.
pub const ERROR_KIND_TRAILER: &str = "jovial-error-kind";

/// The trailer of a failed call that has the milliseconds to wait before a retry.
pub const RETRY_AFTER_TRAILER: &str = "jovial-retry-after-ms";

impl Operation {
    /// Returns whether the operation takes a key, a value and a diff.
    pub fn list_taken_fields(self) -> [bool; 3] {
        match self {
            Self::Write => [true, true, true],
            Self::Upsert => [true, true, false],
            Self::Delete => [true, false, false],
            Self::Truncate => [false, false, false],
        }
    }
}
