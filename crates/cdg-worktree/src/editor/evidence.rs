//! The file in which a buffer describes its changes, and the recorder's use of it.
//!
//! An editor may hide a byte-order mark, and it or git may convert line endings. So digests and
//! offsets refer to *normalized* text, which has no such mark and no CR before an LF.

use std::fs;
use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::keystrokes::Change;
use crate::cause::Cause;
use crate::clock::get_time_ms;
use crate::diff::{Replacement, diff_text};
use crate::digest::compute_digest;
use crate::error::{IoContext, Result};
use crate::file_update::{FileUpdate, Hunk};
use crate::layout::Layout;
use crate::state_files::create_private_directory;

/// Saves share one `system` message for each interval of this length.
const MESSAGE_INTERVAL_MS: u64 = 15 * 60 * 1000;
const BYTE_ORDER_MARK: &str = "\u{feff}";

#[derive(Serialize, Deserialize)]
struct Evidence {
    editor: String,
    /// Of the old and the new text.
    digests: [String; 2],
    /// In the order of the file.
    changes: Vec<Change>,
    /// When the buffer reached the new text, unless the editor has reported its save. An earlier scan
    /// that found this text has not found that save: the editor has reloaded the file.
    #[serde(default)]
    unsaved_time_ms: Option<u64>,
    /// The changes before this sequence were made while the disk had the old text, so none is a reload.
    #[serde(default)]
    first_unproven_sequence: u64,
    /// The file did not exist when the buffer was opened. It is new, or the editor was saving it by a rename.
    #[serde(default)]
    was_absent: bool,
}

/// What a buffer knows about the difference between its saved text and its own.
pub(super) struct BufferReport<'a> {
    pub editor: &'a str,
    /// The saved and the current text.
    pub texts: [&'a str; 2],
    pub changes: Vec<Change>,
    pub is_saved: bool,
    pub first_unproven_sequence: u64,
    pub was_absent: bool,
}

fn normalize_text(text: &str) -> String {
    (text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text)).replace("\r\n", "\n")
}

pub(crate) fn compute_buffer_digest(text: &str) -> String {
    compute_digest(&normalize_text(text))
}

/// For each byte that normalization removes, lists the first offset after it in `text` and in the
/// normalized text.
fn list_removed_bytes(text: &str) -> Vec<(usize, usize)> {
    let mark_length = BYTE_ORDER_MARK.len() * usize::from(text.starts_with(BYTE_ORDER_MARK));
    let returns = text.match_indices("\r\n").zip(mark_length..);
    let returns = returns.map(|((offset, _), count)| (offset + 1, offset + 1 - count));
    Vec::from_iter((1..=mark_length).map(|offset| (offset, 0)).chain(returns))
}

fn map_offsets(
    changes: &mut [Change],
    texts: [&str; 2],
    map_offset: fn(&[(usize, usize)], usize) -> usize,
) {
    let removed_bytes = texts.map(list_removed_bytes);
    for change in changes {
        for (range, bytes) in [&mut change.old, &mut change.new]
            .into_iter()
            .zip(&removed_bytes)
        {
            *range = map_offset(bytes, range.start)..map_offset(bytes, range.end);
        }
    }
}

fn get_evidence_path(layout: &Layout, path: &str) -> PathBuf {
    let name = compute_digest(&layout.get_root().join(path).to_string_lossy());
    layout
        .get_repository_directory()
        .join(format!("editor/{name}"))
}

/// Returns the written file.
pub(super) fn write_evidence(
    layout: &Layout,
    path: &str,
    report: BufferReport<'_>,
) -> Result<PathBuf> {
    let (texts, mut changes) = (report.texts, report.changes);
    map_offsets(&mut changes, texts, |bytes, offset| {
        offset - bytes.partition_point(|byte| byte.0 <= offset)
    });
    let evidence = Evidence {
        editor: report.editor.to_owned(),
        digests: texts.map(compute_buffer_digest),
        changes,
        unsaved_time_ms: (!report.is_saved).then(get_time_ms),
        first_unproven_sequence: report.first_unproven_sequence,
        was_absent: report.was_absent,
    };
    let path = get_evidence_path(layout, path);
    create_private_directory(&path.with_file_name(""))?;
    let temporary_path = path.with_extension(std::process::id().to_string());
    let bytes = serde_json::to_vec(&evidence).expect("evidence is serializable");
    fs::write(&temporary_path, bytes)
        .and_then(|()| fs::rename(temporary_path, &path))
        .add_context("write", &path)?;
    Ok(path)
}

