//! The interfaces through which a storm's replica can be driven.

use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cdg_client::sync::{ServerConfig, SyncDriver, Until};
use cdg_client::{Listener, Maintenance, Replica, Store};
use cdg_core::{HeadViewStatus, Unit};
use cdg_graph::{DeltaId, Frontier};
use serde::Deserialize;
use serde_json::{Value, json};

use super::input::Description;
use super::rpc_connection::RpcConnection;
use crate::digest::{compute_text_digest, compute_tree_digest};
use crate::target::{AUTHOR, STEP_TIMEOUT, start_driver};

/// The text of the edit that a ready replica saves and reads back.
const PROBE_TEXT: &str = "// ready\n";
pub const STATUS_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
pub struct Status {
    pub delta_count: u64,
    pub unacknowledged_count: u64,
    pub pending_transcript_bytes: u64,
    #[serde(default)]
    pub head_view: HeadViewStatus,
}

impl Status {
    pub fn from_store(store: &Store) -> Result<Self> {
        let counts = store.get_counts()?;
        Ok(Self {
            delta_count: counts.delta_count,
            unacknowledged_count: counts.unacknowledged_count,
            pending_transcript_bytes: counts.pending_transcript_bytes,
            head_view: HeadViewStatus::default(),
        })
    }
}

pub trait StormClient {
    /// The process that holds the replica.
    fn get_pid(&self) -> u32;
    /// Stays idle for `duration`. A separate process runs its maintenance by itself.
    fn run_maintenance(&mut self, duration: Duration) {
        std::thread::sleep(duration);
    }
    fn connect(&mut self) -> Result<()>;
    /// Returns once the store may have changed.
    fn wait_for_change(&mut self) -> Result<()>;
    fn get_status(&mut self) -> Result<Status>;
    /// Reads every file at the head of `main`, compares them with `expected`, and returns that head.
    fn verify_files(&mut self, expected: &Description) -> Result<Frontier>;
    /// Inserts `text` at the start of `path`, on the new branch `branch`, and reads the file.
    /// Returns `None` if the interface cannot edit on another branch.
    fn prepend_text(&mut self, branch: &str, path: &str, text: &str) -> Result<Option<String>>;
    /// Returns the text of the message behind a character of `version`.
    fn read_cause(&mut self, version: &[DeltaId], path: &str, offset: u64) -> Result<String>;
    /// Fsyncs the store.
    fn flush_store(&mut self) -> Result<()>;
    fn compute_state_hash(&mut self, version: &[DeltaId]) -> Result<String>;
    /// The time from [`Self::connect`] until the backlog was acknowledged, if the interface knows it
    /// better than [`Self::get_status`] shows.
    fn get_acknowledged_ms(&mut self) -> Result<Option<f64>> {
        Ok(None)
    }
    /// The bytes sent and received, if the interface reports them.
    fn get_traffic(&self) -> Option<(u64, u64)> {
        None
    }

    fn verify_edit(&mut self, branch: &str, path: &str) -> Result<()> {
        let text = self.prepend_text(branch, path, PROBE_TEXT)?;
        ensure!(
            text.is_none_or(|text| text.starts_with(PROBE_TEXT)),
            "{path} lacks the saved edit"
        );
        Ok(())
    }
}

pub struct LibraryClient {
    pub replica: Replica,
    pub driver: SyncDriver,
    commits: mpsc::Receiver<()>,
    _listener: Listener,
    start_time: Instant,
    acknowledged_times: Option<mpsc::Receiver<Result<u64>>>,
}

impl LibraryClient {
    pub fn open(directory: &Path) -> Result<Self> {
        let store = Store::open_existing(directory)?;
        let mut replica = Replica::from_store(store.clone(), AUTHOR)?;
        replica.refresh()?;
        let (commit_sender, commits) = mpsc::sync_channel(1);
        Ok(Self {
            replica,
            driver: start_driver(ServerConfig::from_environment(None)?, &store)?,
            commits,
            start_time: Instant::now(),
            _listener: store.add_listener(move |_| _ = commit_sender.try_send(())),
            acknowledged_times: None,
        })
    }

    /// Prepares merges until the sync of [`StormClient::connect`] ends. Returns its time to the acknowledgement.
    pub fn wait_for_first_sync(&mut self) -> Result<f64> {
        loop {
            let receiver =
                (self.acknowledged_times.as_ref()).context("the replica has not connected")?;
            match receiver.try_recv() {
                Err(mpsc::TryRecvError::Empty) => self.wait_for_change()?,
                result => return Ok(result?? as f64),
            }
        }
    }
}

impl StormClient for LibraryClient {
    fn get_pid(&self) -> u32 {
        std::process::id()
    }

    fn run_maintenance(&mut self, duration: Duration) {
        let (mut maintenance, start_time) = (Maintenance::default(), Instant::now());
        while let idle_time = start_time.elapsed()
            && idle_time < duration
        {
            let delay = maintenance.run_due_work(&mut self.replica, Some(&self.driver), idle_time);
            std::thread::sleep(delay);
        }
    }

    fn connect(&mut self) -> Result<()> {
        self.start_time = Instant::now();
        self.driver.set_live_until(Some(Until::Files));
        let (sender, receiver) = mpsc::channel();
        self.acknowledged_times = Some(receiver);
        self.driver
            .start_sync_until(Until::Files, STEP_TIMEOUT, move |result| {
                _ = sender.send(
                    result
                        .map(|report| report.acknowledged_ms)
                        .map_err(Into::into),
                )
            });
        Ok(())
    }

