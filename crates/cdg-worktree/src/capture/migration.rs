//! Creates the capture database, or migrates it from format 1 or 2, in one transaction.

use std::path::Path;

use rusqlite::functions::FunctionFlags;
use rusqlite::{Connection, OpenFlags, Transaction, TransactionBehavior};

use super::admission_migration::migrate_admission;
use super::checksum::{ENTRY_KEY, append_checksum};
use crate::error::{Error, Result};

const FORMAT_VERSION: u32 = 3;
/// True from the migration until [`Capture::finish_filter_migration`] has run.
pub(super) const UNFILTERED_KEY: &str = "has_unfiltered_files";

const FORMAT_1_TABLES: &str = "
    CREATE TABLE directories (
        path TEXT PRIMARY KEY, has_ignore_rules INTEGER NOT NULL, record BLOB NOT NULL);
    CREATE TABLE spool (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT, nonce INTEGER NOT NULL,
        time_ms INTEGER NOT NULL, observation BLOB NOT NULL, text BLOB NOT NULL);
    CREATE TABLE spooled_files (
        sequence INTEGER, path TEXT, mode INTEGER NOT NULL, bytes BLOB NOT NULL,
        PRIMARY KEY (sequence, path));
    CREATE TABLE warnings (message TEXT PRIMARY KEY, count INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE properties (key TEXT PRIMARY KEY, value BLOB NOT NULL) WITHOUT ROWID;";

const FORMAT_2_ADDITIONS: &str = "
    ALTER TABLE spool ADD call_key TEXT;
    ALTER TABLE spool ADD is_recorded INTEGER NOT NULL DEFAULT 0;
    CREATE INDEX spool_by_nonce ON spool (nonce, is_recorded);
    CREATE INDEX spool_by_call ON spool (call_key) WHERE call_key IS NOT NULL;
    CREATE TABLE ignored_paths (path TEXT PRIMARY KEY) WITHOUT ROWID;";

fn read_version(connection: &Connection) -> Result<u32> {
    Ok(connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

pub fn has_current_format(connection: &Connection) -> Result<bool> {
    match read_version(connection)? {
        version if version > FORMAT_VERSION => Err(Error::UnsupportedDatabase(version)),
        version => Ok(version == FORMAT_VERSION),
    }
}

/// `connection` is open on the database at `path`.
pub fn migrate_database(connection: &Connection, path: &Path) -> Result<()> {
    match read_version(connection)? {
        0 => connection.execute_batch("PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL;")?,
        1 | 2 => {}
        FORMAT_VERSION => return Ok(()),
        version => return Err(Error::UnsupportedDatabase(version)),
    }
    let transaction = Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?;
    let version = read_version(connection)?;
    match version {
        0 => connection.execute_batch(FORMAT_1_TABLES)?,
        1 => replace_page_checksums(connection, path)?,
        2 => {}
        _ => return Ok(()),
    }
    if version < 2 {
        connection.execute_batch(FORMAT_2_ADDITIONS)?;
    }
    if version > 0 {
        migrate_admission(connection)?;
    }
    connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
    Ok(transaction.commit()?)
}

/// Format 1 has a checksum on each page. The pages that this writes lack one, which also stops a
/// format 1 process that still has the database open.
fn replace_page_checksums(connection: &Connection, path: &Path) -> Result<()> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY;
    let verifier = Connection::open_with_flags_and_vfs(path, flags, cdg_client::register_vfs())?;
    let report: String = verifier.pragma_query_value(None, "quick_check", |row| row.get(0))?;
    if report != "ok" {
        return Err(Error::CorruptValue(report));
    }
    connection.create_scalar_function(
        "append_checksum",
        2,
        FunctionFlags::default(),
        |arguments| {
            Ok(append_checksum(
                &arguments.get::<String>(0)?,
                arguments.get(1)?,
            ))
        },
    )?;
    Ok(connection.execute_batch(&format!(
        "UPDATE directories SET record = append_checksum(path, record);
         UPDATE properties SET value = append_checksum(key, value);
         INSERT INTO properties VALUES ('{UNFILTERED_KEY}', append_checksum('{UNFILTERED_KEY}', CAST('true' AS BLOB)));
         UPDATE spool SET observation = append_checksum('{ENTRY_KEY}', observation);
         UPDATE spool SET text = append_checksum('{ENTRY_KEY}', text) WHERE typeof(text) = 'blob';
         UPDATE spooled_files SET bytes = append_checksum(path, bytes) WHERE typeof(bytes) = 'blob';"
    ))?)
}

#[cfg(test)]
mod tests {
    use crate::capture::database::Database;
    use crate::disk::index::DirectoryRecord;
    use crate::hooks::event::EventKind;

    /// Release 0.1 wrote a prompt, a changed file and a closing hook to the fixture's log.
    fn write_fixture(damage: impl Fn(&mut Vec<u8>)) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        let mut pages = include_bytes!("../../fixtures/format1/capture.sqlite").to_vec();
        damage(&mut pages);
        std::fs::write(directory.path().join("capture.sqlite"), pages).unwrap();
        let log = include_bytes!("../../fixtures/format1/capture.sqlite-wal");
        std::fs::write(directory.path().join("capture.sqlite-wal"), log).unwrap();
        directory
    }

    #[test]
    fn migration_keeps_pending_hooks_and_files() {
        let directory = write_fixture(|_| {});
        for _ in 0..2 {
            let database = Database::open(&directory.path().join("capture.sqlite")).unwrap();
            let [prompt, change, call] = &database.list_entries().unwrap()[..] else {
                panic!("expected 3 entries");
            };
            assert_eq!(
                database.read_text(prompt.sequence).unwrap(),
                "Raise the rate"
            );
            let content = database
                .read_changes(change.sequence)
                .unwrap()
                .remove(0)
                .content;
            assert_eq!(content.unwrap().bytes, "RATE = 9\n");
            assert!(
                matches!(&call.get_event().unwrap().kind, EventKind::ToolEnd(call) if call.paths == ["tax.py"])
            );
            let root =
                DirectoryRecord::decode(&database.read_directory("").unwrap().unwrap()).unwrap();
            assert_eq!(Vec::from_iter(root.files.keys()), ["n.txt", "tax.py"]);
        }
    }

    #[test]
    fn migration_refuses_a_damaged_page() {
        let directory =
            write_fixture(|pages| pages.chunks_mut(4096).for_each(|page| page[2000] ^= 1));
        assert!(Database::open(&directory.path().join("capture.sqlite")).is_err());
    }
}
