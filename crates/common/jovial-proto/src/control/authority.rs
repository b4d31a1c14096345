//! Leases, elections and membership.

use std::time::Duration;

use jovial_types::limits::MAX_NAME_BYTES;
use jovial_types::{Epoch, Error, LeaseId, ProcessVersion, Result, Timestamp};
use serde::{Deserialize, Serialize};

use super::{IdempotencyToken, MAX_LISTED_ENTRIES, validate_name};
use crate::LeaseToken;

/// The duration of a lease whose owner does not choose one, and the longest allowed.
pub const DEFAULT_LEASE_DURATION: Duration = Duration::from_secs(10);
/// The shortest duration of a lease.
pub const MIN_LEASE_DURATION: Duration = Duration::from_millis(500);
/// How long after a lease's last renewal its holds are released.
pub const HOLD_RELEASE_DELAY: Duration = Duration::from_secs(20);

/// Only the principal that opened a lease may renew or close it, or campaign or resign under it.
/// Others get `denied`. A lease that has ended gets `fenced`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AuthorityRequest {
    /// Returns `Lease`. A repeated `token` returns the lease that it opened, and renews it until
    /// the first `RenewLease`.
    OpenLease { token: IdempotencyToken, owner: Owner, duration: Duration },
    /// Returns `Lease`. Also renews the child leases that have not resigned. `number`
    /// starts at 1 and rises. A renewal that is not above every earlier one extends nothing.
    RenewLease { lease: LeaseId, number: u64 },
    /// Returns `Done` at once, also if the lease has ended. The lease and its children are never
    /// renewed again, and end at their expiries.
    CloseLease { lease: LeaseId },
    /// Returns `Campaign`, on winning or after `max_wait`. The first send joins the role's FIFO
    /// queue, and the lease stays in it until `Resign`. `campaign` is chosen by the client, in
    /// increasing order within the lease.
    Campaign { lease: LeaseId, campaign: u64, role: String, max_wait: Duration },
    /// Returns `Campaign`. Withdraws a waiting campaign, or stops renewing its child lease: the
    /// leader may act until the returned expiry, and its successor acts from then.
    Resign { lease: LeaseId, campaign: u64 },
    /// Returns `Membership`, when something that matches `filter` has changed since `version` or
    /// after `max_wait`. Version 0 gets the first page of a snapshot at once.
    WatchMembership { filter: MembershipFilter, version: u64, max_wait: Duration },
    /// Returns `Leases`: those of `leases` that are not released. If it is empty, returns up to
    /// [`MAX_LISTED_ENTRIES`] of all that are above `after`, in order.
    ListLeases { leases: Vec<LeaseId>, after: LeaseId },
    /// Returns `Done`. An operator's `CloseLease`, which also releases the holds as soon as the
    /// lease ends. Revoking a child lease leaves its parent alone.
    RevokeLease { lease: LeaseId },
    /// Returns `Events`: the latest `limit` with a sequence number above `after`, oldest first.
    ListEvents { after: u64, limit: u32 },
    /// Returns `Done`. Every later election gives an epoch above `floor`, which must be below
    /// 2^53. A restore uses it to pass the epochs of an earlier cluster.
    RaiseEpochFloor { floor: Epoch },
    /// Returns `Membership`: a further page of a snapshot. It may be newer than the first page, so
    /// the state is consistent only after a `WatchMembership` from that page's version.
    ListMembership { filter: MembershipFilter, start: MembershipCursor },
}

