//! The migration of a format 1 store, which was a SQLite database and a pack file.
//!
//! 1. Triggers make every write to the database fail, also in a process that has it open.
//! 2. Its content is committed to a new store in `migration/ID/`.
//! 3. The new files move up. Linking the log as generation 1 is the commit point.
//! 4. The old files are removed.
//!
//! After a crash or a full disk, the next open repeats steps 2 and 3, or else step 4. So does
//! a process that takes the lease from a paused one. If both continue, the first link wins, and the
//! other's data files are garbage.

mod reader;
mod vfs;

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
pub use vfs::register_vfs;

use super::data_files::DATA_DIRECTORY;
use super::disk::{Disk, SystemDisk, ignore_not_found, is_linked_at, is_read_only_error};
use super::error::{IoContext, Result};
use super::lease::Lease;
use super::log_file::{find_last_generation, get_log_path};
use super::record::FORMAT_VERSION;

const DATABASE_FILE: &str = "store.db";
/// It exists from the start of a migration until the old files are removed.
const LOCK_FILE: &str = "migration.lock";
const LEASE_FILE: &str = "migration.lease";
const STAGING_DIRECTORY: &str = "migration";
const OLD_FILES: [&str; 6] = [
    "store.db-wal",
    "store.db-shm",
    "pack",
    "saved",
    "write.lock",
    "snapshots.lock",
];

pub(super) fn has_database(directory: &Path) -> bool {
    directory.join(DATABASE_FILE).exists()
}

/// Replaces the database by an empty one with the current format version, which a format 1 process
/// refuses. Without it, that process would create a second store in the directory.
pub(super) fn write_refusal_database(directory: &Path) -> Result<()> {
    let temporary_path = directory.join(format!("{DATABASE_FILE}.{:016x}", rand::random::<u64>()));
    File::create(&temporary_path).add_context("create", &temporary_path)?;
    let connection = reader::open_connection(&temporary_path)?;
    connection.pragma_update(None, "page_size", 1024)?;
    vfs::reserve_checksum_bytes(&connection)?;
    connection.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")?;
    connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
    drop(connection);
    fs::rename(&temporary_path, directory.join(DATABASE_FILE))
        .add_context("rename", &temporary_path)
}

/// Starts or resumes the migration of the store in `directory`, if it needs one.
pub(super) fn migrate_store(directory: &Path) -> Result<()> {
    let has_log = || find_last_generation(&SystemDisk, directory).map(|last| last.is_some());
    let lock_path = directory.join(LOCK_FILE);
    if has_log()? && !lock_path.exists() {
        return Ok(());
    }
    let run_steps = || {
        // Releases 0.2 and 0.3 migrate under an exclusive lock, and allow no concurrent attempt.
        let lock = File::create(&lock_path).and_then(|file| file.lock_shared().map(|()| file));
        let _lock = lock.add_context("lock", &lock_path)?;
        let lease = Lease::acquire(&directory.join(LEASE_FILE))?;
        if !has_log()?
            && let Err(error) = lease.renew_during(|| convert_store(directory))
            && !has_log()?
        {
            return remove_abandoned_attempts(directory).and(Err(error));
        }
        remove_old_files(directory)
    };
    match run_steps() {
        Err(error) if has_log()? => {
            tracing::warn!(%error, "failed to remove the files of the format 1 store");
            Ok(())
        }
        result => result,
    }
}

/// Migrates a temporary copy of the store in `directory`, if that is a read-only store of format 1.
pub(super) fn migrate_read_only_store(directory: &Path) -> Result<Option<TempDir>> {
    let open_pack = || File::options().append(true).open(directory.join("pack"));
    if find_last_generation(&SystemDisk, directory)?.is_some()
        || !open_pack().is_err_and(|error| is_read_only_error(&error))
    {
        return Ok(None);
    }
    let copy = (tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o700))
        .tempdir())
    .add_context("copy", directory)?;
    for name in [DATABASE_FILE, "store.db-wal", "pack", "saved"] {
        let copy_file =
            |mut source: File| io::copy(&mut source, &mut File::create(copy.path().join(name))?);
        ignore_not_found(File::open(directory.join(name)).and_then(copy_file))
            .add_context("copy", directory)?;
    }
    migrate_store(copy.path()).map(|()| Some(copy))
}

fn convert_store(directory: &Path) -> Result<()> {
    remove_abandoned_attempts(directory)?;
    let source = reader::Format1Store::open(directory)?;
    source.refuse_writes()?;
    let (staging_directory, _lock) =
        create_staging_directory(directory).add_context("migrate", directory)?;
    let generation = (source.copy_to(&staging_directory)?.shared.log).get_generation()?;
    if find_last_generation(&SystemDisk, directory)?.is_some() {
        return Ok(());
    }
    let move_files = || -> io::Result<()> {
        let [source, target] =
            [&staging_directory, directory].map(|path| path.join(DATA_DIRECTORY));
        fs::create_dir_all(&target)?;
        for name in SystemDisk.list_names(&source)? {
            fs::rename(source.join(&name), target.join(&name))?;
        }
        SystemDisk.sync_directory(&target)?;
        SystemDisk.sync_directory(directory)?;
        SystemDisk.link(
            &get_log_path(&staging_directory, generation),
            &get_log_path(directory, 1),
        )?;
        SystemDisk.sync_directory(directory)
    };
    move_files().add_context("move the files of", &staging_directory)
}

/// Returns the directory of a new attempt, and the lock that shows it to be running.
fn create_staging_directory(directory: &Path) -> io::Result<(PathBuf, File)> {
    loop {
        let name = format!("{:016x}", SystemDisk.generate_id());
        let path = directory.join(STAGING_DIRECTORY).join(name);
        fs::create_dir_all(&path)?;
        // Another process can remove the directory before it is locked.
        if let Some(lock) = ignore_not_found(File::open(&path))? {
            lock.lock_shared()?;
            if is_linked_at(&lock, &path) {
                return Ok((path, lock));
            }
        }
    }
}

fn remove_abandoned_attempts(directory: &Path) -> Result<()> {
    let parent = directory.join(STAGING_DIRECTORY);
    for name in SystemDisk
        .list_names(&parent)
        .add_context("list", &parent)?
    {
        let path = parent.join(name);
        if !path.is_dir() {
            SystemDisk.remove(&path).add_context("remove", &path)?;
        } else if let Ok(lock) = File::open(&path)
            && lock.try_lock().is_ok()
        {
            remove_directory(&path)?;
        }
    }
    Ok(())
}

fn remove_old_files(directory: &Path) -> Result<()> {
    let remove_file = |name| {
        let path = directory.join(name);
        SystemDisk.remove(&path).add_context("remove", &path)
    };
    // The process that linked the log may not have synced its name.
    (SystemDisk.sync_directory(directory)).add_context("sync", directory)?;
    remove_directory(&directory.join(STAGING_DIRECTORY))?;
    remove_directory(&directory.join("snapshots"))?;
    OLD_FILES.into_iter().try_for_each(remove_file)?;
    write_refusal_database(directory)?;
    (SystemDisk.sync_directory(directory)).add_context("sync", directory)?;
    remove_file(LOCK_FILE)
}

fn remove_directory(directory: &Path) -> Result<()> {
    let result = ignore_not_found(fs::remove_dir_all(directory));
    result.map(drop).add_context("remove", directory)
}
