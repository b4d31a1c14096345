//! Periodic measurements of the data plane: for the balancer, for quotas and for billing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jovial_core::control::{NodeUsage, PartitionSizes, REPORT_INTERVAL};
use jovial_core::data::{DataPlane, PartitionStats};
use jovial_link::ThreadTimes;
use jovial_proto::control::Traffic;
use jovial_storage::ScanPriority;
use jovial_types::GroupId;
use nix::time::{ClockId, clock_gettime};

use crate::counters::Counters;
use crate::fitness::get_unfit_reason;
use crate::member::Member;

/// In report intervals. While a tenant has a quota, the sizes are measured in each.
const SIZE_REPORT_PERIOD: u64 = 4;
const TRAFFIC_REPORT_PERIOD: u64 = 10;
/// A collection's traffic is billed for this many report intervals after its removal, at least.
const REMOVAL_EXPIRY_PERIOD: u64 = 120;

/// Runs until the process exits.
pub async fn measure_load(member: Arc<Member>, counters: Arc<Counters>) {
    let mut previous = sample_data_thread(&member).await;
    let (mut stored_bytes, mut led) = (Vec::new(), Vec::new());
    for round in 0u64.. {
        tokio::time::sleep(REPORT_INTERVAL).await;
        counters.activity.advance_window();
        let (earlier, current) = (previous, sample_data_thread(&member).await);
        previous = current;
        let get_percent = |time: Duration| {
            (100.0 * time.div_duration_f64(current.0 - earlier.0)).min(100.0) as u8
        };
        let busy_time = current.1.busy_time.saturating_sub(earlier.1.busy_time);
        let wait_time = busy_time.saturating_sub(current.1.cpu_time - earlier.1.cpu_time);
        let is_unfit = get_unfit_reason(&member).is_some();
        let capacity_bytes = Some(member.engine.statistics().replica_capacity_bytes);
        let usage = NodeUsage {
            busy_percent: get_percent(busy_time),
            wait_percent: get_percent(wait_time),
            is_unfit,
            capacity_bytes,
            stored_bytes: stored_bytes.clone(),
        };
        let catalog_version = member.request_filter.get_catalog_version();
        let measurements = member.planes.inspect(move |plane: &mut DataPlane| {
            plane.set_usage(usage);
            plane.list_partition_stats()
        });
        let partitions = measurements.await;
        collect_traffic(&member, round % TRAFFIC_REPORT_PERIOD == 0).await;
        if round % REMOVAL_EXPIRY_PERIOD == 0 {
            member.request_filter.expire_removed_collections();
        }
        let previously_led = std::mem::take(&mut led);
        led.extend(partitions.iter().filter(|it| it.is_leader).map(|it| it.partition));
        if round % SIZE_REPORT_PERIOD == 0
            || led != previously_led
            || member.request_filter.has_quotas()
        {
            // After a restart, a leader's log may be applied and its rows still in the queue.
            member.planes.wait_for_storage_commands().await;
            let sizes;
            (sizes, stored_bytes) = measure_partitions(&member, &partitions, catalog_version);
            let led = led.clone();
            member
                .planes
                .update(move |plane: &mut DataPlane| plane.set_partition_sizes(sizes, &led));
        }
    }
}

/// Sums the traffic by tenant, off the data thread. The catalog gets a report if one `is_due`.
pub async fn collect_traffic(member: &Member, is_due: bool) {
    let read_bytes = member.reads.take_read_bytes();
    let mut traffic = Vec::from_iter(read_bytes.iter().map(|(&(_, collection), counts)| {
        (collection, Traffic { written_bytes: 0, read_bytes: counts.client_bytes })
    }));
    let take_traffic = move |plane: &mut DataPlane| {
        plane.record_read_bytes(read_bytes.into_iter().map(|(key, it)| (key, it.total_bytes)));
        plane.take_traffic()
    };
    traffic.extend(member.planes.inspect(take_traffic).await.into_iter().flatten());
    let traffic = member.request_filter.sum_traffic(traffic);
    member.planes.update(move |plane: &mut DataPlane| plane.add_tenant_traffic(traffic, is_due));
}

async fn sample_data_thread(member: &Member) -> (Instant, ThreadTimes) {
    let batching = member.batching.clone();
    let read_times = move |_: &mut DataPlane| {
        let cpu_time = clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID);
        let cpu_time = cpu_time.expect("every thread has a CPU clock").into();
        (
            Instant::now(),
            ThreadTimes { cpu_time, busy_time: batching.get_busy_time(), ..ThreadTimes::default() },
        )
    };
    member.planes.inspect(read_times).await
}

/// Returns the live sizes in each replica, and each leader's size with its garbage, which a new replica
/// receives too. Followers track the live sizes, so that a new leader needs no scan to report them.
fn measure_partitions(
    member: &Member,
    partitions: &[PartitionStats],
    catalog_version: u64,
) -> (Vec<PartitionSizes>, Vec<(GroupId, u64)>) {
    let get_priority = |collection| match member.request_filter.is_over_storage_quota(collection) {
        Some(true) => ScanPriority::Urgent,
        Some(false) => ScanPriority::Normal,
        None => ScanPriority::Background,
    };
    let (mut measurements, mut stored_bytes) = (Vec::new(), Vec::new());
    for &PartitionStats { partition, is_leader, .. } in partitions {
        if let Some((sizes, byte_count)) = member.engine.track_live_sizes(partition, get_priority) {
            let tenants = member.request_filter.sum_sizes(partition, &sizes);
            measurements.push(PartitionSizes { partition, catalog_version, tenants });
            stored_bytes.extend(is_leader.then_some((partition, byte_count)));
        }
    }
    (measurements, stored_bytes)
}
