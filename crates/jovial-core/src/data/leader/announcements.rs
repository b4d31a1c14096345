//! Shares the work of pushing commits with the partition's followers.
//!
//! If every leader pushed to every subscriber, a subscriber would get a frame from each node in each
//! round. Instead the leader tells its followers, and each subscriber hears from the one replica that
//! it ranks highest, which merges all its partitions into one frame. A follower that falls behind
//! stops being an announcer within a few entries. See `journal/fan-out.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use jovial_proto::frontier::REPLICA_REFRESH_INTERVAL;
use jovial_types::{CollectionId, GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Monotonic;
use crate::data::{FrontierChange, FrontierUpdate};
use crate::replica::GroupStatus;

/// A follower that has not acknowledged more committed entries than this may be stuck.
const MAX_ANNOUNCER_LAG_ENTRY_COUNT: u64 = 2;
/// After a departure the leader alone pushes for this long, until every subscriber has had a frame.
const DEPARTURE_PERIOD: Duration = Duration::from_millis(500);
/// A new replica is no announcer for this long, until every subscriber has learned of it.
const NEW_REPLICA_PERIOD: Duration = REPLICA_REFRESH_INTERVAL.saturating_mul(2);

/// The table uppers of a partition after some commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub partition: GroupId,
    pub version: u64,
    /// No collection has left the partition after this version.
    pub departure_version: u64,
    pub table_upper: Timestamp,
    pub lagging_tables: Vec<(CollectionId, Timestamp)>,
    pub committed_tables: Vec<CollectionId>,
    /// The replicas that push these commits, starting with the leader.
    pub announcers: Vec<NodeId>,
}

#[derive(Debug, Default)]
pub struct Announcements {
    /// The version and the time of the latest update with a departure. The first update counts as one.
    departure: Option<(u64, Monotonic)>,
    /// From when each replica may be an announcer.
    eligible_from: BTreeMap<NodeId, Monotonic>,
}

impl Announcements {
    /// Must see every update of the leadership. Returns the announcement of its commits, if it has any.
    /// `get_status` returns the group's status if followers may be announcers.
    pub fn build_announcement(
        &mut self,
        now: Monotonic,
        leader: NodeId,
        update: &FrontierUpdate,
        get_status: impl FnOnce() -> Option<GroupStatus>,
    ) -> Option<Announcement> {
        let FrontierUpdate::Advance { partition, version, table_upper, lagging_tables, changes } =
            update
        else {
            return None;
        };
        let select = |expected| changes.iter().filter(move |(_, change)| *change == expected);
        if select(FrontierChange::Departed).next().is_some() {
            self.departure = None;
        }
        let (departure_version, departed_at) = *self.departure.get_or_insert((*version, now));
        let committed_tables: Vec<_> =
            select(FrontierChange::TableCommitted).map(|(table, _)| *table).collect();
        if committed_tables.is_empty() {
            return None;
        }
        let status = (now >= departed_at + DEPARTURE_PERIOD).then(get_status).flatten();
        let status = status.inspect(|status| self.record_replicas(now, status));
        let followers = status.into_iter().flat_map(|status| status.members).filter(|member| {
            member.node != leader
                && now >= self.eligible_from[&member.node]
                && member.is_voter
                && member.is_caught_up
                && member.lag_entry_count <= MAX_ANNOUNCER_LAG_ENTRY_COUNT
        });
        Some(Announcement {
            partition: *partition,
            version: *version,
            departure_version,
            table_upper: *table_upper,
            lagging_tables: lagging_tables.clone(),
            committed_tables,
            announcers: [leader].into_iter().chain(followers.map(|member| member.node)).collect(),
        })
    }

    fn record_replicas(&mut self, now: Monotonic, status: &GroupStatus) {
        let eligible_from =
            if self.eligible_from.is_empty() { now } else { now + NEW_REPLICA_PERIOD };
        self.eligible_from.retain(|node, _| status.members.iter().any(|it| it.node == *node));
        for member in &status.members {
            self.eligible_from.entry(member.node).or_insert(eligible_from);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::{MemberStatus, Position, Trust};

    #[test]
    fn leave_out_new_replica_until_subscribers_know_it() {
        let (mut announcements, group, leader) = (Announcements::default(), GroupId(2), NodeId(1));
        let update = FrontierUpdate::Advance {
            partition: group,
            version: 1,
            table_upper: Timestamp(1),
            lagging_tables: Vec::new(),
            changes: vec![(CollectionId(1), FrontierChange::TableCommitted)],
        };
        let build_member = |node| MemberStatus {
            node: NodeId(node),
            is_voter: true,
            is_reachable: true,
            is_recovering: false,
            is_caught_up: true,
            lag_entry_count: 0,
        };
        let mut list_announcers = |secs, nodes: [_; 3]| {
            let status = GroupStatus {
                is_corrupt: false,
                is_repairing: false,
                group,
                leader: Some(leader),
                term: 1,
                applied_index: 1,
                last_entry: Position::default(),
                trust: Trust::Trusted,
                members: nodes.map(build_member).into(),
                waiting_for: Vec::new(),
            };
            let now = Monotonic::from_secs(secs);
            let announcement =
                announcements.build_announcement(now, leader, &update, || Some(status));
            announcement.unwrap().announcers.iter().map(|node| node.0).collect::<Vec<_>>()
        };
        assert_eq!(list_announcers(0, [1, 2, 3]), [1]);
        assert_eq!(list_announcers(1, [1, 2, 3]), [1, 2, 3]);
        assert_eq!(list_announcers(2, [1, 2, 4]), [1, 2]);
        assert_eq!(list_announcers(6, [1, 3, 4]), [1, 4]);
    }
}
