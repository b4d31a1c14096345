//! Uppers only rise, and a source's appends form one chain in which write handles do not overlap.

use std::collections::BTreeMap;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{Call, Reply};
use crate::operations::{Operations, Span};
use crate::report::{Findings, report_violation};
use crate::staircase::{Sample, Staircase};

#[derive(Clone, Copy)]
pub struct Append<'a> {
    pub generation: u64,
    pub expected_upper: u64,
    pub new_upper: u64,
    pub span: Span<'a>,
    /// The index of the call among all operations.
    pub operation_index: usize,
}

#[derive(Default)]
struct Collection<'a> {
    /// The appends that took effect, and each opening of a handle as an empty append.
    chain: Vec<Append<'a>>,
    indeterminate_appends: Vec<Append<'a>>,
    /// The generation of each opened handle.
    generations: Vec<Sample<'a>>,
    described_uppers: Vec<Sample<'a>>,
}

/// A call that started at `time` found `upper` on `collection`, or tried to set it.
#[derive(Clone, Copy)]
pub struct UpperEvent {
    pub time: u64,
    pub upper: u64,
    pub collection: u32,
    pub is_found: bool,
}

pub struct Uppers<'a> {
    collections: FxHashMap<u32, Collection<'a>>,
    /// In order of time.
    pub events: Vec<UpperEvent>,
    /// The operation indexes of indeterminate appends that a later upper shows to have succeeded.
    pub implied_appends: FxHashSet<usize>,
}

impl<'a> Uppers<'a> {
    pub fn check(operations: &'a Operations, findings: &Findings) -> Self {
        let mut collections = group_by_collection(operations);
        let mut events: Vec<_> = collections
            .par_iter()
            .flat_map_iter(|(id, collection)| collection.list_events(*id))
            .collect();
        events.par_sort_unstable_by_key(|event| event.time);
        let implied_appends = collections
            .par_iter_mut()
            .flat_map_iter(|(&id, collection)| {
                collection.check_real_time_order(id, findings);
                let implied_appends = collection.add_implied_appends(id, findings);
                check_chain(id, &mut collection.chain, findings);
                implied_appends
            })
            .collect();
        Self { collections, events, implied_appends }
    }

    /// Checks that the indeterminate appends that reads contain fit into their chains.
    pub fn check_found_appends(&self, is_found: impl Fn(usize) -> bool, findings: &Findings) {
        for (&id, collection) in &self.collections {
            let appends = collection.indeterminate_appends.iter();
            let mut chain: Vec<_> =
                appends.filter(|append| is_found(append.operation_index)).copied().collect();
            if !chain.is_empty() {
                chain.extend(&collection.chain);
                check_chain(id, &mut chain, findings);
            }
        }
    }
}

fn group_by_collection(operations: &Operations) -> FxHashMap<u32, Collection<'_>> {
    let mut collections = FxHashMap::<u32, Collection<'_>>::default();
    for (operation_index, operation) in operations.iter().enumerate() {
        let span = operation.span;
        match (operation.call, operation.reply) {
            (&Call::Append { collection, generation, expected_upper, new_upper, .. }, _) => {
                let append =
                    Append { generation, expected_upper, new_upper, span, operation_index };
                if operation.is_successful() {
                    collections.entry(collection).or_default().chain.push(append);
                } else if operation.is_indeterminate() {
                    collections.entry(collection).or_default().indeterminate_appends.push(append);
                }
            }
            (Call::OpenWriters { collections: ids, .. }, Reply::Writers(writers)) => {
                for (id, &(generation, upper)) in ids.iter().zip(writers) {
                    let collection = collections.entry(*id).or_default();
                    collection.generations.push(Sample { value: generation, span });
                    collection.chain.push(Append {
                        generation,
                        expected_upper: upper,
                        new_upper: upper,
                        span,
                        operation_index,
                    });
                }
            }
            (_, Reply::Described { uppers, .. }) => {
                for &(id, value) in &uppers.0 {
                    let collection = collections.entry(id).or_default();
                    collection.described_uppers.push(Sample { value, span });
                }
            }
            _ => {}
        }
    }
    collections
}

