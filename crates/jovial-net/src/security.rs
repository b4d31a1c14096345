//! Plaintext on loopback, or mutual TLS with credentials that reload when their files change.

use std::fmt::{self, Display};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use jovial_types::{Error, Result};
use parking_lot::Mutex;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio::net::TcpListener;
use x509_parser::prelude::{FromDer, X509Certificate};

use crate::Principal;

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
    /// The contents last read, valid or not, and the last valid credentials.
    loaded: Mutex<(CredentialFiles, Credentials)>,
}

#[derive(PartialEq, Eq)]
struct CredentialFiles {
    authorities: Vec<u8>,
    certificate: Vec<u8>,
    key: Vec<u8>,
}

#[derive(Clone)]
struct Credentials {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    principal: Principal,
    expiry: SystemTime,
}

impl Security {
    /// The CA bundle's file name.
    pub const AUTHORITY_FILE: &str = "ca.crt";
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

    /// Returns mutual TLS with the PEM files `ca.crt`, `tls.crt` and `tls.key` in `path`. Each new
    /// connection uses their current contents, or the last valid ones.
    pub fn from_directory(path: &Path) -> Result<Self> {
        let files = CredentialFiles::read(path)?;
        let credentials = files.parse(path)?;
        let loaded = Mutex::new((files, credentials));
        Ok(Self(Some(Arc::new(CredentialDirectory { path: path.into(), loaded }))))
    }

    /// Returns the directory of the credentials, or `None` for plaintext.
    pub fn directory(&self) -> Option<&Path> {
        self.0.as_ref().map(|directory| &*directory.path)
    }

    /// Returns this process's own identity.
    pub fn get_principal(&self) -> Principal {
        self.get_credentials().map_or_else(Principal::local, |credentials| credentials.principal)
    }

    /// Returns the time until the certificate or all the authorities expire, or `None` for plaintext.
    pub fn get_remaining_validity(&self) -> Option<Duration> {
        Some(self.get_credentials()?.expiry.duration_since(SystemTime::now()).unwrap_or_default())
    }

    /// Returns the configuration for accepting one connection, or `None` for plaintext.
    pub fn get_server_config(&self) -> Option<Arc<ServerConfig>> {
        self.get_credentials().map(|credentials| credentials.server)
    }

    /// Returns the configuration for opening one connection, or `None` for plaintext.
    pub fn get_client_config(&self) -> Option<Arc<ClientConfig>> {
        self.get_credentials().map(|credentials| credentials.client)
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

    fn get_credentials(&self) -> Option<Credentials> {
        let directory = self.0.as_ref()?;
        let mut loaded = directory.loaded.lock();
        // A file that is missing during a rotation leaves the last valid credentials in use.
        if let Ok(files) = CredentialFiles::read(&directory.path)
            && files != loaded.0
        {
            match files.parse(&directory.path) {
                Ok(credentials) => {
                    tracing::info!(directory = %directory.path.display(), "reloaded credentials");
                    loaded.1 = credentials;
                }
                Err(error) => tracing::warn!(%error, "keeping the previous credentials"),
            }
            loaded.0 = files;
        }
        Some(loaded.1.clone())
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

fn get_expiry(certificate: &CertificateDer<'_>) -> SystemTime {
    X509Certificate::from_der(certificate).map_or(SystemTime::UNIX_EPOCH, |(_, parsed)| {
        parsed.validity().not_after.to_datetime().into()
    })
}

fn describe_file_error(directory: &Path, name: &str, error: &dyn Display) -> Error {
    Error::invalid(format!("cannot use {}: {error}", directory.join(name).display()))
}

impl CredentialFiles {
    fn read(directory: &Path) -> Result<Self> {
        let read = |name| {
            std::fs::read(directory.join(name))
                .map_err(|error| describe_file_error(directory, name, &error))
        };
        Ok(Self {
            authorities: read(Security::AUTHORITY_FILE)?,
            certificate: read(Security::CERTIFICATE_FILE)?,
            key: read(Security::KEY_FILE)?,
        })
    }

    fn parse(&self, directory: &Path) -> Result<Credentials> {
        let fail = |name, error: &dyn Display| describe_file_error(directory, name, error);
        let parse_certificates = |name, pem: &[u8]| match CertificateDer::pem_slice_iter(pem)
            .collect::<Result<Vec<_>, _>>()
        {
            Ok(certificates) if certificates.is_empty() => {
                Err(fail(name, &"it has no PEM certificate"))
            }
            result => result.map_err(|error| fail(name, &error)),
        };
        let mut roots = RootCertStore::empty();
        let authorities = parse_certificates(Security::AUTHORITY_FILE, &self.authorities)?;
        let authority_expiry = authorities.iter().map(get_expiry).max();
        for authority in authorities {
            roots.add(authority).map_err(|error| fail(Security::AUTHORITY_FILE, &error))?;
        }
        let roots = Arc::new(roots);
        let chain = parse_certificates(Security::CERTIFICATE_FILE, &self.certificate)?;
        let principal = crate::principal::read_principal(&chain[0])
            .map_err(|error| fail(Security::CERTIFICATE_FILE, &error.message))?;
        let expiry = authority_expiry.into_iter().fold(get_expiry(&chain[0]), SystemTime::min);
        let key = PrivateKeyDer::from_pem_slice(&self.key)
            .map_err(|error| fail(Security::KEY_FILE, &error))?;

        // The provider with post-quantum algorithms is a much larger C build.
        #[allow(deprecated)]
        let mut provider = rustls::crypto::ring::default_provider();
        // Its first choice is P-384, which takes most of a handshake's CPU time.
        provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
        let provider = Arc::new(provider);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(|error| fail(Security::AUTHORITY_FILE, &error))?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| {
                builder
                    .with_client_cert_verifier(verifier)
                    .with_single_cert(chain.clone(), key.clone_key())
            })
            .map_err(|error| fail(Security::KEY_FILE, &error))?;
        // A resumed session would skip the check of the certificate's expiry.
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| {
                builder.with_root_certificates(roots).with_client_auth_cert(chain, key)
            })
            .map_err(|error| fail(Security::KEY_FILE, &error))?;
        Ok(Credentials { client: Arc::new(client), server: Arc::new(server), principal, expiry })
    }
}
