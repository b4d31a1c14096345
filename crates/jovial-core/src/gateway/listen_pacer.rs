//! Bounds the time that one tenant's listens take of a node's data thread.
//!
//! A poll costs time for each of its targets, whether or not they have updates, and none while it
//! waits. So its limit is a rate of targets, not a cost in flight.
//!
//! A poll that is refused keeps its position, since the admitted ones would refill the queue at once.

use std::collections::VecDeque;
use std::time::Duration;

use jovial_types::{Error, Result, TenantId, Timestamp};
use rustc_hash::FxHashMap;

use crate::Monotonic;

const TARGETS_PER_SEC: u32 = 250_000;
/// This many targets cost about as much as the request itself, and are not counted.
const FREE_TARGET_COUNT: usize = 32;
const BURST_DURATION: Duration = Duration::from_millis(50);
/// A gateway waits longer than this for a reply, beyond the poll's own `max_wait`.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// The most refused polls of one tenant that keep their positions.
const MAX_DEFERRED_POLLS: usize = 4096;
/// A refused poll keeps its position until this long after its start time.
const DEFERRAL_TIMEOUT: Duration = Duration::from_secs(10);

/// The `updates_after` and the target count of a poll, which its retry repeats.
type PollKey = (Timestamp, usize);

struct DeferredPoll {
    key: PollKey,
    start_at: Monotonic,
    /// A poll with the same `key` before this time is that of another listen.
    retry_at: Monotonic,
}

#[derive(Default)]
struct Schedule {
    /// The time until which the tenant's polls have used the rate.
    used_until: Monotonic,
    /// The refused polls, in order of their start times.
    deferred: VecDeque<DeferredPoll>,
}

#[derive(Default)]
pub struct ListenPacer(FxHashMap<TenantId, Schedule>);

impl ListenPacer {
    /// Returns when a poll of `tenant` may start, or `Overloaded` if that is after `MAX_DELAY`.
    pub fn schedule_poll(
        &mut self,
        now: Monotonic,
        tenant: TenantId,
        updates_after: Timestamp,
        target_count: usize,
    ) -> Result<Monotonic> {
        if target_count <= FREE_TARGET_COUNT {
            return Ok(now);
        }
        let Schedule { used_until, deferred } = self.0.entry(tenant).or_default();
        while deferred.pop_front_if(|poll| poll.start_at + DEFERRAL_TIMEOUT < now).is_some() {}
        let key = (updates_after, target_count);
        let index = deferred.iter().position(|poll| poll.key == key && poll.retry_at <= now);
        let start_at =
            index.map_or(used_until.saturating_sub(BURST_DURATION), |it| deferred[it].start_at);
        let retry_at = now + MAX_DELAY;
        let is_admitted = start_at <= retry_at;
        match index {
            Some(index) if is_admitted => drop(deferred.remove(index)),
            Some(index) => deferred[index].retry_at = retry_at,
            None if is_admitted || deferred.len() < MAX_DEFERRED_POLLS => {
                let counted = (target_count - FREE_TARGET_COUNT) as u32;
                *used_until =
                    now.max(*used_until) + Duration::from_secs(1) * counted / TARGETS_PER_SEC;
                deferred.extend((!is_admitted).then_some(DeferredPoll { key, start_at, retry_at }));
            }
            None => {}
        }
        if !is_admitted {
            let message = format!(
                "the tenant's listens poll too many targets: targets_per_sec={TARGETS_PER_SEC}"
            );
            return Err(Error::overloaded(message, MAX_DELAY));
        }
        Ok(now.max(start_at))
    }
}

#[cfg(test)]
mod tests {
    use jovial_types::ErrorKind;

    use super::*;

    #[test]
    fn delay_and_then_refuse_only_wide_polls_of_busy_tenant() {
        let (mut pacer, now) = (ListenPacer::default(), Monotonic::ZERO);
        let (busy, other, target_count) = (TenantId(1), TenantId(2), 2500 + FREE_TARGET_COUNT);
        let starts = (0..1000)
            .map_while(|_| pacer.schedule_poll(now, busy, Timestamp::MIN, target_count).ok());
        let starts: Vec<_> = starts.collect();
        assert_eq!((starts.len(), starts[5], starts[105]), (106, now, now + MAX_DELAY));
        let error = pacer.schedule_poll(now, busy, Timestamp::MIN, target_count).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
        assert_eq!(pacer.schedule_poll(now, busy, Timestamp::MIN, FREE_TARGET_COUNT), Ok(now));
        assert_eq!(pacer.schedule_poll(now, other, Timestamp::MIN, target_count), Ok(now));
        let later = now + 2 * MAX_DELAY;
        assert_eq!(pacer.schedule_poll(later, busy, Timestamp::MIN, target_count), Ok(later));
    }

    #[test]
    fn start_every_listen_once_in_each_round() {
        // One round of 1,000 listens takes 4 s of the rate.
        let (mut pacer, target_count) = (ListenPacer::default(), 1000 + FREE_TARGET_COUNT);
        let start = Monotonic::ZERO;
        let mut polls =
            std::collections::BTreeSet::from_iter((0..1000).map(|it| (start, it, start)));
        while let Some((now, listen, served_at)) =
            polls.pop_first().filter(|it| it.0.as_secs() < 60)
        {
            assert!(now - served_at < Duration::from_secs(6), "listen={listen}, now={now:?}");
            let after = Timestamp::MIN + served_at;
            polls.insert(match pacer.schedule_poll(now, TenantId(1), after, target_count) {
                Ok(start_at) => (start_at, listen, start_at),
                Err(error) => (now + error.retry_after.unwrap(), listen, served_at),
            });
        }
    }
}
