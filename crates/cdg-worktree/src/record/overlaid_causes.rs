//! Finds the causes of an edit of an overlaid file. Calls and editors state the disk's text, so the
//! hunks are found there, and then shifted to the branch's text.

use std::ops::Range;

use super::Recorder;
use crate::diff::diff_lines;
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::file_update::FileUpdate;
use crate::overlays::Overlay;

impl Recorder<'_> {
    /// Runs `assign_causes` again for each of `updates` that has an overlay, as an update of the disk.
    pub(super) fn assign_overlaid_causes(
        &mut self,
        updates: &mut [FileUpdate],
        assign_causes: impl Fn(&mut [FileUpdate]),
    ) -> Result<()> {
        let files = updates.iter().filter_map(|update| update.new.as_ref());
        let overlays = self.read_overlays(files.map(|(path, _)| path))?;
        for update in updates {
            if let Some(overlay) = (update.new.as_ref()).and_then(|(path, _)| overlays.get(path))
                && let Some(mut disk_update) = convert_update(overlay, update)
            {
                assign_causes(std::slice::from_mut(&mut disk_update));
                adopt_causes(update, disk_update);
            }
        }
        Ok(())
    }
}

fn convert_update(overlay: &Overlay, update: &FileUpdate) -> Option<FileUpdate> {
    let convert_file = |file: &Option<(String, FileContent)>| {
        let (path, content) = file.clone()?;
        Some((path, overlay.convert_to_disk(&Some(content))??))
    };
    Some(FileUpdate {
        old: Some(convert_file(&update.old)?),
        new: Some(convert_file(&update.new)?),
        was_blob: update.was_blob,
        ..FileUpdate::default()
    })
}

/// Leaves `update` as it is if the hunks of `disk_update` do not describe it, as among repeated lines.
fn adopt_causes(update: &mut FileUpdate, mut disk_update: FileUpdate) {
    let mut hunks = disk_update.get_hunks().into_owned();
    let mut typed_changes = disk_update.typed_changes.take();
    let texts = [disk_update.get_texts(), update.get_texts()];
    let hunk_ranges = (hunks.iter_mut()).map(|hunk| [&mut hunk.change.old, &mut hunk.change.new]);
    if shift_ranges(texts, hunk_ranges).is_some() {
        typed_changes.take_if(|changes| {
            let ranges = (changes.iter_mut()).map(|change| [&mut change.old, &mut change.new]);
            shift_ranges(texts, ranges).is_none()
        });
        (update.cause, update.hunks) = (disk_update.cause, Some(hunks));
        update.typed_changes = typed_changes;
    }
}

/// Moves the old and new byte range of each of `changes` from the disk's old and new text to the
/// branch's. Returns `None` unless they then turn the branch's old text into its new one.
fn shift_ranges<'a>(
    [(disk_old, disk_new), (old, new)]: [(&str, &str); 2],
    changes: impl Iterator<Item = [&'a mut Range<usize>; 2]>,
) -> Option<()> {
    let [disk_lines, lines] =
        [disk_old, old].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let [disk_offsets, offsets] = [&disk_lines, &lines].map(|lines| list_line_offsets(lines));
    let blocks = diff_lines(&disk_lines, &lines);
    let (mut result, mut old_end) = (String::new(), 0);
    for [old_range, new_range] in changes {
        let count = blocks.partition_point(|block| disk_offsets[block.old.end] <= old_range.start);
        let start = blocks[..count].last().map_or(old_range.start, |block| {
            offsets[block.new.end] + old_range.start - disk_offsets[block.old.end]
        });
        result += old.get(old_end..start)?;
        let inserted = &disk_new[new_range.clone()];
        *old_range = start..start + old_range.len();
        *new_range = result.len()..result.len() + inserted.len();
        result += inserted;
        old_end = old_range.end;
    }
    (result + old.get(old_end..)? == new).then_some(())
}

/// Lists the byte offset of each of `lines`, and of their end.
fn list_line_offsets(lines: &[&str]) -> Vec<usize> {
    let ends = lines.iter().scan(0, |offset, line| {
        *offset += line.len();
        Some(*offset)
    });
    Vec::from_iter([0].into_iter().chain(ends))
}
