//! The members of a group. A membership entry holds the complete set, and takes effect when applied.

use bytes::Bytes;
use jovial_types::NodeId;
use serde::{Deserialize, Serialize};

use super::durable::{Entry, EntryKind};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// Sorted.
    pub voters: Vec<NodeId>,
    /// Sorted, and disjoint from `voters`.
    pub learners: Vec<NodeId>,
}

impl Membership {
    pub fn from_voters(voters: &[NodeId]) -> Self {
        voters.iter().fold(Self::default(), |membership, voter| membership.with_voter(*voter))
    }

    /// Returns `None` unless `data` encodes a valid membership.
    pub fn decode(data: &[u8]) -> Option<Self> {
        postcard::from_bytes(data).ok().filter(Self::is_valid)
    }

    /// Decodes an entry of kind `Membership`, which was validated when it entered the log.
    pub fn from_entry(entry: &Entry) -> Self {
        Self::decode(&entry.data)
            .unwrap_or_else(|| panic!("invalid membership entry: index={}", entry.index))
    }

    /// Returns whether there is a voter, and the fields keep their invariants.
    pub fn is_valid(&self) -> bool {
        !self.voters.is_empty()
            && !self.contains(NodeId::default())
            && [&self.voters, &self.learners].iter().all(|nodes| nodes.is_sorted_by(|a, b| a < b))
            && self.learners.iter().all(|node| self.voters.binary_search(node).is_err())
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a membership is serializable").into()
    }

    pub fn to_entry(&self, term: u64, index: u64) -> Entry {
        Entry { index, term, kind: EntryKind::Membership, data: self.encode() }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.voters.iter().chain(&self.learners).copied()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes().any(|member| member == node)
    }

    pub fn without(&self, node: NodeId) -> Self {
        let filter =
            |nodes: &[NodeId]| nodes.iter().copied().filter(|member| *member != node).collect();
        Self { voters: filter(&self.voters), learners: filter(&self.learners) }
    }

    pub fn with_voter(&self, node: NodeId) -> Self {
        let mut next = self.without(node);
        next.voters.push(node);
        next.voters.sort_unstable();
        next
    }

    /// Returns the membership whose voters are `voters`, and in which every other member is a learner.
    pub fn with_voters(&self, voters: &[NodeId]) -> Self {
        let others = self.nodes().filter(|node| !voters.contains(node));
        others.fold(Self::from_voters(voters), |membership, node| membership.with_learner(node))
    }

    pub fn with_learner(&self, node: NodeId) -> Self {
        let mut next = self.without(node);
        next.learners.push(node);
        next.learners.sort_unstable();
        next
    }
}
