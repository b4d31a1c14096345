//! The keys that split a collection into ranges.

use jovial_proto::read::Query;
use jovial_types::{KeyRange, Timestamp};

use super::harness::{GROUP, TABLE, TestEngine, query_table};

fn build_query(start: u32, end: u32) -> Query {
    let mut query = query_table(TABLE);
    query.targets[0].range =
        KeyRange::new(start.to_be_bytes().to_vec(), end.to_be_bytes().to_vec());
    query
}

/// Splits the keys `start..end`, and returns the number of rows in each range.
fn count_range_rows(node: &TestEngine, (start, end): (u32, u32), split_count: u32) -> Vec<usize> {
    let mut query = build_query(start, end);
    query.options.split_count = split_count;
    let page = node.engine.pin_read(GROUP, Timestamp(1000), query).read_page().unwrap();
    let rows = page.chunks.iter().flat_map(|chunk| chunk.rows.iter());
    let keys = rows.map(|row| u32::from_be_bytes(row.key.try_into().unwrap()));
    let bounds = Vec::from_iter([start].into_iter().chain(keys).chain([end]));
    assert!(page.next.is_none() && bounds.is_sorted_by(|left, right| left < right), "{bounds:?}");
    bounds.windows(2).map(|it| node.read(1000, &build_query(it[0], it[1])).unwrap().len()).collect()
}

fn assert_even_split(node: &TestEngine, range: (u32, u32), split_count: u32) {
    let counts = count_range_rows(node, range, split_count);
    let mean = counts.iter().sum::<usize>() / split_count as usize;
    assert_eq!(counts.len(), split_count as usize, "{counts:?}");
    assert!(counts.iter().all(|count| count.abs_diff(mean) <= mean / 6), "{counts:?}");
}

#[test]
fn split_skewed_keys_evenly_in_memory_and_on_disk() {
    let node = TestEngine::new();
    // Each write has keys from the whole range, which get sparser.
    for timestamp in 1..=60 {
        node.write_keys((0..500).map(|it| (it * 60 + timestamp as u32).pow(2)), timestamp, 1);
        if timestamp.is_multiple_of(20) {
            assert_even_split(&node, (0, u32::MAX), 16);
            node.write_checkpoint(timestamp);
        }
    }
    node.compact_all().unwrap();
    assert_even_split(&node, (0, u32::MAX), 16);
    assert_even_split(&node, (10_000 * 10_000, 10_300 * 10_300), 3);
}

#[test]
fn return_fewer_ranges_than_keys() {
    let node = TestEngine::new();
    assert_eq!(count_range_rows(&node, (0, 100), 8), [0]);
    node.write_keys(1..4, 1, 1);
    assert_eq!(count_range_rows(&node, (0, 100), 8), [1, 1, 1]);
    node.write_checkpoint(1);
    assert_eq!(count_range_rows(&node, (0, 100), 8), [1, 1, 1]);
    assert_eq!(count_range_rows(&node, (0, 100), 1), [3]);
    assert_eq!(count_range_rows(&node, (50, 100), 8), [0]);
}
