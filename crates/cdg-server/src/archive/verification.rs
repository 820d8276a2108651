//! Verifies a new object before the nodes delete their copies of its chunks.
//!
//! Each node has its own settings, and a copy of a bucket looks like the original. So the cluster's bucket is the one
//! in which the other nodes find an object that this node has just stored.

use std::time::{Duration, Instant};

use cdg_host::archive::{ObjectName, ObjectPointer};
use cdg_wire::ShardId;
use futures_util::future::try_join_all;

use super::bucket::Bucket;
use super::format::DamagedObject;
use super::pass_error::PassError;
use super::peers::Peers;

/// The objects of this period share one confirmation. It equals the delay with which a node loads new settings.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(1);

pub(super) struct Verifier<'a> {
    bucket: &'a Bucket,
    peers: &'a Peers,
    confirmation_time: tokio::sync::Mutex<Option<Instant>>,
}

impl<'a> Verifier<'a> {
    pub fn new(bucket: &'a Bucket, peers: &'a Peers) -> Self {
        Self {
            bucket,
            peers,
            confirmation_time: Default::default(),
        }
    }

    /// Fails unless the bucket returns `expected_bytes` for `pointer`, and the other nodes use that bucket.
    pub async fn verify_object(
        &self,
        shard: ShardId,
        pointer: &ObjectPointer,
        expected_bytes: &[u8],
    ) -> Result<(), PassError> {
        if self.bucket.read_object(shard, pointer).await? != expected_bytes {
            return Err(DamagedObject::new(pointer).into());
        }
        let mut confirmation_time = self.confirmation_time.lock().await;
        if confirmation_time.is_none_or(|time| time.elapsed() >= CONFIRMATION_LIFETIME) {
            self.confirm_bucket(shard, pointer.name).await?;
            *confirmation_time = Some(Instant::now());
        }
        Ok(())
    }

    /// Has each reachable node with replicas read the object `name`. With this node, they must be a majority.
    async fn confirm_bucket(&self, shard: ShardId, name: ObjectName) -> Result<(), PassError> {
        let mut members = self.peers.list_members().await?;
        let member_count = members.len() + 1;
        members.retain(|member| member.is_reachable);
        if 2 * (members.len() + 1) <= member_count {
            return Err(PassError::NoMajority);
        }
        let reads = members.iter().map(async |member| {
            let response = self.peers.read_range(member, shard, name, 0..1);
            let node_id = member.id;
            (response.await).map_err(|refusal| PassError::Unconfirmed { node_id, refusal })
        });
        try_join_all(reads).await.map(drop)
    }
}