    fn wait_for_change(&mut self) -> Result<()> {
        if self.replica.prepare_merges()? {
            return Ok(());
        }
        // The listener misses the commits of other processes.
        if self.commits.recv_timeout(STATUS_INTERVAL).is_err() {
            ensure!(
                self.start_time.elapsed() < STEP_TIMEOUT,
                "the download stalled; last error: {:?}",
                self.driver.get_status().last_error
            );
        }
        Ok(())
    }

    fn get_status(&mut self) -> Result<Status> {
        Ok(Status {
            head_view: self.replica.get_head_view_status(),
            ..Status::from_store(self.replica.get_store())?
        })
    }

    fn verify_files(&mut self, expected: &Description) -> Result<Frontier> {
        let version = self.replica.get_head()?;
        let digest = compute_tree_digest(self.replica.get_document(), &version)?;
        ensure!(
            digest.to_string() == expected.digest,
            "a replica has wrong text or provenance"
        );
        Ok(version)
    }

    fn prepend_text(&mut self, branch: &str, path: &str, text: &str) -> Result<Option<String>> {
        self.replica.create_branch(branch, None, None)?;
        self.replica
            .write(|transaction| transaction.edit_file(path, &[(0, 0, text)], Unit::Scalar))?;
        let version = self.replica.get_head()?;
        Ok(Some(self.replica.get_document().read_file(&version, path)?))
    }

    fn read_cause(&mut self, version: &[DeltaId], path: &str, offset: u64) -> Result<String> {
        let spans =
            self.replica
                .get_document()
                .blame_file(version, path, offset, Some(1), Unit::Scalar)?;
        let message =
            self.replica
                .read_with_transcripts(&self.driver, STEP_TIMEOUT, |document| {
                    document.get_message(spans[0].message)
                })?;
        Ok(message.text)
    }

    fn flush_store(&mut self) -> Result<()> {
        Ok(self.replica.get_store().flush()?)
    }

    fn compute_state_hash(&mut self, version: &[DeltaId]) -> Result<String> {
        Ok(self
            .replica
            .read()?
            .compute_state_hash(version)?
            .to_string())
    }

    fn get_acknowledged_ms(&mut self) -> Result<Option<f64>> {
        let receiver = self
            .acknowledged_times
            .take()
            .context("the replica has not connected")?;
        Ok(Some(receiver.recv()?? as f64))
    }

    fn get_traffic(&self) -> Option<(u64, u64)> {
        let status = self.driver.get_status();
        Some((status.bytes_sent, status.bytes_received))
    }
}

pub struct RpcClient(RpcConnection);

impl RpcClient {
    pub fn start(program: &Path, directory: &Path) -> Result<Self> {
        let thread = Store::open_existing(directory)?.get_thread().to_string();
        let mut command = Command::new(program);
        command
            .args(["rpc", "--thread", &thread, "--store"])
            .arg(directory);
        let mut client = Self(RpcConnection::start(&mut command)?);
        client.get_status().map(|_| client)
    }

    fn read_field<T: for<'a> Deserialize<'a>>(
        &mut self,
        method: &str,
        parameters: Value,
        field: &str,
    ) -> Result<T> {
        Ok(T::deserialize(
            self.0.call(method, parameters)?[field].take(),
        )?)
    }
}

impl StormClient for RpcClient {
    fn get_pid(&self) -> u32 {
        self.0.get_pid()
    }

    fn connect(&mut self) -> Result<()> {
        self.0.call("connect", json!({"until": "files"})).map(drop)
    }

    fn wait_for_change(&mut self) -> Result<()> {
        std::thread::sleep(STATUS_INTERVAL);
        Ok(())
    }

    fn get_status(&mut self) -> Result<Status> {
        Ok(Status::deserialize(self.0.call("get_status", json!({}))?)?)
    }

    /// Reads only the text. The JSON of all spans would be larger than the download, so the state
    /// hash verifies provenance.
    fn verify_files(&mut self, expected: &Description) -> Result<Frontier> {
        let mut digest = 0u64;
        let result = self.0.visit_files(|path, text| {
            digest = digest.wrapping_add(compute_text_digest([(path, text)]));
        })?;
        ensure!(
            digest.to_string() == expected.text_digest,
            "a replica has wrong text"
        );
        Ok(Frontier::deserialize(&result["version"])?)
    }

    fn prepend_text(&mut self, branch: &str, path: &str, text: &str) -> Result<Option<String>> {
        self.0.call("create_branch", json!({"branch": branch}))?;
        self.0.call(
            "edit_file",
            json!({"path": path, "splices": [[0, 0, text]]}),
        )?;
        self.read_field("read_file", json!({"path": path}), "text")
    }

    fn read_cause(&mut self, version: &[DeltaId], path: &str, offset: u64) -> Result<String> {
        let blame = self.0.call(
            "blame_file",
            json!({"path": path, "offset": offset, "length": 1, "version": version}),
        )?;
        self.read_field(
            "get_message",
            json!({"message": blame["spans"][0]["message"]}),
            "text",
        )
    }

    fn flush_store(&mut self) -> Result<()> {
        let parameters = json!({"timeout_ms": STEP_TIMEOUT.as_millis() as u64});
        self.0.call("sync", parameters).map(drop)
    }

    fn compute_state_hash(&mut self, version: &[DeltaId]) -> Result<String> {
        self.read_field("get_state_hash", json!({"version": version}), "hash")
    }
}
