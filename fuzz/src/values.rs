//! The self-contained values that frames, client stores, shards and backups hold.

use bytes::Bytes;
use cdg_delta::{Chunk, decode_manifest_part};
use cdg_host::store::WriteBatch;
use cdg_sync::SyncState;

use crate::history::create_document;
use crate::sample::create_sample;

pub fn create_seeds() -> Vec<Vec<u8>> {
    let sample = create_sample();
    let mut batch = WriteBatch::default();
    batch.put("key", "value");
    batch.delete_range("a", "b");
    let mut seeds = vec![batch.encode().into(), SyncState::default().to_bytes()];
    // Only the large chunk is compressed.
    let groups = sample.runs.chunks(1).chain([&sample.runs[..]]);
    seeds.extend(groups.map(|runs| Chunk::encode(runs).as_bytes().to_vec()));
    seeds.extend(sample.blobs.iter().map(|(_, content)| content.to_vec()));
    seeds
}

pub fn check_input(input: &[u8]) {
    let bytes = Bytes::copy_from_slice(input);
    if let Ok(runs) = Chunk::from_bytes(bytes.clone()).and_then(|chunk| chunk.decode_runs()) {
        assert_eq!(Chunk::encode(&runs).decode_runs().unwrap(), runs);
    }
    if let Ok(chunk) = Chunk::from_bytes(bytes.clone()) {
        let _ = create_document(&[]).ingest_chunk(&chunk);
    }
    let _ = decode_manifest_part(input);
    let _ = WriteBatch::decode(&bytes);
    let _ = SyncState::from_bytes(input);
}
