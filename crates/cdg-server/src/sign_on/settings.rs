//! The provider, and the rules that turn its claims into an identity.

use std::collections::BTreeMap;

use cdg_wire::{AccessRole, Identity, NODE_USER};
use openidconnect::url::{Host, Url};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::SignOnError;

const MAX_USER_BYTES: usize = 255;
/// The group of every user whom the provider admits.
const ALL_GROUPS: &str = "*";

pub(super) type Claims = serde_json::Map<String, Value>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SignOnSettings {
    pub issuer: String,
    pub client_id: String,
    pub client_secret: Option<String>,
    /// PEM certificates to trust for the provider, instead of the system's roots.
    pub ca_certificates: Option<String>,
    /// The URL at which browsers reach the viewer, without a final slash.
    pub viewer_url: String,
    /// Requested in addition to `openid` and to the usual ones that the provider supports.
    pub scopes: Vec<String>,
    pub user_claim: String,
    pub groups_claim: String,
    /// For each group, its role in each project.
    pub group_roles: BTreeMap<String, BTreeMap<String, AccessRole>>,
    pub lifetime_s: u64,
    /// A restore sets this together with the suspension of all tokens.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_suspended: bool,
}

/// Refuses a URL over which credentials would cross a network in clear text.
pub(super) fn check_url(name: &str, text: &str) -> Result<(), SignOnError> {
    let is_secure = Url::parse(text).is_ok_and(|url| {
        let is_loopback = match url.host() {
            Some(Host::Domain(name)) => name == "localhost",
            Some(Host::Ipv4(address)) => address.is_loopback(),
            Some(Host::Ipv6(address)) => address.is_loopback(),
            None => false,
        };
        url.fragment().is_none()
            && (url.scheme() == "https" || url.scheme() == "http" && is_loopback)
    });
    match is_secure {
        true => Ok(()),
        false => Err(SignOnError::Invalid(format!(
            "{name} {text:?} must be an https URL without a fragment; only loopback may use http"
        ))),
    }
}

impl SignOnSettings {
    pub fn get_redirect_uri(&self) -> String {
        format!("{}/sign-on/callback", self.viewer_url)
    }

    /// Returns whether `claims` have all that decides the user's name, admission and roles.
    pub(super) fn has_required_claims(&self, claims: &Claims) -> bool {
        let needs_groups = self.group_roles.keys().any(|group| group != ALL_GROUPS);
        claims.contains_key(&self.user_claim)
            && (!needs_groups || claims.contains_key(&self.groups_claim))
            && (!self.has_email_names() || claims.contains_key("email_verified"))
    }

    pub(super) fn has_email_names(&self) -> bool {
        self.user_claim == "email"
    }

    /// The user has the highest role that any of the groups has in each project.
    pub(super) fn create_identity(&self, claims: &Claims) -> Result<Identity, SignOnError> {
        let refuse = |reason| Err(SignOnError::Refused(reason));
        let Some(user) = claims.get(&self.user_claim).and_then(Value::as_str) else {
            return refuse(format!(
                "the identity provider sent no claim {:?} with the user's name",
                self.user_claim
            ));
        };
        if !(1..=MAX_USER_BYTES).contains(&user.len())
            || user.contains(char::is_control)
            || [NODE_USER, "admin"].contains(&user)
        {
            return refuse(format!("the user name {user:?} is invalid or reserved"));
        }
        if self.has_email_names() && claims.get("email_verified") == Some(&Value::Bool(false)) {
            return refuse(format!(
                "the identity provider has not verified the address {user:?}"
            ));
        }
        let groups = match claims.get(&self.groups_claim) {
            Some(Value::Array(groups)) => Vec::from_iter(groups.iter().filter_map(Value::as_str)),
            group => Vec::from_iter(group.and_then(Value::as_str)),
        };
        let group_roles =
            (groups.iter().chain([&ALL_GROUPS])).filter_map(|group| self.group_roles.get(*group));
        let mut roles = BTreeMap::new();
        for (project, &role) in group_roles.flatten() {
            let highest = roles.entry(project.clone()).or_insert(role);
            *highest = role.max(*highest);
        }
        if roles.is_empty() {
            return refuse(format!(
                "user {user:?} has no role in this cluster; the claim {:?} has the groups {groups:?}",
                self.groups_claim
            ));
        }
        Ok(Identity {
            user: user.into(),
            roles,
        })
    }
}
