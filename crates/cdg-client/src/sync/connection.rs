//! One non-blocking TCP connection, with or without TLS.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ClientConnection;

use super::SyncError;
use super::network::SocketEvent;

pub(super) struct Connection {
    address: String,
    /// The resolved addresses that are not tried yet, last first.
    candidates: Vec<SocketAddr>,
    stream: Option<TcpStream>,
    is_connected: bool,
    is_read_closed: bool,
    tls: Option<ClientConnection>,
    output: BytesMut,
}

impl Connection {
    pub fn new(address: String, tls: Option<ClientConnection>) -> Self {
        Self {
            address,
            candidates: Vec::new(),
            stream: None,
            is_connected: false,
            is_read_closed: false,
            tls,
            output: BytesMut::new(),
        }
    }

    /// Starts to connect to the first of `candidates` that accepts.
    pub fn dial_candidates(
        &mut self,
        registry: &Registry,
        token: Token,
        mut candidates: Vec<SocketAddr>,
    ) -> io::Result<()> {
        candidates.reverse();
        self.candidates = candidates;
        self.dial_next_candidate(registry, token, ErrorKind::AddrNotAvailable.into())
    }

    fn dial_next_candidate(
        &mut self,
        registry: &Registry,
        token: Token,
        mut last_error: io::Error,
    ) -> io::Result<()> {
        while let Some(address) = self.candidates.pop() {
            match TcpStream::connect(address) {
                Ok(stream) => {
                    return registry.register(
                        self.stream.insert(stream),
                        token,
                        Interest::READABLE | Interest::WRITABLE,
                    );
                }
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.output.extend_from_slice(bytes);
        // The read side reports a failure, after any refusal that the server sent before it.
        self.write_output().ok();
    }

    /// Records that the server has closed the connection, so that input is read up to its end.
    pub fn mark_read_closed(&mut self) {
        self.is_read_closed = true;
    }

    /// Reads and writes until the socket would block.
    pub fn handle_readiness(
        &mut self,
        registry: &Registry,
        token: Token,
        buffer: &mut [u8],
        report: &mut dyn FnMut(SocketEvent<'_>),
    ) -> io::Result<()> {
        let Some(stream) = &self.stream else {
            return Ok(());
        };
        if !self.is_connected {
            if let Some(error) = stream.take_error()? {
                return self.dial_next_candidate(registry, token, error);
            }
            if stream.peer_addr().is_err() {
                return Ok(());
            }
            stream.set_nodelay(true)?;
            self.is_connected = true;
            report(SocketEvent::Connected);
        }
        ignore_would_block(self.read_input(buffer, report))?;
        ignore_would_block(self.write_output())
    }

    fn read_input(
        &mut self,
        buffer: &mut [u8],
        report: &mut dyn FnMut(SocketEvent<'_>),
    ) -> io::Result<()> {
        let Some(stream) = &mut self.stream else {
            return Ok(());
        };
        loop {
            let byte_count = stream.read(buffer)?;
            if byte_count == 0 {
                return Err(io::Error::new(
                    ErrorKind::UnexpectedEof,
                    "the server closed the connection",
                ));
            }
            match &mut self.tls {
                Some(tls) => decrypt_input(tls, &buffer[..byte_count], report)?,
                None => report(SocketEvent::Received(&buffer[..byte_count])),
            }
            // A short read has emptied the socket, and later input causes a new readiness event.
            if byte_count < buffer.len() && !self.is_read_closed {
                return Ok(());
            }
        }
    }

    fn write_output(&mut self) -> io::Result<()> {
        let Some(stream) = self.stream.as_mut().filter(|_| self.is_connected) else {
            return Ok(());
        };
        loop {
            let byte_count = match &mut self.tls {
                Some(tls) if tls.wants_write() => tls.write_tls(stream).map(|_| 0)?,
                Some(tls) if tls.is_handshaking() => return Ok(()),
                _ if self.output.is_empty() => return Ok(()),
                Some(tls) => tls.writer().write(&self.output)?,
                None => stream.write(&self.output)?,
            };
            self.output.advance(byte_count);
        }
    }

    pub fn convert_error(&self, error: &io::Error) -> SyncError {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(cause)) => SyncError::Unauthorized(format!(
                "the certificate of {} is not trusted ({cause}): check CDG_TOKEN and CDG_CA_FILE",
                self.address
            )),
            _ => SyncError::Unavailable(format!("connection to {} failed: {error}", self.address)),
        }
    }
}

fn decrypt_input(
    tls: &mut ClientConnection,
    mut ciphertext: &[u8],
    report: &mut dyn FnMut(SocketEvent<'_>),
) -> io::Result<()> {
    while !ciphertext.is_empty() && tls.read_tls(&mut ciphertext)? > 0 {
        tls.process_new_packets().map_err(io::Error::other)?;
        let mut reader = tls.reader();
        while let Ok(plaintext @ [_, ..]) = reader.fill_buf() {
            let byte_count = plaintext.len();
            report(SocketEvent::Received(plaintext));
            reader.consume(byte_count);
        }
    }
    Ok(())
}

fn ignore_would_block(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| {
        if error.kind() == ErrorKind::WouldBlock {
            Ok(())
        } else {
            Err(error)
        }
    })
}
