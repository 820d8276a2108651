//! The git changes by which a worktree records how its start version differs from its commit.

use cdg_graph::DeltaId;

use crate::{Document, HistoryFilter, Result, Source};

impl<S: Source> Document<S> {
    /// Returns whether the git change of the record `delta` only defines where its branch starts.
    pub(super) fn defines_start(&mut self, delta: DeltaId) -> Result<bool> {
        Ok(self.follows_fork(delta)? || self.repeats_start_record(delta)?)
    }

    /// Returns whether the git record `delta` equals an earlier start record. Its change then returns
    /// files to the commit at which the branch has started, and is no work of that branch.
    pub fn repeats_start_record(&mut self, delta: DeltaId) -> Result<bool> {
        let mut records = self.list_git_records(&[delta])?;
        let own = records.pop().map(|(_, record)| record);
        for (earlier, record) in records {
            if Some(record) == own && self.is_start_record(&[delta], earlier)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lists the markers of `version` that have merged a version without `delta` into the branch of `delta`,
    /// or into a fork of it from which `version` descends.
    pub fn list_later_merges(
        &mut self,
        version: &[DeltaId],
        delta: DeltaId,
    ) -> Result<Vec<DeltaId>> {
        let (ancestry, mut merges) = (self.list_branch_ancestry(version, &[delta])?, Vec::new());
        for marker in self.list_history(version, HistoryFilter::ForksAndMerges)? {
            if !self.index.graph.is_ancestor(delta, marker) {
                continue;
            }
            let (header, graph) = (self.get_run_structure(marker)?, &self.index.graph);
            if ancestry.iter().any(|(name, _)| *name == header.branch)
                && (header.parents.iter()).any(|&parent| !graph.is_ancestor(delta, parent))
            {
                merges.push(marker);
            }
        }
        Ok(merges)
    }
}
