//! The embedded files of the page.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;

macro_rules! embed_assets {
    ($($content_type:literal: [$($name:literal),+ $(,)?]),+ $(,)?) => {
        &[$($((concat!("/assets/", $name), $content_type, include_str!(concat!("../assets/", $name)))),+),+]
    };
}

/// The URL path, content type and content of each asset.
const ASSETS: &[(&str, &str, &str)] = embed_assets! {
    "image/svg+xml": ["icon.svg"],
    "text/css; charset=utf-8": ["style.css"],
    "text/javascript; charset=utf-8": [
        "annotations.js",
        "api.js",
        "branch-graph.js",
        "code-view.js",
        "conversation.js",
        "dom.js",
        "file-list.js",
        "file-pane.js",
        "highlight.js",
        "location.js",
        "main.js",
        "origin.js",
        "text-layout.js",
        "thread-list.js",
        "timeline.js",
    ],
};

pub(crate) fn create_asset_router() -> Router {
    let router = Router::new().route("/", get(Html(include_str!("../assets/index.html"))));
    ASSETS
        .iter()
        .fold(router, |router, &(path, content_type, content)| {
            router.route(path, get(([(CONTENT_TYPE, content_type)], content)))
        })
}
