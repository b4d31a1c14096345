//! Snapshot reads, recorded as digests of key ranges.

use std::time::Duration;

use jovial_check::history::{self, Call, Reply, SliceBuilder};
use jovial_client::{Collection, KeyRange, ReadTarget, ReadTime, Result, Timestamp};
use rand::prelude::*;
use rand_distr::Zipf;

use super::context::{Collections, Context};
use super::retry_overloaded;
use crate::generator::{TableSampler, encode_key};
use crate::history::convert_row;
use crate::measurement::{Measurement, OperationKind};
use crate::workload::Reads;

/// The most collections in one read of the audit.
const AUDIT_BATCH_SIZE: usize = 16;

/// The same key range of several collections.
pub struct ReadPlan {
    pub collections: Vec<u32>,
    pub range: history::KeyRange,
}

impl ReadPlan {
    pub fn cover_all_keys(collections: Vec<u32>) -> Self {
        Self { collections, range: history::KeyRange::ALL }
    }

    /// Covers `keys_per_range` adjacent keys among `key_count`, from a start with `key_skew`.
    pub fn draw_range(
        context: &Context,
        tables: Vec<u32>,
        key_count: u32,
        rng: &mut SmallRng,
    ) -> Self {
        let Reads { keys_per_range: length, key_skew, .. } = context.workload().reads;
        let start_count = key_count.saturating_sub(length) + 1;
        let starts = Zipf::new(start_count.into(), key_skew).expect("key_skew is validated");
        let first = u64::from((starts.sample(rng) as u32).clamp(1, start_count) - 1);
        let range = history::KeyRange { first, last: first + u64::from(length) - 1 };
        Self { collections: tables, range }
    }

    /// Draws one of the workload's reads. Its kind is `range_kind`, unless it is a full scan.
    pub fn draw(
        context: &Context,
        sampler: &TableSampler,
        range_kind: OperationKind,
        rng: &mut SmallRng,
    ) -> (OperationKind, Self) {
        let workload = context.workload();
        let tables = sampler.sample_tables(workload.reads.tables_per_read, rng);
        if rng.random_bool(workload.reads.full_scan_fraction) {
            return (OperationKind::FullScan, Self::cover_all_keys(tables));
        }
        (range_kind, Self::draw_range(context, tables, workload.transactions.keys_per_table, rng))
    }
}

pub fn build_target(collection: &Collection, range: history::KeyRange) -> ReadTarget {
    let encode = |key_index| encode_key(key_index).to_vec();
    match range.last.checked_add(1) {
        Some(end) => ReadTarget::range(collection, KeyRange::new(encode(range.first), encode(end))),
        None => ReadTarget::all(collection),
    }
}

/// Reads `plan` at `timestamp`, or at the latest time, page by page. Returns the number of rows.
pub async fn read_snapshot(
    context: &Context,
    collections: &Collections,
    plan: &ReadPlan,
    timestamp: Option<Timestamp>,
) -> Result<u64> {
    let attempt = |timeout| attempt_read(context, collections, plan, timestamp, timeout);
    retry_overloaded(context.workload(), context.get_deadline(), attempt).await
}

async fn attempt_read(
    context: &Context,
    collections: &Collections,
    plan: &ReadPlan,
    timestamp: Option<Timestamp>,
    timeout: Duration,
) -> Result<u64> {
    let numbers = plan.collections.iter();
    let targets: Vec<_> =
        numbers.clone().map(|n| build_target(&collections[*n], plan.range)).collect();
    let mut builders: Vec<_> = numbers.map(|n| SliceBuilder::new(*n, plan.range)).collect();
    let call =
        Call::Read { collections: plan.collections.clone(), timestamp: timestamp.map(|t| t.0) };
    let call_id = context.history.record_call(call);
    let mut row_count = 0;
    let result: Result<Reply> = async {
        let time = timestamp.map_or(ReadTime::Latest, ReadTime::At);
        let mut scan = context.client.with_timeout(timeout).scan(&targets, time).await?;
        while let Some(chunk) = scan.next_chunk().await? {
            let builder = &mut builders[chunk.target_index as usize];
            for row in chunk.rows.iter() {
                builder.push(convert_row(row));
                row_count += 1;
            }
        }
        let slices = builders.into_iter().flat_map(SliceBuilder::finish).collect();
        Ok(Reply::Read { timestamp: scan.timestamp().0, slices })
    }
    .await;
    let outcome = result.as_ref().map(|_| row_count).map_err(Clone::clone);
    context.history.record_reply(call_id, result.map_err(|error| error.kind));
    outcome
}

/// Reads the whole of each of `numbers` after the run, so that the checker finds any lost write.
pub async fn audit_collections(
    context: &Context,
    collections: &Collections,
    numbers: &[u32],
    timestamp: Option<Timestamp>,
) {
    for batch in numbers.chunks(AUDIT_BATCH_SIZE) {
        let plan = ReadPlan::cover_all_keys(batch.to_vec());
        let result = read_snapshot(context, collections, &plan, timestamp).await;
        let is_complete = result.inspect_err(|error| context.log_failure(&"audit", error)).is_ok();
        context.measure(&Measurement::Audit { collection_count: batch.len() as u64, is_complete });
    }
}
