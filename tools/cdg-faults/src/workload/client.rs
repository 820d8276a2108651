//! Scripted laptops: they edit and sync, and inject faults into their own process, store and network.

use std::time::Duration;

use anyhow::Result;
use cdg_testkit::{LinkState, Network, Signal, send_signal};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::edits::generate_text;
use super::replica::{Replica, allow_error};
use super::{Thread, Workload};
use crate::files::{copy_directory, flip_random_bit};
use crate::history::{Access, Action, StoreId, get_string};

const SYNC_TIMEOUTS_MS: [u64; 4] = [5, 200, 1000, 3000];
/// Sizes that take the chunk encoding, the store's data files and downloads from followers.
const LARGE_MESSAGE_LENGTHS: [usize; 4] = [20_000, 20_000, 150_000, 2_000_000];
/// The text of the longest secret arrives after the files.
const SECRET_LENGTHS: [usize; 3] = [20, 20, 9000];
/// The longest time between the start of a sync and a fault of its process.
const MAX_SYNC_DELAY_US: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    EditFile,
    EditOldVersion,
    AppendMessage,
    RenameFile,
    AddComment,
    RunSubagent,
    Sync,
    SyncFiles,
    Connect,
    ConnectFiles,
    Disconnect,
    ReadHead,
    ReadOldVersion,
    ListHeads,
    VerifyStore,
    AppendSecret,
    Redact,
    RestartClient,
    KillClientDuringWrite,
    KillClientDuringSync,
    PauseClient,
    InterruptTranscripts,
    KillDownloader,
    PauseDownloader,
    CutClientNetwork,
    BlockClientResponses,
    ReconnectNetwork,
    CopyStore,
    SwitchToStoreCopy,
    RollBackStore,
    WipeStore,
    FlipSnapshotBit,
    FlipStoreBit,
}

const STEP_WEIGHTS: [(Step, u32); 33] = {
    use Step::*;
    [
        (EditFile, 50),
        (EditOldVersion, 4),
        (AppendMessage, 3),
        (RenameFile, 2),
        (AddComment, 2),
        (RunSubagent, 3),
        (Sync, 30),
        (SyncFiles, 4),
        (Connect, 8),
        (ConnectFiles, 2),
        (Disconnect, 2),
        (ReadHead, 4),
        (ReadOldVersion, 4),
        (ListHeads, 3),
        (VerifyStore, 1),
        (AppendSecret, 3),
        (Redact, 2),
        (RestartClient, 1),
        (KillClientDuringWrite, 3),
        (KillClientDuringSync, 2),
        (PauseClient, 1),
        (InterruptTranscripts, 3),
        (KillDownloader, 1),
        (PauseDownloader, 1),
        (CutClientNetwork, 1),
        (BlockClientResponses, 1),
        (ReconnectNetwork, 25),
        (CopyStore, 2),
        (SwitchToStoreCopy, 2),
        (RollBackStore, 1),
        (WipeStore, 1),
        (FlipSnapshotBit, 1),
        (FlipStoreBit, 1),
    ]
};

pub(super) struct Client<'a> {
    workload: &'a Workload<'a>,
    thread: &'a Thread,
    random: StdRng,
    network: Network,
    /// An earlier copy of the store, which no process has open.
    store_copy: Option<StoreId>,
    /// Earlier heads of `main` in the current store.
    old_heads: Vec<Value>,
    /// The ID and text of a message in the current store that is to be redacted.
    secret: Option<(Value, String)>,
}

impl<'a> Client<'a> {
    pub fn start(workload: &'a Workload, thread: &'a Thread, mut random: StdRng) -> Result<Self> {
        let network = Network::start(&workload.shared_endpoints[random.random_range(0..2)])?;
        Ok(Self {
            workload,
            thread,
            random,
            network,
            store_copy: None,
            old_heads: Vec::new(),
            secret: None,
        })
    }

    pub fn run_steps(mut self) -> Result<()> {
        let mut replica = self.open_store(self.workload.create_id())?;
        while self.workload.is_running() {
            let &(step, _) =
                STEP_WEIGHTS.choose_weighted(&mut self.random, |&(_, weight)| weight)?;
            replica = self.run_step(step, replica)?;
            std::thread::sleep(Duration::from_millis(self.random.random_range(0..20)));
        }
        Ok(())
    }

