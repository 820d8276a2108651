//! `cdg-bench storm-merger`: follows a thread in one node's log, merges the storm once on all
//! cores, and serves the result until the process is killed.
//!
//! It knows the storm's delta count, so it never merges too early or waits for more uploads, and it
//! has every file loaded before the storm starts. Both favour shipping.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, bail};
use bytes::BytesMut;
use cdg_client::sync::{Network, ServerConfig, SocketEvent};
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Options};
use cdg_protocol::Cursor;
use cdg_protocol::wire::{ClientDecoder, ClientEncoder, ClientFrame, ServerFrame};
use cdg_text::ShipmentForm;
use rustc_hash::FxHashMap;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde_json::json;

use super::read_base_snapshot;
use crate::report::{print_json_line, to_milliseconds};
use crate::storm::input::{Description, StormInput};
use crate::system;

/// A host continues a fetch that has reached the end of its log only when it receives credit.
const CREDIT_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, clap::ValueEnum)]
enum Form {
    Resolved,
    Snapshot,
    View,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// What to ship
    #[arg(long, value_enum)]
    form: Form,
    /// The storm's input file, for its history and its delta count
    #[arg(long)]
    input: PathBuf,
    /// The storm's --thread
    #[arg(long)]
    thread: String,
    /// The storm's --start-at
    #[arg(long)]
    start_at: u64,
    /// The node on this machine, with CDG_TOKEN set
    #[arg(long)]
    node: String,
    /// The address to serve replicas on
    #[arg(long)]
    listen: String,
    /// The directory with the node's node.pem and node.key [default: plaintext]
    #[arg(long)]
    tls_directory: Option<PathBuf>,
}

/// One frame for each file, filled from the front.
type Frames = Arc<[OnceLock<Vec<u8>>]>;

pub fn run_command(arguments: &Arguments) -> Result<()> {
    let input = StormInput::read_file(&arguments.input)?;
    let mut document = load_history(&input)?;
    let version = document.get_head(MAIN_BRANCH)?;
    let frames = Frames::from_iter(
        document
            .list_files(&version)?
            .iter()
            .map(|_| OnceLock::new()),
    );
    let tls = arguments
        .tls_directory
        .as_deref()
        .map(load_tls)
        .transpose()?;
    let (listener, served_frames) = (TcpListener::bind(&arguments.listen)?, frames.clone());
    let server = std::thread::spawn(move || {
        listener.incoming().try_for_each(|socket| {
            let (socket, tls, frames) = (socket?, tls.clone(), served_frames.clone());
            std::thread::spawn(move || serve_replica(socket, tls, &frames));
            Ok(())
        })
    });

    let start = UNIX_EPOCH + Duration::from_secs(arguments.start_at);
    let get_elapsed_ms = || to_milliseconds(start.elapsed().unwrap_or_default());
    let (late_ms, start_cpu_ms) = (get_elapsed_ms(), system::get_cpu_time_ms());
    follow_log(arguments, &input.description, &mut document)?;
    let received_ms = get_elapsed_ms();
    merge_files(arguments.form, &mut document, &frames)?;
    print_json_line(&json!({
        "late_ms": late_ms,
        "received_ms": received_ms,
        "merged_ms": get_elapsed_ms(),
        "cpu_ms": system::get_cpu_time_ms() - start_cpu_ms,
        "peak_memory_mib": system::get_peak_memory_mib(std::process::id()),
        "shipped_bytes": frames.iter().map(|frame| frame.wait().len()).sum::<usize>(),
    }))?;
    server.join().expect("accepting does not panic")
}

/// Returns the history, with the snapshots that replicas have and every file's tree built from them.
fn load_history(input: &StormInput) -> Result<Document<MemorySource>> {
    let options = Options {
        weave_cache_bytes: usize::MAX / 4,
        chunk_cache_bytes: usize::MAX / 4,
        ..Options::default()
    };
    let mut document = Document::new(MemorySource::default(), options);
    for chunk in input.get_history() {
        document.add_chunk(chunk.clone())?;
    }
    document.update_snapshots(|| true)?;
    let version = document.get_head(MAIN_BRANCH)?;
    document.visit_merged_files(&version, |_, weave, graph, clock| {
        weave.select_version(graph, clock);
    })?;
    Ok(document)
}

