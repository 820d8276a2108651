//! Merges the runs of two live writers without selecting their versions.
//!
//! Each such run misses only the last few edits of the other writer, and those are nearly always
//! somewhere else in the file. The tree then stays at the union of both writers' versions, and the
//! run's offsets are shifted past the missed edits, as in two-party operational transformation.
//!
//! The result is that of the exact merge if a character that neither edit deletes lies between the
//! two: the edit then has the same left neighbor and deleted characters in both versions, and no
//! concurrent insertion is next to it. For every other run, the caller selects the run's parents.

use cdg_delta::Edit;
use cdg_graph::{Clock, Graph};

use crate::SpliceRun;
use crate::tree::PieceTree;

/// Bounds the time for one edit. Writers that are further apart each have a selected version.
const MAX_RECENT_EDIT_COUNT: usize = if cfg!(test) { 24 } else { 256 };
/// For a longer run, selecting its version costs less than decoding it in advance.
const MAX_RUN_EDIT_COUNT: usize = MAX_RECENT_EDIT_COUNT / 2;

#[derive(Clone, Copy)]
struct RecentEdit {
    start_sequence: u32,
    end_sequence: u32,
    /// In the text with all merged edits of the other writer, and the earlier ones of this writer.
    offset: u32,
    delete_count: u32,
    insert_count: u32,
}

#[derive(Default)]
struct Writer {
    /// A version with this many of the writer's deltas lacks no edit outside `recent_edits`.
    min_count: u32,
    recent_edits: Vec<RecentEdit>,
    /// The number of `recent_edits` that the other writer has seen.
    seen_count: usize,
}

#[derive(Default)]
pub struct Transformer {
    /// The selected version of the tree. It is `None` unless the last merged run was transformed.
    union: Option<Clock>,
    /// In the order of `union`'s pair of actors.
    writers: [Writer; 2],
    text_length: u32,
    edits: Vec<Edit>,
}

impl Transformer {
    /// Reports that the tree is changed or selected by other means.
    pub fn reset(&mut self) {
        self.union = None;
    }

    /// Returns whether `parent_clock` differs from the tree's version only in the two writers.
    #[inline]
    pub fn is_tracking(&self, parent_clock: Clock) -> bool {
        self.union
            .is_some_and(|union| union.match_pair(parent_clock).is_some())
    }

    /// Starts at the selected version of `tree`, if that has all merged runs of its two actors.
    pub fn restart(&mut self, graph: &Graph, tree: &PieceTree) {
        let (stretches, clock) = (&tree.stretches, tree.stretches.get_clock());
        (self.union, self.text_length) = (Some(clock), tree.get_text_length());
        for (writer, end) in self.writers.iter_mut().zip(graph.get_pair_ends(clock)) {
            (writer.min_count, writer.seen_count) = (stretches.get_end_sequence(end.actor), 0);
            writer.recent_edits.clear();
            if end.sequence < writer.min_count {
                self.union = None;
            }
        }
    }

    /// Returns the edits of `run` for the tree's text, and the version after them.
    /// `scalar_count` is the length of the run's text. `None` also resets the state.
    #[inline]
    pub fn transform_run(
        &mut self,
        run: &SpliceRun,
        parent_clock: Clock,
        mut scalar_count: u32,
    ) -> Option<(&[Edit], Clock)> {
        let union = self.union.take()?;
        let (is_second, other_count) = union.match_pair(parent_clock)?;
        let [first, second] = &mut self.writers;
        let (own, other) = if is_second {
            (second, first)
        } else {
            (first, second)
        };
        if run.body.get_edit_count() > MAX_RUN_EDIT_COUNT {
            return None;
        }
        let missed_edits = other.list_missed_edits(other_count)?;
        own.discard_old_edits();
        self.edits.clear();
        let (mut sequence, end_sequence) = (run.id.sequence, run.id.sequence + run.count);
        for mut edit in run.body.list_edits() {
            scalar_count = scalar_count.checked_sub(edit.insert_count)?;
            // Offsets that are out of range stay so when they are shifted, unless they overflow.
            let mut end = edit.offset.checked_add(edit.delete_count)?;
            for missed in &mut *missed_edits {
                if end < missed.offset {
                    missed.offset = missed.offset - edit.delete_count + edit.insert_count;
                } else if missed.offset + missed.delete_count < end - edit.delete_count {
                    end = (end - missed.delete_count).checked_add(missed.insert_count)?;
                } else {
                    return None;
                }
            }

            if end > self.text_length || edit.get_delta_count() > end_sequence - sequence {
                return None;
            }
            edit.offset = end - edit.delete_count;
            self.text_length = self.text_length - edit.delete_count + edit.insert_count;
            own.recent_edits.push(RecentEdit {
                start_sequence: sequence,
                end_sequence: sequence + edit.get_delta_count(),
                offset: edit.offset,
                delete_count: edit.delete_count,
                insert_count: edit.insert_count,
            });
            sequence += edit.get_delta_count();
            self.edits.push(edit);
        }
        let union = union.join_matching_pair(parent_clock.advance_by(run.count));
        self.union = Some(union);
        Some((&self.edits, union))
    }
}

impl Writer {
    /// Lists the edits after the first `count` deltas, unless they are discarded or one is cut.
    #[inline]
    fn list_missed_edits(&mut self, count: u32) -> Option<&mut [RecentEdit]> {
        while let Some(edit) = self.recent_edits.get(self.seen_count)
            && edit.start_sequence < count
        {
            self.min_count = edit.end_sequence;
            self.seen_count += 1;
        }
        (self.min_count <= count).then(|| &mut self.recent_edits[self.seen_count..])
    }

    #[inline]
    fn discard_old_edits(&mut self) {
        if self.recent_edits.len() > MAX_RECENT_EDIT_COUNT {
            let count = self.seen_count.max(self.recent_edits.len() / 2);
            (self.min_count, self.seen_count) = (self.recent_edits[count - 1].end_sequence, 0);
            self.recent_edits.drain(..count);
        }
    }
}
