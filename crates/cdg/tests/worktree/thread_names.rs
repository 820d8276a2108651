//! Which threads a name joins, and what happens to empty and deleted ones.

use serde_json::{Value, json};

use crate::fixture::{Checkout, TAX_SOURCE, THREAD};
use crate::syncing::start_host;

fn count_stores(checkout: &Checkout) -> usize {
    let stores = checkout.root.join(".git/cdg/stores").read_dir();
    stores.unwrap().count()
}

fn get_thread(checkout: &Checkout) -> Value {
    checkout.run_json("status")["thread"].take()
}

#[test]
fn a_checkout_joins_a_thread_by_its_name_only_without_the_edits_of_another() {
    for (is_linked, has_edits) in [(false, false), (false, true), (true, false), (true, true)] {
        let (_cluster, owner) = start_host();
        owner.replace_text("tax.py", "7", "8");
        owner.run_cdg("sync");
        let other = match is_linked {
            true => {
                owner.run_git("worktree add -q ../other");
                owner.get_sibling("other")
            }
            false => owner.clone_repository("other", ""),
        };
        other.run_cdg("init --thread shop/earlier");
        if has_edits {
            other.replace_text("tax.py", "7", "9");
        }
        other.init_thread();
        for checkout in [&other, &owner] {
            checkout.run_cdg("sync");
        }
        let context = format!("linked: {is_linked}, edited: {has_edits}");
        assert_eq!(get_thread(&other) != THREAD, has_edits, "{context}");
        assert_eq!(
            [&owner, &other].map(|checkout| checkout.read_file("tax.py")),
            ["8", if has_edits { "9" } else { "8" }].map(|rate| TAX_SOURCE.replace('7', rate)),
            "{context}"
        );
    }
}

#[test]
fn a_thread_without_commits_can_be_cloned_and_keeps_its_name() {
    let (_cluster, host) = start_host();
    host.run_shell("for name in owner guest other; do git init -q ../$name; done");
    let [owner, guest, other] = ["owner", "guest", "other"].map(|name| host.get_sibling(name));
    for checkout in [&owner, &other] {
        checkout.run_cdg("init --thread shop/empty");
        checkout.run_cdg("sync");
    }
    assert_ne!(get_thread(&other), "shop/empty");
    guest.run_cdg("clone shop/empty .");
    host.run_cdg("clone shop/empty ../reader");
    let reader = host.get_sibling("reader");
    guest.write_file("notes.txt", "first\n");
    for checkout in [&guest, &owner, &reader] {
        checkout.run_cdg("sync");
        assert_eq!(checkout.read_file("notes.txt"), "first\n");
    }
}

#[test]
fn a_deleted_thread_is_pruned_by_the_next_sync_or_watcher() {
    for command in ["sync", "sync --prune", "watch"] {
        let (_cluster, checkout) = start_host();
        checkout.run_cdg("init --thread shop/next");
        checkout.run_cdg("sync");
        assert_eq!(count_stores(&checkout), 2);
        checkout.run_cdg(&format!("threads delete {THREAD} --yes"));
        if command == "watch" {
            let _watcher = checkout.start_watcher();
            let is_pruned = || (count_stores(&checkout) == 1).then_some(());
            cdg_testkit::wait_until(
                "the copy is pruned",
                cdg_testkit::DEFAULT_TIMEOUT,
                is_pruned,
            )
            .unwrap();
        } else {
            let output = checkout.run_cdg(command);
            assert!(
                output.contains("Deleted the local copy") && !output.contains("warning"),
                "{output}"
            );
        }
        assert_eq!(count_stores(&checkout), 1);
    }
}

#[test]
fn a_deleted_thread_with_unsent_changes_is_pruned_only_by_force() {
    let (_cluster, checkout) = start_host();
    checkout.run_cdg("sync");
    checkout.run_cdg(&format!("threads delete {THREAD} --yes"));
    checkout.replace_text("tax.py", "7", "8");
    checkout.run_cdg("init --thread shop/next");
    for command in ["sync", "sync --prune"] {
        let output = checkout.run_cdg(command);
        assert!(output.contains("`cdg sync --prune --force`"), "{output}");
        assert_eq!(count_stores(&checkout), 2);
    }
    checkout.run_cdg("sync --prune --force");
    assert_eq!(count_stores(&checkout), 1);
    assert_eq!(checkout.run_json("status")["unsynced_threads"], json!([]));
}
