//! Connections. One port serves HTTP/1.1 and HTTP/2, and the path selects gRPC or JSON.

mod accounting;
mod admission;
mod connection;
mod grpc;
mod http;

use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;

pub use self::accounting::{find_call_name, iter_call_names};
pub use self::admission::get_error_encoder;
use self::connection::ConnectionServer;
pub use self::connection::refuse_call;
use crate::budget::Budget;
use crate::limits::MAX_CONNECTIONS;
use crate::session::Session;

const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The descriptors that callers cannot take: for the links to the store, credentials and metrics.
const RESERVED_DESCRIPTOR_COUNT: u64 = 256;

/// Expands `$generate!` with the name, request type and response type of each unary call.
macro_rules! for_unary_calls {
    ($generate:ident) => {
        $generate! {
            commit(CommitRequest) -> CommitResponse;
            get_outcome(GetOutcomeRequest) -> GetOutcomeResponse;
            split_snapshot(SplitSnapshotRequest) -> SplitSnapshotResponse;
            extend_reservation(ExtendReservationRequest) -> ExtendReservationResponse;
            release_reservation(ReleaseReservationRequest) -> ReleaseReservationResponse;
            acquire_hold(AcquireHoldRequest) -> AcquireHoldResponse;
            renew_hold(RenewHoldRequest) -> RenewHoldResponse;
            release_hold(ReleaseHoldRequest) -> ReleaseHoldResponse;
            create_savepoint(CreateSavepointRequest) -> Savepoint;
            advance_savepoint(AdvanceSavepointRequest) -> Savepoint;
            get_savepoint(GetSavepointRequest) -> Savepoint;
            drop_savepoint(DropSavepointRequest) -> DropSavepointResponse;
            list_savepoints(ListSavepointsRequest) -> ListSavepointsResponse;
            create_collections(CreateCollectionsRequest) -> CreateCollectionsResponse;
            drop_collections(DropCollectionsRequest) -> DropCollectionsResponse;
            rename_collection(RenameCollectionRequest) -> RenameCollectionResponse;
            swap_collections(SwapCollectionsRequest) -> SwapCollectionsResponse;
            list_collections(ListCollectionsRequest) -> ListCollectionsResponse;
            describe_collection(DescribeCollectionRequest) -> DescribeCollectionResponse;
            set_metadata(SetMetadataRequest) -> SetMetadataResponse;
            create_view(CreateViewRequest) -> CreateViewResponse;
            replace_view(ReplaceViewRequest) -> ReplaceViewResponse;
            drop_view(DropViewRequest) -> DropViewResponse;
            list_views(ListViewsRequest) -> ListViewsResponse;
            set_replica_count(SetReplicaCountRequest) -> SetReplicaCountResponse;
            list_clusters(ListClustersRequest) -> ListClustersResponse;
            list_tenants(ListTenantsRequest) -> ListTenantsResponse;
            drop_tenant(DropTenantRequest) -> DropTenantResponse;
            get_erasure(GetErasureRequest) -> GetErasureResponse;
        }
    };
}
use for_unary_calls;

/// Like [`for_unary_calls`], for the service `Control`.
macro_rules! for_unary_control_calls {
    ($generate:ident) => {
        $generate! {
            open_lease(OpenLeaseRequest) -> OpenLeaseResponse;
            renew_lease(RenewLeaseRequest) -> RenewLeaseResponse;
            close_lease(CloseLeaseRequest) -> CloseLeaseResponse;
            campaign(CampaignRequest) -> CampaignResponse;
            add_holds(AddHoldsRequest) -> AddHoldsResponse;
            downgrade_holds(DowngradeHoldsRequest) -> DowngradeHoldsResponse;
            set_hold_lags(SetHoldLagsRequest) -> SetHoldLagsResponse;
            advance_holds(AdvanceHoldsRequest) -> AdvanceHoldsResponse;
            remove_holds(RemoveHoldsRequest) -> RemoveHoldsResponse;
            open_writer(OpenWriterRequest) -> OpenWriterResponse;
            close_writer(CloseWriterRequest) -> CloseWriterResponse;
            append(AppendRequest) -> AppendResponse;
            advance_sources(AdvanceSourcesRequest) -> AdvanceSourcesResponse;
        }
    };
}
use for_unary_control_calls;

/// Accepts connections until the session's shutdown, and then waits for the calls in progress.
pub async fn serve_connections(listener: TcpListener, session: Arc<Session>) {
    let (grpc_router, report_health) = grpc::create_router(&session);
    let router = admission::limit_requests(grpc_router.merge(http::create_router(&session)));
    let enforce_deadline = crate::deadline::enforce_deadline;
    let router =
        router.layer(axum::middleware::from_fn_with_state(Arc::clone(&session), enforce_deadline));
    let router = router.layer(axum::middleware::from_fn(accounting::record_call));
    let connections = TaskTracker::new();
    let max_connections = get_connection_limit();
    let permits = Arc::new(Semaphore::new(max_connections));
    let budget = Budget::new("max_connections", max_connections);
    let server = Arc::new(ConnectionServer { session: Arc::clone(&session), router, budget });
    let accept = async {
        while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
            let (socket, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            let server = Arc::clone(&server);
            connections.spawn(async move {
                if let Err(error) = server.serve_socket(socket).await {
                    tracing::debug!(%peer, %error, "connection failed");
                }
                drop(permit);
            });
        }
    };
    let serve = futures::future::join3(accept, report_health, session.stalls.run_ticks());
    session.shutdown.run_until_cancelled(serve).await;
    drop(listener);
    connections.close();
    session.detached_calls.close();
    let drain = async {
        connections.wait().await;
        session.detached_calls.wait().await;
    };
    let _ = tokio::time::timeout(DRAIN_TIMEOUT, drain).await;
}

/// Returns `MAX_CONNECTIONS`, or as many as the process's descriptor limit allows.
fn get_connection_limit() -> usize {
    let descriptor_limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft, _)| soft);
    let available_count = descriptor_limit - RESERVED_DESCRIPTOR_COUNT.min(descriptor_limit / 2);
    let max_connections = available_count.min(MAX_CONNECTIONS as u64) as usize;
    if max_connections < MAX_CONNECTIONS {
        tracing::warn!(descriptor_limit, max_connections, "the descriptor limit is low");
    }
    max_connections
}
