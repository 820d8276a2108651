//! One generation of the log, and the state that its commits give.
//!
//! The first commit of a file, its *base*, builds the state at which the previous generation ended,
//! and has that commit's number. The file with the highest generation is the only valid one.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::{Buf, Bytes};

use super::disk::{Disk, DiskFile, LinkState, OpenMode, ignore_not_found, is_read_only_error};
use super::error::{APPEND_OPERATION, IoContext, Result, StoreError};
use super::record::{CommitId, FILE_HEADER_BYTES, RECORD_HEADER_BYTES, Record, Salt};
use super::state::{Edit, State, decode_edits, encode_edits};

/// A multiple of every file system's block size and of every page size in common use.
const PAGE_BYTES: u64 = if cfg!(target_arch = "x86_64") {
    4 << 10
} else {
    16 << 10
};

pub(super) struct LogFile {
    pub generation: u64,
    pub path: PathBuf,
    pub file: Arc<dyn DiskFile>,
    pub is_read_only: bool,
    pub state: State,
    /// A write error may have lost the commits up to this number without a report to `file`.
    pub unverified_number: u64,
    /// The number of the last commit that stored deltas or transcripts.
    pub last_chunk_number: u64,
    /// The number of the last commit that stored unacknowledged deltas.
    pub last_save_number: u64,
    /// The number of records in a row that landed after another handle's.
    pub collision_count: u32,
    salt: Salt,
    base_number: u64,
    base_end_offset: u64,
    /// The commits from the base on, with their encodings.
    commits: Vec<(CommitId, Bytes)>,
    last_commit_end_offset: u64,
    /// The end of the last valid record.
    scan_offset: u64,
    /// The offset of that record, and its header, which has the checksum of its commits.
    last_record: Option<(u64, [u8; RECORD_HEADER_BYTES])>,
    length: u64,
}

pub(super) fn get_log_path(directory: &Path, generation: u64) -> PathBuf {
    directory.join(format!("{generation:010}.log"))
}

pub(super) fn find_last_generation(disk: &dyn Disk, directory: &Path) -> Result<Option<u64>> {
    let names = disk.list_names(directory).add_context("list", directory)?;
    let generations = names
        .iter()
        .filter_map(|name| name.strip_suffix(".log")?.parse().ok());
    Ok(generations.max())
}

/// Creates the log file of `generation` with the commit `base`, unless another process has done so.
pub(super) fn create_log_file(
    disk: &dyn Disk,
    directory: &Path,
    generation: u64,
    (base_number, base): (u64, &[Edit]),
) -> Result<()> {
    let salt = Salt(disk.generate_id());
    let mut bytes = salt.encode_file_header();
    let previous = CommitId {
        number: base_number - 1,
        chain_hash: 0,
    };
    salt.write_record(&mut bytes, 0, previous, &[encode_edits(base)]);
    let path = get_log_path(directory, generation);
    let temporary_path = path.with_extension(format!("log.{:016x}", salt.0));
    let is_created = || find_last_generation(disk, directory).map(|last| last >= Some(generation));
    let result = (disk.open(&temporary_path, OpenMode::CreateNew))
        .and_then(|file| match is_created() {
            // An erasure may have ended before this file existed, and `base` may hold its targets.
            Ok(true) => Err(io::ErrorKind::AlreadyExists.into()),
            Ok(false) => file.write_at(&bytes, 0).and_then(|()| file.sync()),
            Err(error) => Err(io::Error::other(error)),
        })
        .and_then(|()| disk.link(&temporary_path, &path));
    let removal = disk.remove(&temporary_path);
    if result.is_err() && is_created()? {
        return Ok(());
    }
    result.and(removal).add_context("create", &path)
}

/// Removes the log files before the durable `generation`, and the temporary files up to it.
pub(super) fn remove_old_log_files(
    disk: &dyn Disk,
    directory: &Path,
    generation: u64,
) -> Result<()> {
    for name in disk.list_names(directory).add_context("list", directory)? {
        if let Some((number, suffix)) = name.split_once(".log")
            && let Ok(number) = number.parse::<u64>()
            && (number < generation || number == generation && !suffix.is_empty())
        {
            let path = directory.join(name);
            disk.remove(&path).add_context("remove", &path)?;
        }
    }
    Ok(())
}

impl LogFile {
    pub fn open_last(disk: &dyn Disk, directory: &Path) -> Result<Self> {
        loop {
            let generation = find_last_generation(disk, directory)?
                .ok_or_else(|| StoreError::NotFound(directory.to_owned()))?;
            let path = get_log_path(directory, generation);
            let (file, is_read_only) = match disk.open(&path, OpenMode::Append) {
                Err(error) if is_read_only_error(&error) => {
                    (disk.open(&path, OpenMode::Read), true)
                }
                file => (file, false),
            };
            // A paused process can create a generation again after it was removed, and so after a
            // later one was created.
            if find_last_generation(disk, directory)? == Some(generation) {
                let file = ignore_not_found(file).add_context("open", &path)?;
                let file = file.ok_or_else(|| StoreError::new_corrupt("log", "broken link"))?;
                return Self::read_file(generation, path, file, is_read_only);
            }
        }
    }

