//! Finds every edit that deleted a part of a visible line, whatever changed that line afterwards.
//!
//! Invariant: a deletion belongs to the line that has the nearest character which it left in its own
//! line. Characters are identified by their origins, so later edits, moves and copies do not matter.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use cdg_text::Weave;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::rewritten::{Character, MAX_LINE_PIECE_COUNT, get_origin, visit_characters};
use super::visible::{LineDeletion, get_first_writer, is_repeated_edit};
use crate::index::Index;
use crate::{Document, Result, Source};

/// The offsets of a file's visible characters, by the hash of their origin.
type VisibleOffsets = FxHashMap<u64, SmallVec<[u32; 2]>>;

/// The number of characters that are collected before their deletions are anchored.
const BATCH_CHARACTER_COUNT: usize = 16 * MAX_LINE_PIECE_COUNT;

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
                let (file, mut last_insertion) = (state.entry.file, None);
                visit_characters(index, weave, clock, file, |character| {
                    if let (Some(hash), None) = (character.origin_hash, character.deletion) {
                        offsets.entry(hash).or_default().push(character.offset);
                        if let Some(id) = character.insertion
                            && last_insertion.replace(id) != Some(id)
                        {
                            let origin = get_origin(index, id).map(|origin| origin.0);
                            files.extend(origin.filter(|other| *other != file));
                        }
                    }
                })?;
                let deletions = anchor_deletions(index, weave, clock, file, &offsets)?;
                Ok((deletions, offsets, files))
            })?;
        for file in files {
            let state = self.tree.find_last_state(file, &self.index);
            let Some(state) = state.filter(|state| state.entry.blob.is_none()) else {
                continue;
            };
            deletions.extend(self.map_weave(&state, &[clock], |index, weave, _| {
                anchor_deletions(index, weave, clock, file, &offsets)
            })?);
        }
        deletions.sort_by_key(|deletion| (deletion.offset, deletion.delta));
        deletions.dedup();
        Ok(deletions)
    }
}

/// Holds only a window of the characters, because a file can have far more deleted than visible ones.
fn anchor_deletions(
    index: &Index,
    weave: &mut Weave,
    clock: Clock,
    file: FileId,
    offsets: &VisibleOffsets,
) -> Result<Vec<LineDeletion>> {
    let (mut window, mut deletions) = (Vec::new(), Vec::new());
    let (mut start, mut batch_end) = (0, BATCH_CHARACTER_COUNT);
    let mut anchor_batch = |window: &[Character], range| {
        anchor_runs(index, clock, file, (window, range), offsets, &mut deletions)
    };
    visit_characters(index, weave, clock, file, |character| {
        window.push(character);
        if window.len() == batch_end {
            let end = anchor_batch(&window, start..batch_end - MAX_LINE_PIECE_COUNT);
            start = end.min(MAX_LINE_PIECE_COUNT);
            window.drain(..end - start);
            batch_end = BATCH_CHARACTER_COUNT.max(2 * window.len());
        }
    })?;
    anchor_batch(&window, start..window.len());
    Ok(deletions)
}

/// Adds to `deletions` those of the runs of `characters` that lie wholly in `range`, and returns their end.
fn anchor_runs(
    index: &Index,
    clock: Clock,
    file: FileId,
    (characters, range): (&[Character], Range<usize>),
    offsets: &VisibleOffsets,
    deletions: &mut Vec<LineDeletion>,
) -> usize {
    let mut end = range.start;
    let get_key = |character: &Character| {
        let is_line_break = character.origin_hash.is_none();
        (character.insertion, character.deletion, is_line_break)
    };
    for run in characters[range.start..].chunk_by(|left, right| get_key(left) == get_key(right)) {
        let start = end;
        if start + run.len() > range.end {
            break;
        }
        end += run.len();
        let (insertion, Some(delta), false) = get_key(&run[0]) else {
            continue;
        };
        if insertion.is_some_and(|id| get_first_writer(index, id) == index.get_cause(delta))
            || is_repeated_edit(index, clock, file, delta)
        {
            continue;
        }
        // Neighbors mostly share their insertion and their deletion.
        let [last_insertion, last_deletion] = [(); 2].map(|()| Cell::new((delta, true)));
        let is_before = |id, last: &Cell<(DeltaId, bool)>| {
            if last.get().0 != id {
                last.set((id, id == delta || index.graph.is_ancestor(id, delta)));
            }
            last.get().1
        };
        let find_anchor = |neighbors: &mut dyn Iterator<Item = &Character>| {
            (neighbors.take(MAX_LINE_PIECE_COUNT))
                .filter(|neighbor| {
                    neighbor
                        .insertion
                        .is_none_or(|id| is_before(id, &last_insertion))
                })
                .map_while(|neighbor| Some((neighbor.origin_hash?, neighbor.deletion)))
                .filter(|(_, deletion)| !deletion.is_some_and(|id| is_before(id, &last_deletion)))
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
    end
}
