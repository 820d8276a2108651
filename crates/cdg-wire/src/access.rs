//! Authenticated identities, their roles, and the syntax of tokens.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// The key in [`Identity::roles`] that applies to every project.
pub const ALL_PROJECTS: &str = "*";

/// The user of the requests that a node makes on its own behalf.
pub const NODE_USER: &str = "node";

/// Each role includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum AccessRole {
    Read,
    Write,
    Admin,
}

impl fmt::Display for AccessRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Read => "read",
            Self::Write => "write",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for AccessRole {
    type Err = Refusal;

    fn from_str(name: &str) -> Result<Self, Refusal> {
        [Self::Read, Self::Write, Self::Admin]
            .into_iter()
            .find(|role| role.to_string() == name)
            .ok_or_else(|| {
                Refusal::Invalid(format!(
                    "unknown role {name:?}: expected read, write or admin"
                ))
            })
    }
}

/// The holder of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub user: Arc<str>,
    /// The role in each project. The key `*` applies to every project.
    pub roles: BTreeMap<String, AccessRole>,
}

impl Identity {
    pub fn new_admin(user: impl Into<Arc<str>>) -> Self {
        Self {
            user: user.into(),
            roles: [(ALL_PROJECTS.to_owned(), AccessRole::Admin)].into(),
        }
    }

    pub fn is_node(&self) -> bool {
        &*self.user == NODE_USER && self.has_role(ALL_PROJECTS, AccessRole::Admin)
    }

    pub fn has_role(&self, project: &str, role: AccessRole) -> bool {
        self.roles.get(project).max(self.roles.get(ALL_PROJECTS)) >= Some(&role)
    }

    /// Returns [`Refusal::Unauthorized`] unless the identity has `role` in `project`.
    pub fn check_role(&self, project: &str, role: AccessRole) -> Result<(), Refusal> {
        if self.has_role(project, role) {
            return Ok(());
        }
        Err(Refusal::Unauthorized(format!(
            "user {:?} lacks the {role} role in project {project:?}",
            self.user
        )))
    }
}

/// Splits `SECRET` or `SECRET.PIN`. Only the secret is sent to the server.
pub fn split_token(token: &str) -> (&str, Option<&str>) {
    token
        .split_once('.')
        .map_or((token, None), |(secret, pin)| (secret, Some(pin)))
}

/// Returns the 32 hexadecimal digits by which a token names its cluster's certificate authority.
pub fn compute_certificate_pin(certificate_der: &[u8]) -> String {
    blake3::hash(certificate_der).to_hex()[..32].to_owned()
}
