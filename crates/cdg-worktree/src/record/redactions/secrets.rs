//! Recovers redacted texts from the changed files that still hold them.
//!
//! | Evidence | Exists |
//! | --- | --- |
//! | The original of a redacted blob | While git has it |
//! | The digest of the text | Until every directory is updated, if one edit or message had all of it |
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
                let mut texts = BTreeSet::new();
                let mut has_fragment = false;
                for content in &contents {
                    let text = digest
                        .find_matches(content)
                        .next()
                        .map(|range| &content[range]);
                    has_fragment |= text.is_none()
                        && (digest.samples.iter())
                            .any(|sample| sample.find_matches(content).next().is_some());
                    texts.extend(text);
                }
                (texts, has_fragment)
            });
            for file in files.values_mut() {
                let length = if file.is_text {
                    digest.scalar_count
                } else {
                    Some(digest.byte_count)
                };
                if let Some(length) = length.filter(|&length| file.has_range_of_length(length)) {
                    let (texts, has_fragment) = &*matches;
                    secrets.extend(texts.iter().map(|text| decode_content(text, file.is_text)));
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
