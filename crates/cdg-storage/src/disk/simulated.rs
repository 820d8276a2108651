//! An in-memory disk with seeded faults.
//!
//! Each file has the content that reads see, the content that is durable, and the unsynced changes
//! between the two. The directory has the same three parts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{io, mem};

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::{Disk, DiskFile, DiskSpace};

/// The unit in which a write is torn. It is smaller than a real sector, so small writes tear too.
const SECTOR_BYTES: usize = 16;

/// A clone is another handle to the same disk.
#[derive(Clone, Default)]
pub struct SimulatedDisk(Arc<Mutex<DiskState>>);

type Directory = BTreeMap<String, Inode>;
type Inode = Arc<Mutex<FileState>>;

#[derive(Default)]
struct DiskState {
    visible: Directory,
    durable: Directory,
    unsynced: Vec<DirectoryChange>,
    is_full: bool,
    capacity_bytes: Option<u64>,
    fails_next_sync: bool,
    remaining_operation_count: Option<u64>,
}

/// Applied atomically. A rename has both parts.
struct DirectoryChange {
    removed: Option<String>,
    added: Option<(String, Inode)>,
}

#[derive(Default)]
struct FileState {
    visible: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<FileChange>,
}

enum FileChange {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

struct SimulatedFile {
    disk: SimulatedDisk,
    inode: Inode,
}

impl SimulatedDisk {
    /// Simulates a power loss: `seed` decides whether each unsynced change is kept, torn or dropped.
    pub fn crash(&self, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let keep_probability = [0.0, 0.5, 0.9][random.random_range(0..3)];
        let state = &mut *self.0.lock();
        state.remaining_operation_count = None;
        for change in state.unsynced.drain(..) {
            if random.random_bool(keep_probability) {
                change.apply_to(&mut state.durable);
            }
        }
        state.visible.clone_from(&state.durable);
        for inode in state.visible.values() {
            inode.lock().crash(&mut random, keep_probability);
        }
    }

    /// Returns an independent disk on which the currently visible files are durable.
    pub fn create_copy(&self) -> Self {
        let mut copy = DiskState::default();
        for (name, inode) in &self.0.lock().visible {
            let content = &inode.lock().visible;
            let file = FileState {
                visible: content.clone(),
                durable: content.clone(),
                unsynced: Vec::new(),
            };
            copy.visible.insert(name.clone(), Arc::new(file.into()));
        }
        copy.durable.clone_from(&copy.visible);
        Self(Arc::new(copy.into()))
    }

    /// Flips one bit of one non-empty file, and returns the name of that file.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let mut random = StdRng::seed_from_u64(seed);
        let state = self.0.lock();
        let files = state.visible.iter();
        let (name, inode) = files
            .filter(|(_, inode)| !inode.lock().visible.is_empty())
            .choose(&mut random)?;
        let mut file = inode.lock();
        let offset = random.random_range(0..file.visible.len());
        let mask = 1 << random.random_range(0..8);
        file.visible[offset] ^= mask;
        if let Some(byte) = file.durable.get_mut(offset) {
            *byte ^= mask;
        }
        Some(name.clone())
    }

    /// Fails the next sync. As on Linux, the affected writes stay visible but never become durable.
    pub fn fail_next_sync(&self) {
        self.0.lock().fails_next_sync = true;
    }

    /// While `is_full` is set, creating or extending a file fails.
    pub fn set_full(&self, is_full: bool) {
        self.0.lock().is_full = is_full;
    }

    /// Limits the total size of the files. There is no limit by default.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = Some(capacity_bytes);
    }

    /// Lets `operation_count` more writes or syncs succeed, then fails all until [`Self::crash`].
    pub fn fail_after(&self, operation_count: u64) {
        self.0.lock().remaining_operation_count = Some(operation_count);
    }

    /// Returns whether any file contains the non-empty `pattern`, without decompression.
    pub fn contains_bytes(&self, pattern: &[u8]) -> bool {
        self.0.lock().visible.values().any(|inode| {
            let content = &inode.lock().visible;
            content.windows(pattern.len()).any(|bytes| bytes == pattern)
        })
    }

    fn begin_operation(&self) -> io::Result<MutexGuard<'_, DiskState>> {
        let mut state = self.0.lock();
        match &mut state.remaining_operation_count {
            Some(0) => return Err(io::Error::other("simulated power loss")),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(state)
    }

    fn create_handle(&self, inode: Inode) -> Box<dyn DiskFile> {
        let disk = self.clone();
        Box::new(SimulatedFile { disk, inode })
    }
}

