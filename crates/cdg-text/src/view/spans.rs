//! A decoded view: spans of the weave's own content, with the deltas that inserted them.

use std::ops::Range;

use cdg_delta::EditKind;
use cdg_graph::ActorId;
use rustc_hash::FxHashMap;

use crate::queue::{QueuedRun, RunQueue};

/// Adjacent characters of the content that one delta has inserted, or consecutive keystrokes.
#[derive(Clone, Copy, Default)]
pub(super) struct Insertion {
    pub content_start: u32,
    pub length: u32,
    pub sequence: u32,
    /// Twice the index of the actor in [`Actors`], plus 1 for keystrokes.
    pub source: u32,
}

impl Insertion {
    #[inline]
    pub fn get_actor_index(self) -> usize {
        (self.source / 2) as usize
    }

    #[inline]
    pub fn slice(self, Range { start, end }: Range<u32>) -> Self {
        Self {
            content_start: self.content_start + start,
            length: end - start,
            sequence: self.sequence + start * (self.source & 1),
            source: self.source,
        }
    }
}

/// Numbers the inserting actors. Index 0 is the base text.
pub(super) struct Actors {
    pub actors: Vec<ActorId>,
    pub indexes: FxHashMap<ActorId, u32>,
}

impl Actors {
    pub fn intern_actor(&mut self, actor: ActorId) -> u32 {
        if self.actors[1..].last() == Some(&actor) {
            return self.actors.len() as u32 - 1;
        }
        *self.indexes.entry(actor).or_insert_with(|| {
            self.actors.push(actor);
            self.actors.len() as u32 - 1
        })
    }

    /// Visits the offset, the delete count and the insertion, which may be empty, of each edit of `run`.
    #[inline]
    pub fn visit_edits(
        &mut self,
        queue: &RunQueue,
        run: &QueuedRun,
        mut visit: impl FnMut(u32, u32, Insertion),
    ) {
        let source = 2 * self.intern_actor(run.actor);
        let (mut sequence, mut content_start) = (run.sequences.start, run.content.start);
        for edit in queue.list_edits(run) {
            let length = edit.insert_count.min(run.content.end - content_start);
            let insertion = Insertion {
                content_start,
                length,
                sequence,
                source: source + u32::from(edit.kind == EditKind::Type),
            };
            visit(edit.offset, edit.delete_count, insertion);
            sequence = sequence.wrapping_add(edit.get_delta_count());
            content_start += length;
        }
    }
}

/// The visible characters of a view's version.
pub(super) struct Spans {
    pub actors: Actors,
    /// In text order. None is longer than a piece.
    pub insertions: Vec<Insertion>,
    /// The text offset after each of `insertions`.
    pub end_offsets: Vec<u32>,
}

impl Spans {
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.insertions[..]) + size_of_val(&self.end_offsets[..])
    }

    pub fn get_length(&self) -> u32 {
        self.end_offsets.last().copied().unwrap_or(0)
    }

    pub fn list_content_ranges(&self) -> impl Iterator<Item = Range<u32>> {
        (self.insertions.iter()).map(|span| span.content_start..span.content_start + span.length)
    }
}
