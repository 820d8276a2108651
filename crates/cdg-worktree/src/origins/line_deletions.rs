//! Traces a line to an edit that only deleted part of it, in this thread or in an earlier one.

use std::collections::hash_map::Entry;
use std::ops::Range;

use cdg_client::{Document, TracedSpan, trace_line_deletions};
use cdg_delta::Certainty;
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;

use super::{FileVersion, LineEvent, Lines, OriginFinder, OriginSources, VersionId};
use crate::capture::Capture;
use crate::diff::hash_line;
use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;
use crate::layout::Layout;

impl Layout {
    /// As [`trace_line_deletions`], and also for the lines that were shortened before git wrote them
    /// again, in this thread or an earlier one of the repository. `lines` is the text of the file from `offset` on.
    pub fn trace_line_deletions(
        &self,
        document: &mut Document,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        lines: &str,
    ) -> Result<Vec<TracedSpan>> {
        let length = Some(lines.chars().count() as u64);
        let mut deletions = trace_line_deletions(document, version, path, offset, length)?;
        let capture = Capture::open_empty(self.clone())?;
        let earlier = OriginSources::use_finder(&mut None, &capture, document, |finder| {
            finder.list_earlier_deletions(version, path, offset, lines)
        })?;
        let own_count = deletions.len();
        for (line, deletion) in earlier {
            let index = deletions[..own_count].partition_point(|own| own.offset < line.start);
            if deletions[index..own_count]
                .first()
                .is_none_or(|own| own.offset >= line.end)
            {
                deletions.push(deletion);
            }
        }
        deletions.sort_by_key(|deletion| deletion.offset);
        Ok(deletions)
    }
}

#[derive(Clone)]
struct SourceLine {
    range: Range<u64>,
    /// Its offset is a column.
    deletion: Option<TracedSpan>,
}

/// The lines of a file by their hash; `None` for a repeated line.
type DeletionsByLine = FxHashMap<u64, Option<SourceLine>>;

impl OriginFinder<'_> {
    /// Returns each deletion with the range of its line, which git has written.
    fn list_earlier_deletions(
        &mut self,
        version: &[DeltaId],
        path: &str,
        mut offset: u64,
        lines: &str,
    ) -> Result<Vec<(Range<u64>, TracedSpan)>> {
        let end = VersionId::MAX;
        let first_id = self.index.find_first_version(&self.thread)?.unwrap_or(end);
        let (mut sources, mut deletions) = (FxHashMap::default(), Vec::new());
        if self.index.list_path_versions(path, end)?.is_empty() {
            return Ok(deletions);
        }
        for line in lines.split_inclusive('\n') {
            let (hash, range) = (
                hash_line(line),
                offset..offset + line.chars().count() as u64,
            );
            offset = range.end;
            for id in self.index.list_line_versions(hash, end)? {
                let source = self.index.read_version(id)?;
                let graph = self.document.get_graph();
                let is_ancestor = |&delta: &DeltaId| {
                    graph.contains(delta)
                        && version.iter().any(|&tip| graph.is_ancestor(delta, tip))
                };
                let is_earlier = match source.thread == self.thread {
                    true => source.version.iter().all(is_ancestor),
                    false => id < first_id,
                };
                if source.path != path || source.event != LineEvent::Inserted || !is_earlier {
                    continue;
                }
                if let Entry::Vacant(entry) = sources.entry(id) {
                    entry.insert(self.read_deletions(&source)?);
                }
                let Some(Some(source_line)) = sources[&id].get(&hash).cloned() else {
                    break;
                };
                let Some(mut deletion) = source_line.deletion else {
                    // That version may only have moved the line, too.
                    let document = self.open_document(&source.thread)?.expect("it was read");
                    match is_from_git(document, &source.version, path, &source_line.range, line)? {
                        true => continue,
                        false => break,
                    }
                };
                if is_from_git(self.document, version, path, &range, line)? {
                    deletion.offset = (range.start + deletion.offset).min(range.end - 1);
                    // Only the line's text connects the two versions.
                    deletion.origin.certainty = deletion.origin.certainty.max(Certainty::Inferred);
                    deletions.push((range, deletion));
                }
                break;
            }
        }
        Ok(deletions)
    }

    fn read_deletions(&mut self, source: &FileVersion) -> Result<DeletionsByLine> {
        let mut by_line = DeletionsByLine::default();
        let Some(text) = self.read_text(source)? else {
            return Ok(by_line);
        };
        let Some(document) = self.open_document(&source.thread)? else {
            return Ok(by_line);
        };
        let deletions = trace_line_deletions(document, &source.version, &source.path, 0, None)?;
        let (mut deletions, mut offset) = (deletions.into_iter().peekable(), 0);
        for line in Lines::new(&text).lines {
            let start = offset;
            offset += line.chars().count() as u64;
            let deletion = deletions.next_if(|deletion| deletion.offset < offset);
            let deletion = deletion.map(|deletion| TracedSpan {
                offset: deletion.offset - start,
                ..deletion
            });
            let entry = by_line.entry(hash_line(line));
            entry
                .and_modify(|repeated| *repeated = None)
                .or_insert(Some(SourceLine {
                    range: start..offset,
                    deletion,
                }));
        }
        Ok(by_line)
    }
}

/// Returns whether git wrote all of `line`, which is at `range`, apart from whitespace. A later
/// move does not change that.
fn is_from_git(
    document: &mut Document,
    version: &[DeltaId],
    path: &str,
    range: &Range<u64>,
    line: &str,
) -> Result<bool> {
    let (length, mut characters) = (Some(range.end - range.start), line.chars());
    for span in document.list_characters(version, path, range.start, length)? {
        let text = characters.by_ref().take(span.length as usize);
        if text.filter(|character| !character.is_whitespace()).count() == 0 {
            continue;
        }
        let header = document.get_run_structure(span.character.delta)?;
        let origin = header
            .attribution
            .as_ref()
            .and_then(|found| found.origin.as_ref());
        if *header.author != *IMPORT_AUTHOR
            && !origin.is_some_and(|origin| origin.thread.is_some() || super::is_from_git(origin))
        {
            return Ok(false);
        }
    }
    Ok(true)
}
