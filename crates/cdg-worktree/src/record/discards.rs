//! Decides which of a scan's possible discards are git's.
//!
//! A person's `git clean -x` or `git restore -p` can leave the same state as `rm` or an edit. If such a
//! change only undoes uncommitted work, in a file that another directory has changed, it counts as
//! git's: leaving a branch is announced and reversible, unlike a deletion on another person's disk.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::FileMode;

use super::files::plan_updates;
use super::{Recorder, read_content};
use crate::capture::discards::DiscardEvidence;
use crate::capture::git_changes::GitChange;
use crate::capture::spool::SpoolEntry;
use crate::diff::diff_lines;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::git::TreeEntry;
use crate::renames::match_renames;
use crate::similarity::{has_own_line_count, is_replaced, measure_distance, undoes_change};

fn format_key(path: &str) -> String {
    format!("received/{path}")
}

/// Returns `recorded` with those hunks of `saved` that restore the text of `committed`.
fn revert_hunks(contents: [&FileContent; 3]) -> Option<FileContent> {
    let [recorded, committed, saved] = contents.map(FileContent::as_text);
    let [recorded, committed, saved] =
        [recorded?, committed?, saved?].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let reverts = BTreeSet::from_iter(
        (diff_lines(&recorded, &committed).into_iter())
            .map(|hunk| (hunk.old.start, hunk.old.end, &committed[hunk.new])),
    );
    let (mut lines, mut end) = (Vec::new(), 0);
    for hunk in diff_lines(&recorded, &saved) {
        if reverts.contains(&(hunk.old.start, hunk.old.end, &saved[hunk.new.clone()])) {
            lines.extend_from_slice(&recorded[end..hunk.old.start]);
            lines.extend_from_slice(&saved[hunk.new]);
            end = hunk.old.end;
        }
    }
    lines.extend_from_slice(&recorded[end..]);
    Some(FileContent {
        mode: contents[0].mode,
        bytes: lines.concat().into(),
    })
}

/// Returns whether `saved` is between `recorded` and `committed`, and has no change of its own.
fn is_partial_revert(contents @ [recorded, committed, saved]: [&FileContent; 3]) -> bool {
    let texts = contents.map(|content| content.as_text().unwrap_or_default());
    // The second condition excludes a move of lines.
    !has_own_line_count(texts)
        && has_own_line_count([texts[0], texts[0], texts[2]])
        && measure_distance(Some(committed), saved) < measure_distance(Some(committed), recorded)
}

/// Returns whether `saved` only inserts lines into `recorded`, which has replaced `committed`, and
/// restores no whole hunk of that.
fn is_plain_insertion(contents @ [recorded, committed, saved]: [&FileContent; 3]) -> bool {
    is_replaced(committed, recorded)
        && !undoes_change([None, Some(recorded), Some(saved)])
        && revert_hunks(contents).as_ref() == Some(recorded)
}

/// Returns what git may have made of `recorded` on the way to `saved`, by restoring hunks of one of
/// `sources`, the committed and the staged content.
/// Only if its command `is_known` may `saved` have an edit too.
fn find_restored_content(
    [recorded, saved]: [&FileContent; 2],
    mut sources: [Option<FileContent>; 2],
    is_known: bool,
) -> Option<FileContent> {
    if saved.bytes == recorded.bytes {
        let has_committed_mode = sources[0]
            .as_ref()
            .is_some_and(|source| source.mode == saved.mode);
        return has_committed_mode.then(|| saved.clone());
    }
    if sources == [None, None] {
        sources[0] = Some(FileContent {
            mode: saved.mode,
            bytes: Default::default(),
        });
    }
    let triples = sources
        .iter()
        .flatten()
        .map(|source| [recorded, source, saved]);
    if triples
        .clone()
        .any(|contents| is_partial_revert(contents) && (is_known || !is_plain_insertion(contents)))
    {
        return Some(saved.clone());
    }
    triples
        .filter(|_| is_known)
        .filter_map(revert_hunks)
        .find(|reverted| reverted != recorded)
}

impl Recorder<'_> {
    /// Notes that a checkout writes another directory's change to `path`.
    pub(super) fn note_received_change(&self, path: &str) -> Result<()> {
        self.capture.save_known_file_time()?;
        (self.capture.get_database()).set_value(&format_key(path), &true)
    }

    pub(super) fn has_received_change(&self, path: &str) -> Result<bool> {
        Ok(self.capture.get_database().get_value(&format_key(path))? == Some(true))
    }

    /// Adds to `files`, which git wrote, the discards among the changes of the entry after `entry`.
    pub(super) fn add_discards(
        &mut self,
        entry: &SpoolEntry,
        change: &GitChange,
        files: &mut BTreeMap<String, Option<FileContent>>,
    ) -> Result<()> {
        let (database, mut discards) = (self.capture.get_database(), BTreeMap::new());
        for (path, evidence) in &change.possible_discards {
            let is_known = *evidence == DiscardEvidence::KnownCommand;
            // The missing and outdated files of a copy are not recorded at all.
            if is_known
                || (self.state.copied_version.is_none() && self.has_received_change(path)?)
            {
                discards.insert(path.clone(), is_known);
            }
        }
        let Some(repository) = self.capture.get_checkout().filter(|_| !discards.is_empty()) else {
            return Ok(());
        };
        // A later commit may hold the edit itself.
        let commit = change.previous_commit.as_deref().unwrap_or_default();
        let mut committed_files = match repository.resolve_commit(commit)? {
            Some(commit) => repository.read_paths(&commit, &discards.keys().cloned().collect())?,
            None => BTreeMap::new(),
        };
        let staged =
            (change.staged_objects.iter()).filter(|(path, _)| discards.contains_key(*path));
        let entries = Vec::from_iter(staged.map(|(path, object)| TreeEntry {
            path: path.clone(),
            mode: Some(FileMode::Regular),
            object: object.clone(),
        }));
        let contents = repository.read_files(&entries)?;
        let mut staged_files =
            BTreeMap::from_iter(entries.into_iter().map(|entry| entry.path).zip(contents));
        let changes = database.read_changes(entry.sequence + 1)?;
        let document = self.replica.get_document();
        for update in plan_updates(document, &self.state.base, &changes, &BTreeMap::new())? {
            if let (Some((from, _)), Some((to, _))) = (&update.old, &update.new)
                && from != to
            {
                discards.remove(from);
            }
        }
        let (mut removed, mut created) = (Vec::new(), Vec::new());
        for file in changes {
            let path = file.path;
            let recorded = read_content(
                self.replica.get_document(),
                self.state.get_base(&path),
                &path,
            )?;
            match (recorded, file.content, discards.get(&path)) {
                (Some(recorded), None, Some(_)) => removed.push((path, recorded)),
                (None, Some(saved), _) => created.push((path, saved)),
                (Some(recorded), Some(saved), Some(&is_known)) => {
                    let sources = [&mut committed_files, &mut staged_files]
                        .map(|files| files.remove(&path).flatten());
                    if let Some(restored) =
                        find_restored_content([&recorded, &saved], sources, is_known)
                    {
                        files.entry(path).or_insert(Some(restored));
                    }
                }
                _ => {}
            }
        }
        // A file with a base of its own may have moved too.
        let moves = match_renames(&Vec::from_iter(&removed), &Vec::from_iter(&created));
        let moved_indexes = BTreeSet::from_iter(moves.into_iter().map(|(index, _)| index));
        for (index, (path, _)) in removed.into_iter().enumerate() {
            if !moved_indexes.contains(&index) {
                files.entry(path).or_insert(None);
            }
        }
        Ok(())
    }
}
