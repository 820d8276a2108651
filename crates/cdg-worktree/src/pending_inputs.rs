//! The inputs of running calls. They are only in the spool, because a call may yet be denied or write
//! an ignored file.

use std::collections::HashMap;

use cdg_graph::DeltaId;

use crate::capture::Capture;
use crate::error::Result;
use crate::layout::{Layout, LeaseKind};
use crate::locks::retry_after_revocation;
use crate::sessions::InputStatus;
use crate::worktree::Worktree;

/// The text that each message of a running call will be extended by.
pub type PendingInputs = HashMap<DeltaId, String>;

impl Worktree {
    /// Lets this directory's commands show what is not yet recorded.
    pub fn list_pending_inputs(&self) -> Result<PendingInputs> {
        let open_calls = self.load_state()?.sessions.open_calls;
        let pending = open_calls
            .iter()
            .filter(|open| open.input == InputStatus::Pending);
        pending
            .map(|open| Ok((open.message, open.format_pending_input(&self.capture)?)))
            .collect()
    }
}

impl Layout {
    /// Replaces `text` by placeholders in the hook events that the repository's spools hold, unless
    /// `is_dry_run`. Returns the number of events that have it.
    pub fn redact_spooled_events(&self, text: &str, is_dry_run: bool) -> Result<usize> {
        let mut event_count = 0;
        for listed in Self::list_all(self.get_repository_directory())? {
            event_count += retry_after_revocation(|| {
                let _lease = listed.layout.acquire_lease(LeaseKind::Record)?;
                Capture::open(listed.layout.clone())?
                    .get_database()
                    .redact_events(text, is_dry_run)
            })?;
        }
        Ok(event_count)
    }
}
