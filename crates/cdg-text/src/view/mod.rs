//! File views: the visible characters of one version, as another machine has merged them.
//!
//! With a view, a weave reads that version before it has merged its queued runs. The view holds no
//! text and no delta IDs, only references to the reader's own characters. The weave's next merge
//! compares the view with its result, and drops it.
//!
//! A character's address is its *source*, and its index among the characters that the source has
//! inserted into the file. Source 0 is the base text. The others are the actors with an insertion in
//! the version, in ascending order. So the bytes depend on neither the arrival order nor the runs.
//!
//! ```text
//! file view = varint(span count) varint(base length) compressed(sources) compressed(jumps) compressed(lengths)
//! ```
//!
//! Spans are maximal, and each has one varint in each column. Its jump is the signed distance from
//! the end of its source's previous span.

mod address_table;
mod decoder;
mod edited_spans;
mod encoder;
mod file_view;
mod later_runs;
mod reader;
mod spans;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cdg_delta::binary::Reader;
use cdg_graph::{Clock, Graph};

pub(crate) use self::address_table::AddressTable;
use self::edited_spans::EditedSpans;
pub use self::encoder::ViewEncoder;
pub(crate) use self::file_view::AttachedView;
pub use self::file_view::{FileView, ViewVersion};
pub use self::reader::ViewReader;
use self::spans::Spans;
use crate::tree::Requester;
use crate::{Result, Weave};

/// Decoding this many spans takes as long as merging one edit.
const SPANS_PER_EDIT: u64 = 16;

impl Weave {
    /// Lets [`Self::create_view_reader`] use `view` until the next merge, instead of any other view.
    #[inline]
    pub fn attach_view(&mut self, view: Option<&Arc<FileView>>) {
        let (attached, table) = (self.view.take(), self.address_table.take());
        let is_useful = |view: &&Arc<FileView>| !view.is_compared.load(Ordering::Relaxed);
        let Some(view) = view.filter(is_useful) else {
            return;
        };
        self.view = (attached.filter(|attached| Arc::ptr_eq(&attached.view, view))).or_else(|| {
            self.has_unmerged_runs().then(|| {
                Box::new(AttachedView {
                    view: view.clone(),
                    table,
                    spans: None,
                    edited: None,
                })
            })
        });
    }

    /// Does the part of decoding a view that needs only the weave. The next [`Self::attach_view`] uses or drops it.
    pub fn prepare_view(&mut self) {
        // The decoding of the view reports a damaged snapshot.
        self.address_table = self.build_address_table().ok().map(Box::new);
    }

    /// Returns the number of edits whose merge a view would postpone.
    pub fn get_queued_edit_count(&self) -> usize {
        self.queue.edit_count
    }

    /// Merges the queued runs, so that no read uses the attached view.
    pub fn merge_runs(&mut self, graph: &Graph) -> Result<()> {
        self.merge_queue(graph)
    }

    /// Merges the queued runs, and compares `view` with the result. The weave must have its runs.
    pub fn compare_view(&mut self, graph: &Graph, view: &FileView) -> Result<()> {
        self.merge_queue(graph)?;
        if !view.is_compared.load(Ordering::Relaxed) {
            match self.decode_view(graph, view, None)? {
                Some(spans) => self.compare_spans(graph, view, &spans)?,
                None => view.record_comparison(false),
            }
        }
        Ok(())
    }

    /// Drops the attached view after a merge, and compares the two if a read has used it.
    #[cold]
    pub(crate) fn detach_view(&mut self, graph: &Graph) -> Result<()> {
        match self
            .view
            .take()
            .map(|attached| (attached.view, attached.spans))
        {
            Some((view, Some(spans))) => self.compare_spans(graph, &view, &spans),
            _ => Ok(()),
        }
    }

    fn compare_spans(&mut self, graph: &Graph, view: &FileView, spans: &Spans) -> Result<()> {
        (self.tree).select_version_for(graph, view.version.clock, Requester::Reader)?;
        let (mut ranges, mut expected, mut is_equal) = (spans.list_content_ranges(), 0..0, true);
        self.tree.visit_slices(0..u32::MAX, |_, slices| {
            for slice in slices {
                let (mut start, mut length) = (slice.content_start, slice.get_length());
                while is_equal && length > 0 {
                    if expected.is_empty() {
                        expected = ranges.next().unwrap_or(0..0);
                    }
                    is_equal = !expected.is_empty() && expected.start == start;
                    let common_length = length.min(expected.end - expected.start);
                    expected.start += common_length;
                    (start, length) = (start + common_length, length - common_length);
                }
            }
        })?;
        view.record_comparison(is_equal && expected.is_empty() && ranges.next().is_none());
        Ok(())
    }

    /// Prepares the attached view for a read of `clock`. Returns false if that read needs a merge.
    #[inline]
    fn select_view(&mut self, graph: &Graph, clock: Clock) -> Result<bool> {
        let Some(mut attached) = self.view.take() else {
            return Ok(false);
        };
        let result = self.update_attached_view(graph, clock, &mut attached);
        self.view = Some(attached);
        result
    }

    fn update_attached_view(
        &self,
        graph: &Graph,
        clock: Clock,
        attached: &mut AttachedView,
    ) -> Result<bool> {
        let (view, table) = (&*attached.view, attached.table.take());
        if view.is_rejected() || !self.has_unmerged_runs() {
            return Ok(false);
        }
        if (attached.edited.as_ref()).is_some_and(|(selected, _)| *selected == clock) {
            return Ok(true);
        }
        let Some(runs) = self.list_later_runs(graph, view.version.clock, clock) else {
            return Ok(false);
        };
        if attached.spans.is_none() && self.is_worth_decoding(view) {
            attached.spans = self.decode_view(graph, view, table)?;
        }
        let spans = attached.spans.as_mut();
        let edited = spans.and_then(|spans| EditedSpans::new(spans, &self.queue, &runs));
        attached.edited = edited.map(|edited| (clock, edited));
        (view.is_used).fetch_or(attached.edited.is_some(), Ordering::Relaxed);
        Ok(attached.edited.is_some())
    }

    /// A view gains nothing if the snapshot has most of the file.
    fn is_worth_decoding(&self, view: &FileView) -> bool {
        let span_count = Reader::new(&view.bytes).take_varint().unwrap_or(0);
        self.layer.is_some() || self.queue.edit_count as u64 * SPANS_PER_EDIT >= span_count
    }
}
