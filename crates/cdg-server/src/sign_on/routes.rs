//! The HTTP routes of a sign-on: `begin` on any node, and `authorize` and `callback` at the viewer URL.

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Query, RawQuery, State};
use axum::http::HeaderMap;
use axum::http::header::{COOKIE, REFERRER_POLICY, SET_COOKIE};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use cdg_client::sync::ServerConfig;
use cdg_sync::SyncError;
use openidconnect::url::form_urlencoded;
use serde::Deserialize;
use tokio::sync::Semaphore;

use super::attempt::{Attempt, Destination};
use super::pages::{create_command_page, create_token_page};
use super::provider::Provider;
use super::{SignOnError, SignOnSettings};
use crate::admin::AdminClient;
use crate::config::Config;
use crate::secret::SIGN_ON_TOKEN_PREFIX;
use crate::tokens::{TokenRecord, find_next_user_marker};
use crate::{ServerError, TokenHash};

const COOKIE_NAME: &str = "cdg_sign_on";
const ATTEMPT_LIFETIME_S: u64 = 900;
/// These requests need no token, and each occupies a blocking thread. Further ones wait.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 16;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// A longer location is dropped, because providers limit the length of the `state`.
const MAX_LOCATION_BYTES: usize = 768;

struct SignOnService {
    client_config: ServerConfig,
    is_drill: bool,
    request_slots: Arc<Semaphore>,
}

type Service = State<Arc<SignOnService>>;

#[derive(Deserialize)]
struct AuthorizeParameters {
    /// For the viewer: the fragment to return to.
    location: Option<String>,
    /// For `cdg login --oidc`, with `code` in hexadecimal.
    port: Option<NonZeroU16>,
    code: Option<String>,
}

#[derive(Deserialize)]
struct CallbackParameters {
    state: Option<String>,
    code: Option<String>,
    error: Option<String>,
    error_description: Option<String>,
}

pub(crate) fn create_router(config: &Config) -> Result<Router, ServerError> {
    let service = SignOnService {
        client_config: config.create_client_config()?,
        is_drill: config.is_drill,
        request_slots: Semaphore::new(MAX_CONCURRENT_REQUEST_COUNT).into(),
    };
    let hide_referrer = async |response: Response| ([(REFERRER_POLICY, "no-referrer")], response);
    Ok(Router::new()
        .route("/api/sign-on", post(is_available))
        .route("/sign-on/begin", get(redirect_to_viewer_url))
        .route("/sign-on/authorize", get(redirect_to_provider))
        .route("/sign-on/callback", get(finish_attempt))
        .with_state(Arc::new(service))
        .layer(map_response(cdg_web::add_security_headers))
        .layer(map_response(hide_referrer)))
}

impl From<SyncError> for SignOnError {
    fn from(error: SyncError) -> Self {
        Self::Unavailable(format!("the cluster is unavailable: {error}"))
    }
}

impl SignOnService {
    /// Calls `handle` on a blocking thread with the current settings.
    async fn run_blocking<T: Send + 'static>(
        self: Arc<Self>,
        handle: impl FnOnce(SignOnSettings, &mut AdminClient) -> Result<T, SignOnError> + Send + 'static,
    ) -> Result<T, SignOnError> {
        let slot = self.request_slots.clone().acquire_owned().await;
        let task = tokio::task::spawn_blocking(move || {
            let (_slot, mut client) = (
                slot,
                AdminClient::new(self.client_config.clone(), REQUEST_TIMEOUT)?,
            );
            // The settings of a drill name the viewer of the cluster that it copies.
            let settings = client.read_sign_on_settings()?.filter(|_| !self.is_drill);
            if settings
                .as_ref()
                .is_some_and(|settings| settings.is_suspended)
            {
                let reason = "a restore has suspended sign-on; an administrator can run `cdg token enable --all`";
                return Err(SignOnError::Unavailable(reason.into()));
            }
            let reason = "this cluster has no identity provider; an administrator can run `cdg sign-on enable`";
            handle(
                settings.ok_or_else(|| SignOnError::Invalid(reason.into()))?,
                &mut client,
            )
        });
        task.await
            .unwrap_or_else(|error| Err(SignOnError::Unavailable(error.to_string())))
    }
}

async fn is_available(State(service): Service) -> Result<Json<bool>, SignOnError> {
    match service.run_blocking(|_, _| Ok(())).await {
        Err(SignOnError::Invalid(_)) => Ok(Json(false)),
        result => result.map(|()| Json(true)),
    }
}

/// The cookie must be set by the host to which the provider redirects.
async fn redirect_to_viewer_url(
    State(service): Service,
    RawQuery(query): RawQuery,
) -> Result<Redirect, SignOnError> {
    let url = service
        .run_blocking(|settings, _| Ok(settings.viewer_url))
        .await?;
    Ok(Redirect::to(&format!(
        "{url}/sign-on/authorize?{}",
        query.unwrap_or_default()
    )))
}

