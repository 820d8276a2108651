//! Authenticated identities, their roles, and the syntax of tokens.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Refusal, ThreadName};

/// The key in [`Identity::roles`] that applies to every project.
pub const ALL_PROJECTS: &str = "*";

/// Precedes a thread's name in a key of [`Identity::roles`]. No project has it, so a check of a
/// project's role never passes by such a key.
const THREAD_KEY_PREFIX: char = '/';

/// It has the version of the format, and starts like every token, for secret scanners.
pub const DELEGATED_TOKEN_PREFIX: &str = "cdg_d1_";

/// The user of the requests that a node makes on its own behalf.
pub const NODE_USER: &str = "node";
/// The key of a role that marks a node. Only the node token has it, whatever a user's name is.
const NODE_KEY: &str = "\0node";
/// The key of a role that marks the scan worker. No project has this name.
const SCANNER_KEY: &str = "\0scanner";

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

    /// Returns an identity that has `role` in `thread` only, and cannot redact.
    pub fn new_delegate(user: Arc<str>, thread: &ThreadName, role: AccessRole) -> Self {
        Self {
            user,
            roles: [(format!("{THREAD_KEY_PREFIX}{thread}"), role)].into(),
        }
    }

    /// Returns the only thread and the role of a delegated token.
    pub fn get_delegation(&self) -> Option<(ThreadName, AccessRole)> {
        (self.roles.iter()).find_map(|(key, &role)| {
            Some((key.strip_prefix(THREAD_KEY_PREFIX)?.parse().ok()?, role))
        })
    }

    pub fn has_thread_role(&self, thread: &ThreadName, role: AccessRole) -> bool {
        self.has_role(thread.get_project(), role)
            || (self.get_delegation())
                .is_some_and(|(own, own_role)| own == *thread && own_role >= role)
    }

    /// As [`Self::check_role`], but a token that is delegated for `thread` suffices.
    pub fn check_thread_role(&self, thread: &ThreadName, role: AccessRole) -> Result<(), Refusal> {
        match self.has_thread_role(thread, role) {
            true => Ok(()),
            false => self.check_role(thread.get_project(), role),
        }
    }

    /// Returns the identity of the node token.
    pub fn new_node() -> Self {
        let mut identity = Self::new_admin(NODE_USER);
        identity.roles.insert(NODE_KEY.into(), AccessRole::Read);
        identity
    }

    /// Returns the identity of a node's scan worker, which also reads what waits for a scan.
    pub fn new_scanner() -> Self {
        let mut identity = Self::new_node();
        identity.roles.insert(SCANNER_KEY.into(), AccessRole::Read);
        identity
    }

    pub fn is_scanner(&self) -> bool {
        self.is_node() && self.roles.contains_key(SCANNER_KEY)
    }

    pub fn is_node(&self) -> bool {
        self.roles.contains_key(NODE_KEY)
    }

    pub fn has_role(&self, project: &str, role: AccessRole) -> bool {
        self.roles.get(project).max(self.roles.get(ALL_PROJECTS)) >= Some(&role)
    }

    /// Returns [`Refusal::Unauthorized`] unless the identity has `role` in `project`.
    pub fn check_role(&self, project: &str, role: AccessRole) -> Result<(), Refusal> {
        if self.has_role(project, role) {
            return Ok(());
        }
        let reason = self.get_delegation().map_or_else(String::new, |(thread, role)| {
            format!(": the token is delegated, with only the {role} role in thread {thread}, and cannot redact")
        });
        Err(Refusal::Unauthorized(format!(
            "user {:?} lacks the {role} role in project {project:?}{reason}",
            self.user
        )))
    }
}

/// Returns whether two names denote one user. The letter case of an email address does not count.
pub fn is_same_user(name: &str, other: &str) -> bool {
    name == other || name.contains('@') && name.to_lowercase() == other.to_lowercase()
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
