//! Saves of text that an editor read before a remote change reached the disk.

use std::fs;
use std::process::Stdio;

use crate::fixture::{BINARY, Checkout, TAX_SOURCE};
use crate::syncing::start_host;

const PATH: &str = "files/0";
const APPENDED_TEXTS: [&str; 4] = ["first", "first remote", "own first", "own first remote"];

/// A remote checkout changes `file_count` files, `receive_change` writes them here, and then one is
/// saved. `texts` are the base, remote, saved and expected texts, with one word for each line.
fn check_save(texts: [&str; 4], file_count: usize, receive_change: impl Fn(&Checkout)) {
    let [base_text, remote_text, saved_text, expected] =
        texts.map(|words| words.replace(' ', "\n") + "\n");
    let (_cluster, remote) = start_host();
    let upload_text = |text: &str| {
        (0..file_count).for_each(|index| remote.write_file(&format!("files/{index}"), text));
        run_sync(&remote);
    };
    upload_text(&base_text);
    let local = remote.clone_thread("local");
    upload_text(&remote_text);
    receive_change(&local);
    local.write_file(PATH, saved_text);
    for checkout in [&local, &remote] {
        run_sync(checkout);
        assert_eq!(checkout.read_file(PATH), expected);
    }
}

fn run_sync(checkout: &Checkout) {
    checkout.run_cdg("sync");
}

#[test]
fn a_stale_save_keeps_a_remote_change_that_also_moves_a_line() {
    check_save(
        [
            "a b c d e f",
            "a c remote d b e f",
            "a b c d e f own",
            "a c remote d b e f own",
        ],
        1,
        run_sync,
    );
}

#[test]
fn a_stale_save_keeps_a_remote_block_with_an_equal_closing_brace() {
    check_save(
        ["a b", "a b remote{ }", "own{ } a b", "own{ } a b remote{ }"],
        1,
        run_sync,
    );
}

#[test]
fn a_stale_save_keeps_a_remote_change_of_many_files() {
    check_save(APPENDED_TEXTS, 100, run_sync);
}

#[test]
fn the_second_save_after_a_remote_change_of_many_files_is_not_stale() {
    check_save(
        ["first", "first remote", "own first", "own first"],
        100,
        |local| {
            run_sync(local);
            local.write_file(PATH, "first\n");
            run_sync(local);
        },
    );
}

#[test]
fn a_stale_save_keeps_a_remote_change_that_a_killed_sync_wrote() {
    check_save(APPENDED_TEXTS, 60, |local| {
        let mut command = local.create_command(BINARY, "sync");
        command.env("RAYON_NUM_THREADS", "1").stdout(Stdio::null());
        let mut process = command.spawn().unwrap();
        while !fs::read_to_string(local.root.join(PATH)).is_ok_and(|text| text.contains("remote"))
            && process.try_wait().unwrap().is_none()
        {}
        process.kill().unwrap();
        process.wait().unwrap();
        local.run_cdg("status");
    });
}

#[test]
fn a_stale_save_keeps_a_remote_change_after_later_checkouts_of_other_files() {
    check_save(APPENDED_TEXTS, 1, |local| {
        let remote = local.get_sibling("shop");
        for round in 0..10 {
            run_sync(local);
            (0..70)
                .for_each(|index| remote.write_file(&format!("others/{index}"), round.to_string()));
            run_sync(&remote);
        }
        run_sync(local);
    });
}

#[test]
fn a_stale_save_keeps_a_remote_change_that_an_agent_has_edited_beside() {
    check_save(
        [
            "first",
            "first remote",
            "own first",
            "own first remote agent",
        ],
        1,
        |local| {
            run_sync(local);
            let agent = local.start_agent("claude");
            agent.run_edit("t1", PATH, "remote", "remote\nagent");
            // This call waits for permission during the save.
            agent
                .with_edit("t2", PATH, "first", "denied")
                .send_event("PreToolUse");
            local.write_file(PATH, "own\nfirst\n");
            agent.send_event("Stop");
        },
    );
}

