//! Listing and deleting threads.

use cdg_testkit::{Cluster, ClusterOptions, run_command, run_json_command};
use cdg_wire::{ClientFrame, OpenRequest, ServerFrame};

use crate::raw_connection::{RawConnection, encode_frame, encode_message_upload};
use crate::support::{
    BINARY, Client, THREAD, create_command, create_token, expect_command_error, list_field,
    list_threads, start_cluster, upload_message,
};

#[test]
fn listing_merges_the_pages_of_all_shards() {
    let options = ClusterOptions {
        node_count: 1,
        extra_arguments: vec!["--shards=2".into()],
        ..ClusterOptions::default()
    };
    let cluster = Cluster::start_with(BINARY, options).unwrap();
    let names: Vec<_> = (0..2500)
        .map(|index| format!("project/{index:04}"))
        .collect();
    let upload = encode_message_upload("text".into(), 0);
    for batch in names.chunks(100) {
        let mut connections: Vec<_> = batch
            .iter()
            .map(|_| RawConnection::open(&cluster))
            .collect();
        for (connection, name) in connections.iter_mut().zip(batch) {
            let open = ClientFrame::Open(OpenRequest::new(name.parse().unwrap()).into());
            connection
                .send_bytes(&encode_frame(open))
                .send_bytes(&upload);
        }
        for connection in &mut connections {
            while !matches!(connection.read_frame(), ServerFrame::Acknowledged { .. }) {}
        }
    }
    for (arguments, expected, is_truncated) in [
        ("--limit 2500", &names[..], false),
        ("--limit 2300", &names[..2300], true),
        ("--limit 5", &names[..5], true),
        ("--prefix project/12", &names[1200..1300], false),
    ] {
        let listing = run_json_command(&mut create_command(
            &cluster.get_endpoint(),
            &format!("threads --json {arguments}"),
        ))
        .unwrap();
        assert!(
            list_field(&listing["threads"], "name") == expected,
            "{arguments}"
        );
        assert_eq!(listing["truncated"], is_truncated);
    }
}

#[test]
fn deleted_thread_is_not_restored_by_a_replica() {
    let cluster = start_cluster();
    let writer = create_token(&cluster, "--user alice --role project=write");
    let admin = create_token(&cluster, "--user carol --role project=admin");
    let mut client = Client::start(&writer, THREAD);
    client.append_message("text").sync_thread().unwrap();
    upload_message(&writer, "project/other", "text");

    let arguments = format!("threads delete {THREAD}");
    expect_command_error(&mut create_command(&admin, &arguments), "--yes");
    expect_command_error(create_command(&writer, &arguments).arg("--yes"), "admin");
    run_command(create_command(&admin, &arguments).arg("--yes")).unwrap();

    client
        .append_message("more text")
        .expect_sync_error("not_found");
    Client::start(&admin, THREAD).expect_sync_error("not_found");
    assert_eq!(list_threads(&admin), ["project/other"]);
}
