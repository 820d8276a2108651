//! Child processes of `cdg-bench` that answer with one JSON value a line.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::Serialize;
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

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn send_value(&mut self, value: &impl Serialize) -> Result<()> {
        let input = self.child.stdin.as_mut().expect("stdin is piped");
        let line = serde_json::to_string(value)? + "\n";
        input
            .write_all(line.as_bytes())
            .context("cannot write to a worker process")
    }

    pub fn read_value<T: DeserializeOwned>(&mut self, timeout: Duration) -> Result<T> {
        let pid = self.child.id();
        self.poll_value(timeout)?
            .with_context(|| format!("worker process {pid} did not answer within {timeout:?}"))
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

/// A worker's input from its parent process. The worker exits when the parent does.
pub struct Parent(Receiver<String>);

impl Parent {
    pub fn connect() -> Self {
        let (sender, lines) = mpsc::channel();
        std::thread::spawn(move || {
            let mut input = std::io::stdin().lines().map_while(Result::ok);
            if input.try_for_each(|line| sender.send(line)).is_ok() {
                std::process::exit(1);
            }
        });
        Self(lines)
    }

    pub fn read_value<T: DeserializeOwned>(&self) -> Result<T> {
        Ok(serde_json::from_str(&self.0.recv()?)?)
    }
}
