//! Maintains the [digests of quarantined text](crate::quarantine_digests), and masks its copies.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::ops::Range;

use cdg_client::find_digest_matches;
use cdg_graph::DeltaId;

use super::remnants::RemnantText;
use crate::disk::content::FileContent;
use crate::error::{IoContext, Result};
use crate::layout::Layout;
use crate::quarantine_digests::{DigestFile, QuarantineDigests, mask_byte_ranges};
use crate::record::Recorder;
use crate::record::files::read_content;
use crate::record::state::RecorderState;

/// Lists the byte ranges of the lines of `text` that `old_text` lacks.
fn list_new_lines(old_text: &str, text: &str) -> Vec<Range<usize>> {
    let (old_lines, mut end) = (BTreeSet::from_iter(old_text.lines()), 0);
    let select_range = |line: &str| {
        end += line.len();
        (!old_lines.contains(line.trim_end_matches(['\r', '\n']))).then(|| end - line.len()..end)
    };
    text.split_inclusive('\n')
        .filter_map(select_range)
        .collect()
}

/// Reads the files that the directories of the repository quarantine, except the discarded ones.
fn read_quarantined_files(layout: &Layout) -> Result<Vec<Vec<u8>>> {
    let mut contents = Vec::new();
    for layout in Layout::list_active(layout.get_repository_directory())? {
        let state = RecorderState::load(&layout.get_local_thread().open_store()?, &layout)?;
        for path in state.quarantine.list_active_paths() {
            match fs::read(layout.get_root().join(path)) {
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::IsADirectory
                    ) => {}
                result => contents.push(result.add_context("read", path)?),
            }
        }
    }
    Ok(contents)
}

impl Recorder<'_> {
    /// Saves the digests of the erased characters in `text`, a state of the file at `path`. If their
    /// position is unknown, they are the fragments of an erased text, or else all unrecorded lines.
    pub(super) fn save_quarantine_digests(
        &mut self,
        path: &str,
        text: &str,
        remnants: Option<&RemnantText>,
    ) -> Result<()> {
        let characters = Vec::from_iter(text.chars());
        let version = self.state.get_shown_version(path);
        let mut ranges = match remnants.and_then(|remnants| remnants.locate_ranges(&characters)) {
            Some(ranges) => {
                let offsets = text.char_indices().map(|(offset, _)| offset);
                let offsets = Vec::from_iter(offsets.chain([text.len()]));
                Vec::from_iter(
                    (ranges.iter()).map(|range| offsets[range.start]..offsets[range.end]),
                )
            }
            None => {
                let fragments = self
                    .replica
                    .get_store()
                    .read_erased_digests()
                    .into_fragments();
                let matches = find_digest_matches(&fragments, text.as_bytes());
                Vec::from_iter(matches.into_iter().map(|(_, range)| range))
            }
        };
        let document = self.replica.get_document();
        if ranges.is_empty() {
            let old = read_content(document, &version, path)?;
            ranges = list_new_lines(
                old.as_ref().and_then(FileContent::as_text).unwrap_or(""),
                text,
            );
        }
        self.save_range_digests(path, text, &ranges)
    }

    /// Saves the digests of the byte `ranges` of `text`, apart from those that a recorded file has.
    pub(super) fn save_range_digests(
        &mut self,
        path: &str,
        text: &str,
        ranges: &[Range<usize>],
    ) -> Result<()> {
        let version = self.state.get_shown_version(path);
        let mut digests = DigestFile::compute(self.capture.get_layout(), text, ranges);
        self.visit_recorded_files(&version, |content| digests.remove_matches(content))?;
        digests.save()
    }

    /// Skips an unreadable file, so that the digests of its text stay, which only masks more.
    fn visit_recorded_files(
        &mut self,
        version: &[DeltaId],
        mut visit: impl FnMut(&[u8]),
    ) -> Result<()> {
        let document = self.replica.get_document();
        for file in document.list_files(version)? {
            if let Ok(Some(content)) = read_content(document, version, &file.path) {
                visit(&content.bytes);
            }
        }
        Ok(())
    }

    /// Loads the digests that messages are masked with. Until a checkout has applied a redaction, or
    /// after git has restored its text, a message may precede the change that quarantines its text.
    pub(in crate::record) fn load_message_digests(&mut self) -> Result<QuarantineDigests> {
        let mut digests = QuarantineDigests::load(self.capture.get_layout())?;
        if self.replica.get_document().get_redaction_count() != self.state.redaction_count {
            let erased_digests = self.replica.get_store().read_erased_digests();
            digests.add_pending_fragments(erased_digests.into_fragments());
        }
        if self.replica.get_document().get_redaction_count() > 0 {
            self.add_restored_texts(&mut digests)?;
        }
        Ok(digests)
    }

    /// Removes the pending fragments of `digests` that a recorded file has. It reads every file.
    pub(in crate::record) fn check_pending_fragments(
        &mut self,
        digests: &mut QuarantineDigests,
    ) -> Result<()> {
        let base = self.state.base.clone();
        self.visit_recorded_files(&base, |content| digests.remove_pending_matches(content))?;
        digests.mark_pending_checked();
        Ok(())
    }

    /// Masks the quarantined text in `content` that the recorded file at `path` lacks. Returns whether
    /// there is any, and `None` in place of a binary content that has some.
    pub(super) fn mask_quarantined_copies(
        &mut self,
        digests: &QuarantineDigests,
        path: &str,
        content: FileContent,
    ) -> Result<(bool, Option<FileContent>)> {
        let mut ranges = digests.find_ranges(&content.bytes);
        if !ranges.is_empty()
            && let Some(FileContent { bytes, .. }) = self.read_recorded_content(path)?
        {
            let old_ranges = digests.find_ranges(&bytes).into_iter();
            let recorded_parts = BTreeSet::from_iter(old_ranges.map(|range| &bytes[range]));
            ranges.retain(|range| !recorded_parts.contains(&content.bytes[range.clone()]));
        }
        if ranges.is_empty() {
            return Ok((false, Some(content)));
        }
        let masked = content.as_mergeable_text().map(|text| FileContent {
            mode: content.mode,
            bytes: mask_byte_ranges(text, &ranges).into(),
        });
        Ok((true, masked))
    }

    /// Removes the digests of the fragments in `contents`, which `cdg restore` discards.
    pub(super) fn remove_quarantine_fragments(&self, contents: &[impl AsRef<[u8]>]) -> Result<()> {
        let layout = self.capture.get_layout();
        QuarantineDigests::load(layout)?
            .remove_fragments(contents, &read_quarantined_files(layout)?)
    }

    pub(super) fn remove_expired_quarantine_digests(&self) -> Result<()> {
        let layout = self.capture.get_layout();
        let digests = QuarantineDigests::load(layout)?;
        match digests
            .has_expired_files()
            .then(|| read_quarantined_files(layout))
        {
            Some(Ok(contents)) => digests.remove_expired_digests(&contents),
            // Damage to another directory must not fail this checkout. The digests stay.
            Some(Err(_)) | None => Ok(()),
        }
    }
}