#[test]
fn a_shell_call_that_names_a_remote_line_deletes_it_together_with_another_edit() {
    check_save(
        ["first", "first remote", "own first", "own first"],
        1,
        |local| {
            run_sync(local);
            local
                .start_agent("claude")
                .run_shell("t1", &format!("sed -i -e /remote/d -e '1i own' {PATH}"));
        },
    );
}

#[test]
fn a_stale_save_keeps_a_merged_change_and_follows_a_rename() {
    let checkout = Checkout::create_thread();
    let fork = checkout.create_fork("fork");
    fork.run_shell("echo '# end' >> tax.py; mv tax.py moved.py");
    checkout.run_cdg("merge fork");
    checkout.write_file("tax.py", format!("# start\n{TAX_SOURCE}"));
    assert_eq!(
        checkout.run_cdg("show HEAD:moved.py"),
        format!("# start\n{TAX_SOURCE}# end\n")
    );
    checkout.run_failing("show HEAD:tax.py");
}

#[test]
fn text_that_a_stale_save_moves_to_another_file_keeps_its_cause() {
    let (checkout, line) = (
        Checkout::create_thread(),
        "from decimal import Decimal, ROUND_HALF_UP\n",
    );
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "RATE", &format!("{line}RATE"));
    checkout
        .create_fork("fork")
        .run_shell("echo '# end' >> tax.py");
    checkout.run_cdg("merge fork");
    checkout.write_file("tax.py", TAX_SOURCE);
    checkout.write_file("other.py", line);
    assert_eq!(checkout.list_causes("other.py:1:1"), ["tool: Edit"]);
    assert!(checkout.run_cdg("show HEAD:tax.py").ends_with("# end\n"));
}

#[test]
fn a_stale_save_that_moves_the_line_of_an_earlier_remote_change_keeps_the_later_one() {
    check_save(
        ["a b c", "one a b c", "a b c one", "two a b c one"],
        1,
        |local| {
            run_sync(local);
            let remote = local.get_sibling("shop");
            remote.replace_text(PATH, "a", "two\na");
            [&remote, local].into_iter().for_each(run_sync);
        },
    );
}

#[test]
fn a_file_that_is_moved_over_a_merged_file_is_not_a_stale_save() {
    for text in [
        "short\n",
        "a line that is long enough to identify its file\n",
    ] {
        let checkout = Checkout::create_thread();
        checkout.write_file("other", text);
        checkout.write_file("target", "first\n");
        checkout
            .create_fork("fork")
            .run_shell("echo merged >> target");
        checkout.run_cdg("merge fork");
        checkout.rename_file("other", "target");
        assert_eq!(checkout.run_cdg("show HEAD:target"), text);
        checkout.run_failing("show HEAD:other");
    }
}

#[test]
fn a_stale_save_keeps_a_remote_change_after_a_shell_call_changed_the_file() {
    for (command, expected) in [
        ("chmod +x", "own first remote"),
        ("echo agent >>", "own first remote agent"),
    ] {
        check_save(
            ["first", "first remote", "own first", expected],
            1,
            |local| {
                run_sync(local);
                local
                    .start_agent("claude")
                    .run_shell("t1", &format!("{command} {PATH}"));
                run_sync(local);
            },
        );
    }
}

#[test]
fn a_stale_save_keeps_a_merged_change_after_git_has_rewritten_the_file() {
    for steps in [
        &["git stash -q", "git stash pop -q"][..],
        &["git stash -q", "git merge -q topic", "git stash pop -q"],
        &["git merge -q --autostash topic"],
    ] {
        let checkout = Checkout::create_repository();
        checkout.run_shell(
            "seq 20 > list; git add list; git commit -qm list; git switch -qc topic
             sed -i '10a upstream' list; git commit -qam topic; git switch -q main",
        );
        checkout.init_thread();
        let agent = checkout.start_agent("claude");
        agent.run_edit("t1", "list", "2\n", "2\nown_limit = 100\n");
        let buffer_text = checkout.read_file("list");
        let fork = checkout.create_fork("fork");
        fork.start_agent("claude")
            .run_shell("t2", "echo merged_line >> list");
        checkout.run_cdg("merge fork");
        for step in steps {
            checkout.run_shell(&format!("sleep 0.05; {step}"));
            checkout.run_cdg("status");
        }
        let text = checkout.read_file("list");
        assert_eq!(
            checkout.list_causes("list:3:1"),
            ["tool: Edit"],
            "{steps:?}"
        );
        let location = format!("list:{}:1", text.lines().count());
        assert_eq!(checkout.list_causes(&location), ["tool: Bash"], "{steps:?}");
        let (old, new) = match steps.len() {
            1 => ("5\n", "five\n"),
            _ => ("100", "200"),
        };
        checkout.write_file("list", buffer_text.replacen(old, new, 1));
        assert_eq!(
            checkout.run_cdg("show HEAD:list"),
            text.replacen(old, new, 1),
            "{steps:?}"
        );
    }
}

