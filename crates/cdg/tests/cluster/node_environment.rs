//! A node under the conditions that its service manager sets.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, run_command, wait_until};
use cdg_wire::{ClientFrame, Request, ServerFrame};

use crate::raw_connection::{RawConnection, encode_frame};
use crate::support::{BINARY, THREAD, create_command, start_cluster, upload_message};

#[test]
fn node_serves_while_nothing_reads_its_log() {
    let cluster = start_cluster();
    let (_reader, writer) = std::io::pipe().unwrap();
    cluster
        .restart_node_with(0, |command| {
            command.stderr(writer);
        })
        .unwrap();
    cluster.wait_until_node_ready(0).unwrap();
    // Each refusal logs about 200 bytes, and a pipe holds 64 KiB.
    for _ in 0..1000 {
        RawConnection::open_with_token(&cluster, "x".repeat(5000)).read_refusal();
    }
    assert!(RawConnection::open(&cluster).is_served());
}

#[test]
fn node_stops_while_its_log_queue_is_full() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let arguments = cluster.get_node(0).command;
    // A service manager gives both streams to one reader.
    let (_reader, writer) = std::io::pipe().unwrap();
    cluster
        .restart_node_with(0, |command| {
            *command = Command::new("sh");
            command
                .args(["-c", r#"exec "$@" >&2"#, "sh"])
                .args(arguments)
                .stderr(writer);
        })
        .unwrap();
    cluster.wait_until_node_ready(0).unwrap();
    // Each of these requests logs a line, and the queue holds 16,384.
    let request = encode_frame(ClientFrame::Request {
        id: 0,
        request: Request::Admin(r#"{"force_recover":{"command_id":1}}"#.into()),
    });
    let mut connection = RawConnection::open(&cluster);
    for _ in 0..200 {
        connection.send_bytes(&request.repeat(100));
        for _ in 0..100 {
            let frame = connection.read_frame();
            assert!(
                matches!(frame, ServerFrame::Response { result: Ok(_), .. }),
                "{frame:?}"
            );
        }
    }
    cluster.stop_node(0).unwrap();
}

#[test]
fn only_the_owner_can_read_the_index() {
    let cluster = start_cluster();
    upload_message(&cluster.get_endpoint(), THREAD, "private prompt");
    wait_until("the prompt is indexed", DEFAULT_TIMEOUT, || {
        run_command(&mut create_command(
            &cluster.get_endpoint(),
            "search private",
        ))
        .ok()
        .filter(|output| output.contains("private prompt"))
    })
    .unwrap();
    let host = cluster.find_host(THREAD).unwrap();
    let (mut paths, mut path_count) = (vec![cluster.get_node(host).data_dir.join("index")], 0);
    // The worker may delete a file during the traversal.
    while let Some(path) = paths.pop() {
        if let Ok(metadata) = path.metadata() {
            assert_eq!(metadata.permissions().mode() & 0o077, 0, "{path:?}");
            path_count += 1;
        }
        paths.extend(
            path.read_dir()
                .into_iter()
                .flatten()
                .flatten()
                .map(|entry| entry.path()),
        );
    }
    assert!(path_count > 2);
}

#[test]
fn node_keeps_its_restart_marker_in_the_runtime_directory() {
    let cluster = start_cluster();
    let directory = tempfile::TempDir::new_in("/dev/shm").unwrap();
    let restart_node = || {
        cluster
            .restart_node_with(1, |command| {
                command.env("RUNTIME_DIRECTORY", directory.path());
            })
            .unwrap();
    };
    restart_node();
    cluster.wait_until_node_ready(1).unwrap();
    let endpoint = cluster.get_endpoint();
    cluster.wait_until_healthy().unwrap();
    cluster.kill_node(0).unwrap();
    upload_message(&endpoint, THREAD, "before");
    restart_node();
    upload_message(&endpoint, THREAD, "after");
    let log = std::fs::read_to_string(cluster.get_node(1).log_file).unwrap();
    // The first restart has changed the marker's directory, so only the second one resumes.
    assert_eq!(log.matches("the restart marker proves").count(), 1, "{log}");
}
