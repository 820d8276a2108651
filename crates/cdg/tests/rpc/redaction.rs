//! `cdg redact` erases its target from the files of every node and replica.

use std::ops::ControlFlow::Continue;

use cdg_client::Replica;
use cdg_client::sync::{RequestClient, ServerConfig};
use cdg_delta::{BlobId, FileMode, ManifestEntry};
use cdg_server::redaction::{Search, search_project};
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, run_json_command, wait_until};
use cdg_wire::{
    BLOB_PIECE_BYTES, BlobKind, BlobOperation, BlobResult, MAX_PIECE_BYTES, Request, Response,
};
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::StdRng;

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
fn a_write_is_refused_if_a_redaction_has_changed_the_offsets_of_its_version() {
    for (secret, unit, is_refused) in [
        ("für-Jörg", "utf8", true),
        ("für-Jörg", "utf16", false),
        ("key-😀", "utf16", true),
        ("ascii-key", "utf8", false),
    ] {
        for has_own_edit in [false, true] {
            let (directory, mut replica) = create_replica(None);
            let created_version = replica.create_file(&format!("{secret} = 100;"));
            let read_version = |replica: &mut RpcProcess| {
                replica.request("read_file", json!({"path": PATH}))["version"].take()
            };
            let edit_file = |replica: &mut RpcProcess, version: &Value, splice: Value| {
                replica.call(
                    "edit_file",
                    json!({"path": PATH, "version": version, "unit": unit, "splices": [splice]}),
                )
            };
            let mut version = match unit {
                "utf8" => read_version(&mut replica),
                _ => created_version,
            };
            let length = if unit == "utf8" {
                secret.len()
            } else {
                secret.encode_utf16().count()
            };
            if has_own_edit {
                version = edit_file(&mut replica, &version, json!([length + 3, 1, "2"])).unwrap()["version"].take();
            }
            run_redact(directory.path(), None, &["--thread-only", "--text", secret]);
            let scalar_count = secret.chars().count();
            let result = edit_file(&mut replica, &version, json!([length + 3, 1, "5"]));
            assert_eq!(result.is_err(), is_refused, "{secret} in {unit}");
            if let Err(error) = result {
                assert_eq!(error.get_rpc_kind(), Some("out_of_range"));
                assert!(edit_file(&mut replica, &version, json!([length + 3, 1, "5"])).is_err());
                let version = read_version(&mut replica);
                edit_file(&mut replica, &version, json!([scalar_count + 3, 1, "5"])).unwrap();
            }
            assert_eq!(
                replica.read_text(),
                format!("{} = 500;", "*".repeat(scalar_count))
            );
        }
    }
}

#[test]
fn a_write_at_an_unremembered_version_is_refused_until_its_shortened_file_is_read() {
    for (secret, unit, is_refused) in [
        ("für-Jörg", "utf8", true),
        ("für-Jörg", "utf16", false),
        ("key-😀", "utf16", true),
        ("ascii-key", "utf8", false),
    ] {
        let (directory, mut author) = create_replica(None);
        author.create_file(&format!("{secret} = 100;"));
        let version = author.request("create_branch", json!({"branch": "fork"}))["version"].take();
        run_redact(directory.path(), None, &["--thread-only", "--text", secret]);
        let mut replica = start_replica(directory.path(), None);
        let edit_file = |replica: &mut RpcProcess, branch: &str, version: Value| {
            let parameters = json!({
                "path": PATH, "branch": branch, "version": version, "unit": unit, "splices": [[0, 0, " "]],
            });
            replica.call("edit_file", parameters)
        };
        let result = edit_file(&mut replica, "fork", version);
        assert_eq!(result.is_err(), is_refused, "{secret} in {unit}");

        // The head of `main` includes the redaction, and that of the fork never does.
        let version =
            author.request("stat_file", json!({"path": PATH, "branch": "main"}))["version"].take();
        edit_file(&mut replica, "main", version).unwrap();
        replica.request("read_file", json!({"path": PATH, "branch": "fork"}));
        edit_file(&mut replica, "fork", author.splice_text(0, 0, "#")).unwrap();
    }
}

fn import_text(directory: &Path, text: &'static str) -> Replica {
    let (blob, scalar_count) = (
        BlobId::compute(text.as_bytes()),
        Some(text.chars().count() as u32),
    );
    let entry = ManifestEntry {
        path: PATH.into(),
        mode: FileMode::Regular,
        blob,
        scalar_count,
    };
    let mut library = Replica::open(directory, THREAD, "joelle").unwrap();
    let result = library.write_batch(|transaction, batch| {
        batch.blobs.push((blob, text.into()));
        Ok::<_, cdg_client::Error>(transaction.import_tree("c0", vec![entry.clone()])?)
    });
    result.unwrap();
    library
}

