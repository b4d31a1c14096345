//! Segment files that are ready for use.
//!
//! A file is filled with zeros before its first use, and is then reused and never renamed or
//! deleted, unless it is damaged. A sync therefore changes no file system metadata, and needs no free space.
//! An erasure fills each file with zeros again.

use std::collections::VecDeque;
use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use crate::LogConfig;
use crate::error::{IoContext, LogError, is_data_lost};
use crate::record::FileKey;

const EXTENSION: &str = "segment";
/// Zeros are synced in pieces of this size, so that a sync of the log never waits behind more.
const ZERO_CHUNK_BYTES: usize = 256 << 10;
/// The wait after a failure to create a file, as on a full disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct SegmentFile {
    pub file: File,
    pub path: PathBuf,
    pub key: FileKey,
    /// The file could not be read back, so it is deleted and not reused.
    pub is_damaged: bool,
    /// The file may have records from before an erasure began.
    pub needs_erasure: bool,
}

impl SegmentFile {
    fn new(config: &LogConfig, file: File, path: PathBuf) -> Self {
        Self {
            key: config.get_file_key(&path),
            file,
            path,
            is_damaged: false,
            needs_erasure: false,
        }
    }
}

/// Opens every segment file of the log. Also returns the paths of those that the disk has lost.
pub fn open_segment_files(
    config: &LogConfig,
) -> Result<(Vec<SegmentFile>, Vec<PathBuf>), LogError> {
    let (directory, mut files, mut lost_paths) = (&config.directory, Vec::new(), Vec::new());
    for entry in std::fs::read_dir(directory).with_path("list", directory)? {
        let path = entry.with_path("list", directory)?.path();
        if path.extension().is_some_and(|extension| extension == EXTENSION) {
            match OpenOptions::new().read(true).write(true).open(&path) {
                Ok(file) => files.push(SegmentFile::new(config, file, path)),
                Err(error) if is_data_lost(&error) => lost_paths.push(path),
                Err(error) => return Err(error).with_path("open", &path),
            }
        }
    }
    Ok((files, lost_paths))
}

/// Deletes a damaged file that the log no longer needs. If that fails, the next start tries again.
pub fn delete_damaged_file(path: &Path) {
    let error = std::fs::remove_file(path).err().map(tracing::field::display);
    tracing::warn!(path = %path.display(), error, "deleting a damaged log segment");
}

pub fn sync_directory(directory: &Path) -> Result<(), LogError> {
    File::open(directory).and_then(|file| file.sync_all()).with_path("sync", directory)
}

fn write_zeros(file: &File, byte_count: usize) -> io::Result<()> {
    let zeros = vec![0; ZERO_CHUNK_BYTES.min(byte_count)];
    (0..byte_count).step_by(ZERO_CHUNK_BYTES).try_for_each(|offset| {
        file.write_all_at(&zeros[..zeros.len().min(byte_count - offset)], offset as u64)?;
        file.sync_data()
    })
}

/// Returns `file` filled with zeros, or deletes it if that fails.
fn erase_segment_file(file: SegmentFile) -> Result<Option<SegmentFile>, LogError> {
    let SegmentFile { file: handle, path, .. } = &file;
    let Err(error) = handle.metadata().and_then(|it| write_zeros(handle, it.len() as usize)) else {
        return Ok(Some(SegmentFile { needs_erasure: false, ..file }));
    };
    tracing::warn!(path = %path.display(), %error, "deleting a log segment that cannot be overwritten");
    std::fs::remove_file(path).with_path("remove", path).map(|()| None)
}

fn create_segment_file(config: &LogConfig, segment_bytes: usize) -> Result<SegmentFile, LogError> {
    let directory = &config.directory;
    let path = directory.join(format!("{:016x}.{EXTENSION}", rand::random::<u64>()));
    let file = File::create_new(&path).with_path("create", &path)?;
    if let Err(cause) = write_zeros(&file, segment_bytes) {
        std::fs::remove_file(&path).with_path("remove", &path)?;
        return Err(cause).with_path("allocate", &path);
    }
    sync_directory(directory)?;
    Ok(SegmentFile::new(config, file, path))
}

