//! HTTP/2 connections to the client ports of other nodes. The first stream carries payloads, and each
//! other stream is one client connection.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::http;
use bytes::Bytes;
use cdg_wire::negotiation::RELAY_PROTOCOL_NAME;
use cdg_wire::{ClientFrame, Refusal, Version};
use h2::FlowControl;
use h2::client::SendRequest;
use rustc_hash::FxHashMap;
use tokio::io::AsyncWriteExt;
use tokio::sync::Mutex;

use super::activity::LinkActivity;
use super::encode_frame;
use super::input_meter::{InputMeter, MEASUREMENT_INTERVAL};
use super::outages::limit_retransmission_backoff;
use super::payloads::{LinkConnection, PayloadCache, PayloadReceiver, PayloadSender};
use super::stream::create_stream;
use crate::NodeAddress;
use crate::budget::ByteBudget;
use crate::refusal::create_retry_refusal;
use crate::tls::Tls;
use crate::transport::{Stream, connect_socket, limit_unsent_bytes, run_with_timeout};

/// The timeout of each handshake, and of TCP's retransmissions.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(5);
/// A site's link may be deeply queued or down for 20 s, and a new one starts with an empty cache.
const SITE_TIMEOUT: Duration = Duration::from_secs(24);
/// The longest pauses of a link that is carrying transfers.
const MAX_MEMBER_PAUSE: Duration = Duration::from_secs(1);
const MAX_SITE_PAUSE: Duration = Duration::from_secs(10);
/// Callers within this time of a failed attempt share its result.
const REDIAL_DELAY: Duration = Duration::from_millis(50);
const DOWNLOAD_WINDOW_BYTES: u32 = 16 << 20;
const MEMBER_CACHE_BYTES: usize = 224 << 20;
/// Bounds what a link can make its acceptor buffer.
const ACCEPTOR_WINDOW_BYTES: u32 = 64 << 20;
const UPLOAD_WINDOW_BYTES: u32 = 1 << 20;
/// The protocol's maximum, so that slow clients do not stop the others. The host's credit bounds
/// the bytes in this direction.
const DIALER_WINDOW_BYTES: u32 = (1 << 31) - 1;
const MAX_STREAM_COUNT: u32 = 1 << 16;
const MAX_HTTP_FRAME_BYTES: u32 = 64 << 10;

/// Each lane has its own link, so that live edits do not queue behind blobs and backups.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Lane {
    Sessions,
    Requests,
}

/// How far the node that accepts a connection may forward what arrives on it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) enum Hop {
    /// To a leader, also by an indirect route.
    #[default]
    Entry,
    /// Only directly to a leader. It is encoded as two `Relayed` frames that are not final.
    Indirect,
    /// Not at all.
    Final,
}

/// The content of a Hello frame.
#[derive(Clone)]
pub(crate) struct ClientHello {
    pub token: Arc<str>,
    pub version: Version,
}

impl ClientHello {
    /// For a connection whose frames only this node reads.
    pub fn new(token: &str) -> Self {
        Self {
            token: token.into(),
            version: Version::LATEST,
        }
    }
}

#[derive(Default)]
enum Link {
    #[default]
    Closed,
    Open(OpenLink),
    Failed(Instant, String),
}

#[derive(Clone)]
struct OpenLink {
    sender: SendRequest<Bytes>,
    payloads: Arc<PayloadReceiver>,
}

impl OpenLink {
    async fn start_client_stream(self) -> io::Result<LinkConnection> {
        let flow_control = Arc::<OnceLock<_>>::default();
        let stream = start_stream(self.sender, flow_control.clone())
            .await
            .map_err(io::Error::other)?;
        Ok(LinkConnection {
            flow_control,
            ..self.payloads.expand_references(stream)
        })
    }
}

type LinkTable = FxHashMap<(Arc<str>, Lane), Arc<Mutex<Link>>>;

pub(crate) struct Links {
    pub tls: Option<Tls>,
    address_map: BTreeMap<String, String>,
    pub(super) is_member: bool,
    cache: Arc<PayloadCache>,
    pub activity: Arc<LinkActivity>,
    links: parking_lot::Mutex<LinkTable>,
}

