//! Online, incremental backups of the key-value content of every shard.
//!
//! ```text
//! generations/NUMBER.json   a Manifest; written last, so an interrupted backup changes nothing
//! pages/XX/DIGEST           a page, named by the BLAKE3 hash of its entries
//! objects/XX/ID             an object of the bucket, still encrypted
//! retention-1.toml          the last requested number of generations to keep
//! ```
//!
//! A manifest divides each shard's key space into pages. The next backup learns from the shard's change
//! feed which pages may differ, sends their digests to its leader, and downloads only their changed parts.
//! Generations share the other pages.
//!
//! A backup is not one instant of the cluster. It holds everything that was acknowledged before it
//! began, and a prefix of each thread's log, because logs are append-only and are read in order.
//! It never holds an erasure without the deltas that were acknowledged before it.

mod changes;
mod objects;
mod ownership;
mod page;
mod redactions;
mod repository;
mod retention;
mod scanner;
mod verification;
mod writer;

use std::path::Path;

use cdg_host::store::WriteBatch;
use cdg_node::ShardId;
use objects::ObjectFiles;
pub(crate) use objects::reset_pointer_terms;
use repository::{Manifest, Repository};
pub use writer::{BackupReport, create_backup};

use crate::archive::Bucket;
use crate::{ClusterId, ServerError};

/// One generation of a backup directory, opened for reading.
pub struct Backup {
    repository: Repository,
    manifest: Manifest,
    cluster_id: Option<ClusterId>,
    /// Those of all generations, which a restore supersedes.
    timelines: Vec<u64>,
}

impl Backup {
    /// Opens `generation`, or the latest one.
    pub fn open(directory: &Path, generation: Option<u64>) -> Result<Self, ServerError> {
        let repository = Repository::new(directory);
        let generations = repository.list_generations()?;
        let last = *generations.last().ok_or_else(|| {
            ServerError::wrap_content(directory)("the directory has no complete backup")
        })?;
        let manifest = repository.read_manifest(generation.unwrap_or(last))?;
        // A damaged manifest must not prevent the restore of another generation.
        let sources: Vec<_> = generations
            .iter()
            .filter_map(|&generation| repository.read_manifest(generation).ok()?.source)
            .collect();
        let source = manifest.source.or(sources.last().copied());
        Ok(Self {
            timelines: sources.iter().map(|source| source.timeline).collect(),
            cluster_id: source.map(|source| source.cluster_id),
            manifest,
            repository,
        })
    }

    /// `None` if the directory has no intact generation of a format after 1.
    pub(crate) fn get_cluster_id(&self) -> Option<ClusterId> {
        self.cluster_id
    }

    pub(crate) fn list_timelines(&self) -> &[u64] {
        &self.timelines
    }

    pub(crate) fn get_shard_count(&self) -> u32 {
        self.manifest.shards.len() as u32
    }

    pub(crate) fn count_objects(&self) -> usize {
        let pages = self.manifest.shards.iter().flatten();
        pages.map(|page| page.object_count).sum()
    }

    /// Stores the objects under the names that [`reset_pointer_terms`] gives their pointers. Returns the errors of those
    /// that neither the directory nor `previous_bucket` has intact.
    pub(crate) fn upload_objects(
        &self,
        bucket: &Bucket,
        previous_bucket: Option<&Bucket>,
    ) -> Result<Vec<ServerError>, ServerError> {
        ObjectFiles::new(&self.repository).upload_objects(
            &self.manifest.shards,
            bucket,
            previous_bucket,
        )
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
