//! The leader's role: replication, commits, reads, rejoin entries and the transfer of leadership.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use jovial_types::NodeId;

use super::catch_up::CatchUpBudget;
use super::durable::{Entry, EntryKind, Position, Trust};
use super::interface::ReplicaEvent;
use super::log::count_memory;
use super::message::{
    Append, AppendResponse, Body, Heartbeat, HeartbeatResponse, Identity, Notice,
};
use super::node_state::NodeState;
use super::progress::{MAX_APPEND_BYTES, Progress};
use super::raft_core::RaftCore;
use super::timing::{
    CONGESTION_TICKS, HEARTBEAT_TICKS, MAX_ROUND_TRIP_HEARTBEATS, MAX_TIMEOUT, MAX_TIMEOUT_TICKS,
    SEVERE_DELAY, STABLE_TICKS, TICK, TRANSFER_TICKS,
};
use crate::storage::DiskLevel;

#[derive(Default)]
pub struct Leader {
    /// Every other member.
    followers: BTreeMap<NodeId, Progress>,
    /// The leader that this replica last knew before it won.
    pub predecessor: Option<NodeId>,
    /// Whether `LeaderReady` is in effect.
    is_ready: bool,
    /// The entry that must be applied before `LeaderReady`.
    ready_index: u64,
    /// The voter that is to succeed this one. Meanwhile proposals are refused.
    transferee: Option<NodeId>,
    /// The last entry that `transferee` had when it was told to campaign.
    transferred_index: u64,
    /// The time since the election, or since the last leadership transfer was started or aborted.
    transfer_ticks: u32,
    has_aborted_transfer: bool,
    /// The plane wants another voter to lead.
    pub is_yielding: bool,
    /// As of the latest tick, too few followers have space for new rows.
    pub lacks_disk_space: bool,
    /// How long commits have depended on a voter whose disk is full.
    full_voter_ticks: u32,
    /// This node's links are narrow, and it was elected despite that, or no follower was free of it.
    are_all_links_narrow: bool,
    age_ticks: u32,
    /// The commit indexes at the latest heartbeat ticks, the newest first.
    recent_commits: [u64; MAX_ROUND_TRIP_HEARTBEATS + 2],
    catch_up: CatchUpBudget,
    /// The sequence of the latest heartbeat.
    sequence: u64,
    needs_heartbeat: bool,
    /// The latest entry that may have changed the membership.
    membership_index: u64,
    reads: VecDeque<PendingRead>,
}

struct PendingRead {
    token: u64,
    /// The heartbeat that confirms the leadership.
    sequence: u64,
    /// The last entry that a follower can have committed by itself when the read began.
    index: u64,
}

impl Leader {
    /// Starts a term. Its first entry is also the leader's own rejoin entry.
    ///
    /// `last_indexes` says where the logs of some members end, which saves a round trip of probing.
    pub fn new(core: &mut RaftCore, last_indexes: impl Iterator<Item = (NodeId, u64)>) -> Self {
        tracing::debug!(group = %core.group, term = core.term, "elected as leader");
        let mut leader = Self { recent_commits: [core.log.commit().index; _], ..Self::default() };
        let create_progress =
            |(node, index): (_, u64)| (node, Progress::new(index.min(core.log.last().index)));
        leader.followers = last_indexes.map(create_progress).collect();
        leader.update_followers(core);
        leader.ready_index = leader.append_entry(core, EntryKind::Empty, Bytes::new());
        leader
    }

    /// Makes the followers match the membership.
    pub fn update_followers(&mut self, core: &RaftCore) {
        self.followers.retain(|node, _| core.membership.contains(*node));
        for node in core.membership.nodes().filter(|node| *node != core.node) {
            self.followers.entry(node).or_insert_with(|| Progress::new(core.log.last().index));
        }
        (self.membership_index, self.needs_heartbeat) = (core.log.applied().index, true);
    }

