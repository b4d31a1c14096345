//! The committed logs of two partitions, with one collection that moves between them.
//!
//! `reads` and `mirrors` observe partition 0, and take every timestamp as published. An entry takes
//! the lowest permitted stamp, and ticks before it give the higher ones. No leader stamps at or
//! below a timestamp that a leader has announced as closed, which `commit` checks.

use crate::property::Property;

pub const MARGIN: u8 = 1;
const MAX_SINCE: u8 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    pub first_owner: usize,
    pub max_move_count: u8,
    pub max_timestamp: u8,
    /// Enables compaction and the drop.
    pub has_deletion: bool,
    /// A source has no transactions, and an upper above `max_timestamp`.
    pub is_source: bool,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
pub enum Role {
    #[default]
    Absent,
    Importing,
    Serving,
    Frozen,
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
pub struct Storage {
    /// The timestamps of a transaction on one partition and of one on several, or 0.
    pub updates: [u8; 2],
    pub since: u8,
}

impl Storage {
    /// Selects the updates above `after` and at or below `timestamp`. Compaction advances updates
    /// to `since`.
    pub fn select_updates(&self, after: u8, timestamp: u8) -> [bool; 2] {
        self.updates
            .map(|update| update != 0 && (after + 1..=timestamp).contains(&update.max(self.since)))
    }
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
pub struct Machine {
    pub closed: u8,
    pub role: Role,
    pub proposal: Option<u8>,
    pub final_upper: Option<u8>,
    pub storage: Storage,
}

impl Machine {
    /// Returns the upper at which the table lags, or `u8::MAX`.
    pub fn get_lagging_upper(&self, is_released: bool) -> u8 {
        self.proposal
            .filter(|_| !is_released)
            .unwrap_or(u8::MAX)
            .min(self.final_upper.unwrap_or(u8::MAX))
    }
}

#[derive(Clone, Copy, Default, Hash, PartialEq, Eq)]
pub struct Store {
    pub machines: [Machine; 2],
    /// The highest timestamp that a leader of partition 0, deposed or not, has announced as closed.
    pub promised: u8,
    /// The committed updates, whether or not they are applied.
    pub commits: [u8; 2],
    pub is_prepared: bool,
    pub move_count: u8,
    pub final_upper: Option<u8>,
    pub revealed_upper: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    Tick,
    Commit,
    Prepare,
    /// The other participant's yes vote fixes this commit timestamp. This is not an entry.
    CompleteVotes(u8),
    Decide,
    Compact,
    Drop,
    StartImport,
    Freeze,
    Import,
    Remove,
}

impl Bounds {
    pub fn create_store(&self) -> Store {
        let mut store = Store::default();
        store.machines[self.first_owner].role = Role::Serving;
        store
    }

    fn apply_entry(&self, mut store: Store, partition: usize, command: Command) -> Store {
        let (mut machine, other) = (store.machines[partition], store.machines[1 - partition]);
        let stamp = if partition == 0 { store.promised + 1 } else { 1 };
        let takes_stamp = matches!(command, Command::Tick | Command::Commit | Command::Prepare);
        machine.closed = machine.closed.max(stamp - 1) + u8::from(takes_stamp);
        let empty = Machine { closed: machine.closed, ..Machine::default() };
        match command {
            Command::Commit => {
                (machine.storage.updates[0], store.commits[0]) = (machine.closed, machine.closed)
            }
            Command::Prepare => {
                (machine.proposal, store.is_prepared) = (Some(machine.closed), true)
            }
            Command::Decide => {
                (machine.proposal, machine.storage.updates[1]) = (None, store.commits[1]);
                machine.closed = machine.closed.max(store.commits[1]);
            }
            Command::Compact => machine.storage.since += 1,
            Command::Drop => {
                [machine.final_upper, store.final_upper] = [Some(machine.closed + 1); 2]
            }
            Command::StartImport => machine = Machine { role: Role::Importing, ..empty },
            Command::Freeze => machine.role = Role::Frozen,
            Command::Import => {
                (machine.role, machine.storage) = (Role::Serving, other.storage);
                machine.closed = machine.closed.max(other.closed);
            }
            Command::Remove => machine = empty,
            Command::Tick | Command::CompleteVotes(_) => {}
        }
        machine.closed = machine.closed.max(stamp);
        store.machines[partition] = machine;
        store.move_count += u8::from(command == Command::StartImport);
        // A promise below the closed timestamp restricts no stamp, so equivalent states merge.
        store.promised *= u8::from(store.promised >= store.machines[0].closed);
        store
    }

    pub fn list_changes(&self, store: &Store) -> Vec<(u8, Command, Store, Option<Property>)> {
        let mut changes = Vec::new();
        for partition in 0..2 {
            let (machine, other) = (store.machines[partition], store.machines[1 - partition]);
            let (is_live, is_serving) =
                (store.final_upper.is_none(), machine.role == Role::Serving);
            let is_writable = is_serving && is_live && !self.is_source;
            let can_discard = self.has_deletion && is_serving && other.role != Role::Importing;
            let can_move =
                is_live && other.role == Role::Serving && store.move_count < self.max_move_count;
            let upper = machine.get_lagging_upper(false).min(machine.closed + 1);
            let is_obsolete = machine.role == Role::Frozen && other.role == Role::Serving;
            let is_drained = other.role == Role::Frozen && other.proposal.is_none();
            let commands = [
                (Command::Tick, partition == 0 || is_serving),
                (Command::Commit, is_writable && store.commits[0] == 0),
                (Command::Prepare, is_writable && !store.is_prepared),
                (Command::Decide, machine.proposal.is_some()),
                (Command::Compact, can_discard && machine.storage.since < MAX_SINCE.min(upper - 1)),
                (Command::Drop, can_discard && is_live),
                (Command::StartImport, can_move && machine.role != Role::Importing),
                (Command::Freeze, is_serving && other.role == Role::Importing),
                (Command::Import, machine.role == Role::Importing && is_drained),
                (
                    Command::Remove,
                    is_obsolete || is_serving && !is_live && machine.proposal.is_none(),
                ),
            ];
            let entries = commands.into_iter().filter(|(_, is_enabled)| *is_enabled);
            let entries = entries.map(|(it, _)| (it, self.apply_entry(*store, partition, it)));
            let lowest_commit =
                machine.proposal.filter(|_| store.commits[1] == 0).unwrap_or(u8::MAX);
            let votes = (lowest_commit..=self.max_timestamp).map(|it| {
                (Command::CompleteVotes(it), Store { commits: [store.commits[0], it], ..*store })
            });
            for (command, next) in entries.chain(votes) {
                let mut added =
                    (0..2).filter(|id| store.commits[*id] == 0).map(|id| next.commits[id]);
                let is_late = added.any(|timestamp| (1..store.revealed_upper).contains(&timestamp));
                if next.machines[partition].closed <= self.max_timestamp {
                    changes.push((
                        partition as u8,
                        command,
                        next,
                        is_late.then_some(Property::FinalUpper),
                    ));
                }
            }
        }
        changes
    }
}
