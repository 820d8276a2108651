//! `cdg cache`, and replicas with `CDG_CACHE`.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::{Arc, Mutex};

use cdg_testkit::{CacheProcess, Cluster, Endpoint, Signal, run_command};

use crate::support::{
    BINARY, Client, THREAD, create_command, create_token, download_messages, expect_command_error,
    generate_text, start_cluster, start_tls_cluster, upload_message,
};

const MESSAGE_COUNT: usize = 4;
/// A message compresses to half of this, which is more than one block.
const MESSAGE_BYTES: usize = 3 << 20;
const LOG_BYTES: u64 = (MESSAGE_COUNT * MESSAGE_BYTES / 2) as u64;
const SECRET: &str = "sk-live-0123456789abcdef";

/// Fills the thread with a log that is large enough for a cache. Returns its messages.
fn upload_log(cluster: &Cluster) -> Vec<String> {
    let messages =
        Vec::from_iter((0..MESSAGE_COUNT).map(|_| generate_text(MESSAGE_BYTES) + SECRET));
    for message in &messages {
        upload_message(&cluster.get_endpoint(), THREAD, message);
    }
    messages
}

fn start_cache() -> CacheProcess {
    CacheProcess::start(BINARY, &[]).unwrap()
}

fn use_cache(cluster: &Cluster, address: &str) -> Endpoint {
    cluster.get_endpoint().with_variable("CDG_CACHE", address)
}

#[track_caller]
fn expect_messages(endpoint: &Endpoint, expected: &[String]) {
    assert!(
        download_messages(endpoint, THREAD) == expected,
        "the messages differ"
    );
}

/// Relays to `target` on a new port, and passes what it returns through `filter`.
fn start_relay(target: String, filter: impl Fn(&mut [u8]) + Send + Sync + 'static) -> String {
    let (listener, filter) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(filter));
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for client in listener.incoming().map_while(Result::ok) {
            let server = TcpStream::connect(&target).unwrap();
            let copies = [&client, &server].map(|stream| stream.try_clone().unwrap());
            for ([mut reader, mut writer], filter) in
                [(copies, filter.clone()), ([server, client], filter.clone())]
            {
                std::thread::spawn(move || {
                    let mut buffer = vec![0; 64 << 10];
                    while let Ok(byte_count @ 1..) = reader.read(&mut buffer) {
                        filter(&mut buffer[..byte_count]);
                        if writer.write_all(&buffer[..byte_count]).is_err() {
                            break;
                        }
                    }
                    writer.shutdown(std::net::Shutdown::Both).ok();
                });
            }
        }
    });
    address
}

/// Only the thread's host knows which cache has a block, so a test of that must exclude elections.
fn start_single_node() -> Cluster {
    Cluster::start(BINARY, 1).unwrap()
}

#[test]
fn one_copy_leaves_the_node_for_all_replicas_of_two_caches() {
    let cluster = start_single_node();
    let (messages, caches) = (upload_log(&cluster), [start_cache(), start_cache()]);
    // The host forgets the caches of a thread that it unloads.
    let mut listener = Client::start(&use_cache(&cluster, &caches[0].get_address()), THREAD);
    listener.call("connect", serde_json::json!({}));
    listener.sync_thread().unwrap();
    for cache in [&caches[0], &caches[1], &caches[1]] {
        expect_messages(&use_cache(&cluster, &cache.get_address()), &messages);
    }
    let get_metric = |index: usize, name| caches[index].get_metric(name).unwrap();
    let filled_bytes = [0, 1].map(|index| get_metric(index, "from_replicas_bytes_total"));
    assert!(
        filled_bytes[0] + filled_bytes[1] < LOG_BYTES * 3 / 2,
        "{filled_bytes:?}"
    );
    assert!(filled_bytes[0] > LOG_BYTES / 2, "{filled_bytes:?}");
    assert!(get_metric(1, "from_peers_bytes_total") > LOG_BYTES / 2);
    assert!(get_metric(1, "to_replicas_bytes_total") > LOG_BYTES);
}

#[test]
fn replicas_behind_any_node_share_the_blocks_of_their_cache() {
    let cluster = start_tls_cluster();
    let (messages, cache) = (upload_log(&cluster), start_cache());
    // Each node is the only entry point of one replica, so that two sessions are relayed.
    for index in 0..cluster.get_node_count() {
        let mut endpoint = use_cache(&cluster, &cache.get_address());
        endpoint.addresses = vec![endpoint.addresses.remove(index)];
        let sent_bytes = cache.get_metric("to_replicas_bytes_total").unwrap();
        expect_messages(&endpoint, &messages);
        let new_bytes = cache.get_metric("to_replicas_bytes_total").unwrap() - sent_bytes;
        // The first replica fills the cache.
        assert!(
            index == 0 || new_bytes > LOG_BYTES / 2,
            "node {index}: {new_bytes}"
        );
    }
    assert!(cache.get_metric("from_replicas_bytes_total").unwrap() < LOG_BYTES * 3 / 2);
}

