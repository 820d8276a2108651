//! Saves of text that an editor read before a remote change reached the disk.
//!
//! A deliberate edit can leave the same bytes. Both twins are held: dropping the hold gives the result
//! that the stale save needs, and accepting it the result of the edit.

use std::fs;
use std::process::Stdio;

use crate::fixture::{BINARY, Checkout, TAX_SOURCE};
use crate::holds::{assert_hold, format_lines, resolve_holds, sync_checkouts};
use crate::syncing::start_host;

const PATH: &str = "files/0";
const APPENDED_TEXTS: [&str; 4] = [
    "first second",
    "first second remote",
    "own first second",
    "own first second remote",
];

/// A remote checkout changes `file_count` files, `receive_change` writes them here, and then one is
/// saved. `texts` are the base, remote, saved and published texts, with one word for each line.
fn check_save(texts: [&str; 4], file_count: usize, receive_change: impl Fn(&Checkout)) {
    let [base_text, remote_text, saved_text, published_text] = texts.map(format_lines);
    for should_accept in [false, true] {
        let (_cluster, remote) = start_host();
        let upload_text = |text: &str| {
            (0..file_count).for_each(|index| remote.write_file(&format!("files/{index}"), text));
            run_sync(&remote);
        };
        upload_text(&base_text);
        let local = remote.clone_thread("local");
        upload_text(&remote_text);
        receive_change(&local);
        local.write_file(PATH, &saved_text);
        sync_checkouts([&local, &remote]);
        assert_eq!(local.read_file(PATH), saved_text);
        assert_eq!(remote.read_file(PATH), published_text);
        assert_hold(&local, &remote, should_accept);
    }
}

fn run_sync(checkout: &Checkout) {
    checkout.run_cdg("sync");
}

#[test]
fn a_stale_save_keeps_a_remote_change_that_also_moves_a_line() {
    let [base, remote] = ["a b c d e f", "a c remote d b e f"];
    let texts = [base, remote, "a b c d e f own", "a c remote d b e f own"];
    check_save(texts, 1, run_sync);
}

#[test]
fn a_stale_save_keeps_a_remote_block_with_an_equal_closing_brace() {
    let texts = ["a b", "a b remote{ }", "own{ } a b", "own{ } a b remote{ }"];
    check_save(texts, 1, run_sync);
}

#[test]
fn a_stale_save_keeps_a_remote_deletion() {
    check_save(["a b c", "a c", "a b c own", "a c own"], 1, run_sync);
}

#[test]
fn a_stale_save_keeps_a_remote_change_of_many_files() {
    check_save(APPENDED_TEXTS, 100, run_sync);
}

#[test]
fn the_second_stale_save_keeps_the_remote_change_too() {
    check_save(APPENDED_TEXTS, 1, |local| {
        run_sync(local);
        local.write_file(PATH, format_lines(APPENDED_TEXTS[0]));
        run_sync(local);
    });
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
            remote.run_shell(&format!(
                "for i in $(seq 70); do echo {round} > other$i; done"
            ));
            run_sync(&remote);
        }
        run_sync(local);
    });
}

#[test]
fn a_stale_save_keeps_a_remote_change_that_an_agent_has_edited_beside() {
    let [base, remote, saved, _] = APPENDED_TEXTS;
    check_save(
        [base, remote, saved, "own first second remote agent"],
        1,
        |local| {
            run_sync(local);
            let agent = local.start_agent("claude");
            agent.run_edit("t1", PATH, "remote", "remote\nagent");
            // This call waits for permission during the save.
            (agent.with_edit("t2", PATH, "remote\nagent\n", "")).send_event("PreToolUse");
            local.write_file(PATH, format_lines(saved));
            agent.send_event("Stop");
        },
    );
}

#[test]
fn a_shell_call_that_names_a_remote_line_is_no_proof() {
    check_save(APPENDED_TEXTS, 1, |local| {
        run_sync(local);
        let command = format!("sed -i -e /remote/d -e '1i own' {PATH}");
        local.start_agent("claude").run_shell("t1", &command);
    });
}

