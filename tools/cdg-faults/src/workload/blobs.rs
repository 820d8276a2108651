//! A client that writes and redacts binary files, each time in a new working directory.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use cdg_testkit::{Endpoint, run_command};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::{Thread, Workload};
use crate::files::remove_directory;
use crate::history::Action;

pub(super) const COMMAND_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn run_blob_client(
    workload: &Workload,
    thread: &Thread,
    mut random: StdRng,
) -> Result<()> {
    let thread_name = Some(thread.name.as_str());
    let endpoint = &workload.writer_endpoint;
    while workload.is_running() {
        std::thread::sleep(Duration::from_millis(random.random_range(0..600)));
        let Ok((directory, paths)) = clone_thread(workload, thread, endpoint, COMMAND_TIMEOUT)
        else {
            continue;
        };
        let path = match paths
            .choose(&mut random)
            .filter(|_| random.random_bool(0.15))
        {
            Some(path) => {
                workload
                    .recorder
                    .record_instant(thread_name, Action::RedactBlob { path: path.clone() });
                run_command(
                    create_command(workload, endpoint, &directory)
                        .env_remove("CDG_SERVER")
                        .args(["redact", "--path", path]),
                )?;
                path.clone()
            }
            None => write_blob(workload, thread, &directory, &mut random)?,
        };
        let paths = vec![path];
        // The checker judges a failure.
        let _ = sync_blobs(
            workload,
            thread,
            endpoint,
            &directory,
            paths,
            COMMAND_TIMEOUT,
        );
        remove_directory(&directory)?;
    }
    Ok(())
}

/// Writes a new binary file to `directory`, and returns its path.
pub(super) fn write_blob(
    workload: &Workload,
    thread: &Thread,
    directory: &Path,
    random: &mut StdRng,
) -> Result<String> {
    let path = format!("{}.bin", workload.create_id());
    // The first byte makes the content invalid as UTF-8.
    let mut content = vec![0xff_u8; 1 << random.random_range(5..19)];
    random.fill(&mut content[1..]);
    fs::write(directory.join(&path), &content)?;
    let action = Action::WriteBlob {
        path: path.clone(),
        hash: blake3::hash(&content).to_string(),
    };
    workload.recorder.record_instant(Some(&thread.name), action);
    Ok(path)
}

/// Syncs `directory`, and records that the latest changes of `paths` are acknowledged.
pub(super) fn sync_blobs(
    workload: &Workload,
    thread: &Thread,
    endpoint: &Endpoint,
    directory: &Path,
    paths: Vec<String>,
    timeout: Duration,
) -> Result<()> {
    let recorder = workload.recorder;
    let start_us = recorder.create_timestamp();
    let mut command = create_command(workload, endpoint, directory);
    workload.run_sync_command(&thread.name, command.arg("sync"), timeout)?;
    for path in paths {
        recorder.record_interval(start_us, Some(&thread.name), Action::SyncBlob { path });
    }
    Ok(())
}

/// Clones the thread and records its files. Returns the directory and the paths of nonempty files.
pub(super) fn clone_thread(
    workload: &Workload,
    thread: &Thread,
    endpoint: &Endpoint,
    timeout: Duration,
) -> Result<(PathBuf, Vec<String>)> {
    let directory = workload.get_store_directory(workload.create_id());
    fs::create_dir(&directory)?;
    let start_us = workload.recorder.create_timestamp();
    let mut command = create_command(workload, endpoint, &directory);
    workload.run_sync_command(
        &thread.name,
        command.args(["clone", &thread.name, "."]),
        timeout,
    )?;
    let mut hashes = BTreeMap::new();
    for entry in fs::read_dir(&directory)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            let content = fs::read(entry.path())?;
            let hash = (!content.is_empty()).then(|| blake3::hash(&content).to_string());
            hashes.insert(entry.file_name().to_string_lossy().into_owned(), hash);
        }
    }
    let paths = hashes
        .iter()
        .filter(|(_, hash)| hash.is_some())
        .map(|(path, _)| path.clone())
        .collect();
    workload
        .recorder
        .record_interval(start_us, Some(&thread.name), Action::CloneBlobs(hashes));
    Ok((directory, paths))
}

pub(super) fn create_command(
    workload: &Workload,
    endpoint: &Endpoint,
    directory: &Path,
) -> Command {
    let mut command = Command::new(&workload.options.binary);
    endpoint.apply_to(command.current_dir(directory));
    command
}
