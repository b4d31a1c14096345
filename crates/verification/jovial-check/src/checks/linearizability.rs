//! A second opinion on the timeline and on elections, from the outside checker `porcupine-rs`.
//!
//! Both are registers whose value never falls, so any subset of a valid history is valid. The
//! search is exponential in the concurrency, so it gets a subset with bounded concurrency.

use std::collections::BTreeMap;

use rayon::prelude::*;

use crate::Promise;
use crate::history::{Call, Reply};
use crate::operations::Operations;
use crate::report::Findings;
use crate::staircase::Sample;

const MAX_CONCURRENCY: usize = 6;
const WINDOW_OPERATIONS: usize = 1024;

/// An operation is (value, whether a later operation may have the same value).
#[derive(Clone, Debug)]
struct RisingRegister;

impl porcupine_rs::Model for RisingRegister {
    /// The lowest value that the next operation may have.
    type State = u128;
    type Op = (u128, bool);
    type Metadata = ();

    fn init() -> u128 {
        0
    }

    fn step(lowest: &u128, &(value, is_repeatable): &Self::Op) -> (bool, u128) {
        (value >= *lowest, value + u128::from(!is_repeatable))
    }
}

pub fn check_linearizability(operations: &Operations, findings: &Findings) {
    let mut timeline = Vec::new();
    let mut elections = BTreeMap::<_, Vec<_>>::new();
    for operation in operations.iter() {
        let span = operation.span;
        match (operation.call, operation.reply) {
            (_, &Reply::Committed { timestamp: value }) => {
                timeline.push((Sample { value, span }, false));
            }
            (Call::Read { timestamp: None, .. }, &Reply::Read { timestamp: value, .. }) => {
                timeline.push((Sample { value, span }, true));
            }
            (Call::Campaign { role }, &Reply::Elected { epoch: value, .. }) => {
                elections.entry(role).or_default().push((Sample { value, span }, false));
            }
            _ => {}
        }
    }
    check_register("the timeline", Promise::ForwardOnly, timeline, true, findings);
    for (role, terms) in elections {
        check_register(role, Promise::Fenced, terms, false, findings);
    }
}

/// Checks `samples`, each with whether it is a read, which follows the writes of its value.
fn check_register(
    name: &str,
    promise: Promise,
    mut samples: Vec<(Sample<'_>, bool)>,
    is_repeatable: bool,
    findings: &Findings,
) {
    samples.par_sort_unstable_by_key(|(sample, _)| sample.span.start);
    let mut lane_ends = [0; MAX_CONCURRENCY];
    samples.retain(|(Sample { span, .. }, _)| {
        let free_lane = lane_ends.iter_mut().find(|end| **end < span.start);
        free_lane.map(|end| *end = span.end).is_some()
    });
    findings.update_coverage(|coverage| coverage.linearized_operations += samples.len() as u64);
    samples.par_chunks(WINDOW_OPERATIONS).for_each(|window| {
        let to_operation =
            |(Sample { value, span }, is_read): &(Sample<'_>, bool)| porcupine_rs::Operation::<
                RisingRegister,
            > {
                client_id: None,
                call_time: span.start.try_into().unwrap_or(i64::MAX),
                return_time: span.end.try_into().unwrap_or(i64::MAX),
                op: (u128::from(*value) * 2 + u128::from(*is_read), is_repeatable),
                metadata: None,
            };
        if !porcupine_rs::check_operations(&window.iter().map(to_operation).collect::<Vec<_>>()) {
            let first = window[0].0.span;
            let message =
                format_args!("porcupine-rs finds no linearization of {name} from {first} on");
            findings.add_violation(promise, message);
        }
    });
}
