//! The node's handle on one viewer worker.

use std::io;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use cdg_client::ErrorKind;
use cdg_web::{JsonResponse, WebError};
use cdg_wire::ThreadName;

use super::wire::{THREAD_DELETED_EXIT_CODE, UserQuery, read_response};
use crate::budget::ByteBudget;
use crate::config::Config;
use crate::worker::{WorkerHandle, write_json_line};

/// A worker that takes longer than this for one query is killed.
const QUERY_TIMEOUT: Duration = Duration::from_secs(120);
/// Keeps an open page from downloading a failing thread in a loop.
const RESTART_DELAY: Duration = Duration::from_secs(5);

pub(super) struct WorkerProcess {
    thread: ThreadName,
    state: State,
}

enum State {
    Running(WorkerHandle),
    Stopped { error: WebError, stop_time: Instant },
}

impl WorkerProcess {
    /// Runs `command`, with a new store in `directory`.
    pub fn start(
        command: Command,
        config: &Config,
        directory: &Path,
        thread: &ThreadName,
    ) -> io::Result<Self> {
        let handle = WorkerHandle::start(command, config, directory, thread, QUERY_TIMEOUT)?;
        tracing::info!(%thread, worker_pid = handle.child.id(), "started a viewer process");
        Ok(Self {
            thread: thread.clone(),
            state: State::Running(handle),
        })
    }

    /// Returns whether the worker's files are known to lack all text that was erased before the call.
    pub fn finish_erasures(&mut self, response_budget: &ByteBudget) -> bool {
        self.run_query(None, response_budget)
            .is_ok_and(|response| response.status.is_success())
            || matches!(self.state, State::Stopped { .. })
    }

    pub fn run_query(
        &mut self,
        query: Option<&UserQuery>,
        response_budget: &ByteBudget,
    ) -> Result<JsonResponse, WebError> {
        match &mut self.state {
            State::Running(WorkerHandle { socket, .. }) => write_json_line(socket, &query)
                .and_then(|()| read_response(socket, response_budget))
                .map_err(|_| self.record_failure()),
            State::Stopped { error, .. } => Err(error.clone()),
        }
    }

    /// Also reaps a worker that has exited, which deletes its store.
    pub fn is_restart_due(&mut self) -> bool {
        let handle = match &mut self.state {
            State::Running(handle) => handle,
            State::Stopped { stop_time, .. } => return stop_time.elapsed() >= RESTART_DELAY,
        };
        if !matches!(handle.child.try_wait(), Ok(None)) {
            self.record_failure();
        }
        false
    }

    /// Ends the worker, and returns the error with which its queries fail until the restart.
    fn record_failure(&mut self) -> WebError {
        let handle = match &mut self.state {
            State::Running(handle) => handle,
            State::Stopped { error, .. } => return error.clone(),
        };
        let error = match handle.kill_child() {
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
}
