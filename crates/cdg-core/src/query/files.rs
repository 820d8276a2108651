//! File listings, contents and compact provenance.

use std::ops::Range;

use bytes::Bytes;
use cdg_graph::{ActorId, Clock, DeltaId};
use cdg_text::{Span, Weave};

use crate::index::Index;
use crate::tree::FileState;
use crate::unit::{OffsetCache, OffsetMap};
use crate::{Document, FileEntry, Result, Source, Unit};

/// Consecutive visible characters that one message caused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OriginSpan {
    pub length: u32,
    /// The delta that inserted the first character.
    pub delta: DeltaId,
    /// Whether character `k` is from `delta.advance_by(k)`. Otherwise all are from `delta`.
    pub is_typed: bool,
    pub message: DeltaId,
}

/// One text file at one version. Offsets count Unicode scalar values.
///
/// A method fails if it finds the file's snapshot damaged. Return that error to the document, which
/// rebuilds the file and repeats the read.
pub struct FileReader<'a> {
    pub(super) index: &'a Index,
    pub(super) state: &'a FileState,
    weave: &'a mut Weave,
    offsets: &'a mut OffsetCache,
    pub(super) clock: Clock,
}

impl FileReader<'_> {
    pub fn get_entry(&self) -> &FileEntry {
        &self.state.entry
    }

    pub fn get_length(&mut self) -> Result<u32> {
        Ok(self.weave.get_length(&self.index.graph, self.clock)?)
    }

    pub fn read_text(&mut self) -> Result<String> {
        Ok(self.weave.read_text(&self.index.graph, self.clock)?)
    }

    /// Visits the provenance of the characters in `range`, in order. Spans need not be maximal.
    pub fn visit_spans(
        &mut self,
        range: Range<u32>,
        mut visit: impl FnMut(OriginSpan),
    ) -> Result<()> {
        let (index, state, clock) = (self.index, self.state, self.clock);
        let slot_count = index
            .files
            .find_record(state.entry.file)
            .map_or(0, |record| {
                2 * record.splice_runs.len()
                    + (record.splice_count >> CauseCache::SEQUENCE_SHIFT) as usize
            });
        let mut causes = CauseCache::new(index, slot_count.min(range.len() / 16));
        let visit_span = std::convert::identity(
            #[inline(always)]
            |span: Span| {
                let mut delta = span
                    .origin
                    .or(state.import)
                    .expect("only an imported file has base text");
                let is_typed = span.is_typed && span.origin.is_some();
                let mut remaining = span.length;
                // Typed characters can cross from one run, and so from one cause, into the next.
                while remaining > 0 {
                    let (message, run_end) = causes.find_cause(delta);
                    let length = if is_typed {
                        remaining.min(run_end - delta.sequence)
                    } else {
                        remaining
                    };
                    visit(OriginSpan {
                        length,
                        delta,
                        is_typed,
                        message,
                    });
                    remaining -= length;
                    delta.sequence = run_end;
                }
            },
        );
        Ok(self
            .weave
            .visit_spans(&index.graph, clock, range, visit_span)?)
    }

    pub(super) fn build_offset_map(&mut self, unit: Unit) -> Result<OffsetMap> {
        Ok(self
            .offsets
            .get_map(self.weave, &self.index.graph, self.clock, unit)?)
    }

    pub(super) fn get_weave(&mut self) -> &mut Weave {
        self.weave
    }
}

#[derive(Clone)]
struct CachedCause {
    actor: ActorId,
    sequences: Range<u32>,
    message: DeltaId,
}

/// A direct-mapped cache of the causes of runs. A run's spans are scattered over the file, and the
/// uncached lookup is a hash probe, a binary search and two dependent loads.
struct CauseCache<'a> {
    index: &'a Index,
    slots: Vec<CachedCause>,
}

impl<'a> CauseCache<'a> {
    const MAX_SLOT_COUNT: usize = 1 << 15;
    /// Deltas of one actor whose sequence numbers differ only below this bit share a slot.
    const SEQUENCE_SHIFT: u32 = 7;

    fn new(index: &'a Index, slot_count: usize) -> Self {
        let empty_slot = CachedCause {
            actor: ActorId(0),
            sequences: 0..0,
            message: DeltaId::new(ActorId(0), 0),
        };
        let slot_count = slot_count.next_power_of_two().min(Self::MAX_SLOT_COUNT);
        Self {
            index,
            slots: vec![empty_slot; slot_count],
        }
    }

