//! The lifecycle of one client connection: negotiation, authentication and orderly close.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use cdg_host::ConnectionId;
use cdg_wire::negotiation::{
    CLUSTER_HASH_REQUEST, GREETING, GREETING_REPLY, RELAY_PROTOCOL_NAME, RESTART_MARKER,
};
use cdg_wire::{
    ALL_PROJECTS, AccessRole, BlobResult, Identity, Refusal, Response, ServerDecoder,
    ServerEncoder, ServerFrame, Version,
};
use parking_lot::Mutex;
use rustls::server::Acceptor;
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;

use super::link_admission::LinkAdmission;
use super::outbox::Outgoing;
use super::reader::{FrameReader, ReadError};
use super::session::Client;
use super::{Backend, ClientContext, Outbox};
use crate::authenticator::Grant;
use crate::forwarding::{PayloadSender, REPORT_INTERVAL, RequestForwarder, accept_streams};
use crate::refusal::create_retry_refusal;
use crate::tls::Tls;
use crate::transport::{
    HANDSHAKE_TIMEOUT, MAX_TLS_BUFFER_BYTES, Stream, Transport, limit_unsent_bytes,
    run_with_timeout,
};
use crate::write_buffer::WriteBuffer;

const TLS_HANDSHAKE_RECORD_TYPE: u8 = 0x16;
const HTTP2_PREFACE_START: u8 = b'P';
const MAX_INLINE_BYTES_PER_WRITE: usize = 256 * 1024;
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Connection {
    pub(super) id: ConnectionId,
    pub(super) remote_address: SocketAddr,
    /// False while the connection is beyond `max_connections`.
    pub(super) is_admitted: AtomicBool,
    pub(super) context: Arc<ClientContext>,
    pub(super) outbox: Arc<Outbox>,
    pub(super) slot: Mutex<Option<OwnedSemaphorePermit>>,
    /// The link of which this connection is a stream.
    pub(super) link: Option<Arc<LinkAdmission>>,
}

struct Negotiated {
    stream: Stream,
    has_tls: bool,
    is_link: bool,
}

impl Connection {
    pub(super) async fn serve_socket(self, socket: TcpStream) {
        limit_unsent_bytes(&socket);
        let mut first_byte = [0];
        let Ok(Ok(1)) = timeout(HANDSHAKE_TIMEOUT, socket.peek(&mut first_byte)).await else {
            return;
        };
        if first_byte == [TLS_HANDSHAKE_RECORD_TYPE] {
            // A handshake waits for a slot, and then for all other runnable tasks. So only a few start in
            // each round of the scheduler, and none for a client that has left meanwhile.
            let _slot = self.context.handshake_slots.acquire().await;
            tokio::task::yield_now().await;
            if !socket
                .ready(Interest::READABLE)
                .await
                .is_ok_and(|ready| !ready.is_read_closed())
            {
                return;
            }
        }
        self.serve_transport(socket, first_byte[0], false).await;
    }

    /// Serves `transport`, whose next byte is `first_byte`. `is_encrypted` is whether it arrived
    /// inside TLS.
    pub async fn serve_transport(
        mut self,
        transport: impl Transport + 'static,
        first_byte: u8,
        is_encrypted: bool,
    ) {
        // Boxed so that the handshake state does not enlarge every connection's task.
        let negotiation = Box::pin(self.negotiate_protocol(transport, first_byte));
        let result = match run_with_timeout(HANDSHAKE_TIMEOUT, negotiation).await {
            Ok(link) if link.is_link => Box::pin(self.serve_link(link.stream, link.has_tls)).await,
            Ok(client) => {
                self.serve_stream(client.stream, is_encrypted || client.has_tls, None)
                    .await
            }
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            tracing::debug!(remote_address = %self.remote_address, %error, "client connection failed");
        }
    }

