//! The client listener: one task for each connection decodes, authenticates and encodes, so that
//! the node thread handles only validated frames.

mod admission;
mod connection;
mod outbox;
mod rate_limiter;
mod reader;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub(crate) use outbox::Outbox;
pub(crate) use reader::ReceiveBudgets;
use tokio::net::TcpListener;
use tokio::sync::Semaphore;

use crate::admin::AdminService;
use crate::authenticator::Authenticator;
use crate::config::Limits;
use crate::counters::Counters;
use crate::inbox::Inbox;
use crate::tls::Tls;
use crate::transport::accept_socket;

/// This many connections beyond `max_connections` get a refusal; further ones are only closed.
const MAX_EXCESS_CONNECTIONS: usize = 256;
const EXCESS_WARNING_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) struct ClientContext {
    pub limits: Limits,
    pub tls: Option<Tls>,
    pub inbox: Arc<Inbox>,
    pub authenticator: Arc<Authenticator>,
    pub admin: AdminService,
    pub budgets: ReceiveBudgets,
    pub counters: Arc<Counters>,
}

pub(crate) async fn serve_clients(listener: TcpListener, context: Arc<ClientContext>) {
    let slots = Arc::new(Semaphore::new(context.limits.max_connections.get() as usize));
    let excess_slots = Arc::new(Semaphore::new(MAX_EXCESS_CONNECTIONS));
    let mut next_warning_time = Instant::now();
    for id in 1.. {
        let (socket, remote_address) = accept_socket(&listener).await;
        let slot = slots.clone().try_acquire_owned();
        let is_admitted = slot.is_ok();
        if !is_admitted {
            context.counters.excess_connections.increment();
            if Instant::now() >= next_warning_time {
                next_warning_time = Instant::now() + EXCESS_WARNING_INTERVAL;
                tracing::warn!(
                    max_connections = context.limits.max_connections,
                    "refusing clients: raise max_connections and the open file limit, or add a node"
                );
            }
        }
        let Ok(slot) = slot.or_else(|_| excess_slots.clone().try_acquire_owned()) else {
            context.counters.refused_connections.increment();
            continue;
        };
        let connection = connection::Connection {
            id,
            remote_address,
            is_admitted,
            context: context.clone(),
            outbox: Arc::default(),
        };
        tokio::spawn(async move {
            if let Err(error) = connection.serve_socket(socket).await {
                tracing::debug!(%remote_address, %error, "client connection failed");
            }
            drop(slot);
        });
    }
}
