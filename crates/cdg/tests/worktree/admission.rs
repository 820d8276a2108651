//! A file is recorded, ignored, or listed as not recorded.

use serde_json::Value;

use crate::fixture::{BINARY, Checkout};
use crate::git_rules::{PLAINTEXT, assert_not_stored, configure_cipher, list_recorded_paths};
use crate::syncing::start_host;

fn run_script(checkout: &Checkout, script: &str) {
    // The sleep exceeds the resolution of birth times.
    checkout.run_shell(&format!(
        "cdg() {{ {BINARY} \"$@\"; }}; scan() {{ sleep 0.02; cdg status; }}; secret={PLAINTEXT}; {script}"
    ));
}

/// Starts a thread beside one private file of each kind.
fn create_checkout() -> Checkout {
    let checkout = Checkout::create_repository();
    configure_cipher(&checkout);
    run_script(
        &checkout,
        "printf 'ignored\\nprivate/\\n' > .gitignore; echo '/filtered filter=shift' > .gitattributes
         mkdir -p lib private/keys; echo 1 > lib/one; echo 2 > lib/two; echo none > hidden
         echo filtered $secret > filtered",
    );
    checkout.commit_all();
    run_script(
        &checkout,
        "git update-index --skip-worktree hidden
         for path in ignored untracked hidden private/keys/key; do echo $path $secret > $path; done
         sleep 0.02",
    );
    checkout.init_thread();
    checkout
}

fn list_paths(output: &Value, key: &str) -> Vec<String> {
    let files = output[key].as_array().unwrap().iter();
    Vec::from_iter(files.map(|file| file["path"].as_str().unwrap().to_owned()))
}

fn list_unrecorded_paths(checkout: &Checkout) -> Vec<String> {
    list_paths(&checkout.run_json("status"), "unrecorded_files")
}

#[test]
fn ordinary_work_needs_no_command() {
    for (script, path) in [
        ("echo new > new", "new"),
        ("mkdir -p a/b; echo new > a/b/new", "a/b/new"),
        ("echo new > new.tmp; scan; scan; mv new.tmp new", "new"),
        ("echo new > ../staged; mv ../staged new", "new"),
        ("echo new > private/staged; mv private/staged new", "new"),
        (
            "tar -cf ../lib.tar lib; mkdir a; tar -C a -xf ../lib.tar",
            "a/lib/one",
        ),
        (
            "mv tax.py tax.py~; echo saved > tax.py; scan; rm tax.py~",
            "tax.py",
        ),
        ("mv tax.py moved; echo more >> moved", "moved"),
        ("mv tax.py moved; sed -i s/7/8/ moved", "moved"),
        (
            "mv tax.py moved; cp moved tax.py; echo more >> moved",
            "moved",
        ),
        (
            "mv lib src; echo more >> src/one; echo new > src/new",
            "src/one",
        ),
        ("mv lib ../away; scan; scan; mv ../away src", "src/two"),
        ("echo more >> tax.py; mv tax.py moved; rm ignored", "moved"),
        ("sed -i s/x/y/ ignored untracked; echo new > new", "new"),
        ("mv untracked lib/ignored; echo new > new", "new"),
        ("rm -r private; echo new > new", "new"),
        ("rm ignored; scan; echo new > new", "new"),
        ("rm ignored; echo new > new; git add new", "new"),
        ("git rm -q filtered; echo new > new; git add new", "new"),
        ("truncate -s 65M new; scan; scan; echo small > new", "new"),
    ] {
        let checkout = create_checkout();
        run_script(&checkout, script);
        let mut unrecorded_paths = list_unrecorded_paths(&checkout);
        unrecorded_paths.retain(|path| path != "untracked");
        assert_eq!(unrecorded_paths, [""; 0], "{script}");
        let recorded = checkout.run_cdg(&format!("show HEAD:{path}"));
        assert_eq!(recorded, checkout.read_file(path), "{script}");
    }
}

#[test]
fn a_moved_private_file_is_listed_until_it_is_named() {
    let scripts = [
        "mv $path lib/moved",
        "mv $path lib/moved; echo more >> lib/moved; mv tax.py rates.py",
        "echo more >> $path; scan; mv $path lib/moved; rm tax.py",
    ];
    let saves = [
        "mv $path lib/moved; sed -i s/x/y/ lib/moved; mv tax.py rates.py",
        "tr a-c A-C < $path > lib/moved; rm $path",
    ];
    for path in [
        "ignored",
        "untracked",
        "filtered",
        "hidden",
        "private/keys/key",
    ] {
        // No scan sees the files of an ignored directory, so one that is saved again is a copy.
        for script in scripts
            .iter()
            .chain(saves.iter().filter(|_| !path.contains('/')))
        {
            let (checkout, script) = (create_checkout(), format!("path={path}; {script}"));
            run_script(
                &checkout,
                &format!("{script}; scan; sed -i s/x/y/ lib/moved"),
            );
            let is_listed = list_unrecorded_paths(&checkout).contains(&"lib/moved".to_owned());
            assert!(is_listed, "{script}");
            assert_not_stored(&checkout);
            checkout.run_cdg("add lib/moved");
            let recorded = checkout.run_cdg("show HEAD:lib/moved");
            assert_eq!(recorded, checkout.read_file("lib/moved"), "{script}");
        }
    }
}

#[test]
fn a_private_removal_widens_the_scan_of_an_edit_call() {
    let checkout = create_checkout();
    run_script(&checkout, "mv ignored lib/moved; sed -i s/x/y/ lib/moved");
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    checkout.write_file("later", "new\n");
    assert_eq!(list_unrecorded_paths(&checkout), ["lib/moved", "untracked"]);
    assert_not_stored(&checkout);
}

