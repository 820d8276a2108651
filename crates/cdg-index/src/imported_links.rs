//! Follows a character through one thread's import to the thread that wrote it.

use std::collections::BTreeSet;
use std::sync::Arc;

use cdg_delta::Certainty;

use crate::record::{ImportedLine, LineRecord, MAX_QUERY_LINE_COUNT, MIN_RUN_WEIGHT};
use crate::{CharacterLink, FileRecord, IMPORT_AUTHOR, Query, ThreadDepth};

/// A character that git wrote into `thread`, in the line that had it then.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ImportedCharacter {
    line: ImportedLine,
    path: Arc<str>,
    thread: Arc<str>,
    /// The number of characters other than whitespace that precede it in `line`.
    position: usize,
}

impl ImportedCharacter {
    /// `position` counts the characters other than whitespace in the line of `file` at `line_index`.
    /// Whitespace stands for the next character of its span, or else for the previous one.
    pub(crate) fn find(
        file: &FileRecord,
        line_index: usize,
        position: usize,
        is_whitespace: bool,
    ) -> Option<Self> {
        let mut spans = file.list_imported_spans(line_index).iter();
        let span = spans.rfind(|span| {
            (span.start..span.start + span.weight + usize::from(is_whitespace)).contains(&position)
        })?;
        Some(Self {
            line: span.source,
            path: file.path.clone(),
            thread: file.thread.clone(),
            position: span.source_start
                + (position - span.start).min(span.weight.saturating_sub(1)),
        })
    }

    /// Returns the [`crate::compute_fingerprint`] of its line.
    pub fn get_fingerprint(&self) -> u64 {
        self.line.fingerprint
    }

    /// Returns the importing thread, and the depth of the import there.
    pub fn get_import(&self) -> ThreadDepth {
        (self.thread.clone(), self.line.depth)
    }

    /// Searches for the threads that wrote the lines of `characters` until `time_s`.
    pub fn create_queries<'a>(
        characters: impl Iterator<Item = &'a Self>,
        project: &str,
        time_s: u64,
    ) -> Vec<Query> {
        let lines =
            characters.map(|found| (&found.path, found.line.content_hash, found.line.fingerprint));
        let lines = Vec::from_iter(BTreeSet::from_iter(lines));
        (lines.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)))
            .flat_map(|lines| lines.chunks(MAX_QUERY_LINE_COUNT))
            .map(|lines| Query::FindFiles {
                project: project.to_owned(),
                path: lines[0].0.to_string(),
                content_hash: lines[0].1,
                fingerprints: lines.iter().map(|line| line.2).collect(),
                until_ms: time_s.saturating_mul(1000),
            })
            .collect()
    }

    /// Lists the versions of its line in other threads. One with exactly the imported file rules out
    /// the others. Any other needs a line that is too long for a coincidence, and the only one of its kind.
    fn list_sources<'a>(
        &self,
        files: &'a [Arc<FileRecord>],
    ) -> Vec<(&'a Arc<FileRecord>, &'a LineRecord)> {
        let files = files.iter().filter(|file| file.thread != self.thread);
        let equal_files =
            (files.clone()).filter(|file| file.content_hash == self.line.content_hash);
        let sources = Vec::from_iter(equal_files.filter_map(|file| {
            let index = (file.lines).binary_search_by_key(&self.line.index, |line| line.index);
            Some((file, &file.lines[index.ok()?]))
        }));
        if !sources.is_empty() {
            return sources;
        }
        let find_line = |file: &'a Arc<FileRecord>| {
            let mut lines =
                (file.lines.iter()).filter(|line| line.fingerprint == self.line.fingerprint);
            let line = lines
                .next()
                .filter(|line| line.get_weight() >= MIN_RUN_WEIGHT)?;
            lines.next().is_none().then_some((file, line))
        };
        (files.filter(|file| file.path == self.path))
            .filter_map(find_line)
            .collect()
    }

    /// Returns the edits in `files` that wrote the character until `time_s`, and the character in the
    /// imports of the threads that did not write it. No commit confirms a link, so none is exact.
    /// Each link gets `imports` as its [`CharacterLink::imports`].
    pub fn link_to_files(
        &self,
        files: &[Arc<FileRecord>],
        time_s: u64,
        imports: &[ThreadDepth],
    ) -> (Vec<CharacterLink>, Vec<Self>) {
        let (mut links, mut earlier) = (Vec::new(), Vec::new());
        for (file, line) in self.list_sources(files) {
            let position = self.position.min(line.get_weight().saturating_sub(1));
            let (mut start, mut offset) = (0, line.offset);
            let segment = line.segments.iter().find(|segment| {
                let is_before = start + segment.weight <= position && line.get_weight() > 0;
                if is_before {
                    (start, offset) = (start + segment.weight, offset + segment.length as u64);
                }
                !is_before && segment.length > 0
            });
            let insertion = segment.and_then(|segment| segment.insertion);
            let cause = insertion.and_then(|insertion| file.causes.get(insertion.cause_index));
            match insertion.zip(cause.filter(|cause| *cause.author != *IMPORT_AUTHOR)) {
                Some((insertion, _)) if insertion.time_s > time_s => {}
                Some((insertion, cause)) => {
                    let mut cause = cause.clone();
                    cause.certainty = cause.certainty.max(Certainty::Inferred);
                    links.push(CharacterLink {
                        file: file.clone(),
                        offset: offset + (position - start) as u64,
                        delta: insertion.delta,
                        depth: insertion.depth,
                        time_ms: insertion.time_s * 1000,
                        imports: imports.to_vec(),
                        cause,
                    });
                }
                None => earlier.extend(Self::find(
                    file,
                    line.index,
                    position,
                    line.get_weight() == 0,
                )),
            }
        }
        (links, earlier)
    }
}
