//! Deltas and their columnar encoding.
//!
//! Deltas exist only as [`Run`]s: consecutive deltas of one actor with one cause and one target.
//! A saved delta is immutable, except that a redaction replaces some of its text. Runs can be joined
//! and sliced. They are sent and stored in self-contained [`Chunk`]s; live connections use the
//! smaller [`StreamEncoder`] form.

mod attribution;
pub mod binary;
mod body;
mod chunk;
mod conflict_record;
mod content_range;
mod edit;
pub mod encodings;
mod error;
mod external_id_table;
pub mod format1;
mod git_record;
mod header_codec;
mod ids;
mod joining;
mod keystroke_times;
pub mod limits;
mod line_scan;
mod manifest;
mod message_group;
mod path;
mod redaction;
mod revival;
mod run;
mod series;
mod stream;
mod times;
mod transcript;

pub use attribution::{Attribution, Certainty, Origin};
pub use body::{RunBody, Splice, SpliceWriter, split_at_scalar};
pub use chunk::{Chunk, FileBodies, TranscriptCheck};
pub use conflict_record::ConflictRecord;
pub use content_range::{BlobRange, TextRange, join_ranges};
pub use edit::{Edit, EditKind, Edits};
pub use error::DecodeError;
pub use external_id_table::{ExternalIdHash, ExternalIdTable};
pub use git_record::GitRecord;
pub use ids::{BlobId, CharacterId, FileId};
pub use joining::{DeltaContent, DeltaHasher, join_runs};
pub use keystroke_times::KeystrokeTimes;
pub use manifest::{ManifestEntry, decode_manifest_part, encode_manifest};
pub use message_group::GroupedMessage;
pub use path::{PathError, validate_path};
pub use redaction::{
    REDACTION_PLACEHOLDER, convert_to_byte_ranges, list_redacted_parts, redact_blob,
};
pub use revival::Revival;
pub use run::{
    BASE_FORMAT, FileMode, LATEST_FORMAT, MAIN_BRANCH, MODEL_AUTHOR_PREFIX, Operation, Role, Run,
    RunHeader,
};
pub use series::{RunSeries, SeriesKind, SeriesTable};
pub use stream::{StreamDecoder, StreamEncoder};
pub use transcript::TranscriptDigest;

/// The author of a change that an agent's process or a person may have made.
pub const UNKNOWN_AUTHOR: &str = "unknown";
