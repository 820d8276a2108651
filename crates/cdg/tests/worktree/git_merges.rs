//! Merges of branches in which git has written files.

use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout, THREAD};
use crate::owners::{create_origin, create_pair, read_files, sync_all};

const FEATURE_SCRIPT: &str =
    "sed -i '/^5$/d; s/^10$/ten/; 20a feature' numbers; git mv old.txt moved.txt
    seq 100 120 > feature.txt; printf '\\377b' > logo; chmod +x tax.py; git rm -q unused.txt";

fn create_repository() -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.run_shell(
        "seq 40 > numbers; seq 50 70 > old.txt; echo x > unused.txt; printf '\\377a' > logo",
    );
    checkout.commit_all();
    checkout
}

/// Returns a checkout with a commit of [`FEATURE_SCRIPT`], made before or during its thread.
fn create_feature(is_recorded: bool) -> Checkout {
    let checkout = create_repository();
    if is_recorded {
        checkout.init_thread();
        run_calls(&checkout, &[FEATURE_SCRIPT]);
        checkout.commit_all();
    } else {
        checkout.run_shell(FEATURE_SCRIPT);
        checkout.commit_all();
        checkout.init_thread();
    }
    checkout
}

fn run_calls(checkout: &Checkout, commands: &[&str]) {
    for command in commands {
        checkout.start_agent("claude").run_shell(command, command);
    }
}

fn run_subagent(checkout: &Checkout, revision: &str, commands: &[&str]) -> Checkout {
    checkout.run_git(&format!(
        "worktree add -q -b subagent .claude/worktrees/task {revision}"
    ));
    let mut nested = checkout.clone();
    nested.root.push(".claude/worktrees/task");
    run_calls(&nested, commands);
    nested
}

/// Merges `task`, and returns its conflicts, on which a dry run and the later list must agree.
fn merge_task(checkout: &Checkout) -> Vec<String> {
    let [predicted, conflicts, listed] =
        ["merge -n task", "merge task", "conflicts"].map(|command| {
            let output = checkout
                .create_command(BINARY, &format!("{command} --json"))
                .output()
                .unwrap();
            let result: Value =
                serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
            let conflicts = result["conflicts"].as_array().unwrap().iter();
            Vec::from_iter(conflicts.map(|conflict| {
                ["kind", "path"]
                    .map(|key| conflict[key].as_str().unwrap())
                    .join(" ")
            }))
        });
    assert_eq!((&predicted, &listed), (&conflicts, &conflicts));
    conflicts
}

fn list_changed_lines(checkout: &Checkout) -> String {
    let lines =
        checkout.run_shell("git diff -U0 HEAD | sed -E '/^(diff|index|---|\\+\\+\\+|@@)/d'");
    Vec::from_iter(lines.lines()).join(" ")
}

#[test]
fn a_worktree_of_an_older_commit_brings_only_its_own_edits() {
    for is_recorded in [false, true] {
        let checkout = create_feature(is_recorded);
        let nested = run_subagent(&checkout, "HEAD~", &["sed -i s/^30$/thirty/ numbers"]);
        assert_eq!(
            checkout.run_json("merge -n task")["paths"],
            json!(["numbers"])
        );
        assert_eq!(merge_task(&checkout), [""; 0]);
        assert_eq!(list_changed_lines(&checkout), "-30 +thirty");
        assert_eq!(checkout.list_causes("numbers:30:1"), ["tool: Bash"]);
        run_calls(&nested, &["sed -i /^35$/d numbers; echo end >> old.txt"]);
        assert_eq!(merge_task(&checkout), [""; 0]);
        assert_eq!(list_changed_lines(&checkout), "+end -30 +thirty -35");
    }
}

