//! Fencing: an epoch has one leader, and a lease that is known to be over changes nothing.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::history::{Call, Failure, Observation, Reply};
use crate::operations::{Operations, Span};
use crate::report::{Findings, report_violation};
use crate::staircase::{Sample, Staircase};

#[derive(Default)]
pub struct Leases<'a> {
    /// The first evidence that each lease was over.
    ends: FxHashMap<u64, Span<'a>>,
    /// A time until which each lease, and so each of its holds, was provably live.
    live_until: FxHashMap<u64, u64>,
}

struct Term<'a> {
    epoch: u64,
    lease: u64,
    span: Span<'a>,
}

impl<'a> Leases<'a> {
    pub fn check(operations: &'a Operations, findings: &Findings) -> Self {
        let mut leases = Self::default();
        let mut terms_by_role = BTreeMap::<_, Vec<_>>::new();
        let mut commit_ranges = FxHashMap::default();
        for operation in operations.iter() {
            let span = operation.span;
            match (operation.call, operation.reply) {
                (Call::Campaign { role }, &Reply::Elected { epoch, lease }) => {
                    terms_by_role.entry(role).or_default().push(Term { epoch, lease, span });
                }
                (Call::Commit { lease, .. }, &Reply::Committed { timestamp }) => {
                    let range = commit_ranges.entry(*lease).or_insert((timestamp, timestamp));
                    *range = (range.0.min(timestamp), range.1.max(timestamp));
                }
                // An append is also fenced when only its write handle is superseded.
                (Call::EndLease { lease }, Reply::Done)
                | (
                    Call::Commit { lease, .. }
                    | Call::AcquireHolds { lease, .. }
                    | Call::DowngradeHolds { lease, .. }
                    | Call::AdvanceHolds { lease, .. },
                    Reply::Failed(Failure::Fenced),
                ) => leases.add_end(*lease, span),
                _ => {}
            }
        }
        for (span, observation) in operations.iter_observations() {
            if let Observation::LeaseEnded { lease } = observation {
                leases.add_end(*lease, span);
            }
        }
        for (role, terms) in &mut terms_by_role {
            terms.sort_by_key(|term| term.epoch);
            check_terms(role, terms, &commit_ranges, findings);
            leases.add_successions(terms);
        }
        leases.check_mutations(operations, findings);
        leases
    }

    pub fn get_end(&self, lease: u64) -> Option<Span<'a>> {
        self.ends.get(&lease).copied()
    }

    pub fn get_live_until(&self, lease: u64) -> u64 {
        self.live_until.get(&lease).copied().unwrap_or(0)
    }

    fn add_end(&mut self, lease: u64, span: Span<'a>) {
        if self.get_end(lease).is_none_or(|known| span.end < known.end) {
            self.ends.insert(lease, span);
        }
    }

    /// Ends each of `terms`, which ascend by epoch, with the first election of a later epoch.
    fn add_successions(&mut self, terms: &[Term<'a>]) {
        let mut first_election: Option<Span<'a>> = None;
        for term in terms.iter().rev() {
            if let Some(span) = first_election {
                self.add_end(term.lease, span);
            }
            if first_election.is_none_or(|span| term.span.end < span.end) {
                first_election = Some(term.span);
            }
        }
    }

    fn check_mutations(&mut self, operations: &Operations, findings: &Findings) {
        let mut late_call_count = 0;
        let mut end_requests = Vec::new();
        for operation in operations.iter() {
            if let Call::EndLease { lease } = operation.call {
                end_requests.push((lease, operation.span.start));
            }
            let Some(lease) = operation.get_acting_lease() else { continue };
            let end = self.get_end(lease).filter(|end| end.end < operation.span.start);
            late_call_count += u64::from(end.is_some());
            if !operation.is_successful() {
                continue;
            }
            let live_until = self.live_until.entry(lease).or_default();
            *live_until = operation.span.start.max(*live_until);
            if let Some(end) = end {
                let span = operation.span;
                report_violation!(
                    findings,
                    Fenced,
                    "mutation {span} succeeded under lease={lease}, which was over by {end}"
                );
            }
        }
        for (lease, time) in end_requests {
            self.live_until.entry(*lease).and_modify(|until| *until = time.min(*until));
        }
        findings.update_coverage(|coverage| coverage.calls_after_fence = late_call_count);
    }
}

/// Checks the `terms` of one role, which ascend by epoch. `commit_ranges` has the lowest and the
/// highest commit timestamp of each lease.
fn check_terms(
    role: &str,
    terms: &[Term<'_>],
    commit_ranges: &FxHashMap<u64, (u64, u64)>,
    findings: &Findings,
) {
    findings.update_coverage(|coverage| coverage.elections += terms.len() as u64);
    for [first, second] in terms.array_windows() {
        if first.epoch == second.epoch {
            let (epoch, first, second) = (first.epoch, first.span, second.span);
            report_violation!(
                findings,
                Fenced,
                "role {role:?} has two leaders in epoch={epoch}: {first} and {second}"
            );
        }
    }
    let epochs =
        Staircase::new(terms.iter().map(|term| Sample { value: term.epoch, span: term.span }));
    let mut earlier_timestamp = None;
    for &Term { epoch, lease, span } in terms {
        if let Some(Sample { value, span: earlier }) = epochs.find_higher_before(epoch, span.start)
        {
            report_violation!(
                findings,
                Fenced,
                "campaign {span} for {role:?} won epoch={epoch} after {earlier} won epoch={value}"
            );
        }
        let Some(&(lowest, highest)) = commit_ranges.get(&lease) else { continue };
        if let Some(earlier) = earlier_timestamp.filter(|earlier| *earlier >= lowest) {
            report_violation!(
                findings,
                Fenced,
                "epoch={epoch} of {role:?} committed at {lowest}, and an earlier one at {earlier}"
            );
        }
        earlier_timestamp = earlier_timestamp.max(Some(highest));
    }
}
