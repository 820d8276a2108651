//! Verifies tokens against a cache of the token shard.
//!
//! The administrator and node tokens come from the configuration, so they work without a quorum.
//! The cache is refreshed even while it is empty, because the token shard announces the rotations of the former.
//! A user token is refused only on records read after it was presented, and accepted only on records
//! that the shard, or else [a majority of the members](crate::token_quorum), has confirmed within [`CACHE_LIFETIME`].
//! Concurrent refreshes share one read, so neither a reconnect storm
//! nor a flood of wrong tokens loads the token shard.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_client::sync::ServerConfig;
use cdg_sync::SyncError;
use cdg_wire::negotiation::ClusterHash;
use cdg_wire::{ALL_PROJECTS, AccessRole, Identity, Refusal, ThreadName};
use parking_lot::RwLock;
use tokio_util::sync::CancellationToken;

use crate::admin::AdminClient;
use crate::admin_token::CurrentAdminToken;
use crate::config::Config;
use crate::counters::Counters;
use crate::delegated_tokens::{Claims, DelegatedToken, DelegationRequest, TokenSigner};
use crate::refusal::create_retry_refusal;
use crate::token_quorum;
use crate::token_verifiers::{Credential, TokenVerifiers};
use crate::tokens::{CACHE_LIFETIME, TokenCopy, TokenRecord, get_unix_time};
use crate::{AdminTokenRecord, DRILL_TOKEN_PREFIX, ServerError, TokenHash};

const SUSPENSION_RETRY_DELAY_MS: u32 = 1000;
const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// The age of the cache at which the members are asked in place of the shard.
const CONFIRMATION_AGE: Duration = Duration::from_secs(2);
const SHARD_TIMEOUT: Duration = Duration::from_secs(10);
const MEMBER_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that cannot confirm its cache for this long closes the connections of user tokens.
const MAX_UNVERIFIED_TIME: Duration = Duration::from_secs(60);

/// The access that a token gives, for as long as the token stays valid.
pub(crate) struct Grant {
    pub identity: Arc<Identity>,
    lifetime: Option<Duration>,
    revocation: CancellationToken,
}

impl Grant {
    pub fn new_permanent(identity: Arc<Identity>) -> Self {
        Self {
            identity,
            lifetime: None,
            revocation: CancellationToken::new(),
        }
    }

    pub async fn wait_until_invalid(&self) {
        // Each poll of the connection locks this token, so the connections of one user must not share it.
        let revocation = self.revocation.child_token();
        let _ = tokio::time::timeout(
            self.lifetime.unwrap_or(Duration::MAX),
            revocation.cancelled(),
        )
        .await;
    }
}

struct CachedToken {
    record: TokenRecord,
    revocation: CancellationToken,
}

impl Drop for CachedToken {
    fn drop(&mut self) {
        self.revocation.cancel();
    }
}

#[derive(Default)]
struct TokenCache {
    tokens: HashMap<TokenHash, CachedToken>,
    version: Option<Bytes>,
    /// The start of the last successful refresh.
    verified_time: Option<Instant>,
    /// The end of the last successful refresh.
    read_time: Option<Instant>,
    /// The start of the last confirmation by a majority of the members.
    confirmed_time: Option<Instant>,
}

impl TokenCache {
    fn is_younger_than(&self, age: Duration) -> bool {
        (self.verified_time.max(self.confirmed_time)).is_some_and(|time| time.elapsed() < age)
    }

    fn replace_records(&mut self, records: Vec<TokenRecord>, version: Option<Bytes>) {
        let mut previous = std::mem::take(&mut self.tokens);
        for record in records {
            let hash = record.hash;
            let cached = previous.remove(&hash);
            let cached = cached.filter(|cached| cached.record.suspension.is_none());
            let token = cached.unwrap_or_else(|| CachedToken {
                record,
                revocation: CancellationToken::new(),
            });
            self.tokens.insert(hash, token);
        }
        self.version = version;
    }

