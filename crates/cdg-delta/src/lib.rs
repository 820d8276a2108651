//! Deltas and their columnar encoding.
//!
//! Deltas exist only as [`Run`]s: consecutive deltas of one actor with one cause and one target.
//! A saved run is immutable, except that a redaction replaces some of its text. Runs are sent and
//! stored in self-contained [`Chunk`]s; live connections use the smaller [`StreamEncoder`] form.

pub mod binary;
mod body;
mod chunk;
mod edit;
mod error;
mod header_codec;
mod ids;
pub mod limits;
mod manifest;
mod path;
mod run;
mod series;
mod stream;

pub use body::{REDACTION_PLACEHOLDER, RunBody, Splice, SpliceWriter, split_at_scalar};
pub use chunk::{Chunk, ChunkBodies, decode_header_section};
pub use edit::{Edit, EditKind, Edits};
pub use error::DecodeError;
pub use ids::{BlobId, FileId};
pub use manifest::{ManifestEntry, decode_manifest_part, encode_manifest};
pub use path::{PathError, validate_path};
pub use run::{FileMode, MAIN_BRANCH, Operation, Role, Run, RunHeader, TextRange};
pub use series::{RunSeries, SeriesTable, decode_summary, encode_summary};
pub use stream::{StreamDecoder, StreamEncoder};
