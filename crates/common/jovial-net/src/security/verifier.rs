//! Verifies chains against the authorities that have not expired. rustls ignores a root's validity.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{VerifierBuilderError, WebPkiClientVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};

#[derive(Debug)]
pub(super) struct ChainVerifier {
    /// One for each expiry of an authority, in order. The first has all authorities.
    periods: Vec<Period>,
}

/// The verifiers of the authorities that are valid at `expiry`.
#[derive(Debug)]
struct Period {
    expiry: SystemTime,
    client: Arc<dyn ClientCertVerifier>,
    server: Arc<WebPkiServerVerifier>,
}

impl ChainVerifier {
    /// `expiries` has the expiry of each of `roots`, which must not be empty.
    pub fn new(
        roots: &RootCertStore,
        expiries: &[SystemTime],
        revocations: &[CertificateRevocationListDer<'static>],
        provider: &Arc<CryptoProvider>,
    ) -> Result<Self, VerifierBuilderError> {
        let build_period = |&expiry| {
            let valid = roots.roots.iter().zip(expiries).filter(|(_, other)| **other >= expiry);
            let roots = Arc::new(RootCertStore::from_iter(valid.map(|(root, _)| root.clone())));
            // An authority without a list has revoked nothing.
            let client =
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
                    .with_crls(revocations.to_vec())
                    .allow_unknown_revocation_status()
                    .build()?;
            let server = WebPkiServerVerifier::builder_with_provider(roots, provider.clone())
                .with_crls(revocations.to_vec())
                .allow_unknown_revocation_status()
                .build()?;
            Ok(Period { expiry, client, server })
        };
        let periods = BTreeSet::from_iter(expiries).into_iter().map(build_period);
        Ok(Self { periods: periods.collect::<Result<_, VerifierBuilderError>>()? })
    }

    pub fn iter_expiries(&self) -> impl Iterator<Item = SystemTime> {
        self.periods.iter().map(|period| period.expiry)
    }

    /// Runs `verify` with the authorities of `now`. A chain that only needs an earlier one has expired.
    fn verify_at<T>(
        &self,
        now: UnixTime,
        verify: impl Fn(&Period) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now.as_secs());
        match self.periods.iter().find(|period| now <= period.expiry).map(&verify) {
            Some(Ok(verified)) => Ok(verified),
            _ => verify(&self.periods[0]).and(Err(CertificateError::Expired.into())),
        }
    }
}

impl ClientCertVerifier for ChainVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.periods[0].client.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_at(now, |it| it.client.verify_client_cert(certificate, intermediates, now))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.periods[0].client.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.periods[0].client.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.periods[0].client.supported_verify_schemes()
    }
}

impl ServerCertVerifier for ChainVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_at(now, |period| {
            period.server.verify_server_cert(certificate, intermediates, name, ocsp_response, now)
        })
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.periods[0].server.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.periods[0].server.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.periods[0].server.supported_verify_schemes()
    }
}
