//! Child processes that merge threads in temporary stores, so that a merge which panics, never ends
//! or exhausts memory cannot stop the node.
//!
//! The node sends one JSON line of [`WorkerSettings`], and then one for each request.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use cdg_client::SpaceCheck;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use crate::config::{Config, MIB};
use crate::secret::MemberSecrets;

/// Returns a command that runs one kind of worker.
pub type WorkerCommandFactory = Box<dyn Fn() -> Command + Send + Sync>;

#[derive(Serialize, Deserialize)]
pub(crate) struct WorkerSettings<T> {
    pub config: Config,
    /// That field of `config`, which its serialized form omits.
    rotated_secrets: Option<MemberSecrets>,
    pub store_directory: PathBuf,
    pub argument: T,
}

impl<T> WorkerSettings<T> {
    /// Returns the check that keeps a temporary store away from the node's disk reserve.
    pub fn create_space_check(&self) -> SpaceCheck {
        let (directory, storage) = (
            self.store_directory.clone(),
            self.config.create_node_config().storage,
        );
        Arc::new(move |byte_count| {
            rustix::fs::statvfs(&directory).is_ok_and(|status| {
                let [total_bytes, free_bytes] = [status.f_blocks, status.f_bavail]
                    .map(|count| count.saturating_mul(status.f_frsize));
                // Some virtual file systems report no size.
                total_bytes == 0
                    || free_bytes >= byte_count + storage.compute_min_free_bytes(total_bytes)
            })
        })
    }
}

/// The node's handle on a worker.
pub(crate) struct WorkerHandle {
    pub socket: UnixStream,
    pub child: Child,
    _store_directory: TempDir,
}

impl WorkerHandle {
    /// Runs `command`, with a new store in `directory`. `timeout` limits each use of the socket.
    pub fn start(
        mut command: Command,
        config: &Config,
        directory: &Path,
        argument: impl Serialize,
        timeout: Duration,
    ) -> io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let store_directory = TempDir::new_in(directory)?;
        let (mut socket, worker_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        let settings = WorkerSettings {
            config: config.clone(),
            rotated_secrets: config.rotated_secrets.clone(),
            store_directory: store_directory.path().to_owned(),
            argument,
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
        Ok(Self {
            socket,
            child,
            _store_directory: store_directory,
        })
    }

    pub fn kill_child(&mut self) -> io::Result<ExitStatus> {
        self.child.kill()?;
        self.child.wait()
    }
}

impl Drop for WorkerHandle {
    /// Runs before the store directory is deleted, so that no writer recreates a file in it.
    fn drop(&mut self) {
        self.kill_child().ok();
    }
}

/// Deletes the stores that the workers of an earlier node process left in `directory`.
pub(crate) fn remove_old_stores(directory: &Path) {
    // An earlier worker may still be writing there, which must not keep the node from starting.
    if directory.exists()
        && let Err(error) = std::fs::remove_dir_all(directory)
    {
        tracing::warn!(%error, ?directory, "failed to delete old temporary stores");
    }
}

pub(crate) fn write_json_line(output: &mut impl Write, value: &impl Serialize) -> io::Result<()> {
    output.write_all((serde_json::to_string(value)? + "\n").as_bytes())
}

/// Makes this process a worker, and returns its settings and its requests. The process exits when
/// the node closes its standard input.
pub(crate) fn connect_to_node<T: DeserializeOwned>()
-> io::Result<(WorkerSettings<T>, mpsc::Receiver<String>)> {
    let settings = read_settings::<T>()?;
    // A separate thread reads, so that the worker also ends with its node during a long request.
    let (sender, lines) = mpsc::channel();
    let store_directory = settings.store_directory.clone();
    std::thread::Builder::new().spawn(move || forward_input(&sender, &store_directory))?;
    Ok((settings, lines))
}

/// Reads the first line of standard input, and applies its limits to this process.
pub(crate) fn read_settings<T: DeserializeOwned>() -> io::Result<WorkerSettings<T>> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let mut settings: WorkerSettings<T> = serde_json::from_str(&line)?;
    settings.config.rotated_secrets = settings.rotated_secrets.take();
    limit_resources(u64::from(settings.config.limits.viewer_memory_mib.get()) * MIB as u64)?;
    Ok(settings)
}

pub(crate) fn limit_resources(memory_bytes: u64) -> io::Result<()> {
    // Linux then kills workers before the node when the machine is out of memory.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    let limit = memory_bytes.min(rlimit::Resource::DATA.get_soft()?);
    rlimit::Resource::DATA.set(limit, limit)?;
    // No redaction would reach the text in a core dump.
    rlimit::Resource::CORE.set(0, 0)
}

fn forward_input(sender: &mpsc::Sender<String>, store_directory: &Path) -> ! {
    for line in io::stdin().lines().map_while(Result::ok) {
        sender.send(line).ok();
    }
    // The node's next start deletes whatever this leaves.
    std::fs::remove_dir_all(store_directory).ok();
    std::process::exit(0)
}
