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
    let mut matches = BTreeSet::new();
    visit_files(path, &mut |bytes| {
        let content = String::from_utf8_lossy(bytes);
        let texts = texts.iter().map(AsRef::as_ref);
        matches.extend(
            texts
                .filter(|text| content.contains(text))
                .map(str::to_owned),
        );
    });
    matches
}

/// As [`search_files`], for one binary `pattern`.
pub fn contains_bytes(path: &Path, pattern: &[u8]) -> bool {
    let mut is_found = false;
    visit_files(path, &mut |bytes| {
        is_found |= bytes.windows(pattern.len()).any(|window| window == pattern);
    });
    is_found
}

fn visit_files(path: &Path, visit: &mut dyn FnMut(&[u8])) {
    match fs::read_dir(path) {
        Ok(entries) => (entries.flatten()).for_each(|entry| visit_files(&entry.path(), visit)),
        Err(_) => visit_frames(&fs::read(path).unwrap_or_default(), visit),
    }
}

fn visit_frames(bytes: &[u8], visit: &mut dyn FnMut(&[u8])) {
    visit(bytes);
    for offset in (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(&ZSTD_MAGIC)) {
        let mut frame_content = Vec::new();
        // Decoding fails on the bytes that follow the frame.
        let _ = zstd::stream::copy_decode(&bytes[offset..], &mut frame_content);
        visit_frames(&frame_content, visit);
    }
}
