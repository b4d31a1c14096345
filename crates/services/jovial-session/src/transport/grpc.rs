//! The gRPC service, with reflection and health checks.

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use jovial_api::control_server::{self, ControlServer};
use jovial_api::session_server::{self, SessionServer};
use jovial_api::{self as api, ERROR_KIND_TRAILER, LISTEN_STARTED_HEADER, RETRY_AFTER_TRAILER};
use jovial_client::{Error, ErrorKind};
use tonic::metadata::MetadataValue;
use tonic::service::Routes;
use tonic::{Code, Request, Response, Status, Streaming};
use tonic_health::ServingStatus;

use super::admission::find_body_failure;
use super::{for_unary_calls, for_unary_control_calls};
use crate::access::{Caller, translate_store_denial};
use crate::calls::ResponseStream;
use crate::deadline::is_deadline_error;
use crate::limits::MAX_MESSAGE_BYTES;
use crate::session::Session;

const HEALTH_INTERVAL: Duration = Duration::from_millis(100);

/// gRPC clients refuse trailers of more than about 8 KiB, and escaping can triple a message.
const MAX_STATUS_MESSAGE_BYTES: usize = 2000;

/// Returns the routes, and a future that keeps the reported health current.
pub fn create_router(session: &Arc<Session>) -> (Router, impl Future<Output = ()>) {
    let (reporter, health) = tonic_health::server::health_reporter();
    let configure_reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(api::FILE_DESCRIPTOR_SET)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let service = SessionServer::new(GrpcService(Arc::clone(session)));
    let control = ControlServer::new(GrpcService(Arc::clone(session)));
    let routes = Routes::from(Router::new())
        .add_service(service.max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(control.max_decoding_message_size(MAX_MESSAGE_BYTES))
        .add_service(health)
        .add_service(configure_reflection().build_v1().expect("the descriptors are valid"))
        .add_service(configure_reflection().build_v1alpha().expect("the descriptors are valid"));
    let report_health = async move {
        let mut reported = None;
        loop {
            let status =
                if session.is_ready() { ServingStatus::Serving } else { ServingStatus::NotServing };
            if reported.replace(status) != Some(status) {
                for name in ["", session_server::SERVICE_NAME, control_server::SERVICE_NAME] {
                    reporter.set_service_status(name, status).await;
                }
            }
            tokio::time::sleep(HEALTH_INTERVAL).await;
        }
    };
    (routes.into_axum_router(), report_health)
}

pub fn to_status(error: Error) -> Status {
    let mut error = translate_store_denial(error);
    let code = match error.kind {
        _ if is_deadline_error(&error) => Code::DeadlineExceeded,
        ErrorKind::Invalid => Code::InvalidArgument,
        ErrorKind::NotFound => Code::NotFound,
        ErrorKind::AlreadyExists => Code::AlreadyExists,
        ErrorKind::Compacted => Code::OutOfRange,
        ErrorKind::Conflict => Code::Aborted,
        ErrorKind::Fenced => Code::FailedPrecondition,
        ErrorKind::Denied => Code::PermissionDenied,
        ErrorKind::Overloaded => Code::ResourceExhausted,
        ErrorKind::Unavailable => Code::Unavailable,
        ErrorKind::Indeterminate => Code::Unknown,
    };
    error.message.truncate(error.message.floor_char_boundary(MAX_STATUS_MESSAGE_BYTES));
    let mut status = Status::new(code, &error.message);
    status
        .metadata_mut()
        .insert(ERROR_KIND_TRAILER, MetadataValue::from_static(error.kind.as_str()));
    if let Some(retry_after) = error.retry_after {
        status.metadata_mut().insert(RETRY_AFTER_TRAILER, (retry_after.as_millis() as u64).into());
    }
    status.set_source(Arc::new(error));
    status
}

/// Returns the kind that [`to_status`] recorded. The library's own refusals are `invalid`.
pub fn get_error_kind(status: &Status) -> ErrorKind {
    let error = std::error::Error::source(status).and_then(|source| source.downcast_ref::<Error>());
    error.map_or(ErrorKind::Invalid, |error| error.kind)
}

struct GrpcService(Arc<Session>);

type GrpcResult<T> = Result<Response<T>, Status>;
type GrpcStream<T> = BoxStream<'static, Result<T, Status>>;

fn split_request<T>(request: Request<T>) -> (Caller, T) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("each connection has a caller"), message)
}

