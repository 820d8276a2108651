//! Working directories that each release created. `fixtures/checkouts/create.sh` describes them.

use cdg_client::{Batch, Store};
use cdg_testkit::Cluster;
use serde_json::json;

use crate::fixture::{BINARY, Checkout};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/checkouts");

/// Unpacks the fixture of `release`, and corrects the absolute paths in it.
pub fn unpack_checkout(release: &str) -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.run_shell(&format!(
        r#"cd ..; rm -rf shop; tar -xzf '{ARCHIVES}/{release}.tar.gz' --no-same-owner
        for file in $(find . -type f \( -name '*.json' -o -name gitdir -o -name .git \)); do
            sed "s|/srv|$PWD|" "$file" > rewritten; touch -r "$file" rewritten; mv rewritten "$file"
        done
        link=shop/.git/worktrees/task/cdg; [ ! -L $link ] || ln -sfn "$(readlink $link | sed "s|/srv|$PWD|")" $link"#
    ));
    checkout
}

fn assert_complete(checkout: &Checkout) {
    for (directory, line, prompt) in [
        ("shop", 3, "spooled"),
        ("fork", 3, "fork"),
        ("linked", 3, "linked"),
        ("shop/.claude/worktrees/task", 3, "task"),
    ] {
        let directory = checkout.get_sibling(directory);
        assert_eq!(
            directory.list_causes(&format!("notes.txt:{line}:1")),
            ["tool: Bash", &format!("user: Add {prompt}")]
        );
        assert_eq!(directory.run_json("status")["warnings"], json!([]));
        assert_eq!(directory.run_cdg("show HEAD:run.bat"), "rem\n");
    }
    assert_eq!(
        checkout.run_cdg("show removed:notes.txt"),
        "base\nearlier\nremoved\nlast\n"
    );
    assert_eq!(checkout.get_blame("pulled.txt:1:1")["author"], "git");
    let status = checkout.run_json("status");
    assert_eq!(
        status["unmerged_branches"],
        json!(["fork", "removed", "task"])
    );
    assert_eq!(status["branch"], "main");
}

fn assert_migrated(checkout: &Checkout) {
    assert_complete(checkout);
    assert_eq!(checkout.run_json("status")["owner"], true);
}

/// Syncs the fixture of `release` from `first_directory`, and checks that the cluster has all its threads.
fn sync_fixture(release: &str, first_directory: &str) -> (Cluster, Checkout) {
    let (cluster, mut checkout) = (Cluster::start(BINARY, 1).unwrap(), unpack_checkout(release));
    checkout.endpoint = Some(cluster.get_endpoint());
    checkout.get_sibling(first_directory).run_cdg("sync");
    for (name, expected) in [
        ("earlier", ""),
        ("linked", "linked\n"),
        ("tax", "spooled\n"),
    ] {
        checkout.run_cdg(&format!("clone shop/{name} ../clone-{name}"));
        assert_eq!(
            checkout.read_file(&format!("../clone-{name}/notes.txt")),
            format!("base\nearlier\n{expected}")
        );
    }
    (cluster, checkout)
}

#[test]
fn every_directory_and_thread_is_migrated_whichever_is_used_first() {
    for first_directory in ["shop", "fork", "linked", "shop/.claude/worktrees/task"] {
        let (_cluster, checkout) = sync_fixture("0.1", first_directory);
        assert_migrated(&checkout);
    }
}

#[test]
fn directories_of_format_2_open_and_sync() {
    let (_cluster, checkout) = sync_fixture("0.2", "shop");
    assert_complete(&checkout);
}

#[test]
fn a_migration_that_stopped_after_removing_the_link_of_a_nested_worktree_is_completed() {
    let checkout = unpack_checkout("0.1");
    checkout.run_shell("link=.git/worktrees/task/cdg; touch $link/linked; rm $link");
    assert_eq!(
        checkout
            .get_sibling("shop/.claude/worktrees/task")
            .get_branch(),
        "task"
    );
    assert_migrated(&checkout);
}

#[test]
fn an_interrupted_migration_is_completed() {
    let checkout = unpack_checkout("0.1");
    let count_directories = || {
        checkout
            .root
            .join(".git/cdg/directories")
            .read_dir()
            .map_or(0, Iterator::count)
    };
    for directory_count in 1..=4 {
        let mut command = checkout.create_command(BINARY, "status");
        let mut process = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        while count_directories() < directory_count && process.try_wait().unwrap().is_none() {}
        process.kill().unwrap();
        process.wait().unwrap();
    }
    assert_migrated(&checkout);
}

#[test]
fn a_failed_migration_of_a_fork_is_repeated_from_its_repository() {
    let checkout = unpack_checkout("0.1");
    // The stores name their forks by absolute paths.
    let parent = checkout.root.parent().unwrap().to_str().unwrap();
    for entry in checkout.root.join(".git/cdg/threads").read_dir().unwrap() {
        let store = Store::open_existing(&entry.unwrap().path().join("store")).unwrap();
        let mut batch = Batch::default();
        for (key, value) in store.list_metadata("worktree/").unwrap() {
            let value = String::from_utf8(value).unwrap().replace("/srv", parent);
            batch.metadata.push((key, Some(value.into())));
        }
        store.commit(batch).unwrap();
    }
    checkout.run_shell("cd ../fork/.cdg; rm -f record.lock; mkdir record.lock");
    assert!(
        checkout
            .run_cdg("status")
            .contains("the migration from format 1 is incomplete")
    );
    checkout.run_shell("rmdir ../fork/.cdg/record.lock");
    assert!(checkout.run_failing("merge fork").contains("CONFLICT"));
    assert!(checkout.read_file("notes.txt").contains("\nfork\n"));
}

/// Release 0.1 would otherwise take the directory for a new one, and `cdg init` would add a second state.
#[test]
fn each_old_configuration_is_replaced_by_a_refusal() {
    let checkout = unpack_checkout("0.1");
    assert_migrated(&checkout);
    for state in [".git/cdg", ".git/worktrees/linked/cdg", "../fork/.cdg"] {
        let text = checkout.read_file(&format!("{state}/config.json"));
        assert!(
            serde_json::from_str::<String>(&text)
                .unwrap()
                .ends_with("upgrade cdg")
        );
    }
}

#[test]
fn a_filtered_file_that_was_recorded_in_clear_text_is_exported_in_its_clean_form() {
    let checkout = unpack_checkout("0.1");
    checkout.run_shell(
        "mkdir -p .git/info; echo 'notes.txt filter=rotate' > .git/info/attributes
        for step in clean smudge; do git config filter.rotate.$step 'tr a-z n-za-m'; done
        git add --renormalize notes.txt; git commit -qm filter",
    );
    let expected = "onfr\nrneyvre\nfcbbyrq\n";
    assert_eq!(checkout.run_cdg("show HEAD:notes.txt"), expected);
    // A change by git would move the other checkouts off the branch.
    assert_ne!(checkout.get_blame("notes.txt:1:1")["author"], "git");
    checkout.run_cdg("export git");
    let message = checkout.run_git("log -1 --format=%B cdg/shop/tax");
    assert_eq!(message.matches("Cdg-Thread: shop/tax").count(), 1);
    assert_eq!(checkout.run_git("show cdg/shop/tax:notes.txt"), expected);
    assert_eq!(checkout.read_file("notes.txt"), "base\nearlier\nspooled\n");
}
