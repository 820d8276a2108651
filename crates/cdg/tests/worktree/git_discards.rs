//! Git commands that discard work without leaving an object, and edits that resemble git's writes.

use crate::fixture::{BINARY, Checkout};
use crate::owners::{create_origin, create_pair, read_files, sync_all};

fn check_discards(is_agent: bool) {
    let (_cluster, origin) = create_origin();
    origin.run_shell("seq 30 > list.txt; git add .; git commit -qm list");
    for (index, command) in [
        "printf 'y\\nn\\n' | git stash push -p list.txt",
        "printf 'y\\nn\\n' | git add -p list.txt; git stash --staged",
        "printf 'y\\nn\\n' | git restore -p list.txt",
        "git add new.py; git restore --staged --worktree new.py",
        "git clean -fdx",
        "mv .git/info/exclude .git/info/unused; git clean -fd",
        "git status; sleep 1.1; git clean -fd pricing; git status",
    ]
    .into_iter()
    .enumerate()
    {
        let checkouts = create_pair(&origin, &index.to_string());
        let [owner, guest] = &checkouts;
        owner.replace_text("list.txt", "2\n", "2\nowner\n");
        owner.write_file("pricing/discount.py", "DISCOUNT = 5\n");
        sync_all(&checkouts);
        guest.run_shell("echo guest >> list.txt");
        sync_all(&checkouts);
        let expected = read_files(owner);
        // The delay separates the file system's timestamps.
        let command = format!("sleep 0.02; {command}");
        match is_agent {
            true => guest.start_agent("claude").run_shell("t1", &command),
            false => drop(guest.run_shell(&command)),
        }
        sync_all(&checkouts);
        assert_eq!(read_files(owner), expected, "{command}");
        assert!(owner.root.join("pricing/discount.py").exists(), "{command}");
        assert_ne!(guest.get_branch(), "main", "{command}");
    }
}

#[test]
fn a_person_who_discards_work_with_git_leaves_the_owner_unchanged() {
    check_discards(false);
}

#[test]
fn an_agent_that_discards_work_with_git_leaves_the_owner_unchanged() {
    check_discards(true);
}

#[test]
#[ignore = "it predates holds"]
fn an_edit_that_its_call_stages_reaches_a_guest() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[0]
        .run_shell("seq 30 >> notes.txt; git commit -qam notes; sed -i '2i debug' notes.txt");
    sync_all(&checkouts);
    let command = "sed -i '/debug/d; s/^20$/twenty/' notes.txt && git add notes.txt";
    checkouts[0].start_agent("claude").run_shell("t1", command);
    sync_all(&checkouts);
    assert_eq!(read_files(&checkouts[1]), read_files(&checkouts[0]));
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
    // The directory's time then suggests a removal after the git command.
    guest.run_shell("git status; sleep 1.5; touch .swap; rm .swap");
    guest.run_cdg(&format!(
        "init --thread {}",
        status["thread"].as_str().unwrap()
    ));
    sync_all(&checkouts);
    assert!(owner.root.join("retry.py").exists());
}

#[test]
#[cfg(target_os = "linux")]
fn a_git_clean_that_outlasts_a_scan_leaves_the_owner_unchanged() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    // The prompt pauses the command between its listing and its removals.
    checkouts[1].run_shell(&format!(
        "(until grep -qs new.py ../prompt; do sleep 0.05; done; {BINARY} status > ../status; echo clean) |
         git clean -i > ../prompt"
    ));
    assert!(!checkouts[1].root.join("new.py").exists());
    sync_all(&checkouts);
    assert!(checkouts[0].root.join("new.py").exists());
}

