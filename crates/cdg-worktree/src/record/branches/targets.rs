//! Selects the version that the disk should show. A guest's stops before its owner's next git change.

use cdg_core::{HistoryFilter, MAIN_BRANCH};
use cdg_delta::Operation;
use cdg_graph::Frontier;

use super::{Departure, DepartureCause};
use crate::error::Result;
use crate::git_records::{find_first_import, list_git_changes};
use crate::record::Recorder;
use crate::record::duplicates::{has_duplicates, reconcile_changes};
use crate::state_files::generate_id;

impl Recorder<'_> {
    /// Returns the version that the disk should show, or `None` if it follows no branch.
    pub(in crate::record) fn prepare_target(&mut self) -> Result<Option<Frontier>> {
        // Its delta has arrived since the last recording. The next one leaves the branch.
        if self.has_clone()? {
            return Ok(None);
        }
        self.finish_copy()?;
        if std::mem::take(&mut self.state.is_source_name_shared) {
            self.update_state(|state| state.source_name = Some(generate_id()))?;
        }
        if self.state.branches.deferred.is_some() {
            if self.replica.get_document().get_redaction_count() == self.state.redaction_count {
                return Ok(None);
            }
            self.create_deferred_branch()?;
        }
        let (head, base) = (self.replica.get_head()?, self.state.base.clone());
        let has_own_work = self.capture.get_checkout().is_some() || self.state.branches.has_edits;
        if head != base
            && has_own_work
            && !self.state.branches.is_deferred()
            && let Some(version) = self.find_foreign_git_change(&head)?
        {
            let left_branch = self.replica.get_branch().to_owned();
            self.update_state(|state| {
                state.branches.pinned_version = Some(version);
                state.branches.departure =
                    Some(Departure::new(left_branch, DepartureCause::OwnerGit));
            })?;
        }
        let local_version = self.merge_path_bases()?;
        let Some(pinned_version) = self.state.branches.pinned_version.clone() else {
            return reconcile_changes(self.replica, &local_version, &head).map(Some);
        };
        let version = self.join_versions([&pinned_version, &local_version]);
        if version == pinned_version || version == local_version {
            return Ok(Some(version));
        }
        self.create_deferred_branch()?;
        Ok(Some(self.replica.get_head()?))
    }

    /// Returns `version`. If that is the head, and has duplicates that the next checkout would delete,
    /// it deletes them first: those that a directory has shown count as its user's text.
    pub fn deduplicate_head(&mut self, version: &Frontier) -> Result<Frontier> {
        let base = self.state.base.clone();
        if *version != self.replica.get_head()? || self.restrict_to_branch(base.clone())? != base {
            return Ok(version.clone());
        }
        for &tip in version.iter() {
            let document = self.replica.get_document();
            let is_concurrent = !document.contains_version(&base, &[tip])?
                && !document.contains_version(&[tip], &base)?;
            if is_concurrent && has_duplicates(document, [&base, &[tip]])? {
                return reconcile_changes(self.replica, &base, version);
            }
        }
        Ok(version.clone())
    }

    /// Moves to a branch of its own at once, if the next checkout would stop following this one.
    pub fn leave_foreign_branch(&mut self) -> Result<()> {
        let head = self.replica.get_head()?;
        if !self.state.branches.is_deferred() {
            self.state.branches.pinned_version = self.find_foreign_git_change(&head)?;
        }
        self.create_deferred_branch()
    }

    /// If another directory's git may have changed this branch, returns the version before that.
    pub(in crate::record) fn find_foreign_git_change(
        &mut self,
        head: &Frontier,
    ) -> Result<Option<Frontier>> {
        let known = self.join_versions([
            &self.state.base.clone(),
            &self.state.branches.accepted.clone(),
        ]);
        let (branch, is_checkout) = (
            self.replica.get_branch().to_owned(),
            self.capture.get_checkout().is_some(),
        );
        let first_discard = self.list_foreign_discards(head)?.into_iter().next();
        let document = self.replica.get_document();
        let own_commit = find_first_import(document, &known)?.map(|(_, commit)| commit);
        // Two directories that were offline have started this thread, or this branch, at once.
        let imports = document.list_imports(head)?.into_iter();
        let mut deltas = Vec::from_iter(
            imports
                .filter(|(_, commit)| Some(&**commit) != own_commit.as_deref())
                .map(|(delta, _)| delta),
        );
        if (is_checkout || self.state.branches.owned.contains(&branch)) && branch != MAIN_BRANCH {
            deltas.extend(document.list_history(head, HistoryFilter::ForksAndMerges)?);
        }
        let changes = list_git_changes(document, head)?;
        deltas.extend(changes.into_iter().map(|(delta, _)| delta));
        for delta in deltas {
            if document.contains_version(&known, &[delta])? {
                continue;
            }
            let header = document.get_run_structure(delta)?;
            match header.operation {
                _ if *header.branch != *branch => {}
                Operation::Git { .. } => {
                    if let Some(discard) = &first_discard
                        && document.get_graph().is_ancestor(discard.first_delta, delta)
                    {
                        break;
                    }
                    return Ok(Some(document.get_run_structure(header.cause)?.parents));
                }
                Operation::Import { .. } | Operation::Fork => return Ok(Some(Frontier::default())),
                _ => {}
            }
        }
        Ok(first_discard.map(|discard| discard.parents))
    }
}
