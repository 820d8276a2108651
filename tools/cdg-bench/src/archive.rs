//! A file of length-prefixed byte strings, which carries encoded inputs between processes.

use std::path::Path;

use anyhow::{Context, Result};
use bytes::Bytes;
use cdg_delta::binary::{Reader, write_bytes};

pub fn write_archive(
    path: &Path,
    entries: impl IntoIterator<Item = impl AsRef<[u8]>>,
) -> Result<()> {
    let mut output = Vec::new();
    for entry in entries {
        write_bytes(&mut output, entry.as_ref());
    }
    std::fs::write(path, output).with_context(|| format!("cannot write {}", path.display()))
}

pub fn read_archive(path: &Path) -> Result<Vec<Bytes>> {
    let describe_failure = || format!("cannot read {}", path.display());
    let input = Bytes::from(std::fs::read(path).with_context(describe_failure)?);
    let mut reader = Reader::new(&input);
    let mut entries = Vec::new();
    while !reader.is_empty() {
        entries.push(input.slice_ref(reader.read_bytes().with_context(describe_failure)?));
    }
    Ok(entries)
}
