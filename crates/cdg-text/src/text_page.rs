//! Text that is addressed by scalar index.

use cdg_delta::binary::decode_utf8;

/// Most ranges are at most this long, and a copy of fixed size does not branch on the length.
const COPY_BYTES: usize = 32;
const NON_ASCII: u8 = 0x80;
const RANK_INTERVAL: usize = 64;

/// One byte for each character. Non-ASCII characters have a marker there and are stored apart.
#[derive(Default)]
pub struct TextPage {
    bytes: Vec<u8>,
    non_ascii: Vec<char>,
    /// The number of markers before each multiple of `RANK_INTERVAL`, up to the last marker.
    ranks: Vec<u32>,
}

impl TextPage {
    pub fn with_capacity(length: usize) -> Self {
        Self {
            bytes: Vec::with_capacity(length),
            ..Self::default()
        }
    }

    pub fn get_length(&self) -> u32 {
        self.bytes.len() as u32
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.len() + 4 * (self.non_ascii.len() + self.ranks.len())
    }

    #[inline]
    pub fn append_text(&mut self, text: &str) {
        if text.is_ascii() {
            self.bytes.extend_from_slice(text.as_bytes());
        } else {
            self.append_mixed_text(text);
        }
    }

    fn append_mixed_text(&mut self, mut remaining: &str) {
        while !remaining.is_empty() {
            let chunks = remaining.as_bytes().chunks(32);
            let ascii_length = chunks
                .take_while(|chunk| chunk.is_ascii())
                .map(<[u8]>::len)
                .sum();
            self.bytes
                .extend_from_slice(&remaining.as_bytes()[..ascii_length]);
            let mut characters = remaining[ascii_length..].chars();
            characters
                .by_ref()
                .take(32)
                .for_each(|character| self.append_character(character));
            remaining = characters.as_str();
        }
    }

    /// Replaces the text by the `byte_count` bytes that `fill` writes. Returns false if `fill` does, or
    /// if the bytes are not UTF-8.
    pub fn replace_text(
        &mut self,
        byte_count: usize,
        fill: impl FnOnce(&mut [u8]) -> bool,
    ) -> bool {
        self.non_ascii.clear();
        self.ranks.clear();
        self.bytes.resize(byte_count, 0);
        fill(&mut self.bytes)
            && (self.bytes.is_ascii() || {
                let bytes = std::mem::replace(&mut self.bytes, Vec::with_capacity(byte_count));
                str::from_utf8(&bytes)
                    .map(|text| self.append_mixed_text(text))
                    .is_ok()
            })
    }

    #[inline]
    fn append_character(&mut self, character: char) {
        if character.is_ascii() {
            return self.bytes.push(character as u8);
        }
        self.ranks.resize(
            self.bytes.len() / RANK_INTERVAL + 1,
            self.non_ascii.len() as u32,
        );
        self.non_ascii.push(character);
        self.bytes.push(NON_ASCII);
    }

    #[inline(always)]
    pub fn get_bytes_from(&self, index: u32) -> &[u8] {
        self.bytes.get(index as usize..).unwrap_or_default()
    }

    /// Lists the non-ASCII characters among `length` from `start` on, with their distances from `start`.
    fn list_non_ascii(&self, start: usize, length: usize) -> impl Iterator<Item = (usize, char)> {
        let interval = start / RANK_INTERVAL;
        let preceding = self.bytes[interval * RANK_INTERVAL..start].iter();
        let rank = self
            .ranks
            .get(interval)
            .map_or(self.non_ascii.len(), |&rank| {
                rank as usize + preceding.filter(|byte| !byte.is_ascii()).count()
            });
        let distances = memchr::memchr_iter(NON_ASCII, &self.bytes[start..start + length]);
        distances.zip(self.non_ascii[rank..].iter().copied())
    }
}

/// A text that is assembled from ranges of pages, in any order. It has one byte for each character, as
/// a page has, until it is converted to UTF-8.
pub struct TextBuffer {
    bytes: Vec<u8>,
    length: usize,
    non_ascii: Vec<(u32, char)>,
}

impl TextBuffer {
    pub fn with_capacity(length: usize) -> Self {
        // The margin covers a few non-ASCII characters, and copies of fixed size.
        Self {
            bytes: vec![0; length + length / 64 + COPY_BYTES],
            length: 0,
            non_ascii: Vec::new(),
        }
    }

    /// Adds room for `length` characters, and returns its offset.
    #[inline(always)]
    pub fn extend_by(&mut self, length: usize) -> usize {
        let end = self.length + length;
        if self.bytes.len() < end + COPY_BYTES {
            self.bytes.resize(2 * end + COPY_BYTES, 0);
        }
        std::mem::replace(&mut self.length, end)
    }

    /// Appends `length` characters of `page`, from `start` on.
    #[inline(always)]
    pub fn append_range(&mut self, page: &TextPage, start: usize, length: usize) {
        let offset = self.extend_by(length);
        self.copy_range(offset, page, start, length)
    }

    /// Appends the first `length` of the `bytes` of a page, if one copy of fixed size can. Returns whether
    /// it did.
    #[inline(always)]
    pub fn try_append_short(&mut self, bytes: &[u8], length: usize) -> bool {
        if let (Some(source), Some(target)) = (
            bytes.first_chunk(),
            self.bytes[self.length..].first_chunk_mut(),
        ) && (length <= COPY_BYTES) & is_ascii_chunk(source)
        {
            *target = *source;
            self.length += length;
            return true;
        }
        false
    }

    /// As [`Self::append_range`], but fills the room at `offset`.
    #[inline]
    pub fn copy_range(&mut self, offset: usize, page: &TextPage, start: usize, length: usize) {
        let bytes = &page.bytes[start..];
        self.bytes[offset..offset + length].copy_from_slice(&bytes[..length]);
        let is_ascii = match bytes.first_chunk() {
            Some(chunk) if length <= COPY_BYTES => is_ascii_chunk(chunk),
            _ => page.non_ascii.is_empty() || bytes[..length].is_ascii(),
        };
        if !is_ascii {
            for (distance, character) in page.list_non_ascii(start, length) {
                self.non_ascii.push(((offset + distance) as u32, character));
            }
        }
    }

    pub fn into_string(mut self) -> String {
        self.non_ascii.sort_by_key(|&(offset, _)| offset);
        let extra_bytes = self
            .non_ascii
            .iter()
            .map(|(_, character)| character.len_utf8() - 1);
        let (mut source_end, mut end) = (self.length, self.length + extra_bytes.sum::<usize>());
        self.bytes.resize(end, 0);
        for &(offset, character) in self.non_ascii.iter().rev() {
            let ascii = offset as usize + 1..std::mem::replace(&mut source_end, offset as usize);
            end -= ascii.len();
            self.bytes.copy_within(ascii, end);
            end -= character.len_utf8();
            character.encode_utf8(&mut self.bytes[end..]);
        }
        decode_utf8(self.bytes).expect("every marker was replaced")
    }
}

#[inline(always)]
fn is_ascii_chunk(chunk: &[u8; COPY_BYTES]) -> bool {
    let words = chunk
        .as_chunks::<8>()
        .0
        .iter()
        .map(|word| u64::from_ne_bytes(*word));
    words.fold(0, |bits, word| bits | word) & u64::from_ne_bytes([NON_ASCII; 8]) == 0
}
