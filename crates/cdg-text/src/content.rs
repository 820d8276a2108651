//! The inserted characters, addressed by scalar index.

use std::ops::Range;

use cdg_delta::RunBody;

/// Also bounds every right depth.
pub const MAX_CONTENT_LENGTH: u32 = 4_000_000_000;
const NON_ASCII: u8 = 0x80;
const RANK_INTERVAL: usize = 64;

/// One byte for each character. Non-ASCII characters have a marker there and are stored apart.
#[derive(Default)]
pub struct Content {
    bytes: Vec<u8>,
    non_ascii: Vec<char>,
    /// The number of markers before each multiple of `RANK_INTERVAL`, up to the last marker.
    ranks: Vec<u32>,
}

impl Content {
    pub fn get_length(&self) -> u32 {
        assert!(
            self.bytes.len() <= MAX_CONTENT_LENGTH as usize,
            "a file's history inserts at most {MAX_CONTENT_LENGTH} characters"
        );
        self.bytes.len() as u32
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.bytes.len() + 4 * (self.non_ascii.len() + self.ranks.len())
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.non_ascii.clear();
        self.ranks.clear();
    }

    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.bytes.reserve(byte_count + 32);
    }

    /// Appends `text` and returns its scalar range.
    #[inline]
    pub fn append_text(&mut self, text: &str) -> Range<u32> {
        let start = self.get_length();
        if text.is_ascii() {
            self.bytes.extend_from_slice(text.as_bytes());
        } else {
            self.append_mixed_text(text);
        }
        start..self.get_length()
    }

    /// As [`Self::append_text`], for the text of `body`. A few keystrokes are one copy of fixed size.
    #[inline]
    pub fn append_body(&mut self, body: &RunBody) -> Range<u32> {
        let Some((chunk, length)) = body
            .get_padded_text()
            .filter(|(chunk, _)| is_ascii_chunk(chunk))
        else {
            return self.append_text(body.get_text());
        };
        let start = self.bytes.len();
        self.bytes.extend_from_slice(chunk);
        self.bytes.truncate(start + length);
        start as u32..self.get_length()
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

    /// Appends the `byte_count` bytes that `fill` writes, and returns their scalar range. Returns
    /// `None` if `fill` returns false or the bytes are not UTF-8.
    pub fn append_utf8(
        &mut self,
        byte_count: usize,
        fill: impl FnOnce(&mut [u8]) -> bool,
    ) -> Option<Range<u32>> {
        let start = self.bytes.len();
        self.bytes.resize(start + byte_count, 0);
        let is_filled = fill(&mut self.bytes[start..]);
        if is_filled && self.bytes[start..].is_ascii() {
            return Some(start as u32..self.get_length());
        }
        let text = String::from_utf8(self.bytes[start..].to_vec());
        self.bytes.truncate(start);
        Some(self.append_text(&text.ok().filter(|_| is_filled)?))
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

    /// Appends the UTF-8 form of `length` characters from `start` to `output`.
    #[inline(always)]
    pub fn copy_text(&self, start: u32, length: u32, output: &mut Vec<u8>) {
        let (start, length) = (start as usize, length as usize);
        // Most pieces are short, and a copy of fixed size does not branch on the length.
        match self.bytes[start..].first_chunk::<32>() {
            Some(chunk) if length <= 32 && is_ascii_chunk(chunk) => {
                let end = output.len() + length;
                output.extend_from_slice(chunk);
                output.truncate(end);
            }
            _ => self.copy_any_text(start, length, output),
        }
    }

    fn copy_any_text(&self, start: usize, length: usize, output: &mut Vec<u8>) {
        let bytes = &self.bytes[start..start + length];
        if bytes.is_ascii() {
            return output.extend_from_slice(bytes);
        }
        let first_marker = start + bytes.iter().take_while(|byte| byte.is_ascii()).count();
        let interval = first_marker / RANK_INTERVAL;
        let preceding = &self.bytes[interval * RANK_INTERVAL..first_marker];
        let mut rank = self.ranks[interval] as usize
            + preceding.iter().filter(|byte| !byte.is_ascii()).count();
        for &byte in bytes {
            if byte.is_ascii() {
                output.push(byte);
            } else {
                output.extend_from_slice(self.non_ascii[rank].encode_utf8(&mut [0; 4]).as_bytes());
                rank += 1;
            }
        }
    }
}

#[inline(always)]
fn is_ascii_chunk(chunk: &[u8; 32]) -> bool {
    let words = chunk
        .as_chunks::<8>()
        .0
        .iter()
        .map(|word| u64::from_ne_bytes(*word));
    words.fold(0, |bits, word| bits | word) & u64::from_ne_bytes([NON_ASCII; 8]) == 0
}

/// Converts the output of [`Content::copy_text`].
pub fn convert_to_string(bytes: Vec<u8>) -> String {
    String::from_utf8(bytes).expect("copied text consists of whole characters")
}
