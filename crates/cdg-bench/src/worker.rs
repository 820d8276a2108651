//! Child processes of `cdg-bench` that answer with one JSON value a line.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;

/// A child process. Dropping it kills the process.
pub struct Worker {
    child: Child,
    lines: Receiver<String>,
}

/// Returns a command that runs `subcommand` of this program with `thread_count` engine threads.
pub fn create_worker_command(subcommand: &str, thread_count: usize) -> Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command
        .arg(subcommand)
        .env("RAYON_NUM_THREADS", thread_count.to_string());
    Ok(command)
}

impl Worker {
    pub fn spawn(command: &mut Command) -> Result<Self> {
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().context("cannot start a worker process")?;
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            output
                .lines()
                .map_while(Result::ok)
                .try_for_each(|line| sender.send(line))
        });
        Ok(Self { child, lines })
    }

    /// Returns the next value, or `None` when none arrives within `timeout`.
    pub fn poll_value<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<Option<T>> {
        match self.lines.recv_timeout(timeout) {
            Ok(line) => Ok(Some(serde_json::from_str(&line)?)),
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => {
                bail!(
                    "worker process {} failed: {}",
                    self.child.id(),
                    self.child.wait()?
                )
            }
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // Both calls fail only when the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
