//! Stores and node directories of every released format must still open.
//!
//! Never regenerate a released fixture. To add one for a new format, run
//! `cargo test -p cdg --test rpc -- --ignored write_fixture`, and rename `tests/fixtures/formats/new`.
//! The archives in `tests/fixtures` come from the `create.sh` beside them.
//! The token and the cluster secret in a fixture protect nothing but that fixture.

use cdg_client::Replica;
use cdg_delta::{BlobId, FileMode, ManifestEntry};
use cdg_testkit::{Cluster, ClusterOptions, run_command, run_json_command};

use super::*;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/formats");

fn start_cluster(directory: &Path) -> Cluster {
    let options = ClusterOptions {
        node_count: 1,
        data_directory: Some(directory.join("cluster")),
        base_port: None,
        extra_arguments: vec!["--shards=2".into()],
    };
    Cluster::start_with(BINARY, options).unwrap()
}

/// Replaces the cluster in `directory` by its backup.
fn restore_backup(directory: &Path) {
    fs::rename(directory.join("cluster"), directory.join("previous")).unwrap();
    let arguments = "cluster restore --backup backup --previous-dir previous --output-dir cluster --node 127.0.0.1:10";
    let mut command = Command::new(BINARY);
    run_command(command.args(arguments.split(' ')).current_dir(directory)).unwrap();
}

#[test]
fn released_formats_open_and_sync() {
    for entry in fs::read_dir(FIXTURES).unwrap() {
        let fixture = copy_store(&entry.unwrap().path());
        let expected: Value =
            serde_json::from_slice(&fs::read(fixture.path().join("expected.json")).unwrap())
                .unwrap();
        let cluster = start_cluster(fixture.path());
        let mut new_replica = cluster.start_replica("new_replica", THREAD).unwrap();
        new_replica.sync();
        assert_eq!(new_replica.get_state_hash(), expected["acknowledged"]);

        let store = fixture.path().join("store");
        let mut replica = start_replica(&store, Some(&cluster.get_endpoint()));
        assert_eq!(replica.get_state_hash(), expected["saved"]);
        assert_eq!(replica.sync()["uploaded_count"], 1);
        new_replica.sync();
        assert_eq!(new_replica.get_state_hash(), expected["saved"]);
        let report = run_json_command(create_command("verify", &store).arg("--json")).unwrap();
        assert_eq!(report["hash"], expected["saved"]["hash"]);

        if fixture.path().join("backup").exists() {
            drop(cluster);
            restore_backup(fixture.path());
            let cluster = start_cluster(fixture.path());
            let mut restored = cluster.start_replica("restored", THREAD).unwrap();
            restored.sync();
            assert_eq!(restored.get_state_hash(), expected["acknowledged"]);
        }
    }
}

/// Syncs the stores of an archive of `fixtures/copies/create.sh`, in the order of `store_names`.
fn check_store_copies(archive: &Path, store_names: [&str; 4], should_restore: bool) {
    let fixture = tempfile::tempdir().unwrap();
    let run_in_fixture =
        |command: &mut Command| run_command(command.current_dir(&fixture)).unwrap();
    let read_file = |name: &str| fs::read_to_string(fixture.path().join(name)).unwrap();
    let read_hash = |name: &str| {
        serde_json::from_str::<Value>(&read_file(&format!("{name}.json"))).unwrap()["result"].take()
    };
    run_in_fixture(
        Command::new("tar")
            .args(["--no-same-owner", "-xzf"])
            .arg(archive),
    );
    if should_restore {
        restore_backup(fixture.path());
    }
    let cluster = start_cluster(fixture.path());
    if should_restore {
        // A disk of release 0.1 cannot show what followed the backup, so the restore suspends the user's token.
        run_command(cluster.create_command().args(["token", "enable", "--all"])).unwrap();
    }
    let endpoint = Endpoint {
        token: read_file("user.token").trim().to_owned(),
        ..cluster.get_endpoint()
    };
    let mut replicas = Vec::from(store_names.map(|name| {
        let mut replica = start_replica(&fixture.path().join(name), Some(&endpoint));
        assert_eq!(replica.get_state_hash(), read_hash(name), "{name}");
        replica.sync();
        replica
    }));
    replicas.push(start_replica(&fixture.path().join("new"), Some(&endpoint)));
    for replica in &mut replicas {
        replica.sync();
        assert_eq!(replica.get_state_hash(), read_hash("merged"));
        let file = replica.request("read_file", json!({"path": PATH}));
        assert_eq!(file["text"], "é*******end😀 ******* ");
        let prompt = &replica.request("list_messages", json!({}))["messages"][0];
        assert_eq!(prompt["text"], "The clé is *******");
    }
    let downloaded = replicas[store_names.len()].request("list_messages", json!({}));
    assert_eq!(downloaded["messages"][0]["relayed_by"], "joelle");
}

