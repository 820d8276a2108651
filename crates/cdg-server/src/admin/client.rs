//! The blocking client for administrative requests, used by the command line and between nodes.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use bytes::Bytes;
use cdg_client::sync::{RequestClient, ServerConfig};
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_index::{Answer, Query};
use cdg_node::{ClusterStatus, MembershipChange, NodeId, ShardId};
use cdg_replication::MemberState;
use cdg_sync::SyncError;
use cdg_wire::Identity;
use serde::de::DeserializeOwned;

use super::{AdminRequest, ScanPage, ScanRequest};
use crate::AdminTokenRecord;
use crate::TokenHash;
use crate::admin_token::generate_admin_secret;
use crate::archive::ObjectRequest;
use crate::delegated_tokens::{DelegatedToken, DelegationRequest};
use crate::secret::{append_certificate_pin, generate_token_secret};
use crate::sign_on::SignOnSettings;
use crate::tokens::TokenCopy;
use crate::tokens::{self, KeyRange, TOKEN_SHARD, TokenRecord};

/// Bounds the delay that silent servers add to an incomplete answer.
const SECOND_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// Follows redirects and retries each request until its timeout.
pub struct AdminClient {
    requests: RequestClient,
    config: ServerConfig,
}

impl AdminClient {
    pub fn new(config: ServerConfig, timeout: Duration) -> Result<Self, SyncError> {
        Ok(Self {
            requests: RequestClient::new(config.clone(), timeout)?,
            config,
        })
    }

    /// Returns one node's view, which may be outdated or empty.
    pub fn get_status(&mut self) -> Result<ClusterStatus, SyncError> {
        self.exchange_json(&AdminRequest::GetStatus)
    }

    /// Searches the threads that the token may read. It needs no admin role. If shards are missing, it
    /// also asks the second server, because the first may be partitioned from their leaders.
    pub fn query_index(&mut self, query: &Query) -> Result<Answer, SyncError> {
        let count_missing_shards = |answer: &Answer| answer.coverage.missing_shards.len();
        let answer = self.send_query(query)?;
        if count_missing_shards(&answer) == 0 || self.config.servers.len() == 1 {
            return Ok(answer);
        }
        let mut config = self.config.clone();
        config.servers.rotate_left(1);
        Ok(
            match Self::new(config, SECOND_QUERY_TIMEOUT)?.send_query(query) {
                Ok(later_answer) => {
                    std::cmp::min_by_key(later_answer, answer, count_missing_shards)
                }
                Err(_) => answer,
            },
        )
    }

    fn send_query(&mut self, query: &Query) -> Result<Answer, SyncError> {
        Answer::decode(&self.send_request(&AdminRequest::QueryIndex(query.clone()))?)
            .map_err(create_decode_error)
    }

    /// Returns a status whose members and their states a quorum has confirmed.
    pub fn read_membership(&mut self) -> Result<ClusterStatus, SyncError> {
        self.exchange_json(&AdminRequest::ReadMembership)
    }

    /// Commits `change`, and returns a confirmed status that includes it.
    pub fn change_membership(
        &mut self,
        change: MembershipChange,
    ) -> Result<ClusterStatus, SyncError> {
        loop {
            let request = AdminRequest::ChangeMembershipAt {
                change: change.clone(),
                membership_index: self.read_membership()?.membership_index,
            };
            if let Some(status) = self.exchange_json(&request)? {
                return Ok(status);
            }
        }
    }

    /// See [`cdg_replication::Replication::finish_upgrade`].
    pub fn finish_upgrade(&mut self) -> Result<ClusterStatus, SyncError> {
        self.exchange_json(&AdminRequest::FinishUpgrade)
    }

    /// See [`cdg_replication::Replication::force_recover`].
    pub fn force_recover(&mut self, command_id: u64) -> Result<(), SyncError> {
        self.exchange_json(&AdminRequest::ForceRecover { command_id })
    }

