//! Keeps redacted text that is still on disk, or in the spool, from being recorded again.
//!
//! The store no longer knows the text. `secrets` recovers it from the changed files, and `file`
//! finds its position in them. `quarantine` keeps it on disk where it may be part of a new value.

mod copies;
mod file;
mod quarantine;
mod quarantined_text;
mod remnants;
mod restored_text;
mod saved_files;
mod secrets;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use cdg_client::{Document, Replica};
use cdg_delta::{BlobId, REDACTION_PLACEHOLDER, list_redacted_parts, redact_blob};
use cdg_graph::DeltaId;

use self::file::{RedactedFile, Secrets, decode_content, edit_content, mask_occurrences};
pub use self::quarantine::Quarantine;
pub use self::restored_text::RestorableTexts;
use self::secrets::Evidence;
use super::Recorder;
use super::files::read_content;
use super::state::RecorderState;
use crate::allowed_texts::AllowedTexts;
use crate::disk::content::{FileChange, FileContent};
use crate::error::Result;
use crate::git_records::find_first_import;
use crate::layout::Layout;
use crate::renames::find_closest_sources;

/// A shorter text may be ordinary anywhere but at its redacted position.
const MIN_DISTINCTIVE_LENGTH: usize = 8;
const REDACTED_TEXT_REASON: &str = "it was edited while it held redacted text; \
    move it out of the directory, sync, and repeat the edit";

