//! The buffer of a packet or a log record, which refers to large payloads instead of copying them.

use std::mem;

use bytes::Bytes;
use cdg_delta::binary::write_varint;

/// A payload of this size is not copied. It also travels alone in its packet, so that the receiver
/// keeps the packet as the entry.
pub(crate) const MIN_SHARED_PAYLOAD_BYTES: usize = 64 << 10;
const MAX_REUSED_BUFFER_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct VectoredBuffer {
    /// Fields and small payloads.
    pub inline: Vec<u8>,
    /// Large payloads, each with the offset in `inline` at which it belongs, in ascending order.
    shared: Vec<(usize, Bytes)>,
    shared_bytes: usize,
}

impl VectoredBuffer {
    pub fn is_empty(&self) -> bool {
        self.inline.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.inline.len() + self.shared_bytes
    }

    /// Appends `payload` after its length.
    pub fn write_payload(&mut self, payload: &Bytes) {
        write_varint(&mut self.inline, payload.len() as u64);
        if payload.len() < MIN_SHARED_PAYLOAD_BYTES {
            self.inline.extend_from_slice(payload);
        } else {
            self.shared_bytes += payload.len();
            self.shared.push((self.inline.len(), payload.clone()));
        }
    }

    /// Empties the buffer, and returns non-empty parts whose concatenation is its content.
    pub fn take_parts(&mut self) -> Vec<Bytes> {
        let mut inline = self.take_inline_bytes();
        let (mut parts, mut start) = (Vec::with_capacity(2 * self.shared.len() + 1), 0);
        for (offset, payload) in self.shared.drain(..) {
            parts.extend([inline.split_to(offset - start), payload]);
            start = offset;
        }
        parts.extend((!inline.is_empty()).then_some(inline));
        self.shared_bytes = 0;
        parts
    }

    /// A small buffer is copied and kept, because growing a new one would copy its content several times.
    fn take_inline_bytes(&mut self) -> Bytes {
        if self.inline.len() > MAX_REUSED_BUFFER_BYTES {
            self.inline.shrink_to_fit();
            return mem::take(&mut self.inline).into();
        }
        let bytes = Bytes::copy_from_slice(&self.inline);
        self.inline.clear();
        bytes
    }
}

#[cfg(test)]
mod tests {
    use cdg_delta::binary::write_bytes;

    use super::*;

    #[test]
    fn parts_share_large_payloads_and_keep_the_order() {
        let large = Bytes::from(vec![7; MIN_SHARED_PAYLOAD_BYTES]);
        let (mut buffer, mut expected) = (VectoredBuffer::default(), Vec::new());
        for payload in [&large, &large, &"small".into(), &large] {
            buffer.write_payload(payload);
            write_bytes(&mut expected, payload);
        }
        assert_eq!(buffer.get_byte_count(), expected.len());
        let parts = buffer.take_parts();
        assert_eq!(parts.concat(), expected);
        let shared_parts = parts.iter().filter(|part| part.as_ptr() == large.as_ptr());
        assert_eq!((shared_parts.count(), parts.len()), (3, 6));
        assert_eq!(buffer.get_byte_count(), 0);
    }
}
