//! The file in which a buffer describes its changes, and the recorder's use of it.
//!
//! An editor may hide a byte-order mark, and it or git may convert line endings. So digests and
//! offsets refer to *normalized* text, which has no such mark and no CR before an LF.

use std::fs;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::keystrokes::Change;
use crate::clock::get_time_ms;
use crate::diff::Replacement;
use crate::digest::compute_digest;
use crate::error::{IoContext, Result};
use crate::layout::Layout;
use crate::record::{Cause, FileUpdate};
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
}

pub(crate) fn compute_buffer_digest(text: &str) -> String {
    compute_digest(
        &text
            .strip_prefix(BYTE_ORDER_MARK)
            .unwrap_or(text)
            .replace("\r\n", "\n"),
    )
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

/// Describes the `changes` between the saved and the current one of `texts`. Returns the written file.
pub(super) fn write_evidence(
    layout: &Layout,
    path: &str,
    editor: &str,
    texts: [&str; 2],
    mut changes: Vec<Change>,
    is_saved: bool,
) -> Result<PathBuf> {
    map_offsets(&mut changes, texts, |bytes, offset| {
        offset - bytes.partition_point(|byte| byte.0 <= offset)
    });
    let evidence = Evidence {
        editor: editor.to_owned(),
        digests: texts.map(compute_buffer_digest),
        changes,
        unsaved_time_ms: (!is_saved).then(get_time_ms),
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

/// Returns whether an editor has an edited buffer for `path` whose text is not `saved`.
pub(crate) fn has_other_buffer(layout: &Layout, path: &str, saved: &str) -> bool {
    read_evidence(layout, path)
        .is_some_and(|evidence| evidence.digests[1] != compute_buffer_digest(saved))
}

/// Returns the digest of the text from which an editor's buffer for `path` reached `saved`.
pub(crate) fn find_source_digest(layout: &Layout, path: &str, saved: &str) -> Option<String> {
    let [old, new] = read_evidence(layout, path)?.digests;
    (new == compute_buffer_digest(saved)).then_some(old)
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

/// Credits `author` with each of `updates` that equals an editor's change and that no call states.
/// `time_ms` is the time of the scan that found them.
pub(crate) fn apply_evidence(
    layout: &Layout,
    author: &str,
    time_ms: u64,
    updates: &mut [FileUpdate],
) {
    for update in updates {
        let (old, new) = update.get_texts();
        if let Some((path, _)) = &update.new
            && let Some(Evidence {
                editor,
                digests,
                mut changes,
                unsaved_time_ms,
            }) = read_evidence(layout, path)
            && unsaved_time_ms <= Some(time_ms)
            && digests == [old, new].map(compute_buffer_digest)
            && digests[0] != digests[1]
            && !update.get_hunks().iter().all(|hunk| hunk.is_stated)
        {
            map_offsets(&mut changes, [old, new], |bytes, offset| {
                offset + bytes.partition_point(|byte| byte.1 <= offset)
            });
            changes.retain(|change| {
                change.old.len() + change.new.len() > 0 || change.deletion.is_some()
            });
            // A save that also converts the file is recorded from a diff.
            let is_complete = apply_changes(old, new, &changes).is_some_and(|text| text == new);
            let hunks = changes
                .iter()
                .cloned()
                .map(|Change { old, new, .. }| Replacement { old, new }.into());
            update.hunks = is_complete.then(|| hunks.collect());
            update.typed_changes = is_complete.then_some(changes);
            let text = format!("Typed in {editor} by {author}.");
            let external_id = format!(
                "editor:{}:{}:{}",
                layout.get_id(),
                time_ms / MESSAGE_INTERVAL_MS,
                compute_digest(&text)
            );
            update.cause = Some(Cause::create_exact(author, &text, &external_id));
        }
    }
}
