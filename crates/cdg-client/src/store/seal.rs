//! Moves the payloads of the log to data files, joined and redacted, and starts a new generation.
//!
//! Other processes keep committing while the data files are written. One commit then refers to those
//! files and fences the log.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::BlobId;

use super::Store;
use super::chunks::{ChunkEntry, report_corrupt_chunk};
use super::damaged_blobs::Damage;
use super::data_files::{DataFileId, DataWriter, Extent, Payload};
use super::error::{Result, StoreError, is_corrupt};
use super::items::{Item, ItemTable, TableBuilder, visit_items};
use super::joining::{group_chunks, join_chunks};
use super::redactions::Redactions;
use super::state::{Edit, State};

/// A chunk that is smaller than this when decoded is joined even if it is in a data file.
const MAX_FRAGMENT_BYTES: u32 = 16 << 10;
/// A larger item is stored outside its table, so that merging tables does not copy it.
const MAX_TABLE_PAYLOAD_BYTES: usize = 256;
const MAX_LOCKED_FILE_COUNT: usize = 64;

/// The part of the state that a seal rewrites.
struct SealInput<'a> {
    generation: u64,
    chunks: Vec<Arc<ChunkEntry>>,
    tables: Vec<Arc<ItemTable>>,
    items: Vec<Item>,
    redactions: Arc<Redactions>,
    damage: &'a Damage,
}

impl Store {
    /// Seals the log, unless another process does so first, and removes the files that this leaves
    /// unused. Commits call it by themselves.
    pub fn seal(&self) -> Result<()> {
        self.try_seal_log(&Damage::default())?;
        self.remove_unused_files().map(drop)
    }

    /// Omits the items of `damage` that are still damaged. Returns false if another process fenced the
    /// generation, stored a redaction or replaced chunks first.
    pub(super) fn try_seal_log(&self, damage: &Damage) -> Result<bool> {
        let log = &self.shared.log;
        let is_sealed = log.retry_read(|| {
            let generation = log.get_generation()?;
            let state = log.lock_state()?;
            let mut input = SealInput {
                generation,
                chunks: state.chunks.clone(),
                tables: state.items.tables.clone(),
                items: state.items.recent.clone(),
                redactions: state.redactions.clone(),
                damage,
            };
            let is_fenced = state.is_fenced;
            drop(state);
            if damage.has_pages {
                ItemTable::omit_damaged_pages(&self.shared.files, &mut input.tables);
            }
            Ok(!is_fenced && self.commit_fence(&input)?)
        })?;
        log.start_next_generation().map(|()| is_sealed)
    }

    fn commit_fence(&self, input: &SealInput) -> Result<bool> {
        let (files, log) = (&self.shared.files, &self.shared.log);
        let redaction_count = input.redactions.get_count();
        // Joined chunks and tables are replaced by later seals, and blobs are not.
        let count_redactions = || Ok(log.lock_state()?.redactions.get_count());
        let mut writers = [(); 3].map(|()| files.create_writer(redaction_count, count_redactions));
        let [chunk_writer, table_writer, blob_writer] = &mut writers;
        let replacements = self.rewrite_chunks(input, chunk_writer)?;
        let item_edit = self.rewrite_items(input, table_writer, blob_writer)?;
        writers.iter_mut().try_for_each(DataWriter::sync)?;
        let result = log.commit(|state, generation| {
            if (generation, state.redactions.get_count()) != (input.generation, redaction_count) {
                return Ok(None);
            }
            // The division of a pending chunk moves all later ones, so their replacements would be lost.
            if std::iter::zip(&state.chunks, &input.chunks)
                .any(|(current, read)| current.ranges != read.ranges)
            {
                return Ok(None);
            }
            // A chunk that got its transcript or was encoded again in the meantime was redacted then.
            let is_unchanged = |(indexes, _): &&(Range<usize>, _)| {
                state.chunks.get(indexes.clone()) == input.chunks.get(indexes.clone())
            };
            // The other chunks of its group were not, and `MarkRewritten` must hold for all of them.
            if (replacements.iter()).any(|group| group.0.len() > 1 && !is_unchanged(&group)) {
                return Ok(None);
            }
            let replacements = replacements.iter().filter(is_unchanged).cloned();
            let mut edits = vec![Edit::ReplaceChunks(replacements.collect())];
            edits.extend(item_edit.clone());
            edits.extend([Edit::MarkRewritten, Edit::Fence]);
            Ok(Some(edits))
        });
        if (result.as_ref()).map_or_else(StoreError::may_follow_commit, Option::is_some) {
            writers.into_iter().for_each(DataWriter::mark_referenced);
        }
        Ok(result?.is_some())
    }

