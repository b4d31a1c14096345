//! A watch on the live processes and on the leaders of roles.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::control::{
    self, AuthorityRequest, ControlRequest, ControlResponse, MemberFilter, MembershipCursor,
    MembershipDelta, MembershipFilter, Owner, OwnerKind,
};
use jovial_types::{Epoch, LeaseId, Result};

use crate::Client;
use crate::client::LONG_POLL_WAIT;
use crate::transport::extract_response;

/// A process whose lease has not ended. One that is no longer a member is fenced.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// The lease.
    pub lease: LeaseId,
    /// The role of the process.
    pub kind: OwnerKind,
    /// The name in its [`LeaseOptions`](crate::LeaseOptions).
    pub name: String,
    /// Its compute cluster.
    pub cluster: Option<String>,
    /// Where it accepts connections.
    pub address: Option<String>,
    /// The name of its machine.
    pub host: String,
    /// Its process id.
    pub pid: u32,
    /// The lease is closed or revoked. The process may act until the lease expires.
    pub is_leaving: bool,
}

impl From<control::Member> for Member {
    fn from(control::Member { lease, owner, is_leaving }: control::Member) -> Self {
        let Owner { kind, name, cluster, host, pid, address, .. } = owner;
        Self { lease, kind, name, cluster, address, host, pid, is_leaving }
    }
}

/// The current leader of a role.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Leader {
    /// The role.
    pub role: String,
    /// The leader's epoch.
    pub epoch: Epoch,
    /// The leader, with its child lease.
    pub member: Member,
    /// The candidates that wait to succeed it.
    pub standby_count: u32,
}

/// The live processes and the leaders, at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    /// In order of lease.
    pub members: Vec<Member>,
    /// In order of role.
    pub leaders: Vec<Leader>,
}

/// Follows the membership. See [`Client::watch_membership`].
#[derive(Debug)]
pub struct MembershipWatch {
    client: Client,
    filter: MembershipFilter,
    /// 0 before the first snapshot.
    version: u64,
    /// Where an unfinished snapshot continues.
    cursor: Option<MembershipCursor>,
    /// Some pages of the snapshot may be newer than `version`.
    is_inconsistent: bool,
    members: BTreeMap<LeaseId, Member>,
    leaders: BTreeMap<String, Leader>,
    /// What the previous call returned.
    reported: Option<Membership>,
}

impl Client {
    /// Follows the members of the compute cluster `cluster`, or all members, and every role.
    pub fn watch_membership(&self, cluster: Option<&str>) -> MembershipWatch {
        let members = Some(MemberFilter { kind: None, cluster: cluster.map(str::to_owned) });
        self.watch_filtered_membership(MembershipFilter {
            members,
            role_prefix: Some(String::new()),
        })
    }

    /// Follows only the members and roles that `filter` selects.
    pub fn watch_filtered_membership(&self, filter: MembershipFilter) -> MembershipWatch {
        let (members, leaders) = (BTreeMap::new(), BTreeMap::new());
        MembershipWatch {
            client: self.clone(),
            filter,
            version: 0,
            cursor: None,
            is_inconsistent: false,
            members,
            leaders,
            reported: None,
        }
    }
}

impl MembershipWatch {
    /// Returns the current membership at first, and then waits, without a deadline, until it
    /// differs. Cancelling the call loses nothing.
    pub async fn next_membership(&mut self) -> Result<Membership> {
        loop {
            let (filter, version) = (self.filter.clone(), self.version);
            let max_wait = if self.is_inconsistent { Duration::ZERO } else { LONG_POLL_WAIT };
            let request = match self.cursor.clone() {
                Some(start) => AuthorityRequest::ListMembership { filter, start },
                None => AuthorityRequest::WatchMembership { filter, version, max_wait },
            };
            let response = self.client.poll_control(ControlRequest::Authority(request)).await?;
            self.apply_delta(
                extract_response!(response, ControlResponse::Membership(delta) => delta)?,
            );
            if self.is_inconsistent {
                continue;
            }
            let members = self.members.values().cloned().collect();
            let membership =
                Membership { members, leaders: self.leaders.values().cloned().collect() };
            if self.reported.as_ref() != Some(&membership) {
                return Ok(self.reported.insert(membership).clone());
            }
        }
    }

    fn apply_delta(&mut self, delta: MembershipDelta) {
        if delta.is_snapshot {
            self.members.clear();
            self.leaders.clear();
        }
        if self.cursor.is_none() {
            (self.version, self.is_inconsistent) = (delta.version, delta.next.is_some());
        }
        self.cursor = delta.next;
        self.members.extend(delta.members.into_iter().map(|member| (member.lease, member.into())));
        for lease in delta.departed {
            self.members.remove(&lease);
        }
        for control::RoleState { role, epoch, leader, standby_count } in delta.roles {
            match leader.map(Member::from) {
                Some(member) => {
                    self.leaders.insert(role.clone(), Leader { role, epoch, member, standby_count })
                }
                None => self.leaders.remove(&role),
            };
        }
    }
}
