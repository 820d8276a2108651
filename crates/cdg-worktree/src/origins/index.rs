//! The repository's index of recent file versions. It is a cache, and holds hashes but no text.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use cdg_delta::BlobId;
use cdg_graph::{DeltaId, Frontier, Graph};
use rusqlite::{Connection, OptionalExtension, Params, params};
use serde::{Deserialize, Serialize};

use super::TracedSpan;
use super::matching::Lines;
use crate::capture::checksum::{append_checksum, remove_checksum};
use crate::error::Result;
use crate::json::{decode_json, encode_json};
use crate::locks::{Schema, SharedDatabase};

const RETENTION_MS: u64 = 30 * DAY_MS;
const DAY_MS: u64 = 24 * 3600 * 1000;
/// A longer change is sampled. A match extends from any one of its lines.
const MAX_INDEXED_LINE_COUNT: usize = 4096;

const SCHEMA: Schema = Schema {
    configure: |connection| {
        connection.execute_batch("PRAGMA synchronous = NORMAL")?;
        // This table is created last.
        Ok(connection.table_exists(None, "imports")?)
    },
    migrate: |connection, _| Ok(connection.execute_batch(TABLES)?),
    // On a full disk, only a database without a log can be read.
    max_kept_log_bytes: 0,
};
const TABLES: &str = "
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS versions (
        id INTEGER PRIMARY KEY AUTOINCREMENT, thread TEXT NOT NULL, path TEXT NOT NULL,
        blob BLOB NOT NULL, time_ms INTEGER NOT NULL, record BLOB NOT NULL);
    CREATE INDEX IF NOT EXISTS versions_by_thread ON versions (thread);
    CREATE INDEX IF NOT EXISTS versions_by_path ON versions (path);
    CREATE INDEX IF NOT EXISTS versions_by_blob ON versions (blob);
    CREATE TABLE IF NOT EXISTS lines (
        hash INTEGER, version INTEGER, PRIMARY KEY (hash, version)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS imports (
        key TEXT PRIMARY KEY, thread TEXT NOT NULL, spans BLOB NOT NULL);";

/// What happened to the indexed lines of a version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LineEvent {
    /// An edit has just written them.
    Inserted,
    /// The next edit deleted them.
    Deleted,
    /// They left the disk without an edit: through git, or a change of thread.
    Shelved,
}

/// One version of one file.
#[derive(Clone, Serialize, Deserialize)]
pub struct FileVersion {
    pub thread: Arc<str>,
    pub version: Frontier,
    pub path: String,
    pub time_ms: u64,
    pub event: LineEvent,
    /// The prompt that led to `event`, if an agent caused it.
    #[serde(default)]
    pub prompt: Option<DeltaId>,
    /// Ascending ranges of line indexes.
    pub lines: Vec<Range<usize>>,
    /// The ascending indexes of those `lines` that were edited in place, and so have not moved.
    #[serde(default)]
    pub edited_lines: Vec<usize>,
}

/// IDs increase with time.
pub type VersionId = i64;

pub struct OriginIndex {
    database: SharedDatabase,
}

fn has_write_ahead_log(database_path: &Path) -> bool {
    let mut path = database_path.as_os_str().to_owned();
    path.push("-wal");
    std::fs::metadata(path).is_ok_and(|metadata| metadata.len() > 0)
}

impl OriginIndex {
    pub fn open(path: &Path) -> Result<Self> {
        let is_writable =
            rustix::fs::access(path.with_file_name(""), rustix::fs::Access::WRITE_OK).is_ok();
        if !is_writable {
            return Self::open_read_only(path);
        }
        match SharedDatabase::open(path, SCHEMA) {
            // A read-only connection would not see the commits in a write-ahead log.
            Err(error)
                if error.is_disk_full()
                    && !has_write_ahead_log(&SharedDatabase::locate_file(path)?) =>
            {
                Self::open_read_only(path)
            }
            result => result.map(|database| Self { database }),
        }
    }

