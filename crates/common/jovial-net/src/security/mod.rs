//! Plaintext on loopback, or mutual TLS with credentials that reload when their files change.

mod credentials;
mod monitor;
mod reload;
mod verifier;

use std::fmt;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use jovial_types::{Error, Result};
use parking_lot::Mutex;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpListener;
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

pub(crate) use self::credentials::{Credentials, PeerKind};
pub(crate) use self::monitor::MonitoredStream;
use self::monitor::PeerMonitor;
use self::reload::LoadedCredentials;
use crate::Principal;

/// How often the files are read, and the credentials of open connections are checked.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The command-line arguments that select a [`Security`].
#[derive(Clone, Debug, Default, clap::Args)]
pub struct SecurityArgs {
    /// Use mutual TLS with the ca.crt, tls.crt and tls.key in this directory (see `jovial cert`)
    #[arg(long, env = "JOVIAL_TLS_DIR", value_name = "DIR", global = true)]
    pub tls_dir: Option<PathBuf>,
}

impl SecurityArgs {
    /// Loads the credentials, if a directory was given.
    pub fn load(&self) -> Result<Security> {
        self.tls_dir.as_deref().map_or(Ok(Security::plaintext()), Security::from_directory)
    }
}

/// How a process secures its connections. Cloning shares the credentials.
#[derive(Clone, Default)]
pub struct Security(Option<Arc<CredentialDirectory>>);

struct CredentialDirectory {
    path: PathBuf,
    loaded: Mutex<LoadedCredentials>,
    peers: PeerMonitor,
}

impl Security {
    /// The CA bundle's file name.
    pub const AUTHORITY_FILE: &str = "ca.crt";
    /// The file name of the optional revocation lists, at most one for each authority.
    pub const REVOCATION_FILE: &str = "ca.crl";
    /// The certificate chain's file name.
    pub const CERTIFICATE_FILE: &str = "tls.crt";
    /// The private key's file name.
    pub const KEY_FILE: &str = "tls.key";
    /// The DNS name that the certificate of every store node has, and no other.
    pub const STORE_DNS_NAME: &str = "store.jovial.internal";
    /// The DNS name that the certificate of every relay has.
    pub const RELAY_DNS_NAME: &str = "relay.jovial.internal";
    /// The DNS name that the certificate of every session, controller, worker and relay has.
    pub const MONITORING_DNS_NAME: &str = "monitoring.jovial.internal";

    /// Returns no encryption and no authentication, which can listen on loopback only.
    pub fn plaintext() -> Self {
        Self(None)
    }

    /// Returns mutual TLS with the PEM files `ca.crt`, `tls.crt` and `tls.key` in `path`, and
    /// `ca.crl` if it exists. Each new connection uses their current contents, or the last valid
    /// ones. An open connection fails within a second once they no longer accept the other side.
    pub fn from_directory(path: &Path) -> Result<Self> {
        let (loaded, peers) = (Mutex::new(LoadedCredentials::load(path)?), PeerMonitor::default());
        let directory = Arc::new(CredentialDirectory { path: path.into(), loaded, peers });
        let weak_directory = Arc::downgrade(&directory);
        let thread = std::thread::Builder::new().name("credentials".into());
        thread.spawn(move || check_peers_until_dropped(&weak_directory)).map_err(|error| {
            Error::invalid(format!("cannot start the thread that checks credentials: {error}"))
        })?;
        Ok(Self(Some(directory)))
    }

    /// Returns the directory of the credentials, or `None` for plaintext.
    pub fn directory(&self) -> Option<&Path> {
        self.0.as_ref().map(|directory| &*directory.path)
    }

    /// Returns this process's own identity.
    pub fn get_principal(&self) -> Principal {
        self.get_credentials().map_or_else(Principal::local, |it| it.principal.clone())
    }

    /// Returns a token that is cancelled when this process's name or role changes. From then on it
    /// sends nothing on the connections that it opened before.
    pub fn watch_principal(&self) -> CancellationToken {
        self.get_credentials()
            .map_or_else(CancellationToken::new, |it| it.principal_change.child_token())
    }

    /// Returns the time until a certificate of the chain or its authority expires, or `None` for plaintext.
    pub fn get_remaining_validity(&self) -> Option<Duration> {
        Some(self.get_credentials()?.expiry.duration_since(SystemTime::now()).unwrap_or_default())
    }

    /// Returns the configuration for accepting one connection, or `None` for plaintext.
    pub fn get_server_config(&self) -> Option<Arc<ServerConfig>> {
        self.get_credentials().map(|credentials| credentials.server.clone())
    }

    /// Returns the configuration for opening one connection, or `None` for plaintext.
    pub fn get_client_config(&self) -> Option<Arc<ClientConfig>> {
        self.get_credentials().map(|credentials| credentials.client.clone())
    }

    /// Listens on `address`. Refuses an address beyond loopback without TLS.
    pub async fn listen(&self, address: &str) -> Result<TcpListener> {
        let fail = |error| Error::invalid(format!("cannot listen on {address}: {error}"));
        let mut candidates = tokio::net::lookup_host(address).await.map_err(fail)?;
        let resolved =
            candidates.next().ok_or_else(|| fail(std::io::ErrorKind::NotFound.into()))?;
        if self.0.is_none() && !resolved.ip().is_loopback() {
            return Err(Error::invalid(format!(
                "refusing to listen on {address} without TLS, because it is not a loopback \
                 address: create credentials with `jovial cert` and pass --tls-dir"
            )));
        }
        bind_listener(resolved).map_err(fail)
    }

    pub(crate) fn get_credentials(&self) -> Option<Arc<Credentials>> {
        self.0.as_deref().map(|directory| directory.reload_credentials(false))
    }

    /// `credentials` are those that verified the other side of `stream` in its handshake.
    pub(crate) fn monitor_peer<T>(
        &self,
        stream: TlsStream<T>,
        kind: PeerKind,
        credentials: &Arc<Credentials>,
    ) -> MonitoredStream<T> {
        let directory = self.0.as_ref().expect("TLS has a credential directory");
        directory.peers.register_stream(stream, kind, credentials, self.clone())
    }
}

impl CredentialDirectory {
    fn reload_credentials(&self, is_retry: bool) -> Arc<Credentials> {
        let mut loaded = self.loaded.lock();
        loaded.reload(&self.path, is_retry);
        loaded.credentials.clone()
    }
}

fn check_peers_until_dropped(directory: &Weak<CredentialDirectory>) {
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        let Some(directory) = directory.upgrade() else { return };
        directory.peers.check_peers(&directory.reload_credentials(true));
    }
}

impl fmt::Debug for Security {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Security").field("directory", &self.directory()).finish()
    }
}

/// Binds with a backlog that takes a whole fleet's reconnect.
fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = match address {
        SocketAddr::V4(_) => tokio::net::TcpSocket::new_v4()?,
        SocketAddr::V6(_) => tokio::net::TcpSocket::new_v6()?,
    };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(4096)
}