#[test]
fn released_copies_of_one_store_converge_in_any_order() {
    for release in ["0.1", "0.2"] {
        let archive = Path::new(FIXTURES).join(format!("../copies/{release}.tar.gz"));
        let mut store_names = ["unacknowledged", "prefix", "redacted", "killed"];
        for should_restore in [false, true, false, true] {
            check_store_copies(&archive, store_names, should_restore);
            store_names.rotate_left(1);
        }
    }
}

/// Saves the operations that `cdg rpc` has no method for. The large blob goes to a file of its own.
fn write_blob_operations(store: &Path) {
    let content = "imported\n".repeat(7500);
    let blob = BlobId::compute(content.as_bytes());
    let entry = ManifestEntry {
        path: "imported.txt".into(),
        mode: FileMode::Regular,
        blob,
        scalar_count: Some(content.len() as u32),
    };
    let mut replica = Replica::open(store, THREAD, "joelle").unwrap();
    let import = replica.write_batch(|transaction, batch| {
        batch.blobs.push((blob, content.into()));
        transaction
            .import_tree("commit", vec![entry])
            .map_err(cdg_client::Error::from)
    });
    let binary_file = replica.write(|transaction| {
        transaction.create_binary_file("tool", vec![0xff].into(), FileMode::Regular)?;
        transaction.set_blob("tool", Some(vec![0xfe].into()))?;
        transaction.set_mode("tool", FileMode::Executable)
    });
    import.and(binary_file).unwrap();
}

#[test]
#[ignore = "writes to the source tree"]
fn write_fixture() {
    let directory = Path::new(FIXTURES).join("new");
    assert!(!directory.exists());
    let store = directory.join("store");
    write_blob_operations(&store);
    let cluster = start_cluster(&directory);
    let mut replica = start_replica(&store, Some(&cluster.get_endpoint()));
    let prompt = replica.append_prompt("The password is hunter2");
    run_command(create_command("redact", &store).args(["--text=hunter2", "--thread-only"]))
        .unwrap();
    replica.create_file("\u{feff}n=1 😀\r\n");
    let keystrokes: Value = (0..2000).map(|offset| json!([offset, 0, "k"])).collect();
    for (method, parameters) in [
        (
            "extend_message",
            json!({"message": prompt, "text": ".".repeat(2000)}),
        ),
        (
            "add_comment",
            json!({"path": PATH, "offset": 1, "length": 3, "text": "note"}),
        ),
        ("create_branch", json!({"branch": "fork"})),
        (
            "edit_file",
            json!({"path": "imported.txt", "splices": [[8, 60_000, ""]], "cause": prompt}),
        ),
        (
            "rename_file",
            json!({"path": "imported.txt", "to": "src/renamed.txt"}),
        ),
        ("switch_branch", json!({"branch": "main"})),
        ("edit_file", json!({"path": PATH, "splices": keystrokes})),
        ("remove_file", json!({"path": "imported.txt"})),
        ("merge_branch", json!({"branch": "fork"})),
        ("resolve_conflicts", json!({"path": "src/renamed.txt"})),
    ] {
        replica.request(method, parameters);
    }
    replica.sync();
    let create_backup = || {
        let mut command = Command::new(BINARY);
        cluster.get_endpoint().apply_to(&mut command);
        run_command(command.arg("backup").arg(directory.join("backup"))).unwrap();
    };
    create_backup();
    // A clean stop leaves the history in segments, and the kill leaves the last delta in the log.
    cluster.stop_node(0).unwrap();
    cluster.restart_node(0).unwrap();
    replica.splice_text(0, 1, "acknowledged");
    replica.sync();
    let acknowledged = replica.get_state_hash();
    // The second generation stores only the changes of its pages.
    create_backup();
    cluster.kill_node(0).unwrap();
    replica.splice_text(0, 0, "saved ");
    let expected = json!({"acknowledged": acknowledged, "saved": replica.get_state_hash()});
    replica.close().unwrap();
    fs::write(directory.join("expected.json"), format!("{expected:#}\n")).unwrap();
    fs::write(directory.join(".gitattributes"), "* -text\n").unwrap();
    fs::remove_file(cluster.get_node(0).log_file).unwrap();
    fs::remove_file(directory.join("cluster/cluster.json")).unwrap();
}
