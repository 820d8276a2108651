//! The net effect of one fork on a file. It depends on the file only through a minimum length.
//!
//! Offsets here are tree offsets: the file starts with one character that is not text, so every
//! insertion has a left neighbor.

use super::forks::Fork;

const IS_TYPED: u32 = 1 << 31;

/// Adjacent characters and the deltas that inserted them, without their actor.
#[derive(Clone, Copy, Default)]
pub struct PackedSpan {
    pub sequence: u32,
    /// The length, with the flag `IS_TYPED`.
    packed_length: u32,
}

impl PackedSpan {
    #[inline]
    pub fn new(sequence: u32, length: u32, is_typed: bool) -> Self {
        let packed_length = length | (u32::from(is_typed) * IS_TYPED);
        Self {
            sequence,
            packed_length,
        }
    }

    #[inline]
    pub fn get_length(self) -> u32 {
        self.packed_length & !IS_TYPED
    }

    #[inline]
    pub fn is_typed(self) -> bool {
        self.packed_length & IS_TYPED != 0
    }

    /// Returns `length` characters from `start`.
    #[inline]
    pub fn get_part(self, start: u32, length: u32) -> Self {
        let sequence = self.sequence + start * u32::from(self.is_typed());
        Self::new(sequence, length, self.is_typed())
    }
}

/// What a fork did after the first `offset` characters of the file. Everything that it inserted
/// there is one Fugue subtree, whose left neighbor is the last of those characters.
#[derive(Clone, Copy, Default)]
pub struct Change {
    pub offset: u32,
    pub delete_count: u32,
    /// Where the inserted spans and bytes end. They start where those of the previous change end.
    pub span_end: u32,
    pub text_end: u32,
}

pub(super) struct Patch {
    pub fork: Fork,
    /// In ascending order, after an empty one.
    pub changes: Box<[Change]>,
    pub spans: Box<[PackedSpan]>,
    /// UTF-8.
    pub text: Box<[u8]>,
    /// The shortest file for which every edit is in range.
    pub min_file_length: u32,
}

impl Patch {
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&*self.changes)
            + size_of_val(&*self.spans)
            + self.text.len()
    }
}