    fn find_grant(&self, hash: TokenHash) -> Result<Grant, &'static str> {
        let token = self
            .tokens
            .get(&hash)
            .ok_or("the token is unknown or has been revoked")?;
        match token.record.get_remaining_lifetime() {
            _ if token.record.suspension.is_some() => Err(
                "a restore has suspended the token; an administrator can run `cdg token enable`",
            ),
            Some(Duration::ZERO) => Err("the token has expired"),
            lifetime => Ok(Grant {
                identity: Arc::new(token.record.identity.clone()),
                lifetime,
                revocation: token.revocation.child_token(),
            }),
        }
    }
}

struct Refresher {
    client: AdminClient,
    /// The end of the last refresh, if it failed.
    last_failure: Option<(Instant, SyncError)>,
}

pub(crate) struct Authenticator {
    /// What a client may learn about the cluster before it is authenticated.
    pub cluster_hash: ClusterHash,
    pub restore_id: u64,
    pub admin_token: CurrentAdminToken,
    verifiers: TokenVerifiers,
    is_drill: bool,
    client_config: ServerConfig,
    signer: TokenSigner,
    cache: RwLock<TokenCache>,
    refresher: Arc<tokio::sync::Mutex<Refresher>>,
    counters: Arc<Counters>,
}

impl Authenticator {
    pub fn new(config: &Config, counters: Arc<Counters>) -> Result<Self, ServerError> {
        let client_config = config.create_client_config()?;
        let client = AdminClient::new(client_config.clone(), SHARD_TIMEOUT)?;
        let refresher = Arc::new(
            Refresher {
                client,
                last_failure: None,
            }
            .into(),
        );
        Ok(Self {
            client_config,
            cluster_hash: ClusterHash::compute(&config.get_cluster_id().0),
            restore_id: u64::from_le_bytes(config.restore_id.0),
            admin_token: CurrentAdminToken::load(config)?,
            verifiers: TokenVerifiers::new(&config.get_member_secrets()),
            is_drill: config.is_drill,
            signer: TokenSigner::new(&config.get_member_secrets()),
            cache: RwLock::default(),
            refresher,
            counters,
        })
    }

    pub async fn authenticate(self: &Arc<Self>, token: &str) -> Result<Grant, Refusal> {
        let drill_token = token.strip_prefix(DRILL_TOKEN_PREFIX);
        let token = drill_token.unwrap_or(token);
        let credential = self.verifiers.verify_token(token);
        let is_node = matches!(
            credential,
            Ok(Credential::Node | Credential::Scanner | Credential::Impersonation(_))
        );
        // The refusal is temporary, so that the client continues with its other servers.
        if self.is_drill != drill_token.is_some() && !is_node {
            return Err(create_retry_refusal(match self.is_drill {
                true => format!(
                    "this node runs a restore drill, which needs {DRILL_TOKEN_PREFIX:?} before the token"
                ),
                false => format!(
                    "the token starts with {DRILL_TOKEN_PREFIX:?}, but this node runs no restore drill"
                ),
            }));
        }
        // A node that the cluster does not confirm may have a replaced secret, so its refusal is temporary.
        if credential.is_err() && !self.cache.read().is_younger_than(CACHE_LIFETIME) {
            self.refresh_cache().await?;
        }
        let (claims, thread) = match credential.map_err(|reason| self.refuse_token(reason))? {
            Credential::Node => return Ok(Grant::new_permanent(Identity::new_node().into())),
            Credential::Impersonation(user) => {
                let roles = [(ALL_PROJECTS.to_owned(), AccessRole::Write)].into();
                return Ok(Grant::new_permanent(Identity { user, roles }.into()));
            }
            Credential::Scanner => return Ok(Grant::new_permanent(Identity::new_scanner().into())),
            Credential::Stored { hash, advice } => {
                return match (self.verify_stored_token(hash).await, advice) {
                    (Err(Refusal::Unauthorized(reason)), Some(advice)) => {
                        Err(Refusal::Unauthorized(format!("{reason}; {advice}")))
                    }
                    (result, _) => result,
                };
            }
            Credential::Delegated(claims, thread) => (claims, thread),
        };
        let lifetime = Duration::from_millis(claims.expires_ms).saturating_sub(get_unix_time());
        if lifetime.is_zero() {
            return Err(self.refuse_token("the token has expired"));
        }
        let root = self.verify_stored_token(claims.root).await?;
        root.identity.check_thread_role(&thread, claims.role)?;
        Ok(Grant {
            identity: Identity::new_delegate(root.identity.user.clone(), &thread, claims.role)
                .into(),
            lifetime: Some(lifetime.min(root.lifetime.unwrap_or(Duration::MAX))),
            revocation: root.revocation,
        })
    }