    /// Returns the process that takes the next step.
    fn run_step(&mut self, step: Step, mut replica: Replica<'a>) -> Result<Replica<'a>> {
        use Step::*;
        let random = &mut self.random;
        match step {
            EditFile => replica.edit_file(random, None)?,
            EditOldVersion => {
                let version = self.old_heads.choose(random).cloned();
                replica.edit_file(random, version)?;
            }
            AppendMessage => drop(replica.append_message(&generate_text(random, 12))?),
            RenameFile => replica.rename_file(random)?,
            AddComment => replica.add_comment(random)?,
            RunSubagent => self.run_subagent(&mut replica)?,
            Sync => drop(try_sync(&mut replica, random)?),
            SyncFiles => {
                try_sync_files(&mut replica)?;
                replica.get_head()?;
            }
            Connect => drop(replica.call("connect", json!({}))?),
            ConnectFiles => drop(replica.call("connect", json!({"until": "files"}))?),
            Disconnect => drop(replica.call("disconnect", json!({}))?),
            ReadHead => self.old_heads.push(replica.read_head_state()?),
            ReadOldVersion => {
                let version = self.thread.observed_versions.lock().choose(random).cloned();
                version.map_or(Ok(()), |version| replica.read_state_if_stored(&version))?;
            }
            ListHeads => drop(replica.list_heads()?),
            VerifyStore => replica.verify_store()?,
            AppendSecret => {
                let length = SECRET_LENGTHS[random.random_range(0..SECRET_LENGTHS.len())];
                let text = format!("#{}", generate_text(random, length));
                self.secret = Some((replica.append_message(&text)?, text));
            }
            Redact => return self.redact_secret(replica),
            KillClientDuringWrite => return self.interrupt_and_retry_write(replica, "main"),
            KillClientDuringSync => {
                let delay = draw_delay(random, MAX_SYNC_DELAY_US);
                self.record_fault(step, replica.store);
                replica.kill_during_call("sync", json!({}), |_| std::thread::sleep(delay))?;
                replica = self.open_store(kill_process(replica))?;
                replica.read_head_state()?;
            }
            InterruptTranscripts | KillDownloader | PauseDownloader => {
                let mut store = kill_process(replica);
                // A new store has a large download.
                if random.random() {
                    store = self.inject_store_fault(WipeStore, store)?;
                }
                self.record_fault(step, store);
                return match step {
                    InterruptTranscripts => self.interrupt_transcripts(store),
                    _ => self.interrupt_shared_download(step, store),
                };
            }
            PauseClient => {
                let duration = Duration::from_millis(random.random_range(0..2500));
                self.record_fault(step, replica.store);
                let result =
                    replica.call_with_interference("sync", json!({"timeout_ms": 3000}), |pid| {
                        std::thread::sleep(duration / 1000);
                        send_signal(pid, Signal::Stop);
                        std::thread::sleep(duration);
                        send_signal(pid, Signal::Continue);
                    });
                allow_error("unavailable", result)?;
            }
            CutClientNetwork | BlockClientResponses => {
                self.network.set_state(match step {
                    BlockClientResponses => LinkState::RequestsOnly,
                    _ if random.random() => LinkState::Silent,
                    _ => LinkState::Refusing,
                });
                self.record_fault(step, replica.store);
            }
            ReconnectNetwork => {
                // Closing the connections discards what a silent link has delayed.
                if random.random_bool(0.2) {
                    self.network.set_state(LinkState::Refusing);
                }
                self.network.set_state(LinkState::Connected);
            }
            SwitchToStoreCopy | RollBackStore if self.store_copy.is_none() => {}
            RestartClient | CopyStore | SwitchToStoreCopy | RollBackStore | WipeStore
            | FlipSnapshotBit | FlipStoreBit => {
                let store = replica.store;
                if step == FlipSnapshotBit {
                    // `cdg verify` writes snapshots even for a small store.
                    replica.verify_store()?;
                }
                match random.random() {
                    true => replica.close_process()?,
                    false => drop(replica),
                }
                let next_store = self.inject_store_fault(step, store)?;
                return self.open_store(next_store);
            }
        }
        Ok(replica)
    }

    /// Injects a fault into the closed `store`, and returns the store to continue with.
    fn inject_store_fault(&mut self, step: Step, store: StoreId) -> Result<StoreId> {
        let directory = self.workload.get_store_directory(store);
        let mut next_store = store;
        match step {
            Step::CopyStore => {
                let copy = self.copy_store(store)?;
                if let Some(old_copy) = self.store_copy.replace(copy) {
                    self.workload.destroy_store(self.thread, old_copy)?;
                }
            }
            Step::SwitchToStoreCopy => {
                next_store = self.store_copy.replace(store).expect("a copy exists")
            }
            Step::RollBackStore | Step::WipeStore => {
                self.workload.destroy_store(self.thread, store)?;
                let copy = self.store_copy.take_if(|_| step == Step::RollBackStore);
                next_store = copy.unwrap_or_else(|| self.workload.create_id());
            }
            Step::FlipSnapshotBit => {
                if let Some(location) =
                    flip_random_bit(&directory.join("snapshots"), &mut self.random)
                {
                    self.workload.recorder.record_fault(step, location);
                }
                return Ok(store);
            }
            Step::FlipStoreBit => return self.use_damaged_copy(store).map(|()| store),
            _ => {}
        }
        if next_store != store {
            self.old_heads.clear();
            self.secret = None;
        }
        self.record_fault(step, store);
        Ok(next_store)
    }

    /// Reads and syncs a copy of `store` in whose history one bit is flipped.
    fn use_damaged_copy(&mut self, store: StoreId) -> Result<()> {
        let copy = self.copy_store(store)?;
        if let Some(location) =
            flip_random_bit(&self.workload.get_store_directory(copy), &mut self.random)
        {
            self.workload
                .recorder
                .record_fault(Step::FlipStoreBit, location);
        }
        self.workload
            .recorder
            .record_instant(Some(&self.thread.name), Action::DamageStore(copy));
        let mut replica = self.open_store(copy)?;
        // Errors are expected. The checker judges the answers.
        let _ = replica.read_head_state();
        let _ = try_sync(&mut replica, &mut self.random);
        replica.destroy_store()
    }

    fn copy_store(&self, source: StoreId) -> Result<StoreId> {
        let destination = self.workload.create_id();
        copy_directory(
            &self.workload.get_store_directory(source),
            &self.workload.get_store_directory(destination),
        )?;
        self.workload.recorder.record_instant(
            Some(&self.thread.name),
            Action::CopyStore {
                source,
                destination,
            },
        );
        Ok(destination)
    }

    /// Works on a fork in a second process on the parent's store, then merges or abandons the fork.
    fn run_subagent(&mut self, parent: &mut Replica<'a>) -> Result<()> {
        let cause = parent.get_or_create_cause(&mut self.random)?;
        let branch = format!("fork-{}", self.workload.create_id());
        let mut subagent = self.open_store(parent.store)?;
        subagent.cause = Some(cause.clone());
        subagent.call(
            "create_branch",
            json!({"branch": branch, "version": parent.get_head()?, "cause": cause}),
        )?;
        for _ in 0..self.random.random_range(1..4) {
            subagent.edit_file(&mut self.random, None)?;
            parent.edit_file(&mut self.random, None)?;
        }
        if self.random.random_bool(0.3) {
            // On an abandoned fork, a large message does not slow down the reads of `main`.
            let length =
                LARGE_MESSAGE_LENGTHS[self.random.random_range(0..LARGE_MESSAGE_LENGTHS.len())];
            return subagent
                .append_message(&generate_text(&mut self.random, length))
                .map(drop);
        }
        kill_process(self.interrupt_and_retry_write(subagent, &branch)?);
        // A new process is disconnected, so its head is a parent of the merge.
        *parent = self.open_store(parent.store)?;
        parent.switch_branch(&branch)?;
        parent.switch_branch("main")?;
        parent
            .call("merge_branch", json!({"branch": branch, "cause": cause}))
            .map(drop)
    }

    /// Kills `replica` during a write to its `branch`, and repeats the request in a new process.
    fn interrupt_and_retry_write(
        &mut self,
        mut replica: Replica<'a>,
        branch: &str,
    ) -> Result<Replica<'a>> {
        self.record_fault(Step::KillClientDuringWrite, replica.store);
        let random = &mut self.random;
        let (method, mut params) = match random.random_bool(0.2) {
            true => (
                "append_message",
                replica.prepare_message(&generate_text(random, 12))?,
            ),
            false => ("edit_file", replica.prepare_edit(random, None)?),
        };
        params["request_id"] = self.workload.create_id().to_string().into();
        let delay = draw_delay(random, 1000);
        replica.kill_during_call(method, params.clone(), |_| std::thread::sleep(delay))?;
        let mut replica = self.open_store(kill_process(replica))?;
        replica.switch_branch(branch)?;
        replica.read_head_state()?;
        replica.call(method, params)?;
        replica.get_head()?;
        Ok(replica)
    }

