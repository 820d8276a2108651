//! The settings with which a client reaches a cluster.

use std::collections::BTreeMap;
use std::process::Command;

#[derive(Clone, Debug, Default)]
pub struct Endpoint {
    /// The `host:port` of each node.
    pub addresses: Vec<String>,
    pub token: String,
    /// Further variables for client processes, such as `CDG_CA_FILE`.
    pub environment: BTreeMap<String, String>,
}

impl Endpoint {
    /// Sets the client environment variables on `command`.
    pub fn apply_to(&self, command: &mut Command) {
        clear_client_environment(command);
        command
            .env("CDG_SERVER", self.addresses.join(","))
            .env("CDG_TOKEN", &self.token)
            .envs(&self.environment);
    }

    pub fn with_token(mut self, token: &str) -> Self {
        self.token = token.to_owned();
        self
    }

    pub fn with_variable(mut self, name: &str, value: &str) -> Self {
        self.environment.insert(name.to_owned(), value.to_owned());
        self
    }
}

/// Prevents a child process from reaching a cluster that the caller's environment names.
pub(crate) fn clear_client_environment(command: &mut Command) {
    for name in [
        "CDG_SERVER",
        "CDG_TOKEN",
        "CDG_CA_FILE",
        "CDG_PLAINTEXT",
        "CDG_ADDRESS_MAP",
        "CDG_CACHE",
    ] {
        command.env_remove(name);
    }
}
