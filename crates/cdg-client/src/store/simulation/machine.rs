//! A machine whose processes are threads. One runs at a time, and each file operation is a step at
//! which the seeded scheduler may switch processes or inject a fault.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rand::prelude::*;

use super::file_system::{FileSystem, Inode};
use crate::store::data_files::DATA_DIRECTORY;
use crate::store::disk::{Disk, DiskFile, LinkState, OpenMode};

/// More steps than this mean that a process waits for a paused one.
const MAX_STEP_COUNT: usize = 50_000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    Kill,
    PowerLoss,
    /// The process stops until all others have ended.
    Pause,
    /// The next two fsyncs fail.
    FailedSync,
    /// The next fsync fails, and its process is killed.
    FailedSyncAndKill,
    /// The next write is short.
    FullDisk,
}

/// Makes the disk behave as if the store omitted one of its precautions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PlantedBug {
    NoDirectorySync,
    NoDataFileSync,
    RetriedSync,
    UncheckedAppendOffset,
    ReplacingLink,
    NoFileLock,
}

#[derive(Clone, Copy, PartialEq)]
enum Status {
    Running,
    Paused,
    Ended,
}

pub struct MachineState {
    pub file_system: FileSystem,
    pub random: StdRng,
    pub step_count: usize,
    /// By step.
    faults: BTreeMap<usize, Fault>,
    statuses: Vec<Status>,
    /// How often each process was killed.
    kill_counts: Vec<u32>,
    current_process: usize,
    sync_faults: Vec<Fault>,
    is_disk_full: bool,
}

pub struct Machine {
    pub state: Mutex<MachineState>,
    switched: Condvar,
    bug: Option<PlantedBug>,
}

impl MachineState {
    fn kill_process(&mut self, process: usize) {
        self.kill_counts[process] += 1;
        for inode in &mut self.file_system.inodes {
            inode.lock_holder.take_if(|(holder, _)| *holder == process);
            inode
                .shared_lock_holders
                .retain(|(holder, _)| *holder != process);
        }
    }

    fn lose_power(&mut self) {
        (0..self.statuses.len()).for_each(|process| self.kill_process(process));
        self.file_system.lose_power(&mut self.random);
    }

    /// Restarts the machine without any further fault, for a check by process 0.
    pub fn restart_for_check(&mut self) {
        self.lose_power();
        (self.faults, self.sync_faults, self.is_disk_full) = Default::default();
        (self.current_process, self.statuses[0]) = (0, Status::Running);
    }

    fn choose_process(&mut self) {
        for status in [Status::Paused, Status::Running] {
            let processes =
                (0..self.statuses.len()).filter(|&index| self.statuses[index] == status);
            self.current_process =
                (processes.choose(&mut self.random)).unwrap_or(self.current_process);
        }
    }
}

impl Machine {
    pub fn new(
        seed: u64,
        process_count: usize,
        faults: &[(usize, Fault)],
        bug: Option<PlantedBug>,
    ) -> Arc<Self> {
        let state = MachineState {
            file_system: FileSystem::default(),
            random: StdRng::seed_from_u64(seed),
            step_count: 0,
            faults: faults.iter().copied().collect(),
            statuses: vec![Status::Running; process_count],
            kill_counts: vec![0; process_count],
            current_process: 0,
            sync_faults: Vec::new(),
            is_disk_full: false,
        };
        Arc::new(Self {
            state: Mutex::new(state),
            switched: Condvar::new(),
            bug,
        })
    }

    fn wait_until_scheduled(&self, process: usize) -> MutexGuard<'_, MachineState> {
        let mut state = self.state.lock();
        (self.switched).wait_while(&mut state, |state| state.current_process != process);
        state
    }

    /// Starts `process`, again if it was killed.
    pub fn start_process(self: &Arc<Self>, process: usize) -> Process {
        Process {
            kill_count: self.wait_until_scheduled(process).kill_counts[process],
            machine: self.clone(),
            index: process,
        }
    }

    pub fn end_process(&self, process: usize) {
        let mut state = self.wait_until_scheduled(process);
        state.statuses[process] = Status::Ended;
        state.choose_process();
        self.switched.notify_all();
    }
}

