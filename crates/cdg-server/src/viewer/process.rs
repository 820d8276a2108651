//! The node's handle on one viewer worker.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use cdg_client::ErrorKind;
use cdg_protocol::ThreadName;
use cdg_web::{JsonResponse, Query, WebError};
use tempfile::TempDir;

use super::wire::{THREAD_DELETED_EXIT_CODE, WorkerSettings, read_response, write_json_line};
use crate::budget::ByteBudget;
use crate::config::Config;

/// A worker that takes longer than this for one query is killed.
const QUERY_TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps an open page from downloading a failing thread in a loop.
const RESTART_DELAY: Duration = Duration::from_secs(5);

pub(super) struct WorkerProcess {
    thread: ThreadName,
    child: Child,
    state: State,
}

enum State {
    Running {
        socket: UnixStream,
        _store_directory: TempDir,
    },
    Stopped {
        error: WebError,
        stop_time: Instant,
    },
}

impl WorkerProcess {
    /// Runs `command`, with a new store in `directory`.
    pub fn start(
        mut command: Command,
        config: &Config,
        directory: &Path,
        thread: &ThreadName,
    ) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let store_directory = TempDir::new_in(directory)?;
        let (mut socket, worker_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(QUERY_TIMEOUT))?;
        socket.set_write_timeout(Some(QUERY_TIMEOUT))?;
        let settings = WorkerSettings {
            config: config.clone(),
            rotated_secrets: config.rotated_secrets.clone(),
            thread: thread.to_string(),
            store_directory: store_directory.path().to_owned(),
        };
        write_json_line(&mut socket, &settings)?;
        let child = command
            .stdin(OwnedFd::from(worker_socket.try_clone()?))
            .stdout(OwnedFd::from(worker_socket))
            // A panic message can quote the thread's text, which must not reach the node's log.
            .stderr(Stdio::null())
            // SIGINT from a terminal would end the worker before it has deleted its store.
            .process_group(0)
            .spawn()?;
        tracing::info!(%thread, worker_pid = child.id(), "started a viewer process");
        Ok(Self {
            thread: thread.clone(),
            child,
            state: State::Running {
                socket,
                _store_directory: store_directory,
            },
        })
    }

    pub fn run_query(
        &mut self,
        query: &Query,
        response_budget: &ByteBudget,
    ) -> Result<JsonResponse, WebError> {
        match &mut self.state {
            State::Running { socket, .. } => write_json_line(socket, query)
                .and_then(|()| read_response(socket, response_budget))
                .map_err(|_| self.record_failure()),
            State::Stopped { error, .. } => Err(error.clone()),
        }
    }

    /// Also reaps a worker that has exited, which deletes its store.
    pub fn is_restart_due(&mut self) -> bool {
        if let State::Stopped { stop_time, .. } = self.state {
            return stop_time.elapsed() >= RESTART_DELAY;
        }
        if !matches!(self.child.try_wait(), Ok(None)) {
            self.record_failure();
        }
        false
    }

    /// Ends the worker, and returns the error with which its queries fail until the restart.
    fn record_failure(&mut self) -> WebError {
        let error = match self.kill_child() {
            Ok(status) if status.code() == Some(THREAD_DELETED_EXIT_CODE) => {
                let message = format!("thread {} was deleted", self.thread);
                WebError::new(ErrorKind::NotFound, message)
            }
            result => {
                let status = result.map_or_else(|error| error.to_string(), |code| code.to_string());
                tracing::warn!(thread = %self.thread, status, "a viewer process failed");
                let message = format!(
                    "the thread's viewer process failed ({status}); it may have exceeded \
                     viewer_memory_mib or the query timeout of {QUERY_TIMEOUT:?}"
                );
                WebError::new(ErrorKind::Unavailable, message)
            }
        };
        self.state = State::Stopped {
            error: error.clone(),
            stop_time: Instant::now(),
        };
        error
    }

    fn kill_child(&mut self) -> io::Result<ExitStatus> {
        self.child.kill()?;
        self.child.wait()
    }
}

impl Drop for WorkerProcess {
    /// Runs before the store directory is deleted, so that no writer recreates a file in it.
    fn drop(&mut self) {
        self.kill_child().ok();
    }
}
