//! The viewer worker: a process that syncs one thread and answers its node's queries.

use std::io;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use super::live_replica::LiveReplica;
use super::wire::{WorkerSettings, write_response};
use crate::config::MIB;

/// Serves a node over standard input and output. The process exits when the node closes them.
pub fn run_viewer_worker() -> io::Result<()> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let mut settings: WorkerSettings = serde_json::from_str(&line)?;
    settings.config.rotated_secrets = settings.rotated_secrets.take();
    limit_resources(u64::from(settings.config.limits.viewer_memory_mib.get()) * MIB as u64)?;

    // A separate thread reads, so that the worker also ends with its node during a long query.
    let (sender, lines) = mpsc::channel();
    let store_directory = settings.store_directory.clone();
    std::thread::Builder::new().spawn(move || forward_input(&sender, &store_directory))?;

    let mut replica = None;
    loop {
        let delay = replica
            .as_mut()
            .map_or(Duration::MAX, LiveReplica::run_maintenance);
        let line = match lines.recv_timeout(delay) {
            Ok(line) => line,
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        let query = serde_json::from_str(&line)?;
        let result = match &mut replica {
            Some(replica) => Ok(replica),
            None => LiveReplica::start(&settings).map(|started| replica.insert(started)),
        };
        let response = result.and_then(|replica| replica.run_query(&query));
        write_response(&mut io::stdout(), response.unwrap_or_else(Into::into))?;
    }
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
