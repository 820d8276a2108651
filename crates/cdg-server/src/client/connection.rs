//! The lifecycle of one client connection: TLS, authentication, frame exchange and orderly close.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_protocol::host::ConnectionId;
use cdg_protocol::wire::{ClientFrame, Request, Response, ServerEncoder, ServerFrame};
use cdg_protocol::{Identity, Refusal};
use tokio::io::{AsyncWriteExt, WriteHalf};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::rate_limiter::RateLimiter;
use super::reader::{FrameBatch, FrameReader, ReadError};
use super::{ClientContext, Outbox};
use crate::inbox::{Event, create_retry_refusal};
use crate::transport::{HANDSHAKE_TIMEOUT, Stream, accept_stream, run_with_timeout};
use crate::write_buffer::WriteBuffer;

const TLS_HANDSHAKE_RECORD_TYPE: u8 = 0x16;
const MAX_INLINE_BYTES_PER_WRITE: usize = 256 * 1024;
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Connection {
    pub id: ConnectionId,
    pub remote_address: SocketAddr,
    /// False when the node already has `max_connections` connections.
    pub is_admitted: bool,
    pub context: Arc<ClientContext>,
    pub outbox: Arc<Outbox>,
}

/// Tells the node thread about the end of an authenticated connection, also on cancellation.
struct Registration<'a>(&'a Connection);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0
            .context
            .inbox
            .push_event(Event::Disconnected(self.0.id));
    }
}

impl Connection {
    pub async fn serve_socket(self, socket: TcpStream) -> io::Result<()> {
        let (stream, is_encrypted) =
            run_with_timeout(HANDSHAKE_TIMEOUT, self.open_stream(socket)).await?;
        let (read_half, write_half) = tokio::io::split(stream);
        let mut reader = FrameReader::new(read_half);
        let mut writer = std::pin::pin!(self.write_frames(write_half));
        tokio::select! {
            biased;
            result = &mut writer => result?,
            Err(error) = self.run_session(&mut reader, is_encrypted) => {
                let ReadError::Refused(refusal) = error else { return Ok(()) };
                self.refuse_connection(refusal);
                writer.await?;
            }
        }
        Ok(timeout(LINGER_TIMEOUT, reader.discard_input()).await?)
    }

    /// Returns the stream and whether it is encrypted. A plaintext client of a TLS listener gets a
    /// stream too, so that it can be told why it is refused.
    async fn open_stream(&self, socket: TcpStream) -> io::Result<(Stream, bool)> {
        let mut first_byte = [0];
        if self.context.tls.is_some() {
            socket.peek(&mut first_byte).await?;
        }
        let tls = self
            .context
            .tls
            .as_ref()
            .filter(|_| first_byte == [TLS_HANDSHAKE_RECORD_TYPE]);
        Ok((accept_stream(socket, tls).await?, tls.is_some()))
    }

    async fn run_session(
        &self,
        reader: &mut FrameReader,
        is_encrypted: bool,
    ) -> Result<Infallible, ReadError> {
        let token = timeout(HANDSHAKE_TIMEOUT, reader.read_token())
            .await
            .unwrap_or(Err(ReadError::Closed))?;
        self.check_admission(is_encrypted, &token)?;
        let grant = Box::pin(self.context.authenticator.authenticate(&token)).await?;
        self.context.inbox.push_event(Event::Connected {
            connection: self.id,
            identity: grant.identity.clone(),
            outbox: self.outbox.clone(),
        });
        let _registration = Registration(self);
        tokio::select! {
            biased;
            // The client reconnects, and that authentication reports the precise reason.
            () = grant.wait_until_invalid() => Err(create_retry_refusal("the token must be verified again").into()),
            result = self.forward_frames(reader, &grant.identity) => result,
        }
    }

    fn check_admission(&self, is_encrypted: bool, token: &str) -> Result<(), Refusal> {
        if self.context.tls.is_some() && !is_encrypted {
            let reason = "this cluster requires TLS: use the complete token, or set CDG_CA_FILE";
            return Err(Refusal::Unauthorized(reason.to_owned()));
        }
        // Nodes are exempt, so that a full node does not stop the others from verifying tokens.
        if !self.is_admitted && !self.context.authenticator.is_node_token(token) {
            let limit = self.context.limits.max_connections;
            return Err(create_retry_refusal(format!(
                "the node has reached max_connections ({limit})"
            )));
        }
        Ok(())
    }

    async fn forward_frames(
        &self,
        reader: &mut FrameReader,
        identity: &Identity,
    ) -> Result<Infallible, ReadError> {
        let max_rate = self.context.limits.max_frames_per_second;
        let mut rate_limiter = RateLimiter::new(max_rate, Instant::now());
        let deliver_batch = |FrameBatch { frames, permit }| {
            self.context.inbox.push_event(Event::Frames {
                connection: self.id,
                frames,
                permit,
            });
        };
        loop {
            let FrameBatch { mut frames, permit } = reader
                .read_frames(&self.context.budgets, &self.outbox, deliver_batch)
                .await?;
            let is_within_rate = rate_limiter.try_consume(frames.len(), Instant::now());
            let mut admin_requests = Vec::new();
            frames.retain(|frame| match frame {
                ClientFrame::Request {
                    id,
                    request: Request::Admin(payload),
                } => {
                    admin_requests.push((*id, payload.clone()));
                    false
                }
                _ => true,
            });
            // The batch that exceeds the rate is still delivered, so every attempt makes progress.
            deliver_batch(FrameBatch { frames, permit });
            if !is_within_rate {
                let reason = format!("the connection exceeded max_frames_per_second ({max_rate})");
                return Err(create_retry_refusal(reason).into());
            }
            for (id, payload) in admin_requests {
                // Responses have no flow control, so a client that reads none must not queue more.
                self.outbox.wait_until_empty().await;
                let result = Box::pin(self.context.admin.handle_request(identity, &payload)).await;
                self.outbox.push_frame(ServerFrame::Response {
                    id,
                    result: result.map(Response::Admin),
                });
                self.outbox.wake_writer();
            }
        }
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
        self.outbox.push_frame(ServerFrame::Refused(refusal));
        self.outbox.close();
        self.outbox.wake_writer();
    }

    async fn write_frames(&self, mut stream: WriteHalf<Stream>) -> io::Result<()> {
        let mut encoder = ServerEncoder::default();
        let mut buffer = WriteBuffer::default();
        while let Some(frames) = self.outbox.take_frames().await {
            for frame in frames {
                encoder.encode_vectored(&frame, &mut buffer.inline, &mut buffer.shared);
                if buffer.inline.len() >= MAX_INLINE_BYTES_PER_WRITE {
                    buffer.write_to(&mut stream).await?;
                }
            }
            buffer.write_to(&mut stream).await?;
        }
        run_with_timeout(LINGER_TIMEOUT, stream.shutdown()).await
    }
}
