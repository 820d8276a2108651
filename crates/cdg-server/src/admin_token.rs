//! The administrator token, which has every role and needs no quorum.
//!
//! Each rotation gives it the next *generation*. That number is in the token itself, in each node's
//! configuration, and in a record of the token shard. Invariant: a node accepts only the token of the
//! highest generation that it has seen.

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use crate::TokenHash;
use crate::secret::generate_token_secret;

/// Precedes the generation at the end of a token's secret. The first token has neither.
const GENERATION_SEPARATOR: &str = "_g";

/// Of two concurrent rotations, the greater hash wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AdminTokenRecord {
    pub generation: u64,
    pub hash: TokenHash,
}

impl AdminTokenRecord {
    pub fn from_token(token: &str) -> Self {
        let parts = cdg_wire::split_token(token)
            .0
            .rsplit_once(GENERATION_SEPARATOR);
        Self {
            generation: parts
                .and_then(|(_, number)| number.parse().ok())
                .unwrap_or(0),
            hash: TokenHash::compute(token),
        }
    }
}

pub(crate) fn generate_admin_secret(generation: u64) -> String {
    match generation {
        0 => generate_token_secret(),
        _ => format!(
            "{}{GENERATION_SEPARATOR}{generation}",
            generate_token_secret()
        ),
    }
}

/// The token that a node accepts, with the signal that ends its connections.
pub(crate) struct CurrentAdminToken(RwLock<(AdminTokenRecord, CancellationToken)>);

impl CurrentAdminToken {
    pub fn new(configured: AdminTokenRecord) -> Self {
        Self(RwLock::new((configured, CancellationToken::new())))
    }

    pub fn get_record(&self) -> AdminTokenRecord {
        self.0.read().0
    }

    /// Returns the signal of its replacement, if `hash` is that of the current token.
    pub fn accept_hash(&self, hash: TokenHash) -> Option<CancellationToken> {
        let (record, replacement) = &*self.0.read();
        (record.hash == hash).then(|| replacement.child_token())
    }

    /// Replaces the current token, unless `record` is older.
    pub fn adopt_record(&self, record: AdminTokenRecord) {
        let mut current = self.0.write();
        if record > current.0 {
            let (_, replacement) =
                std::mem::replace(&mut *current, (record, CancellationToken::new()));
            replacement.cancel();
            tracing::info!(record.generation, "the administrator token was replaced");
        }
    }
}
