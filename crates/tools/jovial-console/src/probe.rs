//! The client of `/readyz`, for probes that cannot present a certificate themselves.

use axum::body::Body;
use axum::http::{Request, header};
use hyper_util::rt::TokioIo;
use jovial_net::Security;
use jovial_types::{Error, ErrorKind, Result};

const MAX_BODY_BYTES: usize = 4096;

/// Fails with `Unavailable` and the reason unless the service at `address` is ready. Has no timeout.
pub async fn check_service_readiness(address: &str, security: &Security) -> Result<()> {
    let describe = |kind, cause| Error::new(kind, format!("{address}: {cause}"));
    let stream = jovial_net::connect_to_monitoring_port(address, security).await;
    let stream = stream.map_err(|error| describe(error.kind, error.message))?;
    let exchange = async {
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let request = Request::get("/readyz").header(header::HOST, address).body(Body::empty())?;
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body = axum::body::to_bytes(Body::new(body), MAX_BODY_BYTES).await?;
        if !head.status.is_success() {
            return Err(axum::BoxError::from(String::from_utf8_lossy(&body).trim()));
        }
        Ok(())
    };
    exchange.await.map_err(|cause| describe(ErrorKind::Unavailable, cause.to_string()))
}
