//! One file for each hook event that is not recorded yet.
//!
//! Nothing repeats an event, so it must outlast a killed hook, and a database that is locked or
//! damaged. A hook first writes the file durably, and locks it while it scans. The next writer adds
//! each unlocked file without a row to the spool.
//!
//! A hook that must first create a thread or a directory's state defers its event: it writes the file
//! to `REPOSITORY/deferred-HASH(ROOT)`, from which the directory's current thread takes it.
//!
//! ```text
//! name    = TIME_US "_" NONCE
//! content = JSON(event) "\n" text  checksum
//! ```

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use super::checksum::{compute_checksum, remove_checksum};
use crate::digest::compute_digest;
use crate::disk::handle::Metadata;
use crate::error::{IoContext, Result};
use crate::hooks::event::HookEvent;
use crate::json::{decode_json, encode_json};
use crate::layout::{Layout, acquire_setup_lease, get_repository_directory};
use crate::locks::run_with_timeout;
use crate::state_files::remove_file;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EventId {
    time_us: u64,
    pub nonce: i64,
}

impl EventId {
    pub fn generate() -> Self {
        Self {
            time_us: UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64,
            nonce: rand::random(),
        }
    }

    fn parse(name: &str) -> Option<Self> {
        let (time_us, nonce) = name.split_once('_')?;
        Some(Self {
            time_us: time_us.parse().ok()?,
            nonce: nonce.parse().ok()?,
        })
    }

    fn format_name(self) -> String {
        format!("{}_{}", self.time_us, self.nonce)
    }

    pub fn get_time_ms(self) -> u64 {
        self.time_us / 1000
    }
}

pub struct EventFiles {
    directory: PathBuf,
}

impl EventFiles {
    pub fn new(database_path: &Path) -> Self {
        Self {
            directory: database_path.with_file_name("events"),
        }
    }

    /// Returns the deferred events of the working directory at `root`.
    pub fn locate_deferred(root: &Path) -> Result<Self> {
        let name = format!("deferred-{}", compute_digest(&root.to_string_lossy()));
        Ok(Self {
            directory: get_repository_directory(root)?.join(name),
        })
    }

    /// Moves the deferred events of finished hooks to `layout`, if its directory is on that thread.
    pub fn adopt_deferred(layout: &Layout) -> Result<()> {
        let source = Self::locate_deferred(layout.get_root())?;
        let ids = source.select_unlocked_events(source.list_events()?);
        if ids.is_empty() || Layout::load(layout.get_root())?.as_ref() != Some(layout) {
            return Ok(());
        }
        let target = Self::new(&layout.get_database_path());
        let move_files = || {
            target.create_directory()?;
            for name in ids.iter().map(|id| id.format_name()) {
                match fs::rename(source.directory.join(&name), target.directory.join(&name)) {
                    // Another process has moved it.
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    result => result?,
                }
            }
            File::open(&target.directory)?.sync_all()?;
            File::open(&source.directory)?.sync_all()
        };
        move_files().add_context("move the events in", &source.directory)
    }

    /// As [`Self::adopt_deferred`], but leaves the events for a thread that may be being created.
    pub fn adopt_deferred_after_setup(layout: &Layout) -> Result<()> {
        if Self::locate_deferred(layout.get_root())?
            .list_events()?
            .is_empty()
        {
            return Ok(());
        }
        let directory = layout.get_repository_directory();
        match run_with_timeout(Duration::ZERO, || acquire_setup_lease(directory).map(drop)) {
            Err(error) if error.is_lock_timeout() => Ok(()),
            result => result.and_then(|()| Self::adopt_deferred(layout)),
        }
    }

    fn create_directory(&self) -> std::io::Result<()> {
        if fs::create_dir(&self.directory).is_ok() {
            File::open(self.directory.with_file_name(""))?.sync_all()?;
        }
        Ok(())
    }

    /// Returns the current time by the file system's clock, which may lag the system's.
    pub fn touch_event(&self, id: EventId) -> Result<u64> {
        let path = self.directory.join(id.format_name());
        let touch = || {
            File::open(&path)?.set_modified(SystemTime::now())?;
            Metadata::read(&path)
        };
        Ok(touch().add_context("update", &path)?.get_change_time_ms())
    }

    /// Writes the event durably. No other process spools it until the returned lock is dropped.
    pub fn write_event(&self, id: EventId, event: &HookEvent, text: &str) -> Result<File> {
        let name = id.format_name();
        let path = self.directory.join(&name);
        let parts = [&encode_json(event), &b"\n"[..], text.as_bytes()];
        let write = || -> std::io::Result<File> {
            self.create_directory()?;
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            parts.iter().try_for_each(|part| file.write_all(part))?;
            file.write_all(&compute_checksum(&name, &parts))?;
            file.as_file().lock()?;
            file.as_file().sync_all()?;
            let file = file.persist(&path)?;
            File::open(&self.directory)?.sync_all()?;
            Ok(file)
        };
        write().add_context("write", &path)
    }

    pub fn read_event(&self, id: EventId) -> Result<(HookEvent, String)> {
        let name = id.format_name();
        let path = self.directory.join(&name);
        let content = remove_checksum(&name, fs::read(&path).add_context("read", &path)?)?;
        let content = String::from_utf8_lossy(&content);
        let (event, text) = content.split_once('\n').unwrap_or_default();
        Ok((
            decode_json(event.as_bytes(), path.display())?,
            text.to_owned(),
        ))
    }

    /// Returns those of `ids` whose hooks have ended.
    pub fn select_unlocked_events(&self, mut ids: Vec<EventId>) -> Vec<EventId> {
        ids.retain(
            |id| match File::open(self.directory.join(id.format_name())) {
                Ok(file) => !matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)),
                // Reading the event reports any other error.
                Err(error) => error.kind() != ErrorKind::NotFound,
            },
        );
        ids
    }

    /// Lists the events, oldest first.
    pub fn list_events(&self) -> Result<Vec<EventId>> {
        let entries = match fs::read_dir(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            result => result.add_context("list", &self.directory)?,
        };
        let mut ids = Vec::new();
        for entry in entries {
            let name = entry.add_context("list", &self.directory)?.file_name();
            ids.extend(name.to_str().and_then(EventId::parse));
        }
        ids.sort_unstable();
        Ok(ids)
    }

    pub fn remove_events(&self, should_remove: impl Fn(&EventId) -> bool) -> Result<()> {
        let ids = Vec::from_iter(self.list_events()?.into_iter().filter(should_remove));
        for path in ids.iter().map(|id| self.directory.join(id.format_name())) {
            remove_file(&path)?;
        }
        if !ids.is_empty() {
            let result = File::open(&self.directory).and_then(|directory| directory.sync_all());
            result.add_context("sync", &self.directory)?;
        }
        Ok(())
    }
}
