//! Errors of starting, provisioning and backing up a cluster.

use std::io;
use std::path::{Path, PathBuf};

use cdg_node::NodeError;
use cdg_sync::SyncError;

#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("failed to {operation} {}", path.display())]
    File {
        operation: &'static str,
        path: PathBuf,
        source: io::Error,
    },
    #[error("invalid content in {}", path.display())]
    InvalidFile {
        path: PathBuf,
        source: Box<dyn std::error::Error + Send + Sync>,
    },
    #[error(
        "the new generation is complete, but none was pruned, because a page of generation \
         {generation} cannot be read or rewritten; repeat the backup, and if that page is damaged, \
         delete generations/{generation}.json first"
    )]
    Pruning { generation: u64, source: Box<Self> },
    #[error(
        "an earlier rotation is unfinished, and current or removed nodes may have its secret: \
         complete it with --finish, and then rotate the secret again"
    )]
    UnfinishedRotation,
    #[error(
        "a restore has replaced this cluster: a node of the restored cluster runs at {address}, the \
         address of a member. Keep this node stopped, or stop that one to return to this cluster"
    )]
    Superseded { address: String },
    #[error("invalid configuration: {0}")]
    InvalidConfig(String),
    #[error("failed to listen on {address}")]
    Listen { address: String, source: io::Error },
    #[error(
        "refusing to listen on the non-loopback address {0} without TLS: configure [tls] or set allow_plaintext"
    )]
    PlaintextListener(std::net::IpAddr),
    #[error("failed to start a thread")]
    Thread(#[source] io::Error),
    #[error("invalid TLS certificate or key")]
    Tls(#[from] rustls::Error),
    #[error("failed to generate a certificate")]
    Certificate(#[from] rcgen::Error),
    #[error("a request to object storage failed")]
    ObjectStorage(#[from] object_store::Error),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error(transparent)]
    Request(#[from] SyncError),
}

impl ServerError {
    pub(crate) fn wrap_file(
        operation: &'static str,
        path: &Path,
    ) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File {
            operation,
            path: path.to_owned(),
            source,
        }
    }

    pub(crate) fn wrap_content<E>(path: &Path) -> impl FnOnce(E) -> Self
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>>,
    {
        move |source| Self::InvalidFile {
            path: path.to_owned(),
            source: source.into(),
        }
    }
}
