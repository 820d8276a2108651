//! The submodules that are not checked out or not recorded. The thread's files there
//! are not on this disk, so they have no index entries.
//!
//! Invariant: once git no longer has its submodule, such a file is on disk, recorded as removed, or
//! listed. It is listed if the submodule left with `HEAD`: git would not write the file on a return.

use std::collections::{BTreeMap, BTreeSet};

use super::Capture;
use super::disk_state::DiskState;
use super::index_editor::IndexEditor;
use crate::disk::content::FileChange;
use crate::disk::{is_within_path, join_path, list_ancestors};
use crate::error::Result;
use crate::git::{MovementKind, Settings, is_in_submodule};

/// The paths that have lost their index entries with their submodule, until they are on disk again.
const ABSENT_PATHS_KEY: &str = "absent_submodule_paths";
/// The absent submodules that left with `HEAD`, each with whether `cdg add` has confirmed its removal.
const DEPARTED_ROOTS_KEY: &str = "departed_submodules";
const DEPARTED_REASON: &str = "it is a submodule that this commit lacks, and its files stay in the thread; `cdg add` records their removal";

type DepartedRoots = BTreeMap<String, bool>;

impl Capture {
    /// Lists the path of each submodule, and whether it is recorded. In a fork, each is an ordinary
    /// directory unless it is excluded.
    pub(super) fn list_submodule_states(&self, settings: &Settings) -> BTreeMap<String, bool> {
        match self.get_checkout() {
            Some(_) => settings.list_submodule_states(),
            None => BTreeMap::from_iter(
                (settings.list_excluded_submodules()).map(|path| (path.clone(), false)),
            ),
        }
    }

    pub(super) fn is_recorded_submodule(&self, path: &str) -> Result<bool> {
        Ok(self.list_submodule_states(&self.get_settings()?).get(path) == Some(&true))
    }

    fn list_absent_submodules(&self, settings: &Settings) -> Vec<String> {
        let states = self.list_submodule_states(settings).into_iter();
        Vec::from_iter(states.filter_map(|(path, is_recorded)| (!is_recorded).then_some(path)))
    }

    pub(super) fn remove_absent_submodules(
        &self,
        index: &mut IndexEditor<'_>,
        settings: &Settings,
    ) -> Result<()> {
        let absent_paths = self.list_absent_submodules(settings);
        if absent_paths.is_empty() {
            return Ok(());
        }
        let mut removed_paths = Vec::new();
        for directory in self.database.list_directories()? {
            if absent_paths
                .iter()
                .any(|path| is_within_path(&directory, path))
            {
                let record = index.get_directory(&directory)?;
                removed_paths.extend(record.files.keys().map(|name| join_path(&directory, name)));
                record.files.clear();
                record.fingerprint = Default::default();
            }
        }
        self.database
            .run_transaction(|| self.add_paths(ABSENT_PATHS_KEY, removed_paths))
    }

    /// Adds to `state` the removals of the files whose absent submodule git no longer has.
    pub(super) fn add_removed_submodule_files(&self, state: &mut DiskState) -> Result<()> {
        let (Some(repository), Some(old), true) =
            (self.get_checkout(), &state.old_git, state.is_complete)
        else {
            return Ok(());
        };
        let mut paths = self.load_paths(ABSENT_PATHS_KEY)?;
        if paths.is_empty() {
            return Ok(());
        }
        let states = self.get_settings()?.list_submodule_states();
        let mut departed_roots = self.load_departed_roots()?;
        let mut removed_roots =
            BTreeSet::from_iter(old.list_submodules().map(|known| known.path.clone()));
        removed_roots.retain(|root| !states.contains_key(root));
        if !removed_roots.is_empty() {
            for change in repository.list_repository_changes([old, &state.new_git]) {
                let movements = change.repository.list_movements(change.old, change.new)?;
                if change.old.head != change.new.head
                    && movements
                        .iter()
                        .any(|movement| movement.kind != MovementKind::Commit)
                {
                    departed_roots.extend(removed_roots.iter().map(|root| (root.clone(), false)));
                }
            }
        }
        departed_roots.retain(|root, is_confirmed| {
            removed_roots.extend(is_confirmed.then(|| root.clone()));
            !(*is_confirmed || states.contains_key(root))
                && paths.iter().any(|path| is_within_path(path, root))
        });
        paths.retain(|path| !is_in_submodule(path, departed_roots.keys()));
        state.skipped.extend(
            departed_roots
                .keys()
                .map(|root| (root.clone(), DEPARTED_REASON.to_owned())),
        );
        state.departed_submodules = Some(departed_roots);
        paths.retain(|path| {
            match states
                .iter()
                .rfind(|(root, _)| is_in_submodule(path, [*root]))
            {
                Some((_, is_recorded)) => *is_recorded && is_in_submodule(path, &removed_roots),
                None => true,
            }
        });
        // A submodule is also missing from `states` while `.gitmodules` has conflict markers.
        let directories = paths.iter().flat_map(|path| list_ancestors(path).skip(1));
        let directories =
            BTreeSet::from_iter(directories.filter(|path| !states.contains_key(*path)));
        let entries = repository.list_index_entries(&directories)?.into_iter();
        let gitlinks =
            Vec::from_iter(entries.filter_map(|entry| entry.mode.is_none().then_some(entry.path)));
        paths.retain(|path| !is_in_submodule(path, &gitlinks));
        let mut removed_paths = paths.clone();
        for change in &state.changes {
            removed_paths.remove(&change.path);
        }
        let removed_paths = removed_paths
            .into_iter()
            .filter(|path| !self.has_file(path));
        state.changes.extend(removed_paths.map(|path| FileChange {
            path,
            content: None,
        }));
        state
            .changes
            .sort_by(|left, right| left.path.cmp(&right.path));
        state.former_submodule_paths = Vec::from_iter(paths);
        Ok(())
    }

