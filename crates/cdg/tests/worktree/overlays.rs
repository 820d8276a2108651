//! Git worktrees whose commit differs from the version at which their branch starts.

use cdg_core::Unit;
use serde_json::json;

use crate::fixture::{BINARY, Checkout};

/// Each kind of change. No commit has them when the worktree is created.
const UNCOMMITTED_SCRIPT: &str = "sed -i '/^5$/d; 20a draft' numbers; mv old.txt moved.txt
    echo note > notes.txt; printf '\\377b' > logo; chmod +x tax.py; rm unused.txt";
const STATE_SCRIPT: &str = "ls -l --time-style=+ | tail -n +2; cat -v $(ls)";

/// Returns a checkout that has committed `committed.txt` and a line of `numbers`, but not
/// [`UNCOMMITTED_SCRIPT`], and a worktree of that commit.
fn create_checkouts() -> [Checkout; 2] {
    let parent = Checkout::create_repository();
    parent.run_shell("seq 40 > numbers; seq 50 70 > old.txt; echo x > unused.txt");
    parent.run_shell("printf '\\377a' > logo; echo .claude >> .git/info/exclude");
    parent.commit_all();
    parent.init_thread();
    let agent = parent.start_agent("claude");
    agent.run_shell(
        "t1",
        "echo x > committed.txt; echo 41 >> numbers; git add -A",
    );
    agent.run_shell("t2", UNCOMMITTED_SCRIPT);
    agent.run_shell("t3", "git commit -qm staged");
    parent.run_git("worktree add -q -b task .claude/worktrees/task");
    let mut worktree = parent.clone();
    worktree.root.push(".claude/worktrees/task");
    worktree.start_agent("claude").run_shell("t4", "true");
    [parent, worktree]
}

/// Lists the paths that the branch of `worktree` has changed since its start.
fn list_recorded_paths(worktree: &Checkout) -> Vec<String> {
    let files = worktree.run_json("diff")["files"].take();
    let files = files.as_array().unwrap().iter();
    Vec::from_iter(files.map(|file| file["path"].as_str().unwrap().to_owned()))
}

fn list_conflicted_paths(checkout: &Checkout, command: &str) -> serde_json::Value {
    checkout.create_command(BINARY, command).output().unwrap();
    let paths = checkout.run_json("status")["conflicted_paths"].take();
    // A path collision also lists the file that has taken a suffix.
    let paths = paths.as_array().unwrap().iter();
    (paths.filter(|path| !path.as_str().unwrap().contains('~')))
        .cloned()
        .collect()
}

#[test]
fn creating_a_worktree_records_no_change_and_writes_no_file() {
    let [parent, worktree] = create_checkouts();
    let parent_state = parent.run_shell(STATE_SCRIPT);
    assert_eq!(list_recorded_paths(&worktree), [""; 0]);
    assert_eq!(worktree.run_json("status")["outdated_paths"], json!([]));
    assert_eq!(parent.run_json("merge task")["paths"], json!([]));
    assert_eq!(parent.run_shell(STATE_SCRIPT), parent_state);
    assert_eq!(worktree.run_git("status --short").trim(), "");
}

#[test]
fn an_edit_beside_an_overlay_is_recorded_alone_and_keeps_its_cause() {
    let [parent, worktree] = create_checkouts();
    let agent = worktree.start_agent("claude");
    agent.run_edit("t5", "numbers", "20\n21\n22\n23\n", "20\n21\n22\nedited\n");
    agent.run_edit("t6", "tax.py", "7", "9");
    let mut changed_lines = worktree.run_cdg("diff");
    changed_lines = String::from_iter((changed_lines.split_inclusive('\n')).filter(|line| {
        line.starts_with(['+', '-']) && !line.starts_with("+++") && !line.starts_with("---")
    }));
    assert_eq!(changed_lines, "-23\n+edited\n-RATE = 7\n+RATE = 9\n");

    let expected = parent.read_file("numbers").replace("23", "edited");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("numbers"), expected);
    parent.run_shell("test -x tax.py");
    let blame = parent.get_blame("numbers:23:1");
    assert_eq!(blame["certainty"], "exact");
    assert_eq!(parent.list_causes("numbers:23:1"), ["tool: Edit"]);
}

