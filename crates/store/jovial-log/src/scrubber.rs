//! The thread that reads the live segments back from the disk.
//!
//! The log has all its contents in memory, so it repairs what this finds without its peers.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

use crate::PAGE_BYTES;
use crate::error::is_data_lost;
use crate::record::{FileKey, Record};

/// The pause between passes over the live segments.
pub const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_secs(20);
/// A pass reads at most 8 MiB a second.
const STEP_BYTES: usize = 256 << 10;
const STEP_PAUSE: Duration = Duration::from_micros(31_250);
/// The wait after a failure to open a segment that says nothing about its contents.
const OPEN_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The synced part of a segment.
pub struct ScrubTarget {
    pub path: PathBuf,
    pub key: FileKey,
    pub sequences: Range<u64>,
    pub byte_count: usize,
    pub is_sealed: bool,
}

/// The first sequence of a segment that was verified, and whether it is intact. A segment that was
/// reused meanwhile appears damaged.
type Verdict = (u64, bool);

pub struct Scrubber {
    targets: Option<Sender<ScrubTarget>>,
    verdicts: Receiver<Verdict>,
    thread: Option<JoinHandle<()>>,
    interval: Duration,
    /// When to verify the next segment, or `None` while one is being verified.
    next_step_at: Option<Instant>,
    /// The sequences that the current pass has yet to cover, or `None` between passes.
    remaining: Option<Range<u64>>,
}

impl Scrubber {
    pub fn start(interval: Duration) -> io::Result<Self> {
        let ((target_sender, targets), (verdict_sender, verdicts)) =
            (mpsc::channel(), mpsc::channel());
        let worker = Worker { targets, verdicts: verdict_sender };
        let thread = std::thread::Builder::new().name("log-scrub".into());
        Ok(Self {
            thread: Some(thread.spawn(move || while worker.run_step().is_some() {})?),
            targets: Some(target_sender),
            verdicts,
            interval,
            next_step_at: Some(Instant::now() + interval),
            remaining: None,
        })
    }

    /// Returns the first sequence of a segment that failed its check, if one has. Never blocks.
    pub fn take_damaged_segment(&mut self) -> Option<u64> {
        let (first_sequence, is_intact) = self.verdicts.try_recv().ok()?;
        self.next_step_at = Some(Instant::now());
        (!is_intact).then_some(first_sequence)
    }

    /// Starts to verify the next of `segments`, which are in order, if it is time to. A pass ends
    /// with the segment that had `last_sequence` when it began.
    pub fn schedule(
        &mut self,
        last_sequence: u64,
        mut segments: impl Iterator<Item = ScrubTarget>,
    ) {
        if self.next_step_at.take_if(|time| *time <= Instant::now()).is_none() {
            return;
        }
        let remaining = self.remaining.get_or_insert(0..last_sequence + 1);
        if let Some(target) = segments.find(|target| remaining.contains(&target.sequences.start)) {
            remaining.start = target.sequences.start + 1;
            drop(self.targets.as_ref().map(|sender| sender.send(target)));
        } else {
            (self.remaining, self.next_step_at) = (None, Some(Instant::now() + self.interval));
        }
    }
}

impl Drop for Scrubber {
    fn drop(&mut self) {
        self.targets = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}

struct Worker {
    targets: Receiver<ScrubTarget>,
    verdicts: Sender<Verdict>,
}

impl Worker {
    /// Returns `None` when the thread must end, as the other methods do.
    fn run_step(&self) -> Option<()> {
        let target = self.targets.recv().ok()?;
        let contents = self.read_from_disk(&target)?;
        let is_intact = contents.is_ok_and(|contents| has_all_records(&contents, &target));
        self.verdicts.send((target.sequences.start, is_intact)).ok()
    }

    /// No target arrives while one is being verified.
    fn sleep_unless_stopped(&self, duration: Duration) -> Option<()> {
        matches!(self.targets.recv_timeout(duration), Err(RecvTimeoutError::Timeout)).then_some(())
    }

    fn read_from_disk(&self, target: &ScrubTarget) -> Option<io::Result<Vec<u8>>> {
        let file = loop {
            match File::open(&target.path) {
                Ok(file) => break file,
                Err(error) if is_data_lost(&error) => return Some(Err(error)),
                Err(_) => self.sleep_unless_stopped(OPEN_RETRY_INTERVAL)?,
            };
        };
        // The current segment's last page stays cached, or the next append would have to read it.
        let evicted_bytes = match target.is_sealed {
            true => i64::MAX,
            false => (target.byte_count / PAGE_BYTES * PAGE_BYTES) as i64,
        };
        if evicted_bytes > 0 {
            let _ = posix_fadvise(&file, 0, evicted_bytes, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        }
        let mut contents = vec![0; target.byte_count];
        for (index, step) in contents.chunks_mut(STEP_BYTES).enumerate() {
            if let Err(error) = file.read_exact_at(step, (index * STEP_BYTES) as u64) {
                return Some(Err(error));
            }
            self.sleep_unless_stopped(STEP_PAUSE)?;
        }
        Some(Ok(contents))
    }
}

fn has_all_records(contents: &[u8], target: &ScrubTarget) -> bool {
    let find_next_offset = |offset, sequence| {
        let record = Record::parse(contents, offset, target.key)?;
        (record.header.sequence == sequence).then_some(record.end)
    };
    target.sequences.clone().try_fold(0, find_next_offset).is_some()
}
