//! Clusters in which only some connections between nodes work.

use std::fs;

use cdg_client::{Replica, Store};
use cdg_delta::{BlobId, FileMode};
use cdg_testkit::{
    Cluster, DEFAULT_TIMEOUT, Endpoint, LinkState, Proxy, fetch_http, reserve_ports, run_command,
    run_json_command, wait_until,
};
use serde_json::{Value, json};

use crate::support::{
    Client, StandaloneNode, THREAD, create_command, create_token, download_messages, list_threads,
    start_cluster, upload_message,
};

#[derive(Clone, Copy)]
enum Port {
    Client,
    Peer,
}

/// Returns a cluster in which each `(source, target)` pair of nodes has a proxy for each of `ports`.
fn start_with_proxies(pairs: &[(usize, usize)], ports: &[Port]) -> (Cluster, Vec<Proxy>) {
    let (cluster, mut proxies) = (start_cluster(), Vec::new());
    let mut address_maps = vec!["\n[address_map]\n".to_owned(); 3];
    for &(source, target) in pairs {
        for port in ports {
            let address = match port {
                Port::Client => cluster.get_node(target).address,
                Port::Peer => cluster.get_node(target).peer_address,
            };
            let proxy = Proxy::start(&address).unwrap();
            address_maps[source] += &format!("{address:?} = {:?}\n", proxy.get_address());
            proxies.push(proxy);
        }
    }
    for (index, address_map) in address_maps.iter().enumerate() {
        cluster
            .edit_config(index, |text| text + address_map)
            .unwrap();
        cluster.restart_node(index).unwrap();
    }
    for index in 0..3 {
        wait_for_status(&select_node(cluster.get_endpoint(), index), |status| {
            status["healthy"] == true && status["balanced"] == true
        });
    }
    (cluster, proxies)
}

fn set_state(proxies: &[Proxy], state: LinkState) {
    proxies.iter().for_each(|proxy| proxy.set_state(state));
}

fn select_node(mut endpoint: Endpoint, index: usize) -> Endpoint {
    endpoint.addresses = vec![endpoint.addresses.swap_remove(index)];
    endpoint
}

#[track_caller]
fn wait_for_status(endpoint: &Endpoint, is_expected: impl Fn(&Value) -> bool) {
    wait_until("the status is as expected", DEFAULT_TIMEOUT, || {
        run_json_command(&mut create_command(endpoint, "cluster status --json"))
            .ok()
            .filter(&is_expected)
    })
    .unwrap();
}

/// Saves 32 binary files that depend on `seed`, and returns their contents.
fn save_blobs(client: &Client, thread: &str, seed: u8) -> Vec<Vec<u8>> {
    let contents = Vec::from_iter((0..32).map(|number| vec![0xff, seed, number]));
    let mut replica = Replica::open(client.store.path(), thread, "alice").unwrap();
    for content in &contents {
        replica
            .write(|transaction| {
                transaction.create_binary_file(
                    &hex::encode(content),
                    content.clone().into(),
                    FileMode::Regular,
                )
            })
            .unwrap();
    }
    contents
}

#[test]
fn every_node_serves_tokens_blobs_and_erasures_across_one_cut_link() {
    for ports in [&[Port::Client, Port::Peer][..], &[Port::Client]] {
        let (cluster, proxies) =
            start_with_proxies(&[(0, 1), (1, 0), (1, 2), (2, 1), (2, 0), (0, 2)], ports);
        let alice = create_token(&cluster, "--user alice --role project=write");
        let token_host = cluster.get_status(None).unwrap()["shards"][0]["host"].take();
        let index = alice
            .addresses
            .iter()
            .position(|address| token_host == *address);
        set_state(
            proxies.chunks(2 * ports.len()).nth(index.unwrap()).unwrap(),
            LinkState::Silent,
        );
        for index in 0..3 {
            let (endpoint, thread) = (
                select_node(alice.clone(), index),
                format!("{THREAD}-{index}"),
            );
            let mut writer = Client::start(&endpoint, &thread);
            writer.append_message("prompt");
            let contents = save_blobs(&writer, &thread, index as u8);
            writer.sync_thread().unwrap();
            let arguments = format!("redact --blob {} --store", BlobId::compute(&contents[0]));
            run_command(create_command(&endpoint, &arguments).arg(writer.store.path())).unwrap();

            let mut reader = Client::start(&endpoint, &thread);
            reader.sync_thread().unwrap();
            let store = Store::open_existing(reader.store.path()).unwrap();
            let blobs = contents
                .iter()
                .filter_map(|content| store.read_blob(BlobId::compute(content)).unwrap());
            assert_eq!(Vec::from_iter(blobs), contents[1..]);
            assert_eq!(list_threads(&endpoint).len(), index + 1);
            wait_until("a search covers all shards", DEFAULT_TIMEOUT, || {
                let answer =
                    run_json_command(&mut create_command(&endpoint, "search prompt --json"));
                answer
                    .ok()
                    .filter(|answer| answer["coverage"]["missing_shards"] == json!([]))
            })
            .unwrap();
        }
    }
}

