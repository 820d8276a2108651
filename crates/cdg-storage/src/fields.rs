//! The encodings that the manifest and the file list share. The manifest's module has their grammar.

use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};

use crate::key::{Key, KeyRef};
use crate::segment::{Location, SegmentMetadata};
use crate::store::{FileMetadata, FileRole, StoredFile};

/// Writes a `segment` or a `sealed`.
pub(crate) fn write_file(output: &mut Vec<u8>, file: &StoredFile) {
    match file.role {
        FileRole::Layer { .. } => write_segment(output, &file.segment.metadata),
        FileRole::Sealed { id, garbage_bytes } => {
            write_varint(output, id);
            write_segment(output, &file.segment.metadata);
            write_varint(output, garbage_bytes);
        }
    }
}

pub(crate) fn read_sealed_file(reader: &mut Reader<'_>) -> Result<FileMetadata, DecodeError> {
    let (id, segment, garbage_bytes) = (
        reader.read_varint()?,
        read_segment(reader)?,
        read_counter(reader)?,
    );
    Ok((FileRole::Sealed { id, garbage_bytes }, segment))
}

/// Reads a value that is later incremented without an overflow check.
pub(crate) fn read_counter(reader: &mut Reader<'_>) -> Result<u64, DecodeError> {
    match reader.read_varint()? {
        value if value <= u64::MAX / 2 => Ok(value),
        _ => Err(DecodeError::Invalid("counter exceeds 63 bits")),
    }
}

pub(crate) fn write_key(output: &mut Vec<u8>, key: &Key) {
    write_varint(output, key.shard.into());
    write_bytes(output, &key.bytes);
}

pub(crate) fn read_key(reader: &mut Reader<'_>) -> Result<Key, DecodeError> {
    Ok(KeyRef::new(reader.read_u32()?, reader.read_bytes()?).to_key())
}

fn write_segment(output: &mut Vec<u8>, segment: &SegmentMetadata) {
    write_varint(output, segment.number);
    write_varint(output, segment.generation);
    write_key(output, &segment.first_key);
    write_key(output, &segment.last_key);
    segment.root.encode(output);
    write_key(output, &segment.start_key);
}

pub(crate) fn read_segment(reader: &mut Reader<'_>) -> Result<SegmentMetadata, DecodeError> {
    let segment = read_format1_segment(reader)?;
    Ok(SegmentMetadata {
        start_key: read_key(reader)?,
        ..segment
    })
}

pub(crate) fn read_format1_segment(
    reader: &mut Reader<'_>,
) -> Result<SegmentMetadata, DecodeError> {
    Ok(SegmentMetadata {
        number: reader.read_varint()?,
        generation: reader.read_varint()?,
        first_key: read_key(reader)?,
        last_key: read_key(reader)?,
        start_key: Key::default(),
        root: Location::decode(reader)?,
    })
}
