//! `cdg redact` erases its target from the files of every node and replica.

use cdg_client::Replica;
use cdg_delta::{BlobId, FileMode, ManifestEntry};
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, run_json_command, wait_until};

use super::*;

const SECRET: &str = "sk-Zq83hTbW01xvKp";

fn is_secret_stored(path: &Path) -> bool {
    !cdg_testkit::search_files(path, &[SECRET]).is_empty()
}

fn count_nodes_with_secret(cluster: &Cluster) -> usize {
    (0..cluster.get_node_count())
        .filter(|index| is_secret_stored(&cluster.get_node(*index).data_dir))
        .count()
}

fn wait_for_node_count_with_secret(cluster: &Cluster, expected: usize) {
    let probe = || (count_nodes_with_secret(cluster) == expected).then_some(());
    wait_until(
        &format!("{expected} nodes hold the secret"),
        DEFAULT_TIMEOUT,
        probe,
    )
    .unwrap();
}

/// Searches stopped nodes, whose files cannot move during the search.
fn assert_erased_from_nodes(cluster: &Cluster) {
    wait_for_node_count_with_secret(cluster, 0);
    for index in 0..cluster.get_node_count() {
        cluster.kill_node(index).unwrap();
    }
    assert_eq!(count_nodes_with_secret(cluster), 0);
}

fn run_redact(store: &Path, endpoint: Option<&Endpoint>, arguments: &[&str]) -> Value {
    let mut command = create_command("redact", store);
    if let Some(endpoint) = endpoint {
        endpoint.apply_to(&mut command);
    }
    run_json_command(command.arg("--json").args(arguments)).unwrap()
}

#[test]
fn redacted_text_leaves_every_store_and_does_not_come_back() {
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "4"]).unwrap();
    let endpoint = Some(&cluster.get_endpoint());
    let (directory, mut author) = create_replica(endpoint);
    let padding = "padding ".repeat(1000);
    let prompt = author.append_prompt(&format!("{padding}{SECRET}"));
    author.create_file("key=;");
    let mut old_version = Value::Null;
    for offset in 0..SECRET.len() {
        old_version = author.splice_text(4 + offset, 0, &SECRET[offset..=offset]);
    }
    author.request("create_branch", json!({"branch": "fork"}));
    author.splice_text(0, 0, SECRET);
    author.request("switch_branch", json!({"branch": "main"}));
    author.splice_text(4, SECRET.len(), "removed");
    let laptop_directory = copy_store(directory.path());
    author.sync();
    let (peer_directory, mut peer) = create_replica(endpoint);
    peer.sync();
    peer.get_state_hash();
    let stores = [&directory, &laptop_directory, &peer_directory].map(TempDir::path);
    assert_eq!(stores.map(is_secret_stored), [true; 3]);
    wait_for_node_count_with_secret(&cluster, 3);
    cluster.kill_node(0).unwrap();

    let report = run_redact(directory.path(), endpoint, &["--text", SECRET]);
    assert!(
        report["character_count"] == 3 * SECRET.len() && report["acknowledged"] == true,
        "{report}"
    );
    assert_eq!(stores.map(is_secret_stored), [false, true, true]);

    cluster.restart_node(0).unwrap();
    let mut laptop = start_replica(laptop_directory.path(), endpoint);
    laptop.splice_text(0, 0, "offline ");
    let (new_directory, mut new_replica) = create_replica(endpoint);
    let placeholder = "*".repeat(SECRET.len());
    let hashes = [&mut laptop, &mut peer, &mut author, &mut new_replica].map(|replica| {
        replica.sync();
        assert_eq!(replica.read_text(), "offline key=removed;");
        let old_file = replica.request("read_file", json!({"path": PATH, "version": old_version}));
        assert_eq!(old_file["text"], format!("key={placeholder};"));
        assert!(
            replica.request("get_message", json!({"message": prompt}))["text"]
                == format!("{padding}{placeholder}")
        );
        replica.get_state_hash()
    });
    assert!(hashes.iter().all(|hash| *hash == hashes[0]), "{hashes:?}");
    assert_eq!(stores.map(is_secret_stored), [false; 3]);
    assert!(!is_secret_stored(new_directory.path()));
    assert_erased_from_nodes(&cluster);
}

