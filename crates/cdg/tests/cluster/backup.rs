//! `cdg backup` and `cdg cluster restore`.

use std::process::Command;

use cdg_client::{Replica, Store};
use cdg_delta::{BlobId, FileMode};
use cdg_testkit::{DEFAULT_TIMEOUT, run_command, wait_until};
use serde_json::Value;

pub use crate::backup_commands::{back_up_cluster, restore_cluster};
use crate::failover::check_uploads_during;
use crate::support::{
    Client, THREAD, create_command, create_token, download_messages, expect_command_error,
    generate_text, start_cluster, start_tls_cluster, upload_message,
};

#[test]
fn restore_keeps_tokens_and_replicas_upload_what_the_backup_lacks() {
    let cluster = start_tls_cluster();
    let backup_directory = cluster.get_scratch_path("backup");
    let alice = create_token(&cluster, "--user alice --role project=write");
    let mut client = Client::start(&alice, THREAD);
    for _ in 0..40 {
        client
            .append_message(&generate_text(400_000))
            .sync_thread()
            .unwrap();
    }
    let full_bytes = back_up_cluster(&cluster, &backup_directory)["downloaded_bytes"]
        .as_u64()
        .unwrap();
    client
        .append_message("before the second backup")
        .sync_thread()
        .unwrap();
    let incremental_bytes = back_up_cluster(&cluster, &backup_directory)["downloaded_bytes"]
        .as_u64()
        .unwrap();
    assert!(
        incremental_bytes < full_bytes / 5,
        "{incremental_bytes} of {full_bytes} bytes"
    );
    let backed_up_messages = client.list_messages();
    client
        .append_message("after the last backup")
        .sync_thread()
        .unwrap();

    let restored = restore_cluster(&cluster, &backup_directory, 3);
    let alice = restored.get_endpoint().with_token(&alice.token);
    // No old disk can show that the token was not revoked.
    expect_command_error(
        &mut create_command(&alice, "threads --timeout 3s"),
        "suspended the token",
    );
    run_command(&mut create_command(
        &restored.get_endpoint(),
        "token enable --all",
    ))
    .unwrap();
    assert!(download_messages(&alice, THREAD) == backed_up_messages);
    upload_message(&alice, THREAD, "after the restore");

    client.process.close().unwrap();
    let mut client = Client::open_store(client.store, &alice, THREAD);
    let report = client.sync_thread().unwrap();
    assert_eq!(
        (
            report["uploaded_count"].as_u64(),
            report["downloaded_count"].as_u64()
        ),
        (Some(1), Some(1))
    );
    let messages = download_messages(&alice, THREAD);
    assert!(messages.len() == backed_up_messages.len() + 2 && messages == client.list_messages());
}

#[test]
fn a_replica_returns_the_removal_of_a_fingerprint_that_the_backup_holds() {
    let (cluster, texts) = (start_cluster(), ["allowed-text", "second-secret"]);
    let (endpoint, backup_directory) = (cluster.get_endpoint(), cluster.get_scratch_path("backup"));
    let mut client = Client::start(&endpoint, THREAD);
    let store = client.store.path().to_owned();
    let run_redact = |endpoint: &_, arguments: &str| {
        let mut command = create_command(endpoint, &format!("redact --text {arguments} --store"));
        run_command(command.arg(&store)).unwrap();
    };
    // Returns the last message, once a scan has erased `secret` in it.
    let upload_texts = |client: &mut Client, secret: &str| {
        client.append_message(&texts.join(" "));
        let probe = || {
            client.sync_thread().unwrap();
            (client.list_messages().pop()).filter(|text| !text.contains(secret))
        };
        wait_until("the scan erases the secret", DEFAULT_TIMEOUT, probe).unwrap()
    };
    client.append_message(&texts.join(" "));
    texts.iter().for_each(|text| run_redact(&endpoint, text));
    back_up_cluster(&cluster, &backup_directory);
    client.append_message(texts[0]);
    run_redact(&endpoint, "allowed-text");
    run_redact(&endpoint, "allowed-text --allow");
    client.sync_thread().unwrap();
    client.process.close().unwrap();

    let restored = restore_cluster(&cluster, &backup_directory, 3);
    let endpoint = restored.get_endpoint();
    let mut client = Client::open_store(client.store, &endpoint, THREAD);
    assert_eq!(
        upload_texts(&mut client, texts[1]),
        "allowed-text *************"
    );
    let mut other_client = Client::start(&endpoint, &format!("{THREAD}/other"));
    assert_eq!(
        upload_texts(&mut other_client, texts[1]),
        "allowed-text *************"
    );

    run_redact(&endpoint, "allowed-text");
    assert_eq!(
        upload_texts(&mut client, texts[0]),
        "************ *************"
    );
}

