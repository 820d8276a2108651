//! The inserted characters in the order of their merge, addressed by scalar index.
//!
//! They are in pages of a fixed length. A page that is in the snapshot stays there: a read decodes
//! one page at a time and keeps only the characters that it returns.
//!
//! ```text
//! page = varint(byte count) lz4(UTF-8)
//! ```

use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::{RunBody, split_at_scalar};

use crate::memory::{PREFETCH_DISTANCE, prefetch_value, reserve_gradually};
use crate::piece::Slice;
use crate::storage::{BlockData, Storage};
use crate::text_page::{TextBuffer, TextPage};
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
    /// Whether only `length` is kept. Such content has no pages, and must not be read.
    is_length_only: bool,
}

/// Concatenates ranges of a [`Content`].
pub struct ContentReader<'a> {
    content: &'a Content,
    text: TextBuffer,
    /// For each packed page, the offset in `text`, the start and the length of the ranges to copy.
    deferred: Vec<Vec<(u32, u16, u16)>>,
    is_out_of_range: bool,
}

impl ContentReader<'_> {
    #[inline(never)]
    pub fn append_slices(&mut self, slices: &[Slice]) {
        let pages = &self.content.pages[..];
        let get_bytes = |slice: &Slice| match pages
            .get((slice.content_start / PAGE_LENGTH) as usize)
        {
            Some(Page::Resident(page)) => page.get_bytes_from(slice.content_start % PAGE_LENGTH),
            _ => &[],
        };
        for (index, slice) in slices.iter().enumerate() {
            if let Some(upcoming) = slices.get(index + PREFETCH_DISTANCE) {
                get_bytes(upcoming).first().map(prefetch_value);
            }
            if !self
                .text
                .try_append_short(get_bytes(slice), slice.get_length() as usize)
            {
                self.append_range(slice.content_start, slice.get_length());
            }
        }
    }

    #[inline(never)]
    pub fn append_range(&mut self, mut start: u32, length: u32) {
        let end = start + length;
        if end > self.content.length {
            return self.is_out_of_range = true;
        }
        while start < end {
            let (index, page_start) = ((start / PAGE_LENGTH) as usize, start % PAGE_LENGTH);
            let length = (end - start).min(PAGE_LENGTH - page_start);
            if let Page::Resident(page) = &self.content.pages[index] {
                self.text
                    .append_range(page, page_start as usize, length as usize);
            } else {
                if self.deferred.len() <= index {
                    self.deferred.resize_with(index + 1, Vec::new);
                }
                let offset = self.text.extend_by(length as usize) as u32;
                self.deferred[index].push((offset, page_start as u16, length as u16));
            }
            start += length;
        }
    }

    pub fn finish(mut self, storage: &Storage) -> Result<String> {
        if self.is_out_of_range {
            return Err(DamagedSnapshot);
        }
        let pages = self.content.pages.iter().zip(&self.deferred).enumerate();
        let pages = pages.filter_map(|(index, page)| match page {
            (Page::Packed(data), ranges) if !ranges.is_empty() => Some((index, data, ranges)),
            _ => None,
        });
        storage.prefetch_blocks(pages.clone().map(|(_, data, _)| data));
        let (mut buffer, mut page) = (Vec::new(), TextPage::default());
        for (index, data, ranges) in pages {
            (self.content).decode_page(index, storage.read_block(data, &mut buffer)?, &mut page)?;
            for &(offset, start, length) in ranges {
                self.text
                    .copy_range(offset as usize, &page, start.into(), length.into());
            }
        }
        Ok(self.text.into_string())
    }
}

fn encode_page(page: &TextPage) -> BlockData {
    let length = page.get_length() as usize;
    let (mut text, mut prefix) = (TextBuffer::with_capacity(length), Vec::new());
    text.append_range(page, 0, length);
    let text = text.into_string().into_bytes();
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
            ..Self::default()
        }
    }

    /// Returns content that counts its characters from `length` on, and does not store them.
    pub fn without_text(length: u32) -> Self {
        Self {
            length,
            is_length_only: true,
            ..Self::default()
        }
    }

    pub fn get_length(&self) -> u32 {
        self.length
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.resident_bytes + size_of_val(&self.pages[..])
    }

    /// Appends the characters that `body` inserts.
    #[inline]
    pub fn append_body(&mut self, body: &RunBody, storage: &Storage) -> Result<()> {
        if self.is_length_only {
            self.length += body.count_inserted_characters() as u32;
            return Ok(());
        }
        self.append_text(body.get_text(), storage)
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
            reserve_gradually(&mut self.pages, 1);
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

    /// Returns a reader for about `length` characters.
    pub fn create_reader(&self, length: u32) -> ContentReader<'_> {
        ContentReader {
            content: self,
            text: TextBuffer::with_capacity(length.min(self.length) as usize),
            deferred: Vec::new(),
            is_out_of_range: false,
        }
    }
}
