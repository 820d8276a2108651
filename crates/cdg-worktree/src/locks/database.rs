//! A SQLite database that no paused process can block.
//!
//! Nobody can take SQLite's locks from their holder. So a writer also holds a [`Lease`], and whoever
//! revokes that, or waits too long for a reader, continues in a copy. The paused process keeps the old
//! files, which nobody reads again.
//!
//! ```text
//! NAME.lock              the writer's lease
//! NAME.generation        names the current files; absent until the first copy
//! NAME.sqlite            the first files
//! NAME-GENERATION.sqlite a copy
//! NAME-GENERATION.next   replaces NAME.generation when that copy is complete
//! ```

use std::cell::RefCell;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode};

use super::lease::{LEASE_TIMEOUT, Lease};
use super::timeout::wait_for_retry;
use crate::error::{Error, IoContext, Result};

const LOG_SUFFIX: &str = "-wal";
const SHARED_MEMORY_SUFFIX: &str = "-shm";
const NEXT_EXTENSION: &str = "next";
/// An operation that each new copy blocks too is blocked by another connection of its own process.
const MAX_COPY_COUNT: u32 = 3;

#[derive(Clone, Copy)]
pub struct Schema {
    /// Runs on each new connection. Returns whether the tables are current.
    pub configure: fn(&Connection) -> Result<bool>,
    /// Creates or migrates the tables of the database at the path.
    pub migrate: fn(&Connection, &Path) -> Result<()>,
    /// Closing leaves a shorter write-ahead log for the next process to replay.
    pub max_kept_log_bytes: u64,
}

pub struct SharedDatabase {
    /// `None` for a connection that no other process can change.
    files: Option<(DatabaseFiles, Schema)>,
    session: RefCell<Session>,
}

/// A connection to the files of one generation.
struct Session {
    connection: Connection,
    generation: String,
    path: PathBuf,
    inode: Option<u64>,
    max_kept_log_bytes: u64,
}

impl Drop for Session {
    /// By default, closing checkpoints and deletes the write-ahead log.
    fn drop(&mut self) {
        let log = add_suffix(&self.path, LOG_SUFFIX).metadata();
        if log.is_ok_and(|log| log.len() < self.max_kept_log_bytes) {
            // A failure only causes the default checkpoint.
            (self.connection)
                .set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)
                .ok();
        }
    }
}

fn add_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.to_owned();
    path.as_mut_os_string().push(suffix);
    path
}

fn read_inode(path: &Path) -> Option<u64> {
    Some(path.metadata().ok()?.ino())
}

fn ignore_absence<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}

fn is_blocked(error: &Error) -> bool {
    let Error::Database(error) = error else {
        return false;
    };
    matches!(
        error.sqlite_error_code(),
        Some(ErrorCode::DatabaseBusy | ErrorCode::FileLockingProtocolFailed)
    )
}

/// The files of the database whose first generation is at this path.
struct DatabaseFiles(PathBuf);

impl DatabaseFiles {
    fn read_generation(&self) -> Result<String> {
        let path = self.0.with_extension("generation");
        ignore_absence(fs::read_to_string(&path)).add_context("read", &path)
    }

    fn get_prefix(&self) -> String {
        format!(
            "{}-",
            self.0.file_stem().unwrap_or_default().to_string_lossy()
        )
    }

    fn get_path(&self, generation: &str) -> PathBuf {
        match generation {
            "" => self.0.clone(),
            _ => (self.0).with_file_name(format!("{}{generation}.sqlite", self.get_prefix())),
        }
    }

    /// Afterwards, the current generation is that of the lease.
    fn acquire_lease(&self) -> Result<Lease> {
        let mut lease = Lease::acquire(&self.0.with_extension("lock"))?;
        if lease.get_generation() != self.read_generation()? {
            self.start_generation(&mut lease)?;
        }
        Ok(lease)
    }

