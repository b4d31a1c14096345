//! Changes the tenants' quotas.

use std::time::Duration;

use jovial_client::Quota;

use super::process::Process;

const TENANTS: [&str; 3] = ["t0", "t1", "t2"];
const CHANGE_INTERVAL: Duration = Duration::from_millis(700);
/// A row has 16 bytes, so the lower limits refuse writes.
const WRITE_RATES: [Option<u64>; 3] = [None, Some(100), Some(2000)];
const STORAGE_LIMITS: [Option<u64>; 4] = [None, None, Some(300), Some(1 << 20)];

/// Sets random quotas during the fault phase, and then removes them.
pub async fn run_quota_changes(process: &Process) {
    let (client, simulation) = (&process.client, &process.simulation);
    while simulation.is_fault_phase() {
        let tenant = simulation.choose(&TENANTS).expect("the list is not empty");
        let quota = Quota {
            storage_bytes: simulation.choose(&STORAGE_LIMITS).flatten(),
            write_bytes_per_sec: simulation.choose(&WRITE_RATES).flatten(),
        };
        // A change with an unknown outcome could take effect after the removal.
        let change = async || client.set_quota(tenant, quota).await;
        process.retry_call(change).await;
        simulation.record_coverage("quota changes");
        simulation.sleep_about(CHANGE_INTERVAL).await;
    }
    // So could a late copy of a request.
    simulation.sleep(Duration::from_secs(1)).await;
    for tenant in TENANTS {
        process.retry_call(async || client.set_quota(tenant, Quota::default()).await).await;
    }
}
