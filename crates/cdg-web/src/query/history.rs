//! Branches, their heads and their history.

use cdg_client::holds::{is_held_branch, parse_held_branch};
use cdg_core::{HistoryFilter, MAIN_BRANCH};
use cdg_delta::Operation;
use cdg_graph::{DeltaId, Frontier};
use serde_json::json;

use super::{QueryReader, Result};

impl QueryReader<'_> {
    pub(super) fn get_status(&mut self, branch: &str) -> Result {
        let document = &mut *self.document;
        let mut branches = document.list_branches();
        branches.retain(|name| **name == *branch || !is_held_branch(name));
        Ok(json!({
            "head": document.get_head(branch)?,
            "branches": branches,
            "delta_count": document.get_graph().get_delta_count(),
            "redaction_count": document.get_redaction_count(),
            "pending_transcript_bytes": document.get_source().get_counts()?.pending_transcript_bytes,
            "sync_error": self.sync_error,
        }))
    }

    /// Returns the branch of `version`, or else of the first file change of `message`, or else of `message`.
    pub(super) fn find_branch(&mut self, version: &[DeltaId], message: Option<DeltaId>) -> Result {
        let (document, mut version) = (&mut *self.document, version.to_vec());
        let is_from_message = version.is_empty();
        if let Some(message) = message.filter(|_| is_from_message) {
            version = vec![message];
            let frontier = document.get_graph().get_frontier();
            for delta in document.list_history(&frontier, HistoryFilter::Cause(message))? {
                let operation = document.get_run_structure(delta)?.operation;
                if !matches!(
                    operation,
                    Operation::ExtendMessage { .. }
                        | Operation::SetMessageParent { .. }
                        | Operation::Fork
                        | Operation::Merge { .. }
                ) {
                    version = vec![delta];
                    break;
                }
            }
        }
        for &tip in &version {
            let branch = document.get_run_structure(tip)?.branch;
            // A directory's version has its holds, and its live head is that of their target.
            if is_held_branch(&branch) && !is_from_message {
                let mut names = document.list_branches().into_iter();
                if let Some(target) = names.find(|name| parse_held_branch(&branch, name).is_some())
                {
                    return Ok(json!(target));
                }
            }
            // A redaction is a tip on `main` in the versions of any branch.
            if *branch != *MAIN_BRANCH {
                return Ok(json!(branch));
            }
        }
        Ok(MAIN_BRANCH.into())
    }

    pub(super) fn describe_delta(&mut self, delta: DeltaId) -> Result {
        let structure = self.document.get_run_structure(delta)?;
        let header = self.document.get_run_header(delta);
        Ok(json!({
            "delta": delta,
            "authorship": self.read_authorship(delta, structure.author)?,
            "time": self.allow_missing_transcript(header)?.map(|header| header.time_ms),
            "branch": structure.branch,
        }))
    }

    pub(super) fn get_history_step(
        &mut self,
        head: &Frontier,
        version: &[DeltaId],
        index: Option<usize>,
    ) -> Result {
        if self.cache.history.0 != *head {
            let mut timeline = self.document.build_timeline(head)?;
            self.document.join_restored_text(&mut timeline);
            self.cache.history = (head.clone(), timeline);
        }
        let (graph, timeline) = (self.document.get_graph(), &self.cache.history.1);
        let index = index.unwrap_or_else(|| {
            let last_id = version.iter().max_by_key(|&&id| (graph.get_depth(id), id));
            last_id.map_or(0, |&id| {
                timeline.count_entries_through(graph, id).saturating_sub(1)
            })
        });
        let (step_count, delta) = (
            timeline.get_entry_count(),
            timeline.find_entry(graph, index),
        );
        let step = delta.map(|delta| self.describe_delta(delta)).transpose()?;
        let mut is_held = false;
        for &tip in version {
            is_held |= is_held_branch(&self.document.get_run_structure(tip)?.branch)
                && !self.document.contains_version(head, &[tip])?;
        }
        Ok(json!({ "index": index, "step_count": step_count, "step": step, "is_held": is_held }))
    }

    pub(super) fn list_markers(&mut self, limit: usize) -> Result {
        let frontier = self.document.get_graph().get_frontier();
        let ids = self
            .document
            .list_history(&frontier, HistoryFilter::ForksAndMerges)?;
        let (mut items, mut has_more) = (Vec::new(), false);
        for &id in ids.iter().rev() {
            let header = self.document.get_run_structure(id)?;
            if is_held_branch(&header.branch) {
                continue;
            }
            has_more = items.len() == limit;
            if has_more {
                break;
            }
            let (kind, source_branch) = match (header.operation, header.parents.last()) {
                (Operation::Merge { source_branch }, _) => ("merge", Some(source_branch)),
                (_, Some(&parent)) => (
                    "fork",
                    Some(self.document.get_run_structure(parent)?.branch),
                ),
                (_, None) => ("fork", None),
            };
            let mut marker = self.describe_delta(id)?;
            marker["version"] = match kind {
                "merge" => json!(self.document.find_merge_result(id)?),
                _ => json!([id]),
            };
            (marker["kind"], marker["source_branch"]) = (kind.into(), json!(source_branch));
            items.push(marker);
        }
        Ok(json!({ "items": items, "has_more": has_more }))
    }
}
