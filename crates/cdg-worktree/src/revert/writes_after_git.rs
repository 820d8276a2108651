//! Lists the writes that directly follow git's, and so may only restore what it has removed.

use std::collections::BTreeMap;

use cdg_client::Document;
use cdg_core::FileWrite;
use cdg_delta::{Certainty, FileId};
use cdg_graph::DeltaId;

use crate::error::Result;
use crate::git_records::IMPORT_AUTHOR;

/// The writes to a file whose cause is the first after writes by git, and that no edit call states.
pub struct WritesAfterGit {
    /// The first and the last delta of each write.
    writes: BTreeMap<DeltaId, DeltaId>,
    /// Git's consecutive writes that at most the writes of one cause follow.
    pub last_git_writes: Vec<FileWrite>,
}

impl WritesAfterGit {
    /// The arguments are those of [`Document::list_write_log`].
    pub fn read(
        document: &mut Document,
        version: &[DeltaId],
        file: FileId,
        paths: &[&str],
    ) -> Result<Self> {
        let (mut writes, mut git_writes) = (BTreeMap::new(), Vec::new());
        let mut last_cause = None;
        for write in document.list_write_log(version, file, paths)? {
            let is_git = *document.get_run_structure(write.first)?.author == *IMPORT_AUTHOR;
            let (cause, certainty, _) = document.get_cause(write.first)?;
            let cause = (!is_git).then_some(cause);
            if last_cause.is_some() && last_cause != cause {
                git_writes.clear();
            }
            last_cause = cause;
            if is_git {
                git_writes.push(write);
            } else if certainty != Certainty::Exact && !git_writes.is_empty() {
                writes.insert(write.first, write.last);
            }
        }
        Ok(Self {
            writes,
            last_git_writes: git_writes,
        })
    }

    /// Returns whether one of the writes has `delta`.
    pub fn contains(&self, delta: DeltaId) -> bool {
        let write = self.writes.range(..=delta).next_back();
        write.is_some_and(|(_, last)| delta <= *last)
    }
}
