//! Keeps the cause of each line that git took from the disk before a scan saw it, and gives the
//! line that cause when git writes it again.

use std::collections::{BTreeMap, HashSet};

use serde::{Deserialize, Serialize};

use super::{Cause, Recorder, read_content};
use crate::capture::Capture;
use crate::capture::spool::SpoolEntry;
use crate::diff::{Replacement, hash_line, is_word_character, list_line_ranges};
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::file_update::{FileUpdate, Hunk};

const CAUSES_KEY: &str = "unscanned_edits";
/// As long as the origin index keeps the lines of recorded edits.
pub(super) const RETENTION_MS: u64 = 30 * 24 * 3600 * 1000;

#[derive(Serialize, Deserialize)]
struct UnscannedEdit {
    time_ms: u64,
    cause: Cause,
    line_hashes: HashSet<u64>,
    /// The thread that has the message of `cause`, if the directory has changed threads since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    thread: Option<String>,
}

/// By path, oldest first.
type UnscannedEdits = BTreeMap<String, Vec<UnscannedEdit>>;

/// Takes over the unscanned edits of the directory's `previous` thread.
pub(super) fn inherit_unscanned_edits(capture: &Capture, previous: &Capture) -> Result<()> {
    let edits: Option<UnscannedEdits> = previous.get_database().get_value(CAUSES_KEY)?;
    let Some(mut edits) = edits else {
        return Ok(());
    };
    for edit in edits.values_mut().flatten() {
        (edit.thread).get_or_insert_with(|| previous.get_layout().get_thread().to_owned());
    }
    capture.get_database().set_value(CAUSES_KEY, &edits)
}