    /// Returns once a quorum has confirmed a serving leader of `shard`.
    pub fn confirm_shard(&mut self, shard: ShardId) -> Result<(), SyncError> {
        let request = ScanRequest {
            shard,
            start: vec![u8::MAX],
            ..ScanRequest::default()
        };
        self.scan_shard(request).map(drop)
    }

    /// Returns whether the member `node_id` accepts `node_token`, which must have one secret.
    pub fn check_node_token(
        &mut self,
        node_id: NodeId,
        node_token: &str,
    ) -> Result<bool, SyncError> {
        let hash = TokenHash::compute(node_token);
        self.exchange_json(&AdminRequest::CheckConfiguredToken { node_id, hash })
    }

    /// Returns a new token and its record. Only its hash is sent to the cluster.
    pub fn create_token(
        &mut self,
        identity: Identity,
        lifetime: Option<Duration>,
    ) -> Result<(String, TokenRecord), SyncError> {
        let secret = generate_token_secret();
        let record = TokenRecord::new(TokenHash::compute(&secret), identity, lifetime);
        Ok((self.store_token(secret, record.clone())?, record))
    }

    /// Returns `secret` with the certificate pin.
    pub(crate) fn store_token(
        &mut self,
        secret: String,
        record: TokenRecord,
    ) -> Result<String, SyncError> {
        let pin = self.exchange_json(&AdminRequest::PutToken(record))?;
        Ok(append_certificate_pin(secret, pin))
    }

    pub fn read_sign_on_settings(&mut self) -> Result<Option<SignOnSettings>, SyncError> {
        let value = self.read_values(TOKEN_SHARD, tokens::SIGN_ON_KEYS)?.pop();
        (value.map(|value| serde_json::from_slice(&value).map_err(create_decode_error))).transpose()
    }

    /// `None` turns sign-on off.
    pub fn write_sign_on_settings(
        &mut self,
        settings: Option<SignOnSettings>,
    ) -> Result<(), SyncError> {
        self.exchange_json(&AdminRequest::PutSignOnSettings(settings.map(Box::new)))
    }

    /// Obtains a token with `role` in `thread` only. `token` is its parent.
    pub fn delegate_token(
        &mut self,
        token: &str,
        thread: &cdg_wire::ThreadName,
        role: cdg_wire::AccessRole,
        lifetime: Duration,
    ) -> Result<DelegatedToken, SyncError> {
        self.exchange_json(&AdminRequest::DelegateToken(DelegationRequest {
            token: cdg_wire::split_token(token).0.to_owned(),
            thread: thread.to_string(),
            role,
            lifetime_ms: lifetime.as_millis().try_into().unwrap_or(u64::MAX),
        }))
    }

    /// Ends the suspension of `record`, if it has one. Returns the resulting record.
    pub fn enable_token(&mut self, mut record: TokenRecord) -> Result<TokenRecord, SyncError> {
        if let Some(suspension) = record.suspension.take() {
            (record.expires_ms, record.is_ordinary) = (suspension.expires_ms, true);
            self.send_request(&AdminRequest::PutToken(record.clone()))?;
        }
        Ok(record)
    }

    /// Ends the suspension of sign-on, and of all tokens but the [legacy](TokenRecord::is_legacy_admin) ones.
    /// Returns the enabled records.
    pub fn enable_all_tokens(&mut self) -> Result<Vec<TokenRecord>, SyncError> {
        let mut records = self.list_tokens()?;
        records.retain(TokenRecord::awaits_enable_all);
        let records = (records.into_iter().map(|record| self.enable_token(record)))
            .collect::<Result<_, _>>()?;
        if let Some(mut settings) = self.read_sign_on_settings()?
            && std::mem::take(&mut settings.is_suspended)
        {
            self.write_sign_on_settings(Some(settings))?;
        }
        Ok(records)
    }

