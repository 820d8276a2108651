//! Large spooled values are files beside the database. In the database, each would be written
//! twice, one page at a time: to the write-ahead log, and by the checkpoint.
//!
//! A spool column holds either the value and its checksum as a blob, or the name of its file as text:
//! `spool-SEQUENCE-NONCE-CRC32`.

use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;

use bytes::Bytes;
use rusqlite::types::{ToSqlOutput, ValueRef};

use super::checksum::{append_checksum, remove_checksum};
use crate::error::{Error, IoContext, Result};

const MAX_INLINE_BYTES: usize = 1 << 20;

pub struct LargeValues {
    pub directory: PathBuf,
}

fn format_checksum(bytes: &[u8]) -> String {
    format!("{:08x}", crc32fast::hash(bytes))
}

impl LargeValues {
    /// Returns the column value for `bytes`. If that names a file, the file is durable.
    pub fn write_value(
        &self,
        sequence: i64,
        key: &str,
        bytes: &[u8],
    ) -> Result<ToSqlOutput<'static>> {
        if bytes.len() <= MAX_INLINE_BYTES {
            return Ok(append_checksum(key, bytes.to_vec()).into());
        }
        let checksum = format_checksum(bytes);
        let name = format!("spool-{sequence}-{:016x}-{checksum}", rand::random::<u64>());
        let path = self.directory.join(&name);
        let write = || {
            let mut file = File::create_new(&path)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            File::open(&self.directory)?.sync_all()
        };
        write().add_context("write", &path)?;
        Ok(name.into())
    }

    pub fn read_value(&self, key: &str, value: ValueRef<'_>) -> Result<Bytes> {
        let Ok(name) = value.as_str() else {
            return remove_checksum(
                key,
                value.as_blob().map_err(rusqlite::Error::from)?.to_vec(),
            )
            .map(Bytes::from);
        };
        let path = self.directory.join(name);
        let bytes = cdg_buffer::read_file(&path).add_context("read", &path)?;
        if !name.ends_with(&format_checksum(&bytes)) {
            return Err(Error::CorruptSpoolFile(path));
        }
        Ok(bytes)
    }

    /// Lists the files of the entries whose sequence numbers `is_selected` accepts.
    pub fn list_files(&self, is_selected: impl Fn(i64) -> bool) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        let parse_sequence = |name: &str| {
            name.strip_prefix("spool-")?
                .split_once('-')?
                .0
                .parse::<i64>()
                .ok()
        };
        for entry in fs::read_dir(&self.directory).add_context("list", &self.directory)? {
            let entry = entry.add_context("list", &self.directory)?;
            if entry
                .file_name()
                .to_str()
                .and_then(parse_sequence)
                .is_some_and(&is_selected)
            {
                paths.push(entry.path());
            }
        }
        Ok(paths)
    }
}

pub fn remove_files(paths: Vec<PathBuf>) -> Result<()> {
    paths
        .iter()
        .try_for_each(|path| crate::state_files::remove_file(path))
}
