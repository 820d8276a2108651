//! The reasons for which a node refuses a connection or a request.

use cdg_delta::DecodeError;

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
