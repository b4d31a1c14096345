//! The operations that the engine needs of one directory. Tests substitute a simulated disk.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nix::errno::Errno;
use nix::fcntl::FallocateFlags;
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};

#[derive(Clone, Copy, Debug)]
pub(crate) struct DiskSpace {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
}

pub(crate) trait Directory: Send + Sync {
    fn path(&self) -> &Path;
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn OpenFile>>;
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn OpenFile>>;
    fn rename_file(&self, from: &str, to: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes the preceding creations, renames and removals durable.
    fn sync(&self) -> io::Result<()>;
    fn measure_space(&self) -> io::Result<DiskSpace>;
}

pub(crate) trait OpenFile: Send + Sync {
    fn get_size(&self) -> io::Result<u64>;
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// Fills `buffer` from the page cache. Returns false instead of waiting for the disk, or failing.
    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> bool;
    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()>;
    /// Waits for the write-back in progress, and starts that of the other bytes before `end`.
    /// It makes nothing durable.
    fn write_back(&self, end: u64) -> io::Result<()>;
    /// Drops the clean pages within `range`, where an empty range stands for the rest of the file.
    fn evict_from_page_cache(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Deallocates the file system blocks that are wholly within `range`. They then read as zeros.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()>;
    fn sync(&self) -> io::Result<()>;
}

/// A directory of the operating system, locked against other processes.
pub(crate) struct LocalDirectory {
    path: PathBuf,
    handle: File,
    is_in_memory: bool,
}

struct LocalFile {
    file: File,
    /// Its file system has no disk, and refuses `RWF_NOWAIT`.
    is_in_memory: bool,
}

impl LocalDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        File::open(path.join(".."))?.sync_all()?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            fs::TryLockError::WouldBlock => io::Error::other("another process is using it"),
            fs::TryLockError::Error(error) => error,
        })?;
        let is_in_memory = fstatfs(&handle).is_ok_and(|it| it.filesystem_type() == TMPFS_MAGIC);
        Ok(Self { path: path.to_owned(), handle, is_in_memory })
    }

    fn open_with(&self, name: &str, options: &mut OpenOptions) -> io::Result<Arc<dyn OpenFile>> {
        let file = options.read(true).write(true).open(self.path.join(name))?;
        Ok(Arc::new(LocalFile { file, is_in_memory: self.is_in_memory }))
    }
}

impl Directory for LocalDirectory {
    fn path(&self) -> &Path {
        &self.path
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn OpenFile>> {
        self.open_with(name, OpenOptions::new().create(true).truncate(true))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn OpenFile>> {
        self.open_with(name, &mut OpenOptions::new())
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        let status = nix::sys::statvfs::fstatvfs(&self.handle)?;
        Ok(DiskSpace {
            capacity_bytes: status.blocks() * status.fragment_size(),
            free_bytes: status.blocks_available() * status.fragment_size(),
        })
    }
}

/// A write-back only paces the writes, so a kernel that lacks the call loses nothing.
fn ignore_unsupported(result: nix::Result<()>) -> io::Result<()> {
    match result {
        Err(Errno::ENOSYS | Errno::EOPNOTSUPP) => Ok(()),
        result => Ok(result?),
    }
}

impl OpenFile for LocalFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> bool {
        // The call takes an offset of -1 for the file's position.
        let Ok(offset) = offset.try_into() else { return false };
        let vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.file);
        let flags = if self.is_in_memory { 0 } else { libc::RWF_NOWAIT };
        // SAFETY: `vector` describes `buffer`, and `self` keeps `descriptor` open.
        let byte_count = unsafe { libc::preadv2(descriptor, &vector, 1, offset, flags) };
        usize::try_from(byte_count) == Ok(buffer.len())
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(data, offset)
    }

    fn write_back(&self, end: u64) -> io::Result<()> {
        let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE;
        let descriptor = std::os::fd::AsRawFd::as_raw_fd(&self.file);
        // SAFETY: the call takes no pointer, and `self` keeps `descriptor` open.
        let status = unsafe { libc::sync_file_range(descriptor, 0, end as i64, flags) };
        ignore_unsupported(Errno::result(status).map(drop))
    }

    fn evict_from_page_cache(&self, range: Range<u64>) -> io::Result<()> {
        let advice = nix::fcntl::PosixFadviseAdvice::POSIX_FADV_DONTNEED;
        let (offset, length) = (range.start as i64, (range.end - range.start) as i64);
        Ok(nix::fcntl::posix_fadvise(&self.file, offset, length, advice)?)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.file.set_len(size)
    }

    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        // The kernel would rewrite a partial block, and a power failure could tear its other bytes.
        let block_bytes = self.file.metadata()?.blksize().max(4096);
        let start = range.start.next_multiple_of(block_bytes);
        let end = range.end - range.end % block_bytes;
        if start < end {
            let flags = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
            nix::fcntl::fallocate(&self.file, flags, start as i64, (end - start) as i64)?;
        }
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}

#[test]
fn punch_only_whole_blocks_within_the_range() {
    let file = LocalFile { file: tempfile::tempfile().unwrap(), is_in_memory: false };
    let block_bytes = file.file.metadata().unwrap().blksize().max(4096);
    let mut expected = vec![7; 4 * block_bytes as usize];
    file.write_at(&expected, 0).unwrap();
    file.punch_hole(1..block_bytes + 1).unwrap();
    match file.punch_hole(1..4 * block_bytes - 1) {
        Ok(()) => expected[block_bytes as usize..3 * block_bytes as usize].fill(0),
        Err(error) => assert_eq!(error.kind(), io::ErrorKind::Unsupported),
    }
    let mut actual = vec![1; expected.len()];
    file.read_at(&mut actual, 0).unwrap();
    assert_eq!(actual, expected);
}

#[test]
fn ignore_only_an_unsupported_write_back() {
    assert!(ignore_unsupported(Err(Errno::ENOSYS)).is_ok());
    assert!(ignore_unsupported(Err(Errno::EIO)).is_err());
}

#[test]
fn read_a_file_in_memory_as_cached() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let file = LocalDirectory::open(directory.path()).unwrap().create_file("file").unwrap();
    file.write_at(b"contents", 0).unwrap();
    let mut buffer = [0; 5];
    assert!(file.read_cached_at(&mut buffer, 3));
    assert_eq!(&buffer, b"tents");
}
