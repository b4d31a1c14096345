//! The metadata that recent changes have replaced, so that a backup can read all metadata as of one
//! timestamp while it keeps changing.
//!
//! It is a cache, and no part of the replicated state. Each entry says when it was current, so a
//! missing one can cost a backup another attempt, but never a right answer.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use jovial_types::{CollectionId, Timestamp};

const MAX_AGE: Duration = Duration::from_secs(20);
const MAX_BYTES: usize = 4 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 128;

#[derive(Clone, Debug)]
pub struct MetadataVersion {
    pub version: u64,
    pub metadata: Bytes,
    pub changed_at: Timestamp,
}

#[derive(Debug, Default)]
pub struct MetadataHistory {
    /// By collection and the timestamp of the replacement.
    versions: BTreeMap<(CollectionId, Timestamp), MetadataVersion>,
    /// The keys of `versions`, the oldest first.
    keys: VecDeque<(CollectionId, Timestamp)>,
    byte_count: usize,
}

impl MetadataHistory {
    /// Records that the change at `stamp` replaced `replaced`.
    pub fn add_version(&mut self, id: CollectionId, stamp: Timestamp, replaced: MetadataVersion) {
        self.byte_count += ENTRY_OVERHEAD_BYTES + replaced.metadata.len();
        self.keys.push_back((id, stamp));
        self.versions.insert((id, stamp), replaced);
    }

    /// Returns the version that was current at `timestamp`, if it has been replaced since.
    pub fn find_version(&self, id: CollectionId, timestamp: Timestamp) -> Option<&MetadataVersion> {
        let mut later = self.versions.range((id, timestamp.next())..=(id, Timestamp::MAX));
        later.next().map(|(_, version)| version).filter(|version| version.changed_at <= timestamp)
    }

    pub fn evict_versions(&mut self, closed: Timestamp) {
        while let Some(key) = (self.keys)
            .pop_front_if(|(_, stamp)| self.byte_count > MAX_BYTES || *stamp + MAX_AGE < closed)
        {
            let evicted = self.versions.remove(&key).expect("each change has its own stamp");
            self.byte_count -= ENTRY_OVERHEAD_BYTES + evicted.metadata.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn find_only_the_version_of_the_timestamp() {
        let mut history = MetadataHistory::default();
        for version in 1..=3 {
            let (metadata, changed_at) = (vec![0; MAX_BYTES / 3].into(), Timestamp(10 * version));
            let replaced = MetadataVersion { version, metadata, changed_at };
            history.add_version(CollectionId(1), Timestamp(10 * version + 10), replaced);
        }
        history.evict_versions(Timestamp(40));
        let find_version = |id, timestamp| {
            history.find_version(CollectionId(id), Timestamp(timestamp)).map(|it| it.version)
        };
        let actual = [19, 20, 29, 30, 39, 40].map(|timestamp| find_version(1, timestamp));
        assert_eq!(actual, [None, Some(2), Some(2), Some(3), Some(3), None]);
        assert_eq!(find_version(0, 25), None);
        history.evict_versions(Timestamp(41) + MAX_AGE);
        assert_eq!((history.byte_count, history.versions.len()), (0, 0));
    }
}