#[test]
fn text_that_is_typed_again_after_a_stash_is_not_a_stale_save() {
    let checkout = Checkout::create_thread();
    checkout.write_file("tax.py", format!("# own\n{TAX_SOURCE}"));
    checkout
        .create_fork("fork")
        .run_shell("echo '# merged' >> tax.py");
    checkout.run_cdg("merge fork");
    checkout.run_git("stash -q");
    checkout.run_cdg("status");
    let expected = format!("# own\n{}", TAX_SOURCE.replace('7', "9"));
    checkout.write_file("tax.py", &expected);
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), expected);
}

#[test]
fn a_save_that_revises_the_line_of_a_shell_call_is_not_stale() {
    check_save(
        [
            "a b",
            "a b remote",
            "import_os,sys a b",
            "import_os,sys a b",
        ],
        1,
        |local| {
            run_sync(local);
            local
                .start_agent("claude")
                .run_shell("t1", &format!("sed -i 1iimport_os {PATH}"));
            run_sync(local);
        },
    );
}

#[test]
fn a_save_after_a_merge_with_conflicts_is_stale_only_if_it_lacks_the_clean_changes() {
    for (fork_command, is_stale) in [("$a merged", true), ("$a merged", false), ("$d", false)] {
        let checkout = Checkout::create_thread();
        checkout.run_shell("seq 20 > list");
        let fork = checkout.create_fork("fork");
        fork.run_shell(&format!("sed -i -e s/^9$/fork/ -e '{fork_command}' list"));
        checkout.replace_text("list", "9", "own");
        let buffer_text = checkout.read_file("list");
        checkout.run_failing("merge fork");
        let text = match is_stale {
            true => buffer_text,
            false => fork.read_file("list").replace("fork", "own"),
        };
        let text = format!("typed\n{text}");
        checkout.write_file("list", &text);
        let recorded = checkout.run_cdg("show HEAD:list");
        match is_stale {
            true => assert!(recorded.starts_with("typed") && recorded.ends_with("merged\n")),
            false => assert_eq!(recorded, text),
        }
    }
}

#[test]
fn a_stale_save_keeps_a_forks_change_in_later_threads_and_after_a_switch() {
    for steps in [
        "cdg merge fork; cdg init --thread shop/second",
        "cdg merge fork; git commit -qam merge; cdg init --thread shop/second; cdg init --thread shop/third",
        "cdg merge fork; git stash -q; cdg status; git stash show -p | git apply",
        "cdg switch fork",
    ] {
        let checkout = Checkout::create_thread();
        let line = "# The subagent has added this line.\n";
        checkout.replace_text("tax.py", "7", "8");
        let fork = checkout.create_fork("fork");
        fork.start_agent("claude")
            .run_edit("t1", "tax.py", "/ 100\n", &format!("/ 100\n{line}"));
        if steps.contains("switch") {
            checkout.replace_text("tax.py", "add_tax", "apply_tax");
        }
        let buffer_text = checkout.read_file("tax.py");
        checkout.run_shell(&format!(
            "cdg() {{ {BINARY} \"$@\"; }}; {steps}; cdg status"
        ));
        checkout.write_file("tax.py", format!("# start\n{buffer_text}"));
        assert_eq!(
            checkout.run_cdg("show HEAD:tax.py"),
            format!("# start\n{buffer_text}{line}"),
            "{steps}"
        );
        checkout.run_cdg(&format!("switch {}", checkout.get_branch()));
        assert_eq!(
            checkout.list_causes("tax.py:6:3"),
            ["tool: Edit"],
            "{steps}"
        );
    }
}

