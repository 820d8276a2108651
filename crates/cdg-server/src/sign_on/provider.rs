//! The requests to the identity provider. They block, and `openidconnect` verifies every response.

use std::cell::Cell;
use std::error::Error;
use std::time::Duration;

use openidconnect::core::{
    CoreAuthDisplay, CoreAuthPrompt, CoreAuthenticationFlow, CoreClientAuthMethod,
    CoreErrorResponseType, CoreGenderClaim, CoreJsonWebKey, CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm, CoreProviderMetadata, CoreRevocableToken, CoreRevocationErrorResponse,
    CoreTokenIntrospectionResponse, CoreTokenType,
};
use openidconnect::{
    AuthType, AuthorizationCode, ClientId, ClientSecret, CsrfToken, EmptyExtraTokenFields,
    EndpointMaybeSet, EndpointNotSet, EndpointSet, HttpRequest, HttpResponse, IdTokenFields,
    IssuerUrl, OAuth2TokenResponse, PkceCodeChallenge, RedirectUrl, RequestTokenError, Scope,
    StandardErrorResponse, StandardTokenResponse, SyncHttpClient, TokenResponse, UserInfoClaims,
};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::attempt::Attempt;
use super::settings::{Claims, check_url};
use super::{SignOnError, SignOnSettings};
use crate::https::{configure_agent, select_proxy};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Each is requested unless the provider's list of scopes lacks it.
const USUAL_SCOPES: [&str; 3] = ["email", "profile", "groups"];
/// The fields of a token response that a sign-on uses. Providers give the others nonstandard types.
const TOKEN_FIELDS: [&str; 3] = ["access_token", "token_type", "id_token"];

/// The claims that the standard does not define, such as the groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct OtherClaims {
    #[serde(flatten)]
    values: Claims,
}

impl openidconnect::AdditionalClaims for OtherClaims {}

type TokenFields = IdTokenFields<
    OtherClaims,
    EmptyExtraTokenFields,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJwsSigningAlgorithm,
>;

/// `CoreClient` with [`OtherClaims`], after discovery.
type Client = openidconnect::Client<
    OtherClaims,
    CoreAuthDisplay,
    CoreGenderClaim,
    CoreJweContentEncryptionAlgorithm,
    CoreJsonWebKey,
    CoreAuthPrompt,
    StandardErrorResponse<CoreErrorResponseType>,
    StandardTokenResponse<TokenFields, CoreTokenType>,
    CoreTokenIntrospectionResponse,
    CoreRevocableToken,
    CoreRevocationErrorResponse,
    EndpointSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointNotSet,
    EndpointMaybeSet,
    EndpointMaybeSet,
>;

struct HttpClient(ureq::Agent);

impl HttpClient {
    fn new(settings: &SignOnSettings) -> Result<Self, SignOnError> {
        let parse_roots = |text: &String| {
            CertificateDer::pem_slice_iter(text.as_bytes())
                .collect::<Result<Vec<_>, _>>()
                .ok()
                .filter(|roots| !roots.is_empty())
                .ok_or_else(|| {
                    SignOnError::Invalid("the CA file has no valid PEM certificate".into())
                })
        };
        let roots = settings.ca_certificates.as_ref().map(parse_roots);
        let config = configure_agent(roots.transpose()?).timeout_global(Some(REQUEST_TIMEOUT));
        Ok(Self(config.build().into()))
    }
}

impl SyncHttpClient for HttpClient {
    type Error = SignOnError;

    fn call(&self, request: HttpRequest) -> Result<HttpResponse, SignOnError> {
        let url = request.uri().to_string();
        check_url("the provider's endpoint", &url)?;
        let convert_error =
            |error| SignOnError::Unavailable(format!("cannot reach {url}: {error}"));
        let request = select_proxy(&self.0, request).map_err(convert_error)?;
        let response = match request.body().is_empty() {
            true => self.0.run(request.map(drop)),
            false => self.0.run(request),
        };
        let (head, mut body) = response.map_err(convert_error)?.into_parts();
        Ok(HttpResponse::from_parts(
            head,
            body.read_to_vec().map_err(convert_error)?,
        ))
    }
}

