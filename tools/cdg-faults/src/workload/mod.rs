//! The recorded clients. They make no assertions: judging their history is the checker's job.

mod access;
mod blobs;
mod checkouts;
mod client;
mod edits;
mod erasure;
mod progress;
mod replica;

use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use cdg_testkit::{DEFAULT_TIMEOUT, Endpoint, run_command};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::{Value, json};

use self::client::Client;
pub use self::erasure::{Secret, SecretKind, check_presence};
use self::replica::Replica;
use crate::RunOptions;
use crate::files::{clear_directory, remove_directory};
use crate::history::{Access, Action, Recorder, StoreId};

const CLIENTS_PER_SHARED_THREAD: usize = 4;
const FINAL_OLD_VERSION_COUNT: usize = 10;

/// The role of the two users of each shared thread.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum SharedRole {
    /// After a restore, a user can fill any text that it holds.
    Admin,
    /// The cluster may refuse another user's text, if no digest verifies it.
    Write,
}

#[derive(Clone, Copy, PartialEq)]
enum ThreadKind {
    /// Several clients edit concurrently.
    Shared,
    /// One client destroys its store after each sync, so no second upload can mask a loss.
    Ephemeral,
    /// One client writes binary files through working directories.
    Blobs,
    /// That many clients each run an agent in a git checkout. The first is the owner.
    Checkouts(usize),
}

struct Thread {
    name: String,
    kind: ThreadKind,
    character_count: AtomicU32,
    /// Heads whose whole state some replica has read, for other replicas to read too.
    observed_versions: Mutex<Vec<Value>>,
    messages: Mutex<Vec<Value>>,
    /// The version of each redaction, and the text that it erases.
    redactions: Mutex<Vec<(Value, String)>>,
}

impl Thread {
    fn new(name: String, kind: ThreadKind) -> Self {
        Self {
            name,
            kind,
            character_count: AtomicU32::new(0),
            observed_versions: Mutex::default(),
            messages: Mutex::default(),
            redactions: Mutex::default(),
        }
    }
}

pub struct Workload<'a> {
    options: &'a RunOptions,
    recorder: &'a Recorder,
    threads: Vec<Thread>,
    writer_endpoint: Endpoint,
    /// The users of the shared threads.
    shared_endpoints: [Endpoint; 2],
    shared_role: SharedRole,
    reader_endpoint: Endpoint,
    revoked_endpoint: Endpoint,
    id_count: AtomicU64,
    is_stopped: AtomicBool,
}

impl<'a> Workload<'a> {
    /// Creates the users' tokens for the project `faults-SEED-ROUND`.
    pub fn prepare(
        options: &'a RunOptions,
        recorder: &'a Recorder,
        admin_endpoint: &Endpoint,
        round: u32,
        group_count: usize,
        shared_role: SharedRole,
    ) -> Result<Self> {
        let project = format!("faults-{}-{round}", options.seed);
        let run_token_command = |arguments: &str| {
            let mut command = Command::new(&options.binary);
            admin_endpoint.apply_to(&mut command);
            run_command(
                command
                    .args(["token", "--timeout", "100s"])
                    .args(arguments.split(' ')),
            )
        };
        let create_endpoint = |user: &str, role: &str| {
            run_token_command(&format!(
                "create --user {project}-{user} --role {project}={role}"
            ))
            .map(|token| admin_endpoint.clone().with_token(token.trim()))
        };
        let kinds = [
            ("shared", ThreadKind::Shared),
            ("ephemeral", ThreadKind::Ephemeral),
            ("blobs", ThreadKind::Blobs),
            ("checkout", ThreadKind::Checkouts(1)),
            ("guest", ThreadKind::Checkouts(2)),
        ];
        let threads = (0..group_count).flat_map(|group| {
            kinds.map(|(prefix, kind)| Thread::new(format!("{project}/{prefix}-{group}"), kind))
        });
        let role_name = match shared_role {
            SharedRole::Admin => "admin",
            SharedRole::Write => "write",
        };
        let workload = Self {
            options,
            recorder,
            threads: threads.collect(),
            writer_endpoint: create_endpoint("writer", "write")?,
            shared_endpoints: [
                create_endpoint("first", role_name)?,
                create_endpoint("second", role_name)?,
            ],
            shared_role,
            reader_endpoint: create_endpoint("reader", "read")?,
            revoked_endpoint: create_endpoint("revoked", "write")?,
            id_count: AtomicU64::new(0),
            is_stopped: AtomicBool::new(false),
        };
        run_token_command(&format!("revoke --user {project}-revoked"))?;
        workload.destroy_stores()?;
        for thread in &workload.threads {
            if let ThreadKind::Checkouts(count) = thread.kind {
                checkouts::create_checkouts(&workload, thread, count)?;
                continue;
            }
            workload.create_thread(thread, DEFAULT_TIMEOUT)?;
        }
        Ok(workload)
    }

    pub fn get_shared_thread(&self) -> &str {
        &self.threads[0].name
    }