#[test]
fn backup_under_load_restores_a_prefix_to_a_larger_cluster() {
    let cluster = start_cluster();
    let backup_directory = cluster.get_scratch_path("backup");
    let mut earlier_messages = Vec::new();
    check_uploads_during(&cluster, |wait_for_uploads| {
        back_up_cluster(&cluster, &backup_directory);
        wait_for_uploads();
        earlier_messages = download_messages(&cluster.get_endpoint(), THREAD);
        cluster
            .kill_node(cluster.find_host(THREAD).unwrap())
            .unwrap();
        back_up_cluster(&cluster, &backup_directory);
    });
    let all_messages = download_messages(&cluster.get_endpoint(), THREAD);

    let restored = restore_cluster(&cluster, &backup_directory, 4);
    let messages = download_messages(&restored.get_endpoint(), THREAD);
    assert!(messages.starts_with(&earlier_messages) && all_messages.starts_with(&messages));
}

#[test]
fn replica_of_another_thread_erases_a_restored_blob_again() {
    let cluster = start_cluster();
    let backup_directory = cluster.get_scratch_path("backup");
    let files: [(_, &[u8]); 2] = [("range.bin", b"\xff secret"), ("whole.bin", b"\xff key")];
    let [redactor, mut holder] = ["project/other", THREAD].map(|thread| {
        let mut client = Client::start(&cluster.get_endpoint(), thread);
        client.append_message("first");
        let mut replica = Replica::open(client.store.path(), thread, "alice").unwrap();
        for (path, content) in files {
            (replica.write(|transaction| {
                transaction.create_binary_file(path, content.into(), FileMode::Regular)
            }))
            .unwrap();
        }
        client.sync_thread().unwrap();
        client
    });
    back_up_cluster(&cluster, &backup_directory);
    for target in ["range.bin --offset 2", "whole.bin"] {
        let mut command = create_command(
            &cluster.get_endpoint(),
            &format!("redact --path {target} --store"),
        );
        run_command(command.arg(redactor.store.path())).unwrap();
    }
    holder.sync_thread().unwrap();

    let restored = restore_cluster(&cluster, &backup_directory, 3);
    (Client::open_store(holder.store, &restored.get_endpoint(), THREAD).sync_thread()).unwrap();
    let mut reader = Client::start(&restored.get_endpoint(), THREAD);
    reader.sync_thread().unwrap();
    let store = Store::open_existing(reader.store.path()).unwrap();
    let contents = files.map(|(_, content)| store.read_blob(BlobId::compute(content)).unwrap());
    assert_eq!(contents, [Some(b"\xff ******"[..].into()), None]);
}

#[test]
fn restore_keeps_blobs_and_later_redactions_are_applied_again() {
    let cluster = start_cluster();
    let backup_directory = cluster.get_scratch_path("backup");
    let mut client = Client::start(&cluster.get_endpoint(), THREAD);
    client.append_message("password hunter2");
    let files: [(_, &[u8]); 2] = [("logo.bin", b"\xff logo"), ("key.bin", b"\xff key")];
    let [logo_blob, key_blob] = files.map(|(_, content)| BlobId::compute(content));
    for (path, content) in files {
        let mut replica = Replica::open(client.store.path(), THREAD, "alice").unwrap();
        replica
            .write(|transaction| {
                transaction.create_binary_file(path, content.into(), FileMode::Regular)
            })
            .unwrap();
    }
    client.sync_thread().unwrap();
    client.process.close().unwrap();
    back_up_cluster(&cluster, &backup_directory);
    // The text is too short for a fingerprint, so that command is incomplete.
    for (target, exit_code) in [("--text hunter2", 1), (&format!("--blob {key_blob}"), 0)] {
        let mut command =
            create_command(&cluster.get_endpoint(), &format!("redact {target} --store"));
        let output = command.arg(client.store.path()).output().unwrap();
        assert_eq!(output.status.code(), Some(exit_code), "{output:?}");
    }

    let restored = restore_cluster(&cluster, &backup_directory, 3);
    Client::open_store(client.store, &restored.get_endpoint(), THREAD)
        .sync_thread()
        .unwrap();
    let mut reader = Client::start(&restored.get_endpoint(), THREAD);
    reader.sync_thread().unwrap();
    assert_eq!(reader.list_messages()[0], "password *******");
    let store = Store::open_existing(reader.store.path()).unwrap();
    assert_eq!(store.read_blob(logo_blob).unwrap().unwrap(), files[0].1);

    // Values this short are not compressed, so the pages show what the nodes hold.
    let directory = restored.get_scratch_path("backup");
    back_up_cluster(&restored, &directory);
    let list_paths =
        |path: std::path::PathBuf| path.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let pages: Vec<u8> = list_paths(directory.join("pages"))
        .flat_map(list_paths)
        .flat_map(|path| std::fs::read(path).unwrap())
        .collect();
    let pages = String::from_utf8_lossy(&pages);
    assert_eq!(
        ["password", " logo", "hunter2", " key"].map(|text| pages.contains(text)),
        [true, true, false, false]
    );
}

