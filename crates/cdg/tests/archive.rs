//! Object storage, against SeaweedFS. The tests show as ignored if that is not installed,
//! except under CI, where they fail.

#[path = "cluster/backup_commands.rs"]
mod backup_commands;
#[path = "cluster/support.rs"]
#[allow(dead_code, reason = "the cluster tests use the rest")]
mod support;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use cdg_faults::{RunOptions, SharedRole, record_local_cluster};
use cdg_host::archive::{ObjectPointer, is_pointer_key};
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_testkit::{
    Cluster, DEFAULT_TIMEOUT, LinkState, ObjectStorage, contains_bytes, run_command,
    run_json_command, search_files, wait_until,
};
use libtest_mimic::{Arguments, Trial};
use serde_json::json;

use crate::backup_commands::{back_up_cluster, restore_cluster};
use crate::support::{
    BINARY, Client, THREAD, create_command, download_messages, expect_command_error, generate_text,
    list_threads, start_cluster, upload_message,
};

const SHORT_DELAYS: &str = "idle_seconds = 1\ndeletion_delay_seconds = 1";
/// Nothing is archived or deleted any more.
const DEFAULT_DELAYS: &str = "";

type Check = fn(ObjectStorage);

fn main() {
    let tests: [(&str, Check); 10] = [
        (
            "idle_threads_leave_the_nodes_and_survive_a_rebuild",
            check_rebuild,
        ),
        (
            "an_outage_delays_no_upload_and_makes_archived_threads_unavailable",
            check_outage,
        ),
        (
            "missing_settings_and_bad_objects_make_a_thread_unavailable",
            check_bad_objects,
        ),
        (
            "a_sweep_during_an_outage_withholds_only_archived_threads",
            check_sweep_during_outage,
        ),
        (
            "nothing_is_archived_in_a_bucket_that_lacks_objects",
            check_other_bucket,
        ),
        (
            "invalid_settings_are_reported_without_the_secret",
            check_invalid_settings,
        ),
        ("archived_threads_are_counted_and_expire", check_retention),
        (
            "redaction_and_deletion_erase_the_keys_and_then_the_objects",
            check_erasure,
        ),
        (
            "a_backup_holds_each_object_once_and_restores_without_the_old_ones",
            check_backup,
        ),
        ("recorded_histories_satisfy_the_promises", check_fault_run),
    ];
    let is_ignored = !ObjectStorage::is_installed() && !cdg_testkit::is_ci();
    let trials = tests.map(|(name, check)| {
        let run_test = move || {
            check(ObjectStorage::start()?);
            Ok(())
        };
        Trial::test(name, run_test).with_ignored_flag(is_ignored)
    });
    libtest_mimic::run(&Arguments::from_args(), trials.into()).exit();
}

fn write_settings(cluster: &Cluster, text: &str) {
    let nodes = (0..cluster.get_node_count()).map(|index| cluster.get_node(index).config_file);
    for path in nodes.chain([cluster.get_data_directory().join("cluster.toml")]) {
        let temporary_path = path.with_file_name("archive.new");
        fs::write(&temporary_path, text).unwrap();
        fs::rename(temporary_path, path.with_file_name("archive.toml")).unwrap();
    }
}

fn sum_metric(cluster: &Cluster, name: &str) -> Option<u64> {
    (0..cluster.get_node_count())
        .map(|index| cluster.get_metric(index, name))
        .sum()
}

fn wait_for_metric(cluster: &Cluster, name: &str, expected: u64) {
    wait_until(&format!("{name} is {expected}"), DEFAULT_TIMEOUT, || {
        (sum_metric(cluster, name)? == expected).then_some(())
    })
    .unwrap();
}

/// Returns the log of a node that has logged `expected_text`.
fn wait_for_log(cluster: &Cluster, expected_text: &str) -> String {
    wait_until(
        &format!("a node logs {expected_text:?}"),
        DEFAULT_TIMEOUT,
        || {
            (0..cluster.get_node_count())
                .filter_map(|index| fs::read_to_string(cluster.get_node(index).log_file).ok())
                .find(|log| log.contains(expected_text))
        },
    )
    .unwrap()
}

/// Uploads one message of each size, and returns all texts of the thread.
fn upload_messages(cluster: &Cluster, thread: &str, sizes: &[usize]) -> Vec<String> {
    let mut client = Client::start(&cluster.get_endpoint(), thread);
    client.sync_thread().unwrap();
    for &size in sizes {
        let text = generate_text(size);
        client.append_message(&text).sync_thread().unwrap();
    }
    client.list_messages()
}

