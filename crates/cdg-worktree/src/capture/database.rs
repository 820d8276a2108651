//! The capture database: the file index, the spool, warnings and small JSON values.
//!
//! It is separate from the store so that a hook neither loads the thread nor waits for a
//! download. The index and the spool change in one transaction, which is fsynced.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, Params, Row, Transaction, TransactionBehavior, params};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::checksum::{append_checksum, remove_checksum};
use super::event_files::EventFiles;
use super::large_values::LargeValues;
use super::migration::migrate_database;
use crate::disk::index::DirectoryRecord;
use crate::disk::scan::Scope;
use crate::error::{IoContext, Result};
use crate::json::{decode_json, encode_json};
use crate::lock_timeout;

const MAX_KEPT_LOG_BYTES: u64 = 1 << 20;
const MAX_WARNING_COUNT: u32 = 200;
const BUSY_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Database {
    connection: Connection,
    path: PathBuf,
    /// That of the open file. `None` for a database in memory.
    inode: Option<u64>,
    log_path: PathBuf,
    pub(super) large_values: LargeValues,
    pub(super) event_files: EventFiles,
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

fn read_inode(path: &Path) -> Option<u64> {
    Some(path.metadata().ok()?.ino())
}

/// A new database must not share its log with a process that has the deleted one open.
fn open_connection(path: &Path) -> Result<Connection> {
    let directory = path
        .parent()
        .filter(|directory| !path.exists() && directory.is_dir());
    let _lock = directory
        .map(|directory| -> io::Result<File> {
            let lock = File::open(directory)?;
            lock_timeout::lock_file(&lock)?;
            for suffix in ["-wal", "-shm"] {
                let mut log_path = path.to_owned();
                log_path.as_mut_os_string().push(suffix);
                if !path.try_exists()? && log_path.try_exists()? {
                    fs::remove_file(log_path)?;
                }
            }
            Ok(lock)
        })
        .transpose()
        .add_context("create", path)?;
    Ok(Connection::open(path)?)
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        Self::from_connection(open_connection(path)?, path)
    }

    /// Needs no disk space for a shared memory file, but excludes other connections until it is dropped.
    pub fn open_exclusive(path: &Path) -> Result<Self> {
        let connection = open_connection(path)?;
        connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
        Self::from_connection(connection, path)
    }

    fn from_connection(connection: Connection, path: &Path) -> Result<Self> {
        let inode = read_inode(path);
        // A checkpoint after a failed migration would write pages without the checksums of format 1.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        connection.busy_handler(Some(|attempt_count| {
            lock_timeout::wait_for_retry(attempt_count as u32, BUSY_TIMEOUT)
        }))?;
        connection.execute_batch(
            "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON;",
        )?;
        migrate_database(&connection, path)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
        let mut log_path = path.to_owned();
        log_path.as_mut_os_string().push("-wal");
        Ok(Self {
            connection,
            path: path.to_owned(),
            inode,
            log_path,
            event_files: EventFiles::new(path),
            large_values: LargeValues {
                directory: path.with_file_name(""),
            },
        })
    }

    /// Fails if the file was deleted or replaced, so that other processes no longer see this database.
    pub fn check_file(&self) -> Result<()> {
        if self.inode == read_inode(&self.path) {
            return Ok(());
        }
        let error = io::Error::new(ErrorKind::NotFound, "it was deleted while it was open");
        Err(error).add_context("use", &self.path)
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

    /// Returns unused pages and the write-ahead log to the file system.
    pub fn compact(&self) -> Result<()> {
        Ok(self
            .connection
            .execute_batch("VACUUM; PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    /// Inside another transaction, `write` becomes part of that one.
    pub fn run_transaction<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        if !self.connection.is_autocommit() {
            return write();
        }
        self.check_file()?;
        let transaction =
            Transaction::new_unchecked(&self.connection, TransactionBehavior::Immediate)?;
        let value = write()?;
        transaction.commit()?;
        Ok(value)
    }

    pub(super) fn execute(&self, sql: &str, parameters: impl Params) -> Result<()> {
        self.connection.prepare_cached(sql)?.execute(parameters)?;
        Ok(())
    }

    pub(super) fn query_rows<T, C: FromIterator<T>>(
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

    pub(super) fn query_row<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> Result<T>,
    ) -> Result<Option<T>> {
        let mut statement = self.connection.prepare_cached(sql)?;
        statement
            .query_and_then(parameters, read_row)?
            .next()
            .transpose()
    }

    fn query_blob(&self, sql: &str, key: &str) -> Result<Option<Vec<u8>>> {
        self.query_row(sql, [key], |row| remove_checksum(key, row.get(0)?))
    }

    pub fn get_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let bytes = self.query_blob("SELECT value FROM properties WHERE key = ?", key)?;
        bytes.map(|bytes| decode_json(&bytes, key)).transpose()
    }

    pub fn set_value(&self, key: &str, value: &impl Serialize) -> Result<()> {
        let sql = "INSERT INTO properties VALUES (?1, ?2)
                   ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2";
        self.execute(sql, params![key, append_checksum(key, encode_json(value))])
    }

    pub fn remove_value(&self, key: &str) -> Result<()> {
        self.execute("DELETE FROM properties WHERE key = ?", [key])
    }

    pub fn read_directory(&self, path: &str) -> Result<Option<Vec<u8>>> {
        self.query_blob("SELECT record FROM directories WHERE path = ?", path)
    }

    /// Reads the encoded record of each directory in `scope`.
    pub fn read_directories(&self, scope: &Scope) -> Result<HashMap<String, Vec<u8>>> {
        let Scope::Paths(paths) = scope else {
            let sql = "SELECT path, record FROM directories";
            return self.query_rows(sql, [], |row| {
                let path: String = row.get(0)?;
                remove_checksum(&path, row.get(1)?).map(|record| (path, record))
            });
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
            params![
                path,
                !record.ignore_texts.is_empty(),
                append_checksum(path, record.encode())
            ],
        )
    }

    /// Erases the earlier versions of all pages.
    pub(super) fn truncate_log(&self) -> Result<()> {
        // A passive checkpoint does the fsyncs without blocking hooks.
        Ok(self
            .connection
            .execute_batch("PRAGMA wal_checkpoint(PASSIVE); PRAGMA wal_checkpoint(TRUNCATE)")?)
    }

    pub(super) fn add_ignored_paths(&self, paths: &[String]) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO ignored_paths VALUES (?)";
        paths.iter().try_for_each(|path| self.execute(sql, [path]))
    }

    pub(super) fn remove_ignored_path(&self, path: &str) -> Result<()> {
        self.execute("DELETE FROM ignored_paths WHERE path = ?", [path])
    }

    pub(super) fn list_ignored_paths(&self) -> Result<Vec<String>> {
        self.query_rows("SELECT path FROM ignored_paths", [], |row| Ok(row.get(0)?))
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
    use crate::Error;
    use crate::capture::spool::Observation;
    use crate::disk::content::{FileChange, FileContent};

    #[test]
    fn reports_a_flipped_bit_in_a_spooled_file_or_prompt() {
        for repeat_count in [1, 1 << 20] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("capture.sqlite");
            let database = Database::open(&path).unwrap();
            let content = FileContent {
                mode: cdg_delta::FileMode::Regular,
                bytes: "source".repeat(repeat_count).into(),
            };
            let change = FileChange {
                path: "a".to_owned(),
                content: Some(content),
            };
            let observation = Observation::Changes {
                precedes_hook: false,
                old_blobs: Default::default(),
                emptied_paths: Vec::new(),
                write_time_ms: None,
                moves: Default::default(),
                git_baseline: None,
                is_after_restart: false,
                reconverted_paths: Default::default(),
            };
            database.append_entry(0, &observation, &[change]).unwrap();
            database
                .insert_entry(2, 0, &observation, &"prompt".repeat(repeat_count))
                .unwrap();
            assert_eq!(database.read_changes(1).unwrap().len(), 1);
            assert_eq!(database.read_text(2).unwrap().len(), 6 * repeat_count);
            database.truncate_log().unwrap();
            drop(database);
            for entry in std::fs::read_dir(directory.path()).unwrap() {
                let path = entry.unwrap().path();
                let mut bytes = std::fs::read(&path).unwrap();
                for text in [b"source", b"prompt"] {
                    if let Some(offset) = bytes.windows(6).position(|bytes| bytes == text) {
                        bytes[offset] ^= 1;
                        std::fs::write(&path, &bytes).unwrap();
                    }
                }
            }
            assert!(Database::open(&path).unwrap().read_text(2).is_err());
            assert!(Database::open(&path).unwrap().read_changes(1).is_err());
        }
    }

    #[test]
    fn refuses_a_database_of_a_later_release() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("capture.sqlite");
        let database = Database::open(&path).unwrap();
        database.execute("PRAGMA user_version = 4", []).unwrap();
        assert!(matches!(
            Database::open(&path),
            Err(Error::UnsupportedDatabase(4))
        ));
    }
}
