//! Obtains a token from the cluster's sign-on, through the user's browser.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Form, Router};
use serde::Deserialize;
use tokio::net::TcpListener;
use tokio::sync::watch;

const SIGN_ON_TIMEOUT: Duration = Duration::from_secs(900);
/// How long the last response may take to reach the browser.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The first byte of a TLS alert.
const TLS_ALERT_TYPE: u8 = 21;

#[derive(Deserialize)]
struct Delivery {
    token: String,
    /// Shows that the form is from the sign-on that this process has started.
    code: String,
}

/// Returns `viewer_url` with `https` if its server refuses plain HTTP with a TLS alert. Only a token tells
/// whether a cluster on loopback has TLS, and there is none yet.
pub fn correct_scheme(viewer_url: String) -> String {
    let read_first_byte = |address: &str| {
        let (mut stream, mut byte) = (TcpStream::connect(address)?, [0]);
        stream.set_read_timeout(Some(PROBE_TIMEOUT))?;
        stream.write_all(b"GET /healthz HTTP/1.0\r\n\r\n")?;
        stream.read_exact(&mut byte).map(|()| byte[0])
    };
    match viewer_url.strip_prefix("http://") {
        Some(address) if read_first_byte(address).is_ok_and(|byte| byte == TLS_ALERT_TYPE) => {
            format!("https://{address}")
        }
        _ => viewer_url,
    }
}

/// Waits on loopback for the form of the sign-on's last page.
#[tokio::main(flavor = "current_thread")]
pub async fn receive_token(viewer_url: &str) -> Result<String> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))
        .await
        .context("cannot listen on loopback")?;
    let (port, code) = (
        listener.local_addr()?.port(),
        format!("{:x}", rand::random::<u128>()),
    );
    let url = format!("{viewer_url}/sign-on/begin?port={port}&code={code}");
    eprintln!("Sign on in your browser. If it is on another machine, use --no-browser.\n{url}");
    // The user can still open the printed URL.
    open::that_detached(&url).ok();

    let (sender, mut receiver) = watch::channel(None);
    let accept_delivery = move |Form(delivery): Form<Delivery>| async move {
        if delivery.code != code {
            return (StatusCode::FORBIDDEN, "This form is from another sign-on.");
        }
        sender.send_replace(Some(delivery.token));
        (
            StatusCode::OK,
            "Return to your terminal. You can close this page.",
        )
    };
    let mut shutdown = receiver.clone();
    let server = axum::serve(listener, Router::new().route("/", post(accept_delivery)))
        .with_graceful_shutdown(async move { drop(shutdown.changed().await) });
    let server = tokio::spawn(server.into_future());
    tokio::time::timeout(SIGN_ON_TIMEOUT, receiver.changed())
        .await
        .with_context(|| {
            format!(
                "the sign-on did not finish within {} s",
                SIGN_ON_TIMEOUT.as_secs()
            )
        })??;
    tokio::time::timeout(SHUTDOWN_TIMEOUT, server).await.ok();
    let token = receiver.borrow().clone();
    token.context("the sign-on sent no token")
}
