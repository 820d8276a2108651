//! A node's connection to its bucket, and its reads.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_host::archive::{ObjectName, ObjectPointer};
use cdg_host::store::ReadError;
use cdg_node::ObjectReader;
use cdg_wire::{Refusal, ShardId};
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use super::bucket::{Bucket, RetryLimits};
use super::format::{SEGMENT_BYTES, decrypt_segment, get_segment_count, get_segment_range};
use super::peers::{MAX_RANGE_BYTES, ObjectRequest, Peers};
use super::segment_cache::{SegmentCache, SegmentRead};
use super::settings::{ArchiveSettings, SETTINGS_FILE};
use crate::config::Config;
use crate::counters::Counters;
use crate::host_worker::detach_current_job;
use crate::{ClusterId, RestoreId, ServerError};

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// A read that must wait also starts this many later segments of its object.
const READ_AHEAD_SEGMENT_COUNT: usize = 4;
/// No read starts ahead while this many are running, so that waiting readers do not evict each other's segments.
const MAX_READ_AHEAD_RUNNING_COUNT: usize = 12;
/// The segments that are in transit. Further reads wait in order, and take no memory.
const MAX_TRANSFER_BYTES: usize = 32 << 20;
/// A failed read closes its session. It takes at least this long, so that the session's uploads commit first.
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(2);
/// After a request without an answer, reads fail at once for this long. So a batch of reads has one timeout.
const OUTAGE_DURATION: Duration = Duration::from_secs(1);
const NO_ANSWER: &str = "the bucket does not answer";
const RETRY_DELAY_MS: u32 = 500;
/// The other nodes that are asked for a segment which this node cannot read.
const MAX_FALLBACK_COUNT: usize = 2;

