//! The files of a backup directory.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use cdg_host::feed::FeedCursor;
use cdg_host::store::WriteBatch;
use cdg_node::ShardId;
use cdg_wire::Version;
use serde::{Deserialize, Serialize};

use super::page::{HEADER_BYTES, apply_changes, decode_base, decode_batch, encode_changes};
use crate::admin::PageDigest;
use crate::files::{
    TEMPORARY_FILE_PREFIX, create_private_directory, sync_directory, write_private_file,
};
use crate::{ClusterId, ServerError};

/// From 3 on, a generation has the version of its cluster, whose values its pages hold.
const FORMAT_VERSION: u32 = Version::LATEST.0 as u32;
/// The most files that the read of one page needs.
const MAX_CHAIN_LENGTH: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    format_version: u32,
    /// Absent in format 1.
    pub source: Option<BackupSource>,
    /// The pages of each shard in key order. They cover the whole key space, except the change feed.
    pub shards: Vec<Vec<PageReference>>,
    /// One for each shard, or none before cluster version 4.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub feed_intervals: Vec<Option<FeedInterval>>,
    /// Covers `source`, `shards` and `feed_intervals`. From format 4 on it also covers the version, so that an earlier
    /// release can tell a later format from damage. Releases up to 0.3 wrote none.
    checksum: Option<PageDigest>,
}

impl Manifest {
    fn compute_checksum(&self, format_version: u32) -> PageDigest {
        let content = match format_version {
            ..=3 => serde_json::to_vec(&(self.source, &self.shards)),
            _ if self.feed_intervals.is_empty() => {
                serde_json::to_vec(&(format_version, self.source, &self.shards))
            }
            _ => serde_json::to_vec(&(
                format_version,
                self.source,
                &self.shards,
                &self.feed_intervals,
            )),
        };
        PageDigest::compute(&content.expect("manifests are serializable"))
    }

    fn is_intact(&self) -> bool {
        match self.checksum {
            Some(checksum) => checksum == self.compute_checksum(self.format_version),
            None => !self.shards.is_empty() && !self.shards.iter().any(Vec::is_empty),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct BackupSource {
    pub cluster_id: ClusterId,
    pub timeline: u64,
}

/// The part of a shard's history during which a generation was copied.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FeedInterval {
    /// The pages have every change from before it.
    pub start: FeedCursor,
    /// They have no later one, so a history without it may have lost changes that they hold.
    pub end: FeedCursor,
}

/// The entries from `start_key` up to the next page's `start_key`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PageReference {
    #[serde(with = "hex")]
    pub start_key: Vec<u8>,
    pub digest: PageDigest,
    #[serde(default)]
    pub erased_blob_count: usize,
    /// The number of pointers to archived objects.
    #[serde(default, skip_serializing_if = "crate::config::is_default")]
    pub object_count: usize,
}

/// Returns the index of the page that holds `key`.
pub(super) fn find_page_index(pages: &[PageReference], key: &[u8]) -> usize {
    (pages.partition_point(|page| *page.start_key <= *key)).saturating_sub(1)
}

pub(super) struct Repository {
    generation_directory: PathBuf,
    page_directory: PathBuf,
    /// Lists the pages that were stored since the last generation, one in each line. It is a cache:
    /// each page is compared with the cluster before it is used.
    unfinished_path: PathBuf,
}

impl Repository {
    pub fn new(directory: &Path) -> Self {
        Self {
            generation_directory: directory.join("generations"),
            page_directory: directory.join("pages"),
            unfinished_path: directory.join("unfinished.jsonl"),
        }
    }

    pub fn create_directories(&self) -> Result<(), ServerError> {
        create_private_directory(&self.generation_directory)?;
        for prefix in 0..=u8::MAX {
            create_private_directory(&self.get_prefix_directory(prefix))?;
        }
        sync_directory(&self.page_directory)?;
        sync_directory(&self.page_directory.join(".."))
    }

    /// Returns the generation numbers in ascending order.
    pub fn list_generations(&self) -> Result<Vec<u64>, ServerError> {
        let names = list_file_names(&self.generation_directory)?;
        let mut generations: Vec<_> = names
            .iter()
            .filter_map(|name| parse_generation(name))
            .collect();
        generations.sort_unstable();
        Ok(generations)
    }

