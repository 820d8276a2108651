//! Reduces the input of a call to the words that are no secret.
//!
//! It applies if the call may have written part of its input to a private file and removed that again,
//! and nothing shows whether it has, or if it names a private file, which it may quote. A word stays
//! only on evidence that it is public, so missing evidence costs a word and never reveals one.

use std::collections::HashSet;
use std::fs;
use std::io::Read;
use std::path::Path;

use super::open_file;
use crate::capture::Capture;
use crate::capture::index_editor::IndexEditor;
use crate::diff::{list_word_ranges, list_words};
use crate::error::Result;
use crate::hooks::event::ToolCall;
use crate::hooks::shell_commands::list_command_names;
use crate::hooks::shell_paths::{list_directories, list_path_candidates};

const PLACEHOLDER: &str = "[omitted]";
const REMOVAL_NOTE: &str =
    "\nInput omitted in part: the call may have written and removed a private file.";
const NAMING_NOTE: &str = "\nInput omitted in part: the call names a private file.";
/// The words of this many bytes of recorded files are compared.
const MAX_SAMPLE_BYTES: usize = 4 << 20;
const MAX_FILE_SAMPLE_BYTES: u64 = 256 << 10;
const MAX_FILE_COUNT: usize = 256;
/// The names of parameters, the placeholder of a credential, shell syntax and common subcommands.
const COMMON_WORDS: &str = "command description timeout run_in_background true false masked \
    cd export source if then else fi for in while until do done dev null EOF 0 1 2 \
    add build check checkout commit diff exec fix fmt format generate init install lint merge new \
    pull push rebase restore run stash status switch test worktree write";

/// Returns whether the word at `start` of `line` is an option of one or two letters, such as `-rf`.
fn is_short_option(line: &str, start: usize, word: &str) -> bool {
    word.len() <= 2 && line[..start].ends_with(" -")
}

/// Replaces each argument of `line` that has a word which `is_public` rejects.
fn omit_arguments(line: &str, is_public: impl Fn(usize, &str) -> bool) -> String {
    let is_separator = |character: char| character.is_whitespace() || "\"'".contains(character);
    let (mut output, mut start) = (String::new(), 0);
    for part in line.split_inclusive(is_separator) {
        let argument = part.trim_end_matches(is_separator);
        if list_word_ranges(argument).all(|word| is_public(start + word.start, &argument[word])) {
            output.push_str(part);
        } else {
            let previous = output.strip_suffix(' ').unwrap_or_default();
            match previous.ends_with(PLACEHOLDER) {
                true => output.truncate(previous.len()),
                false => output.push_str(PLACEHOLDER),
            }
            output.push_str(&part[argument.len()..]);
        }
        start += part.len();
    }
    output
}

impl Capture {
    /// Returns whether the thread has the content of the file at the resolved `path`.
    fn is_published(&self, index: &mut IndexEditor<'_>, path: &Path) -> Result<bool> {
        if let Ok(path) = self.layout.get_thread_path(path)
            && index.get_entry(&path)?.is_some()
        {
            return Ok(!self.is_ignored(&path)?);
        }
        self.is_recorded_elsewhere(path)
    }

    /// Returns the existing paths that `input` names, and the paths and content of the recorded files that
    /// it names, that have just changed, or that are in a directory in which it runs.
    fn read_public_text(&self, call: &ToolCall, input: &str) -> Result<Vec<u8>> {
        let root = self.layout.get_root();
        let directories = list_directories(root.join(&call.directory), input);
        let (mut names, mut paths) = (self.database.list_spooled_paths()?, Vec::new());
        names.extend_from_slice(&call.paths);
        names.extend((directories.iter()).map(|directory| directory.display().to_string()));
        for argument in list_path_candidates(input) {
            let mut candidates = (directories.iter()).map(|directory| directory.join(&argument));
            if let Some(path) = candidates.rfind(|path| path.exists()) {
                names.push(argument.to_string_lossy().into_owned());
                paths.push(path);
            }
        }
        paths.extend(names.iter().map(|name| root.join(name)));
        let entries = (directories.iter()).flat_map(|directory| fs::read_dir(directory).ok());
        paths.extend(entries.flatten().flatten().map(|entry| entry.path()));
        let (mut index, mut seen_paths) = (IndexEditor::new(&self.database), HashSet::new());
        let mut text = names.join("\n").into_bytes();
        // A symlink may lead to a private file.
        for path in paths.iter().filter_map(|path| path.canonicalize().ok()) {
            if seen_paths.len() >= MAX_FILE_COUNT || text.len() >= MAX_SAMPLE_BYTES {
                break;
            }
            if seen_paths.insert(path.clone())
                && let Some(file) = open_file(&path)
                && self.is_published(&mut index, &path)?
            {
                text.push(b'\n');
                // The words of an unreadable file are omitted.
                file.take(MAX_FILE_SAMPLE_BYTES).read_to_end(&mut text).ok();
            }
        }
        Ok(text)
    }

    /// Returns the `text` of `call` with only the public words of what its program has received: those of
    /// recorded files, the names of programs and files, and short options. If `call` names a private file,
    /// its other parameters, such as the description, are reduced too.
    pub fn omit_unpublished_words(&self, call: &ToolCall, text: &str) -> Result<String> {
        let mut lines = Vec::from_iter(text.split('\n').map(str::to_owned));
        let end = (call.command_line_count).map_or(lines.len(), |count| lines.len().min(count + 1));
        let received_text = lines[1..end].join("\n");
        let command = (call.command_line_count).and(received_text.strip_prefix("command:"));
        let sample = self.read_public_text(call, &received_text)?;
        let sample = String::from_utf8_lossy(&sample);
        let public_texts = list_command_names(command.unwrap_or_default()).into_iter();
        let public_words = HashSet::<_>::from_iter(
            (public_texts.chain([COMMON_WORDS, &sample])).flat_map(list_words),
        );
        let (end, note) = match call.names_private_file {
            true => (lines.len(), NAMING_NOTE),
            false => (end, REMOVAL_NOTE),
        };
        for line in &mut lines[1..end] {
            *line = omit_arguments(line, |start, word| {
                public_words.contains(word) || is_short_option(line, start, word)
            });
        }
        let reduced = lines.join("\n");
        Ok(if reduced == text {
            reduced
        } else {
            reduced + note
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_argument_stays_only_if_all_its_words_are_public() {
        for (line, expected) in [
            ("run a/b.c secret a", "run a/b.c [omitted] a"),
            (
                "run a=secret 'x y' a-secret",
                "run [omitted] '[omitted]' [omitted]",
            ),
            ("secret secret && run", "[omitted] && run"),
        ] {
            let is_public = |_, word: &str| ["run", "a", "b", "c"].contains(&word);
            assert_eq!(omit_arguments(line, is_public), expected);
        }
    }
}
