//! A replica store that keeps only unacknowledged uploads, and checks everything that it receives.

use std::collections::VecDeque;

use bytes::Bytes;
use cdg_delta::{BlobId, Run, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::{Payload, PendingTranscript, Progress, ReplicaStore, StoreError, SyncState};
use cdg_wire::{ClusterId, DeltaRange, UploaderRecord};
use rustc_hash::FxHashMap;

use super::repository::Blobs;
use crate::digest::compute_hash;

/// Every delta's timestamp is the scheduled time of its upload, in microseconds from the start, so
/// a peer needs no shared state to time it. An upload that is not timed has this value.
pub const UNSCHEDULED: u64 = 0;

struct Upload {
    runs: Vec<Run>,
    range: DeltaRange,
}

#[derive(Clone, Copy, Default)]
struct ActorState {
    length: u32,
    acknowledged_length: u32,
    /// The scheduled time of the last received delta.
    scheduled_us: u64,
}

#[derive(Default)]
pub struct CheckingStore<'a> {
    state: SyncState,
    actors: FxHashMap<ActorId, ActorState>,
    base_blobs: Option<&'a Blobs>,
    /// The other blobs. Their content is dropped once no upload or download reads it.
    blobs: Blobs,
    has_blob_content: bool,
    uploads: VecDeque<Upload>,
    /// Whether a read returns several saves, which the client then sends as one upload.
    pub merges_saves: bool,
    pub frontier: Vec<DeltaId>,
    /// Covers every stored delta and blob, in any order and any division into runs.
    pub checksum: u64,
    /// Scheduled times of this replica's newly acknowledged uploads.
    pub acknowledged_times: Vec<u64>,
    /// Scheduled times of other replicas' newly received uploads.
    pub received_times: Vec<u64>,
}

impl<'a> CheckingStore<'a> {
    pub fn new(base_blobs: Option<&'a Blobs>) -> Self {
        Self {
            base_blobs,
            merges_saves: true,
            ..Self::default()
        }
    }

    /// Saves `runs`, which are consecutive runs of one actor, as one upload.
    pub fn save_upload(&mut self, mut runs: Vec<Run>, scheduled_us: u64) -> Result<(), StoreError> {
        let mut range = DeltaRange::from(&runs[0].header);
        for run in &mut runs {
            (run.header.time_ms, range.end) = (scheduled_us, run.header.get_end_sequence());
            self.add_run(run)?;
        }
        self.uploads.push_back(Upload { runs, range });
        Ok(())
    }

    pub fn add_blob(&mut self, id: BlobId, content: Bytes) {
        self.has_blob_content = true;
        if self.blobs.insert(id, content).is_none() {
            self.checksum = self.checksum.wrapping_add(compute_hash(id));
        }
    }

    fn find_blob(&self, id: &BlobId) -> Option<&Bytes> {
        self.base_blobs?.get(id).or_else(|| self.blobs.get(id))
    }

    fn get_length(&self, actor: ActorId) -> u32 {
        self.actors.get(&actor).map_or(0, |state| state.length)
    }

