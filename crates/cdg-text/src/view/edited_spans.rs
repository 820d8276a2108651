//! Applies the splices that follow a view's version. Without concurrency, they need no merge.

use std::ops::Range;

use super::spans::{Insertion, Spans};
use crate::queue::RunQueue;

#[derive(Clone)]
pub(super) enum Part {
    /// Text offsets of the view's version.
    Unchanged(Range<u32>),
    Inserted(Insertion),
}

impl Part {
    pub fn get_length(&self) -> u32 {
        match self {
            Self::Unchanged(range) => range.end - range.start,
            Self::Inserted(insertion) => insertion.length,
        }
    }

    pub fn slice(&self, part: Range<u32>) -> Self {
        match self {
            Self::Unchanged(range) => {
                Self::Unchanged(range.start + part.start..range.start + part.end)
            }
            Self::Inserted(insertion) => Self::Inserted(insertion.slice(part)),
        }
    }
}

/// The text of a descendant of a view's version.
pub(super) struct EditedSpans {
    pub parts: Vec<Part>,
    pub length: u32,
}

impl EditedSpans {
    /// Applies the runs of `queue` at `run_indexes`. Returns `None` if a splice is out of range.
    pub fn new(spans: &mut Spans, queue: &RunQueue, run_indexes: &[u32]) -> Option<Self> {
        let length = spans.get_length();
        let mut edited = Some(Self {
            parts: vec![Part::Unchanged(0..length)],
            length,
        });
        for &index in run_indexes {
            let run = &queue.list_runs()[index as usize];
            (spans.actors).visit_edits(queue, run, |offset, delete_count, insertion| {
                edited = (edited.take())
                    .and_then(|text| text.apply_edit(offset, delete_count, insertion));
            });
        }
        edited
    }

    fn apply_edit(mut self, offset: u32, delete_count: u32, insertion: Insertion) -> Option<Self> {
        let end = (offset.checked_add(delete_count)).filter(|&end| end <= self.length)?;
        let indexes = self.split_part(offset)..self.split_part(end);
        let inserted = (insertion.length > 0).then_some(Part::Inserted(insertion));
        self.parts.splice(indexes, inserted);
        self.length = self.length - delete_count + insertion.length;
        Some(self)
    }

    /// Makes a part start at `offset`, and returns its index.
    fn split_part(&mut self, mut offset: u32) -> usize {
        let mut index = 0;
        while offset > 0 {
            let length = self.parts[index].get_length();
            if offset < length {
                let part = &self.parts[index];
                let halves = [part.slice(0..offset), part.slice(offset..length)];
                self.parts.splice(index..=index, halves);
            }
            (offset, index) = (offset.saturating_sub(length), index + 1);
        }
        index
    }
}
