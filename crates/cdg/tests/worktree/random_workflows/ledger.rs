//! The record of who wrote and deleted each line, and the checks against it.
//!
//! A line is its kind of author and a unique tag. Only the `.txt` files hold such lines.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use rand::prelude::*;
use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout};

/// Is written only where git would not commit it in clear text.
pub const SECRET: &str = "confidentialvalue";

pub struct Ledger {
    random: StdRng,
    lines: BTreeSet<String>,
    /// The lines that an edit has deleted, in any checkout.
    pub deleted_lines: BTreeSet<String>,
    /// The lines and paths that have been deleted or moved. Concurrent moves rightly give two copies.
    pub changed_items: BTreeSet<String>,
    /// The lines that a person saved during a shell call, which may be their inferred cause.
    pub ambiguous_lines: BTreeSet<String>,
}

/// What cdg must preserve in one checkout.
#[derive(Clone)]
pub struct Expectation {
    /// The count is 0 for a line that an edit here has deleted.
    counts: BTreeMap<String, usize>,
    /// The lines of files that git has removed here. A concurrent edit brings such a file back.
    removed_lines: BTreeSet<String>,
    pub has_unsynced_rename: bool,
}

/// Repeats until two reads agree, because a watcher may be writing.
pub fn read_files(checkout: &Checkout) -> BTreeMap<String, String> {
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

pub fn is_conflict_marker(line: &str) -> bool {
    ["<<<<<<<", "|||||||", "=======", ">>>>>>>"]
        .iter()
        .any(|marker| line.starts_with(marker))
}

pub fn format_prompt(line: &str) -> String {
    format!("Add {line}")
}

impl Expectation {
    pub fn read(checkout: &Checkout) -> Self {
        let mut counts = BTreeMap::new();
        for line in read_files(checkout).values().flat_map(|text| text.lines()) {
            *counts.entry(line.to_owned()).or_default() += 1;
        }
        Self {
            counts,
            removed_lines: BTreeSet::new(),
            has_unsynced_rename: false,
        }
    }

    /// Accepts the files as git has left them.
    pub fn accept_files(&mut self, checkout: &Checkout, old_files: &BTreeMap<String, String>) {
        let old_counts = std::mem::replace(&mut self.counts, Self::read(checkout).counts);
        // A killed checkout may have removed a moved file, which the next one writes at its new path.
        let absent_lines = old_counts.into_iter().filter(|(line, count)| {
            *count > 0 && !old_files.values().any(|text| text.contains(line))
        });
        self.removed_lines
            .extend(absent_lines.map(|(line, _)| line));
        let removed_files = old_files
            .iter()
            .filter(|(path, _)| !checkout.root.join(path).exists());
        self.removed_lines
            .extend(removed_files.flat_map(|(_, text)| text.lines().map(str::to_owned)));
    }

    pub fn add_line(&mut self, line: &str) {
        self.counts.insert(line.to_owned(), 1);
    }

    pub fn remove_line(&mut self, line: &str) {
        let count = self.counts.entry(line.to_owned()).or_default();
        *count = count.saturating_sub(1);
    }
}

impl Ledger {
    pub fn new(seed: u64) -> Self {
        Self {
            random: StdRng::seed_from_u64(!seed),
            lines: BTreeSet::new(),
            deleted_lines: BTreeSet::new(),
            changed_items: BTreeSet::new(),
            ambiguous_lines: BTreeSet::new(),
        }
    }

    pub fn create_line(&mut self, author: &str) -> String {
        // Lines share no word, so that replacing one by another is no edit within a line.
        let line = format!(
            "{author}_{:08x} {:016x}",
            self.random.random::<u32>(),
            self.random.random::<u64>()
        );
        self.lines.insert(line.clone());
        line
    }

    /// Only edits travel: cdg may add or delete a line that a person or an agent has added or deleted.
    pub fn check_files(&self, checkout: &Checkout, expectation: &mut Expectation) {
        let actual = Expectation::read(checkout).counts;
        for (line, &count) in &actual {
            assert!(
                self.lines.contains(line) || is_conflict_marker(line),
                "garbled: {line:?}"
            );
            let count = count - usize::from(expectation.removed_lines.contains(line));
            match expectation.counts.get(line) {
                _ if count == 0 => {}
                Some(0) => panic!("deletion lost: {line}"),
                Some(&expected_count) => assert!(count <= expected_count, "doubled: {line}"),
                None if !line.starts_with("upstream") && !is_conflict_marker(line) => {
                    assert!(count == 1, "doubled: {line}")
                }
                None => panic!("carried by another checkout's git: {line}"),
            }
        }
        for (line, &count) in &expectation.counts {
            assert!(
                count == 0 || actual.contains_key(line) || self.deleted_lines.contains(line),
                "lost: {line}"
            );
        }
        expectation.counts.extend(actual);
        expectation.has_unsynced_rename = false;
    }

    /// Checks that the thread holds the files on disk, and that each line leads to its own prompt.
    pub fn check_history(&self, checkout: &Checkout) {
        for (path, text) in read_files(checkout) {
            let blame = checkout.get_blame(&path);
            let list_items = |key: &str| blame[key].as_array().unwrap().iter();
            let find_message = |id: &Value| {
                list_items("messages")
                    .chain(list_items("ancestors"))
                    .find(|message| message["message"] == *id)
            };
            let recorded_lines = Vec::from_iter(
                list_items("lines").map(|line| line["text"].as_str().unwrap().trim_end()),
            );
            assert_eq!(
                recorded_lines,
                Vec::from_iter(text.lines()),
                "not recorded: {path}"
            );
            for (entry, line) in list_items("lines").zip(recorded_lines) {
                let cause = find_message(&entry["message"]).unwrap();
                let prompt =
                    find_message(&cause["parent"]).and_then(|prompt| prompt["text"].as_str());
                if line.starts_with("agent") {
                    assert!(
                        prompt == Some(&format_prompt(line)),
                        "not linked to its prompt: {line}: {cause}"
                    );
                } else if cause["role"] == "tool" {
                    assert!(
                        self.ambiguous_lines.contains(line) && entry["certainty"] == "inferred",
                        "wrongly linked: {line}: {cause}"
                    );
                }
            }
        }
    }
}

/// Checks that nothing is left to upload or write, and that the checkouts of one branch are equal.
pub fn check_convergence(checkouts: &[Checkout]) {
    let mut files_by_branch = BTreeMap::new();
    for checkout in checkouts {
        let (status, mut files) = (checkout.run_json("status"), read_files(checkout));
        let lists = ["blocked_files", "outdated_paths", "pending_paths"];
        assert!(
            status["unacknowledged_count"] == 0 && lists.iter().all(|key| status[key] == json!([])),
            "not synced: {status}"
        );
        files
            .values_mut()
            .for_each(|text| text.retain(|character| character != '\r'));
        // A branch that a directory has not created yet has no files to compare.
        let branch = status["branch"].as_str().unwrap().to_owned();
        if checkout
            .open_replica()
            .get_document()
            .get_head(&branch)
            .is_ok()
        {
            let expected = files_by_branch
                .entry(branch)
                .or_insert_with(|| files.clone());
            assert_eq!(files, *expected, "diverged");
        }
    }
}

/// Searches every message, version and blob of the thread.
pub fn check_secrets(checkout: &Checkout) {
    let store = checkout.run_json("status")["store"].take();
    let output = checkout
        .create_command(
            BINARY,
            &format!(
                "redact --text {SECRET} --dry-run --thread-only --store {}",
                store.as_str().unwrap()
            ),
        )
        .output()
        .unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("nothing matches"),
        "leaked: {output:?}"
    );
}
