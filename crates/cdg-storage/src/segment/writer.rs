//! Writes a segment file in one pass, with bounded memory.

use std::sync::Arc;

use super::block::BlockBuilder;
use super::{Location, Segment, SegmentMetadata, TREE_HEIGHT, Value};
use crate::error::Result;
use crate::file::{Directory, File, FileName, SYNC_INTERVAL_BYTES};
use crate::key::{Key, KeyRef};

const ROOT_LEVEL: usize = TREE_HEIGHT - 1;

pub(crate) struct SegmentWriter {
    directory: Directory,
    file: File,
    number: u64,
    block_bytes: usize,
    first_key: Option<Key>,
    /// The open data block, index block and root block.
    builders: [BlockBuilder; TREE_HEIGHT],
    buffer: Vec<u8>,
    buffer_offset: u64,
}

impl SegmentWriter {
    pub fn create(directory: &Directory, number: u64, block_bytes: usize) -> Result<Self> {
        Ok(Self {
            directory: directory.clone(),
            file: directory.create_file(FileName::Segment(number))?,
            number,
            block_bytes,
            first_key: None,
            builders: Default::default(),
            buffer: Vec::new(),
            buffer_offset: 0,
        })
    }

    /// Returns the size of the file so far, without the open blocks.
    pub fn get_byte_count(&self) -> u64 {
        self.buffer_offset + self.buffer.len() as u64
    }

    /// `key` must be greater than every key added before, and `value` must not be external.
    pub fn add_entry(&mut self, key: KeyRef<'_>, value: Value) -> Result<()> {
        self.first_key.get_or_insert_with(|| key.to_key());
        let value = match value {
            Value::Inline(bytes) if bytes.len() > self.block_bytes / 2 => {
                Value::External(self.append_bytes(&bytes)?)
            }
            value => value,
        };
        self.builders[0].add_entry(key, &value);
        self.finish_blocks(self.block_bytes)
    }

    /// Completes and syncs the file, which must have an entry. The caller syncs the directory.
    pub fn finish(mut self, generation: u64) -> Result<Segment> {
        self.finish_blocks(1)?;
        let root_block = self.builders[ROOT_LEVEL].finish_block();
        let root = self.append_bytes(&root_block)?;
        self.sync_buffer()?;
        Ok(Segment {
            metadata: SegmentMetadata {
                number: self.number,
                generation,
                first_key: self.first_key.expect("the segment has an entry"),
                last_key: self.builders[0].get_last_key().to_key(),
                start_key: Key::default(),
                root,
            },
            lost_offsets: Vec::new(),
            file: Arc::new(self.file),
        })
    }

    /// Writes each open block below the root that has at least `min_bytes`.
    fn finish_blocks(&mut self, min_bytes: usize) -> Result<()> {
        for level in 0..ROOT_LEVEL {
            if self.builders[level].get_byte_count() >= min_bytes {
                let block = self.builders[level].finish_block();
                let value = Value::External(self.append_bytes(&block)?);
                let (children, parents) = self.builders.split_at_mut(level + 1);
                parents[0].add_entry(children[level].get_last_key(), &value);
            }
        }
        Ok(())
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> Result<Location> {
        let location = Location {
            offset: self.get_byte_count(),
            length: u32::try_from(bytes.len()).expect("a value is smaller than 4 GiB"),
            checksum: crc32fast::hash(bytes),
        };
        for part in bytes.chunks(SYNC_INTERVAL_BYTES) {
            self.buffer.extend_from_slice(part);
            if self.buffer.len() >= SYNC_INTERVAL_BYTES {
                self.sync_buffer()?;
                self.directory.pause_after_write(SYNC_INTERVAL_BYTES);
            }
        }
        Ok(location)
    }

    fn sync_buffer(&mut self) -> Result<()> {
        self.file.write_at(self.buffer_offset, &self.buffer)?;
        self.buffer_offset += self.buffer.len() as u64;
        self.buffer.clear();
        self.file.sync_data()
    }
}