#[test]
fn a_write_is_refused_after_the_eviction_of_its_length_even_if_another_thread_redacts() {
    let text = "für-Jörg = 100;";
    for is_foreign in [false, true] {
        let (directory, mut replica) = create_replica(None);
        let (library, blob) = (
            import_text(directory.path(), text),
            BlobId::compute(text.as_bytes()),
        );
        replica.request("create_file", json!({"path": "other", "text": ""}));
        let version = replica.request("read_file", json!({"path": PATH}))["version"].take();
        for _ in 0..512 {
            replica.request("read_file", json!({"path": "other"}));
        }
        if is_foreign {
            let range = cdg_delta::BlobRange {
                blob,
                is_text: true,
                offset: 0,
                length: 8,
            };
            let mut store = library.get_store().clone();
            cdg_sync::ReplicaStore::erase_blobs(&mut store, &[], &[range]).unwrap();
        } else {
            run_redact(directory.path(), None, &["--path", PATH, "--length", "8"]);
        }
        let parameters =
            json!({"path": PATH, "version": version, "unit": "utf8", "splices": [[13, 1, "5"]]});
        let error = replica.call("edit_file", parameters).unwrap_err();
        assert_eq!(error.get_rpc_kind(), Some("out_of_range"));
    }
}

#[test]
fn a_new_process_must_read_a_file_whose_blob_another_thread_has_redacted() {
    let text = "für-Jörg = 100;";
    let range = cdg_delta::BlobRange {
        blob: BlobId::compute(text.as_bytes()),
        is_text: true,
        offset: 0,
        length: 8,
    };
    for (has_own_delta, read_method, read_parameters) in [
        (false, "read_file", json!({"path": PATH})),
        (false, "read_files", json!({})),
        (false, "stat_file", json!({"path": PATH, "unit": "utf8"})),
        (true, "read_file", json!({"path": PATH})),
    ] {
        let (directory, mut reader) = create_replica(None);
        let mut library = import_text(directory.path(), text);
        let version = reader.request("read_file", json!({"path": PATH}))["version"].take();
        let mut store = library.get_store().clone();
        cdg_sync::ReplicaStore::erase_blobs(&mut store, &[], &[range]).unwrap();
        if has_own_delta {
            let redaction = cdg_core::Redaction {
                blob_ranges: vec![range],
                ..Default::default()
            };
            library
                .write(|transaction| transaction.redact(redaction.clone()))
                .unwrap();
        }
        let mut writer = start_replica(directory.path(), None);
        let edit_file = |writer: &mut RpcProcess, version: Value, offset: usize| {
            let splices = json!([[offset, 1, "5"]]);
            writer.call(
                "edit_file",
                json!({"path": PATH, "version": version, "unit": "utf8", "splices": splices}),
            )
        };
        let error = edit_file(&mut writer, version, 13).unwrap_err();
        assert_eq!(error.get_rpc_kind(), Some("out_of_range"));
        let version = writer.request(read_method, read_parameters)["version"].take();
        edit_file(&mut writer, version, 11).unwrap();
        assert_eq!(writer.read_text(), "******** = 500;");
    }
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

/// Returns an empty store of another thread of the project.
fn create_other_store() -> TempDir {
    let directory = TempDir::new().unwrap();
    Replica::open(directory.path(), &format!("{THREAD}/other"), "joelle").unwrap();
    directory
}

#[test]
fn the_blobs_of_a_deleted_thread_and_of_interrupted_uploads_are_redacted() {
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "2"]).unwrap();
    let (endpoint, store) = (cluster.get_endpoint(), create_other_store());
    let config = ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token);
    let mut client = RequestClient::new(config, DEFAULT_TIMEOUT).unwrap();
    let (directory, mut author) = create_replica(Some(&endpoint));
    // The secret spans two pieces of the blob.
    let imported = format!("{}{SECRET}\n", "é".repeat(BLOB_PIECE_BYTES / 2 - 4));
    let entry = ManifestEntry {
        path: PATH.into(),
        mode: FileMode::Regular,
        blob: BlobId::compute(imported.as_bytes()),
        scalar_count: Some(imported.chars().count() as u32),
    };
    let mut library = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let result = library.write_batch(|transaction, batch| {
        batch.blobs.push((entry.blob, imported.clone().into()));
        Ok::<_, cdg_client::Error>(transaction.import_tree("c0", vec![entry.clone()])?)
    });
    result.unwrap();
    author.sync();
    client.delete_thread(&THREAD.parse().unwrap()).unwrap();

    let small = [b"\xff", SECRET.as_bytes()].concat();
    let large = [SECRET.as_bytes(), &[1; BLOB_PIECE_BYTES]].concat();
    let unrelated = vec![2; 2 * BLOB_PIECE_BYTES];
    let run_operation = |client: &mut RequestClient, project: &str, operation| {
        let (project, operations) = (project.into(), vec![operation]);
        client
            .send_request(&Request::Blobs {
                project,
                operations,
            })
            .unwrap()
    };
    for (project, content) in [
        ("project", &small),
        ("project", &large),
        ("project", &unrelated),
        ("project2", &small),
    ] {
        run_operation(
            &mut client,
            project,
            BlobOperation::new_put(BlobId::compute(content), content, 0),
        );
    }

    for arguments in [&["--text", SECRET, "--dry-run"][..], &["--text", SECRET]] {
        let report = run_redact(store.path(), Some(&endpoint), arguments);
        assert_eq!(report["unreferenced_blob_count"], 3);
    }
    let placeholder = "*".repeat(SECRET.len());
    for (project, original, expected) in [
        (
            "project",
            imported.as_bytes(),
            imported.replace(SECRET, &placeholder).into_bytes(),
        ),
        (
            "project",
            &small,
            [b"\xff", placeholder.as_bytes()].concat(),
        ),
        ("project2", &small, small.clone()),
    ] {
        let content = client.download_blob(project, BlobId::compute(original));
        assert!(content.unwrap().unwrap() == expected);
    }
    for (content, stored_piece_count) in [(large, 0), (unrelated, 1)] {
        let (id, kind) = (BlobId::compute(&content), BlobKind::File);
        assert_eq!(
            run_operation(&mut client, "project", BlobOperation::Check { id, kind }),
            Response::Blobs(vec![BlobResult::Missing { stored_piece_count }])
        );
    }
}

