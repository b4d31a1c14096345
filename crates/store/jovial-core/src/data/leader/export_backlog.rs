//! Ends a move whose collection is written more than half as fast as it is copied.
//!
//! The since of a moving collection does not advance, so both partitions keep every update. A move
//! copies at most the collection and those updates. They therefore stay below the collection's size,
//! with its history, plus twice [`MAX_BACKLOG_BYTES`].

use std::collections::BTreeMap;

use jovial_proto::read::PAGE_BYTES;
use jovial_types::CollectionId;

use crate::data::Pull;
use crate::partition::{Command, Partition};

/// The most by which the bytes written during a move may exceed half of those that were copied.
const MAX_BACKLOG_BYTES: u64 = 128 << 20;

#[derive(Debug, Default)]
struct Backlog {
    move_id: u32,
    written_bytes: u64,
    copied_bytes: u64,
}

/// The moves out of one partition, since its leader was elected.
#[derive(Debug, Default)]
pub struct ExportBacklogs(BTreeMap<CollectionId, Backlog>);

impl ExportBacklogs {
    fn get_backlog(&mut self, collection: CollectionId, move_id: u32) -> &mut Backlog {
        let backlog = self.0.entry(collection).or_default();
        if backlog.move_id != move_id {
            *backlog = Backlog { move_id, ..Backlog::default() };
        }
        backlog
    }

    pub fn record_pull(&mut self, pull: &Pull) {
        let copied_bytes = pull.progress.page_count.saturating_mul(PAGE_BYTES as u64);
        self.get_backlog(pull.collection, pull.move_id).copied_bytes = copied_bytes;
    }

    /// Returns the command that fails the move `move_id`, if it is too far behind after this write.
    pub fn record_write(
        &mut self,
        collection: CollectionId,
        move_id: u32,
        byte_count: usize,
    ) -> Option<Command> {
        let backlog = self.get_backlog(collection, move_id);
        backlog.written_bytes += byte_count as u64;
        if backlog.written_bytes.saturating_sub(backlog.copied_bytes / 2) <= MAX_BACKLOG_BYTES {
            return None;
        }
        backlog.written_bytes = 0;
        let reason = "the collection is written more than half as fast as it is copied".to_owned();
        Some(Command::FailMove { collection, move_id, reason })
    }

    pub fn forget_ended_moves(&mut self, partition: &Partition) {
        self.0.retain(|id, backlog| partition.get_exported(*id, backlog.move_id).is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::partition::ImportProgress;

    /// Returns the pages that are copied before the move fails, of at most 100,000.
    fn count_copied_pages(written_bytes_per_page: usize) -> u64 {
        let (mut backlogs, collection, move_id) = (ExportBacklogs::default(), CollectionId(1), 7);
        let is_running = |page_count: &u64| {
            let progress = ImportProgress { page_count: *page_count, ..Default::default() };
            backlogs.record_pull(&Pull { collection, move_id, progress });
            backlogs.record_write(collection, move_id, written_bytes_per_page).is_none()
        };
        (0..100_000).take_while(is_running).count() as u64
    }

    #[test]
    fn fail_a_move_only_if_writes_outpace_half_of_the_copy() {
        assert_eq!(count_copied_pages(PAGE_BYTES / 2), 100_000);
        assert!(count_copied_pages(2 * PAGE_BYTES) <= MAX_BACKLOG_BYTES / PAGE_BYTES as u64);
    }

    #[test]
    fn bound_writes_during_a_move_at_every_write_rate() {
        const COLLECTION_BYTES: u64 = 300 << 20;
        for write_percent in 1..=200 {
            let written_bytes_per_page = PAGE_BYTES * write_percent / 100;
            let gained_bytes_per_page = PAGE_BYTES.saturating_sub(written_bytes_per_page).max(1);
            let page_count = count_copied_pages(written_bytes_per_page)
                .min(COLLECTION_BYTES / gained_bytes_per_page as u64);
            let written_bytes = page_count * written_bytes_per_page as u64;
            assert!(
                written_bytes <= COLLECTION_BYTES + 2 * MAX_BACKLOG_BYTES,
                "write_percent={write_percent}, written_bytes={written_bytes}"
            );
        }
    }
}
