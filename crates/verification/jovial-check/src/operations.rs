//! The first pass: pairs calls with their replies.

use std::fmt;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::history::{
    Call, CallId, CollectionTimes, Event, Failure, Header, HistoryError, Observation, Reader,
    Record, Reply,
};

/// The real time in which a call took effect, widened by the clock error.
#[derive(Clone, Copy, Debug)]
pub struct Span<'a> {
    pub process: &'a Process,
    pub start: u64,
    /// `u64::MAX` if the outcome is unknown.
    pub end: u64,
}

impl fmt::Display for Span<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "[{} {}..", self.process.header.process, self.start)?;
        if self.end != u64::MAX {
            write!(formatter, "{}", self.end)?;
        }
        formatter.write_str("]")
    }
}

/// A call and its reply, which is `Failed(Indeterminate)` if the file has none.
#[derive(Debug)]
struct StoredOperation {
    call_id: CallId,
    call: Call,
    reply: Reply,
    call_time: u64,
    reply_time: u64,
}

#[derive(Clone, Copy, Debug)]
pub struct Operation<'a> {
    pub call_id: CallId,
    pub call: &'a Call,
    pub reply: &'a Reply,
    pub span: Span<'a>,
}

impl Operation<'_> {
    pub fn is_successful(&self) -> bool {
        !matches!(self.reply, Reply::Failed(_))
    }

    pub fn is_indeterminate(&self) -> bool {
        *self.reply == Reply::Failed(Failure::Indeterminate)
    }

    /// Returns the lease under which a write or a hold change acts.
    pub fn get_acting_lease(&self) -> Option<u64> {
        match *self.call {
            Call::Commit { lease, .. }
            | Call::OpenWriters { lease, .. }
            | Call::Append { lease, .. }
            | Call::AcquireHolds { lease, .. }
            | Call::DowngradeHolds { lease, .. }
            | Call::AdvanceHolds { lease, .. }
            | Call::ReleaseHolds { lease, .. } => Some(lease),
            _ => None,
        }
    }
}

/// One file, without its frontiers and the sinces of its downgrades.
pub struct Process {
    pub path: PathBuf,
    pub header: Header,
    pub has_frontiers: bool,
    pub has_holds: bool,
    operations: Vec<StoredOperation>,
    observations: Vec<(u64, Observation)>,
    observation_count: u64,
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.header.fmt(formatter)
    }
}

impl Process {
    fn load(path: &Path) -> Result<Self, HistoryError> {
        let reader = Reader::open(path)?;
        let mut process = Self {
            path: path.to_owned(),
            header: reader.header().clone(),
            has_frontiers: false,
            has_holds: false,
            operations: Vec::new(),
            observations: Vec::new(),
            observation_count: 0,
        };
        let mut pending_calls = FxHashMap::default();
        for record in reader {
            let Record { time, event } = record?;
            match event {
                Event::Call(call_id, call) => {
                    pending_calls.insert(call_id, process.operations.len());
                    process.add_call(time, call_id, call);
                }
                Event::Reply(call_id, reply) => {
                    let operation = pending_calls
                        .remove(&call_id)
                        .map(|index| &mut process.operations[index])
                        .filter(|operation| is_reply_to(&operation.call, &reply))
                        .ok_or_else(|| {
                            let cause = format!("reply matches no pending call: {call_id:?}");
                            HistoryError::new(path, cause)
                        })?;
                    if reply != Reply::Failed(Failure::Indeterminate) {
                        (operation.reply, operation.reply_time) = (reply, time);
                    }
                }
                Event::Observation(observation) => process.add_observation(time, observation),
            }
        }
        process.operations.shrink_to_fit();
        Ok(process)
    }