#[test]
#[cfg(target_os = "linux")]
fn the_scan_of_a_fork_does_not_make_a_removal_count_as_git_clean() {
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
#[ignore = "it predates holds"]
fn a_deletion_in_an_untracked_file_after_a_git_command_reaches_the_owner() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[0].run_shell("seq 3 > list.txt");
    sync_all(&checkouts);
    checkouts[1].run_shell("git status; sed -i 2d list.txt; git status");
    sync_all(&checkouts);
    assert_eq!(checkouts[0].read_file("list.txt"), "1\n3\n");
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

/// Runs each command in a guest, as a person's or an agent's. The guest has staged two lines in each of
/// `list.txt` and `staged.txt`, which the owner has then changed. Only the first file is committed.
fn check_staged_files(commands: &[(&str, &str)], is_shared: bool) {
    let (_cluster, origin) = create_origin();
    origin.run_shell("seq 30 > list.txt; git add .; git commit -qm list");
    for (index, (author, command)) in commands.iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        let [owner, guest] = &checkouts;
        owner.run_shell(
            "seq 41 70 > staged.txt; sed -i '3s/$/ old/; 23s/$/ old/' list.txt staged.txt",
        );
        sync_all(&checkouts);
        guest.run_git("add -A");
        owner.run_shell("sed -i s/old/new/ list.txt staged.txt; seq 81 99 > untracked.txt");
        sync_all(&checkouts);
        let (old_files, command) = (read_files(owner), format!("sleep 0.05; {command}"));
        match *author {
            "agent" => guest.start_agent("claude").run_shell("t1", &command),
            _ => drop(guest.run_shell(&command)),
        }
        let new_files = read_files(guest);
        sync_all(&checkouts);
        assert_eq!(read_files(guest), new_files, "{command}");
        let expected = if is_shared { new_files } else { old_files };
        assert_eq!(read_files(owner), expected, "{command}");
    }
}

#[test]
fn a_restore_of_staged_lines_leaves_the_owner_unchanged() {
    let commands = [
        ("person", "git restore .; git commit -qam work"),
        ("agent", "git restore .; git commit -qam work"),
        ("person", "git restore staged.txt; echo guest >> staged.txt"),
        ("person", "printf 'y\\nn\\n' | git restore -p list.txt"),
        ("agent", "printf 'y\\nn\\n' | git restore -p staged.txt"),
    ];
    check_staged_files(&commands, false);
}

#[test]
fn a_call_that_restores_and_edits_a_file_leaves_the_owner_unchanged() {
    let commands = [
        "printf 'y\\nn\\n' | git checkout -p list.txt; sed -i 12d list.txt",
        "git checkout-index -f list.txt; echo guest >> list.txt",
        "git restore staged.txt; echo guest >> staged.txt",
    ];
    check_staged_files(&commands.map(|command| ("agent", command)), false);
}

#[test]
#[ignore = "it predates holds"]
fn a_deletion_beside_a_git_command_that_does_not_write_its_file_reaches_the_owner() {
    let commands = [
        ("person", "sed -i 7d untracked.txt; git add -A"),
        ("agent", "git stash list; sed -i 7d unt*"),
        ("agent", "git reset -q; sed -i 7d sta*"),
        ("agent", "git checkout -- notes.txt; sed -i 7d unt*"),
    ];
    check_staged_files(&commands, true);
}

#[test]
#[ignore = "it predates holds"]
fn a_call_that_undoes_an_edit_with_sed_reaches_the_owner_although_git_runs() {
    check_staged_files(
        &[("agent", "sed -i 's/ new//' list.txt && git status -s")],
        true,
    );
}

#[test]
#[ignore = "it predates holds"]
fn a_committed_replacement_of_an_uncommitted_line_reaches_the_owner() {
    let (_cluster, origin) = create_origin();
    origin.run_shell("seq 30 > list.txt; git add .; git commit -qm list");
    let checkouts = create_pair(&origin, "tax");
    for command in [
        "echo draft >> list.txt",
        "sed -i s/draft/final/ list.txt; sleep 0.05; git commit -qam work",
    ] {
        checkouts[1].run_shell(command);
        sync_all(&checkouts);
    }
    assert!(checkouts[0].read_file("list.txt").ends_with("30\nfinal\n"));
}

