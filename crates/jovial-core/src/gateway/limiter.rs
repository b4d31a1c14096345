//! A limit on work in flight that no single key can exhaust.
//!
//! There is no queue: work is refused at once unless its key is below both of these shares.
//!
//! - Half of what is unused. Under general overload the busiest keys are refused first, and a key
//!   with nothing in flight is admitted unless the whole limit is used.
//! - What all other keys have in flight, plus an extra share. One busy key therefore adds little to
//!   the others' latency. This share does not apply while no other key is active. The extra share
//!   is at least the others' work of a moment, so that on a busy node a key whose requests wait, as
//!   for a turn, is not taken for the cause of the load. For the same reason, it does not apply
//!   below a guaranteed rate.
//!
//! A key is also active if the node only replicates its work, because replicas slow each other.
//!
//! [`Capacity`] sets the limit and the extra share.
//!
//! Work counts for two epochs at most. Requests that wait for a failed partition therefore do not
//! keep other partitions' requests out.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::capacity::Capacity;
use crate::Monotonic;

const EPOCH_DURATION: Duration = Duration::from_secs(1);

/// A key's extra share is at least the other keys' work of a recent epoch divided by this.
const OTHERS_WORK_DIVISOR: u64 = 16;

/// Admitted work, to pass to [`FairLimiter::release`].
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub key: u64,
    cost: u64,
    epoch: u64,
    /// When it was admitted, if its latency shows how a dominant key affects the others.
    pub sampled_from: Option<Monotonic>,
}

#[derive(Default)]
struct Usage {
    total: u64,
    by_key: FxHashMap<u64, u64>,
}

impl Usage {
    fn add_cost(&mut self, key: u64, cost: u64) {
        self.total += cost;
        *self.by_key.entry(key).or_default() += cost;
    }

    fn sum_others(&self, key: u64) -> u64 {
        self.total - self.by_key.get(&key).unwrap_or(&0)
    }
}

pub struct FairLimiter {
    capacity: Capacity,
    epoch: u64,
    epoch_started_at: Monotonic,
    /// The work in flight that was admitted in epoch `e` is at index `e % 2`.
    usage: [Usage; 2],
    /// All the work that was admitted in each of these epochs.
    admitted: [Usage; 2],
    /// The work that the node's replicas applied in each of these epochs, whichever node admitted it.
    applied: [Usage; 2],
}

