//! The records that name the commits which a thread's checkouts have created.

use cdg_worktree::list_commit_records;

use crate::fixture::{Checkout, TAX_SOURCE};

/// Lists each recorded commit of `branch`, with the text of `tax.py` at its record.
fn list_recorded_commits(checkout: &Checkout, branch: &str) -> Vec<(String, String)> {
    checkout.run_cdg("status");
    let mut replica = checkout.open_replica();
    let document = replica.get_document();
    let head = document.get_head(branch).unwrap();
    let records = list_commit_records(document, &head).unwrap().into_iter();
    Vec::from_iter(records.map(|(delta, commit)| {
        let bytes = document.read_file_bytes(&[delta], "tax.py").unwrap();
        (commit.to_string(), String::from_utf8_lossy(&bytes).into())
    }))
}

#[test]
fn each_commit_between_two_scans_gets_one_record_after_its_edits() {
    let checkout = Checkout::create_thread();
    assert_eq!(list_recorded_commits(&checkout, "main"), []);
    let commits = [["7", "8"], ["8", "9"]].map(|[old, new]| {
        checkout.replace_text("tax.py", old, new);
        (checkout.commit_all(), TAX_SOURCE.replace('7', "9"))
    });
    for _ in 0..2 {
        assert_eq!(list_recorded_commits(&checkout, "main"), commits);
    }
}

#[test]
fn a_commit_is_recorded_on_its_branch_although_a_checkout_has_followed() {
    let checkout = Checkout::create_thread();
    checkout.replace_text("tax.py", "7", "8");
    checkout.run_cdg("status");
    let commit = checkout.commit_all();
    checkout.run_git("checkout -q -b older HEAD~");
    assert_eq!(
        list_recorded_commits(&checkout, "main"),
        [(commit, TAX_SOURCE.replace('7', "8"))]
    );
}

#[test]
fn a_pulled_commit_and_a_new_git_branch_get_no_record() {
    let checkout = Checkout::create_thread();
    let other = checkout.clone_repository("other", "");
    other.replace_text("tax.py", "7", "8");
    other.commit_all();
    checkout.run_git("pull -q ../other");
    checkout.run_git("checkout -q --detach");
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "8", "9");
    let branch = checkout.get_branch();
    assert_eq!(list_recorded_commits(&checkout, &branch), []);
}
