//! Counts beyond 64 bits.

use jovial_core::storage::StorageCommand;
use jovial_proto::read::Query;
use jovial_types::{ErrorKind, KeyRange, Timestamp};

use super::harness::{GROUP, TABLE, TestEngine, get_default_tuning, list_page_rows, query_table};
use super::simulated_disk::SimulatedDisk;
use crate::options::Tuning;

fn read_diffs(node: &TestEngine, timestamp: u64, query: &Query) -> Vec<i64> {
    node.read(timestamp, query).unwrap().into_iter().map(|row| row.4).collect()
}

#[test]
fn keep_the_exact_sum_through_flushes_merges_and_snapshots() {
    // The parts add up to 2^64, which would wrap to 0.
    for (sign, timestamps) in [(1, [10, 10, 10]), (1, [8, 9, 10]), (-1, [10, 10, 10])] {
        let tuning = Tuning { block_bytes: 1, page_bytes: 1, ..get_default_tuning() };
        let node = TestEngine::open(SimulatedDisk::new(), tuning).unwrap();
        let check_refusal = |node: &TestEngine| {
            let mut query = query_table(TABLE);
            query.targets[0].range = KeyRange::single(1_u32.to_be_bytes().to_vec());
            let error = node.engine.pin_read(GROUP, Timestamp(10), query).read_page().unwrap_err();
            assert_eq!(error.kind, ErrorKind::Invalid);
            assert!(error.message.contains("18446744073709551616"), "{error}");
            let diffs = read_diffs(node, 10, &query_table(TABLE)).into_iter().map(i128::from);
            assert_eq!(diffs.sum::<i128>(), 1 + (i128::from(sign) << 64));
        };
        node.write_keys(0..1, 5, 1);
        for (timestamp, diff) in timestamps.into_iter().zip([i64::MAX, i64::MAX, 2]) {
            node.write_keys(1..2, timestamp, sign * diff);
        }
        check_refusal(&node);
        node.write_checkpoint(1);
        check_refusal(&node);
        node.execute(StorageCommand::AdvanceSinces(vec![(TABLE, Timestamp(10))]));
        node.write_checkpoint(2);
        node.compact_all().unwrap();
        check_refusal(&node);

        let peer = TestEngine::new();
        let snapshot = node.send_snapshot(&peer, usize::MAX).unwrap().unwrap();
        peer.execute(StorageCommand::InstallSnapshot { snapshot });
        check_refusal(&peer);
        peer.write_keys([1, 1].into_iter(), 20, -sign * i64::MAX);
        assert_eq!(read_diffs(&peer, 20, &query_table(TABLE)), [1, sign * 2]);
    }
}

#[test]
fn split_a_large_count_for_listens_and_moves() {
    let node = TestEngine::new();
    node.write_keys([1, 1].into_iter(), 10, i64::MAX);
    node.write_keys(1..2, 10, 2);
    let updates = Query { updates_after: Some(Timestamp(0)), ..query_table(TABLE) };
    assert_eq!(read_diffs(&node, 10, &query_table(TABLE)), [i64::MAX, i64::MAX, 2]);
    let page = node.engine.pin_read(GROUP, Timestamp(10), updates.clone()).read_page().unwrap();
    assert_eq!(list_page_rows(&page).map(|row| row.4).collect::<Vec<_>>(), [i64::MAX, i64::MAX, 2]);

    node.write_keys(std::iter::repeat_n(1, 40_000), 10, i64::MAX);
    assert_eq!(node.read(10, &updates).unwrap_err().kind, ErrorKind::Invalid);
}
