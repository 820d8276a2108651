//! One client process: a store, a document, a writer and a sync client.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use cdg_core::{Document, MAIN_BRANCH, MemorySource, Options, Writer};
use cdg_delta::Chunk;
use cdg_graph::{ActorId, DeltaId};
use cdg_host::ConnectionId;
use cdg_sync::{
    ClientConfig, ClientOutput, PendingTranscript, ReplicaStore, SocketId, SyncClient, SyncError,
    Until,
};
use cdg_wire::DeltaRange;
use rand::Rng;

use super::edits::create_random_commit;
use super::model::{DeltaSet, ThreadModel, list_text_ids, split_run};
use super::store::{CheckedStore, SharedStore};
use crate::cluster::{Cluster, SocketEvent, format_address, get_cache_address};
use crate::violation::ensure;
use crate::{Check, Violation};

/// Below the size of a large message, so that faults fall between its pieces.
const PIECE_BYTES: usize = 1500;

/// What a sync or a fetch of transcripts promises, as of its start.
#[derive(Default)]
struct SyncPromise {
    saved: DeltaSet,
    acknowledged: DeltaSet,
    /// As [`ThreadModel::texts`].
    cluster_texts: Option<BTreeSet<DeltaId>>,
    /// The deltas whose transcripts the store has, if a restore may have lost them.
    store_texts: BTreeSet<DeltaId>,
    until: Until,
    fetched_delta: Option<DeltaId>,
}

impl SyncPromise {
    /// Whether it covers the transcript of a chunk with `ranges`, which a store gets only as a whole.
    fn covers_transcript(&self, ranges: &[DeltaRange]) -> bool {
        let is_synced = |range: &DeltaRange| {
            (self.acknowledged.get(&range.actor)).is_some_and(|&length| range.start < length)
        };
        let has_text = |range: &DeltaRange| {
            self.cluster_texts.as_ref().is_none_or(|texts| {
                (range.start..range.end)
                    .all(|sequence| texts.contains(&DeltaId::new(range.actor, sequence)))
            })
        };
        match self.fetched_delta {
            Some(id) => ranges.iter().any(|range| range.contains(id)),
            None => {
                self.until == Until::Complete
                    && ranges.iter().any(is_synced)
                    && ranges.iter().all(has_text)
            }
        }
    }
}

pub(crate) struct Replica {
    pub is_disk_full: bool,
    pub clock_offset: Duration,
    pub(super) thread_index: usize,
    pub(super) store: Rc<SharedStore>,
    pub(super) successful_sync_count: u64,
    is_offline: bool,
    /// A write to the store has been refused, so a sync may fail with a storage error.
    may_fail: bool,
    document: Document<MemorySource>,
    /// The deltas in `document`, and the number of chunks of `store` that they came from.
    ingested_deltas: DeltaSet,
    ingested_chunk_count: usize,
    /// The indexes of those chunks that lacked their transcripts.
    pending_chunk_indexes: Vec<usize>,
    actor: ActorId,
    writer: Writer,
    client: SyncClient,
    connections: BTreeMap<SocketId, ConnectionId>,
    pending_syncs: BTreeMap<u64, SyncPromise>,
}

impl Replica {
    pub(super) fn open(
        cluster: &mut Cluster,
        thread_index: usize,
        model: &ThreadModel,
        store: Rc<SharedStore>,
    ) -> Self {
        let servers = cluster
            .list_nodes()
            .into_iter()
            .map(format_address)
            .collect();
        let cache_count = cluster.get_options().caches.cache_count;
        let random = cluster.get_random();
        let user = format!("user{}", random.random_range(0..2));
        let actor = ActorId(random.random());
        let mut client = SyncClient::new(ClientConfig {
            piece_bytes: PIECE_BYTES,
            ..ClientConfig::new(servers, user.clone(), model.name.clone(), random.random())
        });
        if cache_count > 0 && random.random_ratio(5, 6) {
            client.set_cache(get_cache_address(random.random_range(0..cache_count)).to_string());
        }
        Self {
            is_disk_full: false,
            clock_offset: Duration::ZERO,
            thread_index,
            store,
            successful_sync_count: 0,
            is_offline: false,
            may_fail: false,
            document: Document::new(
                MemorySource::default(),
                Options {
                    is_parallel: false,
                    ..Options::default()
                },
            ),
            ingested_deltas: DeltaSet::new(),
            ingested_chunk_count: 0,
            pending_chunk_indexes: Vec::new(),
            actor,
            writer: Writer::new(actor, &user, MAIN_BRANCH),
            client,
            connections: BTreeMap::new(),
            pending_syncs: BTreeMap::new(),
        }
    }

    /// While a replica is offline its traffic is dropped silently. Its connections never resume.
    pub fn set_offline(&mut self, cluster: &mut Cluster, is_offline: bool) {
        self.is_offline = is_offline;
        while is_offline && let Some((_, connection)) = self.connections.pop_first() {
            cluster.cut_connection(connection);
        }
    }

