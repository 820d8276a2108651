//! HTTP routes, authorization and response headers.

use std::sync::Arc;

use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_SECURITY_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::{Json, Router};
use cdg_core::ErrorKind;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::Semaphore;

use crate::assets::create_asset_router;
use crate::query::Query;
use crate::{JsonResponse, WebError};

const THREAD_PAGE_SIZE: usize = 200;
/// Each request occupies a blocking thread. Requests beyond this number are refused.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;

pub fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let value = headers.get(AUTHORIZATION)?.to_str().ok()?;
    value.strip_prefix("Bearer ")
}

/// The threads that a viewer serves. Methods may block. `token` is the request's bearer token.
pub trait ThreadSource: Send + Sync + 'static {
    /// Checks `token`, and returns its user.
    fn get_user(&self, token: Option<&str>) -> Result<String, WebError>;

    /// Lists by name the first `limit` threads that match `filter` and that `token` may read.
    fn list_threads(
        &self,
        token: Option<&str>,
        filter: &ThreadFilter,
        limit: usize,
    ) -> Result<Vec<String>, WebError>;

    /// Returns `titles`, `prompts` and a `warning` from the project index, or null without an index.
    fn search_index(
        &self,
        token: Option<&str>,
        _search: IndexSearch,
    ) -> Result<serde_json::Value, WebError> {
        self.get_user(token).map(|_| serde_json::Value::Null)
    }

    /// Returns the `thread` and the `branch` of the working directory, or null without one.
    fn get_checkout(&self, token: Option<&str>) -> Result<serde_json::Value, WebError> {
        self.get_user(token).map(|_| serde_json::Value::Null)
    }

    /// Checks that `token` may read `thread`, and answers `query`.
    fn run_query(
        &self,
        token: Option<&str>,
        thread: &str,
        query: Query,
    ) -> Result<JsonResponse, WebError>;
}

struct Viewer {
    source: Arc<dyn ThreadSource>,
    request_slots: Arc<Semaphore>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct ThreadFilter {
    /// A part of the name, in any letter case.
    text: String,
    /// The last name of the previous page.
    pub after: String,
}

impl ThreadFilter {
    pub fn matches_name(&self, name: &str) -> bool {
        *name > *self.after && name.to_lowercase().contains(&self.text.to_lowercase())
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexSearch {
    /// The titles of the threads with these names.
    Titles(Vec<String>),
    /// The titles of the `limit` threads that changed last, latest first.
    Latest { limit: usize },
    /// The latest `limit` prompts that have all of `words`.
    Prompts { words: String, limit: usize },
}

#[derive(Deserialize)]
struct QueryRequest {
    thread: String,
    #[serde(flatten)]
    query: Query,
}

/// Returns the routes `/`, `/assets/*` and `/api/*`.
pub fn create_router(source: Arc<dyn ThreadSource>) -> Router {
    let viewer = Viewer {
        source,
        request_slots: Arc::new(Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT)),
    };
    // Queries are POST requests because a version can have too many tips for a URL.
    Router::new()
        .route("/api/user", post(get_user))
        .route("/api/threads", post(list_threads))
        .route("/api/search", post(search_index))
        .route("/api/checkout", post(get_checkout))
        .route("/api/query", post(run_query))
        .with_state(Arc::new(viewer))
        .merge(create_asset_router())
        .layer(map_response(add_security_headers))
}

pub async fn add_security_headers(response: Response) -> impl IntoResponse {
    // Trusted Types make the browser refuse any assignment of a string as markup.
    let policy = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'; \
        require-trusted-types-for 'script'";
    (
        [
            (CONTENT_SECURITY_POLICY, policy),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-store"),
        ],
        response,
    )
}

async fn get_user(State(viewer): State<Arc<Viewer>>, headers: HeaderMap) -> JsonResponse {
    run_blocking(viewer, headers, |viewer, token| {
        Ok(JsonResponse::new(&viewer.source.get_user(token)?.into()))
    })
    .await
}

async fn get_checkout(State(viewer): State<Arc<Viewer>>, headers: HeaderMap) -> JsonResponse {
    run_blocking(viewer, headers, |viewer, token| {
        Ok(JsonResponse::new(&viewer.source.get_checkout(token)?))
    })
    .await
}

async fn list_threads(
    State(viewer): State<Arc<Viewer>>,
    headers: HeaderMap,
    Json(filter): Json<ThreadFilter>,
) -> JsonResponse {
    run_blocking(viewer, headers, move |viewer, token| {
        let mut threads = viewer
            .source
            .list_threads(token, &filter, THREAD_PAGE_SIZE + 1)?;
        let has_more = threads.len() > THREAD_PAGE_SIZE;
        threads.truncate(THREAD_PAGE_SIZE);
        let result = json!({ "items": threads, "has_more": has_more });
        Ok(JsonResponse::new(&result))
    })
    .await
}

async fn search_index(
    State(viewer): State<Arc<Viewer>>,
    headers: HeaderMap,
    Json(search): Json<IndexSearch>,
) -> JsonResponse {
    run_blocking(viewer, headers, move |viewer, token| {
        Ok(JsonResponse::new(
            &viewer.source.search_index(token, search)?,
        ))
    })
    .await
}

async fn run_query(
    State(viewer): State<Arc<Viewer>>,
    headers: HeaderMap,
    Json(request): Json<serde_json::Value>,
) -> JsonResponse {
    run_blocking(viewer, headers, move |viewer, token| {
        let request: QueryRequest = serde_json::from_value(request)
            .map_err(|error| WebError::new(ErrorKind::InvalidArgument, error))?;
        viewer
            .source
            .run_query(token, &request.thread, request.query)
    })
    .await
}

async fn run_blocking(
    viewer: Arc<Viewer>,
    headers: HeaderMap,
    handle: impl FnOnce(&Viewer, Option<&str>) -> Result<JsonResponse, WebError> + Send + 'static,
) -> JsonResponse {
    let Ok(slot) = viewer.request_slots.clone().try_acquire_owned() else {
        let message =
            format!("the viewer is already serving {MAX_CONCURRENT_REQUEST_COUNT} requests");
        return WebError::new(ErrorKind::Unavailable, message).into();
    };
    let task = tokio::task::spawn_blocking(move || {
        let _slot = slot;
        handle(&viewer, get_bearer_token(&headers))
    });
    task.await
        .unwrap_or_else(|error| Err(WebError::new(ErrorKind::Unavailable, error)))
        .unwrap_or_else(JsonResponse::from)
}
