//! A replica store that keeps only unacknowledged uploads, and checks everything that it receives.

use std::collections::VecDeque;

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, Operation, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_protocol::client::{
    Payload, PendingTranscript, Progress, ReplicaStore, StoreError, SyncState,
};
use cdg_protocol::{ClusterId, DeltaRange, UploaderRecord};
use rustc_hash::FxHashMap;

use crate::digest::compute_hash;

struct Upload {
    chunk: Chunk,
    end_sequence: u32,
    scheduled_us: Option<u64>,
}

pub struct CheckingStore {
    actor: ActorId,
    state: SyncState,
    lengths: FxHashMap<ActorId, u32>,
    acknowledged_length: u32,
    uploads: VecDeque<Upload>,
    /// Whether a read returns several saves, which the client then sends as one upload.
    pub merges_saves: bool,
    pub frontier: Vec<DeltaId>,
    /// Covers every stored delta, in any order and any division into runs.
    pub checksum: u64,
    /// Scheduled times of this replica's newly acknowledged uploads.
    pub acknowledged_times: Vec<u64>,
    /// Scheduled times of other replicas' newly received uploads.
    pub received_times: Vec<u64>,
}

/// A scheduled upload ends with its only run of splices. That run's timestamp carries the
/// scheduled time, in microseconds from the start, so a peer needs no shared state to time it.
pub fn set_scheduled_time(runs: &mut [Run], scheduled_us: u64) {
    runs.iter_mut()
        .for_each(|run| run.header.time_ms = scheduled_us);
}

/// Lists the scheduled time of each upload that `run` joins.
fn list_scheduled_times(run: &Run) -> impl Iterator<Item = u64> {
    let is_scheduled = matches!(run.header.operation, Operation::Splices { .. });
    let mut previous = None;
    let times = run.list_deltas().map(|delta| delta.time_ms);
    times.filter(move |&time| is_scheduled && previous.replace(time) != Some(time))
}

impl CheckingStore {
    pub fn new(actor: ActorId) -> Self {
        Self {
            actor,
            state: SyncState::default(),
            lengths: FxHashMap::default(),
            acknowledged_length: 0,
            uploads: VecDeque::new(),
            merges_saves: true,
            frontier: Vec::new(),
            checksum: 0,
            acknowledged_times: Vec::new(),
            received_times: Vec::new(),
        }
    }

    /// Saves `runs` as one upload, and returns its chunk.
    pub fn save_upload(&mut self, runs: &[Run]) -> Result<Chunk, StoreError> {
        for run in runs {
            self.add_run(run)?;
        }
        let chunk = Chunk::encode(runs);
        self.uploads.push_back(Upload {
            chunk: chunk.clone(),
            end_sequence: self.get_length(self.actor),
            scheduled_us: runs.last().and_then(|run| list_scheduled_times(run).next()),
        });
        Ok(chunk)
    }

    fn get_length(&self, actor: ActorId) -> u32 {
        self.lengths.get(&actor).copied().unwrap_or(0)
    }

    fn add_run(&mut self, run: &Run) -> Result<(), StoreError> {
        let header = &run.header;
        let is_known = |id: &DeltaId| id.sequence < self.get_length(id.actor);
        if let Some(missing) = header.list_dependencies().find(|id| !is_known(id)) {
            return Err(StoreError::Corrupt(format!(
                "run {} arrived before {missing}",
                header.id
            )));
        }
        self.lengths
            .insert(header.id.actor, header.get_end_sequence());
        self.frontier.retain(|tip| !header.parents.contains(tip));
        self.frontier.push(header.get_last_id());
        let mut parents = header.parents.clone();
        for (delta, index) in run.list_deltas().zip(0..) {
            let (id, splice) = (header.id.advance_by(index), delta.splice);
            let content = (splice.offset, splice.delete_count, splice.text);
            let hash = compute_hash((id, &parents, header.cause, content));
            self.checksum = self.checksum.wrapping_add(hash);
            parents = id.into();
        }
        Ok(())
    }
}

impl ReplicaStore for CheckingStore {
    fn get_sync_state(&mut self) -> Result<SyncState, StoreError> {
        Ok(self.state)
    }

    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>, StoreError> {
        let (actor, start) = (self.actor, self.acknowledged_length);
        Ok(Vec::from_iter(self.uploads.back().map(|upload| {
            DeltaRange {
                actor,
                start,
                end: upload.end_sequence,
            }
        })))
    }

    fn read_unacknowledged(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Payload>, StoreError> {
        let sent_length = get_sent_length(self.actor);
        let start = self
            .uploads
            .partition_point(|upload| upload.end_sequence <= sent_length);
        let mut byte_count = 0;
        let is_within_limit = |chunk: &Chunk| {
            let has_room = byte_count == 0 || (self.merges_saves && byte_count < max_bytes);
            byte_count += chunk.as_bytes().len();
            has_room
        };
        Ok(self
            .uploads
            .range(start..)
            .map(|upload| upload.chunk.clone())
            .take_while(is_within_limit)
            .map(Payload::Chunk)
            .collect())
    }

    fn read_unacknowledged_redactions(
        &mut self,
        _: &dyn Fn(ActorId) -> u32,
    ) -> Result<Vec<Run>, StoreError> {
        Ok(Vec::new())
    }

    fn read_payload(&mut self, _: DeltaId) -> Result<Option<Payload>, StoreError> {
        Ok(None)
    }

    fn list_uploaders(
        &mut self,
        _: DeltaRange,
    ) -> Result<Vec<(DeltaRange, UploaderRecord)>, StoreError> {
        Ok(Vec::new())
    }

    fn list_pending_transcripts(&mut self) -> Result<Vec<PendingTranscript>, StoreError> {
        Ok(Vec::new())
    }

    fn list_blob_headers(&mut self) -> Result<Vec<RunHeader>, StoreError> {
        Ok(Vec::new())
    }

    fn commit_progress(&mut self, progress: &Progress) -> Result<u64, StoreError> {
        if !self.state.merge(&progress.state) {
            return Err(StoreError::Stale);
        }
        let mut new_count = 0;
        for download in &progress.downloads {
            for run in &download.payload.clone().into_runs()? {
                let id = run.header.id;
                let start = self.get_length(id.actor).max(id.sequence);
                let sequences = start..run.header.get_end_sequence();
                if !sequences.is_empty() {
                    new_count += sequences.len() as u64;
                    let run = run.slice(sequences);
                    self.add_run(&run)?;
                    self.received_times.extend(list_scheduled_times(&run));
                }
            }
        }
        for (_, length) in progress
            .acknowledged
            .iter()
            .filter(|(actor, _)| *actor == self.actor)
        {
            self.acknowledged_length = self.acknowledged_length.max(*length);
        }
        while let Some(upload) = self
            .uploads
            .pop_front_if(|upload| upload.end_sequence <= self.acknowledged_length)
        {
            self.acknowledged_times.extend(upload.scheduled_us);
        }
        Ok(new_count)
    }

    fn reset_progress(&mut self, _: ClusterId) -> Result<(), StoreError> {
        Err(StoreError::Corrupt(
            "the host lost acknowledged history".to_owned(),
        ))
    }

    fn contains_blob(&mut self, _: &BlobId) -> Result<bool, StoreError> {
        Ok(false)
    }

    fn read_blob(&mut self, _: &BlobId) -> Result<Option<Bytes>, StoreError> {
        Ok(None)
    }

    fn save_blobs(&mut self, _: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError> {
        Err(StoreError::Corrupt(
            "the host sent a blob that no replica uploaded".to_owned(),
        ))
    }
}
