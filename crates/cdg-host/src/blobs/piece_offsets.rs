//! Applies the redacted ranges of a blob to one piece at a time.

use cdg_delta::{BlobId, BlobRange, redact_blob};

/// The position in a blob at which its next piece starts.
#[derive(Default)]
pub struct PieceOffsets {
    pub byte_count: u64,
    pub scalar_count: u64,
}

impl PieceOffsets {
    /// As [`redact_blob`], for one piece, which may start and end inside a character.
    pub fn redact_next_piece(
        &mut self,
        id: BlobId,
        piece: &[u8],
        ranges: &[BlobRange],
    ) -> Option<Vec<u8>> {
        // One prepended byte stands for the character that the previous piece has started.
        let shifted_ranges = Vec::from_iter(ranges.iter().filter_map(|range| {
            let base = if range.is_text {
                self.scalar_count
            } else {
                self.byte_count
            };
            let [start, end] = [0, range.length].map(|length| {
                let offset = (u64::from(range.offset) + u64::from(length) + 1).saturating_sub(base);
                offset.min(piece.len() as u64 + 1) as u32
            });
            (start < end).then_some(BlobRange {
                offset: start,
                length: end - start,
                ..*range
            })
        }));
        self.byte_count += piece.len() as u64;
        self.scalar_count += piece.iter().filter(|&&byte| byte & 0xc0 != 0x80).count() as u64;
        shifted_ranges.first()?;
        Some(redact_blob(id, &[b"*", piece].concat(), &shifted_ranges)?.split_off(1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn redaction_by_pieces_equals_redaction_of_the_whole() {
        let (blob, content) = (BlobId([0; 32]), "aé漢😀b😀漢éc".as_bytes());
        for (is_text, piece_bytes) in (1..8).flat_map(|size| [(false, size), (true, size)]) {
            for (offset, length) in
                (0..22).flat_map(|offset| [0, 1, 2, 5, u32::MAX].map(|length| (offset, length)))
            {
                let ranges = [BlobRange {
                    blob,
                    is_text,
                    offset,
                    length,
                }];
                let mut offsets = PieceOffsets::default();
                let pieces = content.chunks(piece_bytes).flat_map(|piece| {
                    offsets
                        .redact_next_piece(blob, piece, &ranges)
                        .unwrap_or(piece.to_vec())
                });
                let expected = redact_blob(blob, content, &ranges).unwrap_or(content.to_vec());
                assert_eq!(
                    Vec::from_iter(pieces),
                    expected,
                    "{ranges:?} in pieces of {piece_bytes}"
                );
            }
        }
    }
}
