//! A table's upper on its way from a replica, through a mirror, to a subscriber.
//!
//! This follows `frontier/` and the client's `frontier/cache.rs`. The mirror takes one *feed* at a
//! time, from the leader or from a replica that lags by any amount, and starts each with a
//! snapshot. A subscriber that changes its node sees the same as a mirror that changes its feed.
//! Frames are conflated, so any update may cause none. The table moves away and returns.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::partition_log::{Bounds, MARGIN, Machine, Role, Store};
use crate::property::Property;

const LEADER: usize = 0;
const FOLLOWER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    DepartAtFreeze,
    /// A table is listed only once its partition serves it.
    ArriveAfterImport,
    /// An update has every change of the table list up to the state that its uppers come from.
    SendChangesWithUppers,
    /// A snapshot replaces the table list, so it also removes the tables that it does not name.
    ReplaceListAtSnapshot,
    /// A mirror ignores the updates of its earlier feeds.
    MatchFeed,
    /// After a lost update, a mirror takes nothing until a snapshot.
    ReopenFeedAfterGap,
    /// A replica that has installed a checkpoint sends a snapshot.
    RestartFeedAfterRestore,
    /// A subscriber ignores the lagging tables of a frame with a lower shared upper.
    IgnoreLowerFrame,
    /// A table that starts to lag or departs keeps the upper that it has shown.
    KeepTableMaximum,
    /// The shared upper of an earlier subscription does not apply to a table that is added.
    ResetSharedUpper,
}

#[derive(Clone, Copy, Debug)]
struct Scenario(Bounds);

#[derive(Clone, Copy, Default, Hash)]
struct Feed {
    /// Whether the replica's latest update left the table listed.
    is_listed: bool,
    /// The mirror takes no update before a snapshot.
    needs_snapshot: bool,
}

#[derive(Clone, Copy, Default, Hash)]
struct Subscriber {
    is_subscribed: bool,
    /// The shared upper applies to the table.
    is_following: bool,
    shared_upper: u8,
    /// A lower bound on the table's upper.
    table_upper: u8,
}

#[derive(Clone, Copy, Default, Hash)]
struct State {
    store: Store,
    follower: Machine,
    /// By replica.
    feeds: [Feed; 2],
    is_listed_at_mirror: bool,
    subscriber: Subscriber,
}

impl Subscriber {
    fn get_upper(&self) -> u8 {
        self.table_upper.max(self.shared_upper * u8::from(self.is_following))
    }

    fn stop_following(&mut self, rules: Rules<Rule>) {
        if rules.has(KeepTableMaximum) {
            self.table_upper = self.get_upper();
        }
        self.is_following = false;
    }

    /// This is `FrontierCache::apply_frontier`. The table lags if `table_upper` is below
    /// `shared_upper`.
    fn apply_frame(
        &mut self,
        rules: Rules<Rule>,
        is_listed: bool,
        shared_upper: u8,
        table_upper: u8,
    ) {
        if !is_listed {
            self.stop_following(rules);
            self.is_subscribed = false;
        }
        if shared_upper < self.shared_upper && rules.has(IgnoreLowerFrame) {
            return;
        }
        if self.is_subscribed && table_upper < shared_upper {
            self.stop_following(rules);
            self.table_upper = self.table_upper.max(table_upper);
        } else {
            self.is_following = self.is_subscribed;
        }
        self.shared_upper = self.shared_upper.max(shared_upper);
    }
}

fn is_listed(rules: Rules<Rule>, machine: &Machine) -> bool {
    match machine.role {
        Role::Serving => true,
        Role::Frozen => !rules.has(DepartAtFreeze),
        Role::Importing => !rules.has(ArriveAfterImport),
        Role::Absent => false,
    }
}

/// Records the upper that the subscriber shows.
fn reveal_upper(state: &mut State) -> Option<Property> {
    let upper = state.subscriber.get_upper();
    let has_fallen = upper < state.store.revealed_upper;
    state.store.revealed_upper = state.store.revealed_upper.max(upper);
    has_fallen.then_some(Property::MonotonicUpper)
}