impl FairLimiter {
    pub fn new(min_limit: u64, now: Monotonic) -> Self {
        let capacity = Capacity::new(min_limit, now);
        Self {
            capacity,
            epoch: 0,
            epoch_started_at: now,
            usage: Default::default(),
            admitted: Default::default(),
            applied: Default::default(),
        }
    }

    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.capacity.set_round_trip(round_trip);
    }

    /// Returns `None` if `key` has its share in flight, not counting the `excluded` tickets.
    pub fn try_acquire(
        &mut self,
        now: Monotonic,
        key: u64,
        cost: u64,
        excluded: impl IntoIterator<Item = Ticket>,
    ) -> Option<Ticket> {
        // One large request takes at most the least extra share.
        let cost = cost.min(self.capacity.max_cost());
        self.advance_epoch(now);
        let mut total: u64 = self.usage.iter().map(|usage| usage.total).sum();
        let mut used_by_key: u64 =
            self.usage.iter().filter_map(|usage| usage.by_key.get(&key)).sum();
        for ticket in excluded.into_iter().filter(|ticket| self.is_counted(ticket)) {
            total -= ticket.cost;
            used_by_key -= if ticket.key == key { ticket.cost } else { 0 };
        }
        self.capacity.update_limits(now);
        let used_by_others = total - used_by_key;
        let others_work = self
            .admitted
            .iter()
            .chain(&self.applied)
            .map(|work| work.sum_others(key))
            .fold(0, u64::max);
        let extra_share = self.capacity.extra_share().max(others_work / OTHERS_WORK_DIVISOR);
        if others_work > 0
            && used_by_key >= used_by_others + extra_share
            && !self.capacity.is_within_guaranteed_rate(now, cost)
        {
            self.capacity.record_dominant_refusal();
            return None;
        }
        if 2 * used_by_key >= self.capacity.limit().saturating_sub(total) {
            return None;
        }
        self.usage[self.epoch as usize % 2].add_cost(key, cost);
        self.admitted[self.epoch as usize % 2].add_cost(key, cost);
        let is_dominant = used_by_key > used_by_others;
        if is_dominant {
            self.capacity.record_dominant_admission(now, cost);
        }
        Some(Ticket { key, cost, epoch: self.epoch, sampled_from: (!is_dominant).then_some(now) })
    }

    pub fn record_applied_work(&mut self, now: Monotonic, key: u64, cost: u64) {
        self.advance_epoch(now);
        self.applied[self.epoch as usize % 2].add_cost(key, cost);
    }

    pub fn release(&mut self, now: Monotonic, ticket: Ticket) {
        self.capacity.record_completion(
            ticket.cost,
            ticket.sampled_from.map(|time| now.saturating_sub(time)),
        );
        if self.is_counted(&ticket) {
            let usage = &mut self.usage[ticket.epoch as usize % 2];
            usage.total -= ticket.cost;
            *usage.by_key.entry(ticket.key).or_default() -= ticket.cost;
        }
    }

    fn is_counted(&self, ticket: &Ticket) -> bool {
        ticket.epoch + 1 >= self.epoch
    }

    fn advance_epoch(&mut self, now: Monotonic) {
        let elapsed = now.saturating_sub(self.epoch_started_at);
        for _ in (1..=2).take_while(|count| elapsed >= *count * EPOCH_DURATION) {
            self.epoch += 1;
            self.epoch_started_at = now;
            self.usage[self.epoch as usize % 2] = Usage::default();
            self.admitted[self.epoch as usize % 2] = Usage::default();
            self.applied[self.epoch as usize % 2] = Usage::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill_share(limiter: &mut FairLimiter, now: Monotonic, key: u64) -> Vec<Ticket> {
        std::iter::from_fn(|| limiter.try_acquire(now, key, 1, [])).collect()
    }

    #[test]
    fn widen_share_by_work_of_other_keys() {
        let now = Monotonic::ZERO;
        let mut limiter = FairLimiter::new(3200, now);
        for _ in 0..8000 {
            let ticket = limiter.try_acquire(now, 2, 1, []).unwrap();
            limiter.release(now, ticket);
        }
        assert_eq!(fill_share(&mut limiter, now + EPOCH_DURATION, 1).len(), 500);
    }

    #[test]
    fn leave_capacity_for_other_keys() {
        let now = Monotonic::ZERO;
        let mut limiter = FairLimiter::new(900, now);
        assert_eq!(fill_share(&mut limiter, now, 1).len(), 300);
        assert_eq!(fill_share(&mut limiter, now, 2).len(), 200);
    }

    #[test]
    fn keep_busy_key_near_active_others() {
        let now = Monotonic::ZERO;
        let mut limiter = FairLimiter::new(3200, now);
        let bystander = limiter.try_acquire(now, 2, 10, []).unwrap();
        let tickets = fill_share(&mut limiter, now, 1);
        assert_eq!(tickets.len(), 110);
        tickets.into_iter().chain([bystander]).for_each(|ticket| limiter.release(now, ticket));
        assert_eq!(fill_share(&mut limiter, now, 1).len(), 100);
    }

    #[test]
    fn admit_guaranteed_rate_while_requests_wait() {
        let now = Monotonic::ZERO;
        let mut limiter = FairLimiter::new(3200, now);
        limiter.try_acquire(now, 2, 1, []).unwrap();
        fill_share(&mut limiter, now, 1);
        let admit = |millis| fill_share(&mut limiter, now + Duration::from_millis(millis), 1).len();
        assert_eq!((1..=50).map(admit).sum::<usize>(), 500);
    }

    #[test]
    fn admit_same_rate_of_dominant_key_at_any_round_trip() {
        for round_trip_ms in [0, 22, 100] {
            let mut limiter = FairLimiter::new(4096, Monotonic::ZERO);
            limiter.set_round_trip(Duration::from_millis(round_trip_ms));
            let mut in_flight = std::collections::VecDeque::new();
            for millis in 0..3000 {
                let now = Duration::from_millis(millis);
                while let Some((_, ticket)) = in_flight.pop_front_if(|(due, _)| *due <= millis) {
                    limiter.release(now, ticket);
                }
                for (key, cost) in [(1, 12), (2, 1)] {
                    let ticket = limiter.try_acquire(now, key, cost, []);
                    let ticket = ticket.unwrap_or_else(|| panic!("{round_trip_ms}: {millis}"));
                    in_flight.push_back((millis + 3 + 2 * round_trip_ms, ticket));
                }
            }
        }
    }

    #[test]
    fn protect_keys_that_other_nodes_admit() {
        let now = Monotonic::ZERO;
        for (applied_key, expected_count) in [(1, 1067), (2, 100)] {
            let mut limiter = FairLimiter::new(3200, now);
            limiter.record_applied_work(now, applied_key, 64);
            assert_eq!(fill_share(&mut limiter, now, 1).len(), expected_count);
        }
    }

    #[test]
    fn admit_request_above_limit() {
        let now = Monotonic::ZERO;
        let mut limiter = FairLimiter::new(900, now);
        assert!(limiter.try_acquire(now, 1, 5000, []).is_some());
        assert!(limiter.try_acquire(now, 2, 1, []).is_some());
    }

    #[test]
    fn stop_counting_stalled_work() {
        let now = Monotonic::ZERO;
        let mut limiter = FairLimiter::new(900, now);
        let stalled = fill_share(&mut limiter, now, 1);
        assert!(fill_share(&mut limiter, now + EPOCH_DURATION, 1).is_empty());
        let later = now + 2 * EPOCH_DURATION;
        assert_eq!(fill_share(&mut limiter, later, 1).len(), 300);
        stalled.into_iter().for_each(|ticket| limiter.release(now, ticket));
        assert!(fill_share(&mut limiter, later, 1).is_empty());
    }
}
