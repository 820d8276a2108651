//! The merger process: merges the log that its node sends, and decides when to build a view.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use bytes::Bytes;
use cdg_client::sync::{RequestClient, ServerConfig};
use cdg_core::{
    BlockSource, ErrorKind, HeadViewBuilder, HeadViewKey, Snapshot, Source, SourceError,
};
use cdg_delta::{BlobId, Chunk};
use cdg_graph::DeltaId;
use cdg_wire::ThreadName;

use super::wire::{Input, MergerSettings, Output, ViewRequest, read_message, write_message};
use super::{MAX_REQUEST_COUNT, MIN_BULK_DELTA_COUNT};
use crate::worker::{WorkerSettings, read_settings};

/// The host's threads, which validate the uploads, then get 90% of any core that they need.
const HOST_NICE_INCREMENT: i32 = 10;
/// The largest file limits what more threads could gain.
const MAX_THREAD_COUNT: usize = 8;
const MAX_QUEUED_INPUT_COUNT: usize = 8;
/// A view of the head follows the last large upload by this long, unless others have been announced.
const QUIET_TIME: Duration = Duration::from_millis(20);
/// The longest time for which large uploads defer that view. An early one makes the final merge slower,
/// and a replica that reads meanwhile requests its own.
const MAX_DEFERRAL_TIME: Duration = Duration::from_secs(15);
/// The time between two views of the head that differ only by live edits, or that replicas do not read.
const LIVE_INTERVAL: Duration = Duration::from_secs(1);
const BLOB_TIMEOUT: Duration = Duration::from_secs(10);

/// Downloads the manifests of imports from the cluster.
struct ManifestSource {
    config: ServerConfig,
    thread: ThreadName,
}

impl Source for ManifestSource {
    fn read_chunk(&mut self, delta: DeltaId, _: bool) -> Result<Chunk, SourceError> {
        let message = format!("a merger does not keep the chunk of delta {delta}");
        Err(SourceError::new(ErrorKind::Unavailable, message))
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        RequestClient::new(self.config.clone(), BLOB_TIMEOUT)
            .and_then(|mut client| client.download_blob(self.thread.get_project(), blob))
            .map_err(|error| SourceError::new(ErrorKind::Unavailable, error))
    }

    fn is_blob_erased(&mut self, _: BlobId) -> Result<bool, SourceError> {
        Ok(true)
    }

    fn open_snapshot(&mut self, _: &str) -> Option<Box<dyn BlockSource>> {
        None
    }

    fn write_snapshots(&mut self, _: Vec<(String, Snapshot)>, _: usize) -> Result<(), SourceError> {
        Ok(())
    }
}

struct Merger {
    builder: HeadViewBuilder<ManifestSource>,
    cursor: (u64, u64),
    has_more: bool,
    expected_deltas: Vec<DeltaId>,
    requests: Vec<ViewRequest>,
    /// When a replica last needed another version than the head.
    request_time: Option<Instant>,
    /// When the log last grew by [`MIN_BULK_DELTA_COUNT`], and its offset then.
    last_bulk: (Instant, u64),
    /// When the log first grew after the last look at its head.
    change_time: Option<Instant>,
    head_key: Option<HeadViewKey>,
}

/// Serves a node over standard input and output. The process exits when the node closes them.
pub fn run_merger_worker() -> io::Result<()> {
    let settings: WorkerSettings<MergerSettings> = read_settings()?;
    // Threads inherit the priority of the one that starts them.
    if settings.argument.is_host {
        rustix::process::nice(HOST_NICE_INCREMENT)?;
    }
    let (sender, inputs) = sync_channel(MAX_QUEUED_INPUT_COUNT);
    std::thread::Builder::new().spawn(move || forward_inputs(&sender))?;
    let source = ManifestSource {
        config: (settings.config.create_client_config()).map_err(io::Error::other)?,
        thread: settings.argument.thread.parse().map_err(io::Error::other)?,
    };
    let merger = Merger {
        builder: HeadViewBuilder::new(source),
        cursor: (0, 0),
        has_more: true,
        expected_deltas: Vec::new(),
        requests: Vec::new(),
        request_time: None,
        last_bulk: (Instant::now(), 0),
        change_time: None,
        head_key: None,
    };
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    // The node keeps a quarter of the cores.
    let thread_count = (core_count * 3 / 4).clamp(1, MAX_THREAD_COUNT);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
    let pool = pool.build().map_err(io::Error::other)?;
    pool.install(move || merger.serve_inputs(inputs))
}

fn forward_inputs(sender: &SyncSender<Input>) -> ! {
    let mut input = io::stdin().lock();
    while read_message(&mut input).is_ok_and(|message| sender.send(message).is_ok()) {}
    std::process::exit(0)
}