fn split_request_stream<T>(
    request: Request<Streaming<T>>,
) -> (Caller, impl Stream<Item = Result<T, Error>>) {
    let (caller, messages) = split_request(request);
    let to_error = |status: Status| {
        find_body_failure(&status).unwrap_or_else(|| Error::invalid(status.message()))
    };
    (caller, messages.map_err(to_error))
}

fn to_response<T>(result: Result<T, Error>) -> GrpcResult<T> {
    result.map(Response::new).map_err(to_status)
}

fn to_stream<T: 'static>(result: Result<ResponseStream<T>, Error>) -> GrpcResult<GrpcStream<T>> {
    to_response(result.map(|stream| stream.map_err(to_status).boxed()))
}

macro_rules! implement_service {
    ($($name:ident($request:ident) -> $response:ident;)*) => {
        #[tonic::async_trait]
        impl session_server::Session for GrpcService {
            type CommitOrderedStream = GrpcStream<api::CommitOrderedResponse>;
            type ReadStream = GrpcStream<api::ReadResponse>;
            type ListenStream = GrpcStream<api::ListenResponse>;

            $(async fn $name(&self, request: Request<api::$request>) -> GrpcResult<api::$response> {
                let (caller, message) = split_request(request);
                to_response(self.0.$name(&caller, message).await)
            })*

            async fn commit_stream(
                &self,
                request: Request<Streaming<api::CommitStreamRequest>>,
            ) -> GrpcResult<api::CommitResponse> {
                let (caller, messages) = split_request_stream(request);
                to_response(self.0.commit_stream(&caller, messages).await)
            }

            async fn commit_ordered(
                &self,
                request: Request<Streaming<api::CommitOrderedRequest>>,
            ) -> GrpcResult<Self::CommitOrderedStream> {
                let (caller, messages) = split_request_stream(request);
                to_stream(self.0.commit_ordered(&caller, messages).await)
            }

            async fn read(&self, request: Request<api::ReadRequest>) -> GrpcResult<Self::ReadStream> {
                let (caller, message) = split_request(request);
                to_stream(self.0.read(&caller, message).await)
            }

            async fn listen(
                &self,
                request: Request<api::ListenRequest>,
            ) -> GrpcResult<Self::ListenStream> {
                let (caller, message) = split_request(request);
                let mut response = to_stream(self.0.listen(&caller, message).await)?;
                response.metadata_mut().insert(LISTEN_STARTED_HEADER, MetadataValue::from_static("true"));
                Ok(response)
            }
        }
    };
}

for_unary_calls!(implement_service);

macro_rules! implement_control_service {
    ($($name:ident($request:ident) -> $response:ident;)*) => {
        implement_control_service! {
            unary { $($name($request) -> $response;)* }
            watches {
                watch_membership(WatchMembershipRequest) -> WatchMembershipStream<WatchMembershipResponse>;
                watch_catalog(WatchCatalogRequest) -> WatchCatalogStream<WatchCatalogResponse>;
                watch_frontiers(WatchFrontiersRequest) -> WatchFrontiersStream<WatchFrontiersResponse>;
            }
        }
    };
    (
        unary { $($name:ident($request:ident) -> $response:ident;)* }
        watches { $($watch:ident($watch_request:ident) -> $stream:ident<$message:ident>;)* }
    ) => {
        #[tonic::async_trait]
        impl control_server::Control for GrpcService {
            $(type $stream = GrpcStream<api::$message>;)*

            $(async fn $name(&self, request: Request<api::$request>) -> GrpcResult<api::$response> {
                let (caller, message) = split_request(request);
                to_response(self.0.$name(&caller, message).await)
            })*

            $(async fn $watch(&self, request: Request<api::$watch_request>) -> GrpcResult<Self::$stream> {
                let (caller, message) = split_request(request);
                to_stream(self.0.$watch(&caller, message).await)
            })*

            async fn append_stream(
                &self,
                request: Request<Streaming<api::AppendStreamRequest>>,
            ) -> GrpcResult<api::AppendResponse> {
                let (caller, messages) = split_request_stream(request);
                to_response(self.0.append_stream(&caller, messages).await)
            }
        }
    };
}

for_unary_control_calls!(implement_control_service);
