//! Recovers redacted texts from the changed files that still hold them.
//!
//! | Evidence | Exists |
//! | --- | --- |
//! | The original of a redacted blob | While git has it |
//! | The digest of the text | Until every directory is updated and `HEAD` lacks it |
//! | The hash that the file last had on disk | Unless git or a stale editor wrote the file |

use std::collections::{BTreeMap, BTreeSet};

use cdg_client::Store;
use cdg_delta::{BlobId, list_redacted_parts};

use super::file::{RedactedFile, Secrets, decode_content};
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;

pub struct Evidence<'a> {
    pub store: &'a Store,
    /// Versions of files that may be originals, by path.
    pub git_files: Vec<(String, FileContent)>,
    pub old_blobs: &'a BTreeMap<String, BlobId>,
}

impl Evidence<'_> {
    /// Returns the texts of the ranges of `files`, and notes in each which ranges that covers.
    pub fn recover_secrets(
        &self,
        files: &mut BTreeMap<String, RedactedFile>,
        changes: &[FileChange],
    ) -> Result<Secrets> {
        let mut secrets = Secrets::new();
        for (path, content) in &self.git_files {
            let Some(file) = files.get_mut(path) else {
                continue;
            };
            let ranges = self
                .store
                .list_blob_ranges(BlobId::compute(&content.bytes))?;
            for part in list_redacted_parts(&content.bytes, &ranges) {
                let secret = decode_content(part, file.is_text);
                file.verified_lengths.insert(secret.len());
                secrets.insert(secret);
            }
        }
        for (path, file) in &mut *files {
            let old_blob = self.old_blobs.get(path);
            secrets.extend(old_blob.and_then(|blob| file.recover_text(*blob, changes)));
        }
        let contents = Vec::from_iter(
            (changes.iter()).filter_map(|change| Some(&change.content.as_ref()?.bytes[..])),
        );
        let mut fragmented_lengths = BTreeSet::new();
        for digest in self.store.read_erased_digests().digests {
            let matches = std::cell::LazyCell::new(|| {
                let mut positions = Vec::new();
                let mut has_fragment = false;
                for content in &contents {
                    let position = digest
                        .find_matches(content)
                        .next()
                        .map(|range| (*content, range.start));
                    has_fragment |= position.is_none()
                        && digest
                            .list_samples()
                            .any(|sample| sample.find_matches(content).next().is_some());
                    positions.extend(position);
                }
                (positions, has_fragment)
            });
            for file in files.values_mut() {
                let length = if file.is_text {
                    digest.scalar_count
                } else {
                    Some(digest.byte_count)
                };
                for (length, offset) in file.list_identified_ranges(length.unwrap_or(0)) {
                    let (positions, has_fragment) = &*matches;
                    secrets.extend(positions.iter().map(|&(content, byte_offset)| {
                        let is_text = file.is_text && str::from_utf8(content).is_ok();
                        let prefix = decode_content(&content[..byte_offset], is_text);
                        let start = prefix.len().saturating_add_signed(offset);
                        let characters = decode_content(content, is_text).into_iter();
                        Vec::from_iter(characters.skip(start).take(length))
                    }));
                    fragmented_lengths.extend(has_fragment.then_some(length));
                    file.verified_lengths.insert(length);
                    file.unfragmented_lengths.insert(length);
                }
            }
        }
        for file in files.values_mut() {
            file.unfragmented_lengths = &file.unfragmented_lengths - &fragmented_lengths;
        }
        Ok(secrets)
    }
}
