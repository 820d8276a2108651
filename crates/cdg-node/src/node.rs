//! The public state machine, and its reaction to storage failures.
//!
//! After a failure the node ignores its inputs, so nothing that depends on damaged or unsynced data
//! leaves it. A failed sync stops it. After corruption of the log or the manifest, the node waits for
//! its outstanding jobs, quarantines the data directory, and rejoins the cluster as an empty node.
//! A superseded process likewise starts again, with its data. A damaged block is repaired in place.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cdg_host::ConnectionId;
use cdg_host::archive::StoredObject;
use cdg_replication::{ClusterStatus, NodeId, PacketError, Replication, ShardId};
use cdg_storage::{Disk, StorageError, quarantine_files};
use cdg_wire::{ClientFrame, Identity, Refusal, Response, ThreadName, Version, get_thread_shard};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::engine::{Engine, create_retry_refusal};
use crate::link_window::Echo;
use crate::snapshot_reader::SnapshotReader;
use crate::thread_changes::ThreadChanges;
use crate::{JobResult, NodeConfig, NodeError, NodeMetrics, NodeOutput, ShardRequest};

/// The delay before a repair that failed on a full disk is repeated.
const REPAIR_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Limits the rate at which two running processes with one node ID supersede each other.
const SUPERSEDED_DELAY: Duration = Duration::from_secs(1);
const TOP_UPLOADER_COUNT: usize = 10;

/// One server node.
///
/// The driver repeats three steps: any number of `handle_*` calls, one [`Self::advance`], and
/// [`Self::poll_output`] until it returns `None`. All inputs of one iteration share their log
/// record and their peer packets.
pub struct Node {
    directory: DataDirectory,
    engine: Engine,
    state: State,
    connections: BTreeSet<ConnectionId>,
    outstanding_job_count: usize,
    is_shutting_down: bool,
    now: Duration,
}

enum State {
    Running,
    Reopening {
        open_time: Duration,
        is_corrupt: bool,
    },
    Stopped,
}

/// What is needed to open an engine again.
struct DataDirectory {
    config: NodeConfig,
    disk: Arc<dyn Disk>,
    nonces: StdRng,
    repair_count: u64,
}

impl DataDirectory {
    fn open_or_quarantine(&mut self) -> Result<Engine, NodeError> {
        self.open_engine().or_else(|error| {
            self.check_repairable(error)?;
            self.open_empty_engine()
        })
    }

    fn has_peers(&self) -> bool {
        self.config.replication.seeds.len() > 1
    }

    fn open_engine(&mut self) -> Result<Engine, NodeError> {
        Engine::open(&self.config, self.disk.clone(), self.nonces.random())
    }

    /// Returns `error` again unless it is corruption and the node has peers to repair it.
    fn check_repairable(&self, error: NodeError) -> Result<(), NodeError> {
        if !error.is_corruption() || !self.has_peers() {
            return Err(error);
        }
        tracing::error!(%error, "quarantining the data directory; peers will repair it");
        Ok(())
    }

    fn open_empty_engine(&mut self) -> Result<Engine, NodeError> {
        quarantine_files(self.disk.clone(), self.nonces.random())?;
        self.open_engine().inspect(|_| self.repair_count += 1)
    }
}

impl Node {
    /// Opens the node on `disk`. Peers fill an empty or corrupt directory; only
    /// [`crate::create_node`] creates a cluster. `start_nonce` must be random and new.
    pub fn open(
        config: NodeConfig,
        disk: Arc<dyn Disk>,
        start_nonce: u64,
    ) -> Result<Self, NodeError> {
        let mut directory = DataDirectory {
            config,
            disk,
            nonces: StdRng::seed_from_u64(start_nonce),
            repair_count: 0,
        };
        let engine = directory.open_or_quarantine()?;
        Ok(Self {
            directory,
            engine,
            state: State::Running,
            connections: BTreeSet::new(),
            outstanding_job_count: 0,
            is_shutting_down: false,
            now: Duration::ZERO,
        })
    }

    /// Registers an authenticated client connection. `connection` must never be reused.
    pub fn handle_connect(
        &mut self,
        connection: ConnectionId,
        identity: Arc<Identity>,
        client_version: Version,
    ) {
        if self.is_running() {
            self.connections.insert(connection);
            self.engine
                .host
                .handle_connect(connection, identity, client_version);
        } else {
            self.engine
                .outputs
                .push_back(NodeOutput::Close { connection });
        }
    }

    pub fn handle_frame(&mut self, connection: ConnectionId, frame: ClientFrame) {
        if self.is_running() {
            self.engine.handle_frame(connection, frame);
        }
    }

    /// Handles the result of a [`NodeOutput::Forward`].
    pub fn handle_forwarded(&mut self, id: u64, result: Result<Response, Refusal>) {
        if self.is_running() {
            self.engine.host.handle_forwarded(id, result);
        }
    }

    /// See [`cdg_host::Host::set_indirect_route`].
    pub fn set_indirect_route(&mut self, address: Option<String>) {
        self.engine.host.set_indirect_route(address);
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        if self.connections.remove(&connection) {
            self.engine.handle_disconnect(connection);
        }
    }

