//! Observes the store during a run: its nodes, a sample of sinces, and the holds of silent owners.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jovial_check::history::{Call, Observation, Reply};
use jovial_client::{Collection, CollectionDescription};
use jovial_proto::admin::NodeStatus;
use jovial_proto::data::HoldDescription;
use parking_lot::Mutex;

use super::fleet::{Child, ClientStatus};
use super::{Launcher, wait_until};
use crate::clock::{Micros, SECOND, convert_to_secs};
use crate::record::{NodeSample, Part, Release, Schedule, SinceSample, Target};

const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// How long after the load the launcher waits for a release.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(45);
/// The deadline of each query, so that a stalled partition delays few samples.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// The lease of a silenced controller, whose holds the store may still have.
pub struct SilentLease {
    lease: u64,
    silence_time: Micros,
    name: String,
    status: Arc<Mutex<ClientStatus>>,
    /// One held collection on each partition.
    probes: Vec<u32>,
}

impl SilentLease {
    /// Returns whether the owner came back in time and still has the lease.
    fn is_resumed(&self) -> bool {
        let confirmation = self.status.lock().confirmation;
        confirmation.is_some_and(|(lease, time)| lease == self.lease && time > self.silence_time)
    }
}

impl Launcher {
    /// Samples the store for ever. Only the first part samples what all parts would see alike.
    pub(super) async fn observe_store(&self, part: Part) {
        if part.is_first() {
            tokio::join!(self.sample_nodes(), self.sample_sinces(), self.poll_releases());
        } else {
            self.poll_releases().await;
        }
    }

    /// Samples this part's relays through the measured period. Never returns.
    pub(super) async fn observe_relays(&self, schedule: Schedule) {
        self.settings.clock.sleep_until(schedule.start_time).await;
        self.relays.sample_usage();
        while self.now() < schedule.end_time {
            self.settings.clock.sleep_until((self.now() + SECOND).min(schedule.end_time)).await;
            self.record.borrow_mut().relay_usage.add(self.relays.sample_usage());
        }
        std::future::pending().await
    }

    /// Waits for the next whole second of the run.
    async fn wait_for_next_second(&self) {
        let phase = self.record.borrow().schedule.start_time % SECOND;
        let time = (self.now() + SECOND - phase) / SECOND * SECOND + phase;
        self.settings.clock.sleep_until(time).await;
    }

    async fn sample_nodes(&self) {
        let mut previous_statuses = BTreeMap::<u32, NodeStatus>::new();
        loop {
            let time = self.now();
            let statuses = self.store.query_nodes(|_| true).await;
            let ready_count = statuses.iter().filter(|(_, s)| s.unready_reason.is_none()).count();
            self.update_outage(ready_count + 1 >= self.store.addresses.len());
            for (node, status) in statuses {
                let previous = match previous_statuses.remove(&node) {
                    Some(previous) if previous.pid == status.pid => previous,
                    Some(_) => NodeStatus::default(),
                    None => status.clone(),
                };
                let (counters, previous_counters) = (&status.counters, &previous.counters);
                self.record.borrow_mut().node_samples.push(NodeSample {
                    node,
                    time,
                    cpu_micros: status.cpu_time.saturating_sub(previous.cpu_time).as_micros()
                        as Micros,
                    rss_bytes: status.rss_bytes,
                    peak_rss_bytes: status.peak_rss_bytes,
                    disk_bytes: status.disk_used_bytes,
                    heartbeats: counters.heartbeats.saturating_sub(previous_counters.heartbeats),
                    frontier_messages: counters
                        .frontier_messages
                        .saturating_sub(previous_counters.frontier_messages),
                    frontier_bytes: counters
                        .frontier_bytes
                        .saturating_sub(previous_counters.frontier_bytes),
                });
                previous_statuses.insert(node, status);
            }
            self.wait_for_next_second().await;
        }
    }

    /// Records whether the faults may have cost a group its quorum. An outage ends only when
    /// `has_recovered`.
    pub(super) fn update_outage(&self, has_recovered: bool) {
        let targets = self.faulted_targets.borrow();
        let faulted_count =
            targets.iter().filter(|target| matches!(target, Target::Store(_))).count();
        let tolerated_count = usize::from(self.store.addresses.len() >= 3);
        let is_outage = faulted_count > tolerated_count || (self.is_outage.get() && !has_recovered);
        if self.is_outage.replace(is_outage) != is_outage {
            let observation =
                if is_outage { Observation::OutageStarted } else { Observation::OutageEnded };
            self.history.record_observation(observation);
        }
    }

