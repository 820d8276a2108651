//! A minimal HTTP client for a node's metrics, health and viewer endpoints.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use crate::{DEFAULT_TIMEOUT, Error, Result};

#[derive(Debug)]
pub struct HttpResponse {
    /// Zero when the reply is not HTTP.
    pub status: u16,
    pub body: String,
}

/// Sends `GET path` to `address` without TLS.
pub fn fetch_http(address: &str, path: &str) -> Result<HttpResponse> {
    send_get_request(open_socket(address)?, path)
}

/// Sends `GET path` with a bearer token to `address` without TLS.
pub fn fetch_http_with_token(address: &str, path: &str, token: &str) -> Result<HttpResponse> {
    let request =
        format!("GET {path} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\r\n");
    exchange_request(open_socket(address)?, &request)
}

pub fn send_get_request(stream: impl Read + Write, path: &str) -> Result<HttpResponse> {
    exchange_request(
        stream,
        &format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n"),
    )
}

/// Sends `POST path` with a bearer token to `address` without TLS.
pub fn post_json(
    address: &str,
    path: &str,
    token: &str,
    body: &serde_json::Value,
) -> Result<HttpResponse> {
    let body = body.to_string();
    let request = format!(
        "POST {path} HTTP/1.0\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    );
    exchange_request(open_socket(address)?, &request)
}

/// Sends `method path` with a text `body` to `address` without TLS, and asks for JSON.
pub(crate) fn send_request(
    address: &str,
    method: &str,
    path: &str,
    body: &str,
) -> Result<HttpResponse> {
    let request = format!(
        "{method} {path} HTTP/1.0\r\nHost: localhost\r\nAccept: application/json\r\n\
         Content-Length: {}\r\n\r\n{body}",
        body.len()
    );
    exchange_request(open_socket(address)?, &request)
}

fn open_socket(address: &str) -> Result<TcpStream> {
    TcpStream::connect(address)
        .and_then(|socket| {
            socket
                .set_read_timeout(Some(DEFAULT_TIMEOUT))
                .map(|()| socket)
        })
        .map_err(Error::wrap_io("connect to an HTTP port"))
}

/// Ends after `Content-Length`, because SeaweedFS may keep the connection open.
fn read_response(stream: impl Read, response: &mut Vec<u8>) -> std::io::Result<()> {
    let (mut reader, mut body_bytes) = (BufReader::new(stream), u64::MAX);
    loop {
        let start = response.len();
        reader.read_until(b'\n', response)?;
        let line = String::from_utf8_lossy(&response[start..]).to_ascii_lowercase();
        if let Some(value) = line.strip_prefix("content-length:") {
            body_bytes = value.trim().parse().map_err(std::io::Error::other)?;
        } else if line.trim().is_empty() {
            return reader.take(body_bytes).read_to_end(response).map(drop);
        }
    }
}

/// `request` must use HTTP/1.0, so that the body is not chunked.
fn exchange_request(mut stream: impl Read + Write, request: &str) -> Result<HttpResponse> {
    let mut response = Vec::new();
    stream
        .write_all(request.as_bytes())
        .and_then(|()| read_response(stream, &mut response))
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
