//! The options with which administrative commands reach a cluster.

use std::time::Duration;

use anyhow::Result;
use cdg_client::sync::{Cause, RequestClient, ServerConfig, SyncError};
use cdg_server::admin::AdminClient;
use cdg_server::inventory::InventoryClient;
use cdg_server::provision::ClusterDirectory;
use cdg_wire::split_token;

#[derive(clap::Args)]
pub struct ConnectionArguments {
    /// Comma-separated HOST:PORT of any nodes [default: CDG_SERVER]. The token is read from CDG_TOKEN
    #[arg(long, global = true)]
    server: Option<String>,
    /// How long to retry each request
    #[arg(long, global = true, default_value = "15s", value_parser = humantime::parse_duration)]
    pub timeout: Duration,
}

impl ConnectionArguments {
    pub fn create_admin_client(&self) -> Result<AdminClient> {
        Ok(AdminClient::new(self.load_config()?, self.timeout)?)
    }

    pub fn create_request_client(&self) -> Result<RequestClient> {
        Ok(RequestClient::new(self.load_config()?, self.timeout)?)
    }

    pub fn connect_inventory_client(&self) -> Result<InventoryClient> {
        Ok(InventoryClient::connect(self.load_config()?, self.timeout)?)
    }

    /// Authenticates with `node_token`, so it needs no token of a user.
    pub fn load_node_config(
        &self,
        directory: &ClusterDirectory,
        node_token: &str,
    ) -> Result<ServerConfig> {
        let config = ServerConfig::find_servers(self.server.as_deref())?;
        let mut config = config.ok_or(SyncError::Unavailable(Cause::NoServer))?;
        let pin = match split_token(&config.token).1 {
            Some(pin) => Some(pin.to_owned()),
            None => directory.read_certificate_pin()?,
        };
        config.token = pin.map_or(node_token.to_owned(), |pin| format!("{node_token}.{pin}"));
        Ok(config)
    }

    pub fn load_config(&self) -> Result<ServerConfig> {
        Ok(ServerConfig::from_environment(self.server.as_deref())?)
    }
}
