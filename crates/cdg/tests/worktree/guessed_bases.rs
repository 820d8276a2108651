//! A guessed base or a missing file never causes a deletion in another directory.

use std::fs::{self, File};
use std::path::PathBuf;

use cdg_client::{Batch, Store};

use crate::fixture::{Checkout, TAX_SOURCE, THREAD};
use crate::holds::{assert_hold, format_lines, resolve_holds, sync_checkouts};
use crate::syncing::start_host;

#[test]
fn joining_with_one_of_the_owners_edits_keeps_the_others() {
    for owner_words in [
        "a own b c d e f X Y Z",
        "b c d e f X Y Z",
        "b c a d e f X Y Z",
    ] {
        let (_cluster, origin) = start_host();
        origin.write_file("list", format_lines("a b c d e f x y z"));
        origin.commit_all();
        let [owner, guest] = ["owner", "guest"].map(|name| origin.clone_repository(name, ""));
        owner.init_thread();
        owner.write_file("list", format_lines(owner_words));
        owner.run_cdg("sync");
        guest.write_file("list", format_lines("a b c d e f X Y Z"));
        guest.run_cdg(&format!("clone {THREAD} ."));
        sync_checkouts([&guest, &owner]);
        assert_eq!(owner.read_file("list"), format_lines(owner_words));
    }
}

#[test]
fn a_copy_whose_files_are_older_than_its_state_undoes_nothing() {
    let (_cluster, owner) = start_host();
    owner.replace_text("tax.py", "7", "8");
    owner.run_shell("echo first > own; echo moved > old_name; echo obsolete > removed");
    owner.run_cdg("sync");
    let (guest, copy) = (owner.clone_thread("guest"), owner.get_sibling("copy"));
    guest.run_shell("mkdir ../copy; cp -a * ../copy");
    owner.replace_text("tax.py", "8", "9");
    owner.run_shell("echo created > created; mv old_name new_name; rm removed");
    owner.run_steps("cdg sync; cdg resolve removed");
    guest.run_shell("echo second >> own");
    sync_checkouts([&owner, &guest, &owner]);
    let expected = owner.run_shell("grep '' *");
    guest.run_shell("cp -a .cdg ../copy");
    assert_hold(&copy, &owner, false);
    assert_eq!(copy.run_shell("grep '' *"), expected);

    // Later changes are those of any guest.
    copy.run_shell("echo third >> own");
    sync_checkouts([&copy, &owner]);
    assert_eq!(owner.read_file("own"), "first\nsecond\nthird\n");
}

/// Returns the state directory of the working directory that joined on `branch`.
fn find_thread_directory(checkout: &Checkout, branch: &str) -> PathBuf {
    let command = format!("grep -rl --include=membership.json '\"{branch}\"' . | grep /threads/");
    let path = checkout.root.join(checkout.run_shell(&command).trim());
    path.parent().unwrap().to_owned()
}

#[test]
fn a_clone_without_files_or_recorder_state_removes_nothing() {
    let (_cluster, owner) = start_host();
    owner.run_cdg("sync");
    let clone = owner.clone_thread("clone");
    let directory = find_thread_directory(&clone, "main");
    let membership: serde_json::Value =
        serde_json::from_reader(File::open(directory.join("membership.json")).unwrap()).unwrap();
    let store_directory = PathBuf::from(clone.run_json("status")["store"].as_str().unwrap());
    let mut batch = Batch::default();
    let key = format!("worktree/{}", membership["id"].as_str().unwrap());
    batch.metadata.push((key, None));
    Store::open_existing(&store_directory)
        .unwrap()
        .commit(batch)
        .unwrap();
    clone.run_shell(&format!(
        "rm tax.py {}/capture.sqlite*",
        directory.display()
    ));
    assert_hold(&clone, &owner, false);
    assert_eq!(clone.read_file("tax.py"), TAX_SOURCE);
}

#[test]
fn a_fork_whose_branch_the_store_has_lost_does_not_join_main() {
    let (_cluster, parent) = start_host();
    parent.run_shell("cp -a .git/cdg/stores ../stores");
    let fork = parent.create_fork("fork");
    parent.run_shell("rm -r .git/cdg/stores; mv ../stores .git/cdg");
    fork.write_file("experiment.py", "draft = True\n");
    sync_checkouts([&fork, &parent]);
    assert_eq!(fork.get_branch(), "fork");
    assert!(!parent.root.join("experiment.py").exists());
}

