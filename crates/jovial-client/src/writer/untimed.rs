//! Updates of a source that are staged before their timestamp is known.

use jovial_types::{Error, Result, Timestamp};

use super::{AppendError, WriteHandle};
use crate::staging::RowBuffer;
use crate::{Collection, Lease};

/// See [`Lease::begin_untimed_updates`]. Dropping it abandons it.
pub struct UntimedUpdates {
    source: Collection,
    rows: RowBuffer,
}

impl Lease {
    /// Starts updates of `source` that [`WriteHandle::append_untimed`] puts at one timestamp. They
    /// need no write handle until then, so another writer can go on while they are staged.
    ///
    /// They have at most 2 GiB, and a storage quota refuses their chunks, even for a derived source.
    pub fn begin_untimed_updates(&self, source: &Collection) -> UntimedUpdates {
        let mut rows = RowBuffer::new(self.clone());
        rows.is_untimed = true;
        UntimedUpdates { source: source.clone(), rows }
    }
}

impl UntimedUpdates {
    /// Adds `diff` to the count of the row `(key, value)`.
    pub fn write(&mut self, key: &[u8], value: &[u8], diff: i64) {
        self.rows.push(&self.source, Timestamp::MIN, key, value, diff);
    }

    /// Like [`Transaction::stage`](crate::Transaction::stage).
    pub async fn stage(&mut self) -> Result<()> {
        self.rows.stage().await
    }
}

impl WriteHandle {
    /// Like [`Self::compare_and_append`] from `timestamp` to the next, with `updates` at `timestamp`.
    /// They must have this handle's source and lease.
    pub async fn append_untimed(
        &self,
        updates: UntimedUpdates,
        timestamp: Timestamp,
    ) -> Result<(), AppendError> {
        let UntimedUpdates { source, mut rows } = updates;
        if (source.id(), rows.lease().id()) != (self.source.id(), self.lease.id()) {
            let message =
                format!("the updates of {source} have another source or lease than the handle");
            rows.record_result(Err(Error::invalid(message)));
        }
        let mut batch = self.begin_append();
        batch.rows = rows;
        batch.compare_and_append(timestamp, timestamp.next()).await
    }
}
