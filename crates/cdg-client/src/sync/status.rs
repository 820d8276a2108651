//! Asks one server for the restore and the members of its cluster.

use std::time::Duration;

use bytes::Bytes;
use cdg_wire::ClusterId;
use serde::Deserialize;

use super::{RequestClient, ServerConfig, SyncError};

const STATUS_REQUEST: &[u8] = br#""get_status""#;
pub(super) const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
pub(super) struct Status {
    pub cluster_id: ClusterId,
    pub restore_id: u64,
    nodes: Vec<Member>,
}

#[derive(Deserialize)]
struct Member {
    address: String,
    is_reachable: bool,
    replica_count: u32,
}

impl Status {
    /// A node that a restore has left behind reaches no majority.
    pub fn has_majority(&self) -> bool {
        let members = self.nodes.iter().filter(|member| member.replica_count > 0);
        2 * members.clone().filter(|member| member.is_reachable).count() > members.count()
    }

    pub fn has_member(&self, address: &str) -> bool {
        self.nodes.iter().any(|member| member.address == address)
    }
}

pub(super) fn create_client(
    mut config: ServerConfig,
    address: &str,
    timeout: Duration,
) -> Result<RequestClient, SyncError> {
    config.servers = vec![address.to_owned()];
    RequestClient::new(config, timeout)
}

pub(super) fn fetch_status(client: &mut RequestClient) -> Result<Status, SyncError> {
    let response = client.send_admin(Bytes::from_static(STATUS_REQUEST))?;
    serde_json::from_slice(&response).map_err(SyncError::from_protocol_violation)
}
