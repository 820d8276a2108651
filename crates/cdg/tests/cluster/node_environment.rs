//! A node under the conditions that its service manager sets.

use std::os::unix::fs::PermissionsExt;

use cdg_testkit::{DEFAULT_TIMEOUT, run_command, wait_until};

use crate::raw_connection::RawConnection;
use crate::support::{THREAD, create_command, start_cluster, upload_message};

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
