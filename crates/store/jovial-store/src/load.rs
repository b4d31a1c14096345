//! Periodic measurements of the data plane: for the balancer, for quotas and for billing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use jovial_core::control::{NodeUsage, REPORT_INTERVAL, TenantSizes};
use jovial_core::data::{DataPlane, PartitionStats};
use jovial_core::gateway::TenantBytes;
use jovial_link::ThreadTimes;
use jovial_storage::ScanPriority;
use nix::time::{ClockId, clock_gettime};

use crate::counters::Counters;
use crate::fitness::get_unfit_reason;
use crate::member::Member;

/// The partitions' sizes are measured in one report of this many.
const SIZE_REPORT_PERIOD: u64 = 10;

/// Runs until the process exits.
pub async fn measure_load(member: Arc<Member>, counters: Arc<Counters>) {
    let mut previous = sample_data_thread(&member).await;
    let (mut stored_bytes, mut has_quotas) = (Vec::new(), false);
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
        let measurements = member.planes.inspect(move |plane: &mut DataPlane| {
            plane.set_usage(usage);
            plane.list_partition_stats()
        });
        let partitions = measurements.await;
        let mut tenant_sizes = None;
        if round % SIZE_REPORT_PERIOD == 0 {
            let tenant_sizes = tenant_sizes.insert(TenantSizes::new());
            stored_bytes.clear();
            for stats in partitions.iter().filter(|stats| stats.is_leader) {
                // The balancer needs the size with the garbage, which a new replica receives too.
                let mut sizes = member.engine.measure_collections(stats.partition);
                stored_bytes.push((stats.partition, sizes.iter().map(|(_, bytes)| bytes).sum()));
                sizes.retain(|(id, _)| stats.exported_copies.binary_search(id).is_err());
                tenant_sizes.push((stats.partition, member.request_filter.sum_by_tenant(sizes)));
            }
        }
        collect_traffic(&member, tenant_sizes).await;
        // The round after the last quota was removed ends the scans.
        if std::mem::replace(&mut has_quotas, member.request_filter.has_quotas()) || has_quotas {
            let tenant_bytes = measure_tenants(&member, &partitions);
            member
                .planes
                .inspect(|plane: &mut DataPlane| plane.set_tenant_bytes(tenant_bytes))
                .await;
        }
    }
}

/// Sums the traffic by tenant, off the data thread. With `sizes`, the catalog gets a report.
pub async fn collect_traffic(member: &Member, sizes: Option<TenantSizes>) {
    let read_bytes = member.reads.take_read_bytes();
    let take_traffic = move |plane: &mut DataPlane| {
        plane.record_read_bytes(read_bytes);
        plane.take_traffic()
    };
    let traffic = member.planes.inspect(take_traffic).await.into_iter().flatten();
    let traffic = member.request_filter.sum_by_tenant(traffic);
    member.planes.update(move |plane: &mut DataPlane| plane.add_tenant_usage(traffic, sizes));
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

/// Followers track the live sizes too, so that a new leader reports them at once, and without garbage.
fn measure_tenants(member: &Member, partitions: &[PartitionStats]) -> TenantBytes {
    let get_priority = |collection| {
        let is_over_quota = member.request_filter.is_over_storage_quota(collection)?;
        Some(if is_over_quota { ScanPriority::Urgent } else { ScanPriority::Normal })
    };
    let measure = |stats: &PartitionStats| {
        let mut sizes = member.engine.track_live_sizes(stats.partition, get_priority);
        sizes.retain(|(id, _)| stats.exported_copies.binary_search(id).is_err());
        (stats.partition, member.request_filter.sum_quota_bytes(&sizes))
    };
    partitions.iter().map(measure).collect()
}
