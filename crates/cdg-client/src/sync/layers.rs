//! The protocols between TCP and the sync protocol, without I/O.
//!
//! ```text
//! direct       TCP [[TLS] CONNECT] TLS
//! ingress      TCP [[TLS] CONNECT] TLS WebSocket [TLS]
//! plaintext    TCP greeting
//! cache        TCP greeting
//! ```
//!
//! No application byte, and so no token, is sent until the top layer has shown that the other end
//! is a node.

use std::io::{self, BufRead, ErrorKind, Read, Write};

use bytes::{Buf, Bytes, BytesMut};
use cdg_wire::cache_frame::{CACHE_GREETING, CACHE_GREETING_REPLY};
use cdg_wire::negotiation::{GREETING, GREETING_REPLY, PROTOCOL_NAME};
use rustls::{AlertDescription, ClientConnection};
use tungstenite::handshake::MidHandshake;
use tungstenite::http::Uri;
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{ClientHandshake, ClientRequestBuilder, HandshakeError, Message, WebSocket};

const MAX_RESPONSE_HEAD_BYTES: usize = 64 << 10;
const MAX_HEADER_COUNT: usize = 128;
const MAX_MESSAGE_BYTES: usize = 16 << 10;

type Deliver<'a> = &'a mut dyn FnMut(&[u8]) -> io::Result<()>;

pub(super) trait Layer: Send {
    /// Returns whether the handshake is complete.
    fn is_ready(&self) -> bool;

    /// Handles `input` from the layer below, and delivers its payload.
    fn decode_bytes(&mut self, input: &[u8], deliver: Deliver<'_>) -> io::Result<()>;

    /// Returns the layer's own pending bytes and the encoded `payload`, which is empty until the
    /// layer is ready.
    fn encode_bytes(&mut self, payload: Vec<u8>) -> io::Result<Vec<u8>>;
}

/// Layers in order from the socket upwards.
pub(super) struct LayerStack(pub Vec<Box<dyn Layer>>);

impl LayerStack {
    pub fn is_ready(&self) -> bool {
        self.0.iter().all(|layer| layer.is_ready())
    }

    pub fn decode_bytes(&mut self, input: &[u8], deliver: Deliver<'_>) -> io::Result<()> {
        decode_through(&mut self.0, input, deliver)
    }

    /// Returns the bytes for the socket. `payload` is taken only if all layers are ready.
    pub fn encode_bytes(&mut self, payload: &mut Vec<u8>) -> io::Result<Vec<u8>> {
        let (active_count, payload) = match self.0.iter().position(|layer| !layer.is_ready()) {
            Some(index) => (index + 1, Vec::new()),
            None => (self.0.len(), std::mem::take(payload)),
        };
        let mut layers = self.0[..active_count].iter_mut();
        layers.try_rfold(payload, |payload, layer| layer.encode_bytes(payload))
    }
}

fn decode_through(
    layers: &mut [Box<dyn Layer>],
    input: &[u8],
    deliver: Deliver<'_>,
) -> io::Result<()> {
    match layers {
        _ if input.is_empty() => Ok(()),
        [] => deliver(input),
        [lowest, others @ ..] => {
            lowest.decode_bytes(input, &mut |bytes| decode_through(others, bytes, deliver))
        }
    }
}

fn create_protocol_error() -> io::Error {
    io::Error::other(
        "the server did not accept the cdg protocol: upgrade it if it is a node, or use \
         https://HOST:PORT if it is an HTTP ingress",
    )
}

/// One request and its reply, after which bytes pass unchanged.
pub(super) struct Preamble {
    request: Vec<u8>,
    /// The start of the reply, until it is complete.
    reply: Option<Vec<u8>>,
    /// Returns the length of the reply, or `None` if it is incomplete.
    parse_reply: fn(&[u8]) -> io::Result<Option<usize>>,
}

impl Preamble {
    pub fn new_greeting() -> Self {
        Self {
            request: GREETING.to_vec(),
            reply: Some(Vec::new()),
            parse_reply: |reply| {
                match_reply(reply, GREETING_REPLY).ok_or_else(create_protocol_error)
            },
        }
    }

    pub fn new_cache_greeting() -> Self {
        Self {
            request: CACHE_GREETING.to_vec(),
            reply: Some(Vec::new()),
            parse_reply: |reply| {
                match_reply(reply, CACHE_GREETING_REPLY).ok_or_else(|| {
                    io::Error::other("the server is not a cdg cache of this version")
                })
            },
        }
    }

