//! Signatures of lease certificates.
//!
//! A signature covers the lease, the expiry and the owner's principal, so a client can neither
//! extend a lease nor use a certificate that was issued to another credential.

use std::collections::VecDeque;

use jovial_proto::Certificate;
use jovial_proto::control::{CampaignState, ClusterSecret, ControlResponse};
use ring::hmac;
use subtle::ConstantTimeEq;

/// A process uses its own lease and a few child leases.
const MAX_CACHED_CERTIFICATES: usize = 8;

pub struct Signer(hmac::Key);

impl Signer {
    pub fn new(secret: &ClusterSecret) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, &secret.0))
    }

    /// Signs every certificate in `response`.
    pub fn sign_response(&self, response: &mut ControlResponse, principal: &str) {
        let sign = |certificate: &mut Certificate| {
            certificate.signature = self.compute_signature(certificate, principal);
        };
        match response {
            ControlResponse::Lease(grant) => {
                sign(&mut grant.certificate);
                grant
                    .leaderships
                    .iter_mut()
                    .for_each(|leadership| sign(&mut leadership.certificate));
            }
            ControlResponse::Campaign(CampaignState::Elected(leadership)) => {
                sign(&mut leadership.certificate);
            }
            _ => {}
        }
    }

    fn compute_signature(&self, certificate: &Certificate, principal: &str) -> [u8; 16] {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(&certificate.lease.0.to_le_bytes());
        context.update(&certificate.expiry.0.to_le_bytes());
        context.update(principal.as_bytes());
        *context.sign().as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}

/// The certificates that one connection presented last, so that each is verified once.
#[derive(Default)]
pub struct VerifiedCertificates(VecDeque<Certificate>);

impl VerifiedCertificates {
    /// Returns whether `certificate` was issued to `principal`, which is the same in every call.
    pub fn verify(&mut self, signer: &Signer, certificate: &Certificate, principal: &str) -> bool {
        if self.0.contains(certificate) {
            return true;
        }
        let is_valid =
            signer.compute_signature(certificate, principal).ct_eq(&certificate.signature).into();
        if is_valid {
            self.0.truncate(MAX_CACHED_CERTIFICATES - 1);
            self.0.push_front(*certificate);
        }
        is_valid
    }
}
