//! The compressed pages of a large index, in blocks that successive checkpoints share.
//!
//! The blocks stay in memory: a lookup in the index cannot fail, and any process may alter the file.

use std::sync::{Mutex, MutexGuard, PoisonError};

use bytes::Bytes;
use cdg_graph::{PageAddress, PageStore};
use cdg_text::BlockSource;
use xxhash_rust::xxh3::xxh3_64;

const PAGE_BLOCK_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct PageBlocks {
    pub sealed: Vec<Bytes>,
    /// One for each block of `sealed`.
    pub checksums: Vec<u64>,
    /// The block after `sealed`.
    open_block: Vec<u8>,
    /// The pages that were read since the index was last measured.
    pub read_count: usize,
}

impl PageBlocks {
    /// Reads the first blocks of `source`. Returns `None` unless they match `checksums`.
    pub fn from_source(source: &dyn BlockSource, checksums: Vec<u64>) -> Option<Self> {
        let read_block = |(index, &checksum)| {
            let mut block = Vec::new();
            source.read_block(index, &mut block)?;
            (xxh3_64(&block) == checksum).then(|| Bytes::from(block))
        };
        let blocks = checksums.iter().enumerate().map(read_block);
        Some(Self {
            sealed: blocks.collect::<Option<_>>()?,
            checksums,
            ..Self::default()
        })
    }

    pub fn seal_open_block(&mut self) {
        if !self.open_block.is_empty() {
            self.checksums.push(xxh3_64(&self.open_block));
            self.sealed.push(Bytes::copy_from_slice(&self.open_block));
            self.open_block.clear();
        }
    }
}

#[derive(Default)]
pub(crate) struct IndexPages(Mutex<PageBlocks>);

impl IndexPages {
    pub fn lock_blocks(&self) -> MutexGuard<'_, PageBlocks> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl PageStore for IndexPages {
    fn append_page(&self, page: &[u8]) -> PageAddress {
        let mut blocks = self.lock_blocks();
        if blocks.open_block.len() + page.len() > PAGE_BLOCK_BYTES {
            blocks.seal_open_block();
        }
        let address = PageAddress {
            block: blocks.sealed.len() as u32,
            offset: blocks.open_block.len() as u32,
            length: page.len() as u32,
        };
        blocks.open_block.extend_from_slice(page);
        address
    }

    fn read_page(&self, address: PageAddress) -> Vec<u8> {
        let mut blocks = self.lock_blocks();
        blocks.read_count += 1;
        let block = blocks.sealed.get(address.block as usize);
        let block = block.map_or(&blocks.open_block[..], |block| block);
        block[address.offset as usize..][..address.length as usize].to_vec()
    }
}
