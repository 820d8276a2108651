//! Keeps redacted text on disk, and out of the thread, where it may be part of a user's new value.
//!
//! `A-B` becomes `A-C` both when the password `B` is rotated, and when the password `A` gets a new host.
//! If the redaction of `A-B` did not see that edit, nothing tells whether `A` is secret. Likewise, a
//! redacted binary file that returns is either a repair or a returning secret. Such a file is quarantined:
//!
//! - No checkout overwrites those characters. It writes the other changes if their lines are intact.
//! - No change records them. It gets placeholders if their lines are intact, and is otherwise dropped.
//!
//! Only `cdg add` or `cdg restore` ends the quarantine. Characters that have left the disk can return, as
//! from a stash or an editor's undo, so a file that equals its recorded content is merely not listed.
//! Copies of the characters in other files and in messages are found by their digests, and masked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_client::find_digest_matches;
use cdg_core::{Remnant, Unit};
use cdg_delta::{BlobId, REDACTION_PLACEHOLDER};
use cdg_graph::{DeltaId, Frontier};
use serde::{Deserialize, Serialize};

use super::file::RedactedFile;
use super::remnants::{RemnantText, has_only_placeholders};
use crate::capture::index_editor::IndexEditor;
use crate::clock::get_time_ms;
use crate::disk::content::{FileChange, FileContent};
use crate::disk::index::IndexEntry;
use crate::disk::{is_within_path, split_path};
use crate::error::{IoContext, Result};
use crate::layout::LeaseKind;
use crate::quarantine_digests::QuarantineDigests;
use crate::record::Recorder;
use crate::record::files::read_content;
use crate::renames::ProvenMoves;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Phase {
    Active,
    /// `cdg add` is recording the file.
    Released,
    /// `cdg restore` has allowed a checkout to overwrite the file.
    Discarded,
}

/// The quarantined files of one directory.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Quarantine {
    phases: BTreeMap<String, Phase>,
    /// For each path of `phases`, how many characters its remnants had when their digests were saved.
    remnant_lengths: BTreeMap<String, usize>,
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.phases.is_empty()
    }

    pub fn is_released(&self, path: &str) -> bool {
        self.phases.get(path) == Some(&Phase::Released)
    }

    pub fn list_paths(&self) -> Vec<String> {
        self.phases.keys().cloned().collect()
    }

    pub fn list_active_paths(&self) -> impl Iterator<Item = &str> {
        let phases = self.phases.iter();
        phases.filter_map(|(path, phase)| (*phase == Phase::Active).then_some(path.as_str()))
    }
}

/// What a checkout does with the quarantined files.
#[derive(Default)]
pub struct QuarantinedWrites {
    /// The content of the target, with the quarantined characters in place of their placeholders.
    pub contents: BTreeMap<String, FileContent>,
    pub blocked_paths: BTreeSet<String>,
}

fn decode_text(content: &FileContent) -> Option<Vec<char>> {
    Some(content.as_mergeable_text()?.chars().collect())
}

pub(super) fn list_lines(content: Option<&FileContent>) -> BTreeSet<&str> {
    let text = content.and_then(FileContent::as_mergeable_text);
    text.into_iter().flat_map(str::lines).collect()
}

/// Returns whether `content` lacks a line of `recorded` that has a placeholder.
pub(super) fn has_edited_redaction(recorded: &FileContent, content: Option<&FileContent>) -> bool {
    let lines = list_lines(content);
    (list_lines(Some(recorded)).iter())
        .any(|line| line.contains(REDACTION_PLACEHOLDER) && !lines.contains(line))
}

fn encode_text(content: &FileContent, text: &[char]) -> FileContent {
    FileContent {
        mode: content.mode,
        bytes: String::from_iter(text).into(),
    }
}

fn mask_ranges(content: &FileContent, mut text: Vec<char>, ranges: &[Range<usize>]) -> FileContent {
    for range in ranges {
        text[range.clone()].fill(REDACTION_PLACEHOLDER);
    }
    encode_text(content, &text)
}

/// A recorded file, with the remnants of the user's edits and of all edits in this directory.
struct RecordedFile {
    content: FileContent,
    remnants: Vec<Remnant>,
}

impl RecordedFile {
    fn select_remnants(&self, is_selected: impl Fn(&Remnant) -> bool) -> RemnantText {
        let remnants = self.remnants.iter().filter(|remnant| is_selected(remnant));
        let ranges = remnants.flat_map(|remnant| remnant.ranges.iter().cloned());
        RemnantText::new(self.content.as_text().unwrap_or_default(), ranges)
    }