pub struct SegmentPool {
    config: LogConfig,
    segment_bytes: usize,
    free: VecDeque<SegmentFile>,
    creation: Option<JoinHandle<Result<SegmentFile, LogError>>>,
    erasure: Option<JoinHandle<Result<Option<SegmentFile>, LogError>>>,
    /// When the latest creation failed, unless one has succeeded since.
    failed_at: Option<Instant>,
}

impl SegmentPool {
    /// The number of free files below which another is created.
    const SPARE_COUNT: usize = 2;

    pub fn new(config: &LogConfig, segment_bytes: usize, free: Vec<SegmentFile>) -> Self {
        Self {
            config: config.clone(),
            segment_bytes,
            free: free.into(),
            creation: None,
            erasure: None,
            failed_at: None,
        }
    }

    pub fn take_file(&mut self) -> Option<SegmentFile> {
        self.take_erased_file().or_else(|| self.free.pop_front())
    }

    pub fn take_erased_file(&mut self) -> Option<SegmentFile> {
        self.free.remove(self.free.iter().position(|file| !file.needs_erasure)?)
    }

    pub fn begin_erasure(&mut self) {
        self.free.iter_mut().for_each(|file| file.needs_erasure = true);
    }

    /// Erases one free file at a time on another thread, and returns whether all are erased. Never blocks.
    pub fn advance_erasure(&mut self) -> Result<bool, LogError> {
        if let Some(erasure) = self.erasure.take_if(|erasure| erasure.is_finished()) {
            self.free.extend(erasure.join().expect("erasing a segment file does not panic")?);
        }
        if self.erasure.is_none()
            && let Some(index) = self.free.iter().position(|file| file.needs_erasure)
        {
            let file = self.free.remove(index).expect("the index is within the queue");
            self.erasure = Some(std::thread::spawn(move || erase_segment_file(file)));
        }
        Ok(self.erasure.is_none())
    }

    pub fn take_or_create_file(&mut self) -> Result<SegmentFile, LogError> {
        self.take_file().map_or_else(|| create_segment_file(&self.config, self.segment_bytes), Ok)
    }

    pub fn release_file(&mut self, file: SegmentFile) {
        match file.is_damaged {
            true => delete_damaged_file(&file.path),
            false => self.free.push_back(file),
        }
    }

    /// Returns whether the spare files can only be restored by releasing used ones.
    pub fn is_short_of_space(&self) -> bool {
        self.failed_at.is_some() && self.free.len() < Self::SPARE_COUNT
    }

    /// Creates spare files on another thread. Never blocks.
    pub fn replenish(&mut self) {
        if let Some(creation) = self.creation.take_if(|creation| creation.is_finished()) {
            match creation.join().expect("creating a segment file does not panic") {
                Ok(file) => {
                    self.failed_at = None;
                    self.free.push_back(file);
                }
                Err(error) if self.failed_at.replace(Instant::now()).is_none() => {
                    tracing::warn!(%error, "the write-ahead log cannot grow, and continues in the space that it has");
                }
                Err(_) => {}
            }
        }
        let spare_count = self.free.len() + usize::from(self.erasure.is_some());
        let is_needed = self.creation.is_none() && spare_count < Self::SPARE_COUNT;
        if is_needed && self.failed_at.is_none_or(|failed_at| failed_at.elapsed() >= RETRY_INTERVAL)
        {
            let (config, segment_bytes) = (self.config.clone(), self.segment_bytes);
            self.creation =
                Some(std::thread::spawn(move || create_segment_file(&config, segment_bytes)));
        }
    }
}

impl Drop for SegmentPool {
    /// Waits for its threads, so that nothing changes the directory after its lock is released.
    fn drop(&mut self) {
        drop(self.creation.take().map(JoinHandle::join));
        drop(self.erasure.take().map(JoinHandle::join));
    }
}