    fn add_call(&mut self, call_time: u64, call_id: CallId, mut call: Call) {
        self.has_holds |= matches!(call, Call::AcquireHolds { .. });
        if let Call::DowngradeHolds { sinces, .. }
        | Call::AdvanceHolds { limits: sinces, .. }
        | Call::SetHoldLags { lags: sinces, .. } = &mut call
        {
            *sinces = CollectionTimes::default();
        }
        let reply = Reply::Failed(Failure::Indeterminate);
        self.operations.push(StoredOperation {
            call_id,
            call,
            reply,
            call_time,
            reply_time: u64::MAX,
        });
    }

    fn add_observation(&mut self, time: u64, observation: Observation) {
        self.observation_count += 1;
        match observation {
            Observation::TableGroup { .. } | Observation::Frontiers { .. } => {
                self.has_frontiers = true;
            }
            _ => self.observations.push((time, observation)),
        }
    }

    /// Returns the span between two recorded times.
    pub fn get_span(&self, start: u64, end: u64) -> Span<'_> {
        let error = self.header.clock_error_micros;
        Span { process: self, start: start.saturating_sub(error), end: end.saturating_add(error) }
    }

    pub fn iter_operations(&self) -> impl Iterator<Item = Operation<'_>> + Clone {
        self.operations.iter().map(|stored| Operation {
            call_id: stored.call_id,
            call: &stored.call,
            reply: &stored.reply,
            span: self.get_span(stored.call_time, stored.reply_time),
        })
    }
}

fn is_reply_to(call: &Call, reply: &Reply) -> bool {
    match (call, reply) {
        (Call::OpenWriters { collections, .. }, Reply::Writers(writers)) => {
            collections.len() == writers.len()
        }
        (_, Reply::Failed(_))
        | (Call::Commit { .. }, Reply::Committed { .. })
        | (Call::Read { .. } | Call::ReadFreshest { .. }, Reply::Read { .. })
        | (Call::CreateCollection { .. }, Reply::Created { .. })
        | (Call::CreateBackup, Reply::BackedUp { .. })
        | (Call::AcquireHolds { .. }, Reply::Held(_))
        | (Call::Describe, Reply::Described { .. })
        | (Call::ListHolds, Reply::HoldOwners(_))
        | (Call::Campaign { .. }, Reply::Elected { .. })
        | (
            Call::Append { .. }
            | Call::DowngradeHolds { .. }
            | Call::AdvanceHolds { .. }
            | Call::ReleaseHolds { .. }
            | Call::DropCollection { .. }
            | Call::EndLease { .. },
            Reply::Done,
        ) => true,
        _ => false,
    }
}

/// The calls and observations of all processes.
#[derive(Debug)]
pub struct Operations {
    pub processes: Vec<Process>,
    /// The collections that a commit writes to.
    pub tables: FxHashSet<u32>,
}

impl Operations {
    pub fn load(files: &[PathBuf]) -> Result<Self, HistoryError> {
        let processes: Vec<_> =
            files.par_iter().map(|path| Process::load(path)).collect::<Result<_, _>>()?;
        let mut names = FxHashSet::default();
        if let Some(process) = processes.iter().find(|other| !names.insert(&other.header.process)) {
            let cause = format!("another file has the process name {:?}", process.header.process);
            return Err(HistoryError::new(&process.path, cause));
        }
        let mut tables = FxHashSet::default();
        for operation in processes.iter().flat_map(Process::iter_operations) {
            if let Call::Commit { writes, .. } = operation.call {
                tables.extend(writes.iter().map(|write| write.collection));
            }
        }
        Ok(Self { processes, tables })
    }

    pub fn iter(&self) -> impl Iterator<Item = Operation<'_>> + Clone {
        self.processes.iter().flat_map(Process::iter_operations)
    }

    pub fn iter_observations(&self) -> impl Iterator<Item = (Span<'_>, &Observation)> + Clone {
        self.processes.iter().flat_map(|process| {
            let observations = process.observations.iter();
            observations.map(|(time, observation)| (process.get_span(*time, *time), observation))
        })
    }

    pub fn count_operations(&self) -> u64 {
        let processes = self.processes.iter();
        processes.map(|process| process.operations.len() as u64 + process.observation_count).sum()
    }
}
