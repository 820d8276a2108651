//! Reduces a fork's edits to a [`Patch`], by applying them to a placeholder for the file.

use std::cell::Cell;
use std::hint::select_unpredictable;

use cdg_delta::EditKind;

use super::forks::Fork;
use super::patch::{Change, PackedSpan, Patch};
use super::piece_table::{MAX_LENGTH, PieceTable, Splice};
use crate::SpliceRun;
use crate::content::Content;

/// Bounds the memory of a builder.
const MAX_SOURCE_COUNT: usize = 1 << 20;

/// A builder that has held more text or edits is freed after use.
const MAX_RETAINED_LENGTH: usize = 1 << 18;

thread_local! {
    /// Most patches are small, and reused buffers are already in the CPU cache.
    static BUILDER: Cell<PatchBuilder> = Cell::default();
}

/// Returns the patch of `fork`, which consists of `previous` and then `runs`. Returns `None` if the
/// fork is too large, or has an edit that is malformed or beyond any supported file.
pub(super) fn build_patch(
    fork: Fork,
    previous: Option<Patch>,
    runs: &[SpliceRun],
) -> Option<Patch> {
    let mut builder = BUILDER.take();
    let patch = builder.build_patch(fork, previous, runs);
    if builder
        .sources
        .len()
        .max(builder.content.get_length() as usize)
        <= MAX_RETAINED_LENGTH
    {
        BUILDER.set(builder);
    }
    patch
}

/// One edit's inserted text.
#[derive(Clone, Copy, Default)]
struct Source {
    span: PackedSpan,
    content_start: u32,
    /// The offset of the change that it belongs to.
    change_offset: u32,
}

#[derive(Default)]
struct PatchBuilder {
    table: PieceTable,
    splices: Vec<Splice>,
    /// The file, then one for each splice.
    sources: Vec<Source>,
    content: Content,
    /// The characters of `content` that are inserted so far, and all deleted characters.
    inserted_count: u32,
    deleted_count: u32,
    min_file_length: u32,
    changes: Vec<Change>,
    spans: Vec<PackedSpan>,
    text: Vec<u8>,
}

