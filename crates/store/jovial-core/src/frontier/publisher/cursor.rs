//! What one subscriber has been told of one partition.

use jovial_types::CollectionId;

use crate::Caller;

#[derive(Debug)]
pub struct Cursor {
    pub subscriber: Caller,
    /// Sorted. A collection leaves it when it is reported as departed.
    pub collections: Vec<CollectionId>,
    /// The first frame reports these as departed.
    pub masked: Vec<CollectionId>,
    pub include_sinces: bool,
    /// The highest version that the subscriber has received, from any node.
    pub version: u64,
    /// The partition's revision in the latest frame, and the end of its change log then.
    pub sent_revision: u64,
    pub log_position: u64,
}

impl Cursor {
    pub fn new(
        subscriber: Caller,
        (mut collections, masked): (Vec<CollectionId>, Vec<CollectionId>),
        version: u64,
        include_sinces: bool,
    ) -> Self {
        collections.sort_unstable();
        collections.dedup();
        let (sent_revision, log_position) = (0, 0);
        Self {
            subscriber,
            collections,
            masked,
            include_sinces,
            version,
            sent_revision,
            log_position,
        }
    }
}
