//! The intervals that a capture could not save.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use jovial_client::{CollectionId, Timestamp};
use serde::{Deserialize, Serialize};

/// The timestamps `start..end`, which cannot be restored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uncovered {
    /// `None` for every tenant.
    pub tenant: Option<Arc<str>>,
    /// The collections that it affects. Empty for all of `tenant`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub collections: BTreeSet<CollectionId>,
    /// The first timestamp.
    pub start: Timestamp,
    /// The first timestamp after it.
    pub end: Timestamp,
    /// What happened, with the name of the first collection.
    pub cause: String,
}

impl Uncovered {
    pub(crate) fn contains(&self, timestamp: Timestamp) -> bool {
        (self.start..self.end).contains(&timestamp)
    }

    /// Returns whether this one has every timestamp and collection of `other`.
    pub(crate) fn includes(&self, other: &Self) -> bool {
        (self.tenant == other.tenant && self.start <= other.start && other.end <= self.end)
            && (self.collections.is_empty()
                || !other.collections.is_empty()
                    && self.collections.is_superset(&other.collections))
    }
}

/// Collects the gaps of one segment, and joins those of a tenant that have one interval and problem.
#[derive(Default)]
pub(super) struct GapBuilder(BTreeMap<(Arc<str>, Timestamp, Timestamp, &'static str), Uncovered>);

impl GapBuilder {
    /// `problem` completes a sentence that starts with `name`.
    pub fn add_gap(
        &mut self,
        (id, name): (CollectionId, &str),
        (start, end): (Timestamp, Timestamp),
        problem: &'static str,
    ) {
        if start >= end {
            return;
        }
        let tenant = Arc::<str>::from(name.split('/').next().unwrap_or_default());
        let create_gap = || {
            let (tenant, cause) = (Some(tenant.clone()), format!("{name} {problem}"));
            Uncovered { tenant, collections: BTreeSet::new(), start, end, cause }
        };
        let gap = self.0.entry((tenant.clone(), start, end, problem)).or_insert_with(create_gap);
        gap.collections.insert(id);
    }

    /// Adds those that `uncovered` lacks to it.
    pub fn finish(self, uncovered: &mut Vec<Uncovered>) {
        let is_new = |gap: &Uncovered| !uncovered.iter().any(|it| it.includes(gap));
        let gaps = Vec::from_iter(self.0.into_values().filter(is_new));
        uncovered.extend(gaps);
    }
}
