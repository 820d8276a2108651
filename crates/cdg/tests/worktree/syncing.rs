//! Working directories that sync through a host.

use std::fs::File;
use std::io::Write;
use std::time::Duration;

use cdg_testkit::Cluster;
use serde_json::json;

use crate::fixture::{BINARY, Checkout, TAX_SOURCE, THREAD};
use crate::holds::ANNOUNCEMENT_DELTA_COUNT;

pub fn start_host() -> (Cluster, Checkout) {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let mut checkout = Checkout::create_thread();
    checkout.endpoint = Some(cluster.get_endpoint());
    (cluster, checkout)
}

#[test]
fn a_clone_has_the_same_files_and_blame_and_shows_relayed_authors() {
    let (_cluster, checkout) = start_host();
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    assert!(
        checkout
            .run_failing(&format!("clone {THREAD} ../reader"))
            .contains("does not exist")
    );
    assert!(!checkout.get_sibling("reader").root.exists());
    checkout.run_cdg("sync");
    assert_eq!(checkout.run_json("status")["unacknowledged_count"], 0);

    let reader = checkout.clone_thread("reader");
    assert_eq!(reader.read_file("tax.py"), checkout.read_file("tax.py"));
    assert_eq!(
        reader.get_blame("tax.py:1:8")["delta"],
        checkout.get_blame("tax.py:1:8")["delta"]
    );
    assert!(
        reader
            .run_cdg("blame tax.py:1:8")
            .contains("claude (relayed by ")
    );
    assert_eq!(reader.run_json("sync")["uploaded_count"], 0);
}

#[test]
fn a_redaction_in_another_thread_erases_the_store_but_keeps_the_file() {
    for content in [TAX_SOURCE.to_owned(), TAX_SOURCE.replace('7', "19")] {
        check_foreign_erasure(&content);
    }
}

#[test]
fn a_range_that_another_thread_redacts_is_replaced_on_disk() {
    for scope in ["", " --thread-only"] {
        let (_cluster, checkout) = start_host();
        checkout.run_cdg("sync");
        let other = checkout.clone_repository("other", "--quiet");
        other.run_cdg(&format!("init --thread {THREAD}-other"));
        let errors = other.run_failing(&format!("redact --text add_tax{scope}"));
        assert_eq!(errors.matches("incomplete: ").count(), 1, "{errors}");
        assert!(
            errors.contains("later uploads will not be searched"),
            "{errors}"
        );
        checkout.replace_text("tax.py", "7", "19");
        checkout.run_cdg("sync");
        let expected = TAX_SOURCE.replace('7', "19").replace("add_tax", "*******");
        assert_eq!(checkout.read_file("tax.py"), expected, "{scope}");
        assert!(
            cdg_testkit::search_files(&checkout.root.join(".git/cdg"), &["add_tax"]).is_empty()
        );
    }
}

/// `later_content` is saved after the erasure has arrived.
fn check_foreign_erasure(later_content: &str) {
    let (_cluster, checkout) = start_host();
    checkout.run_cdg("sync");
    let other = checkout.clone_repository("other", "--quiet");
    other.run_cdg(&format!("init --thread {THREAD}-other"));
    other.run_cdg(&format!(
        "redact --blob {}",
        cdg_delta::BlobId::compute(TAX_SOURCE.as_bytes())
    ));

    assert!(checkout.run_cdg("sync").contains("another thread redacted"));
    assert_eq!(checkout.read_file("tax.py"), TAX_SOURCE);
    checkout.write_file("tax.py", later_content);
    for _ in 0..2 {
        checkout.run_cdg("sync");
    }
    assert_eq!(checkout.read_file("tax.py"), later_content);
    let state_directory = checkout.root.join(".git/cdg");
    assert!(cdg_testkit::search_files(&state_directory, &["add_tax"]).is_empty());

    checkout.remove_file("tax.py");
    checkout.run_cdg("sync");
    let expected = TAX_SOURCE.replace("add_tax", "apply_tax");
    checkout.write_file("tax.py", &expected);
    assert!(!checkout.run_cdg("sync").contains("warning"));
    assert_eq!(
        checkout.clone_thread("reader").read_file("tax.py"),
        expected
    );
}

