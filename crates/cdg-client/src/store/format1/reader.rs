//! Reads a format 1 store.
//!
//! ```text
//! state     (thread, ...)
//! chunks    (position, byte_count, pack_offset, data, ...)
//! blobs     (id, byte_count, pack_offset, data)
//! actors    (actor, length, acknowledged_length, ...)
//! uploaders (actor, start_sequence, end_sequence, uploader)
//! metadata  (key, value)
//! ```
//!
//! A payload is `data`, or else at `pack_offset` in the file `pack`. A blob with neither is redacted.
//! The file `saved` has the number of the last fsynced commit and a run count, then their complements.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use cdg_delta::{BlobId, Chunk, Run};
use cdg_graph::{ActorId, DeltaId};
use cdg_sync::SyncState;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags, Row};

use super::DATABASE_FILE;
use super::vfs::{read_file_header, register_vfs};
use crate::store::error::{IoContext, Result};
use crate::store::joining::join_interleaved_runs;
use crate::store::record::FORMAT_VERSION;
use crate::store::sync_progress::STATE_KEY;
use crate::{Batch, Store, StoreError, Upload};

/// Bounds the wait for a format 1 process that is writing.
const BUSY_TIMEOUT: Duration = Duration::from_secs(30);
/// The decoded size of the chunks or blobs in one commit.
const BATCH_BYTES: usize = 8 << 20;
const TABLES: [&str; 6] = [
    "state",
    "chunks",
    "blobs",
    "actors",
    "uploaders",
    "metadata",
];

pub(super) struct Format1Store {
    directory: PathBuf,
    connection: Connection,
}

pub(super) fn open_connection(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags_and_vfs(path, flags, register_vfs())?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    // A checkpoint of a damaged write-ahead log would hide the damage.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    Ok(connection)
}

impl Format1Store {
    pub fn open(directory: &Path) -> Result<Self> {
        let store = Self {
            directory: directory.to_owned(),
            connection: open_connection(&directory.join(DATABASE_FILE))?,
        };
        match store.read_header_field("user_version")?.cast_unsigned() {
            1 => store.check_commit_number().map(|()| store),
            0 => Err(StoreError::new_corrupt(DATABASE_FILE, "no format version")),
            FORMAT_VERSION => Err(StoreError::new_corrupt("log", "missing")),
            version => Err(StoreError::UnsupportedFormat(version)),
        }
    }

    fn read_header_field(&self, name: &str) -> Result<i32> {
        Ok((self.connection).pragma_query_value(None, name, |row| row.get(0))?)
    }

    /// SQLite takes a damaged frame of its write-ahead log for a torn write, and drops every later
    /// commit. The commit number, a wrapping sum of two header fields, exposes that.
    fn check_commit_number(&self) -> Result<()> {
        let saved_path = self.directory.join("saved");
        let saved = fs::read(&saved_path).unwrap_or_default();
        let saved = Vec::from_iter(saved.as_chunks().0.iter().copied().map(u64::from_le_bytes));
        let header = read_file_header(&self.connection)?;
        let [first, second] = [68, 40].map(|offset| header.as_chunks().0[offset / 4]);
        let file_number = i32::from_be_bytes(first).wrapping_add(i32::from_be_bytes(second));
        let number = (self.read_header_field("application_id")?)
            .wrapping_add(self.read_header_field("schema_version")?);
        if number.wrapping_sub(file_number) < 0 {
            let reason = "it has lost commits that the database file already holds";
            return Err(StoreError::new_corrupt("write-ahead log", reason));
        }
        if let [saved_number, _, complement, _] = saved[..]
            && saved_number == !complement
            && number.wrapping_sub(saved_number as i32) < 0
        {
            let path = saved_path.display();
            let reason = format!("it lacks saved commits; delete {path} to accept the loss");
            return Err(StoreError::new_corrupt("database", reason));
        }
        Ok(())
    }

    /// Makes every later write fail, in every process.
    pub fn refuse_writes(&self) -> Result<()> {
        let mut sql = String::from("PRAGMA synchronous = FULL; BEGIN IMMEDIATE;");
        for table in TABLES {
            for event in ["INSERT", "UPDATE", "DELETE"] {
                sql += &format!(
                    "CREATE TRIGGER IF NOT EXISTS refuse_{event}_{table} BEFORE {event} ON {table}
                     BEGIN SELECT RAISE(ABORT, 'a newer cdg has migrated the store; upgrade cdg'); END;"
                );
            }
        }
        Ok(self.connection.execute_batch(&(sql + "COMMIT"))?)
    }

    /// Creates a durable store with the same content in `directory`.
    pub fn copy_to(self, directory: &Path) -> Result<Store> {
        // An erasure by a format 1 process waits for this transaction before it changes the pack file.
        self.connection.execute_batch("BEGIN")?;
        let sql = "SELECT thread FROM state";
        let thread: String = self.connection.query_row(sql, [], |row| row.get(0))?;
        let store = Store::open(directory, &thread)?;
        self.copy_blobs(&store)?;
        self.copy_chunks(&store)?;
        store.commit(self.read_progress(&store)?)?;
        store.finish_erasure()?;
        store.seal().map(|()| store)
    }