    pub fn reset_connections(&mut self, cluster: &mut Cluster) {
        while let Some((socket, connection)) = self.connections.pop_first() {
            cluster.send_to_node(connection, SocketEvent::Closed);
            self.handle_socket_event(socket, SocketEvent::Closed);
        }
    }

    pub(super) fn find_socket(&self, connection: ConnectionId) -> Option<SocketId> {
        self.connections
            .iter()
            .find(|(_, other)| **other == connection)
            .map(|(&socket, _)| socket)
    }

    pub(super) fn handle_socket_event(&mut self, socket: SocketId, event: SocketEvent) {
        match event {
            SocketEvent::Connected => self.client.handle_connected(socket),
            SocketEvent::Data(bytes) => self.client.handle_bytes(socket, &bytes),
            SocketEvent::Closed => {
                self.connections.remove(&socket);
                self.client
                    .handle_closed(socket, SyncError::Unavailable("connection closed".into()));
            }
        }
    }

    pub(super) fn set_live(&mut self, until: Option<Until>) {
        self.client.set_live_until(until);
    }

    pub(super) fn start_sync(
        &mut self,
        cluster: &Cluster,
        model: &ThreadModel,
        timeout: Duration,
        until: Until,
    ) {
        let request =
            self.client
                .start_sync_until(self.get_clock_ms(cluster), timeout.into(), until);
        let store = self.store.content.borrow();
        let promise = SyncPromise {
            saved: model.list_deltas(&store),
            acknowledged: model.acknowledged.clone(),
            cluster_texts: model.texts.clone(),
            store_texts: (model.texts.as_ref())
                .map(|_| list_text_ids(store.list_chunks()))
                .unwrap_or_default(),
            until,
            fetched_delta: None,
        };
        self.pending_syncs.insert(request, promise);
    }

    /// Limits what the running syncs promise to the restored `model`.
    pub(super) fn handle_restore(&mut self, model: &ThreadModel) {
        for promise in self.pending_syncs.values_mut() {
            for (actor, length) in &mut promise.acknowledged {
                *length = model.acknowledged[actor].min(*length);
            }
            promise.cluster_texts = Some(BTreeSet::new());
            promise.store_texts.clear();
        }
    }

    /// Fetches the last transcript that the store lacks, if there is one.
    pub(super) fn fetch_transcript(&mut self, cluster: &Cluster, timeout: Duration) {
        if let Some(chunk) = self.list_pending_transcripts().pop() {
            let (id, now_ms) = (chunk.ranges[0].get_first_id(), self.get_clock_ms(cluster));
            let request = self
                .client
                .fetch_transcripts(now_ms, timeout.into(), vec![id]);
            let promise = SyncPromise {
                fetched_delta: Some(id),
                ..SyncPromise::default()
            };
            self.pending_syncs.insert(request, promise);
        }
    }

    fn list_pending_transcripts(&mut self) -> Vec<PendingTranscript> {
        self.store
            .content
            .borrow_mut()
            .list_pending_transcripts()
            .expect("a store in memory is readable")
    }

    pub(super) fn is_syncing(&self) -> bool {
        !self.pending_syncs.is_empty()
    }

    pub(super) fn get_last_error(&self) -> Option<SyncError> {
        self.client.get_status().last_error
    }

    /// The simulation time at which [`Self::advance_client`] must be called.
    pub(super) fn get_deadline(&self) -> Option<Duration> {
        Some(
            Duration::from_millis(self.client.get_deadline_ms()?).saturating_sub(self.clock_offset),
        )
    }

    pub(super) fn save_random_write(
        &mut self,
        cluster: &mut Cluster,
        model: &mut ThreadModel,
    ) -> Result<(), Violation> {
        if self.is_disk_full {
            return Ok(());
        }
        self.ingest_chunks(model)?;
        let commit = create_random_commit(
            cluster.get_random(),
            model,
            &mut self.document,
            &mut self.writer,
        )?;
        for (_, content) in commit.blobs {
            self.store.content.borrow_mut().insert_blob(content);
        }
        commit.runs.iter().for_each(|run| model.record_run(run));
        // Deltas that are saved one by one make the client and the host join them.
        let chunks = match cluster.get_random().random_ratio(1, 3) {
            true => commit
                .runs
                .iter()
                .flat_map(split_run)
                .map(|run| Chunk::encode(&[run]))
                .collect(),
            false => Chunk::encode_all(&commit.runs),
        };
        for chunk in chunks {
            self.store
                .content
                .borrow_mut()
                .save_chunk(chunk)
                .expect("a local write follows its dependencies");
        }
        self.client.handle_saved();
        Ok(())
    }

