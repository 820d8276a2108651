//! The node's side of searches: starts the background scan, and answers the requests of clients.

use std::sync::Arc;
use std::time::Instant;

use cdg_node::ThreadChanges;
use cdg_wire::{Identity, Refusal};
use tokio::runtime::Handle;

use super::background::BackgroundScan;
use super::blobs::{BlobPage, BlobQuery, BlobSearch};
use super::scanner::ScanContext;
use super::searches::Searches;
use super::wire::{SearchPoll, SearchProgress};
use crate::config::Config;
use crate::inbox::Inbox;
use crate::worker::WorkerCommandFactory;

pub(crate) struct RedactionService {
    searches: Arc<Searches>,
    background: Arc<BackgroundScan>,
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
        runtime.spawn(background.clone().scan_forever(context, searches.clone()));
        Arc::new(Self {
            searches,
            background,
            blobs,
        })
    }

    /// The node counts as busy until `idle_time`.
    pub fn handle_changes(&self, changes: &ThreadChanges, idle_time: Instant) {
        self.background.handle_changes(changes, idle_time);
    }

    pub async fn search_blobs(
        &self,
        identity: &Identity,
        query: BlobQuery,
    ) -> Result<BlobPage, Refusal> {
        self.blobs.search_page(identity, query).await
    }

    pub async fn poll_search(
        &self,
        identity: &Identity,
        poll: SearchPoll,
    ) -> Result<SearchProgress, Refusal> {
        self.searches.poll_search(identity, poll).await
    }
}
