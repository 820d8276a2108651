//! `version_changed` notifications: the difference between consecutive heads that were published.

use std::sync::Arc;

use cdg_client::{Listener, Replica};
use cdg_core::{FileDiff, Unit};
use cdg_graph::Frontier;

use super::error::Result;
use super::output::JsonObject;
use super::parameters::{BranchParameter, Parameters};

pub struct Subscription {
    /// Without it, the subscription follows the current branch.
    fixed_branch: Option<String>,
    branch: String,
    version: Frontier,
    redaction_count: usize,
    unit: Unit,
    _listener: Listener,
}

#[derive(serde::Serialize)]
struct FileChange {
    /// The path at the new version, or the last path of a removed file.
    path: Arc<str>,
    /// The path at the previous version; `null` for a new file.
    old_path: Option<Arc<str>>,
    removed: bool,
    /// Whether the file has no text at the new version.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    binary: bool,
    splices: Vec<(u64, u64, String)>,
}

impl From<FileDiff> for FileChange {
    fn from(diff: FileDiff) -> Self {
        let binary = diff.new.as_ref().is_some_and(|entry| entry.blob.is_some());
        let old_path = diff.old.map(|entry| entry.path);
        let new_path = diff.new.map(|entry| entry.path);
        Self {
            removed: new_path.is_none(),
            path: new_path
                .or(old_path.clone())
                .expect("a changed file exists in one of the versions"),
            old_path,
            binary,
            splices: diff.splices,
        }
    }
}

#[derive(serde::Deserialize)]
pub struct Subscribe {
    since: Option<Frontier>,
}

impl Subscription {
    /// Starts at the `since` parameter, or else where `previous` stands, or else at the head.
    /// `listener` wakes the background thread after each commit.
    pub fn new(
        replica: &mut Replica,
        parameters: &Parameters,
        previous: Option<&Self>,
        listener: Listener,
    ) -> Result<Self> {
        let BranchParameter {
            branch: fixed_branch,
        } = parameters.parse()?;
        let Subscribe { since } = parameters.parse()?;
        let branch = (fixed_branch.as_deref())
            .unwrap_or(replica.get_branch())
            .to_owned();
        let document = replica.read()?;
        let head = document.get_head(&branch)?;
        let (version, redaction_count) = match (since, previous) {
            // Any redaction may have arrived after the caller read that version.
            (Some(since), _) => (since, 0),
            (None, Some(previous)) => (previous.version.clone(), previous.redaction_count),
            (None, None) => (head, document.get_redaction_count()),
        };
        // It reports an unknown delta.
        document.contains_version(&version, &[])?;
        Ok(Self {
            fixed_branch,
            branch,
            version,
            redaction_count,
            unit: parameters.get_unit()?,
            _listener: listener,
        })
    }

    /// Returns the parameters of a notification if the head or the branch has changed.
    pub fn poll_change(&mut self, replica: &mut Replica) -> Result<Option<JsonObject>> {
        let branch = (self.fixed_branch.as_deref())
            .unwrap_or(replica.get_branch())
            .to_owned();
        let head = replica.read()?.get_head(&branch)?;
        let redaction_count = replica.get_document().get_redaction_count();
        let is_redacted = redaction_count != self.redaction_count;
        if head == self.version && branch == self.branch && !is_redacted {
            return Ok(None);
        }
        let diffs = replica
            .get_document()
            .diff_versions(&self.version, &head, self.unit)?;
        let files: Vec<FileChange> = diffs.into_iter().map(FileChange::from).collect();
        self.branch = branch;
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
