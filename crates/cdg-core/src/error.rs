//! Errors of reads, writes and ingestion.

use cdg_delta::{BlobId, DecodeError, FileId, PathError};
use cdg_graph::{DeltaId, GraphError};
use serde::Serialize;

use crate::Unit;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The class of an error, as reported to RPC clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    NotFound,
    AlreadyExists,
    OutOfRange,
    InvalidArgument,
    LimitExceeded,
    Unavailable,
    Unauthorized,
    Corrupt,
    Storage,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Graph(#[from] GraphError),
    #[error("file {0:?} does not exist at this version")]
    FileNotFound(String),
    #[error("branch {0:?} does not exist")]
    BranchNotFound(String),
    #[error("message {0} does not exist")]
    MessageNotFound(DeltaId),
    #[error("file {0:?} already exists")]
    FileExists(String),
    #[error("directory {0:?} already exists")]
    DirectoryExists(String),
    #[error("branch {0:?} already exists")]
    BranchExists(String),
    #[error("offset {offset} is past the end of the text, which has {length} {unit}")]
    OffsetPastEnd {
        offset: u64,
        length: u64,
        unit: Unit,
    },
    #[error("offset {offset}, counted in {unit}, is inside a character")]
    OffsetInsideCharacter { offset: u64, unit: Unit },
    #[error("a redaction has changed the offsets of file {path:?} in {unit}; read the file again")]
    OffsetsChanged { path: String, unit: Unit },
    #[error("file {0:?} is binary")]
    BinaryFile(String),
    #[error(
        "the history of file {file} exceeds the limit of {limit} inserted characters: \
         remove the file and create it again"
    )]
    HistoryTooLong { file: FileId, limit: u32 },
    #[error("version is not at or before the head of branch {0:?}")]
    VersionOutsideBranch(String),
    #[error("branch name is empty")]
    EmptyBranchName,
    #[error("a merge must be the first write of its transaction")]
    MergeAfterWrite,
    #[error("an import must be the last file write of its transaction")]
    WriteAfterImport,
    #[error("the version already has an imported tree: record a later commit as file changes")]
    RepeatedImport,
    #[error("blob {0} lists the files of an import and cannot be redacted")]
    ManifestRedaction(BlobId),
    #[error(transparent)]
    InvalidWrite(DecodeError),
    #[error("run {run} depends on delta {dependency}, which is unknown")]
    MissingDependency { run: DeltaId, dependency: DeltaId },
    #[error("run {0} differs from the known deltas with the same IDs")]
    ConflictingRun(DeltaId),
    #[error("blob {0} is not in the local store: sync to download it")]
    MissingBlob(BlobId),
    #[error("the transcript of delta {0} is not in the local store: sync to download it")]
    MissingTranscript(DeltaId),
    #[error("cannot decode a chunk: {0}")]
    InvalidChunk(DecodeError),
    #[error("cannot decode the chunk that holds delta {delta}: {cause}")]
    CorruptChunk { delta: DeltaId, cause: DecodeError },
    /// Only a [`crate::FileReader`] returns this. The document then rebuilds the file and reads again.
    #[error(transparent)]
    DamagedSnapshot(#[from] cdg_text::DamagedSnapshot),
    #[error(transparent)]
    Source(#[from] SourceError),
}

impl Error {
    pub fn get_kind(&self) -> ErrorKind {
        match self {
            Self::Graph(GraphError::UnknownDelta(_))
            | Self::FileNotFound(_)
            | Self::BranchNotFound(_)
            | Self::MessageNotFound(_) => ErrorKind::NotFound,
            Self::FileExists(_) | Self::DirectoryExists(_) | Self::BranchExists(_) => {
                ErrorKind::AlreadyExists
            }
            Self::OffsetPastEnd { .. }
            | Self::OffsetInsideCharacter { .. }
            | Self::OffsetsChanged { .. } => ErrorKind::OutOfRange,
            Self::InvalidWrite(
                DecodeError::LimitExceeded { .. } | DecodeError::Path(PathError::TooLong(_)),
            )
            | Self::HistoryTooLong { .. } => ErrorKind::LimitExceeded,
            Self::Graph(_)
            | Self::BinaryFile(_)
            | Self::VersionOutsideBranch(_)
            | Self::EmptyBranchName
            | Self::MergeAfterWrite
            | Self::WriteAfterImport
            | Self::RepeatedImport
            | Self::ManifestRedaction(_)
            | Self::InvalidWrite(_)
            | Self::MissingDependency { .. } => ErrorKind::InvalidArgument,
            Self::MissingBlob(_) | Self::MissingTranscript(_) => ErrorKind::Unavailable,
            Self::ConflictingRun(_)
            | Self::InvalidChunk(_)
            | Self::DamagedSnapshot(_)
            | Self::CorruptChunk { .. } => ErrorKind::Corrupt,
            Self::Source(error) => error.get_kind(),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{cause}")]
pub struct SourceError {
    kind: ErrorKind,
    cause: Box<dyn std::error::Error + Send + Sync>,
}

impl SourceError {
    pub fn new(
        kind: ErrorKind,
        cause: impl Into<Box<dyn std::error::Error + Send + Sync>>,
    ) -> Self {
        Self {
            kind,
            cause: cause.into(),
        }
    }

    pub fn get_kind(&self) -> ErrorKind {
        self.kind
    }
}
