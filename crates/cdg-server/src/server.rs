//! Starts the threads and listeners of a node, and stops them after handing over leadership.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use cdg_node::{Node, NodeConfig};
use cdg_replication::Condition;
use cdg_storage::RealDisk;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};

use crate::admin::AdminService;
use crate::archive::{Archive, Peers, run_passes};
use crate::audit::ReadRecorder;
use crate::authenticator::Authenticator;
use crate::client::{Backend, ClientContext, serve_clients};
use crate::config::Config;
use crate::counters::Counters;
use crate::descriptors::{fit_descriptor_limit, reserve_segment_descriptors};
use crate::displaced::DisplacedShards;
use crate::forwarding::{
    ClientHello, Links, ProbeResponder, Prober, RequestForwarder, RoutePublisher, Routes,
};
use crate::head_views::HeadViewService;
use crate::http::{HttpContext, create_router, serve_http};
use crate::inbox::{Event, Inbox};
use crate::index::IndexService;
use crate::node_thread::spawn_node_thread;
use crate::peer::{PeerContext, PeerLinks, serve_peers};
use crate::redaction::RedactionService;
use crate::restart_marker::open_restart_marker;
use crate::tls::Tls;
use crate::transport::bind_listener;
use crate::viewer::ClusterThreads;
use crate::worker::WorkerCommandFactory;
use crate::{ServerError, Service, TokenHash};

