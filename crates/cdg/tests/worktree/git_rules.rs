//! Git's configuration, attributes and index decide what is recorded.

use cdg_testkit::search_files;
use serde_json::json;

use crate::fixture::{Checkout, THREAD};
use crate::holds::ANNOUNCEMENT_DELTA_COUNT;
use crate::syncing::start_host;

pub const PLAINTEXT: &str = "swordfish";

/// The cipher shifts each lowercase letter, so applying it twice does not restore the text.
pub fn configure_cipher(checkout: &Checkout) {
    checkout.run_shell(
        "git config filter.shift.clean 'tr a-z b-za'; git config filter.shift.smudge 'tr b-za a-z'",
    );
}

#[track_caller]
pub fn assert_not_stored(checkout: &Checkout) {
    let mut replica = checkout.open_replica();
    assert!(
        replica
            .read()
            .unwrap()
            .locate_text(PLAINTEXT)
            .unwrap()
            .is_empty()
    );
    // A displaced file is the user's own, and is deleted after a few seconds.
    checkout.run_shell("rm -rf .git/cdg/directories/*/threads/*/displaced");
    assert!(search_files(&checkout.root.join(".git/cdg"), &[PLAINTEXT]).is_empty());
}

pub fn list_recorded_paths(checkout: &Checkout) -> Vec<String> {
    let mut replica = checkout.open_replica();
    let head = replica.switch_branch(&checkout.get_branch()).unwrap();
    let files = replica.get_document().list_files(&head).unwrap();
    files.iter().map(|file| file.path.to_string()).collect()
}

#[test]
fn a_filtered_file_is_stored_and_exported_clean_and_written_smudged() {
    let (_cluster, origin) = start_host();
    let owner = origin.clone_repository("owner", "");
    configure_cipher(&owner);
    owner.write_file(".gitattributes", "*.key filter=shift\n");
    owner.write_file("old.key", format!("{PLAINTEXT}\n"));
    owner.commit_all();
    assert_eq!(owner.init_thread()["changed_count"], 0);
    owner.run_cdg("sync");
    let guest = owner.clone_repository("guest", "--no-checkout");
    configure_cipher(&guest);
    guest.run_git("reset -q --hard");
    guest.run_cdg(&format!("clone {THREAD} ."));
    assert_eq!(
        guest.get_delta_count(),
        owner.get_delta_count() + ANNOUNCEMENT_DELTA_COUNT
    );

    owner
        .start_agent("claude")
        .run_edit("t1", "old.key", "\n", &format!(" {PLAINTEXT}\n"));
    owner.create_fork("fork").write_file("new.key", PLAINTEXT);
    owner.run_cdg("merge fork");
    for checkout in [&owner, &guest] {
        checkout.run_cdg("sync");
        assert_not_stored(checkout);
        assert_eq!(
            checkout.run_shell("cat old.key new.key"),
            "swordfish swordfish\nswordfish"
        );
    }
    let expected = "txpsegjti txpsegjti\ntxpsegjti";
    assert_eq!(
        owner
            .clone_thread("keyless")
            .run_shell("cat old.key new.key"),
        expected
    );
    owner.run_cdg("export git -b exported");
    assert_eq!(
        owner.run_git("show exported:old.key exported:new.key"),
        expected
    );
}

#[test]
fn a_filter_applies_from_every_source_of_attributes() {
    for script in [
        "echo \"$rule\" > .git/info/attributes",
        "mkdir -p ~/.config/git; echo \"$rule\" > ~/.config/git/attributes",
        "echo \"$rule\" > ~/attributes; git config core.attributesFile ~/attributes",
        "echo \"$rule\" > .gitattributes; git add .gitattributes; rm .gitattributes",
    ] {
        let checkout = Checkout::create_thread();
        configure_cipher(&checkout);
        checkout.run_cdg("status");
        checkout.run_shell(&format!("rule='*.key filter=shift'; {script}"));
        checkout.write_file("keys/a.key", PLAINTEXT);
        assert_eq!(
            checkout.run_cdg("show HEAD:keys/a.key"),
            "txpsegjti",
            "{script}"
        );
    }
}

#[test]
fn a_failing_filter_skips_only_its_file() {
    let checkout = Checkout::create_thread();
    checkout
        .run_shell("git config filter.locked.clean false; git config filter.locked.required true");
    checkout.write_file(".gitattributes", "*.key filter=locked\n*.txt text\n");
    checkout.write_file("a.key", PLAINTEXT);
    checkout.write_file("b.txt", "line\r\n");
    assert!(checkout.run_cdg("status").contains("a.key is not recorded"));
    assert_eq!(checkout.run_cdg("show HEAD:b.txt"), "line\n");
    assert_not_stored(&checkout);
}

#[test]
fn encodings_and_ident_are_stored_as_git_commits_them() {
    let checkout = Checkout::create_repository();
    checkout.write_file(
        ".gitattributes",
        "*.ps1 working-tree-encoding=UTF-16LE\n*.c ident\n",
    );
    checkout.write_file("a.ps1", b"a\0\n\0");
    checkout.write_file("a.c", "$Id$\n");
    checkout.commit_all();
    checkout.run_shell("rm a.c; git checkout -q a.c");
    assert_eq!(checkout.init_thread()["changed_count"], 0);
    checkout.create_fork("fork").write_file("a.ps1", b"b\0\n\0");
    checkout.run_cdg("merge fork");
    assert_eq!(checkout.run_cdg("show HEAD:a.ps1"), "b\n");
    assert_eq!(checkout.read_file("a.ps1"), "b\0\n\0");
}

