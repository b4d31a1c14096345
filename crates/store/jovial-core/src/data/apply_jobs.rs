//! Applies the committed entries of each partition as a job that changes no other partition.
//!
//! The driver may run the jobs of one poll on several threads. Each collects its outputs apart, and the
//! plane takes them in order of partition, so the result does not depend on the threads.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use jovial_types::{GroupId, Timestamp};
use parking_lot::Mutex;

use super::DataPlane;
use super::applying::{PartitionReplica, get_attempt};
use super::outbox::Outbox;
use super::watches::Watches;
use crate::control::ControlLink;
use crate::gateway::LeaderAdmission;
use crate::partition::{Applied, Command, Effect, Entry, TransactionId, Vote};
use crate::replica::Position;
use crate::storage::{StateCompletion, StorageCommand};
use crate::{Now, Output};

/// Below this size of entries, waking other threads takes about as long as it saves.
const MIN_PARALLEL_BYTES: usize = 64 << 10;

pub type Job<'a> = Box<dyn FnOnce() + Send + 'a>;
/// Returns once it has run all jobs, in any order and on any threads. Longer ones come first.
pub type JobRunner = fn(Vec<Job<'_>>);

/// What one partition has to do, and then what it leaves to the plane.
#[derive(Default)]
pub struct ApplyJob {
    pub entries: Vec<(Position, Bytes)>,
    /// The index of a checkpoint that follows `entries`.
    pub checkpoint_index: Option<u64>,
    /// The Raft term of the replica, which is forced before the entries that show it are applied.
    term: u64,
    checkpoint: (Bytes, Option<StateCompletion>),
    outbox: Outbox,
    storage_commands: Vec<StorageCommand>,
    shared_results: Vec<SharedResult>,
    has_advanced_sinces: bool,
}

/// A vote, or the result of an attempt that a gateway watches.
struct SharedResult {
    id: TransactionId,
    participants: Vec<GroupId>,
    /// The closed timestamp after its entry.
    closed: Timestamp,
    applied: Applied,
}

/// The parts of the plane that all jobs use.
struct SharedState<'a> {
    now: Now,
    link: &'a ControlLink,
    watches: &'a Watches,
    /// Set if a tenant has a write rate. Its debits are sums.
    admission: Option<Mutex<&'a mut LeaderAdmission>>,
}

/// A write to a table has two effects.
fn estimate_effect_count(entry: &Entry) -> usize {
    let count_effects = |command: &Command| match command {
        Command::Transaction(transaction) => 2 * transaction.part.writes.len(),
        _ => 2,
    };
    entry.commands.iter().map(count_effects).sum()
}

impl ApplyJob {
    fn count_bytes(&self) -> usize {
        self.entries.iter().map(|(_, data)| data.len()).sum()
    }

    fn run(&mut self, group: GroupId, replica: &mut PartitionReplica, shared: &SharedState<'_>) {
        for (position, data) in std::mem::take(&mut self.entries) {
            self.apply_entry((group, position), &data, replica, shared);
        }
        if self.checkpoint_index.is_some() {
            self.checkpoint = replica.state.encode_partially(shared.link.cluster_version());
        }
    }

