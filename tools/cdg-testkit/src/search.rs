//! A search for text in stored files.
//!
//! It relies on no file format, so it also finds copies in free pages and in unreferenced files.
//! It does not decode the LZ4 blocks of snapshots. LZ4 stores text literally unless four of its
//! bytes repeat earlier ones, so a test should search for text that is unlike the rest of the file.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

const ZSTD_MAGIC: [u8; 4] = 0xFD2F_B528_u32.to_le_bytes();

/// Returns those of `texts` that occur in the files under `path`, or in zstd frames in those files.
pub fn search_files(path: &Path, texts: &[impl AsRef<str>]) -> BTreeSet<String> {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .flatten()
            .flat_map(|entry| search_files(&entry.path(), texts))
            .collect(),
        Err(_) => search_bytes(&fs::read(path).unwrap_or_default(), texts),
    }
}

fn search_bytes(bytes: &[u8], texts: &[impl AsRef<str>]) -> BTreeSet<String> {
    let content = String::from_utf8_lossy(bytes);
    let matches = texts
        .iter()
        .map(AsRef::as_ref)
        .filter(|text| content.contains(text));
    let mut matches: BTreeSet<_> = matches.map(str::to_owned).collect();
    for offset in (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(&ZSTD_MAGIC)) {
        let mut frame_content = Vec::new();
        // Decoding fails on the bytes that follow the frame.
        let _ = zstd::stream::copy_decode(&bytes[offset..], &mut frame_content);
        matches.extend(search_bytes(&frame_content, texts));
    }
    matches
}
