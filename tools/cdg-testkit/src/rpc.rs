//! A JSON-RPC client for one `cdg rpc` child process.

use std::collections::{HashMap, VecDeque};
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;

use serde_json::{Value, json};

use crate::endpoint::clear_client_environment;
use crate::{DEFAULT_TIMEOUT, Endpoint, Error, Result, wait_until};

/// Exceeds any `timeout_ms` that a caller gives to `sync`, so that only a hang reaches it.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(900);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RequestId(u64);

/// A running `cdg rpc` process. Dropping it sends SIGKILL.
pub struct RpcProcess {
    child: Child,
    output_lines: Receiver<String>,
    request_count: u64,
    responses: HashMap<RequestId, Value>,
    notifications: VecDeque<Value>,
}

impl RpcProcess {
    /// Starts `cdg rpc`. Without an `endpoint`, the process can only work offline.
    pub fn start(
        binary: impl AsRef<Path>,
        store: &Path,
        thread: &str,
        endpoint: Option<&Endpoint>,
    ) -> Result<Self> {
        let mut command = Command::new(binary.as_ref());
        command
            .args(["rpc", "--thread", thread, "--store"])
            .arg(store);
        match endpoint {
            Some(endpoint) => endpoint.apply_to(&mut command),
            None => clear_client_environment(&mut command),
        }
        Self::start_command(&mut command)
    }

    /// Starts a `cdg rpc` command line that the caller has prepared.
    pub fn start_command(command: &mut Command) -> Result<Self> {
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .map_err(Error::wrap_io("start cdg rpc"))?;
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let (sender, output_lines) = mpsc::channel();
        std::thread::spawn(move || {
            output
                .lines()
                .map_while(|line| line.ok())
                .try_for_each(|line| sender.send(line))
        });
        Ok(Self {
            child,
            output_lines,
            request_count: 0,
            responses: HashMap::new(),
            notifications: VecDeque::new(),
        })
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    /// Sends a request and returns its `result`.
    pub fn call(&mut self, method: &str, params: Value) -> Result<Value> {
        let id = self.send_request(method, params)?;
        self.wait_for_response(id)
    }

    /// Sends a request without waiting for the response.
    pub fn send_request(&mut self, method: &str, params: Value) -> Result<RequestId> {
        self.request_count += 1;
        let mut request = json!({"jsonrpc": "2.0", "id": self.request_count, "method": method});
        request["params"] = params;
        let mut line = serde_json::to_vec(&request)?;
        line.push(b'\n');
        let input = self.child.stdin.as_mut().expect("stdin is piped");
        input.write_all(&line).map_err(|error| match error.kind() {
            std::io::ErrorKind::BrokenPipe => self.wait_for_exit(),
            _ => Error::wrap_io("write a request to cdg rpc")(error),
        })?;
        Ok(RequestId(self.request_count))
    }

    pub fn wait_for_response(&mut self, id: RequestId) -> Result<Value> {
        let mut response = loop {
            match self.responses.remove(&id) {
                Some(response) => break response,
                None => self.receive_line(RESPONSE_TIMEOUT)?,
            }
        };
        let read_string = |value: &Value| value.as_str().unwrap_or_default().to_owned();
        assert_ne!(
            response.get("result").is_some(),
            response.get("error").is_some(),
            "a response must have either a result or an error"
        );
        match response.get("error") {
            Some(error) => Err(Error::Rpc {
                kind: read_string(&error["data"]["kind"]),
                message: read_string(&error["message"]),
            }),
            None => Ok(response["result"].take()),
        }
    }

    /// Returns the oldest unread notification, with its `method` and `params`.
    pub fn wait_for_notification(&mut self, timeout: Duration) -> Result<Value> {
        loop {
            match self.notifications.pop_front() {
                Some(notification) => return Ok(notification),
                None => self.receive_line(timeout)?,
            }
        }
    }

    /// Sends SIGKILL and reaps the process.
    pub fn kill(self) {
        drop(self);
    }

    /// Closes standard input and expects exit status 0.
    pub fn close(mut self) -> Result<()> {
        drop(self.child.stdin.take());
        let status = wait_until("cdg rpc exits", DEFAULT_TIMEOUT, || {
            self.child.try_wait().ok()?
        })?;
        if status.success() {
            return Ok(());
        }
        Err(Error::CommandFailed {
            command: "cdg rpc".to_owned(),
            status,
            stderr: String::new(),
        })
    }

    /// Returns `RpcClosed` with the exit status.
    fn wait_for_exit(&mut self) -> Error {
        // `wait` would drop stdin, on which a later request must fail.
        let stdin = self.child.stdin.take();
        let status = self.child.wait();
        self.child.stdin = stdin;
        Error::RpcClosed {
            pid: self.child.id(),
            status: status.map_or_else(|error| error.to_string(), |status| status.to_string()),
        }
    }

    fn receive_line(&mut self, timeout: Duration) -> Result<()> {
        let line = self
            .output_lines
            .recv_timeout(timeout)
            .map_err(|error| match error {
                RecvTimeoutError::Timeout => Error::Timeout {
                    description: "cdg rpc writes a line".to_owned(),
                    timeout,
                },
                RecvTimeoutError::Disconnected => self.wait_for_exit(),
            })?;
        let message: Value = serde_json::from_str(&line)?;
        match message["id"].as_u64() {
            Some(id) => drop(self.responses.insert(RequestId(id), message)),
            None => self.notifications.push_back(message),
        }
        Ok(())
    }
}

impl Drop for RpcProcess {
    fn drop(&mut self) {
        // Both calls fail only when the process has already been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
