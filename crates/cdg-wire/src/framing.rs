//! Length-prefixed frames, and the field encodings that several frames share.

use bytes::{Buf, Bytes, BytesMut};
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_bytes, write_varint};
use cdg_delta::limits::check_limit;

use crate::ThreadName;

/// Appends a frame's length, and the tag and fields that `write_fields` writes. That returns the
/// frame's trailing payload, if it has one, which the caller must send next.
pub(crate) fn write_frame_head<'a>(
    output: &mut Vec<u8>,
    write_fields: impl FnOnce(&mut Vec<u8>) -> Option<&'a Bytes>,
) -> Option<&'a Bytes> {
    let start = output.len();
    let payload = write_fields(output);
    let field_bytes = output.len() - start;
    write_varint(output, (field_bytes + payload.map_or(0, Bytes::len)) as u64);
    output[start..].rotate_left(field_bytes);
    payload
}

/// Returns the total size of the frame at the start of `input`, once its length prefix is complete.
pub fn get_frame_bytes(input: &[u8]) -> Option<usize> {
    let mut reader = Reader::new(input);
    let length = reader.read_u32().ok()?;
    Some(input.len() - reader.get_remaining().len() + length as usize)
}

/// Removes one frame from `input`, or returns `None` if the frame is incomplete.
pub(crate) fn take_frame(
    input: &mut BytesMut,
    max_bytes: usize,
) -> Result<Option<Bytes>, DecodeError> {
    let mut reader = Reader::new(input);
    let length = match reader.read_u32() {
        Err(DecodeError::Truncated) => return Ok(None),
        result => result? as usize,
    };
    check_limit("frame size in bytes", length, max_bytes)?;
    let available_bytes = reader.get_remaining().len();
    if available_bytes < length {
        return Ok(None);
    }
    input.advance(input.len() - available_bytes);
    Ok(Some(input.split_to(length).freeze()))
}

/// Writes what [`Reader::read_list`] reads.
pub fn write_list<T>(
    output: &mut Vec<u8>,
    items: &[T],
    mut write_item: impl FnMut(&mut Vec<u8>, &T),
) {
    write_varint(output, items.len() as u64);
    for item in items {
        write_item(output, item);
    }
}

pub(crate) fn write_str(output: &mut Vec<u8>, text: &str) {
    write_bytes(output, text.as_bytes());
}

pub(crate) fn read_bool(reader: &mut Reader<'_>) -> Result<bool, DecodeError> {
    Ok(reader.read_u8()? != 0)
}

pub(crate) fn read_thread_name(reader: &mut Reader<'_>) -> Result<ThreadName, DecodeError> {
    reader
        .read_str()?
        .parse()
        .map_err(|_| DecodeError::Invalid("invalid thread name"))
}

/// Consumes the rest of `reader`, which reads from `source`, without copying it.
pub fn read_shared_bytes(reader: &mut Reader<'_>, source: &Bytes) -> Bytes {
    source.slice_ref(std::mem::take(reader).get_remaining())
}
