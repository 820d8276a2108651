//! Reads objects through the other nodes, each of which uses its own settings.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cdg_host::archive::ObjectName;
use cdg_node::{NodeId, NodeStatus};
use cdg_replication::MemberState;
use cdg_wire::{Refusal, Request, Response, ShardId};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::forwarding::RequestForwarder;
use crate::inbox::Inbox;
use crate::refusal::create_retry_refusal;

/// The most stored bytes of one request.
pub(crate) const MAX_RANGE_BYTES: usize = 1 << 20;

/// Asks for stored bytes of an object, which only the key in its pointer decrypts.
#[derive(Serialize, Deserialize)]
pub(crate) struct ObjectRequest {
    pub shard: ShardId,
    pub name: ObjectName,
    pub range: Range<usize>,
}

pub(crate) struct Peers {
    pub inbox: Arc<Inbox>,
    pub forwarder: RequestForwarder,
    pub node_id: NodeId,
    pub encode_request: fn(ObjectRequest) -> Bytes,
}

impl Peers {
    /// Lists the other members with replicas.
    pub(super) async fn list_members(&self) -> Result<Vec<NodeStatus>, Refusal> {
        let mut members = self.inbox.call_node(|node| node.get_status()).await?.nodes;
        members.retain(|member| {
            use MemberState::{Active, Draining, Leaving};
            member.id != self.node_id && matches!(member.state, Active | Draining | Leaving)
        });
        Ok(members)
    }

    pub(super) async fn read_range(
        &self,
        member: &NodeStatus,
        shard: ShardId,
        name: ObjectName,
        range: Range<usize>,
    ) -> Result<Vec<u8>, Refusal> {
        let reads = range.clone().step_by(MAX_RANGE_BYTES).map(async |start| {
            let range = start..range.end.min(start + MAX_RANGE_BYTES);
            let request =
                Request::Admin((self.encode_request)(ObjectRequest { shard, name, range }));
            match self
                .forwarder
                .send_directly(&member.address, request)
                .await?
            {
                Response::Admin(bytes) => Ok(bytes),
                _ => Err(create_retry_refusal("the response has another type")),
            }
        });
        Ok(try_join_all(reads).await?.concat())
    }
}
