//! File operations in the state directory.

use std::fs;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use crate::error::{IoContext, Result};

pub(crate) fn lock_file(path: &Path) -> Result<File> {
    let file = open_lock_file(path)?;
    crate::lock_timeout::lock_file(&file).add_context("lock", path)?;
    Ok(file)
}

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

/// Replaces the file at `path` atomically and durably.
pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let directory = path.parent().expect("a file path has a parent");
    let write = || {
        fs::create_dir_all(directory)?;
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write().add_context("write", path)
}

pub(crate) fn generate_id() -> String {
    format!("{:016x}", rand::random::<u64>())
}

pub(crate) fn open_lock_file(path: &Path) -> Result<File> {
    let mut options = File::options();
    options
        .create(true)
        .append(true)
        .open(path)
        .add_context("open", path)
}
