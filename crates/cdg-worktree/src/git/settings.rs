//! The parts of git's configuration and index that decide which files are recorded, and how.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;
use std::process::Command;

use cdg_delta::FileMode;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::submodules::{MODULES_FILE_NAME, Submodule};
use super::{ATTRIBUTES_FILE_NAME, Repository, compute_fingerprint, split_fields};
use crate::disk::split_path;
use crate::error::Result;

const SETTING_PATTERN: &str = r"^(core\.(ignorecase|filemode|symlinks|autocrlf|eol|sparsecheckout)|filter\..*\.(clean|process))$";
const INCLUDE_PATTERN: &str = r"^include(if\..*)?\.path$";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Settings {
    pub ignores_case: bool,
    pub ignores_executable_bit: bool,
    /// A symlink is checked out as a regular file that holds its target.
    pub lacks_symlinks: bool,
    /// Line endings may be converted in a file that has no `eol` attribute.
    pub converts_line_endings: bool,
    pub is_sparse: bool,
    pub has_filters: bool,
    /// `core.excludesFile`, or its default.
    pub excludes_file: Option<PathBuf>,
    /// The system's and the user's attributes files. `None` if git may have other sources.
    pub attribute_files: Option<Vec<PathBuf>>,
    /// Git reads these from its index while they are missing from the disk.
    pub tracked_attribute_paths: BTreeSet<String>,
    /// The files that git's configuration includes. They need not exist.
    #[serde(default)]
    included_files: Vec<PathBuf>,
    /// Each with its own settings, if it is checked out and recorded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    submodules: Vec<(Submodule, Option<Settings>)>,
}

impl Settings {
    /// Without a repository, reads the user's configuration, if git is installed.
    pub fn read(repository: Option<&Repository>) -> Result<Self> {
        let query = |arguments: &[&str]| match repository {
            Some(repository) => repository.query(&[&["config"], arguments].concat()),
            None => {
                let mut command = Command::new("git");
                let output = command
                    .args(["config", "--global", "--includes"])
                    .args(arguments)
                    .output();
                let output = output.ok().filter(|output| output.status.success());
                Ok(output.map(|output| String::from_utf8_lossy(&output.stdout).trim().to_owned()))
            }
        };
        let text = query(&["-z", "--type=bool-or-str", "--get-regexp", SETTING_PATTERN])?
            .unwrap_or_default();
        let values: HashMap<_, _> = text
            .split('\0')
            .filter_map(|item| item.split_once('\n'))
            .collect();
        let has_value = |key, value| values.get(key) == Some(&value);
        let excludes_file = query(&["--path", "core.excludesFile"])?;
        let includes = query(&[
            "-z",
            "--show-origin",
            "--path",
            "--get-regexp",
            INCLUDE_PATTERN,
        ])?
        .unwrap_or_default();
        let root = repository
            .map(|repository| repository.root.clone())
            .unwrap_or_default();
        // Each include gives two fields: "file:ORIGIN" and "KEY\nPATH".
        let fields = Vec::from_iter(includes.split('\0'));
        let included_files = fields.chunks_exact(2).filter_map(|fields| {
            let origin = root.join(fields[0].strip_prefix("file:").unwrap_or_default());
            Some(origin.parent()?.join(fields[1].split_once('\n')?.1))
        });
        let mut submodules = Vec::new();
        if let Some(repository) = repository.filter(|found| found.may_have_submodules()) {
            let read_submodule = |submodule: Submodule| {
                let settings = (submodule.open(repository)).map(|inner| Self::read(Some(&inner)));
                Ok((submodule, settings.transpose()?))
            };
            let listed = repository.list_submodules()?.into_par_iter();
            submodules = listed.map(read_submodule).collect::<Result<_>>()?;
        }
        let mut inner_settings = submodules.iter().flat_map(|(_, settings)| settings);
        Ok(Self {
            included_files: included_files.collect(),
            attribute_files: repository.and_then(Repository::list_attribute_files),
            tracked_attribute_paths: BTreeSet::new(),
            ignores_case: has_value("core.ignorecase", "true"),
            ignores_executable_bit: has_value("core.filemode", "false"),
            lacks_symlinks: has_value("core.symlinks", "false"),
            converts_line_endings: has_value("core.autocrlf", "true")
                || has_value("core.autocrlf", "input")
                || has_value("core.eol", "crlf"),
            is_sparse: has_value("core.sparsecheckout", "true"),
            has_filters: values.keys().any(|key| key.starts_with("filter."))
                || inner_settings.any(|settings| settings.has_filters),
            excludes_file: excludes_file
                .map(PathBuf::from)
                .or_else(|| get_user_file("ignore")),
            submodules,
        })
    }

