//! Traces text to the edit that first wrote it, through moves, git commands and earlier threads.
//!
//! The recorder stores an origin in each splice that restores or moves text. Imported text has no
//! splice, so it is traced on demand, to the threads that preceded the import in this repository.

mod index;
mod line_deletions;
mod matching;
mod search;
mod thread_names;

use std::ops::Range;
use std::sync::Arc;

use cdg_client::{Document, ErrorKind, trace_stored_origins};
use cdg_core::Unit;
use cdg_delta::{CharacterId, FileId, Origin};
use cdg_graph::DeltaId;
use rusqlite::ErrorCode;
use rustc_hash::FxHashMap;

pub use cdg_client::TracedSpan;
pub(crate) use index::{FileVersion, LineEvent, OriginIndex, VersionId};
pub(crate) use matching::Lines;
pub(crate) use search::{LineStatus, Search};
pub(crate) use thread_names::record_rename;

use crate::capture::Capture;
use crate::error::{Error, Result};
use crate::git_records::IMPORT_AUTHOR;
use crate::layout::Layout;
use crate::locks::SharedDatabase;
use crate::other_threads::OtherThreads;

const INDEX_FILE_NAME: &str = "origins.sqlite";
/// Bounds the stack, but not the result: a deeper import is traced first, and the search then repeats.
const MAX_IMPORT_DEPTH: usize = 128;

pub(crate) fn is_from_git(origin: &Origin) -> bool {
    *origin.author == *IMPORT_AUTHOR
}

fn try_extend_span(span: &mut TracedSpan, next: &TracedSpan) -> bool {
    let mut expected = span.origin.clone();
    expected.character.offset += span.length as u32;
    let is_consecutive = next.offset == span.offset + span.length && next.origin == expected;
    if is_consecutive {
        span.length += next.length;
    }
    is_consecutive
}

/// Lists the parts of the ascending `spans` in `range`, as if that started at `new_start`.
pub(crate) fn slice_spans(
    spans: &[TracedSpan],
    range: Range<u64>,
    new_start: u64,
) -> impl Iterator<Item = TracedSpan> {
    let first_index = spans.partition_point(|span| span.offset + span.length <= range.start);
    spans[first_index..].iter().map_while(move |span| {
        let (start, end) = (
            span.offset.max(range.start),
            (span.offset + span.length).min(range.end),
        );
        let mut origin = span.origin.clone();
        origin.character.offset += (start - span.offset) as u32;
        (start < end).then(|| TracedSpan {
            offset: new_start + start - range.start,
            length: end - start,
            origin,
            ..*span
        })
    })
}

/// What a search for origins keeps open between two files.
pub(crate) struct OriginSources {
    index: OriginIndex,
    threads: OtherThreads,
}

pub(crate) struct OriginFinder<'a> {
    pub index: &'a OriginIndex,
    /// The name and the document of the directory's thread.
    pub thread: Arc<str>,
    pub document: &'a mut Document,
    other_threads: &'a mut OtherThreads,
    import_depth: usize,
    /// The import at which the current search has reached [`MAX_IMPORT_DEPTH`].
    deferred_import: Option<ImportedFile>,
    /// The results of deferred imports by key, because the index may be read-only.
    deferred_spans: FxHashMap<String, Vec<TracedSpan>>,
}

/// The imported text of `file` in `thread`, which has `character`.
#[derive(Clone)]
struct ImportedFile {
    thread: Arc<str>,
    file: FileId,
    character: CharacterId,
}

impl ImportedFile {
    /// The prefix excludes the results of releases up to 0.4, which may be truncated.
    fn format_key(&self) -> String {
        format!("2/{}/{}", self.character.delta, self.file)
    }
}

