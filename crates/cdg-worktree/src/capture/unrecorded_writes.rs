//! Finds out whether a shell call named or wrote an ignored or filtered file, whose content its input may hold.
//!
//! Scans note each such file, and each ignored directory. One that has changed during the call
//! counts as written by it. The closing hook inspects a bounded number of entries, and the recorder
//! the rest.

mod outside;
mod public_words;

use std::collections::{BTreeSet, BinaryHeap, HashSet};
use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;

use super::Capture;
use super::index_editor::IndexEditor;
use super::removed_files::get_creation_time_ms;
use crate::clock::get_time_ms;
use crate::diff::{is_word_character, list_words};
use crate::disk::handle::Metadata;
use crate::disk::{join_path, split_path};
use crate::error::Result;
use crate::hooks::event::ToolCall;
use crate::hooks::shell_paths::{list_directories, list_path_candidates};
use crate::platform::is_open_for_writing;

/// How many entries a hook inspects in the ignored directories that the input does not name.
const MAX_HOOK_ENTRY_COUNT: usize = 512;
const MAX_SAMPLE_BYTES: u64 = 64 << 10;
const MIN_SHARED_WORD_LENGTH: usize = 6;

/// The result of the last complete search, which serves every call that ended before it.
#[derive(Default)]
pub struct IgnoredChanges {
    start_time_ms: u64,
    search_time_ms: u64,
    /// Each path with the time of its last change.
    paths: Vec<(String, u64)>,
}

fn list_arguments<'a>(input: &'a str, punctuation: &str) -> HashSet<&'a str> {
    let is_separator =
        |character| !is_word_character(character) && !punctuation.contains(character);
    input
        .split(is_separator)
        .filter(|argument| !argument.is_empty())
        .collect()
}

impl Capture {
    /// Returns whether the content of the file at `path`, which need not exist, stays out of the thread.
    pub fn is_private(&self, path: &str) -> Result<bool> {
        Ok(self.is_ignored(path)? || self.find_listed_reason(path)?.is_some())
    }

    /// As [`Self::inspect_call`], in the closing hook. It holds the scan lease, so it can ask a watcher.
    pub(super) fn inspect_ended_call(
        &self,
        call: &mut ToolCall,
        start_time_ms: u64,
        input: &str,
    ) -> Result<()> {
        self.inspect_call(call, start_time_ms, input)?;
        if call.unrecorded_path.is_none()
            && !call.leaves_written_files
            && let Some(mut paths) = self.list_watched_removals(start_time_ms)?
        {
            (call.unrecorded_path, call.may_hide_private_file) = (paths.pop(), false);
        }
        Ok(())
    }

    /// Sets `unrecorded_path`, `has_unsearched_files`, `names_private_file` and `may_hide_private_file`
    /// of `call` from the changes since `start_time_ms`.
    pub fn inspect_call(&self, call: &mut ToolCall, start_time_ms: u64, input: &str) -> Result<()> {
        let (root, names) = (self.layout.get_root(), list_arguments(input, ".-"));
        call.has_unsearched_files = !self.visit_ignored_changes(
            start_time_ms,
            &names,
            MAX_HOOK_ENTRY_COUNT,
            |path, _| {
                let is_written = names.contains(split_path(&path).1)
                    || !is_unrelated_log(&root.join(&path), start_time_ms, input);
                call.unrecorded_path = is_written.then_some(path);
                !is_written
            },
        )?;
        if call.unrecorded_path.is_none() {
            call.unrecorded_path = self.find_outside_write(call, start_time_ms, input)?;
        }
        if call.unrecorded_path.is_none() {
            call.unrecorded_path = self.find_removed_file(&call.directory, start_time_ms, input)?;
        }
        if call.unrecorded_path.is_none() {
            call.unrecorded_path = self.find_scanned_removal(start_time_ms)?;
        }
        if call.unrecorded_path.is_none() {
            call.names_private_file |= self.find_named_file(&call.directory, input)?.is_some();
        }
        call.may_hide_private_file |=
            !call.leaves_written_files && self.has_directory_change(start_time_ms)?;
        Ok(())
    }