#[test]
fn a_blob_that_is_redacted_offline_leaves_every_store_at_the_next_sync() {
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "4"]).unwrap();
    let endpoint = Some(&cluster.get_endpoint());
    let (directory, mut author) = create_replica(endpoint);
    let content = [b"\xff", SECRET.as_bytes()].concat();
    let blob = BlobId::compute(&content).to_string();
    let mut library = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    library
        .write(|transaction| {
            transaction.create_binary_file("key.bin", content.clone().into(), FileMode::Regular)
        })
        .unwrap();
    drop(library);
    author.sync();
    let (peer_directory, mut peer) = create_replica(endpoint);
    peer.sync();
    assert!(is_secret_stored(peer_directory.path()));
    wait_for_node_count_with_secret(&cluster, 3);

    assert_eq!(
        run_redact(directory.path(), None, &["--blob", &blob])["acknowledged"],
        false
    );
    author.sync();
    let (new_directory, new_replica) = create_replica(endpoint);
    for (directory, mut replica) in [(peer_directory, peer), (new_directory, new_replica)] {
        replica.sync();
        assert_eq!(replica.get_state_hash(), author.get_state_hash());
        assert!(!is_secret_stored(directory.path()));
    }
    assert!(!is_secret_stored(directory.path()));
    assert_erased_from_nodes(&cluster);
}

#[test]
fn a_range_or_a_message_is_redacted_but_not_by_a_dry_run() {
    let (directory, mut replica) = create_replica(None);
    let store = directory.path();
    replica.create_file("é secret end");
    let message = replica.append_prompt("private");
    assert_eq!(
        run_redact(store, None, &["--path", PATH, "--dry-run"])["character_count"],
        12
    );
    assert_eq!(replica.read_text(), "é secret end");

    run_redact(
        store,
        None,
        &["--path", PATH, "--offset", "2", "--length", "6"],
    );
    run_redact(store, None, &["--message", message.as_str().unwrap()]);
    assert_eq!(replica.read_text(), "é ****** end");
    assert_eq!(
        replica.request("get_message", json!({"message": message}))["text"],
        "*******"
    );
    assert!(
        !create_command("redact", store)
            .args(["--text", "absent"])
            .output()
            .unwrap()
            .status
            .success()
    );
}

#[test]
fn a_blob_that_another_thread_redacts_leaves_an_open_replica() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = Some(&cluster.get_endpoint());
    let (directory, mut holder) = create_replica(endpoint);
    let other_directory = TempDir::new().unwrap();
    let blob = BlobId::compute(SECRET.as_bytes());
    for (directory, thread) in [
        (&directory, THREAD.to_owned()),
        (&other_directory, format!("{THREAD}/other")),
    ] {
        let entry = ManifestEntry {
            path: PATH.into(),
            mode: FileMode::Regular,
            blob,
            scalar_count: Some(SECRET.len() as u32),
        };
        let mut library = Replica::open(directory.path(), &thread, "joelle").unwrap();
        let result = library.write_batch(|transaction, batch| {
            batch.blobs.push((blob, SECRET.into()));
            Ok::<_, cdg_client::Error>(transaction.import_tree("c0", vec![entry])?)
        });
        result.unwrap();
    }
    holder.splice_text(0, 0, "key=");
    holder.sync();
    assert_eq!(holder.read_text(), format!("key={SECRET}"));
    holder.get_state_hash();

    run_redact(other_directory.path(), endpoint, &["--text", SECRET]);
    let (_new_directory, mut new_replica) = create_replica(endpoint);
    new_replica.sync();
    holder.sync();
    assert_eq!(
        holder.read_text(),
        format!("key={}", "*".repeat(SECRET.len()))
    );
    assert_eq!(holder.get_state_hash(), new_replica.get_state_hash());
    assert!(!is_secret_stored(directory.path()));
}

#[test]
fn text_is_redacted_in_the_other_threads_of_the_project() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = Some(&cluster.get_endpoint());
    let (_directory, mut holder) = create_replica(endpoint);
    holder.create_file(&format!("key={SECRET}"));
    holder.sync();
    let other_directory = TempDir::new().unwrap();
    Replica::open(other_directory.path(), &format!("{THREAD}/other"), "joelle").unwrap();

    let report = run_redact(
        other_directory.path(),
        endpoint,
        &["--text", SECRET, "--resume-from", THREAD],
    );
    assert_eq!(
        report["threads"],
        json!([{"thread": THREAD, "paths": [PATH], "messages": []}])
    );
    holder.sync();
    assert_eq!(
        holder.read_text(),
        format!("key={}", "*".repeat(SECRET.len()))
    );
}
