//! Resolves the paths that the text of a shell command names.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::diff::list_words;

const MAX_PATH_BYTES: usize = 4096;

/// Expands a leading `~` or environment variable of `word`. A hook has its agent's environment.
pub fn expand_path(word: &str) -> PathBuf {
    let word = word.replace(['"', '\''], "");
    let word = word.strip_prefix("file://").unwrap_or(&word);
    let (first, rest) = word.split_at(word.find('/').unwrap_or(word.len()));
    let variable = match first {
        "~" => Some("HOME"),
        _ => first
            .strip_prefix('$')
            .map(|name| name.trim_matches(['{', '}'])),
    };
    match variable.and_then(std::env::var_os) {
        Some(mut path) => {
            path.push(rest);
            path.into()
        }
        None => word.into(),
    }
}

/// Lists `start`, and each existing directory that a `cd` or `pushd` of `input` leads to.
pub fn list_directories(start: PathBuf, input: &str) -> Vec<PathBuf> {
    let mut directories = vec![start];
    for suffix in input
        .split("cd ")
        .skip(1)
        .chain(input.split("pushd ").skip(1))
    {
        let suffix = suffix.trim_start_matches(' ');
        let word = suffix.split([' ', '\n', ';', '&', ')']).next();
        let quoted =
            (suffix.strip_prefix(['"', '\''])).and_then(|rest| rest.split(['"', '\'']).next());
        let found = word.into_iter().chain(quoted).find_map(|argument| {
            let bases = [&directories[directories.len() - 1], &directories[0]];
            (bases.iter()).find_map(|base| base.join(expand_path(argument)).canonicalize().ok())
        });
        directories.extend(found.filter(|found| !directories.contains(found)));
    }
    directories
}

/// Returns the directory in which all of `command` runs, if it starts with its only change of directory.
pub fn find_command_directory(start: PathBuf, command: &str) -> Option<PathBuf> {
    let rest = command.strip_prefix("cd ")?;
    if list_words(rest).any(|word| ["cd", "pushd", "popd"].contains(&word)) {
        return None;
    }
    list_directories(start, command.split(['\n', ';', '&']).next()?)
        .into_iter()
        .nth(1)
}

/// Lists the words, quoted strings and parameter values of `input`, any of which may be a path.
pub fn list_path_candidates(input: &str) -> BTreeSet<PathBuf> {
    let is_separator =
        |character: char| character.is_whitespace() || ";&|<>()=,`".contains(character);
    let values = input
        .lines()
        .filter_map(|line| Some(line.split_once(": ")?.1));
    let words = input
        .split(is_separator)
        .chain(input.split(['"', '\'']))
        .chain(values);
    let words =
        words.filter(|word| (1..MAX_PATH_BYTES).contains(&word.len()) && !word.contains('\n'));
    BTreeSet::from_iter(words)
        .into_iter()
        .map(expand_path)
        .collect()
}

/// Returns whether `path` is a device or a kernel interface, such as `/dev/null`.
pub fn is_special_path(path: &Path) -> bool {
    ["/dev", "/proc", "/sys"]
        .iter()
        .any(|prefix| path.starts_with(prefix))
        && !path.starts_with("/dev/shm")
}
