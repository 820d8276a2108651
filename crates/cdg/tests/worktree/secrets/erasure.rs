//! A redaction reaches every local copy, whether or not the thread can sync, and uploads none.

use cdg_testkit::{search_files, wait_until};

use super::{SECRET, assert_not_stored, mask_texts, redact_in_store};
use crate::fixture::{Checkout, THREAD};
use crate::syncing::start_host;

#[test]
fn a_dry_run_uploads_nothing() {
    let (cluster, checkout) = start_host();
    checkout.run_cdg("sync");
    checkout.write_file("keys", SECRET);
    let report = checkout.run_json(&format!("redact --dry-run --text {SECRET}"));
    assert_eq!(report["character_count"], SECRET.len());
    assert!(search_files(cluster.get_data_directory(), &[SECRET]).is_empty());
}

#[test]
fn an_unreachable_cluster_does_not_prevent_the_local_erasure() {
    let (cluster, checkout) = start_host();
    checkout.run_cdg("sync");
    checkout.start_agent("claude").submit_prompt(SECRET);
    checkout.run_cdg("init --thread shop/second");
    checkout.write_file("keys", SECRET);
    cluster.kill_node(0).unwrap();
    let output = checkout.run_failing(&format!("redact --timeout-ms 200 --text {SECRET}"));
    assert_eq!(output.matches("was not uploaded").count(), 2, "{output}");
    assert!(search_files(&checkout.root, &[SECRET]).is_empty());
}

#[test]
fn a_deleted_thread_does_not_prevent_the_erasure() {
    let (_cluster, checkout) = start_host();
    let other = checkout.clone_repository("other", "--quiet");
    other.run_cdg("init --thread shop/other");
    for directory in [&checkout, &other] {
        directory.start_agent("claude").submit_prompt(SECRET);
        directory.run_cdg("sync");
    }
    checkout.run_cdg(&format!("threads delete {THREAD} --yes"));
    checkout.run_cdg(&format!("redact --text {SECRET}"));
    other.run_cdg("sync");
    assert_not_stored(&checkout, SECRET);
    assert_not_stored(&other, SECRET);
}

#[test]
fn allow_uses_the_saved_login() {
    let (_cluster, mut checkout) = start_host();
    checkout.run_cdg("login");
    checkout.endpoint = None;
    checkout.run_cdg(&format!("redact --allow --text {SECRET}"));
}

#[test]
fn a_rebuilt_index_does_not_record_redacted_text_again() {
    let checkout = Checkout::create_thread();
    checkout.write_file("keys", format!("KEY = {SECRET}\n"));
    redact_in_store(&checkout, &[SECRET]);
    checkout.run_shell("cp -a . ../copy; find .git/cdg -name 'capture.sqlite*' -delete");
    for directory in [checkout.get_sibling("copy"), checkout] {
        directory.run_cdg("merge main");
        assert!(search_files(&directory.root, &[SECRET]).is_empty());
    }
}

#[test]
fn redacted_text_that_was_committed_during_the_thread_is_not_recorded_again() {
    let checkout = Checkout::create_thread();
    let text = format!("KEY = {SECRET}\n");
    checkout.write_file("keys", &text);
    checkout.commit_all();
    checkout.run_cdg(&format!("redact --thread-only --text {SECRET}"));
    checkout.run_git("restore keys");
    assert_eq!(
        checkout.run_cdg("show HEAD:keys"),
        mask_texts(&text, &[SECRET])
    );
    assert_not_stored(&checkout, SECRET);

    let text = text.replace(SECRET, "another-valid-passkey");
    checkout.write_file("keys", &text);
    checkout.commit_all();
    assert_eq!(checkout.run_cdg("show HEAD:keys"), text);
}

#[test]
fn redacted_text_that_git_restores_after_its_deletion_is_not_recorded_again() {
    for (is_imported, command) in [
        (false, "restore keys"),
        (true, "restore keys"),
        (false, "stash"),
    ] {
        let checkout = Checkout::create_repository();
        if !is_imported {
            checkout.init_thread();
        }
        let text = format!("PORT = 1\nKEY = {SECRET}\n");
        checkout.write_file("keys", &text);
        checkout.commit_all();
        if is_imported {
            checkout.init_thread();
        }
        checkout.run_cdg("status");
        checkout.write_file("keys", "PORT = 1\n");
        checkout.run_cdg(&format!("redact --thread-only --text {SECRET}"));
        checkout.run_git(command);
        assert_eq!(
            checkout.run_cdg("show HEAD:keys"),
            mask_texts(&text, &[SECRET])
        );
        checkout.replace_text("keys", "1", "2");
        assert_not_stored(&checkout, SECRET);
    }
}

#[test]
fn a_sync_or_a_watcher_erases_the_store_and_the_displaced_files_of_an_earlier_thread() {
    for is_watched in [false, true] {
        let (_cluster, owner) = start_host();
        owner.run_cdg("sync");
        let guest = owner.clone_repository("guest", "--quiet");
        guest.run_cdg(&format!("clone {THREAD} ."));
        for text in [SECRET, "none"] {
            owner.write_file("tax.py", text);
            owner.run_cdg("sync");
            guest.run_cdg("sync");
        }
        guest.run_cdg("init --thread shop/second");
        guest.run_cdg("sync");
        owner.run_cdg(&format!("redact --thread-only --text {SECRET}"));
        let is_erased = || search_files(&guest.root, &[SECRET]).is_empty();
        if is_watched {
            let _watcher = guest.start_watcher();
            wait_until("the erasure", cdg_testkit::DEFAULT_TIMEOUT, || {
                is_erased().then_some(())
            })
            .unwrap();
        } else {
            guest.run_cdg("sync");
            assert!(is_erased());
        }
    }
}

#[test]
fn the_conflict_markers_of_an_earlier_thread_are_erased() {
    let (_cluster, checkout) = start_host();
    checkout
        .create_fork("task")
        .replace_text("tax.py", "7", SECRET);
    checkout.replace_text("tax.py", "7", "3");
    checkout.run_failing("merge task --markers");
    checkout.write_file("tax.py", "RATE = read_rate()\n");
    checkout.run_cdg("sync");
    checkout.run_cdg("init --thread shop/second");
    checkout.run_cdg(&format!("redact --text {SECRET}"));
    assert_not_stored(&checkout, SECRET);
}