fn remove_unused_token_fields(mut response: HttpResponse) -> HttpResponse {
    if response.status().is_success()
        && let Ok(mut fields) = serde_json::from_slice::<Claims>(response.body())
    {
        fields.retain(|name, _| TOKEN_FIELDS.contains(&name.as_str()));
        *response.body_mut() = serde_json::to_vec(&fields).expect("JSON values are serializable");
    }
    response
}

/// Returns the claims of a UserInfo `response` in JSON, and leaves only `sub` for the library to verify.
/// It would reject the whole response for one claim of a nonstandard type.
fn take_json_claims(response: &mut HttpResponse) -> Option<Claims> {
    if !response.status().is_success() {
        return None;
    }
    let claims: Claims = serde_json::from_slice(response.body()).ok()?;
    *response.body_mut() = json!({ "sub": claims.get("sub") }).to_string().into();
    Some(claims)
}

/// The library's errors have their details in their sources.
fn format_error(context: &str, error: &dyn Error) -> String {
    let causes = std::iter::successors(Some(error), |error| (*error).source());
    causes.fold(context.to_owned(), |text, cause| format!("{text}: {cause}"))
}

pub(super) struct Provider<'a> {
    settings: &'a SignOnSettings,
    http: HttpClient,
    metadata: CoreProviderMetadata,
    client: Client,
}

/// Validates `settings`, and reads the configuration and the keys of their provider.
pub fn check_provider(settings: &SignOnSettings) -> Result<(), SignOnError> {
    Provider::discover(settings).map(drop)
}

impl<'a> Provider<'a> {
    /// Reads the keys anew, so their rotation needs no cache to be invalidated.
    pub fn discover(settings: &'a SignOnSettings) -> Result<Self, SignOnError> {
        check_url("the issuer", &settings.issuer)?;
        check_url("the viewer URL", &settings.viewer_url)?;
        let convert_url_error = |error| SignOnError::Invalid(format!("invalid URL: {error}"));
        let issuer = IssuerUrl::new(settings.issuer.clone()).map_err(convert_url_error)?;
        let redirect_uri =
            RedirectUrl::new(settings.get_redirect_uri()).map_err(convert_url_error)?;
        let http = HttpClient::new(settings)?;
        let metadata = CoreProviderMetadata::discover(&issuer, &http).map_err(|error| {
            SignOnError::Unavailable(format_error(
                "cannot read the identity provider's configuration",
                &error,
            ))
        })?;
        check_url("the provider's endpoint", metadata.authorization_endpoint())?;
        let methods = metadata.token_endpoint_auth_methods_supported();
        let auth_type = match methods
            .is_none_or(|methods| methods.contains(&CoreClientAuthMethod::ClientSecretBasic))
        {
            true => AuthType::BasicAuth,
            false => AuthType::RequestBody,
        };
        let client = Client::from_provider_metadata(
            metadata.clone(),
            ClientId::new(settings.client_id.clone()),
            settings.client_secret.clone().map(ClientSecret::new),
        );
        let client = client
            .set_redirect_uri(redirect_uri)
            .set_auth_type(auth_type);
        Ok(Self {
            settings,
            http,
            metadata,
            client,
        })
    }

    pub fn create_authorization_url(&self, attempt: &Attempt, state: CsrfToken) -> String {
        let supported = self.metadata.scopes_supported();
        let usual_scopes = (USUAL_SCOPES
            .into_iter()
            .map(|name| Scope::new(name.to_owned())))
        .filter(|scope| supported.is_none_or(|scopes| scopes.contains(scope)));
        let (nonce, flow) = (
            attempt.derive_nonce(),
            CoreAuthenticationFlow::AuthorizationCode,
        );
        let request = (self.client.authorize_url(flow, || state, || nonce))
            .add_scopes(usual_scopes.chain(self.settings.scopes.iter().cloned().map(Scope::new)))
            .set_pkce_challenge(PkceCodeChallenge::from_code_verifier_sha256(
                &attempt.derive_verifier(),
            ));
        request.url().0.into()
    }

