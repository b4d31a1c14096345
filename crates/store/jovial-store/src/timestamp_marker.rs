//! The timestamp marker: a bound on the values that a timeline replica at this address has reported.
//!
//! It is beside the sync marker, so it outlives the data directory. Every revealed timestamp was
//! on a majority of the replicas, so `init` starts above a cluster that it replaces on the same
//! machines, however far that one was ahead of the clocks.
//!
//! The bound is followed by the identity of the log whose processes it all covers. A log keeps its identity
//! only while the sync marker vouches for it, so none of them ran in another boot or on another machine.
//!
//! Then comes a sample of the timeline, which every node takes, and which the machine's uptime dates.
//! It shows a lead that the timeline may have kept after this node stopped.
//!
//! Last is the highest collection id that the node has seen, which an older image of its disk lacks.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jovial_core::Now;
use jovial_core::timeline::{TimelineClient, ValueBound};
use jovial_proto::admin::TimelineSample;
use jovial_types::{CollectionId, Timestamp};
use nix::fcntl::OFlag;
use nix::time::ClockId;
use parking_lot::Mutex;

const LOG_IDENTITY_OFFSET: u64 = 8;
const SAMPLE_OFFSET: u64 = 16;
const COLLECTION_OFFSET: u64 = 56;
const FIELD_COUNT: usize = 9;
/// How far the timeline advances between two samples.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the time since the machine started, which no process can set.
fn read_uptime() -> Duration {
    ClockId::CLOCK_BOOTTIME.now().expect("Linux has this clock").into()
}

struct State {
    bound: ValueBound,
    /// The file's until `bind_log`, and then that of the open log.
    log_identity: u64,
    /// Its timestamp is 0 if there is none, and its age is unused.
    sample: TimelineSample,
    /// The uptime at which `sample` was taken.
    sampled_at: Duration,
    /// A cluster, and the highest collection id that the node has seen in it.
    seen_collection: (u64, CollectionId),
}

pub struct TimestampMarker {
    file: File,
    state: Mutex<State>,
}

impl TimestampMarker {
    /// Opens the marker of the node that advertises `address`. Users may share `directory`.
    pub fn open(directory: &Path, address: &str) -> Result<Self> {
        let user_id = nix::unistd::geteuid().as_raw();
        let name = format!("jovial-{user_id}-{}.timestamp", address.replace('/', "_"));
        let path = directory.join(name);
        let open = || {
            std::fs::create_dir_all(directory)?;
            let mut options = OpenOptions::new();
            options.read(true).write(true).create(true).mode(0o600);
            let file = options.custom_flags(OFlag::O_NOFOLLOW.bits()).open(&path)?;
            ensure!(file.metadata()?.uid() == user_id, "it belongs to another user");
            // A new file leaves the bytes 0.
            let mut bytes = [0; 8 * FIELD_COUNT];
            file.read_at(&mut bytes, 0)?;
            // A full file system then fails the start, and not a later write.
            file.write_all_at(&bytes, 0)?;
            let [
                bound,
                log_identity,
                cluster_id,
                timestamp,
                generation,
                majority,
                uptime,
                collection_cluster_id,
                collection_id,
            ] = std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
            let bound = ValueBound { timestamp: Timestamp(bound), is_complete: false };
            let (timestamp, age) = (Timestamp(timestamp), Duration::ZERO);
            let sample = TimelineSample { cluster_id, timestamp, age, generation, majority };
            let sampled_at = Duration::from_micros(uptime);
            let seen_collection = (collection_cluster_id, CollectionId(collection_id as u32));
            let state = State { bound, log_identity, sample, sampled_at, seen_collection };
            Ok(Self { file, state: Mutex::new(state) })
        };
        open().with_context(|| format!("cannot open the timestamp marker {}", path.display()))
    }

    /// Returns a timestamp above which a new cluster must start. A timeline that is ahead of its
    /// clocks runs at 90%, and may have done so since the sample.
    pub fn get_bound(&self) -> Timestamp {
        let continued = self.get_sample().map(|it| it.timestamp + (it.age - it.age / 10));
        self.state.lock().bound.timestamp.max(continued.unwrap_or_default())
    }

    pub fn get_sample(&self) -> Option<TimelineSample> {
        let state = self.state.lock();
        let age = read_uptime().checked_sub(state.sampled_at)?;
        (state.sample.timestamp > Timestamp::MIN).then_some(TimelineSample { age, ..state.sample })
    }

    /// Returns the highest id that `record_collection` has got for `cluster_id`, or 0.
    pub fn get_seen_collection(&self, cluster_id: u64) -> CollectionId {
        let (recorded_cluster_id, id) = self.state.lock().seen_collection;
        if recorded_cluster_id == cluster_id { id } else { CollectionId::default() }
    }

