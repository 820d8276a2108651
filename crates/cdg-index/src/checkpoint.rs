//! Where the next worker resumes: the cursors of the change feeds, and the threads that were pending.
//!
//! `file = xxh3:u64 postcard(Checkpoint)`. It is a cache. Without it, the worker reads each shard's catalog.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use cdg_host::ThreadRevision;
use cdg_host::feed::FeedCursor;
use cdg_wire::ShardId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Result;

const FILE_NAME: &str = "checkpoint";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub cursors: BTreeMap<ShardId, FeedCursor>,
    pub pending_threads: Vec<(String, ThreadRevision)>,
}

pub(crate) struct CheckpointFile {
    path: PathBuf,
    /// The cursors in the file. An older checkpoint with the same cursors is as good as a newer one.
    cursors: BTreeMap<ShardId, FeedCursor>,
}

impl CheckpointFile {
    /// `directory` must be that of the records, so that the file is deleted with them.
    pub fn open(directory: &Path) -> (Self, Checkpoint) {
        let path = directory.join(FILE_NAME);
        let content = fs::read(&path).unwrap_or_default();
        let checkpoint: Checkpoint = (content.split_first_chunk())
            .filter(|(checksum, bytes)| u64::from_le_bytes(**checksum) == xxh3_64(bytes))
            .and_then(|(_, bytes)| postcard::from_bytes(bytes).ok())
            .unwrap_or_default();
        let cursors = checkpoint.cursors.clone();
        (Self { path, cursors }, checkpoint)
    }

    pub fn has_cursor(&self, shard: ShardId) -> bool {
        self.cursors.contains_key(&shard)
    }

    /// Removes the file of an index that has no records yet.
    pub fn remove_from(directory: &Path) {
        fs::remove_file(directory.join(FILE_NAME)).ok();
    }

    pub fn save(&mut self, checkpoint: Checkpoint) -> Result<()> {
        if checkpoint.cursors == self.cursors {
            return Ok(());
        }
        let (bytes, temporary_path) = (
            postcard::to_allocvec(&checkpoint)?,
            self.path.with_extension("tmp"),
        );
        let mut file = File::create(&temporary_path)?;
        file.write_all(&xxh3_64(&bytes).to_le_bytes())?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(temporary_path, &self.path)?;
        self.cursors = checkpoint.cursors;
        Ok(File::open(self.path.with_file_name("."))?.sync_all()?)
    }
}