#[test]
fn two_offline_imports_of_one_commit_give_one_copy() {
    let (_cluster, first) = start_host();
    let second = first.clone_repository("second", "-c core.autocrlf=true");
    second.init_thread();
    first.replace_text("tax.py", "7", "9");
    second.replace_text("tax.py", "add_tax", "apply_tax");
    for checkout in [&first, &second, &first] {
        checkout.run_cdg("sync");
    }
    let expected = TAX_SOURCE.replace('7', "9").replace("add_", "apply_");
    assert_eq!(first.read_file("tax.py"), expected);
    assert_eq!(second.read_file("tax.py"), expected.replace('\n', "\r\n"));
    assert_eq!(first.run_git("status --porcelain"), " M tax.py\n");
    assert_eq!(first.run_json("conflicts")["conflicts"], json!([]));
}

#[test]
fn joining_from_an_autocrlf_checkout_records_no_change() {
    let (_cluster, checkout) = start_host();
    checkout.replace_text("tax.py", "7", "9");
    checkout.run_cdg("sync");
    let windows = checkout.clone_repository("windows", "-c core.autocrlf=true");
    windows.run_cdg(&format!("clone {THREAD} ."));
    assert_eq!(
        windows.read_file("tax.py"),
        checkout.read_file("tax.py").replace('\n', "\r\n")
    );
    assert_eq!(
        windows.get_delta_count(),
        checkout.get_delta_count() + ANNOUNCEMENT_DELTA_COUNT
    );
}

#[test]
fn a_second_thread_uploads_no_blobs_and_the_first_still_syncs() {
    let (_cluster, checkout) = start_host();
    checkout.write_file(
        "random.bin",
        Vec::from_iter((0..500_000).map(|_| rand::random::<u8>())),
    );
    checkout.commit_all();
    checkout.run_cdg("init --thread shop/second");
    assert_eq!(
        checkout.run_json("sync")["previous_threads"],
        json!([{ "thread": THREAD, "pruned": false, "error": null }])
    );
    checkout.run_cdg("init --thread shop/third");
    assert!(checkout.run_json("sync")["bytes_sent"].as_u64().unwrap() < 5_000);
    assert!(
        checkout
            .clone_thread("reader")
            .root
            .join("random.bin")
            .exists()
    );
}

#[test]
fn watchers_exchange_concurrent_saves_to_one_file_without_losing_any() {
    let (_cluster, first) = start_host();
    first.write_file("log.txt", "start\n");
    first.run_cdg("sync");
    let second = first.clone_thread("second");
    let watchers = [first.start_watcher(), second.start_watcher()];
    first.write_file("new/file.txt", "created\n");
    second.wait_for_content("new/file.txt", "created\n");
    second.write_file("new/file.txt", "created\nedited\n");
    first.wait_for_content("new/file.txt", "created\nedited\n");

    let mut expected = vec!["start".to_owned()];
    for index in 0..80 {
        let checkout = if rand::random() { &first } else { &second };
        let mut file = File::options()
            .append(true)
            .open(checkout.root.join("log.txt"))
            .unwrap();
        file.write_all(format!("line{index}\n").as_bytes()).unwrap();
        drop(file);
        expected.push(format!("line{index}"));
        std::thread::sleep(Duration::from_millis(rand::random_range(0..60)));
    }
    drop(watchers);
    for checkout in [&first, &second, &first] {
        checkout.run_cdg("sync");
    }
    let text = first.read_file("log.txt");
    assert_eq!(second.read_file("log.txt"), text);
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    expected.sort_unstable();
    assert_eq!(lines, expected);
}

#[test]
fn sync_without_a_host_fails_and_keeps_the_changes() {
    let (cluster, checkout) = start_host();
    cluster.stop_node(0).unwrap();
    checkout.replace_text("tax.py", "7", "9");
    assert!(
        checkout
            .run_failing("sync --timeout 1")
            .contains("saved locally")
    );
    cluster.restart_node(0).unwrap();
    checkout.run_cdg("sync");
    assert_eq!(
        checkout.clone_thread("reader").read_file("tax.py"),
        TAX_SOURCE.replace('7', "9")
    );
}

#[test]
fn prune_deletes_previous_threads_that_are_acknowledged_and_have_no_forks() {
    let (_cluster, checkout) = start_host();
    checkout.replace_text("tax.py", "7", "9");
    let fork = checkout.create_fork("subagent");
    checkout.run_cdg("init --thread shop/second");
    assert_eq!(
        checkout.run_json("sync --prune")["previous_threads"][0]["pruned"],
        false
    );
    std::fs::remove_dir_all(&fork.root).unwrap();
    assert_eq!(
        checkout.run_json("sync --prune")["previous_threads"][0]["pruned"],
        true
    );
    assert_eq!(
        checkout
            .root
            .join(".git/cdg/stores")
            .read_dir()
            .unwrap()
            .count(),
        1
    );
    assert_eq!(
        checkout.clone_thread("reader").read_file("tax.py"),
        checkout.read_file("tax.py")
    );
}