#[test]
fn a_merge_without_the_repository_keeps_the_commits_that_the_worktree_lacks() {
    let checkout = create_feature(false);
    run_subagent(&checkout, "HEAD~", &["sed -i s/^30$/thirty/ numbers"]);
    (checkout
        .open_replica()
        .write_at(None, |transaction| transaction.merge_branch("task")))
    .unwrap();
    checkout.run_cdg("switch main");
    assert_eq!(list_changed_lines(&checkout), "-30 +thirty");
}

#[test]
fn edits_of_an_older_commit_conflict_with_the_later_commit() {
    let checkout = create_feature(false);
    let command =
        "sed -i s/^10$/zehn/ numbers; printf '\\377c' > logo; rm tax.py; echo y >> unused.txt";
    run_subagent(&checkout, "HEAD~", &[command]);
    let expected = [
        "binary logo",
        "edit_remove tax.py",
        "edit_remove unused.txt",
        "overlap numbers",
    ];
    assert_eq!(merge_task(&checkout), expected);
    checkout.run_cdg("conflicts --markers");
    assert!(
        checkout
            .read_file("numbers")
            .contains("ten\n=======\nzehn\n>>>")
    );
    checkout.run_shell("sed -i '/^<<</d; /^===/,/^>>>/d' numbers; git diff --exit-code numbers");
    checkout.run_cdg("resolve logo numbers tax.py unused.txt");
    assert_eq!(checkout.run_json("conflicts")["conflicts"], json!([]));
}

#[test]
fn edits_of_a_commit_of_the_thread_are_merged_from_both_sides() {
    for has_removal in [false, true] {
        let deletion = match has_removal {
            true => "sed -i /feature/d numbers; rm feature.txt",
            false => "sed -i '/feature/d; /^102$/d' numbers feature.txt",
        };
        let edit = if has_removal {
            "sed -i s/ten/TEN/ numbers"
        } else {
            "sed -i 's/ten/TEN/; s/^118$/last/' numbers feature.txt"
        };
        for [own_command, subagent_command] in [[deletion, edit], [edit, deletion]] {
            let checkout = create_feature(true);
            let expected = checkout.clone_repository("expected", "");
            expected.run_shell(&format!("{edit}; {deletion}"));
            run_subagent(&checkout, "HEAD", &[subagent_command]);
            run_calls(&checkout, &[own_command]);
            assert_eq!(merge_task(&checkout), [""; 0]);
            assert_eq!(list_changed_lines(&checkout), list_changed_lines(&expected));
            assert_eq!(checkout.list_causes("numbers:9:1"), ["tool: Bash"]);
        }
    }
}

#[test]
fn what_git_has_merged_is_not_merged_again_unless_git_undid_it() {
    for (command, is_kept) in [
        ("sed -i /debug/d numbers; rm debug.txt", false),
        ("git reset -q --hard HEAD~", true),
    ] {
        let checkout = create_feature(true);
        let commands = [
            "sed -i '30a debug' numbers; echo x > debug.txt",
            "git add -A; git commit -qm debug",
            "echo later >> numbers",
        ];
        run_subagent(&checkout, "HEAD~", &commands);
        run_calls(&checkout, &["git merge -q --no-edit subagent", command]);
        run_calls(
            &checkout,
            &["echo x >> tax.py", "git stash -q", "git stash pop -q"],
        );
        assert_eq!(merge_task(&checkout), [""; 0]);
        let text = checkout.read_file("numbers");
        assert!(text.ends_with("40\nlater\n"));
        assert_eq!(
            [
                text.contains("debug"),
                checkout.root.join("debug.txt").exists()
            ],
            [is_kept; 2]
        );
    }
}