impl DiskState {
    fn get_space(&self) -> DiskSpace {
        self.capacity_bytes
            .map_or(DiskSpace::UNLIMITED, |total_bytes| {
                let sizes = self
                    .visible
                    .values()
                    .map(|inode| inode.lock().visible.len() as u64);
                DiskSpace {
                    total_bytes,
                    available_bytes: total_bytes.saturating_sub(sizes.sum()),
                }
            })
    }

    fn find_inode(&self, name: &str) -> io::Result<Inode> {
        let inode = self.visible.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(inode.clone())
    }

    fn change_directory(&mut self, removed: Option<&str>, added: Option<(&str, Inode)>) {
        let change = DirectoryChange {
            removed: removed.map(str::to_owned),
            added: added.map(|(name, inode)| (name.to_owned(), inode)),
        };
        change.apply_to(&mut self.visible);
        self.unsynced.push(change);
    }

    fn check_sync_fault(&mut self) -> io::Result<()> {
        if mem::take(&mut self.fails_next_sync) {
            return Err(io::Error::other("simulated sync failure"));
        }
        Ok(())
    }
}

impl DirectoryChange {
    fn apply_to(&self, directory: &mut Directory) {
        if let Some(name) = &self.removed {
            directory.remove(name);
        }
        directory.extend(self.added.clone());
    }
}

impl FileState {
    fn record_change(&mut self, change: FileChange) {
        change.apply_to(&mut self.visible);
        self.unsynced.push(change);
    }

    fn crash(&mut self, random: &mut StdRng, keep_probability: f64) {
        for change in self.unsynced.drain(..) {
            match change {
                FileChange::Write { offset, bytes } if random.random_bool(0.5) => {
                    for (index, sector) in bytes.chunks(SECTOR_BYTES).enumerate() {
                        if random.random_bool(keep_probability) {
                            write_range(&mut self.durable, offset + index * SECTOR_BYTES, sector);
                        }
                    }
                }
                change if random.random_bool(keep_probability) => {
                    change.apply_to(&mut self.durable);
                }
                _ => {}
            }
        }
        self.visible.clone_from(&self.durable);
    }
}

impl FileChange {
    fn apply_to(&self, content: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write_range(content, *offset, bytes),
            Self::SetLength(length) => content.resize(*length, 0),
        }
    }
}

fn write_range(content: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    let end = offset + bytes.len();
    content.resize(content.len().max(end), 0);
    content[offset..end].copy_from_slice(bytes);
}

impl Disk for SimulatedDisk {
    fn pause_job(&self, _: std::time::Duration) {}

    fn get_space(&self) -> io::Result<DiskSpace> {
        Ok(self.0.lock().get_space())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().visible.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        let mut state = self.begin_operation()?;
        if state.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let inode = Inode::default();
        state.change_directory(None, Some((name, inode.clone())));
        Ok(self.create_handle(inode))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn DiskFile>> {
        Ok(self.create_handle(self.0.lock().find_inode(name)?))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        let inode = state.find_inode(from)?;
        state.change_directory(Some(from), Some((to, inode)));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = self.begin_operation()?;
        state.find_inode(name)?;
        state.change_directory(Some(name), None);
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        let state = &mut *self.begin_operation()?;
        state.check_sync_fault()?;
        for change in state.unsynced.drain(..) {
            change.apply_to(&mut state.durable);
        }
        Ok(())
    }
}

impl DiskFile for SimulatedFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.inode.lock().visible.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = self.inode.lock();
        let suffix = file.visible.get(offset as usize..);
        let bytes = suffix.and_then(|suffix| suffix.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let state = self.disk.begin_operation()?;
        let available_bytes = if state.is_full {
            0
        } else {
            state.get_space().available_bytes as usize
        };
        let mut file = self.inode.lock();
        let offset = offset as usize;
        let max_length = file.visible.len().saturating_add(available_bytes);
        let written_bytes = bytes.len().min(max_length.saturating_sub(offset));
        if written_bytes > 0 {
            let bytes = bytes[..written_bytes].to_vec();
            file.record_change(FileChange::Write { offset, bytes });
        }
        if written_bytes < bytes.len() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        let _state = self.disk.begin_operation()?;
        let change = FileChange::SetLength(length as usize);
        self.inode.lock().record_change(change);
        Ok(())
    }

    fn sync_data(&self) -> io::Result<()> {
        let mut state = self.disk.begin_operation()?;
        let mut file = self.inode.lock();
        let changes = mem::take(&mut file.unsynced);
        state.check_sync_fault()?;
        for change in changes {
            change.apply_to(&mut file.durable);
        }
        Ok(())
    }
}
