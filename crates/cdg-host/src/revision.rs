//! Tells a cache outside the host whether its copy of a thread is current, from storage keys alone.

use bytes::Bytes;
use cdg_wire::{ShardId, ThreadName};
use serde::{Deserialize, Serialize};

use super::keys::{ThreadKey, build_catalog_key};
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

    /// Lists the threads of `shard`, without the deleted ones.
    pub fn list_threads(
        reader: &mut dyn ShardReader,
        shard: ShardId,
    ) -> Result<Vec<(String, Self)>, ReadError> {
        let (start, mut threads) = (build_catalog_key(""), Vec::<ThreadName>::new());
        reader.scan(shard, &start, &[start[0] + 1], &mut |key, record| {
            threads.extend(
                String::from_utf8_lossy(&key[1..])
                    .parse()
                    .ok()
                    .filter(|_| !record.is_empty()),
            );
            true
        })?;
        let read_revision = |thread: ThreadName| {
            let end_offset =
                find_last_number(reader, shard, &thread, ThreadKey::Entry)?.unwrap_or(0);
            let redaction_offset = find_last_number(reader, shard, &thread, ThreadKey::Redaction)?;
            Ok((
                thread.to_string(),
                Self {
                    end_offset,
                    redaction_offset,
                    is_deleted: false,
                },
            ))
        };
        threads.into_iter().map(read_revision).collect()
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
                ThreadRevision::list_threads(&mut shards, 0).unwrap(),
                [("p/t".to_owned(), expected)]
            );
        }
        assert_eq!(
            (expected.end_offset, expected.redaction_offset),
            (5_000_000, Some(1000))
        );
    }
}
