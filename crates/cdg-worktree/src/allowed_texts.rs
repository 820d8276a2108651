//! The redacted texts that `cdg redact --allow` has released. No directory masks them.
//!
//! `REPOSITORY/allowed/` has one file for each project.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use cdg_wire::{AllowedHashes, FINGERPRINT_TEXT_BYTES};
use serde::{Deserialize, Serialize};

use crate::error::{IoContext, Result};
use crate::layout::Layout;
use crate::state_files::replace_file;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct AllowedTexts {
    /// The cluster's last answer, with this repository's later commands applied.
    shared: AllowedHashes,
    /// The texts whose length the cluster's fingerprints do not cover.
    local: AllowedHashes,
    /// The texts that this repository has redacted again, and that the cluster may still allow.
    revoked: AllowedHashes,
}

fn get_path(layout: &Layout) -> PathBuf {
    let project = layout.get_thread().split('/').next().unwrap_or_default();
    let name = format!("{}.v1", cdg_delta::BlobId::compute(project.as_bytes()));
    layout.get_repository_directory().join("allowed").join(name)
}

impl AllowedTexts {
    pub(crate) fn load(layout: &Layout) -> Result<Self> {
        let path = get_path(layout);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Self::default()),
            result => postcard::from_bytes(&result.add_context("read", &path)?)
                .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
                .add_context("decode", &path),
        }
    }

    pub(crate) fn contains(&self, text: impl AsRef<[u8]>) -> bool {
        let text = text.as_ref();
        (self.shared.contains(text) || self.local.contains(text)) && !self.revoked.contains(text)
    }
}

impl Layout {
    /// Starts or ends the masking of `text` in the directories of this repository.
    pub fn set_text_allowed(&self, text: &str, is_allowed: bool) -> Result<()> {
        self.update_allowed_texts(|texts| {
            let hashes = match FINGERPRINT_TEXT_BYTES.contains(&text.len()) {
                true => &mut texts.shared,
                false => &mut texts.local,
            };
            // Only the hash of a text that was once allowed is kept, because a secret could be guessed from it.
            if is_allowed || hashes.contains(text.as_bytes()) {
                hashes.set_allowed(text.as_bytes(), is_allowed);
                texts.revoked.set_allowed(text.as_bytes(), !is_allowed);
            }
        })
    }

    /// Saves the texts that the cluster allows in the project of this directory.
    pub fn save_allowed_hashes(&self, hashes: AllowedHashes) -> Result<()> {
        self.update_allowed_texts(|texts| texts.shared = hashes)
    }

    fn update_allowed_texts(&self, update: impl FnOnce(&mut AllowedTexts)) -> Result<()> {
        let old = AllowedTexts::load(self)?;
        let mut new = old.clone();
        update(&mut new);
        if new == old {
            return Ok(());
        }
        let bytes = postcard::to_allocvec(&new).expect("hashes are serializable");
        replace_file(&get_path(self), &bytes)
    }
}
