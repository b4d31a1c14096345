//! Decides when each connection is written.
//!
//! A small write costs far more than its bytes. A thread therefore writes each connection at most
//! once in a round, whose interval is that of its [`BatchPolicy`](crate::BatchPolicy), and a message
//! that nobody waits for causes no write of its own until its deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The longest that any message waits.
pub const MAX_WRITE_DELAY: Duration = Duration::from_millis(50);
/// A deferred write may be this early, in order to share a wake-up.
const DEFERRAL_SLACK: Duration = Duration::from_millis(12);
/// Under pressure, the replies to requests that were sent together spread over this many batches.
const BATCHES_PER_GATHER: u32 = 6;

/// How long a message may wait, in increasing order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WriteClass {
    /// It leaves at the end of the round.
    Urgent,
    /// It leaves with all others of its class, at most once in an interval.
    Batched,
    /// More messages will follow it soon. It leaves with another write, or with all others of its class
    /// within six intervals.
    Gathered,
    /// It waits up to [`MAX_WRITE_DELAY`] for another write.
    Deferrable,
}

/// The connections that one thread writes, each named by a key.
#[derive(Debug)]
pub struct LinkScheduler<K> {
    urgent: BTreeSet<K>,
    batched: BTreeSet<K>,
    next_batch_at: Duration,
    batch_interval: Duration,
    gathered: BTreeSet<K>,
    gathered_until: Duration,
    /// The deadline of each connection that has only deferrable messages.
    deferred: BTreeMap<K, Duration>,
    by_deadline: BTreeSet<(Duration, K)>,
}

impl<K> Default for LinkScheduler<K> {
    fn default() -> Self {
        let (urgent, batched, gathered, deferred, by_deadline) = Default::default();
        let (next_batch_at, batch_interval, gathered_until) = Default::default();
        Self {
            urgent,
            batched,
            next_batch_at,
            batch_interval,
            gathered,
            gathered_until,
            deferred,
            by_deadline,
        }
    }
}

impl<K: Copy + Ord> LinkScheduler<K> {
    /// Records that `key` has a message of `class` to write. One write covers all its messages.
    pub fn schedule_write(&mut self, now: Duration, key: K, class: WriteClass) {
        if self.urgent.contains(&key) {
            return;
        }
        match class {
            WriteClass::Urgent => _ = (self.urgent.insert(key), self.batched.remove(&key)),
            WriteClass::Batched => _ = self.batched.insert(key),
            _ if self.batched.contains(&key) || self.gathered.contains(&key) => return,
            WriteClass::Gathered => {
                if self.gathered.is_empty() {
                    self.gathered_until =
                        now + (self.batch_interval * BATCHES_PER_GATHER).min(MAX_WRITE_DELAY);
                }
                self.gathered.insert(key);
            }
            WriteClass::Deferrable => {
                let deadline = *self.deferred.entry(key).or_insert(now + MAX_WRITE_DELAY);
                self.by_deadline.insert((deadline, key));
                return;
            }
        }
        if class != WriteClass::Gathered {
            self.gathered.remove(&key);
        }
        if let Some(deadline) = self.deferred.remove(&key) {
            self.by_deadline.remove(&(deadline, key));
        }
    }

    /// Makes the batched writes due, unless the previous ones were released less than their
    /// `interval` ago.
    pub fn release_batch(&mut self, now: Duration, interval: Duration) {
        self.batch_interval = interval;
        if !self.batched.is_empty() && now >= self.next_batch_at {
            self.urgent.append(&mut self.batched);
            self.next_batch_at = now + interval;
        }
    }

    /// Returns a connection that the caller must write now. Urgent ones come first, in order of key.
    pub fn pop_due(&mut self, now: Duration) -> Option<K> {
        if now >= self.gathered_until {
            self.urgent.append(&mut self.gathered);
        }
        self.urgent.pop_first().or_else(|| {
            self.by_deadline.first().filter(|(deadline, _)| *deadline <= now + DEFERRAL_SLACK)?;
            let (_, key) = self.by_deadline.pop_first()?;
            self.deferred.remove(&key);
            Some(key)
        })
    }