    /// Stores the deltas of `run` that are new, and returns their number.
    fn receive_run(&mut self, run: &Run) -> Result<u64, StoreError> {
        let (id, end) = (run.header.id, run.header.get_end_sequence());
        let start = self.get_length(id.actor);
        if start >= end {
            return Ok(0);
        }
        if start > id.sequence {
            return self.receive_run(&run.slice(start..end));
        }
        self.add_run(run)?;
        let last_us = &mut self.actors.entry(id.actor).or_default().scheduled_us;
        let times = run.list_deltas().map(|delta| delta.time_ms);
        self.received_times.extend(
            times.filter(|&time| time != std::mem::replace(last_us, time) && time != UNSCHEDULED),
        );
        Ok((end - start).into())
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
        self.actors.entry(header.id.actor).or_default().length = header.get_end_sequence();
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

impl ReplicaStore for CheckingStore<'_> {
    fn get_sync_state(&mut self) -> Result<SyncState, StoreError> {
        Ok(self.state)
    }

    fn list_unacknowledged(&mut self) -> Result<Vec<DeltaRange>, StoreError> {
        let mut ranges = Vec::<DeltaRange>::new();
        for Upload { range, .. } in &self.uploads {
            match ranges.last_mut() {
                Some(last) if last.actor == range.actor => last.end = range.end,
                _ => ranges.push(*range),
            }
        }
        Ok(ranges)
    }

    fn read_unacknowledged(
        &mut self,
        get_sent_length: &dyn Fn(ActorId) -> u32,
        max_bytes: usize,
    ) -> Result<Vec<Payload>, StoreError> {
        let is_sent = |upload: &Upload| upload.range.end <= get_sent_length(upload.range.actor);
        let (mut payloads, mut byte_count) = (Vec::new(), 0);
        for Upload { runs, .. } in self.uploads.range(self.uploads.partition_point(is_sent)..) {
            byte_count += runs
                .iter()
                .map(|run| run.body.get_text().len())
                .sum::<usize>();
            payloads.push(Payload::Runs(runs.clone()));
            if !self.merges_saves || byte_count >= max_bytes {
                break;
            }
        }
        Ok(payloads)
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
                new_count += self.receive_run(run)?;
            }
        }
        for &(actor, length) in &progress.acknowledged {
            let state = self.actors.entry(actor).or_default();
            state.acknowledged_length = state.acknowledged_length.max(length);
        }
        let is_acknowledged = |upload: &mut Upload| {
            upload.range.end <= self.actors[&upload.range.actor].acknowledged_length
        };
        while let Some(upload) = self.uploads.pop_front_if(is_acknowledged) {
            let scheduled_us = upload.runs[0].header.time_ms;
            self.acknowledged_times
                .extend((scheduled_us != UNSCHEDULED).then_some(scheduled_us));
        }
        if new_count > 0 && self.uploads.is_empty() && std::mem::take(&mut self.has_blob_content) {
            self.blobs
                .values_mut()
                .for_each(|content| *content = Bytes::new());
        }
        Ok(new_count)
    }

    fn reset_progress(&mut self, _: ClusterId) -> Result<(), StoreError> {
        Err(StoreError::Corrupt(
            "the host lost acknowledged history".to_owned(),
        ))
    }

    fn clear_downloads(&mut self) -> Result<(), StoreError> {
        Err(StoreError::Corrupt("the cluster was restored".to_owned()))
    }

    fn contains_blob(&mut self, id: &BlobId) -> Result<bool, StoreError> {
        Ok(self.find_blob(id).is_some())
    }

    fn read_blob(&mut self, id: &BlobId) -> Result<Option<Bytes>, StoreError> {
        Ok(self.find_blob(id).cloned())
    }

    fn has_blobs(&mut self) -> Result<bool, StoreError> {
        Ok(self.base_blobs.is_some())
    }

    fn save_blobs(&mut self, blobs: Vec<(BlobId, Option<Bytes>)>) -> Result<(), StoreError> {
        for (id, content) in blobs {
            let content = content.unwrap_or_default();
            if BlobId::compute(&content) != id {
                return Err(StoreError::Corrupt(format!(
                    "blob {id} has the wrong content"
                )));
            }
            self.add_blob(id, content);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use cdg_delta::Role;

    use super::*;
    use crate::workload::ActorLog;

    #[test]
    fn actors_may_be_acknowledged_in_any_order() {
        let mut store = CheckingStore::new(None);
        for number in [1, 2] {
            let mut log = ActorLog::new(ActorId(number), Default::default(), "main");
            log.add_message(Role::User, "text");
            store.save_upload(log.take_runs(), number).unwrap();
        }
        let acknowledged = vec![(ActorId(2), 1), (ActorId(1), 1)];
        store
            .commit_progress(&Progress {
                acknowledged,
                ..Progress::default()
            })
            .unwrap();
        assert_eq!(store.acknowledged_times, [1, 2]);
    }
}