    /// Handles a packet that a peer emitted in [`NodeOutput::SendPacket`].
    pub fn handle_packet(&mut self, packet: Bytes) -> Result<(), PacketError> {
        if self.is_running() {
            self.engine.replication.handle_packet(packet)?;
        }
        Ok(())
    }

    /// Call at once when the control connection to `peer` is closed or refused.
    pub fn handle_peer_disconnected(&mut self, peer: NodeId) {
        self.engine.replication.handle_peer_disconnected(peer);
    }

    /// Handles the result of a job that this node emitted in [`NodeOutput::RunJob`].
    pub fn handle_job_result(&mut self, result: JobResult) {
        self.outstanding_job_count -= 1;
        if self.is_running()
            && let Err(error) = self.engine.handle_job_result(result)
        {
            self.handle_failure(error);
        }
    }

    /// Records that a running job has left its [`crate::HostBatch`], and will return a result of its own.
    pub fn record_detached_job(&mut self) {
        self.outstanding_job_count += 1;
    }

    /// As in [`Self::get_metrics`], without its cost.
    pub fn get_pending_storage_erasure_count(&self) -> usize {
        self.engine.store.storage.get_pending_erasure_count()
    }

    /// Returns the Raft term of `shard` if this node leads it.
    pub fn get_leader_term(&self, shard: ShardId) -> Option<u64> {
        let replication = &self.engine.replication;
        (self.is_running() && self.engine.host.is_leader(shard))
            .then(|| replication.get_last_term(shard))
    }

    /// See [`cdg_host::Host::commit_object`]. Only the leader whose term names `object` commits it.
    pub fn commit_object(
        &mut self,
        thread: &ThreadName,
        object: StoredObject,
        on_commit: Box<dyn FnOnce() + Send>,
    ) -> Result<(), Refusal> {
        let shard = get_thread_shard(thread, self.directory.config.replication.shard_count);
        if self.get_leader_term(shard) != Some(object.pointer.name.term) {
            let reason = format!("the leadership of shard {shard} has ended");
            return Err(create_retry_refusal(reason));
        }
        self.engine.host.commit_object(thread, object, on_commit)
    }

    /// Returns `None` while the disk has ample space for what redactions copy back from the bucket. Otherwise returns
    /// whether they have asked for space since the last such call.
    pub fn take_recall_pressure(&self) -> Option<bool> {
        let budget = self.engine.host.get_recall_budget();
        (budget.is_limited_by_disk() || !self.engine.store.storage.has_space_for_copy())
            .then(|| budget.take_requests())
    }

    /// See [`cdg_host::Host::set_lost_objects`].
    pub fn set_lost_objects(&mut self, shard: ShardId, objects: cdg_host::archive::LostObjects) {
        if self.is_running() {
            self.engine.host.set_lost_objects(shard, objects);
        }
    }

    /// Starts `request`, which ends with exactly one [`NodeOutput::Response`].
    pub fn handle_request(&mut self, request_id: u64, request: ShardRequest) {
        if self.is_running() {
            self.engine.handle_request(request_id, request);
        } else {
            let refusal = create_retry_refusal("the storage of this node has failed");
            self.engine.send_response(request_id, Err(refusal));
        }
    }

    /// Handles the answer to a [`NodeOutput::SendProbe`], which has arrived at the time `now`.
    pub fn handle_echo(&mut self, now: Duration, echo: &Echo) {
        self.engine
            .link_window
            .handle_echo(now.as_micros() as u64, echo);
    }

    /// Processes the inputs so far, and the timers that are due at the monotonic time `now`.
    /// Returns whether work is left, in which case the driver must not wait for input.
    pub fn advance(&mut self, now: Duration) -> bool {
        self.now = now;
        if let State::Reopening {
            open_time,
            is_corrupt,
        } = self.state
            && self.outstanding_job_count == 0
            && now >= open_time
        {
            self.reopen_directory(is_corrupt);
        }
        while self.is_running() {
            match self.engine.advance(now) {
                Ok(has_deferred_work) => return has_deferred_work,
                Err(error) => self.handle_failure(error),
            }
        }
        false
    }

    /// Jobs come first, so that the log sync overlaps with sending.
    pub fn poll_output(&mut self) -> Option<NodeOutput> {
        let output = self.engine.outputs.pop_front()?;
        match &output {
            NodeOutput::RunJob(_) => self.outstanding_job_count += 1,
            NodeOutput::Close { connection } => {
                self.connections.remove(connection);
            }
            _ => {}
        }
        Some(output)
    }

    pub fn get_address(&self, node: NodeId) -> Option<&str> {
        self.engine.replication.get_address(node)
    }

    pub fn get_leader(&self, shard: ShardId) -> Option<NodeId> {
        self.engine.replication.get_leader(shard)
    }

