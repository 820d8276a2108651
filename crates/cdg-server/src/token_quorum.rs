//! Keeps user tokens usable while the token shard has no host.
//!
//! Invariant: when a revocation returns, every majority of the members has one that has read it from the
//! shard. So a copy of the records lacks no finished revocation if a majority has read that very version.
//! A node that has restarted confirms nothing until it has read the shard again.

use cdg_node::{ClusterStatus, NodeId};
use cdg_replication::MemberState;
use cdg_sync::SyncError;

use crate::admin::AdminClient;
use crate::tokens::{TokenCopy, TokenVersion};

/// Returns the reachable members, the size of a majority, and the number of all members.
pub(crate) fn list_reachable_members(status: &ClusterStatus) -> (Vec<NodeId>, usize, usize) {
    let members = (status.nodes.iter()).filter(|node| node.state != MemberState::NoReplicas);
    let reachable = members.clone().filter(|node| node.is_reachable);
    let member_count = members.count();
    (
        reachable.map(|node| node.id).collect(),
        member_count / 2 + 1,
        member_count,
    )
}

/// Returns a version that a majority of the members has read, and one of them.
pub(crate) fn find_confirmed_version(
    client: &mut AdminClient,
) -> Result<Option<(TokenVersion, NodeId)>, SyncError> {
    let (node_ids, majority, _) = list_reachable_members(&client.read_members()?);
    let mut versions = Vec::new();
    for node_id in node_ids {
        // A member that does not answer confirms nothing.
        if let Ok(Some(TokenCopy { version, .. })) = client.read_token_copy(node_id, false) {
            versions.push(version.clone());
            if versions.iter().filter(|other| **other == version).count() >= majority {
                return Ok(Some((version, node_id)));
            }
        }
    }
    Ok(None)
}

/// Makes so many members read the token shard that every majority has one of them.
pub(crate) fn propagate_revocations(client: &mut AdminClient) -> Result<(), SyncError> {
    let (node_ids, majority, member_count) = list_reachable_members(&client.read_members()?);
    let required_count = member_count + 1 - majority;
    let refreshed = node_ids
        .into_iter()
        .filter(|&id| client.refresh_tokens(id).is_ok());
    match refreshed.take(required_count).count() {
        count if count == required_count => Ok(()),
        count => Err(SyncError::Unavailable(
            format!("the revocation is stored, but only {count} of the required {required_count} members have read it").into(),
        )),
    }
}

/// Makes each reachable member read the token shard, so that any majority of them can confirm its tokens.
/// A member that does not answer reads it by itself later.
pub(crate) fn refresh_members(client: &mut AdminClient) -> Result<(), SyncError> {
    for node_id in list_reachable_members(&client.read_members()?).0 {
        client.refresh_tokens(node_id).ok();
    }
    Ok(())
}
