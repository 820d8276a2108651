//! Sends the requests of `object_store` through `ureq`, which sign-on needs anyway.

use std::time::Duration;

use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::path::Path;

use super::format::parse_name;
use crate::https::{configure_agent, select_proxy};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A request fails after this time without progress.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Ends a request whose bytes only trickle.
const MAX_REQUEST_DURATION: Duration = Duration::from_secs(30 * 60);
/// A request's body leaves the buffers without visible progress, so each of its bytes adds to the timeout at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 64 << 10;
const MAX_BUFFERED_BYTES: usize = 8 << 20;
const MAX_RESPONSE_BYTES: u64 = 16 << 20;
const MAX_IDLE_CONNECTION_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct BlockingClient(ureq::Agent);

impl BlockingClient {
    pub fn new() -> Self {
        let config = configure_agent(None)
            .timeout_resolve(Some(IDLE_TIMEOUT))
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(MAX_REQUEST_DURATION))
            .max_idle_connections(MAX_IDLE_CONNECTION_COUNT)
            .max_idle_connections_per_host(MAX_IDLE_CONNECTION_COUNT);
        Self(config.build().into())
    }

    fn send_request(
        &self,
        request: ureq::http::Request<&[u8]>,
    ) -> Result<HttpResponse, ureq::Error> {
        let upload_seconds =
            request.body().len().min(MAX_BUFFERED_BYTES) / MIN_UPLOAD_BYTES_PER_SECOND;
        let timeout = Some(IDLE_TIMEOUT + Duration::from_secs(upload_seconds as u64));
        let is_listing = (request.uri().query()).is_some_and(|query| query.contains("list-type="));
        let request = self.0.configure_request(select_proxy(&self.0, request)?);
        let request = request
            .timeout_per_read(timeout)
            .timeout_per_write(timeout)
            .build();
        let response = match request.body().is_empty() {
            true => self.0.run(request.map(drop)),
            false => self.0.run(request),
        };
        let (head, mut body) = response?.into_parts();
        let mut body = body.with_config().limit(MAX_RESPONSE_BYTES).read_to_vec()?;
        if is_listing {
            body = remove_foreign_keys(&String::from_utf8_lossy(&body)).into();
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// Removes the items of `listing` that are no objects of this program. `object_store` refuses a whole listing for one
/// key that is no [`Path`], such as one with an empty segment or an escaped control character.
fn remove_foreign_keys(listing: &str) -> String {
    let is_own = |key: &str| {
        Path::parse(key).is_ok_and(|path| path.filename().and_then(parse_name).is_some())
    };
    let parts = listing.split_inclusive("</Contents>").map(|part| {
        let item = part.split_once("<Contents>").and_then(|(head, item)| {
            Some((head, item.split_once("<Key>")?.1.split_once("</Key>")?.0))
        });
        item.filter(|(_, key)| !is_own(key))
            .map_or(part, |(head, _)| head)
    });
    parts.collect()
}

impl HttpConnector for BlockingClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait::async_trait]
impl HttpService for BlockingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (client, (head, body)) = (self.clone(), request.into_parts());
        let body = body.collect().await?.to_bytes();
        let send = move || client.send_request(ureq::http::Request::from_parts(head, &body[..]));
        // Every request of the archive may be repeated, which this kind allows.
        let response = tokio::task::spawn_blocking(send).await;
        (response.map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?)
            .map_err(|error| HttpError::new(HttpErrorKind::Request, error))
    }
}