#[test]
fn the_store_of_a_deleted_thread_erases_its_blobs_and_a_compressed_one_is_reported() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (endpoint, other_store) = (cluster.get_endpoint(), create_other_store());
    let (directory, mut author) = create_replica(Some(&endpoint));
    let content = [b"\x1f\x8b", SECRET.as_bytes()].concat();
    let mut library = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let result = library.write(|transaction| {
        transaction.create_binary_file("dump.gz", content.clone().into(), FileMode::Regular)
    });
    result.unwrap();
    author.sync();
    let config = ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token);
    let mut client = RequestClient::new(config, DEFAULT_TIMEOUT).unwrap();
    client.delete_thread(&THREAD.parse().unwrap()).unwrap();
    let read_errors = |store: &Path| {
        let mut command = create_command("redact", store);
        endpoint.apply_to(command.args(["--text", SECRET]));
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    };
    read_errors(directory.path());
    let stored = client.download_blob("project", BlobId::compute(&content));
    assert_eq!(
        stored.unwrap().unwrap()[2..],
        *"*".repeat(SECRET.len()).as_bytes()
    );
    let errors = read_errors(other_store.path());
    assert!(
        errors.contains("incomplete: 1 blobs that no thread names are compressed"),
        "{errors}"
    );
}

#[test]
fn a_search_for_a_path_keeps_the_manifest() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (endpoint, store) = (cluster.get_endpoint(), create_other_store());
    let (directory, mut author) = create_replica(Some(&endpoint));
    let entry = ManifestEntry {
        path: SECRET.into(),
        mode: FileMode::Regular,
        blob: BlobId::compute(b"text"),
        scalar_count: Some(4),
    };
    let mut library = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let result = library.write_batch(|transaction, batch| {
        batch.blobs.push((entry.blob, "text".into()));
        Ok::<_, cdg_client::Error>(transaction.import_tree("c0", vec![entry.clone()])?)
    });
    result.unwrap();
    author.sync();
    let mut command = create_command("redact", store.path());
    endpoint.apply_to(command.args(["--text", SECRET]));
    assert!(!command.output().unwrap().status.success());
    let (_directory, mut reader) = create_replica(Some(&endpoint));
    reader.sync();
    assert_eq!(
        reader.request("read_file", json!({"path": SECRET}))["text"],
        "text"
    );
}

