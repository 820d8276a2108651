//! Executes administrative requests on a node.

use std::sync::Arc;

use bytes::Bytes;
use cdg_host::feed::read_feed_term;
use cdg_host::store::WriteBatch;
use cdg_node::{NodeId, ShardRequest, ShardResponse};
use cdg_wire::{ALL_PROJECTS, AccessRole, Identity, Refusal, Version};
use serde::Serialize;

use super::membership::{change_membership, finish_upgrade, read_membership};
use super::{AdminRequest, MAX_PAGE_BYTES, ScanPage, ScanRequest};
use crate::TokenHash;
use crate::archive::Archive;
use crate::audit::{AuditAction, ReadRecorder, read_audit_page};
use crate::authenticator::Authenticator;
use crate::forwarding::{Hop, ProbeResponder};
use crate::head_views::HeadViewService;
use crate::inbox::Inbox;
use crate::index::IndexService;
use crate::redaction::RedactionService;
use crate::refusal::create_retry_refusal;
use crate::secret::append_certificate_pin;
use crate::tokens::{self, TOKEN_SHARD};

const MAX_REQUEST_BYTES: usize = 256 * 1024;
const EPOCH_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

pub(crate) struct AdminService {
    pub node_id: NodeId,
    pub configured_token_hashes: Vec<TokenHash>,
    pub authenticator: Arc<Authenticator>,
    pub inbox: Arc<Inbox>,
    pub archive: Arc<Archive>,
    pub audit: Arc<ReadRecorder>,
    pub index: Box<IndexService>,
    pub redaction: Arc<RedactionService>,
    pub head_views: Arc<HeadViewService>,
    pub certificate_pin: Option<String>,
    pub restore_id: u64,
    pub probes: Arc<ProbeResponder>,
}

