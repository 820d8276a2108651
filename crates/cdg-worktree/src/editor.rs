//! Turns an editor's changes into evidence for the recorder.
//!
//! Edits still come from the disk. After each change, a buffer writes which ranges separate the saved
//! text from its own, with the hashes of both and no text. If the recorder later finds exactly that
//! change on disk, it uses these ranges instead of a diff.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::diff::{Replacement, diff_text};
use crate::digest::compute_digest;
use crate::error::{Error, IoContext, Result};
use crate::layout::{Layout, create_private_directory};
use crate::record::{Cause, FileUpdate};
use crate::worktree::Worktree;

/// A change that makes a buffer equal to the disk is a reload, unless a save is reported this soon.
const SAVE_REPORT_TIMEOUT: Duration = Duration::from_secs(1);
/// Saves share one `system` message for each interval of this length.
const MESSAGE_INTERVAL_MS: u64 = 15 * 60 * 1000;

#[derive(Serialize, Deserialize)]
struct Evidence {
    editor: String,
    /// Of the old and the new text.
    digests: [String; 2],
    /// The ranges of bytes in the old and the new text, in ascending order.
    changes: Vec<(Range<usize>, Range<usize>)>,
}

#[derive(Clone, Copy)]
struct Piece {
    length: usize,
    /// The offset in the saved text, or `None` for what remains of one insertion.
    saved_offset: Option<usize>,
}

/// A file that is open in an editor. Offsets count bytes.
pub struct EditorBuffer {
    path: PathBuf,
    editor: String,
    saved_text: String,
    text: String,
    pieces: Vec<Piece>,
    reload_time: Option<Instant>,
    evidence_path: Option<PathBuf>,
}

fn compute_digests(old: &str, new: &str) -> [String; 2] {
    [old, new].map(|text| compute_digest(text).to_string())
}

fn get_evidence_path(layout: &Layout, path: &str) -> PathBuf {
    let name = compute_digest(&layout.get_root().join(path).to_string_lossy());
    layout
        .get_repository_directory()
        .join(format!("editor/{name}"))
}

