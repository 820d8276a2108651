//! File operations in the state directory.

use std::fs;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use crate::error::{IoContext, Result};
use crate::locks::HeldLeases;

pub(crate) fn create_private_directory(path: &Path) -> Result<()> {
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .add_context("create", path)
}

/// Lists the names in `directory`, which need not exist, in order.
pub(crate) fn list_names(directory: &Path) -> Result<Vec<String>> {
    if !directory.is_dir() {
        return Ok(Vec::new());
    }
    let entries = fs::read_dir(directory).add_context("list", directory)?;
    let names = entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names: Vec<String> = names
        .collect::<std::io::Result<_>>()
        .add_context("list", directory)?;
    names.sort_unstable();
    Ok(names)
}

/// Replaces the file at `path` atomically and durably, unless this thread has lost a lease.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let directory = path.parent().expect("a file path has a parent");
    let write = || {
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all().map(|()| file)
    };
    let file = write().add_context("write", path)?;
    HeldLeases::list().check()?;
    file.persist(path).add_context("write", path)?;
    (File::open(directory).and_then(|directory| directory.sync_all())).add_context("write", path)
}

pub(crate) fn generate_id() -> String {
    format!("{:016x}", rand::random::<u64>())
}

/// Succeeds if the file is absent. A process that has lost its lease may have removed it.
pub(crate) fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(()),
        result => result.add_context("remove", path),
    }
}
