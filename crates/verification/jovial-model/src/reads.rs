//! Pages, latest reads and pushed listens on a replica that does not lead.
//!
//! The replica keeps one committed prefix for any length of time, which covers one that lags, is
//! cut off, was deposed or removed, or has an old or empty disk. Every page and batch may come from
//! another replica.

use self::Rule::*;
use crate::explore::{Model, Rules, Steps, assert_each_rule_needed, assert_safe};
use crate::partition_log::{Bounds, Command, MARGIN, Machine, Role, Storage, Store};
use crate::property::Property;

#[derive(Clone, Copy, Debug, PartialEq, strum::VariantArray)]
enum Rule {
    ServeOnlyOwned,
    AddNoMargin,
    AwaitAnnouncedIndex,
    /// Without it, a follower takes the table's upper from the leader's announcement.
    LagByAppliedState,
    /// Without it, a page with a cursor skips the check of the upper, because the first page passed
    /// it.
    CheckUpperOnEveryPage,
    CheckSinceOnEveryPage,
    SuspendReadsDuringInstall,
    MatchListenPosition,
    /// A latest read of a source waits until its floor is closed, as that of a table does.
    AwaitFloorForSources,
}

#[derive(Clone, Copy, Debug)]
struct Scenario(Bounds);

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
struct State {
    store: Store,
    follower: Machine,
    /// The follower's storage engine, which installs a snapshot before the state machine does.
    engine: Storage,
    is_follower_behind: bool,
    /// The latest announcement's index is above the follower's applied index.
    is_announcement_ahead: bool,
    announced_closed: u8,
    announced_table_upper: u8,
}

#[derive(Clone, Copy, Debug)]
#[expect(dead_code, reason = "only a counterexample prints the fields")]
enum Action {
    Log(u8, Command),
    LeaderAnnounces { closed: u8 },
    FollowerCatchesUp,
    EngineInstallsSnapshot,
    Read { timestamp: u8 },
    ReadLatest { floor: u8 },
    Listen { position: u8, after: u8, timestamp: u8 },
}

impl Model for Scenario {
    type State = State;
    type Rule = Rule;

    fn create_initial_state(&self) -> State {
        State { store: self.0.create_store(), ..State::default() }
    }