fn format_cookie_header(settings: &SignOnSettings, value: &str, lifetime_s: u64) -> String {
    let secure = if settings.viewer_url.starts_with("https:") {
        "; Secure"
    } else {
        ""
    };
    format!("{COOKIE_NAME}={value}; Max-Age={lifetime_s}; HttpOnly; SameSite=Lax{secure}")
}

async fn redirect_to_provider(
    State(service): Service,
    Query(parameters): Query<AuthorizeParameters>,
) -> Result<Response, SignOnError> {
    let code = parameters
        .code
        .and_then(|code| u128::from_str_radix(&code, 16).ok());
    let destination = match (parameters.location, parameters.port, code) {
        (Some(location), None, _) if location.len() <= MAX_LOCATION_BYTES => {
            Destination::Viewer(location)
        }
        (Some(_), None, _) => Destination::Viewer(String::new()),
        (None, Some(port), Some(code)) => Destination::Command { port, code },
        (None, None, _) => Destination::Page,
        _ => {
            return Err(SignOnError::Invalid(
                "the link is incomplete; run `cdg login --oidc` again".into(),
            ));
        }
    };
    let redirect = move |settings: SignOnSettings, _: &mut _| {
        let attempt = Attempt::generate();
        let url = Provider::discover(&settings)?
            .create_authorization_url(&attempt, attempt.create_state(&destination));
        let cookie = format_cookie_header(&settings, &attempt.format_cookie(), ATTEMPT_LIFETIME_S);
        Ok(([(SET_COOKIE, cookie)], Redirect::to(&url)).into_response())
    };
    service.run_blocking(redirect).await
}

fn find_attempt(headers: &HeaderMap, state: &str) -> Option<(Attempt, Destination)> {
    let cookies = (headers.get_all(COOKIE).iter()).filter_map(|header| header.to_str().ok());
    cookies
        .flat_map(|header| header.split(';'))
        .find_map(|cookie| {
            let attempt =
                Attempt::parse_cookie(cookie.trim().strip_prefix(COOKIE_NAME)?.strip_prefix('=')?)?;
            attempt
                .verify_state(state)
                .map(|destination| (attempt, destination))
        })
}

async fn finish_attempt(
    State(service): Service,
    headers: HeaderMap,
    Query(parameters): Query<CallbackParameters>,
) -> Result<Response, SignOnError> {
    let Some((attempt, destination)) =
        find_attempt(&headers, &parameters.state.unwrap_or_default())
    else {
        let reason = "this browser did not start this sign-on, or it has expired or been replaced; start it again";
        return Err(SignOnError::Refused(reason.into()));
    };
    let Some(code) = parameters.code else {
        let reasons = Vec::from_iter(
            parameters
                .error
                .into_iter()
                .chain(parameters.error_description),
        );
        return Err(SignOnError::Refused(format!(
            "the identity provider sent no code: {}",
            reasons.join(": ")
        )));
    };
    let issue_token = move |settings: SignOnSettings, client: &mut AdminClient| {
        let earlier_revocations = client.read_revoked_hashes()?;
        let claims = Provider::discover(&settings)?.exchange_code(&attempt, code)?;
        let identity = settings.create_identity(&claims)?;
        let secret = format!(
            "{SIGN_ON_TOKEN_PREFIX}{}",
            hex::encode(rand::random::<[u8; 20]>())
        );
        let (user, lifetime) = (
            identity.user.clone(),
            Duration::from_secs(settings.lifetime_s),
        );
        let record = TokenRecord {
            is_sign_on: true,
            ..TokenRecord::new(TokenHash::compute(&secret), identity, Some(lifetime))
        };
        let hash = record.hash;
        let token = client.store_token(secret, record)?;
        let marker = find_next_user_marker(&earlier_revocations, &user);
        // A change or a revocation commits before these reads, or else its command lists the token.
        let refusal = if client.read_sign_on_settings()?.as_ref() != Some(&settings) {
            Some("an administrator has changed the sign-on settings; start the sign-on again")
        } else if client.read_revoked_hashes()?.contains(&marker.0[..]) {
            Some("an administrator has revoked this user's tokens during the sign-on")
        } else {
            None
        };
        if let Some(reason) = refusal {
            // After a failure the record expires, and nobody has its secret.
            client.revoke_tokens(&[hash]).ok();
            return Err(SignOnError::Refused(reason.into()));
        }
        let response = match destination {
            Destination::Viewer(location) => {
                let fields =
                    form_urlencoded::parse(location.as_bytes()).filter(|(name, _)| name != "token");
                let mut fragment = form_urlencoded::Serializer::new(String::new());
                let fragment = fragment
                    .extend_pairs(fields)
                    .append_pair("token", &token)
                    .finish();
                Redirect::to(&format!("{}/#{fragment}", settings.viewer_url)).into_response()
            }
            Destination::Command { port, code } => {
                create_command_page(&user, &token, port, code).into_response()
            }
            Destination::Page => create_token_page(&user, &token).into_response(),
        };
        Ok((
            [(SET_COOKIE, format_cookie_header(&settings, "", 0))],
            response,
        )
            .into_response())
    };
    service.run_blocking(issue_token).await
}