    fn start_generation(&self, lease: &mut Lease) -> Result<()> {
        // The lease's file may have been deleted, or may be older than a power loss.
        lease.advance_generation()?;
        let (directory, path) = (
            self.0.with_file_name(""),
            self.get_path(lease.get_generation()),
        );
        let next_path = path.with_extension(NEXT_EXTENSION);
        let list_old_paths = || {
            let mut paths = ["", LOG_SUFFIX, SHARED_MEMORY_SUFFIX]
                .map(|suffix| add_suffix(&self.0, suffix))
                .to_vec();
            for entry in fs::read_dir(&directory)? {
                let entry = entry?;
                paths.extend(
                    entry
                        .file_name()
                        .to_string_lossy()
                        .starts_with(&self.get_prefix())
                        .then(|| entry.path()),
                );
            }
            write_durably(&next_path, lease.get_generation().as_bytes()).map(|()| paths)
        };
        let old_paths = list_old_paths().add_context("list", &directory)?;
        // Now `old_paths` has no later generation, and the next holder finds and removes `next_path`.
        lease.check()?;
        let remove_files = |is_selected: fn(&PathBuf) -> bool| {
            (old_paths.iter().filter(|path| is_selected(path))).try_for_each(|path| {
                ignore_absence(fs::remove_file(path)).add_context("remove", path)
            })
        };
        // An earlier holder that was paused at this point can no longer install its copy.
        remove_files(|path| {
            path.extension()
                .is_some_and(|extension| extension == NEXT_EXTENSION)
        })?;
        let source = self.get_path(&self.read_generation()?);
        let install_copy = || {
            copy_database(&source, &path)?;
            File::open(&directory)?.sync_all()?;
            fs::rename(&next_path, self.0.with_extension("generation"))?;
            File::open(&directory)?.sync_all()
        };
        install_copy().add_context("copy", &source)?;
        remove_files(|_| true)
    }

    /// Repeats `attempt` while another process blocks it, or if the generation has changed meanwhile.
    /// It gets the generation. `lease` is the caller's, if it holds one.
    fn run_unblocked<T>(
        &self,
        mut lease: Option<&mut Lease>,
        mut attempt: impl FnMut(&str) -> Result<T>,
    ) -> Result<T> {
        let (mut generation, mut start_time) = (self.read_generation()?, Instant::now());
        let mut copy_count = 0;
        loop {
            let result = attempt(&generation);
            lease.iter().try_for_each(|lease| lease.check())?;
            let latest = self.read_generation()?;
            if latest != generation {
                (generation, start_time) = (latest, Instant::now());
            } else if !result.as_ref().is_err_and(is_blocked) {
                return result;
            } else if start_time.elapsed() >= LEASE_TIMEOUT {
                if copy_count == MAX_COPY_COUNT {
                    return result;
                }
                copy_count += 1;
                match &mut lease {
                    Some(lease) => self.start_generation(lease)?,
                    None => self.replace_generation(&generation)?,
                }
                (generation, start_time) = (self.read_generation()?, Instant::now());
            } else if !wait_for_retry() {
                return result;
            }
        }
    }

    fn replace_generation(&self, blocked_generation: &str) -> Result<()> {
        let mut lease = self.acquire_lease()?;
        match lease.get_generation() == blocked_generation {
            true => self.start_generation(&mut lease),
            false => Ok(()),
        }
    }

    fn connect(&self, generation: &str, schema: Schema) -> Result<(Session, bool)> {
        let path = self.get_path(generation);
        let connection = Connection::open(&path)?;
        connection.busy_timeout(Duration::ZERO)?;
        // A checkpoint after a failed migration would write pages without the checksums of format 1.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        let (inode, is_current) = (read_inode(&path), (schema.configure)(&connection)?);
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, !is_current)?;
        let generation = generation.to_owned();
        Ok((
            Session {
                connection,
                generation,
                path,
                inode,
                max_kept_log_bytes: schema.max_kept_log_bytes,
            },
            is_current,
        ))
    }

    fn create_or_migrate(&self, schema: Schema) -> Result<Session> {
        let mut lease = self.acquire_lease()?;
        self.run_unblocked(Some(&mut lease), |generation| {
            let path = self.get_path(generation);
            // A new database must not share its log with a process that has the deleted one open.
            if !path.try_exists().add_context("open", &path)? {
                for log_path in
                    [LOG_SUFFIX, SHARED_MEMORY_SUFFIX].map(|suffix| add_suffix(&path, suffix))
                {
                    ignore_absence(fs::remove_file(&log_path)).add_context("remove", &log_path)?;
                }
            }
            let (session, _) = self.connect(generation, schema)?;
            (schema.migrate)(&session.connection, &path)?;
            (session.connection)
                .set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
            Ok(session)
        })
    }
}

fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(bytes)?;
    file.sync_all()
}

