//! A list whose old items are in compressed pages, each of which is decoded on first use.
//!
//! The index gains about 200 bytes for each merge, and live writers merge at every save. Most
//! processes use only the latest items and a few others.

use std::ops::{Index, IndexMut};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::page_codec::{PAGE_LENGTH, decode_page, encode_page};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageAddress {
    pub block: u32,
    pub offset: u32,
    pub length: u32,
}

/// Holds encoded pages outside of the serialized form of their lists.
pub trait PageStore: Send + Sync {
    fn append_page(&self, page: &[u8]) -> PageAddress;
    fn read_page(&self, address: PageAddress) -> Vec<u8>;
}

#[derive(Serialize, Deserialize)]
enum PageData<T> {
    Changed(Vec<T>),
    Encoded(Bytes),
    Stored(PageAddress, #[serde(skip)] Option<Arc<dyn PageStore>>),
}

#[derive(Serialize, Deserialize)]
struct Page<T> {
    /// Lets a search decode only one page.
    first: T,
    data: PageData<T>,
    #[serde(skip, default = "OnceLock::new")]
    decoded: OnceLock<Box<[T]>>,
}

impl<T: Copy + Serialize + DeserializeOwned> Page<T> {
    fn from_items(items: &[T]) -> Self {
        Self {
            first: items[0],
            data: PageData::Encoded(encode_page(items).into()),
            decoded: OnceLock::new(),
        }
    }

    #[inline]
    fn get_items(&self) -> &[T] {
        match &self.data {
            PageData::Changed(items) => items,
            PageData::Encoded(page) => self.decoded.get_or_init(|| decode_page(page).into()),
            PageData::Stored(address, store) => self.decoded.get_or_init(|| {
                let store = store.as_ref().expect("move_pages follows deserialization");
                decode_page(&store.read_page(*address)).into()
            }),
        }
    }

    fn is_decoded(&self) -> bool {
        self.decoded.get().is_some() || matches!(self.data, PageData::Changed(_))
    }
}

#[derive(Serialize, Deserialize)]
pub struct PagedVec<T> {
    pages: Box<[Page<T>]>,
    /// The items after `pages`.
    recent: SmallVec<[T; 1]>,
}

impl<T> Default for PagedVec<T> {
    fn default() -> Self {
        Self {
            pages: Box::default(),
            recent: SmallVec::new(),
        }
    }
}

impl<T: Copy + Serialize + DeserializeOwned> PagedVec<T> {
    #[inline]
    fn get_paged_count(&self) -> usize {
        self.pages.len() * PAGE_LENGTH
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.get_paged_count() + self.recent.len()
    }

    pub fn is_empty(&self) -> bool {
        self.recent.is_empty()
    }

