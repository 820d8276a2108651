//! Disk faults on the directories of nodes and stores.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rand::Rng;
use rand::seq::IndexedRandom;

/// Replaces `destination` by a copy of `source`.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    clear_directory(destination)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let target = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &target)?;
        } else {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

pub fn clear_directory(path: &Path) -> io::Result<()> {
    remove_directory(path)?;
    fs::create_dir_all(path)
}

/// Succeeds if `path` does not exist.
pub fn remove_directory(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Flips one bit in a file directly in `directory`, and returns its location.
///
/// Only nonzero bytes are chosen, because zero bytes are mostly unused space.
pub fn flip_random_bit(directory: &Path, random: &mut impl Rng) -> Option<String> {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .ok()?
        .flatten()
        .map(|entry| entry.path())
        .collect();
    paths.retain(|path| {
        path.metadata()
            .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
    });
    paths.sort();
    let path = paths.choose(random)?;
    let file = File::options().write(true).open(path).ok()?;
    let content = fs::read(path).ok()?;
    let offsets: Vec<_> = (0..content.len())
        .filter(|&offset| content[offset] != 0)
        .collect();
    let offset = *offsets.choose(random)?;
    let bit = random.random_range(0..8);
    file.write_all_at(&[content[offset] ^ (1 << bit)], offset as u64)
        .ok()?;
    Some(format!("{} offset {offset} bit {bit}", path.display()))
}
