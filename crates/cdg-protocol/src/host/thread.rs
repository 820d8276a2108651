//! A thread in memory: its committed and proposed entries.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use cdg_delta::Run;
use cdg_graph::DeltaId;
use smallvec::SmallVec;

use super::index::LogIndex;
use super::keys::{build_checkpoint_key, build_entry_key};
use super::log::{Entry, ThreadLog};
use super::offers::Negotiation;
use super::{ConnectionId, catalog};
use crate::Refusal;
use crate::store::{ReadError, ShardReader, WriteBatch};
use crate::wire::{Redactions, Upload, Uploaders};

/// A proposed change to the log.
#[derive(Default)]
pub struct PendingWrite {
    pub append: Option<Append>,
    /// New versions of earlier entries, redacted or repacked.
    pub rewritten: Vec<Entry>,
    /// The sessions whose duplicate uploads are acknowledged when this write commits.
    pub duplicate_uploaders: SmallVec<[ConnectionId; 2]>,
}

pub struct Append {
    pub entry: Entry,
    pub live_runs: Option<Arc<Vec<Run>>>,
    pub connection: ConnectionId,
}

/// On a follower, only `log` and `sessions` are used.
pub struct Thread {
    pub log: ThreadLog,
    pub index: LogIndex,
    /// In proposal order.
    pub pending: VecDeque<PendingWrite>,
    pub pending_bytes: usize,
    pub sessions: BTreeSet<ConnectionId>,
    pub subscribers: BTreeSet<ConnectionId>,
    pub negotiation: Negotiation,
    /// The hashes of the latest digests that matched the log. Copies of a store repeat them.
    pub matched_hashes: VecDeque<[u8; 16]>,
}

impl Thread {
    pub fn new(log: ThreadLog, index: LogIndex) -> Self {
        Self {
            log,
            index,
            pending: VecDeque::new(),
            pending_bytes: 0,
            sessions: BTreeSet::new(),
            subscribers: BTreeSet::new(),
            negotiation: Negotiation::default(),
            matched_hashes: VecDeque::new(),
        }
    }

    /// Refuses an upload that depends on a delta outside the log.
    pub fn check_dependencies(&self, upload: &Upload) -> Result<(), Refusal> {
        match upload
            .dependencies
            .iter()
            .find(|id| id.sequence >= self.index.get_length(id.actor))
        {
            Some(id) => Err(Refusal::Invalid(format!(
                "the upload depends on delta {id}, which the thread lacks"
            ))),
            None => Ok(()),
        }
    }

    /// Returns the newest version, proposed or committed, of the entry that holds the known `id`.
    pub fn find_entry(
        &mut self,
        reader: &mut dyn ShardReader,
        id: DeltaId,
    ) -> Result<Entry, ReadError> {
        let mut proposed = self.pending.iter().rev().flat_map(|write| {
            write
                .rewritten
                .iter()
                .chain(write.append.iter().map(|append| &append.entry))
        });
        if let Some(entry) = proposed.find(|entry| entry.contains_delta(id)) {
            return Ok(entry.clone());
        }
        let mut offset = self.index.find_search_offset(id).unwrap_or(u64::MAX);
        while let Some(entry) = self.log.read_entry(reader, offset)? {
            if entry.contains_delta(id) {
                return Ok(Entry::clone(&entry));
            }
            offset = entry.end.offset;
        }
        Err(ReadError(format!(
            "the log of thread {} lacks the indexed delta {id}",
            self.log.name
        )))
    }

    /// Assigns the next log offsets to a validated `upload`, and returns the batch to propose.
    /// On an error the thread is unchanged.
    pub fn append_upload(
        &mut self,
        reader: &mut dyn ShardReader,
        upload: Upload,
        connection: ConnectionId,
        uploader: &Arc<str>,
        checkpoint_interval_bytes: u64,
    ) -> Result<WriteBatch, Refusal> {
        let mut batch = WriteBatch {
            purge: !upload.redactions.is_empty(),
            ..WriteBatch::default()
        };
        let mut entry = Entry {
            start: self.index.end,
            end: self.index.end.append_suffix(upload.suffix),
            end_position: self.index.end_position + upload.get_byte_count() as u64,
            ranges: upload.ranges,
            uploaders: Uploaders::default(),
            redactions: Redactions::default(),
            chunk: upload.chunk,
        };
        entry
            .uploaders
            .push_runs(uploader, upload.suffix.offset as u32);
        let rewritten = self.redact_entries(reader, &mut entry, &upload.redactions)?;

        let name = &self.log.name;
        if entry.start.offset == 0 {
            catalog::write_creation(&mut batch, name, uploader, upload.time_ms);
        }
        // The disk may still hold the small entries that a redacted entry was repacked from.
        for entry in rewritten
            .iter()
            .filter(|entry| entry.start.offset + 1 < entry.end.offset)
        {
            batch.delete_range(
                build_entry_key(name, entry.start.offset + 1),
                build_entry_key(name, entry.end.offset),
            );
        }
        for entry in rewritten.iter().chain([&entry]) {
            batch.put(build_entry_key(name, entry.end.offset), entry.encode());
        }
        self.index.append_entry(&entry);
        for run in &upload.redactions {
            self.index.add_redaction(&run.header);
        }
        if !upload.redactions.is_empty() || self.index.is_checkpoint_due(checkpoint_interval_bytes)
        {
            batch.put(build_checkpoint_key(name), self.index.take_checkpoint());
        }
        let append = Some(Append {
            live_runs: upload.live_runs.filter(|_| entry.redactions.is_empty()),
            entry,
            connection,
        });
        self.pending.push_back(PendingWrite {
            append,
            rewritten,
            ..PendingWrite::default()
        });
        Ok(batch)
    }
}
