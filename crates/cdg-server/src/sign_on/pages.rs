//! The pages of a sign-on. They have no script, and every value in them is escaped.

use std::num::NonZeroU16;

use axum::http::StatusCode;
use axum::response::{Html, IntoResponse, Response};
use html_escape::{encode_double_quoted_attribute, encode_text};

use super::SignOnError;

fn create_page(title: &str, body: &str) -> Html<String> {
    Html(format!(
        r#"<!doctype html><html lang="en"><meta charset="utf-8"><title>{title} · cdg</title><link rel="stylesheet" href="../assets/style.css"><main class="page"><h2>{title}</h2>{body}</main></html>"#
    ))
}

/// A form keeps the token out of URLs, and so out of the browser's history.
pub(super) fn create_command_page(
    user: &str,
    token: &str,
    port: NonZeroU16,
    code: u128,
) -> Html<String> {
    let (user, token) = (encode_text(user), encode_double_quoted_attribute(token));
    let body = format!(
        r#"<p>Continue only if you have just run <code>cdg login --oidc</code> on this computer.</p><form method="post" action="http://127.0.0.1:{port}/"><input type="hidden" name="token" value="{token}"><input type="hidden" name="code" value="{code:x}"><button id="continue">Log in as {user}</button></form>"#
    );
    create_page("Log in", &body)
}

pub(super) fn create_token_page(user: &str, token: &str) -> Html<String> {
    let (user, token) = (encode_text(user), encode_text(token));
    let body = format!(
        r#"<p>Paste this token of {user} into <code>cdg login</code>. Give it to nobody else.</p><pre id="token">{token}</pre>"#
    );
    create_page("Log in", &body)
}

impl IntoResponse for SignOnError {
    fn into_response(self) -> Response {
        let status = match self {
            Self::Invalid(_) => StatusCode::BAD_REQUEST,
            Self::Refused(_) => StatusCode::FORBIDDEN,
            Self::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        let reason = self.to_string();
        tracing::info!(reason, "a sign-on failed");
        let body = format!(
            r#"<p id="refusal" role="alert">{}</p><a href="../">Return to the viewer</a>"#,
            encode_text(&reason)
        );
        (status, create_page("The sign-on failed", &body)).into_response()
    }
}
