//! Sign-on with an OpenID Connect provider. `docs/guides/sign-on.md` describes it.
//!
//! The cluster is the provider's only client, and exchanges a verified identity for an ordinary stored
//! token. So revocation, delegation and every check of a role apply unchanged, and no sync needs the provider.

mod attempt;
mod error;
mod pages;
mod provider;
mod routes;
mod settings;

pub use self::error::SignOnError;
pub use self::provider::check_provider;
pub(crate) use self::routes::create_router;
pub use self::settings::SignOnSettings;
