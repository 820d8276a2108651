//! The commands that list and end the quarantine of a file. See `record::redactions::quarantine`.

use crate::error::{Error, Result};
use crate::worktree::Worktree;

pub const QUARANTINE_ADVICE: &str =
    "`cdg add FILE` uploads that text, and `cdg restore FILE` erases it";

impl Worktree {
    /// Lists the files that keep redacted text on this disk, because it may be part of a new value.
    pub fn list_quarantined_paths(&mut self) -> Result<Vec<String>> {
        let state = self.load_state()?;
        let is_current = state.redaction_count == self.get_store().get_redaction_count()?;
        if self.get_store().is_read_only() || (is_current && state.quarantine.is_empty()) {
            return Ok(Vec::new());
        }
        self.open_recorder()?.list_quarantined_paths()
    }

    /// Quarantines the files that are so in `previous`, the directory's former thread.
    pub(crate) fn inherit_quarantine(&mut self, previous: &mut Worktree) -> Result<()> {
        let mut recorder = previous.open_recorder()?;
        recorder.end_completed_discards()?;
        let paths = recorder.get_state().quarantine.list_paths();
        drop(recorder);
        self.open_recorder()?.quarantine_files(&paths)
    }

    /// Records the file at `path` as it is on disk, if it is quarantined. Returns the changed paths.
    pub fn release_quarantined_file(&mut self, path: &str) -> Result<Vec<String>> {
        if !self
            .load_state()?
            .quarantine
            .list_paths()
            .contains(&path.to_owned())
        {
            return Ok(Vec::new());
        }
        self.open_recorder()?.begin_release(path)?;
        let result = self.record_changes();
        let is_released = self.open_recorder()?.finish_release(path)?;
        let paths = result?;
        if !is_released {
            return Err(Error::NotRecorded {
                path: path.to_owned(),
                reason: "it has a whole redacted text or blob; remove that first".to_owned(),
            });
        }
        Ok(paths)
    }

    /// Lets the next checkout replace the quarantined files within `prefixes` by those of the thread.
    pub fn discard_quarantined_files(&mut self, prefixes: &[String]) -> Result<()> {
        self.open_recorder()?.discard_quarantined_files(prefixes)
    }
}
