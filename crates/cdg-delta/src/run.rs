//! Runs: the unit in which deltas are created, stored and sent.

use std::sync::Arc;

use cdg_graph::{ActorId, DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use crate::limits::{
    MAX_NAME_BYTES, MAX_PARENT_COUNT, MAX_REDACTED_RANGE_COUNT, MAX_REFERENCE_COUNT, MAX_RUN_BYTES,
    check_limit,
};
use crate::{
    Attribution, BlobId, BlobRange, Certainty, ConflictRecord, DecodeError, FileId, GitRecord,
    Origin, Revival, RunBody, TextRange, validate_path,
};

/// The branch that exists in every thread.
pub const MAIN_BRANCH: &str = "main";
/// Starts the author of an [`Operation::SetMessageParent`] that names the model of its message.
pub const MODEL_AUTHOR_PREFIX: &str = "model:";
/// The format that every release from 0.3 on decodes.
pub const BASE_FORMAT: u8 = 3;
/// The latest format that this program decodes. It adds [`Operation::Revive`].
pub const LATEST_FORMAT: u8 = 4;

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
    /// The Unix time of the first delta, by the author's clock. It never affects the state.
    pub time_ms: u64,
    /// The message that caused the run. A message names its parent, or itself if it has none.
    /// A redaction names itself.
    pub cause: DeltaId,
    /// How `cause` was established.
    pub certainty: Certainty,
    pub attribution: Option<Arc<Attribution>>,
    pub operation: Operation,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// `count` splices, held in the body.
    Splices {
        file: FileId,
        count: u32,
    },
    /// Makes deleted characters of `file` visible again, with their IDs.
    Revive {
        file: FileId,
        revival: Revival,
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
    /// Appends `count` chunks of text, held in the body, to `message`.
    ExtendMessage {
        message: DeltaId,
        count: u32,
    },
    /// Makes the run's cause the parent of `message`, on evidence that arrived after `message`.
    SetMessageParent {
        message: DeltaId,
    },
    /// Records a change that git made to a working directory. It may be its own cause.
    Git(Arc<GitRecord>),
    /// Marks a conflict of `file` that a three-way merge found.
    MarkConflict {
        file: FileId,
        record: Arc<ConflictRecord>,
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
        /// The blobs that are erased as a whole.
        blobs: Box<[BlobId]>,
        blob_ranges: Box<[BlobRange]>,
    },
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
            | Self::Revive { file, .. }
            | Self::RenameFile { file, .. }
            | Self::SetMode { file, .. }
            | Self::SetBlob { file, .. }
            | Self::RemoveFile { file }
            | Self::Comment { file, .. }
            | Self::MarkConflict { file, .. }
            | Self::Resolve { file } => Some(*file),
            _ => None,
        }
    }

    /// Returns the earliest format whose decoders accept the operation.
    pub fn get_required_format(&self) -> u8 {
        match self {
            Self::Revive { .. } => LATEST_FORMAT,
            _ => BASE_FORMAT,
        }
    }

    /// Returns whether the body's text belongs to a message, and so to the transcript.
    #[inline]
    pub fn has_message_text(&self) -> bool {
        matches!(self, Self::Message { .. } | Self::ExtendMessage { .. })
    }

    /// Returns the time to store for an operation at `time_ms`. Splices keep whole seconds, which
    /// take a seventh of the bytes.
    pub fn round_time(&self, time_ms: u64) -> u64 {
        match self {
            Self::Splices { .. } => time_ms - time_ms % 1000,
            _ => time_ms,
        }
    }

    pub(crate) fn set_delta_count(&mut self, delta_count: u32) {
        if let Self::Splices { count, .. } | Self::ExtendMessage { count, .. } = self {
            *count = delta_count;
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
            Self::Git(record) => record.validate(),
            Self::MarkConflict { record, .. } => record.validate(),
            Self::Redact {
                ranges,
                blobs,
                blob_ranges,
            } => {
                check_limit(
                    "redacted range count",
                    ranges.len() + blob_ranges.len(),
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

    /// Returns whether this records a commit that its directory made: it is its own cause, has parents, and
    /// names only the commit. Any other git record names a git branch, or is a change by git.
    pub fn is_commit_record(&self) -> bool {
        matches!(&self.operation, Operation::Git(record) if record.previous_commit.is_none() && record.git_branch.is_none())
            && self.cause == self.id
            && !self.parents.is_empty()
    }

    pub fn get_delta_count(&self) -> u32 {
        if let Operation::Splices { count, .. } | Operation::ExtendMessage { count, .. } =
            self.operation
        {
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

    /// Returns whether `id` is a delta of the run.
    pub fn contains(&self, id: DeltaId) -> bool {
        (self.id..=self.get_last_id()).contains(&id)
    }

    pub fn get_origin(&self) -> Option<&Origin> {
        self.attribution.as_ref()?.origin.as_ref()
    }

    pub fn get_external_id(&self) -> Option<&str> {
        match &self.operation {
            Operation::Message { external_id, .. } => external_id.as_deref(),
            _ => None,
        }
    }

    pub(crate) fn set_external_id(&mut self, id: Option<&str>) -> Result<(), DecodeError> {
        if let Operation::Message { external_id, .. } = &mut self.operation {
            *external_id = id.map(Arc::from);
        }
        self.operation.validate()
    }

    /// Lists the deltas that must be delivered before this run. An ID may repeat.
    pub fn list_dependencies(&self) -> impl Iterator<Item = DeltaId> + '_ {
        let previous = self
            .id
            .sequence
            .checked_sub(1)
            .map(|sequence| DeltaId::new(self.id.actor, sequence));
        let target = match (&self.operation, self.operation.get_file()) {
            (
                Operation::ExtendMessage { message, .. } | Operation::SetMessageParent { message },
                _,
            ) => Some(*message),
            (_, Some(FileId::Created(creation))) => Some(creation),
            _ => None,
        };
        let is_own_cause = self.cause == self.id
            && matches!(
                self.operation,
                Operation::Message { .. } | Operation::Redact { .. } | Operation::Git(_)
            );
        let cause = (!is_own_cause).then_some(self.cause);
        self.parents
            .iter()
            .copied()
            .chain(previous)
            .chain(cause)
            .chain(target)
            .chain(
                self.attribution
                    .iter()
                    .flat_map(|attribution| attribution.list_dependencies()),
            )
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
            Operation::Redact {
                ranges,
                blobs,
                blob_ranges,
            } => 32 * (ranges.len() + blobs.len()) + 48 * blob_ranges.len(),
            Operation::Git(record) => record.get_max_encoded_bytes(),
            Operation::MarkConflict { record, .. } => record.get_max_encoded_bytes(),
            Operation::Revive { .. } => 40,
            _ => 32,
        };
        let attribution_bytes = self
            .attribution
            .as_deref()
            .map_or(0, Attribution::get_max_encoded_bytes);
        96 + attribution_bytes
            + 16 * self.parents.len()
            + self.branch.len()
            + self.author.len()
            + operand_bytes
    }

    pub(crate) fn validate(&self) -> Result<(), DecodeError> {
        check_limit("parent count", self.parents.len(), MAX_PARENT_COUNT)?;
        check_limit("branch name length", self.branch.len(), MAX_NAME_BYTES)?;
        check_limit("author length", self.author.len(), MAX_NAME_BYTES)?;
        validate_delta_count(self.id, self.get_delta_count())?;
        if self.is_redaction() && self.list_dependencies().next().is_some() {
            return Err(DecodeError::Invalid("a redaction depends on another delta"));
        }
        if let Some(attribution) = &self.attribution {
            attribution.validate()?;
            if attribution.origin.is_some()
                && !matches!(self.operation, Operation::Splices { count: 1, .. })
            {
                return Err(DecodeError::Invalid(
                    "a run with an origin is not a single splice",
                ));
            }
        }
        self.operation.validate()
    }
}

/// Checks that a run may have `count` deltas from `id`.
#[inline]
pub(crate) fn validate_delta_count(id: DeltaId, count: u32) -> Result<(), DecodeError> {
    if count == 0 {
        return Err(DecodeError::Invalid("run has no deltas"));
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
    /// Returns the only delta of `actor`: a redaction of `ranges`, `blobs` and `blob_ranges`. It is
    /// on `main`, because that branch exists even on a replica that holds no other delta.
    pub fn new_redaction(
        actor: ActorId,
        author: Arc<str>,
        time_ms: u64,
        ranges: &[TextRange],
        blobs: &[BlobId],
        blob_ranges: &[BlobRange],
    ) -> Self {
        let id = DeltaId::new(actor, 0);
        let header = RunHeader {
            id,
            parents: Frontier::default(),
            branch: MAIN_BRANCH.into(),
            author,
            time_ms,
            cause: id,
            certainty: Certainty::Exact,
            attribution: None,
            operation: Operation::Redact {
                ranges: ranges.into(),
                blobs: blobs.into(),
                blob_ranges: blob_ranges.into(),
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

    pub(crate) fn validate_size(&self) -> Result<(), DecodeError> {
        check_limit(
            "run size in bytes",
            self.body.get_byte_count(),
            MAX_RUN_BYTES,
        )
    }

    pub(crate) fn validate_body(&self) -> Result<(), DecodeError> {
        self.validate_size()?;
        let is_matching = match self.header.operation {
            Operation::Splices { count, .. } => self.body.count_splices() == Some(count.into()),
            Operation::ExtendMessage { count, .. } => self.body.count_texts() == Some(count.into()),
            Operation::Message { .. } | Operation::Comment { .. } => {
                self.body.get_byte_count() == self.body.get_text().len()
            }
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
}
