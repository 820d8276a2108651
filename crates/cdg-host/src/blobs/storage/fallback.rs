//! The copies of blobs outside their own shards, and the steps of their [relocation](crate::blobs::relocation).
//!
//! ```text
//! 'C' project 0 blob    the timeline on which the blob was copied to its own shard, or nothing
//! ```
//!
//! The key sorts after the blob's record, so a backup that has the record has the key too.

use std::sync::Arc;

use cdg_delta::BlobId;
use cdg_wire::blobs::decompress_piece;
use cdg_wire::{
    BlobKind, BlobOperation, BlobPiece, BlobRedaction, BlobResult, ClusterIdentity, ShardId,
};

use super::{BlobScope, BlobStorage, State};
use crate::blobs::get_blob_shard;
use crate::blobs::results::{ResultKeys, compute_query_id};
use crate::store::{ReadError, ShardReader};

const KEY_PREFIX: u8 = b'C';
const STEP_PIECE_COUNT: u32 = 8;

fn build_relocation_key(project: &str, suffix: &[u8]) -> Vec<u8> {
    [&[KEY_PREFIX], project.as_bytes(), suffix].concat()
}

pub fn build_relocation_value(timeline: u64) -> Vec<u8> {
    timeline.to_le_bytes().to_vec()
}

fn parse_relocation_key(key: &[u8]) -> Option<(Arc<str>, BlobId)> {
    let (prefix, id) = key.split_last_chunk()?;
    let project = str::from_utf8(prefix.get(1..)?.strip_suffix(&[0])?).ok()?;
    Some((project.into(), BlobId(*id)))
}

#[derive(Clone, Copy, Default)]
enum Stage {
    /// The blob's redactions and results, without which its own shard refuses a redacted copy.
    #[default]
    Redactions,
    /// The pieces from this index on.
    Pieces(u32),
    Finish,
}

/// Selects a stage of the first pending blob from `key` on.
#[derive(Clone, Default)]
pub struct RelocationCursor {
    pub key: Vec<u8>,
    stage: Stage,
}

impl RelocationCursor {
    pub fn skip_blob(self) -> Self {
        Self {
            key: [self.key, vec![0]].concat(),
            stage: Stage::Redactions,
        }
    }
}

pub struct RelocationStep {
    pub project: Arc<str>,
    pub operations: Vec<BlobOperation>,
    pub cursor: RelocationCursor,
    /// `None` for the last step of the blob.
    pub next_cursor: Option<RelocationCursor>,
}

/// Returns the step at `cursor`, and whether it has skipped a blob whose shard is not among
/// `available_shards`, which has one element for each shard.
pub fn read_relocation_step(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    timeline: u64,
    available_shards: &[bool],
    cursor: RelocationCursor,
) -> Result<(Option<RelocationStep>, bool), ReadError> {
    let (shard_count, start) = (
        available_shards.len() as u32,
        cursor.key.clone().max(vec![KEY_PREFIX]),
    );
    let (mut found, mut has_skipped_blob) = (None, false);
    reader.scan(shard, &start, &[KEY_PREFIX + 1], &mut |key, value| {
        if let Some((project, id)) = parse_relocation_key(key)
            && value != build_relocation_value(timeline)
        {
            match available_shards[get_blob_shard(&id, shard_count) as usize] {
                true => found = Some((key.to_vec(), project, id)),
                false => has_skipped_blob = true,
            }
        }
        found.is_none()
    })?;
    let Some((key, project, id)) = found else {
        return Ok((None, has_skipped_blob));
    };
    let stage = if key == cursor.key {
        cursor.stage
    } else {
        Stage::Redactions
    };
    // Reading a blob needs no keys and no cluster.
    let scope = BlobScope {
        shard,
        shard_count,
        project: project.clone(),
        keys: ResultKeys::default(),
        cluster: ClusterIdentity {
            id: [0; 16],
            timeline,
        },
        unix_ms: 0,
        is_administrator: false,
        needs_secret_check: false,
        collected_results: Arc::default(),
    };
    let (operations, next_stage) = BlobStorage::new(&scope, reader).read_stage(id, stage)?;
    let create_cursor = |stage| RelocationCursor {
        key: key.clone(),
        stage,
    };
    let step = RelocationStep {
        project,
        operations,
        cursor: create_cursor(stage),
        next_cursor: next_stage.map(create_cursor),
    };
    Ok((Some(step), has_skipped_blob))
}

