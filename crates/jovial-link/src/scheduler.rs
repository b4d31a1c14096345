//! Decides when each connection is written.
//!
//! A small write costs far more than its bytes, so a process has a [`WriteBudget`]. While it is
//! within that, every urgent message is written at once. Beyond it, the writes of each connection
//! keep a minimum interval, which grows until the budget holds. A connection that is written less
//! often than that never waits, so the busiest ones give way and messages share their packets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// The longest that any message waits.
pub const MAX_WRITE_DELAY: Duration = Duration::from_millis(50);
/// Writes may run this far ahead of the budget before any waits.
const BURST: Duration = Duration::from_millis(10);
/// The interval is the debt beyond `BURST` divided by this, so it settles within as many intervals.
const DEBT_PER_INTERVAL: u32 = 8;
/// The urgent writes to peers and to clients each wait only while they exceed this share of the
/// budget. Otherwise the many quiet connections, which no interval slows, would leave them nothing.
const GUARANTEED_SHARES: [(WriteClass, f64); 2] =
    [(WriteClass::Peer, 0.25), (WriteClass::Client, 0.65)];
const BACKGROUND_INTERVAL_FACTOR: u32 = 8;
/// A write may be early by its interval divided by this, in order to share a wake-up.
const SLACK_DIVISOR: u32 = 4;

/// How long a message may wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteClass {
    /// It never waits, because the connection has enough to fill its packets.
    Immediate,
    /// An urgent message between nodes.
    Peer,
    /// An urgent message between a node and a client.
    Client,
    /// It goes at once within the budget, and gives way to all others beyond it.
    Background,
    /// It waits up to [`MAX_WRITE_DELAY`] for another write, even within the budget.
    Deferrable,
}

/// The socket writes that a process can afford. Clones share one budget.
#[derive(Clone, Debug)]
pub struct WriteBudget {
    write_cost: Duration,
    state: Arc<Mutex<BudgetState>>,
}

/// The times at which past writes are paid for.
#[derive(Debug, Default)]
struct BudgetState {
    paid_at: Duration,
    /// For the writes of each of `GUARANTEED_SHARES`, at that share. At most `paid_at`.
    share_paid_at: [Duration; 2],
}

impl WriteBudget {
    /// Returns a budget of `writes_per_sec`, over all connections.
    pub fn new(writes_per_sec: u32) -> Self {
        Self { write_cost: Duration::from_secs(1) / writes_per_sec.max(1), state: Arc::default() }
    }

    /// Returns the time that the budget allows for one write.
    pub fn write_cost(&self) -> Duration {
        self.write_cost
    }

    fn lock_state(&self) -> MutexGuard<'_, BudgetState> {
        self.state.lock().expect("no holder of the lock panics")
    }

    /// Charges a write. A [`LinkScheduler`] charges those that it returns by itself.
    pub fn record_write(&self, now: Duration, class: WriteClass) {
        let mut state = self.lock_state();
        let max_paid_at = now + BURST + MAX_WRITE_DELAY * DEBT_PER_INTERVAL;
        state.paid_at = (state.paid_at.max(now) + self.write_cost).min(max_paid_at);
        if let Some(index) = GUARANTEED_SHARES.iter().position(|(other, _)| *other == class) {
            let cost = self.write_cost.div_f64(GUARANTEED_SHARES[index].1);
            state.share_paid_at[index] =
                (state.share_paid_at[index].max(now) + cost).min(state.paid_at);
        }
    }

    /// Returns the least time from a connection's latest write to one for a message of `class`.
    pub fn get_interval(&self, now: Duration, class: WriteClass) -> Duration {
        let state = self.lock_state();
        let convert_debt =
            |paid_at: Duration| paid_at.saturating_sub(now + BURST) / DEBT_PER_INTERVAL;
        let interval = match class {
            WriteClass::Immediate => Duration::ZERO,
            WriteClass::Peer => convert_debt(state.share_paid_at[0]),
            WriteClass::Client => convert_debt(state.share_paid_at[1]),
            WriteClass::Background => convert_debt(state.paid_at) * BACKGROUND_INTERVAL_FACTOR,
            WriteClass::Deferrable => MAX_WRITE_DELAY,
        };
        interval.min(MAX_WRITE_DELAY)
    }
}

#[derive(Clone, Copy, Debug)]
struct PendingWrite {
    due_at: Duration,
    earliest_at: Duration,
    class: WriteClass,
}

#[derive(Debug, Default)]
struct LinkState {
    written_at: Option<Duration>,
    pending: Option<PendingWrite>,
}

/// The connections that one thread writes, each named by a key.
#[derive(Debug)]
pub struct LinkScheduler<K> {
    budget: WriteBudget,
    /// Has the connections that have a pending write or were written lately.
    links: BTreeMap<K, LinkState>,
    by_due_time: BTreeSet<(Duration, K)>,
    next_prune_at: Duration,
}

impl<K: Copy + Ord> LinkScheduler<K> {
    /// Returns a scheduler whose writes draw on `budget`.
    pub fn new(budget: WriteBudget) -> Self {
        Self {
            budget,
            links: BTreeMap::new(),
            by_due_time: BTreeSet::new(),
            next_prune_at: Duration::ZERO,
        }
    }

    /// Returns the budget that its writes draw on.
    pub fn budget(&self) -> &WriteBudget {
        &self.budget
    }

