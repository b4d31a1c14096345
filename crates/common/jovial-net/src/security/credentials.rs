//! The files of a credential, and the TLS configurations that are built from them.

use std::cmp::Reverse;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use jovial_types::{Error, Result};
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{
    CertificateDer, CertificateRevocationListDer, PrivateKeyDer, ServerName, UnixTime,
};
use rustls::server::danger::ClientCertVerifier;
use rustls::{CertificateError, ClientConfig, NamedGroup, RootCertStore, ServerConfig};
use tokio_util::sync::CancellationToken;
use x509_parser::prelude::{CertificateRevocationList, FromDer, X509Certificate};

use super::verifier::ChainVerifier;
use crate::principal::read_principal;
use crate::{Principal, Security};

#[derive(Clone, PartialEq, Eq)]
pub(super) struct CredentialFiles {
    pub trust: TrustFiles,
    pub identity: IdentityFiles,
}

/// The files that decide whom the process accepts.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct TrustFiles {
    authorities: Vec<u8>,
    revocations: Option<Vec<u8>>,
}

/// The files with which the process authenticates itself.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct IdentityFiles {
    certificate: Vec<u8>,
    key: Vec<u8>,
}

pub(crate) struct Credentials {
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub principal: Principal,
    /// Cancelled when credentials of another principal replace these, or their successors.
    pub principal_change: CancellationToken,
    pub chain: Vec<CertificateDer<'static>>,
    pub expiry: SystemTime,
    pub(super) verifier: Arc<ChainVerifier>,
}

/// The other side's part in a TLS handshake.
pub(crate) enum PeerKind {
    Client,
    Server(ServerName<'static>),
}

impl Credentials {
    /// Checks `chain` as a handshake at the current time would.
    pub fn verify_peer(
        &self,
        kind: &PeerKind,
        chain: &[CertificateDer<'_>],
    ) -> Result<(), rustls::Error> {
        let (certificate, intermediates) =
            chain.split_first().ok_or(rustls::Error::NoCertificatesPresented)?;
        let now = UnixTime::now();
        match kind {
            PeerKind::Client => {
                self.verifier.verify_client_cert(certificate, intermediates, now).map(drop)
            }
            PeerKind::Server(name) => self
                .verifier
                .verify_server_cert(certificate, intermediates, name, &[], now)
                .map(drop),
        }
    }
}

pub(super) fn get_expiry(certificate: &CertificateDer<'_>) -> SystemTime {
    X509Certificate::from_der(certificate).map_or(SystemTime::UNIX_EPOCH, |(_, parsed)| {
        parsed.validity().not_after.to_datetime().into()
    })
}

fn describe_file_error(directory: &Path, name: &str, error: &dyn Display) -> Error {
    Error::invalid(format!("cannot use {}: {error}", directory.join(name).display()))
}

fn read_file(directory: &Path, name: &str) -> Result<Vec<u8>> {
    read_pem_file(&directory.join(name))
        .map_err(|error| describe_file_error(directory, name, &error))
}

/// The parser skips a section that does not begin a line, as after a byte-order mark, or where it
/// was appended to a file without a final newline.
fn read_pem_file(path: &Path) -> std::io::Result<Vec<u8>> {
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', "");
    Ok(text.replace("----------BEGIN ", "-----\n-----BEGIN ").into())
}

/// Returns when the authority that issued `chain` expires. Another one in the bundle, such as its
/// successor, does not keep the chain valid.
fn find_issuer_expiry(
    chain: &[CertificateDer<'_>],
    authorities: &[CertificateDer<'_>],
) -> Option<SystemTime> {
    let is_issuer = |authority: &&CertificateDer<'_>| {
        chain.iter().any(|certificate| {
            match (X509Certificate::from_der(certificate), X509Certificate::from_der(authority)) {
                (Ok((_, certificate)), Ok((_, authority))) => {
                    certificate.issuer() == authority.subject()
                }
                _ => false,
            }
        })
    };
    let issuer_expiry = authorities.iter().filter(is_issuer).map(get_expiry).max();
    issuer_expiry.or_else(|| authorities.iter().map(get_expiry).max())
}

impl TrustFiles {
    pub fn read(directory: &Path) -> Result<Self> {
        let revocations = match read_pem_file(&directory.join(Security::REVOCATION_FILE)) {
            Ok(contents) => Some(contents),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
            Err(error) => {
                return Err(describe_file_error(directory, Security::REVOCATION_FILE, &error));
            }
        };
        Ok(Self { revocations, authorities: read_file(directory, Security::AUTHORITY_FILE)? })
    }
}

impl IdentityFiles {
    pub fn read(directory: &Path) -> Result<Self> {
        Ok(Self {
            certificate: read_file(directory, Security::CERTIFICATE_FILE)?,
            key: read_file(directory, Security::KEY_FILE)?,
        })
    }

    /// Leaves out the current time, which `error` can have, so that a repeat is not logged again.
    pub fn describe_refusal(directory: &Path, error: &rustls::Error) -> Error {
        let cause: &dyn Display = match error {
            rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. }) => {
                &"it has expired"
            }
            rustls::Error::InvalidCertificate(CertificateError::NotValidYetContext { .. }) => {
                &"it is not valid yet"
            }
            error => error,
        };
        describe_file_error(directory, Security::CERTIFICATE_FILE, cause)
    }
}

impl CredentialFiles {
    pub fn parse(&self, directory: &Path) -> Result<Credentials> {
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
        let authorities = parse_certificates(Security::AUTHORITY_FILE, &self.trust.authorities)?;
        for authority in &authorities {
            roots.add(authority.clone()).map_err(|error| fail(Security::AUTHORITY_FILE, &error))?;
        }
        let chain = parse_certificates(Security::CERTIFICATE_FILE, &self.identity.certificate)?;
        let principal = read_principal(&chain[0])
            .map_err(|error| fail(Security::CERTIFICATE_FILE, &error.message))?;
        let expiry =
            chain.iter().map(get_expiry).chain(find_issuer_expiry(&chain, &authorities)).min();
        let expiry = expiry.expect("the chain has a certificate");
        let revocations =
            self.parse_revocations().map_err(|error| fail(Security::REVOCATION_FILE, &error))?;
        let key = PrivateKeyDer::from_pem_slice(&self.identity.key)
            .map_err(|error| fail(Security::KEY_FILE, &error))?;

        let provider = create_provider();
        let expiries = Vec::from_iter(authorities.iter().map(get_expiry));
        let verifier = ChainVerifier::new(&roots, &expiries, &revocations, &provider)
            .map(Arc::new)
            .map_err(|error| fail(Security::REVOCATION_FILE, &error))?;
        // A list with a bad signature would fail every handshake.
        if let Err(error @ rustls::Error::InvalidCertRevocationList(_)) =
            verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())
        {
            return Err(fail(Security::REVOCATION_FILE, &error));
        }
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| {
                builder
                    .with_client_cert_verifier(verifier.clone())
                    .with_single_cert(chain.clone(), key.clone_key())
            })
            .map_err(|error| fail(Security::KEY_FILE, &error))?;
        // A resumed session would skip the check of the certificate's expiry.
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| {
                builder
                    .dangerous()
                    .with_custom_certificate_verifier(verifier.clone())
                    .with_client_auth_cert(chain.clone(), key)
            })
            .map_err(|error| fail(Security::KEY_FILE, &error))?;
        let (client, server) = (Arc::new(client), Arc::new(server));
        let principal_change = CancellationToken::new();
        Ok(Credentials { client, server, principal, principal_change, chain, expiry, verifier })
    }

    fn parse_revocations(&self) -> Result<Vec<CertificateRevocationListDer<'static>>, String> {
        let Some(pem) = &self.trust.revocations else { return Ok(Vec::new()) };
        let lists =
            CertificateRevocationListDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
        let mut lists = lists.map_err(|error| error.to_string())?;
        if lists.is_empty() {
            return Err("it has no PEM revocation list".into());
        }
        if pem.contains(&0) {
            return Err("a part of it is not PEM text, but perhaps DER or UTF-16".into());
        }
        let list_count = String::from_utf8_lossy(pem).matches("-----BEGIN X509 CRL-----").count();
        if list_count != lists.len() {
            return Err(format!(
                "each list must begin a line: list_count={list_count}, parsed_count={}",
                lists.len()
            ));
        }
        // Only an authority's first list is consulted, and a newer one may have been appended.
        lists.sort_by_cached_key(|list| {
            let parsed = CertificateRevocationList::from_der(list).ok();
            Reverse(parsed.map(|(_, list)| (list.crl_number().cloned(), list.last_update())))
        });
        Ok(lists)
    }
}

