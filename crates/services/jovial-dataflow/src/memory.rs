//! Accounts for the memory of dataflows, so that one that does not fit fails alone.
//!
//! A dataflow's *state* lasts. Its pending input and its output are *temporary*. Whether it fits
//! depends only on its own memory and on the others' state. For their temporary memory it waits.
//!
//! Two dataflows that each held a part of the memory that both need would deadlock. So only the
//! first of a queue may take all free memory, until it has completed its batch. The others share
//! 1/16 of the memory that no state occupies, and join the queue when that is not enough.
//!
//! An output stays until it is appended, which takes any time under a write rate. So a tenant whose
//! outputs have 1/8 of that memory is *backlogged*: its dataflows do not become first, and other
//! tenants' pass them. A batch within an account's equal part of the shared 1/16 is exempt.
//!
//! A first dataflow can still find no room beside delayed outputs. If other tenants wait behind it, it
//! restarts, and its view is backlogged until one of the larger of those outputs has been appended.
//! Other tenants' dataflows pass its tenant's meanwhile, so that they do not wait for each of its views in turn.
//! One whose snapshot might not fit keeps waiting, since its restart would fail it.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use jovial_types::{Error, ErrorKind, Result};
use parking_lot::{Condvar, Mutex};

/// An account takes from the shared budget in multiples of this.
const RESERVATION_UNIT_BYTES: usize = 4 << 10;
/// The most that an append takes for copies of its output: the rows of a request, its chunks and
/// their frames, in buffers that double. The caller leaves room for one append outside the budget.
const MAX_APPEND_BUFFER_BYTES: usize = 16 << 20;
/// A dataflow checks the heap each time that it has grown by this much.
const HEAP_CHECK_BYTES: usize = 256 << 10;
/// A first dataflow restarts after it has waited for two of these, and one more for each
/// `REBUILD_BYTES_PER_INTERVAL` of its state. So a restart takes about as long as the wait before it.
const WAIT_INTERVAL: Duration = Duration::from_secs(1);
const REBUILD_BYTES_PER_INTERVAL: usize = 16 << 20;

/// Returns the memory of an entry in a half-full B-tree node, with buffers of `payload_bytes`.
pub(crate) fn estimate_entry_bytes(payload_bytes: usize) -> usize {
    224 + payload_bytes + payload_bytes / 4
}

/// The memory that several dataflows share. Each needs its own thread, as it may wait for the others.
pub struct MemoryBudget {
    limit_bytes: usize,
    ledger: Mutex<Ledger>,
    /// Signals that memory was released, or that the queue has advanced.
    released: Condvar,
    has_heap_room: Box<dyn Fn() -> bool + Send + Sync>,
}

#[derive(Default)]
struct Ledger {
    total: Usage,
    /// The ids and owners of the accounts that the shared memory did not suffice for.
    queue: VecDeque<(u64, Owner)>,
    /// The account of `queue` that may take all free memory.
    first_account_id: Option<u64>,
    last_account_id: u64,
    account_count: usize,
    tenants: BTreeMap<Arc<str>, TenantUsage>,
    /// What the appends of all outputs may take. It delays dataflows, but never fails one.
    append_buffer_bytes: usize,
    last_output_id: u64,
    /// The sizes of the outputs that are not empty, by id.
    outputs: BTreeMap<u64, usize>,
    /// For each view whose dataflow has restarted for other tenants, the outputs of which it awaits one.
    awaited_outputs: BTreeMap<Owner, Vec<u64>>,
}

/// The view of an account. A restarted dataflow has a new account with the same owner.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Owner {
    tenant: Arc<str>,
    pub view_id: u128,
}

#[derive(Default, PartialEq)]
struct TenantUsage {
    account_count: usize,
    output_bytes: usize,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    reserved_bytes: usize,
    /// The part of `reserved_bytes` that the latest complete batch has left.
    state_bytes: usize,
    /// The part of `reserved_bytes` that is temporary, unless the account is first in the queue.
    shared_bytes: usize,
}

impl Ledger {
    fn update_tenant(&mut self, tenant: &Arc<str>, update: impl FnOnce(&mut TenantUsage)) {
        let usage = self.tenants.entry(Arc::clone(tenant)).or_default();
        update(usage);
        if *usage == TenantUsage::default() {
            self.tenants.remove(tenant);
        }
    }

    /// `owner` must have an account. The only tenant of a budget is never backlogged.
    fn is_backlogged(&self, owner: &Owner, limit_bytes: usize) -> bool {
        let output_bytes = self.tenants[&owner.tenant].output_bytes;
        self.tenants.len() > 1
            && (output_bytes > (limit_bytes - self.total.state_bytes) / 8
                || self.awaited_outputs.contains_key(owner))
    }

