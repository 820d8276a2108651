//! Conflict markers, which are only a view of a file and are never recorded.

use serde::{Deserialize, Serialize};

use crate::query::lines::Lines;
use crate::{ConflictSide, Document, Result, Source, Unit};

const MIN_MARKER_LENGTH: usize = 7;

/// The text of a file with both sides of each overlap between conflict markers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkedText {
    pub text: String,
    separator: String,
    blocks: Vec<MarkedBlock>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct MarkedBlock {
    opening_marker: String,
    closing_marker: String,
    /// The text of the thread that the block replaces.
    merged: String,
}

/// A part of a later state of a [`MarkedText`].
enum Part<'a> {
    Line(&'a str),
    /// The lines from an opening to a closing marker.
    Block(&'a MarkedBlock, Vec<&'a str>),
    /// A marker of a block whose opening or closing marker has been deleted.
    Marker,
}

impl MarkedText {
    fn split_parts<'a>(&'a self, edited: &'a str) -> Vec<Part<'a>> {
        let (mut parts, mut lines) = (Vec::new(), edited.split_inclusive('\n'));
        let mut expects_separator = false;
        while let Some(line) = lines.next() {
            let (trimmed, mut blocks) = (line.trim(), self.blocks.iter());
            if let Some(block) = blocks.clone().find(|block| block.opening_marker == trimmed) {
                let index = lines
                    .clone()
                    .position(|line| line.trim() == block.closing_marker);
                expects_separator = index.is_none();
                parts.push(index.map_or(Part::Marker, |index| {
                    Part::Block(
                        block,
                        [line]
                            .into_iter()
                            .chain(lines.by_ref().take(index + 1))
                            .collect(),
                    )
                }));
            } else if blocks.any(|block| block.closing_marker == trimmed) {
                let mut earlier_lines =
                    (parts.iter_mut().rev()).take_while(|part| matches!(part, Part::Line(_)));
                if let Some(part) = earlier_lines
                    .find(|part| matches!(part, Part::Line(line) if line.trim() == self.separator))
                {
                    *part = Part::Marker;
                }
                parts.push(Part::Marker);
            } else if trimmed == self.separator && std::mem::take(&mut expects_separator) {
                parts.push(Part::Marker);
            } else {
                // A separator alone is ordinary text, such as the underline of a heading.
                parts.push(Part::Line(line));
            }
        }
        parts
    }

    /// Returns whether `edited`, a later state of the text, still has an opening or closing marker.
    pub fn has_markers(&self, edited: &str) -> bool {
        (self.split_parts(edited).iter()).any(|part| !matches!(part, Part::Line(_)))
    }

    /// Returns whether someone has changed a block of `edited` that still has a marker.
    /// [`Self::remove_markers`] omits that work.
    pub fn has_edited_blocks(&self, edited: &str) -> bool {
        let originals = self.split_parts(&self.text);
        self.split_parts(edited).iter().any(|part| match part {
            Part::Line(_) => false,
            Part::Marker => true,
            // Git may have converted the line endings.
            Part::Block(_, lines) => !originals.iter().any(|original| {
                matches!(original, Part::Block(_, original) if original.concat().lines().eq(lines.concat().lines()))
            }),
        })
    }

    /// Returns the text to record for `edited`, a later state of the text. A block that still has
    /// its opening and closing markers counts as unchanged.
    pub fn remove_markers(&self, edited: &str) -> String {
        let parts = self.split_parts(edited).into_iter();
        parts
            .map(|part| match part {
                Part::Line(line) => line,
                Part::Block(block, _) => &block.merged,
                Part::Marker => "",
            })
            .collect()
    }
}

impl<S: Source> Document<S> {
    /// Returns the text file at `path` with its overlaps as conflict markers. As in git, the side
    /// of the branch that was merged into comes first.
    pub fn format_conflict_markers(
        &mut self,
        version: &[cdg_graph::DeltaId],
        path: &str,
    ) -> Result<MarkedText> {
        let merged_text = self.read_file(version, path)?;
        let lines = Lines::new(&merged_text);
        let line_break = if merged_text.contains("\r\n") {
            "\r\n"
        } else {
            "\n"
        };
        let mut separator = "=".repeat(MIN_MARKER_LENGTH);
        while merged_text.lines().any(|line| line.trim_end() == separator) {
            separator.push('=');
        }
        let (mut text, mut blocks, mut end) = (String::new(), Vec::new(), 0);
        let conflicts = self.list_conflicts(version, Some(path), None, Unit::Scalar)?;
        let details = self.build_conflict_details(version, &conflicts, Unit::Scalar, true)?;
        let latest_delta = version
            .iter()
            .max_by_key(|&&id| self.index.get_order_key(id));
        let latest_run = latest_delta.map(|&id| self.get_run_structure(id));
        let own_branch = latest_run.transpose()?.map(|header| header.branch);
        for (conflict, mut detail) in conflicts.iter().zip(details) {
            detail
                .sides
                .sort_by_key(|side| Some(&side.branch) != own_branch.as_ref());
            let Some((offset, length)) = conflict.offset.zip(conflict.length) else {
                continue;
            };
            let format_marker = |symbol: &str, side: &ConflictSide| {
                let (branch, author) = (side.branch.escape_debug(), side.author.escape_debug());
                format!(
                    "{} {branch} ({author}, conflict {})",
                    symbol.repeat(separator.len()),
                    blocks.len() + 1
                )
            };
            let block = MarkedBlock {
                opening_marker: format_marker("<", &detail.sides[0]),
                closing_marker: format_marker(">", &detail.sides[detail.sides.len() - 1]),
                merged: detail.merged.unwrap_or_default(),
            };
            text.push_str(lines.get_text(end..offset as u32));
            for (index, side) in detail.sides.iter().enumerate() {
                let marker = if index == 0 {
                    &block.opening_marker
                } else {
                    &separator
                };
                text.extend([marker, line_break, side.text.as_deref().unwrap_or_default()]);
                if !text.ends_with('\n') {
                    text.push_str(line_break);
                }
            }
            text.extend([&block.closing_marker, line_break]);
            blocks.push(block);
            end = (offset + length) as u32;
        }
        text.push_str(&merged_text[lines.get_byte_offset(end)..]);
        Ok(MarkedText {
            text,
            separator,
            blocks,
        })
    }
}
