//! Connecting to a name that has several addresses, of which any may be silent.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use jovial_types::{Error, ErrorKind, Result};
use tokio::net::TcpStream;

use crate::handshake::convert_io_error;
use crate::resolver::resolve_address;

/// Allows one retransmitted SYN. A fresh attempt then replaces TCP's exponential backoff.
const TCP_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long an attempt runs before the next address is tried too, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// Returns each `IP:PORT` of `address`, in the resolver's order.
pub async fn list_socket_addresses(address: &str) -> Result<Vec<String>> {
    let result = tokio::time::timeout(TCP_CONNECT_TIMEOUT, resolve_address(address)).await;
    match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(addresses) => Ok(addresses.iter().map(ToString::to_string).collect()),
        Err(error) => {
            Err(Error::new(ErrorKind::Unavailable, format!("cannot resolve {address}: {error}")))
        }
    }
}

/// Returns the first success of `connect` on one of `addresses`. An attempt starts when an earlier
/// one fails, or `ATTEMPT_DELAY` after the previous one. If all fail, a refusal is the error.
pub async fn connect_to_any<T, F: Future<Output = Result<T>>>(
    addresses: Vec<String>,
    connect: impl Fn(String) -> F,
) -> Result<T> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = Error::new(ErrorKind::Unavailable, "the name has no address");
    loop {
        attempts.extend(addresses.next().map(&connect));
        tokio::select! {
            biased;
            result = attempts.next() => match result {
                None => return Err(failure),
                Some(Err(error)) if failure.kind == ErrorKind::Unavailable => failure = error,
                Some(Err(_)) => {}
                Some(connected) => return connected,
            },
            () = tokio::time::sleep(ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

/// Opens a TCP connection that sends without delay.
pub async fn open_socket(address: &str) -> Result<TcpStream> {
    let connect = |socket_address: String| async move {
        let connect = tokio::time::timeout(TCP_CONNECT_TIMEOUT, TcpStream::connect(socket_address));
        connect.await.unwrap_or_else(|elapsed| Err(elapsed.into())).map_err(convert_io_error)
    };
    let socket = connect_to_any(list_socket_addresses(address).await?, connect).await?;
    socket.set_nodelay(true).map_err(convert_io_error)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    async fn connect_to_names(names: &[&str]) -> Result<String> {
        let connect = |name: String| async move {
            match name.as_str() {
                "silent" => std::future::pending().await,
                "closed" => Err(Error::new(ErrorKind::Unavailable, name)),
                "denying" => Err(Error::new(ErrorKind::Denied, name)),
                _ => Ok(name),
            }
        };
        connect_to_any(names.iter().map(ToString::to_string).collect(), connect).await
    }

    #[tokio::test(start_paused = true)]
    async fn reach_address_after_silent_and_closed_ones() {
        let started_at = Instant::now();
        let names = ["silent", "closed", "silent", "live", "unused"];
        assert_eq!(connect_to_names(&names).await.unwrap(), "live");
        assert_eq!(started_at.elapsed(), 2 * ATTEMPT_DELAY);
    }

    #[tokio::test]
    async fn report_refusal_among_unreachable_addresses() {
        let error = connect_to_names(&["closed", "denying", "closed"]).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Denied);
    }
}