impl Scenario {
    /// Adds the snapshots and the updates that `replica` may send.
    fn add_feed_steps(
        &self,
        rules: Rules<Rule>,
        state: &State,
        replica: usize,
        steps: &mut Steps<'_, State>,
    ) {
        let machine = if replica == LEADER { state.store.machines[0] } else { state.follower };
        let (feed, is_listed) = (state.feeds[replica], is_listed(rules, &machine));
        let mut snapshot = *state;
        snapshot.feeds[replica] = Feed { is_listed, needs_snapshot: false };
        snapshot.feeds[1 - replica].needs_snapshot |= rules.has(MatchFeed);
        let is_kept = machine.role == Role::Absent && !rules.has(ReplaceListAtSnapshot);
        snapshot.is_listed_at_mirror = is_listed || is_kept && state.is_listed_at_mirror;
        let mut update = *state;
        if is_listed != feed.is_listed && rules.has(SendChangesWithUppers) {
            (update.feeds[replica].is_listed, update.is_listed_at_mirror) = (is_listed, is_listed);
        }
        steps.add(("lose update", replica), |next| {
            next.feeds[replica] = Feed {
                is_listed,
                needs_snapshot: feed.needs_snapshot || rules.has(ReopenFeedAfterGap),
            };
        });
        let update = (!feed.needs_snapshot).then_some(("update", update));
        // A replica that does not know its closed timestamp to be published announces less.
        let margin = if replica == LEADER { MARGIN } else { 0 };
        let closed_range =
            machine.closed.saturating_sub(1)..=(machine.closed + margin).min(self.0.max_timestamp);
        for (label, received) in [("snapshot", snapshot)].into_iter().chain(update) {
            steps.push((label, replica), received, None);
            for (closed, is_released) in
                closed_range.clone().flat_map(|it| [(it, false), (it, true)])
            {
                if is_released && (machine.proposal.is_none() || state.store.commits[1] == 0) {
                    continue;
                }
                let (mut next, table_upper) = (received, machine.get_lagging_upper(is_released));
                next.store.promised = next
                    .store
                    .promised
                    .max(closed * u8::from(replica == LEADER && closed >= machine.closed));
                next.subscriber.apply_frame(
                    rules,
                    next.is_listed_at_mirror,
                    closed + 1,
                    table_upper,
                );
                let violation = reveal_upper(&mut next);
                steps.push((label, replica, "and frame", closed + 1), next, violation);
            }
        }
    }
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        let feeds = [Feed { is_listed: false, needs_snapshot: true }; 2];
        State { store: self.0.create_store(), feeds, ..State::default() }
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        for (partition, command, store, violation) in self.0.list_changes(&state.store) {
            steps.push((partition, command), State { store, ..*state }, violation);
        }
        let leader = state.store.machines[0];
        steps.add("follower applies", |next| next.follower = leader);
        steps.add("follower installs checkpoint", |next| {
            let needs_snapshot =
                state.feeds[FOLLOWER].needs_snapshot || rules.has(RestartFeedAfterRestore);
            next.feeds[FOLLOWER] = Feed { is_listed: is_listed(rules, &leader), needs_snapshot };
            next.follower = leader;
        });
        if !state.subscriber.is_subscribed {
            steps.add_checked("subscribe", |next| {
                let subscriber = &mut next.subscriber;
                (subscriber.is_subscribed, subscriber.is_following) = (true, true);
                subscriber.shared_upper *= u8::from(!rules.has(ResetSharedUpper));
                reveal_upper(next)
            });
        }
        self.add_feed_steps(rules, state, LEADER, steps);
        self.add_feed_steps(rules, state, FOLLOWER, steps);
    }

    /// Clears what no later step reads.
    fn normalize_state(&self, rules: Rules<Rule>, state: &mut State) {
        state.follower.storage = Default::default();
        state.feeds.iter_mut().for_each(|feed| feed.is_listed &= !feed.needs_snapshot);
        if !state.subscriber.is_subscribed && rules.has(ResetSharedUpper) {
            state.subscriber.shared_upper = 0;
        }
    }

    /// Both transactions are below the subscriber's upper after all moves, and the mirror follows a
    /// replica that is behind that upper.
    fn is_goal(&self, State { store, follower, feeds, .. }: &State) -> bool {
        let is_visible =
            store.commits.iter().all(|commit| (1..store.revealed_upper).contains(commit));
        let is_stale =
            !feeds[FOLLOWER].needs_snapshot && follower.closed + 1 < store.revealed_upper;
        is_visible && is_stale && store.move_count == self.0.max_move_count
    }
}

const DEPARTURE: Bounds = Bounds {
    first_owner: 0,
    max_move_count: 1,
    max_timestamp: 3,
    has_deletion: false,
    is_source: false,
};
const ARRIVAL: Bounds = Bounds { first_owner: 1, ..DEPARTURE };

#[test]
fn show_only_final_uppers() {
    assert_safe(Scenario(DEPARTURE));
    assert_safe(Scenario(ARRIVAL));
}

#[test]
fn show_only_final_uppers_after_return() {
    assert_safe(Scenario(Bounds { max_move_count: 2, ..DEPARTURE }));
}

#[test]
#[ignore = "takes minutes"]
fn show_only_final_uppers_at_larger_bounds() {
    assert_safe(Scenario(Bounds { has_deletion: true, ..DEPARTURE }));
    for bounds in [DEPARTURE, ARRIVAL] {
        assert_safe(Scenario(Bounds { max_move_count: 2, max_timestamp: 4, ..bounds }));
    }
}

#[test]
fn fail_without_each_rule() {
    assert_each_rule_needed(&[
        (
            Scenario(DEPARTURE),
            Property::FinalUpper,
            &[
                DepartAtFreeze,
                SendChangesWithUppers,
                ReplaceListAtSnapshot,
                MatchFeed,
                ReopenFeedAfterGap,
                RestartFeedAfterRestore,
                IgnoreLowerFrame,
                ResetSharedUpper,
            ],
        ),
        (Scenario(ARRIVAL), Property::FinalUpper, &[ArriveAfterImport]),
        (Scenario(DEPARTURE), Property::MonotonicUpper, &[KeepTableMaximum]),
    ]);
}