    pub(super) fn advance_client(
        &mut self,
        cluster: &mut Cluster,
        model: &mut ThreadModel,
    ) -> Result<(), Violation> {
        let now_ms = self.get_clock_ms(cluster);
        self.may_fail |= self.is_disk_full;
        let mut content = self.store.content.borrow_mut();
        let mut store = CheckedStore {
            store: &mut content,
            download_lease: &self.store.download_lease,
            actor: self.actor,
            time: cluster.get_time(),
            is_cluster_restored: model.restored_timeline.is_some(),
            is_full: self.is_disk_full,
            violation: None,
        };
        self.client.advance(now_ms, &mut store);
        store.violation.map_or(Ok(()), Err)?;
        let state = content
            .get_sync_state()
            .expect("a store in memory is readable");
        if model
            .restored_timeline
            .is_none_or(|timeline| timeline == state.get_log_timeline())
        {
            model.record_acknowledgements(&content);
        }
        drop(content);
        self.ingest_chunks(model)?;
        while let Some(output) = self.client.poll_output() {
            match output {
                ClientOutput::Connect { socket, address } => {
                    if !self.is_offline {
                        self.connections
                            .insert(socket, cluster.open_connection(&address));
                    }
                }
                ClientOutput::Send { socket, bytes } => {
                    if let Some(&connection) = self.connections.get(&socket) {
                        cluster.send_to_node(connection, SocketEvent::Data(bytes));
                    }
                }
                ClientOutput::Close { socket } => {
                    if let Some(connection) = self.connections.remove(&socket) {
                        cluster.send_to_node(connection, SocketEvent::Closed);
                    }
                }
                ClientOutput::SyncFinished { request, result } => {
                    let promise = self
                        .pending_syncs
                        .remove(&request)
                        .expect("a sync finishes once");
                    match result {
                        Ok(_) => self.check_promise(promise, model)?,
                        Err(error) => self.check_error(error)?,
                    }
                }
            }
        }
        self.get_last_error()
            .map_or(Ok(()), |error| self.check_error(error))
    }

    pub(super) fn check_state(&mut self, model: &mut ThreadModel) -> Result<(), Violation> {
        self.ingest_chunks(model)?;
        model.check_state(&self.store.content.borrow(), &mut self.document)
    }

    fn get_clock_ms(&self, cluster: &Cluster) -> u64 {
        (cluster.get_time() + self.clock_offset).as_millis() as u64
    }

    /// Checks the new chunks of the store and adds them to the document.
    fn ingest_chunks(&mut self, model: &ThreadModel) -> Result<(), Violation> {
        let mut store = self.store.content.borrow_mut();
        while let Some(chunk) = store.list_chunks().get(self.ingested_chunk_count).cloned() {
            self.pending_chunk_indexes.push(self.ingested_chunk_count);
            self.ingested_chunk_count += 1;
            for header in chunk.decode_structure()? {
                ThreadModel::check_delivery(&mut self.ingested_deltas, &header)?;
                for blob in header.list_blobs() {
                    let Ok(Some(content)) = store.read_blob(blob) else {
                        ensure!(
                            CausalOrder,
                            model.redacted_blobs.contains(blob)
                                && store.contains_blob(blob) == Ok(true),
                            "run {} was stored before its blob",
                            header.id
                        );
                        continue;
                    };
                    let id = self.document.get_source_mut().add_blob(content);
                    ensure!(
                        Delivery,
                        id == *blob,
                        "blob {blob} differs from the saved blob"
                    );
                }
            }
            self.document.add_chunk(chunk)?;
        }
        let (chunks, mut has_redacted_run) = (store.list_chunks(), false);
        for index in self
            .pending_chunk_indexes
            .extract_if(.., |index| chunks[*index].has_transcript())
        {
            model.check_content(&chunks[index])?;
            for header in chunks[index].decode_structure()? {
                has_redacted_run |= model.redactions.iter().any(|&(id, _)| id == header.id);
            }
            self.document
                .get_source_mut()
                .replace_chunk(index, chunks[index].clone());
        }
        if has_redacted_run {
            model.check_erasure(store.list_chunks())?;
        }
        Ok(())
    }

    fn check_promise(
        &mut self,
        mut promise: SyncPromise,
        model: &mut ThreadModel,
    ) -> Result<(), Violation> {
        for (&actor, &length) in &promise.saved {
            let is_acknowledged =
                self.store.content.borrow().get_acknowledged_length(actor) >= length;
            ensure!(
                Delivery,
                is_acknowledged,
                "a sync left deltas of {actor:?} unacknowledged"
            );
        }
        for (&actor, &length) in &promise.acknowledged {
            let is_stored = self.store.content.borrow().get_actor_length(actor) >= length;
            ensure!(
                Freshness,
                is_stored,
                "a sync missed acknowledged deltas of {actor:?}"
            );
        }
        for PendingTranscript { ranges, .. } in self.list_pending_transcripts() {
            ensure!(
                Freshness,
                !promise.covers_transcript(&ranges),
                "a request missed the transcript of {ranges:?}"
            );
        }
        if let Some(texts) = &mut model.texts {
            texts.append(&mut promise.store_texts);
        }
        self.successful_sync_count += 1;
        Ok(())
    }

    fn check_error(&self, error: SyncError) -> Result<(), Violation> {
        match error {
            SyncError::Unavailable(_) => Ok(()),
            SyncError::Storage(_) if self.may_fail => Ok(()),
            error => Err(Violation::new(
                Check::UnexpectedError,
                format!("sync failed: {error:?}"),
            )),
        }
    }
}