    fn open_read_only(path: &Path) -> Result<Self> {
        let path = SharedDatabase::locate_file(path)?;
        if path.exists() {
            // Otherwise SQLite would create a shared memory file beside the database.
            let bytes = path.as_os_str().as_encoded_bytes().iter();
            let escaped_path = String::from_iter(bytes.map(|byte| format!("%{byte:02x}")));
            let connection = Connection::open(format!("file:{escaped_path}?immutable=1"))?;
            if connection.table_exists(None, "imports")? {
                let database = SharedDatabase::from_private_connection(connection);
                return Ok(Self { database });
            }
        }
        SharedDatabase::open_in_memory(SCHEMA).map(|database| Self { database })
    }

    /// Returns the ID of the last inserted row.
    fn execute(&self, sql: &str, parameters: impl Params + Copy) -> Result<i64> {
        self.database.run_transaction(|| {
            self.database.read(|connection| {
                connection.prepare_cached(sql)?.execute(parameters)?;
                Ok(connection.last_insert_rowid())
            })
        })
    }

    fn query_blob(&self, sql: &str, parameters: impl Params + Copy) -> Result<Option<Vec<u8>>> {
        self.database.read(|connection| {
            Ok(connection
                .prepare_cached(sql)?
                .query_row(parameters, |row| row.get(0))
                .optional()?)
        })
    }

