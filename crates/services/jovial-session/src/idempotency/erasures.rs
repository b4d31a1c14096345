//! Refuses a key that was first sent to an erased tenant, whose records went with it.

use std::collections::HashMap;
use std::slice;

use jovial_client::{CollectionId, Error, ErrorKind, Result, Timestamp};
use parking_lot::Mutex;

use super::IdempotencyKey;

/// At this size the cache starts again.
const MAX_CACHED_TIMES: usize = 1 << 16;

/// For each table of keys, the end of the latest erasure of its tenant's name before it, or `MIN`.
#[derive(Default)]
pub struct ErasureTimes(Mutex<HashMap<CollectionId, Timestamp>>);

impl IdempotencyKey<'_> {
    /// Fails with `Compacted` if the key, which has no record, dates from before its tenant's erasure.
    /// `created_at` is `MIN` if the caller has not given it.
    pub async fn check_tenant_life(&self, created_at: Timestamp) -> Result<()> {
        if created_at == Timestamp::MIN {
            return Ok(());
        }
        let (cache, table) = (&self.session.erasure_times.0, self.targets[0].collection.id());
        let cached = cache.lock().get(&table).copied();
        let erased_at = match cached {
            Some(erased_at) => erased_at,
            None => {
                let erased_at = Box::pin(self.fetch_erasure_time()).await?;
                let mut times = cache.lock();
                if times.len() == MAX_CACHED_TIMES {
                    times.clear();
                }
                *times.entry(table).or_insert(erased_at)
            }
        };
        if created_at >= erased_at {
            return Ok(());
        }
        let message = format!(
            "the idempotency_key's tenant has been erased since the key was created: \
             key_created_at={created_at}, erased_at={erased_at}"
        );
        Err(Error::new(ErrorKind::Compacted, message))
    }

    async fn fetch_erasure_time(&self) -> Result<Timestamp> {
        let client = self.lease.client();
        let erasures = client.get_tenant_details(&self.tenant).await?.erasures;
        let Some(erased_at) = erasures.iter().flatten().map(|it| it.1).max() else {
            return Ok(Timestamp::MIN);
        };
        let origin = client.read_origins(slice::from_ref(&self.targets[0].collection)).await?[0];
        // A restored table has the erased tenant's keys. A fast clock can date an erasure too late.
        Ok(if origin.is_restored { Timestamp::MIN } else { erased_at.min(origin.created_at) })
    }
}
