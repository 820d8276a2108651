//! Reading, scanning and writing the files of a working directory.
//!
//! Every access is relative to a directory descriptor that was opened one component at a time
//! with `O_NOFOLLOW`, so no path in a thread can reach a file through a symlink.

mod aliases;
pub mod content;
pub mod displaced;
pub mod durability;
pub mod handle;
pub mod ignore_rules;
pub mod index;
mod rename;
pub mod scan;
pub mod write;

use rustix::fs::AtFlags;
use unicode_normalization::UnicodeNormalization;

use handle::DirectoryHandle;
use write::WriteError;

pub(crate) const STATE_DIRECTORY_NAME: &str = ".cdg";

/// Starts the name of each temporary file that a checkout creates.
const TEMPORARY_PREFIX: &str = ".cdg-tmp-";

/// Splits a thread path into its directory (empty for the root) and file name.
pub fn split_path(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

pub fn join_path(directory: &str, name: &str) -> String {
    match directory {
        "" => name.to_owned(),
        _ => format!("{directory}/{name}"),
    }
}

/// Returns whether `path` is `prefix` or is inside that directory. The empty prefix is the root.
pub fn is_within_path(path: &str, prefix: &str) -> bool {
    let rest = path.strip_prefix(prefix);
    rest.is_some_and(|rest| prefix.is_empty() || rest.is_empty() || rest.starts_with('/'))
}

/// Lists the directories that contain `path`, starting with the root.
pub fn list_ancestors(path: &str) -> impl DoubleEndedIterator<Item = &str> {
    let prefixes = path.match_indices('/').map(|(index, _)| &path[..index]);
    std::iter::once("").chain(prefixes)
}

/// Maps names that a case-insensitive or normalizing file system treats as equal to one string.
pub fn fold_name(name: &str) -> String {
    // HFS+ ignores these code points when it compares names.
    let is_significant = |character: &char| {
        !matches!(
            character,
            '\u{200c}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{206a}'..='\u{206f}' | '\u{feff}'
        )
    };
    name.to_lowercase().nfc().filter(is_significant).collect()
}

/// Returns whether a path component belongs to git or cdg, and so is never read or written.
pub fn is_reserved_name(name: &str) -> bool {
    if name.is_ascii() && !name.starts_with('.') {
        return false;
    }
    // A checkout causes several notifications for each of these.
    if name.is_ascii() && name.starts_with(TEMPORARY_PREFIX) {
        return true;
    }
    let name = fold_name(name);
    name == ".git" || name == STATE_DIRECTORY_NAME || name.starts_with(TEMPORARY_PREFIX)
}

/// Returns whether `path` is valid in a thread, and has no reserved component.
pub fn is_recordable_path(path: &str) -> bool {
    cdg_delta::validate_path(path).is_ok() && !path.split('/').any(is_reserved_name)
}

/// Removes the empty directories that contain `path`.
pub fn remove_empty_ancestors(root: &DirectoryHandle, path: &str) {
    for ancestor in list_ancestors(path).rev() {
        let Ok((parent, name)) = open_parent(root, ancestor, false) else {
            break;
        };
        if rustix::fs::unlinkat(parent, name, AtFlags::REMOVEDIR).is_err() {
            break;
        }
    }
}

fn open_parent<'a>(
    root: &DirectoryHandle,
    path: &'a str,
    should_create: bool,
) -> Result<(DirectoryHandle, &'a str), WriteError> {
    if !is_recordable_path(path) {
        return Err(WriteError::ReservedPath);
    }
    let (directory, name) = split_path(path);
    let handle = root.open_descendant(directory, should_create)?;
    Ok((handle.ok_or(WriteError::ParentNotDirectory)?, name))
}
