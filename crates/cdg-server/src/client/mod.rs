//! The client listener: one task for each connection decodes, authenticates and encodes, so that
//! the node thread handles only validated frames.

mod connection;
mod connection_queue;
mod link_admission;
mod outbox;
mod rate_limiter;
mod reader;
mod relay;
mod request_window;
mod requests;
mod session;
mod websocket;

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

pub(crate) use outbox::Outbox;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
pub(crate) use websocket::upgrade_connection;

use self::connection::Connection;
use self::connection_queue::ConnectionQueue;
use self::link_admission::{LinkAdmission, MAX_EXTENSION_COUNT};
use self::reader::ReceiveBudgets;
use crate::admin::AdminService;
use crate::authenticator::Authenticator;
use crate::config::Limits;
use crate::counters::Counters;
use crate::forwarding::{Links, Routes, Upstream};
use crate::head_views::SiteViewCache;
use crate::inbox::Inbox;
use crate::refusal::create_retry_refusal;
use crate::tls::Tls;
use crate::transport::accept_socket;

/// This many connections beyond `max_connections` are authenticated, so that operators get through
/// and others wait or get a refusal. Further ones are only closed.
const MAX_EXCESS_CONNECTIONS: usize = 256;
/// This many of those may have a session, so that the others remain for requests.
const MAX_EXCESS_SESSION_COUNT: usize = 32;
/// Links from other nodes do not count under `max_connections`.
const MAX_LINK_COUNT: usize = 256;
/// Nor do their streams, because those clients count where they have connected. They have a limit of
/// their own, which is `max_connections` and this many for forwarded requests.
const EXTRA_STREAM_COUNT: usize = 4096;
const HANDSHAKES_PER_WORKER: usize = 8;
const EXCESS_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What answers the clients.
pub(crate) enum Backend {
    Member {
        authenticator: Arc<Authenticator>,
        admin: AdminService,
        inbox: Arc<Inbox>,
    },
    Site(Upstream),
}

pub(crate) struct ClientContext {
    backend: Backend,
    pub limits: Limits,
    pub tls: Option<Tls>,
    pub counters: Arc<Counters>,
    pub links: Arc<Links>,
    routes: Routes,
    budgets: ReceiveBudgets,
    slots: ConnectionSlots,
    handshake_runtime: Handle,
    /// Bounds the TLS handshakes that start in one round of the scheduler.
    handshake_slots: Semaphore,
    site_view_cache: SiteViewCache,
}

struct ConnectionSlots {
    admitted: ConnectionQueue,
    excess: Arc<Semaphore>,
    excess_sessions: Semaphore,
    links: Arc<Semaphore>,
    link_extensions: Arc<Semaphore>,
    streams: Arc<Semaphore>,
    next_id: AtomicU64,
    next_warning_time: Mutex<Instant>,
}

impl ConnectionSlots {
    fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    fn new(limits: &Limits) -> Self {
        Self {
            admitted: ConnectionQueue::new(limits.max_connections.get() as usize),
            excess: Semaphore::new(MAX_EXCESS_CONNECTIONS).into(),
            excess_sessions: Semaphore::new(MAX_EXCESS_SESSION_COUNT),
            links: Semaphore::new(MAX_LINK_COUNT).into(),
            link_extensions: Semaphore::new(MAX_EXTENSION_COUNT).into(),
            streams: Semaphore::new(limits.max_connections.get() as usize + EXTRA_STREAM_COUNT)
                .into(),
            next_id: 1.into(),
            next_warning_time: Instant::now().into(),
        }
    }
}

impl ClientContext {
    pub fn new(
        backend: Backend,
        limits: Limits,
        links: Arc<Links>,
        routes: Routes,
        counters: Arc<Counters>,
        handshake_runtime: Handle,
    ) -> Arc<Self> {
        let worker_count = handshake_runtime.metrics().num_workers();
        Arc::new(Self {
            backend,
            limits,
            tls: links.tls.clone(),
            counters,
            links,
            routes,
            budgets: ReceiveBudgets::new(&limits, worker_count),
            slots: ConnectionSlots::new(&limits),
            site_view_cache: SiteViewCache::default(),
            handshake_runtime,
            handshake_slots: Semaphore::new(HANDSHAKES_PER_WORKER * worker_count),
        })
    }

    /// Each client within `max_connections` holds one permit.
    pub fn get_connection_slots(&self) -> Arc<Semaphore> {
        self.slots.admitted.slots.clone()
    }

    /// Returns `None` if the connection must be closed without a reply.
    fn admit_connection(
        self: &Arc<Self>,
        remote_address: SocketAddr,
        link: Option<Arc<LinkAdmission>>,
    ) -> Option<Connection> {
        let slots = if link.is_some() {
            &self.slots.streams
        } else {
            &self.slots.admitted.slots
        };
        let slot = slots.clone().try_acquire_owned();
        let is_admitted = slot.is_ok();
        if !is_admitted {
            self.record_excess_connection();
        }
        let Ok(slot) = slot.or_else(|_| self.slots.excess.clone().try_acquire_owned()) else {
            self.counters.refused_connections.increment();
            return None;
        };
        Some(Connection {
            id: self.slots.allocate_id(),
            remote_address,
            is_admitted: is_admitted.into(),
            context: self.clone(),
            outbox: Arc::default(),
            slot: Mutex::new(Some(slot)),
            link,
        })
    }

    fn record_excess_connection(&self) {
        self.counters.excess_connections.increment();
        let mut next_warning_time = self.slots.next_warning_time.lock();
        if Instant::now() >= *next_warning_time {
            *next_warning_time = Instant::now() + EXCESS_WARNING_INTERVAL;
            tracing::warn!(
                max_connections = self.limits.max_connections,
                "clients wait or are refused: raise max_connections and the open file limit, or add a node"
            );
        }
    }

    fn create_full_refusal(&self) -> cdg_wire::Refusal {
        let limit = self.limits.max_connections;
        create_retry_refusal(format!("the node has reached max_connections ({limit})"))
    }
}

pub(crate) async fn serve_clients(listener: TcpListener, context: Arc<ClientContext>) {
    loop {
        let (socket, remote_address) = accept_socket(&listener).await;
        if let Some(connection) = context.admit_connection(remote_address, None) {
            tokio::spawn(connection.serve_socket(socket));
        }
    }
}
