//! Reads trees and blobs.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cdg_delta::{FileMode, limits};
use ring::digest::{Context, SHA1_FOR_LEGACY_USE_ONLY, SHA256};

use super::{Repository, check_status, create_error, quote_path, split_fields, wait_for_output};
use crate::disk::content::{FileContent, decode_mode};
use crate::error::{IoContext, Result};

/// Keeps a command line below the operating system's limit.
pub(super) const MAX_PATH_ARGUMENT_COUNT: usize = 100;

#[derive(Clone)]
pub struct TreeEntry {
    pub path: String,
    /// `None` for a submodule, or for a path that a diff removes.
    pub mode: Option<FileMode>,
    pub object: String,
}

impl TreeEntry {
    pub(super) fn parse(path: &str, mode: &str, object: &str) -> Option<Self> {
        Some(Self {
            path: path.to_owned(),
            mode: decode_mode(u32::from_str_radix(mode, 8).ok()?),
            object: object.to_owned(),
        })
    }

    /// Parses the new side of ":OLD_MODE NEW_MODE OLD_OBJECT NEW_OBJECT STATUS", and then its path.
    pub(super) fn parse_change(fields: &[Option<&str>]) -> Option<Self> {
        let mut words = fields[0]?.split(' ');
        Self::parse(fields[1]?, words.nth(1)?, words.nth(1)?)
    }
}

impl Repository {
    /// Lists the files and symlinks of `commit` that have UTF-8 paths, with those of the commits that it
    /// names in the open submodules. `paths`, unless it is empty, is a hint: the result holds at least
    /// those of them that exist.
    pub(crate) fn list_tree(&self, commit: &str, paths: &[&str]) -> Result<Vec<TreeEntry>> {
        let mut submodules = self.open_submodules()?;
        submodules.retain(|submodule| {
            paths.is_empty()
                || paths
                    .iter()
                    .any(|path| submodule.strip_prefix(path).is_some())
        });
        let gitlink_paths = submodules
            .iter()
            .map(|submodule| submodule.submodule_path.as_str());
        let paths = Vec::from_iter(
            paths
                .iter()
                .copied()
                .chain(gitlink_paths.filter(|_| !paths.is_empty())),
        );
        let mut entries = self.list_own_tree(commit, &paths)?;
        for submodule in &submodules {
            let gitlink = (entries.iter())
                .find(|entry| entry.mode.is_none() && entry.path == submodule.submodule_path);
            // A shallow submodule may lack the commit.
            if let Some(gitlink) = gitlink
                && let Some(commit) = submodule.resolve_commit(&gitlink.object)?
            {
                let paths =
                    Vec::from_iter(paths.iter().filter_map(|path| submodule.strip_prefix(path)));
                let inner_entries = submodule.list_own_tree(&commit, &paths)?.into_iter();
                entries.extend(inner_entries.map(|entry| submodule.add_entry_prefix(entry)));
            }
        }
        entries.retain(|entry| entry.mode.is_some());
        Ok(entries)
    }

    /// Returns the path of an open submodule whose `HEAD` is not the commit that its parent's `HEAD` names.
    pub(crate) fn find_outdated_submodule(&self) -> Result<Option<String>> {
        let submodules = self.open_submodules()?;
        let groups = self.group_by_repository(submodules.clone(), submodules, |submodule| {
            &submodule.submodule_path
        });
        for (parent, submodules) in groups {
            for submodule in submodules {
                let path = parent
                    .strip_prefix(&submodule.submodule_path)
                    .unwrap_or_default();
                let expected =
                    parent.query(&["rev-parse", "--quiet", "--verify", &format!("HEAD:{path}")])?;
                if expected.is_some() && expected != submodule.resolve_commit("HEAD")? {
                    return Ok(Some(submodule.submodule_path));
                }
            }
        }
        Ok(None)
    }