impl<'a> Collection<'a> {
    /// Iterates over the uppers that calls found when they took effect.
    fn iter_found_uppers(&self) -> impl Iterator<Item = Sample<'a>> {
        let expected_uppers =
            self.chain.iter().map(|link| Sample { value: link.expected_upper, span: link.span });
        expected_uppers.chain(self.described_uppers.iter().copied())
    }

    /// Returns the upper of a source before its first append, or `None` for a table.
    fn get_initial_upper(&self) -> Option<u64> {
        let appends = self.chain.iter().chain(&self.indeterminate_appends);
        let lowest = appends.map(|append| append.expected_upper).min()?;
        Some(self.described_uppers.iter().fold(lowest, |lowest, upper| lowest.min(upper.value)))
    }

    fn list_events(&self, collection: u32) -> Vec<UpperEvent> {
        let appends = self.chain.iter().chain(&self.indeterminate_appends);
        let attempted = appends
            .filter(|append| append.new_upper > append.expected_upper)
            .map(|append| (append.span.start, append.new_upper, false));
        let initial = self.get_initial_upper().map(|upper| (0, upper, false));
        let found = self.iter_found_uppers().map(|found| (found.span.start, found.value, true));
        let events = attempted.chain(initial).chain(found);
        events
            .map(|(time, upper, is_found)| UpperEvent { time, upper, collection, is_found })
            .collect()
    }

    fn check_real_time_order(&mut self, id: u32, findings: &Findings) {
        let new_uppers =
            self.chain.iter().map(|link| Sample { value: link.new_upper, span: link.span });
        let uppers = Staircase::new(new_uppers.chain(self.described_uppers.iter().copied()));
        for Sample { value, span } in self.iter_found_uppers() {
            if let Some(earlier) = uppers.find_higher_before(value, span.start) {
                report_violation!(
                    findings,
                    ForwardOnly,
                    "call {span} found upper={value} on collection={id}, after {} revealed {}",
                    earlier.span,
                    earlier.value
                );
            }
        }
        let generations = Staircase::new(self.generations.iter().copied());
        for &Append { generation, span, .. } in &self.chain {
            if let Some(earlier) = generations.find_higher_before(generation, span.start) {
                report_violation!(
                    findings,
                    Fenced,
                    "call {span} succeeded with generation={generation} on collection={id}, after \
                     {} opened generation={}",
                    earlier.span,
                    earlier.value
                );
            }
        }
        self.generations.sort_by_key(|generation| generation.value);
        for [first, second] in self.generations.array_windows() {
            if first.value == second.value {
                let (generation, first, second) = (first.value, first.span, second.span);
                report_violation!(
                    findings,
                    Fenced,
                    "{first} and {second} both opened generation={generation} of collection={id}"
                );
            }
        }
    }

    /// Finds the append that set each upper. Moves it to the chain if it is indeterminate and the
    /// only candidate, and returns the operation indexes of those moved.
    fn add_implied_appends(&mut self, id: u32, findings: &Findings) -> Vec<usize> {
        let Some(initial_upper) = self.get_initial_upper() else { return Vec::new() };
        let links = self.chain.iter().filter(|link| link.new_upper > link.expected_upper);
        let explained: FxHashSet<_> =
            links.map(|link| link.new_upper).chain([initial_upper]).collect();
        let mut unexplained: BTreeMap<_, _> = self
            .iter_found_uppers()
            .filter(|found| !explained.contains(&found.value))
            .map(|found| (found.value, found.span))
            .collect();
        let mut implied_appends = Vec::new();
        while let Some((upper, span)) = unexplained.pop_last() {
            let appends = self.indeterminate_appends.iter().enumerate();
            let candidates: Vec<_> = appends
                .filter(|(_, append)| append.new_upper == upper && append.expected_upper < upper)
                .map(|(index, _)| index)
                .collect();
            match candidates[..] {
                [] => report_violation!(
                    findings,
                    SavedAndAtomic,
                    "call {span} found upper={upper} on collection={id}, which no append set"
                ),
                [index] => {
                    let append = self.indeterminate_appends.swap_remove(index);
                    if !explained.contains(&append.expected_upper) {
                        unexplained.insert(append.expected_upper, append.span);
                    }
                    implied_appends.push(append.operation_index);
                    self.chain.push(append);
                }
                _ => {}
            }
        }
        implied_appends
    }
}

fn check_chain(id: u32, chain: &mut [Append<'_>], findings: &Findings) {
    chain.sort_unstable_by_key(|link| (link.expected_upper, link.new_upper, link.generation));
    for [first, second] in chain.array_windows() {
        let spans = format_args!("{} and {}", first.span, second.span);
        if second.expected_upper < first.new_upper {
            report_violation!(
                findings,
                ForwardOnly,
                "{spans} overlap on collection={id}: new_upper={}, next expected_upper={}",
                first.new_upper,
                second.expected_upper
            );
        } else if second.generation < first.generation {
            report_violation!(
                findings,
                Fenced,
                "{spans} on collection={id}: generation={} appended at {} after generation={}",
                second.generation,
                second.expected_upper,
                first.generation
            );
        }
    }
}
