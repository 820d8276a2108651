//! The state that all components of a host share.

use std::collections::VecDeque;
use std::sync::Arc;

use cdg_wire::{
    ClusterIdentity, Identity, Refusal, Response, ServerFrame, ShardId, ThreadName, Version,
};
use rustc_hash::FxHashMap;

use crate::ConnectionId;
use crate::admission::AdmissionController;
use crate::audit::{AuditAction, AuditEvent};
use crate::config::HostConfig;
use crate::outbox::{HostOutput, Outbox};
use crate::shards::{ClientRead, Completion, ConfirmedRead, NO_LEADER_RETRY_DELAY_MS, ShardTable};
use crate::store::WriteBatch;

/// How long a client waits for a node that has just started to learn the cluster's timeline.
pub(crate) const STARTUP_RETRY_DELAY_MS: u32 = 50;
/// The most barriers and requests of one connection that may wait for a read index.
const MAX_PENDING_READ_COUNT: usize = 1024;

pub(crate) struct Connection {
    pub identity: Arc<Identity>,
    /// The latest version that the client reads.
    pub client_version: Version,
    /// Whether the client reaches this node through another one.
    pub is_relayed: bool,
    /// Whether a member relays the connection, so that its requests are not forwarded again.
    pub is_final: bool,
    /// The number of barriers and requests that wait for a read index.
    pending_read_count: usize,
}

impl Connection {
    pub fn new(identity: Arc<Identity>, client_version: Version) -> Self {
        Self {
            identity,
            client_version,
            is_relayed: false,
            is_final: false,
            pending_read_count: 0,
        }
    }
}

pub(crate) struct Context {
    pub config: HostConfig,
    pub cluster: Option<ClusterIdentity>,
    pub cluster_version: Version,
    pub now_ms: u64,
    /// The open connections.
    pub connections: FxHashMap<ConnectionId, Connection>,
    /// The closed connections that the router has not reported to the components yet.
    pub closed_connections: VecDeque<ConnectionId>,
    pub outbox: Outbox,
    pub shards: ShardTable,
    pub admission: AdmissionController,
}

impl Context {
    pub fn new(config: HostConfig) -> Self {
        Self {
            cluster: None,
            cluster_version: Version::LATEST,
            now_ms: 0,
            connections: FxHashMap::default(),
            closed_connections: VecDeque::new(),
            outbox: Outbox::default(),
            shards: ShardTable::new(config.shard_count),
            admission: AdmissionController::new(&config),
            config,
        }
    }

    pub fn get_unix_ms(&self) -> u64 {
        (self.config.get_unix_ms).map_or(self.now_ms, |get_unix_ms| get_unix_ms())
    }

    /// Adds an event to `batch`. A host without a wall clock, as in the simulator, keeps no audit log.
    pub fn write_audit_event(
        &self,
        batch: &mut WriteBatch,
        user: Arc<str>,
        action: AuditAction,
        thread: &ThreadName,
    ) {
        if let Some(get_unix_ms) = self.config.get_unix_ms {
            let event = AuditEvent {
                time_ms: get_unix_ms(),
                user,
                action,
                thread: Some(thread.to_string()),
                period_ms: None,
            };
            event.add_to_batch(batch);
        }
    }

    pub fn get_cluster(&self) -> Result<ClusterIdentity, Refusal> {
        self.cluster.ok_or_else(|| Refusal::Retry {
            delay_ms: STARTUP_RETRY_DELAY_MS,
            reason: "the node does not know the cluster's timeline yet".into(),
        })
    }

    /// Returns the latest version that both the cluster and the client of the open `connection` read.
    pub fn get_negotiated_version(&self, connection: ConnectionId) -> Version {
        (self.connections[&connection].client_version).min(self.cluster_version)
    }

    pub fn announce_version(&mut self, connection: ConnectionId) {
        let version = self.get_negotiated_version(connection);
        if version > Version::V3 {
            self.outbox
                .send_frame(connection, ServerFrame::ClusterVersion(version));
        }
    }

    pub fn is_open(&self, connection: ConnectionId) -> bool {
        self.connections.contains_key(&connection)
    }

    pub fn remove_connection(&mut self, connection: ConnectionId) {
        if self.connections.remove(&connection).is_some() {
            self.closed_connections.push_back(connection);
        }
    }

    /// Closes `connection` after `last_frame`, unless it is closed already.
    pub fn close_connection(&mut self, connection: ConnectionId, last_frame: ServerFrame) {
        if !self.is_open(connection) {
            return;
        }
        if let ServerFrame::Refused(refusal) = &last_frame {
            self.outbox.count_refusal(refusal);
        }
        self.outbox.send_frame(connection, last_frame);
        self.outbox
            .outputs
            .push_back(HostOutput::Close { connection });
        self.remove_connection(connection);
    }

    pub fn refuse_connection(&mut self, connection: ConnectionId, refusal: Refusal) {
        self.close_connection(connection, ServerFrame::Refused(refusal));
    }

    pub fn answer_request(
        &mut self,
        connection: ConnectionId,
        id: u64,
        result: Result<Response, Refusal>,
    ) {
        if self.is_open(connection) {
            self.outbox.send_response(connection, id, result);
        }
    }

    /// Returns the size that the write counts until it is applied.
    pub fn propose_batch(
        &mut self,
        shard: ShardId,
        batch: WriteBatch,
        completion: Completion,
    ) -> usize {
        let byte_count = self
            .shards
            .propose_batch(&mut self.outbox, shard, batch, completion);
        self.admission.pending_bytes += byte_count;
        byte_count
    }

    /// Runs `read` after a read index that is requested after this call.
    pub fn queue_read(&mut self, shard: ShardId, read: ConfirmedRead) {
        self.shards
            .queue_read(&mut self.outbox, self.now_ms, shard, read);
    }

    /// As [`Self::queue_read`], within the limit of `connection`.
    pub fn queue_client_read(
        &mut self,
        shard: ShardId,
        connection: ConnectionId,
        read: ClientRead,
    ) -> Result<(), Refusal> {
        let Some(state) = self.connections.get_mut(&connection) else {
            return Ok(());
        };
        if state.pending_read_count == MAX_PENDING_READ_COUNT {
            let reason = format!("the connection has {MAX_PENDING_READ_COUNT} unanswered reads");
            return Err(Refusal::Retry {
                delay_ms: NO_LEADER_RETRY_DELAY_MS,
                reason,
            });
        }
        state.pending_read_count += 1;
        self.queue_read(shard, ConfirmedRead::Client(connection, read));
        Ok(())
    }

    /// Counts one read of `connection` as finished. Returns whether the connection is still open.
    pub fn finish_client_read(&mut self, connection: ConnectionId) -> bool {
        self.connections
            .get_mut(&connection)
            .map(|state| state.pending_read_count -= 1)
            .is_some()
    }
}
