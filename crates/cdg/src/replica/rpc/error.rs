//! The JSON-RPC error object, and its construction from the library's errors.

use cdg_client::{ErrorKind, StoreError};
use cdg_graph::DeltaId;
use cdg_sync::SyncError;

pub const PARSE_ERROR: i32 = -32700;
pub const INVALID_REQUEST: i32 = -32600;
pub const METHOD_NOT_FOUND: i32 = -32601;
const INVALID_PARAMETERS: i32 = -32602;
const APPLICATION_ERROR: i32 = -32000;

pub type Result<T> = std::result::Result<T, RpcError>;

#[derive(Debug, serde::Serialize)]
pub struct RpcError {
    code: i32,
    pub message: String,
    data: ErrorData,
    /// A delta whose transcript would let the request succeed.
    #[serde(skip)]
    pub missing_transcript: Option<DeltaId>,
}

#[derive(Debug, serde::Serialize)]
struct ErrorData {
    kind: ErrorKind,
}

impl RpcError {
    /// Messages can quote the input, which can be megabytes long.
    const MAX_MESSAGE_BYTES: usize = 1024;

    pub fn new(kind: ErrorKind, message: impl ToString) -> Self {
        let code = match kind {
            ErrorKind::InvalidArgument => INVALID_PARAMETERS,
            _ => APPLICATION_ERROR,
        };
        let mut message = message.to_string();
        if message.len() > Self::MAX_MESSAGE_BYTES {
            let start = message.floor_char_boundary(Self::MAX_MESSAGE_BYTES / 2);
            let end = message.ceil_char_boundary(message.len() - Self::MAX_MESSAGE_BYTES / 2);
            message.replace_range(start..end, "...");
        }
        Self {
            code,
            message,
            data: ErrorData { kind },
            missing_transcript: None,
        }
    }

    pub fn is_parse_error(&self) -> bool {
        self.code == PARSE_ERROR
    }

    pub fn with_code(self, code: i32) -> Self {
        Self { code, ..self }
    }
}

impl From<cdg_client::Error> for RpcError {
    fn from(error: cdg_client::Error) -> Self {
        match error {
            cdg_client::Error::Document(error) => error.into(),
            error => Self::new(error.get_kind(), error),
        }
    }
}

impl From<cdg_core::Error> for RpcError {
    fn from(error: cdg_core::Error) -> Self {
        Self {
            missing_transcript: match error {
                cdg_core::Error::MissingTranscript(delta) => Some(delta),
                _ => None,
            },
            ..Self::new(error.get_kind(), error)
        }
    }
}

impl From<StoreError> for RpcError {
    fn from(error: StoreError) -> Self {
        Self::new(error.get_kind(), error)
    }
}

impl From<SyncError> for RpcError {
    fn from(error: SyncError) -> Self {
        let kind = match error {
            SyncError::Unavailable(_) => ErrorKind::Unavailable,
            SyncError::Unauthorized(_) => ErrorKind::Unauthorized,
            SyncError::NotFound(_) => ErrorKind::NotFound,
            SyncError::Invalid(_) => ErrorKind::InvalidArgument,
            SyncError::LimitExceeded(_) => ErrorKind::LimitExceeded,
            SyncError::Corrupt(_) => ErrorKind::Corrupt,
            SyncError::Storage(_) => ErrorKind::Storage,
        };
        Self::new(kind, error)
    }
}