thread_local! {
    static READ_DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Runs `read`, in which reads of objects wait for `timeout` in all. Later ones fail, but still fill the cache.
pub(crate) fn limit_object_reads<T>(timeout: Duration, read: impl FnOnce() -> T) -> T {
    READ_DEADLINE.set(Some(Instant::now() + timeout));
    let result = read();
    READ_DEADLINE.set(None);
    result
}

/// For each object whose read has failed: its pointer, and the index of that segment.
pub(super) type FailedReads = BTreeMap<(ShardId, ObjectName), (ObjectPointer, usize)>;

pub(crate) struct Archive {
    settings_directory: PathBuf,
    cluster_id: ClusterId,
    restore_id: RestoreId,
    /// `None` while there is no [`SETTINGS_FILE`].
    bucket: Mutex<Option<Arc<Bucket>>>,
    /// Keeps an earlier read of that file from replacing a later one.
    load_lock: Mutex<()>,
    cache: Arc<Mutex<SegmentCache>>,
    /// One for each of [`MAX_TRANSFER_BYTES`].
    transfer_permits: Arc<Semaphore>,
    /// When a request last had no answer.
    outage_time: Arc<Mutex<Option<Instant>>>,
    /// The next inventory takes and examines them.
    pub(super) failed_reads: Arc<Mutex<FailedReads>>,
    /// Set when the node has started.
    pub(super) peers: OnceLock<Arc<Peers>>,
    pub(super) last_backup_time: Mutex<Option<Instant>>,
    pub(super) counters: Arc<Counters>,
    runtime: Handle,
}

impl Archive {
    pub fn open(
        config: &Config,
        counters: Arc<Counters>,
        runtime: Handle,
    ) -> Result<Self, ServerError> {
        let archive = Self {
            settings_directory: config.directory.clone(),
            cluster_id: config.get_cluster_id(),
            restore_id: config.restore_id,
            bucket: Mutex::default(),
            load_lock: Mutex::default(),
            cache: Arc::default(),
            transfer_permits: Semaphore::new(MAX_TRANSFER_BYTES).into(),
            outage_time: Arc::default(),
            failed_reads: Arc::default(),
            peers: OnceLock::new(),
            last_backup_time: Mutex::default(),
            counters,
            runtime,
        };
        archive.load_settings().map(|()| archive)
    }

    fn load_settings(&self) -> Result<(), ServerError> {
        let _guard = self.load_lock.lock();
        let settings = ArchiveSettings::load_optional(&self.settings_directory)?;
        if settings.as_ref()
            != self
                .get_bucket()
                .ok()
                .as_ref()
                .map(|bucket| &bucket.settings)
        {
            let endpoint = settings.as_ref().map(|settings| &settings.endpoint);
            tracing::info!(endpoint, "loaded the settings of object storage");
            let bucket = settings
                .map(|new| Bucket::new(new, self.cluster_id, self.restore_id, RetryLimits::SHORT));
            *self.bucket.lock() = bucket.transpose()?.map(Arc::new);
        }
        Ok(())
    }

    /// An invalid file leaves the previous settings in effect.
    pub async fn reload_periodically(self: Arc<Self>) {
        let mut had_error = false;
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let result = self.load_settings();
            if let Err(error) = &result
                && !had_error
            {
                let cause = std::error::Error::source(error).map(ToString::to_string);
                tracing::error!(%error, cause, "kept the previous settings of object storage");
            }
            had_error = result.is_err();
        }
    }

    pub(super) fn get_bucket(&self) -> Result<Arc<Bucket>, String> {
        (self.bucket.lock().clone()).ok_or_else(|| format!("this node has no {SETTINGS_FILE}"))
    }

    /// Returns whether the [`SETTINGS_FILE`] has the settings of `bucket` at this moment.
    pub(super) fn is_current(&self, bucket: &Bucket) -> bool {
        self.load_settings().is_ok()
            && (self.get_bucket()).is_ok_and(|current| std::ptr::eq(&*current, bucket))
    }

    /// Pauses archiving, which would make the backup repeat its copy of a shard.
    pub fn record_backup_scan(&self) {
        *self.last_backup_time.lock() = Some(Instant::now());
    }

    pub async fn read_stored_range(&self, request: ObjectRequest) -> Result<Bytes, Refusal> {
        let ObjectRequest { shard, name, range } = request;
        if !(1..=MAX_RANGE_BYTES).contains(&range.len()) {
            return Err(Refusal::Invalid(format!(
                "the range {range:?} must have 1 to {MAX_RANGE_BYTES} bytes"
            )));
        }
        let read = self.runtime.spawn(self.request_range(shard, name, range));
        (read.await.unwrap_or_else(|error| Err(error.to_string()))).map_err(|error| {
            Refusal::Retry {
                delay_ms: RETRY_DELAY_MS,
                reason: format_read_error(&error),
            }
        })
    }

    fn request_range(
        &self,
        shard: ShardId,
        name: ObjectName,
        range: Range<usize>,
    ) -> impl Future<Output = Result<Bytes, String>> + use<> {
        let (bucket, outage_time) = (self.get_bucket(), self.outage_time.clone());
        let counters = self.counters.clone();
        async move {
            if outage_time
                .lock()
                .is_some_and(|time| time.elapsed() < OUTAGE_DURATION)
            {
                return Err(NO_ANSWER.to_owned());
            }
            let bucket = bucket.inspect_err(|error| {
                tracing::warn!(%error, "failed to read from object storage");
                counters.archive_errors.increment();
            })?;
            let result = bucket.read_range(shard, name, range).await;
            counters.archive_reads.increment();
            counters
                .archive_read_bytes
                .add(result.as_ref().map_or(0, Bytes::len));
            // The details may name the endpoint and the access key, so only the log gets them.
            result.map_err(|error| {
                tracing::warn!(%error, "failed to read from object storage");
                counters.archive_errors.increment();
                if is_unanswered(&error) {
                    *outage_time.lock() = Some(Instant::now());
                    NO_ANSWER.to_owned()
                } else if matches!(error, object_store::Error::NotFound { .. }) {
                    format!("object {} was not found", hex::encode(name.id))
                } else {
                    "the bucket has refused a request; the node's log has the cause".to_owned()
                }
            })
        }
    }

    fn find_segment(&self, shard: ShardId, pointer: &ObjectPointer, index: usize) -> SegmentRead {
        let range = get_segment_range(pointer, index);
        let (key, byte_count) = ((pointer.name.id, index), range.len());
        self.cache.lock().find_or_start(key, || {
            let request = self.request_range(shard, pointer.name, range);
            let (pointer, counters) = (pointer.clone(), self.counters.clone());
            let failed_reads = self.failed_reads.clone();
            let (cache, permits) = (self.cache.clone(), self.transfer_permits.clone());
            let (peers, outage_time) = (self.peers.get().cloned(), self.outage_time.clone());
            let read = async move {
                let _permit = permits.acquire_many(byte_count as u32).await;
                let mut result = request.await.and_then(|segment| {
                    let plaintext = decrypt_segment(&pointer, index, segment.into());
                    plaintext.map(Bytes::from).map_err(|error| {
                        tracing::error!(%error, shard, "an object is damaged");
                        counters.archive_errors.increment();
                        error.to_string()
                    })
                });
                if result.as_ref().is_err_and(|error| error != NO_ANSWER) {
                    (failed_reads.lock()).insert((shard, pointer.name), (pointer.clone(), index));
                }
                if let (Err(error), Some(peers)) = (&result, peers) {
                    let start_time = Instant::now();
                    let segment = read_through_peers(&peers, shard, &pointer, index).await;
                    // The reads that have waited for this one must not each wait for the bucket again.
                    if error == NO_ANSWER && start_time.elapsed() >= OUTAGE_DURATION {
                        *outage_time.lock() = Some(Instant::now());
                    }
                    result = segment.map_or(result, Ok);
                }
                (cache.lock()).finish_read(key, result.as_ref().ok().map(Bytes::len));
                result
            };
            let read = read.boxed().shared();
            self.runtime.spawn(read.clone());
            read
        })
    }

    fn read_segment(
        &self,
        shard: ShardId,
        pointer: &ObjectPointer,
        index: usize,
    ) -> Result<Bytes, String> {
        let read = self.find_segment(shard, pointer, index);
        if let Some(Ok(segment)) = read.peek() {
            return Ok(segment.clone());
        }
        let (start_time, is_host_job) = (Instant::now(), detach_current_job()?);
        for later in (index + 1..get_segment_count(pointer)).take(READ_AHEAD_SEGMENT_COUNT) {
            if self.cache.lock().count_running_reads() < MAX_READ_AHEAD_RUNNING_COUNT {
                drop(self.find_segment(shard, pointer, later));
            }
        }
        let result = self.runtime.block_on(async {
            match READ_DEADLINE.get() {
                Some(deadline) => (tokio::time::timeout_at(deadline.into(), read).await)
                    .unwrap_or_else(|_| Err(NO_ANSWER.to_owned())),
                None => read.await,
            }
        });
        if result.is_err() && is_host_job {
            std::thread::sleep(MIN_FAILURE_DURATION.saturating_sub(start_time.elapsed()));
        }
        result
    }
}

