//! Versioned changes to the members and the roles.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use jovial_proto::control::{
    LeaseState, Member, MembershipDelta, MembershipFilter, OwnerKind, RoleState,
};
use jovial_types::LeaseId;
use serde::{Deserialize, Serialize};

use super::AuthorityState;
use super::lease::Lease;

/// The number of changes that can be sent as a delta.
const HISTORY_LENGTH: usize = 4096;

/// What changed, with the fields that filters select on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Change {
    Member { lease: LeaseId, kind: OwnerKind, cluster: Option<String> },
    Role(Arc<str>),
}

impl Change {
    fn from_lease(lease: LeaseId, entry: &Lease) -> Self {
        match &entry.election {
            Some(election) => Self::Role(election.role.clone()),
            None => {
                Self::Member { lease, kind: entry.owner.kind, cluster: entry.owner.cluster.clone() }
            }
        }
    }

    fn is_selected(&self, filter: &MembershipFilter) -> bool {
        match self {
            Self::Member { kind, cluster, .. } => filter.members.as_ref().is_some_and(|members| {
                members.kind.is_none_or(|expected| expected == *kind)
                    && (members.cluster.is_none() || members.cluster == *cluster)
            }),
            Self::Role(role) => filter.role_prefix.as_ref().is_some_and(|it| role.starts_with(it)),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MembershipLog {
    change_count: u64,
    history: VecDeque<Change>,
}

impl MembershipLog {
    /// Starts at 1, because version 0 asks for a snapshot.
    pub fn version(&self) -> u64 {
        self.change_count + 1
    }

    /// Makes every watch start over from a snapshot.
    pub fn skip_to_version(&mut self, version: u64) {
        self.change_count = version - 1;
        self.history.clear();
    }

    pub fn record_lease(&mut self, lease: LeaseId, entry: &Lease) {
        self.record_change(Change::from_lease(lease, entry));
    }

    pub fn record_role(&mut self, role: &Arc<str>) {
        self.record_change(Change::Role(role.clone()));
    }

    fn record_change(&mut self, change: Change) {
        if self.history.len() == HISTORY_LENGTH {
            self.history.pop_front();
        }
        self.history.push_back(change);
        self.change_count += 1;
    }

    /// Returns the changes after `version`, if they are all known.
    fn iter_changes(&self, version: u64) -> Option<impl Iterator<Item = &Change>> {
        let missing_count = usize::try_from(self.version().checked_sub(version)?).ok()?;
        Some(self.history.range(self.history.len().checked_sub(missing_count)?..))
    }
}

impl AuthorityState {
    /// Returns the current state of what `filter` selects and has changed since `version`.
    pub(super) fn get_membership(
        &self,
        filter: &MembershipFilter,
        version: u64,
    ) -> MembershipDelta {
        let mut delta =
            MembershipDelta { version: self.membership.version(), ..Default::default() };
        let changes: BTreeSet<Change> = match self.membership.iter_changes(version) {
            Some(changes) => changes.filter(|change| change.is_selected(filter)).cloned().collect(),
            None => {
                delta.is_snapshot = true;
                let unfenced = self.leases.iter().filter(|(_, it)| it.state != LeaseState::Ended);
                let members = unfenced.map(|(&lease, entry)| Change::from_lease(lease, entry));
                let all = members.chain(self.roles.keys().cloned().map(Change::Role));
                all.filter(|change| change.is_selected(filter)).collect()
            }
        };
        for change in changes {
            match change {
                Change::Member { lease, .. } => match self.get_member(lease) {
                    Some(member) => delta.members.push(member),
                    None => delta.departed.push(lease),
                },
                Change::Role(name) => {
                    let Some(role) = self.roles.get(&name) else { continue };
                    delta.roles.push(RoleState {
                        role: name.to_string(),
                        epoch: role.epoch,
                        leader: role.leader.and_then(|child| self.get_member(child)),
                        standby_count: role.candidates.len() as u32,
                    });
                }
            }
        }
        delta
    }

    fn get_member(&self, lease: LeaseId) -> Option<Member> {
        let entry = self.get_unfenced_lease(lease).ok()?;
        let is_leaving = entry.state != LeaseState::Active;
        Some(Member { lease, owner: entry.owner.clone(), is_leaving })
    }
}
