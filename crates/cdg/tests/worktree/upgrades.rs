//! State of an earlier release that must keep its effect after an upgrade.

use cdg_client::{Batch, Replica, Store};
use cdg_testkit::Cluster;
use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout, TAX_SOURCE, skip_without};
use crate::migration::unpack_checkout;

fn connect_cluster(checkout: &mut Checkout) -> Cluster {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    checkout.endpoint = Some(cluster.get_endpoint());
    cluster
}

fn set_metadata(store: &Store, key: &str, value: Option<Vec<u8>>) {
    let mut batch = Batch::default();
    batch.metadata.push((key.to_owned(), value));
    store.commit(batch).unwrap();
}

/// Gives the thread the sync state of one that release 0.1 has synced.
fn forget_cluster_id(store: Store) {
    let mut replica = Replica::from_store(store, "").unwrap();
    let lengths = [(replica.get_head().unwrap()[0].actor, 1)];
    let state = cdg_sync::SyncState::from_format_1(lengths);
    set_metadata(replica.get_store(), "sync/state", Some(state.to_bytes()));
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
    if skip_without("strace -o /dev/null true") {
        return;
    }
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

#[test]
fn a_read_only_directory_of_format_1_is_read_in_place() {
    if skip_without("unshare --map-root-user --mount true") {
        return;
    }
    let checkout = unpack_checkout("0.1");
    let script = format!(
        r#"mount -o bind,ro "$PWD" "$PWD"; cd "$PWD"; '{BINARY}' show HEAD:pulled.txt; '{BINARY}' log > /dev/null"#
    );
    let mut command = checkout.create_command("unshare", "--map-root-user --mount sh -ec");
    assert_eq!(
        cdg_testkit::run_command(command.arg(script)).unwrap(),
        "pulled\n"
    );
}

#[test]
fn a_guest_of_format_1_keeps_its_edit_after_a_stash_of_the_owner() {
    let mut owner = Checkout::create_thread();
    let _cluster = connect_cluster(&mut owner);
    owner.run_cdg("sync");
    let guest = owner.clone_thread("guest");
    guest.replace_text("tax.py", "7", "9");
    guest.run_cdg("sync");
    let store = guest.open_replica().get_store().clone();
    for (key, bytes) in store.list_metadata("worktree/").unwrap() {
        let state: Value = serde_json::from_slice(&bytes).unwrap();
        let state = json!({ "root": guest.root, "base": state["base"] });
        set_metadata(&store, &key, Some(state.to_string().into()));
    }
    owner.run_cdg("sync");
    owner.run_git("stash -q");
    owner.run_cdg("sync");
    guest.run_cdg("sync");
    assert_eq!(guest.read_file("tax.py"), TAX_SOURCE.replace('7', "9"));
}

#[test]
fn a_stale_save_is_held_in_a_directory_of_format_2() {
    for field in ["older_bases", "bulk_checkouts"] {
        let checkout = Checkout::create_thread();
        let base = checkout.run_json("status")["version"].clone();
        checkout
            .create_fork("fork")
            .write_file("tax.py", [TAX_SOURCE, "remote\n"].concat());
        checkout.run_cdg("merge fork");
        let store = checkout.open_replica().get_store().clone();
        for (key, bytes) in store.list_metadata("worktree/").unwrap() {
            let mut state: Value = serde_json::from_slice(&bytes).unwrap();
            state[field] = match field {
                "older_bases" => json!({ "tax.py": [[1, base]] }),
                _ => json!([{ "time_ms": 1, "base": base, "target": state["base"] }]),
            };
            set_metadata(&store, &key, Some(state.to_string().into()));
        }
        checkout.write_file("tax.py", ["own\n", TAX_SOURCE].concat());
        assert_eq!(
            checkout.run_cdg("show HEAD:tax.py"),
            ["own\n", TAX_SOURCE, "remote\n"].concat()
        );
    }
}

#[test]
fn a_new_thread_refuses_a_cluster_that_an_earlier_one_refuses() {
    for is_format_1 in [false, true] {
        let mut checkout = Checkout::create_thread();
        let cluster = connect_cluster(&mut checkout);
        checkout.run_cdg("sync");
        if is_format_1 {
            forget_cluster_id(checkout.open_replica().get_store().clone());
        }
        let blobs = Store::open_existing(&checkout.root.join(".git/cdg/blobs")).unwrap();
        set_metadata(&blobs, "sync/initial_state", None);
        checkout.run_cdg("init --thread shop/next");
        let _unrelated = connect_cluster(&mut checkout);
        assert!(checkout.run_failing("sync").contains("--adopt-cluster"));
        assert_eq!(checkout.run_json("threads")["threads"], json!([]));
        checkout.endpoint = Some(cluster.get_endpoint());
        checkout.run_cdg("sync");
    }
}

#[test]
fn the_first_sync_does_not_revert_a_filtered_file() {
    for [clean, smudge] in [
        ["sed s/^/x:/", "sed s/^x://"],
        ["tr a-z b-za", "tr b-za a-z"],
    ] {
        let mut checkout = unpack_checkout("0.1");
        let _cluster = connect_cluster(&mut checkout);
        let mut teammate = unpack_checkout("0.1");
        teammate.endpoint = checkout.endpoint.clone();
        for directory in [&checkout, &teammate] {
            directory.run_shell(&format!(
                "mkdir -p .git/info; echo 'pulled.txt filter=cipher' > .git/info/attributes
                git config filter.cipher.clean '{clean}'; git config filter.cipher.smudge '{smudge}'"
            ));
        }
        teammate.run_cdg("sync");
        let stored = teammate.run_cdg("show HEAD:pulled.txt");
        teammate.write_file("pulled.txt", "edited\n");
        teammate.run_cdg("resolve pulled.txt");
        teammate.run_cdg("sync");
        for entry in checkout.root.join(".git/cdg/threads").read_dir().unwrap() {
            forget_cluster_id(Store::open_existing(&entry.unwrap().path().join("store")).unwrap());
        }
        assert_eq!(checkout.run_cdg("show HEAD:pulled.txt"), "pulled\n");
        if clean.starts_with("sed") {
            // Clear text is a valid stored form, so that no branch needs to convert it.
            assert_eq!(stored, "pulled\n");
            checkout.run_cdg("export git");
        } else {
            assert!(checkout.run_failing("export git").contains("cdg sync"));
        }
        for directory in [&checkout, &teammate] {
            directory.run_cdg("sync");
            assert_eq!(directory.read_file("pulled.txt"), "edited\n", "{clean}");
        }
    }
}
