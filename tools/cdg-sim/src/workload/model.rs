//! What clients have written to and received from one thread, kept outside the system under test.
//!
//! Every inserted character is a distinct Unicode scalar. The visible characters and their origins
//! therefore follow from the set of deltas alone, without a second merge algorithm.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_core::{Document, MemorySource, StateHash, Unit};
use cdg_delta::{BlobId, Chunk, REDACTION_PLACEHOLDER, Run, RunBody, RunHeader};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::MemoryStore;
use cdg_wire::ThreadName;

use crate::Violation;
use crate::violation::ensure;

/// The start of 20,000 consecutive assigned scalars.
const FIRST_CHARACTER: u32 = 0x4e00;

/// A causally closed set of deltas: the number of deltas of each actor.
pub(super) type DeltaSet = BTreeMap<ActorId, u32>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Origin {
    pub delta: DeltaId,
    pub message: DeltaId,
}

pub(super) struct ThreadModel {
    pub name: ThreadName,
    /// Deltas that the host has acknowledged or sent to any replica.
    pub acknowledged: DeltaSet,
    /// `Some` after a restore: the deltas whose transcripts the cluster must have.
    pub texts: Option<BTreeSet<DeltaId>>,
    pub restored_timeline: Option<u64>,
    pub insertions: BTreeMap<char, Origin>,
    pub deletions: Vec<(char, DeltaId)>,
    /// Pairs of a message and a delta that redacts it.
    pub redactions: Vec<(DeltaId, DeltaId)>,
    pub redacted_blobs: BTreeSet<BlobId>,
    /// One run for each delta.
    runs: BTreeMap<DeltaId, Run>,
    /// The hashes of the files, and of the whole state if the key's flag is set.
    state_hashes: BTreeMap<(DeltaSet, bool), StateHash>,
    character_count: u32,
}

fn contains_delta(store: &MemoryStore, id: DeltaId) -> bool {
    id.sequence < store.get_actor_length(id.actor)
}

fn is_erased(body: &RunBody) -> bool {
    body.get_text()
        .chars()
        .all(|character| character == REDACTION_PLACEHOLDER)
}

/// Lists each delta of `run` as its own run.
pub(super) fn split_run(run: &Run) -> impl Iterator<Item = Run> {
    (run.header.id.sequence..run.header.get_end_sequence())
        .map(|sequence| run.slice(sequence..sequence + 1))
}

/// Lists the deltas of those `chunks` that have their transcripts.
pub(super) fn list_text_ids(chunks: &[Chunk]) -> BTreeSet<DeltaId> {
    let chunks = chunks.iter().filter(|chunk| chunk.has_transcript());
    let headers = chunks.flat_map(|chunk| chunk.decode_structure().expect("the chunk is valid"));
    headers
        .flat_map(|header| {
            (0..header.get_delta_count()).map(move |index| header.id.advance_by(index))
        })
        .collect()
}

impl ThreadModel {
    pub fn new(name: ThreadName) -> Self {
        Self {
            name,
            acknowledged: DeltaSet::new(),
            texts: None,
            restored_timeline: None,
            insertions: BTreeMap::new(),
            deletions: Vec::new(),
            redactions: Vec::new(),
            redacted_blobs: BTreeSet::new(),
            runs: BTreeMap::new(),
            state_hashes: BTreeMap::new(),
            character_count: 0,
        }
    }

    pub fn create_unique_text(&mut self, length: u32) -> String {
        let start = FIRST_CHARACTER + self.character_count;
        self.character_count += length;
        (start..start + length)
            .map(|code| char::from_u32(code).expect("too much text"))
            .collect()
    }

    pub fn record_run(&mut self, run: &Run) {
        self.acknowledged.entry(run.header.id.actor).or_default();
        for delta in split_run(run) {
            assert!(
                self.runs.insert(delta.header.id, delta).is_none(),
                "a delta ID was reused"
            );
        }
    }

    pub fn record_acknowledgements(&mut self, store: &MemoryStore) {
        for (&actor, length) in &mut self.acknowledged {
            *length = store.get_acknowledged_length(actor).max(*length);
        }
    }

    /// Withdraws the acknowledgements of all deltas but those of the restored `log`.
    pub fn restore_log(&mut self, log: &[Chunk], timeline: u64) -> Result<(), Violation> {
        self.acknowledged
            .values_mut()
            .for_each(|length| *length = 0);
        for chunk in log {
            for header in chunk.decode_structure()? {
                self.acknowledged
                    .insert(header.id.actor, header.get_end_sequence());
            }
        }
        (self.texts, self.restored_timeline) = (Some(list_text_ids(log)), Some(timeline));
        Ok(())
    }

    pub fn list_deltas(&self, store: &MemoryStore) -> DeltaSet {
        let lengths = self
            .acknowledged
            .keys()
            .map(|&actor| (actor, store.get_actor_length(actor)));
        lengths.filter(|&(_, length)| length > 0).collect()
    }

