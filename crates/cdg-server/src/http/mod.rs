//! The HTTP listener: the web viewer and `/sync`, which check tokens, and health, readiness and metrics,
//! which hold no content. They need a token only to show user names.

mod metrics;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::{Extension, State};
use axum::http::StatusCode;
use axum::routing::get;
use cdg_node::{Node, NodeId};
use cdg_replication::Condition;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

use crate::authenticator::Authenticator;
use crate::client::{ClientContext, upgrade_connection};
use crate::counters::Counters;
use crate::inbox::Inbox;
use crate::tls::Tls;
use crate::transport::{HANDSHAKE_TIMEOUT, accept_socket, accept_stream, run_with_timeout};
use crate::viewer::ClusterThreads;

const MAX_REQUEST_HEAD_BYTES: usize = 256 * 1024;
const NODE_THREAD_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct HttpContext {
    pub node_id: NodeId,
    pub authenticator: Arc<Authenticator>,
    pub inbox: Arc<Inbox>,
    pub counters: Arc<Counters>,
    pub threads: Arc<ClusterThreads>,
    pub is_stopping: AtomicBool,
}

type HttpResult<T> = Result<T, (StatusCode, &'static str)>;

pub(crate) fn create_router(context: Arc<HttpContext>) -> Router {
    Router::new()
        .route("/healthz", get(check_health))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(metrics::export_metrics))
        .with_state(context.clone())
        .merge(cdg_web::create_router(context.threads.clone()))
}

/// Serves `router`, and client connections on `/sync`.
pub(crate) async fn serve_http(listener: TcpListener, router: Router, context: Arc<ClientContext>) {
    let router = router.route("/sync", get(upgrade_connection).with_state(context.clone()));
    let (tls, limits) = (&context.tls, context.limits);
    let slots = Arc::new(Semaphore::new(limits.max_http_connections.get() as usize));
    loop {
        let (socket, remote_address) = accept_socket(&listener).await;
        let Ok(slot) = slots.clone().try_acquire_owned() else {
            context.counters.refused_connections.increment();
            continue;
        };
        let (tls, router) = (tls.clone(), router.clone().layer(Extension(remote_address)));
        tokio::spawn(async move {
            if let Err(error) = serve_socket(socket, tls, router).await {
                tracing::debug!(%remote_address, %error, "HTTP connection failed");
            }
            drop(slot);
        });
    }
}

async fn serve_socket(socket: TcpStream, tls: Option<Tls>, router: Router) -> std::io::Result<()> {
    let stream = run_with_timeout(HANDSHAKE_TIMEOUT, accept_stream(socket, tls.as_ref())).await?;
    http1::Builder::new()
        .timer(TokioTimer::new())
        .max_buf_size(MAX_REQUEST_HEAD_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router))
        .with_upgrades()
        .await
        .map_err(std::io::Error::other)
}

impl HttpContext {
    async fn query_node<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut Node) -> T + Send + 'static,
    ) -> HttpResult<T> {
        match tokio::time::timeout(NODE_THREAD_TIMEOUT, self.inbox.call_node(query)).await {
            Ok(Ok(value)) => Ok(value),
            _ => Err((
                StatusCode::SERVICE_UNAVAILABLE,
                "the node thread does not respond\n",
            )),
        }
    }
}

async fn check_health(State(context): State<Arc<HttpContext>>) -> HttpResult<&'static str> {
    context.query_node(|_| "ok\n").await
}

async fn check_readiness(State(context): State<Arc<HttpContext>>) -> HttpResult<&'static str> {
    if context.is_stopping.load(Ordering::Relaxed) {
        return Err((StatusCode::SERVICE_UNAVAILABLE, "the node is stopping\n"));
    }
    let node_id = context.node_id;
    let (metrics, lacks_quorum) = context
        .query_node(move |node| {
            (
                node.get_metrics().replication,
                node.get_status().lacks_quorum(node_id),
            )
        })
        .await?;
    let problem = if metrics.recovering_replica_count > 0 {
        "the node's replicas are recovering\n"
    } else if metrics.conditions.contains(Condition::InvalidCertificate) {
        "the node's certificate is invalid\n"
    } else if lacks_quorum || metrics.conditions.contains(Condition::BlockedClientPort) {
        "the node is cut off from its peers\n"
    } else {
        return Ok("ready\n");
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, problem))
}
