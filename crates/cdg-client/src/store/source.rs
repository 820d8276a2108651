//! The store as the source of a `cdg_core::Document`.

use bytes::Bytes;
use cdg_core::{BlockSource, Source, SourceError};
use cdg_delta::{BlobId, Chunk, FileId};

use super::{Store, StoreError};

impl From<StoreError> for SourceError {
    fn from(error: StoreError) -> Self {
        Self::new(error.get_kind(), error)
    }
}

impl Source for Store {
    fn read_chunk(&mut self, position: u64) -> Result<(u64, Chunk), SourceError> {
        Ok(Store::read_chunk(self, position)?)
    }

    fn read_blob(&mut self, blob: BlobId) -> Result<Option<Bytes>, SourceError> {
        Ok(Store::read_blob(self, blob)?)
    }

    fn is_blob_erased(&mut self, blob: BlobId) -> Result<bool, SourceError> {
        Ok(self.is_blob_redacted(blob)?)
    }

    fn open_snapshot(&mut self, file: FileId) -> Option<Box<dyn BlockSource>> {
        Store::open_snapshot(self, &file.to_string())
    }

    fn write_snapshots(
        &mut self,
        snapshots: Vec<(FileId, Vec<Bytes>)>,
        redaction_count: usize,
    ) -> Result<(), SourceError> {
        let named = snapshots
            .iter()
            .map(|(file, blocks)| (file.to_string(), &blocks[..]));
        Ok(Store::write_snapshots(
            self,
            &Vec::from_iter(named),
            redaction_count,
        )?)
    }
}
