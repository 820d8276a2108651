//! An edit that git stashes before a scan is recorded on a branch of its own.

use serde_json::json;

use crate::fixture::{Checkout, TAX_SOURCE};
use crate::git_rules::{PLAINTEXT, assert_not_stored};
use crate::owners::{create_origin, create_pair, read_files, sync_all};

fn get_stash_branch(checkout: &Checkout) -> String {
    format!("stash/{:.10}", checkout.run_git("rev-parse stash"))
}

#[test]
fn a_stashed_edit_syncs_with_its_call_and_changes_no_disk() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    let [owner, guest] = &checkouts;
    let expected = checkouts.each_ref().map(read_files);
    let command = "echo stashed >> notes.txt; git stash push -q notes.txt";
    guest.start_agent("claude").run_shell("t1", command);
    sync_all(&checkouts);
    assert_eq!(checkouts.each_ref().map(read_files), expected);
    assert_eq!(guest.get_branch(), "main");
    assert_eq!(owner.run_json("status")["unmerged_branches"], json!([]));
    let branch = get_stash_branch(guest);
    assert_eq!(
        owner.run_cdg(&format!("show {branch}:notes.txt")),
        "first\nstashed\n"
    );
    assert_eq!(
        owner.list_causes(&format!("notes.txt:2:1 -r {branch}")),
        ["tool: Bash"]
    );
}

#[test]
fn a_stash_has_no_branch_if_a_scan_or_the_disk_has_its_files() {
    for script in [
        "echo edit >> tax.py; cdg status; git stash",
        "echo edit >> tax.py; git stash; git stash apply",
        "seq 20 >> tax.py; git commit -qam lines; sed -i '1d; $d' tax.py; cdg status
         printf 'y\\nn\\n' | git stash -p",
    ] {
        let checkout = Checkout::create_thread();
        checkout.run_steps(script);
        checkout.run_failing(&format!("show {}:tax.py", get_stash_branch(&checkout)));
    }
}

#[test]
fn the_branch_of_a_stash_has_no_private_file() {
    let checkout = Checkout::create_repository();
    checkout.write_file("older.txt", PLAINTEXT);
    checkout.init_thread();
    checkout
        .run_shell("cp older.txt .env; mv older.txt moved.txt; echo edit >> tax.py; git stash -qa");
    let text = checkout.run_cdg(&format!("show {}:tax.py", get_stash_branch(&checkout)));
    assert_eq!(text, format!("{TAX_SOURCE}edit\n"));
    assert_not_stored(&checkout);
}