#[test]
fn a_sync_sends_or_names_a_file_that_is_open_for_writing() {
    let (_cluster, checkout) = start_host();
    let mut file = File::create(checkout.root.join("open.txt")).unwrap();
    file.write_all(b"text\n").unwrap();
    let output = checkout.create_command(BINARY, "sync").output().unwrap();
    assert!(output.status.success());
    let is_named =
        String::from_utf8_lossy(&output.stderr).contains("open.txt is still being written");
    // On a slow machine, the file becomes idle before the sync has stopped waiting.
    let is_sent = checkout
        .clone_thread("reader")
        .root
        .join("open.txt")
        .exists();
    assert_ne!(is_named, is_sent);
}

#[test]
fn prune_keeps_the_thread_in_which_a_running_turn_began() {
    let (_cluster, checkout) = start_host();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Raise the rate");
    checkout.run_cdg("init --thread shop/second");
    let prune_thread = || checkout.run_json("sync --prune")["previous_threads"][0]["pruned"].take();
    assert_eq!(prune_thread(), false);
    agent.run_edit("t1", "tax.py", "7", "9");
    agent.send_event("Stop");
    assert_eq!(prune_thread(), true);
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Raise the rate"]
    );
}

#[test]
fn prune_keeps_a_store_that_another_process_has_open() {
    let (_cluster, checkout) = start_host();
    let replica = checkout.open_replica();
    let directory = replica.get_store().get_directory().to_owned();
    checkout.run_cdg("init --thread shop/second");
    let prune_thread = || checkout.run_json("sync --prune")["previous_threads"][0]["pruned"].take();
    assert_eq!(prune_thread(), false);
    assert!(directory.exists());
    drop(replica);
    assert_eq!(prune_thread(), true);
}

#[test]
fn a_redaction_deletes_the_copies_of_an_interrupted_prune_or_collection() {
    let (_cluster, checkout) = start_host();
    checkout.write_file("key.bin", b"\xffexample-credential");
    checkout.run_cdg("sync");
    checkout.run_shell("cd .git/cdg; mkdir -p .tmpabc/0; for name in blobs.new discarded-1 .tmpabc/0/store; do cp -R blobs $name; done");
    checkout.run_cdg("redact --text example-credential");
    assert_eq!(
        checkout.run_shell("grep -rl example-credential .git/cdg || true"),
        ""
    );
}

#[test]
fn a_sync_restores_the_blobs_that_the_shared_blob_store_has_lost() {
    // Without a watermark, the loss is noticed at once. Otherwise a command must miss a blob first.
    for detecting_command in [None, Some("verify"), Some("show HEAD:image.bin")] {
        let (_cluster, checkout) = start_host();
        checkout.run_cdg("sync");
        checkout.run_shell("cp -R .git/cdg/blobs ../backup");
        checkout.write_file("image.bin", b"\xffimage");
        checkout.run_cdg("sync");
        checkout.run_shell("rm -r .git/cdg/blobs; mv ../backup .git/cdg/blobs");
        match detecting_command {
            Some(command) => assert!(checkout.run_failing(command).contains("sync to download")),
            None => checkout.remove_file(".git/cdg/blobs/watermark"),
        }
        checkout.run_cdg("sync");
        checkout.run_cdg("verify");
        let path = checkout.create_fork("subagent").root.join("image.bin");
        assert_eq!(std::fs::read(path).unwrap(), b"\xffimage");
    }
}

#[test]
fn a_command_reads_a_disk_version_that_another_process_has_just_recorded() {
    let checkout = Checkout::create_thread();
    let layout = cdg_worktree::Layout::discover(&checkout.root).unwrap();
    let mut worktree = cdg_worktree::Worktree::open(layout).unwrap();
    checkout.write_file("tax.py", "RATE = 9\n");
    checkout.run_cdg("status");
    let version = worktree.get_disk_version("tax.py").unwrap();
    let text = worktree.get_document().read_file(&version, "tax.py");
    assert_eq!(text.unwrap(), "RATE = 9\n");
}
