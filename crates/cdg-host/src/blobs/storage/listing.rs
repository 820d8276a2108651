//! Reads all blobs of a project in pages, and a large blob in windows.

use bytes::Bytes;
use cdg_delta::{BlobId, DecodeError};
use cdg_wire::blobs::decompress_piece;
use cdg_wire::{BLOB_PIECE_BYTES, ShardId};

use super::{CANDIDATE_START_INDEX, MAX_MANIFEST_PIECE_COUNT, Record, build_key};
use crate::store::{ReadError, ShardReader};

/// A manifest part fits in one window.
const MIN_WINDOW_BYTES: usize = (MAX_MANIFEST_PIECE_COUNT as usize + 1) * BLOB_PIECE_BYTES;

/// The pieces of one copy of a blob, or what was derived from them.
pub struct StoredBlob<T = Vec<u8>> {
    pub id: BlobId,
    pub content: T,
    /// `false` for the pieces of an unfinished upload.
    pub is_finished: bool,
}

/// A part of a blob. In UTF-8 it has whole characters.
#[derive(Default)]
pub struct BlobWindow {
    pub content: Vec<u8>,
    pub byte_offset: usize,
    /// The number of earlier bytes that start a character in UTF-8.
    pub scalar_offset: usize,
    pub is_whole_blob: bool,
}

fn is_character_start(byte: &u8) -> bool {
    byte & 0xc0 != 0x80
}

impl BlobWindow {
    /// Returns the last start of a character at or before `index`, or `index` if there is none nearby.
    fn find_boundary(&self, index: usize) -> usize {
        let mut indexes = (index.saturating_sub(3)..=index).rev();
        (indexes.find(|&index| is_character_start(&self.content[index]))).unwrap_or(index)
    }

    /// Calls `visit` with all but the last character, and keeps at least `overlap_bytes` before that.
    fn advance(&mut self, overlap_bytes: usize, visit: impl FnOnce(&Self)) {
        let end = self.find_boundary(self.content.len() - 1);
        let start = self.find_boundary(end - overlap_bytes);
        let suffix = self.content.split_off(end);
        visit(self);
        self.scalar_offset += self
            .content
            .drain(..start)
            .filter(is_character_start)
            .count();
        self.byte_offset += start;
        self.content.extend(suffix);
    }
}

/// Reads the blobs of `project` that follow the ID `after`, until they have `max_bytes`.
pub fn read_next_blobs(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    project: &str,
    after: Option<BlobId>,
    max_bytes: usize,
) -> Result<Vec<StoredBlob>, ReadError> {
    let add_window = |blob: &mut StoredBlob, window: &BlobWindow| {
        blob.content.truncate(window.byte_offset);
        blob.content.extend(&window.content);
    };
    fold_next_blobs(reader, (shard, project), after, max_bytes, 0, add_window)
}

/// As [`read_next_blobs`], in memory that does not follow the size of a blob. Each `overlap_bytes`
/// adjacent bytes are in one of the windows that `add_window` gets.
pub fn fold_next_blobs<T: Default>(
    reader: &mut dyn ShardReader,
    (shard, project): (ShardId, &str),
    after: Option<BlobId>,
    max_bytes: usize,
    overlap_bytes: usize,
    mut add_window: impl FnMut(&mut StoredBlob<T>, &BlobWindow),
) -> Result<Vec<StoredBlob<T>>, ReadError> {
    let cursor = after.map_or(Vec::new(), |id| [&id.0[..], &[u8::MAX; 3]].concat());
    let [start, end] = [(b'p', &cursor[..]), (b'p' + 1, &[])]
        .map(|(kind, suffix)| build_key(project, kind, suffix));
    let (mut blobs, mut window) = (Vec::<StoredBlob<T>>::new(), BlobWindow::default());
    let (mut byte_count, mut result) = (0, Ok(()));
    let take_last_window = |window: &mut BlobWindow| BlobWindow {
        is_whole_blob: window.byte_offset == 0,
        ..std::mem::take(window)
    };
    let mut add_piece = |key: &[u8], value: Bytes| -> Result<bool, DecodeError> {
        let (prefix, index) = key.split_last_chunk().ok_or(DecodeError::Truncated)?;
        let id = BlobId(*prefix.last_chunk().ok_or(DecodeError::Truncated)?);
        if byte_count >= max_bytes && blobs.last().is_some_and(|blob| blob.id != id) {
            return Ok(false);
        }
        let is_finished = u32::from(u16::from_be_bytes(*index)) < CANDIDATE_START_INDEX;
        let content = decompress_piece(&value)?;
        byte_count += key.len() + content.len();
        match blobs.last_mut() {
            Some(blob) if (blob.id, blob.is_finished) == (id, is_finished) => {
                if window.content.len() >= MIN_WINDOW_BYTES + 2 * overlap_bytes {
                    window.advance(overlap_bytes, |window| add_window(blob, window));
                }
            }
            previous => {
                if let Some(previous) = previous {
                    add_window(previous, &take_last_window(&mut window));
                }
                blobs.push(StoredBlob {
                    id,
                    content: T::default(),
                    is_finished,
                });
            }
        }
        window.content.extend(content);
        Ok(true)
    };
    reader.scan(shard, &start, &end, &mut |key, value| {
        add_piece(key, value).map_err(|error| result = Err(error)) == Ok(true)
    })?;
    result?;
    if let Some(blob) = blobs.last_mut() {
        add_window(blob, &take_last_window(&mut window));
    }
    for blob in &mut blobs {
        let record = Record::decode(reader.get(shard, &build_key(project, b'm', &blob.id.0))?)?;
        blob.is_finished &= record.piece_count > 0;
    }
    Ok(blobs)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn windows_overlap_and_have_whole_characters() {
        let text = "aé秘😀".repeat(20);
        for (piece_bytes, overlap_bytes) in [(13, 0), (17, 5), (23, 8)] {
            let (mut window, mut covered_end) = (BlobWindow::default(), 0);
            for piece in text.as_bytes().chunks_exact(piece_bytes) {
                window.content.extend(piece);
                window.advance(overlap_bytes, |window| {
                    let (prefix, suffix) = text.split_at(window.byte_offset);
                    assert!(suffix.starts_with(str::from_utf8(&window.content).unwrap()));
                    assert_eq!(window.scalar_offset, prefix.chars().count());
                    assert!(covered_end == 0 || prefix.len() + overlap_bytes <= covered_end);
                    covered_end = prefix.len() + window.content.len();
                });
            }
        }
    }
}
