//! Requests to one particular node, and the initialization of a cluster.

use std::time::Duration;

use futures::future::try_join_all;
use jovial_net::{AddressMap, Hello, Purpose, Security};
use jovial_proto::admin::{AdminRequest, AdminResponse, NodeStatus};
use jovial_proto::control::{Bootstrap, ClusterSecret, Floors};
use jovial_proto::{Rejection, Request, RequestFrame, Response, ResponseFrame};
use jovial_types::{ClusterVersion, Error, ErrorKind, Result};

/// Sends each request on a new connection, with no retry.
#[derive(Clone, Debug)]
pub struct AdminClient {
    pub security: Security,
    pub address_map: AddressMap,
    pub timeout: Duration,
    /// If set, a node outside this cluster refuses every request.
    pub cluster_id: Option<u64>,
}

impl AdminClient {
    pub fn new(security: Security, address_map: AddressMap, timeout: Duration) -> Self {
        Self { security, address_map, timeout, cluster_id: None }
    }

    /// Sends `request` to the node at `address`. The outer error is a failure to get an answer.
    pub async fn send_request(
        &self,
        address: &str,
        request: Request,
    ) -> Result<Result<Response, Rejection>> {
        self.send_cluster_request(self.cluster_id, address, request).await
    }

    /// Like [`Self::send_request`], with `cluster_id` instead of the client's own.
    pub async fn send_cluster_request(
        &self,
        cluster_id: Option<u64>,
        address: &str,
        request: Request,
    ) -> Result<Result<Response, Rejection>> {
        let fail = |cause: String| {
            Error::new(ErrorKind::Unavailable, format!("no answer from {address}: {cause}"))
        };
        let exchange = async {
            let hello = Hello { purpose: Purpose::Client, cluster_id };
            let dialled = self.address_map.translate(address);
            let (connection, _) = jovial_net::connect(dialled, &self.security, &hello).await?;
            let (mut reader, sender) = connection.split(usize::MAX);
            sender.send(&RequestFrame::new(1, request)).map_err(|error| fail(error.to_string()))?;
            loop {
                let frame = reader.receive::<ResponseFrame>().await;
                let frame = frame.map_err(|error| fail(error.to_string()))?;
                if !frame.is_progress() {
                    return Ok(frame.result);
                }
            }
        };
        let result = tokio::time::timeout(self.timeout, exchange).await;
        result.map_err(|_| fail(format!("timeout={:?}", self.timeout)))?
    }

    /// Sends an admin request to the node at `address`.
    pub async fn call(&self, address: &str, request: AdminRequest) -> Result<AdminResponse> {
        match self.send_request(address, Request::Admin(request)).await? {
            Ok(Response::Admin(response)) => Ok(response),
            Err(Rejection::Failed(error)) => Err(error),
            Err(Rejection::NotReady { reason }) => {
                Err(Error::new(ErrorKind::Unavailable, format!("{address}: {reason}")))
            }
            other => Err(describe_unexpected(address, &other)),
        }
    }

    pub async fn get_node_status(&self, address: &str) -> Result<NodeStatus> {
        match self.call(address, AdminRequest::GetNodeStatus).await? {
            AdminResponse::NodeStatus(status) => Ok(*status),
            other => Err(describe_unexpected(address, &other)),
        }
    }
}

fn describe_unexpected(address: &str, response: &dyn std::fmt::Debug) -> Error {
    Error::invalid(format!("unexpected response from {address}: {response:?}"))
}

/// Makes the blank nodes at `addresses` a new cluster, and returns its id.
///
/// Its timestamps start above `floors`, and above any earlier cluster's that the nodes know of.
/// Changes nothing unless every node is blank and answers. After that, one initialized node is
/// enough, because the others learn of the cluster from their seeds.
pub async fn initialize_cluster(
    client: &AdminClient,
    addresses: &[String],
    floors: Floors,
) -> Result<u64> {
    // 53 bits, which JSON numbers carry exactly.
    let cluster_id = rand::random::<u64>() >> 11;
    let answers = try_join_all(addresses.iter().map(async |address| {
        match client.call(address, AdminRequest::PrepareInitialize { cluster_id }).await? {
            AdminResponse::Prepared { node, version, timestamp_bound } => {
                Ok((node, version, timestamp_bound))
            }
            other => Err(describe_unexpected(address, &other)),
        }
    }))
    .await?;
    let (nodes, versions, bounds): (_, Vec<_>, Vec<_>) = answers.into_iter().collect();
    let timestamp = bounds.into_iter().flatten().fold(floors.timestamp, Ord::max);
    let floors = Floors { timestamp, ..floors };
    let cluster_version = versions.into_iter().fold(ClusterVersion::LATEST, Ord::min);
    let secret = ClusterSecret(rand::random());
    let request =
        AdminRequest::Initialize(Bootstrap { cluster_id, secret, nodes, floors, cluster_version });
    let results = addresses.iter().map(|address| client.call(address, request.clone()));
    match futures::future::join_all(results).await.into_iter().find_map(Result::err) {
        None => Ok(cluster_id),
        Some(error) if error.kind == ErrorKind::Invalid => Err(error),
        Some(error) => Err(Error::new(ErrorKind::Indeterminate, error.message)),
    }
}