#[test]
fn a_stale_save_keeps_a_change_that_follows_a_resolved_conflict() {
    let checkout = Checkout::create_thread();
    let fork = checkout.create_fork("fork");
    fork.replace_text("tax.py", "7", "9");
    checkout.replace_text("tax.py", "7", "8");
    checkout.run_failing("merge fork");
    checkout.run_cdg("resolve tax.py");
    let buffer_text = checkout.read_file("tax.py");
    checkout
        .create_fork("later")
        .run_shell("echo '# end' >> tax.py");
    checkout.run_cdg("merge later");
    checkout.write_file("tax.py", buffer_text.replace("add_tax", "apply_tax"));
    assert!(checkout.run_cdg("show HEAD:tax.py").ends_with("# end\n"));
}

#[test]
fn a_save_that_has_the_merged_change_may_delete_pulled_lines() {
    let checkout = Checkout::create_repository();
    checkout.run_shell(
        "seq 20 > list; git add list; git commit -qm list; git switch -qc topic
         sed -i '10a first\\nsecond\\nthird' list; git commit -qam topic; git switch -q main",
    );
    checkout.init_thread();
    checkout
        .create_fork("fork")
        .run_shell("sed -i /^18$/d list");
    checkout.run_cdg("merge fork");
    checkout.run_shell("git commit -qam merge; git merge -q --no-edit topic");
    checkout.run_cdg("status");
    checkout.write_file(
        "list",
        checkout
            .read_file("list")
            .replace("first\nsecond\nthird\n", "")
            .replacen("2", "two", 1),
    );
    assert_eq!(
        checkout.run_cdg("show HEAD:list"),
        checkout.read_file("list")
    );
}

#[test]
fn a_resolution_may_also_undo_the_clean_changes_of_a_merge() {
    let checkout = Checkout::create_thread();
    checkout.run_shell("seq 20 > list");
    checkout
        .create_fork("fork")
        .run_shell("sed -i -e 's/^9$/fork(9)/' -e '1i import_helper' list");
    checkout.replace_text("list", "9", "own(9)");
    let expected = checkout.read_file("list").replace("own(9)", "own(900)");
    checkout.run_failing("merge fork --markers");
    checkout.write_file("list", &expected);
    assert_eq!(checkout.run_cdg("show HEAD:list"), expected);
}

/// Runs `steps` in a checkout whose fork has inserted `merged_line` after line 15 of the committed `list`.
fn run_beside_fork(steps: &str) -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.run_shell("seq 20 > list");
    checkout.commit_all();
    checkout.init_thread();
    checkout
        .create_fork("fork")
        .run_shell("sed -i '15a merged_line' list");
    checkout.run_shell(&format!(
        "cdg() {{ {BINARY} \"$@\"; }}; (cd ../fork; cdg status); {steps}"
    ));
    checkout
}

#[test]
fn an_ordinary_edit_is_not_stale_in_the_next_thread_or_after_a_switch_away_and_back() {
    for steps in [
        "cdg merge fork; cdg init --thread shop/next; sed -i 's/^merged_line$/merged_line = 5/' list",
        "cdg merge fork; cdg init --thread shop/next; sed -i /merged_line/d list; cdg status; sed -i '15a limit = 5' list",
        "sed -i s/^9$/own/ list; cdg switch fork; cdg switch main; sed -i 's/own/9/; s/^2$/two/' list",
    ] {
        let checkout = run_beside_fork(steps);
        assert_eq!(
            checkout.run_cdg("show HEAD:list"),
            checkout.read_file("list"),
            "{steps}"
        );
    }
}

fn assert_recorded_once(checkout: &Checkout, words: [&str; 2], context: &str) {
    let text = checkout.run_cdg("show HEAD:list");
    let counts = words.map(|word| text.matches(word).count());
    assert_eq!(counts, [1, 1], "{context}: {text}");
}

