//! The checks of a workflow's end state.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::ledger::{Ledger, SECRET, format_prompt, read_files};
use crate::fixture::{Checkout, get_binary};

/// Checks that the thread holds the files on disk, and that each line leads to its own prompt.
pub fn check_history(ledger: &mut Ledger, checkout: &Checkout) {
    let mut unlinked_counts = BTreeMap::<String, usize>::new();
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
            let prompt = find_message(&cause["parent"]).and_then(|prompt| prompt["text"].as_str());
            if line.starts_with("agent") {
                if prompt != Some(&format_prompt(line)) {
                    let count = unlinked_counts.entry(line.to_owned()).or_default();
                    *count += 1;
                    assert!(
                        cause["role"] == "system"
                            && *count <= ledger.get_record(line).unlinked_count,
                        "not linked to its prompt: {line} in {path}: {}",
                        cause["text"]
                    );
                }
            } else if cause["role"] == "tool" {
                assert!(
                    ledger.get_record(line).has_ambiguous_cause && entry["certainty"] == "inferred",
                    "wrongly linked: {line}: {cause}"
                );
            }
        }
    }
}

/// Checks that nothing is left to upload or write, and that the checkouts of one branch are equal.
pub fn check_convergence(checkouts: &[Checkout]) {
    let mut files_by_branch = BTreeMap::new();
    for checkout in checkouts {
        let (status, mut files) = (checkout.run_json("status"), read_files(checkout));
        let lists = ["blocked_files", "holds", "outdated_paths", "pending_paths"];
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
            get_binary(),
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
