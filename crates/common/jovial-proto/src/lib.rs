//! Messages between clients and store nodes.
//!
//! A connection carries length-prefixed `postcard` frames: [`RequestFrame`] from the client and
//! [`ResponseFrame`] from the node. Responses arrive in any order. Each request has one response,
//! except a frontier subscription, which has many.

pub mod activity;
pub mod admin;
mod class;
mod collection_times;
pub mod control;
pub mod data;
pub mod frontier;
pub mod hops;
mod lease_token;
pub mod load;
pub mod lock;
mod principal;
pub mod read;
mod rejection;
mod wire_format;

use serde::{Deserialize, Serialize};

pub use class::{MIN_BULK_BYTES, WorkClass};
pub use collection_times::CollectionTimes;
pub use lease_token::LeaseToken;
pub use principal::{Principal, Role};
pub use rejection::{Refusal, Rejection};
pub use wire_format::WIRE_FORMAT;

/// A request, with an `id` that is unique on its connection.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestFrame {
    pub id: u64,
    /// How much longer the client waits for the response. A node starts no work for it after that.
    pub timeout_ms: u32,
    pub request: Request,
}

impl RequestFrame {
    pub const NO_TIMEOUT: u32 = u32::MAX;

    pub fn new(id: u64, request: Request) -> Self {
        Self { id, timeout_ms: Self::NO_TIMEOUT, request }
    }
}

/// A response to the request with the same `id`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResponseFrame {
    pub id: u64,
    /// The time that the node took for the request, apart from its waits for load.
    pub service_micros: u32,
    pub result: Result<Response, Rejection>,
}

impl ResponseFrame {
    /// Returns a response that took no time.
    pub fn new(id: u64, result: Result<Response, Rejection>) -> Self {
        Self { id, service_micros: 0, result }
    }

    /// Returns the frame that a node sends while a request arrives slowly. It answers no request.
    pub fn create_progress() -> Self {
        Self::new(0, Ok(Response::Admin(admin::AdminResponse::Pong)))
    }

    pub fn is_progress(&self) -> bool {
        self.id == 0 && self.result.is_ok()
    }

    pub fn with_service_time(self, service_time: std::time::Duration) -> Self {
        Self { service_micros: service_time.as_micros().try_into().unwrap_or(u32::MAX), ..self }
    }
}

/// A request, by the component that serves it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Data(data::DataRequest),
    Frontier(frontier::FrontierRequest),
    Control(control::ControlRequest),
    Admin(admin::AdminRequest),
}

/// A successful response, by the component that sent it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response {
    Data(data::DataResponse),
    Frontier(frontier::FrontierFrame),
    Control(control::ControlResponse),
    Admin(admin::AdminResponse),
}