#[test]
fn modes_and_symlinks_follow_the_configuration() {
    let origin = Checkout::create_repository();
    origin.run_shell("ln -s tax.py link");
    origin.commit_all();
    let checkout = origin.clone_repository("limited", "-c core.symlinks=false");
    checkout.run_shell("git config core.fileMode false; chmod +x tax.py");
    assert_eq!(checkout.init_thread()["changed_count"], 0);
    checkout.replace_text("tax.py", "7", "9");
    let patch = checkout.run_cdg("diff");
    assert!(
        patch.contains("+RATE = 9") && !patch.contains("mode"),
        "{patch}"
    );
}

#[test]
fn ignore_patterns_mean_what_they_mean_to_git_also_in_a_fork() {
    let checkout = Checkout::create_repository();
    checkout.run_git("config core.ignoreCase true");
    checkout.write_file(".gitignore", "{a,b}.txt\nUpper.ini\n[[:digit:]].log\n");
    checkout.write_file(".git/info/exclude", "local.json\n");
    checkout.commit_all();
    checkout.init_thread();
    for directory in [checkout.create_fork("fork"), checkout.clone()] {
        for path in ["{a,b}.txt", "a.txt", "upper.ini", "1.log", "local.json"] {
            directory.write_file(path, "text\n");
        }
        assert_eq!(
            list_recorded_paths(&directory),
            [".gitignore", "a.txt", "tax.py"]
        );
    }
    checkout.run_git("add -f 1.log");
    assert_eq!(checkout.run_cdg("show HEAD:1.log"), "text\n");
}

#[test]
fn changes_that_git_hides_are_not_recorded_until_it_shows_them() {
    for flag in ["skip-worktree", "assume-unchanged"] {
        let checkout = Checkout::create_thread();
        checkout.run_git(&format!("update-index --{flag} tax.py"));
        checkout
            .start_agent("claude")
            .run_edit("t1", "tax.py", "7", PLAINTEXT);
        assert_not_stored(&checkout);
        checkout.run_git(&format!("update-index --no-{flag} tax.py"));
        assert_eq!(
            checkout.run_cdg("show HEAD:tax.py"),
            checkout.read_file("tax.py")
        );
    }
}

#[test]
fn narrowing_and_widening_a_sparse_checkout_records_nothing() {
    let checkout = Checkout::create_repository();
    checkout.write_file("docs/guide.md", "guide\n");
    checkout.commit_all();
    checkout.init_thread();
    let delta_count = checkout.get_delta_count();
    for arguments in ["sparse-checkout set src", "sparse-checkout disable"] {
        checkout.run_git(arguments);
        assert_eq!(checkout.get_delta_count(), delta_count, "{arguments}");
    }
}

#[test]
fn an_untracked_file_that_predates_the_thread_waits_for_an_agent_git_or_cdg_add() {
    let checkout = Checkout::create_repository();
    checkout.run_shell("for name in added edited named; do echo $name > $name; done");
    checkout.write_file("private", PLAINTEXT);
    assert_eq!(checkout.init_thread()["changed_count"], 0);
    checkout.run_shell("echo more >> private; git stash -qu");
    checkout.run_cdg("status");
    checkout.run_shell("git stash pop -q; git add added");
    checkout
        .start_agent("claude")
        .run_edit("t1", "edited", "\n", " again\n");
    checkout.run_cdg("add named");
    for _ in 0..2 {
        assert_eq!(
            list_recorded_paths(&checkout),
            ["added", "edited", "named", "tax.py"]
        );
        assert_eq!(
            checkout.run_json("status")["unrecorded_paths"],
            json!(["private"])
        );
        assert_not_stored(&checkout);
        checkout.run_cdg("init --thread shop/next");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_is_not_recorded_while_it_is_being_written() {
    use std::io::Write;

    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    let mut files = ["sedA1b2C3", "tax.py"]
        .map(|name| std::fs::File::create(checkout.root.join(name)).unwrap());
    files[0].write_all(PLAINTEXT.as_bytes()).unwrap();
    agent.submit_prompt("Scans both files");
    files[1]
        .write_all(crate::fixture::TAX_SOURCE.as_bytes())
        .unwrap();
    drop(files);
    checkout.rename_file("sedA1b2C3", ".env");
    assert_not_stored(&checkout);
    assert_eq!(
        checkout
            .run_cdg("log --oneline -- tax.py")
            .matches("Changed on disk")
            .count(),
        0
    );
}

#[test]
fn a_remote_move_keeps_the_local_permissions() {
    let checkout = Checkout::create_thread();
    checkout.run_shell("chmod 600 tax.py");
    checkout
        .create_fork("fork")
        .rename_file("tax.py", "rates.py");
    checkout.run_cdg("merge fork");
    assert!(
        checkout
            .run_shell("ls -l rates.py")
            .starts_with("-rw-------")
    );
}