    pub fn read_manifest(&self, generation: u64) -> Result<Manifest, ServerError> {
        self.read_intact_manifest(generation)?.ok_or_else(|| {
            ServerError::wrap_content(&self.get_manifest_path(generation))(
                "the manifest is damaged; select another generation",
            )
        })
    }

    /// Returns `None` if the manifest is damaged. A failed read or a later format is an error.
    pub fn read_intact_manifest(&self, generation: u64) -> Result<Option<Manifest>, ServerError> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        let content = self.read_manifest_file(generation)?;
        let manifest = serde_json::from_slice::<Manifest>(&content).ok();
        if let Ok(Header { format_version }) = serde_json::from_slice(&content)
            && format_version > FORMAT_VERSION
        {
            let has_damaged_version = |manifest: Manifest| {
                (3..=FORMAT_VERSION)
                    .any(|version| manifest.checksum == Some(manifest.compute_checksum(version)))
            };
            if manifest.is_some_and(has_damaged_version) {
                return Ok(None);
            }
            return Err(ServerError::wrap_content(
                &self.get_manifest_path(generation),
            )(format!(
                "format_version is {format_version}, expected at most {FORMAT_VERSION}"
            )));
        }
        Ok(manifest.filter(Manifest::is_intact))
    }

    pub fn read_manifest_file(&self, generation: u64) -> Result<Vec<u8>, ServerError> {
        let path = self.get_manifest_path(generation);
        fs::read(&path).map_err(ServerError::wrap_file("read", &path))
    }

    pub fn write_manifest(
        &self,
        generation: u64,
        version: Version,
        source: BackupSource,
        shards: Vec<Vec<PageReference>>,
        mut feed_intervals: Vec<Option<FeedInterval>>,
    ) -> Result<(), ServerError> {
        feed_intervals.retain(|_| version >= Version::V4);
        // An interrupted run may have left pages whose directory entries are not durable.
        for prefix in 0..=u8::MAX {
            sync_directory(&self.get_prefix_directory(prefix))?;
        }
        let mut manifest = Manifest {
            format_version: version.0.into(),
            source: Some(source),
            shards,
            feed_intervals,
            checksum: None,
        };
        manifest.checksum = Some(manifest.compute_checksum(manifest.format_version));
        let content = serde_json::to_vec(&manifest).expect("manifests are serializable");
        write_private_file(&self.get_manifest_path(generation), content)?;
        let path = &self.unfinished_path;
        if path.exists() {
            fs::remove_file(path).map_err(ServerError::wrap_file("delete", path))?;
        }
        Ok(())
    }

    pub fn record_unfinished_page(
        &self,
        shard: ShardId,
        page: &PageReference,
    ) -> Result<(), ServerError> {
        let line = serde_json::to_string(&(shard, page)).expect("references are serializable");
        let path = &self.unfinished_path;
        let file = File::options()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(path);
        file.and_then(|mut file| file.write_all((line + "\n").as_bytes()))
            .map_err(ServerError::wrap_file("write", path))
    }

    /// Adds the pages of interrupted backups to `shards`, in key order.
    pub fn merge_unfinished_pages(&self, shards: &mut [Vec<PageReference>]) {
        let text = fs::read_to_string(&self.unfinished_path).unwrap_or_default();
        for (shard, page) in text
            .lines()
            .flat_map(serde_json::from_str::<(usize, PageReference)>)
        {
            let Some(pages) = shards.get_mut(shard) else {
                continue;
            };
            match pages.binary_search_by(|other| other.start_key.cmp(&page.start_key)) {
                Ok(index) => pages[index] = page,
                Err(index) => pages.insert(index, page),
            }
        }
    }

    /// Returns `None` if the file of the page is missing or inaccessible.
    pub fn get_file_bytes(&self, digest: PageDigest) -> Option<u64> {
        Some(fs::metadata(self.get_page_path(digest)).ok()?.len())
    }