impl AdminService {
    pub async fn handle_request(
        &self,
        identity: &Identity,
        payload: &[u8],
        hop: Hop,
    ) -> Result<Bytes, Refusal> {
        let request = decode_request(payload)?;
        let user = &*identity.user;
        if !matches!(
            request,
            AdminRequest::GetStatus
                | AdminRequest::GetMembers
                | AdminRequest::DelegateToken(_)
                | AdminRequest::QueryIndex(_)
                | AdminRequest::ReadAudit(_)
                | AdminRequest::PollSearch(_)
                | AdminRequest::SearchBlobs(_)
                | AdminRequest::ReadRedactionSettings(_)
                | AdminRequest::HeadView(_)
        ) && !identity.has_role(ALL_PROJECTS, AccessRole::Admin)
        {
            return Err(Refusal::Unauthorized(format!(
                "user {user:?} lacks the admin role on all projects"
            )));
        }
        match request {
            AdminRequest::GetStatus => {
                encode_json(self.inbox.call_node(|node| node.get_status()).await?)
            }
            AdminRequest::GetMembers => {
                let mut status = self.inbox.call_node(|node| node.get_status()).await?;
                status.shards.clear();
                encode_json(status)
            }
            AdminRequest::QueryIndex(query) => {
                let answer = self.index.query_cluster(identity, query).await?;
                for thread in answer
                    .messages
                    .iter()
                    .filter_map(|found| found.thread.parse().ok())
                {
                    (self.audit).record_read(identity, AuditAction::Search, Some(&thread));
                }
                Ok(answer.encode().into())
            }
            AdminRequest::ReadAudit(request) => {
                encode_json(read_audit_page(&self.inbox, identity, request).await?)
            }
            // The first would read prompts without an audit event, and the second could forge one.
            AdminRequest::QueryLocalIndex(..) | AdminRequest::PutAuditEvent(_)
                if !identity.is_node() =>
            {
                Err(Refusal::Unauthorized(format!("user {user:?} is no node")))
            }
            AdminRequest::PutAuditEvent(event) => {
                encode_json(self.audit.write_event(&event).await?)
            }
            AdminRequest::PutFingerprint { shard, key, value } => {
                if !identity.is_node() || !cdg_host::FingerprintSet::is_storage_key(&key) {
                    let reason = format!("user {user:?} is no node, or the key is no fingerprint");
                    return Err(Refusal::Unauthorized(reason));
                }
                let mut batch = WriteBatch::default();
                batch.put(key, value);
                (self
                    .inbox
                    .execute_request(ShardRequest::Write { shard, batch }))
                .await?;
                encode_json(())
            }
            AdminRequest::PutSignOnSettings(settings) => {
                let version = self.inbox.call_node(|node| node.get_version()).await?;
                version.require(Version::V4, "sign-on")?;
                self.write_tokens(tokens::create_sign_on_batch(settings.as_deref()))
                    .await?;
                let issuer = settings.map(|settings| settings.issuer);
                tracing::info!(user, issuer, "changed the sign-on settings");
                encode_json(())
            }
            AdminRequest::QueryLocalIndex(scope, query) if hop == Hop::Indirect => {
                let answer = self.index.query_leaders(scope, query, hop).await?;
                Ok(answer.encode().into())
            }
            AdminRequest::QueryLocalIndex(scope, query) => {
                match self.index.query_worker(scope, query).await {
                    Some(answer) => Ok(answer.encode().into()),
                    None => Err(create_retry_refusal("the index process is restarting")),
                }
            }
            AdminRequest::HeadView(request) => {
                self.head_views.handle_request(identity, request).await
            }
            AdminRequest::Probe => encode_json(self.probes.answer_probe()),
            AdminRequest::PollSearch(poll) => {
                encode_json(self.redaction.poll_search(identity, poll).await?)
            }
            AdminRequest::SearchBlobs(query) => {
                encode_json(self.redaction.search_blobs(identity, query).await?)
            }
            AdminRequest::ReadRedactionSettings(thread) => {
                encode_json(self.redaction.read_settings(identity, &thread).await?)
            }
            AdminRequest::Scan(request) => {
                // Thread data sorts before the audit events and the tokens.
                if request.start[..] < *tokens::FIRST_CLUSTER_KEY {
                    self.audit.record_read(identity, AuditAction::Backup, None);
                }
                if request.restore_id.is_some() {
                    self.archive.record_backup_scan();
                }
                Ok(self.scan_shard(request).await?.encode())
            }
            AdminRequest::ReadObject(request) => self.archive.read_stored_range(request).await,
            AdminRequest::CheckConfiguredToken { node_id, hash } if node_id == self.node_id => {
                encode_json(self.configured_token_hashes.contains(&hash))
            }
            AdminRequest::ReadTokenCopy {
                node_id,
                has_records,
            } if node_id == self.node_id => {
                let version = self.inbox.call_node(|node| node.get_version()).await?;
                // A node of version 3 may confirm a revocation that no other member has read.
                encode_json(
                    (self.authenticator.copy_tokens(has_records))
                        .filter(|_| version >= Version::V4),
                )
            }
            AdminRequest::RefreshTokens(node_id) if node_id == self.node_id => self
                .authenticator
                .refresh_cache()
                .await
                .and_then(encode_json),
            AdminRequest::ExchangeAdminRecord { .. } if !identity.is_node() => {
                Err(Refusal::Unauthorized(format!(
                    "user {user:?} is no node, so it cannot announce an administrator token"
                )))
            }
            AdminRequest::ExchangeAdminRecord { node_id, record } if node_id == self.node_id => {
                encode_json(self.authenticator.store_admin_record(record).await?)
            }
            AdminRequest::CheckConfiguredToken { node_id, .. }
            | AdminRequest::ExchangeAdminRecord { node_id, .. }
            | AdminRequest::ReadTokenCopy { node_id, .. }
            | AdminRequest::RefreshTokens(node_id) => {
                let address = (self.inbox)
                    .call_node(move |node| node.get_address(node_id).map(str::to_owned))
                    .await?;
                Err(match address {
                    Some(address) => Refusal::Redirect { address },
                    None => create_retry_refusal(format!("node {node_id} has no known address")),
                })
            }
            AdminRequest::DelegateToken(request) => {
                let version = self.inbox.call_node(|node| node.get_version()).await?;
                version.require(cdg_wire::Version::V4, "a delegated token")?;
                let mut delegated = self.authenticator.delegate_token(request).await?;
                tracing::info!(user, thread = delegated.thread, "delegated a token");
                delegated.token =
                    append_certificate_pin(delegated.token, self.certificate_pin.clone());
                encode_json(delegated)
            }
            AdminRequest::PutToken(record) if record.identity.is_node() => Err(Refusal::Invalid(
                "a stored token cannot have the identity of a node".into(),
            )),
            AdminRequest::PutToken(record) => {
                let mut batch = tokens::create_put_batch(&record);
                if let Some(copy) = self.authenticator.copy_tokens(record.is_sign_on) {
                    tokens::delete_expired_sign_ons(&mut batch, &copy.records);
                }
                self.write_tokens(batch).await?;
                if self.inbox.call_node(|node| node.get_version()).await? >= Version::V4 {
                    self.authenticator.propagate_new_token().await;
                }
                tracing::info!(
                    user,
                    token_id = record.hash.get_id(),
                    owner = &*record.identity.user,
                    "created a token"
                );
                encode_json(&self.certificate_pin)
            }
            AdminRequest::PutAdminToken(record) => {
                let version = self.inbox.call_node(|node| node.get_version()).await?;
                version.require(Version::V4, "a rotation of the administrator token")?;
                self.write_tokens(tokens::create_admin_batch(record))
                    .await?;
                tracing::info!(user, record.generation, "rotated the administrator token");
                encode_json(&self.certificate_pin)
            }
            AdminRequest::DeleteToken(hash)
                if hash == self.authenticator.admin_token.get_record().hash =>
            {
                Err(Refusal::Invalid(format!(
                    "token {} is the configured administrator token and still works; run \
                     `cdg cluster rotate-admin-token`, and then revoke it",
                    hash.get_id()
                )))
            }
            AdminRequest::DeleteToken(hash) => {
                self.write_tokens(tokens::create_delete_batch(hash)).await?;
                if self.inbox.call_node(|node| node.get_version()).await? >= Version::V4 {
                    self.authenticator.propagate_revocations().await?;
                }
                tracing::info!(user, token_id = hash.get_id(), "revoked a token");
                encode_json(())
            }
            AdminRequest::ChangeMembershipAt {
                change,
                membership_index,
            } => {
                tracing::info!(
                    user,
                    ?change,
                    membership_index,
                    "membership change requested"
                );
                encode_json(change_membership(&self.inbox, change, membership_index).await?)
            }
            AdminRequest::ReadMembership => encode_json(read_membership(&self.inbox).await?),
            AdminRequest::FinishUpgrade => {
                tracing::info!(user, "end of the upgrade requested");
                encode_json(finish_upgrade(&self.inbox).await?)
            }
            AdminRequest::ForceRecover { command_id } => {
                tracing::warn!(user, "forced recovery requested");
                self.inbox
                    .call_node(move |node| node.get_replication().force_recover(command_id))
                    .await
                    .and_then(encode_json)
            }
        }
    }

