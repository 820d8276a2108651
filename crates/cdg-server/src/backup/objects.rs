//! The objects that a generation's pointers name. Each is copied once, as the bucket stores it.
//!
//! Only the pages hold their keys, so an erased object is unreadable once the generations with its pointer are pruned.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};

use cdg_host::archive::{ObjectId, ObjectName, ObjectPointer, is_pointer_key};
use cdg_host::store::{WriteBatch, WriteOperation};
use cdg_node::ShardId;
use futures_util::{TryStreamExt, stream};

use super::page::list_entries;
use super::repository::{PageReference, Repository, delete_files};
use super::verification::get_read_cycle_length;
use crate::ServerError;
use crate::admin::AdminClient;
use crate::archive::{Bucket, MAX_RANGE_BYTES, ObjectRequest, get_stored_bytes, verify_object};
use crate::files::{create_private_directory, sync_directory, write_private_file};

/// The objects that share one pipelined batch of requests have about this size.
const BATCH_BYTES: usize = 16 << 20;
const CONCURRENT_UPLOAD_COUNT: usize = 8;

type LocatedPointer = (ShardId, ObjectPointer);

pub(super) struct ObjectFiles<'a> {
    repository: &'a Repository,
    directory: PathBuf,
}

/// The result of [`ObjectFiles::copy_objects`].
#[derive(Default)]
pub(super) struct ObjectCopy {
    pub object_count: usize,
    pub downloaded_bytes: usize,
}

pub(super) fn count_pointers(page: &WriteBatch) -> usize {
    (list_entries(page).filter(|(key, _)| is_pointer_key(key))).count()
}

/// Gives the pointers of `page` the term 0, because the terms of a restored cluster begin again.
pub(crate) fn reset_pointer_terms(page: &mut WriteBatch) -> Result<(), cdg_delta::DecodeError> {
    for operation in &mut page.operations {
        if let WriteOperation::Put { key, value } = operation
            && is_pointer_key(key)
        {
            let mut pointer = ObjectPointer::decode(value)?;
            pointer.name.term = 0;
            *value = pointer.encode().into();
        }
    }
    Ok(())
}

impl<'a> ObjectFiles<'a> {
    pub fn new(repository: &'a Repository) -> Self {
        Self {
            repository,
            directory: repository.get_page_directory().with_file_name("objects"),
        }
    }

    fn get_prefix_directory(&self, prefix: u8) -> PathBuf {
        self.directory.join(hex::encode([prefix]))
    }

    fn get_path(&self, id: ObjectId) -> PathBuf {
        self.get_prefix_directory(id[0]).join(hex::encode(id))
    }

