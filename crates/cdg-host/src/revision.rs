//! Tells a cache outside the host whether its copy of a thread is current, from storage keys alone.

use bytes::Bytes;
use cdg_wire::{ShardId, ThreadName};
use serde::{Deserialize, Serialize};

use super::keys::{ThreadKey, build_catalog_key};
use crate::feed::{FEED_KEYS, FeedCursor, FeedEntry, KeyGroup};
use crate::store::{ReadError, ShardReader};

/// Equal on all replicas that have applied the same entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ThreadRevision {
    /// The number of deltas in the log.
    pub end_offset: u64,
    /// The offset of the last redaction.
    pub redaction_offset: Option<u64>,
    pub is_deleted: bool,
}

impl ThreadRevision {
    /// Returns the thread that a put of `key` changes, and a lower bound of its new revision.
    pub fn parse_put<'a>(key: &'a [u8], value: &[u8]) -> Option<(&'a str, Self)> {
        let mut revision = Self::default();
        let name = match key {
            [b'n', name @ ..] if value.is_empty() => {
                revision.is_deleted = true;
                name
            }
            [b't', rest @ ..] => {
                let ([name @ .., 0, kind], number) = rest.split_last_chunk()? else {
                    return None;
                };
                match u64::from_be_bytes(*number) {
                    offset if *kind == ThreadKey::Entry as u8 => revision.end_offset = offset,
                    offset if *kind == ThreadKey::Redaction as u8 => {
                        revision.redaction_offset = Some(offset)
                    }
                    _ => return None,
                }
                name
            }
            _ => return None,
        };
        Some((
            str::from_utf8(name)
                .ok()
                .filter(|name| !name.contains('\0'))?,
            revision,
        ))
    }

    pub fn merge(&mut self, other: Self) {
        self.end_offset = self.end_offset.max(other.end_offset);
        self.redaction_offset = self.redaction_offset.max(other.redaction_offset);
        self.is_deleted |= other.is_deleted;
    }

    /// Returns whether the thread still has all the text that it had at `earlier`.
    pub fn is_extension_of(self, earlier: Self) -> bool {
        !self.is_deleted
            && self.redaction_offset == earlier.redaction_offset
            && self.end_offset >= earlier.end_offset
    }

    /// Returns `None` unless `thread` exists.
    fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        thread: &ThreadName,
    ) -> Result<Option<Self>, ReadError> {
        let record = reader.get(shard, &build_catalog_key(thread.as_str()))?;
        let is_present = record.is_some_and(|record| !record.is_empty());
        is_present
            .then(|| Self::read_present(reader, shard, thread))
            .transpose()
    }

    fn read_present(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        thread: &ThreadName,
    ) -> Result<Self, ReadError> {
        Ok(Self {
            end_offset: find_last_number(reader, shard, thread, ThreadKey::Entry)?.unwrap_or(0),
            redaction_offset: find_last_number(reader, shard, thread, ThreadKey::Redaction)?,
            is_deleted: false,
        })
    }
}

/// Names one page of a shard's threads.
#[derive(Serialize, Deserialize)]
pub struct RevisionRequest {
    /// Selects the threads that the change feed names from here on. `None` selects the whole catalog.
    pub since: Option<FeedCursor>,
    /// Empty for the first page. In the catalog it is a thread's name.
    pub start: Vec<u8>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RevisionPage {
    /// The revision is `None` for a deleted thread.
    pub threads: Vec<(String, Option<ThreadRevision>)>,
    pub next_start: Option<Vec<u8>>,
    /// The page is empty, because the shard's history lacks [`RevisionRequest::since`], or marks since then.
    pub has_invalid_cursor: bool,
}

impl RevisionRequest {
    /// Reads at most `max_count` keys of the feed or the catalog.
    pub fn read_page(
        &self,
        reader: &mut dyn ShardReader,
        shard: ShardId,
        max_count: usize,
    ) -> Result<RevisionPage, ReadError> {
        let mut page = RevisionPage::default();
        let (prefix, end) = match self.since {
            Some(cursor) if !cursor.is_valid(reader, shard)? => {
                page.has_invalid_cursor = true;
                return Ok(page);
            }
            Some(cursor) => (FEED_KEYS.start.to_vec(), cursor.build_end_key()),
            // No UTF-8 string contains the byte 0xFF.
            None => (
                build_catalog_key(""),
                [build_catalog_key(""), vec![u8::MAX]].concat(),
            ),
        };
        let (mut threads, mut key_count) = (Vec::<ThreadName>::new(), 0);
        reader.scan(
            shard,
            &[&prefix[..], &self.start].concat(),
            &end,
            &mut |key, value| {
                key_count += 1;
                let name = match FeedEntry::parse(key, &value) {
                    _ if key_count > max_count => {
                        page.next_start = Some(key[prefix.len()..].to_vec());
                        return false;
                    }
                    Some(FeedEntry::Mark(KeyGroup::Thread(name))) => name,
                    Some(FeedEntry::Mark(KeyGroup::Prefix([]))) => {
                        page.has_invalid_cursor = true;
                        threads.clear();
                        return false;
                    }
                    None if self.since.is_none() && !value.is_empty() => &key[prefix.len()..],
                    _ => return true,
                };
                threads.extend(String::from_utf8_lossy(name).parse().ok());
                true
            },
        )?;
        for thread in threads {
            let revision = match self.since {
                Some(_) => ThreadRevision::read(reader, shard, &thread)?,
                None => Some(ThreadRevision::read_present(reader, shard, &thread)?),
            };
            page.threads.push((thread.to_string(), revision));
        }
        Ok(page)
    }
}

/// An exponential search, because storage scans only forward.
pub(super) fn find_last_number(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    thread: &ThreadName,
    kind: ThreadKey,
) -> Result<Option<u64>, ReadError> {
    let (mut last, mut start, mut end) = (None, 0, u64::MAX);
    while start < end {
        let (probe, mut found) = (start + start.min((end - start) / 2), None);
        reader.scan(
            shard,
            &kind.build(thread, probe),
            &kind.build(thread, end),
            &mut |key, _: Bytes| {
                found = key.last_chunk().copied().map(u64::from_be_bytes);
                false
            },
        )?;
        match found {
            Some(number) => (last, start) = (found, number + 1),
            None => end = probe,
        }
    }
    Ok(last)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryShards, WriteBatch};

    #[test]
    fn a_listing_equals_the_merged_puts() {
        let (thread, mut shards, mut expected) = (
            "p/t".parse().unwrap(),
            MemoryShards::default(),
            ThreadRevision::default(),
        );
        for (index, offset) in [1, 2, 7, 8, 9, 1000, 1001, 5_000_000]
            .into_iter()
            .enumerate()
        {
            let kind = [ThreadKey::Entry, ThreadKey::Entry, ThreadKey::Redaction][index % 3];
            let (key, mut batch) = (kind.build(&thread, offset), WriteBatch::default());
            expected.merge(ThreadRevision::parse_put(&key, b"").unwrap().1);
            batch.put(key, vec![1]);
            batch.put(build_catalog_key("p/t"), vec![1]);
            batch.put(build_catalog_key("p/deleted"), Vec::new());
            shards.apply(0, &batch);
            assert_eq!(
                RevisionRequest {
                    since: None,
                    start: Vec::new()
                }
                .read_page(&mut shards, 0, 9)
                .unwrap()
                .threads,
                [("p/t".to_owned(), Some(expected))]
            );
        }
        assert_eq!(
            (expected.end_offset, expected.redaction_offset),
            (5_000_000, Some(1000))
        );
    }
}
