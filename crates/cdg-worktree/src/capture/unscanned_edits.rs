//! Finds the edits that git stashed, or committed and then replaced, between two scans.
//!
//! They are no longer on disk, so they are not recorded. But git has not written them, and the
//! recorder keeps their causes for the time when git brings them back.

use std::collections::{BTreeMap, HashSet};

use super::Capture;
use super::git_changes::GIT_SNAPSHOT_KEY;
use super::index_editor::IndexEditor;
use crate::diff::diff_lines;
use crate::disk::content::FileContent;
use crate::disk::index::IndexEntry;
use crate::error::Result;
use crate::git::{GitSnapshot, Movement, MovementKind, Repository, TreeEntry};

/// How many of git's other contents for a path are searched for the lines.
const MAX_SOURCE_COUNT: usize = 12;
/// The files whose sources one git process reads.
const SOURCE_BATCH_FILE_COUNT: usize = 256;
const CONFLICT_MARKERS: [&str; 4] = ["<<<<<<<", "|||||||", "=======", ">>>>>>>"];

/// The commits in which git has saved the working tree, each after the commit that it started from.
#[derive(Default)]
struct SavedTrees {
    ranges: Vec<(Option<String>, String)>,
    /// These commits, and all others that git created from them.
    new_commits: Vec<String>,
}

impl SavedTrees {
    fn read(
        repository: &Repository,
        [old, new]: [&GitSnapshot; 2],
        movements: &[Movement],
    ) -> Result<Self> {
        let mut trees = Self::default();
        for stash in new.list_new_stashes(old) {
            // The parents are `HEAD`, the index and the untracked files.
            let parents = repository.list_parents(stash)?;
            trees.ranges.push((parents.first().cloned(), stash.clone()));
            trees
                .ranges
                .extend(parents.get(2).map(|commit| (None, commit.clone())));
            trees
                .new_commits
                .extend(parents.into_iter().chain([stash.clone()]));
        }
        // A stash resets `HEAD` to itself. If it has been popped since, only the tree of that merge remains.
        if movements.iter().any(|movement| movement.has_stash_reset)
            && let Some(tree) = new.get_new_merge_tree(old)
        {
            trees.ranges.push((new.head.clone(), tree.to_owned()));
        }
        let last_write =
            (movements.iter()).rposition(|movement| movement.kind != MovementKind::Commit);
        for (index, movement) in movements.iter().enumerate() {
            if movement.kind == MovementKind::Commit && Some(index) < last_write {
                trees
                    .ranges
                    .push((movement.from.clone(), movement.to.clone()));
            }
            trees.new_commits.extend_from_slice(&movement.new_commits);
        }
        Ok(trees)
    }
}

fn list_lines(content: Option<&FileContent>) -> Vec<&str> {
    let text = content.and_then(FileContent::as_text).unwrap_or_default();
    text.split_inclusive('\n').collect()
}

impl Capture {
    /// Returns the commit of `HEAD` at the last scan.
    pub(crate) fn get_scanned_head(&self) -> Result<Option<String>> {
        let state: Option<GitSnapshot> = self.database.get_value(GIT_SNAPSHOT_KEY)?;
        Ok(state.unwrap_or_default().head)
    }

    /// Lists the stashes that git had at the last scan.
    pub(crate) fn list_scanned_stashes(&self) -> Result<Vec<String>> {
        let state: Option<GitSnapshot> = self.database.get_value(GIT_SNAPSHOT_KEY)?;
        Ok(state.unwrap_or_default().stashes)
    }

    /// Lists, by path, the lines that were inserted after `old` and that git has saved before `new`.
    /// The file index must still be that of `old`.
    pub(super) fn list_unscanned_edits(
        &self,
        repository: &Repository,
        [old, new]: [&GitSnapshot; 2],
        movements: &[Movement],
    ) -> Result<BTreeMap<String, Vec<String>>> {
        let (mut edits, mut index) = (
            BTreeMap::<_, Vec<_>>::new(),
            IndexEditor::new(&self.database),
        );
        if old.branch.is_none() || old == new {
            return Ok(edits);
        }
        let trees = SavedTrees::read(repository, [old, new], movements)?;
        let stashes = Vec::from_iter(old.stashes.iter().map(String::as_str));
        for (parent, commit) in &trees.ranges {
            let (entries, mut files) = (
                repository.diff_commits(parent.as_deref(), commit)?,
                BTreeMap::new(),
            );
            for (entry, content) in entries.iter().zip(repository.read_files(&entries)?) {
                if let Some(content) = content.filter(|content| content.as_text().is_some())
                    && index.get_entry(&entry.path)?.map(|known| known.blob)
                        != Some(IndexEntry::new(&content).blob)
                    && !self.is_ignored(&entry.path)?
                {
                    files.insert(entry.path.clone(), (entry, content));
                }
            }
            let paths = Vec::from_iter(files.keys().map(String::as_str));
            let old_files = match parent.as_ref().filter(|_| !paths.is_empty()) {
                // The parent may have been garbage collected.
                Some(parent) => repository
                    .read_paths(parent, &files.keys().cloned().collect())
                    .unwrap_or_default(),
                None => BTreeMap::new(),
            };
            let mut changes =
                repository.list_recent_changes(&stashes, &trees.new_commits, &paths)?;
            for batch in Vec::from_iter(&files).chunks(SOURCE_BATCH_FILE_COUNT) {
                let sources = Vec::from_iter(batch.iter().map(|(path, (entry, _))| {
                    let objects = changes.remove(*path).into_iter().flatten().flatten();
                    Vec::from_iter(objects.take(MAX_SOURCE_COUNT).map(|object| TreeEntry {
                        object,
                        ..(*entry).clone()
                    }))
                }));
                let mut contents = repository.read_files(&sources.concat())?.into_iter();
                for ((path, (_, content)), sources) in batch.iter().zip(sources) {
                    let sources = Vec::from_iter(contents.by_ref().take(sources.len()));
                    let old_content = old_files.get(*path).and_then(Option::as_ref);
                    let lines = list_new_lines(old_content, content, &sources);
                    edits.entry((*path).clone()).or_default().extend(lines);
                }
            }
        }
        edits.retain(|_, lines| !lines.is_empty());
        Ok(edits)
    }
}

/// Lists the lines that `new` inserts into `old`, apart from those that git may have taken from `sources`.
fn list_new_lines(
    old: Option<&FileContent>,
    new: &FileContent,
    sources: &[Option<FileContent>],
) -> Vec<String> {
    let (old_lines, new_lines) = (list_lines(old), list_lines(Some(new)));
    let mut source_lines: HashSet<_> = sources
        .iter()
        .flat_map(|source| list_lines(source.as_ref()))
        .collect();
    old_lines
        .iter()
        .for_each(|line| _ = source_lines.remove(line));
    let blocks = diff_lines(&old_lines, &new_lines).into_iter();
    let lines = blocks.flat_map(|block| &new_lines[block.new]);
    lines
        .filter(|line| {
            !source_lines.contains(*line)
                && !CONFLICT_MARKERS
                    .iter()
                    .any(|marker| line.starts_with(marker))
        })
        .map(|line| (*line).to_owned())
        .collect()
}
