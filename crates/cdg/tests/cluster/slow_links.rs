//! Slow links, slow readers and low limits delay a transfer, but do not fail it.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use cdg_delta::BlobId;
use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, Endpoint, run_command, wait_until};
use cdg_wire::{BLOB_PIECE_BYTES, BlobOperation, ClientFrame, OpenRequest, Request, ServerFrame};
use serde_json::json;

use crate::forwarding::start_site_node;
use crate::raw_connection::{RawConnection, encode_frame};
use crate::support::{
    BINARY, Client, THREAD, create_command, create_token, generate_text, upload_message,
};

/// Starts a proxy with unlimited buffers, and returns its address.
fn start_slow_proxy(target: &str, bytes_per_second: u32) -> String {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), target.to_owned());
    let address = listener.local_addr().unwrap().to_string();
    let copy_bytes = move |mut source: TcpStream, mut destination: TcpStream| {
        let (sender, blocks) = std::sync::mpsc::channel();
        thread::spawn(move || {
            let mut buffer = [0; 2048];
            while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
                drop(sender.send(buffer[..byte_count].to_vec()));
            }
        });
        thread::spawn(move || {
            for block in blocks {
                destination.write_all(&block)?;
                thread::sleep(Duration::from_secs(block.len() as u64) / bytes_per_second);
            }
            destination.shutdown(Shutdown::Write)
        });
    };
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (client, server) = (listener.accept()?.0, TcpStream::connect(&target)?);
            copy_bytes(client.try_clone()?, server.try_clone()?);
            copy_bytes(server, client);
        }
    });
    address
}

fn encode_blob_request(id: u64, operations: Vec<BlobOperation>) -> Vec<u8> {
    let request = Request::Blobs {
        project: "project".into(),
        operations,
    };
    encode_frame(ClientFrame::Request { id, request })
}

/// Returns a request that stores four blobs of 32 kB after compression, and the ID of one.
fn encode_blob_upload() -> (Vec<u8>, BlobId) {
    let contents = [(); 4].map(|()| generate_text(BLOB_PIECE_BYTES).into_bytes());
    let operations = (contents.iter())
        .map(|content| BlobOperation::new_put(BlobId::compute(content), content, 0));
    (
        encode_blob_request(0, operations.collect()),
        BlobId::compute(&contents[0]),
    )
}

/// Reads a successful response, and returns the number of progress reports before it.
fn read_response(connection: &mut RawConnection) -> usize {
    let mut report_count = 0;
    loop {
        match connection.read_frame() {
            ServerFrame::Progress => report_count += 1,
            ServerFrame::Response { result: Ok(_), .. } => return report_count,
            frame => panic!("unexpected frame {frame:?}"),
        }
    }
}

#[test]
fn end_of_input_waits_for_an_upload_that_a_proxy_has_buffered() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let mut endpoint = cluster.get_endpoint();
    endpoint.addresses = vec![start_slow_proxy(&endpoint.addresses[0], 100_000)];
    let mut client = Client::start(&endpoint, THREAD);
    client.call("connect", json!({}));
    client.append_message(&generate_text(1_600_000));
    client.process.close().unwrap();
}

#[test]
fn clients_that_do_not_read_stall_no_upload() {
    const REQUEST_COUNT: u64 = 1000;
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (mut uploader, (upload, id)) = (RawConnection::open(&cluster), encode_blob_upload());
    read_response(uploader.send_bytes(&upload));
    let read = BlobOperation::Get {
        id,
        index: 0,
        max_bytes: u32::MAX,
    };
    let requests = Vec::from_iter(
        (0..REQUEST_COUNT).flat_map(|id| encode_blob_request(id, vec![read.clone()])),
    );
    let mut readers = Vec::from_iter((0..40).map(|_| RawConnection::open(&cluster)));
    for reader in &mut readers {
        read_response(reader.send_bytes(&requests));
    }
    // Lets the node admit as many requests as it will.
    thread::sleep(Duration::from_secs(1));
    read_response(uploader.send_bytes(&encode_blob_upload().0));
    // Neither the upload nor another download has had to wait for a reader's write timeout.
    for index in [39, 0] {
        for _ in 1..REQUEST_COUNT {
            read_response(&mut readers[index]);
        }
    }
}

#[test]
fn site_node_reports_progress_while_its_uplink_carries_a_request() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let (_site, address) = start_site_node(&cluster, "", |member| start_slow_proxy(member, 40_000));
    let mut connection = RawConnection::connect(&address, cluster.get_endpoint().token);
    assert!(read_response(connection.send_bytes(&encode_blob_upload().0)) > 0);
}

#[test]
fn site_node_reports_progress_while_a_session_waits_for_its_payloads() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    upload_message(&cluster.get_endpoint(), THREAD, &generate_text(200_000));
    let (_site, address) = start_site_node(&cluster, "", |member| start_slow_proxy(member, 10_000));
    let mut connection = RawConnection::connect(&address, cluster.get_endpoint().token);
    let open = ClientFrame::Open(OpenRequest::new(THREAD.parse().unwrap()).into());
    connection.send_bytes(
        &[open, ClientFrame::Barrier { id: 1 }]
            .map(encode_frame)
            .concat(),
    );
    loop {
        match connection.read_frame() {
            ServerFrame::Progress => break,
            ServerFrame::Item { .. } => panic!("the entry has arrived without a progress report"),
            _ => {}
        }
    }
}

#[test]
fn full_site_node_serves_only_an_administrator() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let token = create_token(&cluster, "--user alice --role project=admin").token;
    let (_site, address) =
        start_site_node(&cluster, "[limits]\nmax_connections = 1\n", str::to_owned);
    let connect = || {
        let mut connection = RawConnection::connect(&address, token.clone());
        connection.is_served().then_some(connection)
    };
    let _connection = wait_until("a connection is admitted", DEFAULT_TIMEOUT, connect).unwrap();
    assert!(connect().is_none());
    let admin = Endpoint {
        addresses: vec![address],
        ..cluster.get_endpoint()
    };
    run_command(&mut create_command(&admin, "token list")).unwrap();
}

#[test]
fn large_delta_is_uploaded_at_a_low_frame_rate() {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    cluster
        .edit_config(0, |text| {
            format!("{text}[limits]\nmax_frames_per_second = 3\n")
        })
        .unwrap();
    cluster.restart_node(0).unwrap();
    let mut client = Client::start(&cluster.get_endpoint(), THREAD);
    client
        .append_message(&generate_text(600_000))
        .sync_thread()
        .unwrap();
}