#[test]
fn a_stale_save_keeps_each_of_several_remote_changes() {
    let texts = ["a b c", "one a b c", "a b c own", "one a two b c own"];
    check_save(texts, 1, |local| {
        run_sync(local);
        let remote = local.get_sibling("shop");
        remote.replace_text(PATH, "b", "two\nb");
        sync_checkouts([&remote, local]);
    });
}

#[test]
fn text_that_a_stale_save_moves_to_another_file_keeps_its_cause() {
    let line = "from decimal import Decimal, ROUND_HALF_UP\n";
    let checkout = Checkout::create_thread();
    (checkout.start_agent("claude")).run_edit("t1", "tax.py", "RATE", &format!("{line}RATE"));
    (checkout.create_fork("fork")).run_shell("echo '# end' >> tax.py");
    checkout.run_cdg("merge fork");
    checkout.write_file("tax.py", TAX_SOURCE);
    checkout.write_file("other.py", line);
    assert_eq!(checkout.list_causes("other.py:1:1"), ["tool: Edit"]);
    assert!(checkout.run_cdg("show HEAD:tax.py").ends_with("# end\n"));
}

/// Runs `steps` in a checkout whose fork has inserted `merged_line` after line 15 of the committed `list`.
fn run_beside_fork(steps: &str) -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.run_shell("seq 20 > list");
    checkout.commit_all();
    checkout.init_thread();
    (checkout.create_fork("fork")).run_steps("sed -i '15a merged_line' list; cdg status");
    checkout.run_steps(&format!(
        r#"edit() {{ sed -i "$1" list; cdg status; }}; save() {{ seq 20 | sed '1a typed' > "${{1:-list}}"; }}
           export LC_ALL=C; {steps}"#
    ));
    checkout
}

/// After `steps`, the file at `path` lacks `word`, and the branch must keep it until the hold is accepted.
#[track_caller]
fn assert_held_word(steps: &str, path: &str, word: &str) {
    let count_word = |checkout: &Checkout| {
        let script = format!("cdg show HEAD:{path} | grep -ac {word} || true");
        checkout.run_steps(&script).trim().to_owned()
    };
    for should_accept in [false, true] {
        let checkout = run_beside_fork(steps);
        let saved_files = checkout.describe_files();
        assert_eq!(count_word(&checkout), "1", "{steps}");
        checkout.run_cdg(&format!("switch {}", checkout.get_branch()));
        assert_eq!(checkout.describe_files(), saved_files, "{steps}");
        resolve_holds(&checkout, should_accept);
        assert_eq!(count_word(&checkout) == "0", should_accept, "{steps}");
        assert_eq!(
            checkout.describe_files() == saved_files,
            should_accept,
            "{steps}"
        );
        checkout.run_steps(&format!("cdg show HEAD:{path} | cmp - {path}"));
    }
}

#[test]
fn a_stale_save_keeps_a_merged_change_after_other_changes_of_the_file() {
    for steps in [
        ":",
        "chmod +x list; cdg status",
        "edit 5d",
        "edit 5d; edit 7d; edit '9a own'",
        "edit '/merged/a own'",
        "edit 5d; echo later >> ../fork/list; cdg merge fork",
        "edit 5d; save; cdg merge fork",
    ] {
        assert_held_word(
            &format!("cdg merge fork; {steps}; save"),
            "list",
            "merged_line",
        );
    }
}

#[test]
fn a_stale_save_keeps_a_merged_change_after_git_has_rewritten_the_file() {
    let topic =
        "git switch -qc topic; edit '10a upstream'; git commit -qam topic; git switch -q main";
    for steps in [
        "git stash -q; cdg status; git stash pop -q",
        "git stash -q; cdg status; git merge -q topic; cdg status; git stash pop -q",
        "git merge -q --autostash topic",
        "git stash -q; cdg status; git stash show -p | git apply",
        "git commit -qam work",
    ] {
        let steps = format!("{topic}; cdg merge fork; {steps}; cdg status; save");
        assert_held_word(&steps, "list", "merged_line");
    }
}

