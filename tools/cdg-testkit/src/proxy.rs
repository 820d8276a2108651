//! TCP proxies on loopback that inject network cuts.
//!
//! All connections share two threads. With threads of their own, a loaded process stalled for minutes
//! on the lock that the C library takes to create or end one.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::task::{JoinHandle, JoinSet};

use crate::{Endpoint, Error, Result};

const MAX_SMALL_PACKET_BYTES: usize = 1400;
const BUFFER_BYTES: usize = 64 * 1024;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_multi_thread()
        .worker_threads(2)
        .enable_io()
        .build();
    runtime.expect("failed to start the threads of the proxies")
});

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
    /// A connection stalls permanently at a read of over 1,400 bytes, as in a path MTU black hole.
    SmallPacketsOnly,
}

#[derive(Clone, Copy, PartialEq)]
enum Direction {
    Request,
    Response,
}

#[derive(Default)]
struct Link {
    state: watch::Sender<LinkState>,
    connections: Mutex<JoinSet<io::Result<()>>>,
    forwarded_bytes: AtomicU64,
}

/// Forwards the connections of one loopback port to one target address.
pub struct Proxy {
    address: SocketAddr,
    link: Arc<Link>,
    accept_task: JoinHandle<()>,
}

impl Proxy {
    pub fn start(target: &str) -> Result<Self> {
        let bind_port = || {
            let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
            listener.set_nonblocking(true)?;
            let _context = RUNTIME.enter();
            Ok((listener.local_addr()?, TcpListener::from_std(listener)?))
        };
        let (address, listener) = bind_port().map_err(Error::wrap_io("bind a proxy port"))?;
        let link = Arc::<Link>::default();
        Ok(Self {
            address,
            accept_task: RUNTIME.spawn(link.clone().accept_connections(listener, target.into())),
            link,
        })
    }

    pub fn get_address(&self) -> String {
        self.address.to_string()
    }

    /// Returns the total of both directions.
    pub fn get_forwarded_bytes(&self) -> u64 {
        self.link.forwarded_bytes.load(Ordering::Relaxed)
    }

    pub fn set_state(&self, state: LinkState) {
        self.link.state.send_replace(state);
        if state == LinkState::Refusing {
            self.link.connections.lock().abort_all();
        }
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.accept_task.abort();
        self.set_state(LinkState::Refusing);
    }
}

impl Link {
    async fn accept_connections(self: Arc<Self>, listener: TcpListener, target: Arc<str>) {
        loop {
            if let Ok((client, _)) = listener.accept().await {
                let mut connections = self.connections.lock();
                while connections.try_join_next().is_some() {}
                connections.spawn(self.clone().forward_connection(client, target.clone()));
            }
        }
    }

    async fn forward_connection(
        self: Arc<Self>,
        mut client: TcpStream,
        target: Arc<str>,
    ) -> io::Result<()> {
        self.wait_until_connected(Direction::Request).await?;
        let mut server = TcpStream::connect(&*target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        // A failed write must not discard what the other direction has yet to deliver.
        tokio::join!(
            self.forward_direction(client_reader, server_writer, Direction::Request),
            self.forward_direction(server_reader, client_writer, Direction::Response),
        );
        Ok(())
    }

    async fn forward_direction(
        &self,
        source: ReadHalf<'_>,
        mut destination: WriteHalf<'_>,
        direction: Direction,
    ) {
        // An error ends the stream too.
        let _ = self.copy_bytes(source, &mut destination, direction).await;
        let _ = destination.shutdown().await;
    }

    async fn copy_bytes(
        &self,
        mut source: ReadHalf<'_>,
        destination: &mut WriteHalf<'_>,
        direction: Direction,
    ) -> io::Result<()> {
        let mut buffer = Vec::with_capacity(BUFFER_BYTES);
        loop {
            let read_result = source.read_buf(&mut buffer).await;
            self.wait_until_connected(direction).await?;
            if read_result? == 0 {
                return Ok(());
            }
            if buffer.len() > MAX_SMALL_PACKET_BYTES
                && *self.state.borrow() == LinkState::SmallPacketsOnly
            {
                return std::future::pending().await;
            }
            self.forwarded_bytes
                .fetch_add(buffer.len() as u64, Ordering::Relaxed);
            destination.write_all(&buffer).await?;
            buffer.clear();
        }
    }

    async fn wait_until_connected(&self, direction: Direction) -> io::Result<()> {
        let is_decided = |state: &LinkState| match state {
            LinkState::Silent => false,
            LinkState::RequestsOnly => direction == Direction::Request,
            LinkState::Connected | LinkState::Refusing | LinkState::SmallPacketsOnly => true,
        };
        match self.state.subscribe().wait_for(is_decided).await {
            Ok(state) if *state != LinkState::Refusing => Ok(()),
            _ => Err(io::ErrorKind::ConnectionRefused.into()),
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
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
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
