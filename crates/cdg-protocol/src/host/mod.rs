//! The host state machine: every thread session and request of one node.
//!
//! The leader of a shard is the single writer of its threads. It validates an upload against
//! committed and proposed entries, assigns it log offsets and proposes it. Only when the proposal
//! is applied does it acknowledge and broadcast the upload. Nothing here outlives leadership:
//! all durable state is in the shard.

mod blobs;
mod bulk_queue;
mod catalog;
mod config;
mod delegation;
mod downloads;
mod duplicates;
mod index;
mod keys;
mod log;
mod offers;
mod outbox;
mod redaction;
mod repack;
mod requests;
mod sessions;
mod shards;
mod thread;
mod thread_table;
mod uploads;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use rustc_hash::FxHashMap;

use self::bulk_queue::BulkQueue;
pub use self::config::{HostConfig, HostMetrics};
use self::delegation::Balancer;
pub use self::keys::ERASURE_VERSION_KEY;
pub use self::log::read_thread_chunks;
use self::outbox::{Credit, Outbox};
use self::repack::RepackQueue;
pub use self::repack::{RepackJob, RepackResult};
use self::sessions::Session;
use self::shards::Shard;
pub use self::shards::ShardRoute;
use self::thread_table::{ThreadId, ThreadTable};
use crate::store::{ShardReader, WriteBatch};
use crate::wire::{ClientFrame, ServerFrame};
use crate::{Identity, Refusal, ShardId};

/// Chosen by the driver, and never reused.
pub type ConnectionId = u64;

#[derive(Debug)]
pub enum HostOutput {
    Send {
        connection: ConnectionId,
        frame: ServerFrame,
    },
    /// Close the connection after its queued frames. The host ignores later frames from it.
    Close { connection: ConnectionId },
    /// Propose `batch`, in order. If it cannot be proposed, call [`Host::handle_leadership_lost`]
    /// before the next [`Host::poll_output`].
    Propose {
        shard: ShardId,
        proposal: u64,
        batch: WriteBatch,
    },
    /// Confirm leadership with a quorum, then call [`Host::handle_read_confirmed`].
    ReadIndex { shard: ShardId, request: u64 },
}

struct Connection {
    identity: Arc<Identity>,
    /// Whether the client reaches this node through another one.
    is_relayed: bool,
    /// Whether that node is a member, so that its requests are not forwarded again.
    is_final: bool,
    credit: Credit,
    session: Option<Session>,
    /// The number of barriers and requests that wait for a read index.
    pending_read_count: usize,
}

/// In each turn of its loop, the driver passes inputs to the `handle_*` methods, calls
/// [`Self::run_deferred_work`], and drains [`Self::poll_output`].
pub struct Host {
    config: HostConfig,
    now_ms: u64,
    /// The source of proposal and read request IDs.
    last_operation_id: u64,
    shards: Vec<Shard>,
    connections: FxHashMap<ConnectionId, Connection>,
    threads: ThreadTable,
    outbox: Outbox,
    pending_bytes: usize,
    /// Why the node accepts no writes at present.
    overload_reason: Option<&'static str>,
    /// The shards with an open proposal.
    proposing_shards: Vec<ShardId>,
    /// The sessions that have entries to download. Those with many move to `bulk_queue`.
    download_queue: VecDeque<ConnectionId>,
    bulk_queue: BulkQueue,
    balancer: Balancer,
    /// The threads with unanswered offers.
    negotiating_threads: BTreeSet<ThreadId>,
    repack_queue: RepackQueue,
}

impl Host {
    pub fn new(config: HostConfig) -> Self {
        Self {
            now_ms: 0,
            last_operation_id: 0,
            shards: (0..config.shard_count).map(|_| Shard::default()).collect(),
            connections: FxHashMap::default(),
            threads: ThreadTable::default(),
            outbox: Outbox::new(&config),
            pending_bytes: 0,
            overload_reason: None,
            proposing_shards: Vec::new(),
            download_queue: VecDeque::new(),
            bulk_queue: BulkQueue::default(),
            balancer: Balancer::default(),
            negotiating_threads: BTreeSet::new(),
            repack_queue: RepackQueue::default(),
            config,
        }
    }

    /// Registers a connection whose Hello frame the driver has authenticated.
    pub fn handle_connect(&mut self, connection: ConnectionId, identity: Arc<Identity>) {
        let state = Connection {
            identity,
            is_relayed: false,
            is_final: false,
            credit: Credit::default(),
            session: None,
            pending_read_count: 0,
        };
        self.connections.insert(connection, state);
    }

    pub fn handle_disconnect(&mut self, connection: ConnectionId) {
        let Some(mut state) = self.connections.remove(&connection) else {
            return;
        };
        self.outbox.confirm_payload(&mut state.credit, u64::MAX);
        if let Some(session) = state.session {
            self.end_session(connection, session.thread);
        }
    }

    pub fn handle_frame(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        frame: ClientFrame,
    ) {
        if let Err(refusal) = self.dispatch_frame(reader, connection, frame) {
            self.refuse_connection(connection, refusal);
        }
    }

