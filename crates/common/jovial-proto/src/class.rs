//! The classes of work that flow control schedules.

use crate::data::{DataRequest, Mutation};

/// A request of this size is bulk data.
pub const MIN_BULK_BYTES: usize = 64 << 10;

/// The kind of work that a request is. Clients and nodes derive it from the request, so that none can claim another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum WorkClass {
    /// A commit under a lock, for which the tenant's other commits may be waiting.
    ReservedCommit,
    /// A commit, an append or a staged chunk below `MIN_BULK_BYTES`, or the small read that a commit waits for.
    Write,
    /// Hold changes, appends without rows, descriptions and the other requests without rows.
    Maintenance,
    /// A read of bounded key ranges.
    Read,
    /// A read of updates. It costs nothing while it waits for them.
    Listen,
    /// A read of a range with no end, a later page of any range, or a split.
    Scan,
    BulkWrite,
}

/// A transaction's read of more key ranges waits with the other reads.
const MAX_WRITE_CLASS_TARGET_COUNT: usize = 32;

impl WorkClass {
    /// Returns `None` for a request that only waits for another client, and so takes no credit.
    pub fn of_request(request: &DataRequest, request_bytes: usize) -> Option<Self> {
        Some(match request {
            DataRequest::AwaitReader { .. } | DataRequest::Reserve { .. } => return None,
            DataRequest::Commit { parts, .. } => {
                Self::of_write(parts.iter().any(|part| part.reservation.is_some()), request_bytes)
            }
            DataRequest::Mutate { mutation, .. } if mutation.adds_rows() => {
                Self::of_write(false, request_bytes)
            }
            DataRequest::Read(read) if read.query.updates_after.is_some() => Self::Listen,
            DataRequest::Read(read) if read.query.is_scan() => Self::Scan,
            DataRequest::Read(read)
                if read.query.options.precedes_commit
                    && read.query.targets.len() <= MAX_WRITE_CLASS_TARGET_COUNT =>
            {
                Self::Write
            }
            DataRequest::Read(_) => Self::Read,
            _ => Self::Maintenance,
        })
    }

    pub fn of_write(is_reserved: bool, byte_count: usize) -> Self {
        match (is_reserved, byte_count < MIN_BULK_BYTES) {
            (true, _) => Self::ReservedCommit,
            (false, true) => Self::Write,
            (false, false) => Self::BulkWrite,
        }
    }

    /// Returns whether the class gets only the capacity that small requests leave.
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::Listen | Self::Scan | Self::BulkWrite)
    }

    /// The number of values of `get_lane`.
    pub const LANE_COUNT: usize = 5;

    /// Returns the index of its *lane*. The classes of a lane share a queue and a limit, in a client and
    /// in a gateway, so a backlog in one lane never takes the credits of another.
    pub fn get_lane(self) -> usize {
        match self {
            Self::ReservedCommit | Self::Write | Self::Maintenance => 0,
            Self::Read => 1,
            Self::Listen => 2,
            Self::Scan => 3,
            Self::BulkWrite => 4,
        }
    }

    /// Returns the factor on the costs of this class in a fair queue. A flow with twice the factor gets half the work.
    pub fn get_cost_factor(self) -> u64 {
        if self == Self::ReservedCommit { 1 } else { 2 }
    }
}

impl Mutation {
    pub fn adds_rows(&self) -> bool {
        matches!(self, Self::Stage { .. } | Self::StageUpdates { .. } | Self::Append(_))
            && !self.is_deferrable()
    }
}

impl crate::read::Query {
    /// Returns whether it probably reads a page of data or more.
    pub fn is_scan(&self) -> bool {
        let is_unbounded = || self.targets.iter().any(|target| target.range.end.is_none());
        self.cursor.is_some()
            || self.options.split_count > 0
            || (self.updates_after.is_none() && is_unbounded())
    }
}
