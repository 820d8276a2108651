//! Keeps the shards that a forced recovery has displaced, until the surviving history has their deltas.
//!
//! ```text
//! displaced-1/SHARD-ID/       a complete copy; the name of the parent has the version of this layout
//! displaced-1/ID.tmp/         a copy that is being written or deleted, or a temporary store
//! ```
//!
//! Invariant: a copy is deleted only after the cluster has acknowledged all that it lacked of it.

mod blobs;
mod upload;

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cdg_node::{
    DisplacedShard, DisplacedShardStore, ObjectReader, SaveError, ShardId, open_displaced_shard,
};
use cdg_storage::RealDisk;
use parking_lot::{Condvar, Mutex};

use crate::ServerError;
use crate::config::Config;
use crate::files::{create_private_directory, sync_directory};
use crate::node_thread::spawn_thread;

const DIRECTORY_NAME: &str = "displaced-1";
const TEMPORARY_EXTENSION: &str = "tmp";
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

type Result<T, E = SaveError> = std::result::Result<T, E>;

pub(crate) struct DisplacedShards {
    config: Config,
    directory: PathBuf,
    copies: Mutex<Vec<(ShardId, PathBuf)>>,
    copy_added: Condvar,
}

/// Counts the copies in `data_directory`, which may hold erased data.
pub(crate) fn count_displaced_copies(data_directory: &Path) -> usize {
    let count_error = |error: std::io::Error| usize::from(error.kind() != ErrorKind::NotFound);
    (data_directory.join(DIRECTORY_NAME).read_dir()).map_or_else(count_error, Iterator::count)
}

impl DisplacedShards {
    /// The data directory of `config` must be locked.
    pub fn open(config: &Config) -> Result<Arc<Self>, ServerError> {
        let (directory, mut copies) = (config.data_directory.join(DIRECTORY_NAME), Vec::new());
        let entries = match fs::read_dir(&directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            entries => entries.and_then(Iterator::collect),
        };
        for entry in entries.map_err(ServerError::wrap_file("read", &directory))? {
            let (path, name) = (entry.path(), entry.file_name());
            if path.extension() == Some(TEMPORARY_EXTENSION.as_ref()) {
                fs::remove_dir_all(&path).map_err(ServerError::wrap_file("delete", &path))?;
            } else if let Some((shard, _)) = name.to_string_lossy().split_once('-') {
                copies.extend(shard.parse().ok().map(|shard| (shard, path)));
            }
        }
        Ok(Arc::new(Self {
            config: config.clone(),
            directory,
            copies: copies.into(),
            copy_added: Condvar::new(),
        }))
    }

    /// Starts the thread that uploads and deletes the copies. It repeats a failed upload without a limit.
    pub fn start_uploads(
        self: Arc<Self>,
        objects: Arc<dyn ObjectReader>,
    ) -> Result<(), ServerError> {
        spawn_thread("cdg-displaced", move || {
            let mut delay = MIN_RETRY_DELAY;
            loop {
                let mut copies = self.copies.lock();
                while copies.is_empty() {
                    delay = MIN_RETRY_DELAY;
                    self.copy_added.wait(&mut copies);
                }
                let pending_copies = copies.clone();
                drop(copies);
                for (shard, path) in pending_copies {
                    match self.upload_copy(shard, &path, &objects) {
                        Ok(()) => self.copies.lock().retain(|(_, other)| *other != path),
                        Err(error) => {
                            tracing::warn!(shard, ?path, %error, "cannot upload a displaced shard yet");
                        }
                    }
                }
                std::thread::sleep(delay);
                delay = MAX_RETRY_DELAY.min(2 * delay);
            }
        })
    }

    fn create_temporary_directory(&self) -> Result<tempfile::TempDir> {
        create_private_directory(&self.directory)?;
        let suffix = format!(".{TEMPORARY_EXTENSION}");
        Ok(tempfile::TempDir::with_suffix_in(suffix, &self.directory)?)
    }

    fn upload_copy(
        &self,
        shard: ShardId,
        path: &Path,
        objects: &Arc<dyn ObjectReader>,
    ) -> Result<()> {
        // The operator may have deleted the copy.
        if !path.try_exists()? {
            return Ok(());
        }
        let (storage, disk) = (
            self.config.create_node_config().storage,
            RealDisk::open(path)?,
        );
        let mut reader = open_displaced_shard(
            storage,
            Arc::new(disk),
            shard,
            Some(objects.clone()),
            rand::random(),
        )?;
        let temporary = self.create_temporary_directory()?;
        let thread_count =
            upload::upload_shard(&self.config, shard, &mut reader, temporary.path())?;
        tracing::info!(
            shard,
            thread_count,
            "the cluster has all deltas of a displaced shard"
        );
        // A crash must not leave a part of the copy under its name.
        fs::rename(path, temporary.path().join("uploaded"))?;
        sync_directory(&self.directory)?;
        Ok(temporary.close()?)
    }
}

impl DisplacedShardStore for DisplacedShards {
    fn save_shard(&self, shard: DisplacedShard) -> Result<()> {
        let (id, temporary) = (shard.id, self.create_temporary_directory()?);
        let staged_path = temporary.path().join("copy");
        let disk = Arc::new(RealDisk::open(&staged_path)?);
        shard.write_copy(self.config.create_node_config().storage, disk)?;
        let path = (self.directory).join(format!("{id}-{:016x}", rand::random::<u64>()));
        fs::rename(staged_path, &path)?;
        sync_directory(&self.directory)?;
        tracing::warn!(
            shard = id,
            ?path,
            "saved a shard that a forced recovery has displaced"
        );
        self.copies.lock().push((id, path));
        self.copy_added.notify_one();
        Ok(())
    }

    fn has_shards(&self) -> bool {
        !self.copies.lock().is_empty()
    }
}