    /// Asks an HTTP proxy for a tunnel to `target`, a `host:port`.
    pub fn new_tunnel(target: &str, authorization: Option<&str>) -> Self {
        let authorization = authorization
            .map(|value| format!("Proxy-Authorization: {value}\r\n"))
            .unwrap_or_default();
        Self {
            request: format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{authorization}\r\n")
                .into(),
            reply: Some(Vec::new()),
            parse_reply: parse_proxy_response,
        }
    }
}

/// Returns the length of `expected` once `reply` has all of it, and `None` if they differ.
fn match_reply(reply: &[u8], expected: &[u8]) -> Option<Option<usize>> {
    match reply.starts_with(expected) {
        true => Some(Some(expected.len())),
        false => expected.starts_with(reply).then_some(None),
    }
}

fn parse_proxy_response(bytes: &[u8]) -> io::Result<Option<usize>> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut response = httparse::Response::new(&mut headers);
    match (response.parse(bytes), response.code) {
        (Ok(httparse::Status::Complete(length)), Some(200..300)) => Ok(Some(length)),
        (Ok(httparse::Status::Complete(_)), Some(code)) => Err(io::Error::other(format!(
            "the proxy answered CONNECT with status {code}"
        ))),
        (Ok(_), _) if bytes.len() <= MAX_RESPONSE_HEAD_BYTES => Ok(None),
        _ => Err(io::Error::other("the proxy's response is not valid HTTP")),
    }
}

impl Layer for Preamble {
    fn is_ready(&self) -> bool {
        self.reply.is_none()
    }

    fn decode_bytes(&mut self, input: &[u8], deliver: Deliver<'_>) -> io::Result<()> {
        let Some(reply) = &mut self.reply else {
            return deliver(input);
        };
        reply.extend_from_slice(input);
        if let Some(length) = (self.parse_reply)(reply)? {
            deliver(&reply[length..])?;
            self.reply = None;
        }
        Ok(())
    }

    fn encode_bytes(&mut self, payload: Vec<u8>) -> io::Result<Vec<u8>> {
        Ok(match self.reply {
            Some(_) => std::mem::take(&mut self.request),
            None => payload,
        })
    }
}

pub(super) struct TlsLayer {
    pub connection: ClientConnection,
    /// Whether the server must select the sync protocol by ALPN.
    pub requires_protocol: bool,
}

impl Layer for TlsLayer {
    fn is_ready(&self) -> bool {
        !self.connection.is_handshaking()
            && (!self.requires_protocol
                || self.connection.alpn_protocol() == Some(PROTOCOL_NAME.as_bytes()))
    }

    fn decode_bytes(&mut self, mut input: &[u8], deliver: Deliver<'_>) -> io::Result<()> {
        while !input.is_empty() && self.connection.read_tls(&mut input)? > 0 {
            match self.connection.process_new_packets() {
                Ok(_) if self.connection.is_handshaking() || self.is_ready() => {}
                Ok(_)
                | Err(rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)) => {
                    return Err(create_protocol_error());
                }
                Err(error) => return Err(io::Error::other(error)),
            }
            let mut reader = self.connection.reader();
            while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
                let byte_count = plaintext.len();
                deliver(plaintext)?;
                reader.consume(byte_count);
            }
        }
        Ok(())
    }

    fn encode_bytes(&mut self, payload: Vec<u8>) -> io::Result<Vec<u8>> {
        self.connection.set_buffer_limit(None);
        self.connection.writer().write_all(&payload)?;
        let mut output = Vec::new();
        while self.connection.wants_write() {
            self.connection.write_tls(&mut output)?;
        }
        Ok(output)
    }
}

/// The non-blocking stream that the WebSocket library reads and writes.
#[derive(Default)]
pub(super) struct MemoryStream {
    input: BytesMut,
    output: Vec<u8>,
}

impl Read for MemoryStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.input.is_empty() {
            return Err(ErrorKind::WouldBlock.into());
        }
        (&mut self.input).reader().read(buffer)
    }
}

impl Write for MemoryStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

type Upgrade = ClientHandshake<MemoryStream>;

pub(super) enum WebSocketLayer {
    Upgrading(Box<MidHandshake<Upgrade>>),
    Open(Box<WebSocket<MemoryStream>>),
    Failed,
}

