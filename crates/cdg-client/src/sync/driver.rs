//! The background thread that runs the client state machine on real sockets.

use std::any::Any;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_graph::DeltaId;
use cdg_sync::{ClientConfig, ClientOutput, ReplicaStore, SyncClient};
use cdg_wire::ThreadName;
use mio::Waker;
use parking_lot::Mutex;

use super::cluster_check::ClusterCheck;
use super::connection::SocketEvent;
use super::endpoint::check_cache_address;
use super::head_views::HeadViewTrigger;
use super::network::Network;
use super::restore_check::RestoreCheck;
use super::{
    Cause, ServerConfig, StateHashReport, SyncError, SyncReport, SyncStatus, SyncTimeout, Until,
};
use crate::Store;

/// How often live sync looks for deltas that other processes have saved in the store.
const STORE_POLL_INTERVAL_MS: u64 = 100;
/// How often live sync repeats an erasure that has failed.
const ERASURE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

type SyncCallback = Box<dyn FnOnce(Result<SyncReport, SyncError>) + Send>;

/// Starts a request of the client, given the time in milliseconds and the timeout.
type StartFunction = Box<dyn FnOnce(&mut SyncClient, u64, SyncTimeout) -> u64 + Send>;

enum RequestKind {
    /// It succeeds only if no redacted bytes remain on disk.
    Sync,
    Fetch,
}

enum Command {
    Request {
        start_request: StartFunction,
        start: Instant,
        timeout: SyncTimeout,
        kind: RequestKind,
        on_finished: SyncCallback,
    },
    SetLive(Option<Until>),
    AdoptCluster,
    Saved,
    ReportStateHash(StateHashReport),
    Stop,
}

/// Syncs one store with its thread's host. Only syncs, fetches and `drop` block.
pub struct SyncDriver {
    commands: Sender<Command>,
    waker: Arc<Waker>,
    shared: Arc<Mutex<SharedState>>,
    worker: Option<JoinHandle<()>>,
}

#[derive(Default)]
struct SharedState {
    status: SyncStatus,
    /// The last requested mode, which the worker may not have seen yet.
    is_live: bool,
}

impl SyncDriver {
    /// Starts the background thread, disconnected.
    pub fn start(
        config: ServerConfig,
        thread: ThreadName,
        store: impl ReplicaStore + Send + 'static,
    ) -> Result<Self, SyncError> {
        let mut client = SyncClient::new(ClientConfig::new(
            config.servers.clone(),
            config.token.clone(),
            thread,
            rand::random(),
        ));
        if let Some(address) = &config.cache {
            check_cache_address(address)?;
            client.set_cache(address.clone());
        }
        let restore_check = RestoreCheck::new(config.clone());
        // Other stores only pass deltas on, and merge nothing.
        let replica_store = (&store as &dyn Any).downcast_ref::<Store>().cloned();
        let head_view_trigger = HeadViewTrigger::new(config.clone(), replica_store);
        let network = Network::new(config.clone())?;
        let (waker, shared) = (network.get_waker(), Arc::<Mutex<SharedState>>::default());
        let has_other_servers = config.servers.len() > 1;
        let cluster_check = ClusterCheck::new(config, waker.clone());
        if has_other_servers {
            client.require_cluster_approval(cluster_check.has_only_members);
        }
        let worker = Worker {
            client,
            network,
            restore_check,
            cluster_check,
            head_view_trigger,
            store: Box::new(store),
            shared: shared.clone(),
            callbacks: HashMap::new(),
            epoch: Instant::now(),
        };
        let (commands, receiver) = channel();
        let worker = std::thread::Builder::new()
            .name("cdg-sync".into())
            .spawn(move || worker.run_loop(&receiver))
            .map_err(|error| {
                SyncError::Unavailable(Cause::from_setup_error("start the sync thread", error))
            })?;
        Ok(Self {
            commands,
            waker,
            shared,
            worker: Some(worker),
        })
    }

    /// Returns when every delta saved before the call is acknowledged, and every delta acknowledged
    /// to anyone before the call is stored. Retries through failover and overload until `timeout`.
    pub fn sync(&self, timeout: impl Into<SyncTimeout>) -> Result<SyncReport, SyncError> {
        self.sync_until(Until::Complete, timeout)
    }

    /// As [`Self::sync`]. With [`Until::Files`], transcripts keep arriving after the call returns.
    pub fn sync_until(
        &self,
        until: Until,
        timeout: impl Into<SyncTimeout>,
    ) -> Result<SyncReport, SyncError> {
        wait_for_result(|on_finished| self.start_sync_until(until, timeout, on_finished))
    }

