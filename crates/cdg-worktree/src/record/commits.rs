//! Writes commit records, which [`crate::git_records::list_commit_records`] describes.

use super::Recorder;
use crate::capture::spool::SpoolEntry;
use crate::error::Result;
use crate::git_records::create_commit_record;

impl Recorder<'_> {
    pub(super) fn record_commits(&mut self, entry: &SpoolEntry, commits: &[String]) -> Result<()> {
        self.complete_base()?;
        self.write_at_base(entry.time_ms, |transaction, state| {
            for commit in commits {
                transaction.add_git_record(create_commit_record(commit), None)?;
            }
            state.recorded_nonce = Some(entry.nonce);
            Ok(())
        })
    }
}
