//! `cdg merge` of a worktree whose commit git has already merged under another ID.

use serde_json::json;

use crate::fixture::{BINARY, Checkout};

const SQUASH: &str = "git merge -q --squash sub; git commit -qm squash";
const REMOVE: &str = "git worktree remove -f .claude/worktrees/task; git branch -qD sub";
const CORRECT: &str = "sed -i s/17/19/ module.py tax.py";

/// Returns a checkout and its worktree, whose commit on `sub` adds `module.py` and a line of `tax.py`.
fn create_checkouts() -> [Checkout; 2] {
    let parent = Checkout::create_thread();
    parent.run_shell("echo .claude >> .git/info/exclude");
    parent.run_git("worktree add -q -b sub .claude/worktrees/task");
    let mut worktree = parent.clone();
    worktree.root.push(".claude/worktrees/task");
    let agent = worktree.start_agent("claude");
    agent.run_shell(
        "t1",
        "(seq 5; echo 17) > module.py; echo 'LIMIT = 17' >> tax.py",
    );
    agent.run_shell("t2", "git add -A; git commit -qm sub");
    [parent, worktree]
}

#[test]
fn a_correction_stays_whenever_the_scans_have_run() {
    for script in [
        format!("{SQUASH}; {CORRECT}; git commit -qam fix"),
        format!("{SQUASH}; {REMOVE}; {CORRECT}"),
        format!("{SQUASH}; {REMOVE}; {BINARY} status; {CORRECT}"),
        format!("{SQUASH}; {REMOVE}; rm module.py; sed -i /LIMIT/d tax.py"),
        format!("git cherry-pick sub; {REMOVE}; {CORRECT}"),
    ] {
        for is_fast_forward in [true, false] {
            let [parent, _] = create_checkouts();
            if !is_fast_forward {
                parent.run_shell("sed -i '1i import os' tax.py; git commit -qam import");
            }
            parent.run_cdg("status");
            parent.run_shell(&script);
            let expected = parent.run_shell("tail *");
            let conflicts = parent.run_json("merge task")["conflicts"].take();
            assert_eq!(
                (parent.run_shell("tail *"), conflicts),
                (expected, json!([])),
                "{script}; fast-forward: {is_fast_forward}"
            );
        }
    }
}

#[test]
fn the_edits_after_the_squashed_commit_are_merged() {
    let [parent, worktree] = create_checkouts();
    parent.run_shell(&format!(
        "sed -i '1i import os' tax.py; git commit -qam import; {SQUASH}; {CORRECT}"
    ));
    worktree
        .start_agent("claude")
        .run_edit("t3", "module.py", "2", "two");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("module.py"), "1\ntwo\n3\n4\n5\n19\n");
    assert!(parent.read_file("tax.py").ends_with("100\nLIMIT = 19\n"));
}

#[test]
fn a_commit_with_only_some_of_the_changes_is_no_merge() {
    let [parent, worktree] = create_checkouts();
    parent.run_shell("(seq 5; echo 17) > module.py; git add -A; git commit -qm try");
    parent.run_shell("git rm -q module.py; git commit -qm undo");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.run_shell("tail *"), worktree.run_shell("tail *"));
}

/// No commit, ref or scan then has the merged text, so a person may as well have typed the files.
#[test]
fn a_correction_before_the_commit_conflicts_as_typed_text_does() {
    for script in [
        format!("git merge -q --squash sub; {CORRECT}"),
        "(seq 5; echo 19) > module.py; echo 'LIMIT = 19' >> tax.py".to_owned(),
    ] {
        let [parent, _] = create_checkouts();
        parent.run_cdg("status");
        parent.run_shell(&format!("{script}; git add -A; git commit -qm squash"));
        parent
            .create_command(BINARY, "merge task")
            .output()
            .unwrap();
        let paths = parent.run_json("status")["conflicted_paths"].take();
        assert_eq!(paths, json!(["module.py", "tax.py"]), "{script}");
        let texts = parent.run_shell("cat *");
        assert_eq!(
            ["17", "19"].map(|value| texts.matches(value).count()),
            [2, 2]
        );
    }
}
