//! The reasons for which a node refuses a connection or a request.

use cdg_delta::DecodeError;

use crate::store::ReadError;

/// A failed read is repaired from peers, which takes longer than an election.
const READ_ERROR_RETRY_DELAY_MS: u32 = 250;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("redirected to {address}")]
    Redirect { address: String },
    #[error("{reason}; retry in {delay_ms} ms")]
    Retry { delay_ms: u32, reason: String },
    #[error("{0}")]
    Unauthorized(String),
    #[error("{0}")]
    NotFound(String),
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    LimitExceeded(String),
}

impl From<DecodeError> for Refusal {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::LimitExceeded { .. } => Self::LimitExceeded(error.to_string()),
            _ => Self::Invalid(format!("cannot decode the frame: {error}")),
        }
    }
}

impl From<ReadError> for Refusal {
    fn from(error: ReadError) -> Self {
        Self::Retry {
            delay_ms: READ_ERROR_RETRY_DELAY_MS,
            reason: error.to_string(),
        }
    }
}
