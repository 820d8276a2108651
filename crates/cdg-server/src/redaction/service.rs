//! The node's side of searches: starts the background scan, and answers the requests of clients.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_index::Answer;
use cdg_node::ThreadChanges;
use cdg_wire::{Identity, Refusal, ShardId, ThreadName};
use tokio::runtime::Handle;

use super::background::BackgroundScan;
use super::blobs::{BlobPage, BlobQuery, BlobSearch};
use super::on_demand::OnDemandScan;
use super::scanner::ScanContext;
use super::searches::Searches;
use super::settings::{RedactionSettings, read_settings};
use super::wire::{SearchPoll, SearchProgress};
use crate::config::Config;
use crate::inbox::Inbox;
use crate::worker::WorkerCommandFactory;

/// How long an index query waits for the scans of the threads that it has found.
const INDEX_SCAN_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct RedactionService {
    context: Arc<ScanContext>,
    searches: Arc<Searches>,
    background: Arc<BackgroundScan>,
    on_demand: Arc<OnDemandScan>,
    blobs: BlobSearch,
}

impl RedactionService {
    pub fn start(
        config: &Config,
        inbox: Arc<Inbox>,
        create_command: WorkerCommandFactory,
        runtime: &Handle,
    ) -> Arc<Self> {
        let context = Arc::new(ScanContext::new(config, inbox, create_command));
        let searches = Arc::new(Searches::new(context.clone()));
        let background = Arc::<BackgroundScan>::default();
        let blobs = BlobSearch::new(context.clone());
        let on_demand = Arc::new(OnDemandScan::new(context.clone()));
        runtime.spawn(on_demand.clone().scan_forever());
        runtime.spawn(
            background
                .clone()
                .scan_forever(context.clone(), searches.clone()),
        );
        Arc::new(Self {
            context,
            searches,
            background,
            on_demand,
            blobs,
        })
    }

    /// The node counts as busy until `idle_time`.
    pub fn handle_changes(&self, changes: &ThreadChanges, idle_time: Instant) {
        self.background.handle_changes(changes, idle_time);
    }

    /// Returns the answer of `run_query` in `shards`, without the text of threads that wait for a scan.
    /// Those count as pending.
    pub async fn filter_index_answer<F: Future<Output = Option<Answer>>>(
        &self,
        shards: BTreeSet<ShardId>,
        run_query: impl Fn() -> F,
    ) -> Option<Answer> {
        let sweeps = self.on_demand.list_sweeps(shards).await.ok()?;
        let answer = run_query().await?;
        if sweeps.is_empty() {
            return Some(answer);
        }
        let list_swept_threads = |answer: &Answer| {
            let names = answer.threads.iter().map(|thread| thread.name.as_str());
            let names = names.chain(answer.messages.iter().map(|message| &*message.thread));
            let threads = names.filter_map(|name| name.parse().ok());
            BTreeSet::from_iter(threads.filter(|thread| sweeps.includes_thread(thread)))
        };
        let threads = list_swept_threads(&answer);
        if threads.is_empty() {
            return Some(answer);
        }
        let covered = self.on_demand.cover_threads(&threads, INDEX_SCAN_TIMEOUT);
        let covered = covered.await.ok()?;
        // Only a query that starts after a scan lacks what it has redacted.
        let mut answer = run_query().await?;
        let withheld = &list_swept_threads(&answer) - &covered;
        let withheld = BTreeSet::from_iter(withheld.iter().map(ThreadName::as_str));
        (answer.threads).retain(|thread| !withheld.contains(thread.name.as_str()));
        (answer.messages).retain(|message| !withheld.contains(&*message.thread));
        answer.coverage.pending_thread_count += withheld.len();
        Some(answer)
    }

    pub async fn search_blobs(
        &self,
        identity: &Identity,
        query: BlobQuery,
    ) -> Result<BlobPage, Refusal> {
        self.blobs.search_page(identity, query).await
    }

    pub async fn read_settings(
        &self,
        identity: &Identity,
        thread: &str,
    ) -> Result<RedactionSettings, Refusal> {
        read_settings(&self.context, identity, thread).await
    }

    pub async fn poll_search(
        &self,
        identity: &Identity,
        poll: SearchPoll,
    ) -> Result<SearchProgress, Refusal> {
        self.searches.poll_search(identity, poll).await
    }
}