fn sync_until_erased(replica: &mut RpcProcess, store: &Path, text: &str) {
    let probe = || {
        replica.sync();
        let mut library = Replica::open(store, THREAD, "joelle").unwrap();
        let redaction = library.get_document().locate_text(text).unwrap();
        redaction.is_empty().then_some(())
    };
    wait_until("the scan erases the text", DEFAULT_TIMEOUT, probe).unwrap();
}

#[test]
fn the_nodes_search_the_other_threads_of_the_project_within_the_role_of_the_token() {
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "4"]).unwrap();
    let endpoint = cluster.get_endpoint();
    let mut holders = [THREAD, "project", "project2/thread"].map(|thread| {
        let directory = TempDir::new().unwrap();
        let mut holder =
            RpcProcess::start(BINARY, directory.path(), thread, Some(&endpoint)).unwrap();
        holder.create_file(&format!("key={SECRET} pin=4711"));
        holder.sync();
        (holder, directory)
    });
    let mut read_texts = || {
        holders.each_mut().map(|(holder, _)| {
            holder.sync();
            holder.read_text()
        })
    };
    let [reader, writer, outsider] =
        ["project=read", "project=write", "project2=write"].map(|role| {
            let mut command = Command::new(BINARY);
            endpoint.apply_to(command.args(["token", "create", "--user", "ann", "--role", role]));
            let mut endpoint = endpoint.clone();
            endpoint.token = cdg_testkit::run_command(&mut command)
                .unwrap()
                .trim()
                .to_owned();
            endpoint
        });
    let (store, original_texts) = (create_other_store(), read_texts());
    let list_matches = |endpoint: &Endpoint, arguments: &[&str], failure_count: usize| {
        let mut command = create_command("redact", store.path());
        endpoint.apply_to(command.arg("--json").args(arguments));
        let output = command.output().unwrap();
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.success(), failure_count == 0);
        assert_eq!(report["failures"].as_array().unwrap().len(), failure_count);
        assert_eq!(report["searched_thread_count"], 3);
        let mut threads = report["threads"].as_array().unwrap().clone();
        threads.sort_by_key(|thread| thread["thread"].to_string());
        threads
    };
    let expected = ["project", THREAD]
        .map(|thread| json!({"thread": thread, "paths": [PATH], "messages": []}));
    assert_eq!(
        list_matches(&reader, &["--text", SECRET, "--dry-run"], 0),
        expected
    );
    for (endpoint, is_dry_run) in [(&reader, false), (&outsider, true)] {
        let config = ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token);
        let mut client = RequestClient::new(config, DEFAULT_TIMEOUT).unwrap();
        let search = Search::new("project", SECRET, is_dry_run);
        let error = search_project(
            &mut client,
            &search,
            &[],
            [].into(),
            || {},
            |_| Continue(()),
        )
        .unwrap_err();
        assert!(error.to_string().contains("role"), "{error}");
    }
    assert_eq!(read_texts(), original_texts);

    // The second text is too short for a fingerprint.
    for (text, failure_count) in [(SECRET, 0), ("4711", 1)] {
        assert_eq!(
            list_matches(&writer, &["--text", text], failure_count),
            expected
        );
    }
    let redacted = format!("key={} pin=****", "*".repeat(SECRET.len()));
    assert_eq!(
        read_texts().each_ref(),
        [&redacted, &redacted, &original_texts[2]]
    );
}

#[test]
fn a_search_reports_the_threads_that_another_scan_redacts_while_it_runs() {
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "1"]).unwrap();
    let endpoint = cluster.get_endpoint();
    let expected = Vec::from_iter((0..8).map(|index| {
        let thread = format!("project/{index}");
        let mut holder = cluster.start_replica(&index.to_string(), &thread).unwrap();
        let message = holder.append_prompt(SECRET);
        holder.create_file(&format!("key={SECRET}"));
        holder.sync();
        json!([thread, 2 * SECRET.len(), [PATH], [message]])
    }));
    let run_search = |on_start: &dyn Fn()| {
        let config = ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token);
        let mut client = RequestClient::new(config, DEFAULT_TIMEOUT).unwrap();
        let (search, mut reports) = (Search::new("project", SECRET, false), Vec::new());
        search_project(&mut client, &search, &[], [].into(), on_start, |report| {
            reports.push(report);
            Continue(())
        })
        .unwrap();
        reports.retain(|report| report.character_count > 0);
        reports.sort_by_key(|report| report.thread.clone());
        Vec::from_iter(reports.iter().map(|report| {
            json!([
                report.thread,
                report.character_count,
                report.paths,
                report.messages
            ])
        }))
    };
    // The second search starts with the oldest thread, which the first one reaches last.
    let redact_oldest_thread = || {
        let config = ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token);
        let mut client = RequestClient::new(config, DEFAULT_TIMEOUT).unwrap();
        let skipped =
            Vec::from_iter((1..8).map(|index| format!("project/{index}").parse().unwrap()));
        let search = Search::new("project", SECRET, false);
        search_project(
            &mut client,
            &search,
            &skipped,
            [].into(),
            || (),
            |_| Continue(()),
        )
        .unwrap();
    };
    assert_eq!(run_search(&redact_oldest_thread), expected);
    assert!(run_search(&|| ()).is_empty());
}