    fn read_file(
        generation: u64,
        path: PathBuf,
        file: Arc<dyn DiskFile>,
        is_read_only: bool,
    ) -> Result<Self> {
        let mut header = [0; FILE_HEADER_BYTES];
        file.read_at(&mut header, 0).add_context("read", &path)?;
        let mut log = Self {
            generation,
            path,
            file,
            is_read_only,
            state: State::default(),
            unverified_number: 0,
            last_chunk_number: 0,
            last_save_number: 0,
            collision_count: 0,
            salt: Salt::decode_file_header(header)?,
            base_number: 0,
            base_end_offset: 0,
            commits: Vec::new(),
            last_commit_end_offset: 0,
            scan_offset: FILE_HEADER_BYTES as u64,
            last_record: None,
            length: 0,
        };
        log.read_new_records()?;
        if log.state.identity.is_none() {
            return Err(StoreError::new_corrupt("log", "damaged first record"));
        }
        if log.length > log.base_end_offset {
            // The next commit may share a page with the bytes after the last one.
            let has_suffix = log.length > log.last_commit_end_offset;
            log.unverified_number = log.get_last_number() + u64::from(has_suffix);
        }
        Ok(log)
    }

    pub fn get_last_number(&self) -> u64 {
        self.base_number + self.commits.len() as u64 - 1
    }

    pub fn get_link_state(&self) -> Result<LinkState> {
        (self.file.get_link_state(&self.path)).add_context("stat", &self.path)
    }

    /// Returns how often the commits after the base have filled `min_interval_bytes`. A large base
    /// extends the interval, which keeps the total cost of writing bases linear.
    pub fn count_seal_intervals(&self, min_interval_bytes: u64) -> u64 {
        let interval_bytes = min_interval_bytes.max(self.base_end_offset / 2);
        (self.last_commit_end_offset - self.base_end_offset) / interval_bytes
    }

    /// Applies the commits that other handles have appended.
    pub fn read_new_records(&mut self) -> Result<()> {
        let length = self.file.get_length().add_context("stat", &self.path)?;
        if length == self.length {
            return Ok(());
        }
        let byte_count = (length.checked_sub(self.scan_offset)).ok_or(StoreError::Poisoned)?;
        self.verify_commits()?;
        let mut bytes = vec![0; byte_count as usize];
        (self.file.read_at(&mut bytes, self.scan_offset)).add_context("read", &self.path)?;
        let mut bytes = Bytes::from(bytes);
        while let Some(record) = self.salt.find_record(&bytes, self.scan_offset) {
            self.read_record(&record)?;
            let record_bytes = &bytes[(record.start_offset - self.scan_offset) as usize..];
            self.set_last_record(record.start_offset, record_bytes);
            bytes.advance((record.end_offset - self.scan_offset) as usize);
            self.scan_offset = record.end_offset;
        }
        self.length = length;
        Ok(())
    }

    fn set_last_record(&mut self, offset: u64, record_bytes: &[u8]) {
        self.last_record = record_bytes.first_chunk().map(|&header| (offset, header));
    }

    /// Fails if the file has other commits than this handle has read, as after a restore that keeps
    /// its inode. Commits that are only absent pass, because a copy returns those that a write error lost.
    pub fn verify_commits(&self) -> Result<()> {
        let Some((offset, expected_header)) = self.last_record else {
            return Ok(());
        };
        let mut header = [0; RECORD_HEADER_BYTES];
        (self.file.read_at(&mut header, offset)).add_context("read", &self.path)?;
        if header == expected_header {
            return Ok(());
        }
        let stored = Self::read_file(self.generation, self.path.clone(), self.file.clone(), true)?;
        let mut pairs = stored.commits.iter().zip(&self.commits);
        match stored.salt.0 == self.salt.0 && pairs.all(|(stored, known)| stored.0 == known.0) {
            true => Ok(()),
            false => Err(StoreError::Poisoned),
        }
    }

    fn find_commit_id(&self, number: u64) -> Option<CommitId> {
        Some(
            self.commits
                .get(number.checked_sub(self.base_number)? as usize)?
                .0,
        )
    }

