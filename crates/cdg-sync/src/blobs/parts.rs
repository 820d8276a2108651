//! Downloads pieces in parts, on a link whose connections end before a whole response has arrived.
//!
//! Invariant: a session that has waited for content either receives some, which the next session keeps,
//! or makes the next session's responses smaller.

use bytes::Bytes;
use cdg_delta::{BlobId, DecodeError};
use cdg_wire::blobs::PiecePart;
use cdg_wire::{BLOB_PIECE_BYTES, BlobOperation};
use rustc_hash::FxHashMap;

const RESPONSE_DIVISOR: usize = 4;
const MIN_RESPONSE_BYTES: usize = 1 << 10;

pub(super) struct PartDownload {
    /// The content that one request asks for.
    pub response_bytes: usize,
    is_content_requested: bool,
    is_content_received: bool,
    /// The hash and the received start of each unfinished piece, by its blob and index.
    prefixes: FxHashMap<(BlobId, u32), ([u8; 16], Vec<u8>)>,
}

impl Default for PartDownload {
    fn default() -> Self {
        Self {
            response_bytes: BLOB_PIECE_BYTES,
            is_content_requested: false,
            is_content_received: false,
            prefixes: FxHashMap::default(),
        }
    }
}

impl PartDownload {
    /// Returns the state of the next session. `is_waiting` says that some blob is still missing.
    pub fn into_interrupted(self, is_waiting: bool) -> Self {
        if !is_waiting && self.is_content_received {
            return Self::default();
        }
        let divisor = match self.is_content_requested && !self.is_content_received {
            true => RESPONSE_DIVISOR,
            false => 1,
        };
        Self {
            response_bytes: MIN_RESPONSE_BYTES.max(self.response_bytes / divisor),
            prefixes: self.prefixes,
            ..Self::default()
        }
    }

    /// Replaces the read of a piece that may exceed one response by that of its next part.
    pub fn limit_operation(&mut self, operation: BlobOperation, has_parts: bool) -> BlobOperation {
        let BlobOperation::Get {
            id,
            index,
            max_bytes: max_bytes @ 1..,
        } = operation
        else {
            return operation;
        };
        self.is_content_requested = true;
        if !has_parts || self.response_bytes >= BLOB_PIECE_BYTES.min(max_bytes as usize) {
            return operation;
        }
        let prefix = self.prefixes.get(&(id, index));
        BlobOperation::GetPart {
            id,
            index,
            offset: prefix.map_or(0, |(_, bytes)| bytes.len() as u32),
            max_bytes: self.response_bytes as u32,
        }
    }

    /// Returns the compressed piece that `content` completes, or else the size of that piece.
    pub fn add_content(
        &mut self,
        operation: &BlobOperation,
        content: Bytes,
    ) -> Result<Result<Bytes, u32>, DecodeError> {
        self.is_content_received = true;
        let &BlobOperation::GetPart {
            id, index, offset, ..
        } = operation
        else {
            return Ok(Ok(content));
        };
        let part = PiecePart::decode(&content)?;
        let prefix = self.prefixes.remove(&(id, index));
        let prefix = prefix.filter(|(hash, _)| *hash == part.piece_hash);
        let mut bytes = prefix.map(|(_, bytes)| bytes).unwrap_or_default();
        if bytes.len() == offset as usize {
            if part.bytes.is_empty() {
                return Err(DecodeError::Invalid("empty part of a piece"));
            }
            bytes.extend_from_slice(part.bytes);
        }
        if bytes.len() >= part.piece_bytes as usize {
            return Ok(Ok(bytes.into()));
        }
        self.prefixes.insert((id, index), (part.piece_hash, bytes));
        Ok(Err(part.piece_bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn piece_that_changes_between_two_parts_starts_again() {
        let id = BlobId::compute(b"blob");
        let request = BlobOperation::Get {
            id,
            index: 0,
            max_bytes: 40_000,
        };
        let mut download = PartDownload::default();
        assert_eq!(download.limit_operation(request.clone(), true), request);
        download = download.into_interrupted(true);
        assert_eq!(download.limit_operation(request.clone(), false), request);
        let (mut offsets, mut result) = (Vec::new(), Err(0));
        while result.is_err() {
            let operation = download.limit_operation(request.clone(), true);
            let BlobOperation::GetPart {
                offset, max_bytes, ..
            } = operation
            else {
                panic!("expected a part, got {operation:?}")
            };
            let piece = [u8::from(!offsets.is_empty()); 40_000];
            offsets.push(offset);
            let content = PiecePart::encode(&piece, offset, max_bytes);
            result = download.add_content(&operation, content).unwrap();
        }
        assert_eq!(offsets, [0, 16_384, 0, 16_384, 32_768]);
        assert!(result.unwrap() == [1; 40_000][..]);
    }
}
