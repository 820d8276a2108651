//! Which deltas a directory has received.
//!
//! | A delta of its base is | If | It is protected against |
//! | --- | --- | --- |
//! | local | the directory recorded it from its disk, or started from a version that has it | nothing |
//! | requested | the directory's own command, such as a merge, wrote it over the files | what may be a stale save |
//! | received | any other checkout wrote it | every change without a proof |
//!
//! The store's metadata lists the recorded and the requested deltas by actor. If those lists are lost,
//! more changes are held, and none is lost.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cdg_client::{Batch, Document, Store, Transaction};
use cdg_core::{FileWrites, has_actor_tag};
use cdg_delta::{FileId, Run};
use cdg_graph::{ActorId, DeltaId, Frontier};
use rustc_hash::FxHashMap;

use super::state::RecorderState;
use super::{Recorder, find_first_import};
use crate::error::Result;
use crate::json::{decode_json, encode_json};
use crate::layout::Layout;
use crate::ranges::merge_ranges;

/// Ascending ranges of sequence numbers that do not touch.
type Sequences = Vec<Range<u32>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ListKind {
    Recorded,
    Requested,
}

/// The deltas that are not local, and in which moved or restored text originates, each with whether it
/// is requested.
pub type ProtectedOrigins = BTreeMap<DeltaId, bool>;

/// The deltas that one directory has recorded from its disk, and those that it has requested.
pub struct DeltaLists {
    store: Store,
    directory: String,
}

impl DeltaLists {
    pub fn new(store: &Store, layout: &Layout, state: &RecorderState) -> Self {
        Self {
            store: store.clone(),
            directory: state.get_directory_id(layout).to_owned(),
        }
    }

    fn format_key(&self, kind: ListKind, actor: ActorId) -> String {
        format!("{}{:016x}", self.format_prefix(kind), actor.0)
    }

    fn format_prefix(&self, kind: ListKind) -> String {
        match kind {
            ListKind::Recorded => format!("recorded/{}/", self.directory),
            ListKind::Requested => format!("requested/{}/", self.directory),
        }
    }

    /// Lists the keys and values of the store's metadata that hold the lists.
    pub fn list_entries(&self) -> Result<Vec<(String, Vec<u8>)>> {
        let mut entries = Vec::new();
        for kind in [ListKind::Recorded, ListKind::Requested] {
            entries.extend(self.store.list_metadata(&self.format_prefix(kind))?);
        }
        Ok(entries)
    }

    fn load_sequences(&self, kind: ListKind, actor: ActorId) -> Result<Sequences> {
        let key = self.format_key(kind, actor);
        let bytes = self.store.get_metadata(&key)?;
        bytes.map_or(Ok(Vec::new()), |bytes| decode_json(&bytes, key))
    }

    /// Removes the deltas of `actor` in `removed` from the recorded ones, when `batch` commits.
    fn remove_sequences(
        &self,
        actor: ActorId,
        removed: Range<u32>,
        batch: &mut Batch,
    ) -> Result<()> {
        let old = self.load_sequences(ListKind::Recorded, actor)?;
        let parts = old.iter().flat_map(|range| {
            [
                range.start..range.end.min(removed.start),
                range.start.max(removed.end)..range.end,
            ]
        });
        let new = Vec::from_iter(parts.filter(|range| !range.is_empty()));
        if new != old {
            let key = self.format_key(ListKind::Recorded, actor);
            batch.metadata.push((key, Some(encode_json(&new))));
        }
        Ok(())
    }

    fn add_ranges(
        &self,
        ranges: impl Iterator<Item = (ListKind, ActorId, Range<u32>)>,
        batch: &mut Batch,
    ) -> Result<()> {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        ranges.for_each(|(kind, actor, range)| lists.entry((kind, actor)).or_default().push(range));
        for ((kind, actor), mut sequences) in lists {
            sequences.append(&mut self.load_sequences(kind, actor)?);
            let sequences = merge_ranges(sequences);
            (batch.metadata).push((self.format_key(kind, actor), Some(encode_json(&sequences))));
        }
        Ok(())
    }

