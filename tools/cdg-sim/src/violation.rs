//! The checks, and the error that a failed check returns.

use serde::Serialize;
use thiserror::Error;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    /// Whatever was acknowledged or shown to any client is still served later.
    Durability,
    /// A sync or a read includes everything that was acknowledged before it started.
    Freshness,
    /// No delta is delivered before its parents, its cause or its blobs.
    CausalOrder,
    /// Every saved delta reaches every replica, once and unchanged.
    Delivery,
    /// Replicas with equal deltas have equal state hashes.
    Convergence,
    /// Exactly the inserted, undeleted characters are visible, each with its delta and message.
    Provenance,
    /// Redacted text is in no replica and no thread log.
    Erasure,
    /// The voters of each shard hold identical keys and values.
    ReplicaEquality,
    /// The timeline is new after any loss, and changes only by a restore or a forced recovery.
    Timeline,
    /// After the faults end, the cluster becomes healthy and every sync succeeds.
    Liveness,
    /// Nothing panics, and no error occurs without an injected cause.
    UnexpectedError,
}

#[derive(Clone, Debug, Error, PartialEq, Eq, Serialize)]
#[error("{check:?} check failed: {detail}")]
pub struct Violation {
    pub check: Check,
    pub detail: String,
}

impl Violation {
    pub(crate) fn new(check: Check, detail: impl ToString) -> Self {
        Self {
            check,
            detail: detail.to_string(),
        }
    }
}

impl From<cdg_core::Error> for Violation {
    fn from(error: cdg_core::Error) -> Self {
        Self::new(Check::UnexpectedError, error)
    }
}

impl From<cdg_delta::DecodeError> for Violation {
    fn from(error: cdg_delta::DecodeError) -> Self {
        Self::new(Check::UnexpectedError, error)
    }
}

/// Returns a [`Violation`] of the named [`Check`] unless the condition holds.
macro_rules! ensure {
    ($check:ident, $condition:expr, $($detail:tt)+) => {
        if !$condition {
            return Err($crate::Violation::new($crate::Check::$check, format!($($detail)+)));
        }
    };
}

pub(crate) use ensure;