/// Copies the committed state without a lock. A revoked process may still finish one transaction and a
/// checkpoint, so the files are read until two passes agree.
fn copy_database(source: &Path, target: &Path) -> io::Result<()> {
    let read_files = || {
        let read_file = |suffix| ignore_absence(cdg_buffer::read_file(&add_suffix(source, suffix)));
        io::Result::Ok([read_file(LOG_SUFFIX)?, read_file("")?])
    };
    let mut files = read_files()?;
    while let later = read_files()?
        && later != files
    {
        files = later;
    }
    write_durably(&add_suffix(target, LOG_SUFFIX), &files[0])?;
    write_durably(target, &files[1])
}

/// Returns when no earlier transaction of the database at `path` can commit any more.
pub fn wait_for_writer(path: &Path) -> Result<()> {
    match path.with_extension("lock").exists() {
        true => DatabaseFiles(path.to_owned()).acquire_lease().map(drop),
        false => Ok(()),
    }
}

impl SharedDatabase {
    pub fn open(path: &Path, schema: Schema) -> Result<Self> {
        let files = DatabaseFiles(path.to_owned());
        let found = files.run_unblocked(None, |generation| {
            (files
                .get_path(generation)
                .exists()
                .then(|| files.connect(generation, schema)))
            .transpose()
        })?;
        let session = match found {
            Some((session, true)) => session,
            found => {
                drop(found);
                files.create_or_migrate(schema)?
            }
        };
        Ok(Self {
            files: Some((files, schema)),
            session: session.into(),
        })
    }

    pub fn open_in_memory(schema: Schema) -> Result<Self> {
        let connection = Connection::open_in_memory()?;
        (schema.migrate)(&connection, Path::new(""))?;
        Ok(Self::from_private_connection(connection))
    }

    /// For a database that is in memory or immutable.
    pub fn from_private_connection(connection: Connection) -> Self {
        let session = Session {
            connection,
            generation: String::new(),
            path: PathBuf::new(),
            inode: None,
            max_kept_log_bytes: 0,
        };
        Self {
            files: None,
            session: session.into(),
        }
    }

    /// Returns the file that now holds the database whose first generation is at `path`.
    pub fn locate_file(path: &Path) -> Result<PathBuf> {
        let files = DatabaseFiles(path.to_owned());
        Ok(files.get_path(&files.read_generation()?))
    }

    /// Fails if the file was deleted or replaced, so that other processes no longer see this database.
    pub fn check_file(&self) -> Result<()> {
        self.read(|_| {
            let session = self.session.borrow();
            if session.inode == read_inode(&session.path) {
                return Ok(());
            }
            let error = io::Error::new(ErrorKind::NotFound, "it was deleted while it was open");
            Err(error).add_context("use", &session.path)
        })
    }

    /// Inside a transaction, `run` may also write. Otherwise it may be repeated.
    pub fn read<T>(&self, run: impl FnMut(&Connection) -> Result<T>) -> Result<T> {
        self.run_statements(None, run)
    }

    fn run_statements<T>(
        &self,
        lease: Option<&mut Lease>,
        mut run: impl FnMut(&Connection) -> Result<T>,
    ) -> Result<T> {
        // A transaction, and a statement that runs inside another, stay with their connection.
        let is_idle = self
            .session
            .try_borrow_mut()
            .is_ok_and(|session| session.connection.is_autocommit());
        let Some((files, schema)) = self.files.as_ref().filter(|_| is_idle) else {
            return run(&self.session.borrow().connection);
        };
        files.run_unblocked(lease, |generation| {
            if self.session.borrow().generation != generation {
                self.session.replace(files.connect(generation, *schema)?.0);
            }
            run(&self.session.borrow().connection)
        })
    }

    fn acquire_lease(&self) -> Result<Lease> {
        (self.files.as_ref())
            .map_or_else(|| Ok(Lease::default()), |(files, _)| files.acquire_lease())
    }

    /// Runs statements that write, but cannot be in a transaction. `run` may be repeated.
    pub fn run_maintenance(&self, run: impl FnMut(&Connection) -> Result<()>) -> Result<()> {
        self.run_statements(Some(&mut self.acquire_lease()?), run)
    }