#[test]
fn a_stale_save_keeps_an_adjacent_change_after_a_git_command_and_in_the_next_thread() {
    for command in [
        "git stash -q; cdg status; git stash pop -q",
        "cdg init --thread shop/next",
    ] {
        for edit in ["15a typed", "s/^16$/typed/"] {
            let steps =
                format!("cdg merge fork; {command}; cdg status; seq 20 | sed '{edit}' > list");
            assert_recorded_once(&run_beside_fork(&steps), ["merged_line", "typed"], &steps);
        }
    }
}

#[test]
fn a_save_of_the_other_branchs_text_after_a_switch_back_keeps_this_branchs_change() {
    for (branch, edit) in [
        ("fork", "s/^2$/typed/"),
        ("fork", "s/merged_line/& typed/"),
        ("unchanged", "s/^2$/typed/"),
    ] {
        let steps = format!(
            "cdg fork ../unchanged; sed -i '9a own_line' list; cdg switch {branch}; cp list ../buffer
             cdg switch main; sed '{edit}' ../buffer > list"
        );
        assert_recorded_once(&run_beside_fork(&steps), ["own_line", "typed"], &steps);
    }
}

#[test]
fn a_stale_save_by_rename_keeps_a_change_although_git_has_updated_its_index() {
    for (before, after) in [
        (":", "git add list"),
        (":", "git commit -qam work"),
        ("git commit -qam work", ":"),
        ("echo x > other; git add other", "git status"),
    ] {
        // The delays separate the file system's timestamps.
        let steps = format!(
            "sleep 0.05; git status; cdg merge fork; sleep 0.05; {before}; sleep 0.05
             seq 20 | sed s/^2$/typed/ > ../list; mv ../list list; sleep 0.05; {after}"
        );
        assert_recorded_once(&run_beside_fork(&steps), ["merged_line", "typed"], &steps);
    }
}

#[test]
fn an_edit_after_git_has_discarded_a_change_is_not_a_stale_save() {
    for command in ["git restore list", "git stash -q", "git reset -q --hard"] {
        for after in [":", "git add list", "git commit -qam work"] {
            let steps = format!("cdg merge fork; {command}; sed -i s/^2$/typed/ list; {after}");
            let checkout = run_beside_fork(&steps);
            assert_eq!(
                checkout.run_cdg("show HEAD:list"),
                checkout.read_file("list"),
                "{steps}"
            );
        }
    }
}

#[test]
fn a_stale_save_at_the_new_path_of_a_moved_file_keeps_a_change() {
    for command in [
        "mv list moved",
        "mv list moved; cdg status",
        "mv list first; cdg status; mv first moved; cdg status",
        "mv ../fork/list ../fork/moved; cdg merge fork",
        "mv list moved; echo later >> ../fork/list; cdg merge fork",
    ] {
        let checkout = run_beside_fork(&format!(
            "cdg merge fork; {command}; cp moved ../expected; seq 0 20 > moved"
        ));
        let expected = format!("0\n{}", checkout.read_file("../expected"));
        assert_eq!(checkout.run_cdg("show HEAD:moved"), expected, "{command}");
        checkout.run_failing("show HEAD:list");
    }
}

#[test]
fn a_save_that_has_the_remote_change_is_not_stale_after_a_move_formatting_or_recoding() {
    for command in [
        "sed -i s/^2$/typed/ moved",
        "cdg status; sed -i s/^2$/typed/ moved",
        "cdg status; sed -i /merged_line/d moved",
        "cdg status; sed -i 's/^2$/typed/; s/^/  /' moved",
        "cdg status; LC_ALL=C sed -i 's/^2$/caf\\xe9/' moved",
    ] {
        run_beside_fork(&format!(
            "cdg merge fork; mv list moved; {command}; cdg show HEAD:moved | cmp - moved"
        ));
    }
}