    pub fn request_heartbeat(&mut self) {
        self.needs_heartbeat = true;
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    pub fn transferee(&self) -> Option<NodeId> {
        self.transferee
    }

    pub fn get_progress(&self, node: NodeId) -> Option<&Progress> {
        self.followers.get(&node)
    }

    /// Returns the index up to which `node` has synced the leader's log.
    pub fn get_matched(&self, core: &RaftCore, node: NodeId) -> u64 {
        match self.followers.get(&node) {
            Some(progress) => progress.matched(),
            None if node == core.node => core.log.synced_index(),
            None => 0,
        }
    }

    /// Returns the members that satisfy `predicate`, and whose trust is known.
    fn list_supporters(
        &self,
        core: &RaftCore,
        predicate: impl Fn(NodeId, Option<&Progress>) -> bool + Copy,
    ) -> impl Iterator<Item = (NodeId, Trust)> + Clone {
        let followers = self.followers.iter().filter(move |(node, it)| predicate(**node, Some(it)));
        followers
            .filter_map(|(node, progress)| Some((*node, progress.identity?.trust)))
            .chain(predicate(core.node, None).then_some((core.node, core.identity.trust)))
    }

    /// Returns whether the leader and the followers that satisfy `predicate` are a quorum.
    fn has_quorum(
        &self,
        core: &RaftCore,
        predicate: impl Fn(NodeId, &Progress) -> bool + Copy,
    ) -> bool {
        let is_supporter =
            |node, progress: Option<&Progress>| progress.is_none_or(|it| predicate(node, it));
        core.get_quorum().is_reached(self.list_supporters(core, is_supporter))
    }

    /// Returns whether `node` follows the log closely, and could vote and lead.
    pub fn is_caught_up(&self, core: &RaftCore, node: NodeId) -> bool {
        self.followers.get(&node).map_or(node == core.node, |progress| {
            progress.is_trusted()
                && progress.is_close()
                && progress.is_active()
                && !progress.is_corrupt
        })
    }

    /// Returns whether this node is slow, and a quorum of followers can elect a faster leader. Where
    /// the delay comes from the leader's own load, each voter tries once.
    fn has_faster_successor(&self, core: &RaftCore, node_state: &NodeState) -> bool {
        if !node_state.is_slow(core.node) {
            return false;
        }
        // A follower need not be caught up: this node's delay may be what keeps it behind.
        let is_fast = |node| {
            let is_working = |it: &Progress| {
                it.is_trusted()
                    && !it.is_corrupt
                    && (it.is_active() || node_state.is_behind_chunks(node))
            };
            self.followers.get(&node).is_some_and(is_working) && !node_state.is_slow(node)
        };
        let is_untried = |node: &NodeId| {
            is_fast(*node) && node_state.is_peer_healthy(*node) && !node_state.is_demoted(*node)
        };
        let has_untried_voter =
            !self.are_all_links_narrow && core.membership.voters.iter().any(is_untried);
        let severe_delay = SEVERE_DELAY * if self.are_all_links_narrow { 2 } else { 1 };
        core.get_quorum().is_reached(self.list_supporters(core, |node, _| is_fast(node)))
            && (has_untried_voter || node_state.get_excess_delay() >= severe_delay)
    }

    pub fn record_congestion(&mut self, follower: NodeId) {
        if let Some(progress) = self.followers.get_mut(&follower) {
            progress.congested_ticks = CONGESTION_TICKS;
        }
    }

    /// Is called once in each tick. Returns whether commits wait for congested links, and a follower
    /// may have wider ones. Only leading shows that, so where all are narrow, each node tries once.
    fn review_bandwidth(&mut self, core: &RaftCore, node_state: &mut NodeState) -> bool {
        self.are_all_links_narrow = node_state.has_narrow_links(core.node)
            && (self.are_all_links_narrow || self.age_ticks == 1);
        let is_congested =
            |(node, it): (&NodeId, &Progress)| it.congested_ticks > 0 && node_state.is_heard(*node);
        // The detours around a blocked link can saturate another, without filling its queue.
        let is_prompt = |node, progress: &Progress| {
            progress.is_active()
                && progress.congested_ticks == 0
                && node_state.get_round_trip(node) < Some(SEVERE_DELAY)
        };
        if !self.followers.iter().any(is_congested) || self.has_quorum(core, is_prompt) {
            return false;
        }
        node_state.record_narrow_links();
        let may_be_wider = |node: &NodeId| {
            node_state.is_peer_healthy(*node) && !node_state.has_narrow_links(*node)
        };
        self.are_all_links_narrow |= !core.membership.voters.iter().any(may_be_wider);
        !self.are_all_links_narrow
    }

    /// Returns the active followers that still need entries up to `index`.
    pub fn list_followers_behind(&self, index: u64) -> impl Iterator<Item = NodeId> {
        let followers = self.followers.iter();
        followers
            .filter(move |(_, it)| it.is_active() && it.matched() < index)
            .map(|(node, _)| *node)
    }

    pub fn has_repeated_snapshots(&self) -> bool {
        self.followers.values().any(Progress::has_repeated_snapshots)
    }

    /// Appends to the log, and returns the index. The next poll sends all new entries together.
    pub fn append_entry(&mut self, core: &mut RaftCore, kind: EntryKind, data: Bytes) -> u64 {
        self.catch_up.record_new_entry(data.len());
        let index = core.log.last().index + 1;
        core.log.append(Entry { index, term: core.term, kind, data });
        index
    }

    /// Commits the last entry of this term that a quorum has synced.
    pub fn advance_commit(&self, core: &mut RaftCore) {
        let (quorum, commit) = (core.get_quorum(), core.log.commit().index);
        let is_committed = |index: &u64| {
            let has_entry = |_, progress: Option<&Progress>| {
                progress.map_or(core.log.synced_index(), Progress::matched) >= *index
            };
            core.log.contains(Position { term: core.term, index: *index })
                && quorum.is_reached(self.list_supporters(core, has_entry))
        };
        let candidates =
            self.followers.values().map(Progress::matched).chain([core.log.synced_index()]);
        if let Some(index) = candidates.filter(|index| *index > commit).filter(is_committed).max() {
            core.log.commit_through(index);
        }
    }

    pub fn start_read(&mut self, core: &RaftCore, token: u64) {
        let (sequence, index) = (self.sequence + 1, core.log.synced_index());
        self.reads.push_back(PendingRead { token, sequence, index });
        self.needs_heartbeat = true;
    }

    /// Emits the reads that a quorum has confirmed. Every committed entry must have been delivered.
    pub fn complete_reads(&mut self, core: &RaftCore, events: &mut Vec<ReplicaEvent>) {
        while let Some(&PendingRead { token, sequence, index }) = self.reads.front()
            && index <= core.log.applied().index
            && self.has_quorum(core, |_, progress| progress.acknowledged_sequence >= sequence)
        {
            self.reads.pop_front();
            events.push(ReplicaEvent::ReadReady { group: core.group, token });
        }
    }

    /// Returns whether `LeaderReady` is due.
    pub fn become_ready(&mut self, core: &mut RaftCore) -> bool {
        let is_due = !self.is_ready
            && core.is_voter()
            && self.transferee.is_none()
            && core.log.applied().index >= self.ready_index;
        if is_due {
            self.is_ready = true;
            core.become_trusted();
        }
        is_due
    }

    /// Sends the entries, notices and heartbeats that accumulated since the last poll.
    pub fn send_messages(&mut self, core: &mut RaftCore, node_state: &NodeState) {
        let last_index = core.log.last().index;
        let synced = if core.is_trusted() { core.log.synced_index() } else { 0 };
        let notice = Notice { commit: core.log.commit().index, synced };
        for (node, progress) in &mut self.followers {
            send_entries(core, *node, progress, notice, &mut self.catch_up, node_state.adds_rows);
            let can_commit =
                progress.is_trusted() && core.get_quorum().can_commit_on_follower(core.node, *node);
            if progress.take_notice(notice, can_commit.then_some(self.membership_index)) {
                core.send(*node, Body::Notice(notice));
            }
            if self.transferee == Some(*node)
                && progress.matched() == last_index
                && self.transferred_index < last_index
            {
                self.transferred_index = last_index;
                core.send(*node, Body::TimeoutNow);
            }
        }
        if self.needs_heartbeat {
            self.send_heartbeats(core);
        }
    }

    pub fn send_heartbeats(&mut self, core: &mut RaftCore) {
        core.replicated_index =
            self.followers.values().map(Progress::matched).fold(core.log.synced_index(), u64::min);
        (self.sequence, self.needs_heartbeat) = (self.sequence + 1, false);
        for (node, progress) in &self.followers {
            let commit = core.log.commit().index.min(progress.matched());
            let heartbeat = Heartbeat {
                recipient: progress.identity.map(|identity| identity.incarnation),
                commit,
                rejoin_index: progress
                    .rejoin_index
                    .filter(|index| *index <= core.log.commit().index),
                replicated_index: core.replicated_index,
                is_caught_up: self.is_caught_up(core, *node),
                sequence: self.sequence,
            };
            core.send(*node, Body::Heartbeat(heartbeat));
        }
    }

    /// Records a response of the current term, and returns the progress of `node` if it is a member.
    fn record_response(
        &mut self,
        core: &mut RaftCore,
        node: NodeId,
        sender: Identity,
    ) -> Option<&mut Progress> {
        let progress = self.followers.get_mut(&node)?;
        if progress.identity.is_some_and(|known| known.incarnation != sender.incarnation) {
            *progress = Progress::new(core.log.last().index);
        }
        (progress.identity, progress.silent_ticks) = (Some(sender), 0);
        if sender.trust != Trust::Trusted && progress.rejoin_index.is_none() {
            progress.rejoin_index = Some(core.log.last().index + 1);
            self.append_entry(core, EntryKind::Empty, Bytes::new());
        }
        self.followers.get_mut(&node)
    }

    pub fn handle_append_response(
        &mut self,
        core: &mut RaftCore,
        from: NodeId,
        response: AppendResponse,
    ) {
        let last_index = core.log.last().index;
        let Some(progress) = self.record_response(core, from, response.sender) else { return };
        match response.conflict {
            // Only a follower that diverged in a forced recovery acknowledges more than the leader has.
            _ if response.index > last_index => {}
            Some(conflict) => {
                progress.record_rejection(response.index, find_possible_match(core, conflict))
            }
            None => progress.record_acknowledgement(response.index),
        }
    }

    pub fn handle_heartbeat_response(
        &mut self,
        core: &mut RaftCore,
        from: NodeId,
        response: HeartbeatResponse,
    ) {
        let sequence = response.sequence.min(self.sequence);
        if let Some(progress) = self.record_response(core, from, response.sender) {
            progress.is_corrupt = response.is_corrupt;
            progress.record_heartbeat_response(sequence, core.log.last().index);
        }
    }

    pub fn handle_snapshot_sent(&mut self, to: NodeId, is_delivered: bool) {
        if let Some(progress) = self.followers.get_mut(&to) {
            progress.record_snapshot_sent(is_delivered);
        }
    }

    /// Returns whether enough time has passed since the election or the last transfer to judge it.
    pub fn is_settled(&self) -> bool {
        self.transfer_ticks >= STABLE_TICKS
    }

    pub fn can_transfer(&self) -> bool {
        !self.has_aborted_transfer || self.is_settled()
    }

    /// Tells `successor` to campaign as soon as it has the whole log.
    pub fn start_transfer(&mut self, successor: NodeId) {
        (self.transferee, self.transferred_index, self.transfer_ticks) = (Some(successor), 0, 0);
    }

    /// Ends `LeaderReady` until the entries that are in the log now have been applied.
    fn abort_transfer(&mut self, core: &RaftCore) {
        (self.transferee, self.transfer_ticks, self.has_aborted_transfer) = (None, 0, true);
        (self.is_ready, self.ready_index) = (false, core.log.last().index);
        self.reads.clear();
    }

    /// Returns `false` if the leader must step down, because no quorum answers any more or another
    /// would be much faster. On such slow links, a transfer would time out. A learner steps down once
    /// a quorum has its log.
    pub fn tick(&mut self, core: &RaftCore, node_state: &mut NodeState) -> bool {
        if !core.is_voter() && core.log.applied().index >= self.ready_index {
            return false;
        }
        let recent_commit = self.recent_commits[1];
        self.age_ticks = self.age_ticks.saturating_add(1);
        self.transfer_ticks = self.transfer_ticks.saturating_add(1);
        for progress in self.followers.values_mut() {
            progress.tick(core.log.commit().index);
        }
        if self.transferee.is_some() && self.transfer_ticks >= TRANSFER_TICKS {
            self.abort_transfer(core);
        }
        if node_state.is_heartbeat_tick() {
            self.needs_heartbeat = true;
            self.recent_commits.rotate_right(1);
            self.recent_commits[0] = core.log.commit().index;
            for (node, progress) in &mut self.followers {
                let round_trip = node_state.get_round_trip(*node).unwrap_or_default();
                let heartbeat_count = round_trip.div_duration_f64(TICK * HEARTBEAT_TICKS) as usize;
                progress.expected_index =
                    self.recent_commits[1 + heartbeat_count.min(MAX_ROUND_TRIP_HEARTBEATS)];
                let is_prompt = progress.acknowledged_sequence == self.sequence;
                progress.prepare_heartbeat(core.log.last().index, is_prompt);
            }
        }
        self.renew_catch_up(core, recent_commit, node_state);
        self.review_disk_space(core, node_state);
        let is_too_slow =
            self.review_bandwidth(core, node_state) || self.has_faster_successor(core, node_state);
        // The first answers take a round trip. Later ones follow each other at the heartbeat interval.
        let voters = core.membership.voters.iter().filter(|node| node_state.is_reachable(**node));
        let round_trip = voters.filter_map(|node| node_state.get_round_trip(*node)).max();
        TICK * self.age_ticks < MAX_TIMEOUT + round_trip.unwrap_or_default()
            || self.has_quorum(core, |_, progress| progress.is_active()) && !is_too_slow
    }

    /// Keeps rows off full disks: it spares a full follower if it can, and otherwise refuses new rows.
    fn review_disk_space(&mut self, core: &RaftCore, node_state: &NodeState) {
        let get_level = |node| node_state.get_peer_disk_level(node);
        let (mut has_nearly_full_voter, mut needs_full_voter) = (false, false);
        for node in Vec::from_iter(self.followers.keys().copied()) {
            // Two full followers that are both caught up must not stand in for each other.
            let can_replace = |other, _: &Progress| {
                other != node
                    && self.is_caught_up(core, other)
                    && node_state.is_reachable(other)
                    && (get_level(other) != DiskLevel::Full || !self.is_caught_up(core, node))
            };
            let is_optional = self.has_quorum(core, can_replace);
            let progress = self.followers.get_mut(&node).expect("the node is a follower");
            progress.is_optional = is_optional;
            progress.set_rows_withheld(is_optional && get_level(node) == DiskLevel::Full);
            if progress.is_active() && core.membership.voters.contains(&node) {
                has_nearly_full_voter |= get_level(node) != DiskLevel::Normal;
                needs_full_voter |= get_level(node) == DiskLevel::Full && !is_optional;
            }
        }
        // After an election or a delay, the other followers need a moment to count as caught up.
        self.full_voter_ticks =
            if needs_full_voter { self.full_voter_ticks.saturating_add(1) } else { 0 };
        let has_space = |node: &&NodeId| {
            self.followers
                .get(node)
                .is_none_or(|it| it.is_active() && get_level(**node) == DiskLevel::Normal)
        };
        let voters = &core.membership.voters;
        let lacks_space =
            has_nearly_full_voter && voters.iter().filter(has_space).count() <= voters.len() / 2;
        self.lacks_disk_space = lacks_space || self.full_voter_ticks > MAX_TIMEOUT_TICKS;
    }

    /// A follower lags if it lacks entry `recent_commit`.
    fn renew_catch_up(&mut self, core: &RaftCore, recent_commit: u64, node_state: &mut NodeState) {
        let mut follower_count = 0;
        for node in self.list_followers_behind(recent_commit) {
            follower_count += 1;
            node_state.record_lag(node, core.membership.voters.contains(&node));
        }
        let is_available =
            |node, _: &Progress| self.is_caught_up(core, node) && node_state.is_reachable(node);
        if follower_count > 0 && self.has_quorum(core, is_available) {
            self.catch_up.renew(recent_commit, follower_count, node_state.lagging_count());
        } else {
            self.catch_up = CatchUpBudget::default();
        }
    }

    /// Tells the followers, which may still hear this node, that it steps down.
    pub fn announce_resignation(&self, core: &mut RaftCore) {
        tracing::info!(group = %core.group, term = core.term, "stepping down as leader");
        self.followers.keys().for_each(|node| core.send(*node, Body::Resign));
    }
}

/// Returns the last index at which the log may match that of a follower whose last candidate is `conflict`.
fn find_possible_match(core: &RaftCore, conflict: Position) -> u64 {
    let found = core.log.find_last_within(conflict);
    let archived_end =
        core.archive.find_end_of_term(conflict.term).filter(|_| found.term > conflict.term);
    archived_end.unwrap_or(found.index).min(conflict.index)
}

/// Sends `node` the entries that it lacks, as far as its window and `catch_up` allow, or else a snapshot.
fn send_entries(
    core: &mut RaftCore,
    node: NodeId,
    progress: &mut Progress,
    notice: Notice,
    catch_up: &mut CatchUpBudget,
    adds_rows: fn(&Bytes) -> bool,
) {
    while let Some(index) =
        progress.get_due_index(core.log.last().index).filter(|it| catch_up.allows(*it))
    {
        let retained = core.log.get_position(index - 1);
        let previous = retained.or_else(|| core.archive.find_position(index - 1));
        // Only a snapshot brings a follower with a full disk the drops that follow a withheld entry.
        let can_skip = progress.can_skip_withheld_entry(core.checkpoints.durable_index);
        let Some(previous) = previous.filter(|_| !can_skip) else {
            // A follower that has not answered in this term may be down, or have the entries after all.
            if progress.identity.is_some() {
                progress.start_snapshot(core.checkpoints.durable_index);
                core.send_snapshot(node, progress.is_optional);
            }
            return;
        };
        let mut entries = if progress.is_window_full() {
            Vec::new()
        } else if retained.is_some() {
            select_entries(core.log.entries_after(previous.index))
        } else {
            match core.archive.read_entries(index, &mut core.storage_commands) {
                [] => return,
                loaded => select_entries(loaded.iter()),
            }
        };
        progress.withhold_entries(&mut entries, adds_rows);
        catch_up.record_append(index, entries.iter().map(|entry| entry.data.len()).sum());
        progress.record_append(
            entries.len() as u64,
            entries.iter().map(count_memory).sum(),
            notice,
        );
        core.send(node, Body::Append(Append { previous, notice, entries }));
    }
}

/// Returns the first of `entries`, and others up to `MAX_APPEND_BYTES`.
fn select_entries<'a>(entries: impl Iterator<Item = &'a Entry>) -> Vec<Entry> {
    let mut byte_count = 0;
    let is_included = |entry: &&Entry| {
        let is_first = byte_count == 0;
        byte_count += count_memory(entry);
        is_first || byte_count <= MAX_APPEND_BYTES
    };
    entries.take_while(is_included).cloned().collect()
}