    /// Adds the writes of `transaction`, which `batch` must commit with. Text that originates in one
    /// of `origins` keeps the protection of that delta where it was moved to.
    pub fn add_recorded_writes(
        &self,
        transaction: &Transaction<'_>,
        origins: &ProtectedOrigins,
        batch: &mut Batch,
    ) -> Result<()> {
        let ranges = (transaction.get_runs().iter()).filter_map(|Run { header, .. }| {
            let origin = (header.attribution.as_ref()).and_then(|found| found.origin.as_ref());
            let kind = match origin.and_then(|origin| origins.get(&origin.character.delta)) {
                None => ListKind::Recorded,
                Some(true) => ListKind::Requested,
                Some(false) => return None,
            };
            let sequences = header.id.sequence..header.get_end_sequence();
            Some((kind, header.id.actor, sequences))
        });
        self.add_ranges(ranges, batch)
    }

    /// Makes the writes of `transaction` requested, when `batch` commits with them.
    pub fn add_requested_writes(
        &self,
        transaction: &Transaction<'_>,
        batch: &mut Batch,
    ) -> Result<()> {
        let ranges = transaction.get_runs().iter().map(|Run { header, .. }| {
            let sequences = header.id.sequence..header.get_end_sequence();
            (ListKind::Requested, header.id.actor, sequences)
        });
        self.add_ranges(ranges, batch)
    }

    /// Makes the deltas requested that the merge which ends at `merged` adds to `head`.
    pub fn add_merged_deltas(
        &self,
        document: &mut Document,
        [head, merged]: [&Frontier; 2],
    ) -> Result<()> {
        let ranges = list_missing_ranges(document, head, merged)?.into_iter();
        let ranges = ranges.map(|(actor, range)| (ListKind::Requested, actor, range));
        let mut batch = Batch::default();
        self.add_ranges(ranges, &mut batch)?;
        self.store.commit_unsynced(batch)?;
        Ok(())
    }
}

