//! What editors and formatters do to files.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};

use serde_json::json;

use crate::fixture::{Checkout, OpenFile, TAX_SOURCE};

#[test]
fn saving_by_rename_or_through_a_backup_is_one_edit() {
    let checkout = Checkout::create_thread();
    let (origin, initial_count) = (checkout.get_blame("tax.py:1:1"), checkout.get_delta_count());
    let watcher = checkout.start_watcher();

    checkout.write_file("tax.py.new", TAX_SOURCE.replace('7', "8"));
    checkout.rename_file("tax.py.new", "tax.py");
    assert_eq!(
        watcher.wait_for_event("recorded")["paths"],
        json!(["tax.py"])
    );
    // One system message and one splice.
    assert_eq!(checkout.get_delta_count(), initial_count + 2);

    checkout.rename_file("tax.py", "tax.py.bak");
    std::thread::sleep(std::time::Duration::from_millis(100));
    checkout.write_file("tax.py", TAX_SOURCE.replace('7', "9"));
    checkout.remove_file("tax.py.bak");
    assert_eq!(
        watcher.wait_for_event("recorded")["paths"],
        json!(["tax.py"])
    );
    assert_eq!(checkout.get_blame("tax.py:1:1")["delta"], origin["delta"]);
    checkout.assert_unexplained("tax.py:1:8");
}

#[test]
fn a_move_keeps_provenance() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    let origin = checkout.get_blame("tax.py:1:8")["delta"].take();

    checkout.rename_file("tax.py", "billing/rates.py");
    checkout.replace_text("billing/rates.py", "add_tax", "apply_tax");
    assert_eq!(checkout.get_blame("billing/rates.py:1:8")["delta"], origin);

    // The file replaces its own directory, and then the reverse.
    checkout.rename_file("billing/rates.py", "rates.py");
    fs::remove_dir(checkout.root.join("billing")).unwrap();
    checkout.rename_file("rates.py", "billing");
    assert_eq!(checkout.get_blame("billing:1:8")["delta"], origin);
    checkout.rename_file("billing", "rates.py");
    checkout.rename_file("rates.py", "billing/main.py");
    assert_eq!(checkout.get_blame("billing/main.py:1:8")["delta"], origin);
}

#[test]
fn a_formatter_changes_only_the_origin_of_the_space() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "RATE = 7", "f(a,b)");
    checkout.replace_text("tax.py", "f(a,b)", "f(a, b)");
    for column in [1, 2, 3, 4, 6, 7] {
        assert_eq!(
            checkout.list_causes(&format!("tax.py:1:{column}")),
            ["tool: Edit"]
        );
    }
    checkout.assert_unexplained("tax.py:1:5");
}

#[test]
fn every_kind_of_file_round_trips() {
    let contents: [&[u8]; 7] = [
        b"one\r\ntwo\r\n",
        b"mixed\r\nline\nendings\r",
        "\u{feff}mark\n".as_bytes(),
        "👩‍💻 名前 no final newline".as_bytes(),
        b"\xff\xfeu\0t\0f\0",
        b"\x89PNG\0\x80",
        b"",
    ];
    let checkout = Checkout::create_repository();
    let write_files = |directory: &str, round: usize| {
        for index in 0..contents.len() {
            checkout.write_file(
                &format!("{directory}/f {index}"),
                contents[(index + round) % contents.len()],
            );
        }
        let directory = checkout.root.join(directory);
        fs::set_permissions(
            directory.join("f 0"),
            Permissions::from_mode([0o755, 0o644][round]),
        )
        .unwrap();
        fs::remove_file(directory.join("link")).ok();
        symlink(["f 0", "../missing"][round], directory.join("link")).unwrap();
    };
    let assert_files = |copy: &Checkout, round: usize| {
        for directory in ["imported", "created"].map(|name| copy.root.join(name)) {
            for index in 0..contents.len() {
                let expected = contents[(index + round) % contents.len()];
                assert_eq!(
                    fs::read(directory.join(format!("f {index}"))).unwrap(),
                    expected
                );
            }
            let mode = fs::metadata(directory.join("f 0"))
                .unwrap()
                .permissions()
                .mode();
            assert_eq!(mode & 0o100 != 0, round == 0);
            assert_eq!(
                fs::read_link(directory.join("link")).unwrap().as_os_str(),
                ["f 0", "../missing"][round]
            );
        }
    };
    write_files("imported", 0);
    checkout.commit_all();
    assert_eq!(checkout.init_thread()["changed_count"], 0);
    write_files("created", 0);
    let copy = checkout.create_fork("copy");
    assert_files(&copy, 0);

    write_files("imported", 1);
    write_files("created", 1);
    copy.run_cdg("merge main");
    assert_files(&copy, 1);
    assert_eq!(copy.run_cdg("diff main"), "");
}

