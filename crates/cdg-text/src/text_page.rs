//! Text that is addressed by scalar index.

/// Most ranges are at most this long, and a copy of fixed size does not branch on the length.
pub const COPY_BYTES: usize = 32;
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

    /// Appends the UTF-8 form of `length` characters from `start` to `output`.
    #[inline(always)]
    pub fn copy_text(&self, start: u32, length: u32, output: &mut Vec<u8>) {
        let (start, length) = (start as usize, length as usize);
        match self.bytes[start..].first_chunk() {
            Some(chunk) if length <= COPY_BYTES && is_ascii_chunk(chunk) => {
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
fn is_ascii_chunk(chunk: &[u8; COPY_BYTES]) -> bool {
    let words = chunk
        .as_chunks::<8>()
        .0
        .iter()
        .map(|word| u64::from_ne_bytes(*word));
    words.fold(0, |bits, word| bits | word) & u64::from_ne_bytes([NON_ASCII; 8]) == 0
}
