//! Limits how many views of a worker have buffers that no dataflow accounts for.

use tokio::sync::{Semaphore, watch};

/// Each belongs to another tenant, so that one tenant's write rate cannot stall them all.
const MAX_RETRACTION_COUNT: usize = 2;
/// Each has the assignments of the whole cluster in memory.
const MAX_ASSIGNMENT_READ_COUNT: usize = 8;

pub(super) struct Permits {
    retracting_tenants: watch::Sender<Vec<String>>,
    pub assignment_reads: Semaphore,
}

/// Allows the retraction of large contents, until it is dropped.
pub(super) struct RetractionPermit {
    retracting_tenants: watch::Sender<Vec<String>>,
    tenant: String,
}

impl Permits {
    pub fn new() -> Self {
        let assignment_reads = Semaphore::new(MAX_ASSIGNMENT_READ_COUNT);
        Self { retracting_tenants: watch::Sender::default(), assignment_reads }
    }

    pub fn try_acquire_retraction(&self, tenant: &str) -> Option<RetractionPermit> {
        let tenant = tenant.to_owned();
        let is_acquired = self.retracting_tenants.send_if_modified(|tenants| {
            let is_available = tenants.len() < MAX_RETRACTION_COUNT && !tenants.contains(&tenant);
            tenants.extend(is_available.then(|| tenant.clone()));
            is_available
        });
        is_acquired.then(|| RetractionPermit {
            retracting_tenants: self.retracting_tenants.clone(),
            tenant,
        })
    }

    pub async fn acquire_retraction(&self, tenant: &str) -> RetractionPermit {
        let mut changes = self.retracting_tenants.subscribe();
        loop {
            if let Some(permit) = self.try_acquire_retraction(tenant) {
                return permit;
            }
            changes.changed().await.expect("`self` has the sender");
        }
    }
}

impl Drop for RetractionPermit {
    fn drop(&mut self) {
        self.retracting_tenants.send_modify(|tenants| tenants.retain(|it| *it != self.tenant));
    }
}
