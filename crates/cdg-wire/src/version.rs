//! The version of everything that a cluster stores and sends.
//!
//! A program reads every version up to [`Version::LATEST`], and writes the cluster's. So an upgraded
//! node can be rolled back until an operator raises that version. On a client's connection, both ends
//! use the lower of the cluster's version and the client's latest.

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// The step that raises the version of a cluster.
pub const CLUSTER_UPGRADE_STEP: &str =
    "upgrade every node, then run `cdg cluster upgrade --finish`";

/// A peer may name a version above [`Self::LATEST`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Version(pub u8);

impl Version {
    /// Release 0.3.1. A program that names no version has this one.
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    pub const LATEST: Self = Self::V4;

    /// Refuses `feature` if this cluster version is below `min_version`.
    pub fn require(self, min_version: Self, feature: &str) -> Result<(), Refusal> {
        if self >= min_version {
            return Ok(());
        }
        Err(Refusal::Invalid(format!(
            "{feature} needs cluster version {min_version}, but the cluster has version {self}: \
             {CLUSTER_UPGRADE_STEP}"
        )))
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::V3
    }
}

impl std::fmt::Display for Version {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A Hello frame has no room for another field, but a node of version 3 ignores all that follows the
/// first dot of a token. So the client's latest version follows the token, after this separator.
const TOKEN_VERSION_SEPARATOR: &str = ".v";

pub(crate) fn append_version(token: &str, version: Version) -> String {
    match version {
        Version::V3 => token.to_owned(),
        _ => format!("{token}{TOKEN_VERSION_SEPARATOR}{version}"),
    }
}

/// Returns the token, and the latest version that both the client and this program support.
pub(crate) fn split_version(field: &str) -> (&str, Version) {
    field
        .rsplit_once(TOKEN_VERSION_SEPARATOR)
        .and_then(|(token, number)| Some((token, Version(number.parse().ok()?))))
        .filter(|&(_, version)| version > Version::V3)
        .map_or((field, Version::V3), |(token, version)| {
            (token, version.min(Version::LATEST))
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::split_token;

    #[test]
    fn version_follows_the_token_where_version_3_ignores_it() {
        for (offered, expected) in [(3, 3), (4, 4), (200, Version::LATEST.0)] {
            let field = append_version("cdg_secret", Version(offered));
            assert_eq!(split_version(&field), ("cdg_secret", Version(expected)));
            assert_eq!(split_token(&field).0, "cdg_secret");
        }
        for field in ["a.v", "a.vx", "a.v2", "a.v256", "a.0123"] {
            assert_eq!(split_version(field), (field, Version::V3));
        }
    }
}
