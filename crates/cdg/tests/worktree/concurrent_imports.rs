//! One change that reaches a thread through git in several checkouts.

use cdg_testkit::Cluster;
use rand::prelude::*;
use serde_json::json;

use crate::fixture::{BINARY, Checkout, THREAD};
use crate::syncing::start_host;

fn create_checkouts<const COUNT: usize>() -> (Cluster, Checkout, [Checkout; COUNT]) {
    let (cluster, upstream) = start_host();
    let checkouts = std::array::from_fn(|index| {
        let checkout = upstream.clone_repository(&format!("checkout{index}"), "");
        checkout.init_thread();
        checkout
    });
    (cluster, upstream, checkouts)
}

fn commit_changes(upstream: &Checkout) {
    upstream.replace_text("tax.py", "\n", "\nLIMIT = 1\n");
    upstream.replace_text("tax.py", "add_tax", "apply_tax");
    upstream.write_file("new.py", "pass\n");
    upstream.write_file("image.bin", [0xff, 0]);
    upstream.commit_all();
}

/// Uploads and downloads without updating the files.
fn sync_store(checkout: &Checkout) {
    let status = checkout.run_json("status");
    checkout.write_file(
        "../request.json",
        r#"{"jsonrpc": "2.0", "id": 1, "method": "sync"}"#,
    );
    let request = std::fs::File::open(checkout.root.with_file_name("request.json")).unwrap();
    let mut command = checkout.create_command(BINARY, &format!("rpc --thread {THREAD} --store"));
    let output = command
        .arg(status["store"].as_str().unwrap())
        .stdin(request)
        .output()
        .unwrap();
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("uploaded_count"),
        "{output:?}"
    );
}

/// Makes each checkout repair the duplicates before it receives the others' repairs.
fn repair_concurrently(checkouts: &[Checkout]) {
    checkouts.iter().chain(checkouts).for_each(sync_store);
    for checkout in checkouts {
        checkout.run_cdg("merge main");
    }
}

/// Syncs until all checkouts have all repairs, and checks that no further deltas follow.
fn sync_all(checkouts: &[Checkout]) {
    for checkout in checkouts.iter().cycle().take(3 * checkouts.len()) {
        checkout.run_cdg("sync");
    }
    for checkout in checkouts {
        assert_eq!(checkout.run_json("status")["unacknowledged_count"], 0);
        let conflicts = checkout.run_cdg("conflicts");
        assert!(conflicts.is_empty(), "{conflicts}");
    }
}

fn assert_clean(checkouts: &[Checkout]) {
    for checkout in checkouts {
        assert_eq!(checkout.run_git("diff"), "");
        assert_eq!(checkout.run_git("status --porcelain"), "");
    }
}

#[test]
fn three_concurrent_pulls_of_one_commit_give_one_copy() {
    let (_cluster, upstream, checkouts) = create_checkouts::<3>();
    upstream.replace_text("tax.py", " / 100", "");
    commit_changes(&upstream);
    for checkout in &checkouts {
        checkout.run_git("pull -q");
    }
    repair_concurrently(&checkouts);
    assert_clean(&checkouts);
    sync_all(&checkouts);
    assert_clean(&checkouts);
    assert_eq!(checkouts[0].run_json("status")["warnings"], json!([]));
    let reader = checkouts[0].clone_thread("reader");
    assert_eq!(reader.read_file("tax.py"), upstream.read_file("tax.py"));
    assert_eq!(reader.get_delta_count(), checkouts[0].get_delta_count());
}

#[test]
fn edits_after_concurrent_pulls_are_kept() {
    let (_cluster, upstream, checkouts) = create_checkouts::<2>();
    commit_changes(&upstream);
    for checkout in &checkouts {
        checkout.run_git("pull -q");
    }
    for checkout in [&checkouts[0], &upstream] {
        checkout.replace_text("tax.py", "7", "9");
        checkout.replace_text("new.py", "pass", "return");
    }
    for checkout in [&checkouts[1], &upstream] {
        checkout.replace_text("tax.py", "price *", "cost *");
    }
    sync_all(&checkouts);
    for checkout in &checkouts {
        assert_eq!(checkout.run_git("diff"), upstream.run_git("diff"));
        assert_eq!(
            checkout.run_git("status --porcelain"),
            " M new.py\n M tax.py\n"
        );
    }
}

