//! Where a node keeps its restart marker.
//!
//! The marker must outlive the process, and must be in no copy of a disk, so it is a file on a tmpfs. Its
//! name is a hash of the node's identity and data directory. A link beside it points to that directory, so
//! that the markers of deleted directories can be removed.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, symlink};
use std::path::{Path, PathBuf};
use std::{env, io};

use crate::config::Config;

/// systemd sets this for a unit with `RuntimeDirectory=`.
const DIRECTORY_VARIABLE: &str = "RUNTIME_DIRECTORY";
const LINK_EXTENSION: &str = "data";

/// Returns the locked marker of the node, whose data directory must be locked already.
pub(crate) fn open_restart_marker(config: &Config) -> Option<File> {
    let directory = get_marker_directory();
    open_marker(&directory, config)
        .inspect_err(|error| {
            let directory = directory.display();
            tracing::warn!(%directory, %error, "running without a restart marker, so a restart will wait for all other replicas");
        })
        .ok()
}

fn get_marker_directory() -> PathBuf {
    let directories = env::var_os(DIRECTORY_VARIABLE);
    match directories.and_then(|directories| env::split_paths(&directories).next()) {
        Some(directory) => directory.join("restart-markers"),
        None => format!("/dev/shm/cdg-{}", rustix::process::geteuid().as_raw()).into(),
    }
}

fn open_marker(directory: &Path, config: &Config) -> io::Result<File> {
    ignore_error(
        DirBuilder::new().mode(0o700).create(directory),
        io::ErrorKind::AlreadyExists,
    )?;
    let metadata = fs::symlink_metadata(directory)?;
    if !metadata.is_dir()
        || metadata.uid() != rustix::process::geteuid().as_raw()
        || metadata.mode() & 0o022 != 0
    {
        return Err(io::Error::other(
            "it is not a directory that only this user can write",
        ));
    }
    if !is_in_memory(directory)? {
        return Err(io::Error::other("it is not on a tmpfs"));
    }
    remove_obsolete_markers(directory)?;

    let data_directory = config.data_directory.canonicalize()?;
    let mut hasher = blake3::Hasher::new();
    hasher
        .update(&config.get_cluster_id().0)
        .update(&config.restore_id.0)
        .update(&config.node_id.to_le_bytes())
        .update(data_directory.as_os_str().as_bytes());
    let path = directory.join(&hasher.finalize().to_hex()[..32]);
    ignore_error(
        symlink(&data_directory, path.with_extension(LINK_EXTENSION)),
        io::ErrorKind::AlreadyExists,
    )?;
    let file = OpenOptions::new()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .mode(0o600)
        .open(path)?;
    file.try_lock()?;
    Ok(file)
}

/// Removes each marker whose data directory is gone, unless its node is running.
fn remove_obsolete_markers(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let link = entry?.path();
        let is_link = link
            .extension()
            .is_some_and(|extension| extension == LINK_EXTENSION);
        if !is_link || !matches!(link.try_exists(), Ok(false)) {
            continue;
        }
        let marker = link.with_extension("");
        if File::open(&marker).is_ok_and(|file| file.try_lock().is_err()) {
            continue;
        }
        for path in [marker, link] {
            ignore_error(fs::remove_file(path), io::ErrorKind::NotFound)?;
        }
    }
    Ok(())
}

#[cfg(target_os = "linux")]
fn is_in_memory(directory: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(directory)?.f_type == libc::TMPFS_MAGIC as rustix::fs::FsWord)
}

#[cfg(not(target_os = "linux"))]
fn is_in_memory(_: &Path) -> io::Result<bool> {
    Ok(false)
}

fn ignore_error(result: io::Result<()>, kind: io::ErrorKind) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == kind => Ok(()),
        result => result,
    }
}
