//! The record of what people, agents and git have done to each line, and the check of a disk against it.
//!
//! A line is its kind of author and a unique tag. Only the `.txt` files hold such lines. The ledger has
//! no model of git or of merging: it accepts whatever an action writes to its own disk, and checks
//! that cdg changes a disk only for one of these reasons:
//!
//! | cdg may | If |
//! | --- | --- |
//! | add a line | a person or an agent wrote it, and this disk never had it |
//! | remove a line | an edit deleted or moved it, or its own directory withdrew it by a stale save |
//! | restore a line | its deleter restored it, an edit moved or copied it, or a conflict revives its file |
//! | restore a line once | a power loss or a dropped hold had removed it from this disk |
//! | add or remove a line | `cdg resolve` accepted a hold that did so, or dropped one that added it |
//! | show a line once more | an action wrote it once more |
//! | treat a rename as a copy | its old path was refilled with related text before a sync |
//! | remove a line that git removed | it is committed, and a rename had removed its file before a scan |
//!
//! So a git command alone, a power loss, or a stale save of another directory's change is never a reason.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::prelude::*;

use crate::fixture::Checkout;

/// Is written only where git would not commit it in clear text.
pub const SECRET: &str = "confidentialvalue";

/// The text of each path.
pub type Files = BTreeMap<String, String>;

#[derive(Default)]
pub struct LineRecord {
    /// The checkout that wrote it. `None` for committed text, and for the text of a fork.
    pub author: Option<usize>,
    /// The checkouts that have moved it.
    pub movers: BTreeSet<usize>,
    pub is_removable: bool,
    pub is_restorable: bool,
    /// Whether an edit has removed its file.
    pub has_removed_file: bool,
    /// Whether git has removed it from a disk.
    pub is_discarded: bool,
    /// How many further copies moves, copies and accepted holds may have created.
    pub copy_count: usize,
    /// How often a stale save or git has written it again, apart from `copy_count`. Only the end of a
    /// hold may turn that into a copy.
    pub rewrite_count: usize,
    /// How often a person has written it beside the copy that the same directory had moved. A copy is new text.
    pub unlinked_count: usize,
    /// Whether a person or git wrote it during a shell call, which may be its inferred cause.
    pub has_ambiguous_cause: bool,
}

impl LineRecord {
    /// Returns whether `line` is committed text or that of checkout `index`, and no other has moved it.
    pub fn is_unprotected(&self, line: &str, index: usize) -> bool {
        let is_committed = line.starts_with("base") || line.starts_with("upstream");
        (self.author == Some(index) || is_committed)
            && self.movers.iter().all(|&mover| mover == index)
    }
}

pub struct Ledger {
    random: StdRng,
    lines: BTreeMap<String, LineRecord>,
}

/// What the ledger knows of one disk.
#[derive(Clone, Default)]
pub struct Expectation {
    /// The count is 0 for a line that the disk once had.
    counts: BTreeMap<String, usize>,
    /// The lines that an action in this checkout has removed from its disk.
    pub removed_lines: BTreeSet<String>,
    /// The paths from which an action in this checkout has removed a file.
    pub vacated_paths: BTreeSet<String>,
    /// The lines that cdg may write again once, because their removal here is not shared.
    pub returning_lines: BTreeSet<String>,
    /// The lines of the files that git has removed or created here. A concurrent edit revives such a file.
    pub revivable_lines: BTreeSet<String>,
    /// The lines that a stale save has written again here. Its hold shows them beside any other copy.
    pub rewritten_lines: BTreeSet<String>,
    /// In a copy, the lines that only its original had. That records them too, whatever the copy does.
    pub pending_lines: BTreeSet<String>,
    /// The lines of each file that was renamed since the last sync, by its old path.
    pub renamed_lines: BTreeMap<String, BTreeSet<String>>,
}

/// Repeats until two reads agree, because a watcher may be writing.
pub fn read_files(checkout: &Checkout) -> Files {
    let read_once = || {
        let names = fs::read_dir(&checkout.root)
            .unwrap()
            .map(|entry| entry.unwrap().file_name().into_string().unwrap());
        let paths = names.filter(|name| name.contains(".txt") && !name.starts_with('.'));
        BTreeMap::from_iter(paths.filter_map(|path| {
            fs::read_to_string(checkout.root.join(&path))
                .ok()
                .map(|text| (path, text))
        }))
    };
    std::iter::repeat_with(read_once)
        .find(|files| *files == read_once())
        .unwrap()
}

pub fn count_lines(files: &Files) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    for line in files.values().flat_map(|text| text.lines()) {
        *counts.entry(line.to_owned()).or_default() += 1;
    }
    counts
}

pub fn is_conflict_marker(line: &str) -> bool {
    ["<<<<<<<", "|||||||", "=======", ">>>>>>>"]
        .iter()
        .any(|marker| line.starts_with(marker))
}

pub fn format_prompt(line: &str) -> String {
    format!("Add {line}")
}

impl Expectation {
    pub fn from_files(files: &Files) -> Self {
        Self {
            counts: count_lines(files),
            ..Self::default()
        }
    }

    pub fn has_seen_line(&self, line: &str) -> bool {
        self.counts.contains_key(line)
    }

    pub fn add_line(&mut self, line: &str) {
        self.counts.insert(line.to_owned(), 1);
    }

