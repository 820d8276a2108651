//! The download scheduler: which session's download goes next, and whether any may.
//!
//! Replies and live edits are sent at once. Then come small downloads, then the files of large ones,
//! then their transcripts. The last two are fair between threads. Within a thread, the session that is
//! furthest behind goes first, so that a storm's downloads end together.
//!
//! Large downloads share one budget: what the node's link has room for, and only a small part of that
//! while the admission controller is busy, so that uploads and their replication go first.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::FxBuildHasher;

use crate::fair_queue::FairQueue;
use crate::{ConnectionId, ThreadId};

/// While files are waiting, transcripts get one of this many turns, so that no sync starves.
const TRANSCRIPT_TURN_INTERVAL: u64 = 32;
/// One of this many turns is in arrival order, so that new sessions cannot starve an old one.
const OLDEST_TURN_INTERVAL: u64 = 3;
/// The other turns choose among this many waiting sessions.
const MAX_CANDIDATE_COUNT: usize = 256;
/// A thread with this many sessions holds its transcripts while it receives a backlog, or while the
/// following fraction of them lack files.
const MIN_HOLD_SESSION_COUNT: usize = 16;
const LAGGING_SESSION_DIVISOR: usize = 4;
/// A hold outlasts the gaps between uploads by this long.
const HOLD_RELEASE_DELAY_MS: u64 = 100;
/// Slow clients cannot hold the others' transcripts for longer.
const MAX_HOLD_MS: u64 = 5000;
/// While files fill the host's link, the other nodes have as many to send, and a hold leaves no link idle.
/// It then lasts up to this long, and outlasts a move of downloads between nodes.
const MAX_SATURATED_HOLD_MS: u64 = 20_000;
const SATURATED_RELEASE_DELAY_MS: u64 = 200;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Priority {
    Small,
    Files,
    Transcripts,
}

/// What large downloads may send, or what a turn counts as.
#[derive(Clone, Copy, Default)]
pub(super) struct Budget {
    /// In the node's link window.
    pub link_bytes: usize,
    /// In the rate limit of a node that is receiving a backlog.
    pub rate_bytes: usize,
}

#[derive(Default)]
pub(super) struct DownloadScheduler {
    /// Every download starts here, and moves on if it turns out to be large.
    small: VecDeque<ConnectionId>,
    files: FairQueue<(ConnectionId, u64)>,
    transcripts: FairQueue<(ConnectionId, u64)>,
    large_turn_count: u64,
    budget: Budget,
    /// Whether files have waited for the link window since [`Self::take_saturation`].
    is_saturated: bool,
}

impl DownloadScheduler {
    pub fn set_budget(&mut self, budget: Budget) {
        self.budget = budget;
    }

    pub fn record_large_turn(&mut self, cost: Budget) {
        self.budget.link_bytes = self.budget.link_bytes.saturating_sub(cost.link_bytes);
        self.budget.rate_bytes = self.budget.rate_bytes.saturating_sub(cost.rate_bytes);
    }

    pub fn take_saturation(&mut self) -> bool {
        std::mem::take(&mut self.is_saturated)
    }

    fn has_budget(&self) -> bool {
        self.budget.link_bytes > 0 && self.budget.rate_bytes > 0
    }

    pub fn is_ready(&self) -> bool {
        let has_large_download = !(self.files.is_empty() && self.transcripts.is_empty());
        !self.small.is_empty() || (has_large_download && self.has_budget())
    }

    /// Queues a download of `thread` that continues at the log offset `offset`.
    pub fn push_download(
        &mut self,
        priority: Priority,
        thread: ThreadId,
        connection: ConnectionId,
        offset: u64,
    ) {
        match priority {
            Priority::Small => self.small.push_back(connection),
            Priority::Files => self.files.push_item(thread, (connection, offset)),
            Priority::Transcripts => self.transcripts.push_item(thread, (connection, offset)),
        }
    }

