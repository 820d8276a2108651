//! An edit that git stashes, or commits and replaces, before a scan is recorded on a branch of its own.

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

#[test]
fn a_file_that_is_stashed_before_a_scan_is_recorded_only_when_it_is_named() {
    for restore in [
        "cdg status; git stash pop -q",
        "git stash apply -q",
        "git stash pop -q",
        "git stash pop -q; git gc -q",
    ] {
        let checkout = Checkout::create_repository();
        checkout.write_file("older.txt", PLAINTEXT);
        checkout.init_thread();
        checkout.run_steps(&format!("mv older.txt moved.txt; git stash -qu; {restore}"));
        assert!(checkout.run_cdg("status").contains("moved.txt is not"));
        assert_not_stored(&checkout);
        checkout.run_cdg("add moved.txt");
        assert_eq!(checkout.run_cdg("show HEAD:moved.txt"), PLAINTEXT);
    }
}

#[test]
fn a_committed_edit_that_is_replaced_has_a_branch() {
    for (name, replacement) in [
        ("edit", "sed -i /marker/d tax.py; echo later >> tax.py"),
        ("reset", "git reset -q --hard HEAD~"),
        (
            "amend",
            "git checkout -q HEAD~ tax.py; git commit -q --amend --allow-empty -m none",
        ),
        ("switch", "git switch -q --detach HEAD~"),
    ] {
        let checkout = Checkout::create_thread();
        let command = format!(
            "echo marker >> tax.py; echo new > new.txt; git add .; git commit -qm edit
             git tag saved; git rm -qf new.txt; {replacement}"
        );
        checkout.start_agent("claude").run_shell("t1", &command);
        let branch = format!("commit/{:.10}", checkout.run_git("rev-parse saved"));
        let text = checkout.run_cdg(&format!("show {branch}:tax.py"));
        assert_eq!(text, format!("{TAX_SOURCE}marker\n"), "{name}");
        assert_eq!(checkout.run_cdg(&format!("show {branch}:new.txt")), "new\n");
        let causes = checkout.list_causes(&format!("new.txt:1:1 -r {branch}"));
        assert_eq!(causes, ["tool: Bash"], "{name}");
        assert!(!checkout.run_cdg("show HEAD:tax.py").contains("marker"));
        assert_eq!(checkout.run_json("status")["unmerged_branches"], json!([]));
    }
}

#[test]
fn a_commit_has_no_branch_if_a_scan_or_the_disk_has_its_files() {
    for script in [
        "echo edit >> tax.py; git commit -qam edit",
        "echo edit >> tax.py; cdg status; git commit -qam edit; echo later >> tax.py",
        "seq 20 >> tax.py; git commit -qam lines; sed -i '1d; $d' tax.py; sleep 0.1; cdg status
         printf 'y\\nn\\n' | git commit -qpm part",
    ] {
        let checkout = Checkout::create_thread();
        checkout.run_steps(script);
        checkout.run_failing(&format!(
            "show commit/{:.10}:tax.py",
            checkout.run_git("rev-parse @")
        ));
    }
}

#[test]
fn a_stash_after_a_checkout_leaves_the_checked_out_lines_to_git() {
    let (_cluster, origin) = create_origin();
    origin.init_thread();
    let command =
        "git switch -q topic; echo stashed >> notes.txt; git stash -q; git switch -q main";
    origin.start_agent("claude").run_shell("t1", command);
    let branch = get_stash_branch(&origin);
    let text = origin.run_cdg(&format!("show {branch}:notes.txt"));
    assert_eq!(text, "first\ntopic\nstashed\n");
    let list_causes = |line: u32| origin.list_causes(&format!("notes.txt:{line}:1 -r {branch}"));
    assert_ne!(list_causes(2), ["tool: Bash"]);
    assert_eq!(list_causes(3), ["tool: Bash"]);
}

#[test]
fn a_stash_omits_only_the_files_that_may_keep_redacted_text() {
    let checkout = Checkout::create_repository();
    checkout.write_file("config", format!("key = {PLAINTEXT}\n"));
    checkout.commit_all();
    checkout.init_thread();
    checkout.run_steps(&format!(
        "cdg redact --text {PLAINTEXT} --thread-only; cdg status"
    ));
    let read_stashed_file =
        |path: &str| checkout.run_cdg(&format!("show {}:{path}", get_stash_branch(&checkout)));
    let redacted_text = checkout.read_file("config");
    checkout.run_shell("echo edit >> tax.py; git stash push -q tax.py");
    assert_eq!(read_stashed_file("tax.py"), format!("{TAX_SOURCE}edit\n"));

    checkout.run_shell("git checkout -q config; echo edit >> config; git stash -q");
    assert_eq!(
        read_stashed_file("config"),
        format!("{redacted_text}edit\n")
    );

    let fragment = &PLAINTEXT[..8];
    checkout.run_shell(&format!(
        "echo 'key = {fragment}-new' > config; echo later >> tax.py
         echo {PLAINTEXT} > copy.txt; git add copy.txt; git stash -q"
    ));
    assert!(
        checkout
            .run_cdg("status")
            .contains("may hold redacted text")
    );
    assert_eq!(read_stashed_file("tax.py"), format!("{TAX_SOURCE}later\n"));
    assert!(!read_stashed_file("config").contains(fragment));
    assert!(!read_stashed_file("copy.txt").contains(fragment));
    assert_not_stored(&checkout);
}

#[test]
fn the_index_has_a_branch_only_if_no_scan_has_seen_its_text() {
    for (script, branch_count) in [
        ("echo edit >> tax.py; git add .", 0),
        (
            "echo edit >> tax.py; git add .; cdg status; echo later >> tax.py; git status",
            0,
        ),
        (
            "echo edit >> tax.py; cdg status; git add .; echo later >> tax.py",
            0,
        ),
        ("echo new > new.txt; git add -N .", 0),
        ("echo edit >> tax.py; git add .; echo later >> tax.py", 1),
        ("echo new > new.txt; git add .; rm new.txt", 1),
    ] {
        let checkout = Checkout::create_thread();
        checkout.run_steps(&format!("{script}; cdg status"));
        let mut branches = checkout.open_replica().get_document().list_branches();
        branches.retain(|name| name.starts_with("index/"));
        assert_eq!(branches.len(), branch_count, "{script}");
    }
}
