//! State of an earlier release that must keep its effect after an upgrade.

use cdg_testkit::Cluster;

use crate::fixture::{BINARY, Checkout};
use crate::migration::unpack_checkout;

fn connect_cluster(checkout: &mut Checkout) -> Cluster {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    checkout.endpoint = Some(cluster.get_endpoint());
    cluster
}

#[test]
fn a_linked_worktree_is_migrated_from_a_checkout_without_state() {
    for script in ["true", "rm -rf ../linked"] {
        let mut checkout = unpack_checkout("0.1");
        let _cluster = connect_cluster(&mut checkout);
        checkout.run_shell(&format!(
            "rm -rf .git/cdg .git/worktrees/task .claude ../fork; {script}"
        ));
        checkout.run_cdg("init --thread shop/next");
        checkout.run_shell("rm -rf ../linked; git worktree prune");
        checkout.run_cdg("sync");
        checkout.run_cdg("clone shop/linked ../clone");
        assert_eq!(
            checkout.read_file("../clone/notes.txt"),
            "base\nearlier\nlinked\n"
        );
    }
}

#[test]
fn a_failed_migration_of_the_capture_database_can_be_repeated() {
    let checkout = unpack_checkout("0.1");
    // The first command only moves the database.
    checkout
        .get_sibling("linked")
        .start_agent("claude")
        .submit_prompt("Continue");
    checkout.run_shell(&format!(
        "paths=$(printf -- '-P %s ' \"$PWD\"/.git/cdg/directories/*/threads/*/capture.sqlite-wal)
        ! strace -f -b execve -o ../trace $paths -e trace=pwrite64 -e inject=pwrite64:error=ENOSPC '{BINARY}' status
        grep -q INJECTED ../trace"
    ));
    assert_eq!(
        checkout.list_causes("notes.txt:3:1"),
        ["tool: Bash", "user: Add spooled"]
    );
}

#[test]
fn a_thread_that_never_synced_takes_a_free_name() {
    let (mut other, mut checkout) = (Checkout::create_thread(), unpack_checkout("0.1"));
    let _cluster = connect_cluster(&mut other);
    checkout.endpoint = other.endpoint.clone();
    for directory in [&other, &checkout, &checkout.get_sibling("fork"), &other] {
        directory.run_cdg("sync");
    }
    assert_ne!(checkout.run_json("status")["thread"], "shop/tax");
    assert_eq!(other.clone_thread("clone").run_shell("ls"), "tax.py\n");
}