    /// Returns the claims of the ID token, completed by the UserInfo endpoint.
    pub fn exchange_code(&self, attempt: &Attempt, code: String) -> Result<Claims, SignOnError> {
        let request = self.client.exchange_code(AuthorizationCode::new(code));
        let request = request.map_err(|error| SignOnError::Unavailable(error.to_string()))?;
        let response = request
            .set_pkce_verifier(attempt.derive_verifier())
            .request(&|request| self.http.call(request).map(remove_unused_token_fields));
        let response = response.map_err(|error| match error {
            RequestTokenError::ServerResponse(reason) => {
                SignOnError::Refused(format!("the identity provider refused the code: {reason}"))
            }
            _ => SignOnError::Unavailable(format_error("cannot obtain the ID token", &error)),
        })?;
        let id_token = (response.id_token())
            .ok_or_else(|| SignOnError::Refused("the identity provider sent no ID token".into()))?;
        let verifier = (self.client.id_token_verifier()).set_other_audience_verifier_fn(|_| true);
        let verified = id_token.claims(&verifier, &attempt.derive_nonce());
        let verified = verified.map_err(|error| {
            SignOnError::Refused(format_error("the ID token is invalid", &error))
        })?;
        let client_id = &self.settings.client_id;
        if verified
            .audiences()
            .iter()
            .any(|audience| **audience != *client_id)
            && verified
                .authorized_party()
                .is_none_or(|party| **party != *client_id)
        {
            return Err(SignOnError::Refused(format!(
                "the ID token has several audiences, and its claim \"azp\" is not {client_id:?}"
            )));
        }
        let claims = convert_claims(verified);
        let is_complete = self.settings.has_required_claims(&claims);
        let subject = Some(verified.subject().clone());
        let request = (self.client).user_info(response.access_token().clone(), subject);
        // UserInfo may mark an address as unverified, whatever the ID token has.
        let is_needed = !is_complete || self.settings.has_email_names();
        let Some(request) = request.ok().filter(|_| is_needed) else {
            return Ok(claims);
        };
        let json_claims = Cell::new(None);
        let user_info: Result<UserInfoClaims<OtherClaims, CoreGenderClaim>, _> =
            request.request(&|request| {
                let mut response = self.http.call(request)?;
                json_claims.set(take_json_claims(&mut response));
                Ok::<_, SignOnError>(response)
            });
        match user_info {
            Ok(user_info) => {
                let user_info = json_claims
                    .take()
                    .unwrap_or_else(|| convert_claims(&user_info));
                Ok(merge_claims(claims, user_info))
            }
            Err(_) if is_complete => Ok(claims),
            Err(error) => Err(SignOnError::Unavailable(format_error(
                "cannot read the user's claims",
                &error,
            ))),
        }
    }
}

/// The ID token's claims take precedence, but neither source can override the other's mark of an
/// unverified address. In UserInfo, that is any `email_verified` other than `true`, `null`, and
/// `"true"` in any letter case.
fn merge_claims(mut id_claims: Claims, user_info: Claims) -> Claims {
    for (name, value) in user_info {
        let is_true = |text: &str| text.eq_ignore_ascii_case("true");
        if name == "email_verified"
            && !([Value::Null, json!(true)].contains(&value) || value.as_str().is_some_and(is_true))
        {
            id_claims.insert(name, false.into());
        } else {
            id_claims.entry(name).or_insert(value);
        }
    }
    id_claims
}

fn convert_claims(claims: &impl Serialize) -> Claims {
    serde_json::to_value(claims)
        .and_then(serde_json::from_value)
        .expect("claims are a JSON object")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_nonstandard_mark_in_user_info_is_unverified() {
        for (mark, expected) in [
            (json!("false"), false),
            (json!(0), false),
            (json!("true"), true),
            (Value::Null, true),
        ] {
            let [id_claims, user_info] =
                [json!(true), mark].map(|mark| convert_claims(&json!({ "email_verified": mark })));
            assert_eq!(
                merge_claims(id_claims, user_info)["email_verified"],
                expected
            );
        }
    }

    #[test]
    fn an_address_is_unverified_if_either_source_marks_it() {
        for is_verified in [true, false] {
            let id_claims = json!({ "name": "first", "email_verified": is_verified });
            let user_info =
                json!({ "name": "second", "email": "a@b", "email_verified": !is_verified });
            assert_eq!(
                json!(merge_claims(
                    convert_claims(&id_claims),
                    convert_claims(&user_info)
                )),
                json!({ "name": "first", "email": "a@b", "email_verified": false })
            );
        }
    }
}
