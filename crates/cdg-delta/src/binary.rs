//! Primitives of every binary format: LEB128 varints, length-prefixed bytes, compressed sections
//! and checksums. [`Reader`] never panics and never allocates more than its caller allows.

use std::borrow::Cow;
use std::cell::RefCell;

use zstd::zstd_safe::{CCtx, CParameter, DCtx, SafeResult, compress_bound};

use crate::DecodeError;
use crate::limits::check_limit;

/// Below this size, compression costs microseconds and saves almost nothing.
const MIN_COMPRESSED_INPUT_BYTES: usize = 256;
/// At this level and from this size on, [`WIDE_SEARCH`] saves 2% of text in no more time.
const WIDE_SEARCH_LEVEL: i32 = 9;
const MIN_WIDE_SEARCH_BYTES: usize = 1 << 20;
/// Compares more candidates for each match, and indexes fewer short ones.
const WIDE_SEARCH: [CParameter; 3] = [
    CParameter::SearchLog(6),
    CParameter::MinMatch(6),
    CParameter::HashLog(20),
];

/// Starts a frame that zstd decoders skip (RFC 8878, section 3.1.2). A 32-bit length follows.
const SKIPPABLE_FRAME_MAGIC: [u8; 4] = 0x184d_2a50u32.to_le_bytes();

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::default();
}

#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Writes `value` as a zigzag varint.
#[inline]
pub fn write_signed(output: &mut Vec<u8>, value: i64) {
    write_varint(output, ((value << 1) ^ (value >> 63)) as u64);
}

#[inline]
fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// Writes `bytes` after their length.
#[inline]
pub fn write_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Writes `varint(0)` for `None`, or `varint(length + 1)` and the text.
pub fn write_optional_str(output: &mut Vec<u8>, text: Option<&str>) {
    write_varint(output, text.map_or(0, |text| text.len() as u64 + 1));
    output.extend_from_slice(text.unwrap_or("").as_bytes());
}

/// Writes `varint(length * 2 + is_compressed)`, then `bytes` or a length-prefixed zstd frame,
/// whichever is smaller.
pub fn write_compressed(output: &mut Vec<u8>, bytes: &[u8], level: i32) {
    write_compressed_with_prefix(output, &[], bytes, level);
}

/// As [`write_compressed`], with matches in `prefix`. It must be a suffix of UTF-8 text, which
/// cannot start with the magic number of a zstd dictionary.
pub(crate) fn write_compressed_with_prefix(
    output: &mut Vec<u8>,
    prefix: &[u8],
    bytes: &[u8],
    level: i32,
) {
    if bytes.len() >= MIN_COMPRESSED_INPUT_BYTES {
        let mut frame = Vec::with_capacity(compress_bound(bytes.len()));
        let result = if level == WIDE_SEARCH_LEVEL && bytes.len() >= MIN_WIDE_SEARCH_BYTES {
            compress_with_wide_search(&mut frame, prefix, bytes, level)
        } else {
            COMPRESSOR.with_borrow_mut(|context| {
                context.compress_using_dict(&mut frame, bytes, prefix, level)
            })
        };
        result.expect("compression into a buffer of the zstd bound succeeds");
        if frame.len() + 4 < bytes.len() {
            write_varint(output, (bytes.len() as u64) << 1 | 1);
            return write_bytes(output, &frame);
        }
    }
    write_varint(output, (bytes.len() as u64) << 1);
    output.extend_from_slice(bytes);
}

/// As [`write_compressed`], with `annex` in a skippable frame, which [`Reader::read_compressed`] ignores.
pub(crate) fn write_compressed_with_annex(output: &mut Vec<u8>, bytes: &[u8], annex: &[u8]) {
    let mut frame = Vec::with_capacity(compress_bound(bytes.len()));
    COMPRESSOR
        .with_borrow_mut(|context| context.compress(&mut frame, bytes, 1))
        .expect("compression into a buffer of the zstd bound succeeds");
    let length = (annex.len() as u32).to_le_bytes();
    write_varint(output, (bytes.len() as u64) << 1 | 1);
    write_bytes(
        output,
        &[&SKIPPABLE_FRAME_MAGIC, &length, annex, &frame].concat(),
    );
}

