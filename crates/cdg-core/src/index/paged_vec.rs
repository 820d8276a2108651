//! A vector whose checkpoint is decoded one page at a time, on first use.
//!
//! A long agent thread has about a million runs and messages, and most processes use a few of them.

use std::ops::{Index, IndexMut};
use std::sync::OnceLock;

use cdg_delta::binary::{Reader, write_compressed};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const PAGE_LENGTH: usize = 512;
const COMPRESSION_LEVEL: i32 = 1;

struct Page<T> {
    items: OnceLock<Vec<T>>,
    /// Empty if `items` has changed since it was decoded.
    encoded: Box<[u8]>,
}

impl<T: DeserializeOwned> Page<T> {
    #[inline]
    fn get_items(&self) -> &Vec<T> {
        self.items.get_or_init(|| {
            let bytes = Reader::new(&self.encoded).read_compressed(usize::MAX);
            let items = bytes
                .ok()
                .and_then(|bytes| postcard::from_bytes(&bytes).ok());
            items.expect("the checkpoint's checksum was verified")
        })
    }

    #[inline]
    fn get_items_mut(&mut self) -> &mut Vec<T> {
        if !self.encoded.is_empty() {
            self.get_items();
            self.encoded = Box::default();
        }
        self.items.get_mut().expect("the page is decoded")
    }
}

impl<T: Serialize> Serialize for Page<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Some(items) = self.items.get().filter(|_| self.encoded.is_empty()) else {
            return serializer.serialize_bytes(&self.encoded);
        };
        let bytes = postcard::to_extend(items, Vec::new()).map_err(serde::ser::Error::custom)?;
        let mut encoded = Vec::new();
        write_compressed(&mut encoded, &bytes, COMPRESSION_LEVEL);
        serializer.serialize_bytes(&encoded)
    }
}

impl<'de, T> Deserialize<'de> for Page<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self {
            items: OnceLock::new(),
            encoded: <&[u8]>::deserialize(deserializer)?.into(),
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct PagedVec<T> {
    pages: Vec<Page<T>>,
    length: usize,
}

impl<T> Default for PagedVec<T> {
    fn default() -> Self {
        Self {
            pages: Vec::new(),
            length: 0,
        }
    }
}

impl<T: DeserializeOwned> PagedVec<T> {
    #[inline]
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn push(&mut self, item: T) {
        if self.length.is_multiple_of(PAGE_LENGTH) {
            let items = Vec::with_capacity(self.length.min(PAGE_LENGTH));
            self.pages.push(Page {
                items: items.into(),
                encoded: Box::default(),
            });
        }
        self.pages[self.length / PAGE_LENGTH]
            .get_items_mut()
            .push(item);
        self.length += 1;
    }

    /// Lists the items from the index `start` on.
    pub fn iter_from(&self, start: usize) -> impl Iterator<Item = &T> {
        (start..self.length).map(|index| &self[index])
    }
}

impl<T: DeserializeOwned> Index<usize> for PagedVec<T> {
    type Output = T;

    #[inline]
    fn index(&self, index: usize) -> &T {
        &self.pages[index / PAGE_LENGTH].get_items()[index % PAGE_LENGTH]
    }
}

impl<T: DeserializeOwned> IndexMut<usize> for PagedVec<T> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut T {
        &mut self.pages[index / PAGE_LENGTH].get_items_mut()[index % PAGE_LENGTH]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_survive_repeated_checkpoints() {
        let (mut actual, mut expected) = (PagedVec::<usize>::default(), Vec::new());
        for count in [1, PAGE_LENGTH - 1, 1, 3 * PAGE_LENGTH, 0] {
            for _ in 0..count {
                actual.push(10 * expected.len());
                expected.push(10 * expected.len());
            }
            let index = expected.len() / 2;
            actual[index] += 1;
            expected[index] += 1;
            let bytes = postcard::to_extend(&actual, Vec::new()).unwrap();
            actual = postcard::from_bytes(&bytes).unwrap();
            assert!(actual.iter_from(0).eq(&expected));
            actual = postcard::from_bytes(&bytes).unwrap();
        }
    }
}
