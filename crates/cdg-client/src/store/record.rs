//! The framing of a log file.
//!
//! ```text
//! file   = "cdgl" version:u32 salt:u64 (record | garbage)*
//! record = tag:u64 length:u32 crc32:u32 body 0x0a
//! body   = varint(number of the previous commit) varint(its chain hash) bytes(commit)*
//! ```
//!
//! Fixed-width integers are little-endian. The tag is a hash of the salt and of the offset at which
//! the writer expected the record. A record that landed elsewhere is garbage, which makes an append
//! a compare-and-swap on the file's length. Every byte of a tag has its high bit set, so neither a
//! later record nor a hole of zeros completes a torn one.

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};

use super::error::{Result, StoreError};

pub(super) const FORMAT_VERSION: u32 = 2;
pub(super) const FILE_HEADER_BYTES: usize = 16;
const MAGIC: [u8; 4] = *b"cdgl";
const TERMINATOR: u8 = 0x0a;
pub(super) const RECORD_HEADER_BYTES: usize = 16;

/// A random value of one log file, so that no payload or stale block looks like a record.
#[derive(Clone, Copy)]
pub(super) struct Salt(pub u64);

/// A commit's number, and a hash of the file's commits up to it. After a write error, processes can
/// have different commits with one number.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct CommitId {
    pub number: u64,
    pub chain_hash: u64,
}

impl CommitId {
    pub fn compute_next(self, commit: &[u8]) -> Self {
        let hash = blake3::Hasher::new()
            .update(&self.chain_hash.to_le_bytes())
            .update(commit)
            .finalize();
        Self {
            number: self.number + 1,
            chain_hash: u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]),
        }
    }
}

pub(super) struct Record {
    pub previous: CommitId,
    pub commits: Vec<Bytes>,
    pub start_offset: u64,
    pub end_offset: u64,
}

impl Salt {
    pub fn encode_file_header(self) -> Vec<u8> {
        let (version, salt) = (FORMAT_VERSION.to_le_bytes(), self.0.to_le_bytes());
        [&MAGIC[..], &version, &salt].concat()
    }

    pub fn decode_file_header(header: [u8; FILE_HEADER_BYTES]) -> Result<Self> {
        if !header.starts_with(&MAGIC) {
            return Err(StoreError::new_corrupt("log", "invalid header"));
        }
        match u32::from_le_bytes(header.as_chunks().0[1]) {
            FORMAT_VERSION => Ok(Self(u64::from_le_bytes(header.as_chunks().0[1]))),
            version => Err(StoreError::UnsupportedFormat(version)),
        }
    }

    fn compute_tag(self, offset: u64) -> [u8; 8] {
        let hash = (offset ^ self.0).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash | 0x8080_8080_8080_8080).to_le_bytes()
    }

    /// Appends to `output`, which starts at the file offset `output_offset`, a record of `commits`.
    pub fn write_record(
        self,
        output: &mut Vec<u8>,
        output_offset: u64,
        previous: CommitId,
        commits: &[Bytes],
    ) {
        output.extend(self.compute_tag(output_offset + output.len() as u64));
        output.extend([0; 8]);
        let body_start = output.len();
        write_varint(output, previous.number);
        write_varint(output, previous.chain_hash);
        for commit in commits {
            write_bytes(output, commit);
        }
        let body = &output[body_start..];
        let length = u32::try_from(body.len()).expect("a record is smaller than 4 GiB");
        let fields = [length, crc32fast::hash(body)].map(u32::to_le_bytes);
        output[body_start - 8..body_start].copy_from_slice(fields.as_flattened());
        output.push(TERMINATOR);
    }

    /// Returns the first valid record in `bytes`, which start at the file offset `offset`.
    pub fn find_record(self, bytes: &Bytes, offset: u64) -> Option<Record> {
        let mut candidates = (bytes.windows(8).zip(0..))
            .filter(|&(tag, index)| tag == self.compute_tag(offset + index as u64));
        candidates.find_map(|(_, index): (_, usize)| {
            decode_record(&bytes.slice(index..), offset + index as u64).ok()
        })
    }
}

fn decode_record(bytes: &Bytes, offset: u64) -> Result<Record, DecodeError> {
    let mut reader = Reader::new(&bytes[8..]);
    let [length, checksum] = [reader.read_array()?, reader.read_array()?].map(u32::from_le_bytes);
    let body = reader.read_slice(length as usize)?;
    if reader.read_u8()? != TERMINATOR || crc32fast::hash(body) != checksum {
        return Err(DecodeError::Checksum);
    }
    let mut reader = Reader::new(body);
    let previous = CommitId {
        number: reader.read_varint()?,
        chain_hash: reader.read_varint()?,
    };
    let mut commits = Vec::new();
    while !reader.is_empty() {
        commits.push(bytes.slice_ref(reader.read_bytes()?));
    }
    Ok(Record {
        previous,
        commits,
        start_offset: offset,
        end_offset: offset + (RECORD_HEADER_BYTES + body.len() + 1) as u64,
    })
}
