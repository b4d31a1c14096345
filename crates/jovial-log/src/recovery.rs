//! Reads the log back at start.
//!
//! Only the last record can be torn by a crash, because each is synced before the next is written.
//! An invalid record that has a valid successor is therefore corruption. Replay stops there, which
//! gives the state of an earlier moment, like a disk that was rolled back.

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::fs::FileExt;
use std::path::Path;

use jovial_core::replica::{Entry, GroupLog, GroupWrite, ReplicaState};
use jovial_types::GroupId;

use crate::error::{IoContext, LogError};
use crate::pool::{SegmentFile, open_segment_files};
use crate::record::{ALIGNMENT_BYTES, FORMAT_VERSION, HEADER_BYTES, Header, Operation, Record};
use crate::segment::Segment;

#[derive(Default)]
pub struct RecoveredLog {
    pub groups: BTreeMap<GroupId, GroupLog>,
    pub identity: Option<u64>,
    /// The highest sequence on the disk, whether or not it was replayed.
    pub last_sequence: u64,
    pub is_corrupt: bool,
    /// The oldest first.
    pub live_segments: VecDeque<Segment>,
    pub free_files: Vec<SegmentFile>,
}

/// A group during replay. It has gaps until the entries that were relocated have been read.
#[derive(Default)]
struct PartialLog {
    state: ReplicaState,
    entries: BTreeMap<u64, Entry>,
}

impl PartialLog {
    fn apply_write(&mut self, write: GroupWrite) {
        let replaced_from = if write.is_reset {
            0
        } else {
            write.entries.first().map_or(u64::MAX, |entry| entry.index)
        };
        while self
            .entries
            .last_entry()
            .filter(|slot| *slot.key() >= replaced_from)
            .map(|slot| slot.remove())
            .is_some()
        {}
        self.insert_entries(write.entries);
        if write.state.truncated != self.state.truncated {
            self.entries = self.entries.split_off(&(write.state.truncated.index + 1));
        }
        self.state = write.state;
    }

    fn insert_entries(&mut self, entries: Vec<Entry>) {
        self.entries.extend(entries.into_iter().map(|entry| (entry.index, entry)));
    }

    /// Returns the log up to its first gap.
    fn into_group_log(self) -> GroupLog {
        let first_index = self.state.truncated.index + 1;
        let numbered = self.entries.into_values().zip(first_index..);
        let entries: Vec<Entry> =
            numbered.map_while(|(entry, index)| (entry.index == index).then_some(entry)).collect();
        let commit = self.state.commit.min(self.state.truncated.index + entries.len() as u64);
        GroupLog { state: ReplicaState { commit, ..self.state }, entries }
    }
}

/// Reads at most `limit_bytes` from the start of `file`.
fn read_prefix(file: &SegmentFile, limit_bytes: usize) -> Result<Vec<u8>, LogError> {
    let file_bytes = file.file.metadata().with_path("inspect", &file.path)?.len() as usize;
    let mut bytes = vec![0; limit_bytes.min(file_bytes)];
    file.file.read_exact_at(&mut bytes, 0).with_path("read", &file.path)?;
    Ok(bytes)
}

fn read_first_header(file: &SegmentFile) -> Result<Option<Header>, LogError> {
    let length = Record::peek_length(&read_prefix(file, HEADER_BYTES)?).unwrap_or(0);
    match Record::parse(&read_prefix(file, length)?, None) {
        Some(Record { version, .. }) if version != FORMAT_VERSION => {
            Err(LogError::UnknownVersion { path: file.path.clone(), version })
        }
        record => Ok(record.map(|record| record.header)),
    }
}

/// Returns the valid records of a segment, also those after an invalid one.
fn find_records(bytes: &[u8], salt: u64) -> impl Iterator<Item = Record<'_>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let mut offsets = (offset..bytes.len()).step_by(ALIGNMENT_BYTES);
        let (start, record) =
            offsets.find_map(|start| Some((start, Record::parse(&bytes[start..], Some(salt))?)))?;
        offset = start + record.get_stored_bytes();
        Some(record)
    })
}

#[derive(Default)]
struct Replay {
    groups: BTreeMap<GroupId, PartialLog>,
    identity: Option<u64>,
    next_sequence: u64,
}

impl Replay {
    fn replay_segment(&mut self, segment: &mut Segment, salt: u64) -> Result<(), LogError> {
        for record in find_records(&read_prefix(&segment.file, usize::MAX)?, salt) {
            let Some(operations) = record
                .decode_operations()
                .ok()
                .filter(|_| record.header.sequence == self.next_sequence)
            else {
                break;
            };
            self.next_sequence += 1;
            for operation in operations {
                match operation {
                    Operation::Identity(identity) => self.identity = Some(identity),
                    Operation::Write(write) => {
                        segment.add_entries(write.group, &write.entries);
                        self.groups.entry(write.group).or_default().apply_write(write.into_owned());
                    }
                    Operation::Relocate(group, entries) => {
                        segment.add_entries(group, &entries);
                        self.groups.entry(group).or_default().insert_entries(entries.into_owned());
                    }
                }
            }
        }
        Ok(())
    }
}

pub fn recover_log(directory: &Path) -> Result<RecoveredLog, LogError> {
    let mut recovered = RecoveredLog::default();
    let mut used = Vec::new();
    for file in open_segment_files(directory)? {
        match read_first_header(&file)? {
            Some(header) => used.push((header, file)),
            None => recovered.free_files.push(file),
        }
    }
    used.sort_by_key(|(header, _)| header.sequence);
    let Some((first_header, newest)) = used.last() else { return Ok(recovered) };
    // After a crash of the process alone, the last record may be in the page cache only.
    newest.file.sync_data().with_path("sync", &newest.path)?;
    let newest_bytes = read_prefix(newest, usize::MAX)?;
    let last_header =
        find_records(&newest_bytes, first_header.salt).last().map_or(*first_header, |it| it.header);

    let mut replay = Replay { next_sequence: last_header.first_live_sequence, ..Replay::default() };
    for (header, file) in used {
        if header.sequence < last_header.first_live_sequence {
            recovered.free_files.push(file);
            continue;
        }
        let mut segment = Segment::new(file, header.sequence);
        replay.replay_segment(&mut segment, header.salt)?;
        recovered.live_segments.push_back(segment);
    }
    recovered.groups =
        replay.groups.into_iter().map(|(group, log)| (group, log.into_group_log())).collect();
    recovered.identity = replay.identity;
    recovered.last_sequence = last_header.sequence;
    recovered.is_corrupt = replay.next_sequence != last_header.sequence + 1;
    if recovered.is_corrupt {
        tracing::error!(
            directory = %directory.display(), sequence = replay.next_sequence, last_sequence = last_header.sequence,
            "the write-ahead log is corrupt: the records from this sequence on will be recovered from peers"
        );
    }
    Ok(recovered)
}
