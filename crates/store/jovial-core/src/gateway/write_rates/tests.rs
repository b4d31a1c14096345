use jovial_proto::control::Quota;
use jovial_types::{CollectionId, Row, Rows};

use super::*;
use crate::ConnectionId;
use crate::gateway::leader_admission::tests::{KEYS, ORDERS, create_catalog_at};

const NOW: Monotonic = Monotonic::from_secs(10);

struct Node {
    rates: WriteRates,
    catalog: CatalogView,
}

fn create_caller(request_id: u64) -> Caller {
    Caller::new(ConnectionId(1), request_id)
}

fn after_secs(secs: u64) -> Monotonic {
    NOW + Duration::from_secs(secs)
}

/// Calls `visit` for a write that counts as `row_bytes`.
fn visit_rows<T>(
    table: CollectionId,
    row_bytes: usize,
    diff: i64,
    visit: impl FnOnce(Touch<'_>) -> T,
) -> T {
    let rows = Rows::from_iter([Row { key: b"", value: b"", diff }]);
    visit(Touch { row_bytes, ..Touch::from_rows(table, &rows) })
}

impl Node {
    fn new(rate: u64) -> Self {
        let mut node = Self { rates: WriteRates::default(), catalog: CatalogView::default() };
        node.set_rate(Some(rate));
        node
    }

    fn set_rate(&mut self, write_bytes_per_sec: Option<u64>) {
        let quota = Quota { write_bytes_per_sec, storage_bytes: None };
        self.catalog = create_catalog_at(self.catalog.version() + 1, quota);
        self.rates.follow_catalog(NOW, &self.catalog);
    }

    fn admit_write(&mut self, now: Monotonic, caller: (Caller, bool), row_bytes: usize) -> bool {
        visit_rows(ORDERS, row_bytes, 1, |it| {
            self.rates.admit_rows(now, &self.catalog, caller, &[it]).is_ok()
        })
    }

    /// Admits, applies and answers a write. Returns `false` if it is refused.
    fn write_rows(
        &mut self,
        now: Monotonic,
        table: CollectionId,
        row_bytes: usize,
        diff: i64,
    ) -> bool {
        visit_rows(table, row_bytes, diff, |touch| {
            let result =
                self.rates.admit_rows(now, &self.catalog, (create_caller(0), false), &[touch]);
            if result.is_ok() {
                self.rates.debit_rows(now, &self.catalog, &touch);
                self.rates.release_rows(now, create_caller(0), true);
            }
            result.is_ok()
        })
    }

    fn write_bytes(&mut self, now: Monotonic, row_bytes: usize) -> bool {
        self.write_rows(now, ORDERS, row_bytes, 1)
    }

    fn take_charges(&mut self) -> Vec<WriteCharge> {
        self.rates.take_charges(NOW).unwrap()
    }

    #[track_caller]
    fn assert_debt_secs(&mut self, secs: u64) {
        let is_refused = |secs| {
            self.rates.accounts.values().any(|account| {
                let mut debt = account.debts[0];
                debt.pay_bytes(secs as f64, account.rate);
                debt.get_secs(account.rate) > 0.01
            })
        };
        assert_eq!([secs - 1, secs + 1].map(is_refused), [true, false], "secs={secs}");
        assert!(
            !self.write_bytes(after_secs(secs - 2), 1_000_000)
                && self.write_bytes(after_secs(secs), 1)
        );
    }
}

/// Runs 100 s in which node `index` is offered a write of `row_bytes` every `periods_ms[index]`,
/// under a rate of 100,000. Returns the percentage of that rate that each node admits.
fn measure_shares_of_rate(periods_ms: &[u64], row_bytes: usize, copy_count: usize) -> Vec<usize> {
    let mut nodes: Vec<_> = periods_ms.iter().map(|_| (Node::new(100_000), 0)).collect();
    for elapsed_ms in 0..100_000 {
        let now = NOW + Duration::from_millis(elapsed_ms);
        for (index, period_ms) in periods_ms.iter().enumerate() {
            let (node, byte_count) = &mut nodes[index];
            if elapsed_ms % period_ms == 0 && node.write_bytes(now, row_bytes) {
                *byte_count += row_bytes;
            }
            let Some(charges) = node.rates.take_charges(now) else { continue };
            for (_, (other, _)) in nodes.iter_mut().enumerate().filter(|(it, _)| *it != index) {
                for _ in 0..copy_count {
                    other.rates.add_charges(now, Duration::ZERO, NodeId(index as u32), &charges);
                }
            }
        }
    }
    nodes.iter().map(|(_, byte_count)| byte_count / 100_000).collect()
}

#[test]
fn share_one_write_rate_among_nodes() {
    for (periods_ms, row_bytes, min_share) in [
        (&[1][..], 1000, 100),
        (&[1, 1, 1], 1000, 20),
        // Each is below the rate.
        (&[12, 12], 1000, 40),
        (&[1, 50], 1000, 10),
        (&[1, 50], 150_000, 40),
    ] {
        let shares = measure_shares_of_rate(periods_ms, row_bytes, 1);
        let is_fair = shares.iter().all(|share| *share >= min_share);
        assert!(is_fair && (98..=104).contains(&shares.iter().sum::<usize>()), "{shares:?}");
    }
}

#[test]
fn ask_for_an_early_retry_while_the_excess_is_only_pending() {
    let get_retry_after = |node: &mut Node| {
        let caller = (create_caller(2), false);
        visit_rows(ORDERS, 1000, 1, |it| node.rates.admit_rows(NOW, &node.catalog, caller, &[it]))
            .unwrap_err()
            .retry_after
    };
    let mut node = Node::new(10);
    assert!(node.admit_write(NOW, (create_caller(1), false), 1000));
    assert_eq!(get_retry_after(&mut node), Some(PENDING_RETRY_DELAY));
    node.rates.release_rows(NOW, create_caller(1), false);
    assert!(node.write_bytes(NOW, 1000));
    assert_eq!(get_retry_after(&mut node), Some(Duration::from_secs(99)));
}

#[test]
fn leave_whole_write_rate_to_only_busy_node_despite_duplicated_charges() {
    let shares = measure_shares_of_rate(&[1, 100_000], 1000, 2);
    assert!(shares[0] >= 99, "{shares:?}");
}

#[test]
fn add_no_debt_for_old_charges_that_arrive_together() {
    let (mut sender, mut receiver) = (Node::new(1000), Node::new(1000));
    for secs in 0..100 {
        assert!(sender.write_bytes(after_secs(secs), 500));
        let charges = sender.rates.take_charges(after_secs(secs) + CHARGE_DELAY).unwrap();
        receiver.rates.add_charges(
            after_secs(99),
            Duration::from_secs(99 - secs),
            NodeId(1),
            &charges,
        );
    }
    assert_eq!((0..100).filter(|_| receiver.write_bytes(after_secs(99), 101)).count(), 6);
}

#[test]
fn count_charges_of_restarted_node() {
    let mut receiver = Node::new(1000);
    for (secs, row_bytes) in [(0, 60_000), (1, 40_000)] {
        let mut sender = Node::new(1000);
        sender.write_bytes(NOW, row_bytes);
        receiver.rates.add_charges(
            after_secs(secs),
            Duration::ZERO,
            NodeId(1),
            &sender.take_charges(),
        );
    }
    assert_eq!([98, 100].map(|secs| receiver.write_bytes(after_secs(secs), 1)), [false, true]);
}

#[test]
fn limit_maintenance_of_keys_apart_from_write_rate() {
    let mut node = Node::new(1000);
    assert_eq!((0..100).filter(|_| node.write_rows(NOW, KEYS, 10_001, -1)).count(), 30);
    assert!(node.write_bytes(NOW, 1));
    // New keys count toward the write rate.
    assert!(node.write_rows(NOW, KEYS, 2000, 1));
    assert!(!node.write_bytes(NOW, 1));
}

#[test]
fn admit_small_writes_beside_large_ones_at_write_rate() {
    for small_bytes in [100, 10_000] {
        let (mut node, mut total_bytes) = (Node::new(100_000), 0);
        // The large writer is always the first to retry.
        let mut writers = [(150_000, 1, 0), (small_bytes, 200, 0)];
        for elapsed_ms in 0..100_000 {
            let now = NOW + Duration::from_millis(elapsed_ms);
            for (row_bytes, period_ms, admitted_ms) in &mut writers {
                if elapsed_ms % *period_ms == 0 && node.write_bytes(now, *row_bytes) {
                    (*admitted_ms, total_bytes) = (elapsed_ms, total_bytes + *row_bytes);
                }
                assert!(
                    elapsed_ms - *admitted_ms < 3000,
                    "a writer starves: row_bytes={row_bytes}"
                );
            }
        }
        assert!((98..=104).contains(&(total_bytes / 100_000)), "total_bytes={total_bytes}");
    }
}

#[test]
fn admit_retry_of_attempt_that_is_aborted_after_unknown_outcome() {
    for is_coordinator in [false, true] {
        let mut node = Node::new(1000);
        for request_id in 1..=3 {
            assert!(node.admit_write(NOW, (create_caller(request_id), is_coordinator), 100_000));
            assert!(!node.write_bytes(NOW, 100_000));
            node.rates.release_rows(NOW, create_caller(request_id), false);
        }
        assert_eq!(node.rates.get_send_time(), None);
    }
}

#[test]
fn count_acknowledged_transaction_once_before_and_after_its_debit() {
    let mut node = Node::new(1000);
    assert!(node.admit_write(NOW, (create_caller(1), true), 100_000));
    node.rates.release_rows(NOW, create_caller(1), true);
    for _ in 0..2 {
        let account = node.rates.accounts.values().next().unwrap();
        assert_eq!(account.get_delay(NOW, Purpose::Writes), Some(Duration::from_secs(99)));
        visit_rows(ORDERS, 50_000, 1, |touch| node.rates.debit_rows(NOW, &node.catalog, &touch));
    }
    node.assert_debt_secs(100);
}

#[test]
fn count_reused_request_id_once() {
    let mut node = Node::new(1000);
    assert!((0..2).all(|_| node.admit_write(NOW, (create_caller(1), false), 900)));
    node.rates.release_rows(NOW, create_caller(1), false);
    assert_eq!(node.rates.accounts.values().next().unwrap().pending_bytes, [0.0; 2]);
}

#[test]
fn keep_debt_when_write_rate_is_lowered_and_raised() {
    // Each step sets a rate and writes that many bytes.
    for (steps, debt_secs) in [
        (&[(1000, 100_000), (10, 0)][..], 100),
        (&[(1000, 100_000), (10, 0), (1000, 0)], 100),
        (&[(1000, 100_000), (100, 0), (10, 0), (500, 0), (10, 0), (1000, 0)], 100),
        (&[(1000, 100_000), (10, 0), (2000, 0), (4000, 0)], 25),
        (&[(1000, 100), (10, 100_000), (1000, 0)], 100),
        (&[(1000, 1_000_000), (0, 0), (100_000, 0)], 10),
    ] {
        let mut node = Node::new(1000);
        for (rate, row_bytes) in steps {
            node.set_rate(Some(*rate));
            assert!(*row_bytes == 0 || node.write_bytes(NOW, *row_bytes));
        }
        node.assert_debt_secs(debt_secs);
    }
}

#[test]
fn pay_charge_that_arrives_after_a_raise_at_the_raised_write_rate() {
    let (mut sender, mut receiver) = (Node::new(1000), Node::new(1000));
    assert!(sender.write_bytes(NOW, 1_000_000));
    receiver.set_rate(Some(100_000));
    receiver.rates.add_charges(NOW, Duration::ZERO, NodeId(1), &sender.take_charges());
    receiver.assert_debt_secs(10);
}

#[test]
fn forget_debt_and_pending_writes_with_removed_write_rate() {
    let mut node = Node::new(1000);
    assert!(
        node.admit_write(NOW, (create_caller(1), false), 500) && node.write_bytes(NOW, 100_000)
    );
    [None, Some(1000)].into_iter().for_each(|rate| node.set_rate(rate));
    assert!(node.write_bytes(NOW, 100_000));
    node.rates.release_rows(NOW, create_caller(1), false);
    node.assert_debt_secs(100);
}

#[test]
fn keep_whole_charge_that_is_sent_while_write_rate_is_lowered() {
    // The charge is sent, and received twice, before the change with this index.
    for sent_before in 0..3 {
        let mut nodes = [Node::new(1000), Node::new(1000)];
        assert!(nodes[0].write_bytes(NOW, 100_000));
        for (index, rate) in [10, 1000, 1000].into_iter().enumerate() {
            if index == sent_before {
                let charges = nodes[0].take_charges();
                (0..2).for_each(|_| {
                    nodes[1].rates.add_charges(NOW, Duration::ZERO, NodeId(1), &charges)
                });
            }
            nodes.iter_mut().for_each(|node| node.set_rate(Some(rate)));
        }
        nodes.iter_mut().for_each(|node| node.assert_debt_secs(100));
    }
}

#[test]
fn keep_maintenance_debt_after_write_rate_is_lowered_and_restored() {
    let mut node = Node::new(1000);
    assert!(node.write_rows(NOW, KEYS, 500_000, -1));
    [10, 1000].into_iter().for_each(|rate| node.set_rate(Some(rate)));
    assert!(!node.write_rows(NOW, KEYS, 1, -1));
}
