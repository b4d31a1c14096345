//! Bounds the time that one tenant's listens take of a node's data thread.
//!
//! A poll costs time for each of its targets, whether or not they have updates, and none while it
//! waits. So its limit is a rate of targets, not a cost in flight.

use std::time::Duration;

use jovial_types::{Error, Result, TenantId};
use rustc_hash::FxHashMap;

use crate::Monotonic;

const TARGETS_PER_SEC: u32 = 250_000;
/// This many targets cost about as much as the request itself, and are not counted.
const FREE_TARGET_COUNT: usize = 32;
const BURST_DURATION: Duration = Duration::from_millis(50);
/// A gateway waits longer than this for a reply, beyond the poll's own `max_wait`.
const MAX_DELAY: Duration = Duration::from_secs(1);

/// For each tenant, the time until which its polls have used the rate.
#[derive(Default)]
pub struct ListenPacer(FxHashMap<TenantId, Monotonic>);

impl ListenPacer {
    /// Returns when a poll of `tenant` may start, or `Overloaded` if that is after `MAX_DELAY`.
    pub fn schedule_poll(
        &mut self,
        now: Monotonic,
        tenant: TenantId,
        target_count: usize,
    ) -> Result<Monotonic> {
        if target_count <= FREE_TARGET_COUNT {
            return Ok(now);
        }
        let used_until = self.0.entry(tenant).or_insert(now);
        let delay = used_until.saturating_sub(now + BURST_DURATION);
        if delay > MAX_DELAY {
            let message = format!(
                "the tenant's listens poll too many targets: targets_per_sec={TARGETS_PER_SEC}"
            );
            return Err(Error::overloaded(message, MAX_DELAY));
        }
        let counted = (target_count - FREE_TARGET_COUNT) as u32;
        *used_until = now.max(*used_until) + Duration::from_secs(1) * counted / TARGETS_PER_SEC;
        Ok(now + delay)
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
        let starts = (0..1000).map_while(|_| pacer.schedule_poll(now, busy, target_count).ok());
        let starts: Vec<_> = starts.collect();
        assert_eq!((starts.len(), starts[5], starts[105]), (106, now, now + MAX_DELAY));
        let error = pacer.schedule_poll(now, busy, target_count).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
        assert_eq!(pacer.schedule_poll(now, busy, FREE_TARGET_COUNT), Ok(now));
        assert_eq!(pacer.schedule_poll(now, other, target_count), Ok(now));
        let later = now + 2 * MAX_DELAY;
        assert_eq!(pacer.schedule_poll(later, busy, target_count), Ok(later));
    }
}