    /// Lists the path of each submodule, and whether it is checked out and recorded.
    pub fn list_submodule_states(&self) -> BTreeMap<String, bool> {
        let submodules = self.submodules.iter();
        BTreeMap::from_iter(
            submodules.map(|(submodule, settings)| (submodule.path.clone(), settings.is_some())),
        )
    }

    /// Lists the paths of the submodules for which [`Submodule::is_excluded`] is true.
    pub fn list_excluded_submodules(&self) -> impl Iterator<Item = &String> {
        let submodules = self.submodules.iter().map(|(submodule, _)| submodule);
        submodules.filter_map(|submodule| submodule.is_excluded().then_some(&submodule.path))
    }

    /// As [`Repository::open_submodules`], but starts no process.
    pub fn open_submodules(&self, outermost: &Repository) -> Vec<Repository> {
        let submodules = self
            .submodules
            .iter()
            .filter(|(_, settings)| settings.is_some());
        Vec::from_iter(submodules.filter_map(|(submodule, _)| submodule.open(outermost)))
    }

    /// Returns the settings of `repository`, which is the outermost one or one of its submodules.
    pub fn select_repository(&self, repository: &Repository) -> &Settings {
        let mut submodules = self.submodules.iter();
        let found = submodules.find(|(submodule, _)| submodule.path == repository.submodule_path);
        found
            .and_then(|(_, settings)| settings.as_ref())
            .unwrap_or(self)
    }

    /// Sets [`Self::tracked_attribute_paths`] from all `tracked_paths`, which include those of submodules.
    pub fn note_attribute_files<'a>(&mut self, tracked_paths: impl Iterator<Item = &'a String>) {
        let paths = tracked_paths.filter(|path| split_path(path).1 == ATTRIBUTES_FILE_NAME);
        self.tracked_attribute_paths = paths.cloned().collect();
        for (submodule, settings) in &mut self.submodules {
            if let Some(settings) = settings {
                let paths = self.tracked_attribute_paths.iter();
                let paths =
                    paths.filter_map(|path| path.strip_prefix(&submodule.path)?.strip_prefix('/'));
                settings.tracked_attribute_paths = paths.map(str::to_owned).collect();
            }
        }
    }

    /// Returns the mode that git commits for a file that has `disk_mode`, and had `stored_mode`.
    pub fn get_stored_mode(&self, disk_mode: FileMode, stored_mode: Option<FileMode>) -> FileMode {
        match (disk_mode, stored_mode) {
            (FileMode::Symlink, _) => disk_mode,
            (_, Some(FileMode::Symlink)) if self.lacks_symlinks => FileMode::Symlink,
            (_, Some(FileMode::Executable)) if self.ignores_executable_bit => FileMode::Executable,
            _ if self.ignores_executable_bit => FileMode::Regular,
            _ => disk_mode,
        }
    }

    /// Returns a value that changes with git's configuration and index. Starts no process.
    pub fn get_fingerprint(&self, repository: Option<&Repository>) -> u64 {
        let Some(repository) = repository else {
            return self.get_own_fingerprint(None);
        };
        let submodules = self.submodules.iter().map(|(submodule, _)| submodule);
        repository.combine_fingerprints(submodules, |inner| {
            self.select_repository(inner)
                .get_own_fingerprint(Some(inner))
        })
    }

    fn get_own_fingerprint(&self, repository: Option<&Repository>) -> u64 {
        let user_files = [
            std::env::home_dir().map(|home| home.join(".gitconfig")),
            get_user_file("config"),
            std::env::var_os("GIT_CONFIG_GLOBAL").map(PathBuf::from),
            Some(
                std::env::var_os("GIT_CONFIG_SYSTEM")
                    .map_or("/etc/gitconfig".into(), PathBuf::from),
            ),
        ];
        let repository_files = repository.into_iter().flat_map(|repository| {
            let own_files = ["index", "config.worktree", "HEAD"]
                .map(|name| repository.git_directory.join(name));
            own_files.into_iter().chain([
                repository.get_common_directory().join("config"),
                repository.root.join(MODULES_FILE_NAME),
                repository.get_retained_path(),
            ])
        });
        compute_fingerprint(
            user_files
                .into_iter()
                .flatten()
                .chain(repository_files)
                .chain(self.included_files.iter().cloned()),
        )
    }
}

