//! Keeps the received pieces of large items in the store, so that another process can continue a
//! download that was interrupted. This is a cache: any failure only repeats the download.
//!
//! ```text
//! pieces = version reassembly blobs checksum
//! ```

use std::io::{self, Write};

use bytes::Bytes;
use cdg_buffer::SpillBuffer;
use cdg_delta::DecodeError;
use cdg_delta::binary::{Reader, verify_checksum};

use super::ReplicaStore;
use super::blobs::BlobDownload;
use super::reassembly::Reassembly;

const FORMAT_VERSION: u8 = 2;
/// A faster download is never saved.
const SAVE_INTERVAL_MS: u64 = 3000;
/// Each save rewrites all pieces, so it waits until they have grown by this fraction, or until it
/// keeps the writes below the following rate. A process on a slow link may never see that growth.
const GROWTH_DIVISOR: usize = 16;
const MAX_SAVED_BYTES_PER_MS: u64 = 1000;
/// When a saved item completes, the other items' pieces are saved again at once, up to this size.
const MAX_RESAVED_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Resumption {
    is_loaded: bool,
    is_saved: bool,
    /// Whether this download has needed a save. Its further pieces are then saved without a delay.
    is_slow: bool,
    /// The size of the pieces at the last save or removal.
    byte_count: usize,
    /// The last save, or else the start of the download.
    growth_start_ms: Option<u64>,
}

impl Resumption {
    /// Returns what an earlier process has saved, on the first call only.
    pub fn load_pieces(
        &mut self,
        store: &mut dyn ReplicaStore,
    ) -> Option<(Reassembly, BlobDownload)> {
        if std::mem::replace(&mut self.is_loaded, true) {
            return None;
        }
        let bytes = store.read_partial_download()?;
        (self.is_saved, self.is_slow) = (true, true);
        let (reassembly, blobs) = decode_pieces(&bytes).ok()?;
        self.byte_count = reassembly.get_byte_count() + blobs.get_partial_bytes();
        Some((reassembly, blobs))
    }

    /// Saves the pieces if enough are new, or if any are and `is_stopping`. Removes the saved ones
    /// as soon as one of their items is complete or outdated.
    pub fn save_pieces(
        &mut self,
        now_ms: u64,
        store: &mut dyn ReplicaStore,
        (reassembly, blobs): (&Reassembly, &BlobDownload),
        is_stopping: bool,
    ) {
        let byte_count = reassembly.get_byte_count() + blobs.get_partial_bytes();
        // A piece can take longer than the interval to arrive, so the wait for it counts too.
        let start_ms = *self.growth_start_ms.get_or_insert(now_ms);
        let needs_resave =
            self.is_saved && byte_count < self.byte_count && byte_count <= MAX_RESAVED_BYTES;
        if byte_count < self.byte_count {
            self.remove_saved_pieces(store);
            self.byte_count = 0;
        }
        if byte_count == self.byte_count {
            return;
        }
        let elapsed_ms = now_ms.saturating_sub(start_ms);
        let is_late = elapsed_ms >= SAVE_INTERVAL_MS;
        let is_within_rate = byte_count as u64 <= elapsed_ms * MAX_SAVED_BYTES_PER_MS;
        let has_grown = byte_count > self.byte_count + self.byte_count / GROWTH_DIVISOR;
        let is_due = (is_late && has_grown) || (is_within_rate && (is_late || self.is_slow));
        if is_due || is_stopping || needs_resave {
            let output = encode_pieces(reassembly, blobs, byte_count);
            store.replace_partial_download(output.ok().as_deref());
            self.is_slow = true;
            (self.is_saved, self.byte_count, self.growth_start_ms) = (true, byte_count, None);
        }
    }

    /// Reports that the download has ended.
    pub fn remove_pieces(&mut self, store: &mut dyn ReplicaStore) {
        (self.growth_start_ms, self.is_slow) = (None, false);
        self.remove_saved_pieces(store);
    }

    fn remove_saved_pieces(&mut self, store: &mut dyn ReplicaStore) {
        if std::mem::take(&mut self.is_saved) {
            store.replace_partial_download(None);
        }
    }
}

fn encode_pieces(
    reassembly: &Reassembly,
    blobs: &BlobDownload,
    byte_count: usize,
) -> io::Result<Bytes> {
    let (mut output, mut hasher) = (
        SpillBuffer::with_capacity(byte_count)?,
        crc32fast::Hasher::new(),
    );
    let mut header = vec![FORMAT_VERSION];
    reassembly.encode(&mut header);
    for part in std::iter::once(header).chain(blobs.encode_pieces()) {
        hasher.update(&part);
        output.write_all(&part)?;
    }
    output.write_all(&hasher.finalize().to_le_bytes())?;
    output.into_bytes()
}

fn decode_pieces(bytes: &Bytes) -> Result<(Reassembly, BlobDownload), DecodeError> {
    let reader = &mut Reader::new(verify_checksum(bytes)?);
    reader.expect_version(FORMAT_VERSION)?;
    Ok((
        Reassembly::decode(reader)?,
        BlobDownload::decode_pieces(reader, bytes)?,
    ))
}