/// Empties the caches of the nodes.
fn restart_nodes(cluster: &Cluster) {
    (0..3).for_each(|index| cluster.restart_node(index).unwrap());
    cluster.wait_until_healthy().unwrap();
}

fn list_files(directory: &Path) -> Vec<std::path::PathBuf> {
    let prefixes = fs::read_dir(directory).unwrap();
    let files = prefixes.flat_map(|prefix| fs::read_dir(prefix.unwrap().path()).unwrap());
    files.map(|file| file.unwrap().path()).collect()
}

/// Reads the cluster's pointers from a new backup.
fn read_pointers(cluster: &Cluster) -> Vec<ObjectPointer> {
    let directory = tempfile::tempdir().unwrap();
    back_up_cluster(cluster, directory.path());
    let pages = list_files(&directory.path().join("pages")).into_iter();
    let pages = pages.map(|path| WriteBatch::decode(&fs::read(path).unwrap().into()).unwrap());
    (pages.flat_map(|page| page.operations))
        .filter_map(|operation| match operation {
            WriteOperation::Put { key, value } if is_pointer_key(&key) => {
                Some(ObjectPointer::decode(&value).unwrap())
            }
            _ => None,
        })
        .collect()
}

fn expect_unavailable(cluster: &Cluster, thread: &str, expected_text: &str) {
    let mut client = Client::start(&cluster.get_endpoint(), thread);
    let error = (client.process.call("sync", json!({"timeout_ms": 8000}))).unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("unavailable"), "{error}");
    assert!(error.to_string().contains(expected_text), "{error}");
}

fn check_rebuild(storage: ObjectStorage) {
    let (cluster, small_thread) = (start_cluster(), "project/small");
    let endpoint = cluster.get_endpoint();
    upload_message(&endpoint, small_thread, "stays on the nodes");
    upload_message(&endpoint, THREAD, "archived zeppelin");
    let sizes = [5_000, 300_000, 12_000_000, 12_000_000, 12_000_000, 100_000];
    let messages = upload_messages(&cluster, THREAD, &sizes);
    write_settings(&cluster, &storage.format_settings(SHORT_DELAYS));
    wait_for_metric(&cluster, "cdg_archive_objects", 2);
    assert_eq!(storage.list_objects().unwrap().len(), 2);

    // A restart ends the delay before the space is freed.
    restart_nodes(&cluster);
    cluster.wipe_node(0).unwrap();
    cluster.restart_node(0).unwrap();
    cluster.wait_until_healthy().unwrap();
    wait_until("the chunks have left the nodes", DEFAULT_TIMEOUT, || {
        let is_small = |index| cluster.get_metric(index, "cdg_segment_bytes") < Some(1 << 20);
        (0..3).all(is_small).then_some(())
    })
    .unwrap();

    // The rebuilt node serves the thread, and indexes it from the bucket.
    while cluster.find_host(THREAD).unwrap() != 0 {
        let host = cluster.find_host(THREAD).unwrap();
        cluster.stop_node(host).unwrap();
        if cluster.find_host(THREAD).unwrap() == 0 {
            break;
        }
        cluster.restart_node(host).unwrap();
        cluster.wait_until_healthy().unwrap();
    }
    assert!(download_messages(&endpoint, THREAD) == messages);
    wait_until("the search finds the prompt", DEFAULT_TIMEOUT, || {
        let output = run_command(&mut create_command(&endpoint, "search --json zeppelin"));
        output.ok()?.contains("archived zeppelin").then_some(())
    })
    .unwrap();
    assert_eq!(list_threads(&endpoint), [small_thread, THREAD]);
}

