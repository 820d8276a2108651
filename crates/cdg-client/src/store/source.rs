//! The store as the source of a `cdg_core::Document`.

use std::sync::Arc;

use bytes::Bytes;
use cdg_core::{BlockSource, HeadView, HeadViewKey, Source, SourceError};
use cdg_delta::{BlobId, BlobRange, Chunk};
use cdg_graph::DeltaId;

use super::{Store, StoreError};

impl From<StoreError> for SourceError {
    fn from(error: StoreError) -> Self {
        Self::new(error.get_kind(), error)
    }
}

impl Source for Store {
    fn read_chunk(&mut self, delta: DeltaId, needs_transcript: bool) -> Result<Chunk, SourceError> {
        Ok(self.find_chunk(delta, needs_transcript)?)
    }

    fn has_transcript(&mut self, delta: DeltaId) -> Result<bool, SourceError> {
        Ok(Store::has_transcript(self, delta)?)
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        let content = match Store::read_blob(self, blob) {
            // The read has removed a damaged blob, which a sync now downloads.
            Err(StoreError::Corrupt { .. }) if matches!(self.has_blob(blob), Ok(false)) => None,
            result => result?,
        };
        if content.is_none() {
            self.request_blob_if_missing(blob)?;
        }
        Ok(content)
    }

    fn is_blob_erased(&mut self, blob: BlobId) -> Result<bool, SourceError> {
        Ok(self.is_blob_redacted(blob)?)
    }

    fn list_blob_ranges(&mut self, blob: BlobId) -> Result<Vec<BlobRange>, SourceError> {
        Ok(Store::list_blob_ranges(self, blob)?)
    }

    fn get_head_view(&self) -> Option<Arc<HeadView>> {
        self.get_head_view_slot().get_view()
    }

    fn request_head_view(&self, key: HeadViewKey) -> bool {
        self.get_head_view_slot().request_view(key)
    }

    fn wait_for_head_view(&self, timeout: std::time::Duration) {
        self.get_head_view_slot().wait_for_requested_view(timeout);
    }

    fn record_head_view_read(&self) {
        self.get_head_view_slot().record_read();
    }

    fn is_head_view_expected(&self) -> bool {
        self.get_head_view_slot().is_view_expected()
    }

    fn open_snapshot(&mut self, name: &str) -> Option<Box<dyn BlockSource>> {
        Store::open_snapshot(self, name)
    }

    fn list_snapshot_names(&mut self, max_count: usize) -> Option<Vec<String>> {
        self.list_few_snapshots(max_count)
    }

    fn write_snapshots(
        &mut self,
        snapshots: Vec<(String, cdg_text::Snapshot)>,
        redaction_count: usize,
    ) -> Result<(), SourceError> {
        Ok(Store::write_snapshots(self, &snapshots, redaction_count)?)
    }
}
