//! The capture database: the file index, the spool, warnings and small JSON values.
//!
//! It is separate from the store so that a hook neither loads the thread nor waits for a
//! download. The index and the spool change in one transaction, which is fsynced.

use std::collections::HashMap;
use std::path::Path;

use rusqlite::{Connection, Params, Row, params};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::checksum::{append_checksum, remove_checksum};
use super::event_files::EventFiles;
use super::large_values::LargeValues;
use super::migration::{has_current_format, migrate_database};
use crate::disk::index::DirectoryRecord;
use crate::disk::scan::Scope;
use crate::error::{IoContext, Result};
use crate::json::{decode_json, encode_json};
use crate::locks::{Schema, SharedDatabase};

const MAX_WARNING_COUNT: u32 = 200;
const SCHEMA: Schema = Schema {
    configure: configure_connection,
    migrate: migrate_database,
    // A checkpoint would cost each hook three more fsyncs.
    max_kept_log_bytes: 1 << 20,
};

pub struct Database {
    shared: SharedDatabase,
    pub(super) large_values: LargeValues,
    pub(super) event_files: EventFiles,
}

fn configure_connection(connection: &Connection) -> Result<bool> {
    connection.execute_batch(
        "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA secure_delete = ON;",
    )?;
    has_current_format(connection)
}

impl Database {
    pub fn open(path: &Path) -> Result<Self> {
        Ok(Self::new(SharedDatabase::open(path, SCHEMA)?, path))
    }

    /// Needs no disk space for a shared memory file, but excludes other connections until it is dropped.
    pub fn open_exclusive(path: &Path) -> Result<Self> {
        let configure = |connection: &Connection| {
            connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
            configure_connection(connection)
        };
        Ok(Self::new(
            SharedDatabase::open(
                path,
                Schema {
                    configure,
                    ..SCHEMA
                },
            )?,
            path,
        ))
    }

    pub fn open_in_memory() -> Result<Self> {
        Ok(Self::new(
            SharedDatabase::open_in_memory(SCHEMA)?,
            ":memory:".as_ref(),
        ))
    }

    fn new(shared: SharedDatabase, path: &Path) -> Self {
        Self {
            shared,
            event_files: EventFiles::new(path),
            large_values: LargeValues {
                directory: path.with_file_name(""),
            },
        }
    }

    /// See [`SharedDatabase::check_file`].
    pub fn check_file(&self) -> Result<()> {
        self.shared.check_file()
    }

    /// Creates or replaces a copy of this database at `path`, atomically.
    pub fn save_copy(&self, path: &Path) -> Result<()> {
        let file =
            tempfile::NamedTempFile::new_in(path.with_file_name("")).add_context("create", path)?;
        self.shared.read(|connection| {
            file.as_file().set_len(0).add_context("create", path)?;
            let name = file.path().as_os_str().as_encoded_bytes();
            Ok(connection.execute("VACUUM INTO CAST(? AS TEXT)", [name])?)
        })?;
        file.persist(path).add_context("create", path).map(drop)
    }

    /// Returns unused pages and the write-ahead log to the file system.
    pub fn compact(&self) -> Result<()> {
        (self.shared).run_maintenance(|connection| Ok(connection.execute_batch("VACUUM")?))?;
        self.truncate_log()
    }

    /// See [`SharedDatabase::run_transaction`].
    pub fn run_transaction<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.shared.run_transaction(write)
    }

    pub(super) fn execute(&self, sql: &str, parameters: impl Params + Copy) -> Result<()> {
        let execute =
            |connection: &Connection| Ok(connection.prepare_cached(sql)?.execute(parameters)?);
        self.run_transaction(|| self.shared.read(execute).map(drop))
    }

    pub(super) fn query_rows<T, C: FromIterator<T>>(
        &self,
        sql: &str,
        parameters: impl Params + Copy,
        mut read_row: impl FnMut(&Row<'_>) -> Result<T>,
    ) -> Result<C> {
        self.shared.read(|connection| {
            connection
                .prepare_cached(sql)?
                .query_and_then(parameters, &mut read_row)?
                .collect()
        })
    }

    pub(super) fn query_row<T>(
        &self,
        sql: &str,
        parameters: impl Params + Copy,
        mut read_row: impl FnMut(&Row<'_>) -> Result<T>,
    ) -> Result<Option<T>> {
        self.shared.read(|connection| {
            let mut statement = connection.prepare_cached(sql)?;
            statement
                .query_and_then(parameters, &mut read_row)?
                .next()
                .transpose()
        })
    }

    fn query_blob(&self, sql: &str, key: &str) -> Result<Option<Vec<u8>>> {
        self.query_row(sql, [key], |row| remove_checksum(key, row.get(0)?))
    }

    pub(super) fn get_bytes(&self, key: &str) -> Result<Option<Vec<u8>>> {
        self.query_blob("SELECT value FROM properties WHERE key = ?", key)
    }

    pub fn get_value<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let bytes = self.get_bytes(key)?;
        bytes.map(|bytes| decode_json(&bytes, key)).transpose()
    }

    pub fn set_value(&self, key: &str, value: &impl Serialize) -> Result<()> {
        self.set_bytes(key, encode_json(value))
    }

    pub(super) fn set_bytes(&self, key: &str, bytes: Vec<u8>) -> Result<()> {
        let sql = "INSERT INTO properties VALUES (?1, ?2)
                   ON CONFLICT DO UPDATE SET value = ?2 WHERE value != ?2";
        self.execute(sql, params![key, append_checksum(key, bytes)])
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
        let count = self.query_row(
            "SELECT count(*) FROM directories",
            [],
            |row| Ok(row.get(0)?),
        )?;
        Ok(count.unwrap_or(0))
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
        (self.shared)
            .read(|connection| Ok(connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?))?;
        self.shared.run_maintenance(|connection| {
            let is_blocked =
                connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
            let code = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_BUSY);
            match is_blocked {
                true => Err(rusqlite::Error::SqliteFailure(code, None).into()),
                false => Ok(()),
            }
        })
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
                modification_times_ms: Default::default(),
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
