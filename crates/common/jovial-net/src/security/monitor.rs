//! Ends open connections whose other side would no longer pass a handshake.
//!
//! A chain is verified again when one of its certificates or an authority expires, and when the
//! authorities or the revocation lists change. The stream itself then fails, so no protocol above it
//! has to check.
//!
//! A connection that this process opened also ends when its own name or role changes. A lease belongs
//! to one principal, so all connections must have the same.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

use super::credentials::{Credentials, PeerKind, get_expiry};
use crate::Security;
use crate::principal::read_principal;

#[derive(Default)]
pub(super) struct PeerMonitor {
    peers: Mutex<Vec<MonitoredPeer>>,
}

struct MonitoredPeer {
    status: Weak<PeerStatus>,
    kind: PeerKind,
    chain: Vec<CertificateDer<'static>>,
    verified_with: Weak<Credentials>,
    /// When the next certificate of `chain`, or the next authority, expires.
    next_check_at: Option<SystemTime>,
}

#[derive(Default)]
struct PeerStatus {
    failure: OnceLock<String>,
    /// Present if this process opened the connection.
    principal_change: Option<CancellationToken>,
    reader: AtomicWaker,
    writer: AtomicWaker,
}

/// A TLS stream whose reads and writes fail once the other side's credential is invalid.
pub(crate) struct MonitoredStream<T> {
    pub inner: TlsStream<T>,
    status: Arc<PeerStatus>,
    /// Keeps the checks running.
    _security: Security,
}

impl PeerMonitor {
    pub fn register_stream<T>(
        &self,
        stream: TlsStream<T>,
        kind: PeerKind,
        credentials: &Arc<Credentials>,
        security: Security,
    ) -> MonitoredStream<T> {
        let chain = stream.get_ref().1.peer_certificates().unwrap_or_default().to_vec();
        let is_outgoing = matches!(kind, PeerKind::Server(_));
        let principal_change = is_outgoing.then(|| credentials.principal_change.child_token());
        let status = Arc::new(PeerStatus { principal_change, ..PeerStatus::default() });
        self.peers.lock().push(MonitoredPeer {
            status: Arc::downgrade(&status),
            kind,
            next_check_at: list_expiries(&chain, credentials).min(),
            chain,
            verified_with: Arc::downgrade(credentials),
        });
        MonitoredStream { inner: stream, status, _security: security }
    }

    /// Holds no lock while it verifies signatures, so handshakes do not wait for it.
    pub fn check_peers(&self, credentials: &Arc<Credentials>) {
        let mut peers = std::mem::take(&mut *self.peers.lock());
        let now = SystemTime::now();
        peers.retain_mut(|peer| peer.check_validity(credentials, now));
        self.peers.lock().append(&mut peers);
    }
}

/// A certificate is valid throughout the second that it names as its last.
fn list_expiries(
    chain: &[CertificateDer<'_>],
    credentials: &Credentials,
) -> impl Iterator<Item = SystemTime> {
    let expiries = chain.iter().map(get_expiry).chain(credentials.verifier.iter_expiries());
    expiries.map(|expiry| expiry + Duration::from_secs(1))
}

impl MonitoredPeer {
    /// Returns whether the connection is still open and valid.
    fn check_validity(&mut self, credentials: &Arc<Credentials>, now: SystemTime) -> bool {
        let Some(status) = self.status.upgrade() else { return false };
        if status.check_failure().is_err() {
            status.wake_tasks();
            return false;
        }
        if self.verified_with.as_ptr() == Arc::as_ptr(credentials)
            && self.next_check_at.is_none_or(|check_at| now < check_at)
        {
            return true;
        }
        let Err(error) = credentials.verify_peer(&self.kind, &self.chain) else {
            self.verified_with = Arc::downgrade(credentials);
            self.next_check_at =
                list_expiries(&self.chain, credentials).filter(|expiry| *expiry > now).min();
            return true;
        };
        let principal = self.chain.first().and_then(|it| read_principal(it).ok());
        let name = principal.map_or_else(|| "the other side".into(), |it| it.to_string());
        let failure = format!("the credential of {name} is no longer valid: {error}");
        tracing::warn!(failure, "closing a connection");
        status.failure.get_or_init(|| failure);
        status.wake_tasks();
        false
    }
}

impl PeerStatus {
    fn wake_tasks(&self) {
        self.reader.wake();
        self.writer.wake();
    }

    fn check_failure(&self) -> io::Result<()> {
        if self.principal_change.as_ref().is_some_and(CancellationToken::is_cancelled) {
            let message = "the name or the role of this process's credential has changed";
            return Err(io::Error::new(io::ErrorKind::ConnectionAborted, message));
        }
        let Some(failure) = self.failure.get() else { return Ok(()) };
        Err(io::Error::new(io::ErrorKind::PermissionDenied, failure.clone()))
    }

    /// Runs `poll` unless the credential is invalid, and arranges for a wake-up when it becomes so.
    fn poll_while_valid<T>(
        &self,
        waker: &AtomicWaker,
        context: &mut Context<'_>,
        poll: impl FnOnce(&mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        self.check_failure()?;
        let result = poll(context);
        if result.is_pending() {
            waker.register(context.waker());
            self.check_failure()?;
        }
        result
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncRead for MonitoredStream<T> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { inner, status, .. } = self.get_mut();
        status.poll_while_valid(&status.reader, context, |it| Pin::new(inner).poll_read(it, buffer))
    }
}

impl<T: AsyncRead + AsyncWrite + Unpin> AsyncWrite for MonitoredStream<T> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Self { inner, status, .. } = self.get_mut();
        status.poll_while_valid(&status.writer, context, |it| Pin::new(inner).poll_write(it, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { inner, status, .. } = self.get_mut();
        status.poll_while_valid(&status.writer, context, |it| Pin::new(inner).poll_flush(it))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let Self { inner, status, .. } = self.get_mut();
        status.poll_while_valid(&status.writer, context, |it| Pin::new(inner).poll_shutdown(it))
    }
}
