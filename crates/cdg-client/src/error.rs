//! Errors of the replica API.

use cdg_core::ErrorKind;
use cdg_graph::DeltaId;

use crate::StoreError;
use crate::sync::SyncError;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Document(#[from] cdg_core::Error),
    #[error("cannot fetch the text of delta {0}: {1}")]
    Fetch(DeltaId, SyncError),
    #[error("request ID {0:?} was used for a different request")]
    DifferentRequest(String),
    #[error("the result of a request cannot be stored or read back: {0}")]
    RequestResult(postcard::Error),
}

impl Error {
    pub fn get_kind(&self) -> ErrorKind {
        match self {
            Self::Store(error) => error.get_kind(),
            Self::Document(error) => error.get_kind(),
            Self::Fetch(..) => ErrorKind::Unavailable,
            Self::DifferentRequest(_) => ErrorKind::AlreadyExists,
            Self::RequestResult(_) => ErrorKind::InvalidArgument,
        }
    }
}
