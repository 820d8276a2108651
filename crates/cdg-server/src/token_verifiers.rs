//! Recognizes each kind of token from its text alone. A new kind of credential is a new [`TokenVerifier`].

use std::sync::Arc;

use cdg_wire::ThreadName;

use crate::TokenHash;
use crate::delegated_tokens::{Claims, TokenSigner};
use crate::secret::{MemberSecrets, SCANNER_TOKEN_SUFFIX, SIGN_ON_TOKEN_PREFIX, USER_TOKEN_INFIX};

/// What a token proves.
pub(crate) enum Credential {
    Node,
    /// The scan worker of a node.
    Scanner,
    /// A node that completes a write of this user.
    Impersonation(Arc<str>),
    /// It has the access of the stored or configured token with `hash`, if that is valid.
    Stored {
        hash: TokenHash,
        /// What to do if it is not.
        advice: Option<&'static str>,
    },
    /// It has the access of its claims, within that of their root.
    Delegated(Claims, ThreadName),
}

pub(crate) trait TokenVerifier: Send + Sync {
    /// Returns `None` for a token of another kind, and the reason for one that is refused.
    fn verify_token(&self, token: &str) -> Option<Result<Credential, &'static str>>;
}

struct NodeTokens(Vec<TokenHash>);

impl TokenVerifier for NodeTokens {
    fn verify_token(&self, token: &str) -> Option<Result<Credential, &'static str>> {
        let (token, credential) = if let Some(token) = token.strip_suffix(SCANNER_TOKEN_SUFFIX) {
            (token, Credential::Scanner)
        } else if let Some((token, user)) = token.split_once(USER_TOKEN_INFIX) {
            let user = String::from_utf8(hex::decode(user).ok()?).ok()?;
            (token, Credential::Impersonation(user.into()))
        } else {
            (token, Credential::Node)
        };
        let mut hashes = TokenHash::compute_alternatives(token);
        hashes
            .any(|hash| self.0.contains(&hash))
            .then_some(Ok(credential))
    }
}

impl TokenVerifier for TokenSigner {
    fn verify_token(&self, token: &str) -> Option<Result<Credential, &'static str>> {
        Some(
            self.verify_claims(token)?
                .map(|(claims, thread)| Credential::Delegated(claims, thread)),
        )
    }
}

struct SignOnTokens;

impl TokenVerifier for SignOnTokens {
    fn verify_token(&self, token: &str) -> Option<Result<Credential, &'static str>> {
        token.starts_with(SIGN_ON_TOKEN_PREFIX).then(|| {
            Ok(Credential::Stored {
                hash: TokenHash::compute(token),
                advice: Some("sign on again, as with `cdg login --oidc`"),
            })
        })
    }
}

pub(crate) struct TokenVerifiers(Vec<Box<dyn TokenVerifier>>);

impl TokenVerifiers {
    pub fn new(secrets: &MemberSecrets) -> Self {
        let node_tokens = secrets.list_node_tokens();
        let node_hashes = node_tokens.iter().map(|token| TokenHash::compute(token));
        Self(vec![
            Box::new(NodeTokens(node_hashes.collect())),
            Box::new(TokenSigner::new(secrets)),
            Box::new(SignOnTokens),
        ])
    }

    /// A token that no verifier recognizes can only be a stored one.
    pub fn verify_token(&self, token: &str) -> Result<Credential, &'static str> {
        let result = self
            .0
            .iter()
            .find_map(|verifier| verifier.verify_token(token));
        result.unwrap_or_else(|| {
            Ok(Credential::Stored {
                hash: TokenHash::compute(token),
                advice: None,
            })
        })
    }
}