fn create_provider() -> Arc<CryptoProvider> {
    // The provider with post-quantum algorithms is a much larger C build.
    #[allow(deprecated)]
    let mut provider = rustls::crypto::ring::default_provider();
    // A server prefers P-384 in any order of the groups. It takes most of a handshake's CPU time, and
    // another round trip if the client's key share is for X25519. TLS 1.3 requires support for P-256.
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    Arc::new(provider)
}

#[cfg(test)]
mod tests {
    use rustls::{ClientConnection, Connection, HandshakeKind, ServerConnection};

    use super::*;

    #[test]
    fn exchange_x25519_keys_without_hello_retry() {
        let identity = rcgen::generate_simple_self_signed(["node".to_owned()]).unwrap();
        let key = PrivateKeyDer::try_from(identity.signing_key.serialize_der()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(identity.cert.der().clone()).unwrap();
        let server = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .and_then(|it| {
                it.with_no_client_auth().with_single_cert(vec![identity.cert.into()], key)
            });
        let client = ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .map(|it| it.with_root_certificates(roots).with_no_client_auth());
        let client = ClientConnection::new(Arc::new(client.unwrap()), "node".try_into().unwrap());
        let server = ServerConnection::new(Arc::new(server.unwrap()));
        let mut ends: [Connection; 2] = [client.unwrap().into(), server.unwrap().into()];
        while ends.iter().any(|end| end.is_handshaking()) {
            let mut bytes = Vec::new();
            ends[0].write_tls(&mut bytes).unwrap();
            ends[1].read_tls(&mut bytes.as_slice()).unwrap();
            ends[1].process_new_packets().unwrap();
            ends.reverse();
        }
        assert_eq!(ends[0].negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(ends[0].handshake_kind(), Some(HandshakeKind::Full));
    }
}
