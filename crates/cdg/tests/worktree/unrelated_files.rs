//! Restores, switches and redactions change only the files that they concern.

use std::fs;

use crate::fixture::{Checkout, TAX_SOURCE};
use crate::owners::{create_origin, create_pair};
use crate::syncing::start_host;

const SECRET: &str = "Qm7xT2pLw9Rk4ZsB";

/// Undoes everything since the prompt behind the character at `location`.
fn undo_prompt(checkout: &Checkout, location: &str) {
    let blame = checkout.get_blame(location);
    let prompt = blame["messages"].as_array().unwrap().last().unwrap();
    assert_eq!(prompt["role"], "user");
    checkout.run_cdg(&format!(
        "restore --source {} .",
        prompt["message"].as_str().unwrap()
    ));
}

#[test]
fn an_older_untracked_file_keeps_its_text_and_is_not_the_agents() {
    let (checkout, text) = (
        Checkout::create_repository(),
        "TIMEOUT = 5\nRETRY_COUNT = 3\n",
    );
    checkout.write_file("edited.py", text);
    checkout.write_file("added.py", "LIMIT = 1\n");
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Raise the timeout");
    agent.run_edit("t1", "edited.py", text, &text.replace('5', "9"));
    agent.run_shell("t2", "git add -A");
    for location in ["edited.py:2:1", "added.py:1:1"] {
        assert_eq!(checkout.get_blame(location)["author"], "untracked");
    }
    undo_prompt(&checkout, "edited.py:1:11");
    assert_eq!(checkout.read_file("edited.py"), text);
    assert_eq!(checkout.read_file("added.py"), "LIMIT = 1\n");
}

#[test]
fn a_secret_that_an_agent_removes_from_an_older_untracked_file_is_not_recorded() {
    let (checkout, line) = (
        Checkout::create_repository(),
        format!("API_KEY = \"{SECRET}\""),
    );
    checkout.write_file("draft.py", format!("import os\n{line}\n"));
    checkout.init_thread();
    checkout
        .start_agent("claude")
        .run_edit("t1", "draft.py", &line, "key = read_key()");
    let mut replica = checkout.open_replica();
    assert!(
        replica
            .read()
            .unwrap()
            .locate_text(SECRET)
            .unwrap()
            .is_empty()
    );
}

#[test]
fn undoing_the_first_prompt_after_a_git_switch_keeps_that_git_branch() {
    let checkout = Checkout::create_repository();
    checkout.run_shell("git switch -qc topic; echo topic > topic.py; git add .; git commit -qm topic; git switch -q main");
    checkout.init_thread();
    checkout.run_git("switch -q topic");
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Fix the rate");
    agent.run_edit("t1", "tax.py", "7", "9");
    undo_prompt(&checkout, "tax.py:1:8");
    assert_eq!(checkout.run_git("status --short"), "");
}

#[test]
fn restoring_an_old_path_keeps_the_moved_file() {
    let checkout = Checkout::create_thread();
    checkout.create_fork("old");
    checkout.rename_file("tax.py", "core.py");
    checkout.replace_text("core.py", "7", "9");
    checkout.run_cdg("restore --source old tax.py");
    assert_eq!(checkout.read_file("tax.py"), TAX_SOURCE);
    assert_eq!(checkout.read_file("core.py"), TAX_SOURCE.replace('7', "9"));
}

#[test]
fn a_stash_around_a_fork_is_not_an_edit_of_the_fork() {
    let checkout = Checkout::create_thread();
    checkout.run_cdg("fork inner");
    checkout.replace_text("inner/tax.py", "7", "9");
    checkout.run_cdg("merge inner --dry-run");
    checkout.run_git("stash -qu");
    checkout.run_cdg("merge inner");
    assert_eq!(checkout.read_file("tax.py"), TAX_SOURCE.replace('7', "9"));
}