    /// A plaintext client of a TLS listener gets a stream too, so that it can be told why it is refused.
    async fn negotiate_protocol(
        &self,
        mut transport: impl Transport + 'static,
        first_byte: u8,
    ) -> io::Result<Negotiated> {
        if let (Some(tls), TLS_HANDSHAKE_RECORD_TYPE) = (&self.context.tls, first_byte) {
            let handshake = Self::accept_tls(self.context.clone(), tls.clone(), transport);
            // The set aborts the handshake when it is dropped at the timeout.
            let mut tasks = JoinSet::new();
            tasks.spawn_on(handshake, &self.context.handshake_runtime);
            return tasks.join_next().await.expect("the set has a task")?;
        }
        if first_byte == GREETING[0] {
            transport.read_exact(&mut [0; GREETING.len()]).await?;
            transport.write_all(GREETING_REPLY).await?;
            transport.flush().await?;
        }
        Ok(Negotiated {
            stream: Box::new(transport),
            has_tls: false,
            is_link: first_byte == HTTP2_PREFACE_START && self.context.tls.is_none(),
        })
    }

    async fn accept_tls(
        context: Arc<ClientContext>,
        tls: Tls,
        transport: impl Transport + 'static,
    ) -> io::Result<Negotiated> {
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), transport).await?;
        let is_hash_requested = handshake
            .client_hello()
            .alpn()
            .is_some_and(|mut names| names.any(|name| name == CLUSTER_HASH_REQUEST.as_bytes()));
        let accept = handshake.into_stream_with(tls.client_config.clone(), |session| {
            if let (Backend::Member { authenticator, .. }, true) =
                (&context.backend, is_hash_requested)
            {
                let (frame, mut bytes) = (
                    ServerFrame::ClusterHash(authenticator.cluster_hash),
                    Vec::new(),
                );
                ServerEncoder::default().encode_frame(&frame, &mut bytes);
                io::Write::write_all(&mut session.writer(), &bytes)
                    .expect("the send buffer is empty");
            }
        });
        let mut stream = Box::new(accept.await?);
        let (_, session) = stream.get_mut();
        session.set_buffer_limit(Some(MAX_TLS_BUFFER_BYTES));
        Ok(Negotiated {
            is_link: session.alpn_protocol() == Some(RELAY_PROTOCOL_NAME.as_bytes()),
            has_tls: true,
            stream,
        })
    }

    async fn serve_link(&mut self, link: Stream, is_encrypted: bool) -> io::Result<()> {
        let admission = LinkAdmission::new(self.slot.get_mut().take());
        let link = admission.limit_input(link, self.context.slots.link_extensions.clone());
        let start_connection = |stream, payloads| {
            let (context, address, admission) =
                (self.context.clone(), self.remote_address, admission.clone());
            tokio::spawn(async move {
                let _permit = admission.admit_stream().await;
                let mut connection = context.admit_connection(address, Some(admission.clone()))?;
                // Boxed so that a waiting stream holds little memory.
                Box::pin(connection.serve_stream(stream, is_encrypted, Some(payloads)))
                    .await
                    .ok()
            });
        };
        let mut streams = std::pin::pin!(accept_streams(
            link,
            self.context.budgets.link_input.clone(),
            start_connection
        ));
        match timeout(HANDSHAKE_TIMEOUT, &mut streams).await {
            Err(_) if admission.is_verified() => streams.await,
            result => result?,
        }
    }

    async fn serve_stream(
        &mut self,
        stream: Stream,
        is_encrypted: bool,
        payloads: Option<Arc<PayloadSender>>,
    ) -> io::Result<()> {
        let (read_half, mut write_half) = tokio::io::split(stream);
        let mut reader = FrameReader::new(read_half);
        loop {
            let is_restarting = {
                let mut writer =
                    std::pin::pin!(self.write_frames(&mut write_half, payloads.as_deref()));
                tokio::select! {
                    biased;
                    result = &mut writer => result?,
                    Err(error) = self.run_session(&mut reader, is_encrypted) => {
                        let ReadError::Refused(refusal) = error else { return Ok(()) };
                        self.refuse_connection(refusal);
                        writer.await?
                    }
                }
            };
            if !is_restarting
                || timeout(HANDSHAKE_TIMEOUT, reader.skip_to_restart())
                    .await?
                    .is_err()
            {
                break;
            }
            (self.id, self.outbox) = (self.context.slots.allocate_id(), Arc::default());
        }
        run_with_timeout(LINGER_TIMEOUT, write_half.shutdown()).await?;
        Ok(timeout(LINGER_TIMEOUT, reader.discard_input()).await?)
    }

    async fn run_session(
        &self,
        reader: &mut FrameReader,
        is_encrypted: bool,
    ) -> Result<Infallible, ReadError> {
        let context = &self.context;
        let hello = timeout(HANDSHAKE_TIMEOUT, reader.read_hello())
            .await
            .unwrap_or(Err(ReadError::Closed))?;
        if context.tls.is_some() && !is_encrypted {
            let reason = "this cluster requires TLS: use the complete token, or set CDG_CA_FILE";
            return Err(Refusal::Unauthorized(reason.to_owned()).into());
        }
        let grant = match &context.backend {
            Backend::Member { authenticator, .. } => {
                let result = Box::pin(authenticator.authenticate(&hello.token)).await;
                // Only a client chooses between servers, and a node reaches this one over a link.
                if matches!(result, Err(Refusal::Unauthorized(_)))
                    && self.link.is_none()
                    && hello.version >= Version::V4
                {
                    (self.outbox).push_frame(ServerFrame::Restore(authenticator.restore_id));
                }
                let grant = result?;
                if hello.version < Version::LATEST && !grant.identity.is_node() {
                    let user = grant.identity.user.clone();
                    (context.counters.outdated_clients.lock()).insert(user, SystemTime::now());
                }
                grant
            }
            // Members authorize all that a site node forwards.
            Backend::Site(upstream) => {
                Box::pin(upstream.report_wait(&self.outbox, upstream.verify_token(&hello.token)))
                    .await?;
                let is_admin =
                    !self.is_admitted() && Box::pin(upstream.has_admin_role(&hello.token)).await?;
                Grant::new_permanent(Arc::new(match is_admin {
                    true => Identity::new_admin(""),
                    false => Identity {
                        user: Arc::default(),
                        roles: Default::default(),
                    },
                }))
            }
        };
        if let Some(link) = &self.link {
            link.mark_verified(&context.slots.links);
        }
        let is_queueable = self.link.is_none() && hello.version >= Version::V4;
        // Each node polls the tokens through a permanent connection, which must not displace a client.
        if grant.identity.is_node() {
            self.slot.lock().take_if(|_| self.is_admitted());
        }
        if !self.is_admitted() {
            // Nodes have this role too, so a full node does not stop the others from verifying tokens.
            let is_admin = grant.identity.has_role(ALL_PROJECTS, AccessRole::Admin);
            Box::pin(self.admit_excess_client(reader, is_admin, is_queueable)).await?;
        }
        let _registration = (is_queueable && self.is_admitted()).then(|| {
            context
                .slots
                .admitted
                .register_holder(self.id, &self.outbox)
        });
        let mut forwarder =
            RequestForwarder::new(context.links.clone(), context.routes.clone(), hello);
        forwarder.client_outbox = Some(self.outbox.clone());
        let client = Client {
            id: self.id,
            context: context.clone(),
            identity: grant.identity.clone(),
            outbox: self.outbox.clone(),
            forwarder: forwarder.into(),
            is_admitted: self.is_admitted(),
        };
        tokio::select! {
            biased;
            // The client reconnects, and that authentication reports the precise reason.
            () = grant.wait_until_invalid() => Err(create_retry_refusal("the token must be verified again").into()),
            result = client.exchange_frames(reader) => result,
        }
    }

    fn is_admitted(&self) -> bool {
        self.is_admitted.load(Ordering::Relaxed)
    }

    /// Lets a client beyond `max_connections` continue as an administrator, wait for a slot, or fail.
    /// Probes and fetches never wait: their client has another connection, which may hold a slot.
    async fn admit_excess_client(
        &self,
        reader: &mut FrameReader,
        is_admin: bool,
        is_queueable: bool,
    ) -> Result<(), ReadError> {
        let slots = &self.context.slots;
        let mut should_wait =
            is_queueable && !(is_admin && slots.excess_sessions.available_permits() > 0);
        if should_wait {
            let frame = timeout(HANDSHAKE_TIMEOUT, reader.peek_frame())
                .await
                .unwrap_or(Err(ReadError::Closed))?;
            should_wait =
                ServerDecoder::is_open(frame) || (!is_admin && ServerDecoder::is_request(frame));
        }
        if should_wait && let Some(slot) = slots.admitted.wait_for_slot(&self.outbox).await {
            *self.slot.lock() = Some(slot);
            self.is_admitted.store(true, Ordering::Relaxed);
        } else if !is_admin {
            return Err(self.context.create_full_refusal().into());
        }
        Ok(())
    }

    fn refuse_connection(&self, refusal: Refusal) {
        self.context.counters.refused_connections.increment();
        let remote_address = self.remote_address;
        match refusal {
            Refusal::Retry { .. } => {
                tracing::debug!(%remote_address, %refusal, "deferred a client")
            }
            _ => tracing::info!(%remote_address, %refusal, "refused a client"),
        }
        self.outbox.close_with_refusal(refusal);
    }

    /// Returns whether it has offered a restart. It does when only the host has changed, because this
    /// node can relay to the new one, and the client then needs no handshake.
    async fn write_frames(
        &self,
        stream: &mut WriteHalf<Stream>,
        payloads: Option<&PayloadSender>,
    ) -> io::Result<bool> {
        let mut is_restarting = false;
        let mut encoder = ServerEncoder::default();
        let mut buffer = WriteBuffer::default();
        while let Some(frames) = self.outbox.take_frames().await {
            let (mut notifications, mut reservations) = (Vec::new(), Vec::new());
            for frame in frames {
                match frame {
                    Outgoing::Frame(frame) => {
                        if let (
                            ServerFrame::Refused(
                                Refusal::Redirect { .. } | Refusal::Retry { delay_ms: 0, .. },
                            ),
                            None,
                        ) = (&frame, payloads)
                        {
                            buffer.inline.push(RESTART_MARKER);
                            is_restarting = true;
                        }
                        encoder.encode_vectored(&frame, &mut buffer.inline, &mut buffer.shared);
                        if payloads.is_some() {
                            share_blob_contents(&frame, &mut buffer);
                        }
                    }
                    Outgoing::Encoded(bytes) => buffer.shared.push((buffer.inline.len(), bytes)),
                    Outgoing::WriteNotification(notification) => notifications.push(notification),
                    Outgoing::Reservation(permit) => reservations.push(permit),
                }
                if buffer.inline.len() >= MAX_INLINE_BYTES_PER_WRITE {
                    write_buffer(&mut buffer, stream, payloads).await?;
                }
            }
            write_buffer(&mut buffer, stream, payloads).await?;
        }
        Ok(is_restarting)
    }
}

