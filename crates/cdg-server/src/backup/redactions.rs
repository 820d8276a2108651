//! Adds to the copy of a shard the deltas of the blob erasures that committed during the backup.

use std::collections::{BTreeSet, HashSet};

use bytes::Bytes;
use cdg_host::store::{ReadError, ShardReader, WriteBatch, WriteOperation};
use cdg_host::{append_late_redactions, find_redacted_thread};
use cdg_node::ShardId;

use super::page::{apply_changes, list_entries};
use super::repository::{PageReference, Repository, find_page_index};
use crate::ServerError;

/// Reads the stored `pages` of one shard.
struct PageReader<'a> {
    repository: &'a Repository,
    pages: &'a [PageReference],
}

impl ShardReader for PageReader<'_> {
    fn get(&mut self, shard: ShardId, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let (mut found, end) = (None, cdg_storage::get_successor(key));
        self.scan(shard, key, &end, &mut |_, value| {
            found.replace(value).is_some()
        })?;
        Ok(found)
    }

    fn scan(
        &mut self,
        _: ShardId,
        start: &[u8],
        end: &[u8],
        visit: &mut dyn FnMut(&[u8], Bytes) -> bool,
    ) -> Result<(), ReadError> {
        for page in &self.pages[find_page_index(self.pages, start)..] {
            let page = self.repository.read_page(page.digest);
            let page = page.map_err(|error| ReadError(error.to_string()))?;
            let mut entries = list_entries(&page).skip_while(|(key, _)| key[..] < *start);
            if !entries.all(|(key, value)| key[..] < *end && visit(key, value.clone())) {
                break;
            }
        }
        Ok(())
    }
}

/// Appends to the logs in `pages` the redactions of blobs that only `later_pages` have.
pub(super) fn add_late_redactions(
    repository: &Repository,
    shard: ShardId,
    pages: &mut [PageReference],
    later_pages: &[PageReference],
) -> Result<(), ServerError> {
    let digests: HashSet<_> = pages.iter().map(|page| page.digest.0).collect();
    let mut threads = BTreeSet::new();
    for page in later_pages
        .iter()
        .filter(|page| !digests.contains(&page.digest.0))
    {
        let page = repository.read_page(page.digest)?;
        threads.extend(list_entries(&page).filter_map(|(key, _)| find_redacted_thread(key)));
    }
    for thread in threads {
        let [mut copied, mut later] =
            [pages, later_pages].map(|pages| PageReader { repository, pages });
        let batch = append_late_redactions(&mut copied, &mut later, shard, &thread);
        let batch = batch.map_err(ServerError::wrap_content(repository.get_page_directory()))?;
        write_batch(repository, pages, &batch)?;
    }
    Ok(())
}

/// Replaces those of `pages` that `batch` changes.
fn write_batch(
    repository: &Repository,
    pages: &mut [PageReference],
    batch: &WriteBatch,
) -> Result<(), ServerError> {
    let mut changes = vec![WriteBatch::default(); pages.len()];
    for operation in &batch.operations {
        let (start, end) = match operation {
            WriteOperation::Put { key, .. } | WriteOperation::Delete { key } => (key, key),
            WriteOperation::DeleteRange { start, end } => (start, end),
        };
        for changes in &mut changes[find_page_index(pages, start)..=find_page_index(pages, end)] {
            changes.operations.push(operation.clone());
        }
    }
    for (page, changes) in pages.iter_mut().zip(changes) {
        if !changes.operations.is_empty() {
            let entries = apply_changes([&repository.read_page(page.digest)?, &changes]);
            page.digest = repository.write_page(&entries, None)?;
        }
    }
    Ok(())
}
