//! The worker process: downloads a thread, searches it, and uploads the redactions.
//!
//! A failover can lose the report of a redaction, and the background scan makes none. So the actor of
//! each redaction has a tag of its text, by which a search recognizes those made since its start.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use cdg_client::Document;
use cdg_client::sync::{ServerConfig, SyncDriver, SyncError};
use cdg_core::{Occurrences, Redaction, SearchGap, SearchedBlobs, TextBounds};
use cdg_delta::REDACTION_PLACEHOLDER;
use cdg_graph::ActorId;
use cdg_host::{FingerprintSet, FingerprintState};
use cdg_index::{Result, SYNC_TIMEOUT, download_thread};
use cdg_wire::{ShardId, ThreadName};

use super::scanner::get_unix_ms;
use super::wire::{ScanResult, ScanTask, ThreadReport, UNSEARCHED_PREFIX};
use crate::admin::{AdminClient, RemoteShard};
use crate::secret::SCANNER_TOKEN_SUFFIX;
use crate::worker::{WorkerSettings, connect_to_node, write_json_line};

const NICENESS: i32 = 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CACHED_BLOB_COUNT: usize = 1 << 20;
/// The bits of an actor that hold the tag. The other 40 stay random.
const TAG_MASK: u64 = (1 << 24) - 1;

struct Worker {
    settings: WorkerSettings<()>,
    client_config: ServerConfig,
    /// The blobs that lack all texts of a task, by a hash of those texts. Threads share most blobs.
    clean_blobs: HashMap<blake3::Hash, Arc<SearchedBlobs>>,
}

/// The combined results of the searches of one thread.
#[derive(Default)]
struct Matches {
    /// Each with its author and the tag of its text.
    redactions: Vec<(Arc<str>, u64, Redaction)>,
    gaps: BTreeSet<SearchGap>,
    searched_blobs: SearchedBlobs,
    /// Whether the thread keeps a text of the task, because its fingerprint has been removed since.
    has_allowed_text: bool,
}

impl Matches {
    fn add_occurrences(&mut self, author: Arc<str>, tag: u64, mut found: Occurrences) {
        self.gaps.append(&mut found.gaps);
        self.searched_blobs.append(&mut found.searched_blobs);
        if !found.redaction.is_empty() {
            self.redactions.push((author, tag, found.redaction));
        }
    }
}

/// Answers each [`ScanTask`] on standard input with one JSON line.
pub fn run_scan_worker() -> io::Result<()> {
    rustix::process::nice(NICENESS).ok();
    let (settings, lines) = connect_to_node::<()>()?;
    let mut client_config = (settings.config.create_client_config()).map_err(io::Error::other)?;
    client_config.token.push_str(SCANNER_TOKEN_SUFFIX);
    let mut worker = Worker {
        client_config,
        settings,
        clean_blobs: HashMap::new(),
    };
    for line in lines {
        let result = worker.scan_thread(&serde_json::from_str(&line)?);
        write_json_line(
            &mut io::stdout(),
            &result.map_err(|error| error.to_string()),
        )?;
    }
    Ok(())
}

