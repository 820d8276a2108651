//! Tokens that the holder of another token obtains for one thread.
//!
//! A node signs their claims with a key that it derives from the cluster secret, and stores nothing, so
//! their number costs nothing. Each use also verifies the stored token from which they descend.

use cdg_wire::{AccessRole, DELEGATED_TOKEN_PREFIX, ThreadName};
use serde::{Deserialize, Serialize};

use crate::TokenHash;
use crate::secret::MemberSecrets;

#[derive(Serialize, Deserialize)]
pub(crate) struct Claims {
    /// The stored or configured token that was delegated first.
    pub root: TokenHash,
    pub thread: String,
    pub role: AccessRole,
    pub expires_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct DelegationRequest {
    pub token: String,
    pub thread: String,
    pub role: AccessRole,
    pub lifetime_ms: u64,
}

#[derive(Serialize, Deserialize)]
pub struct DelegatedToken {
    pub token: String,
    pub user: String,
    pub thread: String,
    pub role: AccessRole,
    pub expires_ms: u64,
}

/// During a rotation, it signs with the old secret, which every node has, and accepts both.
pub(crate) struct TokenSigner([[u8; 32]; 2]);

impl TokenSigner {
    pub fn new(secrets: &MemberSecrets) -> Self {
        Self(secrets.derive_keys("cdg delegated token v1"))
    }

    pub fn sign_claims(&self, claims: &Claims) -> String {
        let payload = postcard::to_extend(claims, Vec::new()).expect("claims are serializable");
        let code = blake3::keyed_hash(&self.0[1], &payload);
        format!("{DELEGATED_TOKEN_PREFIX}{}{code}", hex::encode(payload))
    }

    /// Returns `None` for a token of another kind.
    pub fn verify_claims(&self, token: &str) -> Option<Result<(Claims, ThreadName), &'static str>> {
        let encoded = cdg_wire::split_token(token)
            .0
            .strip_prefix(DELEGATED_TOKEN_PREFIX)?;
        let decode_claims = || {
            let bytes = hex::decode(encoded).ok()?;
            let (payload, code) = bytes.split_last_chunk::<32>()?;
            // The comparison takes constant time.
            (self.0.iter()).find(|key| blake3::keyed_hash(key, payload) == *code)?;
            let claims: Claims = postcard::from_bytes(payload).ok()?;
            let thread = claims.thread.parse().ok()?;
            Some((claims, thread))
        };
        Some(decode_claims().ok_or("the delegated token is damaged, or belongs to another cluster or an earlier cluster secret"))
    }
}
