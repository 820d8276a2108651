//! A storm's replica as a working directory with `cdg watch`.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use cdg_client::{Replica, Store};
use cdg_graph::{DeltaId, Frontier};
use cdg_testkit::{run_command, run_json_command, terminate_with_parent};
use cdg_worktree::Layout;
use serde_json::Value;

use super::client::{STATUS_INTERVAL, Status, StormClient};
use super::input::Description;
use crate::digest::compute_text_digest;
use crate::scratch::list_files;
use crate::target::{AUTHOR, STEP_TIMEOUT, Target};
use crate::worker::Worker;

pub struct WatchClient {
    program: PathBuf,
    layout: Layout,
    store: Store,
    watcher: Worker,
}

/// Clones `thread` into `root`, calls `save_backlog` with its store's directory, and writes the
/// resulting files.
pub fn prepare_directory(
    program: &Path,
    target: &Target,
    thread: &str,
    root: &Path,
    save_backlog: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    let mut clone = Command::new(program);
    target.endpoint.apply_to(&mut clone);
    run_command(
        clone
            .env_remove("CDG_CACHE")
            .args(["clone", thread])
            .arg(root),
    )?;
    save_backlog(&Layout::discover(root)?.get_store_directory())?;
    let mut offline_watcher = Command::new(program);
    offline_watcher
        .env_clear()
        .env("HOME", root)
        .current_dir(root);
    run_command(offline_watcher.args(["watch", "--idle-timeout", "1"]))?;
    Ok(())
}

impl WatchClient {
    pub fn open(program: &Path, root: &Path) -> Result<Self> {
        let layout = Layout::discover(root)?;
        // The shell gives the watcher its process ID before the start.
        let mut command = Command::new("sh");
        command.args(["-c", r#"read -r line && exec "$0" watch --json"#]);
        terminate_with_parent(&mut command);
        Ok(Self {
            program: program.to_owned(),
            store: Store::open_existing(&layout.get_store_directory())?,
            layout,
            watcher: Worker::spawn(command.arg(program).current_dir(root))?,
        })
    }

    fn compute_disk_digest(&self) -> Result<u64> {
        let (root, mut digest) = (self.layout.get_root(), 0u64);
        for path in list_files(root)? {
            if !path.starts_with(self.layout.get_repository_directory()) {
                let name = path.strip_prefix(root)?.to_string_lossy().into_owned();
                let text = std::fs::read_to_string(path)?;
                digest = digest.wrapping_add(compute_text_digest([(&name[..], &text[..])]));
            }
        }
        Ok(digest)
    }

    fn wait_for_update(&mut self) -> Result<()> {
        while self.watcher.read_value::<Value>(STEP_TIMEOUT)?["event"] != "updated" {}
        Ok(())
    }
}

impl StormClient for WatchClient {
    fn get_pid(&self) -> u32 {
        self.watcher.get_pid()
    }

    fn connect(&mut self) -> Result<()> {
        self.watcher.send_value(&())
    }

    fn wait_for_change(&mut self) -> Result<()> {
        std::thread::sleep(STATUS_INTERVAL);
        Ok(())
    }

    fn get_status(&mut self) -> Result<Status> {
        Status::from_store(&self.store)
    }

    /// Waits until the disk has the expected text. The other methods need no version.
    fn verify_files(&mut self, expected: &Description) -> Result<Frontier> {
        loop {
            while self.watcher.poll_value::<Value>(Duration::ZERO)?.is_some() {}
            // A file can disappear while the watcher writes.
            let digest = self.compute_disk_digest();
            if digest.is_ok_and(|digest| digest.to_string() == expected.text_digest) {
                return Ok(Frontier::default());
            }
            self.wait_for_update()
                .context("a directory has wrong text")?;
        }
    }

    fn read_cause(&mut self, _: &[DeltaId], path: &str, offset: u64) -> Result<String> {
        let root = self.layout.get_root();
        let text = std::fs::read_to_string(root.join(path))?;
        let (mut line, mut column) = (1, 1);
        for character in text.chars().take(offset as usize) {
            (line, column) = if character == '\n' {
                (line + 1, 1)
            } else {
                (line, column + 1)
            };
        }
        let mut command = Command::new(&self.program);
        command.args(["blame", "--json", &format!("{path}:{line}:{column}")]);
        let blame = run_json_command(command.current_dir(root))?;
        let text = blame["messages"][0]["text"].as_str();
        Ok(text
            .with_context(|| format!("{blame} has no message text"))?
            .to_owned())
    }

    fn flush_store(&mut self) -> Result<()> {
        // Opening a store fsyncs the commits of other processes.
        Ok(Store::open_existing(&self.layout.get_store_directory())?.flush()?)
    }

    fn compute_state_hash(&mut self, _: &[DeltaId]) -> Result<String> {
        let mut replica = Replica::from_store(self.store.clone(), AUTHOR)?;
        let head = replica.get_head()?;
        Ok(replica.read()?.compute_state_hash(&head)?.to_string())
    }

    /// An edit would go to `main`, and change the files that the other directories verify.
    fn prepend_text(&mut self, _: &str, _: &str, _: &str) -> Result<Option<String>> {
        Ok(None)
    }
}
