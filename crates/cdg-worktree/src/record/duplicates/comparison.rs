//! Finds the text and the files that an import has in common with a concurrent version.

use std::collections::{HashMap, HashSet};

use cdg_client::Document;
use cdg_core::{BlameSpan, FileEntry, Unit};
use cdg_delta::{FileId, Operation};
use cdg_graph::{DeltaId, Frontier};

use super::alignment::{Alignment, SideText};
use super::imports::is_in_version;
use super::later_edits::list_hunks;
use super::{Splice, has_text_file};
use crate::error::Result;
use crate::record::{IMPORT_AUTHOR, read_content};

/// Imported text of which the other side has a copy that ranks higher.
pub struct Duplicate {
    /// The text's position in the union of both sides.
    pub spans: Vec<BlameSpan>,
    /// Whether the head still has any of it.
    pub is_visible: bool,
    /// The deltas that inserted the other copy.
    pub kept_deltas: Vec<DeltaId>,
}

/// An import, and a version that is concurrent with it.
pub struct Comparison<'a> {
    document: &'a mut Document,
    import: DeltaId,
    /// The cause of the import's edits.
    message: DeltaId,
    other: Frontier,
    /// The cause of the edits of `other`, if it is an import.
    other_message: Option<DeltaId>,
    /// The union of `import` and `other`.
    pub version: Frontier,
    head: Frontier,
    /// The entry at `head` of each file that has changed since `version`. Computed on first use.
    later_changes: Option<HashMap<FileId, Option<FileEntry>>>,
}

#[derive(Clone)]
struct Insertion<'a> {
    span: BlameSpan,
    text: &'a str,
    is_imported: bool,
}

/// What each side inserted between two adjacent characters that both sides have.
#[derive(Default)]
struct Gap<'a> {
    own: Vec<Insertion<'a>>,
    other: Vec<Insertion<'a>>,
}

impl<'document> Comparison<'document> {
    pub fn new(
        document: &'document mut Document,
        import: DeltaId,
        other: &Frontier,
        is_other_import: bool,
        head: Frontier,
    ) -> Result<Self> {
        let mut get_cause = |delta| document.get_run_header(delta).map(|header| header.cause);
        Ok(Self {
            message: get_cause(import)?,
            other_message: is_other_import.then(|| get_cause(other[0])).transpose()?,
            version: document
                .get_graph()
                .reduce_frontier(&[&[import], &other[..]].concat()),
            document,
            import,
            other: other.clone(),
            head,
            later_changes: None,
        })
    }

    /// Lists the duplicates on the import's side, and the splices at `version` that remove those
    /// that still exist. `entry` is the file at `version`.
    /// The other side's text in the version `corrected` counts as imported.
    pub fn list_duplicates(
        &mut self,
        entry: &FileEntry,
        corrected: &[DeltaId],
    ) -> Result<(Vec<Duplicate>, Vec<Splice>)> {
        let visible_deltas = self.list_visible_deltas(entry)?;
        let content = self.document.read_file(&self.version, &entry.path)?;
        let mut gaps = self.list_gaps(&entry.path, &content)?;
        let graph = self.document.get_graph();
        for gap in &mut gaps {
            for insertion in &mut gap.other {
                insertion.is_imported |= is_in_version(graph, insertion.span.delta, corrected);
            }
        }
        let mut duplicates = Vec::from_iter(
            gaps.iter()
                .flat_map(|gap| self.select_duplicates(gap, &visible_deltas)),
        );
        let mut splices = Vec::new();
        if let Some(alignment) = self.align_sides(entry, &gaps, &visible_deltas)? {
            let spans = duplicates.iter().flat_map(|duplicate| &duplicate.spans);
            let found_deltas: HashSet<_> = spans.map(|span| span.delta).collect();
            for Insertion { span, .. } in gaps.iter().flat_map(|gap| &gap.own) {
                let kept_deltas = alignment.list_equal_insertions(span.delta);
                if !found_deltas.contains(&span.delta) && !kept_deltas.is_empty() {
                    let is_visible = visible_deltas.contains(&span.delta);
                    duplicates.push(Duplicate {
                        spans: vec![*span],
                        is_visible,
                        kept_deltas,
                    });
                }
            }
            if duplicates.iter().any(|duplicate| duplicate.is_visible) {
                let changes = self
                    .document
                    .diff_file(&self.other, &self.version, &entry.path)?;
                splices = list_restorations(&alignment, &changes);
            }
        }
        for duplicate in duplicates.iter().filter(|duplicate| duplicate.is_visible) {
            splices.extend(
                duplicate
                    .spans
                    .iter()
                    .map(|span| (span.offset, span.length, String::new())),
            );
        }
        // From the last offset to the first, so that no splice shifts another.
        splices.sort_by_key(|splice| (splice.0, splice.1));
        splices.reverse();
        Ok((duplicates, splices))
    }