impl Recorder<'_> {
    /// Copies from earlier threads the messages of the unscanned edits that git's files in `entry` restore.
    pub(super) fn localize_unscanned_edits(&mut self, entry: &SpoolEntry) -> Result<()> {
        let mut edits_by_path = self.load_unscanned_edits()?;
        if (edits_by_path.values().flatten()).all(|edit| edit.thread.is_none()) {
            return Ok(());
        }
        for change in self.capture.get_database().read_changes(entry.sequence)? {
            let text = change.content.as_ref().and_then(FileContent::as_text);
            let Some((edits, text)) = edits_by_path.get_mut(&change.path).zip(text) else {
                continue;
            };
            let lines = text.lines().filter(|line| line.contains(is_word_character));
            let mut hashes = HashSet::from_iter(lines.map(hash_line));
            let base = &self.state.get_shown_version(&change.path);
            let recorded = read_content(self.replica.get_document(), base, &change.path)?;
            let recorded_text = recorded.as_ref().and_then(FileContent::as_text);
            for line in recorded_text.unwrap_or_default().lines() {
                hashes.remove(&hash_line(line));
            }
            for edit in (edits.iter_mut()).filter(|edit| !edit.line_hashes.is_disjoint(&hashes)) {
                if let Some(thread) = &edit.thread
                    && let Some(cause) = self.localize_cause(&edit.cause, thread, entry.time_ms)?
                {
                    (edit.cause, edit.thread) = (cause, None);
                }
            }
        }
        // The database must not name a message that a power loss can remove.
        self.replica.get_store().flush()?;
        (self.capture.get_database()).set_value(CAUSES_KEY, &edits_by_path)
    }

    fn load_unscanned_edits(&self) -> Result<UnscannedEdits> {
        Ok(self
            .capture
            .get_database()
            .get_value(CAUSES_KEY)?
            .unwrap_or_default())
    }

    /// Saves the causes of `lines_by_path`, which the scan of `entry` found in git.
    pub(super) fn note_unscanned_edits(
        &mut self,
        entry: &SpoolEntry,
        lines_by_path: &BTreeMap<String, Vec<String>>,
        later: &[SpoolEntry],
    ) -> Result<()> {
        if lines_by_path.is_empty() {
            return Ok(());
        }
        let (attribution, mut edits) = (
            self.prepare_attribution(entry, false, later)?,
            self.load_unscanned_edits()?,
        );
        for (path, lines) in lines_by_path {
            let recorded = read_content(
                self.replica.get_document(),
                &self.state.get_shown_version(path),
                path,
            )?;
            let recorded_text = recorded
                .as_ref()
                .and_then(FileContent::as_text)
                .unwrap_or_default();
            let recorded_lines = HashSet::<_>::from_iter(recorded_text.lines().map(str::trim));
            let new_lines = lines
                .iter()
                .map(|line| line.trim())
                .filter(|line| !recorded_lines.contains(line) || !line.contains(is_word_character));
            let text = String::from_iter(new_lines.flat_map(|line| [line, "\n"]));
            let content = FileContent {
                mode: Default::default(),
                bytes: text.clone().into(),
            };
            let mut updates = [FileUpdate {
                new: Some((path.clone(), content)),
                ..FileUpdate::default()
            }];
            attribution.assign_causes(&mut updates);
            let hunks = updates[0].hunks.take().unwrap_or_default().into_iter();
            edits
                .entry(path.clone())
                .or_default()
                .extend(hunks.filter_map(|hunk| {
                    Some(UnscannedEdit {
                        time_ms: entry.time_ms,
                        cause: hunk.cause?,
                        line_hashes: text[hunk.change.new].lines().map(hash_line).collect(),
                        thread: None,
                    })
                }));
        }
        edits.retain(|_, edits| {
            edits.retain(|edit| edit.time_ms + RETENTION_MS > entry.time_ms);
            !edits.is_empty()
        });
        self.capture.get_database().set_value(CAUSES_KEY, &edits)
    }

    /// Sets the causes of the lines in `updates`, which git wrote, that restore an unscanned edit.
    pub(super) fn assign_unscanned_causes(&self, updates: &mut [FileUpdate]) -> Result<()> {
        let edits_by_path = self.load_unscanned_edits()?;
        for update in updates {
            let Some(edits) = update.list_paths().find_map(|path| edits_by_path.get(path)) else {
                continue;
            };
            let (text, mut cause) = (update.get_texts().1, None);
            // The end of each run of lines with one cause. A line without words only continues a run.
            let mut runs = Vec::<(usize, Option<&Cause>)>::new();
            for range in list_line_ranges(text) {
                let (line, previous_cause) = (&text[range.clone()], cause);
                let (hash, has_word) = (hash_line(line), line.contains(is_word_character));
                let matches = (edits.iter())
                    .filter(|edit| edit.thread.is_none() && edit.line_hashes.contains(&hash));
                cause = matches
                    .map(|edit| &edit.cause)
                    .rfind(|found| has_word || previous_cause == Some(*found));
                runs.pop_if(|run| run.1 == cause);
                runs.push((range.end, cause));
            }
            let hunks = Vec::from_iter(
                update
                    .get_hunks()
                    .iter()
                    .flat_map(|hunk| split_hunk(hunk, &runs)),
            );
            update.hunks = Some(hunks);
        }
        Ok(())
    }
}

fn split_hunk(hunk: &Hunk, runs: &[(usize, Option<&Cause>)]) -> Vec<Hunk> {
    let Replacement { mut old, mut new } = hunk.change.clone();
    if new.is_empty() {
        return vec![hunk.clone()];
    }
    let mut hunks = Vec::new();
    while !new.is_empty() {
        let (run_end, cause) = runs[runs.partition_point(|run| run.0 <= new.start)];
        let (old_end, new_end) = (old.end, run_end.min(new.end));
        hunks.push(Hunk {
            cause: cause.cloned(),
            ..Hunk::from(Replacement {
                old,
                new: new.start..new_end,
            })
        });
        (old, new.start) = (old_end..old_end, new_end);
    }
    hunks
}