    fn list_own_tree(&self, commit: &str, paths: &[&str]) -> Result<Vec<TreeEntry>> {
        let mut arguments = vec!["ls-tree", "-r", "-z", commit, "--"];
        if paths.len() <= MAX_PATH_ARGUMENT_COUNT {
            arguments.extend(paths);
        }
        let output = self.run(&arguments, b"")?;
        // Each field is "MODE TYPE OBJECT\tPATH".
        let parse_field = |field: Option<&str>| {
            let (description, path) = field?.split_once('\t')?;
            let mut words = description.split(' ');
            TreeEntry::parse(path, words.next()?, words.nth(1)?)
        };
        Ok(split_fields(&output)
            .into_iter()
            .filter_map(parse_field)
            .collect())
    }

    pub(crate) fn add_entry_prefix(&self, entry: TreeEntry) -> TreeEntry {
        let path = self.add_prefix(&entry.path);
        TreeEntry { path, ..entry }
    }

    /// Lists the entries of git's index at `paths`. That of an unmerged path is the one of `HEAD`.
    pub(crate) fn list_index_entries(&self, paths: &BTreeSet<&str>) -> Result<Vec<TreeEntry>> {
        if paths.is_empty() {
            return Ok(Vec::new());
        }
        let (submodules, mut entries) = (self.open_submodules()?, Vec::new());
        if submodules.is_empty() {
            return self.list_own_index_entries(paths);
        }
        for (repository, paths) in self.group_by_repository(submodules, paths, |path| path) {
            let paths = paths
                .iter()
                .filter_map(|path| repository.strip_prefix(path));
            let own_entries = repository
                .list_own_index_entries(&paths.collect())?
                .into_iter();
            entries.extend(own_entries.map(|entry| repository.add_entry_prefix(entry)));
        }
        Ok(entries)
    }

    fn list_own_index_entries(&self, paths: &BTreeSet<&str>) -> Result<Vec<TreeEntry>> {
        let mut arguments = vec!["ls-files", "--stage", "-z", "--"];
        if paths.len() <= MAX_PATH_ARGUMENT_COUNT {
            arguments.extend(paths);
        }
        let output = self.run(&arguments, b"")?;
        // Each field is "MODE OBJECT STAGE\tPATH".
        let parse_field = |field: Option<&str>| {
            let (description, path) = field?.split_once('\t')?;
            let mut words = description.split(' ');
            let entry = TreeEntry::parse(path, words.next()?, words.next()?)?;
            (paths.contains(path) && matches!(words.next()?, "0" | "2")).then_some(entry)
        };
        Ok(Vec::from_iter(
            split_fields(&output).into_iter().filter_map(parse_field),
        ))
    }

    /// Reads the content of each entry. It is `None` if the entry is not a file, is too large, or
    /// is missing from a partial clone.
    pub(crate) fn read_files(&self, entries: &[TreeEntry]) -> Result<Vec<Option<FileContent>>> {
        let files = entries.iter().filter(|entry| entry.mode.is_some());
        let input: String = files.flat_map(|entry| [&entry.object, "\n"]).collect();
        let mut output = Bytes::new();
        if !input.is_empty() {
            output = self.read_objects(input.as_bytes())?;
        }
        let read_entry = |entry: &TreeEntry| {
            let Some(mode) = entry.mode else {
                return Ok(None);
            };
            let bytes = take_object(&mut output)
                .ok_or_else(|| create_error("cat-file", "its output is truncated"))?;
            let bytes = bytes.filter(|bytes| bytes.len() <= limits::MAX_BLOB_BYTES);
            Ok(bytes.map(|bytes| FileContent { mode, bytes }))
        };
        entries.iter().map(read_entry).collect()
    }

