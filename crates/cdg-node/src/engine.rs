//! Passes outputs between the host, the replication state and the storage of one open directory.
//!
//! Ordering invariants:
//! - The host is notified of an applied batch only after reads of the store return it.
//! - A checkpoint starts only when replication has no output left, so the frozen memtable, the
//!   log position and the replication state describe the same instant.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cdg_host::store::WriteBatch;
use cdg_host::{ConnectionId, DiskHeadroom, Host, HostOutput};
use cdg_replication::{
    Condition, DiskUsage, MAX_PAYLOAD_BYTES, Output, Replication, ShardId, TICK_INTERVAL_MS,
};
use cdg_storage::{Damage, Disk, SpaceLevel, Storage, StorageEvent};
use cdg_wire::timeline::get_recovery_mask;
use cdg_wire::{ClientFrame, ClusterIdentity, Refusal, Version, get_thread_shard};

use crate::deferred_sessions::DeferredSessions;
use crate::feed_writer::FeedWriter;
use crate::host_jobs::HostWorkers;
use crate::link_window::LinkWindow;
use crate::load_meter::LoadMeter;
use crate::restart_marker::RestartMarker;
use crate::routes::RouteTable;
use crate::scans::{Scan, ScanQueue};
use crate::shard_store::ShardStore;
use crate::transfer::{Transfers, extract_erasures};
use crate::{
    DisplacedShard, DisplacedShardStore, Job, JobResult, LatencyHistogram, NodeConfig, NodeError,
    NodeOutput, ShardRequest, ShardResponse, SnapshotReader,
};

/// The longest time that a driver should wait for input between two calls of [`Node::advance`].
pub const MAX_ADVANCE_INTERVAL: Duration = Duration::from_millis(10);

const TICK_INTERVAL: Duration = Duration::from_millis(TICK_INTERVAL_MS);
const DISK_USAGE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY_MS: u32 = 100;
/// The rate at which planned handovers move clients. All at once, their handshakes would time out.
const REDIRECTED_CONNECTIONS_PER_TICK: u64 = 250;
/// For each host tick. A session may have to load its thread, and other work must not wait long.
const MAX_RESUMED_SESSION_COUNT: usize = 256;

pub(crate) struct Engine {
    pub host: Host,
    pub replication: Replication,
    pub store: ShardStore,
    pub outputs: VecDeque<NodeOutput>,
    pub link_window: LinkWindow,
    pub commit_latency: LatencyHistogram,
    /// Isolated by the next call of [`Self::advance`].
    pub pending_damage: Vec<Damage>,
    restart_marker: Option<RestartMarker>,
    displaced_shards: Option<Arc<dyn DisplacedShardStore>>,
    transfers: Transfers,
    feed: FeedWriter,
    host_workers: HostWorkers,
    scans: ScanQueue,
    routes: RouteTable,
    deferred_sessions: DeferredSessions,
    load_meter: LoadMeter,
    /// Indexed by shard ID. Empty unless this node leads the shard.
    pending: Vec<PendingOperations>,
    next_read_id: u64,
    is_checkpoint_requested: bool,
    now: Duration,
    next_tick_time: Duration,
    next_disk_usage_time: Duration,
    next_host_tick_time: Duration,
}

#[derive(Default)]
struct PendingOperations {
    /// In ascending index order.
    proposals: VecDeque<Proposal>,
    reads: BTreeMap<u64, Read>,
}

struct Proposal {
    index: u64,
    proposer: Proposer,
    start_time: Duration,
}

enum Proposer {
    Host { proposal: u64 },
    Request { request_id: u64 },
}

enum Read {
    Host { request: u64 },
    Scan(Scan),
}

pub(crate) fn create_retry_refusal(reason: impl Into<String>) -> Refusal {
    Refusal::Retry {
        delay_ms: RETRY_DELAY_MS,
        reason: reason.into(),
    }
}

