//! Searches the threads of a project for secrets, and redacts them.
//!
//! ```text
//! cdg redact --text --> searches ---+
//!                                   +--> scanner --> worker process: download, search, upload
//! changed threads ----> background -+
//! ```
//!
//! Each node scans the shards that it leads. The worker is an ordinary client, so no upload waits
//! for it. A checkpoint in the shard records each scanned thread, and lets a new leader resume.
//! After the threads, the client has `blobs` find the text in the blobs that no thread names.

mod background;
mod blobs;
mod client;
mod scanner;
mod searches;
mod wire;
mod worker;

use std::sync::Arc;
use std::time::Instant;

use cdg_node::ThreadChanges;
use cdg_wire::{Identity, Refusal};
use tokio::runtime::Handle;

use self::background::BackgroundScan;
pub use self::blobs::BlobMatch;
pub(crate) use self::blobs::BlobQuery;
use self::blobs::{BlobPage, BlobSearch};
pub use self::client::{erase_blob_matches, search_blobs, search_project};
use self::scanner::ScanContext;
pub(crate) use self::scanner::count_scanned_copies;
use self::searches::Searches;
pub(crate) use self::wire::SearchPoll;
use self::wire::SearchProgress;
pub use self::wire::{Search, ThreadReport};
pub use self::worker::run_scan_worker;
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