impl BlobStorage<'_> {
    fn read_stage(
        &mut self,
        id: BlobId,
        stage: Stage,
    ) -> Result<(Vec<BlobOperation>, Option<Stage>), ReadError> {
        let (record, scope) = (self.read_record(id)?, self.scope);
        let piece_count = record.piece_count;
        Ok(match stage {
            // The blob was erased, perhaps since the previous step, or a backup lacks its record.
            _ if piece_count == 0 => {
                let erasure =
                    (record.state == State::Erased).then(|| BlobRedaction::new_erasure(id));
                (self.address_redactions(id, erasure), None)
            }
            Stage::Redactions if record.state == State::Intact => {
                return self.read_stage(id, Stage::Pieces(0));
            }
            Stage::Redactions => {
                let (mut redactions, _) = self.list_redactions(Some(id), &[], usize::MAX)?;
                let query_id = compute_query_id(&scope.project, id);
                redactions.extend(self.list_redactions(Some(query_id), &[], usize::MAX)?.0);
                (
                    self.address_redactions(id, redactions),
                    Some(Stage::Pieces(0)),
                )
            }
            Stage::Pieces(start_index) => {
                let (end_index, mut operations) =
                    (piece_count.min(start_index + STEP_PIECE_COUNT), Vec::new());
                for index in start_index..end_index {
                    let content = decompress_piece(&self.read_piece(id, index)?)?;
                    let piece = BlobPiece::compress((piece_count > 1).then_some(index), &content);
                    operations.push(BlobOperation::Put { id, piece });
                }
                let next_stage = if end_index < piece_count {
                    Stage::Pieces(end_index)
                } else {
                    Stage::Finish
                };
                (operations, Some(next_stage).filter(|_| piece_count > 1))
            }
            Stage::Finish => {
                let content_hash = match record.state {
                    State::Intact => id,
                    _ => self.hash_redacted_pieces(id, 0..piece_count, &[])?,
                };
                (
                    vec![BlobOperation::Finish {
                        id,
                        piece_count,
                        content_hash,
                    }],
                    None,
                )
            }
        })
    }

    /// Returns the operations that record `redactions` in the own shard of the blob `id`.
    fn address_redactions(
        &self,
        id: BlobId,
        redactions: impl IntoIterator<Item = BlobRedaction>,
    ) -> Vec<BlobOperation> {
        let shard = Some(get_blob_shard(&id, self.scope.shard_count));
        Vec::from_iter(
            redactions
                .into_iter()
                .map(|redaction| BlobOperation::Redact { redaction, shard }),
        )
    }

    pub(super) fn is_own_shard(&self, id: BlobId) -> bool {
        get_blob_shard(&id, self.scope.shard_count) == self.scope.shard
    }

    /// Returns the result of an `operation` on another shard's blob, if only that shard can run it. This
    /// one stores only blobs that have no redaction yet, and cannot know that a blob is missing.
    pub(super) fn refuse_fallback(
        &mut self,
        operation: &BlobOperation,
    ) -> Result<Option<BlobResult>, ReadError> {
        let Some(id) = operation
            .get_movable_blob()
            .filter(|&id| !self.is_own_shard(id))
        else {
            return Ok(None);
        };
        let is_refused = match operation {
            _ if self.read_record(id)?.is_final() => false,
            BlobOperation::Get { .. } | BlobOperation::GetPart { .. } => true,
            BlobOperation::Check {
                kind: BlobKind::ManifestPart,
                ..
            } => false,
            _ => !self.list_redactions(Some(id), &[], 1)?.0.is_empty(),
        };
        Ok(is_refused.then(|| BlobResult::Unavailable("the shard of a blob has no leader".into())))
    }

    /// Returns whether this shard has any piece of the blob `id`.
    pub(super) fn has_pieces(&mut self, id: BlobId) -> Result<bool, ReadError> {
        let [start, end] = [0, u16::MAX.into()].map(|index| self.scope.build_piece_key(id, index));
        let mut has_piece = false;
        self.reader
            .scan(self.scope.shard, &start, &end, &mut |_, _| {
                has_piece = true;
                false
            })?;
        Ok(has_piece)
    }

    pub(super) fn write_relocation_key(&mut self, id: BlobId) {
        let key = build_relocation_key(&self.scope.project, &[&[0], &id.0[..]].concat());
        self.batch.put(key, Vec::new());
    }

    pub(super) fn has_pending_relocation(&mut self) -> Result<bool, ReadError> {
        let scope = self.scope;
        let [start, end] = [[0], [1]].map(|suffix| build_relocation_key(&scope.project, &suffix));
        let (finished_value, mut is_pending) =
            (build_relocation_value(scope.cluster.timeline), false);
        self.reader
            .scan(scope.shard, &start, &end, &mut |_, value| {
                is_pending = value != finished_value;
                !is_pending
            })?;
        Ok(is_pending)
    }
}