    /// Returns `None` unless all insertions of the other side outrank all those of the import's side.
    fn align_sides(
        &mut self,
        entry: &FileEntry,
        gaps: &[Gap<'_>],
        visible_deltas: &HashSet<DeltaId>,
    ) -> Result<Option<Alignment>> {
        let own = || gaps.iter().flat_map(|gap| &gap.own);
        let other = || gaps.iter().flat_map(|gap| &gap.other);
        let is_outranked = match self.other_message {
            None => other().all(|insertion| !insertion.is_imported),
            // One pull outranks several, unless an earlier repair has decided otherwise.
            Some(message) => {
                own().any(|insertion| insertion.span.message != self.message)
                    && other().all(|Insertion { span, .. }| {
                        span.message == message && visible_deltas.contains(&span.delta)
                    })
            }
        };
        if !is_outranked || !own().all(|insertion| insertion.is_imported) {
            return Ok(None);
        }
        let mut read_side = |version: &[DeltaId]| -> Result<_> {
            has_text_file(self.document, version, entry)?
                .then(|| SideText::read(self.document, version, &entry.path))
                .transpose()
        };
        let sides = read_side(&[self.import])?.zip(read_side(&self.other)?);
        let other_deltas = other().map(|insertion| insertion.span.delta);
        Ok(sides.map(|(own, other)| Alignment::new(own, other, other_deltas)))
    }

    /// `content` is the text of `path` in `version`.
    fn list_gaps<'a>(&mut self, path: &str, content: &'a str) -> Result<Vec<Gap<'a>>> {
        let (mut remaining_text, mut gap, mut gaps) = (content, Gap::default(), Vec::new());
        for span in self
            .document
            .blame_file(&self.version, path, 0, None, Unit::Scalar)?
        {
            let characters = remaining_text.chars().take(span.length as usize);
            let (text, rest) = remaining_text.split_at(characters.map(char::len_utf8).sum());
            remaining_text = rest;
            let is_own = self
                .document
                .contains_version(&[self.import], &[span.delta])?;
            let is_other = self.document.contains_version(&self.other, &[span.delta])?;
            let header = (is_own != is_other)
                .then(|| self.document.get_run_header(span.delta))
                .transpose()?;
            // Two first imports of one commit share their characters, and blame names one of them.
            let Some(header) =
                header.filter(|header| !matches!(header.operation, Operation::Import { .. }))
            else {
                gaps.push(std::mem::take(&mut gap));
                continue;
            };
            let side = if is_own { &mut gap.own } else { &mut gap.other };
            side.push(Insertion {
                span,
                text,
                is_imported: &*header.author == IMPORT_AUTHOR,
            });
        }
        gaps.push(gap);
        Ok(gaps)
    }

    fn select_duplicates(
        &self,
        gap: &Gap<'_>,
        visible_deltas: &HashSet<DeltaId>,
    ) -> Vec<Duplicate> {
        let (mut own, mut other) = (gap.own.clone(), gap.other.clone());
        let join_text =
            |side: &[Insertion<'_>]| String::from_iter(side.iter().map(|insertion| insertion.text));
        own.retain(|insertion| insertion.is_imported);
        other.retain(|insertion| match self.other_message {
            Some(message) => insertion.span.message == message,
            None => !insertion.is_imported,
        });
        let create_duplicate = |insertions: &[Insertion<'_>]| Duplicate {
            spans: insertions.iter().map(|insertion| insertion.span).collect(),
            is_visible: insertions
                .iter()
                .any(|insertion| visible_deltas.contains(&insertion.span.delta)),
            kept_deltas: other.iter().map(|insertion| insertion.span.delta).collect(),
        };
        // One pull inserted what this side reached in several.
        if let (Some(_), [rival]) = (self.other_message, &other[..])
            && own
                .iter()
                .any(|insertion| insertion.span.message != self.message)
            && join_text(&own) == rival.text
            && visible_deltas.contains(&rival.span.delta)
        {
            return vec![create_duplicate(&own)];
        }
        let edited_text = join_text(&other);
        let get_rank = |insertion: &Insertion<'_>| {
            (
                insertion.text.len(),
                std::cmp::Reverse(insertion.span.delta),
            )
        };
        own.retain(|insertion| {
            let is_outranked_by = |rival: &Insertion<'_>| {
                get_rank(rival) > get_rank(insertion) && contains_copy(rival.text, insertion.text)
            };
            insertion.span.message == self.message
                && match self.other_message {
                    Some(_) => other.iter().any(is_outranked_by),
                    None => contains_copy(&edited_text, insertion.text),
                }
        });
        own.chunks(1).map(create_duplicate).collect()
    }

    /// Returns whether the import's side created `entry`, and the other side a file that outranks it:
    /// an equal one or, if `is_superseded`, that of a later commit.
    pub fn is_duplicate_file(&mut self, entry: &FileEntry, is_superseded: bool) -> Result<bool> {
        let path = get_claimed_path(entry);
        let document = &mut *self.document;
        let Some(rival) = document.find_file(&self.other, path)? else {
            return Ok(false);
        };
        let is_rival_imported = is_created_by_import(document, rival.file)?;
        let is_equal = read_content(document, &self.other, path)?
            == read_content(document, &self.version, &entry.path)?;
        if !is_created_by_import(document, entry.file)?
            || is_rival_imported != self.other_message.is_some()
            || !(is_equal || is_superseded)
        {
            return Ok(false);
        }
        let changes = self.get_later_changes()?;
        // An edited file outranks an unedited one. If another replica removes it, the edit keeps it.
        Ok(!changes.contains_key(&entry.file)
            && changes.get(&rival.file).map_or(
                !is_rival_imported || !is_equal || rival.file < entry.file,
                Option::is_some,
            ))
    }

    /// Lists the deltas that have visible text at `head` in the file `entry`.
    fn list_visible_deltas(&mut self, entry: &FileEntry) -> Result<HashSet<DeltaId>> {
        let changed = self.get_later_changes()?.get(&entry.file).cloned();
        let Some(entry) = changed
            .unwrap_or(Some(entry.clone()))
            .filter(|entry| entry.blob.is_none())
        else {
            return Ok(HashSet::new());
        };
        let spans = self
            .document
            .blame_file(&self.head, &entry.path, 0, None, Unit::Scalar)?;
        Ok(spans.iter().map(|span| span.delta).collect())
    }

    fn get_later_changes(&mut self) -> Result<&HashMap<FileId, Option<FileEntry>>> {
        if self.later_changes.is_none() {
            let diffs = self
                .document
                .list_changed_files(&self.version, &self.head)?
                .into_iter();
            self.later_changes = Some(
                diffs
                    .filter_map(|diff| Some((diff.old?.file, diff.new)))
                    .collect(),
            );
        }
        Ok(self.later_changes.get_or_insert_default())
    }
}

