//! The old pages of a large index, which stay in the blocks of its checkpoint.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use cdg_graph::{PageAddress, PageStore};
use cdg_text::BlockSource;
use xxhash_rust::xxh3::xxh3_64;

const PAGE_BLOCK_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct PageBlocks {
    /// Has one block for each of `checksums`.
    pub source: Option<Arc<dyn BlockSource>>,
    pub checksums: Vec<u64>,
    /// The blocks after those.
    pub unwritten: Vec<Vec<u8>>,
    /// The pages that were read since the index was last measured.
    pub read_count: usize,
}

impl PageBlocks {
    pub fn read_stored_block(&self, index: usize, buffer: &mut Vec<u8>) -> Option<()> {
        self.source.as_ref()?.read_block(index, buffer)?;
        (xxh3_64(buffer) == self.checksums[index]).then_some(())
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
        let PageBlocks {
            checksums,
            unwritten,
            ..
        } = &mut *self.lock_blocks();
        let block = unwritten.pop_if(|block| block.len() + page.len() <= PAGE_BLOCK_BYTES);
        let mut block = block.unwrap_or_else(|| Vec::with_capacity(PAGE_BLOCK_BYTES));
        let address = PageAddress {
            block: (checksums.len() + unwritten.len()) as u32,
            offset: block.len() as u32,
            length: page.len() as u32,
        };
        block.extend_from_slice(page);
        unwritten.push(block);
        address
    }

    fn read_page(&self, address: PageAddress) -> Vec<u8> {
        let (mut blocks, index, mut buffer) =
            (self.lock_blocks(), address.block as usize, Vec::new());
        blocks.read_count += 1;
        let block = match index.checked_sub(blocks.checksums.len()) {
            Some(index) => &blocks.unwritten[index],
            None => {
                let result = blocks.read_stored_block(index, &mut buffer);
                result.expect("the snapshot `index` became unreadable while it was open; the next process rebuilds it");
                &buffer
            }
        };
        block[address.offset as usize..][..address.length as usize].to_vec()
    }
}