#[test]
fn names_that_differ_in_case_or_unicode_form_are_never_removed() {
    let names = ["README", "readme", "caf\u{e9}", "cafe\u{301}"];
    let checkout = Checkout::create_thread();
    let mut remote = checkout.open_replica();
    let mode = cdg_delta::FileMode::Regular;
    remote
        .write(|transaction| {
            names
                .iter()
                .try_for_each(|name| transaction.create_file(name, name, mode))
        })
        .unwrap();

    let copy = checkout.create_fork("copy");
    let origin = copy.get_blame("tax.py:1:1")["delta"].take();
    copy.rename_file("tax.py", "Tax.py");
    assert_eq!(copy.get_blame("Tax.py:1:1")["delta"], origin);
    for name in names {
        assert_eq!(copy.run_cdg(&format!("show HEAD:{name}")), name);
    }
}

#[test]
fn a_file_that_grows_past_the_limit_is_reported_and_not_removed() {
    let checkout = Checkout::create_thread();
    let file = fs::File::options()
        .write(true)
        .open(checkout.root.join("tax.py"))
        .unwrap();
    file.set_len(2 << 30).unwrap();
    assert!(
        checkout
            .run_cdg("status")
            .contains("tax.py is not recorded")
    );
    assert!(
        checkout
            .run_failing("blame tax.py:1:1")
            .contains("file size")
    );
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), TAX_SOURCE);

    checkout.write_file("tax.py", "small\n");
    assert_eq!(checkout.run_json("status")["warnings"], json!([]));
}

#[test]
fn columns_count_characters_and_skip_a_byte_order_mark() {
    let checkout = Checkout::create_thread();
    checkout.write_file("a:1.txt", "\u{feff}😀 a\r\n名 b\r\n");
    let agent = checkout.start_agent("claude");
    agent.run_edit("t1", "a:1.txt", "a", "c");
    agent.run_edit("t2", "a:1.txt", "b", "d");
    for line in [1, 2] {
        checkout.assert_unexplained(&format!("a:1.txt:{line}:2"));
        assert_eq!(
            checkout.list_causes(&format!("a:1.txt:{line}:3")),
            ["tool: Edit"]
        );
    }
}

#[test]
fn recording_continues_after_the_capture_database_is_deleted() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    checkout.run_cdg("status");
    checkout.run_shell("rm .git/cdg/directories/*/threads/*/capture.sqlite*");
    checkout.replace_text("tax.py", "add_tax", "apply_tax");
    checkout.assert_unexplained("tax.py:3:5");
    assert_eq!(checkout.list_causes("tax.py:1:8"), ["tool: Edit"]);
}

#[test]
fn a_move_stays_one_change_while_one_of_its_files_is_open() {
    for open_path in ["moved.py", "tax.py"] {
        let checkout = Checkout::create_thread();
        checkout.rename_file("tax.py", "moved.py");
        let file = OpenFile::open(&checkout.root.join(open_path));
        checkout.run_shell(&format!("echo pass >> {open_path}"));
        checkout.start_agent("claude").submit_prompt("Unrelated");
        drop(file);
        assert_eq!(
            checkout.get_blame("moved.py:1:1")["author"],
            "git",
            "{open_path}"
        );
        assert!(checkout.get_blame("moved.py:1:1")["moved_by"].is_null());
    }
}

#[test]
fn a_command_does_not_split_a_move_while_one_of_its_files_is_open() {
    for (script, open_path) in [
        ("mv tax.py moved.py", "tax.py"),
        ("mv tax.py moved.py", "moved.py"),
        ("mv tax.py moved.py; mv old.txt tax.py", "tax.py"),
    ] {
        let checkout = Checkout::create_thread();
        checkout.write_file("old.txt", "old\n");
        checkout.run_cdg("status");
        checkout.run_shell(&format!("{script}; echo unrelated > new.txt"));
        let file = OpenFile::open(&checkout.root.join(open_path));
        checkout.run_shell(&format!("echo pass >> {open_path}"));
        // The command still records a file that is no part of the move.
        checkout.assert_unexplained("new.txt:1:1");
        drop(file);
        let blame = checkout.get_blame("moved.py:1:1");
        assert_eq!(blame["author"], "git", "{script}, {open_path}");
        assert!(blame["moved_by"].is_null(), "{script}, {open_path}");
    }
}
