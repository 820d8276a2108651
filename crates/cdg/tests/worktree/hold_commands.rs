//! How the commands list, accept and drop holds.

use cdg_testkit::Cluster;
use serde_json::json;

use crate::fixture::Checkout;
use crate::holds::{format_lines, sync_checkouts};
use crate::syncing::start_host;

const PATH: &str = "source/my list";
const PUBLISHED_WORDS: &str = "a b remote c d e";
const SAVED_WORDS: &str = "a b own c d e";

/// Returns an owner whose file at [`PATH`] has a hold, and a guest that has downloaded it.
fn create_hold() -> (Cluster, Checkout, Checkout) {
    let (cluster, owner) = start_host();
    owner.write_file(PATH, format_lines("a b c d e"));
    owner.run_cdg("sync");
    let guest = owner.clone_thread("guest");
    guest.write_file(PATH, format_lines(PUBLISHED_WORDS));
    sync_checkouts([&guest, &owner]);
    owner.write_file(PATH, format_lines(SAVED_WORDS));
    sync_checkouts([&owner, &guest]);
    (cluster, owner, guest)
}

#[test]
fn each_listing_has_the_hold_and_its_commands() {
    let (_cluster, owner, guest) = create_hold();
    for (checkout, is_own) in [(&owner, true), (&guest, false)] {
        let mut expected = checkout.list_holds().remove(0);
        assert_eq!(
            [&expected["paths"], &expected["own"]],
            [&json!([PATH]), &json!(is_own)]
        );
        assert_eq!(checkout.run_json("sync")["holds"], json!([expected]));
        assert_eq!(
            checkout.start_watcher().wait_for_event("held")["hold"],
            expected
        );
        let conflicts = checkout.run_json("conflicts");
        let patch = conflicts["holds"][0]["files"][0]["patch"].as_str().unwrap();
        assert!(patch.contains("-remote\n+own\n"), "{patch}");
        expected["files"] = conflicts["holds"][0]["files"].clone();
        assert_eq!(conflicts["holds"], json!([expected]));
        for command in ["status", "sync", "conflicts"] {
            let output = checkout.run_cdg(command);
            for key in ["reason", "accept_command", "drop_command"] {
                assert!(output.contains(expected[key].as_str().unwrap()), "{output}");
            }
        }
        assert_eq!(checkout.run_json("status")["unmerged_branches"], json!([]));
        assert_eq!(checkout.run_json("conflicts tax.py")["holds"], json!([]));
    }
}

#[test]
fn a_listed_command_ends_the_hold_in_any_directory_and_subdirectory() {
    for (key, words) in [
        ("accept_command", SAVED_WORDS),
        ("drop_command", PUBLISHED_WORDS),
    ] {
        for index in 0..2 {
            let (_cluster, owner, guest) = create_hold();
            let watcher = [&owner, &guest][1 - index].start_watcher();
            watcher.wait_for_event("held");
            let mut resolver = [&owner, &guest][index].clone();
            resolver.root.push("source");
            resolver.run_steps(resolver.list_holds()[0][key].as_str().unwrap());
            resolver.run_cdg("sync");
            watcher.wait_for_event("hold_ended");
            for checkout in [&owner, &guest] {
                assert_eq!(
                    checkout.read_file(PATH),
                    format_lines(words),
                    "{key} in {index}"
                );
            }
        }
    }
}

#[test]
fn resolving_an_own_hold_leaves_that_of_another_directory() {
    let (_cluster, owner, guest) = create_hold();
    owner.replace_text("tax.py", "7", "9");
    sync_checkouts([&owner, &guest]);
    guest.replace_text("tax.py", "9", "8");
    let result = guest.run_json("resolve .");
    assert_eq!(result["accepted_holds"][0]["paths"], json!(["tax.py"]));
    assert_eq!(result["holds"][0]["paths"], json!([PATH]));
    assert_eq!(guest.read_file(PATH), format_lines(PUBLISHED_WORDS));
}

