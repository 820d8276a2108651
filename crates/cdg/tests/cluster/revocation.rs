//! Delayed requests, restores and replaced machines must not undo a later administrative change.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::{fs, thread};

use cdg_server::config::Config;
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, reserve_ports, run_command, wait_until};
use cdg_wire::negotiation::{GREETING, GREETING_REPLY};
use cdg_wire::{ClientFrame, ServerDecoder, ServerFrame};

use crate::backup::restore_cluster;
use crate::credentials::{rotate_admin_token, wait_until_refused};
use crate::raw_connection::{RawConnection, encode_frame};
use crate::support::{
    Client, THREAD, create_command, download_messages, expect_command_error, start_cluster,
    upload_message,
};

/// Runs `command` through a proxy, and returns its output and the requests that it sent.
fn record_requests(cluster: &Cluster, command: &mut Command) -> (String, Vec<ClientFrame>) {
    let (listener, node) = (
        TcpListener::bind("127.0.0.1:0").unwrap(),
        cluster.get_node(0),
    );
    command.env("CDG_SERVER", listener.local_addr().unwrap().to_string());
    let (sender, frames) = std::sync::mpsc::channel();
    thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let (mut server, sender) = (TcpStream::connect(&node.address).unwrap(), sender.clone());
            thread::spawn(move || -> std::io::Result<()> {
                client.read_exact(&mut [0; GREETING.len()])?;
                client.write_all(GREETING_REPLY)?;
                let (mut reader, mut writer) = (server.try_clone()?, client.try_clone()?);
                thread::spawn(move || std::io::copy(&mut reader, &mut writer));
                let (mut decoder, mut input, mut buffer) =
                    (ServerDecoder::default(), bytes::BytesMut::new(), [0; 4096]);
                while let Ok(byte_count @ 1..) = client.read(&mut buffer) {
                    input.extend_from_slice(&buffer[..byte_count]);
                    while let Some(frame) = decoder.decode_frame(&mut input).unwrap() {
                        sender.send(frame).ok();
                    }
                    server.write_all(&buffer[..byte_count])?;
                }
                server.shutdown(Shutdown::Both)
            });
        }
    });
    let output = run_command(command).unwrap();
    let requests = frames
        .try_iter()
        .filter(|frame| matches!(frame, ClientFrame::Request { .. }));
    (output, requests.collect())
}

fn repeat_requests(cluster: &Cluster, requests: Vec<ClientFrame>) {
    assert!(!requests.is_empty());
    let mut connection = RawConnection::open(cluster);
    for request in requests.into_iter().map(encode_frame) {
        wait_until("the request is executed", DEFAULT_TIMEOUT, || {
            let frame = connection.send_bytes(&request).read_frame();
            matches!(frame, ServerFrame::Response { result: Ok(_), .. }).then_some(())
        })
        .unwrap();
    }
}

#[test]
fn delayed_creation_does_not_undo_a_revocation() {
    let cluster = start_cluster();
    let admin = cluster.get_endpoint();
    let mut command = create_command(
        &admin,
        "token create --user job --role *=write --timeout 100s",
    );
    let (token, requests) = record_requests(&cluster, &mut command);
    run_command(&mut create_command(
        &admin,
        "token revoke --user job --timeout 100s",
    ))
    .unwrap();
    repeat_requests(&cluster, requests);
    Client::start(&admin.with_token(token.trim()), THREAD).expect_sync_error("unauthorized");
}

#[test]
fn delayed_addition_does_not_undo_a_later_change_of_the_node() {
    let (cluster, ports) = (start_cluster(), reserve_ports(3).unwrap());
    let create_addition = |zone| {
        let arguments = format!(
            "cluster add-node {zone}=127.0.0.1:{} --timeout 100s --cluster-dir",
            ports.get_base()
        );
        let mut command = create_command(&cluster.get_endpoint(), &arguments);
        command.arg(cluster.get_data_directory());
        command
    };
    let (_, requests) = record_requests(&cluster, &mut create_addition("east"));
    run_command(&mut create_addition("west")).unwrap();
    repeat_requests(&cluster, requests);
    let endpoint = cluster.get_endpoint();
    let config = cdg_client::sync::ServerConfig::new(&endpoint.addresses[0], &endpoint.token);
    let mut client = cdg_server::admin::AdminClient::new(config, DEFAULT_TIMEOUT).unwrap();
    assert_eq!(
        client.read_membership().unwrap().nodes[3].zone.as_deref(),
        Some("west")
    );
}

#[test]
fn delayed_allowance_does_not_undo_a_later_redaction() {
    const SECRET: &str = "Qm7xT2pLw9Rk4ZsB";
    let cluster = start_cluster();
    let admin = cluster.get_endpoint();
    let mut client = Client::start(&admin, THREAD);
    client.append_message(SECRET).sync_thread().unwrap();
    let create_redaction = || {
        let mut command = create_command(&admin, &format!("redact --text {SECRET} --store"));
        command.arg(client.store.path());
        command
    };
    let (_, requests) = record_requests(&cluster, create_redaction().arg("--allow"));
    run_command(&mut create_redaction()).unwrap();
    repeat_requests(&cluster, requests);
    upload_message(&admin, "project/later", SECRET);
    wait_until("the later upload is erased", DEFAULT_TIMEOUT, || {
        (download_messages(&admin, "project/later") == ["*".repeat(SECRET.len())]).then_some(())
    })
    .unwrap();
}

#[test]
fn restore_drops_an_administrator_token_that_was_replaced_after_the_backup() {
    let cluster = start_cluster();
    let leaked = rotate_admin_token(&cluster, &cluster.get_endpoint());
    let directory = cluster.get_scratch_path("backup");
    run_command(create_command(&leaked, "backup --timeout 100s").arg(&directory)).unwrap();
    let current = rotate_admin_token(&cluster, &leaked);
    let restored = restore_cluster(&cluster, &directory, 1);
    assert_eq!(restored.get_endpoint().token, current.token);
    Client::start(&restored.get_endpoint().with_token(&leaked.token), THREAD)
        .expect_sync_error("unauthorized");
}

#[test]
fn replaced_machine_gets_the_current_administrator_token() {
    let cluster = start_cluster();
    let workstation = cluster.get_scratch_path("workstation");
    fs::create_dir_all(workstation.join("node-1")).unwrap();
    for name in ["cluster.toml", "admin.token", "node-1/cdg.toml"] {
        fs::copy(
            cluster.get_data_directory().join(name),
            workstation.join(name),
        )
        .unwrap();
    }
    let original = cluster.get_endpoint();
    let (current, node) = (rotate_admin_token(&cluster, &original), cluster.get_node(0));
    wait_until_refused(&original);
    let mut command = create_command(&current, "cluster add-node --timeout 100s --cluster-dir");
    command.arg(&workstation).arg(node.address);
    expect_command_error(&mut command, "write the current administrator token");
    fs::write(workstation.join("admin.token"), &current.token).unwrap();
    run_command(&mut command).unwrap();
    let [actual, expected] = [workstation.join("node-1/cdg.toml"), node.config_file]
        .map(|path| Config::load(&path).unwrap())
        .map(|config| (config.admin_token_hash, config.admin_token_generation));
    assert!(actual == expected);
}
