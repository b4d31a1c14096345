//! Commits in one round trip between zones although the client's gateway leads the partition.
//!
//! One part of an attempt takes the floor. A leader in another zone has it when the part
//! arrives, but the gateway would need a round trip for it. So the client names a part that
//! another zone leads. If there is none, it adds a *witness*: an empty part for such a partition. The
//! gateway stamps its own part at once, and the transaction commits at the higher proposal.
//!
//! To the store this is an ordinary transaction on several partitions, so a wrong choice only costs time.

use std::borrow::Cow;
use std::time::Duration;

use jovial_proto::data::{Attempt, DataRequest, Outcome, TransactionPart};
use jovial_proto::{MIN_BULK_BYTES, Request};
use jovial_types::limits::MAX_COMMIT_COLLECTIONS;
use jovial_types::{ErrorKind, GroupId, Result, Timestamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Lease;
use crate::lease::OpenAttempt;
use crate::transport::{Call, Failure, extract_response};

/// A commit with a witness that takes this many round trips is slower than one without.
const SLOW_ROUND_TRIP_COUNT: u32 = 3;
/// After a slow or refused attempt, the client adds no witness for this multiple of its duration.
const SUSPENSION_FACTOR: u32 = 8;
const MAX_SUSPENSION: Duration = Duration::from_secs(5);

/// The time until which the client adds no witness. A witness costs the store a second participant,
/// which it should not pay for while it is overloaded.
#[derive(Default)]
pub(crate) struct WitnessSuspension(Mutex<Option<Instant>>);

impl WitnessSuspension {
    fn is_active(&self, now: Instant) -> bool {
        Some(now) < *self.0.lock()
    }

    fn extend(&self, now: Instant, attempt_duration: Duration) {
        let mut ends_at = self.0.lock();
        let duration = (attempt_duration * SUSPENSION_FACTOR).min(MAX_SUSPENSION);
        *ends_at = (*ends_at).max(Some(now + duration));
    }
}

/// Returns whether `parts` are small, and have nothing that a second participant would make slower. A
/// precondition would become a guard, and a lock would pass to its next owner a round trip later.
fn gains_from_witness(parts: &[TransactionPart]) -> bool {
    let is_blind = |part: &TransactionPart| {
        part.preconditions.is_empty() && part.reservation.is_none() && part.staged_writes.is_empty()
    };
    let writes = parts.iter().flat_map(|part| &part.writes);
    parts.len() < MAX_COMMIT_COLLECTIONS
        && parts.iter().all(is_blind)
        && writes.map(|(_, rows)| rows.byte_count()).sum::<usize>() < MIN_BULK_BYTES / 2
}

/// A partition that another zone leads.
pub(super) struct Witness {
    partition: GroupId,
    round_trip: Duration,
}

impl Lease {
    /// Sets the `floor_partition` to one that the gateway does not lead. Returns a witness if `parts` need one.
    pub(super) fn choose_floor_part(&self, parts: &mut [TransactionPart]) -> Option<Witness> {
        let zones = self.client().router().describe_zones()?;
        let mut partitions = parts.iter().map(|part| part.partition);
        if !zones.is_led_locally(partitions.clone().min()?) {
            return None;
        }
        if let distant @ Some(_) = partitions.find(|partition| !zones.is_led_locally(*partition)) {
            parts.iter_mut().for_each(|part| part.floor_partition = distant);
            return None;
        }
        let suspension = &self.client().shared.witness_suspension;
        if suspension.is_active(Instant::now()) || !gains_from_witness(parts) {
            return None;
        }
        let (partition, round_trip) = zones.find_witness(parts[0].partition)?;
        Some(Witness { partition, round_trip })
    }

    /// Makes one attempt to commit `parts` with `witness`. Returns `None` if the attempt has not
    /// committed and never will, and one without a witness may succeed.
    pub(super) async fn commit_with_witness(
        &self,
        call: Call,
        witness: Witness,
        parts: &[TransactionPart],
    ) -> Result<Option<Timestamp>> {
        let (client, lease_token) = (self.client(), self.get_lease_token()?);
        client.check_write_deadline(call.deadline)?;
        let empty = TransactionPart { partition: witness.partition, ..TransactionPart::default() };
        let started_at = client.shared.clock.estimate_present();
        let parts = parts.iter().cloned().chain([empty]);
        let floor_partition = Some(witness.partition);
        let parts =
            parts.map(|part| TransactionPart { started_at, floor_partition, ..part }).collect();
        let placeholder = Attempt { lease_token, sequence: 0, watermark: 0 };
        let mut request = Request::Data(DataRequest::Commit { attempt: placeholder, parts });
        let (attempt, sent_at) = (OpenAttempt::begin(Cow::Borrowed(self)), Instant::now());
        let result = attempt.send_request(call, lease_token, &mut request).await;
        let (now, slow_duration) = (Instant::now(), witness.round_trip * SLOW_ROUND_TRIP_COUNT);
        if now - sent_at >= slow_duration || !matches!(result, Ok(Outcome::Committed(_))) {
            client.shared.witness_suspension.extend(now, slow_duration.max(now - sent_at));
        }
        let may_be_due_to_witness =
            |kind| matches!(kind, ErrorKind::Overloaded | ErrorKind::Unavailable);
        match result {
            Ok(Outcome::Cancelled) | Err(Failure::Refused(_)) => Ok(None),
            Ok(outcome) => {
                extract_response!(outcome, Outcome::Committed(timestamp) => Some(timestamp))
            }
            Err(Failure::Error(error))
                if error.kind == ErrorKind::Denied
                    || may_be_due_to_witness(error.kind) && now < call.deadline =>
            {
                Ok(None)
            }
            Err(Failure::Error(error)) => Err(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::{CollectionId, Row, Rows};

    use super::*;

    #[test]
    fn add_witness_only_to_small_blind_writes() {
        let build_part = |value_bytes| {
            let rows =
                Rows::from_iter([Row { key: b"key", value: &vec![0; value_bytes], diff: 1 }]);
            TransactionPart { writes: vec![(CollectionId(1), rows)], ..TransactionPart::default() }
        };
        assert!(gains_from_witness(&[build_part(100), build_part(100)]));
        assert!(!gains_from_witness(&[build_part(MIN_BULK_BYTES)]));
        assert!(!gains_from_witness(&[TransactionPart { reservation: Some(1), ..build_part(1) }]));
        assert!(!gains_from_witness(&vec![TransactionPart::default(); MAX_COMMIT_COLLECTIONS]));
    }

    #[test]
    fn suspend_in_proportion_to_slowest_attempt_up_to_limit() {
        let (suspension, now) = (WitnessSuspension::default(), Instant::now());
        assert!(!suspension.is_active(now));
        for attempt_millis in [100, 60] {
            suspension.extend(now, Duration::from_millis(attempt_millis));
            assert!(suspension.is_active(now + Duration::from_millis(799)));
            assert!(!suspension.is_active(now + Duration::from_millis(800)));
        }
        suspension.extend(now, Duration::from_secs(60));
        assert!(!suspension.is_active(now + MAX_SUSPENSION));
    }
}
