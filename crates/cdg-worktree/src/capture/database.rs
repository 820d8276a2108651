//! The capture database: the file index, the spool, warnings and small JSON values.
//!
//! It is separate from the store so that a hook neither loads the thread nor waits for a
//! download. The index and the spool change in one transaction, which is fsynced.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use cdg_client::{register_vfs, reserve_checksum_bytes};
use rusqlite::config::DbConfig;
use rusqlite::{
    Connection, OpenFlags, OptionalExtension, Params, Row, Transaction, TransactionBehavior, params,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::large_values::LargeValues;
use crate::disk::content::{FileChange, FileContent, decode_mode, encode_mode};
use crate::disk::index::DirectoryRecord;
use crate::disk::scan::Scope;
use crate::error::{Error, IoContext, Result};
use crate::hooks::event::HookEvent;
use crate::json::{decode_json, encode_json};

const MAX_KEPT_LOG_BYTES: u64 = 1 << 20;
const MAX_WARNING_COUNT: u32 = 200;

const SCHEMA: &str = "
    PRAGMA auto_vacuum = FULL;
    PRAGMA journal_mode = WAL;
    BEGIN IMMEDIATE;
    CREATE TABLE IF NOT EXISTS directories (
        path TEXT PRIMARY KEY, has_ignore_rules INTEGER NOT NULL, record BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS spool (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT, nonce INTEGER NOT NULL DEFAULT (random()),
        time_ms INTEGER NOT NULL, observation BLOB NOT NULL, text TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS spooled_files (
        sequence INTEGER, path TEXT, mode INTEGER NOT NULL, bytes BLOB NOT NULL,
        PRIMARY KEY (sequence, path));
    CREATE TABLE IF NOT EXISTS warnings (message TEXT PRIMARY KEY, count INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS properties (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;
    PRAGMA user_version = 1;
    COMMIT;";

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    /// Files changed. If a hook's scan found them, the next entry is that hook.
    Changes {
        precedes_hook: bool,
    },
    /// Git wrote files or changed its branch.
    #[serde(alias = "import")]
    Git(super::git_changes::GitChange),
    Hook(HookEvent),
}

pub struct SpoolEntry {
    pub sequence: i64,
    /// Identifies the entry in the store. Unlike `sequence`, it is not reused after this database
    /// is deleted or restored from a backup.
    pub nonce: i64,
    pub time_ms: u64,
    pub observation: Observation,
}

pub struct Database {
    connection: Connection,
    log_path: PathBuf,
    large_values: LargeValues,
}

impl Drop for Database {
    /// By default, closing checkpoints and deletes the write-ahead log, which costs each hook three
    /// more fsyncs. A short log is kept instead, and the next process replays it.
    fn drop(&mut self) {
        if self
            .log_path
            .metadata()
            .is_ok_and(|log| log.len() < MAX_KEPT_LOG_BYTES)
        {
            // A failure only causes the default checkpoint.
            self.connection
                .set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)
                .ok();
        }
    }
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        let connection =
            Connection::open_with_flags_and_vfs(path, OpenFlags::default(), register_vfs())?;
        connection.busy_timeout(Duration::from_secs(20))?;
        let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        match version {
            0 => {
                reserve_checksum_bytes(&connection)?;
                connection.execute_batch(SCHEMA)?;
            }
            1 => {}
            _ => return Err(Error::UnsupportedDatabase(version)),
        }
        connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA secure_delete = ON;")?;
        let mut log_path = path.to_owned();
        log_path.as_mut_os_string().push("-wal");
        Ok(Self {
            connection,
            log_path,
            large_values: LargeValues {
                directory: path.with_file_name(""),
            },
        })
    }

    /// Creates or replaces a copy of this database at `path`, atomically.
    pub fn save_copy(&self, path: &Path) -> Result<()> {
        let file =
            tempfile::NamedTempFile::new_in(path.with_file_name("")).add_context("create", path)?;
        self.execute(
            "VACUUM INTO CAST(? AS TEXT)",
            [file.path().as_os_str().as_encoded_bytes()],
        )?;
        file.persist(path).add_context("create", path).map(drop)
    }

    pub fn run_transaction<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        let transaction =
            Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
        let value = write()?;
        transaction.commit()?;
        Ok(value)
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> Result<()> {
        self.connection.prepare_cached(sql)?.execute(parameters)?;
        Ok(())
    }

    fn query_rows<T, C: FromIterator<T>>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> Result<T>,
    ) -> Result<C> {
        self.connection
            .prepare_cached(sql)?
            .query_and_then(parameters, read_row)?
            .collect()
    }

    fn query_blob(&self, sql: &str, key: &str) -> Result<Option<Vec<u8>>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        Ok(statement.query_row([key], |row| row.get(0)).optional()?)
    }

    pub fn get_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let bytes = self.query_blob("SELECT value FROM properties WHERE key = ?", key)?;
        bytes.map(|bytes| decode_json(&bytes, key)).transpose()
    }

    pub fn set_value(&self, key: &str, value: &impl Serialize) -> Result<()> {
        let sql = "INSERT INTO properties VALUES (?1, ?2)
                   ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2";
        self.execute(sql, params![key, encode_json(value)])
    }

    pub fn read_directory(&self, path: &str) -> Result<Option<Vec<u8>>> {
        self.query_blob("SELECT record FROM directories WHERE path = ?", path)
    }

    /// Reads the encoded record of each directory in `scope`.
    pub fn read_directories(&self, scope: &Scope) -> Result<HashMap<String, Vec<u8>>> {
        let Scope::Paths(paths) = scope else {
            let sql = "SELECT path, record FROM directories";
            return self.query_rows(sql, [], |row| Ok((row.get(0)?, row.get(1)?)));
        };
        let mut records = HashMap::new();
        for path in paths {
            records.extend(
                self.read_directory(path)?
                    .map(|record| (path.clone(), record)),
            );
        }
        Ok(records)
    }

    pub fn get_directory_count(&self) -> Result<u32> {
        Ok(self
            .connection
            .query_row("SELECT count(*) FROM directories", [], |row| row.get(0))?)
    }

    pub fn list_directories(&self) -> Result<Vec<String>> {
        self.query_rows("SELECT path FROM directories", [], |row| Ok(row.get(0)?))
    }

    pub fn list_directories_with_ignore_rules(&self) -> Result<Vec<String>> {
        let sql = "SELECT path FROM directories WHERE has_ignore_rules";
        self.query_rows(sql, [], |row| Ok(row.get(0)?))
    }

    pub fn write_directory(&self, path: &str, record: &DirectoryRecord) -> Result<()> {
        if *record == DirectoryRecord::default() {
            return self.execute("DELETE FROM directories WHERE path = ?", [path]);
        }
        let sql = "INSERT INTO directories VALUES (?1, ?2, ?3)
            ON CONFLICT DO UPDATE SET has_ignore_rules = ?2, record = ?3 WHERE record != ?3";
        self.execute(
            sql,
            params![path, !record.ignore_texts.is_empty(), record.encode()],
        )
    }

    pub fn append_entry(
        &self,
        time_ms: u64,
        observation: &Observation,
        text: &str,
        changes: &[FileChange],
    ) -> Result<()> {
        let sql = "INSERT INTO spool (time_ms, observation, text) VALUES (?, ?, x'')";
        self.execute(sql, params![time_ms as i64, encode_json(observation)])?;
        let sequence = self.connection.last_insert_rowid();
        let text = self.large_values.write_value(sequence, text.as_bytes())?;
        self.execute(
            "UPDATE spool SET text = ? WHERE sequence = ?",
            params![text, sequence],
        )?;
        for FileChange { path, content } in changes {
            let mode = content
                .as_ref()
                .map_or(0, |content| encode_mode(content.mode));
            let bytes = content.as_ref().map_or(&[][..], |content| &content.bytes);
            let bytes = self.large_values.write_value(sequence, bytes)?;
            let sql = "INSERT INTO spooled_files VALUES (?, ?, ?, ?)";
            self.execute(sql, params![sequence, path, mode, bytes])?;
        }
        Ok(())
    }

    pub fn list_entries(&self) -> Result<Vec<SpoolEntry>> {
        let sql = "SELECT sequence, time_ms, observation, nonce FROM spool ORDER BY sequence";
        self.query_rows(sql, [], |row| {
            Ok(SpoolEntry {
                sequence: row.get(0)?,
                nonce: row.get(3)?,
                time_ms: row.get::<_, i64>(1)? as u64,
                observation: decode_json(&row.get::<_, Vec<u8>>(2)?, "the spool")?,
            })
        })
    }

    pub fn get_entry_count(&self) -> Result<u32> {
        let mut statement = self
            .connection
            .prepare_cached("SELECT count(*) FROM spool")?;
        Ok(statement.query_row([], |row| row.get(0))?)
    }

    pub fn list_spooled_paths(&self) -> Result<Vec<String>> {
        let sql = "SELECT DISTINCT path FROM spooled_files ORDER BY path";
        self.query_rows(sql, [], |row| Ok(row.get(0)?))
    }

    pub fn read_text(&self, sequence: i64) -> Result<String> {
        let sql = "SELECT text FROM spool WHERE sequence = ?";
        let mut statement = self.connection.prepare_cached(sql)?;
        let bytes = statement.query_row([sequence], |row| {
            Ok(self.large_values.read_value(row.get_ref(0)?))
        })??;
        Ok(String::from_utf8_lossy(&bytes).into_owned())
    }

    pub fn list_changed_paths(&self, sequence: i64) -> Result<Vec<String>> {
        let sql = "SELECT path FROM spooled_files WHERE sequence = ? ORDER BY path";
        self.query_rows(sql, [sequence], |row| Ok(row.get(0)?))
    }

    pub fn read_changes(&self, sequence: i64) -> Result<Vec<FileChange>> {
        let sql = "SELECT path, mode, bytes FROM spooled_files WHERE sequence = ? ORDER BY path";
        self.query_rows(sql, [sequence], |row| {
            let bytes = self.large_values.read_value(row.get_ref(2)?)?.into();
            let content = decode_mode(row.get(1)?).map(|mode| FileContent { mode, bytes });
            Ok(FileChange {
                path: row.get(0)?,
                content,
            })
        })
    }

    /// Removes the entries up to `sequence` and erases their bytes, so that a later redaction
    /// leaves no copy here.
    pub fn remove_entries(&self, sequence: i64) -> Result<()> {
        self.run_transaction(|| {
            self.execute("DELETE FROM spool WHERE sequence <= ?", [sequence])?;
            self.execute("DELETE FROM spooled_files WHERE sequence <= ?", [sequence])
        })?;
        self.large_values.remove_values(sequence)?;
        Ok(self
            .connection
            .execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    pub fn add_warning(&self, message: &str, count: u32) -> Result<()> {
        let sql = "INSERT INTO warnings SELECT ?1, ?2 WHERE (SELECT count(*) FROM warnings) < ?3
                   ON CONFLICT DO UPDATE SET count = count + ?2";
        self.execute(sql, params![message, count, MAX_WARNING_COUNT])
    }

    pub fn list_warnings(&self) -> Result<Vec<(String, u32)>> {
        let sql = "SELECT message, count FROM warnings";
        self.query_rows(sql, [], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    pub fn clear_warnings(&self) -> Result<()> {
        self.execute("DELETE FROM warnings", [])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_a_flipped_bit_in_spooled_text() {
        for repeat_count in [1, 1 << 20] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("capture.sqlite");
            let database = Database::open(&path).unwrap();
            let observation = Observation::Changes {
                precedes_hook: false,
            };
            database
                .append_entry(0, &observation, &"prompt".repeat(repeat_count), &[])
                .unwrap();
            // This removes nothing, and moves the log into the database file.
            database.remove_entries(0).unwrap();
            drop(database);
            for entry in std::fs::read_dir(directory.path()).unwrap() {
                let path = entry.unwrap().path();
                let mut bytes = std::fs::read(&path).unwrap();
                if let Some(offset) = bytes.windows(6).position(|bytes| bytes == b"prompt") {
                    bytes[offset] ^= 1;
                    std::fs::write(path, bytes).unwrap();
                }
            }
            assert!(Database::open(&path).unwrap().read_text(1).is_err());
        }
    }

    #[test]
    fn refuses_a_database_of_a_later_release() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("capture.sqlite");
        let database = Database::open(&path).unwrap();
        database.execute("PRAGMA user_version = 2", []).unwrap();
        assert!(matches!(
            Database::open(&path),
            Err(Error::UnsupportedDatabase(2))
        ));
    }
}