#[test]
fn returning_to_a_git_branch_keeps_a_guests_deletions() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "return");
    owner.run_git("switch -qc experiment");
    owner.run_cdg("sync");
    guest.run_shell("echo debug >> notes.txt; echo replay > replay.py");
    guest.run_cdg("sync");
    owner.run_cdg("sync");
    owner.run_cdg("merge main");
    guest.run_shell("sed -i /debug/d notes.txt; rm replay.py");
    guest.run_cdg("resolve notes.txt replay.py");
    guest.run_cdg("sync");
    owner.run_git("switch -q main");
    for checkout in [&owner, &guest] {
        checkout.run_cdg("sync");
        assert_eq!(checkout.get_branch(), "main");
        assert_eq!(checkout.read_file("notes.txt"), "first\n");
        assert!(!checkout.root.join("replay.py").exists());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_switch_is_refused_while_a_file_of_the_old_branch_is_open() {
    let checkout = Checkout::create_thread();
    checkout.create_fork("other");
    checkout.replace_text("tax.py", "7", "9");
    checkout.run_cdg("status");
    let _file = fs::File::options()
        .append(true)
        .open(checkout.root.join("tax.py"))
        .unwrap();
    assert!(
        checkout
            .run_failing("switch other")
            .contains("is being written")
    );
    assert_eq!(checkout.get_branch(), "main");
}

#[test]
fn a_redaction_fills_no_sparse_checkout_and_drops_no_late_write() {
    let (_cluster, origin) = start_host();
    origin.write_file("excluded/file", "text\n");
    origin.commit_all();
    let local = origin.clone_repository("local", "--sparse");
    local.init_thread();
    local.write_file("key", SECRET);
    local.run_cdg("sync");
    let remote = local.clone_thread("remote");
    remote.replace_text("tax.py", "7", "9");
    remote.run_cdg(&format!("redact --text {SECRET}"));
    remote.run_cdg("sync");
    local.run_shell("ln tax.py ../link");
    local.run_cdg("sync");
    local.run_shell("echo late >> ../link");
    local.run_cdg("sync");
    assert_eq!(
        local.read_file("tax.py"),
        TAX_SOURCE.replace('7', "9") + "late\n"
    );
    assert!(!local.root.join("excluded").exists());
    assert_eq!(local.run_shell(&format!("grep -rl {SECRET} . || true")), "");
}

#[test]
fn a_second_attempt_after_an_undone_prompt_is_held_like_a_stale_save() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("First attempt");
    agent.run_shell("t1", "seq -f line%g 8 >> tax.py");
    undo_prompt(&checkout, "tax.py:5:1");
    checkout.run_shell("seq -f line%g 8 >> tax.py; sed -i '1i import os' tax.py");
    assert_eq!(
        checkout.run_cdg("show HEAD:tax.py"),
        format!("import os\n{}", crate::fixture::TAX_SOURCE)
    );
    checkout.run_cdg("resolve tax.py");
    assert_eq!(
        checkout.run_cdg("show HEAD:tax.py"),
        checkout.read_file("tax.py")
    );
}

#[test]
fn undoing_a_prompt_keeps_an_earlier_stale_save() {
    let checkout = Checkout::create_thread();
    checkout
        .create_fork("fork")
        .run_shell("echo merged >> tax.py");
    checkout.run_cdg("merge fork");
    checkout.write_file("tax.py", format!("typed\n{TAX_SOURCE}"));
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Add a helper");
    agent.run_shell("t1", "echo pass > helper.py");
    undo_prompt(&checkout, "helper.py:1:1");
    assert_eq!(
        checkout.read_file("tax.py"),
        format!("typed\n{TAX_SOURCE}merged\n")
    );
}

#[test]
fn a_remote_edit_keeps_the_execute_bits() {
    let checkout = Checkout::create_thread();
    checkout.run_shell("chmod 744 tax.py");
    checkout
        .create_fork("fork")
        .replace_text("tax.py", "7", "9");
    checkout.run_cdg("merge fork");
    assert!(checkout.run_shell("ls -l tax.py").starts_with("-rwxr--r--"));
}

#[test]
fn symlinks_of_the_thread_are_not_followed() {
    let checkout = Checkout::create_thread();
    checkout
        .create_fork("fork")
        .run_shell("mkdir ../outside; ln -s ../outside .claude; ln -s ../fifo .gitattributes");
    checkout.run_cdg("merge fork");
    assert!(
        checkout
            .run_failing("hook install")
            .contains("a symlink of the thread")
    );
    assert_eq!(checkout.run_shell("ls ../outside"), "");
    checkout.run_shell("mkfifo ../fifo; echo edited > tax.py");
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), "edited\n");
}

#[test]
fn no_command_prints_a_teammates_control_characters() {
    let ((_cluster, checkout), controls) = (start_host(), "\u{9b}31m\u{202e}");
    checkout
        .start_agent("claude")
        .submit_prompt(&format!("hello {controls}"));
    checkout.write_file(&format!("notes{controls}"), SECRET);
    checkout.run_cdg("sync");
    let probe = || {
        checkout
            .run_cdg("search hello")
            .contains("31m")
            .then_some(())
    };
    cdg_testkit::wait_until(
        "the prompt to be indexed",
        cdg_testkit::DEFAULT_TIMEOUT,
        probe,
    )
    .unwrap();
    for command in [
        "search hello",
        "threads",
        &format!("redact --text {SECRET} --dry-run"),
    ] {
        for option in ["", "--json"] {
            let output = checkout.run_cdg(&format!("{command} {option}"));
            assert!(
                output.contains("31m") && !output.contains(['\u{9b}', '\u{202e}']),
                "{output:?}"
            );
        }
    }
}

#[test]
fn a_switch_does_not_wait_for_a_call_that_names_a_file_of_the_old_branch() {
    let checkout = Checkout::create_thread();
    checkout.create_fork("attempt");
    let (agent, expected) = (checkout.start_agent("claude"), checkout.read_file("tax.py"));
    agent.submit_prompt("First attempt");
    agent.run_edit("t1", "tax.py", "7", "9");
    agent
        .with_edit("t2", "tax.py", "9", "denied")
        .send_event("PreToolUse");
    checkout.run_cdg("switch attempt");
    assert_eq!(checkout.read_file("tax.py"), expected);
}