fn compress_with_wide_search(
    frame: &mut Vec<u8>,
    prefix: &[u8],
    bytes: &[u8],
    level: i32,
) -> SafeResult {
    let mut context = CCtx::create();
    context.set_parameter(CParameter::CompressionLevel(level))?;
    for parameter in WIDE_SEARCH {
        context.set_parameter(parameter)?;
    }
    context.ref_prefix(prefix)?;
    context.compress2(frame, bytes)
}

/// Appends the CRC-32 of `output[start..]`.
pub fn append_checksum(output: &mut Vec<u8>, start: usize) {
    let checksum = crc32fast::hash(&output[start..]);
    output.extend_from_slice(&checksum.to_le_bytes());
}

/// Verifies a checksum written by [`append_checksum`] and returns the bytes that it covers.
pub fn verify_checksum(bytes: &[u8]) -> Result<&[u8], DecodeError> {
    let (content, checksum) = bytes.split_last_chunk().ok_or(DecodeError::Truncated)?;
    if crc32fast::hash(content) != u32::from_le_bytes(*checksum) {
        return Err(DecodeError::Checksum);
    }
    Ok(content)
}

/// As [`String::from_utf8`], with the processor's widest SIMD instructions.
pub fn decode_utf8(bytes: Vec<u8>) -> Result<String, DecodeError> {
    simdutf8::basic::from_utf8(&bytes).map_err(|_| DecodeError::Invalid("text is not UTF-8"))?;
    // SAFETY: the bytes were just validated.
    Ok(unsafe { String::from_utf8_unchecked(bytes) })
}