    pub fn add_versions<'a>(
        &self,
        versions: impl IntoIterator<Item = (FileVersion, &'a Lines<'a>)>,
    ) -> Result<()> {
        self.database.run_transaction(|| {
        let mut latest_time_ms = 0;
        for (version, lines) in versions {
            let sql =
                "INSERT INTO versions (thread, path, blob, time_ms, record) VALUES (?, ?, ?, ?, ?)";
            let FileVersion {
                thread,
                path,
                time_ms,
                ..
            } = &version;
            let values = params![
                thread,
                path,
                hash_text(lines.text),
                *time_ms as i64,
                append_checksum("", encode_json(&version))
            ];
            let id = self.execute(sql, values)?;
            let indexes = version.lines.iter().flat_map(Range::clone);
            for (hash, _) in lines.sample_hashes(indexes, MAX_INDEXED_LINE_COUNT) {
                self.execute("INSERT OR IGNORE INTO lines VALUES (?, ?)", [hash as i64, id])?;
            }
            latest_time_ms = *time_ms;
        }
        self.remove_versions_before(latest_time_ms.saturating_sub(RETENTION_MS) as i64)
})
    }

    /// Gives `new_name` to the versions of `old_name` that `graph` contains.
    pub fn rename_thread(&self, old_name: &str, new_name: &str, graph: &Graph) -> Result<()> {
        self.database.run_transaction(|| {
            for id in self.query_ids("SELECT id FROM versions WHERE thread = ?", [old_name])? {
                let file = FileVersion {
                    thread: new_name.into(),
                    ..self.read_version(id)?
                };
                if file.version.iter().all(|delta| graph.contains(*delta)) {
                    let sql = "UPDATE versions SET thread = ?, record = ? WHERE id = ?";
                    self.execute(
                        sql,
                        params![new_name, append_checksum("", encode_json(&file)), id],
                    )?;
                }
            }
            self.execute("DELETE FROM imports", []).map(drop)
        })
    }

    /// Reads every row, and so does nothing until a day of versions has expired.
    fn remove_versions_before(&self, time_ms: i64) -> Result<()> {
        let sql =
            "SELECT 1 FROM versions WHERE id = (SELECT min(id) FROM versions) AND time_ms < ?";
        if !self.query_ids(sql, [time_ms - DAY_MS as i64])?.is_empty() {
            self.execute("DELETE FROM versions WHERE time_ms < ?", [time_ms])?;
            self.execute(
                "DELETE FROM lines WHERE version NOT IN (SELECT id FROM versions)",
                [],
            )?;
            self.execute(
                "DELETE FROM imports WHERE thread NOT IN (SELECT thread FROM versions)",
                [],
            )?;
        }
        Ok(())
    }

    fn query_ids(&self, sql: &str, parameters: impl Params + Copy) -> Result<Vec<VersionId>> {
        self.database.read(|connection| {
            connection
                .prepare_cached(sql)?
                .query_and_then(parameters, |row| Ok(row.get(0)?))?
                .collect()
        })
    }

    pub fn read_version(&self, id: VersionId) -> Result<FileVersion> {
        let record = self.query_blob("SELECT record FROM versions WHERE id = ?", [id])?;
        let record = record.ok_or(rusqlite::Error::QueryReturnedNoRows)?;
        decode_json(&remove_checksum("", record)?, "the origin index")
    }

    pub fn find_first_version(&self, thread: &str) -> Result<Option<VersionId>> {
        let sql = "SELECT id FROM versions WHERE thread = ? ORDER BY id LIMIT 1";
        Ok(self.query_ids(sql, [thread])?.pop())
    }

    /// Returns the first version of the file at `path` that the scan at `time_ms` has added in `thread`.
    pub fn find_first_version_at(
        &self,
        thread: &str,
        path: &str,
        time_ms: u64,
    ) -> Result<Option<FileVersion>> {
        let sql = "SELECT id FROM versions INDEXED BY versions_by_path
                   WHERE path = ? AND thread = ? AND time_ms = ? ORDER BY id LIMIT 1";
        let ids = self.query_ids(sql, params![path, thread, time_ms as i64])?;
        ids.first().map(|id| self.read_version(*id)).transpose()
    }

    /// Returns the newest version before `end` of the file at `path` that has exactly `text`.
    pub fn find_equal_version(
        &self,
        path: &str,
        text: &str,
        end: VersionId,
    ) -> Result<Option<VersionId>> {
        let sql = "SELECT id FROM versions INDEXED BY versions_by_blob
                   WHERE blob = ? AND path = ? AND id < ? ORDER BY id DESC LIMIT 1";
        Ok(self
            .query_ids(sql, params![hash_text(text), path, end])?
            .pop())
    }

    /// Lists the newest versions before `end` of the file at `path`, newest first.
    pub fn list_path_versions(&self, path: &str, end: VersionId) -> Result<Vec<VersionId>> {
        let sql = "SELECT id FROM versions WHERE path = ? AND id < ? ORDER BY id DESC LIMIT 3";
        self.query_ids(sql, params![path, end])
    }

    /// Lists the newest versions before `end` that have an indexed line with `hash`, newest first.
    pub fn list_line_versions(&self, hash: u64, end: VersionId) -> Result<Vec<VersionId>> {
        let sql = "SELECT version FROM lines WHERE hash = ? AND version < ? ORDER BY version DESC LIMIT 8";
        self.query_ids(sql, [hash as i64, end])
    }

    pub fn read_import(&self, key: &str) -> Result<Option<Vec<TracedSpan>>> {
        let spans = self.query_blob("SELECT spans FROM imports WHERE key = ?", [key])?;
        spans
            .map(|spans| decode_json(&remove_checksum(key, spans)?, "the origin index"))
            .transpose()
    }

    pub fn write_import(&self, key: &str, thread: &str, spans: &[TracedSpan]) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO imports VALUES (?, ?, ?)";
        self.execute(
            sql,
            params![key, thread, append_checksum(key, encode_json(&spans))],
        )?;
        Ok(())
    }
}

fn hash_text(text: &str) -> [u8; 32] {
    BlobId::compute(text.as_bytes()).0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_whose_creation_ran_out_of_space_reads_as_empty() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("index");
        let connection = Connection::open(&path).unwrap();
        connection.pragma_update(None, "max_page_count", 1).unwrap();
        assert!((SCHEMA.migrate)(&connection, &path).is_err_and(|error| error.is_disk_full()));
        let index = OriginIndex::open_read_only(&path).unwrap();
        assert!(index.list_line_versions(0, 1).unwrap().is_empty());
    }
}
