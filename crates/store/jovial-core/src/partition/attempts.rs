//! The outcomes of attempts, which make retries exactly-once.
//!
//! An outcome is kept until the client's watermark passes it or the lease is released. A forgotten
//! outcome is reported as `Forgotten`, never as a refusal, because the attempt may have succeeded.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use jovial_proto::data::{Attempt, Outcome};
use jovial_proto::{Refusal, Rejection};
use jovial_types::{ErrorKind, LeaseId, Timestamp};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};

use super::{Partition, TransactionId, refuse};

/// The unused capacity that a lease's outcomes keep after a backlog.
const MIN_SPARE_OUTCOME_COUNT: usize = 64;
/// A search tries these first, since they are in the CPU's cache.
const NEWEST_OUTCOME_COUNT: usize = 16;

/// The digest of a cancellation, which applies to every request with its sequence number.
const ANY_DIGEST: u64 = u64::MAX;

pub type AttemptResult = Result<Outcome, Rejection>;

/// The result of an attempt whose sequence number belongs to another.
pub fn refuse_reused_sequence(id: TransactionId) -> AttemptResult {
    let message = format!(
        "the sequence number belongs to another request: lease={}, sequence={}",
        id.lease, id.sequence
    );
    Err(Rejection::Refused(refuse(ErrorKind::Invalid, message)))
}

#[derive(Debug, Serialize, Deserialize)]
struct RecordedResult {
    sequence: u64,
    result: AttemptResult,
    digest: u64,
}

