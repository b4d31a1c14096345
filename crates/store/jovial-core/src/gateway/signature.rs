//! Signatures of lease tokens.
//!
//! A signature covers the lease, the expiry and the owner's principal, so a client can neither
//! extend a lease nor use a lease token that was issued to another credential.

use std::collections::VecDeque;

use jovial_proto::LeaseToken;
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

    /// Signs every lease token in `response`.
    pub fn sign_response(&self, response: &mut ControlResponse, principal: &str) {
        let sign = |lease_token: &mut LeaseToken| {
            lease_token.signature = self.compute_signature(lease_token, principal);
        };
        match response {
            ControlResponse::Lease(grant) => {
                sign(&mut grant.lease_token);
                grant
                    .leaderships
                    .iter_mut()
                    .for_each(|leadership| sign(&mut leadership.lease_token));
            }
            ControlResponse::Campaign(CampaignState::Elected(leadership)) => {
                sign(&mut leadership.lease_token);
            }
            _ => {}
        }
    }

    pub(super) fn compute_signature(&self, lease_token: &LeaseToken, principal: &str) -> [u8; 16] {
        let mut context = hmac::Context::with_key(&self.0);
        context.update(&lease_token.lease.0.to_le_bytes());
        context.update(&lease_token.expiry.0.to_le_bytes());
        context.update(principal.as_bytes());
        *context.sign().as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}

/// The lease tokens that one connection presented last, so that each is verified once.
#[derive(Default)]
pub struct VerifiedTokens(VecDeque<LeaseToken>);

impl VerifiedTokens {
    /// Returns whether `lease_token` was issued to `principal`, which is the same in every call.
    pub fn verify(&mut self, signer: &Signer, lease_token: &LeaseToken, principal: &str) -> bool {
        if self.0.contains(lease_token) {
            return true;
        }
        let is_valid =
            signer.compute_signature(lease_token, principal).ct_eq(&lease_token.signature).into();
        if is_valid {
            self.0.truncate(MAX_CACHED_CERTIFICATES - 1);
            self.0.push_front(*lease_token);
        }
        is_valid
    }
}
