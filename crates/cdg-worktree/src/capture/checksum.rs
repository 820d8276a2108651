//! Checksums on stored values. SQLite checks the structure of its pages, but not their content.
//!
//! ```text
//! stored value = value  crc32(key, value):u32le
//! ```

use crate::error::{Error, Result};

/// The key in the checksum of an entry's observation and text.
pub(super) const ENTRY_KEY: &str = "spool";

pub fn compute_checksum(key: &str, parts: &[&[u8]]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key.as_bytes());
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().to_le_bytes()
}

pub fn append_checksum(key: &str, mut value: Vec<u8>) -> Vec<u8> {
    value.extend(compute_checksum(key, &[&value]));
    value
}

pub fn remove_checksum(key: &str, mut stored: Vec<u8>) -> Result<Vec<u8>> {
    match stored.split_last_chunk() {
        Some((value, checksum)) if *checksum == compute_checksum(key, &[value]) => {
            stored.truncate(value.len());
            Ok(stored)
        }
        _ => Err(Error::CorruptValue(key.to_owned())),
    }
}
