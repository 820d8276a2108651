//! A pool of SQLite connections that can still read on a full disk.
//!
//! The first connection to a database allocates the index of the write-ahead log, `store.db-shm`.
//! While that fails, each operation gets a temporary read-only connection, for which SQLite builds
//! the index on the heap.

use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode, OpenFlags};

use super::error::{IoContext, Result, StoreError};
use super::vfs::register_vfs;

/// A keystroke rewrites five pages, and large payloads are in the pack file, so pages are small.
pub(super) const PAGE_BYTES: usize = 1024;
/// The log size at which a commit copies the log into the database.
const CHECKPOINT_BYTES: usize = 4 << 20;
/// Bounds waits on SQLite's own locks, which only recovery, closing and erasure contend for.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) struct ConnectionPool {
    path: PathBuf,
    /// Writable connections stay open until drop, which keeps SQLite from deleting the log.
    idle_connections: Mutex<Vec<Connection>>,
    /// The connections of a process share one log index, so no writable connection may be opened
    /// while a read-only one exists.
    read_only_count: Mutex<usize>,
}

impl ConnectionPool {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            idle_connections: Mutex::default(),
            read_only_count: Mutex::default(),
        }
    }

    /// Lends a connection to `operation`. Each statement sees the latest commit.
    pub fn use_connection<T>(
        &self,
        operation: impl FnOnce(&mut Connection) -> Result<T>,
    ) -> Result<T> {
        let Some(mut connection) = self.take_writable_connection()? else {
            let result = open_read_only_connection(&self.path)
                .and_then(|mut connection| operation(&mut connection));
            *self.read_only_count.lock() -= 1;
            return result.map_err(|error| match get_error_code(&error) {
                Some(ErrorCode::ReadOnly) => StoreError::ReadOnly,
                _ => error,
            });
        };
        let result = operation(&mut connection);
        self.idle_connections.lock().push(connection);
        result
    }

    /// If there is none, increments `read_only_count` and returns `None`.
    fn take_writable_connection(&self) -> Result<Option<Connection>> {
        if let Some(connection) = self.idle_connections.lock().pop() {
            return Ok(Some(connection));
        }
        let mut read_only_count = self.read_only_count.lock();
        if *read_only_count == 0 {
            let result = open_connection(&self.path);
            let code = result.as_ref().err().and_then(get_error_code);
            if !matches!(code, Some(ErrorCode::SystemIoFailure | ErrorCode::DiskFull)) {
                return result.map(Some);
            }
        }
        *read_only_count += 1;
        Ok(None)
    }
}

fn get_error_code(error: &StoreError) -> Option<ErrorCode> {
    match error {
        StoreError::Database(error) => error.sqlite_error_code(),
        _ => None,
    }
}

pub(super) fn open_connection(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags_and_vfs(path, flags, register_vfs())?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    connection.set_prepared_statement_cache_capacity(48);
    set_checkpoint_on_close(&connection, false)?;
    // The first of these reads the schema, and so allocates the log index.
    connection.execute_batch("PRAGMA synchronous = NORMAL; PRAGMA checkpoint_fullfsync = ON")?;
    connection.pragma_update(None, "wal_autocheckpoint", CHECKPOINT_BYTES / PAGE_BYTES)?;
    connection.pragma_update(None, "journal_size_limit", 2 * CHECKPOINT_BYTES)?;
    set_checkpoint_on_close(&connection, true)?;
    Ok(connection)
}

/// It is disabled while a store opens, because a checkpoint of a damaged log would hide the damage.
pub(super) fn set_checkpoint_on_close(connection: &Connection, is_enabled: bool) -> Result<()> {
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, !is_enabled)?;
    Ok(())
}

fn open_read_only_connection(path: &Path) -> Result<Connection> {
    // SQLite takes its read locks on this file, even if it is empty. Closing another descriptor of
    // an existing file would release the locks of the whole process.
    let index_path = path.with_extension("db-shm");
    if !index_path.exists() {
        File::options()
            .append(true)
            .create(true)
            .open(&index_path)
            .add_context("create", &index_path)?;
    }
    let encoded_path = percent_encode(path.as_os_str().as_bytes(), NON_ALPHANUMERIC);
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY
        | OpenFlags::SQLITE_OPEN_NO_MUTEX
        | OpenFlags::SQLITE_OPEN_URI;
    let connection = Connection::open_with_flags_and_vfs(
        format!("file:{encoded_path}?readonly_shm=1"),
        flags,
        register_vfs(),
    )?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    Ok(connection)
}