#[test]
fn the_work_that_git_leaves_in_the_source_is_merged() {
    let edit = "sed -i s/^30$/thirty/ numbers";
    let scripts: [&[&str]; 5] = [
        &[edit, "git stash -q", "git stash pop -q"],
        &[
            edit,
            "git commit -qam edit",
            "sed -i s/thirty/wrong/ numbers",
            "git restore numbers",
        ],
        &["echo wrong >> numbers", "git restore numbers", edit],
        &[edit, "git commit -qam edit", "git rebase -q main"],
        &[
            edit,
            "git stash -q",
            "git merge -q main",
            "git stash pop -q",
        ],
    ];
    for commands in scripts {
        let checkout = create_feature(false);
        run_subagent(&checkout, "HEAD~", commands);
        checkout.replace_text("numbers", "feature\n", "");
        assert_eq!(merge_task(&checkout), [""; 0], "{commands:?}");
        assert_eq!(
            list_changed_lines(&checkout),
            "-feature -30 +thirty",
            "{commands:?}"
        );
    }
}

#[test]
fn the_changes_of_a_fork_apply_to_files_that_the_parent_stashed_and_restored() {
    let checkout = Checkout::create_thread();
    checkout.run_shell("seq 10 > removed; seq 20 30 > edited; seq 40 50 > renamed");
    let fork = checkout.create_fork("task");
    fork.run_shell("rm removed; sed -i /25/d edited; mv renamed moved");
    run_calls(&checkout, &["git stash -uq", "git stash pop -q"]);
    assert_eq!(merge_task(&checkout), [""; 0]);
    assert_eq!(checkout.run_shell("grep '' *"), fork.run_shell("grep '' *"));
}

#[test]
fn the_stash_of_a_guest_is_not_merged_into_the_branch_of_the_owner() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "stash");
    let [owner, guest] = &checkouts;
    let expected = read_files(owner).replace("first", "second");
    guest.run_shell("git stash -uq; echo second > notes.txt");
    guest.run_cdg("sync");
    let branch = guest.get_branch();
    guest.run_cdg("switch main");
    guest.run_cdg(&format!("merge {branch}"));
    sync_all(&checkouts);
    assert_eq!(checkouts.each_ref().map(read_files), [&*expected; 2]);
}

#[test]
fn the_name_of_a_worktree_follows_it_to_a_new_git_branch() {
    let checkout = Checkout::create_thread();
    run_subagent(
        &checkout,
        "HEAD",
        &["git checkout -qb fix", "echo fixed >> tax.py"],
    );
    checkout.run_git("worktree remove --force .claude/worktrees/task");
    assert_eq!(merge_task(&checkout), [""; 0]);
    assert_eq!(list_changed_lines(&checkout), "+fixed");
}

#[test]
fn the_error_for_a_fork_of_another_thread_says_how_to_merge_it() {
    let checkout = Checkout::create_thread();
    checkout.create_fork("task").write_file("new.py", "pass\n");
    checkout.run_cdg("init --thread shop/second");
    checkout.replace_text("tax.py", "7", "9");
    for source in ["task", "../task"] {
        let error = checkout.run_failing(&format!("merge {source}"));
        assert!(
            error.contains(&format!("cdg init --thread {THREAD}")),
            "{error}"
        );
    }
    checkout.init_thread();
    assert_eq!(merge_task(&checkout), [""; 0]);
    assert_eq!(checkout.read_file("new.py"), "pass\n");
    assert!(checkout.read_file("tax.py").contains('9'));
}

#[test]
fn a_merge_waits_for_a_file_that_is_open_in_the_fork() {
    let checkout = Checkout::create_thread();
    let path = checkout.create_fork("task").root.join("tax.py");
    let mut file = std::fs::File::options().append(true).open(path).unwrap();
    std::io::Write::write_all(&mut file, b"saved\n").unwrap();
    checkout.run_cdg("merge task");
    assert_eq!(list_changed_lines(&checkout), "+saved");
}