async fn write_buffer(
    buffer: &mut WriteBuffer,
    stream: &mut WriteHalf<Stream>,
    payloads: Option<&PayloadSender>,
) -> io::Result<usize> {
    if let Some(payloads) = payloads {
        Box::pin(queue_payloads(buffer, stream, payloads)).await?;
    }
    buffer.write_to(stream).await
}

/// Moves the payloads of `buffer` to the link, and reports progress while they wait behind others.
async fn queue_payloads(
    buffer: &mut WriteBuffer,
    stream: &mut WriteHalf<Stream>,
    payloads: &PayloadSender,
) -> io::Result<()> {
    let mut replacement = std::pin::pin!(payloads.replace_payloads(buffer));
    loop {
        if let Ok(result) = timeout(REPORT_INTERVAL, &mut replacement).await {
            return result;
        }
        let mut report = WriteBuffer::default();
        ServerEncoder::default().encode_frame(&ServerFrame::Progress, &mut report.inline);
        payloads.replace_payloads(&mut report).await?;
        report.write_to(stream).await?;
    }
}

/// Marks the pieces of blobs in `frame`, which end the buffer, as payloads.
fn share_blob_contents(frame: &ServerFrame, buffer: &mut WriteBuffer) {
    if let ServerFrame::Response {
        result: Ok(Response::Blobs(results)),
        ..
    } = frame
    {
        let contents = results.iter().filter_map(BlobResult::get_content);
        let offset =
            buffer.inline.len() - contents.clone().map(|content| content.len()).sum::<usize>();
        buffer.inline.truncate(offset);
        buffer
            .shared
            .extend(contents.map(|content| (offset, content.clone())));
    }
}
