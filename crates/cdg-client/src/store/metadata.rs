//! Small checksummed values that commit atomically with runs, such as the sync cursor.

use rusqlite::Connection;

use super::Store;
use super::database::CachedQueries;
use super::error::{Result, StoreError};

type MetadataRow = (String, u32, Vec<u8>);

impl Store {
    pub fn get_metadata(&self, key: &str) -> Result<Option<Vec<u8>>> {
        self.shared
            .database
            .use_connection(|connection| read_metadata(connection, key))
    }

    /// Returns the entries whose key starts with `prefix`, sorted by key.
    pub fn list_metadata(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>> {
        // No UTF-8 string contains the byte 0xff, so it bounds every key with the prefix.
        let sql = "SELECT key, checksum, value FROM metadata
                   WHERE key >= ?1 AND key < ?1 || x'ff' ORDER BY key";
        let rows = self
            .shared
            .database
            .use_connection(|connection| connection.list_rows(sql, [prefix]))?;
        rows.into_iter().map(check_row).collect()
    }
}

pub(super) fn read_metadata(connection: &Connection, key: &str) -> Result<Option<Vec<u8>>> {
    let sql = "SELECT key, checksum, value FROM metadata WHERE key = ?1";
    let entry = connection
        .find_row(sql, [key])?
        .map(check_row)
        .transpose()?;
    Ok(entry.map(|(_, value)| value))
}

pub(super) fn write_metadata(
    connection: &Connection,
    key: &str,
    value: Option<&[u8]>,
) -> Result<()> {
    let Some(value) = value else {
        return connection.execute_cached("DELETE FROM metadata WHERE key = ?1", [key]);
    };
    let sql = "INSERT OR REPLACE INTO metadata (key, checksum, value) VALUES (?1, ?2, ?3)";
    connection.execute_cached(sql, (key, compute_checksum(key, value), value))
}

fn check_row((key, checksum, value): MetadataRow) -> Result<(String, Vec<u8>)> {
    if checksum != compute_checksum(&key, &value) {
        return Err(StoreError::new_corrupt(
            format!("metadata {key:?}"),
            "checksum mismatch",
        ));
    }
    Ok((key, value))
}

fn compute_checksum(key: &str, value: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key.as_bytes());
    hasher.update(value);
    hasher.finalize()
}
