//! The cluster secret, token secrets and the values derived from them.

use cdg_wire::ReceiptKeys;
use serde::{Deserialize, Serialize};

use crate::ClusterId;

/// Lets secret scanners recognize a leaked token.
const TOKEN_PREFIX: &str = "cdg_";
/// It has the version of the format, and starts like every token, for secret scanners.
pub(crate) const SIGN_ON_TOKEN_PREFIX: &str = "cdg_s1_";
/// Precedes the token of a client that asks for a restore drill.
pub const DRILL_TOKEN_PREFIX: &str = "drill-";
const NODE_TOKEN_SEPARATOR: &str = "+";
/// Follows the node token of a scan worker. To release 0.3.1 it is a second token, which it ignores.
pub(crate) const SCANNER_TOKEN_SUFFIX: &str = "+scanner";
/// Follows the node token, and precedes in hexadecimal the user for whom the node acts. Release 0.4 ignores it.
pub(crate) const USER_TOKEN_INFIX: &str = "+user=";

/// The key whose possession makes a process a member of the cluster. It is never transmitted.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterSecret(#[serde(with = "hex")] [u8; 32]);

impl ClusterSecret {
    pub(crate) fn generate() -> Self {
        Self(rand::random())
    }

    /// Returns `inherited_key`, or else the key of a cluster that was created with this secret.
    pub(crate) fn select_result_key(&self, inherited_key: Option<ResultKey>) -> ResultKey {
        inherited_key
            .unwrap_or_else(|| ResultKey(blake3::derive_key("cdg blob result key", &self.0)))
    }

    /// The ID of a cluster that was created with format 1, whose configuration has no `cluster_id`.
    pub(crate) fn derive_format1_cluster_id(&self) -> ClusterId {
        let key = blake3::derive_key("cdg cluster id v1", &self.0);
        ClusterId(*key.first_chunk().expect("the key has 32 bytes"))
    }
}

/// Authenticates the recorded results of blob redactions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ResultKey(#[serde(with = "hex")] pub(crate) [u8; 32]);

/// The secrets that prove membership. During a rotation a node presents and accepts both, so it works
/// with nodes that have only the old one and with nodes that have only the new one.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberSecrets {
    pub(crate) secret: ClusterSecret,
    pub(crate) previous_secret: Option<ClusterSecret>,
}

impl From<ClusterSecret> for MemberSecrets {
    fn from(secret: ClusterSecret) -> Self {
        Self {
            secret,
            previous_secret: None,
        }
    }
}

impl MemberSecrets {
    /// Returns the token with which a node acts as a client of its own cluster.
    pub fn derive_node_token(&self) -> String {
        self.list_node_tokens().join(NODE_TOKEN_SEPARATOR)
    }

    /// Drops `previous_secret` if `stored` has `secret` without it, and so is from after that rotation.
    pub(crate) fn remove_retired_secret(&mut self, stored: &Self) {
        let is_stored = |secret: &ClusterSecret| {
            stored.secret == *secret || stored.previous_secret.as_ref() == Some(secret)
        };
        if is_stored(&self.secret) {
            self.previous_secret.take_if(|secret| !is_stored(secret));
        }
    }

    pub(crate) fn list_node_tokens(&self) -> Vec<String> {
        let secrets = std::iter::once(&self.secret).chain(&self.previous_secret);
        secrets
            .map(|secret| format_token_secret(&blake3::derive_key("cdg node token v1", &secret.0)))
            .collect()
    }

    pub(crate) fn derive_handshake_keys(&self) -> [[u8; 32]; 2] {
        self.derive_keys("cdg peer handshake v1")
    }

    pub(crate) fn derive_receipt_keys(&self) -> ReceiptKeys {
        self.derive_keys("cdg blob receipt v1")
    }

    /// Both keys are equal outside a rotation.
    pub(crate) fn derive_keys(&self, context: &str) -> [[u8; 32]; 2] {
        [
            &self.secret,
            self.previous_secret.as_ref().unwrap_or(&self.secret),
        ]
        .map(|secret| blake3::derive_key(context, &secret.0))
    }
}

/// The only form in which nodes store a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenHash(#[serde(with = "hex")] pub(crate) [u8; 32]);

impl TokenHash {
    /// Hashes the secret part of `token`, without its certificate pin.
    pub(crate) fn compute(token: &str) -> Self {
        let (secret, _) = cdg_wire::split_token(token);
        Self(blake3::hash(secret.as_bytes()).into())
    }

    /// Hashes each secret of `token`. Only a node token can have two.
    pub(crate) fn compute_alternatives(token: &str) -> impl Iterator<Item = Self> {
        token.splitn(2, NODE_TOKEN_SEPARATOR).map(Self::compute)
    }

    /// Returns the public identifier by which logs and commands name the token.
    pub fn get_id(&self) -> String {
        hex::encode(&self.0[..8])
    }
}

pub(crate) fn generate_token_secret() -> String {
    format_token_secret(&rand::random::<[u8; 20]>())
}

pub(crate) fn append_certificate_pin(secret: String, certificate_pin: Option<String>) -> String {
    match certificate_pin {
        Some(pin) => format!("{secret}.{pin}"),
        None => secret,
    }
}

fn format_token_secret(bytes: &[u8]) -> String {
    format!("{TOKEN_PREFIX}{}", hex::encode(bytes))
}
