//! Forks, merges, conflicts, and writing other replicas' changes to disk.

use std::fs;

use cdg_delta::FileMode;
use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout, TAX_SOURCE};

#[test]
fn a_fork_merges_back_with_its_messages() {
    let checkout = Checkout::create_thread();
    let fork = checkout.create_fork("subagent");
    let agent = fork.start_agent("claude");
    agent.submit_prompt("Raise the rate");
    agent.run_edit("t1", "tax.py", "7", "9");
    checkout.replace_text("tax.py", "add_tax", "apply_tax");
    checkout.rename_file("tax.py", "rates.py");

    assert_eq!(
        checkout.run_json("merge ../subagent")["conflicts"],
        json!([])
    );
    assert_eq!(
        checkout.read_file("rates.py"),
        TAX_SOURCE.replace('7', "9").replace("add_", "apply_")
    );
    assert_eq!(
        checkout.list_causes("rates.py:1:8"),
        ["tool: Edit", "user: Raise the rate"]
    );
    assert_eq!(checkout.run_cdg("merge subagent"), "Already up to date.\n");
    assert!(checkout.run_failing("fork ../subagent").contains("already"));
    assert!(checkout.run_failing("merge missing").contains("missing"));
}

#[test]
fn a_conflict_lists_the_messages_of_both_sides_until_it_is_resolved() {
    for (resolution, expected) in [
        ("resolve tax.py", None),
        ("resolve . --source subagent", Some("RATE = 9\n")),
    ] {
        let checkout = Checkout::create_thread();
        let fork = checkout.create_fork("subagent");
        for (directory, rate) in [(&checkout, "8"), (&fork, "9")] {
            let agent = directory
                .start_agent("claude")
                .with_field("session_id", rate);
            agent.submit_prompt(&format!("Use {rate} percent"));
            agent.run_edit("t1", "tax.py", "7", rate);
        }
        let output = checkout.run_failing("merge subagent --dry-run");
        for expected in [
            "CONFLICT (overlapping edits): tax.py:1:1",
            "base\n    | RATE = 7",
            "on subagent, line 1\n    | RATE = 9",
            "Use 8 percent",
            "Use 9 percent",
        ] {
            assert!(output.contains(expected), "{output}");
        }
        assert_eq!(checkout.read_file("tax.py"), TAX_SOURCE.replace('7', "8"));
        assert_eq!(
            checkout.run_json("status")["unmerged_branches"],
            json!(["subagent"])
        );

        let merge: Value = checkout
            .run_failing("merge subagent --json")
            .parse()
            .unwrap();
        assert_eq!(
            merge["conflicts"],
            checkout.run_json("conflicts")["conflicts"]
        );
        assert_eq!(
            checkout.run_json("status")["conflicted_paths"],
            json!(["tax.py"])
        );
        let merged_text = checkout.read_file("tax.py");
        checkout.run_cdg(resolution);
        assert_eq!(checkout.run_cdg("conflicts"), "");
        assert!(
            checkout
                .read_file("tax.py")
                .starts_with(expected.unwrap_or(&merged_text))
        );
    }
}

#[test]
fn moving_one_file_of_a_path_collision_over_the_other_resolves_it() {
    let checkout = Checkout::create_thread();
    checkout
        .create_fork("subagent")
        .write_file("new/a.txt", "fork");
    checkout.write_file("new/a.txt", "main");
    assert!(
        checkout
            .run_failing("merge subagent")
            .contains("path collision")
    );
    let list_paths = || {
        let entries = fs::read_dir(checkout.root.join("new")).unwrap();
        Vec::from_iter(entries.map(|entry| format!("new/{}", entry.unwrap().file_name().display())))
    };
    let displaced_path = list_paths()
        .into_iter()
        .find(|path| path.contains('~'))
        .unwrap();
    let expected = checkout.read_file(&displaced_path);
    checkout.rename_file(&displaced_path, "new/a.txt");
    // The move is held if it overwrites the merged file.
    crate::holds::resolve_holds(&checkout, true);
    checkout.run_cdg("merge subagent");
    assert_eq!(list_paths(), ["new/a.txt"]);
    assert_eq!(checkout.run_cdg("show HEAD:new/a.txt"), expected);
    assert_eq!(checkout.run_cdg("conflicts"), "");
}