impl Recorder<'_> {
    /// Returns `changes` with placeholders for the text that is redacted at `base`, and without the
    /// files whose edits cannot be told from that text. `is_base_current` says that a checkout has
    /// applied all redactions, so that only a file which git has restored can hold the text.
    pub(super) fn mask_redacted_text(
        &mut self,
        base: &[DeltaId],
        is_base_current: bool,
        changes: &[FileChange],
        old_blobs: &BTreeMap<String, BlobId>,
        is_git: bool,
    ) -> Result<Vec<FileChange>> {
        let mut changes = changes.to_vec();
        // Git keeps the original of a file that it has written, so a checkout may erase that copy.
        if !is_git {
            self.quarantine_redacted_blobs(&mut changes, is_base_current, old_blobs)?;
        }
        let (mut changes, refused_paths) =
            self.mask_changes(base, is_base_current, &changes, old_blobs)?;
        if !is_base_current {
            self.quarantine_unrecorded_remnants(base, &mut changes)?;
        }
        let refusals = (refused_paths.into_iter()).map(|path| (path, REDACTED_TEXT_REASON));
        self.report_refusals(&Vec::from_iter(refusals))?;
        Ok(changes)
    }

    /// Returns whether the file at `path` may still have text on disk that is redacted in its base.
    pub(super) fn may_hold_redacted_text(&mut self, path: &str) -> Result<bool> {
        let (document, base) = (
            self.replica.get_document(),
            &self.state.get_shown_version(path),
        );
        let redaction_count = document.get_redaction_count();
        Ok(redaction_count > 0
            && (redaction_count != self.state.redaction_count
                || self.state.path_bases.contains_key(path))
            && document.find_file(base, path)?.is_some()
            && !document.list_redacted_pieces(base, path)?.is_empty())
    }

    /// Returns the content of `change` as it is compared with versions. With its redacted text, it
    /// could be closest to a version from before that text, which would then be recorded as new.
    pub(super) fn mask_for_comparison(
        &mut self,
        change: &FileChange,
    ) -> Result<Option<FileContent>> {
        if !self.may_hold_redacted_text(&change.path)? {
            return Ok(change.content.clone());
        }
        let base = self.state.get_shown_version(&change.path);
        let changes = std::slice::from_ref(change);
        match self
            .mask_changes(&base, false, changes, &BTreeMap::new())?
            .0
            .pop()
        {
            Some(masked) => Ok(masked.content),
            // The file keeps its base, at which it is refused.
            None => read_content(self.replica.get_document(), &base, &change.path),
        }
    }

    /// As [`Self::mask_redacted_text`], but returns the refused paths instead of reporting them.
    fn mask_changes(
        &mut self,
        base: &[DeltaId],
        is_base_current: bool,
        changes: &[FileChange],
        old_blobs: &BTreeMap<String, BlobId>,
    ) -> Result<(Vec<FileChange>, Vec<String>)> {
        let mut changes = changes.to_vec();
        let allowed = AllowedTexts::load(self.capture.get_layout())?;
        self.mask_restored_files(base, &mut changes, old_blobs, &allowed)?;
        let document = self.replica.get_document();
        let mut paths = BTreeSet::from_iter(changes.iter().map(|change| change.path.clone()));
        if !is_base_current {
            paths.extend((document.list_redacted_paths(base)?.iter()).map(ToString::to_string));
        }
        let mut files = BTreeMap::new();
        for path in paths {
            let file = RedactedFile::load(document, base, &path)?;
            let file = file
                .filter(|file| old_blobs.get(&path) != Some(&BlobId::compute(&file.content.bytes)));
            files.extend(file.map(|file| (path, file)));
        }
        if files.is_empty() {
            return Ok((changes, Vec::new()));
        }
        let evidence = Evidence {
            git_files: self.read_git_versions(base, &files.keys().cloned().collect())?,
            store: self.replica.get_store(),
            old_blobs,
        };
        let mut secrets = evidence.recover_secrets(&mut files, &changes)?;
        secrets.retain(|secret| !allowed.contains(String::from_iter(secret)));
        for (path, file) in &mut files {
            if is_base_current || self.state.quarantine.is_released(path) {
                file.mark_verified();
            }
        }
        let document = self.replica.get_document();
        mask_distinctive_secrets(document, base, &secrets, &mut changes)?;
        let refused_paths = mask_aligned_ranges(document, base, &files, &secrets, &mut changes)?;
        Ok((changes, refused_paths))
    }

    /// Masks the redacted text that git restores after its deletion, when `base` has no placeholders
    /// to align it with.
    fn mask_restored_files(
        &mut self,
        base: &[DeltaId],
        changes: &mut [FileChange],
        old_blobs: &BTreeMap<String, BlobId>,
        allowed: &AllowedTexts,
    ) -> Result<()> {
        let (store, document) = (
            self.replica.get_store().clone(),
            self.replica.get_document(),
        );
        let (digests, redacted_paths) = (
            store.read_erased_digests(),
            document.list_redacted_paths(base)?,
        );
        for change in changes {
            let Some(content) = change
                .content
                .as_mut()
                .filter(|content| content.as_text().is_some())
            else {
                continue;
            };
            let blob = BlobId::compute(&content.bytes);
            let mut ranges = store.list_blob_ranges(blob)?;
            ranges.retain(|range| {
                let parts = list_redacted_parts(&content.bytes, std::slice::from_ref(range));
                !parts.iter().any(|part| allowed.contains(part))
            });
            let ranges = Some(ranges).filter(|ranges| !ranges.is_empty());
            let masked_blob = ranges.and_then(|ranges| redact_blob(blob, &content.bytes, &ranges));
            let is_redacted =
                masked_blob.is_some() || redacted_paths.contains(&change.path.as_str().into());
            if !is_redacted || RedactedFile::load(document, base, &change.path)?.is_some() {
                continue;
            }
            // A text that is written into an up-to-date file is new, as in `mask_changes`.
            let old_content = read_content(document, base, &change.path)?;
            if old_content.is_some_and(|old| {
                old_blobs.get(&change.path) == Some(&BlobId::compute(&old.bytes))
            }) {
                continue;
            }
            if let Some(bytes) = masked_blob {
                content.bytes = bytes.into();
            }
            let texts = digests.find_texts(
                MIN_DISTINCTIVE_LENGTH,
                content.as_text().unwrap_or_default(),
            );
            let texts = texts.filter(|text| !allowed.contains(text));
            let secrets = texts.map(|text| text.chars().collect()).collect();
            mask_distinctive_secrets(document, base, &secrets, std::slice::from_mut(change))?;
        }
        Ok(())
    }

    /// Reads `paths` at `HEAD` and at the commit that the thread imported.
    fn read_git_versions(
        &mut self,
        base: &[DeltaId],
        paths: &BTreeSet<String>,
    ) -> Result<Vec<(String, FileContent)>> {
        let mut versions = Vec::new();
        let Some(repository) = self.capture.get_layout().open_repository() else {
            return Ok(versions);
        };
        let import = find_first_import(self.replica.get_document(), base)?;
        for revision in (import.iter().map(|(_, commit)| commit.as_str())).chain(["HEAD"]) {
            if let Some(commit) = repository.resolve_commit(revision)? {
                let files = repository.read_paths(&commit, paths)?.into_iter();
                versions.extend(files.filter_map(|(path, content)| Some((path, content?))));
            }
        }
        Ok(versions)
    }

    /// Applies the redactions that have arrived since the last checkout to the spooled inputs of calls.
    /// First it protects the characters that they must not erase, to which a spooled change is compared.
    pub(super) fn mask_spooled_events(&mut self) -> Result<()> {
        self.complete_quarantine_digests()?;
        if self.replica.get_document().get_redaction_count() == self.state.redaction_count {
            return Ok(());
        }
        self.protect_remnants()?;
        let (database, mut secrets) = (self.capture.get_database(), BTreeSet::new());
        let digests = self.replica.get_store().read_erased_digests();
        for text in database.list_event_texts()? {
            secrets.extend(
                digests
                    .find_texts(MIN_DISTINCTIVE_LENGTH, &text)
                    .map(str::to_owned),
            );
        }
        for open in &self.state.sessions.open_calls {
            if let Ok(message) = self.replica.get_document().get_message(open.message)
                && message.text.trim_matches(REDACTION_PLACEHOLDER).is_empty()
            {
                let input = database.read_call_input(open.nonce)?.text;
                secrets.extend(input.split_once('\n').map(|(_, input)| input.to_owned()));
            }
        }
        let allowed = AllowedTexts::load(self.capture.get_layout())?;
        secrets.retain(|secret| {
            !secret.trim_matches(REDACTION_PLACEHOLDER).is_empty() && !allowed.contains(secret)
        });
        // In this order, a text precedes its prefixes.
        (secrets.iter().rev())
            .try_for_each(|secret| database.redact_events(secret, false).map(drop))
    }

    /// Removes the digests of erased texts, if no directory of the repository can still hold one.
    /// Those of committed texts stay, because git can restore these at any time.
    pub(super) fn remove_unneeded_digests(&self) -> Result<()> {
        self.remove_expired_quarantine_digests()?;
        let digests = self.replica.get_store().read_erased_digests();
        if !digests.needs_review() {
            return Ok(());
        }
        let mut layouts = Vec::new();
        for layout in Layout::list_active(self.capture.get_layout().get_repository_directory())? {
            let is_updated = || -> Result<bool> {
                let store = layout.get_local_thread().open_store()?;
                let state = RecorderState::load(&store, &layout)?;
                Ok(state.redaction_count == store.get_redaction_count()?
                    && state.path_bases.is_empty())
            };
            // Damage to another directory must not fail the checkout of this one.
            if !is_updated().unwrap_or(true) {
                return Ok(());
            }
            layouts.push(layout);
        }
        match Result::<Vec<_>>::from_iter(layouts.iter().map(read_committed_files)) {
            Ok(contents) => Ok(digests.retain_matches(&contents.concat())?),
            // The digests stay until a later checkout can read those files.
            Err(_) => Ok(()),
        }
    }
}

