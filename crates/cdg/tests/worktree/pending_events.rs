//! Prompts and running calls survive faults, limits, and changes of the thread or directory.

use std::fs::{self, File};
use std::path::PathBuf;

use cdg_testkit::{DEFAULT_TIMEOUT, wait_until};
use serde_json::json;

use crate::fixture::{Agent, BINARY, Checkout, THREAD};

const WORKTREE: &str = ".claude/worktrees/task";

fn find_database(checkout: &Checkout) -> PathBuf {
    (checkout.root).join(
        checkout
            .run_shell("find .git/cdg -name capture.sqlite")
            .trim(),
    )
}

fn hold_lock(checkout: &Checkout, name: &str) -> File {
    let lock = File::create(checkout.root.join(".git/cdg").join(name)).unwrap();
    lock.lock().unwrap();
    lock
}

/// Ends a conversation in an enabled repository, and returns the agent of the next.
fn prepare_next_conversation(checkout: &Checkout) -> Agent<'_> {
    checkout.run_cdg("enable");
    let agent = checkout.start_agent("claude --if-enabled");
    agent.submit_prompt("List the modules");
    agent.send_event("SessionEnd");
    agent.with_field("session_id", "s2")
}

#[track_caller]
fn assert_logged_once(checkout: &Checkout, text: &str) {
    let log = checkout.run_cdg("log --all");
    assert_eq!(log.matches(text).count(), 1, "{log}");
}

#[test]
fn only_the_elements_of_agents_are_notifications() {
    let checkout = Checkout::create_thread();
    for (prompt, is_recorded) in [
        ("<toast-notification> does not close", true),
        ("<toast-notification>Hi</toast-notification> is red", true),
        ("<channel><title>News</title></channel>", true),
        ("<system-reminder> appears in my log", true),
        (
            "<bash-stdout>output</bash-stdout><bash-stderr></bash-stderr>",
            false,
        ),
        (
            "<channel source=\"chat\">output</channel> Reply there.",
            false,
        ),
    ] {
        checkout.start_agent("claude").submit_prompt(prompt);
        assert_eq!(
            checkout.run_cdg("log").contains(prompt),
            is_recorded,
            "{prompt}"
        );
    }
}

#[test]
fn a_first_prompt_survives_a_held_setup_lock() {
    let checkout = Checkout::create_thread();
    let _watcher_lock = hold_lock(&checkout, "watcher.lock");
    let agent = prepare_next_conversation(&checkout);
    let lock = hold_lock(&checkout, "setup.lock");
    agent.submit_prompt("Raise the rate");
    drop(lock);
    agent.run_edit("t1", "tax.py", "7", "9");
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Raise the rate"]
    );
}

#[test]
fn a_first_prompt_survives_a_damaged_database() {
    let checkout = Checkout::create_thread();
    let _watcher_lock = hold_lock(&checkout, "watcher.lock");
    let (agent, path) = (
        prepare_next_conversation(&checkout),
        find_database(&checkout),
    );
    checkout.run_shell(&format!("rm {}*", path.display()));
    fs::write(&path, [1; 4096]).unwrap();
    agent.submit_prompt("Raise the rate");
    fs::remove_file(&path).unwrap();
    assert_logged_once(&checkout, "Raise the rate");
}

#[test]
fn a_prompt_survives_a_hook_that_is_killed_during_its_scan() {
    let checkout = Checkout::create_thread();
    checkout.run_shell("echo footer >> tax.py; git stash -q");
    let payload = json!({ "hook_event_name": "UserPromptSubmit", "prompt": "Raise the rate" });
    checkout.write_file("../payload", payload.to_string());
    checkout.write_file("../bin/git", "#!/bin/sh\nkill -9 $HOOK_PID\n");
    checkout.run_shell(&format!(
        "chmod +x ~/bin/git; ! PATH=~/bin:$PATH sh -c 'HOOK_PID=$$ exec {BINARY} hook claude' < ~/payload"
    ));
    assert_logged_once(&checkout, "Raise the rate");
}

#[test]
fn a_watcher_follows_a_deleted_database() {
    let checkout = Checkout::create_thread();
    let (watcher, agent) = (checkout.start_watcher(), checkout.start_agent("claude"));
    fs::remove_file(find_database(&checkout)).unwrap();
    watcher.wait_for_event("started");
    agent.with_shell("t1", "make check").run_call(|| {
        let probe = || {
            checkout
                .run_shell("ls .git/cdg/directories/*/threads/*/events")
                .is_empty()
                .then_some(())
        };
        wait_until("the watcher to record the call", DEFAULT_TIMEOUT, probe).unwrap();
    });
    assert_logged_once(&checkout, "make check");
}

#[test]
fn every_one_of_many_running_calls_keeps_its_command() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    let calls = Vec::from_iter((0..140).map(|index| {
        (agent.with_field("agent_id", format!("a{index}")))
            .with_shell(&format!("t{index}"), "make check")
    }));
    calls.iter().for_each(|call| call.send_event("PreToolUse"));
    checkout.run_cdg("status");
    calls.iter().for_each(|call| call.send_event("PostToolUse"));
    assert_eq!(
        checkout.run_cdg("log --all").matches("make check").count(),
        calls.len()
    );
}

