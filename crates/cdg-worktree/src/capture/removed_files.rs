//! Finds out whether a shell call removed a file that it does not name, and that may be ignored.
//!
//! A scan notices the removal of an ignored file that an earlier scan has seen. A file that existed
//! only between two scans leaves nothing but the modification time of its directory.

use std::collections::BTreeMap;
use std::fs;
use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

use super::Capture;
use crate::diff::list_words;
use crate::disk::{join_path, list_ancestors, split_path};
use crate::error::Result;
use crate::hooks::event::Agent;
use crate::hooks::shell_paths::{expand_path, list_directories};

const DIRECTORY_CHANGES_KEY: &str = "directory_changes";
const MAX_DIRECTORY_COUNT: usize = 256;
/// The commands, and the functions of scripting languages, that write or remove a file.
const WRITE_WORDS: &str =
    "tee cp dd open write write_text write_bytes writeFile writeFileSync file_put_contents";
const REMOVAL_WORDS: &str =
    "rm rmSync rm_f rm_rf rmtree unlink unlinkSync shred delete remove clean";
/// The programs whose command line shows every file to which they write an argument.
const TRANSPARENT_PROGRAMS: &str = "awk cat cd cdg chmod cp cut diff done echo fi find for git grep head ln ls \
    mkdir mv printf rg rm rmdir sed sleep sort tail tee test touch tr wc";
const INTERPRETERS: &str =
    "sh bash dash zsh source python python3 node deno bun tsx ruby perl php run";
const MAX_SCRIPT_BYTES: u64 = 256 << 10;
const MIN_TOKEN_LENGTH: usize = 8;
const SHELL_METACHARACTERS: [char; 9] = ['$', '`', '*', '?', '[', '{', '\\', '\'', '"'];

/// What scans have found in a directory. Each time is a modification time of the directory.
#[derive(Default, Serialize, Deserialize)]
struct DirectoryChange {
    time_ms: u64,
    /// The last removal of a recorded file in or below it.
    recorded_removal_time_ms: u64,
    /// The last removal of an ignored entry, and its path.
    ignored_removal: Option<(u64, String)>,
}

fn convert_to_ms(time: std::io::Result<SystemTime>) -> u64 {
    let duration = time.unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH);
    duration.unwrap_or_default().as_millis() as u64
}

/// Returns 0 if the file system does not record it.
pub(super) fn get_creation_time_ms(path: &Path) -> u64 {
    convert_to_ms((path.symlink_metadata()).and_then(|metadata| metadata.created()))
}

/// Returns whether `directory` is new, or has an entry that was created or moved since `time_ms`.
fn has_new_entry(directory: &Path, time_ms: u64) -> bool {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    get_creation_time_ms(directory) >= time_ms
        || entries.flat_map(|entry| entry.metadata()).any(|metadata| {
            let change_time_ms =
                (metadata.ctime() * 1000 + metadata.ctime_nsec() / 1_000_000) as u64;
            change_time_ms >= time_ms
                && (!(1..time_ms).contains(&convert_to_ms(metadata.created()))
                    || change_time_ms != convert_to_ms(metadata.modified()))
        })
}

fn has_any_word(text: &str, words: &str) -> bool {
    list_words(text).any(|word| words.split(' ').any(|other| other == word))
}

pub(super) fn mentions_removal(input: &str) -> bool {
    has_any_word(input, REMOVAL_WORDS)
}

