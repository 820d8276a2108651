//! The error of every decoder and validator.

use crate::PathError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("input is truncated")]
    Truncated,
    #[error("checksum mismatch")]
    Checksum,
    #[error("the chunk's transcript is not stored")]
    MissingTranscript,
    #[error("unsupported format version {0}")]
    UnsupportedVersion(u8),
    #[error("malformed data: {0}")]
    Invalid(&'static str),
    #[error("{name} is {value}, above the limit of {limit}")]
    LimitExceeded {
        name: &'static str,
        value: u64,
        limit: u64,
    },
    #[error(transparent)]
    Path(#[from] PathError),
}
