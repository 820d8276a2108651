//! File listings, contents and compact provenance.

use std::ops::Range;

use bytes::Bytes;
use cdg_graph::{Clock, DeltaId};
use cdg_text::{ViewReader, Weave};

use crate::cache::CauseTable;
pub use crate::cache::OriginSpan;
use crate::index::Index;
use crate::tree::FileState;
use crate::unit::{OffsetCache, OffsetMap};
use crate::{Document, FileEntry, Result, Source, Unit};

/// A read of fewer files ends before a head view could arrive.
const MIN_BULK_READ_FILE_COUNT: usize = 16;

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
        Ok(self.create_view_reader()?.get_length()?)
    }

    pub fn read_text(&mut self) -> Result<String> {
        Ok(self.create_view_reader()?.read_text()?)
    }

    /// Visits the provenance of the characters in `range`, in order. Spans need not be maximal.
    pub fn visit_spans(
        &mut self,
        range: Range<u32>,
        mut visit: impl FnMut(OriginSpan),
    ) -> Result<()> {
        let causes = CauseTable::new(self.index, self.state, range.len());
        Ok(self.create_view_reader()?.visit_spans(
            range,
            #[inline(always)]
            |span| causes.visit_origins(span, &mut visit),
        )?)
    }

    /// Does what [`Self::read_text`] and [`Self::visit_spans`] do for the whole file, in one pass.
    pub fn read_with_spans(&mut self, mut visit: impl FnMut(OriginSpan)) -> Result<String> {
        // One span needs one lookup, and no table.
        let character_count = match self.weave.find_single_insertion() {
            Some(_) => 0,
            None => self.get_length()? as usize,
        };
        let causes = CauseTable::new(self.index, self.state, character_count);
        Ok(self.create_view_reader()?.read_with_spans(
            #[inline(always)]
            |span| causes.visit_origins(span, &mut visit),
        )?)
    }

    fn create_view_reader(&mut self) -> Result<ViewReader<'_>> {
        Ok(self
            .weave
            .create_view_reader(&self.index.graph, self.clock)?)
    }

    /// Makes all later reads use this replica's own merge, and not a head view.
    pub(super) fn merge_runs(&mut self) -> Result<()> {
        Ok(self.weave.merge_runs(&self.index.graph)?)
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
        let text = self.map_file(version, path, |reader| reader.read_text())?;
        self.record_reads(version, &[path]);
        Ok(text)
    }

    /// Reads the text files at `paths`, in parallel.
    pub fn read_files(&mut self, version: &[DeltaId], paths: &[&str]) -> Result<Vec<String>> {
        let texts = self.map_paths(version, paths, |reader| reader.read_text())?;
        self.record_reads(version, paths);
        Ok(texts)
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
        let states = states.collect::<Result<_>>()?;
        if paths.len() >= MIN_BULK_READ_FILE_COUNT {
            self.request_head_view(version);
        }
        self.map_text_files(states, clock, read)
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
        self.request_head_view(version);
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
