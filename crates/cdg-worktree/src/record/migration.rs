//! Converts what formats 1 and 2 knew about a directory's files.

use cdg_core::HistoryFilter;
use cdg_graph::Frontier;

use super::provenance::DeltaLists;
use super::{Recorder, read_content};
use crate::error::Result;
use crate::git::Conversion;
use crate::migration::has_created_branch;

/// The files that are in memory, and that one git process converts.
const BATCH_FILE_COUNT: usize = 16;

impl Recorder<'_> {
    /// Releases 0.2 and 0.3 made every directory of format 1 the owner of its branch.
    pub(super) fn correct_migrated_ownership(&mut self) -> Result<()> {
        let (layout, document) = (self.capture.get_layout(), self.replica.get_document());
        let branch = layout.get_first_branch();
        if self.state.branches.owned.contains(branch)
            && let Ok(head) = document.get_head(branch)
            && has_created_branch(layout, document, &head)? == Some(false)
        {
            self.state.branches.owned.remove(branch);
            self.update_state(|state| state.branches.has_edits = true)?;
        }
        Ok(())
    }

    /// Releases up to 0.3.1 did not list the deltas that a directory recorded, so all would count as
    /// received. An owner whose files no checkout has ever written has received none.
    pub(super) fn adopt_unlisted_deltas(&mut self) -> Result<()> {
        let (layout, store) = (self.capture.get_layout(), self.replica.get_store());
        let is_upgraded = self.state.actor_tag.is_none()
            && self.state.directory_id.is_none()
            && DeltaLists::new(store, layout, &self.state)
                .list_entries()?
                .is_empty();
        if is_upgraded && self.is_owner() && !self.has_written_files()? {
            let (document, base) = (self.replica.get_document(), &self.state.base);
            // The database of format 1 does not say what it has written.
            if has_created_branch(layout, document, base)?.is_none() {
                self.update_state(|state| state.start_version = state.base.clone())?;
            }
        }
        Ok(())
    }

    /// Makes the next scan record the filter's output for [`Self::list_unfiltered_paths`]. That
    /// would conflict with a teammate's edit, so it waits for the first download.
    pub(super) fn migrate_filtered_files(&mut self) -> Result<()> {
        if !self.capture.may_have_unfiltered_files()?
            || self.replica.get_store().awaits_cluster_id()?
        {
            return Ok(());
        }
        let head = self.replica.get_head()?;
        let outdated_paths = self.list_outdated_paths(&head)?;
        let mut paths = self.list_unfiltered_paths()?;
        for path in Vec::from_iter(paths.extract_if(.., |path| outdated_paths.contains(path))) {
            if self.has_concurrent_conversion(&path, &head)? {
                // The merged text mixes both forms, and the next scan replaces all of it.
                self.state.path_bases.insert(path.clone(), head.clone());
                paths.push(path);
            }
        }
        self.capture.finish_filter_migration(paths)?;
        self.update_state(|_| {})
    }

    /// Returns whether the only change of `path` from its base to `head` is the conversion of a text
    /// that this directory has edited since.
    fn has_concurrent_conversion(&mut self, path: &str, head: &Frontier) -> Result<bool> {
        let (base, document) = (self.state.get_base(path), self.replica.get_document());
        let Some(file) = document.find_file(head, path)? else {
            return Ok(false);
        };
        let mut tips = document.list_history(head, HistoryFilter::File(file.file))?;
        tips.retain(|delta| !document.contains_version(base, &[*delta]).unwrap_or(true));
        let remote = document.get_graph().reduce_frontier(&tips);
        let ancestor = document.intersect_versions(base, &remote)?;
        let (Some(original), Some(mut converted)) = (
            read_content(document, &ancestor, path)?,
            read_content(document, &remote, path)?,
        ) else {
            return Ok(false);
        };
        if converted == original || read_content(document, base, path)?.as_ref() == Some(&original)
        {
            return Ok(false);
        }
        let settings = self.capture.get_settings()?;
        let report = (self.capture).convert_files(
            &settings,
            Conversion::Smudge,
            vec![(path, &mut converted)],
        )?;
        Ok(report.failures.is_empty() && converted == original)
    }

    /// Lists the files that format 1 recorded without their filter, and that the smudge filter does
    /// not restore. Those of git-crypt and git-lfs pass clear text through, so it is a valid stored form.
    pub fn list_unfiltered_paths(&mut self) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for batch in self
            .capture
            .list_unmigrated_filtered_paths()?
            .chunks(BATCH_FILE_COUNT)
        {
            let mut files = Vec::new();
            for path in batch {
                let base = self.state.get_base(path);
                let content = read_content(self.replica.get_document(), base, path)?;
                // Smudging a pointer could download its object.
                let content = content.filter(|content| content.parse_lfs_object_id().is_none());
                files.extend(content.map(|content| (path.as_str(), content)));
            }
            paths.extend(self.capture.select_unrestorable_paths(files)?);
        }
        Ok(paths)
    }
}
