//! Which deltas a directory has received.
//!
//! A delta is *local* if the directory recorded it from its disk, or started from a version that
//! has it. Every other delta of its base is *received*: a checkout wrote it over the files. That
//! includes the results of this directory's own merges and restores.
//!
//! The store's metadata lists the recorded deltas by actor, and commits with them. If that list is
//! lost, more changes are held, and none is lost.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cdg_client::{Batch, Document, Store, Transaction};
use cdg_core::FileWrites;
use cdg_delta::Run;
use cdg_graph::{ActorId, DeltaId, Frontier};
use rustc_hash::FxHashMap;

use super::state::RecorderState;
use super::{Recorder, find_first_import};
use crate::error::Result;
use crate::json::{decode_json, encode_json};
use crate::layout::Layout;

/// Ascending ranges of sequence numbers that do not touch.
type Sequences = Vec<Range<u32>>;

/// The deltas that one directory has recorded from its disk.
pub(super) struct RecordedDeltas {
    store: Store,
    directory: String,
}

impl RecordedDeltas {
    pub fn new(store: &Store, layout: &Layout, state: &RecorderState) -> Self {
        Self {
            store: store.clone(),
            directory: state.get_directory_id(layout).to_owned(),
        }
    }

    fn format_key(&self, actor: ActorId) -> String {
        format!("{}{:016x}", self.format_prefix(), actor.0)
    }

    fn format_prefix(&self) -> String {
        format!("recorded/{}/", self.directory)
    }

    /// Lists the keys and values of the store's metadata that hold the list.
    pub fn list_entries(&self) -> Result<Vec<(String, Vec<u8>)>> {
        Ok(self.store.list_metadata(&self.format_prefix())?)
    }

    fn load_sequences(&self, actor: ActorId) -> Result<Sequences> {
        let key = self.format_key(actor);
        let bytes = self.store.get_metadata(&key)?;
        bytes.map_or(Ok(Vec::new()), |bytes| decode_json(&bytes, key))
    }

    /// Makes the deltas of `actor` in the ranges `removed` received, when `batch` commits.
    fn remove_sequences(
        &self,
        actor: ActorId,
        removed: &[Range<u32>],
        batch: &mut Batch,
    ) -> Result<()> {
        let old = self.load_sequences(actor)?;
        let new = removed
            .iter()
            .fold(old.clone(), |sequences, Range { start, end }| {
                let parts = (sequences.into_iter()).flat_map(|range| {
                    [
                        range.start..range.end.min(*start),
                        range.start.max(*end)..range.end,
                    ]
                });
                parts.filter(|range| !range.is_empty()).collect()
            });
        if new != old {
            (batch.metadata).push((self.format_key(actor), Some(encode_json(&new))));
        }
        Ok(())
    }

    /// Adds the writes of `transaction`, which `batch` must commit with. Text that originates in one
    /// of `received_origins` is left out, so that it stays protected where it was moved to.
    pub fn add_writes(
        &self,
        transaction: &Transaction<'_>,
        received_origins: &BTreeSet<DeltaId>,
        batch: &mut Batch,
    ) -> Result<()> {
        let runs = transaction.get_runs();
        for runs in runs.chunk_by(|left, right| left.header.id.actor == right.header.id.actor) {
            let actor = runs[0].header.id.actor;
            let mut sequences = self.load_sequences(actor)?;
            for Run { header, .. } in runs {
                let origin = (header.attribution.as_ref()).and_then(|found| found.origin.as_ref());
                if origin.is_some_and(|origin| received_origins.contains(&origin.character.delta)) {
                    continue;
                }
                let range = header.id.sequence..header.get_end_sequence();
                match sequences.last_mut() {
                    Some(last) if last.end == range.start => last.end = range.end,
                    _ => sequences.push(range),
                }
            }
            (batch.metadata).push((self.format_key(actor), Some(encode_json(&sequences))));
        }
        Ok(())
    }
}

/// The deltas that have changed each path since the thread's import, with their actors.
type PathWrites = BTreeMap<Arc<str>, Vec<(ActorId, Range<u32>)>>;

