//! The files of a backup directory.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use cdg_node::ShardId;
use cdg_protocol::store::WriteBatch;
use serde::{Deserialize, Serialize};

use super::page::{HEADER_BYTES, apply_changes, decode_base, decode_batch, encode_changes};
use crate::admin::PageDigest;
use crate::files::{create_private_directory, read_text_file, sync_directory, write_private_file};
use crate::{ClusterId, ServerError};

const FORMAT_VERSION: u32 = 3;
/// The most files that the read of one page needs.
const MAX_CHAIN_LENGTH: usize = 32;

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    format_version: u32,
    /// Absent in format 1.
    pub source: Option<BackupSource>,
    /// The pages of each shard in key order. They cover the whole key space.
    pub shards: Vec<Vec<PageReference>>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct BackupSource {
    pub cluster_id: ClusterId,
    pub timeline: u64,
}

/// The entries from `start_key` up to the next page's `start_key`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PageReference {
    #[serde(with = "hex")]
    pub start_key: Vec<u8>,
    pub digest: PageDigest,
    #[serde(default)]
    pub erased_blob_count: usize,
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
            .filter_map(|name| name.strip_suffix(".json")?.parse().ok())
            .collect();
        generations.sort_unstable();
        Ok(generations)
    }

    pub fn read_last_generation(&self) -> Result<Option<(u64, Manifest)>, ServerError> {
        let generation = self.list_generations()?.pop();
        generation
            .map(|generation| Ok((generation, self.read_manifest(generation)?)))
            .transpose()
    }

    pub fn read_manifest(&self, generation: u64) -> Result<Manifest, ServerError> {
        let path = self.get_manifest_path(generation);
        let manifest: Manifest = serde_json::from_str(&read_text_file(&path)?)
            .map_err(ServerError::wrap_content(&path))?;
        match manifest.format_version {
            1..=FORMAT_VERSION => Ok(manifest),
            version => Err(ServerError::wrap_content(&path)(format!(
                "format_version is {version}, expected at most {FORMAT_VERSION}"
            ))),
        }
    }

    pub fn write_manifest(
        &self,
        generation: u64,
        source: BackupSource,
        shards: Vec<Vec<PageReference>>,
    ) -> Result<(), ServerError> {
        let manifest = Manifest {
            format_version: FORMAT_VERSION,
            source: Some(source),
            shards,
        };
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
            let changes = base_digest
                .filter(|_| !path.exists())
                .and_then(|base_digest| {
                    let (base, length) = self.read_chain(base_digest).ok()?;
                    (length < MAX_CHAIN_LENGTH).then(|| encode_changes(page, &base, base_digest))
                });
            let changes = changes.filter(|changes| changes.len() < content.len());
            write_private_file(&path, changes.map_or(content, Into::into))?;
        }
        Ok(digest)
    }

    /// Deletes all but the last `keep_count` generations, then every page that no generation uses.
    pub fn prune_generations(&self, keep_count: usize) -> Result<(), ServerError> {
        let delete_file =
            |path: PathBuf| fs::remove_file(&path).map_err(ServerError::wrap_file("delete", &path));
        let mut expired = self.list_generations()?;
        let mut used_digests = HashSet::new();
        for generation in expired.split_off(expired.len().saturating_sub(keep_count)) {
            used_digests.extend(
                self.read_manifest(generation)?
                    .shards
                    .iter()
                    .flatten()
                    .map(|page| page.digest.0),
            );
        }
        expired
            .into_iter()
            .try_for_each(|generation| delete_file(self.get_manifest_path(generation)))?;
        // Erased data must leave with the last generation that held it, so no unused page stays as a base.
        for digest in used_digests.iter().copied().map(PageDigest) {
            if self
                .read_base(digest)?
                .is_some_and(|base| !used_digests.contains(&base.0))
            {
                self.detach_page(digest)?;
            }
        }
        for directory in (0..=u8::MAX).map(|prefix| self.get_prefix_directory(prefix)) {
            for name in list_file_names(&directory)? {
                if hex::FromHex::from_hex(&name)
                    .is_ok_and(|digest: [u8; 32]| !used_digests.contains(&digest))
                {
                    delete_file(directory.join(name))?;
                }
            }
        }
        Ok(())
    }

    fn read_base(&self, digest: PageDigest) -> Result<Option<PageDigest>, ServerError> {
        let (path, mut header) = (self.get_page_path(digest), Vec::new());
        if path.exists() {
            File::open(&path)
                .and_then(|file| file.take(HEADER_BYTES as u64).read_to_end(&mut header))
                .map_err(ServerError::wrap_file("read", &path))?;
        }
        Ok(decode_base(&header))
    }

    /// Stores a page without its base. A page of an old generation that is damaged stays so.
    fn detach_page(&self, digest: PageDigest) -> Result<(), ServerError> {
        let page = self.read_page(digest);
        page.map_or(Ok(()), |page| {
            write_private_file(&self.get_page_path(digest), page.encode())
        })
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

fn list_file_names(directory: &Path) -> Result<Vec<String>, ServerError> {
    fs::read_dir(directory)
        .and_then(|entries| {
            entries
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect()
        })
        .map_err(ServerError::wrap_file("list", directory))
}
