//! The format of a segment block. The manifest's format version covers it.
//!
//! ```text
//! block    = compressed(entry+)
//! entry    = shard:varint shared_prefix_length:varint suffix_length:varint suffix value
//! value    = 0                          deleted
//!          | 1 location                 stored elsewhere in the file
//!          | 1 id:varint 0 length:u32   stored under this key in a sealed file
//!          | (length + 2):varint bytes  inline
//! location = offset:varint length:varint crc:u32
//! ```
//!
//! The prefix is shared with the previous key of the block. In a root or index block, each entry
//! has the last key of a child block and that block's location.

use std::ops::Range;

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_compressed, write_varint};

use crate::key::{KeyRef, ShardId};

/// Bounds the decompressed size of a block, and the total size of its expanded keys.
const MAX_DECODED_BYTES: usize = 16 << 20;
const COMPRESSION_LEVEL: i32 = 1;

const DELETED_TAG: u64 = 0;
const EXTERNAL_TAG: u64 = 1;
const FIRST_INLINE_TAG: u64 = 2;

/// A checksummed byte range of a segment file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Location {
    pub offset: u64,
    pub length: u32,
    pub checksum: u32,
}

#[derive(Clone, Debug)]
pub(crate) enum Value {
    /// Hides the key in older segments.
    Deleted,
    Inline(Bytes),
    External(Location),
    Sealed(SealedReference),
}

/// Refers to the value of the same key in a sealed file.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SealedReference {
    pub id: u64,
    pub length: u32,
}

/// A decoded block with at least one entry, in strictly ascending key order.
pub(crate) struct Block {
    keys: Vec<u8>,
    entries: Vec<Entry>,
    memory_bytes: usize,
}

struct Entry {
    shard: ShardId,
    key_range: Range<u32>,
    value: Value,
}

#[derive(Default)]
pub(super) struct BlockBuilder {
    content: Vec<u8>,
    last_shard: ShardId,
    last_key: Vec<u8>,
}

impl Location {
    pub fn get_end_offset(self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }

    pub fn encode(self, output: &mut Vec<u8>) {
        write_varint(output, self.offset);
        write_varint(output, self.length.into());
        output.extend_from_slice(&self.checksum.to_le_bytes());
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            offset: reader.read_varint()?,
            length: reader.read_u32()?,
            checksum: u32::from_le_bytes(reader.read_array()?),
        })
    }
}

impl Entry {
    fn get_key<'a>(&self, keys: &'a [u8]) -> KeyRef<'a> {
        let Range { start, end } = self.key_range;
        KeyRef::new(self.shard, &keys[start as usize..end as usize])
    }
}

impl Block {
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let content = Reader::new(bytes).read_compressed(MAX_DECODED_BYTES)?;
        let content = Bytes::from(content.into_owned());
        let mut reader = Reader::new(&content);
        let mut keys = Vec::new();
        let mut entries: Vec<Entry> = Vec::new();
        let mut previous_start = 0;
        while entries.is_empty() || !reader.is_empty() {
            let shard = reader.read_u32()?;
            let shared_length = reader.read_u32()? as usize;
            let start = keys.len();
            if shared_length > start - previous_start || start > MAX_DECODED_BYTES {
                return Err(DecodeError::Invalid("shared key prefix is too long"));
            }
            keys.extend_from_within(previous_start..previous_start + shared_length);
            keys.extend_from_slice(reader.read_bytes()?);
            previous_start = start;
            let value = match reader.read_varint()? {
                DELETED_TAG => Value::Deleted,
                EXTERNAL_TAG => match Location::decode(&mut reader)? {
                    Location {
                        offset: id,
                        length: 0,
                        checksum: length,
                    } => Value::Sealed(SealedReference { id, length }),
                    location => Value::External(location),
                },
                tag => {
                    let bytes = reader.read_slice((tag - FIRST_INLINE_TAG) as usize)?;
                    Value::Inline(content.slice_ref(bytes))
                }
            };
            let entry = Entry {
                shard,
                key_range: start as u32..keys.len() as u32,
                value,
            };
            if entries.last().map(|last| last.get_key(&keys)) >= Some(entry.get_key(&keys)) {
                return Err(DecodeError::Invalid("block keys are not ascending"));
            }
            entries.push(entry);
        }
        Ok(Self {
            memory_bytes: content.len() + keys.capacity() + entries.capacity() * size_of::<Entry>(),
            keys,
            entries,
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_entry(&self, index: usize) -> Option<(KeyRef<'_>, &Value)> {
        let entry = self.entries.get(index)?;
        Some((entry.get_key(&self.keys), &entry.value))
    }

    /// Returns the index of the first entry whose key is at least `key`, or the entry count.
    pub fn find_lower_bound(&self, key: KeyRef<'_>) -> usize {
        self.entries
            .partition_point(|entry| entry.get_key(&self.keys) < key)
    }
}

impl BlockBuilder {
    /// `key` must be greater than every key added before.
    pub fn add_entry(&mut self, key: KeyRef<'_>, value: &Value) {
        if self.content.is_empty() {
            self.last_key.clear();
        }
        let pairs = self.last_key.iter().zip(key.bytes);
        let shared_length = pairs.take_while(|(left, right)| left == right).count();
        let suffix = &key.bytes[shared_length..];
        self.last_shard = key.shard;
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(suffix);

        let output = &mut self.content;
        write_varint(output, key.shard.into());
        write_varint(output, shared_length as u64);
        write_bytes(output, suffix);
        match value {
            Value::Deleted => write_varint(output, DELETED_TAG),
            Value::External(location) => {
                write_varint(output, EXTERNAL_TAG);
                location.encode(output);
            }
            Value::Sealed(reference) => {
                write_varint(output, EXTERNAL_TAG);
                Location {
                    offset: reference.id,
                    length: 0,
                    checksum: reference.length,
                }
                .encode(output);
            }
            Value::Inline(bytes) => {
                write_varint(output, FIRST_INLINE_TAG + bytes.len() as u64);
                output.extend_from_slice(bytes);
            }
        }
    }

    /// Returns the uncompressed size of the current block.
    pub fn get_byte_count(&self) -> usize {
        self.content.len()
    }

    /// Returns the last added key, also after [`Self::finish_block`].
    pub fn get_last_key(&self) -> KeyRef<'_> {
        KeyRef::new(self.last_shard, &self.last_key)
    }

    /// Returns the encoded block and starts the next one.
    pub fn finish_block(&mut self) -> Vec<u8> {
        let mut output = Vec::new();
        write_compressed(&mut output, &self.content, COMPRESSION_LEVEL);
        self.content.clear();
        output
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn decoding_mutated_blocks_never_panics() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..20_000 {
            let mut builder = BlockBuilder::default();
            for index in 0..random.random_range(1..40u32) {
                let value = Value::Inline(Bytes::from_static(b"value"));
                builder.add_entry(KeyRef::new(1, &index.to_be_bytes()), &value);
            }
            let mut bytes = builder.finish_block();
            assert!(Block::decode(&bytes).is_ok());
            for _ in 0..3 {
                let index = random.random_range(0..bytes.len());
                bytes[index] = random.random();
            }
            if let Ok(block) = Block::decode(&bytes) {
                assert!(block.get_entry(0).is_some());
            }
        }
    }
}