#[test]
fn an_edit_of_an_overlay_is_merged_as_in_git() {
    for (script, conflicted_paths, check) in [
        (
            "sed -i s/^5$/five/ numbers",
            json!(["numbers"]),
            "grep five numbers; grep draft numbers",
        ),
        (
            "sed -i s/60/sixty/ old.txt",
            json!([]),
            "grep sixty moved.txt; test ! -e old.txt",
        ),
        (
            "echo y >> unused.txt",
            json!(["unused.txt"]),
            "grep y unused.txt",
        ),
        (
            "echo other > notes.txt",
            json!(["notes.txt"]),
            "grep note notes*; grep other notes*",
        ),
        ("printf '\\377c' > logo", json!(["logo"]), "true"),
        (
            "mv numbers digits",
            json!([]),
            "grep draft digits; ! grep -x 5 digits",
        ),
        ("rm unused.txt", json!([]), "test ! -e unused.txt"),
    ] {
        let [parent, worktree] = create_checkouts();
        worktree.start_agent("claude").run_shell("t5", script);
        assert_eq!(
            list_conflicted_paths(&parent, "merge task"),
            conflicted_paths,
            "{script}"
        );
        parent.run_shell(&format!(
            "set -e; {check}; test -x tax.py; test -e moved.txt"
        ));
    }
}

#[test]
fn a_replica_without_the_repository_keeps_the_edits_of_an_ended_overlay() {
    let [parent, worktree] = create_checkouts();
    let agent = worktree.start_agent("claude");
    agent.run_edit("t5", "numbers", "30", "thirty");
    agent.run_shell("t6", "mv numbers digits");
    worktree.run_cdg("status");
    let expected = parent.read_file("numbers").replace("30", "thirty");
    let mut replica = parent.open_replica();
    let (conflicts, version) = replica
        .write_at(None, |transaction| {
            transaction.merge_branch("task")?;
            transaction.list_merge_conflicts(None, Unit::Scalar)
        })
        .unwrap();
    assert_eq!(conflicts.len(), 0);
    let bytes = replica.get_document().read_file_bytes(&version, "digits");
    assert_eq!(bytes.unwrap(), expected);
}

#[test]
fn a_received_change_ends_one_overlay_and_a_merge_of_the_parent_ends_all() {
    let [parent, worktree] = create_checkouts();
    let fork = parent.create_fork("fork");
    fork.replace_text("numbers", "30", "thirty");
    worktree.run_cdg("merge fork");
    assert_eq!(worktree.run_git("status --short").trim(), "M numbers");
    assert_eq!(worktree.read_file("numbers"), fork.read_file("numbers"));

    assert!(worktree.run_cdg("merge -n main").contains("notes.txt"));
    worktree.run_cdg("merge main");
    parent.run_cdg("merge fork");
    assert_eq!(
        worktree.run_shell(STATE_SCRIPT),
        parent.run_shell(STATE_SCRIPT)
    );
    worktree
        .start_agent("claude")
        .run_edit("t5", "notes.txt", "note", "done");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("notes.txt"), "done\n");
}

#[test]
fn a_rebase_onto_a_commit_of_the_overlays_records_no_copy() {
    let [parent, worktree] = create_checkouts();
    parent.commit_all();
    let agent = worktree.start_agent("claude");
    agent.run_shell("t5", "git rebase -q main");
    assert_eq!(list_recorded_paths(&worktree), [""; 0]);
    agent.run_edit("t6", "numbers", "draft", "final");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("numbers"), worktree.read_file("numbers"));
}

#[test]
fn the_stash_of_the_parent_is_a_change_of_the_worktree_that_applies_it() {
    let [parent, worktree] = create_checkouts();
    let expected = parent.read_file("numbers");
    parent
        .start_agent("claude")
        .run_shell("t5", "git stash -q -- numbers");
    worktree
        .start_agent("claude")
        .run_shell("t6", "git stash pop -q");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("numbers"), expected);
}

#[test]
fn edits_that_the_parent_discards_do_not_return() {
    for command in ["git reset -q --hard", "git reset -q --hard HEAD~"] {
        let [parent, worktree] = create_checkouts();
        worktree
            .start_agent("claude")
            .run_edit("t5", "numbers", "30", "thirty");
        parent.start_agent("claude").run_shell("t6", command);
        assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
        assert_eq!(
            parent.read_file("numbers"),
            worktree.read_file("numbers"),
            "{command}"
        );
    }
}

