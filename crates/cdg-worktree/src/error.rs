//! The error type of this crate.

use std::io;
use std::path::{Path, PathBuf};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    ParentMessage(#[from] cdg_client::InvalidParentMessage),
    #[error("{0:?} is not in a cdg working directory; run `cdg init --thread NAME` or `cdg clone`")]
    NotInitialized(PathBuf),
    #[error("{0:?} is not in a git checkout")]
    NotGitCheckout(PathBuf),
    #[error("{0:?} is already a cdg working directory")]
    AlreadyInitialized(PathBuf),
    #[error(
        "{path:?} names state in {repository:?}, which is missing; move that repository back, or delete this file"
    )]
    MissingState { path: PathBuf, repository: PathBuf },
    #[error("{path:?} has format version {version}, which needs a later release of cdg")]
    UnsupportedState { path: PathBuf, version: u32 },
    #[error("the store of thread {0:?} is empty; run `cdg sync` to download it")]
    EmptyStore(String),
    #[error(
        "{0:?} lacks a change of the current thread, because it changed during the checkout; repeat the command"
    )]
    UnwrittenChange(String),
    #[error(
        "a program may be removing the directory {0:?}; to record the removal of its files, run `cdg status` there"
    )]
    RunningRemoval(PathBuf),
    #[error("the thread's changes to {} conflict with commit {commit:.12}; merge that commit in a checkout of the thread first", paths.join(", "))]
    ExportConflict { commit: String, paths: Vec<String> },
    #[error("the revision has unresolved conflicts in {}; `cdg conflicts` lists them, and `cdg resolve PATH` accepts a file as it is on disk", .0.join(", "))]
    UnresolvedConflicts(Vec<String>),
    #[error(
        "commit {0:.12} has exported later changes of the thread to that branch; export this revision to a branch without it"
    )]
    LaterExport(String),
    #[error("directory {0:?} already exists and is not empty")]
    DirectoryNotEmpty(PathBuf),
    #[error("{path:?} is outside the working directory {root:?}")]
    OutsideRoot { path: PathBuf, root: PathBuf },
    #[error("{path:?} is not recorded: {reason}")]
    NotRecorded { path: String, reason: String },
    #[error("{0:?} has an unrecorded edit between conflict markers; delete the markers first")]
    EditedMarkers(String),
    #[error(
        "a message has a fragment of a redacted text that was not compared with the recorded files"
    )]
    UncheckedFragments,
    #[error("{0:?} is being written; close it first")]
    OpenFile(String),
    #[error("cannot convert {path:?}: {reason}")]
    Conversion { path: String, reason: String },
    #[error("cannot find the home directory: HOME is not set")]
    NoHomeDirectory,
    #[error("invalid project name {0:?}: it must not contain a slash")]
    InvalidProject(String),
    #[error("branch {0:?} is reserved for a hold; pass the branch that a directory follows")]
    HeldBranch(String),
    #[error("thread {0:?} does not exist or has no deltas")]
    EmptyThread(String),
    #[error(
        "the thread starts from commit {expected}, but HEAD is {actual}; \
         check out that commit, or clone into an empty directory"
    )]
    CommitMismatch { expected: String, actual: String },
    #[error(
        "submodule {0:?} is not at the commit that the thread starts from; \
         run `git submodule update --recursive`, or clone into an empty directory"
    )]
    OutdatedSubmodule(String),
    #[error("cannot {operation} {path:?}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        source: io::Error,
    },
    #[error("`git {subcommand}` failed: {message}")]
    Git { subcommand: String, message: String },
    #[error("invalid JSON in {name}")]
    Json {
        name: String,
        source: serde_json::Error,
    },
    #[error("cannot update {path:?}: {reason}")]
    InvalidSettings { path: PathBuf, reason: &'static str },
    #[error("the hook payload is invalid: {0}")]
    InvalidHookEvent(String),
    #[error("cannot access the capture database")]
    Database(#[from] rusqlite::Error),
    #[error("the capture database has format version {0}, which needs a later release of cdg")]
    UnsupportedDatabase(u32),
    #[error(
        "the capture database is damaged at {0:?}; delete capture.sqlite to rebuild it from the disk"
    )]
    CorruptValue(String),
    #[error("the spool file {0:?} does not match its checksum")]
    CorruptSpoolFile(PathBuf),
    #[error("the file index in the capture database is corrupt")]
    CorruptIndex(#[from] cdg_delta::DecodeError),
    #[error(transparent)]
    ThreadName(#[from] cdg_wire::ThreadNameError),
    #[error(transparent)]
    Replica(#[from] cdg_client::Error),
    #[error(transparent)]
    Store(#[from] cdg_client::StoreError),
    #[error(transparent)]
    Document(#[from] cdg_core::Error),
    #[error(transparent)]
    Sync(#[from] cdg_client::sync::SyncError),
}

impl Error {
    pub(crate) fn is_lock_timeout(&self) -> bool {
        match self {
            Self::Io { source, .. } => source.kind() == io::ErrorKind::WouldBlock,
            Self::Database(error) => {
                error.sqlite_error_code() == Some(rusqlite::ErrorCode::DatabaseBusy)
            }
            _ => false,
        }
    }

    pub fn is_missing_blob(&self) -> bool {
        use cdg_core::Error::MissingBlob;
        matches!(
            self,
            Self::Document(MissingBlob(_))
                | Self::Replica(cdg_client::Error::Document(MissingBlob(_)))
        )
    }

    /// Returns whether a write failed for lack of space.
    pub fn is_disk_full(&self) -> bool {
        use cdg_client::StoreError;
        use rusqlite::ffi::{SQLITE_FULL, SQLITE_IOERR_SHMSIZE};
        match self {
            Self::Io { source: cause, .. }
            | Self::Store(StoreError::Io { cause, .. })
            | Self::Replica(cdg_client::Error::Store(StoreError::Io { cause, .. })) => {
                matches!(
                    cause.kind(),
                    io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
                )
            }
            Self::Database(rusqlite::Error::SqliteFailure(failure, _)) => {
                matches!(failure.extended_code, SQLITE_FULL | SQLITE_IOERR_SHMSIZE)
            }
            _ => false,
        }
    }

    /// Formats the error followed by each of its sources.
    pub fn format_chain(&self) -> String {
        let first: &dyn std::error::Error = self;
        let chain = std::iter::successors(Some(first), |error| (*error).source());
        chain
            .map(ToString::to_string)
            .collect::<Vec<_>>()
            .join(": ")
    }
}

/// Adds the failed operation and its path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: impl AsRef<Path>) -> Result<T>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn add_context(self, operation: &'static str, path: impl AsRef<Path>) -> Result<T> {
        self.map_err(|source| Error::Io {
            operation,
            path: path.as_ref().to_owned(),
            source: source.into(),
        })
    }
}
