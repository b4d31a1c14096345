//! A directory in memory that can lose power, fail any operation and run out of space.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, Barrier};

use parking_lot::{Mutex, MutexGuard};
use rand::Rng;

use crate::file_system::{Directory, DiskSpace, OpenFile};

#[derive(Clone, Default)]
struct Inode {
    data: Vec<u8>,
    synced_data: Vec<u8>,
    /// Disjoint.
    holes: Vec<Range<u64>>,
}

impl Inode {
    fn count_allocated_bytes(&self) -> u64 {
        let hole_bytes = self.holes.iter().map(|hole| hole.end - hole.start).sum();
        (self.data.len() as u64).saturating_sub(hole_bytes)
    }
}

/// Atomically binds each name to an inode, or unbinds it.
type NameChange = Vec<(String, Option<usize>)>;

fn apply_change(names: &mut BTreeMap<String, usize>, change: &NameChange) {
    for (name, inode) in change {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
}

#[derive(Clone, Default)]
pub struct DiskState {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    synced_names: BTreeMap<String, usize>,
    unsynced_changes: Vec<NameChange>,
    pub capacity_bytes: u64,
    /// The number of modifications that succeed before all further ones fail.
    pub operations_until_failure: Option<u32>,
    pub read_bytes: u64,
    pub is_unreadable: bool,
    /// Whether the page cache has every byte, or none.
    pub has_page_cache: bool,
    pub is_punch_unsupported: bool,
    /// The next sync of the directory waits here twice, so that a test can act during a flush.
    pub sync_barrier: Option<Arc<Barrier>>,
}

impl DiskState {
    pub fn used_bytes(&self) -> u64 {
        self.names.values().map(|inode| self.inodes[*inode].count_allocated_bytes()).sum()
    }

    pub fn get_contents(&mut self, name: &str) -> &mut Vec<u8> {
        &mut self.inodes[self.names[name]].data
    }

    fn find_inode(&self, name: &str) -> io::Result<usize> {
        self.names.get(name).copied().ok_or(io::ErrorKind::NotFound.into())
    }

    fn change_names(&mut self, change: NameChange) {
        apply_change(&mut self.names, &change);
        self.unsynced_changes.push(change);
    }
}

#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

impl SimulatedDisk {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(DiskState { capacity_bytes: 1 << 40, ..DiskState::default() })))
    }

    pub fn lock(&self) -> MutexGuard<'_, DiskState> {
        self.0.lock()
    }

    /// Returns the disk as a new process finds it, with everything unsynced still in the page cache.
    pub fn restart_process(&self) -> Self {
        let state = DiskState { operations_until_failure: None, ..self.lock().clone() };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns the disk with an arbitrary subset of the unsynced changes, in any order.
    pub fn lose_power(&self, random: &mut impl Rng) -> Self {
        let disk = self.restart_process();
        let state = &mut *disk.0.lock();
        for change in state.unsynced_changes.drain(..).filter(|_| random.random()) {
            apply_change(&mut state.synced_names, &change);
        }
        state.names = state.synced_names.clone();
        for inode in state.inodes.iter_mut().filter(|inode| inode.data != inode.synced_data) {
            inode.data.truncate(random.random_range(0..=inode.data.len()));
            inode.synced_data = inode.data.clone();
        }
        disk.clone()
    }

    fn begin_modification(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.lock();
        match &mut state.operations_until_failure {
            Some(0) => return Err(io::Error::other("injected failure")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(state)
    }
}

impl Directory for SimulatedDisk {
    fn path(&self) -> &Path {
        Path::new("simulated")
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.lock().names.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn OpenFile>> {
        let mut state = self.begin_modification()?;
        let inode = state.find_inode(name).unwrap_or_else(|_| {
            let inode = state.inodes.len();
            state.inodes.push(Inode::default());
            state.change_names(vec![(name.into(), Some(inode))]);
            inode
        });
        state.inodes[inode].data.clear();
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode }))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn OpenFile>> {
        Ok(Arc::new(SimulatedFile { disk: self.clone(), inode: self.lock().find_inode(name)? }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.begin_modification()?;
        let inode = state.find_inode(from)?;
        state.change_names(vec![(from.into(), None), (to.into(), Some(inode))]);
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.begin_modification()?;
        state.find_inode(name)?;
        state.change_names(vec![(name.into(), None)]);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let barrier = self.lock().sync_barrier.take();
        if let Some(barrier) = barrier {
            barrier.wait();
            barrier.wait();
        }
        let mut state = self.begin_modification()?;
        state.synced_names = state.names.clone();
        state.unsynced_changes.clear();
        Ok(())
    }

    fn measure_space(&self) -> io::Result<DiskSpace> {
        let state = self.lock();
        let free_bytes = state.capacity_bytes.saturating_sub(state.used_bytes());
        Ok(DiskSpace { capacity_bytes: state.capacity_bytes, free_bytes })
    }
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: usize,
}

impl OpenFile for SimulatedFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.disk.lock().inodes[self.inode].data.len() as u64)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = self.disk.lock();
        if state.is_unreadable {
            return Err(io::Error::from_raw_os_error(nix::libc::EIO));
        }
        state.read_bytes += buffer.len() as u64;
        let range = offset as usize..offset as usize + buffer.len();
        let data = state.inodes[self.inode].data.get(range);
        buffer.copy_from_slice(data.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_cached_at(&self, buffer: &mut [u8], offset: u64) -> bool {
        let state = self.disk.lock();
        let data =
            state.inodes[self.inode].data.get(offset as usize..offset as usize + buffer.len());
        let data = data.filter(|_| state.has_page_cache && !state.is_unreadable);
        data.map(|data| buffer.copy_from_slice(data)).is_some()
    }

    fn write_at(&self, data: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.disk.begin_modification()?;
        if state.used_bytes() + data.len() as u64 > state.capacity_bytes {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let contents = &mut state.inodes[self.inode].data;
        assert_eq!(offset, contents.len() as u64, "the engine only appends");
        contents.extend_from_slice(data);
        Ok(())
    }

    fn write_back(&self, _end: u64) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.disk.begin_modification()?.inodes[self.inode].data.truncate(size as usize);
        Ok(())
    }

    /// The hole is durable at once, ahead of all unsynced changes, which is the worst case.
    fn punch_hole(&self, range: Range<u64>) -> io::Result<()> {
        let mut state = self.disk.begin_modification()?;
        if state.is_punch_unsupported {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let inode = &mut state.inodes[self.inode];
        for data in [&mut inode.data, &mut inode.synced_data] {
            let end = data.len().min(range.end as usize);
            data[end.min(range.start as usize)..end].fill(0);
        }
        inode.holes.retain(|hole| !range.contains(&hole.start));
        inode.holes.push(range);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let inode = &mut self.disk.begin_modification()?.inodes[self.inode];
        inode.synced_data = inode.data.clone();
        Ok(())
    }
}
