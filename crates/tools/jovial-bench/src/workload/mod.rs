//! The workload file format. Every key has a default, and the defaults are `workloads/brief.toml`.

mod faults;
mod parse;
mod validate;

use std::time::Duration;

use rand::Rng;
use serde::{Deserialize, Serialize};

pub use faults::{Action, Direction, Fault, FaultRole, RandomFaults, Selection};

/// A pair `[min, max]`, drawn uniformly with both ends included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<u32>")]
pub struct Bounds(pub u32, pub u32);

impl Bounds {
    /// Draws a value.
    pub fn sample(self, rng: &mut impl Rng) -> u32 {
        rng.random_range(self.0..=self.1)
    }
}

impl TryFrom<Vec<u32>> for Bounds {
    type Error = String;

    fn try_from(values: Vec<u32>) -> Result<Self, String> {
        match values[..] {
            [min, max] if min <= max => Ok(Self(min, max)),
            _ => Err(format!("expected a pair [min, max] with min <= max, found {values:?}")),
        }
    }
}

/// Defines a table of the file, with the default of each key beside its type.
macro_rules! define_section {
    ($(#[$documentation:meta])* $name:ident {
        $($(#[$field_documentation:meta])* $field:ident: $type:ty = $default:expr,)*
    }) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
        #[serde(default, deny_unknown_fields)]
        pub struct $name {
            $($(#[$field_documentation])* pub $field: $type,)*
        }

        impl Default for $name {
            fn default() -> Self {
                Self { $($field: $default,)* }
            }
        }
    };
}
use define_section;

define_section! {
    /// A benchmark's processes, collections, load and faults.
    Workload {
        name: String = "brief".into(),
        seed: u64 = 1,
        warmup_secs: f64 = 10.0,
        duration_secs: f64 = 60.0,
        /// The deadline of each operation, retries included.
        timeout_secs: f64 = 30.0,
        /// Whether an operation that is refused as `overloaded` is retried until its deadline.
        retry_overloaded: bool = true,
        /// Whether the report follows a sample of the commits hop by hop.
        trace_hops: bool = false,
        topology: Topology = Topology::default(),
        network: NetworkModel = NetworkModel::default(),
        collections: Collections = Collections::default(),
        transactions: Transactions = Transactions::default(),
        sources: Sources = Sources::default(),
        holds: Holds = Holds::default(),
        reads: Reads = Reads::default(),
        listens: Listens = Listens::default(),
        churn: Churn = Churn::default(),
        operator: OperatorTasks = OperatorTasks::default(),
        large_table: LargeTable = LargeTable::default(),
        bursts: Vec<Burst> = Vec::new(),
        faults: Vec<Fault> = Vec::new(),
        random_faults: Option<RandomFaults> = None,
    }
}

define_section! {
    /// The number of operating-system processes of each role.
    Topology {
        store_nodes: u32 = 5,
        sessions: u32 = 30,
        controllers: u32 = 40,
        workers: u32 = 200,
        /// In each part. With 0, clients connect to the store directly.
        relays: u32 = 0,
        /// Whether the store that the benchmark starts uses mutual TLS.
        tls: bool = false,
        /// Further arguments of each `jovial store` process.
        store_arguments: Vec<String> = Vec::new(),
    }
}

define_section! {
    /// The delay on the links of a local run.
    NetworkModel {
        round_trip_ms: f64 = 0.0,
        /// With 0, every link is delayed. Otherwise only those between zones are.
        zone_count: u32 = 0,
    }
}

impl NetworkModel {
    /// Returns the zone of the process at `index` among those of its role, if there are zones.
    pub fn get_zone(&self, index: u32) -> Option<u32> {
        index.checked_rem(self.zone_count)
    }

    /// Returns the one-way delay between two processes, given each one's index in its role.
    pub fn get_delay(&self, source_index: u32, destination_index: u32) -> Duration {
        match (self.get_zone(source_index), self.get_zone(destination_index)) {
            (Some(source), Some(destination)) if source == destination => Duration::ZERO,
            _ => Duration::from_secs_f64(self.round_trip_ms / 2000.0),
        }
    }
}

/// Returns the name of the zone with the index `zone`.
pub fn format_zone(zone: u32) -> String {
    format!("zone-{}", zone + 1)
}

define_section! {
    /// The tenants and their collections.
    Collections {
        tenants: u32 = 600,
        tables: u32 = 9000,
        sources: u32 = 6000,
        tenant_size_skew: f64 = 0.8,
        preload_rows_per_table: u64 = 0,
    }
}

define_section! {
    /// The open-loop transaction load of all sessions together.
    Transactions {
        table_writes_per_sec: f64 = 8000.0,
        tables_per_transaction: Bounds = Bounds(2, 6),
        rows_per_write: Bounds = Bounds(1, 4),
        /// The size of a row's value. Its key has 8 more bytes.
        row_bytes: Bounds = Bounds(64, 256),
        tenant_skew: f64 = 1.0,
        table_skew: f64 = 0.8,
        cross_tenant_fraction: f64 = 0.05,
        retraction_fraction: f64 = 0.3,
        read_write_fraction: f64 = 0.02,
        keys_per_table: u32 = 10000,
    }
}

define_section! {
    /// The appends to each source.
    Sources {
        append_interval_ms: u32 = 1000,
        nonempty_fraction: f64 = 0.1,
        rows_per_append: Bounds = Bounds(1, 20),
    }
}

define_section! {
    /// The read holds of each controller.
    Holds {
        collection_fraction: f64 = 1.0,
        downgrade_interval_ms: u32 = 1000,
        lag_ms: Bounds = Bounds(1000, 5000),
        /// The share of the controllers that downgrade each hold explicitly. The others' holds trail.
        explicit_fraction: f64 = 0.1,
    }
}

define_section! {
    /// The open-loop snapshot reads of all sessions and controllers together.
    Reads {
        per_sec: f64 = 2000.0,
        tables_per_read: Bounds = Bounds(1, 3),
        historical_fraction: f64 = 0.3,
        keys_per_range: u32 = 20,
        /// The skew of a range's first key. The keys of writes have skew 1.
        key_skew: f64 = 0.0,
        full_scan_fraction: f64 = 0.02,
    }
}

define_section! {
    /// The listens of all sessions together, which measure `commit_to_rows_ms`.
    Listens {
        tables: u32 = 30,
    }
}

define_section! {
    /// The rate at which workers leave and are replaced.
    Churn {
        worker_exits_per_sec: f64 = 0.5,
        worker_crash_fraction: f64 = 0.5,
    }
}

define_section! {
    /// The mean pause before each repetition of an operator's tasks. 0 leaves a task out.
    OperatorTasks {
        recreate_interval_ms: u32 = 0,
        move_interval_ms: u32 = 0,
        membership_interval_ms: u32 = 0,
        view_interval_ms: u32 = 0,
        backup_interval_ms: u32 = 0,
    }
}

define_section! {
    /// One more table, of the busiest tenant, that is preloaded with one row per key and only read.
    LargeTable {
        /// The number of rows. 0 leaves the table out.
        rows: u32 = 0,
        row_bytes: Bounds = Bounds(64, 256),
        /// The share of the sessions' reads that cover a key range of this table instead.
        read_fraction: f64 = 0.0,
        /// Whether the first session scans the whole table again and again.
        scan: bool = false,
    }
}

define_section! {
    /// A period of other load. Where bursts overlap, multipliers multiply and the rest add.
    Burst {
        at_secs: f64 = 20.0,
        duration_secs: f64 = 10.0,
        rate_multiplier: f64 = 4.0,
        hot_tenant_rotation: i64 = 0,
        /// Further load that goes to the busiest tenant alone.
        hot_tenant_table_writes_per_sec: f64 = 0.0,
    }
}

/// The role of a client process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Session,
    Controller,
    Worker,
}

impl Role {
    /// Every role.
    pub const ALL: [Self; 3] = [Self::Session, Self::Controller, Self::Worker];

    /// Returns the name that workload files use.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Session => "session",
            Self::Controller => "controller",
            Self::Worker => "worker",
        }
    }
}

impl Topology {
    /// Returns the number of processes of `role`.
    pub fn get_count(&self, role: Role) -> u32 {
        match role {
            Role::Session => self.sessions,
            Role::Controller => self.controllers,
            Role::Worker => self.workers,
        }
    }
}

impl Workload {
    /// Returns the deadline of each operation.
    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs_f64(self.timeout_secs)
    }

    /// Returns the argument that makes a process log its hops, if the workload traces them.
    pub fn format_trace_argument(&self) -> Option<String> {
        self.trace_hops.then(|| format!("--log=info,{}=trace", jovial_proto::hops::TARGET))
    }

    /// Returns the share of the reads that controllers make, which is 0 if they hold nothing.
    pub fn get_historical_fraction(&self) -> f64 {
        let has_holds = self.topology.controllers > 0 && self.holds.collection_fraction > 0.0;
        if has_holds { self.reads.historical_fraction } else { 0.0 }
    }
}