    async fn write_tokens(&self, batch: WriteBatch) -> Result<(), Refusal> {
        self.inbox
            .execute_request(ShardRequest::Write {
                shard: TOKEN_SHARD,
                batch,
            })
            .await
            .map(drop)
    }

    async fn scan_shard(&self, mut request: ScanRequest) -> Result<ScanPage, Refusal> {
        if request.restore_id.is_some_and(|id| id != self.restore_id) {
            return Err(create_retry_refusal(
                "the node belongs to another restore of the cluster",
            ));
        }
        if request.starts_epoch && request.backup_version >= Version::V4 {
            let (shard, batch) = (request.shard, WriteBatch::default());
            let write = self
                .inbox
                .execute_request(ShardRequest::Write { shard, batch });
            // After a failure, the reader's cursor is the previous epoch, which only repeats marks.
            drop(tokio::time::timeout(EPOCH_TIMEOUT, write).await);
        }
        let (shard, mut feed_term) = (request.shard, None);
        if request.is_feed {
            // After a failure, the scan names the cause, or the response has no complete feed.
            let read = (self.inbox).read_shard(shard, move |reader| read_feed_term(reader, shard));
            feed_term = read.await.ok();
        }
        let scan = ShardRequest::Scan {
            shard,
            start: request.start.clone().into(),
            end: (request.end.clone().filter(|_| request.is_feed)).map(Bytes::from),
            max_bytes: request
                .max_bytes
                .unwrap_or(usize::MAX)
                .clamp(1, MAX_PAGE_BYTES),
        };
        let response = self.inbox.execute_request(scan).await?;
        request.check_backup_version(self.inbox.call_node(|node| node.get_version()).await?)?;
        request.is_feed = match feed_term {
            Some(term) => self.inbox.is_feed_complete(shard, term).await,
            None => false,
        };
        match response {
            ShardResponse::Page(page) => Ok(ScanPage::new(page, &request)),
            ShardResponse::Written => unreachable!("a scan is answered with a page"),
        }
    }
}

fn decode_request(payload: &[u8]) -> Result<AdminRequest, Refusal> {
    if payload.len() > MAX_REQUEST_BYTES {
        let size = payload.len();
        return Err(Refusal::LimitExceeded(format!(
            "the admin request has {size} bytes; the limit is {MAX_REQUEST_BYTES}"
        )));
    }
    serde_json::from_slice(payload)
        .map_err(|error| Refusal::Invalid(format!("invalid admin request: {error}")))
}

fn encode_json(response: impl Serialize) -> Result<Bytes, Refusal> {
    Ok(serde_json::to_vec(&response)
        .expect("responses are serializable")
        .into())
}