#[test]
fn a_sibling_that_git_has_given_the_commit_passes_on_no_deletion() {
    let [parent, worktree] = create_checkouts();
    parent.run_git("worktree add -q -b sibling .claude/worktrees/sibling HEAD~");
    let mut sibling = parent.clone();
    sibling.root.push(".claude/worktrees/sibling");
    let agent = sibling.start_agent("claude");
    agent.run_shell("t5", "true");
    agent.run_shell("t6", "git merge -q main");
    worktree
        .start_agent("claude")
        .run_edit("t7", "numbers", "30", "thirty");
    assert_eq!(sibling.run_json("merge task")["conflicts"], json!([]));
    let expected = parent.read_file("numbers").replace("30", "thirty");
    assert_eq!(parent.run_json("merge sibling")["conflicts"], json!([]));
    assert_eq!(parent.read_file("numbers"), expected);
    assert_eq!(parent.read_file("notes.txt"), "note\n");
}

#[test]
fn an_export_has_the_files_of_the_worktree() {
    for script in [
        "sed -i s/^30$/thirty/ numbers",
        "sed -i s/^5$/five/ numbers; sed -i s/60/sixty/ old.txt",
        "sed -i s/^30$/thirty/ numbers; git commit -qam first; sed -i s/^33$/x/ numbers",
        &format!("{BINARY} merge main"),
    ] {
        let [_, worktree] = create_checkouts();
        for (index, command) in script.split("; ").enumerate() {
            worktree
                .start_agent("claude")
                .run_shell(&format!("s{index}"), command);
        }
        for edit in ["true", "sed -i s/^10$/ten/ numbers"] {
            worktree.run_shell(edit);
            worktree.run_cdg("export git -b review");
            worktree.run_git("add -A");
            assert_eq!(
                worktree.run_git("diff --cached review").trim(),
                "",
                "{script}"
            );
        }
    }
}

#[test]
fn blame_describes_the_lines_on_disk() {
    let [parent, worktree] = create_checkouts();
    worktree
        .start_agent("claude")
        .run_edit("t5", "numbers", "10", "ten");
    assert_eq!(worktree.list_causes("numbers:10:1"), ["tool: Edit"]);
    assert_eq!(worktree.list_causes("numbers:41:1"), ["tool: Bash"]);
    let expected = parent.read_file("numbers").replace("10", "ten");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("numbers"), expected);
}

#[test]
fn overlays_outlast_a_lost_file_index_and_changes_of_git_branch() {
    for script in [
        "rm $(grep -l '\"task\"' ../../../.git/cdg/directories/*/threads/*/membership.json | xargs dirname)/capture.sqlite*",
        "git switch -qc other; sed -i s/^35$/x/ numbers; git commit -qam other; git switch -q task",
    ] {
        let [parent, worktree] = create_checkouts();
        for command in script.split("; ") {
            worktree.run_shell(command);
            worktree.run_cdg("status");
        }
        worktree.replace_text("numbers", "30", "thirty");
        assert_eq!(list_recorded_paths(&worktree), ["numbers"], "{script}");
        let expected = parent.read_file("numbers").replace("30", "thirty");
        assert_eq!(parent.run_json("merge task")["paths"], json!(["numbers"]));
        assert_eq!(parent.read_file("numbers"), expected, "{script}");
    }
}

#[test]
fn merging_a_branch_that_the_commit_omits_writes_its_edits() {
    let parent = Checkout::create_thread();
    let fork = parent.create_fork("fork");
    fork.replace_text("tax.py", "7", "9");
    parent.run_cdg("merge fork");
    parent.run_shell("echo x > other; git add other; git commit -qm other");
    parent.run_git("worktree add -q --detach .claude/worktrees/task");
    let mut worktree = parent.clone();
    worktree.root.push(".claude/worktrees/task");
    worktree.start_agent("claude").run_shell("t1", "true");
    assert_eq!(worktree.run_json("merge fork")["paths"], json!(["tax.py"]));
    assert_eq!(worktree.read_file("tax.py"), fork.read_file("tax.py"));
}

#[test]
fn an_edit_conflicts_if_git_has_deleted_the_commit() {
    let [parent, worktree] = create_checkouts();
    let commit = worktree.run_git("rev-parse HEAD");
    worktree.run_git("reset -q --soft HEAD~");
    parent.run_git("reset -q --soft HEAD~");
    parent.run_shell("git reflog expire --expire=now --all; rm -f .git/ORIG_HEAD .git/worktrees/*/ORIG_HEAD; git gc -q --prune=now");
    parent.run_shell(&format!("! git cat-file -e {commit}"));
    worktree
        .start_agent("claude")
        .run_edit("t5", "numbers", "30", "thirty");
    assert_eq!(
        list_conflicted_paths(&parent, "merge task"),
        json!(["numbers"])
    );
    parent.run_shell("set -e; grep thirty numbers*; grep draft numbers*");
}

