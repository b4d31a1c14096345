use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_identifier! {
    /// A store node. Starts at 1 and is never reused.
    NodeId(u32)
}
define_identifier! {
    /// A Raft group: the authority, the catalog or a partition.
    GroupId(u32)
}
define_identifier! {
    /// A tenant. Never reused.
    TenantId(u32)
}
define_identifier! {
    /// A collection. Assigned in increasing order and never reused.
    CollectionId(u32)
}
define_identifier! {
    /// The lease of a process, or the child lease of an election. Assigned in increasing order.
    LeaseId(u64)
}
define_identifier! {
    /// The number of a role's leader. Each election of the role gives a higher one.
    Epoch(u64)
}

impl CollectionId {
    /// An identifier that the catalog never assigns.
    pub const UNASSIGNED: Self = Self(u32::MAX);
}

impl GroupId {
    /// The group that owns leases and elections.
    pub const AUTHORITY: Self = Self(0);
    /// The group that owns names and placement.
    pub const CATALOG: Self = Self(1);
    /// The lowest identifier of a partition.
    pub const FIRST_PARTITION: Self = Self(2);

    /// Returns whether the group is a partition.
    pub fn is_partition(self) -> bool {
        self >= Self::FIRST_PARTITION
    }
}
