//! Separates the files that git wrote from the other changes of a scan.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::index_editor::IndexEditor;
use crate::disk::content::FileChange;
use crate::disk::index::IndexEntry;
use crate::error::Result;
use crate::git::{Repository, TreeEntry};

/// The repository at the time of the last scan.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct GitState {
    pub fingerprint: u64,
    pub head: Option<String>,
}

pub struct Import {
    pub commit: String,
    pub earlier_commits: Vec<String>,
    pub changes: Vec<FileChange>,
}

/// Moves the changes that git made since `old_head` from `changes` to the result.
///
/// A file that was checked out and then edited is in both: the import has the commit's content,
/// and the remaining change has the disk's.
pub fn extract_imports(
    repository: &Repository,
    old_head: Option<&str>,
    new_head: &str,
    changes: &mut Vec<FileChange>,
    index: &mut IndexEditor<'_>,
) -> Result<Vec<Import>> {
    let mut imports = Vec::new();
    if changes.is_empty() {
        return Ok(imports);
    }
    if old_head == Some(new_head) {
        // `git restore`, `git stash` and a conflicted `git merge` write without moving `HEAD`.
        for commit in std::iter::once(new_head.to_owned()).chain(repository.get_merge_head()?) {
            let paths: Vec<&str> = changes.iter().map(|change| change.path.as_str()).collect();
            let entries = select_entries(repository.list_tree(&commit, &paths)?, changes);
            let mut import = read_import(repository, commit, &entries)?;
            import.changes.retain(|imported| {
                let position = find_change(changes, &imported.path);
                position.is_some_and(|position| changes[position].content == imported.content)
            });
            imports.push(import);
        }
    } else {
        for (from, to) in repository.list_checkouts(old_head, new_head)? {
            let entries = select_entries(repository.diff_commits(from.as_deref(), &to)?, changes);
            let mut import = read_import(repository, to, &entries)?;
            if let Some(from) = &from {
                import.earlier_commits = repository.list_earlier_commits(from, &import.commit)?;
            }
            update_entries(repository, &entries, &import, changes, index)?;
            imports.push(import);
        }
    }
    imports.retain(|import| !import.changes.is_empty());
    let imported = imports.iter().flat_map(|import| &import.changes);
    let latest: HashMap<_, _> = imported
        .map(|change| (&change.path, &change.content))
        .collect();
    changes.retain(|change| latest.get(&change.path) != Some(&&change.content));
    Ok(imports)
}

fn find_change(changes: &[FileChange], path: &str) -> Option<usize> {
    changes
        .binary_search_by(|change| change.path.as_str().cmp(path))
        .ok()
}

/// Keeps the entries that changed on disk, which leaves out every ignored file.
fn select_entries(mut entries: Vec<TreeEntry>, changes: &[FileChange]) -> Vec<TreeEntry> {
    entries.retain(|entry| find_change(changes, &entry.path).is_some());
    entries
}

fn read_import(repository: &Repository, commit: String, entries: &[TreeEntry]) -> Result<Import> {
    let files = entries.iter().zip(repository.read_files(entries)?);
    let changes = files
        .filter(|(entry, content)| entry.mode.is_some() == content.is_some())
        .map(|(entry, content)| FileChange {
            path: entry.path.clone(),
            content,
        })
        .collect();
    Ok(Import {
        commit,
        earlier_commits: Vec::new(),
        changes,
    })
}

/// Applies git's line ending conversion to the imported files that the scan read from disk.
fn update_entries(
    repository: &Repository,
    entries: &[TreeEntry],
    import: &Import,
    changes: &mut [FileChange],
    index: &mut IndexEditor<'_>,
) -> Result<()> {
    let converted_paths = repository.list_converted_paths(entries)?;
    for FileChange { path, content } in &import.changes {
        let disk_content =
            find_change(changes, path).and_then(|position| changes[position].content.as_mut());
        if let (Some(content), Some(disk_content)) = (content, disk_content)
            && content.is_convertible()
            && converted_paths.contains(path)
            && let Some(entry) = index.get_entry(path)?
        {
            disk_content.convert_to_lf();
            let blob = IndexEntry::new(disk_content).blob;
            index.insert_entry(
                path,
                IndexEntry {
                    blob,
                    converts_crlf: true,
                    ..entry
                },
            )?;
        }
    }
    Ok(())
}