#[test]
fn node_with_a_blocked_client_port_hands_over_until_it_is_reachable() {
    for pairs in [[(1, 0), (2, 0)], [(0, 1), (0, 2)]] {
        let (cluster, proxies) = start_with_proxies(&pairs, &[Port::Client]);
        let alice = select_node(
            create_token(&cluster, "--user alice --role project=write"),
            1,
        );
        let admin = select_node(cluster.get_endpoint(), 1);
        set_state(&proxies, LinkState::Refusing);
        wait_for_status(&admin, |status| {
            let node = &status["nodes"][0];
            status["healthy"] == false
                && node["leader_count"] == 0
                && node["conditions"] == json!(["blocked_client_port"])
        });
        upload_message(&alice, THREAD, "text");
        set_state(&proxies, LinkState::Connected);
        wait_for_status(&admin, |status| status["healthy"] == true);
    }
}

#[test]
fn site_node_that_cannot_reach_the_host_uses_another_member() {
    let (cluster, ports) = (start_cluster(), reserve_ports(3).unwrap());
    let (mut endpoint, address) = (
        cluster.get_endpoint(),
        format!("127.0.0.1:{}", ports.get_base()),
    );
    let arguments = format!("cluster add-node --no-replicas {address} --cluster-dir");
    run_command(create_command(&endpoint, &arguments).arg(cluster.get_data_directory())).unwrap();
    let host = cluster.get_node(cluster.find_host(THREAD).unwrap()).address;
    let (proxy, directory) = (
        Proxy::start(&host).unwrap(),
        cluster.get_data_directory().join("node-4"),
    );
    proxy.set_state(LinkState::Silent);
    let address_map = format!("[address_map]\n{host:?} = {:?}\n", proxy.get_address());
    let path = directory.join("cdg.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap() + &address_map).unwrap();
    let _node = StandaloneNode::start(&directory);
    endpoint.addresses = vec![address];
    upload_message(&endpoint, THREAD, "text");
    assert_eq!(download_messages(&endpoint, THREAD), ["text"]);

    // The blobs of one request belong to the shards of all members.
    let mut writer = Client::start(&endpoint, THREAD);
    writer.sync_thread().unwrap();
    save_blobs(&writer, THREAD, 0);
    writer.sync_thread().unwrap();
}

#[test]
fn node_without_peers_is_not_ready_and_does_not_decide_the_status() {
    let (cluster, proxies) = start_with_proxies(&[(0, 1), (1, 0), (0, 2), (2, 0)], &[Port::Peer]);
    set_state(&proxies, LinkState::Silent);
    wait_until("the node is not ready", DEFAULT_TIMEOUT, || {
        fetch_http(&cluster.get_node(0).http_address, "/readyz")
            .ok()
            .filter(|response| response.status == 503)
    })
    .unwrap();
    for endpoint in [
        cluster.get_endpoint(),
        select_node(cluster.get_endpoint(), 0),
    ] {
        wait_for_status(&endpoint, |status| {
            status["writable"] == true && status["nodes"][0]["reachable"] == false
        });
    }
}

#[test]
fn deposed_leader_does_not_answer_searches_from_its_index() {
    let (cluster, proxies) = start_with_proxies(&[(0, 1), (1, 0), (0, 2), (2, 0)], &[Port::Peer]);
    // An election on a loaded machine can leave the node without a shard until the next balancing.
    let thread = wait_until("the first node hosts a thread", DEFAULT_TIMEOUT, || {
        let mut threads = (0..100).map(|index| format!("{THREAD}-{index}"));
        threads.find(|thread| cluster.find_host(thread).unwrap() == 0)
    })
    .unwrap();
    let [deposed, other] = [0, 1].map(|index| select_node(cluster.get_endpoint(), index));
    let has_secret = || {
        run_command(&mut create_command(
            &deposed,
            "search password --timeout 100s",
        ))
        .unwrap()
        .contains("hunter2")
    };
    upload_message(&other, &thread, "password hunter2");
    wait_until("the prompt is indexed", DEFAULT_TIMEOUT, || {
        has_secret().then_some(())
    })
    .unwrap();
    cluster.pause_node(0);
    set_state(&proxies, LinkState::Silent);
    run_command(&mut create_command(
        &other,
        &format!("threads delete {thread} --yes --timeout 100s"),
    ))
    .unwrap();
    cluster.resume_node(0);
    assert!(!has_secret());
}

#[test]
fn node_whose_large_packets_are_lost_is_replaced() {
    let (cluster, proxies) = start_with_proxies(&[(0, 1), (1, 0), (0, 2), (2, 0)], &[Port::Peer]);
    set_state(&proxies, LinkState::SmallPacketsOnly);
    wait_for_status(&select_node(cluster.get_endpoint(), 1), |status| {
        status["writable"] == true && status["nodes"][0]["leader_count"] == 0
    });
}
