//! The SQLite database, its write lock and durability.
//!
//! SQLite's own write lock polls with sleeps and, with `synchronous=FULL`, is held during the
//! fsync. Here writers queue on a blocking file lock, commit with `synchronous=NORMAL`, and sync
//! the write-ahead log after they release the lock, so the fsyncs of several processes overlap.
//! A checkpoint in between is safe, because it syncs both files before the log is reused.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, Params, Row, TransactionBehavior};

use super::commit_number::CommitNumber;
use super::connections::{ConnectionPool, PAGE_BYTES, open_connection, set_checkpoint_on_close};
use super::error::{IoContext, Result, StoreError};
use super::lock::{FileGuard, LockableFile};
use super::sync_path;
use super::vfs::reserve_checksum_bytes;

const DATABASE_FILE: &str = "store.db";
const LOG_FILE: &str = "store.db-wal";
const FORMAT_VERSION: u32 = 1;

pub(super) struct Database {
    directory: PathBuf,
    connections: ConnectionPool,
    write_lock: LockableFile,
    /// Opened after a commit, because SQLite can replace the file until a writable connection exists.
    log: OnceLock<File>,
    /// The last commit of this process, or else the one that it found.
    last_commit: Mutex<CommitNumber>,
    commit_count: AtomicU64,
    synced_commit_count: Mutex<u64>,
    has_sync_failed: AtomicBool,
}

impl Database {
    pub fn exists(directory: &Path) -> bool {
        directory.join(DATABASE_FILE).exists()
    }

    /// Creates the database under a temporary name, so that no process sees it incomplete.
    pub fn create(directory: &Path, thread: &str) -> Result<()> {
        let write_lock = LockableFile::open(directory, "write.lock")?;
        let _guard = write_lock.lock()?;
        if Self::exists(directory) {
            return Ok(());
        }
        if directory.join(LOG_FILE).exists() {
            return Err(StoreError::new_corrupt(
                DATABASE_FILE,
                "missing, but its write-ahead log exists",
            ));
        }
        let temporary_path = directory.join("store.db.new");
        File::create(&temporary_path).add_context("create", &temporary_path)?;
        let connection = open_connection(
            &std::path::absolute(&temporary_path).add_context("resolve", directory)?,
        )?;
        connection.pragma_update(None, "page_size", PAGE_BYTES)?;
        reserve_checksum_bytes(&connection)?;
        connection.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; BEGIN")?;
        connection.execute_batch(include_str!("schema.sql"))?;
        connection.execute("INSERT INTO state (thread) VALUES (?1)", [thread])?;
        connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
        connection.execute_batch("COMMIT; PRAGMA journal_mode = WAL")?;
        connection.close().map_err(|(_, error)| error)?;
        sync_path(&temporary_path).add_context("sync", &temporary_path)?;
        fs::rename(&temporary_path, directory.join(DATABASE_FILE))
            .add_context("rename", &temporary_path)?;
        sync_path(directory).add_context("sync", directory)
    }