    /// Makes `owner` backlogged, and returns `true`, if its dataflow waits for outputs while
    /// another tenant's could take its place.
    fn yield_to_other_tenant(&mut self, owner: &Owner, limit_bytes: usize) -> bool {
        let mut others = self.queue.iter().filter(|(_, other)| other.tenant != owner.tenant);
        if self.outputs.is_empty() || others.all(|(_, it)| self.is_backlogged(it, limit_bytes)) {
            return false;
        }
        let mean_bytes = self.outputs.values().sum::<usize>() / self.outputs.len();
        let large = self.outputs.iter().filter(|(_, bytes)| **bytes >= mean_bytes);
        self.awaited_outputs.insert(owner.clone(), large.map(|(id, _)| *id).collect());
        true
    }

    /// Returns whether it has set `first_account_id`, which lasts until that account leaves the queue.
    fn select_first_account(&mut self, limit_bytes: usize) -> bool {
        if self.first_account_id.is_some() {
            return false;
        }
        let has_yielded = |tenant| self.awaited_outputs.keys().any(|it| &it.tenant == tenant);
        let ready = self.queue.iter().filter(|(_, owner)| !self.is_backlogged(owner, limit_bytes));
        let first = ready.min_by_key(|(_, owner)| has_yielded(&owner.tenant));
        self.first_account_id = first.map(|(id, _)| *id);
        self.first_account_id.is_some()
    }

    fn replace_usage(&mut self, usage: &Cell<Usage>, new: Usage) {
        let (old, total) = (usage.replace(new), &mut self.total);
        total.reserved_bytes = total.reserved_bytes - old.reserved_bytes + new.reserved_bytes;
        total.state_bytes = total.state_bytes - old.state_bytes + new.state_bytes;
        total.shared_bytes = total.shared_bytes - old.shared_bytes + new.shared_bytes;
    }
}

impl MemoryBudget {
    /// Creates a budget of `limit_bytes`, for the dataflows' state, pending input and output.
    pub fn new(limit_bytes: usize) -> Self {
        let has_heap_room = Box::new(|| true);
        Self { limit_bytes, ledger: Mutex::default(), released: Condvar::new(), has_heap_room }
    }

    /// Has a dataflow that grows fail with `overloaded` while `has_room` returns `false`. Its restart
    /// frees the rows that have fragmented the heap, whose free blocks the budget counts as available.
    pub fn with_heap_check(self, has_room: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { has_heap_room: Box::new(has_room), ..self }
    }
}

/// The memory of an output, which no longer belongs to an account. Dropping it returns it to the budget.
pub(crate) struct Reservation {
    budget: Arc<MemoryBudget>,
    id: u64,
    tenant: Arc<str>,
    byte_count: usize,
    append_buffer_bytes: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut ledger = self.budget.ledger.lock();
        ledger.total.reserved_bytes -= self.byte_count;
        ledger.append_buffer_bytes -= self.append_buffer_bytes;
        ledger.update_tenant(&self.tenant, |it| it.output_bytes -= self.byte_count);
        ledger.outputs.remove(&self.id);
        ledger.awaited_outputs.retain(|_, ids| !ids.contains(&self.id));
        self.budget.released.notify_all();
    }
}

/// One dataflow's share of a budget. Dropping it returns the share.
///
/// It fits only if the others' state leaves as much again as it has, or 1/16 of the budget. Before
/// the first output it needs twice that. So a large dataflow stops growing before a small one, and a
/// new one before a running one.
pub(crate) struct MemoryAccount {
    budget: Arc<MemoryBudget>,
    id: u64,
    pub owner: Owner,
    /// At most the reserved bytes.
    used_bytes: Cell<usize>,
    usage: Cell<Usage>,
    /// The lowest `used_bytes` since the latest check of the heap.
    checked_bytes: Cell<usize>,
    /// What the rows of all outputs so far would take in one batch, as its input and its output.
    snapshot_bytes: Cell<i64>,
    is_cancelled: Arc<AtomicBool>,
    pub is_running: bool,
}

impl MemoryAccount {
    pub fn new(budget: Arc<MemoryBudget>, tenant: Arc<str>) -> Self {
        let id = {
            let mut ledger = budget.ledger.lock();
            ledger.account_count += 1;
            ledger.update_tenant(&tenant, |it| it.account_count += 1);
            ledger.last_account_id += 1;
            ledger.last_account_id
        };
        let (used_bytes, usage, checked_bytes, snapshot_bytes) = Default::default();
        Self {
            budget,
            id,
            owner: Owner { tenant, view_id: 0 },
            used_bytes,
            usage,
            checked_bytes,
            snapshot_bytes,
            is_cancelled: Arc::default(),
            is_running: false,
        }
    }