/// One process's view of the disk. After a kill, every operation fails and has no effect.
#[derive(Clone)]
pub struct Process {
    machine: Arc<Machine>,
    index: usize,
    kill_count: u32,
}

impl Process {
    fn has_bug(&self, bug: PlantedBug) -> bool {
        self.machine.bug == Some(bug)
    }

    fn take_step(&self) -> io::Result<MutexGuard<'_, MachineState>> {
        let mut state = self.machine.state.lock();
        state.step_count += 1;
        let step = state.step_count;
        assert!(step < MAX_STEP_COUNT, "a process makes no progress");
        let fault = state.faults.remove(&step);
        match fault {
            Some(Fault::Kill) => state.kill_process(self.index),
            Some(Fault::PowerLoss) => state.lose_power(),
            Some(Fault::Pause) => state.statuses[self.index] = Status::Paused,
            Some(fault @ Fault::FailedSync) => state.sync_faults.extend([fault; 2]),
            Some(fault @ Fault::FailedSyncAndKill) => state.sync_faults.push(fault),
            Some(Fault::FullDisk) => state.is_disk_full = true,
            None => {}
        }
        if fault.is_some() || state.random.random_ratio(1, 8) {
            state.choose_process();
            self.machine.switched.notify_all();
            drop(state);
            state = self.machine.wait_until_scheduled(self.index);
        }
        match state.kill_counts[self.index] == self.kill_count {
            true => Ok(state),
            false => Err(io::Error::other("the process was killed")),
        }
    }
}

impl Disk for Process {
    fn open(&self, path: &Path, mode: OpenMode) -> io::Result<Arc<dyn DiskFile>> {
        let state = &mut *self.take_step()?;
        let FileSystem { inodes, names, .. } = &mut state.file_system;
        let inode = match (names.get(path), mode) {
            (Some(_), OpenMode::CreateNew) => return Err(ErrorKind::AlreadyExists.into()),
            (Some(&inode), _) => inode,
            (None, OpenMode::CreateNew | OpenMode::WriteOrCreate) => {
                names.insert(path.to_owned(), inodes.len());
                inodes.push(Inode::default());
                inodes.len() - 1
            }
            (None, _) => return Err(ErrorKind::NotFound.into()),
        };
        Ok(Arc::new(Descriptor {
            process: self.clone(),
            id: state.step_count as u64,
            inode,
            is_data_file: (path.parent()).is_some_and(|parent| parent.ends_with(DATA_DIRECTORY)),
            reported_error_count: inodes[inode].reported_error_count.into(),
            known_length: 0.into(),
        }))
    }

    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>> {
        let state = self.take_step()?;
        let paths =
            (state.file_system.names.keys()).filter(|path| path.parent() == Some(directory));
        Ok(Vec::from_iter(paths.map(|path| {
            path.file_name().unwrap().to_str().unwrap().into()
        })))
    }

    fn link(&self, source: &Path, target: &Path) -> io::Result<()> {
        let names = &mut self.take_step()?.file_system.names;
        if names.contains_key(target) && !self.has_bug(PlantedBug::ReplacingLink) {
            return Err(ErrorKind::AlreadyExists.into());
        }
        names.insert(
            target.to_owned(),
            *names.get(source).ok_or(ErrorKind::NotFound)?,
        );
        Ok(())
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        let names = &mut self.take_step()?.file_system.names;
        let inode = names.remove(source).ok_or(ErrorKind::NotFound)?;
        names.insert(target.to_owned(), inode);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.take_step()?.file_system.names.remove(path);
        Ok(())
    }

    fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        let is_synced = !self.has_bug(PlantedBug::NoDirectorySync);
        (self.take_step()?.file_system)
            .sync_names(|path| is_synced && path.parent() == Some(directory));
        Ok(())
    }

    fn sleep(&self, _: Duration) {
        drop(self.take_step());
    }

    fn generate_id(&self) -> u64 {
        self.machine.state.lock().random.random()
    }
}