    /// Returns once no node accepts a new connection with any of the tokens.
    pub fn revoke_tokens(&mut self, hashes: &[TokenHash]) -> Result<(), SyncError> {
        for &hash in hashes {
            self.exchange_json::<()>(&AdminRequest::DeleteToken(hash))?;
        }
        if !hashes.is_empty() {
            std::thread::sleep(tokens::CACHE_LIFETIME);
        }
        Ok(())
    }

    /// Makes each running sign-on of `user` fail, unless a later [`Self::list_tokens`] has its token.
    pub fn cancel_sign_ons(&mut self, user: &str) -> Result<(), SyncError> {
        if self.read_sign_on_settings()?.is_none() {
            return Ok(());
        }
        let marker = tokens::find_next_user_marker(&self.read_revoked_hashes()?, user);
        self.exchange_json(&AdminRequest::DeleteToken(marker))
    }

    pub(crate) fn read_revoked_hashes(&mut self) -> Result<BTreeSet<Bytes>, SyncError> {
        (self.read_values(TOKEN_SHARD, tokens::REVOCATION_KEYS)).map(BTreeSet::from_iter)
    }

    /// Commits an administrator token of a generation above `min_generation` and above all recorded ones.
    pub fn rotate_admin_token(&mut self, min_generation: u64) -> Result<String, SyncError> {
        let recorded_generation = self
            .read_admin_record()?
            .map_or(0, |record| record.generation);
        let secret = generate_admin_secret(min_generation.max(recorded_generation) + 1);
        let request = AdminRequest::PutAdminToken(AdminTokenRecord::from_token(&secret));
        Ok(append_certificate_pin(
            secret,
            self.exchange_json(&request)?,
        ))
    }

    /// Makes every member store `record`. Returns the addresses of those that have not confirmed it.
    pub fn announce_admin_record(
        &mut self,
        record: AdminTokenRecord,
    ) -> Result<Vec<String>, SyncError> {
        let mut members = self.read_membership()?.nodes;
        members.retain(|member| {
            member.state != MemberState::NoReplicas
                && !(member.is_reachable && self.exchange_admin_record(member.id, record).is_ok())
        });
        Ok(members.into_iter().map(|member| member.address).collect())
    }

    pub(crate) fn exchange_admin_record(
        &mut self,
        node_id: NodeId,
        record: AdminTokenRecord,
    ) -> Result<AdminTokenRecord, SyncError> {
        self.exchange_json(&AdminRequest::ExchangeAdminRecord { node_id, record })
    }

    /// Returns the administrator token of the highest generation, if there has been a rotation.
    pub fn read_admin_record(&mut self) -> Result<Option<AdminTokenRecord>, SyncError> {
        let value = self.read_values(TOKEN_SHARD, tokens::ADMIN_KEYS)?.pop();
        (value.map(|value| serde_json::from_slice(&value).map_err(create_decode_error))).transpose()
    }

    pub fn list_tokens(&mut self) -> Result<Vec<TokenRecord>, SyncError> {
        let values = self.read_values(TOKEN_SHARD, tokens::RECORD_KEYS)?;
        let revoked_hashes = self.read_revoked_hashes()?;
        let mut records: Vec<TokenRecord> = values
            .iter()
            .map(|value| serde_json::from_slice(value).map_err(create_decode_error))
            .collect::<Result<_, _>>()?;
        records
            .retain(|record| !record.is_configured && !revoked_hashes.contains(&record.hash.0[..]));
        Ok(records)
    }

    /// As [`Self::get_status`], without the shards.
    pub(crate) fn read_members(&mut self) -> Result<ClusterStatus, SyncError> {
        self.exchange_json(&AdminRequest::GetMembers)
    }

    pub(crate) fn read_token_copy(
        &mut self,
        node_id: NodeId,
        has_records: bool,
    ) -> Result<Option<TokenCopy>, SyncError> {
        self.exchange_json(&AdminRequest::ReadTokenCopy {
            node_id,
            has_records,
        })
    }

