//! One sync or watcher covers all threads and directories of a repository.

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};
use serde_json::json;

use crate::fixture::{BINARY, Checkout, TAX_SOURCE, THREAD};
use crate::syncing::start_host;

#[test]
fn the_thread_of_a_removed_worktree_is_listed_until_it_is_uploaded() {
    for has_watcher in [false, true] {
        let (_cluster, checkout) = start_host();
        checkout.run_cdg("sync");
        checkout.run_git("worktree add -q ../feature");
        let feature = checkout.get_sibling("feature");
        feature.run_cdg("init --thread shop/feature");
        feature
            .start_agent("claude")
            .run_edit("t1", "tax.py", "7", "9");
        checkout.run_git("worktree remove --force ../feature");
        assert_eq!(
            checkout.run_json("status")["unsynced_threads"],
            json!(["shop/feature"])
        );
        assert!(!checkout.run_cdg("status").contains("all acknowledged"));

        let _watcher = has_watcher.then(|| checkout.start_watcher());
        if !has_watcher {
            checkout.run_cdg("sync");
        }
        checkout.wait_until_acknowledged();
        checkout.run_cdg("clone shop/feature ../reader");
        assert_eq!(
            checkout.get_sibling("reader").list_causes("tax.py:1:8"),
            ["tool: Edit"]
        );
    }
}

#[test]
fn one_watcher_records_a_fork_and_a_second_takes_over() {
    let checkout = Checkout::create_thread();
    let first = checkout.start_watcher();
    let fork = checkout.create_fork("fork");
    let second = fork.start_watcher();
    for (watcher, text) in [(first, "first"), (second, "second")] {
        fork.write_file("tax.py", text);
        assert_eq!(
            watcher.wait_for_event("recorded")["directory"],
            json!(fork.root)
        );
    }
}

#[test]
fn a_checkout_and_its_fork_can_move_together() {
    let origin = Checkout::create_repository();
    let checkout = origin.clone_repository("before/shop", "");
    checkout.init_thread();
    checkout
        .create_fork("fork")
        .replace_text("tax.py", "7", "9");
    origin.rename_file("../before", "../after");
    let moved = origin.get_sibling("after/shop");
    moved.run_cdg("merge fork");
    assert_eq!(moved.read_file("tax.py"), TAX_SOURCE.replace('7', "9"));
}

#[test]
fn a_further_thread_stores_no_blob_again_and_an_idle_one_leaves_the_disk() {
    let (_cluster, checkout) = start_host();
    checkout.write_file(
        "random.bin",
        Vec::from_iter((0..4_000_000).map(|_| rand::random::<u8>())),
    );
    checkout.commit_all();
    let measure_kilobytes = |thread: &str| {
        checkout.run_cdg(&format!("init --thread {thread}"));
        checkout
            .run_shell("du -sk .git/cdg | cut -f1")
            .trim()
            .parse::<i64>()
            .unwrap()
    };
    let sizes = ["shop/second", "shop/third"].map(measure_kilobytes);
    assert!(sizes[1] - sizes[0] < 1000, "{sizes:?}");

    // The first sync retires the earlier threads, and the second finds them idle.
    for expected_count in [3, 1] {
        checkout.run_shell("cd .git/cdg; touch -t 202001010000 stores/* $(find directories -name membership.json -o -name retired)");
        checkout.run_cdg("sync");
        assert_eq!(
            checkout
                .root
                .join(".git/cdg/stores")
                .read_dir()
                .unwrap()
                .count(),
            expected_count
        );
    }
    assert!(
        checkout
            .create_fork("fork")
            .root
            .join("random.bin")
            .exists()
    );
}

#[test]
fn returning_to_an_earlier_thread_records_what_has_changed_since() {
    let checkout = Checkout::create_thread();
    checkout.write_file("removed.txt", "text\n");
    checkout.run_cdg("init --thread shop/second");
    checkout.remove_file("removed.txt");
    checkout.replace_text("tax.py", "7", "9");
    assert_eq!(checkout.init_thread()["changed_count"], 2);
    checkout.run_failing("show HEAD:removed.txt");
}

#[test]
fn a_checkout_without_the_write_role_still_downloads() {
    let (cluster, owner) = start_host();
    owner.run_cdg("sync");
    let token = owner.run_json("token create --user reader --role shop=read")["token"].take();
    let mut reader = owner.clone_repository("reader", "");
    reader.endpoint = Some(cluster.get_endpoint().with_token(token.as_str().unwrap()));
    reader.run_cdg(&format!("clone {THREAD} ."));
    reader.run_cdg("sync");
    reader.write_file("notes.txt", "local\n");
    owner.replace_text("tax.py", "7", "9");
    owner.run_cdg("sync");
    assert!(reader.run_failing("sync").contains("write role"));
    assert_eq!(reader.read_file("tax.py"), owner.read_file("tax.py"));

    let _watcher = reader.start_watcher();
    owner.write_file("tax.py", "live\n");
    owner.run_cdg("sync");
    reader.wait_for_content("tax.py", "live\n");
}

