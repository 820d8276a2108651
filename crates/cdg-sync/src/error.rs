//! The errors of a sync.

use std::path::PathBuf;
use std::time::Duration;

use cdg_delta::BlobId;
use cdg_graph::DeltaId;
use cdg_wire::{Refusal, ThreadName};

use super::StoreError;

/// The variant says what the caller can do, and its [`Cause`] what has happened. Only
/// [`SyncError::Unavailable`] is retried within a sync. The others end it at once.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyncError {
    #[error(transparent)]
    Unavailable(Cause),
    #[error(transparent)]
    Unauthorized(Cause),
    #[error(transparent)]
    NotFound(Cause),
    #[error(transparent)]
    Invalid(Cause),
    #[error(transparent)]
    LimitExceeded(Cause),
    #[error(transparent)]
    Corrupt(Cause),
    #[error(transparent)]
    Storage(Cause),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Cause {
    /// The description that a node, the store or the caller gave.
    #[error("{0}")]
    Reported(String),

    #[error("no server is configured: run `cdg login`, set CDG_SERVER or pass --server")]
    NoServer,
    #[error("no token is configured: set CDG_TOKEN or run `cdg login`")]
    NoToken,
    #[error("invalid server address {address:?}: expected HOST:PORT or https://HOST[:PORT][/PATH]")]
    InvalidAddress { address: String },
    #[error("invalid CDG_CACHE {address:?}: expected HOST:PORT")]
    InvalidCacheAddress { address: String },
    #[error("invalid CDG_ADDRESS_MAP entry {entry:?}: expected ADVERTISED=REACHABLE")]
    InvalidAddressMapping { entry: String },
    /// It omits the URL, which may have a password.
    #[error(
        "the proxy in HTTPS_PROXY or ALL_PROXY is not a valid http:// or https:// URL, and SOCKS is not \
         supported: set HTTPS_PROXY to an HTTP proxy, or add {host} to NO_PROXY to connect directly"
    )]
    UnsupportedProxy { host: String },
    #[error("cannot read certificates from {}: {reason}", path.display())]
    UnreadableCertificates { path: PathBuf, reason: String },
    /// A local step before any connection has failed.
    #[error("cannot {step}: {reason}")]
    Setup { step: &'static str, reason: String },

    /// With one reason for each address and route that was tried.
    #[error("connection to {address} failed: {}", reasons.join("; "))]
    Connection {
        address: String,
        reasons: Vec<String>,
    },
    #[error(
        "the certificate of {address} is not trusted ({reason}): check CDG_TOKEN and CDG_CA_FILE"
    )]
    UntrustedCertificate { address: String, reason: String },
    #[error("{address} did not respond within {timeout_ms} ms")]
    SilentServer { address: String, timeout_ms: u64 },
    #[error(
        "{address} has reached max_connections; this client is at position {position} in its queue"
    )]
    Queued { address: String, position: u32 },
    #[error("no server responded within {timeout_ms} ms")]
    RequestTimeout { timeout_ms: u64 },
    #[error("follower {address} is behind")]
    LaggingFollower { address: String },
    #[error("cache {address} is not used: {reason}")]
    FailedCache { address: String, reason: String },
    #[error("invalid reply from the server: {description}")]
    ProtocolViolation { description: String },
    #[error("sync did not finish within {} ms{}", timeout.as_millis(), format_suffix(last_error))]
    Deadline {
        timeout: Duration,
        last_error: Option<Box<SyncError>>,
    },
    #[error("sync made no progress for {} ms{}", timeout.as_millis(), format_suffix(last_error))]
    NoProgress {
        timeout: Duration,
        last_error: Option<Box<SyncError>>,
    },

    #[error(
        "{address} is not the cluster that this store of thread {thread} has synced with, so \
         nothing was sent or received: check CDG_SERVER, or run `cdg sync --adopt-cluster` to move \
         the store and its whole history there"
    )]
    OtherCluster { address: String, thread: ThreadName },
    #[error(
        "{address} belongs to a cluster that a restore has replaced, and this store of thread \
         {thread} has synced with its successor: stop that node or check CDG_SERVER; \
         `cdg sync --adopt-cluster` returns the store to the earlier cluster"
    )]
    SupersededCluster { address: String, thread: ThreadName },
    #[error(
        "{address} belongs to a restore of the cluster, and another configured server may still run \
         the original: list only one of the two in CDG_SERVER, or stop the other"
    )]
    UnconfirmedRestore {
        address: String,
        timeline: u64,
        known_timeline: u64,
    },
    #[error(
        "{later_address} belongs to a restore of the cluster at {earlier_address}, and both are \
         running, so this store syncs with neither: stop the nodes that are no longer used, or \
         remove them from CDG_SERVER"
    )]
    ConflictingRestores {
        earlier_address: String,
        later_address: String,
    },
    #[error(
        "the cluster has lost deltas of this thread, and another thread may have taken its name: \
         run `cdg sync` in its checkout, and then open the store again"
    )]
    UnconfirmedName,
    #[error(
        "user {user:?} lacks the write role in project {project:?}: the store keeps its \
         unacknowledged saves, and downloads continue"
    )]
    MissingWriteRole { user: String, project: String },
    #[error("{address} refuses uploads: it is overloaded or its disk is full")]
    RefusedUploads { address: String },
    #[error("the cluster has rejected {attempt_count} uploads of blob {blob}")]
    RejectedBlob { blob: BlobId, attempt_count: u8 },
    #[error("a saved delta names blob {blob}, which neither the store nor the cluster has")]
    LostBlob { blob: BlobId },
    #[error(
        "the cluster lost the transcript from delta {first_delta} on in a restore, and no replica \
         that holds it has synced since"
    )]
    LostTranscript { first_delta: DeltaId },
    #[error(
        "this replica's state hash differs from another replica's at the same version: run \
         `cdg verify` on both"
    )]
    StateHashMismatch,
}

