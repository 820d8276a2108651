//! The pieces of large items. They outlive a connection, so a download resumes at a byte offset.

use bytes::Bytes;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, write_varint};
use cdg_delta::limits::MAX_CHUNK_BYTES;
use cdg_wire::{ItemContent, PartialItem, STREAM_COUNT, Stream};

use super::SyncError;

/// The incomplete item of each stream, with its pieces.
#[derive(Default)]
pub struct Reassembly([(PartialItem, Vec<Bytes>); STREAM_COUNT]);

impl Reassembly {
    pub fn list_partial_items(&self) -> [PartialItem; STREAM_COUNT] {
        self.0.each_ref().map(|(item, _)| *item)
    }

    pub fn get_byte_count(&self) -> usize {
        self.0
            .iter()
            .map(|(item, _)| item.byte_count as usize)
            .sum()
    }

    /// `reassembly = (varint(item ID) bytes)*`, for each stream.
    pub fn encode(&self, output: &mut Vec<u8>) {
        for (item, pieces) in &self.0 {
            write_varint(output, item.id);
            write_varint(output, item.byte_count.into());
            pieces
                .iter()
                .for_each(|piece| output.extend_from_slice(piece));
        }
    }

    pub fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let mut reassembly = Self::default();
        for (item, pieces) in &mut reassembly.0 {
            item.id = reader.read_varint()?;
            pieces.push(Bytes::copy_from_slice(reader.read_bytes()?));
            item.byte_count = pieces[0].len() as u32;
        }
        Ok(reassembly)
    }

    /// Adds the `bytes` that follow `start`. They may repeat earlier ones.
    pub fn add_piece(
        &mut self,
        stream: Stream,
        start: PartialItem,
        bytes: Bytes,
    ) -> Result<(), SyncError> {
        let (item, pieces) = &mut self.0[stream as usize];
        if item.id != start.id {
            (*item, *pieces) = (
                PartialItem {
                    id: start.id,
                    byte_count: 0,
                },
                Vec::new(),
            );
        }
        let repeated_bytes = (item.byte_count.checked_sub(start.byte_count))
            .filter(|_| start.byte_count as usize + bytes.len() <= MAX_CHUNK_BYTES)
            .ok_or_else(|| {
                SyncError::from_protocol_violation(format!(
                    "unexpected piece at byte {}",
                    start.byte_count
                ))
            })?;
        if (repeated_bytes as usize) < bytes.len() {
            item.byte_count = start.byte_count + bytes.len() as u32;
            pieces.push(bytes.slice(repeated_bytes as usize..));
        }
        Ok(())
    }

    /// Returns the bytes of a complete item.
    pub fn take_item(&mut self, stream: Stream, content: ItemContent) -> Result<Bytes, SyncError> {
        match (content, std::mem::take(&mut self.0[stream as usize])) {
            (ItemContent::Inline(bytes), _) => Ok(bytes),
            (ItemContent::Pieces(id), (item, pieces)) if item.id == id => {
                Ok(pieces.concat().into())
            }
            _ => Err(SyncError::from_protocol_violation(
                "an item without its pieces",
            )),
        }
    }
}
