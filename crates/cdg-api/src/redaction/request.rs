//! What to erase.

use std::time::Duration;

use cdg_client::sync::ServerConfig;
use cdg_delta::BlobId;
use cdg_graph::DeltaId;

use super::file_range::FileRange;

pub struct Request {
    pub target: Target,
    /// Without it, the next sync spreads the redaction.
    pub server: Option<ServerConfig>,
    /// How long to wait while nothing arrives from the cluster.
    pub timeout: Duration,
    /// Whether [`Target::Text`] is searched only in the current thread, instead of its project.
    pub is_thread_only: bool,
    pub is_dry_run: bool,
    /// Whether to return once the cluster has stopped serving [`Target::Text`], before it is erased there.
    pub is_detached: bool,
}

pub enum Target {
    Text(String),
    Range(FileRange),
    Message(DeltaId),
    Blob(BlobId),
}

impl Request {
    pub(super) fn get_text(&self) -> Option<&String> {
        match &self.target {
            Target::Text(text) => Some(text),
            _ => None,
        }
    }
}
