//! The evidence that links a run to its cause, and restored or moved text to its origin.

use std::sync::Arc;

use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_CANDIDATE_COUNT, MAX_NAME_BYTES, check_limit};
use crate::{CharacterId, DecodeError, FileId};

/// How a link was established. The order is from the strongest evidence to the weakest.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Certainty {
    /// The writer reported the link.
    #[default]
    Exact = 0,
    /// The link is the only candidate, or the best one.
    Inferred = 1,
    /// No candidate could be chosen.
    Unknown = 2,
}

impl TryFrom<u8> for Certainty {
    type Error = DecodeError;

    fn try_from(code: u8) -> Result<Self, DecodeError> {
        [Self::Exact, Self::Inferred, Self::Unknown]
            .get(usize::from(code))
            .copied()
            .ok_or(DecodeError::Invalid("unknown certainty"))
    }
}

/// The fields of a run header that few runs have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attribution {
    /// The messages that may have caused the run. They are delivered before it.
    pub candidates: Box<[DeltaId]>,
    /// Only a run of one splice has an origin.
    pub origin: Option<Origin>,
}

/// The earlier text that a splice restores or moves: consecutive characters of one delta.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// `None` for the splice's own thread. `character` and `message` are then delivered first.
    pub thread: Option<Arc<str>>,
    pub file: FileId,
    /// The origin of the first inserted character.
    pub character: CharacterId,
    /// The message that caused `character`.
    pub message: DeltaId,
    /// The author of `character`.
    pub author: Arc<str>,
    pub certainty: Certainty,
}

impl Attribution {
    pub(crate) fn list_dependencies(&self) -> impl Iterator<Item = DeltaId> + '_ {
        let local_origin = self.origin.iter().filter(|origin| origin.thread.is_none());
        let origin_ids = local_origin.flat_map(|origin| [origin.character.delta, origin.message]);
        self.candidates.iter().copied().chain(origin_ids)
    }

    pub(crate) fn get_max_encoded_bytes(&self) -> usize {
        let get_origin_bytes = |origin: &Origin| {
            80 + origin.author.len() + origin.thread.as_deref().map_or(0, str::len)
        };
        8 + 16 * self.candidates.len() + self.origin.as_ref().map_or(0, get_origin_bytes)
    }

    pub(crate) fn validate(&self) -> Result<(), DecodeError> {
        if let Some(Origin { thread, author, .. }) = &self.origin {
            let thread_bytes = thread.as_deref().map_or(0, str::len);
            check_limit("origin thread name length", thread_bytes, MAX_NAME_BYTES)?;
            check_limit("origin author length", author.len(), MAX_NAME_BYTES)?;
        }
        check_limit(
            "candidate count",
            self.candidates.len(),
            MAX_CANDIDATE_COUNT,
        )
    }
}
