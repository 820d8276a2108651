//! Relayed sessions, site nodes, and certificates that change while a node runs.

use std::any::Any;
use std::fs;
use std::net::{TcpListener, TcpStream};

use cdg_testkit::{
    Cluster, DEFAULT_TIMEOUT, Endpoint, Proxy, reserve_ports, run_command, wait_until,
};

use crate::support::{
    Client, StandaloneNode, THREAD, create_command, create_token, download_messages, generate_text,
    list_threads, start_cluster, start_tls_cluster, upload_message,
};

/// Starts a site node with the further `settings`. It dials each member at `map_address` of its
/// address. Returns a guard that stops it, and its address.
pub fn start_site_node(
    cluster: &Cluster,
    settings: &str,
    mut map_address: impl FnMut(&str) -> String,
) -> (Box<dyn Any>, String) {
    let (admin, ports) = (cluster.get_endpoint(), reserve_ports(3).unwrap());
    let address = format!("127.0.0.1:{}", ports.get_base());
    let mut add_node = create_command(
        &admin,
        &format!("cluster add-node --no-replicas {address} --cluster-dir"),
    );
    run_command(add_node.arg(cluster.get_data_directory())).unwrap();
    let name = format!("node-{}", admin.addresses.len() + 1);
    let directory = cluster.get_data_directory().join(name);
    let mut config =
        fs::read_to_string(directory.join("cdg.toml")).unwrap() + settings + "[address_map]\n";
    assert!(
        !config.contains("secret") && !config.contains("token"),
        "{config}"
    );
    for member in &admin.addresses {
        config += &format!("{member:?} = {:?}\n", map_address(member));
    }
    fs::write(directory.join("cdg.toml"), config).unwrap();
    let node = StandaloneNode::start(&directory);
    wait_until("the site node listens", DEFAULT_TIMEOUT, || {
        TcpStream::connect(&address).ok()
    })
    .unwrap();
    (Box::new((node, ports)), address)
}

#[test]
fn site_node_fetches_once_and_serves_only_what_the_host_sends() {
    let cluster = start_tls_cluster();
    let (admin, mut links) = (cluster.get_endpoint(), Vec::new());
    let (_node, address) = start_site_node(&cluster, "", |member| {
        let link = Proxy::start(member).unwrap();
        let address = link.get_address();
        links.push(link);
        address
    });
    let [site, other_project] = ["project=write", "other=write"].map(|role| Endpoint {
        addresses: vec![address.clone()],
        ..create_token(&cluster, &format!("--user alice --role {role}"))
    });

    let text = generate_text(8 << 20);
    let mut author = Client::start(&admin, THREAD);
    author
        .append_message(&text)
        .append_message("hunter2-hunter2")
        .sync_thread()
        .unwrap();
    for _ in 0..4 {
        assert!(download_messages(&site, THREAD) == [&text, "hunter2-hunter2"]);
    }
    let forwarded_bytes: u64 = links.iter().map(Proxy::get_forwarded_bytes).sum();
    assert!(
        (4 << 20..6 << 20).contains(&forwarded_bytes),
        "{forwarded_bytes}"
    );

    Client::start(&other_project, THREAD).expect_sync_error("unauthorized");
    let wrong_token = site.clone().with_token(&format!("x{}", site.token));
    Client::start(&wrong_token, THREAD).expect_sync_error("unauthorized");
    let mut redact = create_command(&admin, "redact --text hunter2-hunter2 --store");
    run_command(redact.arg(author.store.path())).unwrap();
    cluster
        .kill_node(cluster.find_host(THREAD).unwrap())
        .unwrap();
    upload_message(&site, THREAD, "after the failover");
    assert_eq!(
        download_messages(&site, THREAD)[1..],
        ["***************", "after the failover"]
    );
    assert_eq!(list_threads(&site), [THREAD]);
}

#[test]
fn node_loads_a_renewed_certificate_but_not_half_of_one() {
    let cluster = start_tls_cluster();
    let directory = cluster.get_data_directory();
    for (name, expected_message) in [
        ("node.pem", "cannot reload the certificate"),
        ("node.key", "loaded a new certificate"),
    ] {
        fs::copy(
            directory.join("node-2").join(name),
            directory.join("node-1").join(name),
        )
        .unwrap();
        let is_logged = || {
            fs::read_to_string(cluster.get_node(0).log_file)
                .ok()?
                .contains(expected_message)
                .then_some(())
        };
        wait_until(expected_message, DEFAULT_TIMEOUT, is_logged).unwrap();
        let mut endpoint = cluster.get_endpoint();
        endpoint.addresses.truncate(1);
        upload_message(&endpoint, THREAD, name);
    }
}

#[test]
fn relayed_session_keeps_its_connection_through_a_change_of_host() {
    let cluster = start_cluster();
    let host = cluster.find_host(THREAD).unwrap();
    let entry = cluster.get_node((host + 1) % 3).address;
    // The client's only route accepts one connection.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, acceptor) = (
        listener.local_addr().unwrap().to_string(),
        listener.try_clone().unwrap(),
    );
    std::thread::spawn(move || {
        let (client, server) = (
            acceptor.accept().unwrap().0,
            TcpStream::connect(entry).unwrap(),
        );
        std::thread::scope(|scope| {
            scope.spawn(|| std::io::copy(&mut &client, &mut &server));
            std::io::copy(&mut &server, &mut &client)
        })
    });
    let mut endpoint = cluster.get_endpoint();
    let pairs = Vec::from_iter(
        endpoint
            .addresses
            .iter()
            .map(|node| format!("{node}={address}")),
    );
    endpoint.addresses = vec![address];
    let mut client = Client::start(
        &endpoint.with_variable("CDG_ADDRESS_MAP", &pairs.join(",")),
        THREAD,
    );
    client.call("connect", serde_json::json!({}));
    client.append_message("before").sync_thread().unwrap();
    cluster.pause_node(host);
    client.append_message("after").sync_thread().unwrap();
    cluster.resume_node(host);
    assert_eq!(
        download_messages(&cluster.get_endpoint(), THREAD),
        ["before", "after"]
    );
}
