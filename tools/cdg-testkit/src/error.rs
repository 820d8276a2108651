//! The error type of the crate.

use std::io;
use std::process::ExitStatus;
use std::time::Duration;

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("failed to {operation}")]
    Io {
        operation: &'static str,
        source: io::Error,
    },
    #[error("invalid JSON in process output")]
    Json(#[from] serde_json::Error),
    #[error("timed out after {timeout:?} waiting until {description}")]
    Timeout {
        description: String,
        timeout: Duration,
    },
    #[error("{command} failed ({status}): {stderr}")]
    CommandFailed {
        command: String,
        status: ExitStatus,
        stderr: String,
    },
    #[error("cdg rpc returned error {kind}: {message}")]
    Rpc { kind: String, message: String },
    #[error("cdg rpc (pid {pid}) closed its standard output: {status}")]
    RpcClosed { pid: u32, status: String },
    #[error("no range of {count} free ports found")]
    NoFreePorts { count: u16 },
}

impl Error {
    /// Returns `data.kind` of a JSON-RPC error.
    pub fn get_rpc_kind(&self) -> Option<&str> {
        match self {
            Self::Rpc { kind, .. } => Some(kind),
            _ => None,
        }
    }

    pub(crate) fn wrap_io(operation: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { operation, source }
    }
}