impl OriginSources {
    /// Calls `run` with `document` and the sources in `cache`, which it opens if necessary. A
    /// damaged index is replaced by an empty one.
    pub fn use_finder<T>(
        cache: &mut Option<Self>,
        capture: &Capture,
        document: &mut Document,
        mut run: impl FnMut(&mut OriginFinder<'_>) -> Result<T>,
    ) -> Result<T> {
        let layout = capture.get_layout();
        let path = layout.get_repository_directory().join(INDEX_FILE_NAME);
        let mut try_run = || {
            let mut sources = match cache.take() {
                Some(sources) => sources,
                None => Self {
                    index: OriginIndex::open(&path)?,
                    threads: OtherThreads::new(layout),
                },
            };
            let value = run(&mut OriginFinder {
                index: &sources.index,
                thread: layout.get_thread().into(),
                document,
                other_threads: &mut sources.threads,
                import_depth: 0,
                deferred_import: None,
                deferred_spans: FxHashMap::default(),
            })?;
            *cache = Some(sources);
            Ok(value)
        };
        match try_run() {
            Err(error) if is_index_damage(&error) => {
                let message = "the origin index was damaged, so earlier text may lose its origin";
                capture.get_database().add_warning(message, 1)?;
                crate::state_files::remove_file(&SharedDatabase::locate_file(&path)?)?;
                try_run()
            }
            result => result,
        }
    }
}

fn is_index_damage(error: &Error) -> bool {
    match error {
        Error::Database(error) => matches!(
            error.sqlite_error_code(),
            None | Some(ErrorCode::NotADatabase | ErrorCode::DatabaseCorrupt)
        ),
        error => matches!(error, Error::CorruptValue(_)),
    }
}

impl Layout {
    /// As [`Worktree::trace_text`], in the `document` of any of the repository's threads.
    pub fn trace_text(
        &self,
        document: &mut Document,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<TracedSpan>> {
        let thread = document.get_source().get_thread().into();
        let capture = Capture::open_empty(self.clone())?;
        OriginSources::use_finder(&mut None, &capture, document, |finder| {
            finder.thread.clone_from(&thread);
            finder.trace_ordered_text(version, path, offset, length)
        })
    }
}

impl OriginFinder<'_> {
    fn open_document(&mut self, thread: &str) -> Result<Option<&mut Document>> {
        if *self.thread == *thread {
            return Ok(Some(self.document));
        }
        Ok(self
            .other_threads
            .open_replica(thread)?
            .map(|replica| replica.get_document()))
    }

    /// Returns `None` if the version's store has been removed, or replaced by an older one.
    fn read_text(&mut self, file: &FileVersion) -> Result<Option<String>> {
        let document = self.open_document(&file.thread)?;
        match document.map(|document| document.read_file(&file.version, &file.path)) {
            Some(Err(error))
                if matches!(
                    error.get_kind(),
                    ErrorKind::NotFound | ErrorKind::InvalidArgument
                ) =>
            {
                Ok(None)
            }
            result => Ok(result.transpose()?),
        }
    }

