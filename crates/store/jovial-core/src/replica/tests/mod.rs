//! Scenarios on several hosts, with a network and disks that the test controls.

mod cluster;
mod commit;
mod corruption;
mod disks;
mod failover;
mod full_disks;
mod malformed;
mod membership;
mod narrow_links;
mod slow_links;
mod zones;