    /// Returns whether `node` has been silent for so long that it has probably failed.
    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.engine.replication.is_suspected(node)
    }

    /// Returns the cluster version. The node writes nothing that needs a later one.
    pub fn get_version(&self) -> Version {
        self.engine.replication.get_version()
    }

    /// Returns the cluster version with which the node would restart.
    pub fn get_durable_version(&self) -> Version {
        Version(self.engine.store.storage.get_format_version())
    }

    pub fn get_status(&self) -> ClusterStatus {
        let mut status = self.engine.replication.get_status();
        status.is_healthy &= self.is_running();
        status
    }

    pub fn get_metrics(&self) -> NodeMetrics {
        NodeMetrics {
            host: self.engine.host.get_metrics(),
            top_uploaders: self.engine.host.list_top_uploaders(TOP_UPLOADER_COUNT),
            replication: self.engine.replication.get_metrics(),
            storage: self.engine.store.storage.get_metrics(),
            commit_latency: self.engine.commit_latency.clone(),
            repair_count: self.directory.repair_count,
        }
    }

    /// Returns whether the local state of `shard` is complete up to some committed entry.
    pub fn is_readable(&self, shard: ShardId) -> bool {
        self.is_running() && self.engine.replication.is_readable(shard)
    }

    /// Returns whether the node is running and holds no replica of `shard`.
    pub fn lacks_replica(&self, shard: ShardId) -> bool {
        self.is_running() && !self.engine.replication.is_replica(shard)
    }

    /// Returns the local applied state of `shard`. It may be stale, and partial unless
    /// [`Self::is_readable`]. A read that finds a damaged block starts its repair.
    pub fn create_reader(&mut self, shard: ShardId) -> SnapshotReader {
        self.engine.store.create_reader(shard)
    }

    /// Returns the changes since the last call, or `None` if storage has been opened since.
    pub fn take_thread_changes(&mut self) -> Option<ThreadChanges> {
        self.engine.store.changes.replace(ThreadChanges::default())
    }

    /// Returns a value that changes whenever local storage may have applied a redaction or a deletion.
    pub fn get_erasure_version(&self) -> u64 {
        self.engine.store.erasure_version
    }

    /// Returns the bytes of deltas and blobs sent to clients, without the cost of [`Self::get_metrics`].
    pub fn get_downloaded_bytes(&self) -> u64 {
        self.engine.host.get_metrics().downloaded_bytes
    }

    /// See [`cdg_host::Host::request_migration`].
    pub fn request_migration(&mut self, thread: &ThreadName) {
        if self.is_running() {
            self.engine.host.request_migration(thread);
        }
    }

    /// See [`cdg_host::Host::take_scan_requests`].
    pub fn take_scan_requests(&mut self) -> Vec<ThreadName> {
        Vec::from_iter(self.engine.host.take_scan_requests())
    }

    /// For administration: membership, forced recovery and conditions.
    pub fn get_replication(&mut self) -> &mut Replication {
        &mut self.engine.replication
    }

    /// Hands over all leaderships. Keep the node running until [`Self::is_handover_complete`].
    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
        self.engine.replication.begin_shutdown();
    }

    /// Once this is true, the process may exit without running its outstanding jobs.
    pub fn is_handover_complete(&self) -> bool {
        !self.is_running() || self.engine.replication.is_handover_complete()
    }

    fn is_running(&self) -> bool {
        matches!(self.state, State::Running)
    }

    fn handle_failure(&mut self, mut error: NodeError) {
        if let NodeError::Storage(StorageError::Corrupt { damage, .. }) = &mut error
            && let Some(damage) = damage.take_if(|_| self.directory.has_peers())
        {
            tracing::error!(%error, "peers will repair the damaged keys");
            return self.engine.pending_damage.push(*damage);
        }
        self.engine.cancel_requests();
        for connection in mem::take(&mut self.connections) {
            self.engine
                .outputs
                .push_back(NodeOutput::Close { connection });
        }
        if let NodeError::Superseded { number } = error {
            tracing::warn!(%error, "starting again; stop one of the processes if both are running");
            self.directory.config.replication.superseding_incarnation = number;
            return self.schedule_reopening(SUPERSEDED_DELAY, false);
        }
        match self.directory.check_repairable(error) {
            Ok(()) => self.schedule_reopening(Duration::ZERO, true),
            Err(error) => self.stop_with_error(error),
        }
    }

    fn schedule_reopening(&mut self, delay: Duration, is_corrupt: bool) {
        self.state = State::Reopening {
            open_time: self.now + delay,
            is_corrupt,
        };
    }

    fn reopen_directory(&mut self, is_corrupt: bool) {
        let result = match is_corrupt {
            true => self.directory.open_empty_engine(),
            false => self.directory.open_or_quarantine(),
        };
        match result {
            Ok(engine) => {
                self.engine.outputs = mem::replace(&mut self.engine, engine).outputs;
                self.state = State::Running;
                if self.is_shutting_down {
                    self.begin_shutdown();
                }
            }
            Err(NodeError::Storage(error @ StorageError::Write { .. })) => {
                tracing::warn!(%error, "the repair failed and will be retried");
                self.schedule_reopening(REPAIR_RETRY_DELAY, is_corrupt);
            }
            Err(error) => self.stop_with_error(error),
        }
    }

    fn stop_with_error(&mut self, error: NodeError) {
        self.state = State::Stopped;
        self.engine.outputs.push_back(NodeOutput::Stopped(error));
    }
}