impl Engine {
    pub fn open(config: &NodeConfig, disk: Arc<dyn Disk>, nonce: u64) -> Result<Self, NodeError> {
        let (storage, recovered) = Storage::open(config.storage, disk, nonce)?;
        if recovered.is_new {
            tracing::warn!(
                "the data directory is empty; other members of the cluster must fill it"
            );
        }
        let version = Version(storage.get_format_version());
        let mut restart_marker = RestartMarker::open(config, storage.get_durable_position());
        let resume_state =
            (restart_marker.as_mut()).and_then(|marker| marker.previous_state.take());
        let replication = Replication::open(
            cdg_replication::Config {
                version,
                recovery_mask: get_recovery_mask(config.replication.restore_id),
                extract_erasures,
                resume_state,
                is_disk_current: (restart_marker.as_ref())
                    .is_some_and(|marker| marker.is_disk_current),
                ..config.replication.clone()
            },
            nonce,
            recovered.checkpoint,
            recovered.records,
        )?;
        let shards = 0..config.replication.shard_count;
        let mut store = ShardStore::new(storage);
        store.objects = config.objects.clone();
        // A reopened engine must not repeat a version.
        store.erasure_version = nonce / 2;
        let mut host = Host::new(config.host.clone());
        host.set_cluster_version(version);
        Ok(Self {
            host,
            replication,
            store,
            outputs: VecDeque::new(),
            link_window: LinkWindow::new(config.max_link_window_bytes),
            commit_latency: LatencyHistogram::default(),
            pending_damage: Vec::new(),
            restart_marker,
            displaced_shards: config.displaced_shards.clone(),
            transfers: Transfers::new(config.replication.shard_count),
            feed: FeedWriter::new(
                config.replication.shard_count,
                nonce,
                version >= Version::V4,
            ),
            host_workers: HostWorkers::default(),
            scans: ScanQueue::default(),
            routes: RouteTable::new(&config.replication),
            deferred_sessions: DeferredSessions::default(),
            load_meter: LoadMeter::new(config.replication.shard_count),
            pending: shards.map(|_| PendingOperations::default()).collect(),
            next_read_id: 0,
            is_checkpoint_requested: false,
            now: Duration::ZERO,
            next_tick_time: Duration::ZERO,
            next_disk_usage_time: Duration::ZERO,
            next_host_tick_time: Duration::ZERO,
        })
    }

    pub fn handle_frame(&mut self, connection: ConnectionId, frame: ClientFrame) {
        if let ClientFrame::Open(request) = &frame {
            let shard = get_thread_shard(&request.thread, self.pending.len() as u32);
            self.load_meter.add_session(connection, shard);
            self.routes
                .update_leader(&self.replication, shard, &mut self.host);
            if !self.routes.has_leader(&self.replication, shard) {
                self.deferred_sessions
                    .add_session(connection, shard, self.now);
            }
        } else if let ClientFrame::Request { .. } = frame {
            // The server relays a session by `Node::get_leader`, so its requests must not use an older
            // leader. One that is forwarded to a silent node waits there for seconds.
            self.update_leaders();
        }
        self.deferred_sessions
            .filter_frame(connection, frame, |frame| {
                self.host.handle_frame(connection, frame);
            });
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        self.deferred_sessions.remove_session(connection);
        self.load_meter.remove_session(connection);
        self.host.handle_disconnect(connection);
    }

    pub fn handle_job_result(&mut self, result: JobResult) -> Result<(), NodeError> {
        let event = match result {
            JobResult::Storage(result) => self.store.storage.handle_job_result(result)?,
            JobResult::Transfer(result) => {
                return self.transfers.handle_result(&mut self.replication, *result);
            }
            JobResult::Scan(page) => {
                let result = match &page {
                    Ok(page) => Ok(ShardResponse::Page(page.clone())),
                    Err(error) => Err(create_retry_refusal(error.to_string())),
                };
                if let Some(request_id) = self.scans.finish_job() {
                    self.send_response(request_id, result);
                }
                return Ok(page.map(drop)?);
            }
            JobResult::Host(result) => {
                return Ok(self.host_workers.handle_result(&mut self.host, *result)?);
            }
        };
        if let Some(marker) = self.restart_marker.as_ref().filter(|_| event.is_some()) {
            let position = self.store.storage.get_durable_position();
            marker
                .write_position(position)
                .map_err(NodeError::RestartMarker)?;
        }
        match event {
            Some(StorageEvent::RecordsPersisted { sequence }) => {
                self.replication.handle_persisted(sequence);
            }
            Some(StorageEvent::CheckpointPersisted { id }) => {
                self.replication.handle_checkpoint_persisted(id);
            }
            None => {}
        }
        Ok(())
    }

    pub fn handle_request(&mut self, request_id: u64, request: ShardRequest) {
        if let Err(refusal) = self.start_request(request_id, request) {
            self.send_response(request_id, Err(refusal));
        }
    }

