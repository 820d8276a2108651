//! The reasons for which a node refuses a connection or a request.

use cdg_delta::DecodeError;

/// Part of the reason of each refusal that waits for the scan after a redaction.
pub const PENDING_SCAN_REASON: &str = "is being searched for a redacted text";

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
