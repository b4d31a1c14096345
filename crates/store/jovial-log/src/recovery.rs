//! Reads the log back at start.
//!
//! Only the last record can be torn by a crash, because each is synced before the next is written.
//! A record is therefore lost, and not torn, if a later one exists or the watermark names it. Replay
//! continues after it, and the digests show which groups it mattered to. The record after the watermark
//! is restored or judged by its [copy](crate::tail_copy).

use std::collections::{BTreeMap, VecDeque};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use jovial_core::replica::GroupLog;
use jovial_types::GroupId;

use crate::error::{IoContext, LogError, is_data_lost};
use crate::pool::{SegmentFile, open_segment_files};
use crate::record::{
    CheckedHeader, FORMAT_VERSION, FileKey, HEADER_BYTES, Header, Record, find_records,
};
use crate::replay::Replay;
use crate::segment::Segment;
use crate::tail_copy::{TailCopy, read_copy};
use crate::watermark::{CopyLocation, is_watermark_missing, read_watermark};
use crate::{LogConfig, PAGE_BYTES, version1};

#[derive(Default)]
pub struct RecoveredLog {
    pub groups: BTreeMap<GroupId, GroupLog>,
    pub identity: Option<u64>,
    /// The highest sequence that is known to have been written.
    pub last_sequence: u64,
    /// Synced records are missing from the end.
    pub is_truncated: bool,
    /// Some bytes could not be read, and may have been the newest records.
    pub has_unreadable_bytes: bool,
    /// The watermark is lost, and an acknowledged record may have followed the last valid one.
    pub is_end_unknown: bool,
    /// The segments are damaged or outdated, so all of `groups` must be written again.
    pub needs_rewrite: bool,
    /// The files have damage that a torn write does not explain.
    pub is_corrupt: bool,
    /// The oldest first.
    pub live_segments: VecDeque<Segment>,
    pub free_files: Vec<SegmentFile>,
    /// The files that could not be opened.
    pub lost_paths: Vec<PathBuf>,
}

/// Reads at most `limit_bytes` from the start of `file`, with zeros for each unreadable page.
fn read_prefix(file: &mut SegmentFile, limit_bytes: usize) -> Result<Vec<u8>, LogError> {
    let file_bytes = file.file.metadata().with_path("inspect", &file.path)?.len() as usize;
    let mut contents = vec![0; limit_bytes.min(file_bytes)];
    if file.file.read_exact_at(&mut contents, 0).is_ok() {
        return Ok(contents);
    }
    for (index, page) in contents.chunks_mut(PAGE_BYTES).enumerate() {
        match file.file.read_exact_at(page, (index * PAGE_BYTES) as u64) {
            Err(error) if is_data_lost(&error) => {
                if !std::mem::replace(&mut file.is_damaged, true) {
                    tracing::error!(path = %file.path.display(), %error, "cannot read a log segment");
                }
                page.fill(0);
            }
            result => result.with_path("read", &file.path)?,
        }
    }
    Ok(contents)
}

/// Returns whether a write of the record `sequence` has left bytes at `offset`. The previous record
/// was padded with zeros to the end of its page.
fn has_partial_record(contents: &[u8], offset: usize, key: FileKey, sequence: u64) -> bool {
    let padding = contents.get(offset..offset.next_multiple_of(PAGE_BYTES)).unwrap_or_default();
    padding.iter().any(|byte| *byte != 0)
        || CheckedHeader::parse(contents, offset, key)
            .is_some_and(|checked| checked.header.sequence == sequence)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Format {
    Version1,
    Current,
}

impl Format {
    fn find_records<'a>(self, file: &SegmentFile, contents: &'a [u8]) -> Vec<Record<'a>> {
        match self {
            Self::Version1 => version1::find_records(contents),
            Self::Current => {
                find_records(contents.len(), |offset| Record::parse(contents, offset, file.key))
            }
        }
    }

    /// Returns the header with the highest sequence in each of `files`. Omits the files that begin
    /// with a record from before `watermark`'s first live one.
    fn find_newest_headers(
        self,
        files: &mut [SegmentFile],
        watermark: Option<Header>,
    ) -> Result<Vec<Option<Header>>, LogError> {
        let first_live_sequence = watermark.map_or(0, |header| header.first_live_sequence);
        let find_newest_header = |file: &mut SegmentFile| {
            match CheckedHeader::parse(&read_prefix(file, HEADER_BYTES)?, 0, file.key) {
                Some(CheckedHeader { version, .. }) if version > FORMAT_VERSION => {
                    return Err(LogError::UnknownVersion { path: file.path.clone(), version });
                }
                Some(first) if first.header.sequence < first_live_sequence => return Ok(None),
                _ => {}
            }
            let contents = read_prefix(file, usize::MAX)?;
            let headers = self.find_records(file, &contents).into_iter().map(|it| it.header);
            Ok(headers.max_by_key(|header| header.sequence))
        };
        files.iter_mut().map(find_newest_header).collect()
    }
}