impl WebSocketLayer {
    pub fn start_upgrade(uri: Uri) -> io::Result<Self> {
        let request = ClientRequestBuilder::new(uri).with_sub_protocol(PROTOCOL_NAME);
        let config = WebSocketConfig::default().read_buffer_size(MAX_MESSAGE_BYTES);
        let stream = MemoryStream::default();
        Self::from_handshake(tungstenite::client::client_with_config(
            request,
            stream,
            Some(config),
        ))
    }

    fn from_handshake<T>(
        result: Result<(WebSocket<MemoryStream>, T), HandshakeError<Upgrade>>,
    ) -> io::Result<Self> {
        match result {
            Ok((socket, _)) => Ok(Self::Open(socket.into())),
            Err(HandshakeError::Interrupted(handshake)) => Ok(Self::Upgrading(handshake.into())),
            Err(HandshakeError::Failure(error)) => Err(io::Error::other(format!(
                "the WebSocket upgrade failed: {error}"
            ))),
        }
    }

    fn get_stream(&mut self) -> io::Result<&mut MemoryStream> {
        match self {
            Self::Upgrading(handshake) => Ok(handshake.get_mut().get_mut()),
            Self::Open(socket) => Ok(socket.get_mut()),
            Self::Failed => Err(ErrorKind::NotConnected.into()),
        }
    }
}

impl Layer for WebSocketLayer {
    fn is_ready(&self) -> bool {
        matches!(self, Self::Open(_))
    }

    fn decode_bytes(&mut self, input: &[u8], deliver: Deliver<'_>) -> io::Result<()> {
        self.get_stream()?.input.extend_from_slice(input);
        *self = match std::mem::replace(self, Self::Failed) {
            Self::Upgrading(handshake) => Self::from_handshake(handshake.handshake())?,
            other => other,
        };
        while let Self::Open(socket) = self {
            match socket.read() {
                Ok(Message::Binary(bytes)) => deliver(&bytes)?,
                Ok(Message::Close(_)) => return Err(create_closed_error()),
                Ok(_) => {}
                Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {
                    break;
                }
                Err(error) => return Err(io::Error::other(error)),
            }
        }
        Ok(())
    }

    fn encode_bytes(&mut self, payload: Vec<u8>) -> io::Result<Vec<u8>> {
        if let Self::Open(socket) = self {
            // A receiver sees no byte of a message until it has all of it.
            let payload = Bytes::from(payload);
            for part in payload.chunks(MAX_MESSAGE_BYTES) {
                let message = Message::Binary(payload.slice_ref(part));
                socket.write(message).map_err(io::Error::other)?;
            }
            socket.flush().map_err(io::Error::other)?;
        }
        Ok(std::mem::take(&mut self.get_stream()?.output))
    }
}

pub(super) fn create_closed_error() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the server closed the connection")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payload_waits_for_every_handshake() {
        let mut stack = LayerStack(vec![
            Box::new(Preamble::new_tunnel("node:1", None)),
            Box::new(Preamble::new_greeting()),
        ]);
        let (mut payload, mut received) = (b"token".to_vec(), Vec::new());
        let mut exchange_bytes = |input: &[u8]| {
            for byte in input.chunks(1) {
                let mut deliver = |bytes: &[u8]| received.write_all(bytes);
                stack.decode_bytes(byte, &mut deliver).unwrap();
            }
            stack.encode_bytes(&mut payload).unwrap()
        };
        assert!(exchange_bytes(b"").starts_with(b"CONNECT node:1 "));
        assert_eq!(exchange_bytes(b"HTTP/1.0 200 OK\r\n"), b"");
        assert_eq!(exchange_bytes(b"\r\n"), GREETING);
        assert_eq!(
            exchange_bytes(&[GREETING_REPLY, b"data"].concat()),
            b"token"
        );
        assert_eq!(received, b"data");
    }

    #[test]
    fn other_servers_and_refusing_proxies_fail_the_handshake() {
        for mut layer in [Preamble::new_greeting(), Preamble::new_tunnel("a:1", None)] {
            let result = layer.decode_bytes(b"HTTP/1.1 403 Forbidden\r\n\r\n", &mut |_| Ok(()));
            assert!(result.is_err() && !layer.is_ready());
        }
    }
}