/// Reads the redacted files of `layout` at `HEAD`, except the redacted blobs whose placeholders
/// the directory shows, which need no digest.
fn read_committed_files(layout: &Layout) -> Result<Vec<Bytes>> {
    let mut contents = Vec::new();
    if let Some(repository) = layout.open_repository()
        && let Some(commit) = repository.resolve_commit("HEAD")?
    {
        let store = layout.get_local_thread().open_store()?;
        let base = RecorderState::load(&store, layout)?.base;
        let mut replica = Replica::from_store(store.clone(), "")?;
        let paths = replica.get_document().list_redacted_paths(&base)?;
        let paths = BTreeSet::from_iter(paths.iter().map(ToString::to_string));
        for (path, content) in repository.read_paths(&commit, &paths)? {
            if let Some(FileContent { bytes, .. }) = content
                && (store.list_blob_ranges(BlobId::compute(&bytes))?.is_empty()
                    || RedactedFile::load(replica.get_document(), &base, &path)?.is_none())
            {
                contents.push(bytes);
            }
        }
    }
    Ok(contents)
}

/// Masks the long ones of `secrets` wherever they are, except on lines that the file had at `base`.
fn mask_distinctive_secrets(
    document: &mut Document,
    base: &[DeltaId],
    secrets: &Secrets,
    changes: &mut [FileChange],
) -> Result<()> {
    let secrets =
        Vec::from_iter((secrets.iter()).filter(|secret| secret.len() >= MIN_DISTINCTIVE_LENGTH));
    let is_line_end = |character: &char| *character == '\n';
    for FileChange { path, content } in changes.iter_mut().filter(|_| !secrets.is_empty()) {
        let Some(content) = content else {
            continue;
        };
        let old_content = read_content(document, base, path)?;
        let old_text = old_content.map_or_else(Vec::new, |old| decode_content(&old.bytes, true));
        let old_lines = BTreeSet::from_iter(old_text.split_inclusive(is_line_end));
        edit_content(content, true, |text| {
            let lines = text.split_inclusive(is_line_end);
            let is_new = Vec::from_iter(
                lines.flat_map(|line| std::iter::repeat_n(!old_lines.contains(line), line.len())),
            );
            for secret in secrets.iter().rev() {
                mask_occurrences(text, secret, |range| is_new[range].contains(&true));
            }
        });
    }
    Ok(())
}