    /// Returns the latest time for the next call of [`Self::pop_due`], once that has returned `None`.
    pub fn get_deadline(&self) -> Option<Duration> {
        let batch_deadline = self.batched.first().map(|_| self.next_batch_at);
        self.by_deadline
            .first()
            .map(|(deadline, _)| *deadline)
            .into_iter()
            .chain(batch_deadline)
            .chain(self.gathered.first().map(|_| self.gathered_until))
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_each_connection_with_urgent_messages_once_in_a_round() {
        let mut scheduler = LinkScheduler::default();
        for key in "abab".chars() {
            scheduler.schedule_write(Duration::ZERO, key, WriteClass::Urgent);
            scheduler.schedule_write(Duration::ZERO, key, WriteClass::Deferrable);
        }
        let written = String::from_iter(std::iter::from_fn(|| scheduler.pop_due(Duration::ZERO)));
        assert_eq!((written.as_str(), scheduler.get_deadline()), ("ab", None));
    }

    #[test]
    fn write_first_batched_message_at_once_and_later_ones_together() {
        let (mut scheduler, at) = (LinkScheduler::default(), Duration::from_millis);
        let mut run_round = |time, keys: &str| {
            keys.chars()
                .for_each(|key| scheduler.schedule_write(at(time), key, WriteClass::Batched));
            scheduler.release_batch(at(time), at(8));
            let written = String::from_iter(std::iter::from_fn(|| scheduler.pop_due(at(time))));
            (written, scheduler.get_deadline())
        };
        assert_eq!(run_round(0, "a"), ("a".into(), None));
        assert_eq!(run_round(4, "ab"), (String::new(), Some(at(8))));
        assert_eq!(run_round(8, "ac"), ("abc".into(), None));
    }

    #[test]
    fn write_gathered_messages_together_or_with_an_earlier_write() {
        let (mut scheduler, at) = (LinkScheduler::default(), Duration::from_millis);
        scheduler.release_batch(at(0), at(2));
        scheduler.schedule_write(at(0), 'a', WriteClass::Deferrable);
        for (time, key) in [(0, 'a'), (4, 'b'), (4, 'c'), (8, 'a')] {
            scheduler.schedule_write(at(time), key, WriteClass::Gathered);
        }
        scheduler.schedule_write(at(8), 'c', WriteClass::Urgent);
        assert_eq!([scheduler.pop_due(at(8)), scheduler.pop_due(at(8))], [Some('c'), None]);
        assert_eq!(scheduler.get_deadline(), Some(at(12)));
        let written = String::from_iter(std::iter::from_fn(|| scheduler.pop_due(at(12))));
        assert_eq!((written.as_str(), scheduler.get_deadline()), ("ab", None));
        scheduler.release_batch(at(20), at(8));
        scheduler.schedule_write(at(20), 'a', WriteClass::Gathered);
        assert_eq!(scheduler.get_deadline(), Some(at(68)));
    }

    #[test]
    fn write_gathered_message_at_once_without_pressure() {
        let (mut scheduler, now) = (LinkScheduler::default(), Duration::from_secs(1));
        scheduler.release_batch(now, Duration::ZERO);
        scheduler.schedule_write(now, 'a', WriteClass::Gathered);
        assert_eq!(scheduler.pop_due(now), Some('a'));
    }

    #[test]
    fn write_deferrable_message_with_next_urgent_one_or_by_deadline() {
        let (mut scheduler, at) = (LinkScheduler::default(), Duration::from_millis);
        scheduler.schedule_write(at(0), 'a', WriteClass::Deferrable);
        scheduler.schedule_write(at(0), 'b', WriteClass::Deferrable);
        scheduler.schedule_write(at(20), 'a', WriteClass::Deferrable);
        assert_eq!(scheduler.pop_due(at(20)), None);
        scheduler.schedule_write(at(20), 'b', WriteClass::Urgent);
        assert_eq!([scheduler.pop_due(at(20)), scheduler.pop_due(at(20))], [Some('b'), None]);
        assert_eq!(scheduler.get_deadline(), Some(MAX_WRITE_DELAY));
        assert_eq!([scheduler.pop_due(at(50)), scheduler.pop_due(at(50))], [Some('a'), None]);
    }
}
