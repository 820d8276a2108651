//! Answers queries of the project index.
//!
//! Each node's worker process indexes every shard of which the node has a replica, so a new leader's
//! index is ready. A query goes to the leaders, because they have applied every acknowledged redaction.

mod process;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use cdg_index::{Answer, Query, Scope};
use cdg_node::NodeId;
use cdg_protocol::wire::{Request, Response};
use cdg_protocol::{AccessRole, Identity, Refusal, get_thread_shard};
use futures_util::future::join_all;
use tokio::sync::{mpsc, oneshot};

pub use self::process::run_index_worker;
use self::process::{QueuedQuery, supervise_worker};
use crate::WorkerCommandFactory;
use crate::admin::AdminRequest;
use crate::config::Config;
use crate::counters::Counters;
use crate::forwarding::RequestForwarder;
use crate::inbox::Inbox;
use crate::redaction::RedactionService;

/// The shards of a node that takes longer are reported as missing.
const NODE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_QUEUED_QUERY_COUNT: usize = 64;

pub(crate) struct IndexService {
    queries: mpsc::Sender<QueuedQuery>,
    node_id: NodeId,
    shard_count: u32,
    inbox: Arc<Inbox>,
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
            redaction,
            create_command,
            receiver,
        ));
        Self {
            queries,
            node_id: config.node_id,
            shard_count: config.shard_count,
            inbox,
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
        let shards: BTreeSet<_> = match &query {
            Query::GetMessages(messages) => (messages.iter())
                .filter_map(|(thread, _)| {
                    Some(get_thread_shard(&thread.parse().ok()?, self.shard_count))
                })
                .collect(),
            _ => (0..self.shard_count).collect(),
        };
        let groups = self.inbox.call_node(move |node| {
            let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
            for shard in shards {
                let leader = node
                    .get_leader(shard)
                    .filter(|&leader| !node.is_suspected(leader));
                let leader = leader.and_then(|id| Some((id, node.get_address(id)?.to_owned())));
                groups.entry(leader).or_default().insert(shard);
            }
            groups
        });
        let answers = groups.await?.into_iter().map(async |(leader, shards)| {
            let scope = Scope {
                identity: identity.clone(),
                shards: shards.clone(),
            };
            let answer =
                tokio::time::timeout(NODE_TIMEOUT, self.query_node(leader, scope, query.clone()))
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
        leader: Option<(NodeId, String)>,
        scope: Scope,
        query: Query,
    ) -> Option<Answer> {
        let (node_id, address) = leader?;
        if node_id == self.node_id {
            return self.query_worker(scope, query).await;
        }
        let request = serde_json::to_vec(&AdminRequest::QueryLocalIndex(scope, query)).ok()?;
        match self
            .forwarder
            .send_request(&address, Request::Admin(request.into()))
            .await
        {
            Ok(Response::Admin(answer)) => Answer::decode(&answer).ok(),
            _ => None,
        }
    }

    /// Returns `None` if the worker is not running.
    pub async fn query_worker(&self, scope: Scope, query: Query) -> Option<Answer> {
        let (reply, answer) = oneshot::channel();
        self.queries
            .send(QueuedQuery {
                scope,
                query,
                reply,
            })
            .await
            .ok()?;
        answer.await.ok()
    }
}
