//! Finds the lines whose last change only deleted text, and which therefore has no visible character.
//!
//! Whitespace never counts, neither as inserted nor as deleted text.

use std::cmp::Reverse;
use std::mem::take;
use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use cdg_text::{Deleter, Span, Weave};

use crate::index::Index;
use crate::{Document, Result, Source};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineDeletion {
    pub file: FileId,
    /// The scalar offset of the first character after the deleted text, or else of the line's last
    /// one that is not whitespace.
    pub offset: u64,
    pub delta: DeltaId,
}

struct DeletedText {
    offset: u32,
    /// `None` for imported text.
    insertion: Option<DeltaId>,
    deletion: DeltaId,
}

/// The characters of a visible line, and the deleted ones between them.
#[derive(Default)]
struct Line {
    insertions: Vec<DeltaId>,
    last_offset: Option<u32>,
    /// Whether a visible character follows the last deleted line break.
    has_adjacent_text: bool,
    deleted: Vec<DeletedText>,
    /// Deleted text that belongs to this line only if a visible character follows it.
    undecided: Vec<DeletedText>,
}

impl Line {
    fn add_visible_character(&mut self, offset: u32, insertion: Option<DeltaId>) {
        self.deleted.append(&mut self.undecided);
        (self.last_offset, self.has_adjacent_text) = (Some(offset), true);
        if self.insertions.last() != insertion.as_ref() {
            self.insertions.extend(insertion);
        }
    }

    fn add_deleted_character(&mut self, text: DeletedText) {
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

    fn find_last_deletion(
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
        let record = index.files.find_record(file);
        let is_edit = |text: &&DeletedText| {
            let cause = index.get_cause(text.deletion);
            let is_by_merge = record.is_some_and(|record| {
                (record
                    .list_writing_merges(graph, clock, text.deletion)
                    .next())
                .is_some()
            });
            // A message that has also written the text, or its replacement, is named by its insertions.
            let mut insertions = text.insertion.into_iter().chain(last_insertion);
            insertions.all(|insertion| index.get_cause(insertion) != cause)
                && !is_by_merge
                && !index.is_git_write(text.deletion)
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
        })
    }
}

fn scan_lines(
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

impl<S: Source> Document<S> {
    /// Lists, in ascending order, the last change of each line for which that is a deletion. The range
    /// counts scalars, and consists of whole lines. Without `length`, it runs to the end.
    pub fn list_line_deletions(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<LineDeletion>> {
        let (clock, state) = self.open_text_file(version, path)?;
        self.map_weave(&state, &[clock], |index, weave, offsets| {
            let offsets = offsets.get_map(weave, &index.graph, clock, crate::Unit::Scalar)?;
            let length = length.unwrap_or(offsets.get_unit_count().saturating_sub(offset));
            let range = offsets.convert_to_scalars(offset, length)?;
            scan_lines(index, weave, clock, state.entry.file, range)
        })
    }
}
