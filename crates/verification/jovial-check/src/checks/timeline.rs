//! Real-time order: a commit is above, and a latest read is at or above, every timestamp that any
//! process had learned before the call started.

use rayon::slice::ParallelSliceMut;

use super::leases::Leases;
use crate::history::{Call, Reply};
use crate::operations::{Operations, Span};
use crate::report::{Findings, report_violation};
use crate::staircase::{Sample, Staircase};

pub struct Timeline<'a> {
    revealed: Staircase<'a>,
    /// For each commit and latest read, in order of start, the highest timestamp that may have
    /// been revealed before it.
    pub floors: Vec<Sample<'a>>,
    /// The lowest value in `floors[index..]`.
    lowest_floors: Vec<u64>,
}

impl<'a> Timeline<'a> {
    pub fn check(operations: &'a Operations, leases: &Leases<'a>, findings: &Findings) -> Self {
        let (mut revealed, mut floors) = (Vec::new(), Vec::new());
        let is_table = |collection: &u32| operations.tables.contains(collection);
        for operation in operations.iter() {
            let span = operation.span;
            match (operation.call, operation.reply) {
                (Call::Commit { lease, .. }, &Reply::Committed { timestamp }) => {
                    floors.push(Sample { value: timestamp.saturating_sub(1), span });
                    // The end of a lease reveals its expiry, which is above all its commits.
                    let end = leases.get_end(*lease).map_or(span.end, |end| end.end.min(span.end));
                    revealed.push(Sample { value: timestamp, span: Span { end, ..span } });
                }
                (Call::Read { collections, timestamp }, &Reply::Read { timestamp: value, .. }) => {
                    if timestamp.is_none() {
                        floors.push(Sample { value, span });
                    }
                    if timestamp.is_none() || collections.iter().any(is_table) {
                        revealed.push(Sample { value, span });
                    }
                }
                (Call::ReadFreshest { collections }, &Reply::Read { timestamp: value, .. })
                    if collections.iter().any(is_table) =>
                {
                    revealed.push(Sample { value, span });
                }
                (_, &Reply::BackedUp { timestamp: value, .. }) => {
                    floors.push(Sample { value, span })
                }
                (_, Reply::Described { uppers, .. }) => {
                    let uppers = uppers.0.iter().filter(|(collection, _)| is_table(collection));
                    let highest = uppers.map(|(_, upper)| upper.saturating_sub(1)).max();
                    revealed.extend(highest.map(|value| Sample { value, span }));
                }
                _ => {}
            }
        }
        let revealed = Staircase::new(revealed);
        floors.par_sort_unstable_by_key(|floor| floor.span.start);
        for &Sample { value, span } in &floors {
            if let Some(earlier) = revealed.find_higher_before(value, span.start) {
                report_violation!(
                    findings,
                    ForwardOnly,
                    "commit or latest read {span} is ordered at {value}, after {} revealed {}",
                    earlier.span,
                    earlier.value
                );
            }
        }
        let mut lowest_floors: Vec<_> = floors.iter().map(|floor| floor.value).collect();
        for index in (1..floors.len()).rev() {
            lowest_floors[index - 1] = lowest_floors[index - 1].min(lowest_floors[index]);
        }
        Self { revealed, floors, lowest_floors }
    }

    /// Returns a timestamp below every commit that started at `time`.
    pub fn get_lower_bound(&self, time: u64) -> u64 {
        self.revealed.get_highest_before(time).map_or(0, |sample| sample.value)
    }

    /// Returns a timestamp at or above everything that was published by `time`.
    pub fn get_upper_bound(&self, time: u64) -> u64 {
        let index = self.floors.partition_point(|floor| floor.span.start <= time);
        self.lowest_floors.get(index).copied().unwrap_or(u64::MAX)
    }
}