#[test]
fn cache_sees_neither_the_token_nor_the_thread_nor_its_text() {
    let cluster = start_cluster();
    let (messages, cache) = (upload_log(&cluster), start_cache());
    let record_traffic = |target: String| {
        let traffic = Arc::new(Mutex::new(Vec::new()));
        let recorded = traffic.clone();
        (
            start_relay(target, move |bytes| {
                recorded.lock().unwrap().extend_from_slice(bytes)
            }),
            traffic,
        )
    };
    let (address, cache_traffic) = record_traffic(cache.get_address());
    expect_messages(&use_cache(&cluster, &address), &messages);

    // Without TLS and without a cache, the host sends the chunks as they are stored.
    let mut endpoint = cluster.get_endpoint();
    let (address, host_traffic) =
        record_traffic(cluster.get_node(cluster.find_host(THREAD).unwrap()).address);
    endpoint.addresses = vec![address];
    expect_messages(&endpoint, &messages);
    let [cache_traffic, host_traffic] =
        [cache_traffic, host_traffic].map(|traffic| traffic.lock().unwrap().clone());
    assert!(cache_traffic.len() as u64 > LOG_BYTES / 2);
    let samples = host_traffic.chunks_exact(32).step_by(20_000);
    for text in samples.chain([endpoint.token.as_bytes(), THREAD.as_bytes()]) {
        let is_in = |traffic: &[u8]| traffic.windows(text.len()).any(|window| window == text);
        assert!(is_in(&host_traffic) && !is_in(&cache_traffic));
    }
}

#[test]
fn warm_cache_bypasses_no_role_redaction_or_deletion() {
    let cluster = start_cluster();
    let (messages, cache) = (upload_log(&cluster), start_cache());
    let endpoint = use_cache(&cluster, &cache.get_address());
    let mut client = Client::start(&endpoint, THREAD);
    client.sync_thread().unwrap();

    let sent_bytes = cache.get_metric("to_replicas_bytes_total");
    let stranger = create_token(&cluster, "--user bob --role other=read")
        .with_variable("CDG_CACHE", &cache.get_address());
    Client::start(&stranger, THREAD).expect_sync_error("unauthorized");
    assert_eq!(cache.get_metric("to_replicas_bytes_total"), sent_bytes);

    let mut command = create_command(&endpoint, &format!("redact --text {SECRET} --store"));
    run_command(command.arg(client.store.path())).unwrap();
    let stored_bytes = cache.get_metric("stored_bytes").unwrap();
    let redacted = download_messages(&endpoint, THREAD);
    assert_eq!(redacted.len(), MESSAGE_COUNT);
    for (text, original) in redacted.iter().zip(&messages) {
        assert!(!text.contains(SECRET) && text.starts_with(&original[..MESSAGE_BYTES]));
    }
    assert!(
        cache.get_metric("stored_bytes").unwrap() > stored_bytes,
        "the cache got new blocks"
    );

    drop(client);
    run_command(&mut create_command(
        &endpoint,
        &format!("threads delete --yes {THREAD}"),
    ))
    .unwrap();
    Client::start(&endpoint, THREAD).expect_sync_error("not_found");
}

#[test]
fn dead_paused_or_corrupting_cache_changes_no_download() {
    let cluster = start_single_node();
    let messages = upload_log(&cluster);
    for signal in [Signal::Kill, Signal::Stop] {
        // The second cache is told to get its blocks from the first.
        let [faulty, healthy] = [start_cache(), start_cache()];
        expect_messages(&use_cache(&cluster, &faulty.get_address()), &messages);
        faulty.send_signal(signal);
        for cache in [&faulty, &healthy] {
            expect_messages(&use_cache(&cluster, &cache.get_address()), &messages);
        }
        assert!(healthy.get_metric("failed_peers_total").unwrap() > 0);
    }

    let cache = start_cache();
    expect_messages(&use_cache(&cluster, &cache.get_address()), &messages);
    let address = start_relay(cache.get_address(), |bytes| {
        if let Some(byte) = bytes.get_mut(10_000) {
            *byte ^= 1;
        }
    });
    expect_messages(&use_cache(&cluster, &address), &messages);

    // A node is not a cache.
    expect_messages(
        &use_cache(&cluster, &cluster.get_node(0).address),
        &messages,
    );
}

#[test]
fn cache_stays_within_its_memory() {
    let cluster = start_cluster();
    let messages = upload_log(&cluster);
    let cache = CacheProcess::start(BINARY, &["--memory-mib", "2"]).unwrap();
    for _ in 0..2 {
        expect_messages(&use_cache(&cluster, &cache.get_address()), &messages);
        assert!((1..=2 << 20).contains(&cache.get_metric("stored_bytes").unwrap()));
    }
}

#[test]
fn invalid_settings_are_named() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let used_address = listener.local_addr().unwrap().to_string();
    for (arguments, expected_text) in [
        (&["--listen", &used_address][..], "failed to listen on"),
        (
            &["--listen", "127.0.0.1:0", "--peers", "10.0.0.0/8"],
            "--advertise",
        ),
        (&["--peers", "10.0.0.1"], "--peers"),
        (&["--memory-mib", "0"], "--memory-mib"),
    ] {
        expect_command_error(
            Command::new(BINARY).arg("cache").args(arguments),
            expected_text,
        );
    }
    let cluster = start_cluster();
    let error = Client::start(&use_cache(&cluster, "no-port"), THREAD)
        .expect_sync_error("invalid_argument");
    assert!(error.contains("CDG_CACHE"), "{error}");
}
