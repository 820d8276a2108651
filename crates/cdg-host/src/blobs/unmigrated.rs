//! Reads the blobs that are still in [format 1](super::format1), so that no download waits for their migration.
//!
//! Such a blob is one compressed value, so each job that reads some of its pieces decodes all of it.

use cdg_delta::{BlobId, BlobRange, redact_blob};
use cdg_wire::blobs::{MIGRATION_REASON, compress_piece, count_pieces};
use cdg_wire::{BLOB_PIECE_BYTES, BlobRedaction, BlobResult, ShardId, Version};

use super::format1::{build_key, decode_blob};
use crate::store::{ReadError, ShardReader};

pub(super) enum UnmigratedBlob {
    /// It was migrated, or never stored.
    Absent,
    Erased,
    Present {
        content: Vec<u8>,
        is_redacted: bool,
    },
}

impl UnmigratedBlob {
    /// `shard` is that of the project. `redactions` are those of the blob since the upgrade, which only its
    /// migration applies to the stored value.
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        project: &str,
        id: BlobId,
        redactions: &[BlobRedaction],
    ) -> Result<Self, ReadError> {
        let mut read_value = |kind| {
            reader.get(
                shard,
                &build_key(project, &[&[0, kind], &id.0[..]].concat()),
            )
        };
        if redactions
            .iter()
            .any(|redaction| redaction.ranges.is_empty())
            || read_value(b'r')?.is_some()
        {
            return Ok(Self::Erased);
        }
        let Some(value) = read_value(b'v')? else {
            return Ok(Self::Absent);
        };
        let content = decode_blob(&value)?;
        let ranges: Vec<BlobRange> = (redactions.iter())
            .flat_map(|redaction| redaction.ranges.iter().copied())
            .collect();
        Ok(Self::Present {
            content: redact_blob(id, &content, &ranges).unwrap_or_else(|| content.into_owned()),
            is_redacted: !ranges.is_empty(),
        })
    }

    pub fn get_piece(&self, index: u32) -> BlobResult {
        match self {
            Self::Erased => BlobResult::Erased,
            Self::Present {
                content,
                is_redacted,
            } if index < count_pieces(content) => {
                let piece = content.chunks(BLOB_PIECE_BYTES).nth(index as usize);
                BlobResult::Piece {
                    piece_count: count_pieces(content),
                    is_redacted: *is_redacted,
                    content: Ok(compress_piece(piece.unwrap_or_default())),
                }
            }
            _ => BlobResult::Missing {
                stored_piece_count: 0,
            },
        }
    }
}

/// Makes a client of version 3 wait, because it cannot read these blobs. The cluster's version does not
/// matter: nothing is stored, and every node that runs such a migration has just been upgraded.
pub(super) fn adapt_results(results: &mut [BlobResult], client_version: Version) {
    for result in results {
        if client_version < Version::V4 && *result == BlobResult::Unmigrated {
            *result = BlobResult::Unavailable(MIGRATION_REASON.into());
        }
    }
}