/// More workers than this only contend for the one node thread.
const MAX_WORKER_COUNT: usize = 8;
const MIN_CLIENT_WORKER_COUNT: usize = 2;
const PEER_WORKER_COUNT: usize = 2;
const ARCHIVE_WORKER_COUNT: usize = 2;
const CERTIFICATE_WARNING_TIME: Duration = Duration::from_secs(14 * 24 * 60 * 60);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(20);
const HANDOVER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Runs a node until `stop_signal` completes, its storage fails or a restore replaces its cluster.
pub fn run_server(
    config: &Config,
    create_viewer_command: WorkerCommandFactory,
    create_index_command: WorkerCommandFactory,
    create_scan_command: WorkerCommandFactory,
    create_merger_command: WorkerCommandFactory,
    stop_signal: impl Future<Output = ()>,
) -> Result<(), ServerError> {
    let address = config.get_address()?;
    let tls = config.tls.as_ref().map(Tls::load).transpose()?;
    if tls.is_none() && !config.listen_ip.is_loopback() && !config.allow_plaintext {
        return Err(ServerError::PlaintextListener(config.listen_ip));
    }
    let limits = fit_descriptor_limit(config.limits);
    // Opened before listening, so that clients try another node instead of waiting for this one.
    let disk = open_disk(config)?;
    crate::bootstrap::write_start_marker(config)?;
    let counters = Arc::new(Counters::default());
    let archive_runtime = create_runtime("cdg-archive", ARCHIVE_WORKER_COUNT)?;
    let archive = Arc::new(Archive::open(
        config,
        counters.clone(),
        archive_runtime.handle().clone(),
    )?);
    let displaced_shards = DisplacedShards::open(config)?;
    let node_config = NodeConfig {
        displaced_shards: Some(displaced_shards.clone()),
        objects: Some(archive.clone()),
        restart_marker: open_restart_marker(config).map(|file| Arc::new(file) as _),
        ..config.create_node_config()
    };
    let node = Node::open(node_config, disk, rand::random())?;

    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let worker_count = core_count.min(MAX_WORKER_COUNT);
    // The other half of the cores is for the threads that commit. See `journal/fleet-pacing.md`.
    let client_worker_count = (core_count / 2).max(MIN_CLIENT_WORKER_COUNT);
    let client_runtime = create_runtime("cdg-client", client_worker_count.min(worker_count))?;
    let handshake_runtime = create_runtime("cdg-handshake", worker_count)?;
    let peer_runtime = create_runtime("cdg-peer", PEER_WORKER_COUNT.min(worker_count))?;
    let client_listener = bind_service(config, Service::Client, &client_runtime)?;
    let peer_listener = bind_service(config, Service::Peer, &peer_runtime)?;
    let http_listener = bind_service(config, Service::Http, &client_runtime)?;

    let inbox = Arc::new(Inbox::default());
    let authenticator = Arc::new(Authenticator::new(config, counters.clone())?);
    let (successor_sender, mut successors) = tokio::sync::mpsc::channel(1);
    let peer_context = Arc::new(PeerContext {
        cluster_id: config.get_cluster_id(),
        restore_timeline: u64::from_le_bytes(config.restore_id.0),
        successor_sender,
        node_id: config.node_id,
        secrets: config.get_member_secrets(),
        tls: tls.clone(),
        address_map: config.address_map.clone(),
        inbox: inbox.clone(),
        counters: counters.clone(),
    });
    let certificate_pin = tls.as_ref().and_then(|tls| tls.certificate_pin.clone());
    let routes = Routes::new(config.shard_count);
    let links: Arc<Links> = Links::new(tls.clone(), config.address_map.clone()).into();
    let [
        forwarder,
        index_forwarder,
        probe_forwarder,
        audit_forwarder,
        archive_forwarder,
    ] = std::array::from_fn(|_| {
        let (_runtime, token) = (
            client_runtime.enter(),
            config.get_member_secrets().derive_node_token(),
        );
        RequestForwarder::new(links.clone(), routes.clone(), ClientHello::new(&token))
    });
    let audit = ReadRecorder::new(
        inbox.clone(),
        audit_forwarder,
        counters.clone(),
        client_runtime.handle().clone(),
        config.shard_count,
    );
    let threads = Arc::new(ClusterThreads::new(
        config,
        authenticator.clone(),
        audit.clone(),
        create_viewer_command,
    )?);
    let http_context = Arc::new(HttpContext {
        node_id: config.node_id,
        authenticator: authenticator.clone(),
        inbox: inbox.clone(),
        counters: counters.clone(),
        threads: threads.clone(),
        is_stopping: false.into(),
    });
    let redaction = RedactionService::start(
        config,
        inbox.clone(),
        create_scan_command,
        client_runtime.handle(),
    );
    let probes = Arc::<ProbeResponder>::default();
    let prober = Prober::new(config.node_id, probe_forwarder, probes.clone());
    let backend = Backend::Member {
        authenticator: authenticator.clone(),
        admin: AdminService {
            authenticator: authenticator.clone(),
            node_id: config.node_id,
            configured_token_hashes: (config.get_member_secrets().list_node_tokens().iter())
                .map(|token| TokenHash::compute(token))
                .chain([config.admin_token_hash])
                .collect(),
            inbox: inbox.clone(),
            index: IndexService::start(
                config,
                inbox.clone(),
                counters.clone(),
                redaction.clone(),
                index_forwarder,
                create_index_command,
            )
            .into(),
            redaction,
            archive: archive.clone(),
            audit,
            head_views: HeadViewService::new(
                config,
                inbox.clone(),
                counters.clone(),
                create_merger_command,
            )
            .into(),
            certificate_pin,
            probes,
            restore_id: u64::from_le_bytes(config.restore_id.0),
        },
        inbox: inbox.clone(),
    };
    let client_context = ClientContext::new(
        backend,
        limits,
        links,
        routes.clone(),
        counters.clone(),
        handshake_runtime.handle().clone(),
    );

    let peers = PeerLinks::new(peer_context.clone(), peer_runtime.handle().clone());
    let node_result = spawn_node_thread(
        node,
        inbox.clone(),
        counters,
        peers,
        RoutePublisher::new(routes, config.node_id),
        forwarder,
    )?;
    tracing::info!(node_id = config.node_id, %address, tls = tls.is_some(), version = env!("CARGO_PKG_VERSION"), "node started");
    peer_runtime.spawn(prober.run_rounds(inbox.clone()));
    peer_runtime.spawn(serve_peers(peer_listener, peer_context));
    client_runtime.spawn(reserve_segment_descriptors(
        config.limits,
        inbox.clone(),
        client_context.get_connection_slots(),
    ));
    client_runtime.spawn(serve_clients(client_listener, client_context.clone()));
    client_runtime.spawn(serve_http(
        http_listener,
        create_router(http_context.clone()).merge(crate::sign_on::create_router(config)?),
        client_context,
    ));
    if let Some((tls, files)) = tls.zip(config.tls.clone()) {
        let (monitored, context) = (tls.clone(), http_context.clone());
        let report = move |is_valid| report_certificate(&context, &monitored, is_valid);
        client_runtime.spawn(tls.monitor_certificate(files, address.clone(), report));
    }
    displaced_shards.start_uploads(archive.clone())?;
    archive_runtime.spawn(archive.clone().reload_periodically());
    let archive_peers = Peers {
        inbox: inbox.clone(),
        forwarder: archive_forwarder,
        node_id: config.node_id,
        encode_request: |request| {
            crate::admin::encode_request(&crate::admin::AdminRequest::ReadObject(request))
        },
    };
    archive_runtime.spawn(run_passes(archive, archive_peers, config.shard_count));
    client_runtime.spawn(threads.evict_periodically());
    client_runtime.spawn(authenticator.clone().confirm_periodically());
    client_runtime.spawn(authenticator.clone().exchange_admin_records_periodically());
    client_runtime.spawn(authenticator.refresh_periodically());

    let stop_node = async {
        stop_signal.await;
        http_context.is_stopping.store(true, Ordering::Relaxed);
        hand_over_leadership(&inbox).await;
        inbox.push_event(Event::Stop);
        std::future::pending().await
    };
    let result = client_runtime.block_on(async {
        tokio::select! {
            result = node_result => Ok(result.expect("the node thread panicked")?),
            result = stop_node => result,
            Some(address) = successors.recv() => {
                inbox.push_event(Event::Stop);
                Err(ServerError::Superseded { address })
            }
        }
    });
    client_runtime.shutdown_background();
    handshake_runtime.shutdown_background();
    peer_runtime.shutdown_background();
    archive_runtime.shutdown_background();
    result
}