    /// Signs a token that ends with that of `request`, if not before. It has no certificate pin.
    pub async fn delegate_token(
        self: &Arc<Self>,
        request: DelegationRequest,
    ) -> Result<DelegatedToken, Refusal> {
        let DelegationRequest {
            token,
            thread,
            role,
            lifetime_ms,
        } = request;
        let name: ThreadName = thread
            .parse()
            .map_err(|error| Refusal::Invalid(format!("{error}")))?;
        let grant = self.authenticate(&token).await?;
        if role == AccessRole::Admin || grant.identity.is_node() {
            return Err(Refusal::Invalid(
                "only the read and write roles of a user can be delegated".into(),
            ));
        }
        grant.identity.check_thread_role(&name, role)?;
        let secret = token.strip_prefix(DRILL_TOKEN_PREFIX).unwrap_or(&token);
        let root = match self.verifiers.verify_token(secret) {
            Ok(Credential::Delegated(parent, _)) => parent.root,
            _ => TokenHash::compute(secret),
        };
        let lifetime =
            Duration::from_millis(lifetime_ms).min(grant.lifetime.unwrap_or(Duration::MAX));
        let expires_ms = ((get_unix_time() + lifetime).as_millis().try_into()).unwrap_or(u64::MAX);
        let claims = Claims {
            root,
            thread,
            role,
            expires_ms,
        };
        let prefix = if self.is_drill {
            DRILL_TOKEN_PREFIX
        } else {
            ""
        };
        Ok(DelegatedToken {
            token: format!("{prefix}{}", self.signer.sign_claims(&claims)),
            user: grant.identity.user.to_string(),
            thread: claims.thread,
            role,
            expires_ms,
        })
    }

    fn refuse_token(&self, reason: &str) -> Refusal {
        self.counters.authentication_failures.increment();
        Refusal::Unauthorized(reason.to_owned())
    }

    async fn verify_stored_token(self: &Arc<Self>, hash: TokenHash) -> Result<Grant, Refusal> {
        if let Some(grant) = (self.find_admin_grant(hash)).or_else(|| self.find_fresh_grant(hash)) {
            return Ok(grant);
        }
        tokio::select! {
            result = self.refresh_cache() => result?,
            grant = self.wait_for_fresh_grant(hash) => return Ok(grant),
        }
        if let Some(grant) = self.find_admin_grant(hash) {
            return Ok(grant);
        }
        let cache = self.cache.read();
        // The operator is about to end this suspension, and the client may hold the only copy of deltas.
        if (cache.tokens.get(&hash)).is_some_and(|token| token.record.awaits_enable_all()) {
            return Err(Refusal::Retry {
                delay_ms: SUSPENSION_RETRY_DELAY_MS,
                reason: "a restore has suspended the token; an administrator can run `cdg token enable --all`".into(),
            });
        }
        (cache.find_grant(hash)).map_err(|reason| self.refuse_token(reason))
    }