    pub fn record_collection(&self, cluster_id: u64, id: CollectionId) -> std::io::Result<()> {
        if id <= self.get_seen_collection(cluster_id) {
            return Ok(());
        }
        self.state.lock().seen_collection = (cluster_id, id);
        let fields = [cluster_id, id.0.into()].map(u64::to_le_bytes);
        self.file.write_all_at(fields.as_flattened(), COLLECTION_OFFSET)
    }

    /// Returns the bound on the earlier processes of the node whose open log has `log_identity`.
    pub fn bind_log(&self, log_identity: u64) -> ValueBound {
        let mut state = self.state.lock();
        state.bound.is_complete = state.log_identity == log_identity;
        state.log_identity = log_identity;
        state.bound
    }

    /// Covers the value of the replica in `timeline`, before that is reported, and samples the time.
    pub fn record_timeline(
        &self,
        now: Now,
        cluster_id: u64,
        timeline: &TimelineClient,
    ) -> std::io::Result<()> {
        self.update_bound(|bound| timeline.raise_bound(bound))?;
        if !timeline.is_synchronized() {
            return Ok(());
        }
        self.update_sample(TimelineSample {
            cluster_id,
            timestamp: timeline.current_timestamp(now),
            age: Duration::ZERO,
            generation: timeline.get_generation(),
            majority: timeline.describe_replica().map_or(0, |(_, majority)| majority as u64),
        })
    }

    /// A timeline that has stopped at its ceiling keeps its last sample, which then ages.
    fn update_sample(&self, sample: TimelineSample) -> std::io::Result<()> {
        let mut state = self.state.lock();
        let (previous, TimelineSample { cluster_id, timestamp, generation, majority, .. }) =
            (state.sample, sample);
        if (cluster_id, generation) == (previous.cluster_id, previous.generation)
            && timestamp < previous.timestamp + SAMPLE_INTERVAL
        {
            return Ok(());
        }
        if cluster_id != previous.cluster_id && timestamp < previous.timestamp {
            tracing::error!(
                %timestamp,
                earlier_timestamp = %previous.timestamp,
                earlier_cluster_id = previous.cluster_id,
                "this cluster repeats the timestamps of one that ran at this address. If it replaces \
                 that one, create it again with `jovial init --min-timestamp`"
            );
        }
        (state.sample, state.sampled_at) = (sample, read_uptime());
        let uptime = state.sampled_at.as_micros() as u64;
        let fields = [cluster_id, timestamp.0, generation, majority, uptime].map(u64::to_le_bytes);
        self.file.write_all_at(fields.as_flattened(), SAMPLE_OFFSET)
    }

    fn update_bound(&self, update: impl FnOnce(ValueBound) -> ValueBound) -> std::io::Result<()> {
        let mut state = self.state.lock();
        let bound = update(state.bound);
        if bound.timestamp != state.bound.timestamp {
            self.file.write_all_at(&bound.timestamp.0.to_le_bytes(), 0)?;
        }
        if bound.is_complete && !state.bound.is_complete {
            self.file.write_all_at(&state.log_identity.to_le_bytes(), LOG_IDENTITY_OFFSET)?;
        }
        state.bound = bound;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keep_the_bound_of_each_address_and_complete_it_for_one_log() {
        let directory = tempfile::tempdir().unwrap();
        let open_marker = |address| TimestampMarker::open(directory.path(), address).unwrap();
        for is_complete in [false, true] {
            let marker = open_marker("store-1:7400");
            let bound = ValueBound { timestamp: Timestamp(5_000_000), is_complete };
            assert!(!marker.bind_log(1).is_complete);
            marker.update_bound(|_| bound).unwrap();
            assert_eq!(open_marker("store-1:7400").bind_log(1), bound);
        }
        let expected = ValueBound { timestamp: Timestamp(5_000_000), is_complete: false };
        assert_eq!(open_marker("store-1:7400").bind_log(2), expected);
        assert_eq!(open_marker("store-2:7400").get_bound(), Timestamp(0));
    }

    #[test]
    fn continue_from_the_last_sample_of_a_running_timeline() {
        let directory = tempfile::tempdir().unwrap();
        let open_marker = || TimestampMarker::open(directory.path(), "store-1:7400").unwrap();
        assert_eq!(open_marker().get_sample(), None);
        let timestamp = Timestamp(5_000_000);
        let expected = TimelineSample { cluster_id: 7, timestamp, majority: 2, ..<_>::default() };
        open_marker().update_sample(expected).unwrap();
        std::thread::sleep(Duration::from_millis(10));
        let stalled = TimelineSample { timestamp: timestamp.next(), ..expected };
        open_marker().update_sample(stalled).unwrap();
        let sample = open_marker().get_sample().unwrap();
        assert_eq!(TimelineSample { age: Duration::ZERO, ..sample }, expected);
        assert!(open_marker().get_bound() >= timestamp + Duration::from_millis(9));
    }
}
