//! The inserted characters in the order of their merge, addressed by scalar index.
//!
//! They are in pages of a fixed length. A page that is in the snapshot stays there: a read decodes
//! one page at a time and keeps only the characters that it returns.
//!
//! ```text
//! page = varint(byte count) lz4(UTF-8)
//! ```

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::split_at_scalar;

use crate::storage::{BlockData, Storage};
use crate::text_page::{COPY_BYTES, TextPage};
use crate::{DamagedSnapshot, Result};

/// Also bounds every right depth.
pub const MAX_CONTENT_LENGTH: u32 = 4_000_000_000;
pub const PAGE_LENGTH: u32 = if cfg!(test) { 16 } else { 1 << 15 };

enum Page {
    Resident(TextPage),
    Packed(BlockData),
}

#[derive(Default)]
pub struct Content {
    pages: Vec<Page>,
    length: u32,
    resident_bytes: usize,
}

/// The start and the length of ranges of the content, each within one page.
#[derive(Default)]
pub struct ContentRanges(Vec<(u32, u32)>);

impl ContentRanges {
    #[inline(always)]
    pub fn push(&mut self, mut start: u32, mut length: u32) {
        loop {
            let part_length = length.min(PAGE_LENGTH - start % PAGE_LENGTH);
            self.0.push((start, part_length));
            if part_length == length {
                return;
            }
            (start, length) = (start + part_length, length - part_length);
        }
    }
}

fn encode_page(page: &TextPage) -> BlockData {
    let (mut text, mut prefix) = (Vec::new(), Vec::new());
    page.copy_text(0, page.get_length(), &mut text);
    write_varint(&mut prefix, text.len() as u64);
    let compressed =
        lz4::block::compress(&text, None, false).expect("a page is within LZ4's size limit");
    BlockData::Memory([prefix, compressed].concat().into())
}

