//! Small values that commit atomically with runs, such as the sync cursor.

use rusqlite::Connection;

use super::Store;
use super::database::CachedQueries;
use super::error::Result;

impl Store {
    pub fn get_metadata(&self, key: &str) -> Result<Option<Vec<u8>>> {
        self.shared
            .database
            .use_connection(|connection| read_metadata(connection, key))
    }

    /// Returns the entries whose key starts with `prefix`, sorted by key.
    pub fn list_metadata(&self, prefix: &str) -> Result<Vec<(String, Vec<u8>)>> {
        // No UTF-8 string contains the byte 0xff, so it bounds every key with the prefix.
        let sql = "SELECT key, value FROM metadata
                   WHERE key >= ?1 AND key < ?1 || x'ff' ORDER BY key";
        self.shared
            .database
            .use_connection(|connection| connection.list_rows(sql, [prefix]))
    }
}

pub(super) fn read_metadata(connection: &Connection, key: &str) -> Result<Option<Vec<u8>>> {
    let row = connection.find_row("SELECT value FROM metadata WHERE key = ?1", [key])?;
    Ok(row.map(|(value,)| value))
}

pub(super) fn write_metadata(
    connection: &Connection,
    key: &str,
    value: Option<&[u8]>,
) -> Result<()> {
    let Some(value) = value else {
        return connection.execute_cached("DELETE FROM metadata WHERE key = ?1", [key]);
    };
    connection.execute_cached(
        "INSERT OR REPLACE INTO metadata VALUES (?1, ?2)",
        (key, value),
    )
}