/// Returns whether `input` runs a separate program that may have put part of it in a temporary file:
/// a script that writes and removes files, or any program with an argument that resembles a key.
/// Relative paths start at one of `directories`.
fn may_use_temporary_file(input: &str, directories: &[PathBuf]) -> bool {
    let find_path = |word: &str| {
        (directories
            .iter()
            .map(|directory| directory.join(expand_path(word))))
        .find(|path| path.exists())
    };
    let resembles_key = |token: &str| {
        token.len() >= MIN_TOKEN_LENGTH
            && token.contains(char::is_numeric)
            && token.contains(char::is_alphabetic)
    };
    // The other checks read inline code and here-documents.
    let command_lines = input.split_once("\ncommand:").unwrap_or_default().1;
    let command_lines = command_lines
        .split("\ndescription:")
        .next()
        .unwrap_or_default();
    let commands = list_commands(command_lines).flat_map(|command| command.split('|'));
    for command in commands {
        let words = Vec::from_iter(command.split_whitespace());
        let program = words
            .iter()
            .find(|word| !word.contains('=') && !["do", "then", "if"].contains(word));
        if program.is_none_or(|program| {
            TRANSPARENT_PROGRAMS
                .split(' ')
                .any(|name| name == program.trim_start_matches('('))
        }) {
            continue;
        }
        let arguments = words.iter().take_while(|word| !["-c", "-e"].contains(word));
        let is_interpreted = words
            .iter()
            .any(|word| has_any_word(word, INTERPRETERS) && !word.contains('.'));
        if arguments.clone().any(|word| match find_path(word) {
            Some(path) => (is_interpreted || Some(word) == program) && is_removing_script(&path),
            None => word
                .split(|character: char| !character.is_alphanumeric())
                .any(resembles_key),
        }) {
            return true;
        }
        if command.contains("<<") || arguments.count() < words.len() {
            break;
        }
    }
    false
}

/// Returns whether the text file at `path` has code that writes a file, and code that removes one.
fn is_removing_script(path: &Path) -> bool {
    let mut bytes = Vec::new();
    if !path.is_file() {
        return false;
    }
    let result =
        fs::File::open(path).and_then(|file| file.take(MAX_SCRIPT_BYTES).read_to_end(&mut bytes));
    let text = String::from_utf8_lossy(&bytes);
    result.is_err()
        || (!bytes.contains(&0)
            && mentions_removal(&text)
            && (list_redirection_targets(&text).next().is_some()
                || has_any_word(&text, WRITE_WORDS)))
}

/// Returns whether the shell command `input` writes a file, and removes one that it does not name.
fn may_remove_computed_path(input: &str) -> bool {
    let is_unnamed_removal = |command: &str| match command.trim().strip_prefix("rm ") {
        Some(arguments) => arguments.contains(SHELL_METACHARACTERS),
        None => !command.contains("git commit") && mentions_removal(command),
    };
    let has_redirection = list_redirection_targets(input).next().is_some();
    // A here-document can also be a script, which the call runs and removes.
    let has_computed_argument =
        input.contains(['$', '`']) && has_any_word(input, "rm unlink shred");
    (has_redirection || has_any_word(input, WRITE_WORDS))
        && (has_computed_argument || list_commands(input).any(is_unnamed_removal))
}

/// Returns whether the shell command `input` redirects to, or removes, a path that it computes.
fn changes_computed_path(input: &str) -> bool {
    let is_computed = |path: &str| (path.trim_matches(['\'', '"'])).contains(SHELL_METACHARACTERS);
    list_commands(input).any(|command| {
        let mut words = command.split_whitespace();
        list_redirection_targets(command).any(is_computed)
            || match words.find(|word| ["rm", "unlink", "shred", "-delete"].contains(word)) {
                Some(program) if command.trim_start().starts_with(program) => {
                    words.any(is_computed)
                }
                // Another program, such as `xargs`, supplies the paths.
                program => program.is_some(),
            }
    })
}

/// Lists the first word after each `>` in `input`, except descriptors and devices.
fn list_redirection_targets(input: &str) -> impl Iterator<Item = &str> {
    (input.split('>').skip(1))
        .filter_map(|suffix| suffix.split_whitespace().next())
        .filter(|target| !target.starts_with('&') && !target.starts_with("/dev/"))
}

/// Lists the commands of `input`, without its description and the here-documents of `cat` and `tee`.
fn list_commands(input: &str) -> impl Iterator<Item = &str> {
    let mut delimiter = None;
    let lines = input.lines().filter(move |line| {
        if delimiter.is_some() {
            delimiter.take_if(|delimiter| *delimiter == line.trim());
            return false;
        }
        if let Some((command, suffix)) = line.split_once("<<")
            && !suffix.contains(['<', '|'])
            && list_words(command).any(|word| ["cat", "tee"].contains(&word))
        {
            delimiter = list_words(suffix).next();
        }
        !line.starts_with("description:")
    });
    lines.flat_map(|line| line.trim_start_matches("command:").split([';', '&']))
}

