//! Identifiers of files and blobs.

use std::fmt;
use std::str::FromStr;

use cdg_graph::DeltaId;

use crate::DecodeError;

/// The BLAKE3 hash of a blob's content.
#[derive(
    Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct BlobId(pub [u8; 32]);

impl BlobId {
    pub fn compute(content: &[u8]) -> Self {
        Self(blake3::hash(content).into())
    }
}

impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for BlobId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        hex::FromHex::from_hex(text)
            .map(Self)
            .map_err(|_| DecodeError::Invalid("a blob ID is 64 hexadecimal digits"))
    }
}

/// The identity of a character of a file, which no edit changes.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct CharacterId {
    /// The splice that inserted the character, or the import that lists its file.
    pub delta: DeltaId,
    /// The index of the character in the inserted or imported text, in Unicode scalar values.
    pub offset: u32,
}

/// The identity of a file, which a rename does not change.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum FileId {
    /// The ID of the delta that created the file.
    Created(DeltaId),
    /// Derived from path and content, so that concurrent imports of one commit agree.
    Imported([u8; 16]),
}

impl FileId {
    /// Returns the ID of the file that an import creates at `path` with the content `blob`.
    pub fn derive(path: &str, blob: BlobId) -> Self {
        let hash = blake3::keyed_hash(&blob.0, path.as_bytes());
        Self::Imported(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

impl fmt::Display for FileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Created(id) => id.fmt(formatter),
            Self::Imported(hash) => formatter.write_str(&hex::encode(hash)),
        }
    }
}