impl AuthorityRequest {
    /// Checks the limits of the fields. A client does so too, because a node closes the connection of
    /// all its leases for a frame that is too large.
    pub fn validate(&self) -> Result<()> {
        let texts = match self {
            Self::OpenLease { duration, .. }
                if !(MIN_LEASE_DURATION..=DEFAULT_LEASE_DURATION).contains(duration) =>
            {
                return Err(Error::invalid(format!(
                    "lease duration is out of range: duration={duration:?}, \
                 min={MIN_LEASE_DURATION:?}, max={DEFAULT_LEASE_DURATION:?}"
                )));
            }
            Self::OpenLease { owner, .. } => vec![
                ("name", Some(&owner.name)),
                ("host", Some(&owner.host)),
                ("release", Some(&owner.version.release)),
                ("cluster", owner.cluster.as_ref()),
                ("address", owner.address.as_ref()),
            ],
            Self::ListMembership { start: MembershipCursor::Role(role), .. }
                if role.len() > MAX_NAME_BYTES =>
            {
                vec![("start", Some(role))]
            }
            Self::WatchMembership { filter, .. } | Self::ListMembership { filter, .. } => vec![
                ("role_prefix", filter.role_prefix.as_ref()),
                ("cluster", filter.members.as_ref().and_then(|members| members.cluster.as_ref())),
            ],
            Self::Campaign { role, .. } => return validate_name("role", role),
            Self::ListLeases { leases, .. } if leases.len() > MAX_LISTED_ENTRIES => {
                return Err(Error::invalid(format!(
                    "too many leases in one request: lease_count={}, limit={MAX_LISTED_ENTRIES}",
                    leases.len()
                )));
            }
            _ => return Ok(()),
        };
        for (field, text) in texts {
            let byte_count = text.map_or(0, String::len);
            if byte_count > MAX_NAME_BYTES {
                return Err(Error::invalid(format!(
                    "{field} is too long: byte_count={byte_count}, limit={MAX_NAME_BYTES}"
                )));
            }
        }
        Ok(())
    }
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum OwnerKind {
    #[default]
    Client,
    Session,
    Controller,
    Worker,
}

/// The process that owns a lease. Each text has at most `MAX_NAME_BYTES`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub kind: OwnerKind,
    pub name: String,
    /// The compute cluster of a controller or a worker.
    pub cluster: Option<String>,
    pub host: String,
    pub pid: u32,
    /// Where the process can be reached, if it listens.
    pub address: Option<String>,
    pub version: ProcessVersion,
}

/// An opened or renewed lease. Lease tokens have a zero signature until the node signs them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseGrant {
    pub lease_token: LeaseToken,
    /// The expiry is final: the lease is closed, revoked or was silent. It is not fenced yet.
    pub is_ending: bool,
    /// The child leases that have not ended. One that was won before this request was sent, and
    /// is missing here, is fenced.
    pub leaderships: Vec<Leadership>,
    /// The timeline's present when the renewal was proposed.
    pub present: Timestamp,
}

/// A won election.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leadership {
    pub campaign: u64,
    pub epoch: Epoch,
    /// The lease token of the child lease.
    pub lease_token: LeaseToken,
    /// The expiry is final.
    pub is_ending: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CampaignState {
    /// In the queue, behind `position` other candidates. Send `Campaign` again.
    Waiting {
        position: u32,
    },
    Elected(Leadership),
    /// Withdrawn, or elected and since fenced. Another campaign needs a new number.
    Ended,
}

/// Selects members and roles. The default selects nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipFilter {
    pub members: Option<MemberFilter>,
    /// Selects the roles whose names start with this text.
    pub role_prefix: Option<String>,
}

/// Selects members. A field that is `None` matches every member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberFilter {
    pub kind: Option<OwnerKind>,
    pub cluster: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipDelta {
    pub version: u64,
    /// Replace the previous state instead of updating it.
    pub is_snapshot: bool,
    /// Members that joined or changed.
    pub members: Vec<Member>,
    /// Members whose leases have ended, and which are therefore fenced.
    pub departed: Vec<LeaseId>,
    /// Roles that changed.
    pub roles: Vec<RoleState>,
    /// Where the snapshot continues, unless this is its last page.
    pub next: Option<MembershipCursor>,
}

/// A position in a snapshot, which has the members and then the roles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MembershipCursor {
    Member(LeaseId),
    Role(String),
}

/// A process whose lease has not ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub lease: LeaseId,
    pub owner: Owner,
    /// The lease will not be renewed. The process may act until its expiry.
    pub is_leaving: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleState {
    pub role: String,
    /// The epoch of the latest election. A role that is vacant may be forgotten; its epochs still rise.
    pub epoch: Epoch,
    /// The winner of `epoch`, with its child lease, until it is fenced.
    pub leader: Option<Member>,
    pub standby_count: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LeaseState {
    Active,
    /// Never renewed again. Its expiry is not published yet.
    Ending,
    /// Fenced. Its holds are not released yet.
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseDescription {
    pub lease: LeaseId,
    pub owner: Owner,
    pub principal: String,
    pub state: LeaseState,
    pub duration: Duration,
    pub opened_at: Timestamp,
    pub expiry: Timestamp,
    /// The time since the last renewal.
    pub silence: Duration,
    /// For a child lease: its parent, its role and its epoch.
    pub election: Option<(LeaseId, String, Epoch)>,
}