#[test]
fn remote_files_never_pass_through_symlinks_or_replace_ignored_or_internal_files() {
    let checkout = Checkout::create_thread();
    checkout.write_file(".gitignore", "cache\n");
    checkout.write_file(".env", "local");
    checkout.write_file("../outside/existing", "outside");
    std::os::unix::fs::symlink("../outside", checkout.root.join("cache")).unwrap();
    let mut remote = checkout.open_replica();
    let mut create_file = |path| {
        remote.write(|transaction| transaction.create_file(path, "remote", FileMode::Regular))
    };
    for path in ["../outside/new", ".git/config", ".GIT/config"] {
        assert!(create_file(path).is_err());
    }
    let paths = [
        ".cdg/config.json",
        ".env",
        "cache/existing",
        "cache/new/file",
    ];
    paths.into_iter().try_for_each(create_file).unwrap();

    checkout.run_cdg("merge main");
    assert_eq!(
        checkout.run_json("status")["blocked_files"]
            .as_array()
            .unwrap()
            .len(),
        paths.len()
    );
    assert_eq!(checkout.read_file(".env"), "local");
    assert_eq!(checkout.read_file("../outside/existing"), "outside");
    assert!(!checkout.root.join("../outside/new").exists() && !checkout.root.join(".cdg").exists());
    for path in paths {
        assert_eq!(checkout.run_cdg(&format!("show HEAD:{path}")), "remote");
    }
    checkout.remove_file("cache");
    checkout.run_cdg("merge main");
    assert_eq!(checkout.read_file("cache/new/file"), "remote");
}

#[test]
fn a_killed_checkout_neither_duplicates_nor_reverts_edits() {
    let checkout = Checkout::create_thread();
    let paths: Vec<String> = (0..300).map(|index| format!("files/{index:03}")).collect();
    paths.iter().for_each(|path| checkout.write_file(path, ""));
    let fork = checkout.create_fork("subagent");
    let mut expected = String::new();
    for round in 0..4 {
        expected.push_str(&format!("round {round}\n"));
        paths
            .iter()
            .for_each(|path| fork.write_file(path, &expected));
        let mut command = checkout.create_command(BINARY, "merge subagent");
        let mut merge = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        while checkout.read_file(&paths[round * 99]) != expected
            && merge.try_wait().unwrap().is_none()
        {}
        merge.kill().unwrap();
        merge.wait().unwrap();

        checkout
            .start_agent("claude")
            .submit_prompt("Scans before the recovery");
        checkout.run_cdg("merge subagent");
        paths
            .iter()
            .for_each(|path| assert_eq!(checkout.read_file(path), expected));
        assert_eq!(checkout.run_cdg("diff subagent"), "");
        assert_eq!(
            fs::read_dir(checkout.root.join("files")).unwrap().count(),
            paths.len()
        );
    }
}

#[test]
fn a_fork_can_be_moved_and_a_copy_of_it_is_a_guest() {
    let checkout = Checkout::create_thread();
    let fork = checkout.create_fork("subagent");
    fork.write_file("notes.txt", "first\n");
    fork.run_cdg("status");
    checkout.run_shell("cp -R ../subagent ../copy");
    fork.write_file("notes.txt", "first\nsecond\n");
    assert_eq!(fork.run_json("status")["owner"], true);
    let copy = checkout.get_sibling("copy");
    assert_eq!(copy.run_json("status")["owner"], false);
    copy.run_cdg("merge subagent");
    assert_eq!(copy.read_file("notes.txt"), "first\nsecond\n");

    checkout.rename_file("../subagent", "../moved");
    checkout
        .get_sibling("moved")
        .replace_text("tax.py", "7", "9");
    checkout.run_cdg("merge ../moved");
    assert_eq!(checkout.read_file("tax.py"), TAX_SOURCE.replace('7', "9"));
}

