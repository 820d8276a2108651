//! Shows everything that a search reads to a caller that has only hashes of the texts to find.
//!
//! That caller recovers a text from its first whole occurrence, and can then search for it.

use std::ops::Range;

use cdg_delta::encodings::visit_decodings;
use cdg_graph::{Clock, DeltaId};

use super::history::{ChangeObserver, TextBuffer};
use super::{Occurrences, SearchedBlobs};
use crate::{Document, Result, Source};

/// What holds for all the texts to find.
#[derive(Clone, Copy, Debug)]
pub struct TextBounds {
    pub max_scalar_count: usize,
    pub is_ascii: bool,
}

struct WindowObserver<'a> {
    max_scalar_count: usize,
    window: String,
    visit: &'a mut dyn FnMut(&[u8]),
}

impl ChangeObserver for WindowObserver<'_> {
    fn scan_range(&mut self, text: &TextBuffer, changed: Range<usize>, _: impl Fn() -> Clock) {
        // ASCII in UTF-16 has a NUL after each character.
        for margin in [self.max_scalar_count, 2 * self.max_scalar_count] {
            let offsets = changed.start.saturating_sub(margin)..changed.end + margin;
            self.window.clear();
            (self.window).extend(offsets.map_while(|offset| text.get_character(offset)));
            if !self.window.contains('\0') {
                break;
            }
        }
        visit_decodings(self.window.as_bytes(), true, self.visit);
    }

    fn scan_unapplied_text(&mut self, _: DeltaId, text: &str) {
        visit_decodings(text.as_bytes(), true, self.visit);
    }
}

impl<S: Source> Document<S> {
    /// Calls `visit` with byte strings. If [`Self::search_text_except`] finds a text that is within
    /// `bounds`, one of them contains its UTF-8. The result has only gaps and searched blobs.
    pub fn visit_searchable_texts(
        &mut self,
        bounds: TextBounds,
        skipped_blobs: &SearchedBlobs,
        visit: &mut dyn FnMut(&[u8]),
    ) -> Result<Occurrences> {
        let mut occurrences = Occurrences::default();
        let max_text_bytes = bounds.max_scalar_count * char::MAX.len_utf8();
        let gap = self.visit_messages(max_text_bytes, |_, _, text| visit(text.as_bytes()))?;
        occurrences.gaps.extend(gap);
        let mut observer = WindowObserver {
            max_scalar_count: bounds.max_scalar_count,
            window: String::new(),
            visit,
        };
        self.visit_edited_files(&mut occurrences.gaps, |document, file, clocks| {
            document
                .replay_history(file, clocks, &mut observer)
                .map(drop)
        })?;
        self.visit_blobs(skipped_blobs, &mut occurrences, |_, content, _, _| {
            visit_decodings(content, bounds.is_ascii, visit)
        })?;
        (self.list_names().iter()).for_each(|name| visit(name.as_bytes()));
        Ok(occurrences)
    }
}
