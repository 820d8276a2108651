//! Decides whether a write must be built again, because others committed while it was built.
//!
//! Splices and messages of one branch may stay concurrent. Anything that changes paths, names a branch
//! or merges is checked against all earlier commits of its branch.

use std::sync::Arc;

use cdg_delta::{Operation, Run, RunHeader};

use crate::Document;

/// What some runs change.
#[derive(Default)]
pub(super) struct ChangeSet {
    branch: Arc<str>,
    has_tree_change: bool,
    has_content_change: bool,
    /// It covers all branches.
    has_new_message: bool,
}

impl ChangeSet {
    pub fn new(branch: Arc<str>) -> Self {
        Self {
            branch,
            ..Self::default()
        }
    }

    pub fn add_header(&mut self, header: &RunHeader) {
        use Operation::*;
        self.has_new_message |= matches!(header.operation, Message { .. } | Merge { .. });
        match header.operation {
            Message { .. }
            | ExtendMessage { .. }
            | SetMessageParent { .. }
            | Git(_)
            | Redact { .. } => {}
            _ if header.branch != self.branch => {}
            Splices { .. } | Comment { .. } => self.has_content_change = true,
            _ => self.has_tree_change = true,
        }
    }

    /// Returns whether `runs`, which were built without these changes, might differ with them.
    /// `document` holds the changes.
    pub fn invalidates(&self, runs: &[Run], document: &mut Document) -> cdg_core::Result<bool> {
        let mut own = Self::new(self.branch.clone());
        for Run { header, .. } in runs {
            own.add_header(header);
            if let Some(id) = header.get_external_id().filter(|_| self.has_new_message)
                && document.find_message_by_external_id(id, None)?.is_some()
            {
                return Ok(true);
            }
        }
        Ok(
            self.has_tree_change && (own.has_tree_change || own.has_content_change)
                || self.has_content_change && own.has_tree_change,
        )
    }
}