pub(crate) fn open_disk(config: &Config) -> Result<Arc<RealDisk>, ServerError> {
    let path = &config.data_directory;
    RealDisk::open(path)
        .map(Arc::new)
        .map_err(ServerError::wrap_file("open", path))
}

fn report_certificate(context: &HttpContext, tls: &Tls, is_valid: bool) {
    let expiry_time = tls.get_expiry_time();
    *context.counters.certificate_expiry_time.lock() = expiry_time;
    let is_expiring =
        expiry_time.is_some_and(|time| time < SystemTime::now() + CERTIFICATE_WARNING_TIME);
    context.inbox.push_event(Event::Call(Box::new(move |node| {
        let replication = node.get_replication();
        replication.set_condition(Condition::InvalidCertificate, !is_valid);
        replication.set_condition(Condition::ExpiringCertificate, is_valid && is_expiring);
    })));
}

async fn hand_over_leadership(inbox: &Inbox) {
    let start_time = Instant::now();
    let mut is_complete = inbox.call_node(Node::begin_shutdown).await.is_err();
    while !is_complete && start_time.elapsed() < HANDOVER_TIMEOUT {
        is_complete = inbox
            .call_node(|node| node.is_handover_complete())
            .await
            .unwrap_or(true);
        // After the last check, this lets queued redirects and packets leave.
        tokio::time::sleep(HANDOVER_POLL_INTERVAL).await;
    }
    let duration_ms = start_time.elapsed().as_millis() as u64;
    tracing::info!(is_complete, duration_ms, "handed over leadership; stopping");
}

fn create_runtime(thread_name: &str, worker_count: usize) -> Result<Runtime, ServerError> {
    Builder::new_multi_thread()
        .thread_name(thread_name)
        .worker_threads(worker_count)
        .enable_all()
        .build()
        .map_err(ServerError::Thread)
}

fn bind_service(
    config: &Config,
    service: Service,
    runtime: &Runtime,
) -> Result<TcpListener, ServerError> {
    let _context = runtime.enter();
    bind_listener(SocketAddr::new(
        config.listen_ip,
        config.get_address()?.get_port(service),
    ))
}