struct Descriptor {
    process: Process,
    id: u64,
    inode: usize,
    is_data_file: bool,
    reported_error_count: AtomicU32,
    /// The length that the process believes the file to have.
    known_length: AtomicU64,
}

impl Descriptor {
    /// Writes at `offset`, or else at the end, and returns the offset after `bytes`.
    fn write_bytes(&self, bytes: &[u8], offset: Option<usize>) -> io::Result<u64> {
        let state = &mut *self.process.take_step()?;
        let inode = &mut state.file_system.inodes[self.inode];
        let offset = offset.unwrap_or(inode.cached.len());
        if !bytes.is_empty() && std::mem::take(&mut state.is_disk_full) {
            inode.write_at(&bytes[..state.random.random_range(0..bytes.len())], offset);
            return Err(ErrorKind::StorageFull.into());
        }
        inode.write_at(bytes, offset);
        Ok((offset + bytes.len()) as u64)
    }
}

impl DiskFile for Descriptor {
    fn get_length(&self) -> io::Result<u64> {
        let state = self.process.take_step()?;
        let length = state.file_system.inodes[self.inode].cached.len() as u64;
        self.known_length.store(length, Relaxed);
        Ok(length)
    }

    fn get_link_state(&self, path: &Path) -> io::Result<LinkState> {
        let names = &self.process.take_step()?.file_system.names;
        Ok(
            match names.values().filter(|&&inode| inode == self.inode).count() {
                _ if names.get(path) != Some(&self.inode) => LinkState::Unlinked,
                1 => LinkState::Exclusive,
                _ => LinkState::Shared,
            },
        )
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let state = self.process.take_step()?;
        let range = offset as usize..offset as usize + buffer.len();
        let bytes = state.file_system.inodes[self.inode].cached.get(range);
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_bytes(bytes, Some(offset as usize)).map(drop)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        let (end, length) = (self.write_bytes(bytes, None)?, bytes.len() as u64);
        let expected_end = self.known_length.fetch_add(length, Relaxed) + length;
        match self.process.has_bug(PlantedBug::UncheckedAppendOffset) {
            true => Ok(expected_end),
            false => Ok(end),
        }
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.process.take_step()?;
        let inode = &mut state.file_system.inodes[self.inode];
        let fault = state.sync_faults.pop();
        if fault.is_some() {
            inode.fail_write_back(&mut state.random);
        } else if !(self.is_data_file && self.process.has_bug(PlantedBug::NoDataFileSync)) {
            inode.write_back(|| true);
        }
        inode.reported_error_count = inode.error_count;
        let has_error =
            self.reported_error_count.swap(inode.error_count, Relaxed) < inode.error_count;
        if fault == Some(Fault::FailedSyncAndKill) {
            state.kill_process(self.process.index);
        }
        match has_error && !self.process.has_bug(PlantedBug::RetriedSync) {
            true => Err(io::Error::other("write error")),
            false => Ok(()),
        }
    }

    fn try_lock(&self) -> io::Result<bool> {
        let holder = (self.process.index, self.id);
        let inode = &mut self.process.take_step()?.file_system.inodes[self.inode];
        Ok(inode.shared_lock_holders.is_empty()
            && *inode.lock_holder.get_or_insert(holder) == holder)
    }

    fn try_lock_shared(&self) -> io::Result<bool> {
        let inode = &mut self.process.take_step()?.file_system.inodes[self.inode];
        let is_free = inode.lock_holder.is_none() || self.process.has_bug(PlantedBug::NoFileLock);
        inode
            .shared_lock_holders
            .extend(is_free.then_some((self.process.index, self.id)));
        Ok(is_free)
    }
}

impl Drop for Descriptor {
    fn drop(&mut self) {
        let inode = &mut self.process.machine.state.lock().file_system.inodes[self.inode];
        inode.lock_holder.take_if(|(_, id)| *id == self.id);
        inode.shared_lock_holders.retain(|(_, id)| *id != self.id);
    }
}