/// Lists the deltas of `target` that `base` lacks.
fn list_missing_ranges(
    document: &mut Document,
    base: &Frontier,
    target: &Frontier,
) -> Result<Vec<(ActorId, Range<u32>)>> {
    let base_counts = document.count_actor_deltas(base)?;
    let ranges = (document.count_actor_deltas(target)?.into_iter())
        .map(|(actor, end)| (actor, base_counts.get(&actor).copied().unwrap_or(0)..end));
    Ok(ranges.filter(|(_, range)| !range.is_empty()).collect())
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

    /// Returns whether this directory has written `delta`, for any author.
    pub(super) fn has_written_delta(&self, delta: DeltaId) -> Result<bool> {
        if (self.state.actor_tag).is_some_and(|tag| has_actor_tag(delta.actor, tag)) {
            return Ok(true);
        }
        // Pruning the store changes the tag, and keeps the lists.
        let (store, layout) = (self.replica.get_store(), self.capture.get_layout());
        let lists = DeltaLists::new(store, layout, &self.state);
        let sequences = lists.load_sequences(ListKind::Recorded, delta.actor)?;
        Ok((sequences.iter()).any(|range| range.contains(&delta.sequence)))
    }

    /// Lists the paths at which the directory's base has a requested or received change.
    pub(super) fn list_received_paths(&mut self) -> Result<BTreeSet<Arc<str>>> {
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

    /// Returns whether `version` has a write that is not local to one of `files`. Each has the paths at
    /// which to find it if `version` lacks it.
    pub(crate) fn has_received_write(
        &mut self,
        version: &[DeltaId],
        files: &BTreeMap<FileId, Vec<&str>>,
    ) -> Result<bool> {
        let (document, layout) = (self.replica.get_document(), self.capture.get_layout());
        let mut provenance = Provenance::load(document, layout, &self.state, version)?;
        let files = files.iter().map(|(file, paths)| (*file, &paths[..]));
        for write in document.list_write_logs(version, files)?.iter().flatten() {
            if provenance.is_received(Some(write.first))? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes the deltas of `target` that the directory's base lacks received, even if it has recorded
    /// them: a switch writes them over files that an editor may have read.
    pub(super) fn receive_missing_deltas(&mut self, target: &Frontier) -> Result<()> {
        let store = self.replica.get_store().clone();
        let lists = DeltaLists::new(&store, self.capture.get_layout(), &self.state);
        let (document, mut batch) = (self.replica.get_document(), Batch::default());
        for (actor, sequences) in list_missing_ranges(document, &self.state.base, target)? {
            lists.remove_sequences(actor, sequences, &mut batch)?;
        }
        self.state.start_version =
            document.intersect_versions(&self.state.start_version, &self.state.base)?;
        store.commit_unsynced(batch)?;
        Ok(())
    }
}

/// Classifies the deltas of one directory's base.
pub(super) struct Provenance {
    /// Whether a requested delta counts as received. Otherwise it counts as local.
    pub protects_requested: bool,
    lists: DeltaLists,
    start_counts: FxHashMap<ActorId, u32>,
    imports: Vec<DeltaId>,
    /// The recorded and the requested ones.
    sequences: FxHashMap<ActorId, [Sequences; 2]>,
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
            protects_requested: true,
            lists: DeltaLists::new(document.get_source(), layout, state),
            start_counts: document.count_actor_deltas(&state.start_version)?,
            imports: imports.map(|(delta, _)| delta).collect(),
            sequences: FxHashMap::default(),
        })
    }

    /// Returns whether any of the deltas of `actor` with `sequences` is received.
    fn has_received_delta(&mut self, actor: ActorId, sequences: Range<u32>) -> Result<bool> {
        if let Entry::Vacant(entry) = self.sequences.entry(actor) {
            entry.insert([
                self.lists.load_sequences(ListKind::Recorded, actor)?,
                self.lists.load_sequences(ListKind::Requested, actor)?,
            ]);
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

    /// Returns whether a received change has created the file of `writes`, edited its text or set its blob.
    pub fn has_received_content(&mut self, writes: &FileWrites) -> Result<bool> {
        Ok(self.has_received_splice(writes)?
            || self.is_received(writes.creation)?
            || self.is_received(writes.blob)?)
    }

    /// Returns `None` for a local delta, and otherwise whether `delta` is requested.
    pub fn classify_origin(&mut self, delta: DeltaId) -> Result<Option<bool>> {
        let is_received = self.is_received(Some(delta))?;
        let sequences = delta.sequence..delta.sequence + 1;
        Ok(is_received.then(|| self.is_listed(ListKind::Requested, delta.actor, sequences)))
    }

    /// Returns whether `delta`, which inserted or deleted text, is received.
    pub fn is_received_splice(&self, delta: DeltaId) -> bool {
        !self.imports.contains(&delta)
            && !self.is_local(delta.actor, delta.sequence..delta.sequence + 1)
    }

    fn is_local(&self, actor: ActorId, sequences: Range<u32>) -> bool {
        let start = (self.start_counts.get(&actor))
            .map_or(sequences.start, |count| sequences.start.max(*count));
        let sequences = start..sequences.end;
        sequences.is_empty()
            || self.is_listed(ListKind::Recorded, actor, sequences.clone())
            || (!self.protects_requested && self.is_listed(ListKind::Requested, actor, sequences))
    }

    fn is_listed(&self, kind: ListKind, actor: ActorId, sequences: Range<u32>) -> bool {
        let listed = (self.sequences.get(&actor)).map_or(&[][..], |lists| &lists[kind as usize]);
        let index = listed.partition_point(|range| range.end <= sequences.start);
        (listed.get(index))
            .is_some_and(|range| range.start <= sequences.start && sequences.end <= range.end)
    }
}