    /// Reads one page at a time, of those that `is_selected`.
    fn list_pointers<'b>(
        &'b self,
        shards: &'b [Vec<PageReference>],
        mut is_selected: impl FnMut(&PageReference) -> bool + 'b,
    ) -> impl Iterator<Item = Result<LocatedPointer, ServerError>> + 'b {
        let pages = (0..).zip(shards);
        (pages.flat_map(|(shard, pages)| pages.iter().map(move |page| (shard, page))))
            .filter(move |(_, page)| page.object_count > 0 && is_selected(page))
            .flat_map(
                |(shard, page)| match self.repository.read_page(page.digest) {
                    Err(error) => vec![Err(error)],
                    Ok(page) => (list_entries(&page).filter(|(key, _)| is_pointer_key(key)))
                        .map(|(_, value)| {
                            let directory = self.repository.get_page_directory();
                            let pointer = ObjectPointer::decode(value);
                            Ok((
                                shard,
                                pointer.map_err(ServerError::wrap_content(directory))?,
                            ))
                        })
                        .collect(),
                },
            )
    }

    fn read_object(&self, pointer: &ObjectPointer) -> Result<Vec<u8>, ServerError> {
        let path = self.get_path(pointer.name.id);
        let object = fs::read(&path).map_err(ServerError::wrap_file("read", &path))?;
        verify_object(pointer, &object).map_err(ServerError::wrap_content(&path))?;
        Ok(object)
    }

    /// Downloads the objects of the new `generation` that the directory lacks, or has damaged.
    pub fn copy_objects(
        &self,
        client: &mut AdminClient,
        shards: &[Vec<PageReference>],
        generation: u64,
        verifies_all: bool,
    ) -> Result<ObjectCopy, ServerError> {
        let (mut copy, mut batch, mut batch_bytes) = (ObjectCopy::default(), Vec::new(), 0);
        let sizes = (self.list_pointers(shards, |_| true))
            .map(|result| result.map(|(_, pointer)| get_stored_bytes(&pointer) as u64));
        let cycle_length = get_read_cycle_length(sizes.sum::<Result<_, _>>()?);
        for result in self.list_pointers(shards, |_| true) {
            let (shard, pointer) = result?;
            copy.object_count += 1;
            let (id, byte_count) = (pointer.name.id, get_stored_bytes(&pointer));
            let number = u64::from(u32::from_le_bytes(id.as_chunks().0[1])) + generation;
            let is_intact = match verifies_all || number.is_multiple_of(cycle_length) {
                true => self.read_object(&pointer).is_ok(),
                false => fs::metadata(self.get_path(id))
                    .is_ok_and(|file| file.len() == byte_count as u64),
            };
            if !is_intact {
                batch.push((shard, pointer));
                batch_bytes += byte_count;
                copy.downloaded_bytes += byte_count;
            }
            if batch_bytes >= BATCH_BYTES {
                self.download_objects(client, &std::mem::take(&mut batch))?;
                batch_bytes = 0;
            }
        }
        self.download_objects(client, &batch)?;
        // An interrupted run may have left files whose directory entries are not durable.
        if copy.object_count > 0 {
            (self.list_prefix_directories())
                .try_for_each(|directory| sync_directory(&directory))?;
            sync_directory(&self.directory)?;
        }
        Ok(copy)
    }

    fn list_prefix_directories(&self) -> impl Iterator<Item = PathBuf> {
        let directories = (0..=u8::MAX).map(|prefix| self.get_prefix_directory(prefix));
        directories.filter(|directory| Path::is_dir(directory))
    }

    fn download_objects(
        &self,
        client: &mut AdminClient,
        pointers: &[LocatedPointer],
    ) -> Result<(), ServerError> {
        let requests = pointers.iter().flat_map(|(shard, pointer)| {
            let byte_count = get_stored_bytes(pointer);
            (0..byte_count)
                .step_by(MAX_RANGE_BYTES)
                .map(move |start| ObjectRequest {
                    shard: *shard,
                    name: pointer.name,
                    range: start..byte_count.min(start + MAX_RANGE_BYTES),
                })
        });
        let mut responses = client.read_object_ranges(requests)?.into_iter();
        for (_, pointer) in pointers {
            let range_count = get_stored_bytes(pointer).div_ceil(MAX_RANGE_BYTES);
            let object = Vec::from_iter(responses.by_ref().take(range_count)).concat();
            verify_object(pointer, &object).map_err(|error| {
                cdg_sync::SyncError::Corrupt(format!("in the bucket, {error}").into())
            })?;
            create_private_directory(&self.get_prefix_directory(pointer.name.id[0]))?;
            write_private_file(&self.get_path(pointer.name.id), object)?;
        }
        Ok(())
    }

    /// Deletes the objects that no generation names, unless some generation cannot be read. Verifies those that
    /// only the generations before `verified_generation` name, and lists each generation that lacks one.
    pub fn prune_objects(
        &self,
        verified_generation: u64,
    ) -> Result<Vec<(u64, ServerError)>, ServerError> {
        let (mut used_ids, mut intact_digests) = (HashSet::new(), HashSet::new());
        let (mut failures, mut is_complete) = (Vec::new(), true);
        if !self.directory.exists() {
            return Ok(failures);
        }
        for generation in self.repository.list_generations()?.into_iter().rev() {
            let Some(manifest) = self.repository.read_intact_manifest(generation)? else {
                is_complete = false;
                continue;
            };
            let is_new = |page: &PageReference| !intact_digests.contains(&page.digest.0);
            let result = self
                .list_pointers(&manifest.shards, is_new)
                .try_for_each(|result| {
                    let (_, pointer) = result?;
                    if generation != verified_generation && !used_ids.contains(&pointer.name.id) {
                        self.read_object(&pointer)?;
                    }
                    used_ids.insert(pointer.name.id);
                    Ok(())
                });
            match result {
                Ok(()) => intact_digests
                    .extend(manifest.shards.iter().flatten().map(|page| page.digest.0)),
                Err(error) => failures.push((generation, error)),
            }
        }
        for directory in
            (self.list_prefix_directories()).filter(|_| is_complete && failures.is_empty())
        {
            delete_files(&directory, |name| {
                hex::FromHex::from_hex(name).is_ok_and(|id: ObjectId| !used_ids.contains(&id))
            })?;
        }
        Ok(failures)
    }

    /// Verifies the objects of `shards`, and stores them in the `bucket` of a restored cluster with the term 0. It
    /// takes those that the directory lacks from `previous_bucket`, and returns the errors of those that both lack.
    pub fn upload_objects(
        &self,
        shards: &[Vec<PageReference>],
        bucket: &Bucket,
        previous_bucket: Option<&Bucket>,
    ) -> Result<Vec<ServerError>, ServerError> {
        let upload_object = async |(shard, pointer): LocatedPointer| {
            let object = match (self.read_object(&pointer), previous_bucket) {
                (Ok(object), _) => object,
                (Err(error), _) if is_permission_error(&error) => return Err(error),
                (Err(error), None) => return Ok(Some(error)),
                (Err(error), Some(previous)) => match previous.read_object(shard, &pointer).await {
                    Ok(object) if verify_object(&pointer, &object).is_ok() => object,
                    _ => return Ok(Some(error)),
                },
            };
            let name = ObjectName {
                term: 0,
                ..pointer.name
            };
            bucket.put_object(shard, name, object.into()).await?;
            Ok(None)
        };
        let uploads = stream::iter(self.list_pointers(shards, |_| true))
            .map_ok(upload_object)
            .try_buffer_unordered(CONCURRENT_UPLOAD_COUNT)
            .try_filter_map(async |error| Ok(error))
            .try_collect();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build();
        runtime.map_err(ServerError::Thread)?.block_on(uploads)
    }
}

/// Such a file may be intact.
fn is_permission_error(error: &(dyn std::error::Error + 'static)) -> bool {
    std::iter::successors(Some(error), |error| error.source())
        .filter_map(|cause| cause.downcast_ref::<std::io::Error>())
        .any(|cause| cause.kind() == std::io::ErrorKind::PermissionDenied)
}
