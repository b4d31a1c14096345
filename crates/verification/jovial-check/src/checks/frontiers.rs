//! A subscriber's uppers never fall, never outrun the appends, and bind every later call.
//!
//! Sweeps one file in time order, together with the calls of all processes.

use rustc_hash::FxHashMap;

use super::timeline::Timeline;
use super::uppers::{UpperEvent, Uppers};
use crate::history::{Event, HistoryError, Observation, Reader, Record, TableGroupUpper};
use crate::operations::{Process, Span};
use crate::report::{Findings, report_violation};
use crate::staircase::Sample;

pub fn check_frontiers(
    process: &Process,
    timeline: &Timeline<'_>,
    uppers: &Uppers<'_>,
    findings: &Findings,
) -> Result<(), HistoryError> {
    if !process.has_frontiers {
        return Ok(());
    }
    let mut subscriber = Subscriber {
        findings,
        remaining_floors: &timeline.floors,
        remaining_events: &uppers.events,
        span: process.get_span(0, 0),
        highest_table_upper: 0,
        groups: FxHashMap::default(),
        collections: FxHashMap::default(),
    };
    let mut change_count = 0;
    for record in Reader::open(&process.path)? {
        let Record { time, event: Event::Observation(observation) } = record? else { continue };
        match observation {
            Observation::TableGroup { group, tables } => subscriber.set_group(group, tables),
            Observation::Frontiers { table_groups, table_uppers, source_uppers } => {
                change_count += table_groups.len() + table_uppers.0.len() + source_uppers.0.len();
                let span = process.get_span(time, time);
                subscriber.check_calls_until(span.end);
                subscriber.span = span;
                table_groups.into_iter().for_each(|change| subscriber.raise_group(change));
                table_uppers
                    .0
                    .into_iter()
                    .for_each(|(id, upper)| subscriber.raise_table(id, upper));
                for (id, upper) in source_uppers.0 {
                    subscriber.raise_source(id, upper);
                }
            }
            _ => {}
        }
    }
    subscriber.check_calls_until(u64::MAX);
    findings.update_coverage(|coverage| coverage.frontier_changes += change_count as u64);
    Ok(())
}

#[derive(Default)]
struct Group {
    upper: u64,
    tables: Vec<u32>,
    lagging_tables: Vec<u32>,
}

#[derive(Default)]
struct Collection {
    upper: u64,
    /// The group whose upper applies too, unless `is_lagging`.
    group: Option<u32>,
    is_lagging: bool,
    /// The highest upper that an append has tried to set, if it is a source with recorded appends.
    attempted_upper: Option<u64>,
}

struct Subscriber<'a> {
    findings: &'a Findings,
    remaining_floors: &'a [Sample<'a>],
    remaining_events: &'a [UpperEvent],
    /// The time of the last change.
    span: Span<'a>,
    highest_table_upper: u64,
    groups: FxHashMap<u32, Group>,
    collections: FxHashMap<u32, Collection>,
}

impl Subscriber<'_> {
    /// Returns the state of `id`, with its group's upper applied.
    fn get_collection(&mut self, id: u32) -> &mut Collection {
        let collection = self.collections.entry(id).or_default();
        if let Some(group) = collection.group.filter(|_| !collection.is_lagging) {
            collection.upper = collection.upper.max(self.groups[&group].upper);
        }
        collection
    }

    /// Checks the calls that started by `time` against the uppers seen before they started.
    fn check_calls_until(&mut self, time: u64) {
        let (findings, seen) = (self.findings, self.span);
        while let [Sample { value, span }, rest @ ..] = self.remaining_floors
            && span.start <= time
        {
            self.remaining_floors = rest;
            let upper = self.highest_table_upper;
            if upper.saturating_sub(1) > *value {
                report_violation!(
                    findings,
                    ForwardOnly,
                    "commit or latest read {span} is ordered at {value}, after {seen} had seen \
                     table upper={upper}"
                );
            }
        }
        while let [event, rest @ ..] = self.remaining_events
            && event.time <= time
        {
            self.remaining_events = rest;
            let collection = self.get_collection(event.collection);
            if !event.is_found {
                collection.attempted_upper = collection.attempted_upper.max(Some(event.upper));
            } else if collection.upper > event.upper {
                report_violation!(
                    findings,
                    ForwardOnly,
                    "a call at {} found upper={} on collection={}, after {seen} had seen {}",
                    event.time,
                    event.upper,
                    event.collection,
                    collection.upper
                );
            }
        }
    }

    fn set_group(&mut self, group: u32, tables: Vec<u32>) {
        for id in std::mem::take(&mut self.groups.entry(group).or_default().tables) {
            let collection = self.get_collection(id);
            collection.group.take_if(|current| *current == group);
        }
        for &id in &tables {
            let collection = self.get_collection(id);
            (collection.group, collection.is_lagging) = (Some(group), false);
        }
        // The previous upper of the group says nothing about its new tables.
        self.groups.insert(group, Group { tables, ..Group::default() });
    }

    fn raise_group(
        &mut self,
        TableGroupUpper { group: id, upper, lagging_tables }: TableGroupUpper,
    ) {
        let previously_lagging =
            std::mem::take(&mut self.groups.entry(id).or_default().lagging_tables);
        for &(table, upper) in &lagging_tables.0 {
            self.raise_table(table, upper);
        }
        for table in previously_lagging {
            self.get_collection(table).is_lagging = false;
        }
        for (table, _) in &lagging_tables.0 {
            self.collections.entry(*table).or_default().is_lagging = true;
        }
        let group = self.groups.entry(id).or_default();
        if upper < group.upper {
            let (span, previous) = (self.span, group.upper);
            report_violation!(
                self.findings,
                ForwardOnly,
                "{span} saw the upper of table group={id} fall from {previous} to {upper}"
            );
        }
        group.upper = upper;
        group.lagging_tables = lagging_tables.0.into_iter().map(|(table, _)| table).collect();
        self.highest_table_upper = self.highest_table_upper.max(upper);
    }

    fn raise_table(&mut self, id: u32, upper: u64) {
        self.highest_table_upper = self.highest_table_upper.max(upper);
        self.raise_collection(id, upper);
    }

    fn raise_source(&mut self, id: u32, upper: u64) {
        let attempted_upper = self.raise_collection(id, upper).attempted_upper;
        if let Some(attempted) = attempted_upper.filter(|attempted| upper > *attempted) {
            let span = self.span;
            report_violation!(
                self.findings,
                ForwardOnly,
                "{span} saw upper={upper} on collection={id}, but no append had passed {attempted}"
            );
        }
    }

    fn raise_collection(&mut self, id: u32, upper: u64) -> &Collection {
        let (findings, span) = (self.findings, self.span);
        let collection = self.get_collection(id);
        let previous = std::mem::replace(&mut collection.upper, upper);
        if upper < previous {
            report_violation!(
                findings,
                ForwardOnly,
                "{span} saw the upper of collection={id} fall from {previous} to {upper}"
            );
        }
        collection
    }
}
