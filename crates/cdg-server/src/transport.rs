//! TCP listeners and streams with optional TLS, shared by the three services of a node.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};

use crate::ServerError;
use crate::tls::Tls;

/// Covers the TLS handshake and authentication of an accepted connection.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);

/// The kernel lowers this to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 65_535;
/// Lets one turn of a download leave in one system call. The buffer holds only unsent records.
const MAX_TLS_BUFFER_BYTES: usize = 1 << 20;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) trait Transport: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Transport for T {}

pub(crate) type Stream = Box<dyn Transport>;

/// Binds a listener that belongs to the current tokio runtime.
pub(crate) fn bind_listener(address: SocketAddr) -> Result<TcpListener, ServerError> {
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        TcpListener::from_std(socket.into())
    };
    bind().map_err(|source| ServerError::Listen {
        address: address.to_string(),
        source,
    })
}

/// Returns the next connection. Errors, such as a full descriptor table, are logged and retried.
pub(crate) async fn accept_socket(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((socket, address)) if configure_socket(&socket).is_ok() => return (socket, address),
            // The other side has already reset the connection.
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "failed to accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

pub(crate) fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let keepalive = TcpKeepalive::new()
        .with_time(KEEPALIVE_IDLE_TIME)
        .with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(socket).set_tcp_keepalive(&keepalive)
}

/// Performs the server side of the TLS handshake when `tls` is set.
pub(crate) async fn accept_stream(socket: TcpStream, tls: Option<&Tls>) -> io::Result<Stream> {
    Ok(match tls {
        Some(tls) => {
            // Boxed so that the handshake state does not enlarge every connection's task.
            let mut stream = Box::new(Box::pin(tls.acceptor.accept(socket)).await?);
            stream
                .get_mut()
                .1
                .set_buffer_limit(Some(MAX_TLS_BUFFER_BYTES));
            stream
        }
        None => Box::new(socket),
    })
}

/// Runs `operation`, and reports an expired `timeout` as an I/O error.
pub(crate) async fn run_with_timeout<T>(
    timeout: Duration,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(timeout, operation).await?
}
