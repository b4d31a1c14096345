//! `run.json`: what the launcher of one part of a run did and observed.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::clock::{Micros, convert_to_micros};
use crate::report::Latency;
use crate::workload::{Direction, Fault, Role, Workload};

const FILE_NAME: &str = "run.json";
const FORMAT_VERSION: u32 = 2;

/// One machine's share of a run: every `count`-th client process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// From 1 to `count`.
    pub number: u32,
    pub count: u32,
}

impl Default for Part {
    fn default() -> Self {
        Self { number: 1, count: 1 }
    }
}

impl Part {
    /// Returns whether this part creates the collections and observes the store.
    pub fn is_first(self) -> bool {
        self.number == 1
    }

    /// Returns the client processes of this part.
    pub(crate) fn list_slots(self, workload: &Workload) -> Vec<Slot> {
        let slots = Slot::list(workload, &Role::ALL).into_iter();
        slots.skip(self.number as usize - 1).step_by(self.count as usize).collect()
    }
}

impl FromStr for Part {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(number, count): (&str, &str)| {
            Some(Self { number: number.parse().ok()?, count: count.parse().ok()? })
        };
        let part = text.split_once('/').and_then(parse);
        part.filter(|part| (1..=part.count).contains(&part.number))
            .ok_or_else(|| "expected I/N with 1 <= I <= N".into())
    }
}

/// A client of the workload. Its restarts, replacements and successors have the same slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub role: Role,
    pub index: u32,
}

impl Slot {
    pub fn list(workload: &Workload, roles: &[Role]) -> Vec<Self> {
        let list_role =
            |&role| (0..workload.topology.get_count(role)).map(move |index| Self { role, index });
        roles.iter().flat_map(list_role).collect()
    }
}

impl fmt::Display for Slot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role.as_str(), self.index + 1)
    }
}

/// What a fault acts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// A store node, by index.
    Store(u32),
    Client(Slot),
    /// A relay, by its index among those of all parts.
    Relay(u32),
}

impl Target {
    /// Returns the index among the processes of its role.
    pub fn get_index(self) -> u32 {
        match self {
            Self::Store(index) | Self::Relay(index) | Self::Client(Slot { index, .. }) => index,
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Store(index) => write!(formatter, "store-{}", index + 1),
            Self::Relay(index) => write!(formatter, "relay-{}", index + 1),
            Self::Client(slot) => slot.fmt(formatter),
        }
    }
}

/// The times of a run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub warmup_time: Micros,
    pub start_time: Micros,
    pub end_time: Micros,
}

impl Schedule {
    pub fn new(workload: &Workload, warmup_time: Micros) -> Self {
        let start_time = warmup_time + convert_to_micros(workload.warmup_secs);
        let end_time = start_time + convert_to_micros(workload.duration_secs);
        Self { warmup_time, start_time, end_time }
    }

    /// Returns whether `time` is in the measured period.
    pub fn contains(&self, time: Micros) -> bool {
        (self.start_time..self.end_time).contains(&time)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The index in [`Workload::schedule_faults`].
    pub index: usize,
    pub fault: Fault,
    pub start_time: Micros,
    pub end_time: Micros,
    /// The present on the store's timeline at `end_time`.
    pub end_timestamp: u64,
    pub targets: Vec<Target>,
    /// The names of the client processes that the fault acted on.
    pub processes: Vec<String>,
    /// The partitions that the targeted store nodes led at `start_time`.
    pub led_partitions: Vec<u32>,
}

impl fmt::Display for FaultRecord {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let direction = match self.fault.direction {
            Direction::Both => "",
            Direction::Inbound => " (inbound)",
            Direction::Outbound => " (outbound)",
        };
        let targets = match self.targets.len() {
            1..=5 => Vec::from_iter(self.targets.iter().map(Target::to_string)).join(", "),
            count => format!("{count} processes"),
        };
        write!(formatter, "{}{direction} {targets}", self.fault.action.as_str())
    }
}

/// What one store node reported. The counts are increases since its previous sample.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeSample {
    pub node: u32,
    pub time: Micros,
    pub cpu_micros: Micros,
    pub rss_bytes: u64,
    pub peak_rss_bytes: u64,
    pub disk_bytes: u64,
    pub heartbeats: u64,
    pub frontier_messages: u64,
    pub frontier_bytes: u64,
}

/// What relays used in the measured period.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RelayUsage {
    pub cpu_micros: Micros,
    /// Of the largest relay.
    pub peak_rss_bytes: u64,
}

impl RelayUsage {
    pub fn add(&mut self, other: Self) {
        self.cpu_micros += other.cpu_micros;
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
    }
}

/// The outcomes of one of the operator's tasks.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TaskCounts {
    pub completed: u64,
    pub failed: u64,
}

/// The sinces of the sampled collections.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SinceSample {
    pub time: Micros,
    /// Each collection, its since, and its upper less its retention.
    pub entries: Vec<(u32, u64, u64)>,
}

/// A lease with holds whose owner was silenced and never used it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Release {
    pub lease: u64,
    pub silence_time: Micros,
    /// When the store first listed none of its holds, or `None` if it never did.
    pub release_time: Option<Micros>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunRecord {
    pub workload: Workload,
    pub part: Part,
    /// Starts the name of every tenant, and so identifies a run on a shared store.
    pub name_prefix: String,
    pub schedule: Schedule,
    pub setup_secs: f64,
    /// The present on the store's timeline before the collections were created.
    pub creation_timestamp: u64,
    /// Added to a time to give microseconds since the Unix epoch.
    pub wall_clock_offset: Micros,
    /// The measured bound on this part's clock error.
    pub clock_error_micros: Micros,
    /// The name and the slot of every client process that was started.
    pub processes: Vec<(String, Slot)>,
    /// The partition of each table at the start.
    pub table_partitions: Vec<u32>,
    pub faults: Vec<FaultRecord>,
    pub node_samples: Vec<NodeSample>,
    pub relay_usage: RelayUsage,
    /// How late the proxies delivered delayed bytes in the measured period.
    pub delay_error_ms: Latency,
    pub since_samples: Vec<SinceSample>,
    pub releases: Vec<Release>,
    pub operator_tasks: BTreeMap<String, TaskCounts>,
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    run: T,
}

impl RunRecord {
    pub fn save(&self, directory: &Path) -> Result<()> {
        let path = directory.join(FILE_NAME);
        let bytes = serde_json::to_vec(&Versioned { version: FORMAT_VERSION, run: self })?;
        std::fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let load = || {
            let bytes = std::fs::read(&path)?;
            let version =
                serde_json::from_slice::<Versioned<serde::de::IgnoredAny>>(&bytes)?.version;
            ensure!(version == FORMAT_VERSION, "version={version}, expected={FORMAT_VERSION}");
            Ok(serde_json::from_slice::<Versioned<Self>>(&bytes)?.run)
        };
        load().with_context(|| format!("cannot read {}", path.display()))
    }
}
