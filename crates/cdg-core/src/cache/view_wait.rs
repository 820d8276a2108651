//! Lets a read of many files wait for the head view that it has requested.
//!
//! The large files go last. If the view is still missing then, the read waits about as long as their merge
//! would take, so a view that never arrives at most doubles that time. It first builds their address tables.

use std::time::Duration;

use cdg_graph::Clock;

use super::sweep::WeaveGroup;
use crate::tree::FileState;
use crate::{Document, Result, Source};

/// A file with fewer queued edits is merged at once.
const MIN_DEFERRED_EDIT_COUNT: usize = 256;
const TIMEOUT_PER_EDIT: Duration = Duration::from_micros(3);
const MAX_TIMEOUT: Duration = Duration::from_secs(3);

impl<S: Source> Document<S> {
    /// As [`Self::visit_weave_groups`], for a read that may use head views.
    pub(super) fn visit_weave_groups_with_view(
        &mut self,
        states: &[FileState],
        clocks: &[Clock],
        mut visit: impl FnMut(&mut Self, WeaveGroup) -> Result<bool>,
    ) -> Result<()> {
        let was_confirmed = !self.has_doubtful_reads();
        let requested_key = self.head_view.requested_key.take();
        let mut free_bytes = match requested_key {
            Some(_) => self.options.get_replay_budget(),
            None => 0,
        };
        let (mut deferred, mut edit_count) = (WeaveGroup::new(), 0);
        let result = self.visit_weave_groups(states, clocks, |document, mut group| {
            deferred.extend(group.extract_if(.., |(_, cached)| {
                let count = cached.weave.get_queued_edit_count();
                let is_deferred =
                    count >= MIN_DEFERRED_EDIT_COUNT && cached.get_memory_bytes() < free_bytes;
                if is_deferred {
                    free_bytes -= cached.get_memory_bytes();
                    edit_count += count;
                }
                is_deferred
            }));
            visit(document, group)
        });
        let result = result.and_then(|is_complete| {
            let Some(key) = requested_key.filter(|_| is_complete && !deferred.is_empty()) else {
                return Ok(is_complete);
            };
            for (_, cached) in &mut deferred {
                if self.is_head_view_pending(&key) {
                    cached.weave.prepare_view();
                }
            }
            let timeout = TIMEOUT_PER_EDIT.mul_f64(edit_count as f64).min(MAX_TIMEOUT);
            self.loader.source.wait_for_head_view(timeout);
            self.visit_finished_weaves(deferred, &mut visit)
        });
        if was_confirmed && self.has_doubtful_reads() {
            self.loader.source.record_head_view_read();
        }
        result.map(drop)
    }
}
