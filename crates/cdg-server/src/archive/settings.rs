//! The file `archive.toml`, beside a node's configuration and in the cluster directory.

use std::num::NonZeroU64;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ServerError;
use crate::config::read_toml_file;

pub(crate) const SETTINGS_FILE: &str = "archive.toml";
const DAY_SECONDS: u64 = 24 * 60 * 60;
/// A thread is archived at most a 24th of its idle time late.
const PASS_COUNT_PER_IDLE_TIME: u64 = 24;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveSettings {
    pub(super) endpoint: String,
    pub(super) bucket: String,
    #[serde(default = "get_default_region")]
    pub(super) region: String,
    /// Starts the name of each object.
    #[serde(default)]
    pub(super) prefix: String,
    /// Both are required, so the client never asks an instance metadata service for credentials.
    pub(super) access_key_id: String,
    pub(super) secret_access_key: String,
    /// The time without an upload after which a thread is archived.
    #[serde(default = "get_default_idle_seconds")]
    pub(super) idle_seconds: NonZeroU64,
    /// A log range with fewer bytes stays on the nodes.
    #[serde(default = "get_default_min_object_bytes")]
    pub(super) min_object_bytes: u32,
    /// How long an object outlives its pointer. A forced recovery from an older disk lacks objects.
    #[serde(default = "get_default_deletion_delay_seconds")]
    pub(super) deletion_delay_seconds: NonZeroU64,
}

impl ArchiveSettings {
    pub fn load(path: &Path) -> Result<Self, ServerError> {
        let settings: Self = read_toml_file(path)?;
        settings.check().map_err(ServerError::wrap_content(path))?;
        Ok(settings)
    }

    /// Returns `None` if `directory` has no [`SETTINGS_FILE`].
    pub(crate) fn load_optional(directory: &Path) -> Result<Option<Self>, ServerError> {
        let path = directory.join(SETTINGS_FILE);
        let exists = (path.try_exists()).map_err(ServerError::wrap_file("read", &path))?;
        exists.then(|| Self::load(&path)).transpose()
    }

    fn check(&self) -> Result<(), String> {
        // Logs and errors name the endpoint.
        if self.endpoint.contains('@') {
            return Err("endpoint must not contain a user name or password".to_owned());
        }
        let endpoint = self.endpoint.parse::<ureq::http::Uri>();
        if !endpoint.is_ok_and(|uri| {
            matches!(uri.scheme_str(), Some("http" | "https")) && uri.query().is_none()
        }) {
            let endpoint = &self.endpoint;
            return Err(format!("endpoint {endpoint:?} is no http or https URL"));
        }
        for (name, value) in [
            ("bucket", &self.bucket),
            ("region", &self.region),
            ("access_key_id", &self.access_key_id),
            ("secret_access_key", &self.secret_access_key),
        ] {
            if value.is_empty() || !value.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(format!(
                    "{name} must be printable ASCII without spaces, and not empty"
                ));
            }
        }
        (object_store::path::Path::parse(&self.prefix).map(drop))
            .map_err(|error| format!("invalid prefix: {error}"))
    }

    /// Returns whether the operator has stopped archiving, as for a move to another bucket.
    pub(super) fn is_paused(&self) -> bool {
        self.idle_seconds.get() >= 365 * DAY_SECONDS
    }

    pub(super) fn get_pass_interval(&self) -> Duration {
        let seconds = self.idle_seconds.get() / PASS_COUNT_PER_IDLE_TIME;
        Duration::from_secs(seconds.clamp(1, DAY_SECONDS))
    }
}

fn get_default_region() -> String {
    "us-east-1".to_owned()
}

fn get_default_idle_seconds() -> NonZeroU64 {
    const { NonZeroU64::new(7 * DAY_SECONDS).unwrap() }
}

fn get_default_min_object_bytes() -> u32 {
    16 << 10
}

fn get_default_deletion_delay_seconds() -> NonZeroU64 {
    const { NonZeroU64::new(30 * DAY_SECONDS).unwrap() }
}
