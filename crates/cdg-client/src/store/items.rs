//! Immutable values that are found by a hash: blobs and the results of requests.
//!
//! Their number has no bound, so only those since the last seal are in memory. The others are in
//! sorted tables, each at least twice as large as the next. A lookup reads one page of each table.
//!
//! ```text
//! page = (key payload)*          (postcard)
//! ```

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Store;
use super::data_files::{DataFileId, DataFiles, DataWriter, Extent, Payload};
use super::error::{Result, StoreError, is_corrupt};

const PAGE_BYTES: usize = 4 << 10;

pub(super) type ItemKey = [u8; 32];
pub(super) type Item = (ItemKey, Payload);
type KeyPrefix = [u8; 8];

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ItemTable {
    pub item_count: usize,
    /// The prefix of each page's first key. Keys with equal prefixes are on one page.
    pages: Vec<(KeyPrefix, Extent)>,
    /// The files of the pages and of their payloads.
    pub files: BTreeSet<DataFileId>,
}

#[derive(Default)]
pub(super) struct Items {
    pub tables: Vec<Arc<ItemTable>>,
    /// In commit order.
    pub recent: Vec<Item>,
    recent_indexes: FxHashMap<ItemKey, usize>,
}

fn get_prefix(key: &ItemKey) -> KeyPrefix {
    key.as_chunks().0[0]
}

impl Items {
    pub fn add_items(&mut self, items: impl IntoIterator<Item = Item>) {
        for item in items {
            self.recent_indexes.entry(item.0).or_insert_with(|| {
                self.recent.push(item);
                self.recent.len() - 1
            });
        }
    }

    pub fn replace_items(
        &mut self,
        kept_table_count: usize,
        item_count: usize,
        table: Arc<ItemTable>,
    ) {
        self.tables.truncate(kept_table_count);
        self.tables.push(table);
        self.recent_indexes.clear();
        let recent = std::mem::take(&mut self.recent);
        self.add_items(recent.into_iter().skip(item_count));
    }

    pub fn find_payload(&self, files: &DataFiles, key: &ItemKey) -> Result<Option<Payload>> {
        if let Some(&index) = self.recent_indexes.get(key) {
            return Ok(Some(self.recent[index].1.clone()));
        }
        for table in &self.tables {
            let end = (table.pages).partition_point(|(prefix, _)| *prefix <= get_prefix(key));
            if let Some((_, extent)) = table.pages[..end].last()
                && let Some(item) =
                    (read_page(files, *extent)?.into_iter()).find(|item| item.0 == *key)
            {
                return Ok(Some(item.1));
            }
        }
        Ok(None)
    }
}

fn read_page(files: &DataFiles, extent: Extent) -> Result<Vec<Item>> {
    let bytes = files.read_payload(&Payload::Stored(extent))?;
    let (mut remaining, mut items) = (&bytes[..], Vec::new());
    while let Some((key, encoded_payload)) = remaining.split_first_chunk() {
        let payload;
        (payload, remaining) = postcard::take_from_bytes(encoded_payload)
            .map_err(|error| StoreError::new_corrupt("table page", error))?;
        items.push((*key, payload));
    }
    Ok(items)
}

/// Visits the items of `tables` and `recent` in key order, once for each key, with one page of each
/// table in memory.
pub(super) fn visit_items(
    files: &DataFiles,
    tables: &[Arc<ItemTable>],
    mut recent: Vec<Item>,
    mut visit: impl FnMut(Item) -> Result<()>,
) -> Result<()> {
    recent.sort_unstable_by_key(|(key, _)| *key);
    let mut cursors = vec![(recent.into_iter(), [].iter())];
    cursors.extend((tables.iter()).map(|table| (Vec::new().into_iter(), table.pages.iter())));
    let mut previous_key = None;
    loop {
        for (items, pages) in &mut cursors {
            if items.as_slice().is_empty()
                && let Some((_, extent)) = pages.next()
            {
                *items = read_page(files, *extent)?.into_iter();
            }
        }
        let heads = (cursors.iter_mut())
            .filter_map(|(items, _)| Some((items.as_slice().first()?.0, items)));
        let Some(item) = (heads.min_by_key(|(key, _)| *key)).and_then(|(_, items)| items.next())
        else {
            return Ok(());
        };
        if previous_key.replace(item.0) != Some(item.0) {
            visit(item)?;
        }
    }
}

impl ItemTable {
    /// Replaces `tables` by copies without their damaged pages, and returns whether there were any.
    pub fn omit_damaged_pages(files: &DataFiles, tables: &mut [Arc<Self>]) -> bool {
        let mut has_damage = false;
        for table in tables {
            let mut pages = table.pages.clone();
            pages.retain(|&(_, extent)| !is_corrupt(&read_page(files, extent)));
            has_damage |= pages.len() < table.pages.len();
            *table = Arc::new(Self {
                item_count: table.item_count,
                pages,
                files: table.files.clone(),
            });
        }
        has_damage
    }

    /// Lists the extents of the pages and of their payloads.
    pub fn list_extents(&self, files: &DataFiles) -> Result<Vec<Extent>> {
        let mut extents = Vec::new();
        for &(_, extent) in &self.pages {
            extents.push(extent);
            let items = read_page(files, extent)?;
            extents.extend(items.iter().filter_map(|(_, payload)| payload.get_extent()));
        }
        Ok(extents)
    }
}

#[derive(Default)]
pub(super) struct TableBuilder {
    table: ItemTable,
    page: Vec<u8>,
    first_prefix: KeyPrefix,
    last_prefix: KeyPrefix,
}

impl TableBuilder {
    /// Adds an item whose key is greater than all earlier ones.
    pub fn add_item(&mut self, writer: &mut DataWriter, (key, payload): Item) -> Result<()> {
        let prefix = get_prefix(&key);
        if self.page.len() >= PAGE_BYTES && prefix != self.last_prefix {
            self.write_page(writer)?;
        }
        if self.page.is_empty() {
            self.first_prefix = prefix;
        }
        self.last_prefix = prefix;
        self.table.item_count += 1;
        (self.table.files).extend(payload.get_extent().map(|extent| extent.file));
        self.page.extend(key);
        self.page = postcard::to_extend(&payload, std::mem::take(&mut self.page))
            .expect("a payload is serializable");
        Ok(())
    }

    fn write_page(&mut self, writer: &mut DataWriter) -> Result<()> {
        let extent = writer.write_bytes(&self.page)?;
        self.table.pages.push((self.first_prefix, extent));
        self.table.files.insert(extent.file);
        self.page.clear();
        Ok(())
    }

    pub fn finish(mut self, writer: &mut DataWriter) -> Result<ItemTable> {
        if !self.page.is_empty() {
            self.write_page(writer)?;
        }
        Ok(self.table)
    }
}

impl Store {
    pub(super) fn find_item(&self, key: &ItemKey) -> Result<Option<Payload>> {
        let files = &self.shared.files;
        (self.shared.log).retry_read(|| self.lock_state()?.items.find_payload(files, key))
    }

    pub(super) fn read_item(&self, key: &ItemKey) -> Result<Option<Bytes>> {
        self.shared.log.retry_read(|| {
            let payload = self.find_item(key)?;
            (payload.map(|payload| self.shared.files.read_payload(&payload))).transpose()
        })
    }
}