#[test]
fn a_concurrent_edit_follows_a_rename_whose_old_path_is_reused() {
    for script in [
        "mv tax.py old.py; echo 'import old' > tax.py",
        "mv tax.py swap; mv old.py tax.py; mv swap old.py",
    ] {
        let checkout = Checkout::create_thread();
        checkout.write_file("old.py", "an unrelated earlier module\n");
        checkout
            .create_fork("fork")
            .replace_text("tax.py", "7", "9");
        checkout.run_shell(script);
        let expected = checkout.read_file("tax.py");
        checkout.run_cdg("merge fork");
        assert_eq!(
            checkout.read_file("old.py"),
            crate::fixture::TAX_SOURCE.replace('7', "9")
        );
        assert_eq!(checkout.read_file("tax.py"), expected);
    }
}

#[test]
fn a_line_inserted_among_concurrently_replaced_lines_stays_whole() {
    for replacement in ["unrelated text", "first changed"] {
        let checkout = Checkout::create_thread();
        checkout.write_file("notes", "first line\nsecond entry\n");
        checkout
            .create_fork("fork")
            .write_file("notes", "before\nfirst line\nbetween\nsecond entry\n");
        checkout.write_file("notes", format!("{replacement}\n"));
        checkout.run_failing("merge fork");
        assert_eq!(
            checkout.run_shell("sort notes"),
            format!("before\nbetween\n{replacement}\n")
        );
    }
}

#[test]
fn a_fork_that_is_restored_from_a_backup_reverts_no_edit() {
    let checkout = Checkout::create_thread();
    checkout.write_file("old", "renamed\n");
    let fork = checkout.create_fork("fork");
    fork.write_file("notes", "first\n");
    fork.rename_file("old", "moved");
    fork.run_cdg("status");
    checkout.run_shell("cp -a ../fork ../backup");
    fork.start_agent("claude")
        .run_shell("t1", "echo later | tee -a notes tax.py new");
    checkout.run_shell("rm -r ../fork; mv ../backup ../fork");
    fork.write_file("notes", "zero\nfirst\n");
    checkout.run_cdg("merge fork");
    assert_eq!(
        checkout.run_shell("cat moved notes new; tail -n1 tax.py"),
        "renamed\nzero\nfirst\nlater\nlater\nlater\n"
    );
}

#[test]
fn an_empty_git_directory_around_a_fork_is_no_checkout() {
    let checkout = Checkout::create_thread();
    checkout.create_fork("fork").remove_file("tax.py");
    checkout.run_shell("mkdir ../.git");
    checkout.run_cdg("merge fork");
    assert!(!checkout.root.join("tax.py").exists());
}

#[test]
fn a_removal_is_merged_although_the_first_scan_of_the_fork_is_slow() {
    let checkout = Checkout::create_thread();
    checkout.write_file("other", "other\n");
    let fork = checkout.create_fork("fork");
    // The scan's start is within a second of the removal, and its end is after the timeout.
    checkout.run_shell(
        "echo 'data filter=slow' > .git/info/attributes; cd ..
         git -C shop config filter.slow.clean \"mkdir $PWD/slept 2>/dev/null && sleep 6.5; cat\"",
    );
    fork.run_shell("echo data > data; rm tax.py other");
    checkout.run_cdg("merge fork");
    assert!(!checkout.root.join("tax.py").exists());
}

#[test]
fn a_removal_is_merged_while_a_program_creates_ignored_files_in_the_fork() {
    let checkout = Checkout::create_thread();
    let fork = checkout.create_fork("fork");
    fork.remove_file("tax.py");
    fork.run_shell(&format!(
        "(until [ -e ../done ]; do : > journal.tmp; rm journal.tmp; sleep 0.1; done) &
         trap 'touch ../done; wait' EXIT; cd ../shop; {BINARY} merge fork"
    ));
    assert!(!checkout.root.join("tax.py").exists());
}