#[test]
fn the_fork_of_a_teammate_is_not_merged_because_it_has_the_same_name() {
    let (_cluster, origin) = create_origin();
    for (name, is_nested, is_synced) in [("a", true, true), ("b", false, true), ("c", false, false)]
    {
        let checkouts = create_pair(&origin, name);
        let forks = [0, 1].map(|index| match is_nested {
            true => run_subagent(&checkouts[index], "HEAD", &[]),
            false => checkouts[index].create_fork(&format!("{name}{index}/task")),
        });
        run_calls(&forks[0], &["echo 1 > first.py"]);
        run_calls(&forks[1], &["rm notes.txt"]);
        sync_all(&checkouts);
        sync_all(&forks[..usize::from(is_synced)]);
        run_calls(&forks[0], &["echo 2 > second.py"]);
        checkouts[0].run_cdg("merge task");
        assert_eq!(
            checkouts[0].run_shell("echo *"),
            "first.py new.py notes.txt second.py tax.py\n"
        );
    }
}

#[test]
fn the_revision_of_a_fork_has_its_pending_changes() {
    let checkout = Checkout::create_thread();
    checkout.create_fork("task").write_file("tax.py", "saved\n");
    assert_eq!(checkout.run_cdg("show task:tax.py"), "saved\n");
}

#[test]
fn one_of_two_parallel_merges_reports_their_conflict() {
    let checkout = Checkout::create_thread();
    checkout.run_shell("for index in $(seq 200); do seq $index 300 > $index.txt; done");
    for (name, line) in [("first", 10), ("second", 20)] {
        (checkout.create_fork(name))
            .run_shell(&format!("sed -i {line}d *.txt; sed -i s/7/{name}/ tax.py"));
    }
    checkout.run_shell("sed -i 1d *.txt");
    let merges = ["merge first", "merge second"].map(|command| {
        let mut command = checkout.create_command(BINARY, command);
        command.stdout(std::process::Stdio::null()).spawn().unwrap()
    });
    let mut codes = merges.map(|mut merge| merge.wait().unwrap().code());
    codes.sort();
    assert_eq!(codes, [Some(0), Some(1)]);
}

#[test]
fn a_file_of_a_commit_of_the_thread_is_renamed_by_one_side_and_edited_by_the_other() {
    let (rename, edit) = ("mv feature.txt renamed.txt", "sed -i /110/d feature.txt");
    for [own_command, subagent_command] in [[rename, edit], [edit, rename]] {
        let checkout = create_feature(true);
        let expected = checkout.read_file("feature.txt").replace("110\n", "");
        run_subagent(&checkout, "HEAD", &[subagent_command]);
        run_calls(&checkout, &[own_command]);
        assert_eq!(merge_task(&checkout), [""; 0]);
        assert_eq!(checkout.read_file("renamed.txt"), expected);
        assert!(!checkout.root.join("feature.txt").exists());
    }
}

#[test]
fn deleting_the_markers_resolves_a_conflict_only_if_the_merged_text_has_both_sides() {
    for (script, expected_count) in [("$a NAME", 0), ("s/7/NAME/", 1)] {
        let checkout = Checkout::create_thread();
        for (directory, name) in [
            (&checkout.create_fork("task"), "fork"),
            (&checkout, "parent"),
        ] {
            directory.run_shell(&format!("sed -i '{}' tax.py", script.replace("NAME", name)));
        }
        checkout.run_failing("merge task");
        let merged = checkout.read_file("tax.py");
        checkout.run_cdg("conflicts --markers");
        checkout.write_file("tax.py", merged);
        assert_eq!(
            checkout.run_json("conflicts")["conflicts"]
                .as_array()
                .unwrap()
                .len(),
            expected_count
        );
    }
}

#[test]
fn edits_stay_at_a_path_that_the_other_side_renamed_and_restored() {
    for is_parent_restoring in [false, true] {
        let checkout = create_repository();
        checkout.init_thread();
        let nested = run_subagent(&checkout, "HEAD", &["true"]);
        let mut sides = [&nested, &checkout];
        sides.rotate_left(usize::from(is_parent_restoring));
        run_calls(
            sides[0],
            &[
                "mv numbers copy",
                "git restore .",
                "sed -i 3s/$/x/ numbers; sed -i 9s/$/x/ copy",
            ],
        );
        let mut expected = "copy:9x\nnumbers:3x\n".to_owned();
        for line in [9, 20] {
            run_calls(sides[1], &[&format!("sed -i {line}s/$/y/ numbers")]);
            expected += &format!("numbers:{line}y\n");
            assert_eq!(merge_task(&checkout), [""; 0]);
            assert_eq!(
                checkout.run_git("grep --untracked [xy] -- copy numbers"),
                expected
            );
        }
    }
}