    /// Returns when the store has the transcripts of `deltas`, which arrive ahead of all others.
    pub fn fetch_transcripts(
        &self,
        deltas: Vec<DeltaId>,
        timeout: impl Into<SyncTimeout>,
    ) -> Result<SyncReport, SyncError> {
        wait_for_result(|on_finished| self.start_fetch(deltas, timeout, on_finished))
    }

    /// As [`Self::fetch_transcripts`], but returns at once. `on_finished` runs on the background thread.
    pub(crate) fn start_fetch(
        &self,
        deltas: Vec<DeltaId>,
        timeout: impl Into<SyncTimeout>,
        on_finished: SyncCallback,
    ) {
        let start: StartFunction =
            Box::new(|client, now_ms, timeout| client.fetch_transcripts(now_ms, timeout, deltas));
        self.send_request(RequestKind::Fetch, start, timeout, on_finished);
    }

    /// See [`SyncClient::adopt_cluster`].
    pub fn adopt_cluster(&self) {
        self.send_command(Command::AdoptCluster);
    }

    /// As [`Self::sync`], but returns at once. `on_finished` runs on the background thread.
    pub fn start_sync(
        &self,
        timeout: impl Into<SyncTimeout>,
        on_finished: impl FnOnce(Result<SyncReport, SyncError>) + Send + 'static,
    ) {
        self.start_sync_until(Until::Complete, timeout, on_finished);
    }

    /// As [`Self::sync_until`], but returns at once. `on_finished` runs on the background thread.
    pub fn start_sync_until(
        &self,
        until: Until,
        timeout: impl Into<SyncTimeout>,
        on_finished: impl FnOnce(Result<SyncReport, SyncError>) + Send + 'static,
    ) {
        let start: StartFunction = Box::new(move |client, now_ms, timeout| {
            client.start_sync_until(now_ms, timeout, until)
        });
        self.send_request(RequestKind::Sync, start, timeout, Box::new(on_finished));
    }

    fn send_request(
        &self,
        kind: RequestKind,
        start_request: StartFunction,
        timeout: impl Into<SyncTimeout>,
        on_finished: SyncCallback,
    ) {
        self.send_command(Command::Request {
            start_request,
            start: Instant::now(),
            timeout: timeout.into(),
            kind,
            on_finished,
        });
    }

    /// Starts or stops live sync, which reconnects by itself.
    pub fn set_live(&self, is_live: bool) {
        self.set_live_until(is_live.then_some(Until::Complete));
    }

    /// See [`SyncClient::set_live_until`].
    pub fn set_live_until(&self, until: Option<Until>) {
        self.shared.lock().is_live = until.is_some();
        self.send_command(Command::SetLive(until));
    }

    /// Reports a local save, so that live sync uploads it at once.
    pub fn notify_saved(&self) {
        if self.shared.lock().is_live {
            self.send_command(Command::Saved);
        }
    }

    /// See [`SyncClient::report_state_hash`].
    pub fn report_state_hash(&self, report: StateHashReport) {
        self.send_command(Command::ReportStateHash(report));
    }

    pub fn get_status(&self) -> SyncStatus {
        let shared = self.shared.lock();
        SyncStatus {
            is_connected: shared.is_live && shared.status.is_connected,
            ..shared.status.clone()
        }
    }

    fn send_command(&self, command: Command) {
        if self.commands.send(command).is_ok() {
            self.waker.wake().ok();
        }
    }
}

impl Drop for SyncDriver {
    fn drop(&mut self) {
        self.send_command(Command::Stop);
        // A callback may own the driver, and a thread cannot join itself.
        if let Some(worker) = self
            .worker
            .take_if(|worker| worker.thread().id() != std::thread::current().id())
        {
            worker.join().ok();
        }
    }
}

fn wait_for_result(start: impl FnOnce(SyncCallback)) -> Result<SyncReport, SyncError> {
    let (sender, receiver) = channel();
    start(Box::new(move |result| drop(sender.send(result))));
    receiver
        .recv()
        .unwrap_or_else(|_| Err(create_stopped_error()))
}

fn create_stopped_error() -> SyncError {
    SyncError::Unavailable("the sync thread has stopped".into())
}

struct Worker {
    client: SyncClient,
    network: Network,
    restore_check: RestoreCheck,
    cluster_check: ClusterCheck,
    head_view_trigger: HeadViewTrigger,
    store: Box<dyn ReplicaStore + Send>,
    shared: Arc<Mutex<SharedState>>,
    callbacks: HashMap<u64, (RequestKind, SyncCallback)>,
    epoch: Instant,
}

