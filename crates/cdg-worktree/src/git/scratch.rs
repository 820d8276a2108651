//! A temporary index, object directory and working tree, in which git converts files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use tempfile::TempDir;

use super::conversion::NamedContent;
use super::{ATTRIBUTES_FILE_NAME, Repository, TreeEntry};
use crate::disk::content::encode_mode;
use crate::disk::{join_path, list_ancestors};
use crate::error::{IoContext, Result};

/// With a temporary index, git must neither run the user's hooks nor write into the git directory.
const SCRATCH_SETTINGS: [&str; 6] = [
    "core.hooksPath=/dev/null",
    "core.fsmonitor=",
    "core.splitIndex=false",
    "core.sparseCheckout=false",
    "core.safecrlf=false",
    "core.looseCompression=0",
];

/// Starts the shell command of a filter. An object that it wrote to the temporary directory would
/// be deleted, although a reference may name it.
const FILTER_PREFIX: &str = "unset GIT_INDEX_FILE GIT_OBJECT_DIRECTORY GIT_LITERAL_PATHSPECS;";

impl Repository {
    /// Returns this repository with an empty index, and with its new objects in a temporary directory.
    pub(super) fn create_scratch(&self) -> Result<(Self, TempDir)> {
        let create_directory = || {
            let directory = create_private_directory()?;
            let info_directory = directory.path().join("objects/info");
            fs::create_dir_all(&info_directory)?;
            let objects = self.get_common_directory().join("objects");
            fs::write(
                info_directory.join("alternates"),
                objects.as_os_str().as_encoded_bytes(),
            )?;
            std::io::Result::Ok(directory)
        };
        let directory =
            create_directory().add_context("create a directory in", std::env::temp_dir())?;
        let scratch = Self {
            index_path: Some(directory.path().join("index")),
            object_directory: Some(directory.path().join("objects")),
            overrides: [&self.overrides[..], &SCRATCH_SETTINGS.map(str::to_owned)].concat(),
            ..self.clone()
        };
        Ok((scratch, directory))
    }

    /// Hides the temporary index and objects from filters. With `is_required`, the failure of a
    /// clean filter is an error, whereas git would store the unfiltered content.
    pub(super) fn isolate_filters(&mut self, is_required: bool) -> Result<()> {
        let pattern = r"^filter\.[^=]*\.(clean|smudge|process)$";
        let output = self.query(&["config", "-z", "--get-regexp", pattern])?;
        let items = output.iter().flat_map(|output| output.split('\0'));
        // The last value of a key counts.
        let commands = BTreeMap::from_iter(items.filter_map(|item| item.split_once('\n')));
        for (key, command) in commands.into_iter().filter(|item| !item.1.is_empty()) {
            self.overrides
                .push(format!("{key}={FILTER_PREFIX} {command}"));
            if is_required && let Some((filter, "clean" | "process")) = key.rsplit_once('.') {
                self.overrides.push(format!("{filter}.required=true"));
            }
        }
        Ok(())
    }

    /// The copy of the index lets git skip unchanged files, whose filter need not be deterministic.
    pub(super) fn copy_index(&self, directory: &TempDir) -> Result<()> {
        let copy_file = || {
            let mut index = match File::open(self.git_directory.join("index")) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                result => result?,
            };
            let mut copy = File::create(directory.path().join("index"))?;
            io::copy(&mut index, &mut copy)?;
            // Git distrusts the entries that are as new as the index file.
            copy.set_modified(index.metadata()?.modified()?)
        };
        copy_file().add_context("copy git's index to", directory)
    }

    /// Copies to `scratch`, without their metadata, the index entries of the attributes files for
    /// `paths` that are not on disk. `includes_files` adds those of `paths`, from which git learns
    /// that a file was committed with CRLF.
    pub(super) fn copy_index_entries(
        &self,
        scratch: &Self,
        paths: &[&str],
        includes_files: bool,
    ) -> Result<()> {
        let directories = BTreeSet::from_iter(paths.iter().flat_map(|path| list_ancestors(path)));
        let mut attribute_paths = Vec::from_iter(
            (directories.into_iter()).map(|directory| join_path(directory, ATTRIBUTES_FILE_NAME)),
        );
        attribute_paths.retain(|path| !self.has_file(path));
        let file_paths = paths.iter().copied().filter(|_| includes_files);
        let selected_paths = attribute_paths.iter().map(String::as_str).chain(file_paths);
        let mut entries = self.list_index_entries(&selected_paths.collect())?;
        entries.retain(|entry| entry.mode.is_some());
        scratch.update_index(&entries)
    }

    /// An entry without a mode removes its path.
    fn update_index(&self, entries: &[TreeEntry]) -> Result<()> {
        let input = String::from_iter(entries.iter().map(|entry| {
            let mode = entry.mode.map_or(0, encode_mode);
            format!("{mode:o} {}\t{}\0", entry.object, entry.path)
        }));
        if !input.is_empty() {
            self.run(&["update-index", "-z", "--index-info"], input.as_bytes())?;
        }
        Ok(())
    }

    /// Moves to a working tree in `directory` that has `files`, and links to everything else. A
    /// filter may read the file at its path, as git-lfs does, and may itself be in the working tree.
    pub(super) fn replace_working_tree(
        &mut self,
        directory: &TempDir,
        files: &[NamedContent<'_>],
    ) -> Result<()> {
        let root = directory.path().join("tree");
        let directories = BTreeSet::from_iter(files.iter().flat_map(|file| list_ancestors(file.0)));
        // All writes precede the first link, so none reaches the real working tree.
        for path in directories.iter().map(|directory| root.join(directory)) {
            fs::create_dir_all(&path).add_context("create", &path)?;
        }
        for (path, content) in files {
            let path = root.join(path);
            fs::write(&path, &content.bytes).add_context("write", &path)?;
        }
        for directory in directories {
            let source = self.root.join(directory);
            link_children(&source, &root.join(directory)).add_context("link to", &source)?;
        }
        (self.root, self.is_borrowed) = (root, true);
        Ok(())
    }
}

/// Gives `output_directory` each name of `source_directory` that it lacks.
fn link_children(source_directory: &Path, output_directory: &Path) -> io::Result<()> {
    let entries = match fs::read_dir(source_directory) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            return Ok(());
        }
        result => result?,
    };
    for entry in entries {
        let entry = entry?;
        let path = output_directory.join(entry.file_name());
        if path.try_exists()? {
            continue;
        }
        // Git does not follow a link to an attributes file.
        if entry.file_name() == ATTRIBUTES_FILE_NAME && entry.file_type()?.is_file() {
            fs::copy(entry.path(), path)?;
        } else {
            symlink(entry.path(), path)?;
        }
    }
    Ok(())
}

pub(super) fn create_private_directory() -> std::io::Result<TempDir> {
    tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o700))
        .tempdir()
}