    pub fn read_page(&self, digest: PageDigest) -> Result<WriteBatch, ServerError> {
        self.read_chain(digest).map(|(page, _)| page)
    }

    /// Returns a page, and the number of files that it was read from.
    fn read_chain(&self, digest: PageDigest) -> Result<(WriteBatch, usize), ServerError> {
        let (mut batches, mut next_digest) = (Vec::new(), Some(digest));
        while let Some(digest) = next_digest.filter(|_| batches.len() < MAX_CHAIN_LENGTH) {
            let path = self.get_page_path(digest);
            let file = fs::read(&path).map_err(ServerError::wrap_file("read", &path))?;
            next_digest = decode_base(&file);
            batches.push(decode_batch(&file.into()).map_err(ServerError::wrap_content(&path))?);
        }
        let page = apply_changes(batches.iter().rev());
        if PageDigest::compute(&page.encode()) != digest {
            return Err(ServerError::wrap_content(&self.get_page_path(digest))(
                "the page does not match its digest",
            ));
        }
        Ok((page, batches.len()))
    }

    /// Stores a page, unless an intact copy exists. Stores only its differences from the page
    /// `base_digest` if those are smaller.
    pub fn write_page(
        &self,
        page: &WriteBatch,
        base_digest: Option<PageDigest>,
    ) -> Result<PageDigest, ServerError> {
        let content = page.encode();
        let digest = PageDigest::compute(&content);
        if self.read_page(digest).is_err() {
            let path = self.get_page_path(digest);
            // A damaged file may be the base of others, whose chains must not grow.
            let has_file = path
                .try_exists()
                .map_err(ServerError::wrap_file("read", &path))?;
            let changes = base_digest.filter(|_| !has_file).and_then(|base_digest| {
                let (base, length) = self.read_chain(base_digest).ok()?;
                (length < MAX_CHAIN_LENGTH).then(|| encode_changes(page, &base, base_digest))
            });
            let changes = changes.filter(|changes| changes.len() < content.len());
            write_private_file(&path, changes.map_or(content, Into::into))?;
        }
        Ok(digest)
    }

    /// Deletes the generations before the last `keep_count` intact ones, then every page that no
    /// generation uses. Nothing is deleted until every kept page is durable without the deleted ones.
    /// Returns the kept generations whose manifest is damaged.
    pub fn prune_generations(&self, keep_count: usize) -> Result<Vec<u64>, ServerError> {
        let mut expired = self.list_generations()?;
        // The last generation that uses each page.
        let mut used_pages = HashMap::new();
        let (mut intact_count, mut damaged_generations) = (0, Vec::new());
        while intact_count < keep_count
            && let Some(generation) = expired.pop()
        {
            let digests: Vec<_> = match self.read_intact_manifest(generation)? {
                Some(manifest) => {
                    intact_count += 1;
                    let pages = manifest.shards.iter().flatten();
                    pages.map(|page| page.digest.0).collect()
                }
                // The pages that it still names remain, so that it can be repaired.
                None => {
                    damaged_generations.push(generation);
                    let content = self.read_manifest_file(generation)?;
                    let fields = content.split(|&byte| byte == b'"');
                    fields.filter_map(parse_digest).collect()
                }
            };
            for digest in digests {
                used_pages.entry(digest).or_insert(generation);
            }
        }
        let (kept_digests, unused_digests): (HashSet<_>, HashSet<_>) = self
            .list_page_digests()?
            .into_iter()
            .partition(|digest| used_pages.contains_key(digest));
        // Erased data must leave with the last generation that held it, so no unused page stays as a base.
        for digest in kept_digests
            .into_iter()
            .filter(|_| !unused_digests.is_empty())
        {
            self.detach_page(PageDigest(digest), &unused_digests)
                .map_err(|source| ServerError::Pruning {
                    generation: used_pages[&digest],
                    source: source.into(),
                })?;
        }
        delete_files(&self.generation_directory, |name| {
            parse_generation(name).is_some_and(|generation| expired.contains(&generation))
        })?;
        for prefix in 0..=u8::MAX {
            delete_files(&self.get_prefix_directory(prefix), |name| {
                parse_digest(name).is_some_and(|digest| unused_digests.contains(&digest))
            })?;
        }
        Ok(damaged_generations)
    }