#[test]
fn adopting_another_cluster_moves_every_thread() {
    let (_cluster, mut checkout) = start_host();
    checkout.run_cdg("init --thread shop/second");
    checkout.run_cdg("sync");
    let other_cluster = Cluster::start(BINARY, 1).unwrap();
    checkout.endpoint = Some(other_cluster.get_endpoint());
    assert!(checkout.run_failing("sync").contains("--adopt-cluster"));
    checkout.run_cdg("sync --adopt-cluster");
    assert_eq!(
        checkout.clone_thread("reader").read_file("tax.py"),
        TAX_SOURCE
    );
}

#[test]
fn a_new_thread_refuses_another_cluster_than_that_of_its_repository() {
    let (_cluster, mut checkout) = start_host();
    checkout.run_cdg("sync");
    checkout.run_cdg("init --thread shop/second");
    let other_cluster = Cluster::start(BINARY, 1).unwrap();
    checkout.endpoint = Some(other_cluster.get_endpoint());
    assert!(checkout.run_failing("sync").contains("--adopt-cluster"));
    assert!(!checkout.run_cdg("threads").contains("shop/"));
    checkout.run_cdg("sync --adopt-cluster");
    checkout.run_cdg("init --thread shop/third");
    checkout.run_cdg("sync");
    assert_eq!(checkout.run_cdg("threads").matches("shop/").count(), 3);
}

#[test]
fn a_clone_that_could_not_reach_the_host_can_be_repeated() {
    let (cluster, checkout) = start_host();
    checkout.run_cdg("sync");
    cluster.stop_node(0).unwrap();
    checkout.run_failing(&format!("clone {THREAD} ../reader --timeout 1"));
    let stores = checkout.run_shell("ls ../reader/.cdg/stores");
    cluster.restart_node(0).unwrap();
    assert_eq!(
        checkout.clone_thread("reader").read_file("tax.py"),
        TAX_SOURCE
    );
    assert_eq!(checkout.run_shell("ls ../reader/.cdg/stores"), stores);
}

impl Checkout {
    #[track_caller]
    pub fn wait_until_acknowledged(&self) {
        let probe = || {
            self.run_cdg("status")
                .contains("all acknowledged")
                .then_some(())
        };
        wait_until("all threads to be acknowledged", DEFAULT_TIMEOUT, probe).unwrap();
    }
}

#[test]
fn pruning_a_thread_deletes_the_blobs_that_no_other_thread_uses() {
    let (_cluster, checkout) = start_host();
    checkout.run_shell(
        "head -c 3000000 /dev/urandom > large.bin; head -c 9000 /dev/urandom > kept.bin",
    );
    checkout.run_cdg("sync");
    checkout.remove_file("large.bin");
    checkout.run_cdg("init --thread shop/next");
    let measure_blobs = || {
        checkout
            .run_shell("du -sb .git/cdg/blobs | cut -f1")
            .trim()
            .parse::<u64>()
            .unwrap()
    };
    let old_size = measure_blobs();
    checkout.run_cdg("sync --prune");
    assert!(measure_blobs() + 2_000_000 < old_size);
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), TAX_SOURCE);
    checkout.run_shell(&format!(
        "{BINARY} fork ../fork; cmp kept.bin ../fork/kept.bin"
    ));
}

#[test]
fn an_unfinished_adoption_is_not_reported_as_acknowledged() {
    let (_cluster, mut checkout) = start_host();
    checkout.run_cdg("init --thread other/second");
    checkout.run_cdg("sync");
    let other_cluster = Cluster::start(BINARY, 1).unwrap();
    checkout.endpoint = Some(other_cluster.get_endpoint());
    let token = checkout.run_json("token create --user joelle --role other=write")["token"].take();
    let mut limited = checkout.clone();
    limited.endpoint = Some(
        other_cluster
            .get_endpoint()
            .with_token(token.as_str().unwrap()),
    );
    limited.run_failing("sync --adopt-cluster");
    assert_eq!(checkout.run_json("status")["unsynced_threads"][0], THREAD);
    checkout.run_cdg("sync --adopt-cluster");
    assert!(checkout.run_cdg("status").contains("all acknowledged"));
}

#[test]
fn a_deleted_thread_blocks_neither_other_threads_nor_a_new_one_of_its_name() {
    let (_cluster, checkout) = start_host();
    checkout.run_cdg("sync");
    checkout.run_cdg("init --thread shop/second");
    checkout.init_thread();
    checkout.run_cdg(&format!("threads delete {THREAD} --yes"));
    assert!(checkout.run_failing("sync").contains("was deleted"));
    assert!(checkout.run_cdg("threads").contains("shop/second"));

    let other = checkout.clone_repository("other", "");
    other.init_thread();
    let name = other.run_json("sync")["thread"].take();
    assert!(name.as_str().unwrap().starts_with(&format!("{THREAD}-")));
}

