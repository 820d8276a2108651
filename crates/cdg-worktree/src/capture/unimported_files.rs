//! The files of the thread's first commit that its import lacks, because a partial clone had not
//! fetched them. A checkout that has them records each one only when it changes.

use std::collections::BTreeMap;

use cdg_delta::{BlobId, ManifestEntry};

use super::Capture;
use crate::disk::content::{decode_mode, encode_mode};
use crate::disk::index::IndexEntry;
use crate::error::Result;

const UNIMPORTED_FILES_KEY: &str = "unimported_files";

impl Capture {
    pub fn save_unimported_files(&self, files: &[ManifestEntry]) -> Result<()> {
        let files = files
            .iter()
            .map(|file| (&*file.path, file.blob, encode_mode(file.mode)));
        self.database
            .set_value(UNIMPORTED_FILES_KEY, &Vec::from_iter(files))
    }

    /// Returns the index entry of each file's committed content.
    pub fn load_unimported_files(&self) -> Result<BTreeMap<String, IndexEntry>> {
        let files: Option<Vec<(String, BlobId, u32)>> =
            self.database.get_value(UNIMPORTED_FILES_KEY)?;
        let entries = files
            .into_iter()
            .flatten()
            .filter_map(|(path, blob, mode)| {
                let entry = IndexEntry {
                    is_forced: true,
                    ..IndexEntry::from_blob(blob, decode_mode(mode)?)
                };
                Some((path, entry))
            });
        Ok(entries.collect())
    }
}
