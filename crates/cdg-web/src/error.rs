//! Errors and their HTTP form.

use axum::http::StatusCode;
use cdg_core::ErrorKind;

use crate::JsonResponse;

#[derive(Clone, Debug, serde::Serialize, thiserror::Error)]
#[error("{message}")]
pub struct WebError {
    kind: ErrorKind,
    message: String,
}

impl WebError {
    pub fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self {
            kind,
            message: message.to_string(),
        }
    }
}

impl From<cdg_core::Error> for WebError {
    fn from(error: cdg_core::Error) -> Self {
        Self::new(error.get_kind(), error)
    }
}

impl From<cdg_client::Error> for WebError {
    fn from(error: cdg_client::Error) -> Self {
        Self::new(error.get_kind(), error)
    }
}

impl From<cdg_client::StoreError> for WebError {
    fn from(error: cdg_client::StoreError) -> Self {
        Self::new(error.get_kind(), error)
    }
}

impl From<WebError> for JsonResponse {
    fn from(error: WebError) -> Self {
        let status = match error.kind {
            ErrorKind::NotFound => StatusCode::NOT_FOUND,
            ErrorKind::AlreadyExists
            | ErrorKind::OutOfRange
            | ErrorKind::InvalidArgument
            | ErrorKind::LimitExceeded => StatusCode::BAD_REQUEST,
            ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorKind::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorKind::Corrupt | ErrorKind::Storage => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self {
            status,
            ..Self::new(&serde_json::json!(error))
        }
    }
}