    pub fn send_response(&mut self, request_id: u64, result: Result<ShardResponse, Refusal>) {
        self.outputs
            .push_back(NodeOutput::Response { request_id, result });
    }

    /// Returns whether the host has deferred work left.
    pub fn advance(&mut self, now: Duration) -> Result<bool, NodeError> {
        self.now = now;
        self.replication.set_time(now);
        self.start_repairs()?;
        let is_tick_due = poll_timer(&mut self.next_tick_time, TICK_INTERVAL, now);
        if is_tick_due {
            self.load_meter
                .handle_tick(|shard, load| self.replication.set_shard_load(shard, load));
            self.replication.handle_tick();
            self.store.storage.handle_tick();
            self.feed.handle_tick(now.as_millis() as u64);
            self.report_disk_usage();
        }
        self.process_outputs()?;

        if is_tick_due {
            self.apply_cluster_status();
            self.limit_handovers();
        }
        if poll_timer(&mut self.next_host_tick_time, MAX_ADVANCE_INTERVAL, now) {
            self.update_leaders();
            (self.host).set_receiving_backlog(self.replication.is_receiving_backlog());
            self.host.handle_tick(now.as_millis() as u64);
            self.replication.set_backlog(self.host.is_busy());
            (self.routes).publish_matched_indexes(&self.replication, &mut self.host);
            self.resume_sessions();
        }
        let now_us = now.as_micros() as u64;
        let link_bytes = self.link_window.get_available_bytes(now_us);
        let sent_bytes = self.host.run_deferred_work(link_bytes);
        self.link_window.record_sent_bytes(sent_bytes);
        self.process_outputs()?;
        if let Some((probe, peers)) = self.link_window.poll_probe(now_us) {
            let probes = peers
                .into_iter()
                .map(|peer| NodeOutput::SendProbe { peer, probe });
            self.outputs.extend(probes);
        }

        self.begin_required_checkpoint()?;
        self.report_storage_state();
        if let Some(job) = self.transfers.poll_job() {
            self.outputs
                .push_back(NodeOutput::RunJob(Job::Transfer(job.into())));
        }
        if let Some(job) = self.scans.poll_job() {
            self.outputs
                .push_back(NodeOutput::RunJob(Job::Scan(job.into())));
        }
        self.host.set_overload(self.get_overload_reason());
        self.report_disk_space();
        while let Some(batch) = self
            .host_workers
            .poll_batch(&mut self.host, |shard, error| SnapshotReader {
                snapshot: (self.replication.is_readable(shard))
                    .then(|| self.store.storage.get_store().create_snapshot(shard)),
                error,
                objects: self.store.objects.clone(),
            })
        {
            self.outputs.push_back(NodeOutput::RunJob(Job::Host(batch)));
        }
        while let Some(job) = self.store.storage.poll_job() {
            self.outputs
                .push_front(NodeOutput::RunJob(Job::Storage(job)));
        }
        Ok(self.host.has_deferred_work())
    }

    /// Refuses all pending requests, because the engine will not be advanced again.
    pub fn cancel_requests(&mut self) {
        for shard in 0..self.pending.len() as ShardId {
            self.handle_leadership_lost(shard);
        }
        for request_id in self.scans.cancel_jobs() {
            let refusal = create_retry_refusal("the storage of this node has failed");
            self.send_response(request_id, Err(refusal));
        }
    }

    fn start_request(&mut self, request_id: u64, request: ShardRequest) -> Result<(), Refusal> {
        let (shard, shard_count) = (request.get_shard(), self.pending.len());
        if shard as usize >= shard_count {
            let message = format!("shard {shard} is not below the shard count {shard_count}");
            return Err(Refusal::Invalid(message));
        }
        match request {
            ShardRequest::Write { batch, .. } => {
                if let Some(reason) = self.get_overload_reason()
                    && self
                        .routes
                        .get_leader_address(&self.replication, shard)
                        .is_none()
                {
                    return Err(create_retry_refusal(reason));
                }
                cdg_delta::limits::check_limit(
                    "write batch bytes",
                    batch.encode().len(),
                    MAX_PAYLOAD_BYTES,
                )
                .map_err(|error| Refusal::LimitExceeded(error.to_string()))?;
                if batch.operations.is_empty() {
                    self.feed.end_epoch(shard);
                }
                self.propose_batch(shard, batch, Proposer::Request { request_id });
            }
            ShardRequest::Scan {
                start,
                end,
                max_bytes,
                ..
            } => {
                let scan = Scan {
                    request_id,
                    start,
                    end,
                    max_bytes,
                };
                self.request_read(shard, Read::Scan(scan));
            }
        }
        Ok(())
    }