fn check_outage(storage: ObjectStorage) {
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "1"]).unwrap();
    let endpoint = cluster.get_endpoint();
    // More threads than a node has workers.
    let threads = Vec::from_iter((0..12).map(|index| format!("project/{index}")));
    let mut outdated = Client::start(&endpoint, &threads[0]);
    outdated.append_message("first").sync_thread().unwrap();
    let messages = Vec::from_iter(
        threads
            .iter()
            .map(|name| upload_messages(&cluster, name, &[50_000])),
    );
    let mut current = Client::start(&endpoint, &threads[1]);
    current.sync_thread().unwrap();
    write_settings(&cluster, &storage.format_settings(SHORT_DELAYS));
    wait_for_metric(&cluster, "cdg_archive_objects", 12);
    write_settings(&cluster, &storage.format_settings(DEFAULT_DELAYS));
    storage.set_state(LinkState::Silent);
    restart_nodes(&cluster);

    let host = cluster.find_host(THREAD).unwrap();
    let mut readers = Vec::from_iter(threads.iter().map(|name| Client::start(&endpoint, name)));
    let requests = Vec::from_iter(readers.iter_mut().map(|reader| {
        let params = json!({"timeout_ms": 100_000});
        reader.process.send_request("sync", params).unwrap()
    }));
    wait_until("the host has loaded the threads", DEFAULT_TIMEOUT, || {
        cluster
            .get_metric(host, "cdg_loaded_threads")
            .filter(|&count| count >= 12)
    })
    .unwrap();
    // A request to the silent bucket fails only after 10 s, so these finish while every read is waiting.
    upload_message(&endpoint, "project/new", "during the outage");
    current.append_message("appended").sync_thread().unwrap();
    assert_eq!(
        cluster.get_metric(host, "cdg_archive_errors_total"),
        Some(0)
    );

    // The index cannot read the thread that has changed, and still serves the others.
    wait_until("the search finds the new prompt", DEFAULT_TIMEOUT, || {
        let output = run_command(&mut create_command(&endpoint, "search --json outage"));
        output.ok()?.contains("during the outage").then_some(())
    })
    .unwrap();
    assert_eq!(sum_metric(&cluster, "cdg_index_restarts_total"), Some(0));

    storage.set_state(LinkState::Refusing);
    expect_unavailable(&cluster, &threads[2], "object storage is unavailable");
    let mut clone = create_command(&endpoint, &format!("clone --timeout 6 {}", threads[3]));
    expect_command_error(
        clone.arg(cluster.get_scratch_path("clone")),
        "object storage is unavailable",
    );
    outdated.append_message("from a client that is behind");
    let error = (outdated.process.call("sync", json!({"timeout_ms": 8000}))).unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("unavailable"), "{error}");
    assert_eq!(
        outdated.call("get_status", json!({}))["unacknowledged_count"],
        0
    );
    assert_eq!(list_threads(&endpoint).len(), 13);

    storage.set_state(LinkState::Connected);
    for ((reader, request), expected) in readers.iter_mut().zip(requests).zip(messages) {
        reader.process.wait_for_response(request).unwrap();
        let actual = reader.list_messages();
        assert!(expected.iter().all(|message| actual.contains(message)));
    }
}

fn check_bad_objects(storage: ObjectStorage) {
    let cluster = start_cluster();
    let messages = upload_messages(&cluster, THREAD, &[50_000]);
    let settings = storage.format_settings(SHORT_DELAYS);
    write_settings(&cluster, &settings.replace("test-secret", "wrong"));
    wait_until("a request has failed", DEFAULT_TIMEOUT, || {
        sum_metric(&cluster, "cdg_archive_errors_total").filter(|&count| count > 0)
    })
    .unwrap();
    assert!(download_messages(&cluster.get_endpoint(), THREAD) == messages);
    write_settings(&cluster, &settings);
    wait_for_metric(&cluster, "cdg_archive_objects", 1);
    let name = storage.list_objects().unwrap().pop_first().unwrap();

    storage.write_object(&name, &"x".repeat(100_000)).unwrap();
    restart_nodes(&cluster);
    expect_unavailable(&cluster, THREAD, "does not match its pointer");
    let mut backup = create_command(&cluster.get_endpoint(), "backup");
    expect_command_error(
        backup.arg(cluster.get_scratch_path("backup")),
        "does not match its pointer",
    );
    storage.delete_object(&name).unwrap();
    expect_unavailable(&cluster, THREAD, "not found");
    wait_for_metric(&cluster, "cdg_archive_missing_objects", 1);

    let get_path = |index| (cluster.get_node(index).config_file).with_file_name("archive.toml");
    (0..3).for_each(|index| fs::remove_file(get_path(index)).unwrap());
    expect_unavailable(&cluster, THREAD, "this node has no archive.toml");
    wait_for_log(&cluster, "this node has no archive.toml");
    for (text, expected) in [
        (
            settings.replace("access_key_id", "# access_key_id"),
            "access_key_id",
        ),
        (
            settings.replace("test-secret", ""),
            "secret_access_key must be",
        ),
        (settings.replace("http://", ""), "no http or https URL"),
    ] {
        fs::write(get_path(0), text).unwrap();
        cluster.kill_node(0).unwrap();
        let mut command = Command::new(BINARY);
        command.args(["serve", "--config"]);
        expect_command_error(command.arg(cluster.get_node(0).config_file), expected);
    }
}