#[test]
fn later_copies_are_redacted_in_every_form_and_after_a_failover_until_they_are_allowed() {
    const TEXT: &str = "sécret-Zq83hTbW01";
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "1"]).unwrap();
    let endpoint = Some(&cluster.get_endpoint());
    let ((directory, mut laptop), store) = (create_replica(endpoint), create_other_store());
    laptop.append_prompt(TEXT);
    laptop.sync();
    run_redact(store.path(), endpoint, &["--text", TEXT]);
    for index in 0..cluster.get_node_count() {
        cluster.kill_node(index).unwrap();
        cluster.restart_node(index).unwrap();
    }

    let message = laptop.append_prompt(&format!("sécret-Zq83hTbW0 {TEXT}"));
    laptop.create_file("key=sécret-TODO");
    laptop.sync();
    let version = laptop.splice_text(11, 4, "Zq83hTbW01");
    laptop.splice_text(4, 17, "removed");
    let encode_utf16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let imported = format!("a = {TEXT}\n");
    let entry = ManifestEntry {
        path: "imported".into(),
        mode: FileMode::Regular,
        blob: BlobId::compute(imported.as_bytes()),
        scalar_count: Some(imported.chars().count() as u32),
    };
    let mut library = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let result = library.write_batch(|transaction, batch| {
        batch.blobs.push((entry.blob, imported.clone().into()));
        let content = encode_utf16(&imported).into();
        transaction.create_binary_file("wide", content, FileMode::Regular)?;
        Ok::<_, cdg_client::Error>(transaction.import_tree("c0", vec![entry.clone()])?)
    });
    result.unwrap();
    sync_until_erased(&mut laptop, directory.path(), TEXT);
    let placeholder = "*".repeat(TEXT.chars().count());
    assert_eq!(
        laptop.request("get_message", json!({"message": message}))["text"],
        format!("sécret-Zq83hTbW0 {placeholder}")
    );
    assert_eq!(
        laptop.request("read_file", json!({"path": PATH, "version": version}))["text"],
        format!("key={placeholder}")
    );
    let (head, expected) = (
        library.get_head().unwrap(),
        imported.replace(TEXT, &placeholder),
    );
    let contents = ["imported", "wide"]
        .map(|path| library.get_document().read_file_bytes(&head, path).unwrap());
    assert_eq!(contents, [expected.as_bytes(), &encode_utf16(&expected)]);

    // Random text still exceeds MAX_PIECE_BYTES after compression.
    let padding = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(1), 2 * MAX_PIECE_BYTES);
    let large_message = laptop.append_prompt(&format!("{TEXT}{padding}{TEXT}"));
    let stale_directory = copy_store(directory.path());
    sync_until_erased(&mut laptop, directory.path(), TEXT);
    let assert_large_message_erased = |replica: &mut RpcProcess| {
        let message = replica.request("get_message", json!({"message": large_message}));
        assert!(message["text"] == format!("{placeholder}{padding}{placeholder}"));
    };
    assert_large_message_erased(&mut laptop);

    // The stale store has an unacknowledged, unredacted duplicate of the large message. Only its
    // new copy, whose erasure shows that a scan has run, may get a redaction.
    let count_redactions = || {
        let mut library = Replica::open(directory.path(), THREAD, "joelle").unwrap();
        library.get_document().get_redaction_count()
    };
    let redaction_count = count_redactions();
    let mut stale = start_replica(stale_directory.path(), endpoint);
    sync_until_erased(&mut stale, stale_directory.path(), TEXT);
    assert_large_message_erased(&mut stale);
    laptop.sync();
    assert_eq!(count_redactions(), redaction_count);
    stale.append_prompt(TEXT);
    sync_until_erased(&mut stale, stale_directory.path(), TEXT);
    laptop.sync();
    assert_eq!(count_redactions(), redaction_count + 1);

    // The scan that erases the second secret would also erase the allowed text.
    let mut allow = create_command("redact", store.path());
    cluster
        .get_endpoint()
        .apply_to(allow.args(["--allow", "--text", TEXT]));
    cdg_testkit::run_command(&mut allow).unwrap();
    laptop.append_prompt(SECRET);
    run_redact(directory.path(), endpoint, &["--text", SECRET]);
    laptop.splice_text(0, 0, &format!("{TEXT} {SECRET} "));
    sync_until_erased(&mut laptop, directory.path(), SECRET);
    assert!(laptop.read_text().starts_with(&format!("{TEXT} *")));
    assert_erased_from_nodes(&cluster);
}