    /// Runs until neither the host nor the replication state has an output.
    fn process_outputs(&mut self) -> Result<(), NodeError> {
        loop {
            self.store.check_reads()?;
            while let Some(output) = self.host.poll_output() {
                self.process_host_output(output);
            }
            let mut is_idle = true;
            while let Some(output) = self.replication.poll_output() {
                is_idle = false;
                self.process_replication_output(output)?;
            }
            if is_idle {
                return Ok(());
            }
        }
    }

    fn process_host_output(&mut self, output: HostOutput) {
        match output {
            HostOutput::Send { connection, frame } => {
                self.outputs
                    .push_back(NodeOutput::SendFrame { connection, frame });
            }
            HostOutput::Close { connection } => {
                self.load_meter.remove_session(connection);
                self.outputs.push_back(NodeOutput::Close { connection });
            }
            HostOutput::Propose {
                shard,
                proposal,
                batch,
            } => {
                self.load_meter.record_proposal(shard, &batch);
                self.propose_batch(shard, batch, Proposer::Host { proposal });
            }
            HostOutput::Forward {
                id,
                address,
                connection,
                request,
            } => self.outputs.push_back(NodeOutput::Forward {
                id,
                address,
                connection,
                request,
            }),
            HostOutput::ReadIndex { shard, request } => {
                self.request_read(shard, Read::Host { request });
            }
        }
    }

    fn process_replication_output(&mut self, output: Output) -> Result<(), NodeError> {
        match output {
            Output::Persist { sequence, record } => {
                self.store.storage.append_record(sequence, record);
            }
            Output::Send { peer, lane, packet } => {
                self.link_window.record_contact(peer);
                self.outputs
                    .push_back(NodeOutput::SendPacket { peer, lane, packet });
            }
            Output::Apply {
                shard,
                index,
                payload,
            } => self.apply_entry(shard, index, &payload)?,
            Output::LeadershipGained { shard } => {
                self.publish_cluster_identity();
                self.host.handle_leadership_gained(shard);
            }
            Output::LeadershipLost { shard } => self.handle_leadership_lost(shard),
            Output::ReadConfirmed { shard, read_id } => self.complete_read(shard, read_id)?,
            Output::ReadChunk(request) => self
                .transfers
                .add_request(self.store.storage.get_store(), request),
            Output::AppendJournal(append) => self
                .transfers
                .append_journal(self.store.storage.get_store(), append)?,
            Output::ClearJournal { shard } => self
                .transfers
                .clear_journal(self.store.storage.get_store(), shard),
            Output::Superseded { number } => return Err(NodeError::Superseded { number }),
            Output::WriteChunk {
                shard,
                replaced_keys,
                payload,
            } => {
                self.routes
                    .mark_unreadable(&self.replication, shard, &mut self.host);
                if let Some(keys) = replaced_keys {
                    self.store
                        .erase_range(shard, &keys.start, keys.end.as_deref());
                }
                self.store.apply_payload(shard, &payload, false)?;
                self.store.erasure_version += 1;
            }
            Output::SaveDisplacedShard {
                shard,
                payloads,
                uncommitted_count,
            } => {
                if let Some(store) = &self.displaced_shards {
                    let displaced = DisplacedShard {
                        id: shard,
                        snapshot: self.store.storage.get_store().create_snapshot(shard),
                        payloads,
                        uncommitted_count,
                    };
                    (store.save_shard(displaced))
                        .map_err(|source| NodeError::DisplacedShard { shard, source })?;
                    self.report_storage_state();
                }
            }
            Output::ClearShard { shard } => {
                self.routes
                    .mark_unreadable(&self.replication, shard, &mut self.host);
                self.store.erase_range(shard, &[], None);
            }
            Output::VersionRaised(version) => {
                self.store.storage.raise_format_version(version.0);
                self.feed.is_enabled = version >= Version::V4;
                self.host.set_cluster_version(version);
            }
            Output::ResumeState(state) => {
                if let Some(marker) = &self.restart_marker {
                    marker
                        .write_state(&state)
                        .map_err(NodeError::RestartMarker)?;
                }
            }
            Output::CheckpointRequired => self.is_checkpoint_requested = true,
        }
        Ok(())
    }