#[test]
fn a_stale_save_that_is_not_utf8_is_merged_by_line() {
    // The fork's edit, the steps after its merge, and the expected edit of `../base`.
    for (remote_edit, steps, expected_edit) in [
        ("9a remote", "save 2d", "2d; 9a remote"),
        ("9a remote", "save '9a own'", r"9a remote\nown"),
        ("9a remote", "save 2d; save 2,3d", "2,3d; 9a remote"),
        (
            "9a remote",
            "save 2d; cdg merge fork; save 2,3d",
            "2,3d; 9a remote",
        ),
        (r"s/\xe9/\xe8/", "save 2d", r"2d; s/\xe9/\xe8/"),
        (r"s/\xe9/\xc3\xa9/", "save 2d", r"2d; s/\xe9/\xc3\xa9/"),
        ("9a remote", r"save 's/\xe9/e/'", r"s/\xe9/e/; 9a remote"),
        (
            "s/^5$/remote/; 9d",
            "save 's/^5$/own/'",
            r"s/^5$/remote\nown/; 9d",
        ),
    ] {
        let checkout = run_beside_fork(&format!(
            r#"export LC_ALL=C; save() {{ sed "$1" ../base > list; cdg status; }}
               cdg merge fork; printf 'caf\351\n' >> list; cp list ../base; cdg status
               (cd ../fork; cdg merge main; sed -i '{remote_edit}' list); cdg merge fork; {steps}
               sed '{expected_edit}' ../base > ../expected; cdg show HEAD:list | diff - ../expected"#
        ));
        let conflicts = checkout.run_cdg("conflicts --json");
        let has_overlap = expected_edit.contains("own");
        assert_eq!(
            conflicts.contains("list"),
            has_overlap,
            "{steps}: {conflicts}"
        );
    }
}

#[test]
fn a_save_after_a_persons_edit_is_stale_only_if_it_lacks_that_edit_too() {
    // `true` says that the merged line is recorded at the end.
    for (steps, is_kept) in [
        ("edit 5d; save", true),
        ("edit 5d; edit 7d; edit '9a own'; save", true),
        (
            "edit 5d; echo later >> ../fork/list; cdg merge fork; save",
            true,
        ),
        ("edit 5d; edit '/merged/d; 1a typed'", false),
        ("edit 5d; edit /merged/d; save", false),
        ("edit '5a own'; edit /own/d; save", false),
        ("edit '5a own'; edit '/merged/d; s/own/typed/'", false),
        ("edit '/merged/a own'; save", false),
        (
            "edit 5d; save; cdg merge fork; edit /merged/d; edit 3d",
            false,
        ),
        ("edit 5d; git restore list; cdg status; save", false),
    ] {
        let checkout = run_beside_fork(&format!(
            r#"edit() {{ sed "$1" list > ../buffer; cp ../buffer list; cdg status; }}
               save() {{ seq 20 | sed '1a typed' > list; }}; cdg merge fork; {steps}"#
        ));
        let text = checkout.run_cdg("show HEAD:list");
        assert_eq!(text.contains("merged_line"), is_kept, "{steps}: {text}");
        let own_text = text.replace("merged_line\n", "").replace("later\n", "");
        if !steps.contains("later") {
            assert_eq!(own_text, checkout.read_file("list"), "{steps}");
        }
    }
}

#[test]
fn a_stale_save_of_a_moved_file_does_not_conflict_with_a_forks_next_move() {
    let checkout = run_beside_fork(
        "mv ../fork/list ../fork/moved; cdg merge fork; seq 20 | sed '1a typed' > moved
         mv ../fork/moved ../fork/list; cdg merge fork",
    );
    assert_recorded_once(&checkout, ["merged_line", "typed"], "list");
}

#[test]
fn a_stale_save_keeps_each_change_that_a_persons_edit_has_followed() {
    for (steps, expected) in [
        ("receive 12; edit 8; receive 18; edit 10; save", [1, 2]),
        ("delete; receive 12; edit 8; save", [0, 1]),
        ("receive 12; edit 8; delete", [0, 1]),
    ] {
        let checkout = run_beside_fork(&format!(
            r#"edit() {{ sed -i "s/^$1$/own_$1/" list; cdg status; }}
               delete() {{ sed -i /merged/d list; cdg status; }}
               receive() {{ sed -i "/^$1$/a later_$1" ../fork/list; cdg merge fork; }}
               save() {{ seq 20 | sed '1a typed' > list; }}; cdg merge fork; edit 5; {steps}"#
        ));
        let text = checkout.run_cdg("show HEAD:list");
        let counts = ["merged", "later"].map(|word| text.matches(word).count());
        assert_eq!(counts, expected, "{steps}: {text}");
    }
}
