//! The embedded files of the page. `npm run build` generates those in `assets/generated`.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::response::Html;
use axum::routing::get;

macro_rules! embed_assets {
    ($($name:literal: $content_type:literal),+ $(,)?) => {
        &[$((concat!("/assets/", $name), $content_type, include_str!(concat!("../assets/", $name)))),+]
    };
}

/// The URL path, content type and content of each asset.
const ASSETS: &[(&str, &str, &str)] = embed_assets! {
    "icon.svg": "image/svg+xml",
    "style.css": "text/css; charset=utf-8",
    "generated/licenses.txt": "text/plain; charset=utf-8",
    "generated/page.js": "text/javascript; charset=utf-8",
};

pub(crate) fn create_asset_router() -> Router {
    let router = Router::new().route("/", get(Html(include_str!("../assets/index.html"))));
    ASSETS
        .iter()
        .fold(router, |router, &(path, content_type, content)| {
            router.route(path, get(([(CONTENT_TYPE, content_type)], content)))
        })
}