    fn propose_batch(&mut self, shard: ShardId, mut batch: WriteBatch, proposer: Proposer) {
        self.feed
            .add_keys(&self.replication, &mut self.store, shard, &mut batch);
        let result = self.replication.propose(shard, batch.encode());
        self.pending[shard as usize].proposals.push_back(Proposal {
            index: result.unwrap_or(u64::MAX),
            proposer,
            start_time: self.now,
        });
        if result.is_err() {
            self.handle_leadership_lost(shard);
        }
    }

    fn request_read(&mut self, shard: ShardId, read: Read) {
        let read_id = self.next_read_id;
        self.next_read_id += 1;
        self.pending[shard as usize].reads.insert(read_id, read);
        if self.replication.request_read(shard, read_id).is_err() {
            self.handle_leadership_lost(shard);
        }
    }

    fn apply_entry(
        &mut self,
        shard: ShardId,
        index: u64,
        payload: &Bytes,
    ) -> Result<(), NodeError> {
        let batch = self.store.apply_payload(shard, payload, true)?;
        let proposals = &mut self.pending[shard as usize].proposals;
        let mut host_proposal = None;
        if let Some(applied) = proposals.pop_front() {
            assert_eq!(
                applied.index, index,
                "a leader applies its proposals in order"
            );
            self.commit_latency
                .record_sample(self.now.saturating_sub(applied.start_time));
            match applied.proposer {
                Proposer::Host { proposal } => host_proposal = Some(proposal),
                Proposer::Request { request_id } => {
                    self.send_response(request_id, Ok(ShardResponse::Written));
                }
            }
        }
        self.host.handle_applied(shard, host_proposal, &batch);
        Ok(())
    }

    fn complete_read(&mut self, shard: ShardId, read_id: u64) -> Result<(), NodeError> {
        match self.pending[shard as usize].reads.remove(&read_id) {
            Some(Read::Host { request }) => {
                self.host.handle_read_confirmed(shard, request);
            }
            Some(Read::Scan(scan)) => {
                let snapshot = self.store.storage.get_store().create_snapshot(shard);
                self.scans.push(scan, snapshot);
            }
            None => {}
        }
        Ok(())
    }

    fn handle_leadership_lost(&mut self, shard: ShardId) {
        self.routes
            .update_leader(&self.replication, shard, &mut self.host);
        self.host.handle_leadership_lost(shard);
        self.feed.handle_leadership_lost(shard);
        let PendingOperations { proposals, reads } = mem::take(&mut self.pending[shard as usize]);
        let refusal = match self.routes.get_leader_address(&self.replication, shard) {
            Some(address) => Refusal::Redirect { address },
            None => create_retry_refusal(format!("shard {shard} has no leader")),
        };
        for proposal in proposals {
            if let Proposer::Request { request_id } = proposal.proposer {
                self.send_response(request_id, Err(refusal.clone()));
            }
        }
        for read in reads.into_values() {
            if let Read::Scan(Scan { request_id, .. }) = read {
                self.send_response(request_id, Err(refusal.clone()));
            }
        }
    }

    fn start_repairs(&mut self) -> Result<(), NodeError> {
        if self.pending_damage.is_empty() {
            return Ok(());
        }
        // Reads that are already confirmed must fail on the damage, instead of skipping it.
        self.process_outputs()?;
        for damage in mem::take(&mut self.pending_damage) {
            for shard in
                self.transfers
                    .start_repair(&mut self.store.storage, &mut self.replication, &damage)
            {
                self.routes
                    .mark_unreadable(&self.replication, shard, &mut self.host);
                self.handle_leadership_lost(shard);
            }
        }
        Ok(())
    }

    fn report_storage_state(&mut self) {
        let (storage, replication) = (&self.store.storage, &mut self.replication);
        let level = storage.get_space_level();
        replication.set_store_stalled(storage.is_stalled());
        replication.set_transfers_paused(storage.is_congested());
        replication.set_spare_disk_space(storage.has_spare_space());
        replication.set_condition(Condition::LowDiskSpace, level >= SpaceLevel::Low);
        replication.set_condition(Condition::FullDisk, level == SpaceLevel::Full);
        let has_displaced_shards =
            (self.displaced_shards.as_ref()).is_some_and(|store| store.has_shards());
        replication.set_condition(Condition::DisplacedShards, has_displaced_shards);
    }