#[test]
fn thread_only_erases_later_copies_in_its_thread_until_any_thread_allows_them() {
    const TEXT: &str = "thread-secret";
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "1"]).unwrap();
    let endpoint = cluster.get_endpoint();
    let (directory, mut replica) = create_replica(Some(&endpoint));
    let other_store = create_other_store();
    let mut other = cluster.start_replica("other", "project/other").unwrap();
    replica.append_prompt(&format!("{TEXT} {SECRET}"));
    for arguments in [&["--text", SECRET][..], &["--text", TEXT, "--thread-only"]] {
        run_redact(directory.path(), Some(&endpoint), arguments);
    }
    // Once a second scan has erased `SECRET`, all redactions of the first one are committed.
    let is_copy_kept = |replica: &mut RpcProcess| {
        let read_text = |replica: &mut RpcProcess, message: &Value| {
            replica.sync();
            replica.request("get_message", json!({"message": message}))["text"].to_string()
        };
        let [message, _] = [TEXT, ""].map(|text| {
            let message = replica.append_prompt(&format!("{text} {SECRET}"));
            let probe = || (!read_text(replica, &message).contains(SECRET)).then_some(());
            wait_until("the scan erases the secret", DEFAULT_TIMEOUT, probe).unwrap();
            message
        });
        read_text(replica, &message).contains(TEXT)
    };
    let content = [b"\xff", TEXT.as_bytes()].concat();
    let mut library = Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let result = library.write(|transaction| {
        transaction.create_binary_file("shared.bin", content.clone().into(), FileMode::Regular)
    });
    result.unwrap();
    assert!(!is_copy_kept(&mut replica));
    assert!(is_copy_kept(&mut other));
    let shared_blob = library.get_store().read_blob(BlobId::compute(&content));
    assert_eq!(shared_blob.unwrap().unwrap(), content);
    let mut allow = create_command("redact", other_store.path());
    endpoint.apply_to(allow.args(["--allow", "--text", TEXT]));
    cdg_testkit::run_command(&mut allow).unwrap();
    assert!(is_copy_kept(&mut replica));
    run_redact(
        directory.path(),
        Some(&endpoint),
        &["--text", TEXT, "--thread-only"],
    );
    assert!(!is_copy_kept(&mut replica));
}

#[test]
#[cfg_attr(not(target_os = "linux"), ignore = "it reads /proc")]
fn a_paused_index_worker_does_not_stop_the_scan() {
    use cdg_testkit::{Signal, send_signal};
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (directory, mut replica) = create_replica(Some(&endpoint));
    replica.append_prompt(SECRET);
    run_redact(directory.path(), Some(&endpoint), &["--text", SECRET]);
    replica.append_prompt(SECRET);
    sync_until_erased(&mut replica, directory.path(), SECRET);

    let read_text = |path: std::path::PathBuf| std::fs::read_to_string(path).unwrap_or_default();
    let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.get_node(0).pid)).unwrap();
    let children = String::from_iter(
        tasks
            .flatten()
            .map(|task| read_text(task.path().join("children"))),
    );
    let is_worker =
        |pid: &&str| read_text(format!("/proc/{pid}/cmdline").into()).contains("serve-index");
    let worker_pid = children
        .split_whitespace()
        .find(is_worker)
        .unwrap()
        .parse()
        .unwrap();
    send_signal(worker_pid, Signal::Stop);
    let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        cluster.create_command().arg("threads").output().unwrap();
        replica.append_prompt(SECRET);
        sync_until_erased(&mut replica, directory.path(), SECRET);
    }));
    send_signal(worker_pid, Signal::Continue);
    assert!(result.is_ok());
}