#[test]
fn the_id_of_a_superseded_hold_ends_nothing() {
    let (_cluster, owner, guest) = create_hold();
    let id = guest.list_holds()[0]["id"].as_str().unwrap().to_owned();
    owner.replace_text(PATH, "own", "other");
    sync_checkouts([&owner, &guest]);
    let output = guest.run_failing(&format!("resolve source --hold {id}"));
    assert!(output.contains("no open hold"), "{output}");
    assert_eq!(guest.list_held_paths(), [PATH]);
}

#[test]
fn a_drop_leaves_a_conflict_open_and_accepting_resolves_it() {
    for (option, conflict_count) in [("--source HEAD", 1), ("", 0)] {
        let (_cluster, owner, guest) = create_hold();
        owner.replace_text(PATH, "\ne\n", "\nfirst\n");
        guest.replace_text(PATH, "\ne\n", "\nsecond\n");
        sync_checkouts([&guest, &owner]);
        owner.run_cdg(&format!("resolve source {option}"));
        let report = owner.run_json("conflicts");
        assert_eq!(report["holds"], json!([]));
        assert_eq!(
            report["conflicts"].as_array().unwrap().len(),
            conflict_count
        );
    }
}

#[test]
fn restoring_a_held_file_gives_exactly_the_source() {
    for command in ["restore", "resolve"] {
        let (_cluster, owner, _guest) = create_hold();
        owner.create_fork("fork").write_file(PATH, "forked\n");
        owner.run_cdg(&format!("{command} source --source fork"));
        assert_eq!(owner.read_file(PATH), "forked\n", "{command}");
        assert_eq!(owner.list_held_paths(), [""; 0], "{command}");
    }
}

#[test]
fn diff_and_blame_read_the_held_text_by_default() {
    let (_cluster, owner, _guest) = create_hold();
    assert!(owner.run_cdg("diff").contains("+own\n"));
    assert!(owner.run_cdg("diff HEAD").contains("-remote\n+own\n"));
    assert_eq!(owner.run_cdg("diff HEAD HEAD"), "");
    let read_line = |option| {
        let output = owner.run_steps(&format!("cdg blame '{PATH}' {option} --json"));
        output.parse::<serde_json::Value>().unwrap()["lines"][2]["text"].take()
    };
    assert_eq!(
        ["", "-r WORKTREE", "-r HEAD"].map(read_line),
        ["own", "own", "remote"]
    );
}

#[test]
fn fork_and_export_warn_and_accept_nothing() {
    let (_cluster, owner, _guest) = create_hold();
    for command in ["fork ../fork", "export git -b exported"] {
        let output = owner.run_steps(&format!("cdg {command} 2>&1"));
        assert!(
            output.contains(&format!("omits the held change of {PATH}")),
            "{output}"
        );
    }
    let expected = format_lines(PUBLISHED_WORDS);
    assert_eq!(owner.get_sibling("fork").read_file(PATH), expected);
    assert_eq!(
        owner.run_shell(&format!("git show 'exported:{PATH}'")),
        expected
    );
    assert_eq!(owner.list_held_paths(), [PATH]);
}

#[test]
fn a_comment_on_a_held_file_accepts_nothing() {
    let (_cluster, owner, guest) = create_hold();
    owner.replace_text(PATH, "own", "own and\nmore");
    let output = owner.run_steps(&format!("! cdg comment '{PATH}:3' -m held 2>&1"));
    assert!(output.contains("a held change"), "{output}");
    owner.run_steps(&format!("cdg comment '{PATH}:6' -m shared"));
    sync_checkouts([&owner, &guest]);
    assert_eq!(guest.list_held_paths(), [PATH]);
    assert_eq!(guest.read_file(PATH), format_lines(PUBLISHED_WORDS));
    let output = guest.run_cdg("comment");
    assert!(output.contains(&format!("{PATH}:5:1")), "{output}");
}
