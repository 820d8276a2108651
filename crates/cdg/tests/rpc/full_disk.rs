//! On a full disk, every request gets an answer. A file size limit simulates that disk.

use cdg_client::{Batch, Replica, Store};
use cdg_testkit::Cluster;

use super::*;

/// Returns a `cdg SUBCOMMAND` that cannot extend a file beyond `byte_count`, or write to stderr.
fn create_limited_command(subcommand: &str, store: &Path, byte_count: u64) -> Command {
    let script = format!("trap '' XFSZ; exec prlimit --fsize={byte_count}: \"$@\" 2>/dev/full");
    let mut command = Command::new("sh");
    command.args(["-c", &script, "sh", BINARY, subcommand, "--store"]);
    command.arg(store).env_remove("CDG_SERVER");
    command
}

fn start_limited_replica(store: &Path, byte_count: u64, endpoint: Option<&Endpoint>) -> RpcProcess {
    let mut command = create_limited_command("rpc", store, byte_count);
    if let Some(endpoint) = endpoint {
        endpoint.apply_to(&mut command);
    }
    RpcProcess::start_command(command.args(["--thread", THREAD])).unwrap()
}

fn remove_limit(replica: &RpcProcess) {
    super::durability::limit_file_size(replica, rlimit::INFINITY);
}

#[test]
fn a_write_that_cannot_become_durable_is_refused_and_changes_nothing() {
    let (directory, mut replica) = create_replica(None);
    replica.create_file("saved");
    replica.close().unwrap();
    // Like an acknowledgement, this commit makes the next save continue on a new page.
    let metadata = vec![("key".into(), Some(vec![1]))];
    let store = Store::open_existing(directory.path()).unwrap();
    store
        .commit_unsynced(Batch {
            metadata,
            ..Batch::default()
        })
        .unwrap();

    let mut replica = start_limited_replica(directory.path(), 4096, None);
    let error = replica
        .call("remove_file", json!({"path": PATH}))
        .unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("storage"));
    assert_eq!(replica.read_text(), "saved");
    remove_limit(&replica);
    replica.splice_text(5, 0, " again");
    assert_eq!(
        start_replica(directory.path(), None).read_text(),
        "saved again"
    );
}

#[test]
fn a_sync_that_cannot_flush_or_store_its_download_fails_as_storage() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let (_directory, mut writer) = create_replica(Some(&endpoint));
    writer.create_file("saved");
    writer.sync();
    // Live sync does not fsync its downloads.
    let (directory, mut reader) = create_replica(Some(&endpoint));
    reader.request("connect", json!({}));
    let probe = || reader.call("read_file", json!({"path": PATH})).ok();
    cdg_testkit::wait_until("the file arrives", cdg_testkit::DEFAULT_TIMEOUT, probe).unwrap();
    reader.close().unwrap();

    let mut reader = start_limited_replica(directory.path(), 0, Some(&endpoint));
    for _ in 0..2 {
        for (method, parameters) in [("sync", json!({})), ("remove_file", json!({"path": PATH}))] {
            let error = reader.call(method, parameters).unwrap_err();
            assert_eq!(error.get_rpc_kind(), Some("storage"), "{error}");
        }
        assert_eq!(reader.read_text(), "saved");
        writer.splice_text(5, 0, "!");
        writer.sync();
    }
    remove_limit(&reader);
    reader.sync();
    assert_eq!(reader.read_text(), "saved!!");
}

#[test]
fn a_retried_write_that_cannot_be_flushed_fails_as_storage() {
    let (directory, mut replica) = create_replica(None);
    let parameters = json!({"path": PATH, "text": "saved", "request_id": "first"});
    let expected = replica.request("create_file", parameters.clone());
    let mut writer = Replica::open(directory.path(), THREAD, "ann").unwrap();
    writer.defer_flushes();
    writer
        .write(|transaction| transaction.create_file("b.txt", "", Default::default()))
        .unwrap();

    let mut replica = start_limited_replica(directory.path(), 0, None);
    let error = replica.call("create_file", parameters.clone()).unwrap_err();
    assert_eq!(error.get_rpc_kind(), Some("storage"));
    remove_limit(&replica);
    assert_eq!(replica.request("create_file", parameters), expected);
}

#[test]
fn verify_succeeds_without_space_for_snapshots() {
    let (directory, mut replica) = create_replica(None);
    replica.create_file("");
    let splices: Value = (0..50_000).map(|_| json!([0, 0, "k"])).collect();
    replica.request("edit_file", json!({"path": PATH, "splices": splices}));
    let expected = replica.get_state_hash();
    replica.close().unwrap();
    let mut command = create_limited_command("verify", directory.path(), 0);
    let report: Value = cdg_testkit::run_json_command(command.arg("--json")).unwrap();
    assert_eq!(report["hash"], expected["hash"]);
}
