//! Head views on real nodes, and behind mock nodes that alter them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use cdg_client::sync::head_views::protocol::{
    CatchUp, HeadViewRequest, Merger, MergerState, Operation, ViewHash, compute_view_hash,
};
use cdg_client::sync::{RequestClient, ServerConfig, SyncDriver, SyncError, Until};
use cdg_client::{Replica, Store};
use cdg_core::{BlameSpan, HeadView, HeadViewStatus, Options, Redaction, Source, Unit};
use cdg_delta::{FileMode, Role, TextRange};
use cdg_testkit::{CacheProcess, Cluster, DEFAULT_TIMEOUT, Endpoint, Signal, wait_until};
use cdg_wire::negotiation::{GREETING, GREETING_REPLY};
use cdg_wire::{
    ClientFrame, Refusal, Request, Response, ServerDecoder, ServerEncoder, ServerFrame,
};
use parking_lot::Mutex;
use rand::prelude::*;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::{BINARY, Client, THREAD, create_token, start_cluster};

const PATH: &str = "shared.txt";
const FORK_COUNT: u64 = 10;
const SPLICES_PER_FORK: u64 = 6_000;
/// A fetch gives up sooner, so an overloaded machine needs another sync.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(8);
/// The mock nodes forward a report this late, as a distant cluster would receive it.
const REPORT_DELAY: Duration = Duration::from_millis(200);
/// The view of a file without visible characters.
const EMPTY_FILE_VIEW: &[u8] = &[0; 5];

type FileContent = (String, Vec<BlameSpan>);

struct LibraryClient {
    replica: Replica,
    driver: SyncDriver,
    _directory: TempDir,
}

fn create_config(endpoint: &Endpoint) -> ServerConfig {
    ServerConfig {
        cache: endpoint.environment.get("CDG_CACHE").cloned(),
        ..ServerConfig::new(&endpoint.addresses.join(","), &endpoint.token)
    }
}

impl LibraryClient {
    fn sync_new_store(endpoint: &Endpoint, reads_head_views: bool) -> Self {
        let directory = TempDir::new().unwrap();
        let store = Store::open(directory.path(), THREAD).unwrap();
        let options = Options {
            reads_head_views,
            ..Options::default()
        };
        let replica = Replica::with_options(store.clone(), "joelle", options).unwrap();
        let driver =
            SyncDriver::start(create_config(endpoint), THREAD.parse().unwrap(), store).unwrap();
        driver.sync_until(Until::Files, DEFAULT_TIMEOUT).unwrap();
        Self {
            replica,
            driver,
            _directory: directory,
        }
    }

    /// Returns a new replica that has been offered a view, and has read nothing.
    fn sync_with_view(endpoint: &Endpoint) -> Self {
        let sync_new_store = || {
            let client = Self::sync_new_store(endpoint, true);
            let has_view = || client.get_status().is_available.then_some(());
            wait_until("the view arrives", ATTEMPT_TIMEOUT, has_view).ok()?;
            Some(client)
        };
        wait_until("a sync gets a view", DEFAULT_TIMEOUT, sync_new_store).unwrap()
    }

    fn get_status(&self) -> HeadViewStatus {
        self.replica.get_head_view_status()
    }

    fn read_file(&mut self) -> FileContent {
        let head = self.replica.get_head().unwrap();
        let document = self.replica.get_document();
        let spans = document.blame_file(&head, PATH, 0, None, Unit::Utf8);
        (document.read_file(&head, PATH).unwrap(), spans.unwrap())
    }
}

/// Uploads concurrent forks of one file, and returns their writer, which uses no view.
fn upload_forks(endpoint: &Endpoint) -> LibraryClient {
    let mut writer = LibraryClient::sync_new_store(endpoint, false);
    let (replica, mut rng) = (&mut writer.replica, StdRng::seed_from_u64(1));
    let create_file = |transaction: &mut cdg_client::Transaction| {
        transaction.append_message(Role::User, "Write the file", None, None)?;
        transaction.create_file(PATH, &"base téxt\n".repeat(1000), FileMode::Regular)
    };
    let ((), base) = replica.write_at(None, create_file).unwrap();
    for _ in 0..FORK_COUNT {
        replica.rotate_actor();
        let splices =
            Vec::from_iter((0..SPLICES_PER_FORK).map(|_| (rng.random_range(0..10_000), 1, "né")));
        let edit_file = |transaction: &mut cdg_client::Transaction| {
            transaction.edit_file(PATH, &splices, Unit::Scalar)
        };
        replica.write_at(Some(&base), edit_file).unwrap();
    }
    writer.driver.sync(DEFAULT_TIMEOUT).unwrap();
    writer
}

