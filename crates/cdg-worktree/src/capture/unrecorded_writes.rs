//! Finds out whether a shell call wrote an ignored or filtered file, whose content its input may hold.
//!
//! Scans note each such file, and each ignored directory. A file that has changed since the call
//! started counts as written by it.

use std::collections::{BinaryHeap, HashSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::Path;

use super::Capture;
use super::index_editor::IndexEditor;
use crate::diff::{is_word_character, list_words};
use crate::disk::handle::Metadata;
use crate::disk::{join_path, split_path};
use crate::error::Result;
use crate::platform::is_open_for_writing;

/// How many entries are inspected in the ignored directories that the input does not name.
const MAX_UNNAMED_ENTRY_COUNT: usize = 512;
const MAX_SAMPLE_BYTES: u64 = 64 << 10;
const MIN_SHARED_WORD_LENGTH: usize = 6;
/// An input with more distinct arguments is assumed to mention an ignored file.
const MAX_ARGUMENT_COUNT: usize = 256;

#[derive(Clone, Copy)]
pub enum WriteFilter {
    Any,
    /// Only a file that the input names or shares a word with.
    RelatedToInput,
}

fn list_arguments<'a>(input: &'a str, punctuation: &str) -> HashSet<&'a str> {
    let is_separator =
        |character| !is_word_character(character) && !punctuation.contains(character);
    input.split(is_separator).collect()
}

impl Capture {
    /// Returns an ignored or filtered file that a call with `input` may have written since `start_time_ms`.
    pub fn find_unrecorded_write(
        &self,
        start_time_ms: u64,
        input: &str,
        filter: WriteFilter,
    ) -> Result<Option<String>> {
        let root = self.layout.get_root();
        let names = list_arguments(input, ".-");
        let mut paths = self.database.list_ignored_paths()?;
        // Those that the input names come first, and then the most recently changed.
        let (mut directories, mut remaining_count) = (BinaryHeap::new(), MAX_UNNAMED_ENTRY_COUNT);
        loop {
            for path in paths.drain(..) {
                let (absolute, is_named) = (root.join(&path), names.contains(split_path(&path).1));
                match Metadata::read(&absolute)
                    .map(|found| (found.is_directory(), found.get_change_time_ms()))
                {
                    Ok((true, time_ms)) => directories.push((is_named, time_ms, path)),
                    Ok((false, time_ms))
                        if time_ms >= start_time_ms
                            && (is_named || may_hold_input(&absolute, input, filter)) =>
                    {
                        // `cdg add` or git may have added the file since a scan noted it.
                        let is_indexed =
                            IndexEditor::new(&self.database).get_entry(&path)?.is_some();
                        if !is_indexed || self.is_ignored(&path)? {
                            return Ok(Some(path));
                        }
                    }
                    Err(error) if error.kind() == ErrorKind::NotFound => {
                        self.database.remove_ignored_path(&path)?
                    }
                    _ => {}
                }
            }
            let Some((is_named, _, path)) = directories
                .pop()
                .filter(|(is_named, ..)| *is_named || remaining_count > 0)
            else {
                return Ok(None);
            };
            let absolute = root.join(&path);
            // Build tools mark their output directories with this tag.
            let is_cache = !is_named && absolute.join("CACHEDIR.TAG").exists();
            if !is_cache && !absolute.join(".git").exists() {
                let entries = fs::read_dir(absolute).into_iter().flatten().flatten();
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
    }

    /// Returns whether an argument in `input` is the path of an ignored or filtered file.
    pub fn mentions_unrecorded_path(&self, input: &str) -> Result<bool> {
        let arguments = list_arguments(input, "./-");
        if arguments.len() > MAX_ARGUMENT_COUNT {
            return Ok(true);
        }
        for argument in arguments
            .into_iter()
            .filter(|argument| argument.contains(['.', '/']))
        {
            let path = self
                .layout
                .get_thread_path(&self.layout.get_root().join(argument));
            if let Some(path) = path.ok().filter(|path| !path.is_empty())
                && self.is_ignored(&path)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Compiled code and the log of a running server are not text from the input.
fn may_hold_input(path: &Path, input: &str, filter: WriteFilter) -> bool {
    // Opening a FIFO would block.
    let Some(file) = path.is_file().then(|| File::open(path).ok()).flatten() else {
        return path.is_file();
    };
    let mut sample = Vec::new();
    if (&file)
        .take(MAX_SAMPLE_BYTES)
        .read_to_end(&mut sample)
        .is_ok()
        && sample.contains(&0)
    {
        return false;
    }
    match filter {
        WriteFilter::Any => !is_open_for_writing(file),
        WriteFilter::RelatedToInput => {
            let sample = String::from_utf8_lossy(&sample);
            let words: HashSet<&str> = list_words(&sample)
                .filter(|word| word.len() >= MIN_SHARED_WORD_LENGTH)
                .collect();
            let lines = input
                .lines()
                .filter(|line| !line.starts_with("description:"));
            let mut input_words =
                lines.flat_map(|line| list_words(line.trim_start_matches("command:")));
            input_words.any(|word| words.contains(word))
        }
    }
}