#[test]
fn a_merged_change_is_kept_whatever_git_has_done_around_the_save() {
    for steps in [
        "save ../list; mv ../list list; git add list",
        "save ../list; mv ../list list; git commit -qam work",
        "git restore list; edit s/^2$/typed/",
        "save; git stash -q",
        "git reset -q --hard; sed -i s/^2$/typed/ list; git commit -qam work",
    ] {
        assert_held_word(&format!("cdg merge fork; {steps}"), "list", "merged_line");
    }
}

#[test]
fn a_stale_save_keeps_a_merged_change_in_later_threads() {
    for steps in [
        "git commit -qam work; cdg init --thread shop/second",
        "git commit -qam work; cdg init --thread shop/second; edit 5d; git commit -qam more; cdg init --thread shop/third",
        "git commit -qam work; thread=$(cdg status --json | grep -o 'shop/[a-z-]*' | head -1)
         cdg init --thread shop/second; cdg init --thread $thread; cdg init --thread shop/second",
        "cdg init --thread shop/second",
        "cdg init --thread shop/second; edit 5d; cdg init --thread shop/third",
    ] {
        assert_held_word(
            &format!("cdg merge fork; {steps}; save"),
            "list",
            "merged_line",
        );
    }
}

#[test]
fn a_merged_change_of_an_earlier_thread_follows_the_renames_of_its_file() {
    let [commit, init] = [
        "git add -A; git commit -qm work",
        "cdg init --thread shop/second",
    ];
    for steps in [
        format!("mv list moved; {init}"),
        format!("{commit}; {init}; mv list moved; cdg status"),
        format!("{commit}; {init}; mv list moved; {commit}; cdg init --thread shop/third"),
    ] {
        let steps = format!("cdg merge fork; {steps}; save moved");
        assert_held_word(&steps, "moved", "merged_line");
    }
}

#[test]
fn a_stale_save_of_a_whole_file_is_held_in_the_next_thread() {
    for (merged, saved) in [
        ("rm list", "save"),
        ("sed -i /merged_line/d list; sed -i 9d list", "save"),
        (r"printf '\377new' > list", r"printf '\377old' > list"),
    ] {
        let checkout = run_beside_fork(&format!(
            "(cd ../fork; {merged}); cdg merge fork; git commit -qam work
             cdg init --thread shop/next; {saved}"
        ));
        assert_eq!(checkout.list_held_paths(), ["list"], "{merged}");
    }
}

#[test]
fn an_unreadable_earlier_thread_holds_an_edit_and_a_deleted_one_protects_nothing() {
    for (command, expected) in [
        ("sed -i '1s/^..../bad!/' $store/*.log", &["list"][..]),
        ("rm -r $store", &[]),
    ] {
        let checkout = run_beside_fork("cdg merge fork; git commit -qam work");
        let store = checkout.run_json("status")["store"].clone();
        checkout.run_steps(&format!(
            "cdg init --thread shop/next; store={store}; {command}; sed -i /merged/d list"
        ));
        assert_eq!(checkout.list_held_paths(), expected, "{command}");
    }
}

#[test]
fn a_merged_change_is_removed_without_a_hold_by_what_cannot_be_a_lossy_save() {
    for thread_step in [":", "cdg init --thread shop/next"] {
        for steps in [
            "rm list",
            "git stash -q",
            "sed -i s/^2$/typed/ list; git stash -q",
            "git stash -q; sed -i s/^2$/typed/ list; git add list",
            "git stash -q; cdg status; git stash pop -q; cdg status; git stash -q",
            "git commit -qam work; cdg status; git restore --source HEAD~ list",
            "git commit -qam work; git reset -q --hard HEAD~",
        ] {
            let checkout = run_beside_fork(&format!("cdg merge fork; {thread_step}; {steps}"));
            assert_eq!(
                checkout.list_held_paths(),
                [""; 0],
                "{thread_step}; {steps}"
            );
            checkout.run_steps("! cdg show HEAD:list | grep merged_line");
        }
    }
}

/// Each pair leaves the same files, index and reflog, and git has no copy of the merged line.
#[test]
fn a_discard_of_an_uncommitted_merged_change_is_held_like_its_stale_twin() {
    let save = "seq 20 > ../buffer; mv ../buffer list";
    for steps in [
        "git reset -q --hard".to_owned(),
        format!("{save}; git reset -q"),
        "git restore list".to_owned(),
        format!("{save}; git status"),
    ] {
        assert_held_word(&format!("cdg merge fork; {steps}"), "list", "merged_line");
    }
}