    /// Returns a private file of this directory that `input` names. A call may quote it without changing it.
    fn find_named_file(&self, current_directory: &str, input: &str) -> Result<Option<String>> {
        let ignored_paths = self.database.list_ignored_paths()?;
        let names = ignored_paths.iter().map(|path| split_path(path).1);
        let names = HashSet::<&Path>::from_iter(names.map(Path::new));
        let arguments = list_path_candidates(input);
        for base in list_directories(self.layout.get_root().join(current_directory), input) {
            // Every private file is one of `ignored_paths`, or is below one.
            let is_private_name = |name| names.contains(Path::new(name));
            let is_base_private = base.iter().any(is_private_name);
            for argument in &arguments {
                if (is_base_private || argument.iter().any(is_private_name))
                    && base.join(argument).is_file()
                    && let Ok(path) = self.layout.get_thread_path(&base.join(argument))
                    && self.is_private(&path)?
                    && !self.is_recorded_elsewhere(&self.layout.get_root().join(&path))?
                {
                    return Ok(Some(path));
                }
            }
        }
        Ok(None)
    }

    /// Returns an ignored or filtered file that an inspected `call` may have written.
    pub fn find_unrecorded_write(
        &self,
        call: &ToolCall,
        [start_time_ms, end_time_ms]: [u64; 2],
        input: &str,
    ) -> Result<Option<String>> {
        if call.unrecorded_path.is_some() || !call.has_unsearched_files {
            return Ok(call.unrecorded_path.clone());
        }
        let mut changes = self.ignored_changes.borrow_mut();
        if changes.search_time_ms <= end_time_ms || changes.start_time_ms > start_time_ms {
            let (search_time_ms, mut paths) = (get_time_ms(), Vec::new());
            self.visit_ignored_changes(
                start_time_ms,
                &HashSet::new(),
                usize::MAX,
                |path, time_ms| {
                    paths.push((path, time_ms));
                    true
                },
            )?;
            *changes = IgnoredChanges {
                start_time_ms,
                search_time_ms,
                paths,
            };
        }
        let is_written = |(path, time_ms): &&(String, u64)| {
            let path = self.layout.get_root().join(path);
            if *time_ms <= end_time_ms {
                return *time_ms >= start_time_ms && !is_unrelated_log(&path, start_time_ms, input);
            }
            // A later write hides the time of this call's.
            let creation_time_ms = get_creation_time_ms(&path);
            creation_time_ms <= end_time_ms
                && (creation_time_ms >= start_time_ms || shares_word(&path, input))
        };
        Ok(changes
            .paths
            .iter()
            .find(is_written)
            .map(|(path, _)| path.clone()))
    }

    /// Calls `visit` with each path that has changed since `start_time_ms`, and the time of that
    /// change, while it returns `true`. Returns `false` if `max_entry_count` ended the search.
    pub(super) fn visit_ignored_changes(
        &self,
        start_time_ms: u64,
        names: &HashSet<&str>,
        max_entry_count: usize,
        mut visit: impl FnMut(String, u64) -> bool,
    ) -> Result<bool> {
        let (root, mut paths) = (self.layout.get_root(), self.database.list_ignored_paths()?);
        // Those in `names` come first, and then the most recently changed.
        let (mut directories, mut remaining_count) = (BinaryHeap::new(), max_entry_count);
        loop {
            for path in paths.drain(..) {
                let absolute = root.join(&path);
                let Ok(metadata) = Metadata::read(&absolute) else {
                    continue;
                };
                let time_ms = metadata.get_change_time_ms();
                if metadata.is_directory() {
                    let is_named = names.contains(split_path(&path).1);
                    if absolute.join(".git").exists() {
                        continue;
                    }
                    directories.push((is_named, time_ms, path.clone()));
                }
                // `cdg add` or git may have added the file since a scan noted it.
                if time_ms >= start_time_ms
                    && (IndexEditor::new(&self.database).get_entry(&path)?.is_none()
                        || self.is_ignored(&path)?)
                    && !visit(path, time_ms)
                {
                    return Ok(true);
                }
            }
            let next = directories
                .pop()
                .filter(|(is_named, ..)| *is_named || remaining_count > 0);
            let Some((is_named, _, path)) = next else {
                return Ok(remaining_count > 0);
            };
            let entries = fs::read_dir(root.join(&path))
                .into_iter()
                .flatten()
                .flatten();
            let entries = entries.take(if is_named {
                usize::MAX
            } else {
                remaining_count
            });
            paths.extend(
                entries.map(|entry| join_path(&path, &entry.file_name().to_string_lossy())),
            );
            remaining_count = remaining_count.saturating_sub(paths.len() + 1);
        }
    }