#[test]
fn an_edit_inside_either_copy_is_kept_with_its_line() {
    for (editor_index, is_repaired_first) in [(0, false), (1, false), (0, true), (1, true)] {
        let (_cluster, upstream, checkouts) = create_checkouts::<2>();
        commit_changes(&upstream);
        for checkout in &checkouts {
            checkout.run_git("pull -q");
        }
        if is_repaired_first {
            checkouts[0].run_cdg("sync");
            checkouts[1].run_cdg("sync");
        }
        for checkout in [&checkouts[1 - editor_index], &upstream] {
            checkout.replace_text("tax.py", "LIMIT", "MAXIMUM");
        }
        for checkout in [&checkouts[editor_index], &upstream] {
            checkout.replace_text("new.py", "pass", "return");
            checkout.replace_text("tax.py", "apply_tax", "compute_tax");
            checkout.replace_text("tax.py", "= 1", "= 2");
        }
        sync_all(&checkouts);
        for checkout in &checkouts {
            assert_eq!(checkout.run_git("diff"), upstream.run_git("diff"));
            checkout.assert_unexplained("tax.py:2:11");
        }
    }
}

#[test]
fn one_pull_and_two_pulls_to_the_same_commit_give_one_copy() {
    for replacement in ["LIMIT = 2\n", "LIMIT = 1\nMINIMUM = 0\n", ""] {
        let (_cluster, upstream, checkouts) = create_checkouts::<2>();
        commit_changes(&upstream);
        checkouts[0].run_git("pull -q");
        checkouts[0].run_cdg("status");
        upstream.replace_text("tax.py", "LIMIT = 1\n", replacement);
        upstream.replace_text("new.py", "pass", "return");
        upstream.commit_all();
        for checkout in &checkouts {
            checkout.run_git("pull -q");
        }
        sync_all(&checkouts);
        assert_clean(&checkouts);
    }
}

#[test]
fn pulling_a_commit_of_unsynced_edits_keeps_only_the_edits() {
    let (_cluster, upstream, [checkout]) = create_checkouts::<1>();
    upstream
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    commit_changes(&upstream);
    checkout.run_git("pull -q");
    let checkouts = [upstream, checkout];
    sync_all(&checkouts);
    assert_clean(&checkouts);
    assert_eq!(checkouts[1].list_causes("tax.py:1:8"), ["tool: Edit"]);
}

/// The first checkout pulls a commit that adds a block, and the second also one that revises it.
fn pull_different_commits(upstream: &Checkout, checkouts: &[Checkout]) {
    upstream.replace_text("tax.py", "\n", "\nLIMIT = 1\nSTEP = 5\n");
    upstream.write_file("new.py", "pass\n");
    upstream.commit_all();
    checkouts[0].run_git("pull -q --rebase");
    upstream.replace_text("tax.py", "LIMIT = 1", "LIMIT = 2");
    upstream.write_file("new.py", "return\n");
    upstream.commit_all();
    checkouts[1].run_git("pull -q");
}

fn assert_files_equal(checkouts: &[Checkout], expected: &Checkout) {
    for checkout in checkouts {
        for path in ["tax.py", "new.py"] {
            assert_eq!(checkout.read_file(path), expected.read_file(path));
        }
    }
}

#[test]
fn pulls_that_end_at_different_commits_give_the_later_commit() {
    for last_index in [0, 1] {
        let (_cluster, upstream, checkouts) = create_checkouts::<2>();
        pull_different_commits(&upstream, &checkouts);
        checkouts[1 - last_index].run_cdg("sync");
        checkouts[last_index].run_cdg("sync");
        assert_files_equal(&checkouts[last_index..=last_index], &upstream);
        sync_all(&checkouts);
        assert_files_equal(&checkouts, &upstream);
    }
}

