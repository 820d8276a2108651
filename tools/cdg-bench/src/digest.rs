//! Checksums of a file's text and provenance, cheap enough to compute inside a timed read.

use std::hash::{BuildHasher, Hash};

use anyhow::Result;
use cdg_core::{Document, FileReader, OriginSpan, Source};
use cdg_graph::DeltaId;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileDigest {
    pub length: u64,
    pub text: u32,
    /// The sum over characters of (offset + 1) x (hash of actor and message + sequence number).
    /// It has a closed form for a span, and does not depend on where spans are split.
    pub provenance: u64,
}

impl FileDigest {
    /// Returns the digest of `text` without provenance. Add its spans in order.
    pub fn from_text(text: &str) -> Self {
        Self {
            length: 0,
            text: crc32fast::hash(text.as_bytes()),
            provenance: 0,
        }
    }

    #[inline]
    pub fn add_span(&mut self, span: OriginSpan) {
        let count = u64::from(span.length);
        let first_weight = self.length + 1;
        let first_value =
            compute_hash((span.delta.actor, span.message)).wrapping_add(span.delta.sequence.into());
        let index_sum = count * count.saturating_sub(1) / 2;
        let mut sum = first_value.wrapping_mul(first_weight * count + index_sum);
        // The sum of squared indexes is index_sum x (2 count - 1) / 3. The division is exact, so it is
        // a multiplication by the modular inverse.
        let square_sum = index_sum
            .wrapping_mul((2 * count).wrapping_sub(1))
            .wrapping_mul(0xaaaa_aaaa_aaaa_aaab);
        let typed_sum = first_weight
            .wrapping_mul(index_sum)
            .wrapping_add(square_sum);
        sum = sum.wrapping_add(u64::from(span.is_typed) * typed_sum);
        self.provenance = self.provenance.wrapping_add(sum);
        self.length += count;
    }
}

pub fn compute_hash(value: impl Hash) -> u64 {
    FxBuildHasher.hash_one(value)
}

/// Reads the whole text and provenance of one file.
pub fn compute_file_digest(reader: &mut FileReader<'_>) -> cdg_core::Result<FileDigest> {
    let mut digest = FileDigest::from_text("");
    let text = reader.read_with_spans(|span| digest.add_span(span))?;
    digest.text = crc32fast::hash(text.as_bytes());
    Ok(digest)
}

/// Reads the whole text and provenance of every file at `version`.
pub fn compute_tree_digest<S: Source>(
    document: &mut Document<S>,
    version: &[DeltaId],
) -> Result<u64> {
    Ok(compute_hash(
        document.map_files(version, compute_file_digest)?,
    ))
}

/// Returns a checksum of paths and their texts, in any order.
pub fn compute_text_digest<'a>(files: impl IntoIterator<Item = (&'a str, &'a str)>) -> u64 {
    let hashes = files
        .into_iter()
        .map(|(path, text)| compute_hash((path, crc32fast::hash(text.as_bytes()))));
    hashes.fold(0, u64::wrapping_add)
}

#[cfg(test)]
mod tests {
    use cdg_graph::ActorId;

    use super::*;

    fn compute_digest(spans: impl IntoIterator<Item = (u32, u32, bool)>) -> FileDigest {
        let mut digest = FileDigest::from_text("");
        for (sequence, length, is_typed) in spans {
            let delta = DeltaId::new(ActorId(7), sequence);
            let message = DeltaId::new(ActorId(1), 0);
            digest.add_span(OriginSpan {
                length,
                delta,
                is_typed,
                message,
            });
        }
        digest
    }

    #[test]
    fn digest_ignores_span_boundaries() {
        for length in 1..10 {
            let typed = compute_digest((0..length).map(|index| (5 + index, 1, false)));
            assert_eq!(compute_digest([(5, length, true)]), typed);
            let pasted = compute_digest((0..length).map(|_| (5, 1, true)));
            assert_eq!(compute_digest([(5, length, false)]), pasted);
        }
    }

    #[test]
    fn digest_depends_on_span_order() {
        let (first, second) = ((1, 2, true), (9, 2, true));
        assert_ne!(
            compute_digest([first, second]),
            compute_digest([second, first])
        );
    }
}