    /// Notes that an action has replaced the files `old` by `new`. Returns the lines whose count has
    /// fallen, and those whose count has risen.
    pub fn accept_files(&mut self, old: &Files, new: &Files) -> [Vec<String>; 2] {
        let (old_counts, new_counts) = (count_lines(old), count_lines(new));
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        for line in BTreeSet::from_iter(old_counts.keys().chain(new_counts.keys())) {
            let [old_count, new_count] =
                [&old_counts, &new_counts].map(|counts| counts.get(line).copied().unwrap_or(0));
            if new_count < old_count {
                removed.push(line.clone());
            } else if new_count > old_count {
                added.push(line.clone());
            } else {
                continue;
            }
            self.counts.insert(line.clone(), new_count);
        }
        self.removed_lines.extend(removed.iter().cloned());
        (self.vacated_paths).extend(old.keys().filter(|path| !new.contains_key(*path)).cloned());
        [removed, added]
    }
}

impl Ledger {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(!seed),
            lines: BTreeMap::new(),
        }
    }

    pub fn create_line(&mut self, kind: &str, author: Option<usize>) -> String {
        // Lines share no word, so that replacing one by another is no edit within a line.
        let line = format!(
            "{kind}_{:08x} {:016x}",
            self.random.random::<u32>(),
            self.random.random::<u64>()
        );
        let record = LineRecord {
            author,
            ..LineRecord::default()
        };
        self.lines.insert(line.clone(), record);
        line
    }

    #[track_caller]
    pub fn get_record(&mut self, line: &str) -> &mut LineRecord {
        assert!(
            self.lines.contains_key(line) || is_conflict_marker(line),
            "garbled: {line:?}"
        );
        self.lines.entry(line.to_owned()).or_default()
    }

    /// Notes the conflicts that a checkout with `files` reports.
    pub fn note_conflicts(
        &mut self,
        files: &Files,
        conflicted_paths: &[&str],
        expectation: &Expectation,
    ) {
        // A conflict that revives a file may be resolved before the other checkouts see it.
        // The file returns as it was last recorded, so with any lines that were deleted since.
        for &path in conflicted_paths {
            let lines = files.get(path).into_iter().flat_map(|text| text.lines());
            let is_revived = expectation.vacated_paths.contains(path)
                || (lines.clone()).any(|line| self.get_record(line).has_removed_file);
            lines.for_each(|line| self.get_record(line).is_restorable |= is_revived);
        }
    }

    /// Checks what cdg has done to the disk of checkout `index`, which now has `files`.
    pub fn check_files(
        &mut self,
        index: usize,
        files: &Files,
        conflicted_paths: &[&str],
        expectation: &mut Expectation,
    ) {
        let actual = count_lines(files);
        self.note_conflicts(files, conflicted_paths, expectation);
        for (line, &count) in &actual {
            let (record, known_count) = (self.get_record(line), expectation.counts.get(line));
            let is_revivable = expectation.revivable_lines.contains(line);
            let is_returning = expectation.returning_lines.remove(line)
                || is_revivable
                || (known_count == Some(&0) && expectation.pending_lines.remove(line));
            let is_rewritten = expectation.rewritten_lines.contains(line);
            let max_count = 1 + record.copy_count + usize::from(is_revivable || is_rewritten);
            assert!(
                count <= max_count.max(known_count.copied().unwrap_or(0)),
                "doubled: {line}"
            );
            if record.is_restorable || record.copy_count > 0 || is_returning {
                continue;
            }
            match known_count {
                Some(0) => panic!("resurrected: {line}"),
                Some(_) => {}
                None => assert!(
                    !line.starts_with("upstream") && !is_conflict_marker(line),
                    "carried by another checkout's git: {line}"
                ),
            }
        }
        for (line, count) in &mut expectation.counts {
            let record = self.get_record(line);
            assert!(
                *count == 0
                    || actual.contains_key(line)
                    || record.is_removable
                    || record.movers.iter().any(|&mover| mover != index),
                "lost: {line}"
            );
            *count = 0;
        }
        expectation.counts.extend(actual);
        expectation.renamed_lines.clear();
    }

    /// If `files` have related text at the old path of a renamed file, no scan may have seen that path empty.
    /// The evidence is then that of an editor's backup, so all lines of the renamed file are copies.
    pub fn accept_refilled_paths(&mut self, files: &Files, expectation: &mut Expectation) {
        let is_refilled = |path: &String, lines: &mut BTreeSet<String>| {
            (files.get(path)).is_some_and(|text| text.lines().any(|line| lines.contains(line)))
        };
        for (_, lines) in expectation.renamed_lines.extract_if(.., is_refilled) {
            for line in lines {
                let record = self.get_record(&line);
                record.copy_count = record.copy_count.max(1);
            }
        }
    }

    /// Checks that a disk has each line that several checkouts moved. [`Self::check_files`] cannot, because
    /// each of them may receive only the first half of another's move.
    pub fn check_moved_lines(&self, checkouts: &[Checkout]) {
        let counts = Vec::from_iter(
            checkouts
                .iter()
                .map(read_files)
                .map(|files| count_lines(&files)),
        );
        for (line, record) in &self.lines {
            assert!(
                record.movers.len() < 2
                    || record.is_removable
                    || record.is_discarded
                    || counts.iter().any(|counts| counts.contains_key(line)),
                "lost by concurrent moves: {line}"
            );
        }
    }
}