    fn report_disk_usage(&mut self) {
        if !poll_timer(
            &mut self.next_disk_usage_time,
            DISK_USAGE_INTERVAL,
            self.now,
        ) {
            return;
        }
        if !self.replication.needs_disk_usage() {
            self.store.storage.clear_shard_sizes();
        } else if let Some(shard_bytes) = self.store.storage.poll_shard_sizes() {
            self.replication.report_disk_usage(DiskUsage {
                spare_bytes: self.store.storage.get_spare_bytes(),
                shard_bytes,
            });
        }
    }

    fn report_disk_space(&mut self) {
        let storage = &self.store.storage;
        let (level, shards) = (
            storage.get_space_level(),
            BTreeSet::from_iter(self.replication.list_shards_without_space()),
        );
        let is_near_reserve = storage.get_headroom_bytes() == 0 || !shards.is_empty();
        let is_erasing = storage.get_pending_erasure_count() > 0;
        let headroom = if level == SpaceLevel::Full {
            DiskHeadroom::Full
        } else if is_near_reserve && is_erasing {
            DiskHeadroom::Exhausted
        } else if is_near_reserve || !storage.has_space_for_copy() {
            DiskHeadroom::Scarce
        } else {
            DiskHeadroom::Ample
        };
        self.host.set_disk_headroom(headroom);
        (self.host.get_recall_budget()).set_headroom_bytes(match shards.is_empty() {
            true => storage.get_headroom_bytes(),
            false => 0,
        });
        self.host.set_shards_without_space(shards);
        self.host.set_upload_refusal(
            (level >= SpaceLevel::Low).then_some("the disk of a node has reached its reserve"),
        );
    }

    fn resume_sessions(&mut self) {
        let has_leader = |shard| self.routes.has_leader(&self.replication, shard);
        let sessions = self
            .deferred_sessions
            .take_ready_sessions(self.now, has_leader);
        for (connection, frames) in sessions.take(MAX_RESUMED_SESSION_COUNT) {
            for frame in frames {
                self.host.handle_frame(connection, frame);
            }
        }
    }

    fn publish_cluster_identity(&mut self) {
        if let Some(timeline) = self.replication.get_timeline() {
            let id = self.replication.get_cluster_id();
            self.host.set_cluster(ClusterIdentity { id, timeline });
        }
    }

    fn apply_cluster_status(&mut self) {
        self.publish_cluster_identity();
        let status = self.replication.get_status();
        // A rebuild may need the space of the quarantined files to finish.
        if status.is_healthy || (status.is_writable && !self.store.storage.has_spare_space()) {
            self.store.storage.remove_quarantined_files();
        }
        for shard_status in status.shards {
            self.routes
                .update_route(&self.replication, shard_status, &mut self.host);
        }
    }

    fn update_leaders(&mut self) {
        for shard in 0..self.pending.len() as ShardId {
            self.routes
                .update_leader(&self.replication, shard, &mut self.host);
        }
    }

    fn limit_handovers(&mut self) {
        let led_shard_count = self.replication.get_metrics().led_shard_count;
        let connection_count = self.host.get_metrics().connection_count.max(1);
        let shard_count = REDIRECTED_CONNECTIONS_PER_TICK * led_shard_count / connection_count;
        self.replication.set_handover_limit(shard_count as usize);
    }

    fn begin_required_checkpoint(&mut self) -> Result<(), NodeError> {
        let storage = &mut self.store.storage;
        if !storage.is_checkpoint_running()
            && (mem::take(&mut self.is_checkpoint_requested) || storage.is_checkpoint_required())
        {
            let checkpoint = self.replication.create_checkpoint();
            for append in checkpoint.journal_appends {
                self.transfers.append_journal(storage.get_store(), append)?;
            }
            storage.begin_checkpoint(checkpoint.id, checkpoint.parts);
        }
        Ok(())
    }

    fn get_overload_reason(&self) -> Option<&'static str> {
        if self.store.storage.is_disk_full() {
            Some("the disk of the host is full")
        } else if self.replication.is_overloaded() {
            Some("the write backlog of the host is at its limit")
        } else {
            None
        }
    }
}

/// Returns whether `deadline` has passed, and then advances it. Missed intervals are skipped, so a
/// node that was paused does not conclude that its peers were silent.
fn poll_timer(deadline: &mut Duration, interval: Duration, now: Duration) -> bool {
    let is_due = now >= *deadline;
    if is_due {
        *deadline = (*deadline + interval).max(now + interval / 2);
    }
    is_due
}
