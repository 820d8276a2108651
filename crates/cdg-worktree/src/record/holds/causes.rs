//! Keeps the causes of a save when the gate splits it, or compares it with the base again.

use std::ops::Range;

use cdg_client::Document;
use cdg_graph::DeltaId;

use crate::diff::{Replacement, diff_text};
use crate::error::Result;
use crate::file_update::Hunk;
use crate::record::Cause;

/// The causes of the changes in a saved text.
#[derive(Default)]
pub struct SavedCauses {
    /// The hunks of this save, and then those of the earlier hold. Each list is in ascending order,
    /// and only the ranges in the saved text are valid.
    layers: [Vec<Hunk>; 2],
}

/// Returns the offset in the new text of `hunks` that corresponds to `offset` in their old text.
fn map_offset(hunks: &[Hunk], offset: usize) -> usize {
    let count = hunks.partition_point(|hunk| hunk.change.old.start < offset);
    hunks[..count].last().map_or(offset, |Hunk { change, .. }| {
        change.new.end + offset.saturating_sub(change.old.end)
    })
}

/// Returns the cause of the stored `delta`.
pub fn read_cause(document: &mut Document, delta: DeltaId) -> Result<Cause> {
    let author = document.get_run_structure(delta)?.author;
    let (message, certainty, attribution) = document.get_cause(delta)?;
    let candidates = attribution.iter().flat_map(|found| &found.candidates);
    Ok(Cause::new(message, certainty, &author).with_candidates(candidates.copied()))
}

impl SavedCauses {
    /// `hunks` lead from the previous text on disk to the saved text.
    pub fn new(hunks: Vec<Hunk>) -> Self {
        Self {
            layers: [hunks, Vec::new()],
        }
    }

    /// Adds the held changes of the file that was on disk: `text`, at `path` in the version `shown`.
    pub fn add_held_changes(
        &mut self,
        document: &mut Document,
        [base, shown]: [&[DeltaId]; 2],
        path: &str,
        text: &str,
    ) -> Result<()> {
        let (mut characters, mut start) = (text.chars(), 0);
        for (span, deleters) in document.list_fragments(shown, path)? {
            let visible_count = span.length as usize * usize::from(deleters.is_empty());
            let visible = characters.by_ref().take(visible_count);
            let end = start + visible.map(char::len_utf8).sum::<usize>();
            let delta = deleters.first().copied().unwrap_or(span.character.delta);
            if !document.contains_version(base, &[delta])? {
                let new = map_offset(&self.layers[0], start)..map_offset(&self.layers[0], end);
                self.layers[1].push(Hunk {
                    cause: Some(read_cause(document, delta)?),
                    ..Hunk::from(Replacement { old: 0..0, new })
                });
            }
            start = end;
        }
        Ok(())
    }

    /// Returns the hunk that inserted the start of `range`, or else the closest one.
    fn find_source(&self, range: &Range<usize>) -> Option<&Hunk> {
        let neighbors = self.layers.iter().flat_map(|hunks| {
            let index = hunks.partition_point(|hunk| hunk.change.new.end <= range.start);
            &hunks[index.saturating_sub(1)..hunks.len().min(index + 1)]
        });
        neighbors.min_by_key(|hunk| {
            let new = &hunk.change.new;
            let distance =
                new.start.saturating_sub(range.start) + range.start.saturating_sub(new.end);
            (distance, !range.is_empty() && !new.contains(&range.start))
        })
    }

    /// Lists the offsets inside `range` at which a hunk starts or ends, and then its end.
    fn list_boundaries(&self, range: &Range<usize>) -> Vec<usize> {
        let mut offsets = Vec::from_iter(self.layers.iter().flat_map(|hunks| {
            let index = hunks.partition_point(|hunk| hunk.change.new.end <= range.start);
            (hunks[index..].iter().map(|hunk| &hunk.change.new))
                .take_while(|new| new.start < range.end)
                .flat_map(|new| [new.start, new.end])
        }));
        offsets.retain(|offset| range.start < *offset && *offset < range.end);
        offsets.push(range.end);
        offsets.sort_unstable();
        offsets.dedup();
        offsets
    }

    /// Returns the hunks that turn `base[block.old]` into `saved[block.new]`. In the texts that they
    /// are for, those blocks start at `offsets`.
    pub fn list_hunks(
        &self,
        [base, saved]: [&str; 2],
        block: &Replacement,
        offsets: [usize; 2],
    ) -> Vec<Hunk> {
        let mut hunks = Vec::<Hunk>::new();
        for change in diff_text(&base[block.old.clone()], &saved[block.new.clone()]) {
            let mut old = offsets[0] + change.old.start..offsets[0] + change.old.end;
            let inserted = block.new.start + change.new.start..block.new.start + change.new.end;
            let (mut start, first_index) = (inserted.start, hunks.len());
            for end in self.list_boundaries(&inserted) {
                let source = self.find_source(&(start..end));
                let cause = source.and_then(|hunk| hunk.cause.clone());
                let new = offsets[1] + start - block.new.start..offsets[1] + end - block.new.start;
                match hunks[first_index..].last_mut() {
                    Some(last) if last.cause == cause => last.change.new.end = new.end,
                    _ => hunks.push(Hunk {
                        cause,
                        is_stated: source.is_some_and(|hunk| hunk.is_stated),
                        ..Hunk::from(Replacement {
                            old: old.clone(),
                            new,
                        })
                    }),
                }
                (old.start, start) = (old.end, end);
            }
        }
        hunks
    }
}
