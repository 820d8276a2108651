//! Keeps stale saves recognizable after a person has edited the file with another program, such as `sed -i`.
//!
//! Such an edit looks like a save by an editor that has reloaded the file, and so drops the older bases.
//! The first and the last of them remain here, for a save that lacks that edit too.

use std::collections::BTreeMap;

use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

use super::attribution::Attribution;
use super::stale_saves::{self, format_conflict_key};
use super::{Origin, Recorder, read_content};
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::editor::{compute_buffer_digest, find_source_digest};
use crate::error::Result;
use crate::lineage::{decode_text, has_lines, lacks_change_and_later_edit};

/// Bounds the later changes of a file that are compared with its edited bases.
const MAX_CHANGE_COUNT: usize = 8;
/// Bounds `EditedBases::earlier_changes`.
const MAX_EARLIER_CHANGE_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
struct EditedBases {
    /// Latest first.
    bases: Vec<Frontier>,
    /// The version that the person has edited.
    version: Frontier,
    change_count: usize,
    /// The versions before and after the received changes that earlier edits followed, latest first.
    #[serde(default)]
    earlier_changes: Vec<[Frontier; 2]>,
}

fn format_key(path: &str) -> String {
    format!("edited_bases/{path}")
}

impl Recorder<'_> {
    /// Call this before recording a person's edit of `path` that no editor has reported.
    pub(super) fn retain_edited_bases(&self, path: &str) -> Result<()> {
        let database = self.capture.get_database();
        // The resolution of a conflict may take one side, as a stale save does.
        if (database.get_value::<Frontier>(&format_conflict_key(path))?).is_some() {
            return self.drop_edited_bases(path);
        }
        let older = self.load_older_bases(path)?;
        let mut bases = Vec::from_iter(older.last().into_iter().chain(older.first()).cloned());
        bases.dedup();
        let mut earlier_changes = Vec::new();
        if let Some(previous) = database.get_value::<EditedBases>(&format_key(path))? {
            let changes = (previous.bases.into_iter()).map(|base| [base, previous.version.clone()]);
            earlier_changes.extend(changes.chain(previous.earlier_changes));
            earlier_changes.truncate(MAX_EARLIER_CHANGE_COUNT);
        }
        let edited = EditedBases {
            earlier_changes,
            bases,
            version: self.state.get_base(path).clone(),
            change_count: 0,
        };
        database.set_value(&format_key(path), &edited)
    }

    pub(super) fn drop_edited_bases(&self, path: &str) -> Result<()> {
        let (database, key) = (self.capture.get_database(), format_key(path));
        match database.get_value::<EditedBases>(&key)? {
            Some(_) => database.remove_value(&key),
            None => Ok(()),
        }
    }

    /// Returns the edited base of `path` of which `saved` is an edit. `later_base` is the version at
    /// which it would be recorded otherwise, if that is not the file's current base.
    pub(super) fn find_edited_base(
        &mut self,
        path: &str,
        saved: &FileContent,
        later_base: Option<&Frontier>,
        attribution: &Attribution,
    ) -> Result<Option<Frontier>> {
        let (database, key) = (self.capture.get_database(), format_key(path));
        let Some(mut edited) = database.get_value::<EditedBases>(&key)? else {
            return Ok(None);
        };
        let saved_text = decode_text(saved);
        let source_digest = find_source_digest(self.capture.get_layout(), path, &saved_text);
        let base = later_base.unwrap_or(self.state.get_base(path)).clone();
        for older_base in &edited.bases {
            let versions = [older_base, &edited.version, &base];
            let Some([older, received, recorded]) = self.read_successive_texts(path, versions)?
            else {
                continue;
            };
            let texts = [&older, &recorded].map(decode_text);
            let is_stale = match &source_digest {
                Some(digest) => {
                    *digest == compute_buffer_digest(&texts[0])
                        && *digest != compute_buffer_digest(&texts[1])
                }
                None => {
                    has_lines(saved)
                        && !attribution.has_shell_call()
                        && lacks_change_and_later_edit([&older, &received, &recorded, saved])
                }
            };
            if !is_stale || attribution.has_informed_call(path, [&texts[0], &texts[1], &saved_text])
            {
                continue;
            }
            if source_digest.is_none()
                && let Some(base) = self.find_earlier_base(path, saved, older_base, &edited)?
            {
                return Ok(Some(base));
            }
            if source_digest.is_none()
                && later_base.is_none()
                && !self.state.path_bases.contains_key(path)
            {
                // If the process is killed after the next write, the save is stale by this base.
                database.set_value(&stale_saves::format_key(path), &[older_base])?;
                // People undo their own edits, so only the received change is kept.
                let (path, content) = (path.to_owned(), Some(received));
                let origin = Origin::Disk(attribution, &BTreeMap::new(), &BTreeMap::new());
                self.record_changes(vec![FileChange { path, content }], &origin, get_time_ms())?;
            }
            return Ok(Some(older_base.clone()));
        }
        edited.change_count += 1;
        match source_digest.is_some() || edited.change_count > MAX_CHANGE_COUNT {
            true => database.remove_value(&key)?,
            false => database.set_value(&key, &edited)?,
        }
        Ok(None)
    }

    /// Returns the version before those of `edited.earlier_changes` that `saved` lacks, together with the edit
    /// after each. `saved` must be known to be no later than `stale_base`.
    fn find_earlier_base(
        &mut self,
        path: &str,
        saved: &FileContent,
        stale_base: &Frontier,
        edited: &EditedBases,
    ) -> Result<Option<Frontier>> {
        let mut base = None;
        for [before, after] in &edited.earlier_changes {
            let versions = [before, after, base.unwrap_or(stale_base)];
            if let Some([older, received, recorded]) = self.read_successive_texts(path, versions)?
                && lacks_change_and_later_edit([&older, &received, &recorded, saved])
            {
                base = Some(before);
            }
        }
        Ok(base.cloned())
    }

    /// Returns `None` unless each of `versions` contains the previous one, and has the same text file at `path`.
    fn read_successive_texts(
        &mut self,
        path: &str,
        versions: [&Frontier; 3],
    ) -> Result<Option<[FileContent; 3]>> {
        let (document, mut contents) = (self.replica.get_document(), Vec::new());
        // A store that was rolled back may lack any of `versions`.
        for pair in versions.windows(2) {
            if !document.contains_version(pair[1], pair[0]).unwrap_or(false)
                || document.find_file(pair[0], path)?.map(|entry| entry.file)
                    != document.find_file(pair[1], path)?.map(|entry| entry.file)
            {
                return Ok(None);
            }
        }
        for version in versions {
            contents.extend(read_content(document, version, path)?.filter(has_lines));
        }
        Ok(contents.try_into().ok())
    }
}