    /// Returns `content` without the quarantined characters, if their position is known.
    fn mask_content(&self, content: &FileContent) -> Option<FileContent> {
        if content.bytes == self.content.bytes {
            return Some(content.clone());
        }
        let (text, recorded) = (decode_text(content)?, self.select_remnants(|_| true));
        match recorded.locate_ranges(&text) {
            Some(ranges) => Some(mask_ranges(content, text, &ranges)),
            None => recorded.contains_lines(&text).then(|| content.clone()),
        }
    }

    /// Returns `target` with the quarantined characters of `disk`, if that loses nothing of `disk`.
    fn unmask_content(&self, disk: &FileContent, target: &FileContent) -> Option<FileContent> {
        let (disk_text, mut text) = (decode_text(disk)?, decode_text(target)?);
        let recorded = self.select_remnants(|_| true);
        let (sources, ranges) = (
            recorded.locate_ranges(&disk_text)?,
            recorded.locate_ranges(&text)?,
        );
        if !recorded.matches_text(&disk_text) || !has_only_placeholders(&text, &ranges) {
            return None;
        }
        for (range, source) in ranges.into_iter().zip(sources) {
            text[range].copy_from_slice(&disk_text[source]);
        }
        Some(encode_text(target, &text))
    }
}

impl Recorder<'_> {
    pub(super) fn read_recorded_content(&mut self, path: &str) -> Result<Option<FileContent>> {
        let version = self.state.get_shown_version(path);
        read_content(self.replica.get_document(), &version, path)
    }

    fn load_recorded_file(&mut self, path: &str) -> Result<Option<RecordedFile>> {
        let version = &self.state.get_shown_version(path);
        let Some(content) = read_content(self.replica.get_document(), version, path)? else {
            return Ok(None);
        };
        let mut remnants = self.replica.get_document().list_remnants(version, path)?;
        for remnant in &mut remnants {
            for (author, branch, delta) in std::mem::take(&mut remnant.editors) {
                if *author == *self.author || self.has_written_delta(delta)? {
                    remnant.editors.insert((author, branch, delta));
                }
            }
        }
        remnants.retain(|remnant| !remnant.editors.is_empty());
        Ok(Some(RecordedFile { content, remnants }))
    }

    /// Reads the file at `path` in the form in which it is recorded, if git can convert it.
    pub(super) fn read_disk_content(&self, path: &str) -> Result<Option<FileContent>> {
        let root = self.capture.get_layout().get_root();
        if !root.try_exists().add_context("read", root)? {
            return Ok(None);
        }
        let Some((directory, metadata)) = self.capture.open_root()?.find_file(path) else {
            return Ok(None);
        };
        let content =
            (directory.read_file(split_path(path).1, &metadata)).add_context("read", path)?;
        let cleaned = self.capture.clean_content(path, content.clone())?;
        Ok(Some(cleaned.unwrap_or(content)))
    }

    /// Returns whether the file at `path` has other bytes than the recorded one. A file that is
    /// missing on both sides has none.
    fn differs_from_recorded(&mut self, path: &str) -> Result<bool> {
        let contents = [
            self.read_disk_content(path)?,
            self.read_recorded_content(path)?,
        ];
        let [disk, recorded] = contents.map(|content| content.map(|content| content.bytes));
        Ok(disk != recorded)
    }

    fn set_phase(&mut self, path: &str, phase: Option<Phase>) -> Result<()> {
        if self.state.quarantine.phases.get(path) == phase.as_ref() {
            return Ok(());
        }
        self.update_state(|state| match phase {
            Some(phase) => drop(state.quarantine.phases.insert(path.to_owned(), phase)),
            None => {
                state.quarantine.phases.remove(path);
                state.quarantine.remnant_lengths.remove(path);
            }
        })
    }

    /// Quarantines the file at `path`, whose `disk_text` has the characters of `remnants`.
    fn quarantine_remnants(
        &mut self,
        path: &str,
        disk_text: &str,
        remnants: &RemnantText,
    ) -> Result<()> {
        let length = remnants.get_ranges().iter().map(Range::len).sum();
        let saved_length = self.state.quarantine.remnant_lengths.get(path).copied();
        if saved_length >= Some(length) {
            return Ok(());
        }
        if length > 0 {
            self.save_quarantine_digests(path, disk_text, Some(remnants))?;
        }
        self.update_state(|state| {
            (state.quarantine.phases.entry(path.to_owned())).or_insert(Phase::Active);
            (state.quarantine.remnant_lengths).insert(path.to_owned(), length);
        })
    }

    /// Saves the digests of each file that was quarantined without them, as by an earlier version.
    pub(super) fn complete_quarantine_digests(&mut self) -> Result<()> {
        let quarantine = &self.state.quarantine;
        let paths = (quarantine.list_active_paths())
            .filter(|path| !quarantine.remnant_lengths.contains_key(*path));
        for path in Vec::from_iter(paths.map(str::to_owned)) {
            let remnants = match self.load_recorded_file(&path)? {
                Some(file) => file.select_remnants(|_| true),
                None => RemnantText::new("", []),
            };
            let disk = self.read_disk_content(&path)?;
            let text = disk.as_ref().and_then(FileContent::as_mergeable_text);
            self.quarantine_remnants(&path, text.unwrap_or_default(), &remnants)?;
        }
        Ok(())
    }

    /// Keeps the redactions since the last checkout out of this directory's replacements. It records
    /// a short remnant again, as a search would have kept it, and quarantines the file of any other.
    pub(super) fn protect_remnants(&mut self) -> Result<()> {
        let document = self.replica.get_document();
        if document.get_redaction_count() == self.state.redaction_count {
            return Ok(());
        }
        let mut paths = BTreeSet::from_iter(self.state.path_bases.keys().cloned());
        paths.extend((self.state.holds.iter()).flat_map(|hold| hold.paths.iter().cloned()));
        let edited_paths = document.list_edited_redacted_paths(&self.state.base)?;
        paths.extend(edited_paths.iter().map(ToString::to_string));
        for path in &paths {
            let Some(file) = self.load_recorded_file(path)? else {
                continue;
            };
            if file.remnants.is_empty() {
                continue;
            }
            let disk = self.read_disk_content(path)?;
            let disk_text = disk.as_ref().and_then(decode_text).unwrap_or_default();
            // Two directories that recorded the same characters would duplicate them.
            let branch = self.replica.get_branch().to_owned();
            let is_writable = !self.state.branches.is_deferred()
                && self.state.get_shown_version(path) == self.state.base;
            let is_repairable = |remnant: &Remnant| {
                let is_on_branch = (remnant.editors.iter()).any(|(_, name, _)| **name == *branch);
                is_writable && remnant.is_short && is_on_branch
            };
            let (short, other) = (
                file.select_remnants(is_repairable),
                file.select_remnants(|remnant| !is_repairable(remnant)),
            );
            let is_quarantined = match other.locate_ranges(&disk_text) {
                Some(ranges) => !has_only_placeholders(&disk_text, &ranges),
                None => !other.get_ranges().is_empty(),
            };
            if is_quarantined {
                self.quarantine_remnants(path, &String::from_iter(&disk_text), &other)?;
            }
            self.record_remnants(path, &short, &disk_text)?;
        }
        Ok(())
    }

    /// Replaces the ranges of `recorded` in the file at `path` by their characters in `disk_text`.
    fn record_remnants(
        &mut self,
        path: &str,
        recorded: &RemnantText,
        disk_text: &[char],
    ) -> Result<()> {
        let sources = recorded.locate_ranges(disk_text).unwrap_or_default();
        let ranges = (recorded.get_ranges().iter().zip(sources))
            .filter(|(_, source)| !has_only_placeholders(disk_text, std::slice::from_ref(source)));
        let splices = Vec::from_iter(ranges.map(|(range, source)| {
            let text = String::from_iter(&disk_text[source]);
            (range.start as u64, range.len() as u64, text)
        }));
        if splices.is_empty() {
            return Ok(());
        }
        self.write_at_base(get_time_ms(), |transaction, state| {
            transaction.edit_file(path, &splices, Unit::Scalar)?;
            state.branches.has_edits = true;
            Ok(())
        })
    }

    /// Returns `changes` with placeholders for the quarantined characters, and without the files in
    /// which those may have any position. A file that receives such characters is quarantined too.
    pub(in crate::record) fn mask_quarantined_text(
        &mut self,
        changes: Vec<FileChange>,
        moves: &ProvenMoves,
        is_git: bool,
    ) -> Result<Vec<FileChange>> {
        self.end_completed_discards()?;
        let mut files = BTreeMap::new();
        for path in self.state.quarantine.list_paths() {
            if !self.state.quarantine.is_released(&path)
                && changes.iter().any(|change| change.path == path)
            {
                let file = self.load_recorded_file(&path)?;
                files.insert(path, file);
            }
        }
        let old_paths = self.find_quarantined_moves(&files, &changes, moves, is_git)?;
        let digests = QuarantineDigests::load(self.capture.get_layout())?;
        let mut masked_changes = Vec::new();
        for FileChange { path, mut content } in changes {
            if let Some(file) = files.get(old_paths.get(&path).unwrap_or(&path))
                && let Some(new) = &content
            {
                self.set_phase(&path, Some(Phase::Active))?;
                content = file.as_ref().and_then(|file| file.mask_content(new));
                if content.is_none() {
                    continue;
                }
            }
            if let Some(new) = content.take_if(|_| !self.state.quarantine.is_released(&path)) {
                let has_copy;
                (has_copy, content) = self.mask_quarantined_copies(&digests, &path, new)?;
                if has_copy {
                    self.set_phase(&path, Some(Phase::Active))?;
                }
                if content.is_none() {
                    continue;
                }
            }
            masked_changes.push(FileChange { path, content });
        }
        Ok(masked_changes)
    }

    /// Ends the quarantine of each discarded file that a checkout has overwritten, and so moved to the base.
    pub fn end_completed_discards(&mut self) -> Result<()> {
        for (path, phase) in self.state.quarantine.phases.clone() {
            if phase == Phase::Discarded && !self.state.path_bases.contains_key(&path) {
                self.set_phase(&path, None)?;
            }
        }
        Ok(())
    }

    /// Returns, by their new paths, the old path of each of `files` that `changes` may move. If one is
    /// removed and nothing shows where it went, every new file may be that one, unless git wrote it.
    fn find_quarantined_moves(
        &mut self,
        files: &BTreeMap<String, Option<RecordedFile>>,
        changes: &[FileChange],
        moves: &ProvenMoves,
        is_git: bool,
    ) -> Result<BTreeMap<String, String>> {
        let mut old_paths = moves.old_paths.clone();
        old_paths.retain(|_, old_path| files.contains_key(old_path));
        let is_lost = |change: &&FileChange| {
            change.content.is_none()
                && files.contains_key(&change.path)
                && !old_paths.values().any(|old_path| *old_path == change.path)
        };
        if let Some(removal) = changes.iter().find(is_lost).filter(|_| !is_git) {
            for FileChange { path, content } in changes {
                if content.is_some()
                    && !moves.old_paths.contains_key(path)
                    && self.read_recorded_content(path)?.is_none()
                {
                    old_paths.insert(path.clone(), removal.path.clone());
                }
            }
        }
        Ok(old_paths)
    }

    /// Quarantines, and removes from the masked `changes`, each file with a part of an erased text on a
    /// new line, if one of its redacted lines at `base` has changed. That edit was not yet recorded when
    /// the redaction arrived, so the thread has no remnant of it.
    pub(super) fn quarantine_unrecorded_remnants(
        &mut self,
        base: &[DeltaId],
        changes: &mut Vec<FileChange>,
    ) -> Result<()> {
        let (mut recorded_contents, mut has_edited_line) = (Vec::new(), false);
        for FileChange { path, content } in &*changes {
            let Some(file) = RedactedFile::load(self.replica.get_document(), base, path)? else {
                continue;
            };
            has_edited_line |= has_edited_redaction(&file.content, content.as_ref());
            recorded_contents.push(file.content);
        }
        if !has_edited_line {
            return Ok(());
        }
        // A moved file has the lines of another path.
        let redacted_lines =
            BTreeSet::from_iter((recorded_contents.iter()).flat_map(|old| list_lines(Some(old))));
        let fragments = self
            .replica
            .get_store()
            .read_erased_digests()
            .into_fragments();
        for change in std::mem::take(changes) {
            let old = read_content(self.replica.get_document(), base, &change.path)?;
            let lines = &(&list_lines(change.content.as_ref()) - &list_lines(old.as_ref()))
                - &redacted_lines;
            let text = Vec::from_iter(lines).join("\n");
            if !self.state.quarantine.is_released(&change.path)
                && !find_digest_matches(&fragments, text.as_bytes()).is_empty()
            {
                self.save_quarantine_digests(&change.path, &text, None)?;
                self.set_phase(&change.path, Some(Phase::Active))?;
            } else {
                changes.push(change);
            }
        }
        Ok(())
    }

    /// Quarantines each binary file of `changes` that is the original of a redacted blob. The store
    /// gives it placeholders. One that is erased as a whole leaves `changes`, as it would be empty.
    pub(super) fn quarantine_redacted_blobs(
        &mut self,
        changes: &mut Vec<FileChange>,
        is_base_current: bool,
        old_blobs: &BTreeMap<String, BlobId>,
    ) -> Result<()> {
        let store = self.replica.get_store().clone();
        for change in std::mem::take(changes) {
            let content = change.content.as_ref();
            let binary = content.filter(|content| content.as_mergeable_text().is_none());
            if let Some(blob) = binary.map(|content| BlobId::compute(&content.bytes))
                // The file has not returned if the redaction has yet to reach it.
                && (is_base_current || !old_blobs.values().any(|old_blob| *old_blob == blob))
            {
                let is_erased = store.is_blob_redacted(blob)?;
                if is_erased || !store.list_blob_ranges(blob)?.is_empty() {
                    self.set_phase(&change.path, Some(Phase::Active))?;
                }
                if is_erased {
                    continue;
                }
            }
            changes.push(change);
        }
        Ok(())
    }

    /// Decides how a checkout of `target` treats the quarantined files among `paths`.
    pub(in crate::record) fn plan_quarantined_writes(
        &mut self,
        target: &Frontier,
        paths: &BTreeSet<String>,
    ) -> Result<QuarantinedWrites> {
        self.protect_remnants()?;
        let mut writes = QuarantinedWrites::default();
        for path in self.list_quarantined_paths()? {
            if !paths.contains(&path) || self.state.quarantine.phases[&path] == Phase::Discarded {
                continue;
            }
            let entry = IndexEditor::new(self.capture.get_database()).get_entry(&path)?;
            // A checkout replaces only a file that matches its entry, so that one must be read.
            let disk = (self.read_disk_content(&path)?).filter(|disk| {
                entry.is_some_and(|entry| entry.blob == BlobId::compute(&disk.bytes))
            });
            let (file, new) = (
                self.load_recorded_file(&path)?,
                read_content(self.replica.get_document(), target, &path)?,
            );
            let content = disk
                .zip(new)
                .and_then(|(disk, new)| match disk.bytes == new.bytes {
                    true => Some(new),
                    false => file?.unmask_content(&disk, &new),
                });
            match content {
                Some(content) => drop(writes.contents.insert(path, content)),
                None => drop(writes.blocked_paths.insert(path)),
            }
        }
        Ok(writes)
    }

    /// Lists the quarantined files that differ from the recorded ones, and ends the quarantine of each
    /// that a checkout has overwritten.
    pub fn list_quarantined_paths(&mut self) -> Result<Vec<String>> {
        let mut paths = Vec::new();
        for path in self.state.quarantine.list_paths() {
            if self.differs_from_recorded(&path)? {
                paths.extend(self.read_disk_content(&path)?.map(|_| path));
            } else if self.state.quarantine.phases[&path] == Phase::Discarded {
                self.set_phase(&path, None)?;
            }
        }
        Ok(paths)
    }

    pub fn quarantine_files(&mut self, paths: &[String]) -> Result<()> {
        (paths.iter()).try_for_each(|path| self.set_phase(path, Some(Phase::Active)))
    }

    /// Makes the next scan record the quarantined file at `path` with its erased characters.
    pub fn begin_release(&mut self, path: &str) -> Result<()> {
        self.set_phase(path, Some(Phase::Released))?;
        let _lease = self.capture.get_layout().acquire_lease(LeaseKind::Scan)?;
        let database = self.capture.get_database();
        database.run_transaction(|| {
            let mut index = IndexEditor::new(database);
            let entry = IndexEntry {
                is_forced: true,
                ..IndexEntry::UNREAD
            };
            index.insert_entry(path, entry)?;
            index.save()
        })
    }

    /// Returns whether the file at `path` is now recorded as it is. Otherwise it stays quarantined.
    pub fn finish_release(&mut self, path: &str) -> Result<bool> {
        let is_released = !self.differs_from_recorded(path)?;
        if is_released && let Some(content) = self.read_recorded_content(path)? {
            QuarantineDigests::load(self.capture.get_layout())?.release_content(&content.bytes)?;
        }
        self.set_phase(path, (!is_released).then_some(Phase::Active))?;
        Ok(is_released)
    }

    /// Makes the next checkout overwrite the quarantined files within `prefixes`, unless they change.
    pub fn discard_quarantined_files(&mut self, prefixes: &[String]) -> Result<()> {
        let mut contents = Vec::new();
        for path in self.state.quarantine.list_paths() {
            if prefixes.iter().any(|prefix| is_within_path(&path, prefix)) {
                contents.extend(self.read_disk_content(&path)?.map(|content| content.bytes));
                self.update_state(|state| {
                    (state.path_bases).insert(path.clone(), state.get_base(&path).clone());
                    state.quarantine.phases.insert(path, Phase::Discarded);
                })?;
            }
        }
        match contents.is_empty() {
            true => Ok(()),
            false => self.remove_quarantine_fragments(&contents),
        }
    }
}
