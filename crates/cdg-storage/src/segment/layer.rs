//! Segments with ascending, disjoint key ranges.
//!
//! They are held in shared chunks, so a change beside a snapshot copies one chunk and the list of chunks.

use std::sync::Arc;

use super::Segment;
use crate::key::KeyRef;

/// Small in debug builds, so that tests have several chunks.
const CHUNK_SEGMENT_COUNT: usize = if cfg!(debug_assertions) { 3 } else { 256 };

/// It is never empty.
pub(super) type Chunk = Arc<Vec<Arc<Segment>>>;

#[derive(Clone)]
pub(crate) struct Layer {
    /// Names the layer in the file list.
    pub id: u64,
    chunks: Vec<Chunk>,
    byte_count: u64,
}

impl Layer {
    pub fn new(id: u64) -> Self {
        Self {
            id,
            chunks: Vec::new(),
            byte_count: 0,
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_first(&self) -> Option<&Arc<Segment>> {
        self.chunks.first()?.first()
    }

    pub fn ends_before(&self, key: KeyRef<'_>) -> bool {
        self.find_position(key).0 == self.chunks.len()
    }

    /// Returns the chunk and the index in it of the first segment that ends at or after `key`.
    fn find_position(&self, key: KeyRef<'_>) -> (usize, usize) {
        let is_before = |segment: &Arc<Segment>| segment.metadata.last_key.as_ref() < key;
        let chunk_index =
            (self.chunks).partition_point(|chunk| chunk.last().is_some_and(is_before));
        let chunk = self.chunks.get(chunk_index);
        (
            chunk_index,
            chunk.map_or(0, |chunk| chunk.partition_point(is_before)),
        )
    }

    /// Returns the segments that end at or after `key`: the rest of one chunk, and all later chunks.
    pub(super) fn split_at_key(&self, key: KeyRef<'_>) -> (&[Arc<Segment>], &[Chunk]) {
        let (chunk_index, index) = self.find_position(key);
        match &self.chunks[chunk_index..] {
            [chunk, later_chunks @ ..] => (&chunk[index..], later_chunks),
            [] => (&[], &[]),
        }
    }

    /// `segment` must follow all others, or take the place of a removed one.
    pub fn insert(&mut self, segment: Arc<Segment>) {
        self.byte_count += segment.get_byte_count();
        let (chunk_index, index) = self.find_position(segment.metadata.last_key.as_ref());
        if let Some(chunk) = self.chunks.get_mut(chunk_index) {
            return Arc::make_mut(chunk).insert(index, segment);
        }
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_SEGMENT_COUNT => Arc::make_mut(chunk).push(segment),
            _ => self.chunks.push(Arc::new(vec![segment])),
        }
    }

    /// `segment` must be in this layer.
    pub fn remove(&mut self, segment: &Segment) {
        self.byte_count -= segment.get_byte_count();
        let (chunk_index, index) = self.find_position(segment.metadata.last_key.as_ref());
        let removed = Arc::make_mut(&mut self.chunks[chunk_index]).remove(index);
        assert_eq!(removed.metadata.number, segment.metadata.number);
        if self.chunks[chunk_index].is_empty() {
            self.chunks.remove(chunk_index);
        }
    }
}