    async fn sample_sinces(&self) {
        let numbers: Vec<u32> =
            self.layout.collections().filter(|n| self.layout.is_sampled(*n)).collect();
        let (client, collections) =
            (self.client.with_timeout(QUERY_TIMEOUT), self.get_collections(&numbers));
        let probes = self.select_probes(numbers.iter().copied());
        let build_reply = |descriptions: &Vec<CollectionDescription>| {
            let entries = numbers.iter().zip(descriptions);
            Reply::Described {
                sinces: entries.clone().map(|(number, d)| (*number, d.since.0)).collect(),
                uppers: entries.map(|(number, d)| (*number, d.upper.0)).collect(),
            }
        };
        loop {
            self.wait_for_next_second().await;
            let (time, query) = (self.now(), client.describe_collections(&collections));
            if let Ok(descriptions) = self.history.record(Call::Describe, query, build_reply).await
            {
                let entries = numbers.iter().zip(descriptions);
                let entries =
                    entries.map(|(n, d)| (*n, d.since.0, (d.upper - d.retention).0)).collect();
                self.record.borrow_mut().since_samples.push(SinceSample { time, entries });
            }
            self.list_hold_owners(&probes).await;
        }
    }

    fn get_collections(&self, numbers: &[u32]) -> Vec<Collection> {
        numbers.iter().map(|number| self.collections[*number as usize].clone()).collect()
    }

    /// Returns one of `numbers` for each partition.
    fn select_probes(&self, numbers: impl Iterator<Item = u32>) -> Vec<u32> {
        let entries = numbers.map(|number| (self.collections[number as usize].partition(), number));
        entries.collect::<BTreeMap<_, _>>().into_values().collect()
    }

    /// Returns the leases that hold any of `numbers`, which must not be empty, if the store answers.
    async fn list_hold_owners(&self, numbers: &[u32]) -> Option<Vec<u64>> {
        let list_owners = |holds: &Vec<HoldDescription>| {
            let owners = holds.iter().map(|hold| hold.lease.0);
            Vec::from_iter(owners.collect::<std::collections::BTreeSet<_>>())
        };
        let (client, collections) =
            (self.client.with_timeout(QUERY_TIMEOUT), self.get_collections(numbers));
        let build_reply = |holds: &_| Reply::HoldOwners(list_owners(holds));
        let holds =
            self.history.record(Call::ListHolds, client.list_holds(&collections), build_reply);
        Some(list_owners(&holds.await.ok()?))
    }

    /// Starts to wait for the release of the holds of `child`, which was just silenced.
    pub(super) fn track_silent_lease(&self, child: &Child) {
        let Some((_, lease)) = child.status.lock().leadership else { return };
        let is_known = self.record.borrow().releases.iter().any(|release| release.lease == lease)
            || self
                .silent_leases
                .borrow()
                .iter()
                .any(|silent| silent.lease == lease && !silent.is_resumed());
        let (silence_time, name) = (self.now(), child.process.spec.name.clone());
        let numbers = self.layout.list_held_collections(self.workload(), child.slot.index);
        if !is_known && !numbers.is_empty() {
            let (status, probes) = (child.status.clone(), self.select_probes(numbers.into_iter()));
            self.silent_leases.borrow_mut().push(SilentLease {
                lease,
                silence_time,
                name,
                status,
                probes,
            });
        }
    }

    async fn poll_releases(&self) {
        loop {
            tokio::time::sleep(RELEASE_POLL_INTERVAL).await;
            self.silent_leases.borrow_mut().retain(|silent| !silent.is_resumed());
            let mut probes: Vec<u32> =
                self.silent_leases.borrow().iter().flat_map(|s| s.probes.clone()).collect();
            probes.sort_unstable();
            probes.dedup();
            let query_time = self.now();
            if probes.is_empty() {
                continue;
            }
            let Some(owners) = self.list_hold_owners(&probes).await else { continue };
            let is_released = |silent: &mut SilentLease| {
                silent.silence_time < query_time && !owners.contains(&silent.lease)
            };
            let released: Vec<_> =
                self.silent_leases.borrow_mut().extract_if(.., is_released).collect();
            for SilentLease { lease, silence_time, name, .. } in released {
                let secs = convert_to_secs(self.now() - silence_time);
                self.print_event(format_args!(
                    "the holds of {name} are released, {secs:.1} s after its silence"
                ));
                let release = Release { lease, silence_time, release_time: Some(self.now()) };
                self.record.borrow_mut().releases.push(release);
            }
        }
    }

    pub(super) async fn wait_for_releases(&self) {
        wait_until(RELEASE_TIMEOUT, || self.silent_leases.borrow().is_empty()).await;
        for SilentLease { lease, silence_time, .. } in self.silent_leases.take() {
            self.record.borrow_mut().releases.push(Release {
                lease,
                silence_time,
                release_time: None,
            });
        }
    }
}
