//! A conflict, as it is listed.

use std::sync::Arc;

use cdg_graph::{DeltaId, Frontier};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// Concurrent splices changed the same line or adjacent lines.
    Overlap,
    /// Concurrent renames gave one file different paths.
    Rename,
    /// Several files, or a file and a directory, have the same path.
    PathCollision,
    /// A change that is concurrent with a removal kept the file.
    EditRemove,
    /// Concurrent writes gave one file different binary contents, or binary content and text.
    Binary,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Conflict {
    pub kind: ConflictKind,
    pub path: Arc<str>,
    /// The messages that caused the conflicting deltas, sorted.
    pub messages: Vec<DeltaId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub offset: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub length: Option<u64>,
    /// The causally maximal conflicting deltas.
    #[serde(skip)]
    pub deltas: Frontier,
    /// The edits whose messages and authors stand for the sides. An overlap has one for each of `deltas`.
    #[serde(skip)]
    pub edits: Vec<DeltaId>,
}