fn check_sweep_during_outage(storage: ObjectStorage) {
    // Each failed scan takes 10 s, so those of these threads outlast a sync's timeout on four workers.
    const ARCHIVED_COUNT: usize = 60;
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "1"]).unwrap();
    let (endpoint, secret) = (cluster.get_endpoint(), "ZQXJKVWPYB-7340195862");
    // A search takes the newest threads first, so it does not reach this one.
    upload_message(&endpoint, THREAD, &format!("key {secret}"));
    for index in 0..ARCHIVED_COUNT {
        let text = format!("zeppelin {secret} {}", generate_text(50_000));
        upload_message(&endpoint, &format!("project/{index}"), &text);
    }
    let count_prompts = || {
        let mut command = create_command(&endpoint, "search --json --limit 100 zeppelin");
        Some(
            run_json_command(&mut command).ok()?["prompts"]
                .as_array()?
                .len(),
        )
    };
    wait_until("all prompts are indexed", DEFAULT_TIMEOUT, || {
        count_prompts().filter(|&count| count == ARCHIVED_COUNT)
    })
    .unwrap();
    write_settings(&cluster, &storage.format_settings(SHORT_DELAYS));
    wait_for_metric(&cluster, "cdg_archive_objects", ARCHIVED_COUNT as u64);
    storage.set_state(LinkState::Refusing);
    restart_nodes(&cluster);

    let mut client = Client::start(&endpoint, "project/redactor");
    client.append_message(secret).sync_thread().unwrap();
    let mut command = create_command(
        &endpoint,
        &format!("redact --no-wait --text {secret} --store"),
    );
    run_command(command.arg(client.store.path())).unwrap();
    // The query requests a scan of each thread that it has found.
    assert_eq!(count_prompts(), Some(0));
    let expected = format!("key {}", "*".repeat(secret.len()));
    assert_eq!(download_messages(&endpoint, THREAD), [expected]);
}

fn check_other_bucket(storage: ObjectStorage) {
    let cluster = Cluster::start_with_arguments(BINARY, &["--shards", "1"]).unwrap();
    upload_messages(&cluster, THREAD, &[50_000]);
    let settings = storage.format_settings(SHORT_DELAYS);
    write_settings(&cluster, &settings);
    wait_for_metric(&cluster, "cdg_archive_objects", 1);
    let names = storage.list_objects().unwrap();

    write_settings(&cluster, &format!("{settings}prefix = \"other\""));
    wait_for_metric(&cluster, "cdg_archive_missing_objects", 1);
    upload_messages(&cluster, "project/later", &[50_000]);
    wait_for_log(
        &cluster,
        "archives no thread while the bucket lacks objects",
    );
    wait_for_log(&cluster, THREAD);
    assert_eq!(storage.list_objects().unwrap(), names);

    write_settings(&cluster, &settings);
    wait_for_metric(&cluster, "cdg_archive_objects", 2);
    assert_eq!(sum_metric(&cluster, "cdg_archive_missing_objects"), Some(0));
}

fn check_invalid_settings(storage: ObjectStorage) {
    let (cluster, settings) = (start_cluster(), storage.format_settings(DEFAULT_DELAYS));
    let unquoted = settings.replace("\"test-secret\"", "test-secret");
    write_settings(&cluster, &unquoted);
    assert!(!wait_for_log(&cluster, "line 4: ").contains("test-secret"));
    cluster.kill_node(0).unwrap();
    for (text, expected) in [
        (unquoted, "line 4: "),
        (
            settings.replace("secret_access_key", "secret"),
            "unknown field",
        ),
        (
            settings.replace("http://", "http://user:test-secret@"),
            "user name or password",
        ),
    ] {
        write_settings(&cluster, &text);
        let mut command = Command::new(BINARY);
        command.args(["serve", "--config"]);
        let error = run_command(command.arg(cluster.get_node(0).config_file)).unwrap_err();
        let error = error.to_string();
        assert!(
            error.contains(expected) && !error.contains("test-secret"),
            "{error}"
        );
    }
}

