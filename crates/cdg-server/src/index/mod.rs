//! Answers queries of the project index.
//!
//! Each node's worker process indexes every shard of which the node has a replica, so a new leader's
//! index is ready. A query goes to the leaders, because they have applied every acknowledged redaction.

mod process;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cdg_index::{Answer, Query, Scope};
use cdg_node::{NodeId, ShardId, ShardRequest};
use cdg_wire::{AccessRole, Identity, Refusal, Request, Response, get_thread_shard};
use futures_util::future::join_all;
use tokio::sync::{mpsc, oneshot};

pub use self::process::run_index_worker;
use self::process::{QueuedQuery, supervise_worker};
use crate::WorkerCommandFactory;
use crate::admin::AdminRequest;
use crate::config::Config;
use crate::counters::Counters;
use crate::forwarding::{Hop, RequestForwarder};
use crate::inbox::Inbox;
use crate::redaction::RedactionService;

/// The shards of a node that takes longer are reported as missing.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_QUEUED_QUERY_COUNT: usize = 64;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Destination {
    Local,
    Leader(String),
    Indirect(Arc<str>),
}

pub(crate) struct IndexService {
    queries: mpsc::Sender<QueuedQuery>,
    node_id: NodeId,
    shard_count: u32,
    inbox: Arc<Inbox>,
    redaction: Arc<RedactionService>,
    /// It has the node's token.
    forwarder: RequestForwarder,
}

impl IndexService {
    pub fn start(
        config: &Config,
        inbox: Arc<Inbox>,
        counters: Arc<Counters>,
        redaction: Arc<RedactionService>,
        forwarder: RequestForwarder,
        create_command: WorkerCommandFactory,
    ) -> Self {
        let (queries, receiver) = mpsc::channel(MAX_QUEUED_QUERY_COUNT);
        forwarder.runtime.spawn(supervise_worker(
            config.clone(),
            inbox.clone(),
            counters,
            redaction.clone(),
            create_command,
            receiver,
        ));
        Self {
            queries,
            node_id: config.node_id,
            shard_count: config.shard_count,
            inbox,
            redaction,
            forwarder,
        }
    }

    pub async fn query_cluster(
        &self,
        identity: &Identity,
        query: Query,
    ) -> Result<Answer, Refusal> {
        if let Query::FindFiles { project, .. } = &query {
            identity.check_role(project, AccessRole::Read)?;
        }
        // An empty answer would look like a search without matches.
        if let Query::SearchPrompts { filter, .. } | Query::SearchThreads { filter, .. } = &query
            && *filter != Default::default()
        {
            match (filter.prefix.split_once('/'), identity.get_delegation()) {
                (Some((project, _)), _) => identity.check_role(project, AccessRole::Read)?,
                (None, Some((thread, _))) => {
                    identity.check_role(thread.get_project(), AccessRole::Read)?
                }
                (None, None) => {}
            }
        }
        let shards: BTreeSet<_> = match &query {
            Query::GetMessages(messages) => (messages.iter())
                .filter_map(|(thread, _)| {
                    Some(get_thread_shard(&thread.parse().ok()?, self.shard_count))
                })
                .collect(),
            _ => (0..self.shard_count).collect(),
        };
        let identity = identity.clone();
        self.query_leaders(Scope { identity, shards }, query, Hop::Entry)
            .await
    }

    pub async fn query_leaders(
        &self,
        scope: Scope,
        query: Query,
        hop: Hop,
    ) -> Result<Answer, Refusal> {
        let (Scope { identity, shards }, node_id) = (scope, self.node_id);
        let routes = self.forwarder.routes.clone();
        let groups = self.inbox.call_node(move |node| {
            let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
            for shard in shards {
                let leader = node
                    .get_leader(shard)
                    .filter(|&leader| !node.is_suspected(leader));
                let address = leader.and_then(|id| node.get_address(id));
                let destination = match routes.find_indirect_route(address) {
                    _ if leader == Some(node_id) => Some(Destination::Local),
                    Some(indirect_route) if hop == Hop::Entry => {
                        Some(Destination::Indirect(indirect_route))
                    }
                    _ => address.map(|address| Destination::Leader(address.to_owned())),
                };
                groups.entry(destination).or_default().insert(shard);
            }
            groups
        });
        let answers = groups
            .await?
            .into_iter()
            .map(async |(destination, shards)| {
                let scope = Scope {
                    identity: identity.clone(),
                    shards: shards.clone(),
                };
                let answer = tokio::time::timeout(
                    NODE_TIMEOUT,
                    self.query_node(destination, scope, query.clone()),
                )
                .await;
                answer
                    .ok()
                    .flatten()
                    .unwrap_or_else(|| Answer::from_missing_shards(shards))
            });
        let mut merged = Answer::default();
        for answer in join_all(answers).await {
            merged.merge(answer, &query);
        }
        Ok(merged)
    }

    async fn query_node(
        &self,
        destination: Option<Destination>,
        scope: Scope,
        query: Query,
    ) -> Option<Answer> {
        let create_request = |scope, query| {
            let payload = serde_json::to_vec(&AdminRequest::QueryLocalIndex(scope, query));
            Request::Admin(payload.expect("requests are serializable").into())
        };
        let response = match destination? {
            Destination::Local => return self.query_worker(scope, query).await,
            Destination::Leader(address) => {
                self.forwarder
                    .send_directly(&address, create_request(scope, query))
                    .await
            }
            Destination::Indirect(address) => {
                self.forwarder
                    .send_request(&address, create_request(scope, query))
                    .await
            }
        };
        match response {
            Ok(Response::Admin(answer)) => Answer::decode(&answer).ok(),
            _ => None,
        }
    }

    /// Returns whether a quorum confirms that this node leads `shard` and has applied all its commits.
    async fn confirm_leadership(&self, shard: ShardId) -> bool {
        let read = self.inbox.execute_request(ShardRequest::Scan {
            shard,
            start: vec![u8::MAX].into(),
            end: None,
            max_bytes: 1,
        });
        matches!(
            tokio::time::timeout(CONFIRMATION_TIMEOUT, read).await,
            Ok(Ok(_))
        )
    }

    /// Returns `None` if the worker is not running. The shards that this node no longer leads are
    /// missing, because its index may lack their redactions.
    pub async fn query_worker(&self, mut scope: Scope, query: Query) -> Option<Answer> {
        let checks = scope
            .shards
            .iter()
            .map(async |&shard| (!self.confirm_leadership(shard).await).then_some(shard));
        let missing_shards =
            BTreeSet::from_iter(join_all(Vec::from_iter(checks)).await.into_iter().flatten());
        scope.shards = &scope.shards - &missing_shards;
        let run_query = || async {
            let (reply, answer) = oneshot::channel();
            let queued = QueuedQuery {
                scope: scope.clone(),
                query: query.clone(),
                reply,
            };
            self.queries.send(queued).await.ok()?;
            answer.await.ok()
        };
        let answer = (self.redaction).filter_index_answer(scope.shards.clone(), run_query);
        let mut answer = answer.await?;
        answer.coverage.missing_shards.extend(missing_shards);
        Some(answer)
    }
}
