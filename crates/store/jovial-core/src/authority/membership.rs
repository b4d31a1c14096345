//! Versioned changes to the members and the roles.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use jovial_proto::control::{
    LeaseState, MAX_LISTED_ENTRIES, Member, MembershipCursor, MembershipDelta, MembershipFilter,
    OwnerKind, RoleState,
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
        let Some(changes) = self.membership.iter_changes(version) else {
            let page = self.list_membership(filter, &MembershipCursor::Member(LeaseId(0)));
            return MembershipDelta { is_snapshot: true, ..page };
        };
        self.describe_changes(
            changes.filter(|change| change.is_selected(filter)).cloned().collect(),
        )
    }

    /// Returns what `filter` selects among the [`MAX_LISTED_ENTRIES`] entries from `start` on.
    pub(super) fn list_membership(
        &self,
        filter: &MembershipFilter,
        start: &MembershipCursor,
    ) -> MembershipDelta {
        let (first_lease, first_role) = match start {
            MembershipCursor::Member(lease) => (filter.members.as_ref().map(|_| *lease), ""),
            MembershipCursor::Role(role) => (None, role.as_str()),
        };
        let leases = first_lease.into_iter().flat_map(|first| self.leases.range(first..));
        let members = leases.map(|(&lease, entry)| {
            let is_member = entry.state != LeaseState::Ended && entry.election.is_none();
            (MembershipCursor::Member(lease), is_member.then(|| Change::from_lease(lease, entry)))
        });
        let roles = filter.role_prefix.iter().flat_map(|prefix| {
            let range = (Bound::Included(first_role.max(prefix)), Bound::Unbounded);
            let names = self.roles.range::<str, _>(range).map(|(name, _)| name);
            names.take_while(move |name| name.starts_with(prefix))
        });
        let roles = roles.map(|name| {
            (MembershipCursor::Role(name.to_string()), Some(Change::Role(name.clone())))
        });
        let mut entries = members.chain(roles);
        let page = entries.by_ref().take(MAX_LISTED_ENTRIES).filter_map(|(_, change)| change);
        let page = self.describe_changes(page.filter(|it| it.is_selected(filter)).collect());
        MembershipDelta { next: entries.next().map(|(cursor, _)| cursor), ..page }
    }

    fn describe_changes(&self, changes: BTreeSet<Change>) -> MembershipDelta {
        let mut delta =
            MembershipDelta { version: self.membership.version(), ..Default::default() };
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
