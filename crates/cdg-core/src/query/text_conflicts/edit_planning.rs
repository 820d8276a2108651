//! Turns the repairs of a checked file into deletions, revivals and copies.

use std::ops::Range;

use cdg_delta::{CharacterId, FileId, Origin};
use cdg_graph::Clock;

use super::character_map::CharacterMap;
use super::merge_check::FileCheck;
use super::merge_edits::{MergeEdit, RepairedFile};
use crate::query::characters::collect_character_spans;
use crate::query::lines::Lines;
use crate::query::merge_sides::MergeSides;
use crate::tree::FileState;
use crate::{CharacterSpan, Document, Result, Source};

impl<S: Source> Document<S> {
    /// Sets the edits of `check`. `side_states` are the files of the sides, where they show others. `clock` is the union of `sides`.
    pub(in crate::query) fn plan_text_edits(
        &mut self,
        side_states: [Option<&FileState>; 2],
        check: &mut FileCheck,
        sides: MergeSides,
        clock: Clock,
    ) -> Result<()> {
        if check.repairs.is_empty() {
            return Ok(());
        }
        let (file, clocks) = (check.state.entry.file, [sides.target, sides.source]);
        // A side that has removed the file still has its text.
        let states = side_states.map(|state| state.unwrap_or(&check.state));
        let (text, characters) = self.map_weave(&check.state, &[clock], |index, weave, _| {
            let text = weave.read_text(&index.graph, clock)?;
            Ok((
                text,
                CharacterMap::read(index, (file, weave), sides, clock)?,
            ))
        })?;
        let [target, source] = [0, 1].map(|side| {
            self.map_weave(states[side], &[clocks[side]], |index, weave, _| {
                Ok(weave.read_text(&index.graph, clocks[side])?)
            })
        });
        let side_texts = [target?, source?];
        let repaired_file = RepairedFile {
            characters: &characters,
            union: Lines::new(&text),
            sides: side_texts.each_ref().map(|text| Lines::new(text)),
            has_side: states.map(|state| state.entry.file == file),
        };
        let mut edits = repaired_file.list_edits(&check.duplicates, &check.repairs, &check.regions);
        for (side, state) in states.into_iter().enumerate() {
            let copies = Vec::from_iter(edits.iter_mut().filter_map(|edit| match edit {
                MergeEdit::Copy { source, parts, .. } if source.side == side => {
                    Some((source.range.clone(), parts))
                }
                _ => None,
            }));
            if copies.is_empty() {
                continue;
            }
            let spans = self.map_weave(state, &[clocks[side]], |index, weave, _| {
                let graph = &index.graph;
                collect_character_spans(weave, graph, clocks[side], state.import, 0, 0..u32::MAX)
            })?;
            for (range, parts) in copies {
                for (part, character) in clip_spans(&spans, range) {
                    let text = repaired_file.sides[side].get_text(part).to_owned();
                    parts.push((text, self.trace_origin(state.entry.file, character)?));
                }
            }
        }
        check.edits = edits;
        Ok(())
    }

    /// Returns the origin of a copy of `character` of `file`.
    fn trace_origin(&mut self, file: FileId, character: CharacterId) -> Result<Origin> {
        let (message, _, attribution) = self.get_cause(character.delta)?;
        if let Some(mut origin) = attribution.and_then(|attribution| attribution.origin.clone()) {
            origin.character.offset = origin.character.offset.saturating_add(character.offset);
            return Ok(origin);
        }
        Ok(Origin {
            thread: None,
            file,
            character,
            message,
            author: self.get_run_structure(character.delta)?.author,
            certainty: self.index.get_certainty(character.delta),
        })
    }
}

/// Lists the parts of `spans` that are in `range`, each with its first character.
fn clip_spans(
    spans: &[CharacterSpan],
    range: Range<u32>,
) -> impl Iterator<Item = (Range<u32>, CharacterId)> {
    let first = spans.partition_point(|span| span.offset + span.length <= range.start.into());
    let spans = (spans[first..].iter()).take_while(move |span| span.offset < range.end.into());
    spans.map(move |span| {
        let (start, mut character) = (range.start.max(span.offset as u32), span.character);
        character.offset += start - span.offset as u32;
        let end = range.end.min((span.offset + span.length) as u32);
        (start..end, character)
    })
}
