//! A wrapping count of the database's commits, which exposes the loss of any of them.
//!
//! SQLite takes a damaged frame in its write-ahead log for a torn write, and silently drops every
//! later commit. If a checkpoint had already copied those, the remaining frames put old pages among
//! newer ones, all with valid checksums.
//!
//! The number is the sum of two header fields: `application_id`, which each of our commits
//! increments, and `schema_version`, which `VACUUM` increments.

use rusqlite::Connection;

use super::error::{Result, StoreError};
use super::vfs::read_file_header;

/// The query and the file offset of each field.
const FIELDS: [(&str, usize); 2] = [("PRAGMA application_id", 68), ("PRAGMA schema_version", 40)];

#[derive(Clone, Copy)]
pub(super) struct CommitNumber(pub i32);

impl CommitNumber {
    pub fn is_before(self, other: Self) -> bool {
        self.0.wrapping_sub(other.0) < 0
    }

    /// Returns the number of the open transaction.
    pub fn increment(connection: &Connection) -> Result<Self> {
        let [count, schema_version] = read_fields(connection)?;
        let count = count.wrapping_add(1);
        connection.pragma_update(None, "application_id", count)?;
        Ok(Self(count.wrapping_add(schema_version)))
    }

    /// Returns the number of the last commit. Fails if the database file is newer than its log.
    pub fn read_checked(connection: &Connection) -> Result<Self> {
        // A checkpoint writes the header first. Reading it first prevents a false positive.
        let header = read_file_header(connection)?;
        let file_fields =
            FIELDS.map(|(_, offset)| i32::from_be_bytes(header.as_chunks().0[offset / 4]));
        let [file_number, number] = [file_fields, read_fields(connection)?]
            .map(|[first, second]| Self(first.wrapping_add(second)));
        if number.is_before(file_number) {
            let reason = "it has lost commits that the database file already holds";
            return Err(StoreError::new_corrupt("write-ahead log", reason));
        }
        Ok(number)
    }
}

fn read_fields(connection: &Connection) -> Result<[i32; 2]> {
    let [first, second] = FIELDS.map(|(sql, _)| {
        connection
            .prepare_cached(sql)?
            .query_row([], |row| row.get(0))
    });
    Ok([first?, second?])
}