/// Runs each of `commands` in a guest, after both checkouts have edited `list.txt`. With `is_edit`,
/// the owner must receive the result. Otherwise its files must not change.
fn check_guest_commands(commands: &[&str], is_edit: bool) {
    let (_cluster, origin) = create_origin();
    origin.run_shell("seq 30 > list.txt; git add .; git commit -qm list");
    let failures = commands.iter().enumerate().filter(|(index, command)| {
        let checkouts = create_pair(&origin, &index.to_string());
        let [owner, guest] = &checkouts;
        owner.run_shell("sed -i '2a owner' list.txt");
        sync_all(&checkouts);
        guest.run_shell("echo guest >> list.txt; echo draft > draft.txt");
        sync_all(&checkouts);
        let old_files = read_files(owner);
        guest.run_shell(&format!("sleep 0.05; {}", command.replace("cdg", BINARY)));
        let expected = if is_edit {
            read_files(guest)
        } else {
            old_files
        };
        sync_all(&checkouts);
        read_files(owner) != expected
    });
    assert_eq!(Vec::from_iter(failures), []);
}

#[test]
#[ignore = "it predates holds"]
fn a_save_before_the_first_git_command_is_an_edit() {
    let commands = [
        "sed -i /owner/d list.txt; sleep 0.05; git status",
        "sed -i '/[a-z]/d' list.txt; sleep 0.05; git status; git diff; git add .",
        "git log; sed -i /owner/d list.txt",
        "mv notes.txt moved.txt; cdg sync; sleep 0.05; sed -i '' moved.txt; sleep 0.05
         mv moved.txt notes.txt; git status",
    ];
    check_guest_commands(&commands, true);
}

#[test]
fn a_write_by_git_without_an_update_of_its_index_is_no_edit() {
    let commands = [
        "git restore --source HEAD list.txt; sleep 0.05; git status",
        "git checkout-index -f list.txt; sleep 0.05; git status",
        // A scan of another worktree resets this access time too.
        "git restore --source HEAD list.txt; touch -ad @0 .git/info/attributes; git status",
    ];
    check_guest_commands(&commands, false);
}

#[test]
#[ignore = "it predates holds"]
fn a_save_directly_after_git_status_is_no_partial_restore() {
    let command = "touch notes.txt; git status; sed -i /guest/d list.txt; sleep 0.05
                   sed '15a later' list.txt > ../saved; cat ../saved > list.txt";
    // Only some saves start in the timer tick in which git ends.
    check_guest_commands(&[command; 6], true);
}

#[test]
#[ignore = "it predates holds"]
fn a_move_of_a_file_that_was_rewritten_before_the_last_scan_is_an_edit() {
    let command = "mv notes.txt moved.txt; cdg sync; sleep 0.05; sed -i '' moved.txt; git diff
                   cdg sync; sleep 0.05; mv moved.txt notes.txt; git status";
    check_guest_commands(&[command], true);
}

#[test]
fn a_restore_of_the_old_path_of_a_renamed_file_is_no_edit() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[1].run_shell("echo guest >> notes.txt");
    sync_all(&checkouts);
    let expected = read_files(&checkouts[0]);
    checkouts[1].run_shell("sleep 0.05; mv notes.txt moved.txt; git restore notes.txt");
    sync_all(&checkouts);
    assert_eq!(read_files(&checkouts[0]), expected);
}

#[test]
#[ignore = "it predates holds"]
fn a_removal_directly_after_an_export_is_an_edit() {
    let commands = ["cdg export git; rm draft.txt", "cdg export git; rm new.py"];
    check_guest_commands(&commands, true);
}

#[test]
fn a_file_of_another_branch_that_is_committed_and_renamed_is_no_edit() {
    let command = "git checkout origin/topic -- notes.txt; git commit -qm notes
                   mv notes.txt moved.txt";
    check_guest_commands(&[command], false);
}

#[test]
#[ignore = "it predates holds"]
fn a_restore_of_only_the_mode_is_told_from_chmod() {
    let (_cluster, origin) = create_origin();
    for (command, expected) in [
        ("printf 'y\\nn\\n' | git restore -p tax.py", "executable"),
        ("chmod -x tax.py; git status", "regular"),
    ] {
        let checkouts = create_pair(&origin, expected);
        checkouts[0].run_shell("chmod +x tax.py");
        sync_all(&checkouts);
        checkouts[1].run_shell(&format!("sleep 0.05; {command}"));
        sync_all(&checkouts);
        let mode = checkouts[0].run_shell("test -x tax.py && echo executable || echo regular");
        assert_eq!(mode.trim(), expected, "{command}");
    }
}