    /// Opens the database, and returns it with the name of its thread.
    pub fn open(directory: &Path) -> Result<(Self, String)> {
        let connections = ConnectionPool::new(directory.join(DATABASE_FILE));
        let (thread, last_commit) = connections.use_connection(|connection| {
            set_checkpoint_on_close(connection, false)?;
            match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
                FORMAT_VERSION => {}
                0 => return Err(StoreError::new_corrupt(DATABASE_FILE, "no format version")),
                version => return Err(StoreError::UnsupportedFormat(version)),
            }
            let last_commit = CommitNumber::read_checked(connection)?;
            let thread = connection.query_row("SELECT thread FROM state", [], |row| row.get(0))?;
            set_checkpoint_on_close(connection, true)?;
            Ok((thread, last_commit))
        })?;
        let database = Self {
            directory: directory.to_owned(),
            connections,
            write_lock: LockableFile::open(directory, "write.lock")?,
            log: OnceLock::new(),
            last_commit: Mutex::new(last_commit),
            commit_count: AtomicU64::new(0),
            synced_commit_count: Mutex::new(0),
            has_sync_failed: AtomicBool::new(false),
        };
        Ok((database, thread))
    }

    /// Lends a connection to `operation`. Each statement sees the latest commit.
    pub fn use_connection<T>(
        &self,
        operation: impl FnOnce(&mut Connection) -> Result<T>,
    ) -> Result<T> {
        self.connections.use_connection(operation)
    }

    /// Takes the write lock.
    pub fn lock(&self) -> Result<FileGuard<'_>> {
        self.check_poison()?;
        self.write_lock.lock()
    }

    /// Runs `operation` in one transaction, which is durable after the next `flush`.
    pub fn write<T>(&self, operation: impl FnOnce(&Connection) -> Result<T>) -> Result<T> {
        self.use_connection(|connection| {
            let _guard = self.lock()?;
            let transaction =
                connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
            let value = operation(&transaction)?;
            let number = CommitNumber::increment(&transaction)?;
            transaction.commit()?;
            self.commit_count.fetch_add(1, Ordering::SeqCst);
            *self.last_commit.lock() = number;
            Ok(value)
        })
    }

    pub fn get_last_commit(&self) -> CommitNumber {
        *self.last_commit.lock()
    }

    /// Returns a commit that is now durable, unless there was nothing to sync.
    pub fn flush(&self) -> Result<Option<CommitNumber>> {
        let required_count = self.commit_count.load(Ordering::SeqCst);
        let mut synced_count = self.synced_commit_count.lock();
        if *synced_count >= required_count {
            return Ok(None);
        }
        self.check_poison()?;
        let covered_commit = self.get_last_commit();
        let covered_count = self.commit_count.load(Ordering::SeqCst);
        if let Err(error) = self.sync_log() {
            // The kernel may have dropped the dirty pages, so a retry could report a false success.
            self.has_sync_failed.store(true, Ordering::SeqCst);
            return Err(error).add_context("sync", &self.directory.join(LOG_FILE));
        }
        *synced_count = covered_count;
        Ok(Some(covered_commit))
    }

    fn sync_log(&self) -> std::io::Result<()> {
        if let Some(log) = self.log.get() {
            return log.sync_data();
        }
        // SQLite holds no POSIX lock on this file, so closing a second descriptor is harmless.
        let log = File::open(self.directory.join(LOG_FILE))?;
        self.log.get_or_init(|| log).sync_data()
    }

    fn check_poison(&self) -> Result<()> {
        if self.has_sync_failed.load(Ordering::SeqCst) {
            return Err(StoreError::Poisoned);
        }
        Ok(())
    }
}

/// Shorthands that run cached statements.
pub(super) trait CachedQueries {
    fn execute_cached(&self, sql: &str, parameters: impl Params) -> Result<()>;

    fn find_row<T>(&self, sql: &str, parameters: impl Params) -> Result<Option<T>>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>;

    fn list_rows<T>(&self, sql: &str, parameters: impl Params) -> Result<Vec<T>>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>;
}

impl CachedQueries for Connection {
    fn execute_cached(&self, sql: &str, parameters: impl Params) -> Result<()> {
        self.prepare_cached(sql)?.execute(parameters)?;
        Ok(())
    }

    fn find_row<T>(&self, sql: &str, parameters: impl Params) -> Result<Option<T>>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>,
    {
        let mut statement = self.prepare_cached(sql)?;
        Ok(statement
            .query_row(parameters, |row| row.try_into())
            .optional()?)
    }

    fn list_rows<T>(&self, sql: &str, parameters: impl Params) -> Result<Vec<T>>
    where
        T: for<'a> TryFrom<&'a Row<'a>, Error = rusqlite::Error>,
    {
        let mut statement = self.prepare_cached(sql)?;
        let rows = statement.query_map(parameters, |row| row.try_into())?;
        Ok(rows.collect::<rusqlite::Result<_>>()?)
    }
}
