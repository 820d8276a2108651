//! One run of the authorization code flow. Nodes store nothing for it, so any of them can finish it.
//!
//! The browser holds a random key in a cookie. The nonce and the PKCE verifier derive from that key,
//! and it authenticates the `state`, so a response is useless in any other browser.

use std::num::NonZeroU16;

use openidconnect::{CsrfToken, Nonce, PkceCodeVerifier};
use serde::{Deserialize, Serialize};

/// Where the token goes.
#[derive(Serialize, Deserialize)]
pub(super) enum Destination {
    /// The viewer, with the fragment of its location.
    Viewer(String),
    /// `cdg login --oidc`, which listens on loopback and expects `code` back.
    Command { port: NonZeroU16, code: u128 },
    /// A page that shows the token, for a command on another machine.
    Page,
}

pub(super) struct Attempt([u8; 32]);

impl Attempt {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn parse_cookie(value: &str) -> Option<Self> {
        hex::FromHex::from_hex(value).ok().map(Self)
    }

    pub fn format_cookie(&self) -> String {
        hex::encode(self.0)
    }

    pub fn derive_nonce(&self) -> Nonce {
        Nonce::new(hex::encode(blake3::derive_key(
            "cdg sign-on nonce v1",
            &self.0,
        )))
    }

    pub fn derive_verifier(&self) -> PkceCodeVerifier {
        PkceCodeVerifier::new(hex::encode(blake3::derive_key(
            "cdg sign-on verifier v1",
            &self.0,
        )))
    }

    pub fn create_state(&self, destination: &Destination) -> CsrfToken {
        let payload = postcard::to_allocvec(destination).expect("destinations are serializable");
        let code = blake3::keyed_hash(&self.0, &payload);
        CsrfToken::new(format!("{}{code}", hex::encode(payload)))
    }

    /// Returns `None` unless this attempt has created `state`.
    pub fn verify_state(&self, state: &str) -> Option<Destination> {
        let bytes = hex::decode(state).ok()?;
        let (payload, code) = bytes.split_last_chunk::<32>()?;
        // The comparison takes constant time.
        (blake3::keyed_hash(&self.0, payload) == *code)
            .then(|| postcard::from_bytes(payload).ok())?
    }
}
