//! One non-blocking connection to a server. Its attempts race over all routes and addresses, and the
//! first to complete its handshakes carries the data.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Instant;

use bytes::{Buf, Bytes};
use cdg_sync::LinkStatus;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use super::endpoint::{Endpoint, Route};
use super::layers::{LayerStack, create_closed_error};
use super::resolver::{CONNECTION_ATTEMPT_DELAY, Resolution, prefer_address};
use super::{Cause, SyncError};

/// The kernel takes no more data while it holds this much that it has not sent, so a live edit does
/// not wait behind a whole socket buffer.
#[cfg(target_os = "linux")]
const MAX_UNSENT_BYTES: u32 = 32 << 10;

type Report<'a> = &'a mut dyn FnMut(SocketEvent<'_>);

struct Attempt {
    route: Route,
    address: SocketAddr,
    stream: TcpStream,
    is_connected: bool,
    layers: LayerStack,
    output: Bytes,
}

pub(super) struct Connection {
    pub endpoint: Endpoint,
    unresolved_count: usize,
    candidates: VecDeque<(Route, SocketAddr)>,
    attempts: Vec<Attempt>,
    /// For each route.
    next_attempt_times: [Instant; 2],
    has_reported_connection: bool,
    /// Whether the server has closed the connection, so that input is read up to its end.
    pub is_read_closed: bool,
    payload: Vec<u8>,
    errors: Vec<io::Error>,
}

impl Connection {
    pub fn new(endpoint: Endpoint) -> Self {
        Self {
            unresolved_count: endpoint.list_routes().len(),
            endpoint,
            candidates: VecDeque::new(),
            attempts: Vec::new(),
            next_attempt_times: [Instant::now(); 2],
            has_reported_connection: false,
            is_read_closed: false,
            payload: Vec::new(),
            errors: Vec::new(),
        }
    }

    pub fn handle_resolution(&mut self, route: Route, resolution: Resolution) {
        self.unresolved_count -= 1;
        match resolution {
            Ok(addresses) => {
                let candidates = addresses.into_iter().map(|address| (route, address));
                self.candidates.extend(candidates);
            }
            Err(message) => self.errors.push(io::Error::other(message)),
        }
    }

    pub fn get_attempt_time(&self) -> Option<Instant> {
        self.find_next_candidate().map(|(time, _)| time)
    }

    /// Returns when another attempt is due, and the index of its candidate. The routes do not wait for
    /// each other. Within a route, no attempt starts while one is in its handshakes, because a slow
    /// handshake is a sign of an overloaded node.
    fn find_next_candidate(&self) -> Option<(Instant, usize)> {
        let is_blocked = |route| {
            self.attempts.iter().any(|attempt| {
                attempt.layers.is_ready() || (attempt.is_connected && attempt.route == route)
            })
        };
        let candidates = self.candidates.iter().enumerate();
        candidates
            .filter(|(_, (route, _))| !is_blocked(*route))
            .map(|(index, &(route, _))| (self.next_attempt_times[route as usize], index))
            .min()
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.payload.extend_from_slice(bytes);
        if let [attempt] = &mut self.attempts[..] {
            // The read side reports a failure, after any refusal that the server sent before it.
            attempt.write_output(&mut self.payload).ok();
        }
    }

    pub fn get_link_status(&self) -> LinkStatus {
        let attempt = self.attempts.first();
        LinkStatus {
            unsent_bytes: self.payload.len() + attempt.map_or(0, |attempt| attempt.output.len()),
            round_trip_ms: attempt.map_or(0, |attempt| read_round_trip_ms(&attempt.stream)),
        }
    }

    /// Reads and writes until the sockets would block, and starts the attempt that is due.
    pub fn advance(
        &mut self,
        registry: &Registry,
        token: Token,
        buffer: &mut [u8],
        report: Report<'_>,
    ) -> Result<(), SyncError> {
        let mut index = 0;
        while let Some(attempt) = self.attempts.get_mut(index) {
            let was_ready = attempt.layers.is_ready();
            let result = attempt
                .check_connection(self.endpoint.is_cache())
                .and_then(|()| {
                    if !std::mem::replace(&mut self.has_reported_connection, true) {
                        report(SocketEvent::Connected);
                    }
                    ignore_would_block(attempt.read_input(buffer, self.is_read_closed, report))?;
                    attempt.write_output(&mut self.payload)
                });
            if !was_ready && attempt.layers.is_ready() {
                prefer_address(self.endpoint.get_name(attempt.route), attempt.address);
                self.attempts = vec![self.attempts.swap_remove(index)];
                (index, self.errors) = (0, Vec::new());
            }
            let Err(error) = ignore_would_block(result) else {
                index += 1;
                continue;
            };
            self.errors.push(error);
            let attempt = self.attempts.remove(index);
            if attempt.layers.is_ready() {
                return Err(self.create_error());
            }
            self.next_attempt_times[attempt.route as usize] = Instant::now();
        }
        self.start_due_attempt(registry, token);
        if self.attempts.is_empty() && self.unresolved_count == 0 {
            return Err(self.create_error());
        }
        Ok(())
    }

    fn start_due_attempt(&mut self, registry: &Registry, token: Token) {
        while let Some((time, index)) = self.find_next_candidate()
            && time <= Instant::now()
            && let Some((route, address)) = self.candidates.remove(index)
        {
            let attempt = TcpStream::connect(address).and_then(|mut stream| {
                registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
                Ok(Attempt {
                    route,
                    address,
                    stream,
                    is_connected: false,
                    layers: self.endpoint.create_layers(route)?,
                    output: Bytes::new(),
                })
            });
            match attempt {
                Ok(attempt) => {
                    self.attempts.push(attempt);
                    self.next_attempt_times[route as usize] =
                        Instant::now() + CONNECTION_ATTEMPT_DELAY;
                }
                Err(error) => self.errors.push(error),
            }
        }
    }

    fn create_error(&self) -> SyncError {
        let address = self.endpoint.address.clone();
        let mut causes = self.errors.iter().filter_map(io::Error::get_ref);
        if let Some(rustls::Error::InvalidCertificate(cause)) =
            causes.find_map(|cause| cause.downcast_ref())
        {
            let reason = cause.to_string();
            return SyncError::Unauthorized(Cause::UntrustedCertificate { address, reason });
        }
        let mut reasons = Vec::from_iter(self.errors.iter().map(describe_error));
        reasons.dedup();
        SyncError::Unavailable(Cause::Connection { address, reasons })
    }
}

fn describe_error(error: &io::Error) -> String {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidMessage(rustls::InvalidMessage::InvalidContentType)) => {
            "the server does not use TLS; check CDG_SERVER, CDG_TOKEN and CDG_CA_FILE".to_owned()
        }
        _ => error.to_string(),
    }
}

