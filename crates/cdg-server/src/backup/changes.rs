//! Tells which pages of the previous generation still equal the cluster, from one shard's change feed.
//!
//! A page without a mark had its stored content at the time of the last read of the feed. So a read of the
//! feed takes the place of a scan, and the pages of a generation are still read in ascending order.

use cdg_host::feed::{FEED_KEYS, FeedCursor, FeedEntry, KeyGroup};
use cdg_host::store::WriteBatch;
use cdg_node::ShardId;
use cdg_sync::SyncError;

use super::page::list_entries;
use super::repository::{FeedInterval, PageReference, find_page_index};
use super::scanner::Scanner;
use crate::admin::{ScanRequest, create_decode_error};

/// After a read of so many marks, the next one starts an epoch, so that later ones skip them.
const MAX_REPEATED_MARK_COUNT: usize = 256;

pub(super) struct ShardChanges<'a> {
    scanner: &'a Scanner,
    shard: ShardId,
    /// The pages of the previous generation.
    pages: &'a [PageReference],
    /// Indexed like `pages`.
    is_changed: Vec<bool>,
    /// `is_changed` covers the marks before it. `None` if any page may have changed.
    cursor: Option<FeedCursor>,
    /// The start of the new generation's interval.
    start: Option<FeedCursor>,
    last_mark_count: usize,
    /// Whether a scan has followed the last read of the feed.
    is_outdated: bool,
}

impl<'a> ShardChanges<'a> {
    /// `interval` is that of `pages`, which must come from the cluster's timeline.
    pub async fn read(
        scanner: &'a Scanner,
        shard: ShardId,
        pages: &'a [PageReference],
        interval: Option<FeedInterval>,
    ) -> Result<Self, SyncError> {
        let mut changes = Self {
            scanner,
            shard,
            pages,
            is_changed: vec![false; pages.len()],
            cursor: interval.map(|interval| interval.start),
            start: None,
            last_mark_count: 0,
            is_outdated: false,
        };
        changes.start = changes
            .read_marks(true, interval.map(|interval| interval.end))
            .await?;
        changes.last_mark_count = 0;
        Ok(changes)
    }

    /// Returns the interval of the new generation, after all its pages are read.
    pub async fn finish(&mut self) -> Result<Option<FeedInterval>, SyncError> {
        self.cursor = None;
        let interval = self.start.zip(self.read_marks(true, None).await?);
        Ok(interval.map(|(start, end)| FeedInterval { start, end }))
    }

    /// Call it after each scan of the shard, and before each section.
    pub fn mark_outdated(&mut self) {
        self.is_outdated = true;
    }

    /// Returns the index of the previous page that holds `key`, and the start of the next one.
    pub fn find_page(&self, key: &[u8]) -> (usize, Option<&'a [u8]>) {
        let index = find_page_index(self.pages, key);
        (
            index,
            self.pages.get(index + 1).map(|page| &page.start_key[..]),
        )
    }

    /// Returns the previous page at `index`, if it has not changed until after the last scan.
    pub async fn find_unchanged_page(
        &mut self,
        index: usize,
    ) -> Result<Option<&'a PageReference>, SyncError> {
        let is_unchanged = |changes: &Self| {
            changes.cursor.is_some() && changes.is_changed.get(index) == Some(&false)
        };
        if self.is_outdated && is_unchanged(self) {
            self.read_marks(self.last_mark_count > MAX_REPEATED_MARK_COUNT, None)
                .await?;
        }
        Ok(self.pages.get(index).filter(|_| is_unchanged(self)))
    }

    /// Applies the marks since the cursor, and returns the newest epoch. The cursor ends if the shard's history
    /// lacks it or `required_cursor`, or if the leader does not confirm that its feed is complete.
    async fn read_marks(
        &mut self,
        starts_epoch: bool,
        required_cursor: Option<FeedCursor>,
    ) -> Result<Option<FeedCursor>, SyncError> {
        let mut unseen_cursors = Vec::from_iter(self.cursor.into_iter().chain(required_cursor));
        let (mut head, mut next_key) = (None, Some(FEED_KEYS.start.to_vec()));
        self.last_mark_count = 0;
        while let Some(start) = next_key {
            let request = ScanRequest {
                shard: self.shard,
                start,
                end: Some(
                    self.cursor
                        .map_or(FEED_KEYS.end.to_vec(), FeedCursor::build_end_key),
                ),
                is_feed: true,
                starts_epoch: starts_epoch && head.is_none(),
                max_bytes: self.cursor.is_none().then_some(1),
                ..ScanRequest::default()
            };
            let page = self.scanner.scan_shard(request).await;
            if !page.is_from_complete_feed() {
                head = None;
                break;
            }
            let entries =
                (page.decode_entries(&WriteBatch::default())).map_err(create_decode_error)?;
            for (key, value) in list_entries(&entries) {
                match FeedEntry::parse(key, value) {
                    Some(FeedEntry::Epoch(cursor)) => {
                        head.get_or_insert(cursor);
                        unseen_cursors.retain(|other| *other != cursor);
                    }
                    Some(FeedEntry::Mark(group)) => self.mark_pages(group),
                    None => {
                        return Err(create_decode_error("a key of the change feed is malformed"));
                    }
                }
            }
            let end = self.cursor.map(FeedCursor::build_end_key);
            next_key = page.next_key.filter(|key| Some(key) < end.as_ref());
        }
        self.cursor = self.cursor.and(head).filter(|_| unseen_cursors.is_empty());
        self.is_outdated = false;
        Ok(head)
    }

    fn mark_pages(&mut self, group: KeyGroup<'_>) {
        self.last_mark_count += 1;
        for range in group.list_ranges() {
            let end_index = self
                .pages
                .partition_point(|page| page.start_key < range.end);
            let start_index = find_page_index(self.pages, &range.start).min(end_index);
            self.is_changed[start_index..end_index].fill(true);
        }
    }
}
