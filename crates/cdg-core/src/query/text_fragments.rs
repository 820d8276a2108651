//! The text of a file with its tombstones.

use cdg_graph::DeltaId;
use cdg_text::Deleter;

use super::text_conflicts::list_revivals;
use crate::{Document, Result, Source};

/// Adjacent characters of one splice, or of consecutive keystrokes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TextFragment {
    pub text: String,
    /// Whether a selected delta inserted or revived the characters. An import inserts the base text.
    pub has_selected_insertion: bool,
    /// `None` for visible characters, and otherwise whether a selected delta deleted them.
    pub has_selected_deletion: Option<bool>,
}

impl<S: Source> Document<S> {
    /// Lists all characters of a file in order, deleted ones included.
    pub fn list_text_fragments(
        &mut self,
        version: &[DeltaId],
        path: &str,
        is_selected: impl Fn(DeltaId) -> bool,
    ) -> Result<Vec<TextFragment>> {
        let (clock, state) = self.open_text_file(version, path)?;
        self.map_weave(&state, &[clock], |index, weave, _| {
            let mut parts = Vec::new();
            weave.visit_fragments(&index.graph, clock, |fragment| {
                let span = fragment.span;
                let classify_character = |offset: u32| {
                    let distance = if span.is_typed { offset } else { 0 };
                    let insertion = span.origin.map(|origin| origin.advance_by(distance));
                    let is_deleter_selected = |&Deleter { id, step }: &Deleter| {
                        let sequence = id.sequence.wrapping_add_signed(step * offset as i32);
                        is_selected(DeltaId { sequence, ..id })
                    };
                    (
                        insertion.or(state.import).is_some_and(&is_selected)
                            || list_revivals(&fragment).any(&is_selected),
                        (!fragment.deleters.is_empty())
                            .then(|| fragment.deleters.iter().any(is_deleter_selected)),
                    )
                };
                let has_many_deltas =
                    span.is_typed || fragment.deleters.iter().any(|deleter| deleter.step != 0);
                let (mut start, mut class) = (0, classify_character(0));
                for offset in (1..span.length).take_while(|_| has_many_deltas) {
                    let next_class = classify_character(offset);
                    if next_class != class {
                        parts.push((fragment.content_start + start, offset - start, class));
                        (start, class) = (offset, next_class);
                    }
                }
                parts.push((fragment.content_start + start, span.length - start, class));
            })?;
            let ranges = parts
                .iter()
                .map(|&(start, length, _)| start..start + length);
            let content = weave.read_content(ranges)?;
            let mut characters = content.chars();
            let create_fragment = |&(_, length, (insertion, deletion))| TextFragment {
                text: characters.by_ref().take(length as usize).collect(),
                has_selected_insertion: insertion,
                has_selected_deletion: deletion,
            };
            Ok(parts.iter().map(create_fragment).collect())
        })
    }
}