#[test]
fn edits_after_pulls_of_different_commits_are_kept() {
    let (_cluster, upstream, checkouts) = create_checkouts::<2>();
    pull_different_commits(&upstream, &checkouts);
    let agent = checkouts[0].start_agent("claude");
    agent.run_edit("t1", "tax.py", "= 5\n", "= 6\nLAST = 0\n");
    upstream.replace_text("tax.py", "= 5\n", "= 6\nLAST = 0\n");
    for checkout in [&checkouts[1], &upstream] {
        checkout.replace_text("tax.py", "STEP", "STRIDE");
    }
    repair_concurrently(&checkouts);
    sync_all(&checkouts);
    assert_files_equal(&checkouts, &upstream);
    assert_eq!(checkouts[1].list_causes("tax.py:3:10"), ["tool: Edit"]);
}

#[test]
fn an_edit_that_two_directories_move_appears_once() {
    let (_cluster, upstream, [first, second]) = create_checkouts::<2>();
    pull_different_commits(&upstream, &[first.clone(), second.clone()]);
    for checkout in [&first, &upstream] {
        checkout.replace_text("tax.py", "= 5", "= 6");
    }
    first.run_cdg("sync");
    let checkouts = [first.clone_thread("reader"), first, second];
    repair_concurrently(&checkouts);
    sync_all(&checkouts);
    assert_files_equal(&checkouts, &upstream);
}

#[test]
fn an_edit_of_text_that_the_later_commit_revises_is_a_conflict() {
    let (_cluster, upstream, checkouts) = create_checkouts::<2>();
    pull_different_commits(&upstream, &checkouts);
    checkouts[0].replace_text("tax.py", "LIMIT = 1", "LIMIT = 333");
    for checkout in checkouts.iter().cycle().take(4) {
        checkout.run_cdg("sync");
    }
    for checkout in &checkouts {
        assert!(checkout.read_file("tax.py").contains("333"));
        assert_eq!(
            checkout.run_json("conflicts")["conflicts"][0]["kind"],
            "overlap"
        );
    }
}

#[test]
fn pulls_that_end_at_diverged_commits_give_their_merge() {
    let (_cluster, upstream, checkouts) = create_checkouts::<2>();
    checkouts[0]
        .start_agent("claude")
        .run_shell("t1", "echo local >> tax.py && git commit -qam local");
    pull_different_commits(&upstream, &checkouts);
    upstream.write_file("tax.py", upstream.read_file("tax.py") + "local\n");
    repair_concurrently(&checkouts);
    sync_all(&checkouts);
    assert_files_equal(&checkouts, &upstream);
    assert_eq!(checkouts[1].list_causes("tax.py:7:1"), ["tool: Bash"]);
}

/// Replaces the same pulled value in both directories, if they have one in common.
fn edit_common_line(checkout: &Checkout, upstream: &Checkout, replacement: &str) {
    let (text, upstream_text) = (checkout.read_file("tax.py"), upstream.read_file("tax.py"));
    let mut values = text
        .lines()
        .filter_map(|line| line.strip_prefix("value = "));
    if let Some(value) = values.find(|value| upstream_text.contains(value)) {
        checkout.replace_text("tax.py", value, replacement);
        upstream.replace_text("tax.py", value, replacement);
    }
}

#[test]
fn pulls_of_random_commits_give_the_last_commit() {
    for seed in 0..6 {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let (_cluster, upstream, checkouts) = create_checkouts::<3>();
        for _ in 0..5 {
            let text = upstream.read_file("tax.py");
            let mut lines = Vec::from_iter(text.split_inclusive('\n').map(str::to_owned));
            for _ in 0..3 {
                let start = random.random_range(0..lines.len());
                let end = start + random.random_range(0..2);
                lines.splice(
                    start..end,
                    [format!("value = {}\n", random.random::<u32>())],
                );
            }
            upstream.write_file("tax.py", lines.concat());
            upstream.commit_all();
            let puller_count = random.random_range(1..=checkouts.len());
            for checkout in checkouts.choose_multiple(&mut random, puller_count) {
                checkout.run_git("pull -q");
                checkout.run_cdg("status");
            }
        }
        for (index, checkout) in checkouts.iter().enumerate().filter(|_| seed % 2 == 1) {
            edit_common_line(checkout, &upstream, &format!("edit{index}"));
        }
        for _ in 0..seed % 3 {
            repair_concurrently(&checkouts);
        }
        sync_all(&checkouts);
        for checkout in &checkouts {
            assert_eq!(checkout.read_file("tax.py"), upstream.read_file("tax.py"));
        }
    }
}
