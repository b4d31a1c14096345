//! Sinces only rise, and never pass a live hold.
//!
//! A hold counts as live from its grant until its owner sends a downgrade, an advance or a release,
//! and only up to the start of the last successful mutation of its lease.

use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::leases::Leases;
use super::names::Names;
use super::timeline::Timeline;
use crate::history::{Call, Event, Failure, HistoryError, Observation, Reader, Record, Reply};
use crate::operations::{Operations, Process, Span};
use crate::report::{Findings, report_violation};
use crate::staircase::{Sample, Staircase};

/// A source's timestamps below this are offsets.
const TIMELINE_START: u64 = 1_000_000_000_000_000;

pub struct Sinces<'a> {
    /// The sinces that the store revealed, by collection.
    revealed: FxHashMap<u32, Staircase<'a>>,
    /// The timestamp after each refused read that may precede its collection's creation, by the
    /// collection and by whether the holds that forbid the refusal are at offsets. A re-created source
    /// has a gap from `TIMELINE_START` to its creation, which a hold at an offset does not cover.
    early_refusals: FxHashMap<(u32, bool), Staircase<'a>>,
}

impl<'a> Sinces<'a> {
    pub fn check(
        operations: &'a Operations,
        names: &Names<'_>,
        timeline: &Timeline<'_>,
        findings: &Findings,
    ) -> Self {
        // A read from before a collection's creation may be refused whatever its since.
        let may_precede_creation = |collection, timestamp| {
            names
                .get_creation_end(collection)
                .is_some_and(|end| timestamp <= timeline.get_upper_bound(end))
        };
        let mut revealed = FxHashMap::<u32, Vec<Sample<'a>>>::default();
        let mut early_refusals = FxHashMap::<(u32, bool), Vec<Sample<'a>>>::default();
        let mut add_since = |&(collection, value): &(u32, u64), span| {
            revealed.entry(collection).or_default().push(Sample { value, span });
        };
        for operation in operations.iter() {
            match (operation.call, operation.reply) {
                (_, Reply::Described { sinces, .. }) => {
                    sinces.0.iter().for_each(|since| add_since(since, operation.span));
                }
                (
                    Call::Read { collections, timestamp: Some(timestamp) },
                    Reply::Failed(Failure::Compacted),
                ) if collections.len() == 1 => {
                    let (collection, value) = (collections[0], timestamp.saturating_add(1));
                    if !may_precede_creation(collection, *timestamp) {
                        add_since(&(collection, value), operation.span);
                        continue;
                    }
                    for is_offset in [false, true] {
                        if is_offset == (*timestamp < TIMELINE_START)
                            || operations.tables.contains(&collection)
                        {
                            let refusals =
                                early_refusals.entry((collection, is_offset)).or_default();
                            refusals.push(Sample { value, span: operation.span });
                        }
                    }
                }
                _ => {}
            }
        }
        for (span, observation) in operations.iter_observations() {
            if let Observation::Sinces(sinces) = observation {
                sinces.0.iter().for_each(|since| add_since(since, span));
            }
        }
        let since_count = revealed.values().map(Vec::len).sum::<usize>() as u64;
        findings.update_coverage(|coverage| coverage.revealed_sinces = since_count);
        let sinces = Self {
            revealed: revealed.into_par_iter().map(|(id, it)| (id, Staircase::new(it))).collect(),
            early_refusals: early_refusals
                .into_iter()
                .map(|(key, it)| (key, Staircase::new(it)))
                .collect(),
        };
        for operation in operations.iter() {
            if let Reply::Described { sinces: found, .. } | Reply::Held(found) = operation.reply {
                found
                    .0
                    .iter()
                    .for_each(|since| sinces.check_since(*since, operation.span, findings));
            }
        }
        sinces
    }

    /// Checks a since that a call reported or granted.
    fn check_since(&self, (collection, since): (u32, u64), span: Span<'_>, findings: &Findings) {
        if let Some(earlier) = self.find_higher_before(collection, since, span.start) {
            report_violation!(
                findings,
                ForwardOnly,
                "call {span} got since={since} on collection={collection}, after {} revealed {}",
                earlier.span,
                earlier.value
            );
        }
    }

    fn find_higher_before(&self, collection: u32, since: u64, time: u64) -> Option<Sample<'a>> {
        self.revealed.get(&collection)?.find_higher_before(since, time)
    }

    /// Returns evidence from before `time` that a timestamp under a hold at `held` is not readable.
    fn find_hold_violation(&self, collection: u32, held: u64, time: u64) -> Option<Sample<'a>> {
        let refusals = self.early_refusals.get(&(collection, held < TIMELINE_START));
        self.find_higher_before(collection, held, time)
            .or_else(|| refusals?.find_higher_before(held, time))
    }
}

struct HoldSet {
    lease: u64,
    live_until: u64,
    /// The timestamp of each hold, and the time from which it applies.
    holds: FxHashMap<u32, (u64, u64)>,
    /// A new acquire ends the lag of its collection.
    lags: BTreeMap<u32, u64>,
}

struct Owner<'a> {
    process: &'a Process,
    sinces: &'a Sinces<'a>,
    findings: &'a Findings,
    interval_count: u64,
}

