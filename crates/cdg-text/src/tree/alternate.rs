//! A second selected version, so that alternating between two costs only each one's progress.
//!
//! Two live writers each see their own version, and a reader sees the head while writes arrive from
//! the past. With one selection, every turn would retreat and advance the whole difference. The
//! tree therefore keeps a second set of visible lengths once two requesters take turns. Eg-walker's
//! prepare and effect versions are the case of one writer and one reader.
//!
//! Each selection visits a subsequence of the requested versions, so by the triangle inequality two
//! never cost more than twice as much as one.

use cdg_graph::{ActorId, Clock, Graph};

use super::{DeletionSkips, PieceTree};

/// Both selections are used from this score on. Below it, keeping two up to date costs more than
/// the occasional retreat.
const MIN_ALTERNATION_SCORE: u8 = if cfg!(test) { 2 } else { 16 };

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Requester {
    Reader,
    Writer(ActorId),
}

/// The state of the selection that is not current.
#[derive(Default)]
pub(super) struct Alternate {
    pub exists: bool,
    visible_length: u32,
    requester: Option<Requester>,
}

/// The last two distinct requesters.
#[derive(Default)]
pub(super) struct RequestHistory {
    current: Option<Requester>,
    previous: Option<Requester>,
    /// Rises by 2 when the previous requester returns, and falls by 1 when a third one comes.
    alternation_score: u8,
}

impl PieceTree {
    /// As [`Self::select_version_with`], in the selection that is likely the nearer one for `requester`.
    #[inline]
    pub fn select_version_for(
        &mut self,
        graph: &Graph,
        clock: Clock,
        requester: Requester,
    ) -> crate::Result<()> {
        if self.is_counted && clock == self.stretches.get_clock() {
            return Ok(());
        }
        let (requester, current) = (Some(requester), self.requests.current);
        if requester != current {
            let is_returning = requester == self.requests.previous;
            let score = self.requests.alternation_score + 3 * u8::from(is_returning);
            self.requests.alternation_score =
                score.saturating_sub(1).min(4 * MIN_ALTERNATION_SCORE);
            if score > MIN_ALTERNATION_SCORE
                && self.has_retreated
                && (is_returning
                    || requester == self.alternate.requester
                    || current == Some(Requester::Reader))
            {
                if !self.alternate.exists {
                    self.copy_selection();
                }
                self.swap_selections();
            }
            (self.requests.previous, self.requests.current) = (current, requester);
        }
        self.select_version_with(graph, clock, |_| {})
    }

    /// Makes the alternate selection equal to the current one.
    #[cold]
    fn copy_selection(&mut self) {
        self.release_cursor();
        let (source, target) = (self.selection.get_index(), self.selection.get_other_index());
        for leaf in &mut self.leaves {
            leaf.visible_lengths[target] = leaf.visible_lengths[source];
        }
        for branch in &mut self.branches {
            branch.visible_lengths[target] = branch.visible_lengths[source];
            branch.valid_summaries = 0;
        }
        self.stretches.copy_selection();
        self.deletion_skips[target] = DeletionSkips::default();
        self.alternate = Alternate {
            exists: true,
            visible_length: self.visible_length,
            ..Alternate::default()
        };
    }

    #[inline]
    fn swap_selections(&mut self) {
        self.release_cursor();
        self.selection = Selection(!self.selection.0);
        self.stretches.swap_selections();
        self.alternate.requester = self.requests.current;

        std::mem::swap(&mut self.visible_length, &mut self.alternate.visible_length);
    }
}

/// Which of the two sets of lengths in each node is current. It is the first until both exist.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection(bool);

impl Selection {
    #[inline(always)]
    pub fn get_index(self) -> usize {
        self.0.into()
    }

    #[inline(always)]
    pub fn get_other_index(self) -> usize {
        (!self.0).into()
    }
}
