//! The fault tables of a workload, and their expansion into one schedule.

use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Bounds, Role, Workload, define_section};
use crate::generator::create_rng;

/// What a fault does to its victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// SIGKILL, then a restart.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// No traffic, then healing.
    Partition,
    /// SIGKILL, then a restart with an empty data directory.
    WipeDisk,
    /// SIGKILL, then a restart with an earlier image of the data directory.
    RollbackDisk,
}

impl Action {
    /// Returns the name that workload files use.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::Pause => "pause",
            Self::Partition => "partition",
            Self::WipeDisk => "wipe_disk",
            Self::RollbackDisk => "rollback_disk",
        }
    }

    /// Returns whether the action applies to store nodes only.
    pub fn is_disk_action(self) -> bool {
        matches!(self, Self::WipeDisk | Self::RollbackDisk)
    }
}

/// The processes among which a fault selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultRole {
    Store,
    Session,
    Controller,
    Worker,
    /// Sessions, controllers and workers together.
    Client,
    Relay,
}

impl FaultRole {
    /// Returns whether `action` applies to the role's processes.
    pub fn supports(self, action: Action) -> bool {
        match self {
            Self::Store => true,
            Self::Relay => matches!(action, Action::Kill | Action::Pause),
            _ => !action.is_disk_action(),
        }
    }

    /// Returns the client roles that the value covers.
    pub fn get_client_roles(self) -> &'static [Role] {
        match self {
            Self::Store | Self::Relay => &[],
            Self::Session => &[Role::Session],
            Self::Controller => &[Role::Controller],
            Self::Worker => &[Role::Worker],
            Self::Client => &Role::ALL,
        }
    }
}

/// How a fault selects its victims.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selection {
    Random,
    /// The store nodes that lead most traffic, or the clients with most collections.
    Busiest,
    /// The store node that leads the authority, then random others.
    AuthorityLeader,
    /// Every process of the role, whatever `count` is.
    All,
}

/// The traffic that a partition cuts, seen from the victim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Both,
    Inbound,
    Outbound,
}

define_section! {
    /// One fault. Times count from the end of the warm-up.
    Fault {
        at_secs: f64 = 20.0,
        duration_secs: f64 = 15.0,
        action: Action = Action::Kill,
        role: FaultRole = FaultRole::Store,
        count: u32 = 1,
        select: Selection = Selection::Random,
        direction: Direction = Direction::Both,
        /// Repeats the fault with this period until the run ends.
        repeat_every_secs: Option<f64> = None,
    }
}

define_section! {
    /// Faults drawn from the seed, one at a time, each with one victim.
    RandomFaults {
        /// From the end of one fault to the start of the next.
        gap_ms: Bounds = Bounds(3000, 10000),
        duration_ms: Bounds = Bounds(500, 25000),
        actions: Vec<Action> = vec![
            Action::Kill,
            Action::Pause,
            Action::Partition,
            Action::WipeDisk,
            Action::RollbackDisk,
        ],
        /// Each pair of an action and a role that supports it is equally likely.
        roles: Vec<FaultRole> =
            vec![FaultRole::Store, FaultRole::Session, FaultRole::Controller, FaultRole::Worker],
    }
}

impl RandomFaults {
    pub(super) fn list_combinations(&self) -> Vec<(Action, FaultRole)> {
        let pairs = self.actions.iter().flat_map(|a| self.roles.iter().map(move |r| (*a, *r)));
        pairs.filter(|(action, role)| role.supports(*action)).collect()
    }

    fn draw_faults(&self, seed: u64, run_secs: f64) -> Vec<Fault> {
        let mut rng = create_rng(seed, "random_faults", 0);
        let combinations = self.list_combinations();
        let (mut faults, mut at_secs) = (Vec::new(), 0.0);
        while at_secs < run_secs {
            at_secs += f64::from(self.gap_ms.sample(&mut rng)) / 1000.0;
            let duration_secs = f64::from(self.duration_ms.sample(&mut rng)) / 1000.0;
            let (action, role) = *combinations.choose(&mut rng).expect("validated as not empty");
            let selections: &[_] = match role {
                FaultRole::Store => {
                    &[Selection::Random, Selection::Busiest, Selection::AuthorityLeader]
                }
                _ => &[Selection::Random],
            };
            let directions: &[_] = match action {
                Action::Partition => &[Direction::Both, Direction::Inbound, Direction::Outbound],
                _ => &[Direction::Both],
            };
            let select = selections[rng.random_range(0..selections.len())];
            let direction = directions[rng.random_range(0..directions.len())];
            let fault = Fault { at_secs, duration_secs, action, role, select, ..Fault::default() };
            faults.push(Fault { direction, ..fault });
            at_secs += duration_secs;
        }
        faults
    }
}

impl Workload {
    /// Returns the role of each fault that cuts traffic.
    pub fn list_partitioned_roles(&self) -> Vec<FaultRole> {
        let faults = self.schedule_faults().into_iter();
        faults.filter(|fault| fault.action == Action::Partition).map(|fault| fault.role).collect()
    }

    /// Returns the listed, repeated and random faults that start during the run, in order of time.
    /// A fault that would outlast the run ends with it.
    pub fn schedule_faults(&self) -> Vec<Fault> {
        let mut faults = Vec::new();
        for fault in &self.faults {
            let get_next_time = |at_secs: &f64| Some(at_secs + fault.repeat_every_secs?);
            let times = std::iter::successors(Some(fault.at_secs), get_next_time);
            let times = times.take_while(|at_secs| *at_secs < self.duration_secs);
            faults.extend(times.map(|at_secs| Fault { at_secs, ..fault.clone() }));
        }
        if let Some(random_faults) = &self.random_faults {
            faults.extend(random_faults.draw_faults(self.seed, self.duration_secs));
        }
        faults.retain(|fault| fault.at_secs < self.duration_secs);
        for fault in &mut faults {
            fault.duration_secs = fault.duration_secs.min(self.duration_secs - fault.at_secs);
        }
        faults.sort_by(|left, right| left.at_secs.total_cmp(&right.at_secs));
        faults
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeat_fault_until_run_ends() {
        let text =
            "duration_secs = 12\n[[faults]]\nat_secs = 1\nduration_secs = 3\nrepeat_every_secs = 5";
        let faults = Workload::parse(text, &[]).unwrap().schedule_faults();
        let periods: Vec<_> = faults.iter().map(|f| (f.at_secs, f.duration_secs)).collect();
        assert_eq!(periods, [(1.0, 3.0), (6.0, 3.0), (11.0, 1.0)]);
    }

    #[test]
    fn draw_disjoint_random_faults_from_seed() {
        let workload = Workload::parse("duration_secs = 1800\n[random_faults]", &[]).unwrap();
        let faults = workload.schedule_faults();
        assert!(faults.len() > 50);
        assert_eq!(faults, workload.schedule_faults());
        assert_ne!(faults, Workload { seed: 2, ..workload }.schedule_faults());
        assert!(faults.windows(2).all(|f| f[0].at_secs + f[0].duration_secs < f[1].at_secs));
        assert!(faults.iter().all(|f| !f.action.is_disk_action() || f.role == FaultRole::Store));
    }
}
