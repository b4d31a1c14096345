//! A name is not an identity. A dropped collection takes no write and is not read as current, and
//! its successor does not answer for the timestamps at which the name was its predecessor's.

use std::collections::BTreeMap;

use crate::history::{Call, Reply};
use crate::operations::{Operation, Operations, Span};
use crate::report::{Findings, report_violation};
use crate::staircase::Sample;

/// One collection whose creation was acknowledged.
struct Lifetime<'a> {
    name: &'a str,
    creation: Span<'a>,
    /// When the first call to drop it started.
    drop_start: u64,
    /// The first acknowledged drop.
    drop: Option<Span<'a>>,
    /// Its acknowledged commits.
    commits: Vec<Sample<'a>>,
    /// The highest commit to an earlier collection of the name, whenever it was acknowledged.
    predecessor_commit: Option<Sample<'a>>,
}

pub struct Names<'a>(BTreeMap<u32, Lifetime<'a>>);

impl<'a> Names<'a> {
    pub fn check(operations: &'a Operations, findings: &Findings) -> Self {
        let mut names = Self(operations.iter().filter_map(find_creation).collect());
        if !names.0.is_empty() {
            operations.iter().for_each(|operation| names.add_operation(operation));
            names.link_predecessors();
            operations.iter().for_each(|operation| names.check_operation(operation, findings));
        }
        names
    }

    /// Returns when the creation of `collection` was acknowledged, if it was recorded.
    pub fn get_creation_end(&self, collection: u32) -> Option<u64> {
        self.0.get(&collection).map(|lifetime| lifetime.creation.end)
    }

    /// Lists the tables that a backup at `timestamp`, taken during `span`, must have under their names.
    pub fn list_live_tables(&self, timestamp: u64, span: Span<'_>) -> Vec<(&'a str, u32)> {
        let is_live = |lifetime: &Lifetime<'_>| {
            let commits = || lifetime.commits.iter().map(|commit| commit.value);
            commits().next().is_some()
                && (lifetime.creation.end < span.start || commits().any(|it| it <= timestamp))
                && (lifetime.drop_start > span.end || commits().any(|it| it >= timestamp))
        };
        self.0.iter().filter(|(_, it)| is_live(it)).map(|(id, it)| (it.name, *id)).collect()
    }

    fn add_operation(&mut self, Operation { call, reply, span, .. }: Operation<'a>) {
        match (call, reply) {
            (Call::DropCollection { collection }, _) => {
                let Some(lifetime) = self.0.get_mut(collection) else { return };
                lifetime.drop_start = lifetime.drop_start.min(span.start);
                if *reply == Reply::Done && lifetime.drop.is_none_or(|drop| span.end < drop.end) {
                    lifetime.drop = Some(span);
                }
            }
            (Call::Commit { writes, .. }, &Reply::Committed { timestamp }) => {
                for write in writes {
                    if let Some(lifetime) = self.0.get_mut(&write.collection) {
                        lifetime.commits.push(Sample { value: timestamp, span });
                    }
                }
            }
            _ => {}
        }
    }

    /// Ids ascend, so a name's earlier collections come first.
    fn link_predecessors(&mut self) {
        let mut highest_by_name = BTreeMap::<&str, Option<Sample<'a>>>::new();
        for lifetime in self.0.values_mut() {
            let highest = highest_by_name.entry(lifetime.name).or_default();
            lifetime.predecessor_commit = *highest;
            *highest = lifetime.commits.iter().copied().chain(*highest).max_by_key(|it| it.value);
        }
    }

    fn check_operation(&self, operation: Operation<'_>, findings: &Findings) {
        let span = operation.span;
        let check_live = |collection: &u32| self.check_live(*collection, span, findings);
        let check_time =
            |collection, timestamp| self.check_time(collection, timestamp, span, findings);
        match (operation.call, operation.reply) {
            (Call::Commit { writes, preconditions, .. }, Reply::Committed { .. }) => {
                writes.iter().for_each(|write| check_live(&write.collection));
                preconditions.iter().for_each(|it| check_time(it.collection, it.read_timestamp));
            }
            (Call::Append { collection, .. }, Reply::Done) => check_live(collection),
            (call, Reply::Read { timestamp, slices }) => {
                if let Call::Read { collections, timestamp: None }
                | Call::ReadFreshest { collections } = call
                {
                    collections.iter().for_each(check_live);
                }
                slices.iter().for_each(|slice| check_time(slice.collection, *timestamp));
            }
            _ => {}
        }
    }

    /// Checks a call that wrote `collection`, or read it as current.
    fn check_live(&self, collection: u32, span: Span<'_>, findings: &Findings) {
        let drop = self.0.get(&collection).and_then(|lifetime| lifetime.drop);
        if let Some(drop) = drop.filter(|drop| drop.end < span.start) {
            report_violation!(
                findings,
                ExactOrRefused,
                "call {span} used collection={collection} as current, after {drop} dropped it"
            );
        }
    }

    /// Checks a call that relied on the contents of `collection` at `timestamp`.
    fn check_time(&self, collection: u32, timestamp: u64, span: Span<'_>, findings: &Findings) {
        if let Some(Lifetime { name, predecessor_commit: Some(commit), .. }) =
            self.0.get(&collection)
            && timestamp <= commit.value
        {
            report_violation!(
                findings,
                ExactOrRefused,
                "call {span} used {name:?} (collection={collection}) at {timestamp}, but {} wrote \
                 to an earlier collection of that name at {}",
                commit.span,
                commit.value
            );
        }
    }
}

fn find_creation(
    Operation { call, reply, span, .. }: Operation<'_>,
) -> Option<(u32, Lifetime<'_>)> {
    let (Call::CreateCollection { name }, Reply::Created { collection }) = (call, reply) else {
        return None;
    };
    let lifetime = Lifetime {
        name,
        creation: span,
        drop_start: u64::MAX,
        drop: None,
        commits: Vec::new(),
        predecessor_commit: None,
    };
    Some((*collection, lifetime))
}