#[test]
fn a_background_call_gets_its_command_and_is_copied_only_as_a_cause() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Start the server");
    let input = json!({ "command": "npm run dev", "run_in_background": true });
    agent.with_call("t1", "Bash", input).run_call(|| {});
    checkout.replace_text("tax.py", "add_tax", "apply_tax");
    checkout.run_cdg("init --thread shop/unrelated");
    (agent.with_field("session_id", "s2")).run_edit("t2", "tax.py", "7", "9");
    assert!(!checkout.run_cdg("log").contains("Start the server"));
    checkout.run_cdg("init --thread shop/generated");
    checkout.run_shell("echo generated >> tax.py");
    agent.send_event("SessionEnd");
    assert_eq!(
        checkout.list_causes("tax.py:5:1"),
        ["tool: Bash", "user: Start the server"]
    );
    assert_logged_once(&checkout, "npm run dev");
    checkout.init_thread();
    assert_eq!(checkout.run_json("status")["thread"], THREAD);
    assert_logged_once(&checkout, "npm run dev");
}

#[test]
fn a_private_write_before_a_thread_change_still_omits_the_input() {
    let checkout = Checkout::create_thread();
    (checkout
        .start_agent("claude")
        .with_shell("t1", "configure phrase"))
    .run_call(|| {
        checkout.write_file(".env", "phrase");
        checkout.run_cdg("status");
        checkout.remove_file(".env");
        checkout.run_cdg("init --thread shop/next");
        checkout.write_file("report.txt", "done\n");
    });
    assert_logged_once(&checkout, "Input omitted: .env");
    checkout.init_thread();
    assert!(!checkout.run_cdg("log").contains("phrase"));
}

#[test]
fn a_call_that_enters_a_worktree_ends_in_the_checkout() {
    for is_created_by_call in [false, true] {
        let checkout = Checkout::create_thread();
        let nested = checkout.get_sibling(&format!("shop/{WORKTREE}"));
        let mut command = format!("git worktree add -q {WORKTREE}; ");
        if !is_created_by_call {
            checkout.run_shell(&std::mem::take(&mut command));
        }
        command += &format!("cd {WORKTREE} && echo 'LIMIT = 5' > limits.py");
        let agent = checkout.start_agent("claude");
        agent.submit_prompt("Add a limit");
        agent
            .with_shell("denied", "make deploy")
            .send_event("PreToolUse");
        agent.with_shell("t1", &command).send_event("PreToolUse");
        checkout.run_shell(&command);
        let agent = nested.start_agent("claude");
        agent.with_shell("t1", &command).send_event("PostToolUse");
        agent.send_event("Stop");
        let blame = nested.run_cdg("blame limits.py:1:1");
        assert!(
            blame.contains(&command) && blame.contains("Add a limit"),
            "{blame}"
        );
        checkout.replace_text("tax.py", "7", "9");
        assert_eq!(checkout.get_blame("tax.py:1:8")["author"], "joelle");
    }
}

#[test]
fn a_new_file_of_a_worktree_continues_in_the_next_thread() {
    let checkout = Checkout::create_thread();
    checkout.run_git(&format!("worktree add -q {WORKTREE}"));
    let nested = checkout.get_sibling(&format!("shop/{WORKTREE}"));
    nested.write_file("notes", "private\n");
    let agent = nested.start_agent("claude");
    agent.run_shell("t1", "echo first > limits.py");
    checkout.run_cdg("init --thread shop/next");
    agent.submit_prompt("Add a line");
    agent.run_shell("t2", "echo second >> limits.py");
    assert_eq!(
        nested.list_causes("limits.py:2:1"),
        ["tool: Bash", "user: Add a line"]
    );
    assert!(
        nested
            .run_failing("blame notes:1:1")
            .contains("predates the thread")
    );
}

#[test]
fn a_hook_does_not_run_git_for_each_stashed_file() {
    const FILE_COUNT: usize = 300;
    let checkout = Checkout::create_repository();
    let write_files = |text: &str| {
        (0..FILE_COUNT).for_each(|index| {
            checkout.write_file(&format!("lib/{index}"), format!("{text} {index}\n"))
        })
    };
    for text in ["first", "second"] {
        write_files(text);
        checkout.commit_all();
    }
    checkout.init_thread();
    write_files("third");
    checkout.run_git("stash -q");
    checkout.write_file(
        "../payload",
        json!({ "hook_event_name": "Stop" }).to_string(),
    );
    let git = checkout.run_shell("command -v git");
    checkout.write_file(
        "../bin/git",
        format!("#!/bin/sh\necho >> ~/runs\nexec {} \"$@\"\n", git.trim()),
    );
    checkout.run_shell(&format!(
        "chmod +x ~/bin/git; PATH=~/bin:$PATH {BINARY} hook claude < ~/payload"
    ));
    let run_count = checkout.read_file("../runs").lines().count();
    assert!(run_count < FILE_COUNT / 3, "{run_count}");
}
