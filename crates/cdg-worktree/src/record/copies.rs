//! Finds the version that a file shows after a directory has joined a thread, or after the directory,
//! its state or its store was copied or restored. A guessed version never causes a deletion.

use std::collections::{BTreeMap, BTreeSet};

use cdg_core::HistoryFilter;
use cdg_graph::{DeltaId, Frontier};

use super::duplicates::{SourceKeys, reconcile_changes};
use super::{Recorder, read_content};
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::lineage::{has_own_line_count, measure_distance, undoes_change};

/// How many of a file's latest versions are compared with the disk of a copy.
const MAX_CANDIDATE_COUNT: usize = 200;

impl Recorder<'_> {
    /// Call this after a complete scan. Once that is recorded, a copy's changes are ordinary edits.
    pub fn finish_copy(&mut self) -> Result<()> {
        if self.state.copied_version.is_some()
            && self.capture.get_database().list_spooled_paths()?.is_empty()
        {
            self.update_state(|state| state.copied_version = None)?;
        }
        Ok(())
    }

    /// A copy is not atomic, so its files can be missing or older than its state. Returns an earlier
    /// version in which the file that is recorded at `recorded_path` is at `path`, and equals `saved`.
    pub(super) fn find_copied_base(
        &mut self,
        recorded_path: &str,
        path: &str,
        saved: Option<&FileContent>,
    ) -> Result<Option<Frontier>> {
        let Some(copied_version) = &self.state.copied_version else {
            return Ok(None);
        };
        let (document, base) = (
            self.replica.get_document(),
            self.state.get_base(recorded_path),
        );
        let recorded = read_content(document, base, recorded_path)?;
        if recorded.as_ref() == saved && path == recorded_path
            || recorded != read_content(document, copied_version, recorded_path)?
        {
            return Ok(None);
        }
        let version = match saved {
            None => Some(Frontier::default()),
            Some(saved) if self.is_saved_after_copy(path, saved) => None,
            Some(saved) => self.find_earlier_version(recorded_path, path, saved)?,
        };
        if version.is_some() {
            let message = "files of this copied or restored directory were missing or outdated, \
                           which is not recorded; if that was intended, repeat it after `cdg sync`";
            self.capture.get_database().add_warning(message, 1)?;
        }
        Ok(version)
    }

    /// Returns whether the file at `path` has `saved`, and was written after the state was copied.
    fn is_saved_after_copy(&self, path: &str, saved: &FileContent) -> bool {
        let layout = self.capture.get_layout();
        let path = layout.get_root().join(path);
        let compare_times = || -> std::io::Result<bool> {
            let copy_time = layout.get_thread_directory().metadata()?.created()?;
            let metadata = path.symlink_metadata()?;
            Ok(metadata.is_file()
                && metadata.modified()? > copy_time
                && std::fs::read(&path)? == saved.bytes)
        };
        compare_times().unwrap_or(false)
    }

    fn find_earlier_version(
        &mut self,
        recorded_path: &str,
        path: &str,
        saved: &FileContent,
    ) -> Result<Option<Frontier>> {
        let mut versions = self.load_older_bases(path)?;
        let (document, base) = (
            self.replica.get_document(),
            self.state.get_base(recorded_path),
        );
        if let Some(file) = document.find_file(base, recorded_path)? {
            let filter = HistoryFilter::File(file.file);
            let deltas = document.list_recent_history(base, filter, None, MAX_CANDIDATE_COUNT)?;
            for delta in deltas.into_iter().rev() {
                versions.push(document.get_run_structure(delta)?.parents);
            }
        }
        for version in versions.into_iter().rev() {
            // A store that was rolled back lacks some of the older bases.
            if version
                .iter()
                .all(|delta| document.get_graph().contains(*delta))
                && document.contains_version(base, &version)?
                && read_content(document, &version, path)?.as_ref() == Some(saved)
            {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }

    /// Lists the changes by another directory's git that the disk does not show, if it has `changes`.
    /// A base that contained one of them would bring it to this disk.
    pub(super) fn list_absent_git_changes(
        &mut self,
        changes: &[FileChange],
    ) -> Result<Vec<DeltaId>> {
        let head = self.replica.get_head()?;
        if self.state.unverified_paths.is_empty() || self.find_foreign_git_change(&head)?.is_none()
        {
            return Ok(Vec::new());
        }
        let document = self.replica.get_document();
        let (mut first_deltas, mut absent_paths) = (BTreeMap::new(), BTreeSet::new());
        let mut absent_changes = Vec::new();
        for change in document.list_unmerged_git_changes(&head, &self.state.base)? {
            let entries = change
                .files
                .into_iter()
                .flat_map(|diff| [diff.old, diff.new]);
            for path in BTreeSet::from_iter(entries.flatten().map(|entry| entry.path)) {
                // A later change may undo an earlier one, as `git stash pop` does.
                let first_delta = *first_deltas.entry(path.clone()).or_insert(change.delta);
                let old = read_content(document, &[first_delta], &path)?;
                let new = read_content(document, &[change.last_delta], &path)?;
                let saved = match changes.binary_search_by_key(&&*path, |change| &change.path) {
                    Ok(index) => changes[index].content.clone(),
                    Err(_) => read_content(document, self.state.get_base(&path), &path)?,
                };
                // The disk may still have a file that was moved or removed before git restored it.
                let recorded = read_content(document, self.state.get_base(&path), &path)?;
                let is_absent = saved.map_or(old.is_none() && new.is_some(), |saved| {
                    measure_distance(old.or(recorded).as_ref(), &saved)
                        < measure_distance(new.as_ref(), &saved)
                });
                match is_absent {
                    true => absent_paths.insert(path),
                    false => absent_paths.remove(&path),
                };
            }
            match absent_paths.is_empty() {
                true => absent_changes.clear(),
                false => absent_changes.push(change.delta),
            }
        }
        Ok(absent_changes)
    }

    /// Returns whether this directory must record the move of `saved` between two paths, although the
    /// thread has a later change at `to`. That change must be the same move, which no base can supply.
    pub(super) fn is_unrecorded_move(
        &mut self,
        [from, to]: [&str; 2],
        saved: &FileContent,
        absent_changes: &[DeltaId],
    ) -> Result<bool> {
        let (head, document) = (self.replica.get_head()?, self.replica.get_document());
        let Some(target) = document.find_file(&head, to)? else {
            return Ok(false);
        };
        let paths = document.list_file_paths(&head, to)?;
        // The files differ if this directory and its original have both recorded the creation.
        let source = document.find_file(self.state.get_base(from), from)?;
        Ok(paths.iter().any(|path| **path == *from)
            && (source.is_some_and(|source| source.file != target.file)
                || self
                    .find_closest_version(to, saved, absent_changes)?
                    .is_none()))
    }

    /// As [`Self::find_closest_version`], without the duplicates of what this directory has already
    /// recorded again. A delta whose version had both copies would count as a decision to keep them.
    pub(super) fn create_closest_base(
        &mut self,
        path: &str,
        saved: &FileContent,
        absent_changes: &[DeltaId],
    ) -> Result<Option<Frontier>> {
        let Some(version) = self.find_closest_version(path, saved, absent_changes)? else {
            return Ok(None);
        };
        let base = self.restrict_to_branch(self.state.get_base(path).clone())?;
        if base.is_empty() {
            return Ok(Some(version));
        }
        let tips = Vec::from_iter(version.iter().copied().filter(|tip| !base.contains(tip)));
        let merged = reconcile_changes(self.replica, &base, &tips)?;
        let document = self.replica.get_document();
        let is_equal =
            read_content(document, &merged, path)? == read_content(document, &version, path)?;
        Ok(Some(if is_equal { merged } else { version }))
    }

    /// Returns the version after the file's base whose content is closest to `saved`, if any is closer.
    /// That is only a guess, so `saved` must have all changes of the version, and the version none of
    /// `absent_changes`.
    pub(super) fn find_closest_version(
        &mut self,
        path: &str,
        saved: &FileContent,
        absent_changes: &[DeltaId],
    ) -> Result<Option<Frontier>> {
        let (head, base) = (self.replica.get_head()?, self.state.get_base(path).clone());
        let document = self.replica.get_document();
        // Another file may have taken the path since the base.
        let entries = [
            document.find_file(&head, path)?,
            document.find_file(&base, path)?,
        ];
        let mut files = Vec::from_iter(entries.into_iter().flatten().map(|entry| entry.file));
        files.dedup();
        let mut candidates = Vec::new();
        for file in files {
            let mut deltas = document.list_history(&head, HistoryFilter::File(file))?;
            deltas.retain(|delta| !document.contains_version(&base, &[*delta]).unwrap_or(true));
            let graph = document.get_graph();
            let deltas = deltas.into_iter().rev().filter(|delta| {
                !(absent_changes.iter()).any(|change| graph.is_ancestor(*change, *delta))
            });
            candidates.extend(deltas.take(MAX_CANDIDATE_COUNT));
        }
        let base_content = read_content(document, &base, path)?;
        let mut closest = (measure_distance(base_content.as_ref(), saved), None);
        for delta in candidates {
            let version = self.join_versions([&base, &delta.into()]);
            let content = read_content(self.replica.get_document(), &version, path)?;
            let size = measure_distance(content.as_ref(), saved);
            if size < closest.0
                && !undoes_change([base_content.as_ref(), content.as_ref(), Some(saved)])
            {
                closest = (size, content.map(|content| (delta, version, content)));
            }
        }
        let Some((delta, version, content)) = closest.1 else {
            return Ok(None);
        };
        // The original may have recorded the pending edits together with later ones, which this
        // directory has not deleted. Recording the pending edits again only gives duplicates.
        let (name, document) = (self.get_source_name().into(), self.replica.get_document());
        if SourceKeys::default()
            .list_keys(document, delta)
            .is_ok_and(|keys| keys.contains(&name))
        {
            let parents = document.get_run_structure(delta)?.parents;
            let earlier = self.join_versions([&base, &parents]);
            let earlier_content = read_content(self.replica.get_document(), &earlier, path)?;
            let texts = [earlier_content.as_ref(), Some(saved), Some(&content)]
                .map(|content| content.and_then(FileContent::as_text).unwrap_or_default());
            if has_own_line_count(texts) {
                return Ok(Some(earlier));
            }
        }
        Ok(Some(version))
    }
}
