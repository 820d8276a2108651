//! Runs: the unit in which deltas are created, stored and sent.

use std::sync::Arc;

use cdg_graph::{ActorId, DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_NAME_BYTES, MAX_PARENT_COUNT, MAX_REDACTED_RANGE_COUNT, MAX_REFERENCE_COUNT, MAX_RUN_BYTES,
    check_limit,
};
use crate::{BlobId, DecodeError, FileId, RunBody, validate_path};

/// The branch that exists in every thread.
pub const MAIN_BRANCH: &str = "main";

/// Consecutive deltas of one actor. Each delta after the first has the previous one as its parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub header: RunHeader,
    pub body: RunBody,
}

/// Everything in a run except splices and text. Headers alone give the graph and the file tree.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct RunHeader {
    /// The ID of the first delta.
    pub id: DeltaId,
    /// The parents of the first delta.
    pub parents: Frontier,
    pub branch: Arc<str>,
    pub author: Arc<str>,
    /// Unix time by the author's clock. It never affects the state.
    pub time_ms: u64,
    /// The message that caused the run. A message names its parent, or itself if it has none.
    /// A redaction names itself.
    pub cause: DeltaId,
    /// Whether `cause` was inferred from timing instead of being reported.
    pub is_cause_inferred: bool,
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// `count` splices, held in the body. This is the only operation with more than one delta.
    Splices {
        file: FileId,
        count: u32,
    },
    /// Creates [`FileId::Created`]: an empty text file, or a binary file if `blob` is set.
    CreateFile {
        path: Arc<str>,
        mode: FileMode,
        blob: Option<BlobId>,
    },
    RenameFile {
        file: FileId,
        path: Arc<str>,
    },
    SetMode {
        file: FileId,
        mode: FileMode,
    },
    /// Makes the file binary with the content `blob`. `None` shows its text again.
    SetBlob {
        file: FileId,
        blob: Option<BlobId>,
    },
    RemoveFile {
        file: FileId,
    },
    /// Creates the files listed in the blobs `manifest`; see [`crate::encode_manifest`].
    Import {
        commit: Arc<str>,
        manifest: Box<[BlobId]>,
    },
    /// Starts a message with the body's text.
    Message {
        role: Role,
        external_id: Option<Arc<str>>,
    },
    /// Appends the body's text to `message`.
    ExtendMessage {
        message: DeltaId,
    },
    /// Attaches the body's text to a range of the file, counted in scalars at the parents.
    Comment {
        file: FileId,
        offset: u32,
        length: u32,
    },
    Fork,
    Merge {
        source_branch: Arc<str>,
    },
    /// Clears the conflicts of `file` whose sides are all ancestors.
    Resolve {
        file: FileId,
    },
    /// Erases text and blobs from every version. It is the first delta of its actor and depends on
    /// no delta, not even on its targets, so it can always be delivered before the erased text.
    Redact {
        ranges: Box<[TextRange]>,
        blobs: Box<[BlobId]>,
    },
}

/// A range of Unicode scalar values in the body text of the run whose first delta is `run`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TextRange {
    pub run: DeltaId,
    pub offset: u32,
    pub length: u32,
}

#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum FileMode {
    #[default]
    Regular = 0,
    Executable = 1,
    /// The file's content is the link target.
    Symlink = 2,
}

impl TryFrom<u8> for FileMode {
    type Error = DecodeError;

    fn try_from(code: u8) -> Result<Self, DecodeError> {
        let modes = [Self::Regular, Self::Executable, Self::Symlink];
        modes
            .get(usize::from(code))
            .copied()
            .ok_or(DecodeError::Invalid("unknown file mode"))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    User = 0,
    Assistant = 1,
    Tool = 2,
    System = 3,
}

impl TryFrom<u8> for Role {
    type Error = DecodeError;

    fn try_from(code: u8) -> Result<Self, DecodeError> {
        let roles = [Self::User, Self::Assistant, Self::Tool, Self::System];
        roles
            .get(usize::from(code))
            .copied()
            .ok_or(DecodeError::Invalid("unknown message role"))
    }
}

impl Operation {
    /// Returns the existing file that the operation applies to.
    pub fn get_file(&self) -> Option<FileId> {
        match self {
            Self::Splices { file, .. }
            | Self::RenameFile { file, .. }
            | Self::SetMode { file, .. }
            | Self::SetBlob { file, .. }
            | Self::RemoveFile { file }
            | Self::Comment { file, .. }
            | Self::Resolve { file } => Some(*file),
            _ => None,
        }
    }

    pub fn list_redacted_ranges(&self) -> &[TextRange] {
        if let Self::Redact { ranges, .. } = self {
            ranges
        } else {
            &[]
        }
    }

    fn validate(&self) -> Result<(), DecodeError> {
        match self {
            Self::CreateFile { path, .. } | Self::RenameFile { path, .. } => {
                Ok(validate_path(path)?)
            }
            Self::Import { commit, manifest } => {
                check_limit("commit name length", commit.len(), MAX_NAME_BYTES)?;
                check_limit("manifest part count", manifest.len(), MAX_REFERENCE_COUNT)
            }
            Self::Message {
                external_id: Some(id),
                ..
            } => check_limit("external ID length", id.len(), MAX_NAME_BYTES),
            Self::Merge { source_branch } => {
                check_limit("branch name length", source_branch.len(), MAX_NAME_BYTES)
            }
            Self::Redact { ranges, blobs } => {
                check_limit(
                    "redacted range count",
                    ranges.len(),
                    MAX_REDACTED_RANGE_COUNT,
                )?;
                check_limit("redacted blob count", blobs.len(), MAX_REFERENCE_COUNT)
            }
            _ => Ok(()),
        }
    }
}

impl RunHeader {
    pub fn is_redaction(&self) -> bool {
        matches!(self.operation, Operation::Redact { .. })
    }