/// A cursor over untrusted bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Returns the unread bytes.
    #[inline]
    pub fn get_remaining(&self) -> &'a [u8] {
        self.0
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn expect_end(&self) -> Result<(), DecodeError> {
        if self.is_empty() {
            Ok(())
        } else {
            Err(DecodeError::Invalid("trailing bytes"))
        }
    }

    /// Reads a format version byte and checks that it equals `expected`.
    pub fn expect_version(&mut self, expected: u8) -> Result<(), DecodeError> {
        match self.read_u8()? {
            version if version == expected => Ok(()),
            version => Err(DecodeError::UnsupportedVersion(version)),
        }
    }

    #[inline]
    pub fn read_u8(&mut self) -> Result<u8, DecodeError> {
        let Some((&byte, rest)) = self.0.split_first() else {
            return Err(DecodeError::Truncated);
        };
        self.0 = rest;
        Ok(byte)
    }

    /// As [`Self::read_varint`], without an error value, for inner loops.
    #[inline(always)]
    pub fn take_varint(&mut self) -> Option<u64> {
        let first_byte = *self.0.split_off_first()?;
        if first_byte < 0x80 {
            return Some(first_byte.into());
        }
        let mut value = u64::from(first_byte & 0x7f);
        let mut shift = 7;
        loop {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return (shift < 63 || byte <= 1).then_some(value);
            }
            shift += 7;
            if shift > 63 {
                return None;
            }
        }
    }

    /// As [`Self::read_signed`], without an error value, for inner loops.
    #[inline(always)]
    pub fn take_signed(&mut self) -> Option<i64> {
        self.take_varint().map(decode_zigzag)
    }

    #[inline(always)]
    pub fn read_varint(&mut self) -> Result<u64, DecodeError> {
        if let [byte @ ..0x80, ref remaining @ ..] = *self.0 {
            self.0 = remaining;
            return Ok(byte.into());
        }
        let value;
        (value, *self) = self.read_long_varint()?;
        Ok(value)
    }

    /// Takes and returns the reader by value, so that the caller's can stay in registers.
    fn read_long_varint(mut self) -> Result<(u64, Self), DecodeError> {
        let available_bytes = self.0.len();
        match self.take_varint() {
            Some(value) => Ok((value, self)),
            None if available_bytes < 10 => Err(DecodeError::Truncated),
            None => Err(DecodeError::Invalid("varint exceeds 64 bits")),
        }
    }

    #[inline(always)]
    pub fn read_signed(&mut self) -> Result<i64, DecodeError> {
        self.read_varint().map(decode_zigzag)
    }

    #[inline(always)]
    pub fn read_u32(&mut self) -> Result<u32, DecodeError> {
        u32::try_from(self.read_varint()?)
            .map_err(|_| DecodeError::Invalid("varint exceeds 32 bits"))
    }

    /// Reads the number of items that follow, each of which takes at least one byte.
    #[inline(always)]
    pub fn read_count(&mut self) -> Result<usize, DecodeError> {
        match self.read_varint()? {
            count if count <= self.0.len() as u64 => Ok(count as usize),
            _ => Err(DecodeError::Truncated),
        }
    }

    /// Reads a count of at most `limit`, then that many items. `name` describes the count.
    pub fn read_list<T, C: FromIterator<T>>(
        &mut self,
        name: &'static str,
        limit: usize,
        mut read_item: impl FnMut(&mut Self) -> Result<T, DecodeError>,
    ) -> Result<C, DecodeError> {
        let count = self.read_count()?;
        check_limit(name, count, limit)?;
        (0..count).map(|_| read_item(self)).collect()
    }

    #[inline]
    pub fn read_slice(&mut self, length: usize) -> Result<&'a [u8], DecodeError> {
        self.0.split_off(..length).ok_or(DecodeError::Truncated)
    }

    #[inline]
    pub fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        Ok(self
            .read_slice(N)?
            .try_into()
            .expect("read_slice returns N bytes"))
    }

    #[inline]
    pub fn read_bytes(&mut self) -> Result<&'a [u8], DecodeError> {
        let length = self.read_count()?;
        self.read_slice(length)
    }

    pub fn read_str(&mut self) -> Result<&'a str, DecodeError> {
        str::from_utf8(self.read_bytes()?).map_err(|_| DecodeError::Invalid("text is not UTF-8"))
    }

    /// Reads the output of [`write_optional_str`].
    pub fn read_optional_str(&mut self) -> Result<Option<&'a str>, DecodeError> {
        let Some(length) = self.read_u32()?.checked_sub(1) else {
            return Ok(None);
        };
        let text = str::from_utf8(self.read_slice(length as usize)?);
        text.map(Some)
            .map_err(|_| DecodeError::Invalid("text is not UTF-8"))
    }

    /// Reads a section written by [`write_compressed`] that holds at most `max_bytes`.
    pub fn read_compressed(&mut self, max_bytes: usize) -> Result<Cow<'a, [u8]>, DecodeError> {
        self.read_compressed_with_prefix(&[], max_bytes)
    }

    pub(crate) fn read_compressed_with_prefix(
        &mut self,
        zstd_prefix: &[u8],
        max_bytes: usize,
    ) -> Result<Cow<'a, [u8]>, DecodeError> {
        let prefix = self.read_u32()?;
        let length = (prefix >> 1) as usize;
        check_limit("decompressed size in bytes", length, max_bytes)?;
        if prefix & 1 == 0 {
            return self.read_slice(length).map(Cow::Borrowed);
        }
        let frame = self.read_bytes()?;
        let mut output = Vec::with_capacity(length);
        let result = DECOMPRESSOR.with_borrow_mut(|context| {
            context.decompress_using_dict(&mut output, frame, zstd_prefix)
        });
        match result {
            Ok(actual_length) if actual_length == length => Ok(Cow::Owned(output)),
            _ => Err(DecodeError::Invalid(
                "zstd frame does not have its declared content size",
            )),
        }
    }

    /// Reads a compressed section, and returns its annex if [`write_compressed_with_annex`] wrote it.
    pub(crate) fn read_annex(&mut self) -> Result<Option<&'a [u8]>, DecodeError> {
        let prefix = self.read_u32()?;
        if prefix & 1 == 0 {
            return self.read_slice(prefix as usize >> 1).map(|_| None);
        }
        let Some(frames) = self.read_bytes()?.strip_prefix(&SKIPPABLE_FRAME_MAGIC) else {
            return Ok(None);
        };
        let mut reader = Self::new(frames);
        let length = u32::from_le_bytes(reader.read_array()?);
        reader.read_slice(length as usize).map(Some)
    }

    /// Skips a section written by [`write_compressed`] and returns its decompressed size.
    pub fn skip_compressed(&mut self) -> Result<usize, DecodeError> {
        let prefix = self.read_u32()?;
        let length = (prefix >> 1) as usize;
        if prefix & 1 == 0 {
            self.read_slice(length)?
        } else {
            self.read_bytes()?
        };
        Ok(length)
    }
}