    /// Runs all clients until `inject_faults` returns, then destroys their stores without a sync.
    pub fn run_clients_during(
        &self,
        random: &mut StdRng,
        inject_faults: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        type RunClient = fn(&Workload, &Thread, StdRng) -> Result<()>;
        std::thread::scope(|scope| {
            let mut handles = Vec::new();
            for thread in &self.threads {
                let mut spawn_client = |run_client: RunClient| {
                    let random = StdRng::from_rng(random);
                    handles.push(scope.spawn(move || run_client(self, thread, random)));
                };
                match thread.kind {
                    ThreadKind::Shared => {
                        for _ in 0..CLIENTS_PER_SHARED_THREAD {
                            spawn_client(|workload, thread, random| {
                                Client::start(workload, thread, random)?.run_steps()
                            });
                        }
                        spawn_client(access::run_unauthorized_client);
                    }
                    ThreadKind::Checkouts(count) => {
                        for index in 0..count {
                            let random = StdRng::from_rng(random);
                            handles.push(scope.spawn(move || {
                                checkouts::run_checkout_client(self, thread, index, random)
                            }));
                        }
                    }
                    ThreadKind::Ephemeral => spawn_client(client::run_ephemeral_client),
                    ThreadKind::Blobs => {
                        spawn_client(blobs::run_blob_client);
                        spawn_client(|workload, _, random| {
                            erasure::run_erasure_client(workload, random)
                        });
                    }
                }
            }
            let result = inject_faults();
            self.is_stopped.store(true, Ordering::Relaxed);
            let client_results = handles
                .into_iter()
                .map(|handle| handle.join().expect("a client panicked"));
            client_results.fold(result, Result::and)
        })?;
        self.destroy_stores()
    }

    /// Reads every branch and some old versions of each thread, on two new replicas.
    pub fn read_from_new_replicas(&self) -> Result<()> {
        for thread in self.threads.iter().chain(&self.threads) {
            if thread.kind == ThreadKind::Blobs {
                blobs::clone_thread(self, thread, &self.writer_endpoint, DEFAULT_TIMEOUT)?;
                continue;
            }
            if let ThreadKind::Checkouts(_) = thread.kind {
                checkouts::read_new_clone(self, thread, DEFAULT_TIMEOUT)?;
                continue;
            }
            let mut replica = self.start_new_replica(thread)?;
            replica.sync_thread(DEFAULT_TIMEOUT)?;
            for head in replica.list_heads()? {
                replica.read_state(&head)?;
            }
            replica.read_each_message()?;
            let versions = thread.observed_versions.lock().clone();
            for version in versions
                .iter()
                .step_by(versions.len() / FINAL_OLD_VERSION_COUNT + 1)
            {
                replica.read_state_if_stored(version)?;
            }
            thread.redactions.lock().retain(|(version, _)| {
                replica
                    .call("list_files", json!({"version": version}))
                    .is_ok()
            });
            replica.verify_store()?;
        }
        self.destroy_stores()
    }

    /// Returns the texts of the redactions that [`Self::read_from_new_replicas`] received.
    pub fn list_acknowledged_secrets(&self) -> Vec<String> {
        let redactions = self
            .threads
            .iter()
            .flat_map(|thread| thread.redactions.lock().clone());
        redactions.map(|(_, text)| text).collect()
    }

    /// Uploads a first message, because `cdg clone` needs an existing thread.
    fn create_thread(&self, thread: &Thread, timeout: Duration) -> Result<()> {
        let mut replica = self.start_new_replica(thread)?;
        replica.append_message("start")?;
        replica.sync_thread(timeout)?;
        replica.destroy_store()
    }

    /// Runs `cdg sync` or `cdg clone` with `timeout`, and records a failure for the checker.
    fn run_sync_command(
        &self,
        thread_name: &str,
        command: &mut Command,
        timeout: Duration,
    ) -> Result<()> {
        let result = run_command(command.args(["--timeout", &timeout.as_secs().to_string()]));
        if let Err(error) = &result {
            let action = Action::FailSyncCommand(error.to_string());
            self.recorder.record_instant(Some(thread_name), action);
        }
        Ok(result.map(drop)?)
    }

    /// Returns the index of the shared thread's user of `endpoint`, if it has only the write role.
    fn find_shared_writer(&self, endpoint: &Endpoint) -> Option<usize> {
        let mut endpoints = self.shared_endpoints.iter();
        let index = endpoints.position(|shared| shared.token == endpoint.token);
        index.filter(|_| self.shared_role == SharedRole::Write)
    }

    fn start_new_replica<'b>(&'b self, thread: &'b Thread) -> Result<Replica<'b>> {
        Replica::start(
            self,
            thread,
            self.create_id(),
            &self.writer_endpoint,
            Access::Write,
        )
    }

    fn destroy_store(&self, thread: &Thread, store: StoreId) -> Result<()> {
        self.recorder
            .record_instant(Some(&thread.name), Action::DestroyStore(store));
        Ok(remove_directory(&self.get_store_directory(store))?)
    }

    fn destroy_stores(&self) -> Result<()> {
        Ok(clear_directory(&self.options.directory.join("stores"))?)
    }

    fn get_store_directory(&self, store: StoreId) -> PathBuf {
        self.options.directory.join(format!("stores/{store}"))
    }

    fn create_id(&self) -> u64 {
        self.id_count.fetch_add(1, Ordering::Relaxed)
    }

    fn is_running(&self) -> bool {
        !self.is_stopped.load(Ordering::Relaxed)
    }
}