/// Returns whether `input` passes `rm` a literal path that it also uses otherwise, as for a script.
fn removes_named_path(input: &str) -> bool {
    let arguments = list_commands(input).filter_map(|command| command.trim().strip_prefix("rm "));
    let mut paths = (arguments.flat_map(str::split_whitespace))
        .filter(|argument| !argument.starts_with('-'))
        .peekable();
    paths.peek().is_some()
        && paths.all(|path| {
            !path.contains(['$', '`', '*', '?', '[']) && input.matches(path).count() > 1
        })
}

/// Returns whether the sandbox of `agent` changes `directory` for every command. That of Codex creates
/// and removes mount points, such as `.agents`, in its workspace.
fn is_sandbox_root(agent: Agent, call_directory: &str, directory: &str) -> bool {
    agent == Agent::Codex && ["", call_directory].contains(&directory)
}

impl Capture {
    fn load_directory_changes(&self) -> Result<BTreeMap<String, DirectoryChange>> {
        Ok((self.database.get_value(DIRECTORY_CHANGES_KEY)?).unwrap_or_default())
    }

    /// Notes the `directories` whose records a scan has changed, and the recorded files that it has
    /// found removed. Call this inside a database transaction.
    pub(super) fn note_directory_changes(
        &self,
        directories: &[&String],
        removed_paths: &[String],
    ) -> Result<()> {
        if directories.is_empty() {
            return Ok(());
        }
        let (root, mut changes) = (self.layout.get_root(), self.load_directory_changes()?);
        for &directory in directories {
            let time = (root.join(directory).metadata()).and_then(|metadata| metadata.modified());
            changes.entry(directory.to_owned()).or_default().time_ms = convert_to_ms(time);
        }
        for directory in removed_paths.iter().flat_map(|path| list_ancestors(path)) {
            if let Some(change) = changes.get_mut(directory) {
                change.recorded_removal_time_ms = change.time_ms;
            }
        }
        for path in self.database.list_ignored_paths()? {
            if !changes.contains_key(split_path(&path).0)
                || root.join(&path).symlink_metadata().is_ok()
            {
                continue;
            }
            self.database.remove_ignored_path(&path)?;
            let existing =
                list_ancestors(&path).take_while(|directory| root.join(directory).is_dir());
            if let Some(change) = existing
                .last()
                .and_then(|directory| changes.get_mut(directory))
            {
                change.ignored_removal = Some((change.time_ms, path));
            }
        }
        let mut changes = Vec::from_iter(changes);
        changes.sort_by_key(|(_, change)| change.time_ms);
        let recent = BTreeMap::from_iter(changes.into_iter().rev().take(MAX_DIRECTORY_COUNT));
        self.database.set_value(DIRECTORY_CHANGES_KEY, &recent)
    }

    /// Returns an ignored path that was removed since `start_time_ms`, or a description of an unknown one.
    pub(super) fn find_unnamed_removal(
        &self,
        agent: Agent,
        call_directory: &str,
        start_time_ms: u64,
        input: &str,
    ) -> Result<Option<String>> {
        let mut changes = self.load_directory_changes()?.into_iter();
        let may_remove_file = std::cell::LazyCell::new(|| {
            let directories = list_directories(self.layout.get_root().join(call_directory), input);
            may_remove_computed_path(input) || may_use_temporary_file(input, &directories)
        });
        Ok(changes.find_map(|(directory, change)| {
            if let Some((_, path)) =
                (change.ignored_removal).filter(|(time_ms, _)| *time_ms >= start_time_ms)
            {
                return Some(path);
            }
            // Another change of the directory hides the removal, so then only the input can tell.
            let is_explained = || {
                (is_sandbox_root(agent, call_directory, &directory)
                    && !changes_computed_path(input))
                    || change.recorded_removal_time_ms >= start_time_ms
                    || removes_named_path(input)
                    || has_new_entry(&self.layout.get_root().join(&directory), start_time_ms)
            };
            (change.time_ms >= start_time_ms && (*may_remove_file || !is_explained()))
                .then(|| join_path(&directory, "(a removed file)"))
        }))
    }
}
