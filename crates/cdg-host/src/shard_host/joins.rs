//! Schedules the joins of small entries, in the time that uploads leave.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;

use super::ShardHost;
use super::events::LogChange;
use super::thread::RewriteOutcome;
use crate::ThreadId;
use crate::context::Context;
use crate::jobs::JobClass;
use crate::joining::join_entries;

/// A thread without sessions is joined at this fraction of the usual entry count.
const IDLE_COUNT_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct JoinQueue {
    order: VecDeque<ThreadId>,
    members: FxHashSet<ThreadId>,
}

impl ShardHost {
    pub(super) fn schedule_join(&mut self, context: &Context, id: ThreadId) {
        let thread = &self.threads[id];
        let divisor = if thread.sessions.is_empty() {
            IDLE_COUNT_DIVISOR
        } else {
            1
        };
        if thread.index.unjoined_count as usize > (context.config.join_entry_count / divisor).max(1)
            && thread.is_writable()
            && self.join_queue.members.insert(id)
        {
            self.join_queue.order.push_back(id);
        }
    }

    /// Starts at most one join, which bounds the share of the node that joins take.
    pub(super) fn start_join(&mut self, context: &Context) {
        if !context.admission.has_bulk_capacity() || context.admission.is_busy() {
            return;
        }
        while let Some(id) = self.join_queue.order.pop_front() {
            self.join_queue.members.remove(&id);
            // The end of a running rewrite, or the next upload, schedules the thread again.
            let Some(thread) = self
                .threads
                .get_mut(id)
                .filter(|thread| !thread.rewrite.is_running)
                .filter(|thread| context.admission.has_disk_space(thread.shard))
            else {
                continue;
            };
            let (start_offset, max_count) =
                (thread.index.joined_offset, context.config.join_entry_count);
            return self.start_rewrite(
                context,
                id,
                JobClass::Decode,
                move |log, writer| Ok(join_entries(log, writer, start_offset, max_count)?),
                move |result| RewriteOutcome::Join {
                    start_offset,
                    result,
                },
            );
        }
    }

    /// `joined` has the end offset and the number of the entries that need no further joining.
    pub(super) fn finish_join(
        &mut self,
        id: ThreadId,
        start_offset: u64,
        joined: Option<(u64, usize)>,
    ) {
        let index = &mut self.threads[id].index;
        // Joining is optional, so entries that cannot be read are left as they are.
        let (end_offset, entry_count) = joined.unwrap_or((index.committed.offset, 0));
        index.joined_offset = end_offset;
        index.unjoined_count = match end_offset < index.committed.offset {
            true => index.unjoined_count.saturating_sub(entry_count as u64),
            false => 0,
        };
        self.report_change(id, LogChange::Joined(start_offset..end_offset));
    }
}
