//! Runs cells in `cdg` processes with one engine thread, and verifies their answers.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use cdg_testkit::{RpcProcess, post_json};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::digest::compute_hash;
use crate::report::{measure_time, round_figure};
use crate::system;
use crate::target::Target;

pub const THREAD: &str = "bench/commands";
/// Longer strings are compared by their hashes.
const MAX_STRING_BYTES: usize = 200;

pub struct Cell {
    /// It starts with the method or the command.
    pub name: String,
    pub request: Value,
    /// The answer may have further fields.
    pub expected: Value,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Sample {
    pub time_ms: f64,
    pub cpu_ms: f64,
    pub peak_memory_mib: f64,
}

/// A process that answers many calls.
pub trait Server {
    fn get_pid(&self) -> u32;
    fn call_method(&mut self, method: &str, request: Value) -> Result<Value>;
}

pub struct Viewer {
    process: Child,
    address: String,
    token: String,
}

pub struct Runner {
    pub target: Target,
    pub program: PathBuf,
    pub cpu_limit_s: u64,
}

impl Server for RpcProcess {
    fn get_pid(&self) -> u32 {
        RpcProcess::get_pid(self)
    }

    fn call_method(&mut self, method: &str, request: Value) -> Result<Value> {
        Ok(self.call(method, request)?)
    }
}

impl Server for Viewer {
    fn get_pid(&self) -> u32 {
        self.process.id()
    }

