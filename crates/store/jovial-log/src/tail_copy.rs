//! The tail copy: a copy of the newest record in the watermark's file, which is synced at the same
//! time as the record.
//!
//! A watermark that named the record could reach the disk without it, and a tear would then pass for
//! damage. A copy needs no order, because either file yields the record. Its first sector has the
//! watermark of the previous record and a [`CopyLocation`]. A power loss leaves each later sector old or
//! new, and each is valid by itself. So if the record is invalid, those sectors show one of three things:
//!
//! | The copy's sectors | Conclusion |
//! |---|---|
//! | All have the record's sequence | The record is restored from them |
//! | One has an earlier sequence | The sync never ended, so the record was never acknowledged |
//! | Anything else | The record may have been acknowledged, and is lost |
//!
//! | Bytes | Field of a sector, little-endian |
//! |---|---|
//! | 4 | CRC-32 of the file's key, the sector's offset and the rest of the sector |
//! | 8 | The record's sequence, or 0 if the sector is unused |
//! | 500 | The next bytes of the record |

#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use bytes::{Buf, BufMut};
use nix::libc;

use crate::LogConfig;
use crate::error::{IoContext, LogError};
use crate::record::{FileKey, Header};
use crate::watermark::{CopyLocation, Watermark, encode_watermark, open_watermark_file};

pub const SECTOR_BYTES: usize = 512;
const SECTOR_DATA_BYTES: usize = SECTOR_BYTES - 12;
/// With the watermark's sector, the file has 32 KiB. Writing a larger record twice would take the
/// disk's bandwidth where that limits the throughput.
const SECTOR_COUNT: usize = 63;
pub const MAX_COPY_BYTES: usize = SECTOR_COUNT * SECTOR_DATA_BYTES;

/// Who syncs a record's copy. Both files are written at the same time, and each is synced, in either mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncMode {
    /// Another thread does, while the caller syncs the record.
    TwoThreads,
    /// The caller does, after the record. That waits for one more flush of the disk's cache, and takes about
    /// half the context switches. See journal/write-ahead-log.md.
    OneThread,
}

/// What the copy of a record shows.
#[derive(Debug, PartialEq, Eq)]
pub enum TailCopy {
    Complete(Vec<u8>),
    Torn,
    Lost,
}

fn get_sector_offset(index: usize) -> usize {
    (1 + index) * SECTOR_BYTES
}

fn append_sector(buffer: &mut Vec<u8>, key: FileKey, sequence: u64, data: &[u8]) {
    let offset = buffer.len();
    buffer.put_u32_le(0);
    buffer.put_u64_le(sequence);
    buffer.put_slice(data);
    buffer.resize(offset + SECTOR_BYTES, 0);
    let checksum = key.compute_checksum(offset, &buffer[offset + 4..]);
    buffer[offset..offset + 4].copy_from_slice(&checksum.to_le_bytes());
}

/// Reads the copy of the record `sequence`, which has `byte_count` bytes.
pub fn read_copy(config: &LogConfig, sequence: u64, byte_count: usize) -> TailCopy {
    let Some((file, key)) = open_watermark_file(config) else { return TailCopy::Lost };
    let (mut record, mut sector) = (Vec::new(), [0; SECTOR_BYTES]);
    for offset in (0..byte_count.div_ceil(SECTOR_DATA_BYTES)).map(get_sector_offset) {
        let is_readable = file.read_exact_at(&mut sector, offset as u64).is_ok();
        let mut fields = &sector[..];
        if is_readable && fields.get_u32_le() == key.compute_checksum(offset, fields) {
            match fields.get_u64_le().cmp(&sequence) {
                std::cmp::Ordering::Less => return TailCopy::Torn,
                std::cmp::Ordering::Equal => record.extend_from_slice(fields),
                std::cmp::Ordering::Greater => {}
            }
        }
    }
    record.get(..byte_count).map_or(TailCopy::Lost, |record| TailCopy::Complete(record.to_vec()))
}

/// Writes and syncs copies, on the caller's thread or on one of its own, which ends when this is dropped.
pub struct CopyWriter {
    key: FileKey,
    file: File,
    /// The latest copy, from the start of the file.
    buffer: Vec<u8>,
    /// The result of the unfinished copy's write, if the caller's thread has made it.
    inline_write: Option<io::Result<()>>,
    requests: SyncSender<Vec<u8>>,
    results: Receiver<(Vec<u8>, io::Result<()>)>,
}

fn write_durably(file: &File, bytes: &[u8], offset: usize) -> io::Result<()> {
    file.write_all_at(bytes, offset as u64).and_then(|()| file.sync_data())
}

/// Passes the dirty pages of `file` to the disk, without waiting. Its next sync reports any error.
fn start_writeback(file: &File) {
    // SAFETY: the call takes no pointer, and `file` keeps its descriptor open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

impl CopyWriter {
    /// Makes every sector valid, so that a tear leaves no invalid one. The synced `watermark` must
    /// name no copy.
    pub fn start(watermark: &Watermark) -> Result<Self, LogError> {
        let (Watermark { file, path, key }, mut buffer) = (watermark, vec![0; SECTOR_BYTES]);
        (0..SECTOR_COUNT).for_each(|_| append_sector(&mut buffer, *key, 0, &[]));
        write_durably(file, &buffer[SECTOR_BYTES..], SECTOR_BYTES).with_path("allocate", path)?;
        let clone_file = || file.try_clone().with_path("open", path);
        let (file, thread_file) = (clone_file()?, clone_file()?);
        let (requests, request_receiver) = sync_channel::<Vec<u8>>(1);
        let (result_sender, results) = sync_channel(1);
        let write_copies = move || {
            for buffer in request_receiver {
                let result = write_durably(&thread_file, &buffer, 0);
                let _ = result_sender.send((buffer, result));
            }
        };
        let thread = std::thread::Builder::new().name("log-copy".into()).spawn(write_copies);
        thread.with_path("start the writer of", path)?;
        Ok(Self { key: *key, file, buffer, inline_write: None, requests, results })
    }

    /// Starts to store `record`, which follows the synced record with the header `previous`.
    pub fn begin_write(
        &mut self,
        previous: Header,
        location: CopyLocation,
        record: &[u8],
        mode: SyncMode,
    ) {
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.clear();
        encode_watermark(&mut buffer, self.key, previous, Some(location));
        buffer.resize(SECTOR_BYTES, 0);
        for data in record.chunks(SECTOR_DATA_BYTES) {
            append_sector(&mut buffer, self.key, previous.sequence + 1, data);
        }
        match mode {
            SyncMode::TwoThreads => {
                self.requests.send(buffer).expect("the thread ends only after its writer")
            }
            SyncMode::OneThread => {
                self.inline_write = Some(self.file.write_all_at(&buffer, 0));
                start_writeback(&self.file);
                self.buffer = buffer;
            }
        }
    }

    /// Waits until the copy of `begin_write` is synced.
    pub fn finish_write(&mut self) -> io::Result<()> {
        if let Some(result) = self.inline_write.take() {
            return result.and_then(|()| self.file.sync_data());
        }
        let (buffer, result) = self.results.recv().expect("the thread answers each request");
        self.buffer = buffer;
        result
    }
}