    /// A record whose previous commit was lost is ignored. Its commits return if a copy of both follows.
    fn read_record(&mut self, record: &Record) -> Result<()> {
        let mut id = record.previous;
        if record.start_offset == FILE_HEADER_BYTES as u64 {
            (self.base_number, self.base_end_offset) = (id.number + 1, record.end_offset);
        } else if self.find_commit_id(id.number) != Some(id) {
            return Ok(());
        }
        for commit in &record.commits {
            id = id.compute_next(commit);
            match self.find_commit_id(id.number) {
                None => self.apply_commit(
                    (id, commit.clone()),
                    decode_edits(commit)?,
                    record.end_offset,
                )?,
                Some(known_id) if known_id == id => {}
                Some(_) => return Err(StoreError::Poisoned),
            }
        }
        Ok(())
    }

    fn apply_commit(
        &mut self,
        commit: (CommitId, Bytes),
        edits: Vec<Edit>,
        end_offset: u64,
    ) -> Result<()> {
        self.last_commit_end_offset = end_offset;
        let mut new_entries = Vec::new();
        for edit in edits {
            if let Edit::AddChunk(entry) = &edit {
                new_entries.push(entry.clone());
            }
            if matches!(edit, Edit::AddChunk(_) | Edit::ReplaceChunks(_)) {
                self.last_chunk_number = commit.0.number;
            }
            self.state.apply_edit(edit)?;
        }
        let mut new_ranges = new_entries.iter().flat_map(|entry| &entry.ranges);
        if !new_ranges.all(|range| self.state.actors.is_acknowledged(range)) {
            self.last_save_number = commit.0.number;
        }
        self.commits.push(commit);
        Ok(())
    }

    /// Appends and applies a commit. Returns false if another handle has appended since the last read.
    ///
    /// The record includes any copies that its flush needs, so a full disk refuses the commit and
    /// not that flush. Without `edits`, only those copies are appended.
    pub fn try_append_commit(
        &mut self,
        edits: Vec<Edit>,
        read_durable_number: impl FnOnce() -> u64,
    ) -> Result<bool> {
        if self.unverified_number > 0 {
            let durable_number = read_durable_number().min(self.get_last_number());
            if self.unverified_number > durable_number {
                return match edits.is_empty() {
                    true => self.try_append_copies(durable_number),
                    false => self.try_append_on_new_page(durable_number, Some(edits)),
                };
            }
            self.unverified_number = 0;
        }
        Ok(edits.is_empty() || self.try_append_record(self.get_last_number(), 0, Some(edits))?)
    }

    /// Copies the commits after `durable_number` to new pages. After a failed write the kernel marks
    /// the old pages as clean, so no later fsync would write them. Returns false as
    /// [`Self::try_append_commit`] does.
    pub fn try_append_copies(&mut self, durable_number: u64) -> Result<bool> {
        if durable_number.max(self.base_number) == self.get_last_number() {
            return Ok(true);
        }
        // With a commit at its end, the watermark can vouch for the record.
        let edits = (!self.state.is_fenced).then(|| vec![Edit::Barrier]);
        self.try_append_on_new_page(durable_number, edits)
    }

    fn try_append_on_new_page(
        &mut self,
        durable_number: u64,
        edits: Option<Vec<Edit>>,
    ) -> Result<bool> {
        let previous_number = durable_number.max(self.base_number);
        let padding_bytes = self.length.next_multiple_of(PAGE_BYTES) - self.length;
        let is_appended = self.try_append_record(previous_number, padding_bytes, edits)?;
        if is_appended {
            self.unverified_number = 0;
        }
        Ok(is_appended)
    }

    /// Appends a record of the commits after `previous_number`, and of a new one with `edits`.
    fn try_append_record(
        &mut self,
        previous_number: u64,
        padding_bytes: u64,
        edits: Option<Vec<Edit>>,
    ) -> Result<bool> {
        let known = &self.commits[(previous_number - self.base_number) as usize..];
        let (previous, last) = (known[0].0, known[known.len() - 1].0);
        let mut commits = Vec::from_iter(known[1..].iter().map(|(_, commit)| commit.clone()));
        commits.extend(edits.as_deref().map(encode_edits));
        let mut bytes = vec![0; padding_bytes as usize];
        (self.salt).write_record(&mut bytes, self.length, previous, &commits);
        // A record that loses also makes every writer lose that has read the length before it.
        if self.file.get_length().add_context("stat", &self.path)? != self.length {
            return Ok(false);
        }
        let end_offset = (self.file.append(&bytes)).add_context(APPEND_OPERATION, &self.path)?;
        if end_offset != self.length + bytes.len() as u64 {
            self.collision_count += 1;
            return Ok(false);
        }
        self.collision_count = 0;
        self.set_last_record(
            self.length + padding_bytes,
            &bytes[padding_bytes as usize..],
        );
        (self.length, self.scan_offset) = (end_offset, end_offset);
        if let Some((edits, commit)) = edits.zip(commits.pop()) {
            self.apply_commit((last.compute_next(&commit), commit), edits, end_offset)?;
        }
        Ok(true)
    }
}
