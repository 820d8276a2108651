//! The reads that may use a weave's view.

use std::ops::Range;

use cdg_delta::EditKind;
use cdg_graph::{Clock, DeltaId, Graph};

use super::edited_spans::{EditedSpans, Part};
use super::spans::{Actors, Insertion, Spans};
use crate::piece::{MAX_PIECE_LENGTH, Slice, Stamp};
use crate::{Result, Span, Weave};

/// The content of this many spans is copied together, which lets it be prefetched.
const BATCH_SPAN_COUNT: usize = 512;

/// One version of a weave. Its methods equal those of [`Weave`], but use the attached view if that
/// avoids a merge.
pub struct ViewReader<'a> {
    weave: &'a mut Weave,
    graph: &'a Graph,
    clock: Clock,
    has_view: bool,
    /// The whole text, if the version has the weave's only edit.
    single_span: Option<Span>,
}

impl Actors {
    #[inline]
    fn get_span(&self, insertion: Insertion) -> Span {
        let index = insertion.get_actor_index();
        Span {
            length: insertion.length,
            origin: (index > 0).then_some(DeltaId::new(self.actors[index], insertion.sequence)),
            is_typed: insertion.source & 1 != 0,
        }
    }
}

impl Weave {
    /// Returns the span of the whole text, if the weave's only splice is queued and inserts that text.
    /// Most files are written once, and reading one then needs no tree.
    #[inline]
    pub fn find_single_insertion(&self) -> Option<Span> {
        let ([run], 1) = (self.queue.list_runs(), self.delta_count) else {
            return None;
        };
        let edit = self.queue.list_edits(run).next()?;
        let is_whole_text = self.has_unmerged_runs()
            && (edit.kind, edit.offset) == (EditKind::Insert, 0)
            && run.content == (0..edit.insert_count);
        is_whole_text.then_some(Span {
            length: edit.insert_count,
            origin: Some(DeltaId::new(run.actor, run.sequences.start)),
            is_typed: false,
        })
    }

    #[inline]
    pub fn create_view_reader<'a>(
        &'a mut self,
        graph: &'a Graph,
        clock: Clock,
    ) -> Result<ViewReader<'a>> {
        let is_included = |span: &Span| span.origin.is_some_and(|id| graph.includes(clock, id));
        Ok(ViewReader {
            single_span: (self.find_single_insertion())
                .filter(|span| self.view.is_none() && is_included(span)),
            has_view: self.select_view(graph, clock)?,
            weave: self,
            graph,
            clock,
        })
    }
}

impl ViewReader<'_> {
    pub fn has_view(&self) -> bool {
        self.has_view
    }

    #[inline]
    fn find_view(&self) -> Option<(&Spans, &EditedSpans)> {
        let attached = self.weave.view.as_ref().filter(|_| self.has_view)?;
        Some((attached.spans.as_ref()?, &attached.edited.as_ref()?.1))
    }

    pub fn get_length(&mut self) -> Result<u32> {
        match (self.single_span, self.find_view()) {
            (Some(span), _) => Ok(span.length),
            (_, Some((_, edited))) => Ok(edited.length),
            _ => self.weave.get_length(self.graph, self.clock),
        }
    }

    pub fn read_text(&mut self) -> Result<String> {
        self.read_with_spans(drop)
    }

    /// Reads the whole text.
    pub fn read_with_spans(&mut self, mut visit: impl FnMut(Span)) -> Result<String> {
        if let Some(span) = self.single_span {
            visit(span);
            let mut reader = self.weave.content.create_reader(span.length);
            reader.append_range(0, span.length);
            return reader.finish(&self.weave.tree.storage);
        }
        let Some((spans, edited)) = self.find_view() else {
            return (self.weave).read_with_spans(self.graph, self.clock, 0..u32::MAX, visit);
        };
        let mut reader = self.weave.content.create_reader(edited.length);
        let mut slices = Vec::with_capacity(BATCH_SPAN_COUNT);
        visit_insertions(spans, edited, 0..u32::MAX, |insertion| {
            let Insertion {
                content_start,
                length,
                ..
            } = insertion;
            let is_long = length > MAX_PIECE_LENGTH;
            if is_long || slices.len() == BATCH_SPAN_COUNT {
                reader.append_slices(&slices);
                slices.clear();
            }
            match is_long {
                true => reader.append_range(content_start, length),
                false => slices.push(Slice::new(Stamp::BASE, content_start, 0..length as u16)),
            }
            visit(spans.actors.get_span(insertion));
        });
        reader.append_slices(&slices);
        reader.finish(&self.weave.tree.storage)
    }

    pub fn visit_spans(&mut self, range: Range<u32>, mut visit: impl FnMut(Span)) -> Result<()> {
        let Some((spans, edited)) = self.find_view() else {
            return self.weave.visit_spans(self.graph, self.clock, range, visit);
        };
        visit_insertions(spans, edited, range, |insertion| {
            visit(spans.actors.get_span(insertion))
        });
        Ok(())
    }
}

/// Visits the characters in `range` of the text `edited`, in order.
#[inline]
fn visit_insertions(
    spans: &Spans,
    edited: &EditedSpans,
    range: Range<u32>,
    mut visit: impl FnMut(Insertion),
) {
    let mut end = 0;
    for part in &edited.parts {
        let start = end;
        end += part.get_length();
        let [first, last] = [range.start, range.end].map(|offset| offset.clamp(start, end) - start);
        if first >= last {
            continue;
        }
        match part.slice(first..last) {
            Part::Inserted(insertion) => visit(insertion),
            Part::Unchanged(offsets) => {
                let index = spans
                    .end_offsets
                    .partition_point(|&end| end <= offsets.start);
                for (insertion, &end) in spans.insertions[index..]
                    .iter()
                    .zip(&spans.end_offsets[index..])
                {
                    let start = end - insertion.length;
                    visit(
                        insertion.slice(
                            offsets.start.saturating_sub(start)..end.min(offsets.end) - start,
                        ),
                    );
                    if end >= offsets.end {
                        break;
                    }
                }
            }
        }
    }
}