#[test]
fn a_formatter_may_reverse_merged_whitespace_only_after_a_later_change_of_words() {
    let indent = "sed -i 's/^9$/  9/' ../fork/list; cdg merge fork";
    for (steps, is_held) in [
        (format!("cdg merge fork; {indent}"), true),
        (format!("cdg merge fork; edit 3d; {indent}"), true),
        (
            format!("cdg merge fork; {indent}; edit '3a own'; edit /own/d"),
            true,
        ),
        (
            format!("cdg merge fork; {indent}; cdg init --thread shop/next"),
            true,
        ),
        (format!("cdg merge fork; {indent}; edit 3d"), false),
        (
            format!("cdg merge fork; {indent}; echo later >> ../fork/list; cdg merge fork"),
            false,
        ),
        (
            format!("cdg merge fork; {indent}; cdg init --thread shop/next; edit 3d"),
            false,
        ),
    ] {
        let checkout = run_beside_fork(&format!("{steps}; edit 's/^ *//'"));
        assert_eq!(!checkout.list_holds().is_empty(), is_held, "{steps}");
    }
}

#[test]
fn a_stale_save_keeps_a_change_that_a_switch_has_written() {
    assert_held_word("cdg switch fork; save", "list", "merged_line");
}

#[test]
fn a_save_of_the_other_branchs_text_after_a_switch_back_keeps_this_branchs_change() {
    for branch in ["fork", "unchanged"] {
        let steps = format!(
            "cdg fork ../unchanged; edit '9a own_line'; cdg switch {branch}; cp list ../buffer
             cdg switch main; sed s/^2$/typed/ ../buffer > list"
        );
        assert_held_word(&steps, "list", "own_line");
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
        let steps = format!("cdg merge fork; {command}; save moved");
        assert_held_word(&steps, "moved", "merged_line");
    }
}

#[test]
fn a_stale_save_at_the_old_path_of_a_moved_file_is_held() {
    let checkout = run_beside_fork("mv ../fork/list ../fork/moved; cdg merge fork; save");
    assert_eq!(checkout.list_held_paths(), ["list"]);
    checkout.run_failing("show HEAD:list");
    assert!(checkout.run_cdg("show HEAD:moved").contains("merged_line"));
    assert!(checkout.read_file("list").contains("typed"));
}

#[test]
fn a_stale_save_that_is_not_utf8_is_held_whole() {
    let steps = r"cdg merge fork; printf 'caf\351\n' >> ../fork/list; cdg merge fork; cp list ../base
                  sed -i '9a remote' ../fork/list; cdg merge fork; sed 2d ../base > list";
    assert_held_word(steps, "list", "remote");
}

#[test]
fn a_save_that_resolves_a_conflict_is_held() {
    for option in ["", "--markers"] {
        let steps = format!(
            "sed -i s/^9$/fork/ ../fork/list; edit s/^9$/own/; cp list ../buffer
             cdg merge fork {option} || true; cat ../buffer > list"
        );
        assert_held_word(&steps, "list", "merged_line");
    }
}

#[test]
fn a_save_that_keeps_the_merged_change_is_published() {
    for steps in [
        "edit s/^2$/typed/",
        "edit '15a before'; edit '/merged/a after'; edit /after/d",
        "edit 's/^/  /'",
        "mv list moved; cdg status; mv moved list; edit 3d",
        "git commit -qam work; cdg init --thread shop/next; edit 's/^merged_line$/merged_line = 5/'",
        "git commit -qam work; cdg init --thread shop/next; edit 5d; edit '/merged/a limit = 5'",
        "edit s/^9$/own/; cdg switch fork; cdg switch main; edit s/^2$/two/",
    ] {
        let checkout = run_beside_fork(&format!("cdg merge fork; {steps}"));
        assert_eq!(
            checkout.run_cdg("show HEAD:list"),
            checkout.read_file("list"),
            "{steps}"
        );
    }
}