/// Restores the invalid record `sequence` from its copy. Returns `false` if that shows a tear, and
/// otherwise `true`, also if the record stays invalid.
fn restore_record(
    config: &LogConfig,
    files: &[SegmentFile],
    sequence: u64,
    location: CopyLocation,
) -> bool {
    let mut record = match read_copy(config, sequence, location.byte_count as usize) {
        TailCopy::Complete(record) => record,
        TailCopy::Torn => return false,
        TailCopy::Lost => return true,
    };
    if let Some(SegmentFile { file, path, .. }) = files.iter().find(|it| it.key == location.key) {
        let offset = location.offset as usize;
        record.resize((offset + record.len()).next_multiple_of(PAGE_BYTES) - offset, 0);
        let result = file.write_all_at(&record, offset as u64);
        let (path, error) = (path.display(), result.err().map(tracing::field::display));
        tracing::warn!(%path, sequence, error, "restoring the last log record from its copy");
    }
    true
}

pub fn recover_log(config: &LogConfig) -> Result<RecoveredLog, LogError> {
    let (mut files, lost_paths) = open_segment_files(config)?;
    let (watermark, copy_location) = read_watermark(config).unzip();
    let mut synced_sequence = watermark.map(|header| header.sequence);
    let mut format = Format::Current;
    let mut newest_headers = format.find_newest_headers(&mut files, watermark)?;
    let find_last =
        |headers: &[Option<Header>]| headers.iter().flatten().map(|it| it.sequence).max();
    if let Some((sequence, location)) = synced_sequence.zip(copy_location.flatten())
        && find_last(&newest_headers) == Some(sequence)
        && restore_record(config, &files, sequence + 1, location)
    {
        synced_sequence = Some(sequence + 1);
        newest_headers = format.find_newest_headers(&mut files, watermark)?;
    }
    let last_sequence = find_last(&newest_headers);
    if last_sequence < synced_sequence {
        // The remaining records may need files that the lost ones had released.
        newest_headers = format.find_newest_headers(&mut files, None)?;
    } else if last_sequence.is_none() {
        // Only now, since the first record of the current format has all that the earlier ones had.
        format = Format::Version1;
        newest_headers = format.find_newest_headers(&mut files, None)?;
    }
    let mut files: Vec<_> = newest_headers.into_iter().zip(files).collect();
    files.sort_by_key(|(newest, _)| newest.map(|header| header.sequence));
    let last = files.last().and_then(|(newest, _)| *newest);
    if let Some((Some(_), file)) = files.last().filter(|(_, file)| !file.is_damaged) {
        // After a crash of the process alone, the last record may be in the page cache only.
        file.file.sync_data().with_path("sync", &file.path)?;
    }

    let mut recovered = RecoveredLog { lost_paths, ..RecoveredLog::default() };
    let first_live_sequence = last.map_or(1, |header| header.first_live_sequence);
    let mut replay = Replay::new(first_live_sequence);
    let next_sequence = last.map_or(1, |header| header.sequence + 1);
    let mut has_partial_tail = false;
    for (newest, mut file) in files {
        if newest.is_none_or(|header| header.sequence < first_live_sequence) {
            let contents = read_prefix(&mut file, HEADER_BYTES)?;
            has_partial_tail |= has_partial_record(&contents, 0, file.key, next_sequence);
            recovered.has_unreadable_bytes |= file.is_damaged;
            recovered.free_files.push(file);
            continue;
        }
        let contents = read_prefix(&mut file, usize::MAX)?;
        recovered.has_unreadable_bytes |= file.is_damaged;
        let mut records = format.find_records(&file, &contents);
        records.retain(|record| record.header.sequence >= first_live_sequence);
        if let Some(last) = records.last().filter(|it| it.header.sequence + 1 == next_sequence) {
            has_partial_tail |= has_partial_record(&contents, last.end, file.key, next_sequence);
        }
        let first_sequence = records.first().map_or(0, |record| record.header.sequence);
        let mut segment = Segment::new(file, first_sequence);
        records.iter().for_each(|record| replay.apply_record(&mut segment, record));
        recovered.live_segments.push_back(segment);
    }
    recovered.identity = match format {
        Format::Version1 => replay.identity,
        Format::Current => last.map(|header| header.identity),
    };
    let last = last.unwrap_or_default();
    let (groups, is_damaged) = replay.finish(last);
    recovered.groups = groups;
    recovered.has_unreadable_bytes |= !recovered.lost_paths.is_empty();
    recovered.last_sequence = last.sequence.max(synced_sequence.unwrap_or(0));
    recovered.is_truncated = recovered.last_sequence > last.sequence;
    if recovered.is_truncated {
        tracing::error!(
            last_sequence = last.sequence,
            synced_sequence = recovered.last_sequence,
            "the end of the write-ahead log is corrupt or missing, and will be recovered from peers"
        );
    }
    if format == Format::Current && watermark.is_none() {
        // A power loss while the watermark is written leaves the file, and no partial record.
        recovered.is_end_unknown = has_partial_tail || is_watermark_missing(config);
        tracing::error!(
            has_partial_tail,
            "the watermark of the write-ahead log is corrupt or missing"
        );
    }
    let has_lost_bytes = is_damaged || recovered.is_truncated || recovered.has_unreadable_bytes;
    recovered.needs_rewrite = has_lost_bytes || format == Format::Version1;
    recovered.is_corrupt = has_lost_bytes
        || recovered.is_end_unknown
        || recovered.free_files.iter().any(|file| file.is_damaged);
    Ok(recovered)
}
