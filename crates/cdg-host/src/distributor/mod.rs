//! The distributor: sends committed entries to the sessions that lack them.
//!
//! It never changes a thread. It reads the shard host's threads, and learns of their changes from
//! `LogChange` events.

mod block_tracker;
mod blocks;
mod broadcast;
mod cache;
mod cache_source;
mod credit;
mod delegation;
mod download_state;
mod downloads;
mod reads;
mod scheduler;
mod streams;
mod turns;
mod withholding;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use cdg_wire::{Cursor, Refusal};
use rustc_hash::FxHashMap;

use self::block_tracker::BlockTracker;
use self::cache::{Cache, CacheKey};
use self::cache_source::CacheSource;
use self::credit::CreditPool;
use self::delegation::Balancer;
use self::download_state::Download;
pub(crate) use self::reads::DownloadJobOutput;
use self::reads::FollowerState;
use self::scheduler::{DownloadScheduler, TranscriptHold};
use self::streams::DownloadContext;
use self::withholding::WithheldDownloads;
use crate::config::HostConfig;
use crate::context::Context;
use crate::jobs::Job;
use crate::shard_host::{SessionKind, ThreadTable};
use crate::{ConnectionId, ThreadId};

/// The downloads of one thread.
#[derive(Default)]
struct Audience {
    download_count: usize,
    subscribers: BTreeSet<ConnectionId>,
    /// The running reads, with the sessions that wait for them.
    reads: BTreeMap<CacheKey, Vec<ConnectionId>>,
    transcript_hold: TranscriptHold,
    cache_source: CacheSource,
}

pub(crate) struct Distributor {
    /// One for each open session.
    downloads: FxHashMap<ConnectionId, Download>,
    /// One for each thread that has downloads.
    audiences: FxHashMap<ThreadId, Audience>,
    /// The threads with enough downloads for a follower to supply their caches.
    large_audiences: BTreeSet<ThreadId>,
    /// Indexed by shard.
    followers: Vec<FollowerState>,
    cache: Cache,
    tracker: BlockTracker,
    credits: CreditPool,
    scheduler: DownloadScheduler,
    balancer: Balancer,
    withheld: WithheldDownloads,
    jobs: VecDeque<Job<DownloadJobOutput>>,
}

impl Distributor {
    pub fn new(config: &HostConfig) -> Self {
        Self {
            downloads: FxHashMap::default(),
            audiences: FxHashMap::default(),
            large_audiences: BTreeSet::new(),
            followers: (0..config.shard_count)
                .map(|_| FollowerState::default())
                .collect(),
            cache: Cache::new(config.entry_cache_bytes),
            tracker: BlockTracker::new(config.max_tracked_block_count),
            credits: CreditPool::new(config),
            scheduler: DownloadScheduler::default(),
            balancer: Balancer::default(),
            withheld: WithheldDownloads::default(),
            jobs: VecDeque::new(),
        }
    }

    pub fn poll_job(&mut self) -> Option<Job<DownloadJobOutput>> {
        self.jobs.pop_front()
    }

    pub fn handle_tick(&mut self, context: &mut Context, threads: &ThreadTable) {
        self.credits.now_ms = context.now_ms;
        self.tracker.handle_tick(context.now_ms);
        self.balance_downloads(context, threads);
        self.resume_withheld_downloads(context, threads);
    }

    pub fn get_cached_bytes(&self) -> usize {
        self.cache.get_byte_count()
    }

    pub fn is_cached_entry_start(&self, thread: ThreadId, cursor: Cursor) -> bool {
        (self.cache.get_entry(thread, cursor.offset)).is_some_and(|entry| entry.start == cursor)
    }

    /// Returns the download of `connection`, which must have a session of [`SessionKind::Host`].
    fn get_download(&mut self, connection: ConnectionId) -> Result<&mut Download, Refusal> {
        (self.downloads.get_mut(&connection))
            .filter(|download| download.kind == SessionKind::Host)
            .ok_or_else(|| SessionKind::Host.create_absence_refusal())
    }

    fn get_audience(&mut self, thread: ThreadId) -> &mut Audience {
        (self.audiences.get_mut(&thread)).expect("a thread with a download has an audience")
    }

    fn find_context<'a>(
        &'a mut self,
        context: &'a mut Context,
        threads: &'a ThreadTable,
        connection: ConnectionId,
    ) -> Option<DownloadContext<'a>> {
        let download = self.downloads.get_mut(&connection)?;
        Some(DownloadContext {
            connection,
            thread: threads.get(download.thread)?,
            download,
            outbox: &mut context.outbox,
            credits: &mut self.credits,
            cache: &self.cache,
            tracker: &mut self.tracker,
            config: &context.config,
            untracked_block: None,
        })
    }
}