    /// Lists the deltas of which `store` names a restorer, with that user.
    pub fn list_restorers(&self, store: &MemoryStore) -> BTreeSet<(DeltaId, Arc<str>)> {
        let find_restorer = |&id| Some((id, store.get_uploader(id)?.restored_by.clone()?));
        self.runs.keys().filter_map(find_restorer).collect()
    }

    /// Checks that each delta of `chunk`, which has its transcript, is as it was saved.
    pub fn check_content(&self, chunk: &Chunk) -> Result<(), Violation> {
        for run in chunk.decode_runs()?.iter().flat_map(split_run) {
            let id = run.header.id;
            let is_redacted =
                self.redactions.iter().any(|&(message, _)| message == id) && is_erased(&run.body);
            let is_original =
                |saved: &Run| saved.header == run.header && (is_redacted || *saved == run);
            ensure!(
                Delivery,
                self.runs.get(&id).is_some_and(is_original),
                "delta {id} differs from the saved delta"
            );
        }
        Ok(())
    }

    /// Checks the next run of a replica that holds `stored`, and adds the run to `stored`.
    pub fn check_delivery(stored: &mut DeltaSet, header: &RunHeader) -> Result<(), Violation> {
        let id = header.id;
        let contains = |id: DeltaId| {
            stored
                .get(&id.actor)
                .is_some_and(|&length| id.sequence < length)
        };
        ensure!(Delivery, !contains(id), "run {id} was stored twice");
        for dependency in header.list_dependencies() {
            ensure!(
                CausalOrder,
                contains(dependency),
                "run {id} was stored before {dependency}"
            );
        }
        stored.insert(id.actor, header.get_end_sequence());
        Ok(())
    }

    /// Checks the merge of all deltas in `store`, which `document` must hold too.
    pub fn check_state(
        &mut self,
        store: &MemoryStore,
        document: &mut Document<MemorySource>,
    ) -> Result<(), Violation> {
        self.check_erasure(store.list_chunks())?;
        let version = document.get_graph().get_frontier();
        let mut expected = self.insertions.clone();
        expected.retain(|_, origin| contains_delta(store, origin.delta));
        for (character, _) in self
            .deletions
            .iter()
            .filter(|(_, delta)| contains_delta(store, *delta))
        {
            expected.remove(character);
        }
        for file in document
            .list_files(&version)?
            .iter()
            .filter(|file| file.blob.is_none())
        {
            let text = document.read_file(&version, &file.path)?;
            let spans = document.blame_file(&version, &file.path, 0, None, Unit::Scalar)?;
            let mut origins = spans.iter().flat_map(|span| {
                std::iter::repeat_n(
                    Origin {
                        delta: span.delta,
                        message: span.message,
                    },
                    span.length as usize,
                )
            });
            for character in text.chars() {
                let (origin, expected_origin) = (origins.next(), expected.remove(&character));
                ensure!(
                    Provenance,
                    origin.is_some() && origin == expected_origin,
                    "{character:?} has the origin {origin:?}, expected {expected_origin:?}"
                );
            }
        }
        ensure!(
            Provenance,
            expected.is_empty(),
            "the merge dropped {:?}",
            expected.first_key_value()
        );

        let mut hashes = vec![(false, document.compute_file_hash(&version)?)];
        if store.list_chunks().iter().all(Chunk::has_transcript) {
            hashes.push((true, document.compute_state_hash(&version)?));
        }
        for (has_transcripts, hash) in hashes {
            let key = (self.list_deltas(store), has_transcripts);
            let expected_hash = *self.state_hashes.entry(key).or_insert(hash);
            ensure!(
                Convergence,
                hash == expected_hash,
                "equal deltas gave the hashes {hash} and {expected_hash}"
            );
        }
        Ok(())
    }

    /// Checks that `chunks` hold no text that one of their own redactions covers, and no other
    /// placeholders.
    pub fn check_erasure(&self, chunks: &[Chunk]) -> Result<(), Violation> {
        let texts = self.read_redactable_texts(chunks)?;
        for (message, _) in &self.redactions {
            let Some(body) = texts.get(message) else {
                continue;
            };
            let has_redaction = (self.redactions.iter())
                .any(|(target, redaction)| target == message && texts.contains_key(redaction));
            ensure!(
                Erasure,
                is_erased(body) == has_redaction,
                "message {message} is {:?}, and has_redaction is {has_redaction}",
                body.get_text()
            );
        }
        Ok(())
    }

    /// Returns the bodies of all runs that have their transcripts, or nothing in a thread without redactions.
    fn read_redactable_texts(
        &self,
        chunks: &[Chunk],
    ) -> Result<BTreeMap<DeltaId, RunBody>, Violation> {
        let mut bodies = BTreeMap::new();
        for chunk in chunks
            .iter()
            .filter(|chunk| chunk.has_transcript() && !self.redactions.is_empty())
        {
            bodies.extend(
                chunk
                    .decode_runs()?
                    .into_iter()
                    .map(|run| (run.header.id, run.body)),
            );
        }
        Ok(bodies)
    }
}