    pub fn trace_text(
        &mut self,
        thread: &Arc<str>,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<TracedSpan>> {
        Ok(self
            .trace_files(thread, version, &[path], offset, length)?
            .remove(0))
    }

    /// As [`Self::trace_text`] for each of `paths`. It decodes each chunk once.
    pub fn trace_files(
        &mut self,
        thread: &Arc<str>,
        version: &[DeltaId],
        paths: &[&str],
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<Vec<TracedSpan>>> {
        let Some(document) = self.open_document(thread)? else {
            return Ok(vec![Vec::new(); paths.len()]);
        };
        let mut files = Vec::new();
        for path in paths {
            let characters = document.list_characters(version, path, offset, length)?;
            let file = document.map_file(version, path, |reader| Ok(reader.get_entry().file))?;
            files.push((file, characters));
        }
        let files = Vec::from_iter(files.iter().map(|(file, spans)| (*file, &spans[..])));
        let spans = trace_stored_origins(document, &files)?;
        let (mut spans, imports) = (spans.into_iter(), document.list_imports(version)?);
        let traced_files = files.into_iter().map(|(file, characters)| {
            let spans = Vec::from_iter(spans.by_ref().take(characters.len()));
            // A merge may have replaced the imported text by a copy.
            let origins = spans
                .iter()
                .filter(|span| span.origin.file == file)
                .map(|span| span.origin.character);
            let import = origins
                .chain(characters.iter().map(|span| span.character))
                .rfind(|character| imports.iter().any(|(delta, _)| *delta == character.delta));
            match import {
                Some(import) => self.replace_imported_spans(thread, file, import, spans),
                None => Ok(spans),
            }
        });
        traced_files.collect()
    }

    /// Gives the imported text in `spans` the origins that it has in earlier threads.
    fn replace_imported_spans(
        &mut self,
        thread: &str,
        file: FileId,
        import: CharacterId,
        spans: Vec<TracedSpan>,
    ) -> Result<Vec<TracedSpan>> {
        let earlier = self.trace_import(ImportedFile {
            thread: thread.into(),
            file,
            character: import,
        })?;
        let mut traced = Vec::new();
        for span in spans {
            let (start, own) = (
                u64::from(span.origin.character.offset),
                std::slice::from_ref(&span),
            );
            let mut offset = span.offset;
            if (span.origin.character.delta, span.origin.file) == (import.delta, file) {
                for part in slice_spans(&earlier, start..start + span.length, span.offset) {
                    traced.extend(slice_spans(own, offset..part.offset, offset));
                    offset = part.offset + part.length;
                    traced.push(part);
                }
            }
            traced.extend(slice_spans(own, offset..span.offset + span.length, offset));
        }
        Ok(traced)
    }

    /// As [`Self::trace_text`] in the current thread, with [`TracedSpan::foreign_order`].
    pub(crate) fn trace_ordered_text(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<TracedSpan>> {
        let thread = self.thread.clone();
        let mut spans = self.trace_text(&thread, version, path, offset, length)?;
        let mut foreign_spans =
            Vec::from_iter(spans.iter_mut().filter(|span| *span.get_thread() != thread));
        foreign_spans.sort_by_key(|span| (span.get_thread().clone(), span.origin.character.delta));
        for span in foreign_spans {
            let delta = span.origin.character.delta;
            if let Some(document) = self.open_document(span.get_thread())?
                && let Some(depth) = document.get_graph().get_depth(delta)
            {
                span.foreign_order =
                    Some((document.get_run_structure(delta)?.time_ms / 1000, depth));
            }
        }
        Ok(spans)
    }

    /// Lists the spans that earlier threads wrote in `import`.
    fn trace_import(&mut self, import: ImportedFile) -> Result<Vec<TracedSpan>> {
        if self.import_depth > 0 {
            return self.search_import(&import);
        }
        let (mut current, mut waiting) = (import, Vec::new());
        loop {
            let spans = self.search_import(&current)?;
            if let Some(deferred) = self.deferred_import.take() {
                waiting.push(std::mem::replace(&mut current, deferred));
            } else if let Some(next) = waiting.pop() {
                self.deferred_spans.insert(current.format_key(), spans);
                current = next;
            } else {
                return Ok(spans);
            }
        }
    }

    /// As [`Self::trace_import`], but the result is incomplete if `deferred_import` is set afterwards.
    fn search_import(&mut self, import: &ImportedFile) -> Result<Vec<TracedSpan>> {
        let (thread, file, character) = (&*import.thread, import.file, import.character);
        let (key, version, index) = (import.format_key(), [character.delta], self.index);
        if let Some(spans) = self.deferred_spans.get(&key) {
            return Ok(spans.clone());
        }
        if let Some(spans) = index.read_import(&key)? {
            return Ok(spans);
        }
        if self.import_depth >= MAX_IMPORT_DEPTH {
            self.deferred_import.get_or_insert_with(|| import.clone());
        }
        let end = index.find_first_version(thread)?.unwrap_or(VersionId::MAX);
        if self.deferred_import.is_none()
            && let Some(document) = self.open_document(thread)?
            && let Some(Some(position)) = document
                .locate_characters(&version, file, &[character], Unit::Scalar)?
                .pop()
            && !index.list_path_versions(&position.path, end)?.is_empty()
        {
            let text = document.read_file(&version, &position.path)?;
            let new = &Lines::new(&text);
            self.import_depth += 1;
            let result = self.find_origins(Search {
                path: &position.path,
                earlier_paths: &[],
                predecessor: None,
                old: &Lines::new(""),
                new,
                statuses: vec![LineStatus::CheckedOut; new.lines.len()],
                changed_texts: &FxHashMap::default(),
                time_ms: u64::MAX,
                prompt: None,
                is_checkout: true,
                end,
            });
            self.import_depth -= 1;
            let mut spans = result?;
            spans.retain(|span| !is_from_git(&span.origin));
            if self.deferred_import.is_none() {
                // Without the cached result, the next query only takes longer.
                index.write_import(&key, thread, &spans).ok();
            }
            return Ok(spans);
        }
        Ok(Vec::new())
    }
}
