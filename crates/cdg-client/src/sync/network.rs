//! A set of connections that one thread polls.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use cdg_sync::{LinkStatus, SocketId};
use mio::{Events, Poll, Token, Waker};
use rustc_hash::FxHashMap;

use super::connection::{Connection, SocketEvent};
use super::endpoint::{Endpoint, Route};
use super::resolver::{Resolution, resolve_name};
use super::tls::TlsConfigs;
use super::{Cause, ServerConfig, SyncError};

const READ_BUFFER_BYTES: usize = 128 << 10;
const WAKER_TOKEN: Token = Token(usize::MAX);

type ResolvedRoute = (SocketId, Route, Resolution);

/// Carries out the socket outputs of any number of client state machines. The caller chooses socket
/// IDs and never reuses one.
pub struct Network {
    config: ServerConfig,
    tls: TlsConfigs,
    poll: Poll,
    events: Events,
    waker: Arc<Waker>,
    connections: FxHashMap<SocketId, Box<Connection>>,
    resolutions: (Sender<ResolvedRoute>, Receiver<ResolvedRoute>),
    attempt_timers: BTreeSet<(Instant, SocketId)>,
    read_buffer: Box<[u8]>,
}

impl Network {
    pub fn new(config: ServerConfig) -> Result<Self, SyncError> {
        let convert_error = |error| {
            SyncError::Unavailable(Cause::from_setup_error("create the network poller", error))
        };
        let poll = Poll::new().map_err(convert_error)?;
        Ok(Self {
            config,
            tls: TlsConfigs::default(),
            waker: Waker::new(poll.registry(), WAKER_TOKEN)
                .map_err(convert_error)?
                .into(),
            poll,
            events: Events::with_capacity(1024),
            connections: FxHashMap::default(),
            resolutions: channel(),
            attempt_timers: BTreeSet::new(),
            read_buffer: vec![0; READ_BUFFER_BYTES].into(),
        })
    }

    /// Returns a handle that interrupts [`Self::poll_events`] from another thread.
    pub fn get_waker(&self) -> Arc<Waker> {
        self.waker.clone()
    }

    pub fn connect(&mut self, socket: SocketId, address: &str) -> Result<(), SyncError> {
        let endpoint = Endpoint::parse(&self.config, &mut self.tls, address)?;
        for &route in endpoint.list_routes() {
            let (sender, waker) = (self.resolutions.0.clone(), self.get_waker());
            resolve_name(endpoint.get_name(route), move |resolution| {
                if sender.send((socket, route, resolution)).is_ok() {
                    waker.wake().ok();
                }
            });
        }
        self.connections
            .insert(socket, Connection::new(endpoint).into());
        Ok(())
    }

    /// Queues `bytes`, which are sent once the server has accepted the protocol.
    pub fn send_bytes(&mut self, socket: SocketId, bytes: &[u8]) {
        if let Some(connection) = self.connections.get_mut(&socket) {
            connection.send_bytes(bytes);
        }
    }

    pub fn get_link_status(&self, socket: SocketId) -> LinkStatus {
        self.connections
            .get(&socket)
            .map(|connection| connection.get_link_status())
            .unwrap_or_default()
    }

    pub fn close(&mut self, socket: SocketId) {
        self.connections.remove(&socket);
    }

    /// Waits for socket activity, a wake-up or `timeout`, and reports what happened. It may return
    /// earlier, without an event.
    pub fn poll_events(
        &mut self,
        timeout: Option<Duration>,
        mut report: impl FnMut(SocketId, SocketEvent<'_>),
    ) {
        let attempt_delay = (self.attempt_timers.first()).map(|(time, _)| *time - Instant::now());
        let timeout = timeout.into_iter().chain(attempt_delay).min();
        if let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(
                error.kind(),
                ErrorKind::Interrupted,
                "cannot poll sockets: {error}"
            );
        }
        for socket in self.list_ready_sockets() {
            let Some(connection) = self.connections.get_mut(&socket) else {
                continue;
            };
            let result = connection.advance(
                self.poll.registry(),
                Token(socket as usize),
                &mut self.read_buffer,
                &mut |event| report(socket, event),
            );
            if let Err(error) = result {
                report(socket, SocketEvent::Closed(error));
                self.connections.remove(&socket);
            } else if let Some(time) = connection.get_attempt_time() {
                self.attempt_timers.insert((time, socket));
            }
        }
    }

    fn list_ready_sockets(&mut self) -> Vec<SocketId> {
        let mut sockets = Vec::new();
        for (socket, route, resolution) in self.resolutions.1.try_iter() {
            if let Some(connection) = self.connections.get_mut(&socket) {
                connection.handle_resolution(route, resolution);
                sockets.push(socket);
            }
        }
        for event in &self.events {
            let socket = event.token().0 as SocketId;
            if event.is_read_closed()
                && let Some(connection) = self.connections.get_mut(&socket)
            {
                connection.is_read_closed = true;
            }
            sockets.push(socket);
        }
        while (self.attempt_timers.first()).is_some_and(|(time, _)| *time <= Instant::now()) {
            sockets.extend(self.attempt_timers.pop_first().map(|(_, socket)| socket));
        }
        sockets
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn silent_route_does_not_delay_the_other() {
        // A client never proxies 127.0.0.1.
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.2:0").unwrap());
        let [node, proxy] = listeners
            .each_ref()
            .map(|listener| listener.local_addr().unwrap().to_string());
        let mut config = ServerConfig::new(&node, "secret.pin");
        config.proxy = Some(format!("http://{proxy}"));
        let mut network = Network::new(config).unwrap();
        network.connect(1, &node).unwrap();
        let acceptor =
            std::thread::spawn(move || listeners.map(|listener| listener.accept().unwrap()));
        let deadline = Instant::now() + Duration::from_secs(60);
        while !acceptor.is_finished() {
            assert!(Instant::now() < deadline, "only one route was dialed");
            network.poll_events(Some(Duration::from_millis(10)), |_, _| {});
        }
    }
}
