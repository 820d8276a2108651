//! Passes over the stored threads and blobs of the projects that have fingerprints, one page at a time.
//!
//! A pass lists the threads that need a scan. It is repeated until it finds all of them covered. It then
//! searches the shard's blobs, and records the end of the [sweep](cdg_host::Sweep). A new fingerprint does
//! not restart a running pass, so frequent ones starve no thread.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cdg_delta::encodings::MAX_ENCODING_FACTOR;
use cdg_delta::{BlobId, decode_manifest_part};
use cdg_host::store::{ReadError, ShardReader};
use cdg_host::{BlobWindow, FingerprintSet, ScanState, StoredBlob, Sweep, fold_next_blobs};
use cdg_node::ShardRequest;
use cdg_wire::{ClusterId, Refusal, ShardId, ThreadName};

use super::partial_changes::Repairs;
use super::scanner::{ScanContext, get_unix_ms};

const BLOB_PAGE_BYTES: usize = 4 << 20;
/// The delay doubles with each pass that a thread or blob keeps from finishing.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone)]
enum Cursor {
    /// After this name, which is empty at the start.
    Threads(String),
    Blobs(Option<BlobId>),
}

#[derive(Clone)]
struct Pass {
    cursor: Cursor,
    /// As of the first page.
    sweep: Option<Sweep>,
    /// Whether the pass has found a thread that is not covered, or a fingerprint has changed.
    needs_repetition: bool,
    retry_delay: Duration,
    due_time: Instant,
}

/// The result of one page.
enum Step {
    /// The threads to scan, each after its creation time.
    Continue(Vec<(u64, ThreadName)>),
    /// The same, after the last page. Only a sweep has more to do.
    EndPass(Vec<(u64, ThreadName)>),
    /// A blob still has these texts, each with the user who redacted it.
    WaitForBlob(BTreeMap<String, Arc<str>>),
    FinishSweep(Sweep),
}

impl Pass {
    fn new() -> Self {
        Self {
            cursor: Cursor::Threads(String::new()),
            sweep: None,
            needs_repetition: false,
            retry_delay: MIN_RETRY_DELAY,
            due_time: Instant::now(),
        }
    }

    fn delay_next_step(&mut self) {
        self.due_time = Instant::now() + self.retry_delay;
        self.retry_delay = MAX_RETRY_DELAY.min(2 * self.retry_delay);
    }

    fn read_page(
        &mut self,
        reader: &mut dyn ShardReader,
        (project, shard): (&str, ShardId),
        cluster: &ClusterId,
    ) -> Result<Step, ReadError> {
        let sweep = Sweep::read(reader, shard, project)?;
        if matches!(&self.cursor, Cursor::Threads(after) if after.is_empty()) {
            (self.sweep, self.needs_repetition) = (sweep, false);
        }
        self.needs_repetition |= sweep != self.sweep;
        let set = FingerprintSet::read_scope(reader, shard, project, None, get_unix_ms())?;
        match (self.cursor.clone(), sweep) {
            (_, Some(sweep)) if set.is_empty() => Ok(Step::FinishSweep(sweep)),
            (Cursor::Threads(after), _) => self.read_threads(reader, (project, shard), &after),
            (Cursor::Blobs(after), Some(sweep)) if !self.needs_repetition => {
                let overlap_bytes = MAX_ENCODING_FACTOR * set.get_max_text_bytes().unwrap_or(0);
                let check_window = |blob: &mut StoredBlob<BTreeMap<_, _>>, window: &BlobWindow| {
                    if blob.content.is_empty()
                        && set.has_erasable_text(cluster, &window.content)
                        && !(window.is_whole_blob && decode_manifest_part(&window.content).is_ok())
                    {
                        blob.content = set.recover_texts(cluster, &window.content, false);
                    }
                };
                let blobs = fold_next_blobs(
                    reader,
                    (shard, project),
                    after,
                    BLOB_PAGE_BYTES,
                    overlap_bytes,
                    check_window,
                )?;
                let Some(last_id) = blobs.last().map(|blob| blob.id) else {
                    return Ok(Step::FinishSweep(sweep));
                };
                // The scan of a thread in another shard, or the command, has yet to erase such a blob.
                if let Some(blob) = blobs.into_iter().find(|blob| !blob.content.is_empty()) {
                    self.delay_next_step();
                    return Ok(Step::WaitForBlob(blob.content));
                }
                self.cursor = Cursor::Blobs(Some(last_id));
                Ok(Step::Continue(Vec::new()))
            }
            (Cursor::Blobs(_), _) => {
                self.cursor = Cursor::Threads(String::new());
                Ok(Step::Continue(Vec::new()))
            }
        }
    }

