//! Errors of the local store.

use std::io;
use std::path::{Path, PathBuf};

use cdg_core::ErrorKind;
use cdg_delta::{DecodeError, limits};
use cdg_graph::DeltaId;
use rusqlite::ErrorCode;

pub(super) type Result<T, E = StoreError> = std::result::Result<T, E>;

pub(super) const APPEND_OPERATION: &str = "append to";

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("there is no store in {0}")]
    NotFound(PathBuf),
    #[error("the store in {directory} holds thread {stored:?}, not {requested:?}")]
    ThreadMismatch {
        directory: PathBuf,
        stored: String,
        requested: String,
    },
    #[error("the store has format version {0}, which this build does not support")]
    UnsupportedFormat(u32),
    #[error("run {run} depends on delta {dependency}, which is not stored")]
    MissingDependency { run: DeltaId, dependency: DeltaId },
    #[error("run {0} reuses the ID of a different stored delta")]
    ConflictingRun(DeltaId),
    #[error("metadata {0:?} does not have the expected value")]
    MetadataChanged(String),
    #[error("another process took over the writes of this one while it was paused")]
    Fenced,
    #[error("invalid chunk: {0}")]
    InvalidChunk(DecodeError),
    #[error("a blob of {0} bytes exceeds the limit of {limit} bytes", limit = limits::MAX_BLOB_BYTES)]
    BlobTooLarge(usize),
    #[error("the store is corrupt: {object}: {reason}")]
    Corrupt { object: String, reason: String },
    #[error("delta {0} is not stored")]
    UnknownDelta(DeltaId),
    #[error("the request ID was already used")]
    RequestExists,
    #[error("another process changed the store during the write")]
    Outdated,
    #[error("a write error or a restore lost commits that this process had read; reopen the store")]
    Poisoned,
    #[error("the store in {0} was deleted, moved or replaced while it was open; reopen it")]
    Unlinked(PathBuf),
    #[error("the store is read-only")]
    ReadOnly,
    #[error("a redaction arrived during the write")]
    ConcurrentRedaction,
    #[error("failed to migrate the format 1 store: {0}")]
    Database(rusqlite::Error),
    #[error("failed to {operation} {path}: {cause}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
}

impl StoreError {
    pub fn get_kind(&self) -> ErrorKind {
        match self {
            Self::NotFound(_) | Self::UnknownDelta(_) => ErrorKind::NotFound,
            Self::ThreadMismatch { .. }
            | Self::MissingDependency { .. }
            | Self::ConflictingRun(_)
            | Self::InvalidChunk(_) => ErrorKind::InvalidArgument,
            Self::BlobTooLarge(_) => ErrorKind::LimitExceeded,
            Self::RequestExists => ErrorKind::AlreadyExists,
            Self::Fenced
            | Self::MetadataChanged(_)
            | Self::Outdated
            | Self::ConcurrentRedaction => ErrorKind::Unavailable,
            Self::Corrupt { .. } => ErrorKind::Corrupt,
            Self::UnsupportedFormat(_)
            | Self::Poisoned
            | Self::Unlinked(_)
            | Self::ReadOnly
            | Self::Database(_)
            | Self::Io { .. } => ErrorKind::Storage,
        }
    }

    /// Returns whether the commit that failed with this error may be in the log nevertheless.
    pub(super) fn may_follow_commit(&self) -> bool {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        matches!(self, Self::Io { operation: APPEND_OPERATION, cause, .. }
            if !matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge))
    }

    pub(super) fn new_corrupt(object: impl ToString, reason: impl ToString) -> Self {
        Self::Corrupt {
            object: object.to_string(),
            reason: reason.to_string(),
        }
    }
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::*;
        let is_corrupt = match &error {
            SqliteFailure(failure, _) => matches!(
                failure.code,
                ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase
            ),
            FromSqlConversionFailure(..)
            | IntegralValueOutOfRange(..)
            | InvalidColumnType(..)
            | QueryReturnedNoRows
            | Utf8Error(..) => true,
            _ => false,
        };
        if is_corrupt {
            Self::new_corrupt("database", error)
        } else {
            Self::Database(error)
        }
    }
}

/// Adds the failed operation and its path to an I/O error.
pub(super) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| match cause.kind() {
            io::ErrorKind::UnexpectedEof => StoreError::new_corrupt(path.display(), "truncated"),
            _ => StoreError::Io {
                operation,
                path: path.to_owned(),
                cause,
            },
        })
    }
}

pub(super) fn is_corrupt<T>(result: &Result<T>) -> bool {
    matches!(result, Err(StoreError::Corrupt { .. }))
}