/// As [`create_checkouts`], after `cdg blame` has recorded the overlay of `numbers`, and the worktree has
/// merged a later edit of the parent.
fn create_merged_checkouts() -> [Checkout; 2] {
    let [parent, worktree] = create_checkouts();
    worktree.run_cdg("blame numbers:1");
    parent.replace_text("numbers", "30", "thirty");
    assert_eq!(worktree.run_json("merge main")["conflicts"], json!([]));
    assert_eq!(worktree.read_file("numbers"), parent.read_file("numbers"));
    [parent, worktree]
}

#[test]
fn only_the_first_merge_of_the_parent_brings_the_edits_of_a_recorded_overlay() {
    let [parent, worktree] = create_merged_checkouts();
    let agent = worktree.start_agent("claude");
    agent.run_edit("t5", "numbers", "draft\n", "");
    parent.replace_text("numbers", "35", "later");
    let expected = parent.read_file("numbers").replace("draft\n", "");
    assert_eq!(worktree.run_json("merge main")["conflicts"], json!([]));
    assert_eq!(worktree.read_file("numbers"), expected);
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("numbers"), expected);
}

#[test]
fn the_edits_of_a_recorded_overlay_do_not_return_after_the_parent_discards_them() {
    let [parent, worktree] = create_merged_checkouts();
    parent.run_git("checkout -q numbers");
    let expected = parent.read_file("numbers").replace("10", "ten");
    worktree.replace_text("numbers", "10", "ten");
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(parent.read_file("numbers"), expected);
}

#[test]
fn a_merge_of_the_parent_conflicts_with_an_edit_of_an_overlay() {
    let [parent, worktree] = create_checkouts();
    let agent = worktree.start_agent("claude");
    agent.run_edit("t5", "numbers", "20\n", "20\nother\n");
    parent.replace_text("tax.py", "7", "9");
    let paths = list_conflicted_paths(&worktree, "merge main");
    assert_eq!(paths, json!(["numbers"]));
    worktree.run_shell("set -e; grep other numbers; grep draft numbers");
}

#[test]
fn a_merge_of_an_unchanged_parent_ends_a_recorded_overlay_once() {
    let [parent, worktree] = create_checkouts();
    worktree.run_cdg("blame numbers:1");
    let paths = worktree.run_json("merge main --dry-run")["paths"].take();
    assert!(paths.as_array().unwrap().contains(&json!("numbers")));
    assert_eq!(worktree.run_json("merge main")["conflicts"], json!([]));
    assert_eq!(worktree.read_file("numbers"), parent.read_file("numbers"));
    (worktree.start_agent("claude")).run_edit("t5", "numbers", "draft\n", "");
    let expected = worktree.read_file("numbers");
    assert!(
        worktree
            .run_cdg("merge main")
            .contains("Already up to date")
    );
    assert_eq!(parent.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(
        [&parent, &worktree].map(|checkout| checkout.read_file("numbers")),
        [&*expected; 2]
    );
}

#[test]
fn a_conflict_with_an_overlay_names_the_calls_that_changed_the_file() {
    for (command, expected_kind) in [
        ("echo other > notes.txt", "path collision"),
        ("rm numbers", "edited and removed"),
        ("echo y >> unused.txt", "edited and removed"),
    ] {
        let [parent, worktree] = create_checkouts();
        let agent = worktree.start_agent("claude");
        agent.run_shell("t5", command);
        agent.run_shell("t6", "echo later > later.txt");
        for output in ["merge task", "conflicts"]
            .map(|command| parent.run_steps(&format!("cdg {command} || true")))
        {
            assert_eq!(output.matches("CONFLICT").count(), 1, "{output}");
            for expected in [expected_kind, command, "mv old.txt moved.txt"] {
                assert!(output.contains(expected), "{expected}: {output}");
            }
            assert!(!output.contains("echo later"), "{output}");
        }
    }
}

#[test]
fn a_merge_of_an_unchanged_parent_conflicts_with_an_edit_of_an_overlay() {
    let [_parent, worktree] = create_checkouts();
    (worktree.start_agent("claude")).run_edit("t5", "numbers", "20\n", "20\nother\n");
    let output = worktree.run_steps("cdg merge main --dry-run || true");
    assert!(output.contains("with 1 conflict"), "{output}");
    let paths = list_conflicted_paths(&worktree, "merge main");
    assert_eq!(paths, json!(["numbers"]));
    worktree.run_shell("set -e; grep other numbers; grep draft numbers");
}