impl Links {
    pub fn new(tls: Option<Tls>, address_map: BTreeMap<String, String>) -> Self {
        Self {
            is_member: true,
            activity: LinkActivity::new(MAX_MEMBER_PAUSE).into(),
            ..Self::new_site(tls, address_map, MEMBER_CACHE_BYTES)
        }
    }

    pub fn new_site(
        tls: Option<Tls>,
        address_map: BTreeMap<String, String>,
        cache_bytes: usize,
    ) -> Self {
        Self {
            tls,
            address_map,
            is_member: false,
            activity: LinkActivity::new(MAX_SITE_PAUSE).into(),
            cache: PayloadCache::new(cache_bytes).into(),
            links: parking_lot::Mutex::default(),
        }
    }

    /// Opens a client connection to the node at `address`, and authenticates it as `client`.
    pub async fn open_connection(
        &self,
        address: &Arc<str>,
        lane: Lane,
        hop: Hop,
        client: &ClientHello,
    ) -> Result<LinkConnection, Refusal> {
        let is_final = hop == Hop::Final;
        let mut bytes = encode_frame(&ClientFrame::Hello {
            token: client.token.to_string(),
            version: client.version,
        });
        let marker_count = 1 + usize::from(hop == Hop::Indirect);
        bytes.extend(encode_frame(&ClientFrame::Relayed { is_final }).repeat(marker_count));
        let connection = async {
            let mut stream = self.open_stream(address, lane).await?;
            stream.writer.write_all(&bytes).await.map(|()| stream)
        };
        let result = connection.await;
        result
            .map_err(|error| create_retry_refusal(format!("cannot forward to {address}: {error}")))
    }

    async fn open_stream(&self, address: &Arc<str>, lane: Lane) -> io::Result<LinkConnection> {
        let key = (address.clone(), lane);
        let link = self.links.lock().entry(key).or_default().clone();
        let mut link = link.lock().await;
        match &*link {
            Link::Open(open) if !open.payloads.is_closed() => {
                if let Ok(stream) = open.clone().start_client_stream().await {
                    return Ok(stream);
                }
            }
            Link::Failed(time, message) if time.elapsed() < REDIAL_DELAY => {
                return Err(io::Error::other(message.clone()));
            }
            _ => {}
        }
        let result = Box::pin(self.dial_link(address)).await;
        *link = match &result {
            Ok(open) => Link::Open(open.clone()),
            Err(error) => Link::Failed(Instant::now(), error.to_string()),
        };
        result?.start_client_stream().await
    }

    async fn dial_link(&self, address: &str) -> io::Result<OpenLink> {
        let name = self
            .address_map
            .get(address)
            .map_or(address, String::as_str);
        let timeout = if self.is_member {
            MEMBER_TIMEOUT
        } else {
            SITE_TIMEOUT
        };
        let socket = connect_socket(name, timeout).await?;
        limit_unsent_bytes(&socket);
        let (descriptor, is_site) = (socket.as_raw_fd(), !self.is_member);
        let stream: Stream = match &self.tls {
            Some(tls) => {
                let address: NodeAddress = address.parse().map_err(io::Error::other)?;
                let connector = tls.connector.with_alpn(vec![RELAY_PROTOCOL_NAME.into()]);
                let handshake = connector.connect(address.get_server_name(), socket);
                let stream = run_with_timeout(timeout, handshake).await?;
                if stream.get_ref().1.alpn_protocol().is_none() {
                    return Err(io::Error::other(
                        "the server did not accept the relay protocol",
                    ));
                }
                Box::new(stream)
            }
            None => Box::new(socket),
        };
        let (sender, connection) = h2::client::Builder::new()
            .initial_window_size(DOWNLOAD_WINDOW_BYTES)
            .initial_connection_window_size(DIALER_WINDOW_BYTES)
            .max_frame_size(MAX_HTTP_FRAME_BYTES)
            .max_local_error_reset_streams(None)
            .handshake(stream)
            .await
            .map_err(io::Error::other)?;
        tokio::spawn(async move {
            tokio::select! {
                _ = connection => {}
                () = limit_retransmission_backoff(descriptor), if is_site => {}
            }
        });
        let stream = start_stream(sender.clone(), Arc::default())
            .await
            .map_err(io::Error::other)?;
        Ok(OpenLink {
            sender,
            payloads: PayloadReceiver::start(stream, self.cache.clone(), self.activity.add_link()),
        })
    }
}

