//! The measure of load that the balancer and `jovial top` share.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A node reports the rates of its latest complete window of this length.
pub const LOAD_WINDOW: Duration = Duration::from_secs(2);

/// Work on a collection, a tenant or a partition, as counts or as rates per second.
///
/// A request counts for the first collection that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// Transactions on one partition, and other requests that add rows.
    pub local_commits: f32,
    /// Parts of transactions on several partitions.
    pub distributed_commits: f32,
    /// Table writes, appends with rows and staged chunks.
    pub writes: f32,
    pub written_bytes: f32,
    /// Appends and advances of sources that have no rows.
    pub advances: f32,
    /// Each asks for one page.
    pub read_requests: f32,
    /// The collections that those requests name.
    pub reads: f32,
    pub read_bytes: f32,
    /// Commits and reads that name another collection of the partition too. Each counts for all
    /// that it names, since a move of any of them would make it span partitions.
    pub joint_commits: f32,
    pub joint_reads: f32,
}

/// CPU time in microseconds. `journal/hot-tenants.md` has the measurements behind the coefficients.
impl Load {
    /// Returns what the writes cost each replica, the leader included.
    pub fn estimate_apply_cost(&self) -> f32 {
        3.0 * self.local_commits
            + 14.0 * self.distributed_commits
            + 2.5 * self.writes
            + self.written_bytes / 300.0
            + self.advances
    }

    /// Returns what the writes cost the leader beyond that.
    pub fn estimate_leader_cost(&self) -> f32 {
        6.0 * self.local_commits + 25.0 * self.distributed_commits + 0.5 * self.writes
    }

    /// Returns what sending the writes to one read replica costs the leader.
    pub fn estimate_send_cost(&self) -> f32 {
        self.written_bytes / 1000.0
    }

    /// Returns what the reads cost, which the replicas divide among them.
    pub fn estimate_read_cost(&self) -> f32 {
        35.0 * self.read_requests + 20.0 * self.reads + self.read_bytes / 400.0
    }

    /// Returns the load that a move of this collection alone would add to both partitions, at most.
    pub fn get_split_overhead(&self) -> Self {
        let (distributed_commits, read_requests) = (self.joint_commits, self.joint_reads);
        Self { distributed_commits, read_requests, ..Self::default() }
    }

    /// Returns the sum over `replica_count` replicas.
    pub fn estimate_total_cost(&self, replica_count: usize) -> f32 {
        self.estimate_apply_cost() * replica_count as f32
            + self.estimate_leader_cost()
            + self.estimate_read_cost()
    }
}

impl Load {
    pub const ZERO: Self = Self {
        local_commits: 0.0,
        distributed_commits: 0.0,
        writes: 0.0,
        written_bytes: 0.0,
        advances: 0.0,
        read_requests: 0.0,
        reads: 0.0,
        read_bytes: 0.0,
        joint_commits: 0.0,
        joint_reads: 0.0,
    };

    /// Returns the table writes, the appends and the read requests.
    pub fn count_operations(&self) -> u64 {
        (self.writes + self.advances + self.read_requests).round() as u64
    }

    pub fn map_fields(self, map: impl Fn(f32) -> f32) -> Self {
        self.combine_fields(self, |value, _| map(value))
    }

    fn combine_fields(self, other: Self, combine: impl Fn(f32, f32) -> f32) -> Self {
        Self {
            local_commits: combine(self.local_commits, other.local_commits),
            distributed_commits: combine(self.distributed_commits, other.distributed_commits),
            writes: combine(self.writes, other.writes),
            written_bytes: combine(self.written_bytes, other.written_bytes),
            advances: combine(self.advances, other.advances),
            read_requests: combine(self.read_requests, other.read_requests),
            reads: combine(self.reads, other.reads),
            read_bytes: combine(self.read_bytes, other.read_bytes),
            joint_commits: combine(self.joint_commits, other.joint_commits),
            joint_reads: combine(self.joint_reads, other.joint_reads),
        }
    }
}

impl std::ops::Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, |left, right| left + right)
    }
}

impl std::ops::AddAssign for Load {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl std::ops::Mul<f32> for Load {
    type Output = Self;

    fn mul(self, factor: f32) -> Self {
        self.map_fields(|value| value * factor)
    }
}

impl std::iter::Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), std::ops::Add::add)
    }
}