    /// Records that `key` has a message of `class` to write. One write covers all its messages.
    pub fn schedule_write(&mut self, now: Duration, key: K, class: WriteClass) {
        let link = self.links.entry(key).or_default();
        if link.pending.is_some_and(|pending| pending.class == class) {
            return;
        }
        let interval = self.budget.get_interval(now, class);
        let start = if class == WriteClass::Deferrable { Some(now) } else { link.written_at };
        let due_at = start.map_or(now, |start| start + interval);
        if link.pending.is_none_or(|pending| due_at < pending.due_at) {
            let earliest_at = due_at.saturating_sub(interval / SLACK_DIVISOR);
            if let Some(previous) =
                link.pending.replace(PendingWrite { due_at, earliest_at, class })
            {
                self.by_due_time.remove(&(previous.due_at, key));
            }
            self.by_due_time.insert((due_at, key));
        }
    }

    /// Returns whether `key` has a write to come.
    pub fn is_pending(&self, key: K) -> bool {
        self.links.get(&key).is_some_and(|link| link.pending.is_some())
    }

    /// Returns the number of connections that have a write to come.
    pub fn pending_count(&self) -> usize {
        self.by_due_time.len()
    }

    /// Returns a connection that the caller must write now, and charges that write.
    pub fn pop_due(&mut self, now: Duration) -> Option<K> {
        if now >= self.next_prune_at {
            let is_recent = |written_at| now < written_at + MAX_WRITE_DELAY;
            self.links
                .retain(|_, link| link.pending.is_some() || link.written_at.is_some_and(is_recent));
            self.next_prune_at = now + Duration::from_secs(1);
        }
        let &(_, key) = self.by_due_time.first()?;
        let link = self.links.get_mut(&key).expect("the index names pending links");
        let pending = link.pending.take_if(|pending| now >= pending.earliest_at)?;
        self.by_due_time.pop_first();
        link.written_at = Some(now);
        self.budget.record_write(now, pending.class);
        Some(key)
    }

    /// Returns the latest time for the next call of [`Self::pop_due`].
    pub fn get_deadline(&self) -> Option<Duration> {
        self.by_due_time.first().map(|(due_at, _)| *due_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(50);

    /// Runs links that each have a message once in a period, for 1 s after a warm-up. Returns each
    /// link's number of writes and longest wait.
    fn run_links(links: &[(WriteClass, u32)]) -> Vec<(u32, Duration)> {
        let mut scheduler = LinkScheduler::new(WriteBudget::new(4000));
        let mut results = vec![(0, Duration::ZERO); links.len()];
        let mut waiting_since = vec![None; links.len()];
        for step in 0..40_000 {
            let now = STEP * step;
            for (index, (class, period_steps)) in links.iter().enumerate() {
                if (step + 7 * index as u32).is_multiple_of(*period_steps) {
                    scheduler.schedule_write(now, index, *class);
                    waiting_since[index].get_or_insert(now);
                }
            }
            while let Some(index) = scheduler.pop_due(now) {
                let wait = now - waiting_since[index].take().unwrap();
                if step >= 20_000 {
                    results[index] = (results[index].0 + 1, results[index].1.max(wait));
                }
            }
        }
        results
    }

    #[test]
    fn write_urgent_messages_at_once_within_budget() {
        let links =
            [(WriteClass::Peer, 10), (WriteClass::Client, 20), (WriteClass::Background, 40)];
        assert_eq!(run_links(&links), [2000, 1000, 500].map(|count| (count, Duration::ZERO)));
    }

    #[test]
    fn keep_budget_by_slowing_busiest_links_and_peers_least() {
        let mut links =
            vec![(WriteClass::Peer, 2), (WriteClass::Peer, 2), (WriteClass::Client, 200)];
        links.extend([(WriteClass::Client, 4); 14]);
        let results = run_links(&links);
        let total: u32 = results.iter().map(|(write_count, _)| write_count).sum();
        assert!(total.abs_diff(4000) < 100, "{results:?}");
        assert!(results[0].0 > 2 * results[3].0 && results[3].0 > 150, "{results:?}");
        assert_eq!(results[2], (100, Duration::ZERO));
    }

    #[test]
    fn keep_share_of_urgent_writes_beside_many_quiet_links() {
        let mut links = vec![(WriteClass::Client, 4); 20];
        links.extend([(WriteClass::Background, 600); 200]);
        let results = run_links(&links);
        let is_served = |(_, wait): &(u32, Duration)| *wait < Duration::from_millis(11);
        assert!(results[..20].iter().all(is_served), "{:?}", &results[..20]);
    }

    #[test]
    fn write_deferrable_message_with_next_urgent_one_or_by_deadline() {
        let (mut scheduler, at) =
            (LinkScheduler::new(WriteBudget::new(4000)), Duration::from_millis);
        scheduler.schedule_write(at(0), 'a', WriteClass::Deferrable);
        scheduler.schedule_write(at(0), 'b', WriteClass::Deferrable);
        scheduler.schedule_write(at(20), 'a', WriteClass::Deferrable);
        assert_eq!(scheduler.pop_due(at(20)), None);
        scheduler.schedule_write(at(20), 'b', WriteClass::Peer);
        assert_eq!([scheduler.pop_due(at(20)), scheduler.pop_due(at(20))], [Some('b'), None]);
        assert_eq!(scheduler.get_deadline(), Some(MAX_WRITE_DELAY));
        assert_eq!([scheduler.pop_due(at(50)), scheduler.pop_due(at(50))], [Some('a'), None]);
    }
}
