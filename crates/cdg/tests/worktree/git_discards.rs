//! Git commands that discard work, and their twins: edits that leave the same evidence.

use crate::fixture::Checkout;
use crate::holds::resolve_holds;
use crate::owners::{create_origin, create_pair, read_files, sync_all};
use Outcome::{Departure, Hold, Shared};

/// What a guest's command results in. The guest's own files never change.
#[derive(Clone, Copy)]
pub enum Outcome {
    /// The owner receives the guest's files.
    Shared,
    /// The change is labelled as git's, so the guest leaves the branch and the owner's files stay.
    Departure,
    /// The guest stays, and the owner receives only what this script does. Both list a hold for the rest.
    Hold(&'static str),
}

/// Checks that the guest's unscanned `command` has `outcome`, and ends its holds.
#[track_caller]
fn assert_outcome(checkouts: &[Checkout; 2], outcome: Outcome, should_accept: bool, command: &str) {
    let [owner, guest] = checkouts;
    let saved = guest.describe_files();
    let published = match outcome {
        Shared => saved.clone(),
        Departure => owner.describe_files(),
        Hold(script) => {
            owner.run_shell("rm -rf ../expected; mkdir ../expected; cp -a * ../expected");
            owner.get_sibling("expected").run_shell(script);
            owner.get_sibling("expected").describe_files()
        }
    };
    sync_all(checkouts);
    let (is_held, is_departure) = (matches!(outcome, Hold(_)), matches!(outcome, Departure));
    let state = (guest.get_branch() != "main", !owner.list_holds().is_empty());
    assert_eq!(
        state,
        (is_departure, is_held),
        "(has left, is held): {command}"
    );
    assert_eq!(owner.describe_files(), published, "{command}");
    assert_eq!(guest.describe_files(), saved, "{command}");
    if is_held {
        assert_eq!(
            guest.list_held_paths(),
            owner.list_held_paths(),
            "{command}"
        );
        resolve_holds(owner, should_accept);
        sync_all(checkouts);
        for checkout in checkouts {
            let expected = if should_accept { &saved } else { &published };
            assert_eq!(checkout.describe_files(), *expected, "{command}");
            assert_eq!(checkout.list_held_paths(), [""; 0], "{command}");
        }
    }
}

/// Runs each command in a new guest twice: as a person's, whose holds are accepted, and as an agent's,
/// whose holds are dropped. Before it, `steps` run alternately in the owner and the guest, with a sync
/// after each. `list.txt` is committed with 30 lines.
pub fn check_commands(steps: &[&str], cases: &[(&str, Outcome)]) {
    let (_cluster, origin) = create_origin();
    origin.run_shell(
        "seq 30 > list.txt; git add .; git commit -qm list; git switch -qc side
         for line in 9 14; do sed -i ${line}s/$/side/ list.txt; git commit -qam side; done
         git switch -qc removal main; git rm -q notes.txt; git commit -qm removal; git switch -q main",
    );
    let mut failed_commands = Vec::new();
    for (index, (command, outcome)) in cases.iter().enumerate() {
        for is_agent in [false, true] {
            let checkouts = create_pair(&origin, &format!("{index}-{is_agent}"));
            for (step, checkout) in steps.iter().zip(checkouts.iter().cycle()) {
                checkout.run_shell(step);
                sync_all(&checkouts);
            }
            // The delay separates the file system's timestamps.
            let (guest, script) = (&checkouts[1], format!("sleep 0.05; {command}"));
            let run_script = || drop(guest.run_steps(&script));
            match is_agent {
                true => {
                    (guest.start_agent("claude").with_shell("t1", &script)).run_call(run_script)
                }
                false => run_script(),
            }
            let check = || assert_outcome(&checkouts, *outcome, !is_agent, command);
            if std::panic::catch_unwind(std::panic::AssertUnwindSafe(check)).is_err() {
                failed_commands.push((command, is_agent));
            }
        }
    }
    assert_eq!(failed_commands, []);
}

/// Each checkout has added a line to `list.txt`, and has created a file.
const BOTH_EDIT: &[&str] = &[
    "sed -i '2a owner' list.txt; mkdir pricing; echo 'DISCOUNT = 5' > pricing/discount.py",
    "echo guest >> list.txt; echo draft > draft.txt",
];

/// The guest has staged two lines in each of `list.txt` and the new `staged.txt`, which the owner has
/// then changed.
const GUEST_STAGES: &[&str] = &[
    "seq 41 70 > staged.txt; sed -i '3s/$/ old/; 23s/$/ old/' list.txt staged.txt",
    "git add -A",
    "sed -i s/old/new/ list.txt staged.txt; seq 81 99 > untracked.txt",
];

/// The guest has committed `new.py`, and then each of the owner's two edits of `list.txt`.
const GUEST_COMMITS: &[&str] = &[
    ":",
    "git commit -qam rate; git add new.py; git commit -qm new",
    "sed -i 2s/$/own/ list.txt",
    "git commit -qam first",
    "sed -i 25s/$/own/ list.txt",
    "git commit -qam second",
];

#[test]
fn a_discarded_hunk_of_the_owner_is_held_like_its_deletion() {
    let cases = [
        "printf 'y\\nn\\n' | git stash push -p list.txt",
        "printf 'y\\nn\\n' | git add -p list.txt; git stash --staged",
        "printf 'y\\nn\\n' | git restore -p list.txt",
        "sed -i /owner/d list.txt; sleep 0.05; git status",
        "git log; sed -i /owner/d list.txt",
    ];
    check_commands(BOTH_EDIT, &cases.map(|command| (command, Hold(""))));
}

#[test]
fn a_discarded_hunk_of_the_guest_is_held_like_its_deletion() {
    let cases = [
        ("printf 'n\\ny\\n' | git restore -p list.txt", Hold("")),
        (
            "sed -i '/guest/d; s/^20$/twenty/' list.txt && git add list.txt",
            Hold("sed -i 's/^20$/twenty/' list.txt"),
        ),
        (
            "git status; sed -i /guest/d list.txt; sed -i '15a later' list.txt",
            Hold("sed -i '15a later' list.txt"),
        ),
    ];
    check_commands(BOTH_EDIT, &cases);
}

#[test]
fn a_cleaned_file_is_held_like_its_removal() {
    let cases = [
        (
            "git add new.py; git restore --staged --worktree new.py",
            Hold(""),
        ),
        ("git clean -fdx", Hold("")),
        ("git status; git clean -fd pricing; git status", Hold("")),
        (
            "git clean -qf new.py; echo other > other.py",
            Hold("echo other > other.py"),
        ),
        (
            "git clean -qf new.py draft.txt; mv notes.txt moved.txt",
            Hold("mv notes.txt moved.txt"),
        ),
        ("git status; rm new.py", Hold("")),
        ("git clean -qf draft.txt", Hold("")),
        ("rm draft.txt", Hold("")),
        ("cdg export git; rm draft.txt", Hold("")),
    ];
    check_commands(BOTH_EDIT, &cases);
}

#[test]
#[cfg(target_os = "linux")]
fn a_git_clean_that_outlasts_a_scan_is_held() {
    // The prompt pauses the command between its listing and its removals.
    let command = "rm -f ../prompt
        (until grep -qs new.py ../prompt; do sleep 0.05; done; cdg status > ../status; echo clean) |
        git clean -i > ../prompt";
    check_commands(BOTH_EDIT, &[(command, Hold(""))]);
}

#[test]
fn a_return_to_the_committed_blob_is_labelled_once_the_index_confirms_it() {
    let cases = [
        (
            "git restore --source HEAD list.txt; sleep 0.05; git status",
            Departure,
        ),
        (
            "git checkout-index -f list.txt; sleep 0.05; git status",
            Departure,
        ),
        (
            "sed -i '/[a-z]/d' list.txt; sleep 0.05; git status",
            Departure,
        ),
        ("git checkout-index -f list.txt", Hold("")),
        ("sed -i '/[a-z]/d' list.txt", Hold("")),
        // Git never writes into a file.
        ("seq 30 > list.txt; sleep 0.05; git status", Hold("")),
        ("mv list.txt moved.txt; git restore list.txt", Departure),
    ];
    check_commands(BOTH_EDIT, &cases);
}

#[test]
fn a_restore_of_staged_lines_leaves_the_owner_unchanged() {
    let cases = [
        ("git restore .; git commit -qam work", Departure),
        (
            "git restore staged.txt; echo guest >> staged.txt",
            Departure,
        ),
        ("printf 'y\\nn\\n' | git restore -p list.txt", Hold("")),
        ("printf 'y\\nn\\n' | git restore -p staged.txt", Hold("")),
        (
            "printf 'y\\nn\\n' | git checkout -p list.txt; sed -i 12d list.txt",
            Hold("sed -i 12d list.txt"),
        ),
        (
            "git checkout-index -f list.txt; echo guest >> list.txt",
            Hold("echo guest >> list.txt"),
        ),
    ];
    check_commands(GUEST_STAGES, &cases);
}

#[test]
fn a_deletion_beside_a_git_command_that_does_not_write_its_file_is_not_labelled() {
    let cases = [
        ("sed -i 7d untracked.txt; git add -A", Hold("")),
        ("git stash list; sed -i 7d unt*", Hold("")),
        ("git reset -q; sed -i 7d sta*", Hold("")),
        ("git checkout -- notes.txt; sed -i 7d unt*", Hold("")),
        ("sed -i 7d list.txt; git add -A", Shared),
        ("git reset -q; sed -i 7d list.txt; git status", Shared),
    ];
    check_commands(GUEST_STAGES, &cases);
}

#[test]
fn a_committed_replacement_of_an_own_line_reaches_the_owner() {
    let cases = [
        "sed -i 's/guest/& final/' list.txt; sleep 0.05; git commit -qam work",
        "git add .; sed -i 's/guest/& final/' list.txt; git commit -qam work",
        "text=$(sed s/guest/final/ list.txt); echo \"$text\" > list.txt; git commit -qam work",
    ];
    check_commands(BOTH_EDIT, &cases.map(|command| (command, Shared)));
}

/// The twins: git discards a block before it is written again, or an edit replaces the file and all of the block.
#[test]
fn a_replaced_file_that_keeps_nothing_of_an_uncommitted_block_is_held() {
    let cases = [
        "sed -i s/guest/final/ list.txt",
        "sed -i s/guest/final/ list.txt; git commit -qam work",
        "printf 'n\\ny\\n' | git restore -p list.txt; echo final >> list.txt",
        "git clean -qf draft.txt; echo other > draft.txt",
        "rm draft.txt; echo other > draft.txt",
    ];
    check_commands(BOTH_EDIT, &cases.map(|command| (command, Hold(""))));
}

#[test]
fn a_move_is_not_labelled_although_its_path_and_blob_are_committed() {
    let steps = [
        ":",
        "mv notes.txt moved.txt",
        ":",
        "sed -i '' moved.txt; git diff",
    ];
    check_commands(&steps, &[("mv moved.txt notes.txt; git status", Hold(""))]);
}

#[test]
fn a_blob_of_another_commit_is_labelled() {
    let cases = [
        "git checkout origin/topic -- notes.txt; git commit -qm notes; mv notes.txt moved.txt",
        "git restore -s origin/topic -- notes.txt",
        "git checkout HEAD~ -- list.txt",
        "git revert -n HEAD~",
        "git revert -n HEAD~4..; git commit -qm x; git gc -q",
        "git cherry-pick -n origin/side",
        "git merge -q --squash origin/topic; git commit -qm x",
        "git merge -q --squash origin/topic; git commit -qm x; sed -i 1d notes.txt; git commit -qam y",
        "git merge -q --no-commit origin/side; git commit -qm x",
    ];
    check_commands(GUEST_COMMITS, &cases.map(|command| (command, Departure)));
}

#[test]
fn a_revert_that_is_committed_before_a_scan_is_held_like_its_edit() {
    let cases = [
        "git revert -n HEAD~; git commit -qm x",
        "git revert -n HEAD~2; git commit -qm x",
        "git revert -n HEAD~; git commit -qm x; git gc -q",
        "git checkout HEAD~ -- list.txt; git commit -qm x",
        "sed -i 25s/own// list.txt; git commit -qam x",
    ];
    check_commands(GUEST_COMMITS, &cases.map(|command| (command, Hold(""))));
}

#[test]
fn a_three_way_merge_that_is_committed_before_a_scan_is_labelled_like_its_edit() {
    let cases = [
        "git merge -q --squash origin/side; git commit -qam x",
        "git cherry-pick -n origin/side; git commit -qm x; git gc -q",
        "sed -i 14s/$/side/ list.txt; git commit -qam x",
        "git cherry-pick -n origin/side~; git commit -qm x; sed -i 20d list.txt",
        "sed -i 20d list.txt; git commit -qam x; git cherry-pick -n origin/side; git commit -qm y",
    ];
    check_commands(GUEST_COMMITS, &cases.map(|command| (command, Departure)));
}

#[test]
fn a_committed_removal_is_labelled_if_an_unmerged_commit_has_it() {
    let cases = [
        "git cherry-pick -n origin/removal; git commit -qm x",
        "git merge -q --squash origin/removal; git commit -qm x",
        "git rm -q notes.txt; git commit -qm x",
    ];
    check_commands(GUEST_COMMITS, &cases.map(|command| (command, Departure)));
}

#[test]
fn a_new_blob_that_is_committed_before_a_scan_is_shared_like_its_edit() {
    let cases = [
        // These have the size of a merge of `origin/side`.
        "sed -i 14s/$/edit/ list.txt; git commit -qam x",
        "sed -i 15s/$/side/ list.txt; git commit -qam x",
        // Git writes into no file.
        "printf 'zero\\nfirst\\ntopic\\n' > notes.txt; git commit -qam x",
    ];
    check_commands(GUEST_COMMITS, &cases.map(|command| (command, Shared)));
}

#[test]
fn a_committed_change_that_shares_a_line_with_an_unmerged_commit_is_held_like_its_edit() {
    let cases = [
        "git merge -q --squash origin/removal; git branch -qrD origin/removal; git commit -qm x",
        "git branch -qrD origin/removal; git rm -q notes.txt; git commit -qm x",
        "git checkout -q origin/topic -- notes.txt; sed -i '1i zero' notes.txt; git commit -qam x",
        "printf 'zero\\nfirst\\ntopic\\n' > saving; mv saving notes.txt; git commit -qam x",
    ];
    check_commands(GUEST_COMMITS, &cases.map(|command| (command, Hold(""))));
}

#[test]
fn a_removal_of_an_uncommitted_file_is_held_although_git_has_staged_it() {
    check_commands(
        BOTH_EDIT,
        &[("git add -A; cdg status; git rm -qf draft.txt", Hold(""))],
    );
}

#[test]
fn a_stale_save_at_the_old_path_of_a_moved_file_is_held_although_git_has_run() {
    let command = "seq 31 > list.txt; git add new.py";
    check_commands(&["mv list.txt moved.txt"], &[(command, Hold(""))]);
}

#[test]
fn a_restore_of_only_the_mode_is_held_like_chmod() {
    let cases = [
        "printf 'y\\nn\\n' | git restore -p tax.py",
        "chmod -x tax.py; git status",
    ];
    check_commands(
        &["chmod +x tax.py"],
        &cases.map(|command| (command, Hold(""))),
    );
}

#[test]
fn an_edit_keeps_the_call_that_also_commits_or_stashes_it() {
    let (_cluster, origin) = create_origin();
    for (index, (setup, command)) in [
        (
            "sed -i s/7/regional/ tax.py; git commit -qam one; git revert --no-edit HEAD",
            "git commit -qam rate",
        ),
        (
            "git config core.logAllRefUpdates false; rm -r .git/logs",
            "git commit -qam rate",
        ),
        (
            "git merge --no-ff --no-commit origin/topic",
            "git commit -qam rate",
        ),
        (
            ":",
            "git stash -q && git pull -q origin topic && git stash pop -q",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let checkout = origin.clone_repository(&index.to_string(), "");
        checkout.init_thread();
        checkout.run_shell(setup);
        let command = format!("sed -i s/7/regional/ tax.py && {command}");
        checkout.start_agent("claude").run_shell("t1", &command);
        assert_eq!(
            checkout.list_causes("tax.py:1:8"),
            ["tool: Bash"],
            "{setup}; {command}"
        );
    }
}

#[test]
fn a_git_clean_on_another_thread_leaves_the_owner_unchanged() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    let [owner, guest] = &checkouts;
    owner.write_file("retry.py", "RETRY_COUNT = 3\n");
    sync_all(&checkouts);
    let status = guest.run_json("status");
    guest.run_cdg("init --thread shop/other");
    guest.run_git("clean -fq retry.py");
    guest.run_cdg("sync");
    guest.run_cdg(&format!(
        "init --thread {}",
        status["thread"].as_str().unwrap()
    ));
    sync_all(&checkouts);
    assert!(owner.root.join("retry.py").exists());
}

#[test]
fn the_removal_of_an_untracked_file_reaches_a_fork() {
    let checkout = Checkout::create_thread();
    checkout.write_file("obsolete.py", "obsolete = True\n");
    let fork = checkout.create_fork("fork");
    fork.write_file("helper.py", "helper = 1\n");
    fork.run_cdg("status");
    checkout.run_shell("rm obsolete.py; echo 'Unrelated text' > notes.md");
    checkout.run_cdg("status");
    fork.run_cdg("merge main");
    assert!(!fork.root.join("obsolete.py").exists());
}

#[test]
fn a_staged_file_that_git_restores_after_a_remote_rename_leaves_the_owner_unchanged() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[1].run_git("add -u");
    checkouts[0].rename_file("tax.py", "moved.py");
    sync_all(&checkouts);
    let expected = read_files(&checkouts[0]);
    // The filter of the later file delays git's index until after the write of `tax.py`.
    checkouts[1].run_shell("echo x > z; git add z; echo 'z filter=delay' >> .git/info/attributes");
    checkouts[1].run_cdg("status");
    checkouts[1].run_shell("rm z; git -c filter.delay.smudge='sleep 0.05; cat' checkout -q .");
    sync_all(&checkouts);
    assert!(checkouts[1].root.join("tax.py").exists());
    assert_eq!(read_files(&checkouts[0]), expected);
}

#[test]
fn a_scan_changes_no_file_of_git() {
    let checkout = Checkout::create_repository();
    // Reading a file may update its access time, but never resets it.
    let list_files =
        "find .git -name cdg -prune -o -type f -exec stat -c '%n %h %y %z' {} + | sort";
    let expected = checkout.run_shell(list_files);
    checkout.init_thread();
    checkout.run_steps("sed -i s/7/9/ tax.py; cdg status; rm tax.py; cdg status");
    assert_eq!(checkout.run_shell(list_files), expected);
}