#[test]
fn a_restored_path_gets_a_binary_write_or_lists_a_conflict() {
    let checkout = create_repository();
    checkout.init_thread();
    let commands = [
        "mv numbers copy; mv logo icon",
        "git restore .",
        "sed -i 3s/$/x/ numbers",
    ];
    run_subagent(&checkout, "HEAD", &commands);
    run_calls(
        &checkout,
        &["sed -i 3s/$/y/ numbers; printf '\\377z' > logo"],
    );
    assert_eq!(merge_task(&checkout), ["edit_remove numbers"]);
    for (text, path) in [("3x", "numbers\n"), ("3y", "copy\n"), ("z", "logo\n")] {
        assert_eq!(
            checkout.run_git(&format!(
                "grep --untracked -l {text} -- copy icon logo numbers"
            )),
            path
        );
    }
}

#[test]
fn a_path_that_git_restored_after_a_rename_is_merged() {
    for commands in [&[][..], &["git stash -uq", "git stash pop -q"]] {
        let checkout = create_feature(false);
        let nested = run_subagent(
            &checkout,
            "HEAD",
            &[&["mv numbers copy"], commands, &["git restore ."]].concat(),
        );
        assert_eq!(merge_task(&checkout), [""; 0]);
        assert_eq!(checkout.run_shell("cksum *"), nested.run_shell("cksum *"));
    }
}

#[test]
fn a_file_of_a_commit_of_the_thread_is_renamed_and_restored_by_one_side() {
    let copy: &[&str] = &["mv feature.txt copy.txt", "git restore ."];
    let edit: &[&str] = &["sed -i /110/d feature.txt"];
    for [own_commands, subagent_commands] in [[copy, edit], [edit, copy]] {
        let checkout = create_feature(true);
        let text = checkout.read_file("feature.txt");
        run_subagent(&checkout, "HEAD", subagent_commands);
        run_calls(&checkout, own_commands);
        assert_eq!(merge_task(&checkout), [""; 0]);
        assert_eq!(checkout.read_file("feature.txt"), text.replace("110\n", ""));
        assert_eq!(checkout.read_file("copy.txt"), text);
    }
}

#[test]
fn a_stash_after_a_merge_of_the_parent_does_not_change_the_edits_of_the_parent() {
    for is_popped in [false, true] {
        let checkout = create_feature(false);
        let commands = ["sed -i /^30$/d numbers", "git commit -qam edit"];
        let nested = run_subagent(&checkout, "HEAD", &commands);
        run_calls(&checkout, &["sed -i -e '2a kept' -e '15a debug' numbers"]);
        nested.run_cdg("merge main");
        run_calls(
            &nested,
            &["git stash -q", "git stash pop -q"][..=usize::from(is_popped)],
        );
        run_calls(&checkout, &["sed -i /debug/d numbers"]);
        assert_eq!(merge_task(&checkout), [""; 0]);
        assert_eq!(list_changed_lines(&checkout), "+kept -30");
    }
}

#[test]
fn merges_in_both_directions_keep_a_line_that_the_parent_deleted_and_restored() {
    let checkout = create_feature(false);
    let nested = run_subagent(&checkout, "HEAD~", &["sed -i /^30$/d numbers"]);
    run_calls(&checkout, &["sed -i /feature/d numbers", "git restore ."]);
    assert_eq!(merge_task(&checkout), [""; 0]);
    nested.run_cdg("merge main");
    assert_eq!(merge_task(&checkout), [""; 0]);
    assert_eq!(list_changed_lines(&checkout), "-30");
}

