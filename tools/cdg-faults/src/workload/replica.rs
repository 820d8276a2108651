//! A `cdg rpc` process whose every request and response is recorded.

use std::fs::File;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use cdg_testkit::{Endpoint, Error, RpcProcess, Signal, run_json_command, send_signal};
use serde_json::{Value, json};

use super::{Thread, Workload};
use crate::history::{
    Access, Action, Call, Outcome, ProcessId, StoreId, get_string, list_elements,
};

/// The timeout of a read that fetches pending message text.
const FETCH_TIMEOUT_MS: u64 = 300;

pub(super) struct Replica<'a> {
    pub workload: &'a Workload<'a>,
    pub thread: &'a Thread,
    pub store: StoreId,
    /// The latest message of this process, which causes its edits.
    pub cause: Option<Value>,
    id: ProcessId,
    process: RpcProcess,
}

/// Converts an RPC error of `kind`, which the checker will judge, to `None`.
pub(super) fn allow_error<T>(kind: &str, result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.downcast_ref().and_then(Error::get_rpc_kind) == Some(kind) => Ok(None),
        result => result.map(Some),
    }
}

impl<'a> Replica<'a> {
    pub fn start(
        workload: &'a Workload,
        thread: &'a Thread,
        store: StoreId,
        endpoint: &Endpoint,
        access: Access,
    ) -> Result<Self> {
        let id = workload.create_id();
        workload.recorder.record_instant(
            Some(&thread.name),
            Action::StartProcess {
                process: id,
                store,
                access,
                shared_writer: workload.find_shared_writer(endpoint),
            },
        );
        let log_path = workload.options.directory.join("clients.log");
        let mut command = Command::new(&workload.options.binary);
        command
            .args(["rpc", "--thread", &thread.name, "--store"])
            .arg(workload.get_store_directory(store));
        endpoint
            .apply_to(command.stderr(File::options().create(true).append(true).open(log_path)?));
        let process = RpcProcess::start_command(&mut command)?;
        Ok(Self {
            workload,
            thread,
            store,
            cause: None,
            id,
            process,
        })
    }

    pub fn call(&mut self, method: &str, params: Value) -> Result<Value> {
        self.call_with_interference(method, params, |_| {})
    }

    /// Runs `interfere` with the PID between sending the request and reading the response.
    pub fn call_with_interference(
        &mut self,
        method: &str,
        params: Value,
        interfere: impl FnOnce(u32),
    ) -> Result<Value> {
        let start_us = self.workload.recorder.create_timestamp();
        let request = self.process.send_request(method, params.clone());
        interfere(self.process.get_pid());
        let result = request.and_then(|request| self.process.wait_for_response(request));
        self.record_result(start_us, method, params, result)
    }

    /// Sends the request, runs `interfere` with the PID, and sends SIGKILL. A response that was
    /// already written still counts.
    pub fn kill_during_call(
        &mut self,
        method: &str,
        params: Value,
        interfere: impl FnOnce(u32),
    ) -> Result<()> {
        let start_us = self.workload.recorder.create_timestamp();
        let request = self.process.send_request(method, params.clone())?;
        interfere(self.process.get_pid());
        send_signal(self.process.get_pid(), Signal::Kill);
        match self.process.wait_for_response(request) {
            Err(Error::RpcClosed { .. }) => {
                self.record_call(start_us, method, params, Outcome::Unknown)
            }
            result => drop(self.record_result(start_us, method, params, result)?),
        }
        Ok(())
    }

    pub fn close_process(mut self) -> Result<()> {
        // A live replica would otherwise wait for its acknowledgements, and fail without them.
        self.process.call("disconnect", json!({}))?;
        Ok(self.process.close()?)
    }

    pub fn destroy_store(self) -> Result<()> {
        self.process.kill();
        self.workload.destroy_store(self.thread, self.store)
    }

    pub fn get_head(&mut self) -> Result<Value> {
        Ok(self.call("get_status", json!({}))?["version"].take())
    }

