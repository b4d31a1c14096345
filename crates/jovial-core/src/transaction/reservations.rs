//! Turns on contended key ranges, first come first served. They affect liveness only: a commit is
//! checked in the same way with or without one.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_proto::data::TransactionPart;
use jovial_types::{CollectionId, KeyRange, LeaseId};

use crate::partition::is_range_written;
use crate::{Caller, ConnectionId, Monotonic};

/// How long a stuck owner can delay other writers of its ranges.
const TURN_TIMEOUT: Duration = Duration::from_millis(250);

/// After a turn ran out while blind writes waited, its ranges have none for this long. Owners that
/// are too slow to finish a turn can then stop those writes for at most a quarter of the time.
const COOLDOWN: Duration = Duration::from_millis(750);

#[derive(Debug)]
pub struct Reservation {
    pub id: (LeaseId, u64),
    pub connection: ConnectionId,
    pub ranges: Vec<(CollectionId, KeyRange)>,
}

impl Reservation {
    /// Returns whether `part` writes any of the ranges.
    pub fn is_written_by(&self, part: &TransactionPart) -> bool {
        self.ranges.iter().any(|(table, range)| is_range_written(part, *table, range))
    }

    fn overlaps(&self, other: &Self) -> bool {
        let overlaps_other = |(table, range): &(CollectionId, KeyRange)| {
            other.ranges.iter().any(|(other_table, other_range)| {
                table == other_table && range.overlaps(other_range)
            })
        };
        self.id != other.id && self.ranges.iter().any(overlaps_other)
    }
}

#[derive(Debug, Default)]
pub struct ReservationQueue {
    /// With the time at which each ends, in that order.
    active: Vec<(Reservation, Monotonic)>,
    /// Turns that ran out while blind writes waited, with the time until which they keep others
    /// from starting, in that order.
    expired: Vec<(Reservation, Monotonic)>,
    waiting: VecDeque<(Reservation, Caller)>,
    has_changed: bool,
}

impl ReservationQueue {
    pub fn request_turn(&mut self, reservation: Reservation, caller: Caller) {
        self.waiting.push_back((reservation, caller));
        self.has_changed = true;
    }

    /// Removes the waiting requests of `connection`, and returns their callers.
    pub fn remove_waiting(&mut self, connection: ConnectionId) -> Vec<Caller> {
        let (removed, remaining): (VecDeque<_>, _) =
            self.waiting.drain(..).partition(|(_, caller)| caller.connection == connection);
        self.waiting = remaining;
        self.has_changed |= !removed.is_empty();
        removed.into_iter().map(|(_, caller)| caller).collect()
    }

    /// Ends the turns that have run out. Returns whether there was one.
    pub fn expire_turns(
        &mut self,
        now: Monotonic,
        has_delayed_writes: impl Fn(&Reservation) -> bool,
    ) -> bool {
        let ended: Vec<_> = self.active.extract_if(.., |(_, ends_at)| now >= *ends_at).collect();
        let has_ended = !ended.is_empty();
        let has_cooled = self.expired.extract_if(.., |(_, ends_at)| now >= *ends_at).count() > 0;
        let delaying = ended.into_iter().filter(|(reservation, _)| has_delayed_writes(reservation));
        self.expired.extend(delaying.map(|(reservation, _)| (reservation, now + COOLDOWN)));
        self.has_changed |= has_ended || has_cooled;
        has_ended
    }

    /// Returns whether a turn ended.
    pub fn end_turns(&mut self, should_end: impl Fn(&Reservation) -> bool) -> bool {
        let has_ended =
            self.active.extract_if(.., |(reservation, _)| should_end(reservation)).count() > 0;
        self.has_changed |= has_ended;
        has_ended
    }

    /// Starts each turn that overlaps no active or earlier one, and returns the callers.
    pub fn grant_turns(&mut self, now: Monotonic) -> Vec<Caller> {
        let mut granted = Vec::new();
        if std::mem::take(&mut self.has_changed) {
            for (reservation, caller) in std::mem::take(&mut self.waiting) {
                let mut earlier = self
                    .active
                    .iter()
                    .chain(&self.expired)
                    .map(|(other, _)| other)
                    .chain(self.waiting.iter().map(|(other, _)| other));
                if earlier.any(|other| other.overlaps(&reservation)) {
                    drop(earlier);
                    self.waiting.push_back((reservation, caller));
                } else {
                    self.active.push((reservation, now + TURN_TIMEOUT));
                    granted.push(caller);
                }
            }
        }
        granted
    }

    /// Returns whether `part` writes a range on which it is someone else's turn.
    pub fn is_reserved_against(&self, lease: LeaseId, part: &TransactionPart) -> bool {
        let own_id = part.reservation.map(|reservation| (lease, reservation));
        let mut others =
            self.active.iter().filter(|(reservation, _)| Some(reservation.id) != own_id);
        others.any(|(reservation, _)| reservation.is_written_by(part))
    }

    pub fn get_deadline(&self) -> Option<Monotonic> {
        self.active
            .first()
            .into_iter()
            .chain(self.expired.first())
            .map(|(_, ends_at)| *ends_at)
            .min()
    }

    pub fn into_waiting_callers(self) -> impl Iterator<Item = Caller> {
        self.waiting.into_iter().map(|(_, caller)| caller)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn skip_waiting_turn_of_closed_connection() {
        let callers = [1, 2, 3].map(|id| Caller { connection: ConnectionId(id), request_id: 1 });
        let mut queue = ReservationQueue::default();
        for caller @ Caller { connection, .. } in callers {
            let ranges = vec![(CollectionId(1), KeyRange::all())];
            queue.request_turn(
                Reservation { id: (LeaseId(connection.0), 1), connection, ranges },
                caller,
            );
        }
        assert_eq!(queue.grant_turns(Monotonic::default()), [callers[0]]);
        assert_eq!(queue.remove_waiting(callers[1].connection), [callers[1]]);
        queue.end_turns(|_| true);
        assert_eq!(queue.grant_turns(Monotonic::default()), [callers[2]]);
    }
}