#[test]
fn a_fork_that_cannot_create_its_directory_can_be_repeated() {
    let parent = Checkout::create_thread();
    parent.write_file("../forks", "not a directory");
    parent.run_failing("fork ../forks/first");
    parent.remove_file("../forks");
    parent.run_cdg("fork ../forks/first");
    assert_eq!(parent.read_file("../forks/first/tax.py"), TAX_SOURCE);
    assert!(
        parent
            .run_failing("fork ../forks/first")
            .contains("already a cdg")
    );
    for _ in 0..2 {
        let error = parent.run_failing("fork ../forks/second --branch first");
        assert!(error.contains("already exists"), "{error}");
        assert!(!parent.root.join("../forks/second").exists());
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_watcher_records_a_removal_only_after_its_program_has_left_the_directory() {
    let parent = Checkout::create_thread();
    parent.write_file("source/work.py", "uncommitted\n");
    let forks = ["removed", "kept"].map(|name| parent.create_fork(name));
    let watcher = parent.start_watcher();
    // This process stands for an `rm -rf` that is busy with an ignored directory.
    let _listing = fs::read_dir(&forks[0].root).unwrap();
    forks[0].run_shell("rm -r tax.py source");
    for command in ["rm -r source", "rm tax.py"] {
        forks[1].run_shell(command);
        let event = watcher.wait_for_event("recorded");
        assert_eq!(event["paths"].as_array().unwrap().len(), 1, "{event}");
    }
    fs::remove_dir_all(&forks[0].root).unwrap();
    parent.run_cdg("merge removed");
    assert_eq!(parent.read_file("source/work.py"), "uncommitted\n");
    assert_eq!(parent.read_file("tax.py"), TAX_SOURCE);
}

#[test]
fn a_copy_holds_its_first_removals_whether_they_were_missed_or_deliberate() {
    let original = Checkout::create_thread();
    original.run_shell("echo first > missed; echo second > named");
    original.run_cdg("status");
    original.run_shell("cp -a . ../copy; rm ../copy/missed");
    let copy = original.get_sibling("copy");
    copy.run_git("rm -q tax.py");
    copy.start_agent("claude").run_shell("t1", "rm named");
    assert_eq!(copy.list_held_paths(), ["missed", "named", "tax.py"]);
    copy.run_cdg("resolve missed --source HEAD");
    resolve_holds(&copy, true);
    copy.run_failing("show HEAD:tax.py");
    copy.run_failing("show HEAD:named");
    assert_eq!(copy.read_file("missed"), "first\n");
}

#[test]
fn the_spooled_edits_of_a_copy_conflict_with_a_removal_that_it_downloads_first() {
    let (_cluster, owner) = start_host();
    owner.run_steps("cdg sync; cp -a . ../copy; rm tax.py; cdg sync");
    let copy = owner.get_sibling("copy");
    for (id, line) in [("t1", "first"), ("t2", "second")] {
        (copy.start_agent("claude")).run_shell(id, &format!("echo {line} >> tax.py"));
    }
    sync_checkouts([&copy, &owner]);
    assert_eq!(
        owner.run_json("conflicts")["conflicts"][0]["kind"],
        "edit_remove"
    );
}

#[test]
fn a_copy_edits_its_own_file_although_another_has_taken_that_path() {
    let (_cluster, owner) = start_host();
    owner.run_steps("cdg sync; cp -a . ../copy; mv tax.py moved.py; echo x > tax.py; cdg sync");
    let copy = owner.get_sibling("copy");
    copy.run_shell("echo '# own' >> tax.py");
    sync_checkouts([&copy, &owner]);
    for checkout in [&copy, &owner] {
        assert_eq!(checkout.read_file("tax.py"), "x\n");
        assert_eq!(
            checkout.read_file("moved.py"),
            format!("{TAX_SOURCE}# own\n")
        );
    }
}

#[test]
fn a_copy_holds_its_removal_of_a_file_that_was_moved_elsewhere() {
    let (_cluster, owner) = start_host();
    owner.run_steps("cdg sync; cp -a . ../copy; mv tax.py moved.py; echo x >> moved.py; cdg sync");
    let copy = owner.get_sibling("copy");
    copy.remove_file("tax.py");
    assert_hold(&copy, &owner, true);
}

#[test]
fn a_copy_holds_its_originals_held_deletion_in_an_inherited_spool_entry() {
    let source = Checkout::create_repository();
    source.write_file("list", format_lines("a b c d e f"));
    source.commit_all();
    source.init_thread();
    source.run_shell("cp -a . ../original; sed -i '5,$d' ../original/list");
    let original = source.get_sibling("original");
    assert_eq!(original.list_held_paths(), ["list"]);
    (original.start_agent("claude")).run_shell("t1", "sed -i '1a new' list");
    // An entry in the same clock tick as the copy would count as the copy's own scan.
    original.run_shell("sleep 0.05; cp -a . ../copy");
    let copy = source.get_sibling("copy");
    // The copy lists the hold of its original beside its own.
    assert_eq!(copy.list_held_paths(), ["list", "list"]);
    assert_eq!(
        copy.run_cdg("show HEAD:list"),
        format_lines("a new b c d e f")
    );
    resolve_holds(&copy, false);
    assert_eq!(copy.read_file("list"), format_lines("a new b c d e f"));
}
