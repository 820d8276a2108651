//! The errors of a sign-on.

/// Why a sign-on has failed. The messages are shown to the user.
#[derive(Debug, thiserror::Error)]
pub enum SignOnError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unavailable(String),
}
