//! Why a pass has stopped.

use cdg_node::NodeId;
use cdg_wire::Refusal;

use super::format::DamagedObject;

#[derive(Debug, thiserror::Error)]
pub(super) enum PassError {
    #[error("a request to object storage failed: {0}")]
    Bucket(#[from] object_store::Error),
    #[error("the bucket has changed a new object: {0}")]
    Damaged(#[from] DamagedObject),
    #[error(
        "node {node_id} cannot read a new object, so its archive.toml may name another bucket: {refusal}"
    )]
    Unconfirmed { node_id: NodeId, refusal: Refusal },
    #[error("no majority of the nodes is reachable to confirm the bucket")]
    NoMajority,
    #[error("archive.toml has changed, or is invalid")]
    SettingsChanged,
    #[error(transparent)]
    Node(#[from] Refusal),
}