    fn rewrite_chunks(
        &self,
        input: &SealInput,
        writer: &mut DataWriter,
    ) -> Result<Vec<(Range<usize>, Arc<ChunkEntry>)>> {
        let is_fragment = |entry: &ChunkEntry| {
            matches!(entry.files_part, Payload::Inline(_))
                || entry.weighted_bytes < MAX_FRAGMENT_BYTES
        };
        let is_redacted = |entry: &ChunkEntry| {
            let ranges = &input.redactions.unapplied_ranges;
            !ranges.find_ranges(entry.list_all_ranges()).is_empty()
        };
        let read_chunk = |entry: &Arc<ChunkEntry>| {
            entry.read_redacted_chunk(&self.shared.files, &input.redactions, true)
        };
        let mut replacements = Vec::new();
        let entries = Vec::from_iter(input.chunks.iter().map(Arc::as_ref));
        for indexes in group_chunks(&self.shared.files, &entries, is_fragment)? {
            let mut entry = match &input.chunks[indexes.clone()] {
                [entry] if is_redacted(entry) => entry.replace_chunk(&read_chunk(entry)?),
                [entry] if entry.has_inline_payload() => ChunkEntry::clone(entry),
                [_] => continue,
                group => join_chunks(&group.iter().map(read_chunk).collect::<Result<Vec<_>>>()?)
                    .map_err(|error| report_corrupt_chunk(&group[0], error))?,
            };
            for payload in entry.list_payloads_mut() {
                writer.move_payload(payload)?;
            }
            replacements.push((indexes, Arc::new(entry)));
        }
        Ok(replacements)
    }

    /// Merges the recent items with the smallest tables, or with all tables after a redaction or damage.
    fn rewrite_items(
        &self,
        input: &SealInput,
        table_writer: &mut DataWriter,
        blob_writer: &mut DataWriter,
    ) -> Result<Option<Edit>> {
        let (files, redactions) = (&self.shared.files, &input.redactions);
        let (mut kept_tables, mut merged_count) = (&input.tables[..], input.items.len());
        while let [earlier @ .., last] = kept_tables
            && (redactions.has_unapplied_blobs
                || !input.damage.is_empty()
                || last.item_count < 2 * merged_count)
        {
            (kept_tables, merged_count) = (earlier, merged_count + last.item_count);
        }
        if merged_count == 0 {
            return Ok(None);
        }
        let mut builder = TableBuilder::default();
        let add_item = |(key, mut payload): Item| {
            let id = BlobId(key);
            if redactions.erased_blobs.contains(&id)
                || (input.damage.contains_key(&key) && is_corrupt(&files.read_payload(&payload)))
            {
                return Ok(());
            }
            if redactions.has_unapplied_blobs
                && redactions.blob_ranges.contains_key(&id)
                && let Some(content) = redactions.redact_blob(id, files.read_payload(&payload)?)
            {
                payload = Payload::Inline(content);
            }
            if payload.get_length() > MAX_TABLE_PAYLOAD_BYTES {
                blob_writer.move_payload(&mut payload)?;
            }
            builder.add_item(table_writer, (key, payload))
        };
        let merged_tables = &input.tables[kept_tables.len()..];
        visit_items(files, merged_tables, input.items.clone(), add_item)?;
        Ok(Some(Edit::ReplaceItems {
            kept_table_count: kept_tables.len(),
            item_count: input.items.len(),
            table: builder.finish(table_writer)?.into(),
        }))
    }

    /// Removes the data files that no commit refers to. Returns those that were in use at its start.
    pub(super) fn remove_unused_files(&self) -> Result<BTreeSet<DataFileId>> {
        let files = &self.shared.files;
        let mut ids = files.list_files()?;
        let used_ids = self.lock_state()?.list_data_files();
        ids.retain(|id| !used_ids.contains(id));
        let read_durable_state = || {
            let mut result = Default::default();
            self.shared.log.commit(|state, _| {
                result = (state.list_data_files(), state.redactions.get_count());
                Ok(Some(vec![Edit::Barrier]))
            })?;
            self.flush().map(|()| result)
        };
        (ids.chunks(MAX_LOCKED_FILE_COUNT))
            .try_for_each(|ids| files.remove_garbage(ids, read_durable_state))?;
        Ok(used_ids)
    }
}

impl State {
    /// Lists the extents of the chunks and of the recent items.
    pub fn list_direct_extents(&self) -> impl Iterator<Item = Extent> {
        (self.chunks.iter().flat_map(|entry| entry.list_payloads()))
            .chain(self.items.recent.iter().map(|(_, payload)| payload))
            .filter_map(Payload::get_extent)
    }

    pub fn list_data_files(&self) -> BTreeSet<DataFileId> {
        let table_files = self.items.tables.iter().flat_map(|table| &table.files);
        let files = self.list_direct_extents().map(|extent| extent.file);
        files.chain(table_files.copied()).collect()
    }
}
