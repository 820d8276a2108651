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
        self.shared.contains(text.as_ref()) || self.local.contains(text.as_ref())
    }
}

impl Layout {
    /// Starts or ends the masking of `text` in the directories of this repository.
    pub fn set_text_allowed(&self, text: &str, is_allowed: bool) -> Result<()> {
        self.update_allowed_texts(|texts| match FINGERPRINT_TEXT_BYTES.contains(&text.len()) {
            true => texts.shared.set_allowed(text.as_bytes(), is_allowed),
            false => texts.local.set_allowed(text.as_bytes(), is_allowed),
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
