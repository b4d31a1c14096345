//! Shares the work of pushing commits with the partition's followers.
//!
//! If every leader pushed to every subscriber, a subscriber would get a frame from each node in each
//! round. Instead the leader tells its followers, and each subscriber hears from the one replica that
//! it ranks highest, which merges all its partitions into one frame. A follower that falls behind
//! stops being an announcer within a few entries. See `journal/fan-out.md`.

use std::time::Duration;

use jovial_types::{CollectionId, GroupId, NodeId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Monotonic;
use crate::data::{FrontierChange, FrontierUpdate};
use crate::replica::GroupStatus;

/// A follower that has not acknowledged more committed entries than this may be stuck.
const MAX_ANNOUNCER_LAG_ENTRY_COUNT: u64 = 2;
/// After a departure the leader alone pushes for this long, until every subscriber has had a frame.
const DEPARTURE_PERIOD: Duration = Duration::from_millis(500);

/// The table uppers of a partition after some commits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub partition: GroupId,
    pub version: u64,
    /// No collection has left the partition after this version.
    pub departure_version: u64,
    pub table_upper: Timestamp,
    pub held_tables: Vec<(CollectionId, Timestamp)>,
    pub committed_tables: Vec<CollectionId>,
    /// The replicas that push these commits, starting with the leader.
    pub announcers: Vec<NodeId>,
}

#[derive(Debug, Default)]
pub struct Announcements {
    /// The version and the time of the latest update with a departure. The first update counts as one.
    departure: Option<(u64, Monotonic)>,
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
        let FrontierUpdate::Advance { partition, version, table_upper, held_tables, changes } =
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
        let followers = status.into_iter().flat_map(|status| status.members).filter(|member| {
            member.node != leader
                && member.is_voter
                && member.is_caught_up
                && member.lag_entry_count <= MAX_ANNOUNCER_LAG_ENTRY_COUNT
        });
        Some(Announcement {
            partition: *partition,
            version: *version,
            departure_version,
            table_upper: *table_upper,
            held_tables: held_tables.clone(),
            committed_tables,
            announcers: [leader].into_iter().chain(followers.map(|member| member.node)).collect(),
        })
    }
}