    /// Returns the message that caused `delta`, and the end sequence number of its run.
    #[inline]
    fn find_cause(&mut self, delta: DeltaId) -> (DeltaId, u32) {
        let hash = (delta.actor.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize
            + (delta.sequence >> Self::SEQUENCE_SHIFT) as usize;
        let slot_index = hash & (self.slots.len() - 1);
        let slot = &mut self.slots[slot_index];
        if slot.actor != delta.actor || !slot.sequences.contains(&delta.sequence) {
            let run = self.index.runs.find_record(delta);
            *slot = CachedCause {
                actor: delta.actor,
                sequences: run.map_or(delta.sequence..delta.sequence + 1, |run| {
                    run.get_id().sequence..run.get_end_sequence()
                }),
                message: run.map_or(delta, |run| run.message),
            };
        }
        (slot.message, slot.sequences.end)
    }
}

impl<S: Source> Document<S> {
    /// Lists the files at `version`, sorted by path. No text is merged.
    pub fn list_files(&mut self, version: &[DeltaId]) -> Result<Vec<FileEntry>> {
        self.check_out(version)?;
        Ok(self
            .tree
            .list_states()
            .into_iter()
            .map(|state| state.entry)
            .collect())
    }

    pub fn find_file(&mut self, version: &[DeltaId], path: &str) -> Result<Option<FileEntry>> {
        self.check_out(version)?;
        Ok(self.tree.get_file(path).ok().map(|state| state.entry))
    }

    /// Returns `None` if `version` does not have `file`.
    pub fn find_entry(
        &mut self,
        version: &[DeltaId],
        file: cdg_delta::FileId,
    ) -> Result<Option<FileEntry>> {
        self.check_out(version)?;
        Ok(self.tree.find_state(file).map(|state| state.entry))
    }

    /// Lists the paths that the file at `path` in `version` has had, on any branch.
    pub fn list_file_paths(
        &mut self,
        version: &[DeltaId],
        path: &str,
    ) -> Result<Vec<std::sync::Arc<str>>> {
        self.check_out(version)?;
        let state = self.tree.get_file(path)?;
        let record = self.index.files.find_record(state.entry.file);
        let mut paths = Vec::from_iter(
            record
                .iter()
                .flat_map(|record| record.path.list_values())
                .cloned(),
        );
        if let Some(import) = state.import.filter(|_| !paths.is_empty()) {
            paths.extend(
                self.find_entry(&[import], state.entry.file)?
                    .map(|entry| entry.path),
            );
        }
        paths.push(state.entry.path);
        Ok(paths)
    }

    pub fn get_file_length(&mut self, version: &[DeltaId], path: &str, unit: Unit) -> Result<u64> {
        self.map_file(version, path, |reader| {
            Ok(reader.build_offset_map(unit)?.get_unit_count())
        })
    }

    pub fn read_file(&mut self, version: &[DeltaId], path: &str) -> Result<String> {
        self.map_file(version, path, |reader| reader.read_text())
    }

    /// Reads the text files at `paths`, in parallel.
    pub fn read_files(&mut self, version: &[DeltaId], paths: &[&str]) -> Result<Vec<String>> {
        self.map_paths(version, paths, |reader| reader.read_text())
    }

    /// As [`Self::map_files`], for the text files at `paths` and in their order.
    pub fn map_paths<T: Send>(
        &mut self,
        version: &[DeltaId],
        paths: &[&str],
        read: impl Fn(&mut FileReader<'_>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let clock = self.check_out(version)?;
        let states = paths.iter().map(|path| self.tree.get_text_file(path));
        self.map_text_files(states.collect::<Result<_>>()?, clock, read)
    }

    /// Reads a text file or a binary file. A redacted binary file is empty.
    pub fn read_file_bytes(&mut self, version: &[DeltaId], path: &str) -> Result<Bytes> {
        self.check_out(version)?;
        let entry = self.tree.get_file(path)?.entry;
        let content = match entry.blob.or(entry.imported_blob) {
            Some(blob) => self.loader.read_blob(&self.index, blob)?,
            None => None,
        };
        match content {
            Some(content) => Ok(content),
            None if entry.blob.is_some() => Ok(Bytes::new()),
            None => self.read_file(version, path).map(Bytes::from),
        }
    }

    /// Calls `read` with the text file at `path`, and again if that finds a snapshot damaged.
    pub fn map_file<T>(
        &mut self,
        version: &[DeltaId],
        path: &str,
        read: impl Fn(&mut FileReader<'_>) -> Result<T>,
    ) -> Result<T> {
        let (clock, state) = self.open_text_file(version, path)?;
        let state = &state;
        self.map_weave(state, &[clock], |index, weave, offsets| {
            read(&mut FileReader {
                index,
                state,
                weave,
                offsets,
                clock,
            })
        })
    }

    /// Calls `read` with each text file, in parallel, and returns the results in path order.
    pub fn map_files<T: Send>(
        &mut self,
        version: &[DeltaId],
        read: impl Fn(&mut FileReader<'_>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let clock = self.check_out(version)?;
        self.map_text_files(self.tree.list_states(), clock, read)
    }

    /// Calls `read` with each of `states` that is a text file.
    pub(super) fn map_text_files<T: Send>(
        &mut self,
        mut states: Vec<FileState>,
        clock: Clock,
        read: impl Fn(&mut FileReader<'_>) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        states.retain(|state| state.entry.blob.is_none());
        self.map_weaves(&states, &[clock], |index, state, weave, offsets| {
            read(&mut FileReader {
                index,
                state,
                weave,
                offsets,
                clock,
            })
        })
    }
}