    fn call_method(&mut self, _: &str, request: Value) -> Result<Value> {
        let response = post_json(&self.address, "/api/query", &self.token, &request)?;
        ensure!(
            response.status == 200,
            "status {}: {}",
            response.status,
            response.body
        );
        Ok(serde_json::from_str(&response.body)?)
    }
}

impl Drop for Viewer {
    fn drop(&mut self) {
        // It fails only when the process has already been reaped.
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

pub fn abridge_value(value: Value) -> Value {
    match value {
        Value::String(text) if text.len() > MAX_STRING_BYTES => {
            format!("{} bytes with hash {}", text.len(), compute_hash(&text)).into()
        }
        Value::Array(items) => items.into_iter().map(abridge_value).collect(),
        Value::Object(fields) => fields
            .into_iter()
            .map(|(name, value)| (name, abridge_value(value)))
            .collect(),
        value => value,
    }
}

fn verify_value(expected: &Value, actual: &Value) -> Result<()> {
    match (expected, actual) {
        (Value::Object(fields), Value::Object(_)) => fields.iter().try_for_each(|(name, value)| {
            verify_value(value, &actual[name]).with_context(|| format!("field {name:?}"))
        }),
        (Value::Array(expected), Value::Array(actual)) if expected.len() == actual.len() => {
            expected
                .iter()
                .zip(actual)
                .try_for_each(|(expected, actual)| verify_value(expected, actual))
        }
        _ if expected == actual => Ok(()),
        _ => bail!(
            "expected {:.300}, got {:.300}",
            expected.to_string(),
            actual.to_string()
        ),
    }
}

/// Replaces `{n}` in the short strings of `value`.
fn insert_repetition(value: &Value, repetition: usize) -> Value {
    match value {
        Value::String(text) if text.len() <= MAX_STRING_BYTES => {
            text.replace("{n}", &repetition.to_string()).into()
        }
        Value::Array(items) => items
            .iter()
            .map(|item| insert_repetition(item, repetition))
            .collect(),
        Value::Object(fields) => fields
            .iter()
            .map(|(name, value)| (name, insert_repetition(value, repetition)))
            .collect(),
        value => value.clone(),
    }
}

impl Cell {
    pub fn new(name: &str, request: Value, expected: Value) -> Self {
        Self {
            name: name.to_owned(),
            request,
            expected: abridge_value(expected),
        }
    }

    /// Returns the samples of a first process, of a second one, and of a further call to the second.
    pub fn measure_calls<S: Server>(
        &self,
        start_server: impl Fn() -> Result<S>,
    ) -> Result<Vec<Sample>> {
        let method = self.name.split(' ').next().unwrap_or_default();
        let (mut samples, mut warm_server) = (Vec::new(), None::<S>);
        for repetition in 0..3 {
            let request = insert_repetition(&self.request, repetition);
            let start_cpu_ms = warm_server
                .as_ref()
                .map_or(0.0, |server| system::get_process_cpu_ms(server.get_pid()));
            let ((server, answer), time_ms) = measure_time(|| {
                let mut server = warm_server.take().map_or_else(&start_server, Ok)?;
                server
                    .call_method(method, request)
                    .map(|answer| (server, answer))
            })?;
            samples.push(Sample {
                time_ms: round_figure(time_ms),
                cpu_ms: round_figure(system::get_process_cpu_ms(server.get_pid()) - start_cpu_ms),
                peak_memory_mib: system::get_peak_memory_mib(server.get_pid()).unwrap_or_default(),
            });
            verify_value(
                &insert_repetition(&self.expected, repetition),
                &abridge_value(answer),
            )?;
            warm_server = (repetition == 1).then_some(server);
        }
        Ok(samples)
    }
}

impl Runner {
    /// As [`Target::create_command`], with one engine thread and the CPU limit.
    pub fn create_command(&self, program: impl AsRef<std::ffi::OsStr>) -> Command {
        let mut command = self.target.create_command(program);
        command.env("RAYON_NUM_THREADS", "1");
        let limit = libc::rlimit {
            rlim_cur: self.cpu_limit_s,
            rlim_max: self.cpu_limit_s,
        };
        // SAFETY: `setrlimit` is async-signal-safe, and `limit` is valid during the call.
        unsafe {
            command.pre_exec(move || {
                libc::setrlimit(libc::RLIMIT_CPU, &limit);
                Ok(())
            })
        };
        command
    }

    pub fn start_rpc(&self, store: &str) -> Result<RpcProcess> {
        let arguments = ["rpc", "--thread", THREAD, "--store", store];
        Ok(RpcProcess::start_command(
            self.create_command(&self.program).args(arguments),
        )?)
    }

    pub fn start_viewer(&self, store: &str) -> Result<Viewer> {
        let mut command = self.create_command(&self.program);
        command
            .args(["web", "--port=0", "--store", store])
            .stdout(Stdio::piped())
            .stderr(Stdio::null());
        let (mut process, mut url) = (command.spawn()?, String::new());
        BufReader::new(process.stdout.take().expect("stdout is piped")).read_line(&mut url)?;
        Ok(Viewer {
            process,
            address: url.split('/').nth(2).unwrap_or_default().to_owned(),
            token: url
                .trim()
                .split(['#', '&'])
                .find_map(|part| part.strip_prefix("token="))
                .unwrap_or_default()
                .to_owned(),
        })
    }

    /// Runs the command of `cell` to its end.
    pub fn measure_command(&self, cell: &Cell, repetition: usize) -> Result<Sample> {
        let (scratch, request) = (
            &self.target.scratch,
            insert_repetition(&cell.request, repetition),
        );
        let directory = scratch.join(request["directory"].as_str().unwrap_or("checkout"));
        if let Some(path) = request["new_file"].as_str() {
            fs::write(directory.join(path), "text\n")?;
        }
        fs::write(
            scratch.join("input"),
            request["input"].as_str().unwrap_or_default(),
        )?;
        let mut command = self.create_command(std::env::current_exe()?);
        command
            .arg("measure-process")
            .arg(scratch.join("sample"))
            .arg(&self.program);
        command.args(request["arguments"].as_str().unwrap_or_default().split(' '));
        for (name, value) in request["environment"].as_object().into_iter().flatten() {
            command.env(name, value.as_str().unwrap_or_default());
        }
        let output = command
            .current_dir(directory)
            .stdin(File::open(scratch.join("input"))?)
            .output()?;
        ensure!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
        match insert_repetition(&cell.expected, repetition) {
            Value::String(text) => ensure!(
                String::from_utf8(output.stdout)?.contains(&text),
                "the output lacks {text:?}"
            ),
            expected => verify_value(
                &expected,
                &abridge_value(serde_json::from_slice(&output.stdout)?),
            )?,
        }
        Ok(serde_json::from_slice(&fs::read(scratch.join("sample"))?)?)
    }
}

/// Runs `command`, and writes its [`Sample`] to `sample_path`. A child's peak memory starts at that of
/// its parent, so this runs in a small process of its own.
pub fn measure_process(sample_path: &std::path::Path, command: &[String]) -> Result<()> {
    let (status, time_ms) =
        measure_time(|| Ok(Command::new(&command[0]).args(&command[1..]).status()?))?;
    ensure!(status.success(), "the command ended with {status}");
    let unit_shift = if cfg!(target_os = "macos") { 20 } else { 10 };
    let sample = Sample {
        time_ms: round_figure(time_ms),
        cpu_ms: round_figure(system::get_child_cpu_ms()),
        peak_memory_mib: (system::get_child_usage().ru_maxrss >> unit_shift) as f64,
    };
    Ok(fs::write(sample_path, json!(sample).to_string())?)
}