    /// Returns the output of `git cat-file --batch`, which may exceed the available memory.
    fn read_objects(&self, input: &[u8]) -> Result<Bytes> {
        let arguments = ["cat-file", "--batch", "--buffer"];
        let mut command = self.create_command(&arguments);
        let directories = Vec::from_iter(self.open_submodules()?.iter().map(|submodule| {
            quote_path(
                &submodule
                    .get_common_directory()
                    .join("objects")
                    .to_string_lossy(),
            )
        }));
        if !directories.is_empty() {
            command.env("GIT_ALTERNATE_OBJECT_DIRECTORIES", directories.join(":"));
        }
        let mut child = command.spawn().add_context("run", "git")?;
        let stdout = child.stdout.take().expect("stdout is piped");
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| cdg_buffer::read_bytes(stdout, 0));
            let output = wait_for_output(child, input)?;
            let bytes = reader.join().expect("the reader does not panic");
            let bytes = bytes.add_context("read the output of", "git")?;
            check_status(&arguments, output).map(|_| bytes)
        })
    }

    /// Lists the commit of each stash, and its Unix time in seconds.
    pub(crate) fn list_stash_times(&self) -> Result<Vec<(String, u64)>> {
        let output = self.query(&["stash", "list", "--no-show-signature", "--format=%H %ct"])?;
        let lines = output.iter().flat_map(|output| output.lines());
        Ok(Vec::from_iter(lines.filter_map(|line| {
            let (commit, time_s) = line.split_once(' ')?;
            Some((commit.to_owned(), time_s.parse().ok()?))
        })))
    }

    /// Returns the object that git's index has for `path`.
    pub(crate) fn find_indexed_object(&self, path: &str) -> Option<String> {
        self.query(&["rev-parse", "--quiet", "--verify", &format!(":0:{path}")])
            .ok()?
    }

    pub(crate) fn list_parents(&self, commit: &str) -> Result<Vec<String>> {
        let output = self.query(&["rev-parse", &format!("{commit}^@")])?;
        Ok(output
            .iter()
            .flat_map(|text| text.lines())
            .map(str::to_owned)
            .collect())
    }

    /// Lists the entries of `to` that differ from `from`, removals included.
    pub(crate) fn diff_commits(&self, from: Option<&str>, to: &str) -> Result<Vec<TreeEntry>> {
        let Some(from) = from else {
            return self.list_tree(to, &[]);
        };
        let Ok(output) = self.run(&["diff-tree", "-r", "-z", "--no-renames", from, to], b"") else {
            // `from` has been garbage collected.
            return self.list_tree(to, &[]);
        };
        Ok(split_fields(&output)
            .chunks_exact(2)
            .filter_map(TreeEntry::parse_change)
            .collect())
    }

    /// Reads the content that each of `paths` has in `commit`. A file that cannot be read is left out.
    pub(crate) fn read_paths(
        &self,
        commit: &str,
        paths: &BTreeSet<String>,
    ) -> Result<BTreeMap<String, Option<FileContent>>> {
        let mut entries =
            self.list_tree(commit, &Vec::from_iter(paths.iter().map(String::as_str)))?;
        entries.retain(|entry| paths.contains(&entry.path));
        let mut files = BTreeMap::from_iter(paths.iter().map(|path| (path.clone(), None)));
        for (entry, content) in entries.iter().zip(self.read_files(&entries)?) {
            match content {
                Some(_) => files.insert(entry.path.clone(), content),
                None => files.remove(&entry.path),
            };
        }
        Ok(files)
    }
}

/// Returns git's ID of a blob, in a repository whose IDs have `digit_count` hexadecimal digits.
pub fn compute_object_id(bytes: &[u8], digit_count: usize) -> String {
    let is_sha256 = digit_count == 2 * SHA256.output_len();
    let mut context = Context::new(if is_sha256 {
        &SHA256
    } else {
        &SHA1_FOR_LEGACY_USE_ONLY
    });
    context.update(format!("blob {}\0", bytes.len()).as_bytes());
    context.update(bytes);
    context
        .finish()
        .as_ref()
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect()
}

/// Consumes "OBJECT blob SIZE\nBYTES\n", or "OBJECT missing\n", which gives `Some(None)`.
fn take_object(output: &mut Bytes) -> Option<Option<Bytes>> {
    let header = output.split_to(output.iter().position(|byte| *byte == b'\n')? + 1);
    let Some(size) = std::str::from_utf8(&header).ok()?.split_whitespace().nth(2) else {
        return Some(None);
    };
    let size = size
        .parse()
        .ok()
        .filter(|size: &usize| *size < output.len())?;
    Some(Some(output.split_to(size + 1).slice(..size)))
}