    /// A file that was written and removed again has changed only its directory. Returns an absent,
    /// ignored path in a changed directory that `input` names, relative to `current_directory` or
    /// to the argument of a `cd`.
    fn find_removed_file(
        &self,
        current_directory: &str,
        start_time_ms: u64,
        input: &str,
    ) -> Result<Option<String>> {
        let bases = list_directories(self.layout.get_root().join(current_directory), input);
        let (arguments, mut candidates) = (list_arguments(input, "./-"), BTreeSet::new());
        for base in bases {
            let (nested, names): (Vec<&str>, Vec<&str>) = arguments
                .iter()
                .partition(|argument| argument.contains('/'));
            let mut add_names = |directory: &Path, names: &[&str], is_directory: bool| {
                if Metadata::read(directory)
                    .is_ok_and(|metadata| metadata.get_change_time_ms() >= start_time_ms)
                    && let Ok(directory) = self.layout.get_thread_path(directory)
                {
                    candidates.extend(
                        names
                            .iter()
                            .map(|name| (join_path(&directory, name), is_directory)),
                    );
                }
            };
            add_names(&base, &names, false);
            for path in nested.into_iter().map(|argument| base.join(argument)) {
                if let Some(absent) = path.ancestors().take_while(|path| !path.exists()).last()
                    && let (Some(parent), Some(name)) = (absent.parent(), absent.file_name())
                {
                    add_names(parent, &[&name.to_string_lossy()], absent != path);
                }
            }
        }
        let mut paths = self.select_ignored_paths(candidates)?.into_iter();
        Ok(paths.find(|path| !self.layout.get_root().join(path).exists()))
    }
}

/// The log of a running server changes during every call.
fn is_unrelated_log(path: &Path, start_time_ms: u64, input: &str) -> bool {
    get_creation_time_ms(path) < start_time_ms
        && open_file(path).is_some_and(is_open_for_writing)
        && !shares_word(path, input)
}

fn open_file(path: &Path) -> Option<File> {
    // Opening a FIFO would block.
    path.is_file().then(|| File::open(path).ok()).flatten()
}

/// Returns whether the end of the file at `path` has a word of `input`.
fn shares_word(path: &Path, input: &str) -> bool {
    let mut sample = Vec::new();
    if let Some(mut file) = open_file(path) {
        // Seeking fails in a shorter file, which is read whole.
        file.seek(SeekFrom::End(-(MAX_SAMPLE_BYTES as i64))).ok();
        file.take(MAX_SAMPLE_BYTES).read_to_end(&mut sample).ok();
    }
    let sample = String::from_utf8_lossy(&sample);
    let words: HashSet<&str> = list_words(&sample)
        .filter(|word| word.len() >= MIN_SHARED_WORD_LENGTH)
        .collect();
    let lines = input
        .lines()
        .filter(|line| !line.starts_with("description:"));
    let mut input_words = lines.flat_map(|line| list_words(line.trim_start_matches("command:")));
    input_words.any(|word| words.contains(word))
}