fn format_suffix(error: &Option<Box<SyncError>>) -> String {
    (error.as_ref().map(|error| format!(": {error}"))).unwrap_or_default()
}

impl Cause {
    pub fn from_setup_error(step: &'static str, error: impl std::fmt::Display) -> Self {
        let reason = error.to_string();
        Self::Setup { step, reason }
    }
}

impl<T: Into<String>> From<T> for Cause {
    fn from(description: T) -> Self {
        Self::Reported(description.into())
    }
}

impl SyncError {
    /// Whether the host withholds earlier content until it has searched that for a redacted text.
    pub fn is_pending_scan(&self) -> bool {
        matches!(self, Self::Unavailable(_))
            && self.to_string().contains(cdg_wire::PENDING_SCAN_REASON)
    }

    /// Returns the error for a server that breaks the protocol. Another node may do better.
    pub fn from_protocol_violation(description: impl std::fmt::Display) -> Self {
        let description = description.to_string();
        Self::Unavailable(Cause::ProtocolViolation { description })
    }
}

impl From<Refusal> for SyncError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Redirect { .. } => Self::Unavailable(refusal.to_string().into()),
            Refusal::Retry { reason, .. } => Self::Unavailable(reason.into()),
            Refusal::Unauthorized(message) => Self::Unauthorized(message.into()),
            Refusal::NotFound(message) => Self::NotFound(message.into()),
            Refusal::Invalid(message) => Self::Invalid(message.into()),
            Refusal::LimitExceeded(message) => Self::LimitExceeded(message.into()),
        }
    }
}

impl From<StoreError> for SyncError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Stale => Self::Unavailable(error.to_string().into()),
            StoreError::UnconfirmedName => Self::Invalid(Cause::UnconfirmedName),
            StoreError::NameCheck { error, .. } => error,
            StoreError::Corrupt(message) => Self::Corrupt(message.into()),
            StoreError::Storage(message) => Self::Storage(message.into()),
        }
    }
}