impl EditorBuffer {
    pub fn open(path: &Path, editor: &str, text: &str) -> Self {
        let mut buffer = Self {
            path: path.to_owned(),
            editor: editor.to_owned(),
            saved_text: String::new(),
            text: if path.exists() { text } else { "" }.to_owned(),
            pieces: Vec::new(),
            reload_time: None,
            evidence_path: None,
        };
        buffer.mark_saved();
        buffer.replace_range(0..buffer.text.len(), text);
        buffer
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// Returns the saved text before the character at `offset`, unless that character is unsaved.
    pub fn get_saved_prefix(&self, mut offset: usize) -> Option<&str> {
        if self.reload_time.is_some() {
            return self.text.get(..offset);
        }
        for piece in &self.pieces {
            if offset < piece.length {
                return self.saved_text.get(..piece.saved_offset? + offset);
            }
            offset -= piece.length;
        }
        None
    }

    /// Text that the change repeats keeps its origin, since some editors send whole lines or files.
    pub fn replace_range(&mut self, range: Range<usize>, text: &str) {
        if self.reload_time.is_some() {
            self.mark_saved();
        }
        for Replacement { old, new } in diff_text(&self.text[range.clone()], text).into_iter().rev()
        {
            let indexes =
                self.split_piece(range.start + old.start)..self.split_piece(range.start + old.end);
            let piece = Piece {
                length: new.len(),
                saved_offset: None,
            };
            self.pieces
                .splice(indexes, (!new.is_empty()).then_some(piece));
        }
        self.text.replace_range(range, text);
    }

    /// Returns the index of the piece that then starts at `offset`.
    fn split_piece(&mut self, mut offset: usize) -> usize {
        let mut index = 0;
        while let Some(piece) = self
            .pieces
            .get(index)
            .filter(|piece| piece.length <= offset)
        {
            (offset, index) = (offset - piece.length, index + 1);
        }
        if offset == 0 {
            return index;
        }
        let Piece {
            length,
            saved_offset,
        } = self.pieces[index];
        self.pieces[index].length = offset;
        self.pieces.insert(
            index + 1,
            Piece {
                length: length - offset,
                saved_offset: saved_offset.map(|start| start + offset),
            },
        );
        index + 1
    }

    fn list_changes(&self) -> Vec<(Range<usize>, Range<usize>)> {
        let (mut changes, mut old_end, mut new_end) = (Vec::new(), 0, 0);
        let end = Piece {
            length: 0,
            saved_offset: Some(self.saved_text.len()),
        };
        for piece in self.pieces.iter().chain([&end]) {
            match piece.saved_offset {
                None => changes.push((old_end..old_end, new_end..new_end + piece.length)),
                Some(start) => {
                    changes.extend((start > old_end).then_some((old_end..start, new_end..new_end)));
                    old_end = start + piece.length;
                }
            }
            new_end += piece.length;
        }
        // Adjacent changes that cancel out, such as a deletion and its undo, are not edits.
        let groups = changes.chunk_by(|left, right| left.1.end == right.1.start);
        let is_edit = |group: &&[(Range<usize>, Range<usize>)]| {
            let (first, last) = (&group[0], &group[group.len() - 1]);
            self.saved_text[first.0.start..last.0.end] != self.text[first.1.start..last.1.end]
        };
        groups.filter(is_edit).flatten().cloned().collect()
    }

    /// Call this after the changes of one notification.
    pub fn finish_changes(&mut self) -> Result<()> {
        if fs::read_to_string(&self.path).is_ok_and(|text| {
            text.trim_start_matches('\u{feff}')
                .lines()
                .eq(self.text.lines())
        }) {
            self.reload_time = Some(Instant::now());
            return Ok(());
        }
        self.write_evidence().map(drop)
    }

    pub fn record_save(&mut self) -> Result<()> {
        if self
            .reload_time
            .is_some_and(|time| time.elapsed() > SAVE_REPORT_TIMEOUT)
        {
            self.mark_saved();
        }
        let result = self.write_evidence().and_then(|layout| match layout {
            Some(layout) => Worktree::open(layout)?.record_changes().map(drop),
            None => Ok(()),
        });
        self.mark_saved();
        result
    }

    fn mark_saved(&mut self) {
        self.saved_text.clone_from(&self.text);
        self.pieces = vec![Piece {
            length: self.text.len(),
            saved_offset: Some(0),
        }];
        self.reload_time = None;
        self.remove_evidence();
    }

    /// Returns `None` if the file is not in a working directory.
    fn write_evidence(&mut self) -> Result<Option<Layout>> {
        let directory = self.path.ancestors().find(|path| path.is_dir());
        let layout = match Layout::discover(directory.unwrap_or(&self.path)) {
            Err(Error::NotInitialized(_)) => return Ok(None),
            result => result?,
        };
        let path = get_evidence_path(&layout, &layout.get_thread_path(&self.path)?);
        let evidence = Evidence {
            editor: self.editor.clone(),
            digests: compute_digests(&self.saved_text, &self.text),
            changes: self.list_changes(),
        };
        create_private_directory(&path.with_file_name(""))?;
        let (temporary_path, bytes) = (
            path.with_extension(std::process::id().to_string()),
            serde_json::to_vec(&evidence).expect("evidence is serializable"),
        );
        fs::write(&temporary_path, bytes)
            .and_then(|()| fs::rename(temporary_path, &path))
            .add_context("write", &path)?;
        self.evidence_path = Some(path);
        Ok(Some(layout))
    }

    fn remove_evidence(&mut self) {
        if let Some(path) = self.evidence_path.take() {
            fs::remove_file(path).ok();
        }
    }
}

impl Drop for EditorBuffer {
    fn drop(&mut self) {
        self.remove_evidence();
    }
}

fn read_evidence(layout: &Layout, path: &str) -> Option<Evidence> {
    serde_json::from_slice(&fs::read(get_evidence_path(layout, path)).ok()?).ok()
}

/// Returns the digest of the text from which an editor's buffer for `path` reached `saved`.
pub(crate) fn find_source_digest(layout: &Layout, path: &str, saved: &str) -> Option<String> {
    let [old, new] = read_evidence(layout, path)?.digests;
    (new == compute_digest(saved)).then_some(old)
}

/// Credits `author` with each of `updates` that equals an editor's change and that no call states.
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
                changes,
            }) = read_evidence(layout, path)
            && digests == compute_digests(old, new)
            && old != new
            && changes.iter().all(|change| {
                old.get(change.0.clone())
                    .and(new.get(change.1.clone()))
                    .is_some()
            })
            && !update.get_hunks().iter().all(|hunk| hunk.is_stated)
        {
            let text = format!("Typed in {editor} by {author}.");
            let external_id = format!(
                "editor:{}:{}:{}",
                layout.get_id(),
                time_ms / MESSAGE_INTERVAL_MS,
                compute_digest(&text)
            );
            update.cause = Some(Cause::create_exact(author, &text, &external_id));
            update.hunks = Some(
                changes
                    .into_iter()
                    .map(|(old, new)| Replacement { old, new }.into())
                    .collect(),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_changes_turn_the_saved_text_into_the_buffer() {
        let (mut random, mut buffer) = (
            StdRng::seed_from_u64(1),
            EditorBuffer::open(Path::new("absent"), "test", "é a\n"),
        );
        for step in 0..2000 {
            let boundaries = Vec::from_iter(
                (0..=buffer.text.len()).filter(|&offset| buffer.text.is_char_boundary(offset)),
            );
            let start = random.random_range(0..boundaries.len());
            let end = (start + random.random_range(0..4)).min(boundaries.len() - 1);
            buffer.replace_range(
                boundaries[start]..boundaries[end],
                ["", "a", "🦀", "é a\n"].choose(&mut random).unwrap(),
            );
            let mut text = buffer.saved_text.clone();
            for (old, new) in buffer.list_changes().into_iter().rev() {
                text.replace_range(old, &buffer.text[new]);
            }
            assert_eq!(text, buffer.text, "step {step}");
            if step % 50 == 0 {
                buffer.mark_saved();
            }
        }
    }
}