#[test]
fn a_moved_fork_downloads_its_pruned_thread_again() {
    let (_cluster, checkout) = start_host();
    let fork = checkout.create_fork("fork");
    fork.replace_text("tax.py", "7", "8");
    checkout.run_cdg("sync");
    checkout.rename_file("../fork", "../moved");
    let moved = checkout.get_sibling("moved");
    moved.replace_text("tax.py", "8", "9");
    checkout.run_cdg("init --thread shop/next");
    assert!(checkout.run_cdg("sync --prune").contains("Deleted"));
    moved
        .start_agent("claude")
        .run_shell("t1", "echo new > new.py");
    moved.run_cdg("sync");
    assert_eq!(moved.run_json("status")["owner"], true);
    checkout.run_cdg(&format!("clone {THREAD} ../reader --branch fork"));
    for directory in [moved, checkout.get_sibling("reader")] {
        assert_eq!(directory.read_file("tax.py"), TAX_SOURCE.replace('7', "9"));
        assert_eq!(directory.read_file("new.py"), "new\n");
    }
}

#[test]
fn status_names_a_fork_with_unrecorded_changes_and_records_none() {
    let (_cluster, checkout) = start_host();
    let fork = checkout.create_fork("fork");
    checkout.run_cdg("sync");
    let delta_count = checkout.get_delta_count();
    fork.write_file("discount.py", "RATE = 5\n");
    assert!(!checkout.run_cdg("status").contains("all acknowledged"));
    assert_eq!(
        checkout.run_json("status")["unrecorded_directories"],
        json!([fork.root])
    );
    assert_eq!(checkout.get_delta_count(), delta_count);
    checkout.run_cdg("sync");
    assert!(checkout.run_cdg("status").contains("all acknowledged"));
}

#[test]
fn a_checkout_can_return_to_a_pruned_thread_with_its_uncommitted_text() {
    let (_cluster, checkout) = start_host();
    let agent = checkout.start_agent("claude");
    agent.run_edit(
        "t1",
        "tax.py",
        "RATE",
        "DISCOUNT_OF_THE_FIRST_THREAD = 5\nRATE",
    );
    checkout.run_cdg("sync");
    checkout.run_cdg("init --thread shop/second");
    checkout.run_cdg("sync --prune");
    checkout.init_thread();
    checkout.run_cdg("blame tax.py");
    checkout.run_cdg("blame tax.py:1:1");
    checkout.run_cdg("sync");
    assert_eq!(
        checkout.run_cdg("show HEAD:tax.py"),
        checkout.read_file("tax.py")
    );
    assert_eq!(checkout.read_file("tax.py").matches("DISCOUNT").count(), 1);
}

#[test]
fn pruning_deletes_the_replaced_files_of_a_removed_fork() {
    let (_cluster, checkout) = start_host();
    checkout.write_file("key", "leaked_value");
    let fork = checkout.create_fork("fork");
    checkout.write_file("key", "new");
    checkout.run_cdg("status");
    fork.run_cdg("merge main");
    checkout.run_shell("rm -r ../fork");
    checkout.run_cdg("init --thread shop/next");
    assert!(checkout.run_cdg("sync --prune").contains("Deleted"));
    checkout.run_shell("! grep -r leaked_value .git/cdg/directories");
}

#[test]
fn a_fork_that_returns_after_two_prunings_is_uploaded_by_its_parent() {
    let (_cluster, checkout) = start_host();
    checkout
        .create_fork("fork")
        .replace_text("tax.py", "7", "8");
    checkout.run_cdg("sync");
    checkout.run_cdg("init --thread shop/next");
    checkout.rename_file("../fork", "../first");
    checkout.run_cdg("sync --prune");
    checkout.get_sibling("first").run_failing("status");
    checkout.rename_file("../first", "../second");
    assert!(checkout.run_cdg("sync --prune").contains("Deleted"));
    checkout
        .get_sibling("second")
        .replace_text("tax.py", "8", "9");
    checkout.rename_file("../second", "../first");
    // The first sync downloads the thread, without which the fork cannot record.
    for _ in 0..2 {
        assert!(!checkout.run_cdg("status").contains("all acknowledged"));
        checkout.run_cdg("sync");
    }
    checkout.run_cdg(&format!("clone {THREAD} ../reader --branch fork"));
    assert_eq!(
        checkout.get_sibling("reader").run_shell("cat *"),
        TAX_SOURCE.replace('7', "9")
    );
}
