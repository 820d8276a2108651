//! Sends the requests of `object_store` through `ureq`, which sign-on needs anyway.

use std::time::Duration;

use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

use crate::https::configure_agent;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each byte of a request's body adds to its timeout at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 256 << 10;
const MAX_RESPONSE_BYTES: u64 = 16 << 20;
const MAX_IDLE_CONNECTION_COUNT: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct BlockingClient(ureq::Agent);

impl BlockingClient {
    pub fn new() -> Self {
        let config = configure_agent(None)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .max_idle_connections(MAX_IDLE_CONNECTION_COUNT)
            .max_idle_connections_per_host(MAX_IDLE_CONNECTION_COUNT);
        Self(config.build().into())
    }

    fn send_request(
        &self,
        request: ureq::http::Request<&[u8]>,
    ) -> Result<HttpResponse, ureq::Error> {
        let upload_seconds = request.body().len() / MIN_UPLOAD_BYTES_PER_SECOND;
        let timeout = RESPONSE_TIMEOUT + Duration::from_secs(upload_seconds as u64);
        let request = self.0.configure_request(request);
        let request = request.timeout_global(Some(timeout)).build();
        let response = match request.body().is_empty() {
            true => self.0.run(request.map(drop)),
            false => self.0.run(request),
        };
        let (head, mut body) = response?.into_parts();
        let body = body.with_config().limit(MAX_RESPONSE_BYTES).read_to_vec()?;
        Ok(HttpResponse::from_parts(head, body.into()))
    }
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
