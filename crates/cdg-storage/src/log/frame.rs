//! The format of a log file. The manifest's format version covers it.
//!
//! ```text
//! file    = frame* unused_byte*
//! frame   = offset:u64 payload_length:u32 payload_crc:u32 header_crc:u32 payload
//! payload = (length:varint record)*
//! ```
//!
//! Integers are little-endian, and `offset` is the frame's own offset. The only record of the first
//! frame is a `u64`: the offset at which the frames of the previous file end.
//!
//! A frame is written only after all earlier frames are synced, so **a valid header proves that
//! every byte before it was durable**. An empty frame, the sync marker, gives that proof for the
//! last batch, and the next frame overwrites it.
//!
//! `header_crc` also covers the directory's random salt and the file number, so neither a stale
//! disk block nor bytes chosen by a client can pass for a header.

use std::convert::Infallible;

use bytes::{Buf, Bytes};
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};

pub(super) const HEADER_BYTES: usize = 20;
const HEADER_FIELD_BYTES: usize = 16;

/// The parts of one record.
pub(super) type Record = Vec<Bytes>;

pub(super) fn get_record_bytes(record: &Record) -> usize {
    record.iter().map(Bytes::len).sum()
}

/// Passes the payload of the frame of `records` to `visit`, in order and without a copy.
pub(super) fn visit_payload<E>(
    records: &[Record],
    mut visit: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let mut length = Vec::new();
    for record in records {
        length.clear();
        write_varint(&mut length, get_record_bytes(record) as u64);
        visit(&length)?;
        record.iter().try_for_each(|part| visit(part))?;
    }
    Ok(())
}

/// Encodes and decodes the frames of one file.
#[derive(Clone, Copy)]
pub(super) struct FrameCodec {
    pub salt: u64,
    pub file_number: u64,
}

pub(super) struct FrameHeader {
    payload_length: usize,
    payload_crc: u32,
}

impl FrameCodec {
    /// Returns the header of the frame of `records` that starts at `offset`, and the frame's end.
    pub fn encode_header(self, offset: u64, records: &[Record]) -> ([u8; HEADER_BYTES], u64) {
        let (mut hasher, mut payload_bytes) = (crc32fast::Hasher::new(), 0);
        let Ok(()) = visit_payload::<Infallible>(records, |part| {
            hasher.update(part);
            payload_bytes += part.len();
            Ok(())
        });
        let payload_length = u32::try_from(payload_bytes).expect("a batch is smaller than 4 GiB");
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&offset.to_le_bytes());
        header[8..12].copy_from_slice(&payload_length.to_le_bytes());
        header[12..16].copy_from_slice(&hasher.finalize().to_le_bytes());
        let (fields, header_crc) = header.split_at_mut(HEADER_FIELD_BYTES);
        header_crc.copy_from_slice(&self.compute_header_crc(fields));
        (header, offset + (HEADER_BYTES + payload_bytes) as u64)
    }

    /// Returns the header at `offset` of the file `content`, if it is valid.
    pub fn decode_header(self, content: &[u8], offset: usize) -> Option<FrameHeader> {
        let header = content.get(offset..offset + HEADER_BYTES)?;
        let (fields, header_crc) = header.split_at(HEADER_FIELD_BYTES);
        let mut reader = fields;
        if reader.get_u64_le() != offset as u64 || header_crc != self.compute_header_crc(fields) {
            return None;
        }
        Some(FrameHeader {
            payload_length: reader.get_u32_le() as usize,
            payload_crc: reader.get_u32_le(),
        })
    }

    /// Returns the payload of the frame at `offset`, unless the frame is invalid or a sync marker.
    pub fn decode_payload(self, content: &Bytes, offset: usize) -> Option<Bytes> {
        let header = self.decode_header(content, offset)?;
        let payload = content[offset + HEADER_BYTES..].get(..header.payload_length)?;
        let is_valid = !payload.is_empty() && crc32fast::hash(payload) == header.payload_crc;
        is_valid.then(|| content.slice_ref(payload))
    }

    fn compute_header_crc(self, fields: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&self.salt.to_le_bytes());
        hasher.update(&self.file_number.to_le_bytes());
        hasher.update(fields);
        hasher.finalize().to_le_bytes()
    }
}

/// Appends the records of `payload` to `records`.
pub(super) fn decode_records(payload: &Bytes, records: &mut Vec<Bytes>) -> Result<(), DecodeError> {
    let mut reader = Reader::new(payload);
    while !reader.is_empty() {
        records.push(payload.slice_ref(reader.read_bytes()?));
    }
    Ok(())
}
