//! The errors of a sync.

use super::StoreError;
use crate::Refusal;

/// Only [`SyncError::Unavailable`] is retried within a sync. The others end it at once.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyncError {
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Unauthorized(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    LimitExceeded(String),
    #[error("{0}")]
    Corrupt(String),
    #[error("{0}")]
    Storage(String),
}

impl SyncError {
    /// Returns the error for a server that breaks the protocol. Another node may do better.
    pub fn from_protocol_violation(description: impl std::fmt::Display) -> Self {
        Self::Unavailable(format!("invalid reply from the server: {description}"))
    }
}

impl From<Refusal> for SyncError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Redirect { .. } => Self::Unavailable(refusal.to_string()),
            Refusal::Retry { reason, .. } => Self::Unavailable(reason),
            Refusal::Unauthorized(message) => Self::Unauthorized(message),
            Refusal::NotFound(message) => Self::NotFound(message),
            Refusal::Invalid(message) => Self::Invalid(message),
            Refusal::LimitExceeded(message) => Self::LimitExceeded(message),
        }
    }
}

impl From<StoreError> for SyncError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Stale => Self::Unavailable(error.to_string()),
            StoreError::Corrupt(message) => Self::Corrupt(message),
            StoreError::Storage(message) => Self::Storage(message),
        }
    }
}
