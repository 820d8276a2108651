//! Sign-on with an OpenID Connect provider. `docs/sign-on.md` describes it.
//!
//! The cluster is the provider's only client, and exchanges a verified identity for an ordinary stored
//! token. So revocation, delegation and every check of a role apply unchanged, and no sync needs the provider.

mod attempt;
mod pages;
mod provider;
mod routes;
mod settings;

pub use self::provider::check_provider;
pub(crate) use self::routes::create_router;
pub use self::settings::SignOnSettings;

/// It has the version of the format, and starts like every token, for secret scanners.
pub(crate) const SIGN_ON_TOKEN_PREFIX: &str = "cdg_s1_";

/// Why a sign-on has failed. The messages are shown to the user.
#[derive(Debug, thiserror::Error)]
pub enum SignOnError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Unavailable(String),
}