    pub fn pop_small_download(&mut self) -> Option<ConnectionId> {
        self.small.pop_front()
    }

    /// Returns the next large download, unless the budget is used up.
    pub fn pop_large_download(&mut self) -> Option<(ConnectionId, Priority)> {
        self.is_saturated |= self.budget.link_bytes == 0 && !self.files.is_empty();
        self.has_budget().then_some(())?;
        let mut queues = [
            (&mut self.files, Priority::Files),
            (&mut self.transcripts, Priority::Transcripts),
        ];
        let is_transcript_turn =
            self.large_turn_count % TRANSCRIPT_TURN_INTERVAL == TRANSCRIPT_TURN_INTERVAL - 1;
        if is_transcript_turn {
            queues.reverse();
        }
        // The hash keeps the interval from coinciding with the rotation of threads.
        let is_oldest_turn = FxBuildHasher
            .hash_one(self.large_turn_count)
            .is_multiple_of(OLDEST_TURN_INTERVAL);
        let candidate_count = if is_oldest_turn || is_transcript_turn {
            1
        } else {
            MAX_CANDIDATE_COUNT
        };
        let next = queues.into_iter().find_map(|(queue, priority)| {
            let (connection, _) = queue.pop_min_item(candidate_count, |&(_, offset)| offset)?;
            Some((connection, priority))
        });
        self.large_turn_count += u64::from(next.is_some());
        next
    }
}

/// Keeps a storm's transcripts off every node's link until most sessions have the files. The queues
/// above order only this node's downloads.
#[derive(Default)]
pub(super) struct TranscriptHold {
    pub is_active: bool,
    /// From the start of the hold until it ends without a further cause.
    interval_ms: Option<Range<u64>>,
    saturation_end_ms: u64,
}

impl TranscriptHold {
    /// `lagging_count` of the thread's `session_count` sessions lack files. `is_saturated` is whether their
    /// direct downloads fill the host's link.
    pub fn update(
        &mut self,
        now_ms: u64,
        session_count: usize,
        lagging_count: usize,
        is_receiving_backlog: bool,
        is_saturated: bool,
    ) {
        if is_saturated {
            self.saturation_end_ms = now_ms + SATURATED_RELEASE_DELAY_MS;
        }
        let is_saturated = now_ms < self.saturation_end_ms;
        if session_count >= MIN_HOLD_SESSION_COUNT
            && (is_receiving_backlog || lagging_count > session_count / LAGGING_SESSION_DIVISOR)
        {
            self.interval_ms.get_or_insert(now_ms..now_ms).end = now_ms + HOLD_RELEASE_DELAY_MS;
        }
        self.interval_ms
            .take_if(|interval_ms| interval_ms.end <= now_ms && !is_saturated);
        let max_hold_ms = match is_saturated {
            true => MAX_SATURATED_HOLD_MS,
            false => MAX_HOLD_MS,
        };
        self.is_active = (self.interval_ms.as_ref())
            .is_some_and(|interval_ms| now_ms < interval_ms.start + max_hold_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns when a hold ends for which `lagging_count` of 100 sessions lack files from 1 s on.
    fn find_release_ms(lagging_count: usize, saturation_end_ms: u64) -> Option<u64> {
        let mut hold = TranscriptHold::default();
        (0..60_000).step_by(20).find(|&now_ms| {
            let is_saturated = now_ms <= saturation_end_ms;
            hold.update(now_ms, 100, lagging_count, now_ms <= 1000, is_saturated);
            !hold.is_active
        })
    }

    #[test]
    fn hold_lasts_longer_only_while_files_fill_the_link() {
        assert_eq!(find_release_ms(10, 0), Some(1100));
        assert_eq!(find_release_ms(50, 0), Some(5000));
        assert_eq!(find_release_ms(10, 7000), Some(7200));
        assert_eq!(find_release_ms(50, u64::MAX), Some(20_000));
    }
}