impl Worker {
    /// The key is secret, so that a reader of the thread cannot test guesses of `text`.
    fn compute_tag(&self, thread: &str, text: &str) -> u64 {
        let [key, _] = self
            .settings
            .config
            .get_member_secrets()
            .derive_keys("cdg redaction tag");
        let hash = blake3::keyed_hash(&key, format!("{thread}\0{text}").as_bytes());
        u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]) & TAG_MASK
    }

    fn get_clean_blobs(&mut self, task: &ScanTask) -> &mut Arc<SearchedBlobs> {
        let counts = self.clean_blobs.values().map(|blobs| blobs.len() + 1);
        if counts.sum::<usize>() > MAX_CACHED_BLOB_COUNT {
            self.clean_blobs.clear();
        }
        // A blob can be redacted in one project and intact in another.
        let project = task.thread.split('/').next();
        let text = task.search.as_ref().map(|task| &task.search.text);
        let key = serde_json::to_vec(&(project, text, &task.fingerprints));
        let key = blake3::hash(&key.expect("tasks are serializable"));
        self.clean_blobs.entry(key).or_default()
    }

    fn scan_thread(&mut self, task: &ScanTask) -> Result<ScanResult> {
        let directory = tempfile::tempdir_in(&self.settings.store_directory)?;
        let clean_blobs = self.get_clean_blobs(task).clone();
        let is_optional = {
            let clean_blobs = clean_blobs.clone();
            move |blob: &_| clean_blobs.contains_key(blob)
        };
        let config = self.client_config.clone();
        let mut replica = download_thread(
            &config,
            &task.thread,
            directory.path(),
            &self.settings.create_space_check(),
            is_optional,
        )?;
        let (report, mut matches) =
            self.search_document(replica.get_document(), task, &clean_blobs)?;
        drop(clean_blobs);
        for range in (matches.redactions.iter()).flat_map(|(.., redaction)| &redaction.blob_ranges)
        {
            matches.searched_blobs.remove(&range.blob);
        }
        if !matches.has_allowed_text {
            Arc::make_mut(self.get_clean_blobs(task)).extend(matches.searched_blobs);
        }

        let is_dry_run = (task.search.as_ref()).is_some_and(|task| task.search.is_dry_run);
        if !is_dry_run && !matches.redactions.is_empty() {
            // A search reports the redactions since its start, which this node's clock may precede.
            let min_time_ms = match &task.search {
                Some(search) => search.min_write_time_ms,
                None => task.fingerprints.get_write_time_ms(),
            };
            replica.write(|transaction| {
                transaction.advance_time(min_time_ms);
                matches
                    .redactions
                    .iter()
                    .try_for_each(|(author, tag, redaction)| {
                        transaction.set_author(author);
                        let add_tag = |actor: ActorId| ActorId(actor.0 & !TAG_MASK | tag);
                        transaction
                            .redact_with_actors(redaction.clone(), add_tag)
                            .map(drop)
                    })
            })?;
            SyncDriver::start(config, task.thread.parse()?, replica.get_store().clone())?
                .sync(SYNC_TIMEOUT)?;
        }
        let lacks_content = matches.gaps.iter().any(|gap| {
            matches!(
                gap,
                SearchGap::MissingContent(_) | SearchGap::MissingMessages(_)
            )
        });
        // The document is not refreshed, so it lacks what the last sync has downloaded.
        let delta_count = replica.get_document().get_graph().get_delta_count();
        Ok(ScanResult {
            report,
            scanned_delta_count: (!is_dry_run && !lacks_content && !matches.has_allowed_text)
                .then_some(delta_count),
            has_gaps: !matches.gaps.is_empty() || replica.get_document().has_redactions(),
        })
    }

    /// Calls `read` with the current state of the shard of `thread`.
    fn read_shard<T, E: ToString>(
        &self,
        thread: &str,
        read: impl FnOnce(&mut RemoteShard, ShardId, &ThreadName) -> std::result::Result<T, E>,
    ) -> Result<T> {
        let thread = thread.parse()?;
        let shard = cdg_wire::get_thread_shard(&thread, self.settings.config.shard_count);
        let client = AdminClient::new(self.client_config.clone(), REQUEST_TIMEOUT)?;
        let result = read(&mut RemoteShard(client), shard, &thread);
        Ok(result.map_err(|error| SyncError::Unavailable(error.to_string().into()))?)
    }

    fn search_document(
        &self,
        document: &mut Document,
        task: &ScanTask,
        clean_blobs: &SearchedBlobs,
    ) -> Result<(ThreadReport, Matches)> {
        let (mut report, mut matches) = (ThreadReport::default(), Matches::default());
        let cluster = self.settings.config.get_cluster_id().0;
        if let Some(requested) = &task.search {
            let mut found = document.search_text_except(&requested.search.text, clean_blobs)?;
            document.add_shared_ranges(&requested.blob_ranges, &mut found)?;
            if let Some(start_revision) = requested.start_revision
                && !found.redaction.is_empty()
            {
                let state = self.read_shard(&task.thread, |reader, shard, thread| {
                    let key = (thread.get_project(), requested.search.text.as_str());
                    FingerprintState::read(reader, shard, key, &cluster, get_unix_ms())
                })?;
                if state.is_removed && state.revision != start_revision {
                    (found, matches.has_allowed_text) = (Occurrences::default(), true);
                }
            }
            let tag = self.compute_tag(&task.thread, &requested.search.text);
            let mut reported = found.clone();
            if !requested.search.is_dry_run {
                let has_tag = |actor: ActorId| actor.0 & TAG_MASK == tag;
                document.add_past_redactions(has_tag, requested.start_time_ms, &mut reported)?;
            }
            report = ThreadReport::new(&task.thread, &reported);
            if matches.has_allowed_text {
                (report.failures).push(format!(
                    "{UNSEARCHED_PREFIX}--allow has ended the redaction of the text"
                ));
            }
            matches.add_occurrences(requested.user.clone(), tag, found);
        }
        let mut texts = BTreeMap::new();
        if let Some(max_scalar_count) = task.fingerprints.get_max_text_bytes() {
            let bounds = TextBounds {
                max_scalar_count,
                is_ascii: task.fingerprints.is_ascii(),
            };
            let mut matcher = task.fingerprints.create_matcher(&cluster, &mut texts);
            let found = document.visit_searchable_texts(bounds, clean_blobs, &mut matcher)?;
            matches.add_occurrences(Arc::default(), 0, found);
        }
        // Placeholders would be found again by every scan.
        texts.retain(|text, _| !text.trim_matches(REDACTION_PLACEHOLDER).is_empty());
        // The download may have uploads that follow the removal of a fingerprint of the task.
        if !texts.is_empty() {
            let current = self.read_shard(&task.thread, |reader, shard, thread| {
                FingerprintSet::read(reader, shard, thread, get_unix_ms())
            })?;
            let text_count = texts.len();
            texts.retain(|text, _| {
                current
                    .recover_texts(&cluster, text.as_bytes(), true)
                    .contains_key(text)
            });
            matches.has_allowed_text |= texts.len() < text_count;
        }
        for (text, user) in texts {
            let mut found = document.search_text_except(&text, clean_blobs)?;
            if !task.fingerprints.covers_project(&cluster, &text) {
                found.redaction.blob_ranges.clear();
            }
            matches.add_occurrences(user, self.compute_tag(&task.thread, &text), found);
        }
        let is_erased_whole = |id: &str| task.fingerprints.covers_message(&cluster, id);
        for (author, redaction) in document.locate_message_copies(is_erased_whole)? {
            matches.redactions.push((author, 0, redaction));
        }
        Ok((report, matches))
    }
}