impl Recorder<'_> {
    fn list_path_writes(&mut self) -> Result<PathWrites> {
        let (document, base) = (self.replica.get_document(), &self.state.base);
        let import = Vec::from_iter(find_first_import(document, base)?.map(|(delta, _)| delta));
        let convert_delta = |delta: DeltaId| (delta.actor, delta.sequence..delta.sequence + 1);
        let mut paths = PathWrites::new();
        for diff in document.list_changed_files(&import, base)? {
            if let Some(entry) = diff.new {
                let writes = document.list_file_writes(base, entry.file)?;
                let deltas = [writes.creation, writes.rename, writes.mode, writes.blob];
                let deltas = deltas.into_iter().flatten().map(convert_delta);
                paths.insert(entry.path, deltas.chain(writes.splices).collect());
            }
        }
        for (path, delta) in document.list_vacated_paths(base)? {
            paths.entry(path).or_default().push(convert_delta(delta));
        }
        Ok(paths)
    }

    /// Lists the paths at which the directory's base has a received change.
    pub fn list_received_paths(&mut self) -> Result<BTreeSet<Arc<str>>> {
        let path_writes = self.list_path_writes()?;
        let (document, layout) = (self.replica.get_document(), self.capture.get_layout());
        let mut provenance = Provenance::load(document, layout, &self.state, &self.state.base)?;
        let mut paths = BTreeSet::new();
        for (path, writes) in path_writes {
            for (actor, sequences) in writes {
                if provenance.has_received_delta(actor, sequences)? {
                    paths.insert(path);
                    break;
                }
            }
        }
        Ok(paths)
    }

    /// Makes all changes at `paths` received. A new thread records the uncommitted work of the previous
    /// one again, and a buffer may still predate the part of it that was received.
    pub fn protect_paths(&mut self, paths: &BTreeSet<Arc<str>>) -> Result<()> {
        let mut removed = BTreeMap::<ActorId, Sequences>::new();
        for (_, writes) in
            (self.list_path_writes()?.into_iter()).filter(|(path, _)| paths.contains(path))
        {
            for (actor, sequences) in writes {
                removed.entry(actor).or_default().push(sequences);
            }
        }
        let (store, mut batch) = (self.replica.get_store(), Batch::default());
        let recorded = RecordedDeltas::new(store, self.capture.get_layout(), &self.state);
        for (actor, sequences) in removed {
            recorded.remove_sequences(actor, &sequences, &mut batch)?;
        }
        store.commit(batch)?;
        Ok(())
    }

    /// Makes the deltas of `target` that the directory's base lacks received, even if it has recorded
    /// them: a switch writes them over files that an editor may have read.
    pub(super) fn receive_missing_deltas(&mut self, target: &Frontier) -> Result<()> {
        let store = self.replica.get_store().clone();
        let recorded = RecordedDeltas::new(&store, self.capture.get_layout(), &self.state);
        let (document, mut batch) = (self.replica.get_document(), Batch::default());
        let base_counts = document.count_actor_deltas(&self.state.base)?;
        for (actor, end) in document.count_actor_deltas(target)? {
            let start = base_counts.get(&actor).copied().unwrap_or(0);
            if start >= end {
                continue;
            }
            recorded.remove_sequences(actor, &[Range { start, end }], &mut batch)?;
        }
        self.state.start_version =
            document.intersect_versions(&self.state.start_version, &self.state.base)?;
        store.commit_unsynced(batch)?;
        Ok(())
    }
}

/// Classifies the deltas of one directory's base.
pub(super) struct Provenance {
    recorded: RecordedDeltas,
    start_counts: FxHashMap<ActorId, u32>,
    imports: Vec<DeltaId>,
    sequences: FxHashMap<ActorId, Sequences>,
}

impl Provenance {
    pub fn load(
        document: &mut Document,
        layout: &Layout,
        state: &RecorderState,
        base: &[DeltaId],
    ) -> Result<Self> {
        let imports = document.list_imports(base)?.into_iter();
        Ok(Self {
            recorded: RecordedDeltas::new(document.get_source(), layout, state),
            start_counts: document.count_actor_deltas(&state.start_version)?,
            imports: imports.map(|(delta, _)| delta).collect(),
            sequences: FxHashMap::default(),
        })
    }

    /// Returns whether any of the deltas of `actor` with `sequences` is received.
    fn has_received_delta(&mut self, actor: ActorId, sequences: Range<u32>) -> Result<bool> {
        if let Entry::Vacant(entry) = self.sequences.entry(actor) {
            entry.insert(self.recorded.load_sequences(actor)?);
        }
        Ok(!self.is_local(actor, sequences))
    }

    pub fn is_received(&mut self, delta: Option<DeltaId>) -> Result<bool> {
        let delta = delta.filter(|delta| !self.imports.contains(delta));
        delta.map_or(Ok(false), |delta| {
            self.has_received_delta(delta.actor, delta.sequence..delta.sequence + 1)
        })
    }

    /// Returns whether any splice of `writes` is received. Call it before [`Self::is_received_splice`].
    pub fn has_received_splice(&mut self, writes: &FileWrites) -> Result<bool> {
        let mut has_received = false;
        for (actor, sequences) in &writes.splices {
            has_received |= self.has_received_delta(*actor, sequences.clone())?;
        }
        Ok(has_received)
    }

    /// Returns whether `delta`, which inserted or deleted text, is received.
    pub fn is_received_splice(&self, delta: DeltaId) -> bool {
        !self.imports.contains(&delta)
            && !self.is_local(delta.actor, delta.sequence..delta.sequence + 1)
    }

    fn is_local(&self, actor: ActorId, sequences: Range<u32>) -> bool {
        let start = (self.start_counts.get(&actor))
            .map_or(sequences.start, |count| sequences.start.max(*count));
        let recorded = self.sequences.get(&actor).map_or(&[][..], Vec::as_slice);
        let index = recorded.partition_point(|range| range.end <= start);
        start >= sequences.end
            || (recorded.get(index))
                .is_some_and(|range| range.start <= start && sequences.end <= range.end)
    }
}
