//! Content-addressed blobs. The ID is the checksum.

use bytes::Bytes;
use cdg_delta::BlobId;
use rusqlite::Connection;

use super::Store;
use super::database::CachedQueries;
use super::error::{Result, StoreError};

impl Store {
    /// Returns whether the blob needs no download: it is stored, or it was redacted.
    pub fn has_blob(&self, id: BlobId) -> Result<bool> {
        self.shared
            .database
            .use_connection(|connection| has_blob(connection, id))
    }

    pub(super) fn has_blobs(&self) -> Result<bool> {
        let sql = "SELECT 1 FROM blobs LIMIT 1";
        let row: Option<(bool,)> = self
            .shared
            .database
            .use_connection(|connection| connection.find_row(sql, []))?;
        Ok(row.is_some())
    }

    pub fn is_blob_redacted(&self, id: BlobId) -> Result<bool> {
        let sql = "SELECT pack_offset IS NULL AND data IS NULL FROM blobs WHERE id = ?1";
        let row = self
            .shared
            .database
            .use_connection(|connection| connection.find_row(sql, [id.0]))?;
        Ok(row == Some((true,)))
    }

    pub(crate) fn count_redacted_blobs(&self) -> Result<usize> {
        let sql = "SELECT count(*) FROM blobs WHERE pack_offset IS NULL AND data IS NULL";
        self.shared
            .database
            .use_connection(|connection| Ok(connection.query_row(sql, [], |row| row.get(0))?))
    }

    /// Returns the blob's content, or `None` when it is absent or redacted.
    pub fn read_blob(&self, id: BlobId) -> Result<Option<Bytes>> {
        let sql = "SELECT byte_count, pack_offset, data FROM blobs WHERE id = ?1";
        let content = self.shared.database.use_connection(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            match statement.query([id.0])?.next()? {
                Some(row) => self.shared.pack.read_payload(row, 0),
                None => Ok(None),
            }
        })?;
        if content
            .as_ref()
            .is_some_and(|content| BlobId::compute(content) != id)
        {
            return Err(StoreError::new_corrupt(
                format!("blob {id}"),
                "hash mismatch",
            ));
        }
        Ok(content)
    }
}

pub(super) fn has_blob(connection: &Connection, id: BlobId) -> Result<bool> {
    let row: Option<(bool,)> = connection.find_row("SELECT 1 FROM blobs WHERE id = ?1", [id.0])?;
    Ok(row.is_some())
}

/// Stores `content` inline, unless it is at `pack_offset`. A known or redacted blob is skipped.
pub(super) fn insert_blob(
    connection: &Connection,
    id: BlobId,
    content: &[u8],
    pack_offset: Option<u64>,
) -> Result<()> {
    let sql = "INSERT OR IGNORE INTO blobs (id, byte_count, pack_offset, data)
               VALUES (?1, ?2, ?3, ?4)";
    let data = pack_offset.is_none().then_some(content);
    connection.execute_cached(sql, (id.0, content.len(), pack_offset, data))
}

/// Records that the server no longer has the blob, unless it is stored.
pub(super) fn insert_tombstone(connection: &Connection, id: BlobId) -> Result<()> {
    connection.execute_cached(
        "INSERT OR IGNORE INTO blobs (id, byte_count) VALUES (?1, 0)",
        [id.0],
    )
}

pub(super) fn redact_blob(connection: &Connection, id: BlobId) -> Result<()> {
    connection.execute_cached(
        "INSERT OR REPLACE INTO blobs (id, byte_count) VALUES (?1, 0)",
        [id.0],
    )
}