#[test]
fn merges_in_both_directions_keep_one_copy_of_a_stashed_file_that_the_fork_renamed() {
    // Random file IDs decide which copy the first merge keeps.
    for _ in 0..8 {
        let parent = Checkout::create_thread();
        parent.run_shell("seq 30 > new.txt");
        let fork = parent.create_fork("fork");
        fork.rename_file("new.txt", "renamed.txt");
        run_calls(&parent, &["git stash -uq", "git stash pop -q"]);
        for (checkout, branch) in [(&parent, "fork"), (&fork, "main"), (&parent, "fork")] {
            checkout.run_cdg(&format!("merge {branch}"));
            assert_eq!(checkout.run_shell("ls *.txt*"), "renamed.txt\n");
        }
    }
}

#[test]
fn a_worktree_brings_back_its_commit_after_the_parent_has_dropped_it() {
    for command in ["git reset -q --hard HEAD~", "git switch -qc other HEAD~"] {
        let checkout = create_feature(true);
        let nested = run_subagent(&checkout, "HEAD", &["sed -i s/^30$/thirty/ numbers"]);
        run_calls(&checkout, &[command]);
        assert_eq!(merge_task(&checkout), [""; 0]);
        let script = "stat -c '%a %n' *; cksum *";
        assert_eq!(checkout.run_shell(script), nested.run_shell(script));
    }
}

#[test]
fn a_merge_without_the_repository_has_a_revert_in_a_worktree_of_a_commit_of_the_thread() {
    let checkout = create_repository();
    checkout.init_thread();
    for command in [
        "sed -i s/^10$/ten/ numbers",
        "sed -i s/^30$/thirty/ numbers",
    ] {
        run_calls(&checkout, &[command]);
        checkout.commit_all();
    }
    run_subagent(&checkout, "HEAD", &["git revert --no-edit HEAD"]);
    (checkout
        .open_replica()
        .write_at(None, |transaction| transaction.merge_branch("task")))
    .unwrap();
    checkout.run_cdg("switch main");
    assert_eq!(list_changed_lines(&checkout), "-thirty +30");
}

#[test]
fn a_committed_file_that_a_worktree_removes_before_its_first_scan_is_removed_by_the_merge() {
    let checkout = create_feature(true);
    let nested = run_subagent(&checkout, "HEAD", &[]);
    nested.run_shell("rm feature.txt");
    run_calls(&nested, &["sed -i s/^30$/thirty/ numbers"]);
    assert_eq!(merge_task(&checkout), [""; 0]);
    assert!(!checkout.root.join("feature.txt").exists());
}

#[test]
fn a_worktree_that_has_reset_its_commit_merges_it_from_the_parent_only_once() {
    let checkout = create_feature(true);
    let nested = run_subagent(&checkout, "HEAD", &["git reset -q --hard HEAD~"]);
    run_calls(&checkout, &["echo 1 > first.txt"]);
    nested.run_cdg("merge main");
    run_calls(&nested, &["rm feature.txt"]);
    run_calls(&checkout, &["echo 2 > second.txt"]);
    nested.run_cdg("merge main");
    assert!(nested.root.join("moved.txt").exists());
    assert!(!nested.root.join("feature.txt").exists());
}

#[test]
fn a_fork_does_not_bring_back_a_dropped_commit_at_which_a_merged_worktree_started() {
    let checkout = create_feature(true);
    checkout.run_cdg("fork ../other");
    run_subagent(&checkout, "HEAD", &["echo 1 > first.txt"]);
    assert_eq!(merge_task(&checkout), [""; 0]);
    run_calls(&checkout, &["git reset -q --hard HEAD~"]);
    checkout.run_shell("echo 2 > ../other/second.txt");
    checkout.run_cdg("merge other");
    assert!(checkout.root.join("second.txt").exists());
    assert!(!checkout.root.join("feature.txt").exists());
}