impl PatchBuilder {
    fn build_patch(
        &mut self,
        fork: Fork,
        previous: Option<Patch>,
        runs: &[SpliceRun],
    ) -> Option<Patch> {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt") {
            // SAFETY: the CPU supports both features.
            return unsafe { self.build_with_avx2(fork, previous, runs) };
        }
        self.build_with_any_target(fork, previous, runs)
    }

    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx2,popcnt")]
    fn build_with_avx2(
        &mut self,
        fork: Fork,
        previous: Option<Patch>,
        runs: &[SpliceRun],
    ) -> Option<Patch> {
        self.build_with_any_target(fork, previous, runs)
    }

    #[inline(always)]
    fn build_with_any_target(
        &mut self,
        fork: Fork,
        previous: Option<Patch>,
        runs: &[SpliceRun],
    ) -> Option<Patch> {
        self.table.reset();
        self.content.clear();
        self.splices.clear();
        self.sources.clear();
        self.sources.push(Source::default());
        (
            self.inserted_count,
            self.deleted_count,
            self.min_file_length,
        ) = (0, 0, 0);
        if let Some(previous) = previous {
            self.push_patch(&previous);
        }
        for run in runs {
            self.push_run(run)?;
        }
        self.table.apply_splices(&mut self.splices)?;
        for (Splice { left_end, .. }, source) in self.splices.iter().zip(1..) {
            let inherited_offset = self.sources[left_end.source as usize].change_offset;
            self.sources[source].change_offset =
                select_unpredictable(left_end.source == 0, left_end.offset, inherited_offset);
        }
        Some(self.finish(fork))
    }

    #[inline(always)]
    fn push_splice(&mut self, offset: u32, delete_count: u32, span: PackedSpan) {
        let insert_count = span.get_length();
        self.splices.push(Splice {
            offset,
            delete_count,
            insert_count,
            ..Splice::default()
        });
        self.sources.push(Source {
            span,
            content_start: self.inserted_count,
            change_offset: 0,
        });
        self.inserted_count += insert_count;
        self.deleted_count += delete_count;
    }

    /// Adds the changes from last to first, because one may delete the next one's left neighbor.
    fn push_patch(&mut self, patch: &Patch) {
        self.min_file_length = patch.min_file_length;
        for [previous, change] in patch.changes.array_windows().rev() {
            let text = &patch.text[previous.text_end as usize..change.text_end as usize];
            self.content
                .append_text(str::from_utf8(text).expect("a change has whole characters"));
            let mut offset = change.offset;
            self.push_splice(offset, change.delete_count, PackedSpan::default());
            for &span in &patch.spans[previous.span_end as usize..change.span_end as usize] {
                self.push_splice(offset, 0, span);
                offset += span.get_length();
            }
        }
    }

    #[inline(always)]
    fn push_run(&mut self, run: &SpliceRun) -> Option<()> {
        let text = run.body.get_text();
        if self.inserted_count as usize + text.len() > MAX_LENGTH as usize
            || self.sources.len() + run.body.get_edit_count() > MAX_SOURCE_COUNT
        {
            return None;
        }
        let content_end = self.content.append_text(text).end;
        let mut remaining_count = run.count;
        for edit in run.body.list_edits() {
            let sequence = run.id.sequence + (run.count - remaining_count);
            remaining_count = remaining_count.checked_sub(edit.get_delta_count())?;
            let file_length = i64::from(edit.offset)
                + i64::from(edit.delete_count)
                + i64::from(self.deleted_count)
                - i64::from(self.inserted_count);
            if file_length >= i64::from(MAX_LENGTH - 1)
                || edit.insert_count > content_end - self.inserted_count
            {
                return None;
            }
            self.min_file_length = file_length.max(self.min_file_length.into()) as u32;
            let span = PackedSpan::new(sequence, edit.insert_count, edit.kind == EditKind::Type);
            self.push_splice(edit.offset + 1, edit.delete_count, span);
        }
        (remaining_count == 0 && self.inserted_count == content_end).then_some(())
    }

    /// Converts the piece table to changes. Each entry writes a span and a change, and advances
    /// past those that are not empty, because branches on the kind of entry are mispredicted.
    #[inline(always)]
    fn finish(&mut self, fork: Fork) -> Patch {
        let capacity = self.spans.len().max(self.table.count_entries() + 1);
        self.spans.resize(capacity, PackedSpan::default());
        self.changes.resize(capacity, Change::default());
        self.text.clear();
        let (mut span_count, mut change_count) = (0, 1);
        let (mut offset, mut span_start) = (0, 0);
        self.table.visit_entries(
            #[inline(always)]
            |length, end| {
                let (source, is_retained) = (self.sources[end.source as usize], end.source == 0);
                let start = end.offset - length;
                let delete_count =
                    select_unpredictable(is_retained, start, source.change_offset) - offset;
                self.changes[change_count] = Change {
                    offset,
                    delete_count,
                    span_end: span_count,
                    text_end: self.text.len() as u32,
                };
                let ends_change = (delete_count > 0) | (is_retained & (span_count > span_start));
                change_count += usize::from(ends_change);
                span_start = select_unpredictable(ends_change, span_count, span_start);
                offset = select_unpredictable(is_retained, end.offset, source.change_offset);

                self.spans[span_count as usize] = source.span.get_part(start, length);
                span_count += u32::from(!is_retained);
                self.content.copy_text(
                    select_unpredictable(is_retained, 0, source.content_start + start),
                    select_unpredictable(is_retained, 0, length),
                    &mut self.text,
                );
            },
        );
        Patch {
            fork,
            changes: self.changes[..change_count].into(),
            spans: self.spans[..span_count as usize].into(),
            text: self.text[..].into(),
            min_file_length: self.min_file_length,
        }
    }
}
