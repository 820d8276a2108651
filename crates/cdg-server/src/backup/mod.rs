//! Online, incremental backups of the key-value content of every shard.
//!
//! ```text
//! generations/NUMBER.json   a Manifest; written last, so an interrupted backup changes nothing
//! pages/XX/DIGEST           an encoded WriteBatch of puts, named by its BLAKE3 hash
//! ```
//!
//! A manifest divides each shard's key space into pages. The next backup sends each page's digest to
//! the shard's leader and downloads only the pages that differ; generations share the others.
//!
//! A backup is not one instant of the cluster. It holds everything that was acknowledged before it
//! began, and a prefix of each thread's log, because logs are append-only and are read in order.

mod repository;
mod writer;

use std::path::Path;

use cdg_node::ShardId;
use cdg_protocol::store::WriteBatch;
use repository::{Manifest, Repository};
pub use writer::{BackupReport, create_backup};

use crate::ServerError;

/// One generation of a backup directory, opened for reading.
pub struct Backup {
    repository: Repository,
    manifest: Manifest,
}

impl Backup {
    /// Opens `generation`, or the latest one.
    pub fn open(directory: &Path, generation: Option<u64>) -> Result<Self, ServerError> {
        let repository = Repository::new(directory);
        let generation = generation
            .or(repository.list_generations()?.pop())
            .ok_or_else(|| {
                ServerError::wrap_content(directory)("the directory has no complete backup")
            })?;
        Ok(Self {
            manifest: repository.read_manifest(generation)?,
            repository,
        })
    }

    pub(crate) fn get_shard_count(&self) -> u32 {
        self.manifest.shards.len() as u32
    }

    /// Reads and verifies one page at a time.
    pub(crate) fn read_pages(
        &self,
    ) -> impl Iterator<Item = Result<(ShardId, WriteBatch), ServerError>> {
        (0..)
            .zip(&self.manifest.shards)
            .flat_map(move |(shard, pages)| {
                pages
                    .iter()
                    .map(move |page| Ok((shard, self.repository.read_page(page.digest)?)))
            })
    }
}