    fn load_departed_roots(&self) -> Result<DepartedRoots> {
        Ok((self.database.get_value(DEPARTED_ROOTS_KEY)?).unwrap_or_default())
    }

    /// Makes the next scan remove the files of a listed submodule at `path`. Returns whether there is one.
    pub(super) fn confirm_submodule_removal(&self, path: &str) -> Result<bool> {
        let mut roots = self.load_departed_roots()?;
        if roots.insert(path.to_owned(), true).is_none() {
            return Ok(false);
        }
        self.database.set_value(DEPARTED_ROOTS_KEY, &roots)?;
        Ok(true)
    }

    /// Call this inside the database transaction that spools the changes of `state`.
    pub(super) fn save_submodule_removals(&self, state: &DiskState) -> Result<()> {
        if let Some(roots) = &state.departed_submodules {
            self.database.set_value(DEPARTED_ROOTS_KEY, roots)?;
        }
        if state.former_submodule_paths.is_empty() {
            return Ok(());
        }
        let mut paths = self.load_paths(ABSENT_PATHS_KEY)?;
        paths.retain(|path| state.former_submodule_paths.binary_search(path).is_err());
        self.database.set_value(ABSENT_PATHS_KEY, &paths)
    }

    /// Lists the files that are missing from a submodule that is recorded again, among those for which
    /// `has_file` is true. Git restores only the files of the submodule's commit.
    pub fn list_missing_submodule_files(
        &self,
        mut has_file: impl FnMut(&str) -> Result<bool>,
    ) -> Result<Vec<String>> {
        let absent_paths = self.load_paths(ABSENT_PATHS_KEY)?;
        if absent_paths.is_empty() {
            return Ok(Vec::new());
        }
        let states = self.get_settings()?.list_submodule_states();
        let (mut missing_paths, mut resolved_paths) = (Vec::new(), Vec::new());
        for path in absent_paths {
            let innermost = (states.iter()).rfind(|(root, _)| is_in_submodule(&path, [*root]));
            if innermost.is_some_and(|(_, is_recorded)| *is_recorded) {
                match !self.has_file(&path) && has_file(&path)? {
                    true => missing_paths.push(path),
                    false => resolved_paths.push(path),
                }
            }
        }
        self.remove_paths(ABSENT_PATHS_KEY, &resolved_paths)?;
        Ok(missing_paths)
    }

    /// Returns those of `paths` that a checkout must not write. Git clones a submodule only into an empty directory.
    pub fn select_absent_submodule_paths(&self, paths: &BTreeSet<String>) -> Result<Vec<String>> {
        let absent_paths = self.list_absent_submodules(&self.get_settings()?);
        let paths = paths
            .iter()
            .filter(|path| is_in_submodule(path, &absent_paths));
        Ok(paths.cloned().collect())
    }

    /// Returns the settings with which a checkout writes the files for which `has_file` is true, among
    /// `paths`. In a fork, it creates their submodules' directories, without which git converts nothing.
    pub fn prepare_submodules(
        &self,
        paths: &BTreeSet<String>,
        mut has_file: impl FnMut(&str) -> Result<bool>,
    ) -> Result<Settings> {
        loop {
            let (settings, mut has_new_directory) = (self.get_settings()?, false);
            let states = settings.list_submodule_states().into_iter();
            for (directory, _) in
                states.filter(|(_, is_open)| !is_open && self.get_checkout().is_none())
            {
                let root = self.open_root()?;
                for path in paths
                    .iter()
                    .filter(|path| is_in_submodule(path, [&directory]))
                {
                    // The write reports a directory that cannot be created.
                    if !matches!(root.open_descendant(&directory, false), Ok(None)) {
                        break;
                    }
                    has_new_directory |= has_file(path)?
                        && matches!(root.open_descendant(&directory, true), Ok(Some(_)));
                }
            }
            if !has_new_directory {
                return Ok(settings);
            }
        }
    }

    /// Adds a warning, and returns `true`, if `path` is in a nested checkout that is not recorded.
    pub fn report_nested_checkout(&self, path: &str) -> Result<bool> {
        let (root, settings) = (self.layout.get_root(), self.get_settings()?);
        let excluded_paths =
            Vec::from_iter(settings.list_excluded_submodules().map(String::as_str));
        for directory in list_ancestors(path).skip(1) {
            if excluded_paths.contains(&directory)
                || (root.join(directory).join(".git").exists()
                    && !self.is_recorded_submodule(directory)?)
            {
                let message = format!(
                    "an agent's edits in the nested checkout {directory} are not recorded; run `cdg init` there"
                );
                self.database.add_warning(&message, 1)?;
                return Ok(true);
            }
        }
        Ok(false)
    }
}