fn check_retention(storage: ObjectStorage) {
    let cluster = start_cluster();
    let run_json = |arguments: &str| {
        let arguments = format!("{arguments} --json --timeout 100s");
        run_json_command(&mut create_command(&cluster.get_endpoint(), &arguments)).unwrap()
    };
    upload_messages(&cluster, THREAD, &[50_000]);
    let expected = run_json("usage");
    write_settings(&cluster, &storage.format_settings(SHORT_DELAYS));
    wait_for_metric(&cluster, "cdg_archive_objects", 1);
    assert_eq!(run_json("usage"), expected);
    run_json("retention set project 1s --yes --allow-short-period");
    wait_until("the object is deleted", DEFAULT_TIMEOUT, || {
        storage.list_objects().unwrap().is_empty().then_some(())
    })
    .unwrap();
    assert_eq!(run_json("usage")["total"]["thread_count"], 0);
}

fn check_erasure(storage: ObjectStorage) {
    let (cluster, secret) = (start_cluster(), "ZQXJKVWPYB-7340195862");
    let (endpoint, deleted_thread) = (cluster.get_endpoint(), "project/deleted");
    // The secret is in an inline chunk, and in one that has pieces.
    upload_message(&endpoint, THREAD, &format!("key {secret}"));
    upload_message(
        &endpoint,
        THREAD,
        &format!("key {secret} {}", generate_text(900_000)),
    );
    upload_messages(&cluster, deleted_thread, &[50_000]);
    write_settings(&cluster, &storage.format_settings("idle_seconds = 1"));
    wait_for_metric(&cluster, "cdg_archive_objects", 2);
    let (pointers, old_names) = (read_pointers(&cluster), storage.list_objects().unwrap());
    let directories = Vec::from_iter((0..3).map(|index| cluster.get_node(index).data_dir));
    let count_keys = || {
        let has_key = |key| directories.iter().any(|path| contains_bytes(path, key));
        (pointers.iter().filter(|pointer| has_key(&pointer.key))).count()
    };
    assert_eq!((count_keys(), old_names.len()), (2, 2));
    // The deletion of the archived chunks is still delayed.
    assert_eq!(search_files(&directories[0], &[secret]).len(), 1);

    let mut client = Client::start(&endpoint, THREAD);
    client.sync_thread().unwrap();
    let mut command = create_command(&endpoint, &format!("redact --text {secret} --store"));
    run_command(command.arg(client.store.path())).unwrap();
    storage.set_state(LinkState::Refusing);
    wait_for_metric(&cluster, "cdg_pending_erasures", 0);
    assert_eq!(count_keys(), 1);
    for directory in &directories {
        assert_eq!(search_files(directory, &[secret]), BTreeSet::new());
    }
    run_command(&mut create_command(
        &endpoint,
        &format!("threads delete --yes {deleted_thread}"),
    ))
    .unwrap();
    wait_for_metric(&cluster, "cdg_pending_erasures", 0);
    assert_eq!(count_keys(), 0);

    // Objects of other clusters and of later terms stay. An orphan of an earlier term does not.
    let shard_prefix = old_names.first().unwrap().rsplit_once('/').unwrap().0;
    let id = "00".repeat(16);
    let kept_names = [
        format!("other/0/0-{id}"),
        format!("{shard_prefix}/{}-{id}", u64::MAX),
    ];
    let orphan = format!("{shard_prefix}/0-{id}");
    for name in kept_names.iter().chain([&orphan]) {
        storage.write_object(name, "content").unwrap();
    }
    storage.set_state(LinkState::Connected);
    // An upload that the link has cut, or whose commit was refused, leaves further garbage.
    wait_until("the thread is archived again", DEFAULT_TIMEOUT, || {
        let stored_count = sum_metric(&cluster, "cdg_archive_stored_objects_total")?;
        (stored_count >= 3 && sum_metric(&cluster, "cdg_archive_objects")? == 1).then_some(())
    })
    .unwrap();
    let names = storage.list_objects().unwrap();
    assert!(names.is_superset(&old_names) && names.contains(&orphan));
    write_settings(&cluster, &storage.format_settings(SHORT_DELAYS));
    let names = wait_until("the garbage is deleted", DEFAULT_TIMEOUT, || {
        storage.list_objects().ok().filter(|names| names.len() <= 3)
    })
    .unwrap();
    assert!(names.len() == 3 && names.is_superset(&kept_names.into()));
    assert!(names.is_disjoint(&old_names) && !names.contains(&orphan));
    restart_nodes(&cluster);
    let messages = download_messages(&endpoint, THREAD);
    assert!(messages.len() == 2 && messages.iter().all(|text| text.starts_with("key *")));
    // Later passes keep the thread's object.
    upload_messages(&cluster, "project/later", &[50_000]);
    wait_for_metric(&cluster, "cdg_archive_objects", 2);
    let later_names = wait_until("one object is added", DEFAULT_TIMEOUT, || {
        storage.list_objects().ok().filter(|names| names.len() == 4)
    });
    assert!(later_names.unwrap().is_superset(&names));
}

