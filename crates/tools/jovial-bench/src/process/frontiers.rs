//! Records when a controller learns of each table upper.

use std::sync::Arc;

use anyhow::Result;
use jovial_check::history::{Observation, TableGroupUpper};
use jovial_client::{CollectionId, FrontierChange, FrontierWatch, GroupId, Timestamp};
use jovial_proto::hops;
use rustc_hash::FxHashMap;

use super::context::Context;
use crate::clock::Micros;
use crate::measurement::Measurement;

/// The history has at most one change of each partition per interval. The measurements have all.
const HISTORY_INTERVAL: Micros = 50_000;

#[derive(Default)]
struct PartitionState {
    tables: Arc<[CollectionId]>,
    table_upper: Timestamp,
    lagging_tables: Vec<(CollectionId, Timestamp)>,
    next_history_time: Micros,
}

struct FrontierRecorder<'a> {
    context: &'a Context,
    numbers: &'a FxHashMap<CollectionId, u32>,
    partitions: FxHashMap<GroupId, PartitionState>,
}

/// Records the changes of `watch` for ever. `numbers` has the number of each watched collection.
pub async fn record_frontiers(
    context: &Context,
    watch: &FrontierWatch,
    numbers: &FxHashMap<CollectionId, u32>,
) -> Result<()> {
    let mut recorder = FrontierRecorder { context, numbers, partitions: FxHashMap::default() };
    loop {
        recorder.record_change(watch.next_change().await?);
    }
}

impl FrontierRecorder<'_> {
    fn record_change(&mut self, change: FrontierChange) {
        let (context, time, partition) = (self.context, self.context.now(), change.partition.0);
        let convert = |entries: &[(CollectionId, Timestamp)]| -> Vec<(u32, u64)> {
            entries.iter().map(|(id, timestamp)| (self.numbers[id], timestamp.0)).collect()
        };
        // A lagging table keeps the commits at and above its upper invisible.
        let uppers = change.lagging_tables.iter().map(|(_, upper)| *upper);
        let upper = uppers.fold(change.table_upper, Timestamp::min);
        hops::trace_timestamp("frame", Some(change.partition), upper.previous());
        let state = self.partitions.entry(change.partition).or_default();
        let has_new_tables = !Arc::ptr_eq(&state.tables, &change.tables);
        if has_new_tables {
            let tables: Vec<u32> = change.tables.iter().map(|id| self.numbers[id]).collect();
            context.measure(&Measurement::PartitionTables { partition, tables: tables.clone() });
            context
                .history
                .record_observation(Observation::TableGroup { group: partition, tables });
            state.tables = change.tables;
        }
        if time >= state.next_history_time {
            state.next_history_time = time + HISTORY_INTERVAL;
            let lagging_tables = convert(&change.lagging_tables).into_iter().collect();
            let group =
                TableGroupUpper { group: partition, upper: change.table_upper.0, lagging_tables };
            context.history.record_observation(Observation::Frontiers {
                table_groups: vec![group],
                table_uppers: Default::default(),
                source_uppers: convert(&change.source_uppers).into_iter().collect(),
            });
        }
        if has_new_tables
            || change.table_upper != state.table_upper
            || change.lagging_tables != state.lagging_tables
        {
            let (table_upper, lagging_tables) =
                (change.table_upper.0, convert(&change.lagging_tables));
            context.measure(&Measurement::Frontier {
                time,
                partition,
                table_upper,
                lagging_tables,
            });
            (state.table_upper, state.lagging_tables) = (change.table_upper, change.lagging_tables);
        }
    }
}