    fn dispatch_frame(
        &mut self,
        reader: &mut dyn ShardReader,
        connection: ConnectionId,
        frame: ClientFrame,
    ) -> Result<(), Refusal> {
        let Some(state) = self.connections.get_mut(&connection) else {
            return Ok(());
        };
        match frame {
            ClientFrame::Ping => self.outbox.send_frame(connection, ServerFrame::Pong),
            ClientFrame::Progress => {
                if let Some(thread) = state
                    .session
                    .as_ref()
                    .and_then(|session| self.threads.get_mut(session.thread))
                {
                    thread.negotiation.renew_lease(connection, self.now_ms);
                }
                self.outbox.send_frame(connection, ServerFrame::Progress);
            }
            ClientFrame::Relayed { is_final } => {
                (state.is_relayed, state.is_final) = (true, is_final)
            }
            ClientFrame::Route { thread } => {
                let shard = crate::get_thread_shard(&thread, self.config.shard_count);
                self.shards[shard as usize].check_leader()?;
                self.outbox.send_frame(connection, ServerFrame::Pong);
            }
            ClientFrame::Credit(byte_count) => {
                self.outbox.confirm_payload(&mut state.credit, byte_count);
                self.schedule_download(connection);
            }
            ClientFrame::Request { id, request } => {
                self.handle_request(reader, connection, id, request)
            }
            // The session ends when the mismatch is confirmed or refuted.
            _ if state.session.as_ref().is_some_and(Session::is_mismatched) => {}
            ClientFrame::Hello { .. } => {
                return Err(Refusal::Invalid("unexpected Hello frame".into()));
            }
            ClientFrame::Open {
                thread,
                downloaded,
                acknowledged,
            } => {
                self.open_session(reader, connection, &thread, [downloaded, acknowledged])?;
            }
            ClientFrame::Fetch {
                thread,
                start,
                end_offset,
            } => self.handle_fetch(reader, connection, &thread, start, end_offset)?,
            ClientFrame::Offer(lengths) => self.handle_offer(connection, lengths)?,
            ClientFrame::Upload(upload) => self.handle_upload(reader, connection, *upload)?,
            ClientFrame::Digest(digest) => self.handle_digest(reader, connection, &digest)?,
            ClientFrame::BlobReceipt(receipt) => self.handle_blob_receipt(connection, receipt)?,
            ClientFrame::Barrier { id } => self.handle_barrier(connection, id)?,
            ClientFrame::Subscribe(is_subscribed) => {
                self.handle_subscribe(connection, is_subscribed)?
            }
            ClientFrame::Resume { offset } => self.handle_resume(connection, offset)?,
            ClientFrame::StateHash(report) => self.handle_state_hash(reader, connection, report)?,
        }
        Ok(())
    }

    /// While `reason` is set, uploads are refused with a retry delay. Downloads continue.
    pub fn set_overload(&mut self, reason: Option<&'static str>) {
        self.overload_reason = reason;
    }

    /// Advances the monotonic time. Call it every 10 to 100 ms.
    pub fn handle_tick(&mut self, now_ms: u64) {
        self.now_ms = now_ms;
        self.retry_read_requests();
        self.balance_downloads();
        for thread in self.negotiating_threads.clone() {
            self.answer_offers(thread);
        }
    }

    /// Lets large downloads send `byte_count` more bytes, and finish the turn that exceeds them.
    /// Returns what they sent since the previous call. Before the first call they have no limit.
    pub fn replace_bulk_quota(&mut self, byte_count: usize) -> usize {
        self.bulk_queue.replace_quota(byte_count)
    }

    /// Does a bounded amount of bulk work, so that live edits never wait long behind it. Returns
    /// whether more is ready.
    pub fn run_deferred_work(&mut self, reader: &mut dyn ShardReader) -> bool {
        self.serve_downloads(reader);
        !self.download_queue.is_empty() || self.bulk_queue.is_ready()
    }

    pub fn poll_output(&mut self) -> Option<HostOutput> {
        self.outbox
            .outputs
            .pop_front()
            .or_else(|| self.take_open_proposal())
    }

    pub fn get_metrics(&self) -> HostMetrics {
        HostMetrics {
            connection_count: self.connections.len() as u64,
            loaded_thread_count: self.threads.get_thread_count() as u64,
            cached_bytes: self.threads.get_cached_bytes() as u64,
            pending_bytes: self.pending_bytes as u64,
            ..self.outbox.metrics.clone()
        }
    }

    fn refuse_connection(&mut self, connection: ConnectionId, refusal: Refusal) {
        self.outbox.count_refusal(&refusal);
        self.close_connection(connection, ServerFrame::Refused(refusal));
    }

    fn close_connection(&mut self, connection: ConnectionId, last_frame: ServerFrame) {
        self.outbox.send_frame(connection, last_frame);
        self.outbox
            .outputs
            .push_back(HostOutput::Close { connection });
        self.handle_disconnect(connection);
    }
}