    /// Returns a function that makes the present and all later waits of this account fail.
    pub fn create_canceller(&self) -> impl FnOnce() + Send + Sync + use<> {
        let (budget, is_cancelled) = (Arc::clone(&self.budget), Arc::clone(&self.is_cancelled));
        move || {
            // The lock orders this before a waiter's check, or after the start of its wait.
            let _ledger = budget.ledger.lock();
            is_cancelled.store(true, Ordering::Relaxed);
            budget.released.notify_all();
        }
    }

    /// Records an update of the output, whose key and value have `row_bytes`.
    pub fn record_output(&self, row_bytes: usize, diff: i64) {
        let byte_count = (estimate_entry_bytes(row_bytes) + 2 * row_bytes) as i64;
        self.snapshot_bytes.update(|it| it.saturating_add(byte_count.saturating_mul(diff)));
    }

    /// Returns whether a new dataflow could compute the present output within `available_bytes`.
    fn can_restart(&self, available_bytes: usize) -> bool {
        let other_bytes = 2 * self.usage.get().state_bytes + self.budget.limit_bytes / 8;
        let spare_bytes = available_bytes.saturating_sub(other_bytes);
        !self.is_running || self.snapshot_bytes.get().unsigned_abs() < spare_bytes as u64
    }

    /// Blocks while the temporary memory of other dataflows leaves no room for `byte_count`.
    ///
    /// Fails with `invalid` if the dataflow does not fit. Fails with `overloaded` if it needs memory
    /// of those that wait for it, which they took before the state of others grew, if it delays other
    /// tenants while it waits for outputs, or if the heap has no room.
    pub fn acquire_bytes(&self, byte_count: usize) -> Result<()> {
        let used_bytes = self.used_bytes.get() + byte_count;
        if used_bytes > self.usage.get().reserved_bytes {
            self.extend_reservation(used_bytes.next_multiple_of(RESERVATION_UNIT_BYTES))
                .inspect_err(|_| self.mark_discarded())?;
        }
        if used_bytes > self.checked_bytes.get() + HEAP_CHECK_BYTES {
            self.checked_bytes.set(used_bytes);
            if !(self.budget.has_heap_room)() {
                self.mark_discarded();
                let message = format!(
                    "the view restarts because its worker's heap is full or fragmented: view_bytes={used_bytes}"
                );
                return Err(Error::new(ErrorKind::Overloaded, message));
            }
        }
        self.used_bytes.set(used_bytes);
        Ok(())
    }

    fn extend_reservation(&self, reserved_bytes: usize) -> Result<()> {
        let (limit_bytes, usage) = (self.budget.limit_bytes, self.usage.get());
        let added_bytes = reserved_bytes - usage.reserved_bytes;
        let temporary_bytes = reserved_bytes - usage.state_bytes;
        let headroom = reserved_bytes.min(limit_bytes / 16) * if self.is_running { 1 } else { 2 };
        let interval_limit = 2 + usage.state_bytes / REBUILD_BYTES_PER_INTERVAL;
        let (mut ledger, mut first_since) = (self.budget.ledger.lock(), None);
        loop {
            if self.is_cancelled.load(Ordering::Relaxed) {
                return Err(Error::new(ErrorKind::Overloaded, "the dataflow was cancelled"));
            }
            if ledger.select_first_account(limit_bytes) {
                self.budget.released.notify_all();
            }
            let is_first = ledger.first_account_id == Some(self.id);
            if is_first && self.usage.get().shared_bytes > 0 {
                ledger.replace_usage(&self.usage, Usage { shared_bytes: 0, ..usage });
                self.budget.released.notify_all();
            }
            let total = ledger.total;
            let available_bytes = limit_bytes - (total.state_bytes - usage.state_bytes);
            let describe_failure = |kind, cause| {
                let message = format!(
                    "the view {cause} its worker's memory: view_bytes={reserved_bytes}, \
                     available_bytes={available_bytes}, budget_bytes={limit_bytes}"
                );
                Err(Error::new(kind, message))
            };
            if reserved_bytes + headroom > available_bytes {
                return describe_failure(ErrorKind::Invalid, "does not fit in");
            }
            if is_first && reserved_bytes + total.shared_bytes > available_bytes {
                return describe_failure(ErrorKind::Overloaded, "restarts to free some of");
            }
            let free_bytes = limit_bytes - total.reserved_bytes;
            let buffer_bytes = ledger.append_buffer_bytes.saturating_sub(MAX_APPEND_BUFFER_BYTES);
            let leaves_headroom = if is_first {
                // Half, so that a small output whose append is stalled does not block the queue.
                added_bytes + buffer_bytes + headroom / 2 <= free_bytes + total.shared_bytes
            } else {
                let shared_limit_bytes = (limit_bytes - total.state_bytes) / 16;
                let is_exempt = temporary_bytes <= shared_limit_bytes / ledger.account_count;
                let has_room_for_output = added_bytes + buffer_bytes <= free_bytes
                    && !ledger.is_backlogged(&self.owner, limit_bytes);
                total.shared_bytes + added_bytes + temporary_bytes <= shared_limit_bytes
                    && (is_exempt || has_room_for_output)
            };
            if leaves_headroom && added_bytes <= free_bytes {
                let shared_bytes = if is_first { 0 } else { temporary_bytes };
                ledger.replace_usage(&self.usage, Usage { reserved_bytes, shared_bytes, ..usage });
                return Ok(());
            }
            if is_first {
                let wait_time = first_since.get_or_insert_with(Instant::now).elapsed();
                if wait_time >= WAIT_INTERVAL * interval_limit as u32
                    && self.can_restart(available_bytes)
                    && ledger.yield_to_other_tenant(&self.owner, limit_bytes)
                {
                    return describe_failure(
                        ErrorKind::Overloaded,
                        "restarts to give other tenants",
                    );
                }
                self.budget.released.wait_for(&mut ledger, WAIT_INTERVAL);
            } else if ledger.queue.iter().any(|(id, _)| *id == self.id) {
                self.budget.released.wait(&mut ledger);
            } else {
                ledger.queue.push_back((self.id, self.owner.clone()));
            }
        }
    }

