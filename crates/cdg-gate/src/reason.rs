//! Why a change is held.

use std::fmt;

use serde::{Deserialize, Serialize};

/// The order is that of precedence: a hold with several hunks reports the least of their reasons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    DeletesReceivedText,
    RestoresDeletedText,
    ReversesReceivedChange,
    ReturnsToBaseline,
    DeletesAfterRestart,
    ContinuesHold,
    MovesHeldText,
}

impl fmt::Display for HoldReason {
    /// Writes a predicate whose subject is the change.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DeletesReceivedText => "deletes content that came from another directory",
            Self::RestoresDeletedText => "restores content that another directory deleted",
            Self::ReversesReceivedChange => "reverses a change that came from another directory",
            Self::ReturnsToBaseline => "discards uncommitted work that is already shared",
            Self::DeletesAfterRestart => "deletes content and was found after a restart or a copy",
            Self::ContinuesHold => "edits content that is already held",
            Self::MovesHeldText => "moves text into or out of held lines",
        })
    }
}