/// Makes one new replica of [`upload_forks`] worth a view.
fn lower_threshold(cluster: Cluster) -> Cluster {
    for index in 0..cluster.get_node_count() {
        let add_limit = |text| format!("{text}[limits]\nhead_view_min_deltas = 1000\n");
        cluster.edit_config(index, add_limit).unwrap();
        cluster.restart_node(index).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
    cluster
}

fn sum_metric(cluster: &Cluster, name: &str) -> u64 {
    let values = (0..cluster.get_node_count()).map(|index| cluster.get_metric(index, name));
    values.map(Option::unwrap).sum()
}

fn wait_for_mismatch_report(cluster: &Cluster) {
    let has_report = || (sum_metric(cluster, "cdg_head_view_mismatches_total") > 0).then_some(());
    wait_until("a mismatch is reported", DEFAULT_TIMEOUT, has_report).unwrap();
}

fn send_operation(
    endpoint: &Endpoint,
    node_id: Option<u64>,
    operation: Operation,
) -> Result<Bytes, SyncError> {
    let request = HeadViewRequest {
        thread: THREAD.to_owned(),
        node_id,
        operation,
    };
    let mut client = RequestClient::new(create_config(endpoint), DEFAULT_TIMEOUT)?;
    client.send_admin(json!({ "head_view": request }).to_string().into())
}

fn list_mergers(endpoint: &Endpoint) -> Vec<Merger> {
    serde_json::from_slice(&send_operation(endpoint, None, Operation::ListMergers).unwrap())
        .unwrap()
}

/// Answers for every node of a cluster. Sessions are redirected, and the nodes in `lying_ids` empty
/// every file of their views.
struct MockNodes {
    cluster: Endpoint,
    address: String,
    host_address: String,
    mergers: Vec<Merger>,
    lying_ids: Vec<u64>,
    /// Whether those nodes still report the hash of the true view.
    keeps_hashes: bool,
    wrong_views: Mutex<Vec<(ViewHash, Bytes)>>,
}

impl MockNodes {
    fn start(cluster: &Cluster, lying_indexes: &[usize], keeps_hashes: bool) -> Endpoint {
        let endpoint = cluster.get_endpoint();
        // With a third, two honest nodes could agree before the lying one answers.
        let mergers = list_mergers(&endpoint)[..2].to_vec();
        Self::start_with_mergers(cluster, endpoint, mergers, lying_indexes, keeps_hashes)
    }

    fn start_with_mergers(
        cluster: &Cluster,
        endpoint: Endpoint,
        mergers: Vec<Merger>,
        lying_indexes: &[usize],
        keeps_hashes: bool,
    ) -> Endpoint {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let nodes = Arc::new(Self {
            cluster: endpoint.clone(),
            address: listener.local_addr().unwrap().to_string(),
            host_address: cluster.get_node(cluster.find_host(THREAD).unwrap()).address,
            lying_ids: Vec::from_iter(lying_indexes.iter().map(|&index| mergers[index].node_id)),
            mergers,
            keeps_hashes,
            wrong_views: Mutex::default(),
        });
        let addresses = vec![nodes.address.clone()];
        std::thread::spawn(move || {
            for stream in listener.incoming().map_while(Result::ok) {
                let nodes = nodes.clone();
                std::thread::spawn(move || nodes.serve_connection(stream));
            }
        });
        Endpoint {
            addresses,
            ..endpoint
        }
    }

    fn serve_connection(&self, mut stream: TcpStream) -> Option<()> {
        let (mut decoder, mut encoder, mut input) = (
            ServerDecoder::default(),
            ServerEncoder::default(),
            BytesMut::new(),
        );
        stream.read_exact(&mut [0; GREETING.len()]).ok()?;
        stream.write_all(GREETING_REPLY).ok()?;
        loop {
            let frame = match decoder.decode_frame(&mut input).ok()? {
                Some(ClientFrame::Ping) => ServerFrame::Pong,
                Some(ClientFrame::Open(_) | ClientFrame::Route { .. }) => {
                    ServerFrame::Refused(Refusal::Redirect {
                        address: self.host_address.clone(),
                    })
                }
                Some(ClientFrame::Request {
                    id,
                    request: Request::Admin(payload),
                }) => ServerFrame::Response {
                    id,
                    result: Ok(Response::Admin(self.answer_request(&payload)?)),
                },
                Some(_) => continue,
                None => {
                    let mut buffer = [0; 4096];
                    let byte_count = stream.read(&mut buffer).ok().filter(|&count| count > 0)?;
                    input.extend_from_slice(&buffer[..byte_count]);
                    continue;
                }
            };
            let mut output = Vec::new();
            encoder.encode_frame(&frame, &mut output);
            stream.write_all(&output).ok()?;
        }
    }

    /// Returns the hash that a lying node reports for the true `hash`, and the size of its view.
    fn alter_view(&self, node_id: Option<u64>, hash: ViewHash) -> Option<(ViewHash, usize)> {
        let bytes = send_operation(&self.cluster, node_id, Operation::Read { hash, offset: 0 });
        let mut view = HeadView::decode(&bytes.ok()?).unwrap();
        (view.files.iter_mut()).for_each(|(_, bytes)| *bytes = EMPTY_FILE_VIEW.into());
        let bytes = view.encode();
        let hash = if self.keeps_hashes {
            hash
        } else {
            compute_view_hash(&bytes)
        };
        self.wrong_views.lock().push((hash, bytes.clone()));
        Some((hash, bytes.len()))
    }

    fn answer_request(&self, payload: &[u8]) -> Option<Bytes> {
        let request: Value = serde_json::from_slice(payload).ok()?;
        let Some(request) = request.get("head_view").cloned() else {
            let client = RequestClient::new(create_config(&self.cluster), DEFAULT_TIMEOUT);
            return client.ok()?.send_admin(payload.to_vec().into()).ok();
        };
        let HeadViewRequest {
            node_id, operation, ..
        } = serde_json::from_value(request).ok()?;
        if matches!(operation, Operation::ReportMismatch { .. }) {
            std::thread::sleep(REPORT_DELAY);
        }
        let is_lying = node_id.is_some_and(|id| self.lying_ids.contains(&id));
        if let (true, Operation::Read { hash, .. }) = (is_lying, &operation) {
            let views = self.wrong_views.lock();
            return Some(views.iter().find(|view| view.0 == *hash)?.1.clone());
        }
        let response = send_operation(&self.cluster, node_id, operation.clone()).ok()?;
        let altered = match operation {
            Operation::ListMergers => {
                let mut mergers = self.mergers.clone();
                (mergers.iter_mut()).for_each(|merger| merger.address = Some(self.address.clone()));
                json!(mergers)
            }
            Operation::Poll { .. } | Operation::BuildView { .. } if is_lying => {
                let mut state = serde_json::from_slice(&response).unwrap();
                if let MergerState::Ready(summary) = &mut state {
                    let (hash, byte_count) = self.alter_view(node_id, summary.hash)?;
                    if !self.keeps_hashes {
                        (summary.hash, summary.byte_count) = (hash, byte_count);
                    }
                }
                json!(state)
            }
            _ => return Some(response),
        };
        Some(altered.to_string().into())
    }
}

#[test]
fn a_replica_reads_and_edits_through_a_view_and_then_confirms_it() {
    let cluster = lower_threshold(start_cluster());
    let mut writer = upload_forks(&cluster.get_endpoint());
    let mut reader = LibraryClient::sync_with_view(&cluster.get_endpoint());
    assert!(reader.read_file() == writer.read_file());
    let edit_file = |transaction: &mut cdg_client::Transaction| {
        transaction.edit_file(PATH, &[(7, 20, "edit")], Unit::Scalar)
    };
    reader.replica.write(edit_file).unwrap();
    let edited = reader.read_file();
    assert_eq!(reader.get_status().unconfirmed_file_count, 1);

    while reader.replica.prepare_merges().unwrap() {}
    let status = reader.get_status();
    assert_eq!(
        (
            status.used_file_count,
            status.unconfirmed_file_count,
            status.has_mismatch
        ),
        (1, 0, false)
    );
    reader.driver.sync(DEFAULT_TIMEOUT).unwrap();
    writer.driver.sync(DEFAULT_TIMEOUT).unwrap();
    assert!(reader.read_file() == edited && writer.read_file() == edited);
}

#[test]
fn a_read_of_all_files_gets_the_view_of_its_own_version() {
    let cluster = lower_threshold(start_cluster());
    let endpoint = cluster.get_endpoint();
    let mut writer = upload_forks(&endpoint);
    let base = writer.replica.get_head().unwrap()[0];
    let mut read_later_version = || {
        let mut reader = LibraryClient::sync_with_view(&endpoint);
        writer.replica.rotate_actor();
        let edit_file = |transaction: &mut cdg_client::Transaction| {
            transaction.edit_file(PATH, &[(0, 5, "concurrent")], Unit::Scalar)
        };
        writer.replica.write_at(Some(&[base]), edit_file).unwrap();
        writer.driver.sync(DEFAULT_TIMEOUT).unwrap();
        reader.driver.sync(DEFAULT_TIMEOUT).unwrap();
        let head = reader.replica.get_head().unwrap();
        let document = reader.replica.get_document();
        // It stands for the time that the small files take.
        document.map_files(&head, |_| Ok(())).unwrap();
        let has_view = || {
            document
                .get_source()
                .get_head_view()
                .filter(|view| view.key.version == head)
        };
        wait_until("the view arrives", ATTEMPT_TIMEOUT, has_view).ok()?;
        assert!(reader.read_file() == writer.read_file());
        Some(reader)
    };
    let mut reader = wait_until(
        "a read gets its view",
        DEFAULT_TIMEOUT,
        &mut read_later_version,
    )
    .unwrap();
    let status = reader.replica.confirm_head_view().unwrap();
    assert_eq!((status.used_file_count, status.has_mismatch), (1, false));
}

#[test]
fn rpc_uses_a_view_and_confirms_it_in_the_background() {
    let cluster = lower_threshold(start_cluster());
    let (expected, _) = upload_forks(&cluster.get_endpoint()).read_file();
    let get_status = |client: &mut Client| client.call("get_status", json!({}))["head_view"].take();
    // The process merges by itself once it is idle, so a slow view goes unused.
    let read_through_view = || {
        let mut client = Client::start(&cluster.get_endpoint(), THREAD);
        client.call("sync", json!({"until": "files"}));
        let has_view = || (get_status(&mut client)["is_available"] == true).then_some(());
        wait_until("the view arrives", ATTEMPT_TIMEOUT, has_view).ok()?;
        assert!(client.call("read_file", json!({"path": PATH}))["text"] == expected);
        (get_status(&mut client)["used_file_count"] == 1).then_some(client)
    };
    let mut client = wait_until("a read uses a view", DEFAULT_TIMEOUT, read_through_view).unwrap();
    let is_confirmed =
        || Some(get_status(&mut client)).filter(|status| status["unconfirmed_file_count"] == 0);
    let status = wait_until("the view is confirmed", DEFAULT_TIMEOUT, is_confirmed).unwrap();
    assert_eq!(status["has_mismatch"], false);
}

#[test]
fn the_view_of_one_lying_node_is_reported_and_not_used() {
    for lying_index in [0, 1] {
        let cluster = lower_threshold(start_cluster());
        let expected = upload_forks(&cluster.get_endpoint()).read_file();
        let endpoint = MockNodes::start(&cluster, &[lying_index], false);
        let sync_until_report = || {
            let reader = LibraryClient::sync_new_store(&endpoint, true);
            let has_report =
                || (sum_metric(&cluster, "cdg_head_view_mismatches_total") > 0).then_some(());
            wait_until("a mismatch is reported", ATTEMPT_TIMEOUT, has_report).ok()?;
            Some(reader)
        };
        let mut reader = wait_until(
            "a replica compares hashes",
            DEFAULT_TIMEOUT,
            sync_until_report,
        )
        .unwrap();
        assert!(reader.read_file() == expected);
        assert_eq!(reader.get_status(), HeadViewStatus::default());
    }
}

#[test]
fn the_view_of_one_lying_node_among_three_is_never_used() {
    let cluster = lower_threshold(start_cluster());
    let expected = upload_forks(&cluster.get_endpoint()).read_file();
    for lying_index in 0..3 {
        let endpoint = cluster.get_endpoint();
        let list_all = || Some(list_mergers(&endpoint)).filter(|mergers| mergers.len() == 3);
        let mergers = wait_until("no node is suspected", DEFAULT_TIMEOUT, list_all).unwrap();
        let endpoint =
            MockNodes::start_with_mergers(&cluster, endpoint, mergers, &[lying_index], false);
        // Either the honest nodes agree first, or the replica reports the difference.
        let sync_until_outcome = || {
            let count_reports = || sum_metric(&cluster, "cdg_head_view_mismatches_total");
            let report_count = count_reports();
            let reader = LibraryClient::sync_new_store(&endpoint, true);
            let has_outcome = || {
                (reader.get_status().is_available || count_reports() > report_count).then_some(())
            };
            wait_until("a replica compares hashes", ATTEMPT_TIMEOUT, has_outcome).ok()?;
            Some(reader)
        };
        let mut reader = wait_until("a fetch ends", DEFAULT_TIMEOUT, sync_until_outcome).unwrap();
        assert!(reader.read_file() == expected);
        assert!(!reader.replica.confirm_head_view().unwrap().has_mismatch);
    }
}

#[test]
fn bytes_without_the_agreed_hash_are_read_from_the_other_node() {
    let cluster = lower_threshold(start_cluster());
    let expected = upload_forks(&cluster.get_endpoint()).read_file();
    let endpoint = MockNodes::start(&cluster, &[0], true);
    // Each replica reads first from a random node.
    for _ in 0..6 {
        let mut reader = LibraryClient::sync_with_view(&endpoint);
        assert!(reader.read_file() == expected);
        assert_eq!(reader.get_status().used_file_count, 1);
    }
}

#[test]
fn the_view_of_two_wrong_nodes_is_dropped_and_reported_after_the_own_merge() {
    let cluster = lower_threshold(start_cluster());
    let mut writer = upload_forks(&cluster.get_endpoint());
    let endpoint = MockNodes::start(&cluster, &[0, 1], false);
    let mut reader = LibraryClient::sync_with_view(&endpoint);
    assert_eq!(reader.read_file().0, "");
    let head = writer.replica.get_head().unwrap();
    let compute_hash = |client: &mut LibraryClient| {
        client
            .replica
            .get_document()
            .compute_file_hash(&head)
            .unwrap()
    };
    assert_eq!(compute_hash(&mut reader), compute_hash(&mut writer));
    assert!(reader.read_file() == writer.read_file());
    let status = reader.get_status();
    assert!(status.has_mismatch && !status.is_available);
    wait_for_mismatch_report(&cluster);
}

#[test]
fn dropping_a_replica_completes_the_report_of_a_wrong_view() {
    let cluster = lower_threshold(start_cluster());
    upload_forks(&cluster.get_endpoint());
    let mut reader = LibraryClient::sync_with_view(&MockNodes::start(&cluster, &[0, 1], false));
    assert_eq!(reader.read_file().0, "");
    // A short-lived process exits at this point.
    drop(reader.replica);
    assert!(sum_metric(&cluster, "cdg_head_view_mismatches_total") > 0);
}

#[test]
fn a_state_hash_saves_no_snapshot_of_a_wrong_view() {
    let cluster = lower_threshold(start_cluster());
    let mut writer = upload_forks(&cluster.get_endpoint());
    let mut reader = LibraryClient::sync_with_view(&MockNodes::start(&cluster, &[0, 1], false));
    assert_eq!(reader.read_file().0, "");
    reader.driver.sync(DEFAULT_TIMEOUT).unwrap();
    let head = writer.replica.get_head().unwrap();
    let compute_hash =
        |replica: &mut Replica| replica.get_document().compute_state_hash(&head).unwrap();
    let expected = compute_hash(&mut writer.replica);
    assert_eq!(compute_hash(&mut reader.replica), expected);
    assert!(reader.get_status().has_mismatch);
    let report = cdg_client::verify_store(reader.replica.get_store()).unwrap();
    assert!(report.snapshot_count > 0 && !report.has_state_mismatch);
}

#[test]
fn a_redaction_ends_the_use_of_earlier_views() {
    let cluster = lower_threshold(start_cluster());
    let mut writer = upload_forks(&cluster.get_endpoint());
    let [mut unread, mut read] =
        [(); 2].map(|()| LibraryClient::sync_with_view(&cluster.get_endpoint()));
    let original = read.read_file();
    let ranges = original.1[..50].iter().map(|span| TextRange {
        delta: span.delta,
        offset: 0,
        length: 1,
    });
    let redaction = Redaction {
        ranges: ranges.collect(),
        ..Redaction::default()
    };
    (writer
        .replica
        .write(|transaction| transaction.redact(redaction.clone())))
    .unwrap();
    writer.driver.sync(DEFAULT_TIMEOUT).unwrap();
    let expected = writer.read_file();
    assert!(expected.0 != original.0);
    for (client, used_file_count) in [(&mut unread, 0), (&mut read, 1)] {
        client.driver.sync(DEFAULT_TIMEOUT).unwrap();
        assert!(client.read_file() == expected);
        let status = client.replica.confirm_head_view().unwrap();
        assert_eq!(
            (status.used_file_count, status.has_mismatch),
            (used_file_count, false)
        );
    }
    let read_new_view = || {
        let mut client = LibraryClient::sync_with_view(&cluster.get_endpoint());
        assert!(client.read_file() == expected);
        (client.get_status().used_file_count == 1).then_some(())
    };
    wait_until("a view has the redaction", DEFAULT_TIMEOUT, read_new_view).unwrap();
}

#[test]
fn the_remaining_nodes_compute_views_after_a_merger_has_died() {
    let cluster = lower_threshold(start_cluster());
    let endpoint = cluster.get_endpoint();
    let expected = upload_forks(&endpoint).read_file();
    let address = list_mergers(&endpoint).remove(0).address.unwrap();
    let index = endpoint
        .addresses
        .iter()
        .position(|other| *other == address);
    cluster.kill_node(index.unwrap()).unwrap();
    assert!(LibraryClient::sync_new_store(&endpoint, true).read_file() == expected);
    let mut reader = LibraryClient::sync_with_view(&endpoint);
    assert!(reader.read_file() == expected);
    assert_eq!(reader.get_status().used_file_count, 1);
}

#[test]
fn a_paused_follower_does_not_delay_the_view_of_the_other_two_nodes() {
    let cluster = lower_threshold(start_cluster());
    let mut endpoint = cluster.get_endpoint();
    let expected = upload_forks(&endpoint).read_file();
    let mergers = list_mergers(&endpoint);
    let address = mergers[0].address.as_ref().unwrap();
    let index = endpoint.addresses.iter().position(|other| other == address);
    endpoint.addresses.remove(index.unwrap());
    // The mock keeps listing the node, as the cluster does until it suspects it.
    let endpoint = MockNodes::start_with_mergers(&cluster, endpoint, mergers, &[], false);
    cluster.pause_node(index.unwrap());
    let mut reader = LibraryClient::sync_with_view(&endpoint);
    assert!(reader.read_file() == expected);
    assert_eq!(reader.get_status().used_file_count, 1);
}

#[test]
fn one_node_offers_no_view_and_a_small_catch_up_starts_no_merger() {
    let single_node = lower_threshold(Cluster::start(BINARY, 1).unwrap());
    assert!(list_mergers(&single_node.get_endpoint()).is_empty());

    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    upload_forks(&endpoint);
    let poll_merger = |id, unacknowledged_count| {
        let catch_up = CatchUp {
            id,
            acknowledged_count: 0,
            unacknowledged_count,
            last_unacknowledged_id: None,
        };
        let poll = Operation::Poll { catch_up };
        serde_json::from_slice::<MergerState>(&send_operation(&endpoint, Some(1), poll).unwrap())
            .unwrap()
    };
    assert!(poll_merger(0, 0) == MergerState::Idle);
    assert!(poll_merger(1, 50_000) == MergerState::Idle);
    let backlog_count = send_operation(&endpoint, Some(1), Operation::CountBacklogDeltas);
    assert_eq!(backlog_count.unwrap(), "50000");
    assert!((2..20).any(|id| poll_merger(id, 50_000) != MergerState::Idle));
}

#[test]
fn views_need_the_read_role() {
    let cluster = start_cluster();
    let endpoint = create_token(&cluster, "--user ann --role other=read");
    let result = send_operation(&endpoint, None, Operation::ListMergers);
    assert!(matches!(result, Err(SyncError::Unauthorized(_))));
}

#[test]
fn replicas_share_a_view_through_their_cache_and_do_without_a_paused_one() {
    let (cluster, cache) = (
        lower_threshold(start_cluster()),
        CacheProcess::start(BINARY, &[]).unwrap(),
    );
    let expected = upload_forks(&cluster.get_endpoint()).read_file();
    let endpoint = (cluster.get_endpoint()).with_variable("CDG_CACHE", &cache.get_address());
    // The log is too small for the cache, so its metrics count only the view.
    let has_served_view = || {
        assert!(LibraryClient::sync_with_view(&endpoint).read_file() == expected);
        cache
            .get_metric("to_replicas_bytes_total")
            .filter(|&byte_count| byte_count > 0)
    };
    let served_bytes =
        wait_until("the cache serves a view", DEFAULT_TIMEOUT, has_served_view).unwrap();
    assert!(cache.get_metric("stored_bytes").unwrap() < 2 * served_bytes);
    cache.send_signal(Signal::Stop);
    assert!(LibraryClient::sync_with_view(&endpoint).read_file() == expected);
}