    /// The bytes stay reserved until [`Self::complete_batch`].
    pub fn release_bytes(&self, byte_count: usize) {
        self.used_bytes.set(self.used_bytes.get() - byte_count);
        self.checked_bytes.set(self.checked_bytes.get().min(self.used_bytes.get()));
    }

    /// Takes the `byte_count` that an output has acquired out of the account, so that they can
    /// outlive it, and counts the buffers of the output's append.
    pub fn detach_bytes(&self, byte_count: usize) -> Reservation {
        self.release_bytes(byte_count);
        let old = self.usage.get();
        let reserved_bytes = old.reserved_bytes - byte_count;
        let state_bytes = old.state_bytes.min(reserved_bytes);
        let shared_bytes = old.shared_bytes.min(reserved_bytes - state_bytes);
        let mut ledger = self.budget.ledger.lock();
        ledger.replace_usage(&self.usage, Usage { reserved_bytes, state_bytes, shared_bytes });
        ledger.total.reserved_bytes += byte_count;
        ledger.update_tenant(&self.owner.tenant, |it| it.output_bytes += byte_count);
        let append_buffer_bytes = MAX_APPEND_BUFFER_BYTES.min(2 * byte_count);
        ledger.append_buffer_bytes += append_buffer_bytes;
        let (budget, tenant) = (Arc::clone(&self.budget), Arc::clone(&self.owner.tenant));
        ledger.last_output_id += 1;
        let id = ledger.last_output_id;
        ledger.outputs.extend((byte_count > 0).then_some((id, byte_count)));
        Reservation { budget, id, tenant, byte_count, append_buffer_bytes }
    }

    /// Declares the acquired bytes to be state, and returns the rest of the reservation.
    pub fn complete_batch(&self) {
        let state_bytes = self.used_bytes.get();
        self.leave_queue(Usage { reserved_bytes: state_bytes, state_bytes, shared_bytes: 0 });
    }

    /// Declares that the dataflow is about to be dropped, so that others wait for its state.
    pub fn mark_discarded(&self) {
        let reserved_bytes = self.usage.get().reserved_bytes;
        self.leave_queue(Usage { reserved_bytes, ..Usage::default() });
    }

    fn leave_queue(&self, usage: Usage) {
        let mut ledger = self.budget.ledger.lock();
        ledger.replace_usage(&self.usage, usage);
        ledger.queue.retain(|(id, _)| *id != self.id);
        ledger.first_account_id.take_if(|id| *id == self.id);
        self.budget.released.notify_all();
    }
}

impl Drop for MemoryAccount {
    fn drop(&mut self) {
        self.leave_queue(Usage::default());
        let mut ledger = self.budget.ledger.lock();
        ledger.account_count -= 1;
        ledger.update_tenant(&self.owner.tenant, |it| it.account_count -= 1);
        self.budget.released.notify_all();
    }
}
