//! Finds every edit that deleted a part of a visible line, whatever changed that line afterwards.
//!
//! Invariant: a deletion belongs to the line that has the nearest character which it left in its own
//! line. Characters are identified by their origins, so later edits, moves and copies do not matter.

use std::collections::BTreeSet;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use rustc_hash::FxHashMap;

use super::rewritten::{Character, MAX_LINE_PIECE_COUNT, get_origin, visit_characters};
use super::visible::{LineDeletion, get_first_writer, is_repeated_edit};
use crate::index::Index;
use crate::{Document, Result, Source};

/// The offsets of a file's visible characters, by the hash of their origin.
type VisibleOffsets = FxHashMap<u64, Vec<u32>>;

impl<S: Source> Document<S> {
    /// Lists all deletions from the lines of `path`, in ascending order. Each has the offset of a
    /// character that it left. A message's deletion of its own text is omitted.
    pub fn list_line_shortenings(
        &mut self,
        version: &[DeltaId],
        path: &str,
    ) -> Result<Vec<LineDeletion>> {
        let (clock, state) = self.open_text_file(version, path)?;
        let (mut deletions, offsets, files) =
            self.map_weave(&state, &[clock], |index, weave, _| {
                let (mut offsets, mut files) = (VisibleOffsets::default(), BTreeSet::new());
                let (file, mut characters) = (state.entry.file, Vec::new());
                visit_characters(index, weave, clock, file, |found| characters.push(found))?;
                for character in characters.iter().filter(|found| found.deletion.is_none()) {
                    if let Some(hash) = character.origin_hash {
                        offsets.entry(hash).or_default().push(character.offset);
                        let origin = character.insertion.and_then(|id| get_origin(index, id));
                        files.extend(origin.map(|origin| origin.0).filter(|other| *other != file));
                    }
                }
                let deletions = anchor_deletions(index, clock, file, &characters, &offsets);
                Ok((deletions, offsets, files))
            })?;
        for file in files {
            let state = self.tree.find_last_state(file, &self.index);
            let Some(state) = state.filter(|state| state.entry.blob.is_none()) else {
                continue;
            };
            deletions.extend(self.map_weave(&state, &[clock], |index, weave, _| {
                let mut characters = Vec::new();
                visit_characters(index, weave, clock, file, |found| characters.push(found))?;
                Ok(anchor_deletions(index, clock, file, &characters, &offsets))
            })?);
        }
        deletions.sort_by_key(|deletion| (deletion.offset, deletion.delta));
        deletions.dedup();
        Ok(deletions)
    }
}

fn anchor_deletions(
    index: &Index,
    clock: Clock,
    file: FileId,
    characters: &[Character],
    offsets: &VisibleOffsets,
) -> Vec<LineDeletion> {
    let (mut deletions, mut end) = (Vec::new(), 0);
    let get_key = |character: &Character| {
        let is_line_break = character.origin_hash.is_none();
        (character.insertion, character.deletion, is_line_break)
    };
    for run in characters.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let start = end;
        end += run.len();
        let (insertion, Some(delta), false) = get_key(&run[0]) else {
            continue;
        };
        if insertion.is_some_and(|id| get_first_writer(index, id) == index.get_cause(delta))
            || is_repeated_edit(index, clock, file, delta)
        {
            continue;
        }
        let is_before = |id| id == delta || index.graph.is_ancestor(id, delta);
        let find_anchor = |neighbors: &mut dyn Iterator<Item = &Character>| {
            (neighbors.take(MAX_LINE_PIECE_COUNT))
                .filter(|neighbor| neighbor.insertion.is_none_or(is_before))
                .map_while(|neighbor| Some((neighbor.origin_hash?, neighbor.deletion)))
                .filter(|(_, deletion)| !deletion.is_some_and(is_before))
                .find_map(|(hash, _)| offsets.get(&hash))
        };
        let anchors = find_anchor(&mut characters[end..].iter())
            .or_else(|| find_anchor(&mut characters[..start].iter().rev()));
        deletions.extend(anchors.into_iter().flatten().map(|&offset| LineDeletion {
            file,
            offset: offset.into(),
            delta,
            is_inferred: false,
        }));
    }
    deletions
}
