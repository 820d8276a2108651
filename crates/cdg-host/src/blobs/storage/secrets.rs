//! Keeps blobs with fingerprinted texts from being stored or served.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use cdg_delta::{BlobId, decode_manifest_part};
use cdg_wire::blobs::decompress_piece;
use cdg_wire::{BLOB_PIECE_BYTES, BlobResult, PENDING_SCAN_REASON};

use super::{BlobStorage, MAX_MANIFEST_PIECE_COUNT};
use crate::blobs::piece_offsets::PieceOffsets;
use crate::blobs::secret_search::SecretSearch;
use crate::fingerprints::FingerprintSet;
use crate::store::ReadError;
use crate::sweep_state::Sweep;

impl BlobStorage<'_> {
    fn read_fingerprints(&mut self) -> Result<Arc<FingerprintSet>, ReadError> {
        if let Some(set) = &self.fingerprints {
            return Ok(set.clone());
        }
        let scope = self.scope;
        let set = FingerprintSet::read_scope(
            self.reader,
            scope.shard,
            &scope.project,
            None,
            scope.unix_ms,
        )?;
        Ok(self.fingerprints.insert(set.into()).clone())
    }

    /// Returns the result of an upload whose compressed pieces at `indexes` have a fingerprinted text.
    /// The client repeats it, and by then the blob's redactions cover that text.
    pub(super) fn check_secrets(
        &mut self,
        id: BlobId,
        indexes: Range<u32>,
        read_piece: impl Fn(&mut Self, u32) -> Result<Bytes, ReadError>,
    ) -> Result<Option<BlobResult>, ReadError> {
        let scope = self.scope;
        let set = self.read_fingerprints()?;
        if set.is_empty() {
            return Ok(None);
        }
        let ranges = self.read_ranges(id)?;
        let mut visit_pieces = |visit: &mut dyn FnMut(&[u8])| -> Result<(), ReadError> {
            let mut offsets = PieceOffsets::default();
            for index in indexes.clone() {
                let content = decompress_piece(&read_piece(self, index)?)?;
                visit(
                    &offsets
                        .redact_next_piece(id, &content, &ranges)
                        .unwrap_or(content),
                );
            }
            Ok(())
        };
        let (mut search, mut content) = (SecretSearch::new(&set, &scope.cluster.id), Vec::new());
        visit_pieces(&mut |piece| search.add_piece(piece))?;
        if !search.has_matches() {
            return Ok(None);
        }
        visit_pieces(&mut |piece| content.extend(piece))?;
        let redactions = search.list_redactions(id, &content);
        let result = BlobResult::Unavailable("a redacted text is being erased in a blob".into());
        let result = (!redactions.is_empty()).then_some(result);
        self.redactions.extend(redactions);
        Ok(result)
    }

    /// Returns the result of a download of the piece `index`, if a sweep has yet to erase a fingerprinted
    /// text in it or near it.
    pub(super) fn withhold_piece(
        &mut self,
        id: BlobId,
        index: u32,
        piece_count: u32,
    ) -> Result<Option<BlobResult>, ReadError> {
        let scope = self.scope;
        if scope.needs_secret_check && self.has_sweep.is_none() {
            self.has_sweep = Some(Sweep::read(self.reader, scope.shard, &scope.project)?.is_some());
        }
        if self.has_sweep != Some(true) {
            return Ok(None);
        }
        let set = self.read_fingerprints()?;
        let search = SecretSearch::new(&set, &scope.cluster.id);
        let margin = search.get_max_match_bytes().div_ceil(BLOB_PIECE_BYTES) as u32;
        let mut window = Vec::new();
        for index in index.saturating_sub(margin)..piece_count.min(index + margin + 1) {
            window.extend(decompress_piece(&self.read_piece(id, index)?)?);
        }
        if !set.has_erasable_text(&scope.cluster.id, &window) {
            return Ok(None);
        }
        // Paths cannot be erased, so a manifest part is served.
        let mut content = Vec::new();
        for index in (0..piece_count).filter(|_| piece_count <= MAX_MANIFEST_PIECE_COUNT) {
            content.extend(decompress_piece(&self.read_piece(id, index)?)?);
        }
        let is_manifest = !content.is_empty() && decode_manifest_part(&content).is_ok();
        let reason = format!("blob {id} {PENDING_SCAN_REASON}");
        Ok((!is_manifest).then(|| BlobResult::Unavailable(reason.into())))
    }
}