    /// Syncs, and then reads the status, which exposes a stale sync.
    pub fn sync_thread(&mut self, timeout: Duration) -> Result<Value> {
        self.call("sync", json!({"timeout_ms": timeout.as_millis() as u64}))?;
        self.get_head()
    }

    /// Returns the head of each branch, between two reads of the delta count. Ends on `main`.
    pub fn list_heads(&mut self) -> Result<Vec<Value>> {
        self.get_head()?;
        let mut heads = Vec::new();
        for branch in list_elements(&self.call("list_branches", json!({}))?["branches"]) {
            heads.push(self.switch_branch(get_string(branch))?);
        }
        self.switch_branch("main")?;
        self.get_head()?;
        Ok(heads)
    }

    pub fn switch_branch(&mut self, branch: &str) -> Result<Value> {
        Ok(self.call("switch_branch", json!({"branch": branch}))?["version"].take())
    }

    pub fn read_state(&mut self, version: &Value) -> Result<()> {
        for (path, _) in self.read_files(version)? {
            self.call("blame_file", json!({"path": path, "version": version}))?;
        }
        self.call("list_comments", json!({"version": version}))?;
        // Equal messages before and after the hash show that no redaction arrived in between.
        for method in [
            "list_conflicts",
            "list_messages",
            "get_state_hash",
            "list_messages",
        ] {
            let params = json!({"version": version, "timeout_ms": FETCH_TIMEOUT_MS});
            if allow_error("unavailable", self.call(method, params))?.is_none() {
                break;
            }
        }
        Ok(())
    }

    /// Unlike a listing, this shows the other messages when a restore has lost the text of one.
    pub fn read_each_message(&mut self) -> Result<()> {
        for message in self.thread.messages.lock().iter() {
            let result = self.call("get_message", json!({"message": message}));
            allow_error("not_found", allow_error("unavailable", result))?;
        }
        Ok(())
    }

    pub fn read_state_if_stored(&mut self, version: &Value) -> Result<()> {
        allow_error("not_found", self.read_state(version)).map(drop)
    }

    pub fn read_head_state(&mut self) -> Result<Value> {
        let head = self.get_head()?;
        self.read_state(&head)?;
        self.thread.observed_versions.lock().push(head.clone());
        Ok(head)
    }

    pub fn verify_store(&mut self) -> Result<()> {
        // The response shows that the process has created its store.
        self.get_head()?;
        self.run_store_command("verify", &[], json!({})).map(drop)
    }

    /// Runs an offline command on the store, and records it as a call with `params`.
    pub fn run_store_command(
        &mut self,
        name: &str,
        arguments: &[&str],
        params: Value,
    ) -> Result<Value> {
        let mut command = Command::new(&self.workload.options.binary);
        command
            .env_remove("CDG_SERVER")
            .args([name, "--json", "--store"]);
        command
            .arg(self.workload.get_store_directory(self.store))
            .args(arguments);
        let start_us = self.workload.recorder.create_timestamp();
        let result = run_json_command(&mut command);
        self.record_result(start_us, name, params, result)
    }

    fn record_result(
        &self,
        start_us: u64,
        method: &str,
        params: Value,
        result: cdg_testkit::Result<Value>,
    ) -> Result<Value> {
        let outcome = match &result {
            Ok(value) => Outcome::Result(value.clone()),
            Err(error) => Outcome::Error {
                kind: error.get_rpc_kind().unwrap_or("process_failure").to_owned(),
                message: error.to_string(),
            },
        };
        self.record_call(start_us, method, params, outcome);
        result.with_context(|| {
            format!(
                "{method} failed in process {} on store {}",
                self.id, self.store
            )
        })
    }

    fn record_call(&self, start_us: u64, method: &str, params: Value, outcome: Outcome) {
        let call = Call {
            process: self.id,
            method: method.to_owned(),
            params,
            outcome,
        };
        self.workload.recorder.record_interval(
            start_us,
            Some(&self.thread.name),
            Action::Call(call),
        );
    }
}
