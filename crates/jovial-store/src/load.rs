//! Measurements that the data plane reports to the catalog, for the balancer and for quotas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use jovial_core::control::REPORT_INTERVAL;
use jovial_core::data::DataPlane;
use tokio::runtime::RuntimeMetrics;

use crate::member::Member;

/// Runs until the process exits. `data_thread` has the metrics of the data plane's runtime.
pub async fn measure_load(member: Arc<Member>, data_thread: RuntimeMetrics) {
    let sample = || (Instant::now(), data_thread.worker_total_busy_duration(0));
    let mut previous = sample();
    loop {
        tokio::time::sleep(REPORT_INTERVAL).await;
        let (earlier, current) = (previous, sample());
        previous = current;
        let busy_percent = (100.0 * (current.1 - earlier.1).div_duration_f64(current.0 - earlier.0))
            .min(100.0) as u8;
        let partitions = member.planes.inspect(move |plane: &mut DataPlane| {
            plane.set_busy_percent(busy_percent);
            plane.list_partition_stats()
        });
        let partitions = partitions.await;
        if member.gate.has_quotas() {
            let led =
                partitions.iter().filter(|stats| stats.is_leader).map(|stats| stats.partition);
            let measure = |partition| {
                (
                    partition,
                    member.gate.sum_quota_bytes(&member.engine.measure_collections(partition)),
                )
            };
            let tenant_bytes: BTreeMap<_, _> = led.map(measure).collect();
            member
                .planes
                .inspect(|plane: &mut DataPlane| plane.set_tenant_bytes(tenant_bytes))
                .await;
        }
    }
}