    /// Keeps the cache fresh, which also ends the grants of revoked tokens.
    pub async fn refresh_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            if let Err(error) = self.refresh_cache().await
                && !self.cache.read().tokens.is_empty()
            {
                tracing::warn!(%error, "failed to read the token shard");
            }
        }
    }

    /// Keeps the cache usable while the token shard has no host, and empties it if that fails too.
    pub async fn confirm_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            if self.cache.read().is_younger_than(CONFIRMATION_AGE) {
                continue;
            }
            if let Err(error) = self.call_members(Self::confirm_cache).await {
                tracing::debug!(%error, "failed to confirm the tokens");
            }
            let mut cache = self.cache.write();
            if !cache.is_younger_than(MAX_UNVERIFIED_TIME) {
                *cache = TokenCache::default();
            }
        }
    }

    /// Spreads the latest administrator token among the reachable members while the token shard has no host.
    pub async fn exchange_admin_records_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            let verified_time = self.cache.read().verified_time;
            if verified_time.is_none_or(|time| time.elapsed() >= CONFIRMATION_AGE)
                && let Err(error) = self.call_members(Self::exchange_admin_records).await
            {
                tracing::debug!(%error, "failed to exchange the administrator token's generation");
            }
        }
    }

    fn exchange_admin_records(&self, client: &mut AdminClient) -> Result<(), SyncError> {
        for node_id in token_quorum::list_reachable_members(&client.read_members()?).0 {
            // A member that does not answer is asked again in the next round.
            if let Ok(record) = client.exchange_admin_record(node_id, self.admin_token.get_record())
            {
                self.adopt_admin_record(record);
            }
        }
        Ok(())
    }

    /// A failed write leaves the record in memory. It is reported to the rotation by its own request.
    fn adopt_admin_record(&self, record: AdminTokenRecord) {
        if let Err(error) = self.admin_token.adopt_record(record) {
            tracing::warn!(%error, "failed to store the administrator token's generation");
        }
    }

    /// Returns this node's record, which is durable and not older than `record`.
    pub async fn store_admin_record(
        self: &Arc<Self>,
        record: AdminTokenRecord,
    ) -> Result<AdminTokenRecord, Refusal> {
        let authenticator = self.clone();
        let result = run_blocking(move || {
            (authenticator.admin_token.adopt_record(record))
                .map_err(|error| SyncError::Unavailable(error.to_string().into()))
        });
        (result.await).map_err(|error| create_retry_refusal(error.to_string()))?;
        Ok(self.admin_token.get_record())
    }

    /// Returns once no majority of the members can confirm a token that is revoked in the shard.
    pub async fn propagate_revocations(self: &Arc<Self>) -> Result<(), Refusal> {
        let result = self.call_members(|_, client| token_quorum::propagate_revocations(client));
        result
            .await
            .map_err(|error| create_retry_refusal(error.to_string()))
    }

    /// Spreads a new token at once, because an outage of the shard may precede the members' next poll.
    pub async fn propagate_new_token(self: &Arc<Self>) {
        if let Err(error) = self
            .call_members(|_, client| token_quorum::refresh_members(client))
            .await
        {
            tracing::debug!(%error, "failed to announce a new token");
        }
    }

    /// Returns `None` unless this process has read the records from the shard.
    pub fn copy_tokens(&self, has_records: bool) -> Option<TokenCopy> {
        let cache = self.cache.read();
        let tokens = cache.tokens.values().filter(|_| has_records);
        cache.verified_time.map(|_| TokenCopy {
            version: cache.version.as_deref().map(Vec::from),
            records: tokens.map(|token| token.record.clone()).collect(),
        })
    }

    async fn call_members(
        self: &Arc<Self>,
        call: fn(&Self, &mut AdminClient) -> Result<(), SyncError>,
    ) -> Result<(), SyncError> {
        let authenticator = self.clone();
        run_blocking(move || {
            let config = authenticator.client_config.clone();
            call(
                &authenticator,
                &mut AdminClient::new(config, MEMBER_TIMEOUT)?,
            )
        })
        .await
    }

    fn confirm_cache(&self, client: &mut AdminClient) -> Result<(), SyncError> {
        let start_time = Instant::now();
        let Some((version, node_id)) = token_quorum::find_confirmed_version(client)? else {
            return Ok(());
        };
        // The version lacks no revocation that had finished at `start_time`. A later read of the shard may
        // have one that has finished since, so it is never replaced.
        let needs_copy = |cache: &TokenCache| {
            cache.read_time < Some(start_time) && cache.version.as_deref() != version.as_deref()
        };
        let is_copy_needed = needs_copy(&self.cache.read());
        let copy = is_copy_needed.then(|| client.read_token_copy(node_id, true));
        let (copy, mut cache) = (copy.transpose()?.flatten(), self.cache.write());
        if let Some(copy) = copy.filter(|_| needs_copy(&cache)) {
            cache.replace_records(copy.records, copy.version.map(Bytes::from));
            // Versions have no order, so this node may have read a later one, and must confirm none.
            (cache.verified_time, cache.confirmed_time) = (None, None);
        }
        if cache.version.as_deref() == version.as_deref() {
            cache.confirmed_time = Some(start_time);
        }
        Ok(())
    }

    async fn wait_for_fresh_grant(&self, hash: TokenHash) -> Grant {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            if let Some(grant) = self.find_fresh_grant(hash) {
                return grant;
            }
        }
    }

    fn find_admin_grant(&self, hash: TokenHash) -> Option<Grant> {
        Some(Grant {
            revocation: self.admin_token.accept_hash(hash)?,
            identity: Identity::new_admin("admin").into(),
            lifetime: None,
        })
    }

    fn find_fresh_grant(&self, hash: TokenHash) -> Option<Grant> {
        let cache = self.cache.read();
        cache
            .find_grant(hash)
            .ok()
            .filter(|_| cache.is_younger_than(CACHE_LIFETIME))
    }

    /// On success, the cache holds every change that was committed before this call.
    pub async fn refresh_cache(self: &Arc<Self>) -> Result<(), Refusal> {
        let result = self.run_shared_refresh().await;
        result.map_err(|error| {
            create_retry_refusal(format!("the token shard is unavailable: {error}"))
        })
    }

    async fn run_shared_refresh(self: &Arc<Self>) -> Result<(), SyncError> {
        let call_time = Instant::now();
        let mut refresher = self.refresher.clone().lock_owned().await;
        if self.cache.read().verified_time > Some(call_time) {
            return Ok(());
        }
        if let Some((time, error)) = &refresher.last_failure
            && *time > call_time
        {
            return Err(error.clone());
        }
        let authenticator = self.clone();
        run_blocking(move || {
            let result = authenticator.read_token_shard(&mut refresher.client);
            refresher.last_failure = result.clone().err().map(|error| (Instant::now(), error));
            result
        })
        .await
    }

    fn read_token_shard(&self, client: &mut AdminClient) -> Result<(), SyncError> {
        let start_time = Instant::now();
        // The version is read first, so a write during the listing causes another listing later.
        let version = client.read_token_version()?;
        let is_current = {
            let cache = self.cache.read();
            cache.verified_time.is_some() && cache.version == version
        };
        let records = (!is_current).then(|| client.list_tokens()).transpose()?;
        if !is_current && let Some(record) = client.read_admin_record()? {
            self.adopt_admin_record(record);
        }
        let mut cache = self.cache.write();
        match records {
            Some(records) => cache.replace_records(records, version),
            // The cache has expired during the read.
            None if cache.verified_time.is_none() => {
                return Err(SyncError::Unavailable("the read took too long".into()));
            }
            None => {}
        }
        (cache.verified_time, cache.read_time) = (Some(start_time), Some(Instant::now()));
        Ok(())
    }
}

async fn run_blocking(
    task: impl FnOnce() -> Result<(), SyncError> + Send + 'static,
) -> Result<(), SyncError> {
    let result = tokio::task::spawn_blocking(task).await;
    result.map_err(|error| SyncError::Unavailable(error.to_string().into()))?
}