    /// Kills a process on `store`, or cuts its network, as soon as it has the files.
    fn interrupt_transcripts(&mut self, store: StoreId) -> Result<Replica<'a>> {
        let mut replica = self.open_store(store)?;
        try_sync_files(&mut replica)?;
        if self.random.random() {
            self.network.set_state(LinkState::Refusing);
        } else {
            kill_process(replica);
            // The copy keeps its text pending during later redactions and restores.
            self.inject_store_fault(Step::CopyStore, store)?;
            replica = self.open_store(store)?;
        }
        replica.read_head_state()?;
        Ok(replica)
    }

    /// Kills or pauses a process that downloads for `store`, while a second one syncs it too.
    fn interrupt_shared_download(&mut self, step: Step, store: StoreId) -> Result<Replica<'a>> {
        let (mut first, mut second) = (self.open_store(store)?, self.open_store(store)?);
        first.get_head()?;
        second.get_head()?;
        let until = ["files", "complete"].choose(&mut self.random);
        let params = json!({"until": until, "timeout_ms": 3000});
        let delays = [(); 2].map(|()| draw_delay(&mut self.random, MAX_SYNC_DELAY_US));
        let mut result = Ok(Value::Null);
        let mut sync_second = |pid, signal| {
            std::thread::sleep(delays[0]);
            result = second.call_with_interference("sync", json!({"timeout_ms": 3000}), |_| {
                std::thread::sleep(delays[1]);
                send_signal(pid, signal);
            });
        };
        if step == Step::KillDownloader {
            first.kill_during_call("sync", params, |pid| sync_second(pid, Signal::Kill))?;
        } else {
            let result = first.call_with_interference("sync", params, |pid| {
                sync_second(pid, Signal::Stop);
                send_signal(pid, Signal::Continue);
            });
            allow_error("unavailable", result)?;
        }
        kill_process(first);
        allow_error("unavailable", result)?;
        second.read_head_state()?;
        Ok(second)
    }

    fn redact_secret(&mut self, replica: Replica<'a>) -> Result<Replica<'a>> {
        let Some((message, text)) = self.secret.take() else {
            return Ok(replica);
        };
        // A new process is disconnected, so its head is the parent version of the redaction.
        let mut replica = self.open_store(kill_process(replica))?;
        self.record_fault(Step::Redact, replica.store);
        replica.get_head()?;
        let params = json!({"message": message});
        let mut result =
            replica.run_store_command("redact", &["--message", get_string(&message)], params)?;
        self.thread
            .redactions
            .lock()
            .push((result["version"].take(), text));
        Ok(replica)
    }

    fn open_store(&self, store: StoreId) -> Result<Replica<'a>> {
        // A process that is killed at once may not have created the directory that a fault copies.
        std::fs::create_dir_all(self.workload.get_store_directory(store))?;
        Replica::start(
            self.workload,
            self.thread,
            store,
            &self.network.get_endpoint(),
            Access::Write,
        )
    }

    fn record_fault(&self, step: Step, store: StoreId) {
        self.workload
            .recorder
            .record_fault(step, format!("store {store}"));
    }
}