#[test]
fn a_file_of_a_moved_ignored_directory_is_listed_however_new_it_is() {
    let checkout = create_checkout();
    run_script(
        &checkout,
        "echo $secret > private/keys/new; mv private public",
    );
    assert_eq!(
        list_unrecorded_paths(&checkout),
        ["public/keys/key", "public/keys/new", "untracked"]
    );
    checkout
        .start_agent("claude")
        .run_edit("t1", "public/keys/new", "\n", " again\n");
    assert_not_stored(&checkout);
    checkout.write_file("public/keys/later", "public\n");
    assert_eq!(checkout.run_cdg("show HEAD:public/keys/later"), "public\n");
}

#[test]
fn changes_of_a_file_that_git_no_longer_tracks_stay_private_after_a_move() {
    for scan in ["scan", "true"] {
        let checkout = create_checkout();
        let script = format!(
            "echo one >> .gitignore; git rm -q --cached lib/one; scan
             echo $secret >> lib/one; {scan}; mv lib/one moved"
        );
        run_script(&checkout, &script);
        assert_eq!(list_unrecorded_paths(&checkout), ["moved", "untracked"]);
        assert_not_stored(&checkout);
    }
}

#[test]
fn adding_a_directory_names_its_listed_files_but_no_ignored_one() {
    let checkout = create_checkout();
    run_script(
        &checkout,
        "mkdir ../app; echo a > ../app/a; echo $secret > ../app/ignored; scan; mv ../app .",
    );
    assert_eq!(list_unrecorded_paths(&checkout), ["app/a", "untracked"]);
    checkout.run_cdg("add app");
    assert!(list_recorded_paths(&checkout).contains(&"app/a".to_owned()));
    assert_not_stored(&checkout);
    checkout.run_shell("echo untracked >> .gitignore");
    assert_eq!(list_unrecorded_paths(&checkout), [""; 0]);
}

#[test]
fn status_sync_and_merge_print_the_list() {
    let (_cluster, checkout) = start_host();
    let fork = checkout.create_fork("fork");
    checkout.run_cdg("fork inner");
    run_script(
        &checkout,
        "echo old | tee ../old ../older; scan; cdg merge fork; mv ../old .; mv ../older ../fork
         truncate -s 2G large; git init -q library; touch \"$(printf 'name\\377')\"",
    );
    let expected = ["large", "library", "name\u{fffd}", "old"];
    for command in ["status", "sync", "merge fork"] {
        let output = checkout.run_json(command);
        assert_eq!(
            list_paths(&output, "unrecorded_files"),
            expected,
            "{command}"
        );
        let text = checkout.run_cdg(command);
        for path in expected {
            assert!(
                text.contains(&format!("{path} is not recorded: ")),
                "{text}"
            );
        }
    }
    let output = checkout.run_json("merge fork");
    assert_eq!(list_paths(&output, "unrecorded_source_files"), ["older"]);
    assert_eq!(list_unrecorded_paths(&fork), ["older"]);
    assert!(
        checkout
            .run_failing("add library")
            .contains("another checkout")
    );
}

#[test]
fn a_copy_of_a_fork_lists_only_the_private_files_of_its_original() {
    let checkout = create_checkout();
    checkout.create_fork("fork");
    run_script(
        &checkout,
        "cp untracked ../fork; cp -R ../fork ../copy; echo new > ../copy/new; sleep 0.02",
    );
    let copy = checkout.get_sibling("copy");
    assert_eq!(list_unrecorded_paths(&copy), ["untracked"]);
    assert_not_stored(&checkout);
}

#[test]
fn a_restore_keeps_hidden_edits_and_undoes_the_call_that_revealed_them() {
    let checkout = Checkout::create_repository();
    checkout.write_file("config", "port\nretries\n");
    checkout.commit_all();
    run_script(
        &checkout,
        "git update-index --skip-worktree config; printf \"host\\n$secret\\n\" >> config",
    );
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Enable debugging");
    agent.run_shell(
        "t1",
        "sed -i -e 4d -e 2d config; echo debug >> config; git update-index --no-skip-worktree config",
    );
    assert_not_stored(&checkout);
    let blame = checkout.get_blame("config:3:1");
    let prompt = blame["messages"].as_array().unwrap().last().unwrap();
    checkout.run_cdg(&format!(
        "restore --source {} .",
        prompt["message"].as_str().unwrap()
    ));
    assert_eq!(checkout.read_file("config"), "port\nretries\nhost\n");
}

#[test]
fn a_clone_without_git_follows_what_git_tracks() {
    let (_cluster, owner) = start_host();
    owner.run_shell("echo 1 | tee a.csv b.csv; git add .");
    owner.run_cdg("sync");
    let clone = owner.clone_thread("clone");
    let mut step_count = 0;
    let mut run_step = |script: &str, path: &str| {
        run_script(&owner, &format!("{script}; cdg sync"));
        step_count += 1;
        run_script(
            &clone,
            &format!("cdg sync; echo step {step_count} >> {path}"),
        );
        list_unrecorded_paths(&clone)
    };
    assert_eq!(run_step("echo '*.csv' > .gitignore", "a.csv"), [""; 0]);
    assert_eq!(run_step("git rm -qf --cached a.csv", "a.csv"), ["a.csv"]);
    // The change that exists already stays private.
    assert_eq!(run_step("git add -f a.csv", "b.csv"), ["a.csv"]);
    run_script(&clone, "cdg sync");
    owner.run_cdg("sync");
    assert_eq!(owner.run_shell("cat a.csv b.csv"), "1\nstep 1\n1\nstep 3\n");
    let log = owner.run_cdg("log");
    assert_eq!(log.matches("Git now tracks").count(), 3, "{log}");
}
