//! Verifies tokens against a cache of the token shard.
//!
//! The administrator and node tokens come from the configuration, so they work without a quorum.
//! A user token is refused only on records read after it was presented, and accepted only on records
//! younger than [`CACHE_LIFETIME`]. Concurrent refreshes share one read, so neither a reconnect storm
//! nor a flood of wrong tokens loads the token shard.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_sync::SyncError;
use cdg_wire::negotiation::ClusterHash;
use cdg_wire::{Identity, NODE_USER, Refusal};
use parking_lot::RwLock;
use tokio_util::sync::CancellationToken;

use crate::admin::AdminClient;
use crate::config::Config;
use crate::counters::Counters;
use crate::refusal::create_retry_refusal;
use crate::tokens::{CACHE_LIFETIME, TokenRecord};
use crate::{DRILL_TOKEN_PREFIX, TokenHash};

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// A node that cannot read the token shard for this long closes the connections of user tokens.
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
        let _ = tokio::time::timeout(
            self.lifetime.unwrap_or(Duration::MAX),
            self.revocation.cancelled(),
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
}

impl TokenCache {
    fn is_younger_than(&self, age: Duration) -> bool {
        self.verified_time.is_some_and(|time| time.elapsed() < age)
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
    configured_identities: HashMap<TokenHash, Arc<Identity>>,
    is_drill: bool,
    cache: RwLock<TokenCache>,
    refresher: Arc<tokio::sync::Mutex<Refresher>>,
    counters: Arc<Counters>,
}

impl Authenticator {
    /// `client` must use the node token.
    pub fn new(config: &Config, client: AdminClient, counters: Arc<Counters>) -> Self {
        let node_tokens = config.get_member_secrets().list_node_tokens();
        let configured_identities = (node_tokens
            .iter()
            .map(|token| (TokenHash::compute(token), NODE_USER)))
        .chain([(config.admin_token_hash, "admin")])
        .map(|(hash, user)| (hash, Arc::new(Identity::new_admin(user))))
        .collect();
        let refresher = Arc::new(
            Refresher {
                client,
                last_failure: None,
            }
            .into(),
        );
        Self {
            cluster_hash: ClusterHash::compute(&config.get_cluster_id().0),
            configured_identities,
            is_drill: config.is_drill,
            cache: RwLock::default(),
            refresher,
            counters,
        }
    }

    pub async fn authenticate(self: &Arc<Self>, token: &str) -> Result<Grant, Refusal> {
        let drill_token = token.strip_prefix(DRILL_TOKEN_PREFIX);
        let token = drill_token.unwrap_or(token);
        let hash = TokenHash::compute(token);
        let find_identity = |hash| self.configured_identities.get(&hash).cloned();
        let identity = TokenHash::compute_alternatives(token).find_map(find_identity);
        let is_node = identity
            .as_ref()
            .is_some_and(|identity| *identity.user == *NODE_USER);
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
        if let Some(identity) = identity {
            return Ok(Grant::new_permanent(identity));
        }
        if let Some(grant) = self.find_fresh_grant(hash) {
            return Ok(grant);
        }
        self.refresh_cache().await.map_err(|error| {
            create_retry_refusal(format!("the token shard is unavailable: {error}"))
        })?;
        self.cache.read().find_grant(hash).map_err(|reason| {
            self.counters.authentication_failures.increment();
            Refusal::Unauthorized(reason.to_owned())
        })
    }

    /// Keeps the cache fresh, which also ends the grants of revoked tokens.
    pub async fn refresh_periodically(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            if self.cache.read().tokens.is_empty() {
                continue;
            }
            if let Err(error) = self.refresh_cache().await {
                tracing::warn!(%error, "failed to read the token shard");
                let mut cache = self.cache.write();
                if !cache.is_younger_than(MAX_UNVERIFIED_TIME) {
                    *cache = TokenCache::default();
                }
            }
        }
    }

    fn find_fresh_grant(&self, hash: TokenHash) -> Option<Grant> {
        let cache = self.cache.read();
        cache
            .find_grant(hash)
            .ok()
            .filter(|_| cache.is_younger_than(CACHE_LIFETIME))
    }

    /// On success, the cache holds every change that was committed before this call.
    async fn refresh_cache(self: &Arc<Self>) -> Result<(), SyncError> {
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
        let refresh = tokio::task::spawn_blocking(move || {
            let result = authenticator.read_token_shard(&mut refresher.client);
            refresher.last_failure = result.clone().err().map(|error| (Instant::now(), error));
            result
        });
        refresh
            .await
            .map_err(|error| SyncError::Unavailable(error.to_string().into()))?
    }

    fn read_token_shard(&self, client: &mut AdminClient) -> Result<(), SyncError> {
        let start_time = Instant::now();
        // The version is read first, so a write during the listing causes another listing later.
        let version = client.read_token_version()?;
        if version != self.cache.read().version {
            let records = client.list_tokens()?;
            self.cache.write().replace_records(records, version);
        }
        self.cache.write().verified_time = Some(start_time);
        Ok(())
    }
}