/// Kills and reaps the process, and returns its store.
fn kill_process(replica: Replica) -> StoreId {
    replica.store
}

/// Returns false if the sync reached its random timeout.
fn try_sync(replica: &mut Replica, random: &mut StdRng) -> Result<bool> {
    let timeout =
        Duration::from_millis(SYNC_TIMEOUTS_MS[random.random_range(0..SYNC_TIMEOUTS_MS.len())]);
    Ok(allow_error("unavailable", replica.sync_thread(timeout))?.is_some())
}

fn try_sync_files(replica: &mut Replica) -> Result<()> {
    let params = json!({"until": "files", "timeout_ms": 3000});
    allow_error("unavailable", replica.call("sync", params)).map(drop)
}

fn draw_delay(random: &mut StdRng, max_delay_us: u64) -> Duration {
    Duration::from_micros(random.random_range(0..max_delay_us))
}

/// Uploads from a series of new stores, so that only the cluster holds the acknowledged deltas.
pub(super) fn run_ephemeral_client(
    workload: &Workload,
    thread: &Thread,
    mut random: StdRng,
) -> Result<()> {
    while workload.is_running() {
        let mut replica = workload.start_new_replica(thread)?;
        if try_sync(&mut replica, &mut random)? {
            replica.edit_file(&mut random, None)?;
            try_sync(&mut replica, &mut random)?;
        }
        replica.destroy_store()?;
        std::thread::sleep(Duration::from_millis(random.random_range(0..100)));
    }
    Ok(())
}