    fn visit_rows(&self, sql: &str, mut visit: impl FnMut(&Row) -> Result<()>) -> Result<()> {
        let mut statement = self.connection.prepare(sql)?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            visit(row)?;
        }
        Ok(())
    }

    fn read_payload(&self, row: &Row) -> Result<Option<Vec<u8>>> {
        let Some(offset): Option<i64> = row.get("pack_offset")? else {
            return Ok(row.get("data")?);
        };
        let path = self.directory.join("pack");
        let mut bytes = vec![0; row.get::<_, u32>("byte_count")? as usize];
        File::open(&path)
            .and_then(|file| file.read_exact_at(&mut bytes, offset.cast_unsigned()))
            .add_context("read", &path)?;
        Ok(Some(bytes))
    }

    fn copy_blobs(&self, store: &Store) -> Result<()> {
        let (mut batch, mut byte_count) = (Batch::default(), 0);
        self.visit_rows("SELECT * FROM blobs", |row| {
            let id = BlobId(row.get("id")?);
            let Some(content) = self.read_payload(row)? else {
                batch.redacted_blobs.push(id);
                return Ok(());
            };
            if BlobId::compute(&content) != id {
                return Err(StoreError::new_corrupt(
                    format!("blob {id}"),
                    "hash mismatch",
                ));
            }
            byte_count += content.len();
            batch.blobs.push((id, Bytes::from(content)));
            if byte_count >= BATCH_BYTES {
                byte_count = 0;
                store.commit_unsynced(std::mem::take(&mut batch))?;
            }
            Ok(())
        })?;
        store.commit_unsynced(batch).map(drop)
    }

    fn copy_chunks(&self, store: &Store) -> Result<()> {
        let commit_runs = |runs: Vec<Run>| {
            let batch = Batch {
                chunks: Chunk::encode_all(&join_interleaved_runs(runs)),
                ..Batch::default()
            };
            store.commit_unsynced(batch).map(drop)
        };
        let (mut runs, mut byte_count) = (Vec::new(), 0);
        self.visit_rows("SELECT * FROM chunks ORDER BY position", |row| {
            let position: i64 = row.get("position")?;
            let bytes = self.read_payload(row)?.unwrap_or_default();
            let decoded = cdg_delta::format1::decode_chunk(&bytes).map_err(|error| {
                StoreError::new_corrupt(format!("chunk at position {position}"), error)
            })?;
            for run in decoded {
                byte_count += size_of::<Run>() + run.body.get_byte_count();
                runs.push(run);
            }
            if byte_count >= BATCH_BYTES {
                byte_count = 0;
                commit_runs(std::mem::take(&mut runs))?;
            }
            Ok(())
        })?;
        commit_runs(runs)
    }

    /// Returns the acknowledgements, the uploaders and the metadata, and checks that `store` has
    /// every delta.
    fn read_progress(&self, store: &Store) -> Result<Batch> {
        let read_actor = |row: &Row| row.get("actor").map(|id: i64| ActorId(id.cast_unsigned()));
        let mut batch = Batch::default();
        self.visit_rows("SELECT * FROM actors", |row| {
            let actor = read_actor(row)?;
            if store.get_actor(actor)?.length != row.get::<_, u32>("length")? {
                let reason = "its length differs from the chunks";
                return Err(StoreError::new_corrupt(format!("actor {actor}"), reason));
            }
            let last_sequence = row.get::<_, u32>("acknowledged_length")?.checked_sub(1);
            (batch.acknowledged).extend(last_sequence.map(|last| DeltaId::new(actor, last)));
            Ok(())
        })?;
        self.visit_rows("SELECT * FROM metadata", |row| {
            (batch.metadata).push((row.get("key")?, row.get("value")?));
            Ok(())
        })?;
        // An upload would acknowledge its range, although the stored deltas may differ from it.
        let mut uploads = Vec::new();
        self.visit_rows("SELECT * FROM uploaders", |row| {
            uploads.push(Upload {
                actor: read_actor(row)?,
                sequences: row.get("start_sequence")?..row.get("end_sequence")?,
                uploader: row.get("uploader")?,
                restorer: None,
            });
            Ok(())
        })?;
        store.commit_unsynced(Batch {
            uploads,
            ..Batch::default()
        })?;
        let lengths = (batch.acknowledged.iter()).map(|id| (id.actor, id.sequence + 1));
        let state = SyncState::from_format_1(lengths);
        batch.metadata.retain(|(key, _)| key != STATE_KEY);
        (batch.metadata).push((STATE_KEY.into(), Some(state.to_bytes())));
        batch.should_reset_acknowledgements = true;
        Ok(batch)
    }
}
