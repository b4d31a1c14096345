//! The outcomes of attempts, which make retries exactly-once.
//!
//! An outcome is kept until the client's watermark passes it or the lease is released. A forgotten
//! outcome is reported as `Forgotten`, never as a refusal, because the attempt may have succeeded.

use std::collections::BTreeMap;

use jovial_proto::data::{Attempt, Outcome};
use jovial_proto::{Refusal, Rejection};
use jovial_types::{LeaseId, Timestamp};
use serde::{Deserialize, Serialize};

use super::TransactionId;

pub type AttemptResult = Result<Outcome, Rejection>;

#[derive(Debug, Serialize, Deserialize)]
struct LeaseAttempts {
    watermark: u64,
    /// The table's `released_expiry` when this record was created. An earlier record of the same
    /// lease may have been released if a certificate expires at or below it.
    released_expiry: Timestamp,
    outcomes: BTreeMap<u64, AttemptResult>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AttemptTable {
    leases: BTreeMap<LeaseId, LeaseAttempts>,
    /// At or above the final expiry of every lease whose record was released.
    released_expiry: Timestamp,
}

impl AttemptTable {
    fn get_or_create(&mut self, lease: LeaseId) -> &mut LeaseAttempts {
        let released_expiry = self.released_expiry;
        self.leases.entry(lease).or_insert(LeaseAttempts {
            watermark: 0,
            released_expiry,
            outcomes: BTreeMap::new(),
        })
    }

    /// Returns the result that `id` already has. `expiry` is that of its certificate.
    pub fn find_result(&mut self, id: TransactionId, expiry: Timestamp) -> Option<AttemptResult> {
        let attempts = self.get_or_create(id.lease);
        if id.sequence < attempts.watermark {
            return Some(Err(Rejection::Forgotten));
        }
        if expiry <= attempts.released_expiry {
            // Recorded, because the lease may be live and resend with a newer certificate.
            return Some(
                attempts.outcomes.entry(id.sequence).or_insert(Err(Rejection::Forgotten)).clone(),
            );
        }
        attempts.outcomes.get(&id.sequence).cloned()
    }

    /// Forgets the outcomes below the attempt's watermark, and returns its result if it has one.
    pub fn begin_attempt(&mut self, attempt: &Attempt) -> Option<AttemptResult> {
        let attempts = self.get_or_create(attempt.certificate.lease);
        attempts.watermark = attempts.watermark.max(attempt.watermark);
        while let Some(oldest) = attempts.outcomes.first_entry()
            && *oldest.key() < attempts.watermark
        {
            drop(oldest.remove());
        }
        let id = TransactionId { lease: attempt.certificate.lease, sequence: attempt.sequence };
        self.find_result(id, attempt.certificate.expiry)
    }

    /// Records and returns the result of `id`, unless the client can no longer ask for it.
    pub fn record_result(
        &mut self,
        id: TransactionId,
        result: Result<Outcome, Refusal>,
    ) -> AttemptResult {
        let result = result.map_err(Rejection::Refused);
        if let Some(attempts) = self.leases.get_mut(&id.lease)
            && id.sequence >= attempts.watermark
        {
            attempts.outcomes.insert(id.sequence, result.clone());
        }
        result
    }

    pub fn release_lease(&mut self, lease: LeaseId, expiry: Timestamp) {
        self.leases.remove(&lease);
        self.released_expiry = self.released_expiry.max(expiry);
    }

    pub fn iter_owners(&self) -> impl Iterator<Item = LeaseId> {
        self.leases.keys().copied()
    }
}
