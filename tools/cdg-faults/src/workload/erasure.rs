//! Uploads a secret to new threads, redacts it, and searches for what remains of it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use cdg_testkit::{run_command, search_files};
use rand::Rng;
use rand::rngs::StdRng;

use super::blobs::{COMMAND_TIMEOUT, create_command};
use super::edits::generate_text;
use super::{Thread, ThreadKind, Workload};
use crate::files::remove_directory;
use crate::history::Action;

#[derive(Clone, Copy, PartialEq)]
pub enum SecretKind {
    Text,
    /// A binary file that two threads hold, and only the first one redacts.
    SharedBlob,
}

pub struct Secret<'a> {
    workload: &'a Workload<'a>,
    pub text: String,
    directory: PathBuf,
    /// The name and the working directory of each thread.
    threads: Vec<(String, PathBuf)>,
    timeout: Duration,
}

impl<'a> Secret<'a> {
    /// Creates the threads, and returns when the cluster has acknowledged the secret in each.
    pub fn upload(
        workload: &'a Workload,
        kind: SecretKind,
        timeout: Duration,
        random: &mut StdRng,
    ) -> Result<Self> {
        let id = workload.create_id();
        let directory = workload.get_store_directory(id);
        let (thread_count, prefix): (_, &[u8]) = match kind {
            SecretKind::Text => (1, b""),
            SecretKind::SharedBlob => (2, b"\xff"),
        };
        let threads = (0..thread_count).map(|index| {
            let name = format!("{}-secret-{id}-{index}", workload.get_shared_thread());
            (name, directory.join(index.to_string()))
        });
        let secret = Self {
            workload,
            text: generate_text(random, 20),
            threads: threads.collect(),
            directory,
            timeout,
        };
        for (name, directory) in &secret.threads {
            let thread = Thread::new(name.clone(), ThreadKind::Blobs);
            workload.create_thread(&thread, timeout)?;
            fs::create_dir_all(directory)?;
            secret.run_cdg(name, directory, &["clone", name, "."])?;
            fs::write(
                directory.join("secret"),
                [prefix, secret.text.as_bytes()].concat(),
            )?;
        }
        secret.sync_threads()?;
        Ok(secret)
    }

    fn sync_threads(&self) -> Result<()> {
        self.threads
            .iter()
            .try_for_each(|(name, directory)| self.run_cdg(name, directory, &["sync"]))
    }

    /// Redacts the secret in the first thread, and syncs all threads. Then searches their stores
    /// and a new clone of each.
    pub fn redact_and_search(&self) -> Result<()> {
        let recorder = self.workload.recorder;
        let start_us = recorder.create_timestamp();
        let mut command = self.create_command(&self.threads[0].1);
        run_command(
            command
                .env_remove("CDG_SERVER")
                .args(["redact", "--path", "secret"]),
        )?;
        self.sync_threads()?;
        for (name, directory) in &self.threads {
            // A working directory keeps a file that only another thread has redacted.
            fs::remove_file(directory.join("secret"))?;
            self.run_cdg(name, &self.directory, &["clone", name])?;
        }
        let action = Action::SearchReplicas(search_files(&self.directory, &[&self.text]));
        recorder.record_interval(start_us, Some(self.workload.get_shared_thread()), action);
        Ok(())
    }

    fn run_cdg(&self, thread_name: &str, directory: &Path, arguments: &[&str]) -> Result<()> {
        let mut command = self.create_command(directory);
        self.workload
            .run_sync_command(thread_name, command.args(arguments), self.timeout)
    }

    fn create_command(&self, directory: &Path) -> Command {
        create_command(self.workload, &self.workload.writer_endpoint, directory)
    }
}

/// Fails unless the search can find all of `secrets` in `directory`.
pub fn check_presence(directory: &Path, secrets: &[Secret]) -> Result<()> {
    let texts: Vec<_> = secrets.iter().map(|secret| &secret.text).collect();
    let found_count = search_files(directory, &texts).len();
    ensure!(
        found_count == texts.len(),
        "{directory:?} lacks some of the unredacted {texts:?}"
    );
    Ok(())
}

pub(super) fn run_erasure_client(workload: &Workload, mut random: StdRng) -> Result<()> {
    while workload.is_running() {
        // A fault can fail any command that needs the cluster. Such a round records nothing.
        let kind = SecretKind::SharedBlob;
        if let Ok(secret) = Secret::upload(workload, kind, COMMAND_TIMEOUT, &mut random) {
            check_presence(
                &secret.threads[1].1.join(".cdg"),
                std::slice::from_ref(&secret),
            )?;
            let _ = secret.redact_and_search();
            remove_directory(&secret.directory)?;
        }
        std::thread::sleep(Duration::from_millis(random.random_range(0..4000)));
    }
    Ok(())
}