    fn read_threads(
        &mut self,
        reader: &mut dyn ShardReader,
        (project, shard): (&str, ShardId),
        after: &str,
    ) -> Result<Step, ReadError> {
        let (page, next) = ScanState::list_threads(reader, shard, project, after)?;
        let mut threads = Vec::new();
        for (created_ms, thread) in page {
            if let Some(state) = ScanState::read(reader, shard, &thread, get_unix_ms())?
                && (state.pending_sweep.is_some()
                    || !(state.is_scanned || state.fingerprints.is_empty()))
            {
                self.needs_repetition |= state.pending_sweep.is_some();
                threads.push((created_ms, thread));
            }
        }
        self.cursor = match next {
            Some(after) => Cursor::Threads(after),
            None if self.needs_repetition => {
                self.delay_next_step();
                Cursor::Threads(String::new())
            }
            None if self.sweep.is_some() => Cursor::Blobs(None),
            None => return Ok(Step::EndPass(threads)),
        };
        Ok(Step::Continue(threads))
    }
}

/// The running passes of this node, by their projects and shards.
#[derive(Default)]
pub(super) struct Passes {
    passes: BTreeMap<(String, ShardId), Pass>,
    /// Passes take turns.
    last_key: (String, ShardId),
    repairs: Repairs,
}

impl Passes {
    /// Ensures that a whole pass over `project` in `shard` follows.
    pub fn start_pass(&mut self, project: &str, shard: ShardId) {
        (self.passes.entry((project.to_owned(), shard)))
            .and_modify(|pass| {
                *pass = Pass {
                    cursor: pass.cursor.clone(),
                    needs_repetition: true,
                    ..Pass::new()
                }
            })
            .or_insert_with(Pass::new);
    }

    pub fn retain_shards(&mut self, shards: &BTreeSet<ShardId>) {
        self.passes.retain(|(_, shard), _| shards.contains(shard));
    }

    /// Reads one page of a project that `is_ready`, and returns that project with the threads to scan.
    /// Returns `None` if no pass is due.
    pub async fn run_step(
        &mut self,
        context: &ScanContext,
        is_ready: impl Fn(&str) -> bool,
    ) -> Option<(String, Vec<(u64, ThreadName)>)> {
        let (now, last_key) = (Instant::now(), &self.last_key);
        let later = self.passes.iter().filter(|(key, _)| *key > last_key);
        let (key, pass) = (later.chain(&self.passes))
            .find(|((project, _), pass)| pass.due_time <= now && is_ready(project))?;
        let (key, pass) = (key.clone(), pass.clone());
        self.last_key = key.clone();
        let threads = match run_page(context, &self.repairs, &key, pass).await {
            Ok((Some(pass), threads)) => {
                self.passes.insert(key.clone(), pass);
                threads
            }
            Ok((None, threads)) => {
                self.passes.remove(&key);
                threads
            }
            Err(_) => {
                self.passes.get_mut(&key)?.delay_next_step();
                Vec::new()
            }
        };
        Some((key.0, threads))
    }
}

/// Returns the pass unless it has ended, and the threads to scan.
async fn run_page(
    context: &ScanContext,
    repairs: &Repairs,
    (project, shard): &(String, ShardId),
    mut pass: Pass,
) -> Result<(Option<Pass>, Vec<(u64, ThreadName)>), Refusal> {
    let (name, shard, cluster) = (project.clone(), *shard, context.config.get_cluster_id().0);
    let page = context.inbox.read_shard(shard, move |reader| {
        let step = pass.read_page(reader, (&name, shard), &cluster)?;
        Ok((pass, step))
    });
    Ok(match page.await? {
        (pass, Step::Continue(threads)) => (Some(pass), threads),
        (pass, Step::WaitForBlob(texts)) => {
            repairs.start_repairs(&context.config, project, texts);
            (Some(pass), Vec::new())
        }
        (_, Step::EndPass(threads)) => (None, threads),
        (pass, Step::FinishSweep(sweep)) => {
            let batch = sweep.build_completion(project);
            (context
                .inbox
                .execute_request(ShardRequest::Write { shard, batch }))
            .await?;
            // The threads may still have fingerprints of their own.
            let has_listed_threads =
                matches!(pass.cursor, Cursor::Blobs(_)) && !pass.needs_repetition;
            ((!has_listed_threads).then(Pass::new), Vec::new())
        }
    })
}