impl Merger {
    fn serve_inputs(mut self, inputs: Receiver<Input>) -> io::Result<()> {
        let mut timeout = Duration::ZERO;
        loop {
            match inputs.recv_timeout(timeout) {
                Ok(input) => {
                    let others = inputs.try_iter();
                    self.handle_inputs(std::iter::once(input).chain(others))?;
                    timeout = Duration::ZERO;
                }
                Err(RecvTimeoutError::Timeout) => timeout = self.run_due_work()?,
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
            if !self.has_more
                && self
                    .change_time
                    .is_some_and(|time| time.elapsed() > MAX_DEFERRAL_TIME)
            {
                self.build_head_view()?;
            }
        }
    }

    fn handle_inputs(&mut self, inputs: impl Iterator<Item = Input>) -> io::Result<()> {
        let mut new_chunks = Vec::new();
        for input in inputs {
            match input {
                Input::Chunks {
                    chunks,
                    cursor,
                    has_more,
                } => {
                    for bytes in chunks {
                        new_chunks.push(Chunk::from_bytes(bytes).map_err(io::Error::other)?);
                    }
                    (self.cursor, self.has_more) = (cursor, has_more);
                    self.change_time.get_or_insert_with(Instant::now);
                }
                Input::ExpectDelta(id) => self.expected_deltas.push(id),
                Input::BuildView(request) => {
                    if self.requests.len() == MAX_REQUEST_COUNT {
                        self.requests.remove(0);
                    }
                    self.requests.push(request);
                }
            }
        }
        if self.cursor.0 >= self.last_bulk.1 + MIN_BULK_DELTA_COUNT {
            self.last_bulk = (Instant::now(), self.cursor.0);
        }
        if !new_chunks.is_empty() {
            self.builder
                .add_chunks(&new_chunks)
                .map_err(io::Error::other)?;
        }
        self.expected_deltas
            .retain(|&id| !self.builder.contains_delta(id));
        self.answer_next_request().map(drop)
    }

    /// Answers the oldest request whose deltas have arrived. Returns whether there was one.
    fn answer_next_request(&mut self) -> io::Result<bool> {
        let is_answerable = |ViewRequest { key, has_cursor }: &ViewRequest| {
            (!has_cursor || key.cursor.0 <= self.cursor.0)
                && key
                    .version
                    .iter()
                    .all(|&id| self.builder.contains_delta(id))
        };
        let Some(request) = self
            .requests
            .iter()
            .find(|request| is_answerable(request))
            .cloned()
        else {
            return Ok(false);
        };
        let head_key = self
            .builder
            .create_key(self.cursor)
            .map_err(io::Error::other)?;
        if !head_key.has_same_files(&request.key) {
            self.request_time = Some(Instant::now());
        }
        let cursor = if request.has_cursor {
            request.key.cursor
        } else {
            self.cursor
        };
        let key = HeadViewKey {
            cursor,
            ..request.key
        };
        let is_head = key == head_key;
        self.send_view(key, is_head).map(|()| true)
    }

    /// Returns the time until the next call, if no input arrives.
    fn run_due_work(&mut self) -> io::Result<Duration> {
        if self.answer_next_request()? {
            return Ok(Duration::ZERO);
        }
        let delay = self.get_build_time().map_or(Duration::MAX, |time| {
            time.saturating_duration_since(Instant::now())
        });
        if delay.is_zero() {
            self.build_head_view()?;
        } else if !self.builder.prepare_merges().map_err(io::Error::other)? {
            return Ok(delay);
        }
        Ok(Duration::ZERO)
    }

    fn has_bulk_since_view(&self) -> bool {
        (self.head_key.as_ref())
            .is_none_or(|key| self.cursor.0 >= key.cursor.0 + MIN_BULK_DELTA_COUNT)
    }

    fn get_build_time(&self) -> Option<Instant> {
        let change_time = self.change_time.filter(|_| !self.has_more)?;
        let time = match (self.has_bulk_since_view(), self.expected_deltas.is_empty()) {
            (false, _) => change_time + LIVE_INTERVAL,
            (true, true) => self.last_bulk.0 + QUIET_TIME,
            (true, false) => change_time + MAX_DEFERRAL_TIME,
        };
        Some(time.max(self.request_time.map_or(time, |time| time + LIVE_INTERVAL)))
    }

    fn build_head_view(&mut self) -> io::Result<()> {
        (self.change_time, self.expected_deltas) = (None, Vec::new());
        let key = self
            .builder
            .create_key(self.cursor)
            .map_err(io::Error::other)?;
        if self.has_bulk_since_view()
            || !self
                .head_key
                .as_ref()
                .is_some_and(|last| last.has_same_files(&key))
        {
            self.send_view(key, true)?;
        }
        Ok(())
    }

    fn send_view(&mut self, key: HeadViewKey, is_head: bool) -> io::Result<()> {
        self.requests.retain(|request| !request.accepts_key(&key));
        if is_head {
            self.head_key = Some(key.clone());
        }
        let view = self.builder.build_view(&key).map_err(io::Error::other)?;
        let view = view.map(|view| view.encode());
        write_message(&mut io::stdout().lock(), &Output { key, view, is_head })
    }
}