    fn apply_entry(
        &mut self,
        (group, Position { term, index }): (GroupId, Position),
        data: &Bytes,
        replica: &mut PartitionReplica,
        &SharedState { now, link, watches, ref admission }: &SharedState<'_>,
    ) {
        (replica.applied_index, replica.applied_term) = (index, term);
        let (entry, responders) = match &mut replica.leader {
            Some(leader) => leader.proposals.take_committed(index),
            None => (Entry::decode(data), Vec::new()),
        };
        let mut effects = Vec::with_capacity(estimate_effect_count(&entry));
        let mut results = Vec::with_capacity(entry.commands.len());
        replica.state.apply_entry(&entry, &mut effects, |applied| results.push(applied));
        // A rebuilt partition may have lost a yes vote, and with it an acknowledged commit. Its no
        // must wait until the other participants have recorded the loss. They ask again.
        if replica.state.is_suspended(self.term) {
            let no_votes = results.iter_mut().filter(|it| matches!(it, Applied::Vote(Vote::No(_))));
            no_votes.for_each(|it| *it = Applied::Done);
        }
        jovial_proto::hops::trace_index(jovial_proto::hops::APPLIED, group, index);
        let closed = replica.state.closed();
        replica.unerased_since.get_or_insert(closed);
        for (command, applied) in entry.commands.iter().zip(&results) {
            if let Some((id, participants)) = get_attempt(command)
                && (matches!(applied, Applied::Vote(_)) || watches.contains(&(group, id)))
            {
                let (participants, applied) = (participants.to_vec(), applied.clone());
                self.shared_results.push(SharedResult { id, participants, closed, applied });
            }
        }
        self.has_advanced_sinces |= effects.iter().any(|it| matches!(it, Effect::SincesAdvanced));
        if let Some(leader) = &mut replica.leader {
            entry.commands.iter().for_each(|command| replica.load.record_command(command));
            if let Some(admission) = admission {
                let (state, applied) =
                    ((link.catalog(), &replica.state), entry.commands.iter().zip(&results));
                admission.lock().debit_entry(now.monotonic, state, applied, &effects);
            }
            leader.proposals.answer_entry(
                (now.monotonic, &mut self.outbox),
                group,
                &mut replica.state,
                entry,
                responders,
                results,
            );
        }
        self.storage_commands.reserve(effects.len() / 2);
        self.storage_commands
            .extend(effects.into_iter().filter_map(|it| replica.handle_effect(it)));
        if let Some(leader) = &mut replica.leader {
            leader.proposals.answer_grants(now.monotonic, &replica.state, &mut self.outbox);
        }
    }
}

impl DataPlane {
    /// With `None`, the plane runs all jobs itself.
    pub fn set_job_runner(&mut self, job_runner: Option<JobRunner>) {
        self.job_runner = job_runner;
    }

    pub(super) fn run_apply_jobs(
        &mut self,
        now: Now,
        mut jobs: BTreeMap<GroupId, ApplyJob>,
        outputs: &mut Vec<Output>,
    ) {
        if jobs.is_empty() {
            return;
        }
        self.apply_entries(now, &mut jobs);
        for (group, job) in jobs {
            for SharedResult { id, participants, closed, applied } in job.shared_results {
                self.pass_on_result(now.monotonic, (group, closed), (id, &participants), &applied);
            }
            if job.has_advanced_sinces {
                self.request_watched_sinces(group);
            }
            self.outbox.append(job.outbox);
            if !job.storage_commands.is_empty() {
                outputs.push(Output::StorageBatch { group, commands: job.storage_commands });
            }
            if let Some(index) = job.checkpoint_index {
                self.replicas.checkpoint_partially(group, index, job.checkpoint, outputs);
            }
        }
    }

    fn apply_entries(&mut self, now: Now, jobs: &mut BTreeMap<GroupId, ApplyJob>) {
        let has_rates =
            self.admission.write_rates.follow_catalog(now.monotonic, self.link.catalog());
        let admission = has_rates.then(|| Mutex::new(&mut self.admission));
        let shared = &SharedState { now, link: &self.link, watches: &self.watches, admission };
        let is_large = || {
            jobs.values().any(|job| job.checkpoint_index.is_some())
                || jobs.values().map(ApplyJob::count_bytes).sum::<usize>() >= MIN_PARALLEL_BYTES
        };
        let job_runner = self.job_runner.filter(|_| jobs.len() > 1 && is_large());
        let mut replicas = self.partitions.iter_mut();
        let work = jobs.iter_mut().map(|(group, job)| {
            job.term = self.replicas.get_term(*group);
            let found = replicas.find(|(id, _)| *id == group);
            (*group, job, found.expect("a replica is restored first").1)
        });
        let Some(run_jobs) = job_runner else {
            return work.for_each(|(group, job, replica)| job.run(group, replica, shared));
        };
        let mut work = Vec::from_iter(work);
        work.sort_by_cached_key(|(_, job, _)| {
            Reverse((job.checkpoint_index.is_some(), job.count_bytes()))
        });
        run_jobs(
            work.into_iter()
                .map(|(group, job, replica)| {
                    Box::new(move || job.run(group, replica, shared)) as Job<'_>
                })
                .collect(),
        );
    }
}
