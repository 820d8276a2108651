//! One file for each hook event that is not recorded yet.
//!
//! Nothing repeats an event, so it must outlast a database that is locked or damaged. A hook that
//! reaches the database writes the file as an unsynced second copy. Any other hook writes only the
//! file, durably and without a lock. The next writer adds each file without a row to the spool.
//!
//! ```text
//! name    = TIME_US "_" NONCE
//! content = JSON(event) "\n" text  checksum
//! ```

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::checksum::{compute_checksum, remove_checksum};
use crate::disk::handle::Metadata;
use crate::error::{IoContext, Result};
use crate::hooks::event::HookEvent;
use crate::json::{decode_json, encode_json};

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

    /// Returns the time of the write by the file system's clock, which may lag the system's.
    pub fn write_event(
        &self,
        id: EventId,
        event: &HookEvent,
        text: &str,
        is_durable: bool,
    ) -> Result<u64> {
        let name = id.format_name();
        let path = self.directory.join(&name);
        let parts = [&encode_json(event), &b"\n"[..], text.as_bytes()];
        let write = || {
            if fs::create_dir(&self.directory).is_ok() {
                File::open(self.directory.with_file_name(""))?.sync_all()?;
            }
            let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
            parts.iter().try_for_each(|part| file.write_all(part))?;
            file.write_all(&compute_checksum(&name, &parts))?;
            if is_durable {
                file.as_file().sync_all()?;
            }
            file.persist(&path)?;
            if is_durable {
                File::open(&self.directory)?.sync_all()?;
            }
            Metadata::read(&path)
        };
        Ok(write().add_context("write", &path)?.get_change_time_ms())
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
            fs::remove_file(&path).add_context("remove", path)?;
        }
        if !ids.is_empty() {
            let result = File::open(&self.directory).and_then(|directory| directory.sync_all());
            result.add_context("sync", &self.directory)?;
        }
        Ok(())
    }
}
