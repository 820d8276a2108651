//! A set of connections that one thread polls.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use cdg_protocol::client::SocketId;
use mio::{Events, Poll, Token, Waker};

use super::connection::Connection;
use super::tls::TlsConnector;
use super::{ServerConfig, SyncError};

const READ_BUFFER_BYTES: usize = 128 << 10;
const WAKER_TOKEN: Token = Token(usize::MAX);

pub enum SocketEvent<'a> {
    Connected,
    Received(&'a [u8]),
    Closed(SyncError),
}

type Resolution = (SocketId, io::Result<Vec<SocketAddr>>);

/// Carries out the socket outputs of any number of client state machines. The caller chooses socket
/// IDs and never reuses one.
pub struct Network {
    config: ServerConfig,
    tls: TlsConnector,
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    connections: HashMap<SocketId, Connection>,
    resolutions: (Sender<Resolution>, Receiver<Resolution>),
    read_buffer: Box<[u8]>,
}

impl Network {
    pub fn new(config: ServerConfig) -> Result<Self, SyncError> {
        let convert_error =
            |error| SyncError::Unavailable(format!("cannot create the network poller: {error}"));
        let poll = Poll::new().map_err(convert_error)?;
        Ok(Self {
            config,
            tls: TlsConnector::default(),
            waker: Waker::new(poll.registry(), WAKER_TOKEN)
                .map_err(convert_error)?
                .into(),
            poll,
            events: Events::with_capacity(1024),
            connections: HashMap::new(),
            resolutions: channel(),
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
        })
    }

    /// Returns a handle that interrupts [`Self::poll_events`] from another thread.
    pub fn get_waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub fn connect(&mut self, socket: SocketId, address: &str) -> Result<(), SyncError> {
        let tls = self.tls.start_handshake(&self.config, address)?;
        self.connections
            .insert(socket, Connection::new(address.to_owned(), tls));
        let reachable = self.config.get_reachable_address(address).to_owned();
        let is_numeric = reachable.parse::<SocketAddr>().is_ok();
        let (sender, waker) = (self.resolutions.0.clone(), self.get_waker());
        let resolve_address = move || {
            if sender
                .send((socket, reachable.to_socket_addrs().map(Iterator::collect)))
                .is_ok()
            {
                waker.wake().ok();
            }
        };
        // A name lookup blocks for many seconds when the machine is offline.
        if is_numeric {
            resolve_address();
        } else {
            std::thread::spawn(resolve_address);
        }
        Ok(())
    }

    /// Queues `bytes`, which are sent once `socket` is connected.
    pub fn send_bytes(&mut self, socket: SocketId, bytes: &[u8]) {
        if let Some(connection) = self.connections.get_mut(&socket) {
            connection.send_bytes(bytes);
        }
    }

    pub fn close(&mut self, socket: SocketId) {
        self.connections.remove(&socket);
    }

    /// Waits for socket activity, a wake-up or `timeout`, and reports what happened.
    pub fn poll_events(
        &mut self,
        timeout: Option<Duration>,
        mut report: impl FnMut(SocketId, SocketEvent<'_>),
    ) {
        if let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(
                error.kind(),
                ErrorKind::Interrupted,
                "cannot poll sockets: {error}"
            );
        }
        let resolved = self
            .resolutions
            .1
            .try_iter()
            .map(|(socket, candidates)| (socket, Some(candidates), false));
        let ready = self
            .events
            .iter()
            .map(|event| (event.token().0 as SocketId, None, event.is_read_closed()));
        for (socket, candidates, is_read_closed) in resolved.chain(ready) {
            let Some(connection) = self.connections.get_mut(&socket) else {
                continue;
            };
            if is_read_closed {
                connection.mark_read_closed();
            }
            let (registry, token) = (self.poll.registry(), Token(socket as usize));
            let result = match candidates {
                Some(candidates) => candidates
                    .and_then(|candidates| connection.dial_candidates(registry, token, candidates)),
                None => connection.handle_readiness(
                    registry,
                    token,
                    &mut self.read_buffer,
                    &mut |event| report(socket, event),
                ),
            };
            if let Err(error) = result {
                report(
                    socket,
                    SocketEvent::Closed(connection.convert_error(&error)),
                );
                self.connections.remove(&socket);
            }
        }
    }
}