impl ObjectReader for Archive {
    fn read_object(
        &self,
        shard: ShardId,
        pointer: &ObjectPointer,
        range: Range<usize>,
    ) -> Result<Bytes, ReadError> {
        let mut output = Vec::with_capacity(range.len());
        while output.len() < range.len() {
            let offset = range.start + output.len();
            let segment = self.read_segment(shard, pointer, offset / SEGMENT_BYTES);
            let segment = segment.map_err(|error| ReadError(format_read_error(&error)))?;
            let bytes = &segment[offset % SEGMENT_BYTES..];
            output.extend_from_slice(&bytes[..bytes.len().min(range.end - offset)]);
        }
        Ok(output.into())
    }
}

/// A fault may affect only this node, such as its clock, its link or its settings.
async fn read_through_peers(
    peers: &Peers,
    shard: ShardId,
    pointer: &ObjectPointer,
    index: usize,
) -> Option<Bytes> {
    let mut members = peers.list_members().await.ok()?;
    members.retain(|member| member.is_reachable);
    members.sort_by_cached_key(|_| rand::random::<u32>());
    for member in members.iter().take(MAX_FALLBACK_COUNT) {
        let range = get_segment_range(pointer, index);
        match peers.read_range(member, shard, pointer.name, range).await {
            Ok(segment) => {
                if let Ok(plaintext) = decrypt_segment(pointer, index, segment) {
                    return Some(plaintext.into());
                }
            }
            // Each further node would add a timeout.
            Err(refusal) if refusal.to_string().contains(NO_ANSWER) => break,
            Err(_) => {}
        }
    }
    None
}

/// Returns whether `error` concerns the connection to the bucket, and so all objects.
fn is_unanswered(error: &(dyn std::error::Error + 'static)) -> bool {
    std::iter::successors(Some(error), |error| error.source())
        .any(|cause| cause.is::<ureq::Error>())
}

fn format_read_error(error: &str) -> String {
    format!("object storage is unavailable: {error}")
}
