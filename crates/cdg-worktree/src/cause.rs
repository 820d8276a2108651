//! The cause of a change, with its author and its certainty.

use std::sync::Arc;

use cdg_client::Transaction;
use cdg_delta::{Certainty, Role};
use cdg_graph::DeltaId;
use serde::{Deserialize, Serialize};

use crate::error::Result;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
enum CauseMessage {
    Stored(DeltaId),
    /// A `system` message, which is written when a change first needs it.
    Deferred {
        text: Arc<str>,
        external_id: Arc<str>,
    },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Cause {
    message: CauseMessage,
    certainty: Certainty,
    candidates: Vec<DeltaId>,
    author: Arc<str>,
}

impl Cause {
    pub fn new(message: DeltaId, certainty: Certainty, author: &str) -> Self {
        Self {
            message: CauseMessage::Stored(message),
            certainty,
            candidates: Vec::new(),
            author: author.into(),
        }
    }

    /// Stands for an unknown cause, by the `system` message that has `external_id` and `text`.
    pub fn create_unknown(author: &str, text: &str, external_id: &str) -> Self {
        Self {
            message: CauseMessage::Deferred {
                text: text.into(),
                external_id: external_id.into(),
            },
            certainty: Certainty::Unknown,
            candidates: Vec::new(),
            author: author.into(),
        }
    }

    /// As [`Self::create_unknown`], for a change whose author is certain.
    pub fn create_exact(author: &str, text: &str, external_id: &str) -> Self {
        Self {
            certainty: Certainty::Exact,
            ..Self::create_unknown(author, text, external_id)
        }
    }

    /// Returns `None` for a `system` message that is not written yet.
    pub fn get_message(&self) -> Option<DeltaId> {
        match self.message {
            CauseMessage::Stored(message) => Some(message),
            CauseMessage::Deferred { .. } => None,
        }
    }

    pub fn with_candidates(&self, candidates: impl Iterator<Item = DeltaId>) -> Self {
        Self {
            candidates: candidates.collect(),
            ..self.clone()
        }
    }

    /// Returns this cause with each stored message replaced. It is `None` if `replace` drops its own message.
    pub fn replace_messages(
        &self,
        mut replace: impl FnMut(DeltaId) -> Result<Option<DeltaId>>,
    ) -> Result<Option<Self>> {
        let mut cause = self.with_candidates(std::iter::empty());
        if let CauseMessage::Stored(message) = &mut cause.message {
            let Some(replacement) = replace(*message)? else {
                return Ok(None);
            };
            *message = replacement;
        }
        for &candidate in &self.candidates {
            cause.candidates.extend(replace(candidate)?);
        }
        Ok(Some(cause))
    }

    /// Writes a `system` message, and makes it the cause of the transaction's later writes.
    pub fn begin_system_change(
        transaction: &mut Transaction<'_>,
        author: &str,
        text: &str,
    ) -> Result<DeltaId> {
        transaction.set_author(author);
        let message = transaction.append_message(Role::System, text, None, None)?;
        Self::new(message, Certainty::Exact, author).apply_to(transaction)?;
        Ok(message)
    }

    /// Makes this the cause of the transaction's later writes.
    pub fn apply_to(&self, transaction: &mut Transaction<'_>) -> cdg_core::Result<()> {
        transaction.set_author(&self.author);
        let message = match &self.message {
            CauseMessage::Stored(message) => *message,
            CauseMessage::Deferred { text, external_id } => {
                transaction.append_message(Role::System, text, None, Some(external_id))?
            }
        };
        transaction.set_attributed_cause(Some(message), self.certainty, &self.candidates)
    }
}
