//! Records the edits that git has stashed before a scan on a branch of their own, which no disk follows.

use super::files::plan_updates;
use super::{Recorder, list_suffixed_paths, write_updates};
use crate::capture::spool::SpoolEntry;
use crate::error::Result;
use crate::renames::ProvenMoves;

/// The start of the stash's commit ID follows.
const STASH_BRANCH_PREFIX: &str = "stash/";

pub fn is_stash_branch(name: &str) -> bool {
    // The branch of a git branch with this prefix has a `-` before its suffix.
    (name.strip_prefix(STASH_BRANCH_PREFIX))
        .is_some_and(|id| id.bytes().all(|byte| byte.is_ascii_hexdigit()))
}

impl Recorder<'_> {
    pub(super) fn record_stash(
        &mut self,
        entry: &SpoolEntry,
        commit: &str,
        later: &[SpoolEntry],
    ) -> Result<()> {
        let (name, database) = (
            format!("{STASH_BRANCH_PREFIX}{commit:.10}"),
            self.capture.get_database(),
        );
        let document = self.replica.get_document();
        if document.get_redaction_count() > 0 || !self.state.quarantine.is_empty() {
            let message = format!(
                "the edits in stash {commit:.10} are not recorded until git applies it, because they may hold redacted text"
            );
            database.add_warning(&message, 1)?;
        } else if document.get_head(&name).is_err() {
            self.complete_base()?;
            let attribution = self.prepare_attribution(entry, false, later)?;
            let (changes, base) = (
                database.read_changes(entry.sequence)?,
                self.state.base.clone(),
            );
            let document = self.replica.get_document();
            let mut updates = plan_updates(document, &base, &changes, &ProvenMoves::new())?;
            let suffixed_paths = list_suffixed_paths(document, &base, &updates)?;
            attribution.assign_causes(&mut updates);
            let (refusals, _) = (self.replica).write_fork_batch(
                &name,
                &base,
                entry.time_ms,
                |transaction, _| write_updates(transaction, &updates, &suffixed_paths),
            )?;
            for (path, error) in refusals {
                database.add_warning(
                    &format!("{path} in stash {commit:.10} is not recorded: {error}"),
                    1,
                )?;
            }
        }
        self.update_state(|state| state.recorded_nonce = Some(entry.nonce))
    }
}
