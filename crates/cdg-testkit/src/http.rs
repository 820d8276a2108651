//! A minimal HTTP client for a node's metrics, health and viewer endpoints.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::{DEFAULT_TIMEOUT, Error, Result};

#[derive(Debug)]
pub struct HttpResponse {
    /// Zero when the reply is not HTTP.
    pub status: u16,
    pub body: String,
}

/// Sends `GET path` to `address` without TLS.
pub fn fetch_http(address: &str, path: &str, token: Option<&str>) -> Result<HttpResponse> {
    let socket = TcpStream::connect(address)
        .and_then(|socket| {
            socket
                .set_read_timeout(Some(DEFAULT_TIMEOUT))
                .map(|()| socket)
        })
        .map_err(Error::wrap_io("connect to an HTTP port"))?;
    send_http_request(socket, path, token)
}

/// Sends `GET path` on `stream`. HTTP/1.0 makes the body end where the stream ends.
pub fn send_http_request(
    mut stream: impl Read + Write,
    path: &str,
    token: Option<&str>,
) -> Result<HttpResponse> {
    let header = token
        .map(|token| format!("Authorization: Bearer {token}\r\n"))
        .unwrap_or_default();
    let request = format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n{header}\r\n");
    let mut response = Vec::new();
    stream
        .write_all(request.as_bytes())
        .and_then(|()| stream.read_to_end(&mut response))
        .map_err(Error::wrap_io("exchange an HTTP request"))?;
    let response = String::from_utf8_lossy(&response);
    let (head, body) = response.split_once("\r\n\r\n").unwrap_or_default();
    let status = head
        .split(' ')
        .nth(1)
        .and_then(|code| code.parse().ok())
        .unwrap_or(0);
    Ok(HttpResponse {
        status,
        body: body.to_owned(),
    })
}