fn read_evidence(layout: &Layout, path: &str) -> Option<Evidence> {
    serde_json::from_slice(&fs::read(get_evidence_path(layout, path)).ok()?).ok()
}

/// Returns `None` if a range of `changes` is invalid.
fn apply_changes(old: &str, new: &str, changes: &[Change]) -> Option<String> {
    let (mut text, mut offset) = (String::new(), 0);
    for change in changes {
        text += old.get(offset..change.old.start)?;
        text += new
            .get(change.new.clone())
            .filter(|_| text.len() == change.new.start)?;
        offset = change.old.start + old.get(change.old.clone())?.len();
    }
    Some(text + &old[offset..])
}

impl Evidence {
    /// Makes this describe the creation of the file with `text`. What the buffer had when it was opened
    /// becomes its first insertion.
    fn convert_to_creation(&mut self, text: &str) {
        let (mut changes, mut end) = (Vec::new(), 0);
        let create_insertion = |new: Range<usize>| Change {
            old: 0..0,
            new,
            sequence: 0,
            deletion: None,
        };
        for change in std::mem::take(&mut self.changes) {
            changes.push(create_insertion(end..change.new.start));
            end = change.new.end;
            changes.push(Change {
                old: 0..0,
                ..change
            });
        }
        changes.push(create_insertion(end..normalize_text(text).len()));
        (self.digests[0], self.changes) = (compute_buffer_digest(""), changes);
    }

    /// Sets the hunks of `update`, whose texts have this evidence's digests.
    fn assign_hunks(self, update: &mut FileUpdate) {
        let ((old, new), mut changes) = (update.get_texts(), self.changes);
        map_offsets(&mut changes, [old, new], |bytes, offset| {
            offset + bytes.partition_point(|byte| byte.1 <= offset)
        });
        let is_proven = |change: &Change| change.sequence < self.first_unproven_sequence;
        let is_all_proven = changes.iter().all(is_proven);
        changes
            .retain(|change| change.old.len() + change.new.len() > 0 || change.deletion.is_some());
        let create_hunk = |change, is_proven| Hunk {
            is_proven,
            ..Hunk::from(change)
        };
        // A save that also converts the file is recorded from a diff.
        let is_complete = apply_changes(old, new, &changes).is_some_and(|text| text == new);
        let hunks = match is_complete {
            true => Vec::from_iter(changes.iter().map(|change| {
                let (old, new) = (change.old.clone(), change.new.clone());
                create_hunk(Replacement { old, new }, is_proven(change))
            })),
            false => Vec::from_iter(
                (diff_text(old, new).into_iter()).map(|change| create_hunk(change, is_all_proven)),
            ),
        };
        (update.hunks, update.typed_changes) = (Some(hunks), is_complete.then_some(changes));
    }
}

/// Credits `author` with each of `updates` that equals an editor's change and that no call states, and
/// marks the hunks that the editor proves. `time_ms` is the time of the scan that found them.
pub(crate) fn apply_evidence(
    layout: &Layout,
    author: &str,
    time_ms: u64,
    updates: &mut [FileUpdate],
) {
    for update in updates {
        let (old, new) = update.get_texts();
        let path = update.new.as_ref().map(|(path, _)| path);
        let Some(mut evidence) = path.and_then(|path| read_evidence(layout, path)) else {
            continue;
        };
        if evidence.was_absent && update.old.is_none() {
            evidence.convert_to_creation(new);
        }
        if evidence.unsaved_time_ms <= Some(time_ms)
            && evidence.digests == [old, new].map(compute_buffer_digest)
            && evidence.digests[0] != evidence.digests[1]
            && !update.get_hunks().iter().all(|hunk| hunk.is_stated)
        {
            let text = format!("Typed in {} by {author}.", evidence.editor);
            let external_id = format!(
                "editor:{}:{}:{}",
                layout.get_id(),
                time_ms / MESSAGE_INTERVAL_MS,
                compute_digest(&text)
            );
            update.cause = Some(Cause::create_exact(author, &text, &external_id));
            evidence.assign_hunks(update);
        }
    }
}