fn check_backup(storage: ObjectStorage) {
    let (cluster, deleted_thread) = (start_cluster(), "project/deleted");
    let (endpoint, directory) = (cluster.get_endpoint(), cluster.get_scratch_path("backup"));
    let messages = upload_messages(&cluster, THREAD, &[50_000, 6_000_000]);
    upload_messages(&cluster, deleted_thread, &[50_000]);
    write_settings(&cluster, &storage.format_settings(SHORT_DELAYS));
    wait_for_metric(&cluster, "cdg_archive_objects", 2);
    let get_downloaded_bytes = |arguments: &str| {
        let mut command = create_command(&endpoint, &format!("backup --json {arguments}"));
        let report = run_json_command(command.arg(&directory)).unwrap();
        report["downloaded_bytes"].as_u64().unwrap()
    };
    assert!(get_downloaded_bytes("--keep 2") > 3_000_000);
    assert!(get_downloaded_bytes("--keep 2") < 10_000);

    run_command(&mut create_command(
        &endpoint,
        &format!("threads delete --yes {deleted_thread}"),
    ))
    .unwrap();
    for expected_count in [2, 1] {
        get_downloaded_bytes("--keep 2");
        assert_eq!(list_files(&directory.join("objects")).len(), expected_count);
    }
    let path = list_files(&directory.join("objects")).remove(0);
    let mut bytes = fs::read(&path).unwrap();
    bytes[2_500_000] ^= 1;
    fs::write(&path, bytes).unwrap();
    let create_restore_command = || {
        let mut command = Command::new(BINARY);
        command.args([
            "cluster",
            "restore",
            "--drill",
            "--node=127.0.0.1:10",
            "--backup",
        ]);
        command
            .arg(&directory)
            .arg("--output-dir")
            .arg(cluster.get_scratch_path("drill"));
        command
    };
    expect_command_error(&mut create_restore_command(), "pass --archive");
    let settings_path = cluster.get_data_directory().join("archive.toml");
    // A damaged object costs only its thread, and nothing if the replaced cluster's bucket has it.
    for (option, path, is_restored) in [
        ("--archive", &*settings_path, false),
        ("--previous-dir", settings_path.parent().unwrap(), true),
    ] {
        let old_names = storage.list_objects().unwrap();
        let output = create_restore_command()
            .arg(option)
            .arg(path)
            .output()
            .unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{errors}");
        assert_eq!(errors.contains("does not match its pointer"), !is_restored);
        let new_count = storage
            .list_objects()
            .unwrap()
            .difference(&old_names)
            .count();
        assert_eq!(new_count, usize::from(is_restored));
        fs::remove_dir_all(cluster.get_scratch_path("drill")).unwrap();
    }
    assert!(get_downloaded_bytes("--keep 2") > 3_000_000);

    (0..3).for_each(|index| cluster.kill_node(index).unwrap());
    let old_names = storage.list_objects().unwrap();
    old_names
        .iter()
        .for_each(|name| storage.delete_object(name).unwrap());
    let restored = restore_cluster(&cluster, &directory, 3);
    assert!(download_messages(&restored.get_endpoint(), THREAD) == messages);
    assert_eq!(list_threads(&restored.get_endpoint()), [THREAD]);
    let names = storage.list_objects().unwrap();
    assert!(names.len() == 1 && names.is_disjoint(&old_names));
    assert!(back_up_cluster(&restored, &directory)["downloaded_bytes"].as_u64() < Some(10_000));

    run_command(&mut create_command(
        &restored.get_endpoint(),
        &format!("threads delete --yes {THREAD}"),
    ))
    .unwrap();
    wait_for_metric(&restored, "cdg_archive_deleted_objects_total", 1);
}

fn check_fault_run(storage: ObjectStorage) {
    const FAULT_COUNT: usize = 6;
    const SEED_WITH_RESTORES: u64 = 100;
    let directory = tempfile::TempDir::with_prefix("cdg-faults-").unwrap();
    let options = RunOptions {
        binary: BINARY.into(),
        directory: directory.path().to_owned(),
        seed: SEED_WITH_RESTORES,
    };
    let result = record_local_cluster(&options, FAULT_COUNT, SharedRole::Admin, Some(storage));
    if let Err(error) = options.check_run(result) {
        panic!("the run in {:?} failed: {error:#}", directory.keep());
    }
}