impl Content {
    /// Returns `length` characters that are in `pages`, of which there are as many as that needs.
    pub fn from_pages(length: u32, pages: Vec<BlockData>) -> Self {
        Self {
            pages: pages.into_iter().map(Page::Packed).collect(),
            length,
            resident_bytes: 0,
        }
    }

    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.resident_bytes + size_of_val(&self.pages[..])
    }

    #[inline]
    pub fn append_text(&mut self, mut text: &str, storage: &Storage) -> Result<()> {
        while !text.is_empty() {
            let room = (PAGE_LENGTH - self.length % PAGE_LENGTH) as usize;
            let part;
            (part, text) = split_at_scalar(text, room).unwrap_or((text, ""));
            let page = self.load_last_page(storage)?;
            let (previous_length, previous_bytes) = (page.get_length(), page.get_memory_bytes());
            page.append_text(part);
            let (length, byte_count) = (page.get_length(), page.get_memory_bytes());
            self.length += length - previous_length;
            self.resident_bytes += byte_count - previous_bytes;
        }
        Ok(())
    }

    /// Returns the page of the next character.
    #[inline]
    fn load_last_page(&mut self, storage: &Storage) -> Result<&mut TextPage> {
        let index = (self.length / PAGE_LENGTH) as usize;
        if index == self.pages.len() {
            self.pages.push(Page::Resident(TextPage::with_capacity(
                self.length.min(PAGE_LENGTH) as usize,
            )));
        } else if let Page::Packed(data) = &self.pages[index] {
            let mut page = TextPage::default();
            self.decode_page(index, storage.read_block(data, &mut Vec::new())?, &mut page)?;
            self.resident_bytes += page.get_memory_bytes();
            self.resident_bytes -= data.get_memory_bytes();
            self.pages[index] = Page::Resident(page);
        }
        match &mut self.pages[index] {
            Page::Resident(page) => Ok(page),
            Page::Packed(_) => unreachable!("the page was decoded"),
        }
    }

    fn decode_page(&self, index: usize, bytes: &[u8], page: &mut TextPage) -> Result<()> {
        let length = (self.length - index as u32 * PAGE_LENGTH).min(PAGE_LENGTH);
        let mut reader = Reader::new(bytes);
        let byte_count = reader.read_u32()?.min(length * size_of::<char>() as u32) as usize;
        let is_valid = page.replace_text(byte_count, |buffer| {
            let result = lz4::block::decompress_to_buffer(
                reader.get_remaining(),
                Some(byte_count as i32),
                buffer,
            );
            result.is_ok_and(|count| count == byte_count)
        });
        (is_valid && page.get_length() == length)
            .then_some(())
            .ok_or(DamagedSnapshot)
    }

    /// Packs every page, and lists their stored forms.
    pub fn pack_pages(&mut self) -> Vec<BlockData> {
        let pack_page = |page: &mut Page| match page {
            Page::Packed(data) => data.clone(),
            Page::Resident(text) => {
                let data = encode_page(text);
                self.resident_bytes += data.get_memory_bytes();
                self.resident_bytes -= text.get_memory_bytes();
                *page = Page::Packed(data.clone());
                data
            }
        };
        self.pages.iter_mut().map(pack_page).collect()
    }

    /// Returns the concatenated text of `ranges`.
    pub fn read_text(
        &self,
        ContentRanges(ranges): &ContentRanges,
        storage: &Storage,
    ) -> Result<String> {
        let (mut length, mut end) = (0, 0);
        for &(start, range_length) in ranges {
            (length, end) = (
                length + range_length as usize,
                end.max(start + range_length),
            );
        }
        if end > self.length {
            return Err(DamagedSnapshot);
        }
        let (packed_text, packed_ranges) = self.gather_packed_text(ranges, storage)?;
        // The margin covers a few non-ASCII characters, and copies of fixed size.
        let mut text = Vec::with_capacity(length + length / 64 + COPY_BYTES);
        for (index, &(start, length)) in ranges.iter().enumerate() {
            if let Page::Resident(page) = &self.pages[(start / PAGE_LENGTH) as usize] {
                page.copy_text(start % PAGE_LENGTH, length, &mut text);
                continue;
            }
            let (bytes, byte_count) = (
                &packed_text[packed_ranges[index].0..],
                packed_ranges[index].1,
            );
            let end = text.len() + byte_count;
            match bytes.first_chunk::<COPY_BYTES>() {
                Some(chunk) if byte_count <= COPY_BYTES => text.extend_from_slice(chunk),
                _ => text.extend_from_slice(&bytes[..byte_count]),
            }
            text.truncate(end);
        }
        Ok(String::from_utf8(text).expect("copied text consists of whole characters"))
    }

    /// Returns the text of those of `ranges` whose pages are packed, and the byte offset and the byte
    /// count of each in it.
    fn gather_packed_text(
        &self,
        ranges: &[(u32, u32)],
        storage: &Storage,
    ) -> Result<(Vec<u8>, Vec<ByteRange>)> {
        let get_page = |&(start, _): &(u32, u32)| (start / PAGE_LENGTH) as usize;
        if ranges
            .iter()
            .all(|range| matches!(self.pages[get_page(range)], Page::Resident(_)))
        {
            return Ok(Default::default());
        }
        // Until a range is copied, its entry links to the previous range of its page.
        let (mut last_ranges, mut byte_ranges) = (
            vec![usize::MAX; self.pages.len()],
            Vec::with_capacity(ranges.len()),
        );
        for (index, range) in ranges.iter().enumerate() {
            byte_ranges.push((
                std::mem::replace(&mut last_ranges[get_page(range)], index),
                0,
            ));
        }
        let pages = self
            .pages
            .iter()
            .enumerate()
            .filter_map(|(index, page)| match page {
                Page::Packed(data) if last_ranges[index] != usize::MAX => Some((index, data)),
                _ => None,
            });
        storage.prefetch_blocks(pages.clone().map(|(_, data)| data));
        let (mut text, mut buffer, mut page) = (Vec::new(), Vec::new(), TextPage::default());
        for (page_index, data) in pages {
            self.decode_page(
                page_index,
                storage.read_block(data, &mut buffer)?,
                &mut page,
            )?;
            let mut index = last_ranges[page_index];
            while let Some(&(start, length)) = ranges.get(index) {
                let offset = text.len();
                page.copy_text(start % PAGE_LENGTH, length, &mut text);
                index = std::mem::replace(&mut byte_ranges[index], (offset, text.len() - offset)).0;
            }
        }
        Ok((text, byte_ranges))
    }
}

type ByteRange = (usize, usize);
