//! The transactions of an ordered stream commit as a prefix, in order and once, and an opening tells
//! exactly which of its predecessors' have.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::contents::Observation as Evidence;
use super::preconditions::TimestampBounds;
use crate::history::{Observation, Reply};
use crate::operations::{Operations, Span};
use crate::report::{Findings, report_violation};

struct Submission<'a> {
    span: Span<'a>,
    /// Whether the store reported that it had no effect.
    has_failed: bool,
    is_merged: bool,
    /// Set if it is known to have committed.
    bounds: Option<TimestampBounds>,
    evidence: Evidence<'a>,
}

impl Submission<'_> {
    /// Returns whether it had certainly not committed by `timestamp`.
    fn is_absent_at(&self, timestamp: u64) -> bool {
        self.has_failed || self.evidence.absent.is_some_and(|read| read.timestamp >= timestamp)
    }
}

#[derive(Default)]
struct Stream<'a> {
    /// By epoch: the position that it returned, and when.
    openings: BTreeMap<u64, (u64, Span<'a>)>,
    /// By position and epoch.
    submissions: BTreeMap<(u64, u64), Submission<'a>>,
}

/// `evidence` and `found_writes` are about the indeterminate writes, by operation index.
pub fn check_streams<'a>(
    operations: &'a Operations,
    evidence: &FxHashMap<usize, Evidence<'a>>,
    found_writes: &FxHashMap<usize, TimestampBounds>,
    findings: &Findings,
) {
    let (mut streams, mut submitted) = (BTreeMap::<u64, Stream<'_>>::new(), FxHashMap::default());
    for (span, observation) in operations.iter_observations() {
        match *observation {
            Observation::StreamOpened { stream, epoch, position } => {
                let openings = &mut streams.entry(stream).or_default().openings;
                if let Some((_, other)) = openings.insert(epoch, (position, span)) {
                    report_violation!(
                        findings,
                        Fenced,
                        "{span} and {other} opened stream={stream} in epoch={epoch}"
                    );
                }
            }
            Observation::Submitted { commit, stream, epoch, position, is_merged } => {
                let key = (&span.process.header.process, commit);
                submitted.insert(key, (stream, (position, epoch), is_merged));
            }
            _ => {}
        }
    }
    for (index, operation) in operations.iter().enumerate().take_while(|_| !submitted.is_empty()) {
        let span = operation.span;
        let key = (&span.process.header.process, operation.call_id);
        let Some(&(stream, key, is_merged)) = submitted.get(&key) else { continue };
        let bounds = match *operation.reply {
            Reply::Committed { timestamp } => {
                Some(TimestampBounds { above: timestamp.saturating_sub(1), at_most: timestamp })
            }
            _ => found_writes.get(&index).copied(),
        };
        let evidence = evidence.get(&index).copied().unwrap_or_default();
        let has_failed = !operation.is_successful() && !operation.is_indeterminate();
        let submission = Submission { span, has_failed, is_merged, bounds, evidence };
        streams.entry(stream).or_default().submissions.insert(key, submission);
    }
    for stream in streams.values() {
        stream.check_order(findings);
        stream.check_openings(findings);
    }
}

impl Stream<'_> {
    fn check_order(&self, findings: &Findings) {
        let mut previous: Option<(u64, Span<'_>, TimestampBounds)> = None;
        // By epoch, the submissions since the latest one that is known to have committed.
        let mut unconfirmed = BTreeMap::<u64, Vec<&Submission<'_>>>::new();
        for (&(position, epoch), submission) in &self.submissions {
            let (span, earlier) = (submission.span, unconfirmed.entry(epoch).or_default());
            let Some(bounds) = submission.bounds else {
                earlier.push(submission);
                continue;
            };
            if let Some(missing) = earlier.drain(..).find(|it| it.is_absent_at(bounds.at_most)) {
                let missing = missing.span;
                report_violation!(
                    findings,
                    SavedAndAtomic,
                    "{span} committed without {missing}, which precedes it in its stream"
                );
            }
            match previous.replace((position, span, bounds)) {
                Some((other_position, other, _)) if other_position == position => {
                    report_violation!(
                        findings,
                        SavedAndAtomic,
                        "{span} and {other} both committed at position={position} of their stream"
                    );
                }
                Some((_, other, earlier))
                    if bounds.at_most <= earlier.above + u64::from(!submission.is_merged) =>
                {
                    report_violation!(
                        findings,
                        ForwardOnly,
                        "{span} did not commit after {other}, which precedes it in its stream"
                    );
                }
                _ => {}
            }
        }
    }

    /// Compares each submission with the first later opening. One that was not recorded may lie
    /// between them, but nothing is submitted under it.
    fn check_openings(&self, findings: &Findings) {
        for (&(position, epoch), submission) in &self.submissions {
            let Some((_, &(resumed_at, opening))) = self.openings.range(epoch + 1..).next() else {
                continue;
            };
            let span = submission.span;
            let is_absent_later = submission.evidence.absent.is_some_and(|read| {
                let mut later =
                    self.submissions.range((resumed_at, 0)..).filter_map(|it| it.1.bounds);
                later.next().is_some_and(|bounds| read.timestamp >= bounds.at_most)
            });
            if position >= resumed_at && submission.bounds.is_some() {
                report_violation!(
                    findings,
                    Fenced,
                    "{span} committed at position={position}, but the later opening {opening} resumed at {resumed_at}"
                );
            } else if position < resumed_at && (submission.has_failed || is_absent_later) {
                report_violation!(
                    findings,
                    SavedAndAtomic,
                    "{span} did not commit at position={position}, but the later opening {opening} resumed at {resumed_at}"
                );
            }
        }
    }
}