impl Worker {
    fn run_loop(mut self, commands: &Receiver<Command>) {
        let (mut store_poll_ms, mut erasure_time) = (None, Instant::now());
        loop {
            for command in commands.try_iter() {
                match command {
                    Command::Request {
                        start_request,
                        start,
                        timeout,
                        kind,
                        on_finished,
                    } => {
                        let start_ms = self.convert_time(start);
                        let request = start_request(&mut self.client, start_ms, timeout);
                        self.callbacks.insert(request, (kind, on_finished));
                    }
                    Command::SetLive(until) => {
                        self.client.set_live_until(until);
                        store_poll_ms = until.map(|_| 0);
                    }
                    Command::AdoptCluster => self.client.adopt_cluster(),
                    Command::Saved => self.client.handle_saved(),
                    Command::ReportStateHash(report) => self.client.report_state_hash(report),
                    Command::Stop => {
                        return self
                            .callbacks
                            .into_values()
                            .for_each(|(_, on_finished)| on_finished(Err(create_stopped_error())));
                    }
                }
            }
            let now_ms = self.convert_time(Instant::now());
            if let Some(poll_ms) = store_poll_ms.as_mut().filter(|poll_ms| **poll_ms <= now_ms) {
                *poll_ms = now_ms + STORE_POLL_INTERVAL_MS;
                self.client.handle_saved();
                if erasure_time.elapsed() >= ERASURE_RETRY_INTERVAL {
                    if let Err(error) = self.store.finish_erasure() {
                        tracing::warn!(%error, "redacted bytes remain on disk");
                    }
                    erasure_time = Instant::now();
                }
            }
            self.update_link();
            if let Some(timeline) = self.restore_check.get_accepted_timeline() {
                self.client.set_accepted_restore(timeline);
            }
            self.client.advance(now_ms, &mut *self.store);
            if let Some(cluster) = self.client.get_unapproved_cluster()
                && let Some(approval) = self.cluster_check.poll_result(cluster)
            {
                self.client.set_cluster_approval(approval);
                (self.client).require_cluster_approval(self.cluster_check.has_only_members);
                self.client.advance(now_ms, &mut *self.store);
            }
            self.publish_status();
            self.run_outputs();
            self.update_link();
            self.wait_for_input(
                self.client
                    .get_deadline_ms()
                    .into_iter()
                    .chain(store_poll_ms)
                    .min(),
            );
        }
    }

    fn update_link(&mut self) {
        self.client
            .update_link(|socket| self.network.get_link_status(socket));
    }

    fn convert_time(&self, time: Instant) -> u64 {
        time.duration_since(self.epoch).as_millis() as u64
    }

    fn publish_status(&mut self) {
        let status = self.client.get_status();
        self.head_view_trigger
            .handle_progress(status.downloaded_count);
        let previous = std::mem::replace(&mut self.shared.lock().status, status.clone());
        if let Some(SyncError::Unavailable(Cause::UnconfirmedRestore {
            timeline,
            known_timeline,
            ..
        })) = status.last_error
            && status.bytes_received != previous.bytes_received
        {
            self.restore_check.start_check(timeline, known_timeline);
        }
        if let Some(error) =
            (status.cache_error.as_ref()).filter(|_| status.cache_error != previous.cache_error)
        {
            tracing::warn!(%error, "downloading from the nodes");
        }
        if let Some(error) = status
            .last_error
            .filter(|error| Some(error) != previous.last_error.as_ref())
        {
            match error {
                SyncError::Unavailable(_) => tracing::debug!(%error, "sync is interrupted"),
                _ => tracing::warn!(%error, "sync failed"),
            }
        }
    }

    fn run_outputs(&mut self) {
        while let Some(output) = self.client.poll_output() {
            match output {
                ClientOutput::Connect { socket, address } => {
                    if let Err(error) = self.network.connect(socket, &address) {
                        self.client.handle_closed(socket, error);
                    }
                }
                ClientOutput::Send { socket, bytes } => self.network.send_bytes(socket, &bytes),
                ClientOutput::Close { socket } => self.network.close(socket),
                ClientOutput::SyncFinished { request, result } => {
                    if let Some((kind, on_finished)) = self.callbacks.remove(&request) {
                        let erasure = match kind {
                            RequestKind::Sync => self.store.finish_erasure(),
                            RequestKind::Fetch => Ok(()),
                        };
                        on_finished(result.and_then(|report| Ok(erasure.map(|()| report)?)));
                    }
                }
            }
        }
    }

    fn wait_for_input(&mut self, deadline_ms: Option<u64>) {
        let timeout = deadline_ms.map(|deadline_ms| {
            Duration::from_millis(deadline_ms).saturating_sub(self.epoch.elapsed())
        });
        self.network
            .poll_events(timeout, |socket, event| match event {
                SocketEvent::Connected => {
                    self.head_view_trigger.handle_connected();
                    self.client.handle_connected(socket)
                }
                SocketEvent::Received(bytes) => self.client.handle_bytes(socket, bytes),
                SocketEvent::Closed(error) => self.client.handle_closed(socket, error),
            });
    }
}
