//! Searches imported and binary files for a text, in any common encoding.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::encodings::{
    convert_to_scalars, find_byte_ranges, has_compression_signature, list_encodings,
};
use cdg_delta::{BlobId, BlobRange, FileId};

use super::selection::Selection;
use super::{Occurrences, SearchGap, SearchedBlobs};
use crate::{Document, Error, Result, Source};

/// A file that has a blob in some version.
pub(super) struct BlobUse {
    file: FileId,
    /// The file's last path.
    path: Arc<str>,
    /// Whether the blob is the file's imported text.
    is_text: bool,
}

impl<S: Source> Document<S> {
    fn list_blob_uses(&mut self) -> Result<BTreeMap<BlobId, Vec<BlobUse>>> {
        self.check_out(&self.index.graph.get_frontier())?;
        let imports = self.tree.list_imported_files();
        let mut files = Vec::from_iter(
            imports.map(|(file, entry)| (entry.blob, file, entry.scalar_count.is_some())),
        );
        for record in self.index.files.list_records() {
            let blobs = record.blob.list_values().flatten();
            files.extend(blobs.map(|&blob| (blob, record.id, false)));
        }
        let mut uses = BTreeMap::<_, Vec<_>>::new();
        for (blob, file, is_text) in files {
            let state = self.tree.find_last_state(file, &self.index);
            let path = state.map_or_else(|| file.to_string().into(), |state| state.entry.path);
            uses.entry(blob).or_default().push(BlobUse {
                file,
                path,
                is_text,
            });
        }
        Ok(uses)
    }

    /// Adds to `occurrences` those of `ranges` that are in a blob of this thread. Threads share blobs,
    /// so a search no longer finds the ranges that another thread has erased.
    pub fn add_shared_ranges(
        &mut self,
        ranges: &BTreeSet<BlobRange>,
        occurrences: &mut Occurrences,
    ) -> Result<()> {
        if ranges.is_empty() {
            return Ok(());
        }
        let uses = self.list_blob_uses()?;
        for range in ranges {
            for blob_use in uses.get(&range.blob).into_iter().flatten() {
                occurrences.paths.insert(blob_use.path.clone());
                occurrences.redaction.blob_ranges.push(*range);
            }
        }
        occurrences.redaction.blob_ranges.sort_unstable();
        occurrences.redaction.blob_ranges.dedup();
        Ok(())
    }

    /// Calls `visit` with each blob outside `skipped_blobs`, its content and its files.
    pub(super) fn visit_blobs(
        &mut self,
        skipped_blobs: &SearchedBlobs,
        occurrences: &mut Occurrences,
        mut visit: impl FnMut(BlobId, &[u8], &[BlobUse], &mut Occurrences),
    ) -> Result<()> {
        for (blob, uses) in self.list_blob_uses()? {
            let mut is_compressed = skipped_blobs.get(&blob).copied();
            if is_compressed.is_none() {
                let content = match self.loader.read_blob(&self.index, blob) {
                    Err(Error::MissingBlob(_)) => {
                        let paths = uses.into_iter().map(|blob_use| blob_use.path);
                        occurrences
                            .gaps
                            .extend(paths.map(SearchGap::MissingContent));
                        continue;
                    }
                    result => result?.unwrap_or_default(),
                };
                visit(blob, &content, &uses, occurrences);
                let has_signature = has_compression_signature(&content);
                occurrences.searched_blobs.insert(blob, has_signature);
                is_compressed = Some(has_signature);
            }
            if is_compressed == Some(true) {
                let binary_uses = uses.into_iter().filter(|blob_use| !blob_use.is_text);
                (occurrences.gaps)
                    .extend(binary_uses.map(|blob_use| SearchGap::CompressedFile(blob_use.path)));
            }
        }
        Ok(())
    }

    /// Adds imported text to `selection`, and binary content to `occurrences`.
    pub(super) fn search_blobs(
        &mut self,
        pattern: &str,
        skipped_blobs: &SearchedBlobs,
        selection: &mut Selection,
        occurrences: &mut Occurrences,
    ) -> Result<()> {
        let (patterns, mut binary_matches) = (list_encodings(pattern), Vec::new());
        self.visit_blobs(
            skipped_blobs,
            occurrences,
            |blob, content, uses, occurrences| {
                let ranges = find_byte_ranges(content, &patterns);
                for blob_use in uses.iter().filter(|_| !ranges.is_empty()) {
                    if blob_use.is_text
                        && let Ok(text) = str::from_utf8(content)
                    {
                        convert_to_scalars(text, ranges.clone())
                            .for_each(|range| selection.add_range((blob_use.file, None), range));
                        continue;
                    }
                    occurrences.paths.insert(blob_use.path.clone());
                    binary_matches.push(BinaryRanges::new(blob, content, ranges.clone()));
                }
            },
        )?;
        for ranges in binary_matches {
            (occurrences.redaction.blob_ranges).extend(self.select_blob_ranges(ranges)?);
        }
        Ok(())
    }

    /// All ranges of one blob must have one unit, because each kind of erasure moves the offsets of the
    /// other. Imported text and the host count the scalars of UTF-8, so a first range does too.
    pub(super) fn select_blob_ranges(&mut self, ranges: BinaryRanges) -> Result<Vec<BlobRange>> {
        let blob = ranges.blob;
        let mut erased = self.loader.source.list_blob_ranges(blob)?;
        erased.extend(
            self.index
                .redactions
                .blob_ranges
                .get(&blob)
                .into_iter()
                .flatten(),
        );
        let is_text = match erased.is_empty() {
            true => !ranges.is_ascii,
            false => erased.iter().any(|range| range.is_text),
        };
        let (is_text, ranges) = match ranges.scalars.filter(|_| is_text) {
            Some(scalars) => (true, scalars),
            None => (false, ranges.bytes),
        };
        Ok(Vec::from_iter(ranges.into_iter().map(|range| BlobRange {
            blob,
            is_text,
            offset: range.start,
            length: range.len() as u32,
        })))
    }
}

/// Parts of the current content of a binary file, in both units.
pub(super) struct BinaryRanges {
    blob: BlobId,
    is_ascii: bool,
    bytes: Vec<Range<u32>>,
    /// `None` unless the content is UTF-8.
    scalars: Option<Vec<Range<u32>>>,
}

impl BinaryRanges {
    /// `ranges` are sorted ranges of the bytes of `content`.
    pub fn new(blob: BlobId, content: &[u8], ranges: Vec<Range<usize>>) -> Self {
        Self {
            blob,
            is_ascii: content.is_ascii(),
            bytes: Vec::from_iter(
                ranges
                    .iter()
                    .map(|range| range.start as u32..range.end as u32),
            ),
            scalars: (str::from_utf8(content).ok())
                .map(|text| convert_to_scalars(text, ranges).collect()),
        }
    }
}
