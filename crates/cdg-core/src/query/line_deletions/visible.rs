//! Finds the last deletion among the characters of a visible line.

use std::cmp::Reverse;
use std::mem::take;
use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use cdg_text::{Deleter, Span, Weave};

use crate::Result;
use crate::index::Index;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineDeletion {
    /// The file that `delta` changed.
    pub file: FileId,
    /// The scalar offset of the first character after the deleted text, or else of the line's last
    /// one that is not whitespace.
    pub offset: u64,
    pub delta: DeltaId,
    /// Whether `delta` is on another branch, so that only its result connects it to the line.
    pub is_inferred: bool,
}

pub(super) struct DeletedText {
    pub offset: u32,
    /// `None` for imported text.
    pub insertion: Option<DeltaId>,
    pub deletion: DeltaId,
}

/// The characters of a visible line, and the deleted ones between them.
#[derive(Default)]
pub(super) struct Line {
    insertions: Vec<DeltaId>,
    last_offset: Option<u32>,
    /// Whether a visible character follows the last deleted line break.
    has_adjacent_text: bool,
    deleted: Vec<DeletedText>,
    /// Deleted text that belongs to this line only if a visible character follows it.
    undecided: Vec<DeletedText>,
}

/// Returns the message that first wrote the text of `insertion`.
pub(super) fn get_first_writer(index: &Index, insertion: DeltaId) -> DeltaId {
    let origin = index
        .get_attribution(insertion)
        .and_then(|found| found.origin.as_ref());
    origin.map_or_else(|| index.get_cause(insertion), |origin| origin.message)
}

/// Returns whether a merge or git wrote `delta`, which both repeat an edit that was made elsewhere.
pub(super) fn is_repeated_edit(index: &Index, clock: Clock, file: FileId, delta: DeltaId) -> bool {
    let record = index.files.find_record(file);
    record.is_some_and(|record| {
        record
            .list_writing_merges(&index.graph, clock, delta)
            .next()
            .is_some()
    }) || index.is_git_write(delta)
}

impl Line {
    pub fn add_visible_character(&mut self, offset: u32, insertion: Option<DeltaId>) {
        self.deleted.append(&mut self.undecided);
        (self.last_offset, self.has_adjacent_text) = (Some(offset), true);
        if self.insertions.last() != insertion.as_ref() {
            self.insertions.extend(insertion);
        }
    }

    pub fn add_deleted_character(&mut self, text: DeletedText) {
        let list = match self.has_adjacent_text {
            true => &mut self.deleted,
            false => &mut self.undecided,
        };
        let get_deltas = |text: &DeletedText| (text.insertion, text.deletion);
        if list.last().map(get_deltas) != Some(get_deltas(&text)) {
            list.push(text);
        }
    }

    fn add_deleted_line_break(&mut self) {
        self.has_adjacent_text = false;
        if self.last_offset.is_none() {
            self.undecided.clear();
        }
    }

    pub fn find_last_deletion(
        mut self,
        index: &Index,
        clock: Clock,
        file: FileId,
    ) -> Option<LineDeletion> {
        if self.deleted.is_empty() {
            return None;
        }
        let graph = &index.graph;
        let get_order = |delta: DeltaId| (graph.get_depth(delta), delta);
        let last_insertion = self
            .insertions
            .iter()
            .copied()
            .max_by_key(|id| get_order(*id));
        self.deleted
            .sort_by_cached_key(|text| Reverse(get_order(text.deletion)));
        let is_edit = |text: &&DeletedText| {
            let cause = index.get_cause(text.deletion);
            // A message that has also written the text, or its replacement, is named by its insertions.
            let mut insertions = text.insertion.into_iter().chain(last_insertion);
            insertions.all(|insertion| get_first_writer(index, insertion) != cause)
                && !is_repeated_edit(index, clock, file, text.deletion)
        };
        let text = (self.deleted.iter())
            .take_while(|text| Some(get_order(text.deletion)) > last_insertion.map(get_order))
            .find(is_edit)?;
        // Removing one of two concurrent insertions leaves the line as the other author wrote it.
        let is_concurrent = |left, right| {
            left != right && !graph.is_ancestor(left, right) && !graph.is_ancestor(right, left)
        };
        let is_resolution = text.insertion.is_some_and(|deleted| {
            (self.insertions.iter()).any(|&visible| is_concurrent(visible, deleted))
        });
        (!is_resolution).then_some(LineDeletion {
            file,
            offset: text.offset.min(self.last_offset?).into(),
            delta: text.deletion,
            is_inferred: false,
        })
    }
}

pub(super) fn scan_lines(
    index: &Index,
    weave: &mut Weave,
    clock: Clock,
    file: FileId,
    range: Range<u32>,
) -> Result<Vec<LineDeletion>> {
    let mut fragments = Vec::<(u32, Span, u32, Option<Deleter>)>::new();
    weave.visit_range_fragments(&index.graph, clock, range.clone(), |fragment| {
        let deleter = (fragment.deleters.iter().copied())
            .min_by_key(|deleter| (index.graph.get_depth(deleter.id), deleter.id));
        fragments.push((
            fragment.offset,
            fragment.span,
            fragment.content_start,
            deleter,
        ));
    })?;
    if fragments.iter().all(|(.., deleter)| deleter.is_none()) {
        return Ok(Vec::new());
    }
    let content_ranges = (fragments.iter()).map(|&(_, span, start, _)| start..start + span.length);
    let content = weave.read_content(content_ranges)?;
    let (mut characters, mut line, mut deletions) = (content.chars(), Line::default(), Vec::new());
    for (offset, span, _, deleter) in fragments {
        for (position, character) in (0..span.length).zip(&mut characters) {
            let insertion =
                (span.origin).map(|id| id.advance_by(position * u32::from(span.is_typed)));
            match (deleter, character) {
                (None, _) if !range.contains(&(offset + position)) => {}
                (None, '\n') => {
                    deletions.extend(take(&mut line).find_last_deletion(index, clock, file))
                }
                (Some(_), '\n') => line.add_deleted_line_break(),
                _ if character.is_whitespace() => {}
                (None, _) => line.add_visible_character(offset + position, insertion),
                (Some(Deleter { mut id, step }), _) => {
                    id.sequence = id.sequence.wrapping_add_signed(step * position as i32);
                    line.add_deleted_character(DeletedText {
                        offset,
                        insertion,
                        deletion: id,
                    });
                }
            }
        }
    }
    deletions.extend(line.find_last_deletion(index, clock, file));
    Ok(deletions)
}
