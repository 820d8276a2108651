//! Replaces `crc32fast` in fuzz builds. Every checksum is zero, so it stays valid under any mutation
//! of the data that it covers, however deeply checksums are nested.

pub fn hash(_bytes: &[u8]) -> u32 {
    0
}

#[derive(Clone, Default)]
pub struct Hasher;

impl Hasher {
    pub fn new() -> Self {
        Self
    }

    pub fn new_with_initial(_checksum: u32) -> Self {
        Self
    }

    pub fn update(&mut self, _bytes: &[u8]) {}

    pub fn finalize(self) -> u32 {
        0
    }
}
