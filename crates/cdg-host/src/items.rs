//! The state of items: large chunks that are stored in pieces.

use std::collections::BTreeMap;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_wire::{ContentHash, ThreadName};

use super::entry::ItemNumber;
use super::keys::{ThreadKey, build_piece_key};
use crate::store::WriteBatch;

/// More item numbers than one rewrite uses.
const RESERVED_NUMBER_COUNT: u64 = 1 << 20;

pub(super) enum ItemState {
    /// A rewrite is storing the pieces. Another host starts that rewrite again.
    Rewriting,
    Uploading {
        hash: ContentHash,
        byte_count: usize,
    },
    Finished {
        entry_offset: u64,
    },
}

impl ItemState {
    /// Adds the state of the item `number` to `batch`.
    pub fn write(&self, batch: &mut WriteBatch, thread: &ThreadName, number: ItemNumber) {
        let (mut value, work_key) = (Vec::new(), ThreadKey::Item.build_work_key(thread, number));
        match self {
            Self::Rewriting => value.push(0),
            Self::Uploading { hash, byte_count } => {
                value.push(1);
                value.extend_from_slice(hash);
                write_varint(&mut value, *byte_count as u64);
            }
            Self::Finished { entry_offset } => {
                value.push(2);
                write_varint(&mut value, *entry_offset);
            }
        }
        batch.put(ThreadKey::Item.build(thread, number), value);
        match self {
            Self::Finished { .. } => batch.delete(work_key),
            _ => batch.put(work_key, Bytes::new()),
        }
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.read_u8()? {
            0 => Ok(Self::Rewriting),
            1 => Ok(Self::Uploading {
                hash: reader.read_array()?,
                byte_count: reader.read_u32()? as usize,
            }),
            2 => Ok(Self::Finished {
                entry_offset: reader.read_varint()?,
            }),
            _ => Err(DecodeError::Invalid("unknown item state")),
        }
    }
}

pub(super) fn write_item_erasure(batch: &mut WriteBatch, thread: &ThreadName, number: ItemNumber) {
    batch.purge = true;
    write_item_deletion(batch, thread, number);
}

pub(super) fn write_item_deletion(batch: &mut WriteBatch, thread: &ThreadName, number: ItemNumber) {
    batch.delete_range(
        build_piece_key(thread, number, 0),
        build_piece_key(thread, number, u32::MAX),
    );
    batch.delete(ThreadKey::Item.build(thread, number));
    batch.delete(ThreadKey::Item.build_work_key(thread, number));
}

/// The proposed pieces of an upload that is not in the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StagedItem {
    pub hash: ContentHash,
    pub number: ItemNumber,
    pub(super) byte_count: usize,
}

#[derive(Default)]
pub(super) struct ItemTable {
    next_number: ItemNumber,
    /// Each with the time of its last use.
    pub(super) unfinished: BTreeMap<ContentHash, (StagedItem, u64)>,
}

impl ItemTable {
    pub fn has_unfinished(&self) -> bool {
        !self.unfinished.is_empty()
    }

    pub fn find_item(&self, hash: ContentHash) -> Option<StagedItem> {
        self.unfinished.get(&hash).map(|&(item, _)| item)
    }

    /// Makes new numbers larger than those of the stored `items`, which are in ascending order.
    pub fn skip_numbers(&mut self, items: &[(ItemNumber, ItemState)]) {
        let min_number = items
            .last()
            .map_or(0, |(number, _)| number.saturating_add(1));
        self.next_number = self.next_number.max(min_number);
    }

    /// Returns the first of the numbers that one rewrite may use.
    pub fn reserve_numbers(&mut self) -> ItemNumber {
        self.next_number += RESERVED_NUMBER_COUNT;
        self.next_number - RESERVED_NUMBER_COUNT
    }

    /// Gives `item` to the entry that starts at `entry_offset`.
    pub fn finish_item(
        &mut self,
        batch: &mut WriteBatch,
        thread: &ThreadName,
        item: StagedItem,
        entry_offset: u64,
    ) {
        self.unfinished.remove(&item.hash);
        ItemState::Finished { entry_offset }.write(batch, thread, item.number);
    }
}
