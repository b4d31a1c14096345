//! A silent owner's holds are released within 30 s, not counting outages of the store.

use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{Call, Observation, Reply};
use crate::operations::{Operations, Span};
use crate::report::{Findings, report_violation};

const RELEASE_DEADLINE_MICROS: u64 = 30_000_000;

pub fn check_release(operations: &Operations, findings: &Findings) {
    let mut leases_by_process = FxHashMap::<&str, FxHashSet<u64>>::default();
    let mut listings = Vec::new();
    for operation in operations.iter() {
        match (operation.call, operation.reply) {
            (Call::AcquireHolds { lease, .. }, _) => {
                let process = &operation.span.process.header.process;
                leases_by_process.entry(process).or_default().insert(*lease);
            }
            (_, Reply::HoldOwners(owners)) => listings.push((operation.span, owners)),
            _ => {}
        }
    }
    let mut observations: Vec<_> = operations.iter_observations().collect();
    observations.sort_by_key(|(span, _)| span.start);
    let outages = list_outages(&observations);
    for (index, (silenced, observation)) in observations.iter().enumerate() {
        let Observation::Silenced { process } = observation else { continue };
        let Some(leases) = leases_by_process.get(process.as_str()) else { continue };
        let resumption = Observation::Resumed { process: process.clone() };
        let resumed = observations[index..].iter().find(|(_, later)| **later == resumption);
        let end = resumed.map_or(u64::MAX, |(span, _)| span.start);
        let mut is_released = false;
        let mut longest_silence = 0;
        for (span, owners) in &listings {
            if span.start <= silenced.end || span.end >= end {
                continue;
            }
            if owners.iter().any(|owner| leases.contains(owner)) {
                let silence = measure_available_time(silenced.end, span.start, &outages);
                longest_silence = longest_silence.max(silence);
            } else {
                is_released = true;
            }
        }
        findings.update_coverage(|coverage| coverage.released_owners += u64::from(is_released));
        if longest_silence > RELEASE_DEADLINE_MICROS {
            report_violation!(
                findings,
                Released,
                "{process} still had holds {:.1} s after it was silenced at {silenced}",
                longest_silence as f64 / 1e6
            );
        }
    }
}

/// Returns the disjoint (start, end) intervals in which at least one outage was in progress.
fn list_outages(observations: &[(Span<'_>, &Observation)]) -> Vec<(u64, u64)> {
    let mut outages = Vec::new();
    let mut depth = 0u32;
    for (span, observation) in observations {
        match observation {
            Observation::OutageStarted => {
                if depth == 0 {
                    outages.push((span.start, u64::MAX));
                }
                depth += 1;
            }
            Observation::OutageEnded if depth > 0 => {
                depth -= 1;
                if let (0, Some(outage)) = (depth, outages.last_mut()) {
                    outage.1 = span.end;
                }
            }
            _ => {}
        }
    }
    outages
}

fn measure_available_time(start: u64, end: u64, outages: &[(u64, u64)]) -> u64 {
    let overlaps =
        outages.iter().map(|outage| outage.1.min(end).saturating_sub(outage.0.max(start)));
    overlaps.fold(end - start, u64::saturating_sub)
}