pub fn check_holds(
    process: &Process,
    leases: &Leases<'_>,
    sinces: &Sinces<'_>,
    findings: &Findings,
) -> Result<(), HistoryError> {
    if !process.has_holds {
        return Ok(());
    }
    let mut owner = Owner { process, sinces, findings, interval_count: 0 };
    let mut sets = FxHashMap::<u64, HoldSet>::default();
    let mut pending_calls = FxHashMap::default();
    for record in Reader::open(&process.path)? {
        let Record { time, event } = record?;
        let span = process.get_span(time, time);
        match event {
            Event::Call(call_id, call @ Call::AcquireHolds { lease, hold }) => {
                let live_until = leases.get_live_until(lease);
                sets.entry(hold).or_insert(HoldSet {
                    lease,
                    live_until,
                    holds: Default::default(),
                    lags: Default::default(),
                });
                pending_calls.insert(call_id, (span.start, call));
            }
            Event::Call(call_id, call @ Call::Read { .. }) => {
                pending_calls.insert(call_id, (span.start, call));
            }
            Event::Call(_, Call::DowngradeHolds { hold, sinces, .. }) => {
                if let Some(set) = sets.get_mut(&hold) {
                    sinces.0.into_iter().for_each(|since| owner.downgrade(set, since, span.start));
                }
            }
            Event::Call(_, Call::SetHoldLags { hold, lags }) => {
                if let Some(set) = sets.get_mut(&hold) {
                    set.lags.extend(lags.0);
                }
            }
            Event::Call(_, Call::AdvanceHolds { hold, frontier, limits, .. }) => {
                if let Some(set) = sets.get_mut(&hold) {
                    owner.advance_holds(set, frontier, &limits.0, span.start);
                }
            }
            Event::Call(_, Call::ReleaseHolds { hold, .. }) => {
                sets.remove(&hold).inspect(|set| owner.end_set(set, span.start));
            }
            Event::Reply(call_id, reply) => match (pending_calls.remove(&call_id), reply) {
                (Some((start, Call::AcquireHolds { hold, .. })), Reply::Held(granted)) => {
                    if let Some(set) = sets.get_mut(&hold) {
                        set.holds.extend(granted.0.iter().map(|&(id, since)| (id, (since, start))));
                        granted.0.iter().for_each(|(id, _)| _ = set.lags.remove(id));
                    }
                }
                (
                    Some((_, Call::Read { collections, timestamp: Some(timestamp) })),
                    Reply::Failed(Failure::Compacted),
                ) => {
                    owner.check_refusal(&sets, &collections, timestamp, span);
                }
                _ => {}
            },
            _ => {}
        }
    }
    sets.values().for_each(|set| owner.end_set(set, u64::MAX));
    findings.update_coverage(|coverage| coverage.live_hold_intervals += owner.interval_count);
    Ok(())
}

impl Owner<'_> {
    fn downgrade(&mut self, set: &mut HoldSet, (collection, since): (u32, u64), time: u64) {
        if let Some(hold) = set.holds.get_mut(&collection).filter(|hold| since > hold.0) {
            let previous = std::mem::replace(hold, (since, time));
            self.check_interval(set, collection, previous, time);
        }
    }

    fn advance_holds(
        &mut self,
        set: &mut HoldSet,
        frontier: u64,
        limits: &[(u32, u64)],
        time: u64,
    ) {
        let targets = set.lags.iter().map(|(id, lag)| (*id, frontier.saturating_sub(*lag)));
        let mut targets = BTreeMap::from_iter(targets);
        for (id, limit) in limits {
            targets.entry(*id).and_modify(|target| *target = (*target).min(*limit));
        }
        targets.into_iter().for_each(|target| self.downgrade(set, target, time));
    }

    fn end_set(&mut self, set: &HoldSet, time: u64) {
        for (collection, hold) in &set.holds {
            self.check_interval(set, *collection, *hold, time);
        }
    }

    /// Checks a hold at `timestamp`, which its owner kept from `start` to `end`.
    fn check_interval(&mut self, set: &HoldSet, id: u32, (timestamp, start): (u64, u64), end: u64) {
        let end = end.min(set.live_until);
        if end <= start {
            return;
        }
        self.interval_count += 1;
        if let Some(Sample { value, span }) = self.sinces.find_hold_violation(id, timestamp, end) {
            report_violation!(
                self.findings,
                ExactOrRefused,
                "{span} revealed since={value} on collection={id}, which {} held at {timestamp} \
                 until {end} under lease={}",
                self.process.header.process,
                set.lease
            );
        }
    }

    /// Checks a read that was refused as compacted. It does not say which collection is, so only an
    /// owner that holds them all can tell that it is wrong. A read of one collection counts as a
    /// revealed since too, so here it matters only at the very timestamp that was granted.
    fn check_refusal(
        &self,
        sets: &FxHashMap<u64, HoldSet>,
        collections: &[u32],
        timestamp: u64,
        span: Span<'_>,
    ) {
        let covers = |held| held == timestamp || held < timestamp && collections.len() > 1;
        let is_held = |collection| {
            let mut live_sets = sets.values().filter(|set| set.live_until > span.end);
            live_sets.any(|set| set.holds.get(collection).is_some_and(|hold| covers(hold.0)))
        };
        if collections.iter().all(is_held) {
            report_violation!(
                self.findings,
                ExactOrRefused,
                "{span} was refused a read of collections={collections:?} at the held {timestamp}"
            );
        }
    }
}
