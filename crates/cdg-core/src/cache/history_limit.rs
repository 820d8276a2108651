//! The limit on the characters that the history of one file inserts.
//!
//! A local write that exceeds it is refused. Concurrent writes can still exceed it together, and
//! then only reads of that file fail.

use cdg_delta::{FileId, RunBody};
use cdg_text::MAX_CONTENT_LENGTH;

use crate::tree::FileState;
use crate::{Error, Options, Result};

impl Options {
    /// Checks that `bodies` fit in `file`, whose history has `character_count` characters.
    pub(crate) fn check_history_length<'a>(
        &self,
        file: FileId,
        character_count: u32,
        bodies: impl Iterator<Item = &'a RunBody> + Clone,
    ) -> Result<()> {
        let limit = self.max_history_length.min(MAX_CONTENT_LENGTH);
        let available_count = limit.saturating_sub(character_count) as usize;
        let count_characters = |body: &RunBody| body.get_text().chars().count();
        if bodies.clone().map(RunBody::get_byte_count).sum::<usize>() > available_count
            && bodies.map(count_characters).sum::<usize>() > available_count
        {
            return Err(Error::HistoryTooLong { file, limit });
        }
        Ok(())
    }
}

/// Calls `operation` with those of `states` whose history is within the limit.
pub(super) fn skip_oversized_files<T>(
    mut states: Vec<FileState>,
    mut operation: impl FnMut(&[FileState]) -> Result<T>,
) -> Result<T> {
    loop {
        match operation(&states) {
            Err(Error::HistoryTooLong { file, .. }) => {
                states.retain(|state| state.entry.file != file)
            }
            result => return result,
        }
    }
}
