//! Invariant: writing a thread's files admits no private text to it.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use cdg_graph::Frontier;

use super::Recorder;
use crate::error::Result;
use crate::git_records::find_first_import;

impl Recorder<'_> {
    /// Lists the older untracked files among `paths`. If the user requested the checkout, it omits those that
    /// are newer than the import, which may be the thread's own from before this directory's state was deleted.
    pub(super) fn list_private_paths(
        &mut self,
        target: &Frontier,
        paths: &BTreeSet<String>,
        is_requested: bool,
    ) -> Result<BTreeSet<String>> {
        let mut files = self.capture.list_preexisting_times(paths)?;
        if is_requested && !files.is_empty() {
            let document = self.replica.get_document();
            let start_time_ms = match find_first_import(document, target)? {
                Some((import, _)) => document.get_run_header(import)?.time_ms,
                None => 0,
            };
            files.retain(|(_, time)| *time < UNIX_EPOCH + Duration::from_millis(start_time_ms));
        }
        Ok(files.into_iter().map(|(path, _)| path).collect())
    }
}