fn get_user_file(name: &str) -> Option<PathBuf> {
    Some(
        cdg_client::get_config_directory()?
            .with_file_name("git")
            .join(name),
    )
}

/// The paths in git's index.
#[derive(Default)]
pub struct TrackedPaths {
    /// Those whose changes git reports.
    pub visible: BTreeSet<String>,
    pub skip_worktree: BTreeSet<String>,
    pub assume_unchanged: BTreeSet<String>,
}

impl Repository {
    /// Git names these files from version 2.42.
    fn list_attribute_files(&self) -> Option<Vec<PathBuf>> {
        let output = self.query(&["var", "-l"]).ok()??;
        let variables: HashMap<_, _> = output
            .lines()
            .filter_map(|line| line.split_once('='))
            .collect();
        let paths = ["GIT_ATTR_SYSTEM", "GIT_ATTR_GLOBAL"]
            .into_iter()
            .filter_map(|name| variables.get(name));
        Some(Vec::from_iter(paths.map(PathBuf::from)))
            .filter(|paths| !paths.is_empty() && !variables.contains_key("attr.tree"))
    }

    pub(crate) fn get_origin_url(&self) -> Result<Option<String>> {
        self.query(&["config", "remote.origin.url"])
    }

    pub(crate) fn list_tracked_paths(&self) -> Result<TrackedPaths> {
        let mut paths = TrackedPaths::default();
        for (repository, lines) in self.run_file_listings(&["-v"])? {
            for (tag, path) in lines.iter().filter_map(|line| line.split_once(' ')) {
                let set = match tag {
                    "S" => &mut paths.skip_worktree,
                    "h" | "s" => &mut paths.assume_unchanged,
                    _ => &mut paths.visible,
                };
                set.insert(repository.add_prefix(path));
            }
        }
        Ok(paths)
    }

    /// Lists the files that git tracks although a `.gitignore` matches them.
    pub(crate) fn list_tracked_ignored_paths(&self) -> Result<BTreeSet<String>> {
        self.list_files(&[
            "--cached",
            "--ignored",
            "--exclude-per-directory=.gitignore",
        ])
    }

    /// A nested checkout is one path that ends with `/`.
    pub(crate) fn list_untracked_paths(&self) -> Result<BTreeSet<String>> {
        self.list_files(&["--others", "--exclude-standard"])
    }

    fn list_files(&self, options: &[&str]) -> Result<BTreeSet<String>> {
        let listings = self.run_file_listings(options)?.into_iter();
        Ok(BTreeSet::from_iter(listings.flat_map(
            |(repository, paths)| {
                paths
                    .into_iter()
                    .map(move |path| repository.add_prefix(&path))
            },
        )))
    }

    /// Runs `git ls-files` in this repository and in its open submodules.
    fn run_file_listings(&self, options: &[&str]) -> Result<Vec<(Repository, Vec<String>)>> {
        let repositories = [self.clone()].into_iter().chain(self.open_submodules()?);
        let run_listing = |repository: Repository| {
            let output = repository.run(&[&["ls-files", "-z"], options].concat(), b"")?;
            let fields = split_fields(&output).into_iter().flatten();
            Ok((repository, fields.map(str::to_owned).collect()))
        };
        repositories.map(run_listing).collect()
    }
}
