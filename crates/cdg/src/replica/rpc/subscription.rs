//! `version_changed` notifications: the difference between consecutive heads that were published.

use std::sync::Arc;

use cdg_client::{Listener, Replica};
use cdg_core::{FileDiff, Unit};
use cdg_graph::Frontier;

use super::error::Result;
use super::output::JsonObject;

pub struct Subscription {
    branch: String,
    version: Frontier,
    redaction_count: usize,
    pub unit: Unit,
    _listener: Listener,
}

#[derive(serde::Serialize)]
struct FileChange {
    /// The path at the new version, or the last path of a removed file.
    path: Arc<str>,
    /// The path at the previous version; `null` for a new file.
    old_path: Option<Arc<str>>,
    removed: bool,
    splices: Vec<(u64, u64, String)>,
}

impl From<FileDiff> for FileChange {
    fn from(diff: FileDiff) -> Self {
        let old_path = diff.old.map(|entry| entry.path);
        let new_path = diff.new.map(|entry| entry.path);
        Self {
            removed: new_path.is_none(),
            path: new_path
                .or(old_path.clone())
                .expect("a changed file exists in one of the versions"),
            old_path,
            splices: diff.splices,
        }
    }
}

impl Subscription {
    /// Starts at the current head. `listener` wakes the background thread after each commit.
    pub fn new(replica: &mut Replica, unit: Unit, listener: Listener) -> Result<Self> {
        Ok(Self {
            version: replica.get_head()?,
            branch: replica.get_branch().to_owned(),
            redaction_count: replica.get_document().get_redaction_count(),
            unit,
            _listener: listener,
        })
    }

    /// Returns the parameters of a notification if the head or the branch has changed.
    pub fn poll_change(&mut self, replica: &mut Replica) -> Result<Option<JsonObject>> {
        let head = replica.get_head()?;
        let redaction_count = replica.get_document().get_redaction_count();
        let is_redacted = redaction_count != self.redaction_count;
        if head == self.version && replica.get_branch() == self.branch && !is_redacted {
            return Ok(None);
        }
        let diffs = replica
            .get_document()
            .diff_versions(&self.version, &head, self.unit)?;
        let files: Vec<FileChange> = diffs.into_iter().map(FileChange::from).collect();
        replica.get_branch().clone_into(&mut self.branch);
        self.redaction_count = redaction_count;
        let previous_version = std::mem::replace(&mut self.version, head);
        let parameters = JsonObject::default()
            .with("branch", &self.branch)
            .with("version", &self.version)
            .with("previous_version", previous_version)
            .with("redacted", is_redacted)
            .with("files", files);
        Ok(Some(parameters))
    }
}