    fn add_steps(&self, rules: Rules<Rule>, state: &State, steps: &mut Steps<'_, State>) {
        let State { store, follower, engine, is_follower_behind, .. } = *state;
        for (partition, command, store, violation) in self.0.list_changes(&store) {
            let is_entry = partition == 0 && !matches!(command, Command::CompleteVotes(_));
            let next =
                State { store, is_follower_behind: is_follower_behind || is_entry, ..*state };
            steps.push(Action::Log(partition, command), next, violation);
        }
        let leader = store.machines[0];
        for closed in leader.closed..=(leader.closed + MARGIN).min(self.0.max_timestamp) {
            let mut next = State {
                is_announcement_ahead: is_follower_behind,
                announced_closed: closed,
                ..*state
            };
            next.store.promised = store.promised.max(closed);
            if !rules.has(LagByAppliedState) {
                next.announced_table_upper =
                    leader.get_lagging_upper(store.commits[1] != 0).min(closed + 1);
            }
            steps.push(Action::LeaderAnnounces { closed }, next, None);
        }
        let next = State { is_follower_behind: false, is_announcement_ahead: false, ..*state };
        steps.push(
            Action::FollowerCatchesUp,
            State { follower: leader, engine: leader.storage, ..next },
            None,
        );
        if !rules.has(SuspendReadsDuringInstall) {
            steps.push(
                Action::EngineInstallsSnapshot,
                State { engine: leader.storage, ..*state },
                None,
            );
        }
        if follower.role == Role::Absent
            || follower.role != Role::Serving && rules.has(ServeOnlyOwned)
        {
            return;
        }
        let is_applied = !state.is_announcement_ahead || !rules.has(AwaitAnnouncedIndex);
        let closed = follower.closed + if rules.has(AddNoMargin) { 0 } else { MARGIN };
        let closed = closed.max(if is_applied { state.announced_closed } else { 0 });
        let mut upper = if self.0.is_source {
            u8::MAX
        } else {
            follower.get_lagging_upper(false).min(closed + 1)
        };
        upper = upper.max(if is_applied { state.announced_table_upper } else { 0 });
        upper = upper.max(if rules.has(CheckUpperOnEveryPage) { 0 } else { leader.closed + 1 });
        let since = if rules.has(CheckSinceOnEveryPage) {
            follower.storage.since.max(engine.since)
        } else {
            0
        };
        let expected = Storage { updates: store.commits, since: 0 };
        let check_result = |position, after, timestamp| {
            let is_exact = engine.select_updates(after, timestamp)
                == expected.select_updates(position, timestamp);
            (!is_exact).then_some(Property::ExactRead)
        };
        for timestamp in since..upper.min(self.0.max_timestamp + 1) {
            let mut next = *state;
            next.store.revealed_upper = store.revealed_upper.max(timestamp + 1);
            steps.push(Action::Read { timestamp }, next, check_result(0, 0, timestamp));
            let is_closed = timestamp <= closed || !rules.has(AwaitFloorForSources);
            if is_closed
                && follower.final_upper.is_none()
                && store.final_upper.is_some_and(|it| it <= timestamp)
            {
                steps.push(
                    Action::ReadLatest { floor: timestamp },
                    next,
                    Some(Property::LatestRead),
                );
            }
            // A batch of any stream, lost or duplicated or not, may reach a listener at any
            // `position`.
            for (after, position) in
                (since..timestamp).flat_map(|it| (0..timestamp).map(move |to| (it, to)))
            {
                let is_accepted = position == after || !rules.has(MatchListenPosition);
                if let Some(property) =
                    check_result(position, after, timestamp).filter(|_| is_accepted)
                {
                    steps.push(Action::Listen { position, after, timestamp }, next, Some(property));
                }
            }
        }
    }

    /// A read was served above the follower's closed timestamp, and the follower has missed a
    /// departure.
    fn is_goal(&self, State { store, follower, .. }: &State) -> bool {
        let is_stale = store.machines[0].role != Role::Serving;
        let is_ahead = follower.role == Role::Serving && store.revealed_upper > follower.closed + 1;
        is_stale && is_ahead && store.move_count == self.0.max_move_count
    }
}

const TABLE: Bounds = Bounds {
    first_owner: 0,
    max_move_count: 1,
    max_timestamp: 3,
    has_deletion: true,
    is_source: false,
};
const SOURCE: Bounds = Bounds { is_source: true, ..TABLE };

#[test]
fn read_exactly() {
    assert_safe(Scenario(TABLE));
    assert_safe(Scenario(SOURCE));
}

#[test]
#[ignore = "takes a minute"]
fn read_exactly_after_two_moves() {
    let table = Bounds { max_move_count: 2, max_timestamp: 4, ..TABLE };
    for bounds in [table, Bounds { first_owner: 1, ..table }, Bounds { is_source: true, ..table }] {
        assert_safe(Scenario(bounds));
    }
}

#[test]
fn fail_without_each_rule() {
    let table = Scenario(TABLE);
    assert_each_rule_needed(&[
        (
            table,
            Property::ExactRead,
            &[
                ServeOnlyOwned,
                AddNoMargin,
                AwaitAnnouncedIndex,
                LagByAppliedState,
                CheckUpperOnEveryPage,
                CheckSinceOnEveryPage,
                SuspendReadsDuringInstall,
                MatchListenPosition,
            ],
        ),
        (table, Property::FinalUpper, &[ServeOnlyOwned]),
        (Scenario(SOURCE), Property::LatestRead, &[AwaitFloorForSources]),
    ]);
}
