//! Storage errors, classified by what the caller must do next.

use std::io;

use cdg_delta::DecodeError;

use crate::key::Key;

/// An unreadable block or value of a segment, and the keys that it may have held.
#[derive(Debug)]
pub struct Damage {
    pub(crate) segment_number: u64,
    pub(crate) offset: u64,
    pub(crate) first_key: Key,
    pub(crate) last_key: Key,
}

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// Data that was synced is damaged or missing. Only another replica can repair it.
    #[error("{file} is corrupt: {reason}")]
    Corrupt {
        file: String,
        reason: String,
        /// Set if the rest of the directory is usable; see [`crate::Storage::isolate_damage`].
        damage: Option<Box<Damage>>,
    },
    /// The file is intact, but another release wrote it. It must not be repaired.
    #[error("{file} has format version {version}, which this release cannot read")]
    UnsupportedVersion { file: String, version: u8 },
    /// Nothing was lost, and the write may be repeated. The usual cause is a full disk.
    #[error("cannot write {file}: {source}")]
    Write { file: String, source: io::Error },
    /// The kernel may have dropped the unsynced pages, so a second sync would prove nothing.
    #[error("cannot sync {file}: {source}")]
    Sync { file: String, source: io::Error },
    /// The failure does not prove damage, for example a missing permission. Even an I/O error may end,
    /// and all nodes may have it at once, so no repair may discard the file.
    #[error("cannot read {file}: {source}")]
    Read { file: String, source: io::Error },
}

pub(crate) type Result<T> = std::result::Result<T, StorageError>;

impl StorageError {
    pub(crate) fn new_corrupt(file: impl ToString, reason: impl ToString) -> Self {
        Self::Corrupt {
            file: file.to_string(),
            reason: reason.to_string(),
            damage: None,
        }
    }

    pub(crate) fn with_damage(mut self, extent: Damage) -> Self {
        if let Self::Corrupt { damage, .. } = &mut self {
            *damage = Some(extent.into());
        }
        self
    }

    pub(crate) fn from_decode(file: impl ToString, error: DecodeError) -> Self {
        match error {
            DecodeError::UnsupportedVersion(version) => Self::UnsupportedVersion {
                file: file.to_string(),
                version,
            },
            error => Self::new_corrupt(file, error),
        }
    }

    pub(crate) fn from_read(file: impl ToString, source: io::Error) -> Self {
        let is_missing = matches!(
            source.kind(),
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof
        );
        if is_missing {
            return Self::new_corrupt(file, source);
        }
        let file = file.to_string();
        Self::Read { file, source }
    }

    pub(crate) fn from_write(file: impl ToString, source: io::Error) -> Self {
        let file = file.to_string();
        Self::Write { file, source }
    }

    pub(crate) fn from_sync(file: impl ToString, source: io::Error) -> Self {
        let file = file.to_string();
        Self::Sync { file, source }
    }
}