    #[inline]
    pub fn last(&self) -> Option<&T> {
        self.recent.last()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<&T> {
        (index < self.len()).then(|| &self[index])
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        self.recent.push(item);
    }

    /// Returns the items that are in no page. They include the last one.
    #[inline]
    pub fn get_recent(&self) -> &[T] {
        &self.recent
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator + Clone {
        self.iter_from(0)
    }

    /// Lists the items from the index `start` on.
    pub fn iter_from(
        &self,
        start: usize,
    ) -> impl DoubleEndedIterator<Item = &T> + ExactSizeIterator + Clone {
        (start..self.len()).map(|index| &self[index])
    }

    /// As [`slice::partition_point`].
    #[inline]
    pub fn partition_point(&self, is_before: impl Fn(&T) -> bool) -> usize {
        let count = self.recent.partition_point(&is_before);
        if count > 0 || self.pages.is_empty() {
            return self.get_paged_count() + count;
        }
        let index = self.pages[1..].partition_point(|page| is_before(&page.first));
        index * PAGE_LENGTH + self.pages[index].get_items().partition_point(is_before)
    }

    /// Lists the full pages in `recent` that at least half a page follows.
    fn list_old_pages(&self) -> &[[T; PAGE_LENGTH]] {
        self.recent[..self.recent.len().saturating_sub(PAGE_LENGTH / 2)]
            .as_chunks()
            .0
    }

    #[inline(never)]
    fn get_paged_item(&self, index: usize) -> &T {
        &self.pages[index / PAGE_LENGTH].get_items()[index % PAGE_LENGTH]
    }
}

#[derive(Clone, Copy, Default)]
pub struct PagedBytes {
    /// The heap size of the encoded pages.
    pub compressed: usize,
    /// The size that [`PagedList::compress`] would free.
    pub compressible: usize,
}

/// A [`PagedVec`] of any items.
pub trait PagedList {
    fn get_memory_bytes(&self) -> PagedBytes;

    /// Keeps only the encoded form of all but the latest items.
    fn compress(&mut self);

    /// Moves the encoded pages to `store`, which must also have those that were moved before.
    fn move_pages(&mut self, store: &Arc<dyn PageStore>);
}

impl<T: Copy + Serialize + DeserializeOwned> PagedList for PagedVec<T> {
    fn get_memory_bytes(&self) -> PagedBytes {
        let decoded = self.pages.iter().filter(|page| page.is_decoded());
        let page_count = decoded.count() + self.list_old_pages().len();
        let get_bytes = |page: &Page<T>| match &page.data {
            PageData::Encoded(page) => page.len(),
            _ => 0,
        };
        PagedBytes {
            compressed: self.pages.iter().map(get_bytes).sum(),
            compressible: page_count * size_of::<[T; PAGE_LENGTH]>(),
        }
    }

    fn move_pages(&mut self, store: &Arc<dyn PageStore>) {
        for page in &mut self.pages {
            let address = match &page.data {
                PageData::Changed(_) => continue,
                PageData::Encoded(page) => store.append_page(page),
                PageData::Stored(address, _) => *address,
            };
            page.data = PageData::Stored(address, Some(store.clone()));
        }
    }

    fn compress(&mut self) {
        for page in &mut self.pages {
            page.decoded.take();
            if let PageData::Changed(items) = &page.data {
                *page = Page::from_items(items);
            }
        }
        let count = self.list_old_pages().len();
        if count > 0 {
            let pages = std::mem::take(&mut self.pages).into_iter();
            let new_pages = self
                .list_old_pages()
                .iter()
                .map(|items| Page::from_items(items));
            self.pages = pages.chain(new_pages).collect();
            self.recent = self.recent[count * PAGE_LENGTH..].into();
        }
    }
}

impl<T: Copy + Serialize + DeserializeOwned> Index<usize> for PagedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        let item = self.recent.get(index.wrapping_sub(self.get_paged_count()));
        item.unwrap_or_else(|| self.get_paged_item(index))
    }
}

/// A change must not affect the result of [`PagedVec::partition_point`].
impl<T: Copy + Serialize + DeserializeOwned> IndexMut<usize> for PagedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        if let Some(index) = index.checked_sub(self.get_paged_count()) {
            return &mut self.recent[index];
        }
        let page = &mut self.pages[index / PAGE_LENGTH];
        if !matches!(page.data, PageData::Changed(_)) {
            page.data = PageData::Changed(page.get_items().to_vec());
            page.decoded.take();
        }
        match &mut page.data {
            PageData::Changed(items) => &mut items[index % PAGE_LENGTH],
            _ => unreachable!("the page was marked as changed"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use super::*;

    fn check_changes<T: Copy + Debug + Ord + Serialize + DeserializeOwned>(
        create_item: fn(usize) -> T,
    ) {
        let (mut actual, mut expected) = (PagedVec::default(), Vec::new());
        let counts = [1, PAGE_LENGTH - 1, 1, 3 * PAGE_LENGTH, 0, PAGE_LENGTH, 0, 0];
        for (round, count) in counts.into_iter().enumerate() {
            for _ in 0..count {
                expected.push((expected.len(), create_item(expected.len())));
                actual.push(expected[expected.len() - 1]);
            }
            let index = expected.len() / 2;
            (actual[index].1, expected[index].1) = (create_item(round), create_item(round));
            if round % 2 == 0 {
                actual = postcard::from_bytes(&postcard::to_allocvec(&actual).unwrap()).unwrap();
            } else {
                actual.compress();
                assert_eq!(actual.get_memory_bytes().compressible, 0);
            }
            for index in 0..=expected.len() {
                assert_eq!(actual.partition_point(|item| item.0 < index), index);
            }
            assert!(actual.iter().eq(&expected));
            assert_eq!(actual.last(), expected.last());
            if round % 4 != 0 {
                // The next round changes a page that is not decoded.
                actual = postcard::from_bytes(&postcard::to_allocvec(&actual).unwrap()).unwrap();
            }
        }
    }

    #[test]
    fn changes_survive_compression_and_checkpoints() {
        check_changes(|index| {
            (
                u32::MAX - 3 * index as u32,
                (index as u64).wrapping_mul(u64::MAX / 7),
            )
        });
        check_changes(|index| (index % 3 == 0).then_some(index));
        check_changes(|index| [index as u32; 16]);
    }
}