/// Lists the insertions, by offset after `changes`, that undo their deletions within equally rewritten lines.
fn list_restorations(alignment: &Alignment, changes: &[Splice]) -> Vec<Splice> {
    let characters = Vec::from_iter(alignment.other.text.chars());
    list_hunks(changes)
        .filter(|hunk| !hunk.old.is_empty() && alignment.is_rewritten_equally(&hunk.old))
        .map(|hunk| {
            let deleted = &characters[hunk.old.start as usize..hunk.old.end as usize];
            (hunk.new.start, 0, String::from_iter(deleted))
        })
        .collect()
}

/// Returns whether `part` is all of `text`, or whole lines of it.
fn contains_copy(text: &str, part: &str) -> bool {
    text == part
        || (part.ends_with('\n') && (text.starts_with(part) || text.contains(&format!("\n{part}"))))
}

fn is_created_by_import(document: &mut Document, file: FileId) -> Result<bool> {
    let FileId::Created(creation) = file else {
        return Ok(false);
    };
    Ok(&*document.get_run_header(creation)?.author == IMPORT_AUTHOR)
}

/// Returns the path of `entry` without the suffix that a path collision adds.
pub fn get_claimed_path(entry: &FileEntry) -> &str {
    entry
        .path
        .strip_suffix(&format!("~{}", entry.file))
        .unwrap_or(&entry.path)
}
