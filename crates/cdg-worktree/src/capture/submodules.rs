//! The submodules that are not checked out or not recorded. The thread's files there
//! are not on this disk, so they have no index entries.

use std::collections::{BTreeMap, BTreeSet};

use super::Capture;
use super::index_editor::IndexEditor;
use crate::disk::{is_within_path, join_path, list_ancestors};
use crate::error::Result;
use crate::git::{Settings, is_in_submodule};

/// The paths that have lost their index entries with their submodule, until they are on disk again.
const ABSENT_PATHS_KEY: &str = "absent_submodule_paths";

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
