//! Reads trees, blobs and the attributes that change how they are checked out.

use std::collections::HashSet;

use bytes::Bytes;
use cdg_delta::{FileMode, limits};

use super::{Repository, create_error, split_fields};
use crate::disk::content::{FileContent, decode_mode};
use crate::error::Result;

/// Keeps a command line below the operating system's limit.
const MAX_PATH_ARGUMENT_COUNT: usize = 100;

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
}

impl Repository {
    /// Lists the files and symlinks of `commit` that have UTF-8 paths. `paths`, unless it is empty,
    /// is a hint: the result holds at least those of them that exist.
    pub(crate) fn list_tree(&self, commit: &str, paths: &[&str]) -> Result<Vec<TreeEntry>> {
        let mut arguments = vec!["ls-tree", "-r", "-z", commit, "--"];
        if paths.len() <= MAX_PATH_ARGUMENT_COUNT {
            arguments.extend(paths);
        }
        let output = self.run(&arguments, b"")?;
        // Each field is "MODE TYPE OBJECT\tPATH".
        let parse_field = |field: Option<&str>| {
            let (description, path) = field?.split_once('\t')?;
            let mut words = description.split(' ');
            let entry = TreeEntry::parse(path, words.next()?, words.nth(1)?)?;
            entry.mode.is_some().then_some(entry)
        };
        Ok(split_fields(&output)
            .into_iter()
            .filter_map(parse_field)
            .collect())
    }

    /// Reads the content of each entry. It is `None` if the entry is not a file, is too large, or
    /// is missing from a partial clone.
    pub(crate) fn read_files(&self, entries: &[TreeEntry]) -> Result<Vec<Option<FileContent>>> {
        let files = entries.iter().filter(|entry| entry.mode.is_some());
        let input: String = files.flat_map(|entry| [&entry.object, "\n"]).collect();
        let mut output = Bytes::new();
        if !input.is_empty() {
            output = self
                .run(&["cat-file", "--batch", "--buffer"], input.as_bytes())?
                .into();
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

    /// Returns `None` unless this repository has `commit`, with a file at `path`.
    pub(crate) fn read_file(&self, commit: &str, path: &str) -> Result<Option<FileContent>> {
        // Another replica supplies `commit`, so it must not be taken for a revision expression.
        if !commit.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Ok(None);
        }
        let Some(commit) = self.resolve_commit(commit)? else {
            return Ok(None);
        };
        let mut entries = self.list_tree(&commit, &[path])?;
        entries.retain(|entry| entry.path == path);
        Ok(self.read_files(&entries)?.pop().flatten())
    }

    pub(crate) fn has_sparse_patterns(&self) -> bool {
        self.git_directory.join("info/sparse-checkout").exists()
    }

    /// Lists the paths that a sparse checkout leaves off the disk.
    pub(crate) fn list_sparse_paths(&self) -> Result<HashSet<String>> {
        let output = self.run(&["ls-files", "-t", "-z"], b"")?;
        let fields = split_fields(&output).into_iter();
        let skipped = fields.filter_map(|field| field?.strip_prefix("S "));
        let is_absent = |path: &&str| self.root.join(path).symlink_metadata().is_err();
        Ok(skipped.filter(is_absent).map(str::to_owned).collect())
    }

    /// Selects the entries whose line endings git converts, by `core.autocrlf` or by attribute.
    pub(crate) fn list_converted_paths(&self, entries: &[TreeEntry]) -> Result<HashSet<String>> {
        let setting = self
            .query(&["config", "core.autocrlf"])?
            .map(|value| value.to_lowercase());
        let has_autocrlf = !matches!(
            setting.as_deref(),
            None | Some("false" | "no" | "off" | "0")
        );
        let input: String = entries
            .iter()
            .flat_map(|entry| [&entry.path, "\0"])
            .collect();
        let output = self.run(
            &["check-attr", "-z", "--stdin", "text", "eol"],
            input.as_bytes(),
        )?;
        // Each path gives six fields: PATH "text" VALUE PATH "eol" VALUE.
        let select_path = |fields: &[Option<&str>]| {
            let is_converted = match (fields[2]?, fields[5]?) {
                ("unset", _) => false,
                ("unspecified", "unspecified") => has_autocrlf,
                _ => true,
            };
            fields[0].filter(|_| is_converted).map(str::to_owned)
        };
        Ok(split_fields(&output)
            .chunks_exact(6)
            .filter_map(select_path)
            .collect())
    }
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