    /// Lists the generations before `verified_generation` that have an unreadable page, each with the error.
    pub fn verify_older_generations(
        &self,
        verified_generation: u64,
    ) -> Result<Vec<(u64, ServerError)>, ServerError> {
        let (mut intact_digests, mut failures) = (HashSet::new(), Vec::new());
        for generation in self.list_generations()?.into_iter().rev() {
            let manifest = self.read_intact_manifest(generation)?;
            for page in manifest
                .iter()
                .flat_map(|manifest| &manifest.shards)
                .flatten()
            {
                if generation != verified_generation
                    && !intact_digests.contains(&page.digest.0)
                    && let Err(error) = self.read_page(page.digest)
                {
                    failures.push((generation, error));
                    break;
                }
                intact_digests.insert(page.digest.0);
            }
        }
        Ok(failures)
    }

    fn list_page_digests(&self) -> Result<Vec<[u8; 32]>, ServerError> {
        let mut digests = Vec::new();
        for prefix in 0..=u8::MAX {
            let names = list_file_names(&self.get_prefix_directory(prefix))?;
            digests.extend(names.iter().filter_map(parse_digest));
        }
        Ok(digests)
    }

    /// Stores a page without its base, if that is one of `unused_digests`.
    fn detach_page(
        &self,
        digest: PageDigest,
        unused_digests: &HashSet<[u8; 32]>,
    ) -> Result<(), ServerError> {
        if (self.read_base(digest)?).is_some_and(|base| unused_digests.contains(&base.0)) {
            write_private_file(
                &self.get_page_path(digest),
                self.read_page(digest)?.encode(),
            )?;
        }
        Ok(())
    }

    fn read_base(&self, digest: PageDigest) -> Result<Option<PageDigest>, ServerError> {
        let (path, mut header) = (self.get_page_path(digest), Vec::new());
        File::open(&path)
            .and_then(|file| file.take(HEADER_BYTES as u64).read_to_end(&mut header))
            .map_err(ServerError::wrap_file("read", &path))?;
        Ok(decode_base(&header))
    }

    /// Returns whether the files of a page and of all its bases exist. It reads only their headers.
    pub fn has_page_files(&self, mut digest: PageDigest) -> bool {
        for _ in 0..MAX_CHAIN_LENGTH {
            match self.read_base(digest) {
                Ok(Some(base)) => digest = base,
                result => return result.is_ok(),
            }
        }
        false
    }

    pub fn get_page_directory(&self) -> &Path {
        &self.page_directory
    }

    fn get_manifest_path(&self, generation: u64) -> PathBuf {
        self.generation_directory.join(format!("{generation}.json"))
    }

    fn get_prefix_directory(&self, prefix: u8) -> PathBuf {
        self.page_directory.join(hex::encode([prefix]))
    }

    fn get_page_path(&self, digest: PageDigest) -> PathBuf {
        self.get_prefix_directory(digest.0[0])
            .join(hex::encode(digest.0))
    }
}

fn parse_generation(file_name: &str) -> Option<u64> {
    file_name.strip_suffix(".json")?.parse().ok()
}

fn parse_digest(text: impl AsRef<[u8]>) -> Option<[u8; 32]> {
    hex::FromHex::from_hex(text).ok()
}

/// Durably deletes the files that `is_unused` selects by name, and those of interrupted writes.
pub(super) fn delete_files(
    directory: &Path,
    is_unused: impl Fn(&str) -> bool,
) -> Result<(), ServerError> {
    let mut names = list_file_names(directory)?;
    names.retain(|name| name.starts_with(TEMPORARY_FILE_PREFIX) || is_unused(name));
    for path in names.iter().map(|name| directory.join(name)) {
        fs::remove_file(&path).map_err(ServerError::wrap_file("delete", &path))?;
    }
    if !names.is_empty() {
        sync_directory(directory)?;
    }
    Ok(())
}

fn list_file_names(directory: &Path) -> Result<Vec<String>, ServerError> {
    fs::read_dir(directory)
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        })
        .map_err(ServerError::wrap_file("list", directory))
}
