//! Applies the [overlays](crate::overlays) of a nested git worktree.
//!
//! Invariant: while a path has an overlay, its file in the directory's base is the disk's file,
//! converted by that overlay. An overlay ends in one of three ways:
//!
//! - A change touches it. It is then recorded first, as a change by git that repeats the start record.
//! - Git writes it to the disk, from a commit that the parent has.
//! - A checkout writes the branch's file, because that has changed, or the overlays are released.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::GitRecord;
use cdg_graph::{DeltaId, Frontier};

use super::files::plan_updates;
use super::{Origin, Recorder, read_content};
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::overlays::{Overlay, read_overlays};
use crate::renames::ProvenMoves;

impl Recorder<'_> {
    fn read_start_record(&mut self) -> Result<(DeltaId, GitRecord)> {
        let start = (self.state.overlays.start).expect("overlays have a start");
        let mut records = self.replica.get_document().list_git_records(&[start])?;
        let (_, record) = records.pop().expect("the start is a git record");
        Ok((start, GitRecord::clone(&record)))
    }

    /// Reads the overlay of each of `paths` that has one. If git has deleted the commit, its files count
    /// as absent: an edit then creates its file again, and conflicts with the parent's.
    pub(super) fn read_overlays<'p>(
        &mut self,
        paths: impl Iterator<Item = &'p String>,
    ) -> Result<BTreeMap<String, Overlay>> {
        let overlaid_paths = &self.state.overlays.paths;
        let paths = BTreeSet::from_iter(paths.filter_map(|path| overlaid_paths.get(path).cloned()));
        if paths.is_empty() {
            return Ok(BTreeMap::new());
        }
        let (start, record) = self.read_start_record()?;
        let (document, mut overlays) = (self.replica.get_document(), BTreeMap::new());
        if let Some(repository) = self.capture.get_layout().open_repository()
            && let Some(commit) = repository.resolve_commit(&record.commit)?
        {
            overlays = read_overlays(document, &[start], (&repository, &commit), &paths)?;
        }
        for path in paths {
            if let Entry::Vacant(entry) = overlays.entry(path) {
                let (committed, start) = (None, read_content(document, &[start], entry.key())?);
                entry.insert(Overlay { committed, start });
            }
        }
        Ok(overlays)
    }

    /// Replaces the disk's content in `changes` by the branch's, and ends each overlay that they touch.
    /// Call it before comparing them with any version. `git_commit` is `HEAD`, if git has made them.
    pub(super) fn apply_overlays(
        &mut self,
        changes: &mut [FileChange],
        git_commit: Option<&str>,
        time_ms: u64,
    ) -> Result<()> {
        if self.state.overlays.is_empty() || changes.is_empty() {
            return Ok(());
        }
        // Git's deferred files precede `changes`, and may end overlays.
        self.create_deferred_branch()?;
        let mut overlays = self.read_overlays(changes.iter().map(|change| &change.path))?;
        if let Some(commit) = git_commit {
            for path in self.list_checked_out_overlays(&overlays, changes, commit)? {
                self.state.overlays.remove_path(&path);
                overlays.remove(&path);
            }
        }
        let (mut touched_paths, mut converted_files) = (BTreeSet::new(), Vec::new());
        for (index, FileChange { path, content }) in changes.iter().enumerate() {
            match (overlays.get(path)).map(|overlay| overlay.convert_to_branch(content)) {
                Some(Some(converted)) => converted_files.push((index, converted)),
                Some(None) => drop(touched_paths.insert(path.clone())),
                None if content.is_none() => {}
                None => touched_paths.extend(self.state.overlays.list_nested_paths(path)),
            }
        }
        self.record_overlays(touched_paths, time_ms)?;
        for (index, converted) in converted_files {
            if self.state.overlays.paths.contains(&changes[index].path) {
                changes[index].content = converted;
            }
        }
        Ok(())
    }

    /// Lists those of `overlays` that git has written in `changes`, and that the merge base of `commit`
    /// and the parent's `HEAD` has too. Text from elsewhere, such as a stash, is the worktree's own change.
    fn list_checked_out_overlays(
        &self,
        overlays: &BTreeMap<String, Overlay>,
        changes: &[FileChange],
        commit: &str,
    ) -> Result<Vec<String>> {
        let has_overlay = |path: &String, file: &Option<FileContent>| {
            (overlays.get(path)).is_some_and(|overlay| overlay.is_contained_in(file))
        };
        let changes = (changes.iter()).filter(|change| has_overlay(&change.path, &change.content));
        let paths = BTreeSet::from_iter(changes.map(|change| change.path.clone()));
        if !paths.is_empty()
            && let Some(parent) = self.capture.get_layout().find_parent()?
            && let Some(repository) = parent.open_repository()
            && let Some(shared_commit) = repository.find_merge_base(commit, "HEAD")
        {
            let mut files = repository.read_paths(&shared_commit, &paths)?;
            files.retain(|path, file| has_overlay(path, file));
            return Ok(files.into_keys().collect());
        }
        Ok(Vec::new())
    }

    /// Makes the directory's base have the disk's file at `path`, so that their offsets are equal.
    pub fn record_overlay(&mut self, path: &str) -> Result<()> {
        self.create_deferred_branch()?;
        let paths = self.state.overlays.paths.get(path).cloned();
        self.record_overlays(paths.into_iter().collect(), get_time_ms())
    }

    /// Records the overlays of `paths` as a change by git, which a merge takes for a part of its base.
    fn record_overlays(&mut self, paths: BTreeSet<String>, time_ms: u64) -> Result<()> {
        if paths.is_empty() {
            return Ok(());
        }
        let ((start, record), mut changes) = (self.read_start_record()?, Vec::new());
        for (path, overlay) in self.read_dependent_overlays(start, paths)? {
            let version = self.state.get_shown_version(&path);
            let file = read_content(self.replica.get_document(), &version, &path)?;
            let content = overlay.convert_to_disk(&file).unwrap_or(overlay.committed);
            changes.push(FileChange { path, content });
        }
        // The state is saved with the change.
        (changes.iter()).for_each(|change| self.state.overlays.remove_path(&change.path));
        self.record_changes(changes, &Origin::Git(&record, &[]), time_ms)?;
        self.update_state(|_| {})
    }

    /// Reads the overlays of `paths`, and of the paths that must change with them: the
    /// other half of a rename, and the files of a directory that replaces a file, or the reverse.
    fn read_dependent_overlays(
        &mut self,
        start: DeltaId,
        mut paths: BTreeSet<String>,
    ) -> Result<BTreeMap<String, Overlay>> {
        let mut overlays = self.read_overlays(paths.iter())?;
        let is_tree_change =
            |overlay: &Overlay| overlay.committed.is_none() || overlay.start.is_none();
        if overlays.values().any(is_tree_change) {
            overlays = self.read_overlays(self.state.overlays.paths.clone().iter())?;
        }
        let changes = Vec::from_iter(overlays.iter().map(|(path, overlay)| FileChange {
            path: path.clone(),
            content: overlay.committed.clone(),
        }));
        let document = self.replica.get_document();
        let mut other_halves = BTreeMap::<_, Vec<_>>::new();
        for update in plan_updates(document, &[start], &changes, &ProvenMoves::new())? {
            if let (Some((old, _)), Some((new, _))) = (update.old, update.new) {
                other_halves
                    .entry(old.clone())
                    .or_default()
                    .push(new.clone());
                other_halves.entry(new).or_default().push(old);
            }
        }
        let mut pending_paths = Vec::from_iter(paths.iter().cloned());
        while let Some(path) = pending_paths.pop() {
            let mut dependent_paths = other_halves.remove(&path).unwrap_or_default();
            dependent_paths.append(&mut self.state.overlays.list_nested_paths(&path));
            dependent_paths.retain(|path| paths.insert(path.clone()));
            pending_paths.append(&mut dependent_paths);
        }
        overlays.retain(|path, _| paths.contains(path));
        Ok(overlays)
    }

    /// Returns the disk's file for the branch's `file` at `path`.
    pub(super) fn convert_to_disk(
        &mut self,
        path: &String,
        file: Option<FileContent>,
    ) -> Result<Option<FileContent>> {
        let overlay = self.read_overlays([path].into_iter())?.remove(path);
        Ok((overlay.and_then(|overlay| overlay.convert_to_disk(&file))).unwrap_or(file))
    }

    /// Removes from `paths`, which a checkout of `target` is about to write, the overlaid files that it
    /// does not change. Returns the overlaid ones that remain.
    pub(super) fn skip_overlaid_files(
        &mut self,
        paths: &mut BTreeSet<String>,
        target: &Frontier,
    ) -> Result<BTreeSet<String>> {
        let mut written_paths = &self.state.overlays.paths & paths;
        if written_paths.is_empty() || self.state.overlays.is_released {
            return Ok(written_paths);
        }
        let document = self.replica.get_document();
        let redacted_paths = BTreeSet::from_iter(document.list_redacted_paths(target)?);
        for path in written_paths.clone() {
            let recorded = read_content(document, self.state.get_base(&path), &path)?;
            if recorded == read_content(document, target, &path)?
                && !redacted_paths.contains(path.as_str())
                && !self.state.emptied_paths.contains(&path)
            {
                paths.remove(&path);
                written_paths.remove(&path);
            }
        }
        Ok(written_paths)
    }
}
