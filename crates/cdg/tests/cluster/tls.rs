//! Encryption on all three listeners, and membership on the peer listener.

use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use cdg_testkit::{
    DEFAULT_TIMEOUT, Endpoint, fetch_http, run_command, send_get_request, wait_until,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::json;

use crate::support::{
    BINARY, Client, StandaloneNode, THREAD, create_token, download_messages, expect_command_error,
    open_cluster, start_cluster, start_tls_cluster, upload_message,
};

/// Runs `cdg cluster init`, which only writes files.
fn initialize_cluster(directory: PathBuf, addresses: &[String], flags: &[&str]) -> PathBuf {
    let mut command = Command::new(BINARY);
    command
        .args(["cluster", "init", "--shards", "8"])
        .args(flags)
        .arg("--output-dir")
        .arg(&directory);
    run_command(command.args(addresses.iter().flat_map(|address| ["--node", address]))).unwrap();
    directory
}

fn copy_certificates(source: &Path, destination: &Path) {
    for name in ["node.pem", "node.key", "ca.pem"] {
        fs::copy(source.join(name), destination.join(name)).unwrap();
    }
}

#[test]
fn a_sign_on_on_loopback_has_the_scheme_of_its_cluster() {
    use crate::support::{create_command, expect_command_error, start_cluster, start_tls_cluster};
    for (cluster, scheme) in [(start_cluster(), "http"), (start_tls_cluster(), "https")] {
        let mut command = create_command(&cluster.get_endpoint(), "login --oidc --no-browser");
        command
            .env_remove("CDG_CA_FILE")
            .stdin(std::process::Stdio::null());
        expect_command_error(&mut command, &format!("\n{scheme}://127."));
    }
}

#[test]
fn clients_trust_the_cluster_by_token_pin_or_by_ca_file() {
    let cluster = start_tls_cluster();
    let endpoint = create_token(&cluster, "--user alice --role project=write");
    let (secret, pin) = endpoint.token.split_once('.').unwrap();
    let without_ca_file = Endpoint {
        environment: Default::default(),
        ..endpoint.clone()
    };

    upload_message(&without_ca_file, THREAD, "text");
    assert_eq!(
        download_messages(&endpoint.clone().with_token(secret), THREAD),
        ["text"]
    );

    let plaintext = without_ca_file.clone().with_token(secret);
    assert!(
        Client::start(&plaintext, THREAD)
            .expect_sync_error("unauthorized")
            .contains("requires TLS")
    );
    let wrong_pin = without_ca_file.with_token(&format!("{secret}.{}", "0".repeat(pin.len())));
    let error = Client::start(&wrong_pin, THREAD)
        .process
        .call("sync", json!({"timeout_ms": 3000}))
        .unwrap_err();
    assert!(error.to_string().contains("certificate"), "{error}");
}

#[test]
fn a_pinned_token_reports_a_server_without_tls() {
    let cluster = start_cluster();
    let endpoint = cluster.get_endpoint();
    let token = format!("{}.{}", endpoint.token, "0".repeat(32));
    let error = Client::start(&endpoint.with_token(&token), THREAD)
        .process
        .call("sync", json!({"timeout_ms": 3000}))
        .unwrap_err();
    assert!(error.to_string().contains("does not use TLS"), "{error}");
}

#[test]
fn http_listener_of_a_tls_cluster_serves_only_https() {
    let cluster = start_tls_cluster();
    let address = cluster.get_node(0).http_address;
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(cluster.get_data_directory().join("ca.pem")).unwrap())
        .unwrap();
    #[allow(
        deprecated,
        reason = "ring is the provider that builds with only a C compiler"
    )]
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
    let connection = ClientConnection::new(config.into(), "127.0.0.1".try_into().unwrap()).unwrap();
    let stream = StreamOwned::new(connection, TcpStream::connect(&address).unwrap());
    assert_eq!(send_get_request(stream, "/healthz").unwrap().status, 200);
    assert_eq!(
        fetch_http(&address, "/healthz").map_or(0, |response| response.status),
        0
    );
}

#[test]
fn supplied_certificates_are_used_without_a_pin() {
    let scratch = tempfile::tempdir().unwrap();
    // `cdg cluster up` moves the nodes to reserved ports before it starts them.
    let addresses = [10, 20, 30].map(|port| format!("127.0.0.1:{port}"));
    let authority = initialize_cluster(scratch.path().join("authority"), &addresses, &[]);
    let directory = initialize_cluster(
        scratch.path().join("cluster"),
        &addresses,
        &["--supply-certificates"],
    );
    for node in ["node-1", "node-2", "node-3"] {
        copy_certificates(&authority.join(node), &directory.join(node));
    }
    let cluster = open_cluster(&directory, 3).unwrap();
    let endpoint = cluster
        .get_endpoint()
        .with_variable("CDG_CA_FILE", authority.join("ca.pem").to_str().unwrap());
    assert!(!endpoint.token.contains('.'));
    upload_message(&endpoint, THREAD, "text");
    assert_eq!(download_messages(&endpoint, THREAD), ["text"]);
}

#[test]
fn node_with_a_valid_certificate_but_another_secret_cannot_replicate() {
    let cluster = start_tls_cluster();
    let mut endpoint = cluster.get_endpoint();
    let non_member_directory =
        initialize_cluster(cluster.get_scratch_path("other"), &endpoint.addresses, &[])
            .join("node-3");
    copy_certificates(
        &cluster.get_data_directory().join("node-3"),
        &non_member_directory,
    );
    cluster.kill_node(2).unwrap();
    let _non_member = StandaloneNode::start(&non_member_directory);

    for log_file in [
        cluster.get_node(0).log_file,
        non_member_directory.join("node.log"),
    ] {
        let is_refusal_logged = || {
            fs::read_to_string(&log_file)
                .ok()?
                .contains("another cluster_secret")
                .then_some(())
        };
        wait_until(
            "the handshake is refused",
            DEFAULT_TIMEOUT,
            is_refusal_logged,
        )
        .unwrap();
    }
    endpoint.addresses.truncate(2);
    // Until they have elected other leaders, the members may still redirect to the non-member.
    let mut client = Client::start(&endpoint, THREAD);
    client.append_message("text");
    wait_until("the members accept the upload", DEFAULT_TIMEOUT, || {
        client.sync_thread().ok()
    })
    .unwrap();
}

#[test]
fn non_loopback_listener_requires_tls() {
    let cluster = start_cluster();
    cluster.kill_node(0).unwrap();
    cluster
        .edit_config(0, |text| {
            text.replace(r#"listen_ip = "127.0.0.1""#, r#"listen_ip = "0.0.0.0""#)
        })
        .unwrap();
    expect_command_error(
        Command::new(BINARY).args(&cluster.get_node(0).command[1..]),
        "without TLS",
    );
}
