//! The key and the encoding of a head view.
//!
//! ```text
//! head view = format version, postcard(key, [(file, byte count)]), file view*
//! ```
//!
//! The bytes are a function of the key, so that nodes can compare their hashes. [`cdg_text::FileView`]
//! describes the view of one file.

use bytes::Bytes;
use cdg_delta::{DecodeError, FileId};
use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use crate::index::Index;

const FORMAT_VERSION: u8 = 1;
/// Increase it with any change to the text that the merge of given splices yields.
pub const ENGINE_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadViewKey {
    pub engine_version: u32,
    /// The offset and the hash of a prefix of the thread's log that contains `version`.
    pub cursor: (u64, u64),
    pub version: Frontier,
    pub redaction_digest: [u8; 16],
}

impl HeadViewKey {
    pub(super) fn new(index: &Index, cursor: (u64, u64), version: Frontier) -> Self {
        Self {
            engine_version: ENGINE_VERSION,
            cursor,
            version,
            redaction_digest: compute_redaction_digest(index),
        }
    }

    /// Returns whether the keys differ at most in their cursors.
    pub fn has_same_files(&self, other: &Self) -> bool {
        (self.engine_version, self.redaction_digest, &self.version)
            == (other.engine_version, other.redaction_digest, &other.version)
    }
}

pub(super) fn compute_redaction_digest(index: &Index) -> [u8; 16] {
    let mut hasher = blake3::Hasher::new();
    for id in &index.redactions.ids {
        hasher.update(&id.actor.0.to_le_bytes());
        hasher.update(&id.sequence.to_le_bytes());
    }
    hasher.finalize().as_bytes().as_chunks().0[0]
}

#[derive(Clone, Debug)]
pub struct HeadView {
    pub key: HeadViewKey,
    /// Sorted by file.
    pub files: Vec<(FileId, Bytes)>,
}

impl HeadView {
    pub fn encode(&self) -> Bytes {
        let sizes = Vec::from_iter(self.files.iter().map(|(file, bytes)| (file, bytes.len())));
        let output = postcard::to_extend(&(&self.key, sizes), vec![FORMAT_VERSION]);
        let mut output = output.expect("the header is serializable");
        for (_, bytes) in &self.files {
            output.extend_from_slice(bytes);
        }
        output.into()
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, DecodeError> {
        let (&version, encoded) = bytes.split_first().ok_or(DecodeError::Truncated)?;
        if version != FORMAT_VERSION {
            return Err(DecodeError::UnsupportedVersion(version));
        }
        let ((key, sizes), mut remaining): ((_, Vec<(FileId, usize)>), _) =
            postcard::take_from_bytes(encoded)
                .map_err(|_| DecodeError::Invalid("the header of the head view is malformed"))?;
        let files = sizes.into_iter().map(|(file, byte_count)| {
            let view = remaining
                .split_off(..byte_count)
                .ok_or(DecodeError::Truncated)?;
            Ok((file, bytes.slice_ref(view)))
        });
        Ok(Self {
            key,
            files: files.collect::<Result<_, DecodeError>>()?,
        })
    }
}
