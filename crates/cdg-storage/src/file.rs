//! The files of a data directory, and wrappers that add the file name to every I/O error.

use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;

use crate::disk::{Disk, DiskFile, DiskSpace};
use crate::error::{Result, StorageError};
use crate::pacing::WritePacer;

/// A large file is synced in steps of this size, because a log sync waits behind each step.
pub(crate) const SYNC_INTERVAL_BYTES: usize = 1 << 20;
const DIRECTORY_DESCRIPTION: &str = "the data directory";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum FileName {
    Manifest,
    TemporaryManifest,
    Log(u64),
    /// An obsolete log file that the next one overwrites.
    SpareLog,
    Segment(u64),
    FileList(u64),
    /// A file of a corrupt directory that has not been repaired yet.
    Quarantined(String),
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Manifest => formatter.write_str("manifest"),
            Self::TemporaryManifest => formatter.write_str("manifest.tmp"),
            Self::Log(number) => write!(formatter, "{number:010}.log"),
            Self::SpareLog => formatter.write_str("log.spare"),
            Self::Segment(number) => write!(formatter, "{number:010}.segment"),
            Self::FileList(number) => write!(formatter, "{number:010}.files"),
            Self::Quarantined(stem) => write!(formatter, "{stem}.quarantined"),
        }
    }
}

impl FileName {
    fn parse(name: &str) -> Option<Self> {
        let parsed = match name.rsplit_once('.') {
            None => Self::Manifest,
            Some((_, "tmp")) => Self::TemporaryManifest,
            Some((stem, "log")) => Self::Log(stem.parse().ok()?),
            Some((_, "spare")) => Self::SpareLog,
            Some((stem, "segment")) => Self::Segment(stem.parse().ok()?),
            Some((stem, "files")) => Self::FileList(stem.parse().ok()?),
            Some((stem, "quarantined")) => Self::Quarantined(stem.to_owned()),
            Some(_) => return None,
        };
        (parsed.to_string() == name).then_some(parsed)
    }
}

#[derive(Clone)]
pub(crate) struct Directory {
    disk: Arc<dyn Disk>,
    pacer: WritePacer,
}

impl Directory {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let pacer = WritePacer::default();
        Self { disk, pacer }
    }

    pub fn with_pacer(&self, pacer: &WritePacer) -> Self {
        Self {
            disk: self.disk.clone(),
            pacer: pacer.clone(),
        }
    }

    pub fn pause_after_write(&self, byte_count: usize) {
        self.disk.pause_job(self.pacer.get_delay(byte_count));
    }

    /// Returns the sorted names of this crate's files. Other files are ignored.
    pub fn list_files(&self) -> Result<Vec<FileName>> {
        let names = self
            .disk
            .list_files()
            .map_err(|source| StorageError::Read {
                file: DIRECTORY_DESCRIPTION.to_owned(),
                source,
            })?;
        let mut names: Vec<_> = names
            .iter()
            .filter_map(|name| FileName::parse(name))
            .collect();
        names.sort_unstable();
        Ok(names)
    }

    pub fn create_file(&self, name: FileName) -> Result<File> {
        match self.disk.create_file(&name.to_string()) {
            Ok(handle) => Ok(File { name, handle }),
            Err(error) => Err(StorageError::from_write(name, error)),
        }
    }

    pub fn open_file(&self, name: FileName) -> Result<File> {
        match self.disk.open_file(&name.to_string()) {
            Ok(handle) => Ok(File { name, handle }),
            Err(error) => Err(StorageError::from_read(name, error)),
        }
    }

    /// As [`Self::open_file`], but a failure, such as a full descriptor table, can be retried.
    pub fn open_file_for_write(&self, name: FileName) -> Result<File> {
        match self.disk.open_file(&name.to_string()) {
            Ok(handle) => Ok(File { name, handle }),
            Err(error) => Err(StorageError::from_write(name, error)),
        }
    }

    pub fn rename_file(&self, from: &FileName, to: &FileName) -> Result<()> {
        let result = self.disk.rename_file(&from.to_string(), &to.to_string());
        result.map_err(|error| StorageError::from_write(to, error))
    }

    /// Removes `name` if it exists.
    pub fn remove_file(&self, name: &FileName) -> Result<()> {
        match self.disk.remove_file(&name.to_string()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(StorageError::from_write(name, error))
            }
            _ => Ok(()),
        }
    }

    /// If the query fails, only failed writes reveal a full disk.
    pub fn get_space(&self) -> DiskSpace {
        self.disk.get_space().unwrap_or(DiskSpace::UNLIMITED)
    }

    pub fn sync_names(&self) -> Result<()> {
        let result = self.disk.sync_directory();
        result.map_err(|error| StorageError::from_sync(DIRECTORY_DESCRIPTION, error))
    }
}

pub(crate) struct File {
    name: FileName,
    handle: Box<dyn DiskFile>,
}

impl File {
    pub fn get_name(&self) -> &FileName {
        &self.name
    }

    pub fn get_length(&self) -> Result<u64> {
        let result = self.handle.get_length();
        result.map_err(|error| StorageError::from_read(&self.name, error))
    }

    pub fn read_at(&self, offset: u64, length: usize) -> Result<Bytes> {
        let mut buffer = vec![0; length];
        let result = self.handle.read_at(offset, &mut buffer);
        result.map_err(|error| StorageError::from_read(&self.name, error))?;
        Ok(buffer.into())
    }

    pub fn read_all(&self) -> Result<Bytes> {
        self.read_at(0, self.get_length()? as usize)
    }

    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let result = self.handle.write_at(offset, bytes);
        result.map_err(|error| StorageError::from_write(&self.name, error))
    }

    /// Writes and syncs `bytes` in steps of [`SYNC_INTERVAL_BYTES`].
    pub fn write_durably(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        for (index, part) in bytes.chunks(SYNC_INTERVAL_BYTES).enumerate() {
            self.write_at(offset + (index * SYNC_INTERVAL_BYTES) as u64, part)?;
            self.sync_data()?;
        }
        Ok(())
    }

    pub fn set_length(&self, length: u64) -> Result<()> {
        let result = self.handle.set_length(length);
        result.map_err(|error| StorageError::from_write(&self.name, error))
    }

    pub fn release_cache(&self, end_offset: u64) {
        self.handle.release_cache(end_offset);
    }

    pub fn sync_data(&self) -> Result<()> {
        let result = self.handle.sync_data();
        result.map_err(|error| StorageError::from_sync(&self.name, error))
    }
}