#[test]
fn blob_that_is_erased_after_the_logs_were_copied_brings_its_delta() {
    let cluster = start_cluster();
    let (endpoint, directory) = (cluster.get_endpoint(), cluster.get_scratch_path("backup"));
    let (mut client, content) = (Client::start(&endpoint, THREAD), &b"\xff key"[..]);
    client.append_message("in the backup");
    Replica::open(client.store.path(), THREAD, "alice")
        .unwrap()
        .write(|transaction| {
            transaction.create_binary_file("key.bin", content.into(), FileMode::Regular)
        })
        .unwrap();
    client.sync_thread().unwrap();
    back_up_cluster(&cluster, &directory);
    let get_delta_count = |client: &mut Client| {
        client.call("get_status", serde_json::json!({}))["delta_count"]
            .as_u64()
            .unwrap()
    };
    let delta_count = get_delta_count(&mut client);

    // The next backup blocks after the logs, when it reads this page of the catalog from a pipe.
    let manifest = std::fs::read(directory.join("generations/1.json")).unwrap();
    let manifest: Value = serde_json::from_slice(&manifest).unwrap();
    let shards = manifest["shards"].as_array().unwrap();
    let shard = cdg_wire::get_thread_shard(&THREAD.parse().unwrap(), shards.len() as u32);
    let mut pages = shards[shard as usize].as_array().unwrap().iter();
    let page = pages.find(|page| page["start_key"] == "63").unwrap();
    let digest = page["digest"].as_str().unwrap();
    let path = directory.join(format!("pages/{}/{digest}", &digest[..2]));
    std::fs::remove_file(&path).unwrap();
    run_command(Command::new("mkfifo").arg(&path)).unwrap();
    let blob = BlobId::compute(content);
    std::thread::scope(|scope| {
        scope.spawn(|| back_up_cluster(&cluster, &directory));
        let _pipe = std::fs::File::create(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        client.append_message("too late").sync_thread().unwrap();
        let mut command = create_command(&endpoint, &format!("redact --blob {blob} --store"));
        run_command(command.arg(client.store.path())).unwrap();
    });

    let restored = restore_cluster(&cluster, &directory, 3);
    let mut reader = Client::start(&restored.get_endpoint(), THREAD);
    reader.sync_thread().unwrap();
    assert_eq!(get_delta_count(&mut reader), delta_count + 1);
    let store = Store::open_existing(reader.store.path()).unwrap();
    assert_eq!(store.read_blob(blob).unwrap(), None);
    assert!(!reader.list_messages().contains(&"too late".to_owned()));
    client.process.close().unwrap();
    Client::open_store(client.store, &restored.get_endpoint(), THREAD)
        .sync_thread()
        .unwrap();
    reader.sync_thread().unwrap();
    assert_eq!(get_delta_count(&mut reader), delta_count + 2);
}

#[test]
fn directory_of_another_cluster_is_neither_extended_nor_pruned() {
    let (cluster, other) = (start_cluster(), start_cluster());
    let directory = cluster.get_scratch_path("backup");
    upload_message(&cluster.get_endpoint(), THREAD, "text");
    back_up_cluster(&cluster, &directory);
    expect_command_error(
        create_command(&other.get_endpoint(), "backup --keep 1 --timeout 100s").arg(&directory),
        "belongs to cluster",
    );

    let restored = restore_cluster(&cluster, &directory, 3);
    assert_eq!(
        download_messages(&restored.get_endpoint(), THREAD),
        ["text"]
    );
    assert_eq!(back_up_cluster(&restored, &directory)["generation"], 2);
}
