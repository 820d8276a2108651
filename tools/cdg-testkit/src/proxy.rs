//! TCP proxies on loopback that inject network cuts.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::thread;

use parking_lot::{Condvar, Mutex};

use crate::{Endpoint, Error, Result};

const BUFFER_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkState {
    #[default]
    Connected,
    /// Open connections are closed, and new ones are closed immediately.
    Refusing,
    /// Connections stay open, but neither data nor end-of-stream is forwarded.
    Silent,
    /// As `Silent`, but only for what the target sends.
    RequestsOnly,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Request,
    Response,
}

#[derive(Default)]
struct Link {
    state: Mutex<LinkState>,
    state_changed: Condvar,
    sockets: Mutex<Vec<Weak<TcpStream>>>,
    forwarded_bytes: AtomicU64,
    is_stopped: AtomicBool,
}

/// Forwards the connections of one loopback port to one target address.
pub struct Proxy {
    address: SocketAddr,
    link: Arc<Link>,
}

impl Proxy {
    pub fn start(target: &str) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))
            .map_err(Error::wrap_io("bind a proxy port"))?;
        let address = listener
            .local_addr()
            .map_err(Error::wrap_io("read the proxy address"))?;
        let proxy = Self {
            address,
            link: Arc::default(),
        };
        let (link, target) = (proxy.link.clone(), target.to_owned());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                if link.is_stopped.load(Ordering::SeqCst) {
                    break;
                }
                let (link, target) = (link.clone(), target.clone());
                thread::spawn(move || link.forward_connection(client, &target));
            }
        });
        Ok(proxy)
    }

    pub fn get_address(&self) -> String {
        self.address.to_string()
    }

    /// Returns the total of both directions.
    pub fn get_forwarded_bytes(&self) -> u64 {
        self.link.forwarded_bytes.load(Ordering::Relaxed)
    }

    pub fn set_state(&self, state: LinkState) {
        *self.link.state.lock() = state;
        self.link.state_changed.notify_all();
        if state == LinkState::Refusing {
            for socket in self
                .link
                .sockets
                .lock()
                .drain(..)
                .filter_map(|socket| socket.upgrade())
            {
                let _ = socket.shutdown(Shutdown::Both);
            }
        }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.link.is_stopped.store(true, Ordering::SeqCst);
        self.set_state(LinkState::Refusing);
        // Unblocks the accept loop, which then sees `is_stopped`.
        let _ = TcpStream::connect(self.address);
    }
}

impl Link {
    fn forward_connection(&self, client: TcpStream, target: &str) -> io::Result<()> {
        let client = self.register_socket(client)?;
        self.wait_until_connected(Direction::Request)?;
        let server = self.register_socket(TcpStream::connect(target)?)?;
        thread::scope(|scope| {
            scope.spawn(|| self.forward_direction(&client, &server, Direction::Request));
            self.forward_direction(&server, &client, Direction::Response);
        });
        Ok(())
    }

    fn register_socket(&self, socket: TcpStream) -> io::Result<Arc<TcpStream>> {
        socket.set_nodelay(true)?;
        let socket = Arc::new(socket);
        let mut sockets = self.sockets.lock();
        sockets.retain(|socket| socket.strong_count() > 0);
        sockets.push(Arc::downgrade(&socket));
        Ok(socket)
    }

    fn forward_direction(&self, source: &TcpStream, destination: &TcpStream, direction: Direction) {
        let shutdown = match self.copy_bytes(source, destination, direction) {
            Ok(()) => Shutdown::Write,
            Err(_) => Shutdown::Both,
        };
        let _ = destination.shutdown(shutdown);
    }

    fn copy_bytes(
        &self,
        mut source: &TcpStream,
        mut destination: &TcpStream,
        direction: Direction,
    ) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let read_result = source.read(&mut buffer);
            self.wait_until_connected(direction)?;
            let byte_count = read_result?;
            if byte_count == 0 {
                return Ok(());
            }
            self.forwarded_bytes
                .fetch_add(byte_count as u64, Ordering::Relaxed);
            destination.write_all(&buffer[..byte_count])?;
        }
    }

    fn wait_until_connected(&self, direction: Direction) -> io::Result<()> {
        let mut state = self.state.lock();
        self.state_changed.wait_while(&mut state, |state| {
            *state == LinkState::Silent
                || (*state == LinkState::RequestsOnly && direction == Direction::Response)
        });
        match *state {
            LinkState::Refusing => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => Ok(()),
        }
    }
}

/// The network between some clients and every node of a cluster.
///
/// Clients use the proxies through `CDG_ADDRESS_MAP`, which also applies to redirects.
pub struct Network {
    proxies: Vec<Proxy>,
    endpoint: Endpoint,
}

impl Network {
    pub fn start(cluster_endpoint: &Endpoint) -> Result<Self> {
        let addresses = &cluster_endpoint.addresses;
        let proxies: Vec<_> = addresses
            .iter()
            .map(|address| Proxy::start(address))
            .collect::<Result<_>>()?;
        let mappings: Vec<_> = addresses
            .iter()
            .zip(&proxies)
            .map(|(address, proxy)| format!("{address}={}", proxy.get_address()))
            .collect();
        let endpoint = cluster_endpoint
            .clone()
            .with_variable("CDG_ADDRESS_MAP", &mappings.join(","));
        Ok(Self { proxies, endpoint })
    }

    /// Returns the settings for clients whose traffic passes through this network.
    pub fn get_endpoint(&self) -> Endpoint {
        self.endpoint.clone()
    }

    pub fn set_state(&self, state: LinkState) {
        self.proxies.iter().for_each(|proxy| proxy.set_state(state));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn connect_through_proxy() -> (Proxy, TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxy = Proxy::start(&listener.local_addr().unwrap().to_string()).unwrap();
        let client = TcpStream::connect(proxy.get_address()).unwrap();
        (proxy, client, listener.accept().unwrap().0)
    }

    #[test]
    fn silent_link_delays_data_until_reconnected() {
        let (proxy, mut client, mut server) = connect_through_proxy();
        let mut buffer = [0; 4];
        proxy.set_state(LinkState::Silent);
        client.write_all(b"data").unwrap();
        server
            .set_read_timeout(Some(Duration::from_millis(50)))
            .unwrap();
        assert!(server.read(&mut buffer).is_err());

        proxy.set_state(LinkState::Connected);
        server.set_read_timeout(None).unwrap();
        server.read_exact(&mut buffer).unwrap();
        assert_eq!(&buffer, b"data");
        assert_eq!(proxy.get_forwarded_bytes(), 4);
    }

    #[test]
    fn one_way_link_forwards_requests_and_delays_responses() {
        let (proxy, mut client, mut server) = connect_through_proxy();
        proxy.set_state(LinkState::RequestsOnly);
        server.write_all(b"b").unwrap();
        client.write_all(b"a").unwrap();
        server.read_exact(&mut [0]).unwrap();
        assert_eq!(proxy.get_forwarded_bytes(), 1);

        proxy.set_state(LinkState::Connected);
        client.read_exact(&mut [0]).unwrap();
    }

    #[test]
    fn refusing_link_closes_both_sides() {
        let (proxy, mut client, mut server) = connect_through_proxy();
        proxy.set_state(LinkState::Refusing);
        assert_eq!(client.read(&mut [0]).unwrap_or(0), 0);
        assert_eq!(server.read(&mut [0]).unwrap_or(0), 0);
    }
}