/// Sets `flow_control` when the first read finds the stream accepted.
async fn start_stream(
    sender: SendRequest<Bytes>,
    flow_control: Arc<OnceLock<FlowControl>>,
) -> Result<Stream, h2::Error> {
    let request = http::Request::post("https://node/sync").body(());
    let request = request.expect("the URI is valid");
    let (response, body) = sender.ready().await?.send_request(request, false)?;
    let receiver = async move {
        let mut receiver = response.await?.into_body();
        flow_control.get_or_init(|| receiver.flow_control().clone());
        Ok(receiver)
    };
    Ok(create_stream(body, receiver, None))
}

/// Serves the accepting end of a link until it closes, or its unread input exceeds `input_budget`.
pub(crate) async fn accept_streams(
    link: Stream,
    input_budget: ByteBudget,
    mut on_stream: impl FnMut(Stream, Arc<PayloadSender>),
) -> io::Result<()> {
    // Each client that disconnects resets its stream, so resets are no sign of an attack.
    let mut connection = h2::server::Builder::new()
        .initial_window_size(UPLOAD_WINDOW_BYTES)
        .initial_connection_window_size(ACCEPTOR_WINDOW_BYTES)
        .max_frame_size(MAX_HTTP_FRAME_BYTES)
        .max_header_list_size(1024)
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
        .max_local_error_reset_streams(None)
        .handshake(link)
        .await
        .map_err(io::Error::other)?;
    let (mut payloads, mut meter) = (None, InputMeter::new(input_budget));
    let mut measurements = tokio::time::interval(MEASUREMENT_INTERVAL);
    measurements.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let accepted = tokio::select! {
            accepted = connection.accept() => accepted.transpose().map_err(io::Error::other)?,
            _ = measurements.tick() => {
                meter.update_reservation()?;
                continue;
            }
        };
        let Some((request, mut responder)) = accepted else {
            return Ok(());
        };
        let Ok(body) = responder.send_response(http::Response::new(()), false) else {
            continue;
        };
        let mut input = request.into_body();
        let registration = meter.add_stream(input.flow_control().clone());
        let stream = create_stream(body, std::future::ready(Ok(input)), Some(registration));
        match &payloads {
            None => payloads = Some(PayloadSender::start(stream)),
            Some(payloads) => on_stream(stream, payloads.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the acceptor of a link with four full stream windows that nothing reads.
    async fn fill_link(
        budget: ByteBudget,
    ) -> (tokio::task::JoinHandle<io::Result<()>>, Vec<Stream>) {
        let (dialer, acceptor) = tokio::io::duplex(1 << 16);
        let (mut accepted_streams, mut streams) = (Vec::new(), Vec::new());
        let task = tokio::spawn(accept_streams(
            Box::new(acceptor),
            budget,
            move |stream, _| accepted_streams.push(stream),
        ));
        let (sender, connection) = h2::client::handshake(dialer).await.unwrap();
        tokio::spawn(connection);
        streams.push(start_stream(sender.clone(), Arc::default()).await.unwrap());
        for _ in 0..4 {
            let mut stream = start_stream(sender.clone(), Arc::default()).await.unwrap();
            stream
                .write_all(&vec![0; UPLOAD_WINDOW_BYTES as usize])
                .await
                .unwrap();
            streams.push(stream);
        }
        tokio::time::sleep(2 * MEASUREMENT_INTERVAL).await;
        (task, streams)
    }

    #[tokio::test(start_paused = true)]
    async fn link_whose_unread_input_exceeds_the_shared_budget_is_closed() {
        let budget = ByteBudget::new(6 * UPLOAD_WINDOW_BYTES as usize);
        let links = [fill_link(budget.clone()).await, fill_link(budget).await];
        assert_eq!(links.map(|(task, _)| task.is_finished()), [false, true]);
    }
}