    pub fn get_delta_count(&self) -> u32 {
        if let Operation::Splices { count, .. } = self.operation {
            count
        } else {
            1
        }
    }

    pub fn get_last_id(&self) -> DeltaId {
        self.id.advance_by(self.get_delta_count() - 1)
    }

    /// Returns the sequence number of the actor's next run.
    pub fn get_end_sequence(&self) -> u32 {
        self.id.sequence + self.get_delta_count()
    }

    /// Lists the deltas that must be delivered before this run. An ID may repeat.
    pub fn list_dependencies(&self) -> impl Iterator<Item = DeltaId> + '_ {
        let previous = self
            .id
            .sequence
            .checked_sub(1)
            .map(|sequence| DeltaId::new(self.id.actor, sequence));
        let target = match (&self.operation, self.operation.get_file()) {
            (Operation::ExtendMessage { message }, _) => Some(*message),
            (_, Some(FileId::Created(creation))) => Some(creation),
            _ => None,
        };
        let is_own_cause = self.cause == self.id
            && matches!(
                self.operation,
                Operation::Message { .. } | Operation::Redact { .. }
            );
        let cause = (!is_own_cause).then_some(self.cause);
        self.parents
            .iter()
            .copied()
            .chain(previous)
            .chain(cause)
            .chain(target)
    }

    /// Lists the blobs that the run needs directly. For an import these are the manifest parts.
    pub fn list_blobs(&self) -> &[BlobId] {
        match &self.operation {
            Operation::CreateFile { blob, .. } | Operation::SetBlob { blob, .. } => blob.as_slice(),
            Operation::Import { manifest, .. } => manifest,
            _ => &[],
        }
    }

    /// Returns an upper bound of the encoded size.
    pub(crate) fn get_max_encoded_bytes(&self) -> usize {
        let operand_bytes = match &self.operation {
            Operation::CreateFile { path, .. } | Operation::RenameFile { path, .. } => {
                path.len() + 32
            }
            Operation::Import { commit, manifest } => commit.len() + 32 * manifest.len(),
            Operation::Message {
                external_id: Some(name),
                ..
            }
            | Operation::Merge {
                source_branch: name,
            } => name.len(),
            Operation::Redact { ranges, blobs } => 32 * (ranges.len() + blobs.len()),
            _ => 32,
        };
        96 + 16 * self.parents.len() + self.branch.len() + self.author.len() + operand_bytes
    }

    pub(crate) fn validate(&self) -> Result<(), DecodeError> {
        check_limit("parent count", self.parents.len(), MAX_PARENT_COUNT)?;
        check_limit("branch name length", self.branch.len(), MAX_NAME_BYTES)?;
        check_limit("author length", self.author.len(), MAX_NAME_BYTES)?;
        validate_delta_count(self.id, self.get_delta_count())?;
        if self.is_redaction() && self.list_dependencies().next().is_some() {
            return Err(DecodeError::Invalid("a redaction depends on another delta"));
        }
        self.operation.validate()
    }
}

/// Checks that a run may have `count` deltas from `id`.
#[inline]
pub(crate) fn validate_delta_count(id: DeltaId, count: u32) -> Result<(), DecodeError> {
    if count == 0 {
        return Err(DecodeError::Invalid("run has no splices"));
    }
    let end_sequence = id.sequence as usize + count as usize;
    check_limit("delta count of one actor", end_sequence, i32::MAX as usize)
}

impl From<RunHeader> for Run {
    /// Returns the run of an operation that has no splices and no text.
    fn from(header: RunHeader) -> Self {
        Self {
            header,
            body: RunBody::default(),
        }
    }
}

impl Run {
    /// Returns the only delta of `actor`: a redaction of `ranges` and `blobs`. It is on `main`,
    /// because that branch exists even on a replica that holds no other delta.
    pub fn new_redaction(
        actor: ActorId,
        author: Arc<str>,
        time_ms: u64,
        ranges: &[TextRange],
        blobs: &[BlobId],
    ) -> Self {
        let id = DeltaId::new(actor, 0);
        let header = RunHeader {
            id,
            parents: Frontier::default(),
            branch: MAIN_BRANCH.into(),
            author,
            time_ms,
            cause: id,
            is_cause_inferred: false,
            operation: Operation::Redact {
                ranges: ranges.into(),
                blobs: blobs.into(),
            },
        };
        header.into()
    }

    /// Checks limits, paths, and that the body matches the operation. Every decoder accepts a run
    /// that passes. Offsets are not checked, because they depend on the state at the parents.
    pub fn validate(&self) -> Result<(), DecodeError> {
        self.header.validate()?;
        self.validate_body()
    }

    pub(crate) fn validate_body(&self) -> Result<(), DecodeError> {
        check_limit(
            "run size in bytes",
            self.body.get_byte_count(),
            MAX_RUN_BYTES,
        )?;
        let is_matching = match self.header.operation {
            Operation::Splices { count, .. } => self.body.count_splices() == Some(count.into()),
            Operation::Message { .. }
            | Operation::ExtendMessage { .. }
            | Operation::Comment { .. } => self.body.get_byte_count() == self.body.get_text().len(),
            _ => self.body.get_byte_count() == 0,
        };
        if is_matching {
            Ok(())
        } else {
            Err(DecodeError::Invalid(
                "run body does not match its operation",
            ))
        }
    }

    /// Applies those of `ranges` that name this run. Returns whether the text changed.
    pub fn redact(&mut self, ranges: &[TextRange]) -> bool {
        let id = self.header.id;
        self.body.redact(
            ranges
                .iter()
                .filter(|range| range.run == id)
                .copied()
                .collect(),
        )
    }
}