/// Reads the node's committed log until `document` has every delta of the storm.
fn follow_log(
    arguments: &Arguments,
    description: &Description,
    document: &mut Document<MemorySource>,
) -> Result<()> {
    let config = ServerConfig::from_environment(Some(&arguments.node))?;
    let token = config.token.clone();
    let mut network = Network::new(config)?;
    network.connect(0, &arguments.node)?;
    let mut outgoing = vec![
        ClientFrame::Hello { token },
        ClientFrame::Fetch {
            thread: arguments.thread.parse()?,
            start: Cursor::default(),
            end_offset: u64::MAX,
        },
    ];
    let (mut encoder, mut decoder) = (ClientEncoder::default(), ClientDecoder::default());
    let (mut received, mut credit_time) = (BytesMut::new(), Instant::now());
    let mut credit = 0;
    let delta_count = description.history.deltas + description.unsynced.deltas;
    while document.get_graph().get_delta_count() < delta_count {
        if credit_time.elapsed() >= CREDIT_INTERVAL {
            credit_time = Instant::now();
            outgoing.push(ClientFrame::Credit(credit));
        }
        for frame in outgoing.drain(..) {
            let mut bytes = Vec::new();
            encoder.encode_frame(&frame, &mut bytes);
            network.send_bytes(0, &bytes);
        }
        let mut result = Ok(());
        network.poll_events(Some(CREDIT_INTERVAL), |_, event| match event {
            SocketEvent::Connected => {}
            SocketEvent::Received(bytes) => received.extend_from_slice(bytes),
            SocketEvent::Closed(error) => result = Err(error),
        });
        while let Some(frame) = decoder.decode_frame(&mut received)? {
            match frame {
                ServerFrame::Chunk { end, chunk, .. } if end.offset > description.history.runs => {
                    document.add_chunk(chunk)?;
                }
                ServerFrame::CreditRequest(count) => {
                    credit = count;
                    outgoing.push(ClientFrame::Credit(credit));
                }
                ServerFrame::Refused(refusal) => bail!("the node refused the fetch: {refusal}"),
                _ => {}
            }
        }
        result?;
    }
    Ok(())
}

fn merge_files(form: Form, document: &mut Document<MemorySource>, frames: &Frames) -> Result<()> {
    let form = match form {
        Form::Resolved => ShipmentForm::Resolved,
        Form::Snapshot => ShipmentForm::Snapshot,
        Form::View => ShipmentForm::View,
    };
    let version = document.get_head(MAIN_BRANCH)?;
    let mut files = FxHashMap::default();
    for (entry, file_index) in document.list_files(&version)?.into_iter().zip(0u32..) {
        let base = read_base_snapshot(document.get_source_mut(), entry.file)?;
        files.insert(entry.file, (file_index, base));
    }
    let frame_count = AtomicUsize::new(0);
    document.visit_merged_files(&version, |file, weave, graph, clock| {
        let (file_index, base) = &files[&file];
        let shipment = weave.encode_shipment(form, graph, clock, base);
        let length = shipment.len() as u32 + 4;
        let frame = [
            &length.to_le_bytes(),
            &file_index.to_le_bytes(),
            &shipment[..],
        ]
        .concat();
        frames[frame_count.fetch_add(1, Ordering::Relaxed)].get_or_init(|| frame);
    })?;
    Ok(())
}

fn load_tls(directory: &Path) -> Result<Arc<rustls::ServerConfig>> {
    #[allow(
        deprecated,
        reason = "ring is the provider that builds with only a C compiler"
    )]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let chain =
        CertificateDer::pem_file_iter(directory.join("node.pem"))?.collect::<Result<_, _>>()?;
    let config = rustls::ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(
            chain,
            PrivateKeyDer::from_pem_file(directory.join("node.key"))?,
        )?;
    Ok(config.into())
}

fn serve_replica(
    socket: TcpStream,
    tls: Option<Arc<rustls::ServerConfig>>,
    frames: &Frames,
) -> Result<()> {
    socket.set_nodelay(true)?;
    match tls {
        Some(tls) => {
            let connection = rustls::ServerConnection::new(tls)?;
            send_frames(rustls::StreamOwned::new(connection, socket), frames)
        }
        None => send_frames(socket, frames),
    }
}

fn send_frames(mut stream: impl Read + Write, frames: &Frames) -> Result<()> {
    stream.read_exact(&mut [0])?;
    for frame in frames.iter() {
        stream.write_all(frame.wait())?;
    }
    stream.flush()?;
    // The replica closes the connection first.
    std::io::copy(&mut stream, &mut std::io::sink())?;
    Ok(())
}