/// Masks the ranges of `files` at their positions in `changes`. Removes the changes in which that is
/// impossible, and returns their paths.
fn mask_aligned_ranges(
    document: &mut Document,
    base: &[DeltaId],
    files: &BTreeMap<String, RedactedFile>,
    secrets: &Secrets,
    changes: &mut Vec<FileChange>,
) -> Result<Vec<String>> {
    let (mut removed, mut created) = (Vec::new(), Vec::new());
    for FileChange { path, content } in changes.iter_mut().filter(|_| !files.is_empty()) {
        let Some(content) = content else {
            removed.extend(
                files
                    .get(path)
                    .map(|file| (path.clone(), file.content.clone())),
            );
            continue;
        };
        let is_created = document.find_file(base, path)?.is_none();
        for (_, file) in files
            .iter()
            .filter(|(redacted_path, _)| is_created || *redacted_path == path)
        {
            edit_content(content, file.is_text, |new| {
                file.mask_equal_lines(new, secrets)
            });
        }
        created.extend(is_created.then(|| (path.clone(), content.clone())));
    }
    let mut old_paths = BTreeMap::new();
    for (path, content) in &created {
        // A file that is mostly redacted text resembles its old state only in its length.
        let has_equal_length =
            |(_, old): &&(String, FileContent)| old.bytes.len() == content.bytes.len();
        old_paths.extend(
            removed
                .iter()
                .find(has_equal_length)
                .map(|(old_path, _)| (path, old_path)),
        );
    }
    let renames = find_closest_sources(&Vec::from_iter(&removed), &Vec::from_iter(&created));
    old_paths.extend(
        renames
            .into_iter()
            .map(|(old, new)| (&created[new].0, &removed[old].0)),
    );
    let mut refused_paths = Vec::new();
    changes.retain_mut(|FileChange { path, content }| {
        let file = files.get(old_paths.get(&*path).copied().unwrap_or(path));
        let is_masked = file.zip(content.as_mut()).is_none_or(|(file, content)| {
            edit_content(content, file.is_text, |new| {
                file.mask_aligned_text(new, secrets)
            })
        });
        refused_paths.extend((!is_masked).then(|| path.clone()));
        is_masked
    });
    Ok(refused_paths)
}