    /// Fails without a change if this thread has lost a lease. If the writer's own is revoked, it fails
    /// too, but may have committed. Inside another transaction, `write` becomes part of that one.
    pub fn run_transaction<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        let execute = |sql| self.session.borrow().connection.execute_batch(sql);
        if !self.session.borrow().connection.is_autocommit() {
            return write();
        }
        self.check_file()?;
        let mut lease = self.acquire_lease()?;
        let result = self
            .run_statements(Some(&mut lease), |connection| {
                // `VACUUM INTO` leaves a rollback journal, with which a reader would fail the commit.
                Ok(connection.execute_batch("PRAGMA journal_mode = WAL; BEGIN IMMEDIATE")?)
            })
            .and_then(|()| write())
            .and_then(|value| Ok(execute("COMMIT").map(|()| value)?));
        if !self.session.borrow().connection.is_autocommit() {
            // The first error is the one to report.
            execute("ROLLBACK").ok();
        }
        // A copy that starts after this check has the commit.
        lease.check().and(result)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SCHEMA: Schema = Schema {
        configure: |connection| Ok(connection.table_exists(None, "numbers")?),
        migrate: |connection, _| {
            let sql =
                "PRAGMA journal_mode = WAL; CREATE TABLE IF NOT EXISTS numbers (value INTEGER)";
            Ok(connection.execute_batch(sql)?)
        },
        max_kept_log_bytes: 1 << 20,
    };

    fn insert_number(database: &SharedDatabase, value: u32) -> Result<()> {
        let sql = format!("INSERT INTO numbers VALUES ({value})");
        database.run_transaction(|| database.read(|connection| Ok(connection.execute_batch(&sql)?)))
    }

    fn list_numbers(database: &SharedDatabase) -> String {
        let sql = "SELECT group_concat(value) FROM numbers";
        database
            .read(|connection| Ok(connection.query_row(sql, [], |row| row.get(0))?))
            .unwrap()
    }

    #[test]
    fn the_transaction_of_a_revoked_writer_neither_blocks_nor_reaches_the_others() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("test.sqlite");
        let [paused, other] = [(); 2].map(|()| SharedDatabase::open(&path, SCHEMA).unwrap());
        insert_number(&paused, 1).unwrap();
        let lease = paused.acquire_lease().unwrap();
        let execute = |sql| {
            paused
                .session
                .borrow()
                .connection
                .execute_batch(sql)
                .unwrap()
        };
        execute("BEGIN IMMEDIATE; INSERT INTO numbers VALUES (2)");
        lease.expire();
        insert_number(&other, 3).unwrap();
        execute("COMMIT");
        assert!(lease.check().is_err());
        drop(lease);
        insert_number(&paused, 4).unwrap();
        assert_eq!([&paused, &other].map(list_numbers), ["1,3,4"; 2]);
        assert!(!path.exists());
    }

    #[test]
    fn a_reader_fails_no_commit_in_a_database_that_had_a_rollback_journal() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("test.sqlite");
        let reader = Connection::open(&path).unwrap();
        reader
            .execute_batch("CREATE TABLE numbers (value INTEGER)")
            .unwrap();
        let writer = SharedDatabase::open(&path, SCHEMA).unwrap();
        let write = || {
            reader.execute_batch("BEGIN; SELECT * FROM numbers")?;
            insert_number(&writer, 1)
        };
        writer.run_transaction(write).unwrap();
        assert_eq!(list_numbers(&writer), "1");
    }

    #[test]
    fn an_operation_that_blocks_itself_fails() {
        let directory = tempfile::tempdir().unwrap();
        let files = DatabaseFiles(directory.path().join("test.sqlite"));
        let result = files.run_unblocked(None, |generation| {
            let [(first, _), (second, _)] =
                [(); 2].map(|()| files.connect(generation, SCHEMA).unwrap());
            first.connection.execute_batch("BEGIN EXCLUSIVE")?;
            Ok(second.connection.execute_batch("BEGIN EXCLUSIVE")?)
        });
        assert!(result.is_err_and(|error| is_blocked(&error)));
    }

    #[test]
    fn an_exclusive_lock_without_a_lease_blocks_no_reader() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("test.sqlite");
        insert_number(&SharedDatabase::open(&path, SCHEMA).unwrap(), 1).unwrap();
        let paused = Connection::open(&path).unwrap();
        paused
            .execute_batch("PRAGMA locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE")
            .unwrap();
        assert_eq!(
            list_numbers(&SharedDatabase::open(&path, SCHEMA).unwrap()),
            "1"
        );
    }
}