impl Attempt {
    /// Fails with [`ErrorKind::WouldBlock`] while TCP is connecting.
    fn check_connection(&mut self, is_cache: bool) -> io::Result<()> {
        if !self.is_connected {
            self.stream.take_error()?.map_or(Ok(()), Err)?;
            self.stream.peer_addr().or(Err(ErrorKind::WouldBlock))?;
            self.stream.set_nodelay(true)?;
            // The blocks for a cache must keep leaving while this thread is in the store.
            if !is_cache {
                // Some sandboxes lack the option, which only lowers latency.
                #[cfg(target_os = "linux")]
                let _ =
                    socket2::SockRef::from(&self.stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
            }
            self.is_connected = true;
        }
        Ok(())
    }

    fn read_input(
        &mut self,
        buffer: &mut [u8],
        is_read_closed: bool,
        report: Report<'_>,
    ) -> io::Result<()> {
        loop {
            let byte_count = self.stream.read(buffer)?;
            if byte_count == 0 {
                return Err(create_closed_error());
            }
            let mut deliver = |bytes: &[u8]| {
                report(SocketEvent::Received(bytes));
                Ok(())
            };
            (self.layers).decode_bytes(&buffer[..byte_count], &mut deliver)?;
            // A short read has emptied the socket, and later input causes a new readiness event.
            if byte_count < buffer.len() && !is_read_closed {
                return Ok(());
            }
        }
    }

    fn write_output(&mut self, payload: &mut Vec<u8>) -> io::Result<()> {
        while self.is_connected {
            if self.output.is_empty() {
                self.output = self.layers.encode_bytes(payload)?.into();
            }
            if self.output.is_empty() {
                break;
            }
            let byte_count = self.stream.write(&self.output)?;
            self.output.advance(byte_count);
        }
        Ok(())
    }
}

fn ignore_would_block(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(()),
        result => result,
    }
}

#[cfg(target_os = "linux")]
impl Drop for Attempt {
    /// Resets a connection that is in retransmission backoff. A FIN would wait behind its data, and
    /// the node would hold the connection for up to two more minutes.
    fn drop(&mut self) {
        if self.is_connected && read_tcp_info(&self.stream).tcpi_retransmits > 2 {
            let _ = socket2::SockRef::from(&self.stream).set_linger(Some(Default::default()));
        }
    }
}

/// Returns the smoothed round trip of a TCP socket, plus four times its variation.
#[cfg(target_os = "linux")]
pub fn read_round_trip_ms(stream: &impl std::os::fd::AsRawFd) -> u64 {
    let info = read_tcp_info(stream);
    (u64::from(info.tcpi_rtt) + 4 * u64::from(info.tcpi_rttvar)) / 1000
}

#[cfg(target_os = "linux")]
fn read_tcp_info(stream: &impl std::os::fd::AsRawFd) -> libc::tcp_info {
    let descriptor = stream.as_raw_fd();
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: all zeros is a valid `tcp_info`, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(
            descriptor,
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        );
        info
    }
}

#[cfg(not(target_os = "linux"))]
pub fn read_round_trip_ms(_: &impl std::os::fd::AsRawFd) -> u64 {
    0
}

pub enum SocketEvent<'a> {
    /// TCP has connected. The handshakes may still be running.
    Connected,
    Received(&'a [u8]),
    Closed(SyncError),
}