impl RecordedResult {
    fn new(id: TransactionId, result: AttemptResult) -> Self {
        Self { sequence: id.sequence, result, digest: id.digest }
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct LeaseAttempts {
    watermark: u64,
    /// The table's `released_expiry` when this record was created. An earlier record of the same
    /// lease may have been released if a lease token expires at or below it.
    released_expiry: Timestamp,
    /// In order of sequence number. Attempts arrive and are forgotten in nearly that order.
    outcomes: VecDeque<RecordedResult>,
}

impl LeaseAttempts {
    /// Returns the index of the outcome of `sequence`, or else the index at which it belongs.
    fn search(&self, sequence: u64) -> Result<usize, usize> {
        for (index, recorded) in self.outcomes.iter().enumerate().rev().take(NEWEST_OUTCOME_COUNT) {
            match recorded.sequence.cmp(&sequence) {
                Ordering::Less => return Err(index + 1),
                Ordering::Equal => return Ok(index),
                Ordering::Greater => {}
            }
        }
        self.outcomes.binary_search_by_key(&sequence, |recorded| recorded.sequence)
    }

    fn raise_watermark(&mut self, watermark: u64) {
        self.watermark = self.watermark.max(watermark);
        while self.outcomes.pop_front_if(|oldest| oldest.sequence < self.watermark).is_some() {}
        if self.outcomes.capacity() > 4 * self.outcomes.len() + MIN_SPARE_OUTCOME_COUNT {
            self.outcomes.shrink_to(2 * self.outcomes.len());
        }
    }

    fn find_result(&mut self, id: TransactionId, expiry: Timestamp) -> Option<AttemptResult> {
        if id.sequence < self.watermark {
            return Some(Err(Rejection::Forgotten));
        }
        match self.search(id.sequence) {
            Ok(index) if ![id.digest, ANY_DIGEST].contains(&self.outcomes[index].digest) => {
                Some(refuse_reused_sequence(id))
            }
            Ok(index) => Some(self.outcomes[index].result.clone()),
            Err(index) if expiry <= self.released_expiry => {
                // Recorded, because the lease may be live and resend with a newer lease token.
                self.outcomes.insert(index, RecordedResult::new(id, Err(Rejection::Forgotten)));
                Some(Err(Rejection::Forgotten))
            }
            Err(_) => None,
        }
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AttemptTable {
    #[serde(serialize_with = "serialize_in_order")]
    leases: FxHashMap<LeaseId, LeaseAttempts>,
    /// At or above the final expiry of every lease whose record was released.
    released_expiry: Timestamp,
}

/// Replicas with equal states must have equal checkpoints.
fn serialize_in_order<S: Serializer>(
    leases: &FxHashMap<LeaseId, LeaseAttempts>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    BTreeMap::from_iter(leases).serialize(serializer)
}

impl AttemptTable {
    fn get_or_create(&mut self, lease: LeaseId) -> &mut LeaseAttempts {
        let released_expiry = self.released_expiry;
        self.leases.entry(lease).or_insert(LeaseAttempts {
            watermark: 0,
            released_expiry,
            outcomes: VecDeque::new(),
        })
    }

    pub fn prefetch_lease(&self, lease: LeaseId) {
        let newest = self.leases.get(&lease).and_then(|attempts| attempts.outcomes.back());
        std::hint::black_box(newest.map(|recorded| recorded.sequence));
    }

    /// Returns the result that `id` already has. `expiry` is that of its lease token.
    pub fn find_result(&mut self, id: TransactionId, expiry: Timestamp) -> Option<AttemptResult> {
        self.get_or_create(id.lease).find_result(id, expiry)
    }

    /// Returns whether `id` is a transaction that has committed, and whose outcome is still kept.
    pub fn has_committed(&self, id: TransactionId) -> bool {
        self.leases.get(&id.lease).is_some_and(|attempts| {
            let outcome =
                attempts.search(id.sequence).map(|index| &attempts.outcomes[index].result);
            matches!(outcome, Ok(Ok(Outcome::Committed(_))))
        })
    }

    /// Forgets the outcomes of `lease` below `watermark`.
    pub fn raise_watermark(&mut self, lease: LeaseId, watermark: u64) {
        self.get_or_create(lease).raise_watermark(watermark);
    }

    pub fn list_watermarks(&self) -> Vec<(LeaseId, u64)> {
        let mut watermarks = Vec::from_iter(self.leases.iter().map(|(id, it)| (*id, it.watermark)));
        watermarks.sort_unstable();
        watermarks
    }

    /// Returns the number of outcomes that its lease keeps once `attempt` has raised the watermark.
    pub fn count_outcomes(&self, attempt: &Attempt) -> usize {
        self.leases.get(&attempt.lease_token.lease).map_or(0, |attempts| {
            let outcomes = &attempts.outcomes;
            outcomes.len() - outcomes.partition_point(|it| it.sequence < attempt.watermark)
        })
    }

    /// Forgets the outcomes below the attempt's watermark, and returns its result if it has one.
    pub fn begin_attempt(&mut self, id: TransactionId, attempt: &Attempt) -> Option<AttemptResult> {
        let attempts = self.get_or_create(attempt.lease_token.lease);
        attempts.raise_watermark(attempt.watermark);
        attempts.find_result(id, attempt.lease_token.expiry)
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
            let recorded = RecordedResult::new(id, result.clone());
            match attempts.search(id.sequence) {
                Ok(index) => attempts.outcomes[index] = recorded,
                Err(index) => attempts.outcomes.insert(index, recorded),
            }
        }
        result
    }

    /// Forgets the outcomes that name a metadata version or a generation. After a forced recovery,
    /// one may come from an uncommitted entry, whose number a lost entry has used too.
    pub fn forget_numbered_outcomes(&mut self) {
        for recorded in self.leases.values_mut().flat_map(|attempts| &mut attempts.outcomes) {
            if matches!(recorded.result, Ok(Outcome::MetadataVersion(_) | Outcome::Writers(_))) {
                recorded.result = Err(Rejection::Forgotten);
            }
        }
    }

    pub fn release_lease(&mut self, lease: LeaseId, expiry: Timestamp) {
        self.leases.remove(&lease);
        self.released_expiry = self.released_expiry.max(expiry);
    }

    /// Iterates in no particular order.
    pub fn iter_owners(&self) -> impl Iterator<Item = LeaseId> {
        self.leases.keys().copied()
    }
}

impl Partition {
    /// Returns whether `id` has a vote or a result, possibly forgotten, so that a resend writes nothing.
    pub fn has_result(&self, id: TransactionId) -> bool {
        self.has_outcome(id.lease, id.sequence) || self.undecided().contains_key(&id)
    }

    /// Returns whether the attempt `sequence` of `lease` has a result, possibly forgotten.
    pub fn has_outcome(&self, lease: LeaseId, sequence: u64) -> bool {
        let attempts = self.attempts.leases.get(&lease);
        attempts.is_some_and(|it| sequence < it.watermark || it.search(sequence).is_ok())
    }

    /// Applies the `CancelAttempt` `id`. For a transaction, a cancellation is a vote against it.
    pub(super) fn cancel_attempt(
        &mut self,
        id: TransactionId,
        sequence: u64,
    ) -> Result<Outcome, Refusal> {
        if sequence >= id.sequence {
            let message = format!(
                "only an earlier attempt can be cancelled: sequence={sequence}, own_sequence={}",
                id.sequence
            );
            return Err(refuse(ErrorKind::Invalid, message));
        }
        let target = TransactionId { sequence, digest: ANY_DIGEST, ..id };
        let is_undecided = self.undecided().range(target.get_sequence_range()).next().is_some();
        let attempts = self.attempts.get_or_create(id.lease);
        let recorded = attempts.search(sequence).ok().map(|index| &attempts.outcomes[index].result);
        match recorded {
            Some(Ok(outcome)) => Ok(outcome.clone()),
            Some(Err(Rejection::Refused(_))) if !is_undecided => Ok(Outcome::Cancelled),
            None if !is_undecided && sequence >= attempts.watermark => {
                let _ = self.attempts.record_result(target, Err(Refusal::Aborted));
                Ok(Outcome::Cancelled)
            }
            _ => {
                let message = format!("the attempt is undecided or forgotten: sequence={sequence}");
                Err(refuse(ErrorKind::Unavailable, message))
            }
        }
    }
}