    pub(crate) fn put_fingerprint(
        &mut self,
        shard: ShardId,
        key: Vec<u8>,
        value: Vec<u8>,
    ) -> Result<(), SyncError> {
        self.exchange_json(&AdminRequest::PutFingerprint { shard, key, value })
    }

    pub(crate) fn refresh_tokens(&mut self, node_id: NodeId) -> Result<(), SyncError> {
        self.exchange_json(&AdminRequest::RefreshTokens(node_id))
    }

    pub(crate) fn read_token_version(&mut self) -> Result<Option<Bytes>, SyncError> {
        Ok(self.read_values(TOKEN_SHARD, tokens::VERSION_KEYS)?.pop())
    }

    pub(crate) fn scan_shard(&mut self, request: ScanRequest) -> Result<ScanPage, SyncError> {
        Ok(self.scan_shards(vec![request])?.remove(0))
    }

    /// Pipelines `requests`, and returns their pages in the same order.
    pub(crate) fn scan_shards(
        &mut self,
        requests: Vec<ScanRequest>,
    ) -> Result<Vec<ScanPage>, SyncError> {
        let payloads = requests
            .into_iter()
            .map(|request| encode_request(&AdminRequest::Scan(request)));
        let responses = self.requests.send_admin_batch(payloads)?;
        responses
            .iter()
            .map(|response| ScanPage::decode(response).map_err(create_decode_error))
            .collect()
    }

    /// Pipelines `requests`, and returns their bytes in the same order.
    pub(crate) fn read_object_ranges(
        &mut self,
        requests: impl Iterator<Item = ObjectRequest>,
    ) -> Result<Vec<Bytes>, SyncError> {
        let payloads = requests.map(|request| encode_request(&AdminRequest::ReadObject(request)));
        self.requests.send_admin_batch(payloads)
    }

    fn read_values(&mut self, shard: ShardId, keys: KeyRange) -> Result<Vec<Bytes>, SyncError> {
        let mut values = Vec::new();
        let mut next_key = Some(keys.start.to_vec());
        while let Some(start) = next_key.filter(|key| &key[..] < keys.end) {
            let page = self.scan_shard(ScanRequest {
                shard,
                start,
                end: Some(keys.end.to_vec()),
                ..ScanRequest::default()
            })?;
            let batch = page
                .decode_entries(&WriteBatch::default())
                .map_err(create_decode_error)?;
            values.extend(
                batch
                    .operations
                    .into_iter()
                    .filter_map(|operation| match operation {
                        WriteOperation::Put { value, .. } => Some(value),
                        _ => None,
                    }),
            );
            next_key = page.next_key;
        }
        Ok(values)
    }

    /// Pipelines `requests`, and returns their responses in the same order.
    pub(crate) fn exchange_json_batch<T: DeserializeOwned>(
        &mut self,
        requests: impl Iterator<Item = AdminRequest>,
    ) -> Result<Vec<T>, SyncError> {
        let responses =
            (self.requests).send_admin_batch(requests.map(|request| encode_request(&request)))?;
        let decode_response =
            |response: &Bytes| serde_json::from_slice(response).map_err(create_decode_error);
        responses.iter().map(decode_response).collect()
    }

    fn exchange_json<T: DeserializeOwned>(
        &mut self,
        request: &AdminRequest,
    ) -> Result<T, SyncError> {
        serde_json::from_slice(&self.send_request(request)?).map_err(create_decode_error)
    }

    fn send_request(&mut self, request: &AdminRequest) -> Result<Bytes, SyncError> {
        self.requests.send_admin(encode_request(request))
    }
}

pub(crate) fn encode_request(request: &AdminRequest) -> Bytes {
    serde_json::to_vec(request)
        .expect("requests are serializable")
        .into()
}

pub(crate) fn create_decode_error(error: impl Display) -> SyncError {
    SyncError::Corrupt(format!("invalid admin response: {error}").into())
}
