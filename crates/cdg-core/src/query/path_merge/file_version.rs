//! A file's path, mode and content, and three-way operations on them.

use std::sync::Arc;

use cdg_delta::{BlobId, FileId, FileMode};
use cdg_graph::DeltaId;
use rustc_hash::FxHashSet;

use crate::query::text_conflicts::three_way::{Chunk, Hunk, diff_lines, list_chunks, split_lines};
use crate::{Document, Result, Source};

#[derive(Clone, PartialEq)]
pub(super) enum Content {
    Text(Arc<str>),
    Blob(BlobId),
}

#[derive(Clone, PartialEq)]
pub(super) struct FileVersion {
    pub path: Arc<str>,
    pub mode: FileMode,
    pub content: Content,
}

impl Content {
    /// Converts a file of a commit. It is a blob if it is not UTF-8, or one of `versions` is that blob.
    pub fn from_git<'a>(bytes: &[u8], mut versions: impl Iterator<Item = &'a FileVersion>) -> Self {
        let blob = Self::Blob(BlobId::compute(bytes));
        match str::from_utf8(bytes) {
            Ok(text) if versions.all(|version| version.content != blob) => Self::Text(text.into()),
            _ => blob,
        }
    }

    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            Self::Blob(_) => None,
        }
    }
}

/// Returns the side whose value a three-way merge selects, or `None` for a conflict.
pub(super) fn select_side<T: PartialEq>(base: Option<T>, [first, second]: [T; 2]) -> Option<usize> {
    if first == second || base == Some(second) {
        return Some(0);
    }
    (base == Some(first)).then_some(1)
}

/// Returns whether `contents` are equal, or share at least half of the distinct lines of the shorter text.
pub(super) fn are_similar(contents: [&Content; 2]) -> bool {
    let [Some(first), Some(second)] = contents.map(Content::as_text) else {
        return contents[0] == contents[1];
    };
    let [first, second] = [first, second].map(|text| FxHashSet::from_iter(text.lines()));
    first == second
        || 2 * first.intersection(&second).count() >= first.len().min(second.len()).max(1)
}

/// The lines of a base and two sides.
type Texts<'a> = [Vec<&'a str>; 3];

/// Returns `None` if one of `contents`, a base and two sides, is binary.
pub(super) fn compare_texts(contents: [&Content; 3]) -> Option<(Vec<Chunk>, Texts<'_>)> {
    let [base, first, second] = contents.map(|content| content.as_text().map(split_lines));
    let texts = [base?, first?, second?];
    Some((list_chunks(&texts[0], [&texts[1], &texts[2]]), texts))
}

/// Returns whether `version` has every change from `base` to `changed`.
pub(super) fn contains_changes([base, changed, version]: [&Option<FileVersion>; 3]) -> bool {
    let (Some(base), Some(changed), Some(version)) = (base, changed, version) else {
        return changed == version || changed == base;
    };
    let contents = [&base.content, &version.content, &changed.content];
    [&base.path, &version.path].contains(&&changed.path)
        && [base.mode, version.mode].contains(&changed.mode)
        && (contents[..2].contains(&&changed.content)
            || compare_texts(contents).is_some_and(|(chunks, _)| {
                chunks.iter().all(|chunk| chunk.select_side() == Some(0))
            }))
}

/// Returns `old` without those of its differences from `commit` that `new` lacks.
pub(super) fn revert_changes([commit, old, new]: [&Option<FileVersion>; 3]) -> Option<FileVersion> {
    let (Some(old), Some(new)) = (old, new) else {
        return commit.clone();
    };
    let Some(commit) = commit else {
        return Some(old.clone());
    };
    let select_version = |is_kept: bool| if is_kept { old } else { commit };
    let content = match compare_texts([&commit.content, &old.content, &new.content]) {
        Some((chunks, [commit, old, _])) => {
            let lines = chunks.into_iter().flat_map(|chunk| match chunk.is_equal {
                true => &old[chunk.sides[0].clone()],
                false => &commit[chunk.base],
            });
            Content::Text(String::from_iter(lines.copied()).into())
        }
        None => select_version(old.content == new.content).content.clone(),
    };
    Some(FileVersion {
        path: select_version(old.path == new.path).path.clone(),
        mode: select_version(old.mode == new.mode).mode,
        content,
    })
}

/// Returns `old` with those of its changes to `new` that `merged` has not undone, wherever it has their lines.
pub(super) fn retain_merged_changes(
    [old, new, merged]: [&Option<FileVersion>; 3],
) -> Option<FileVersion> {
    let mut result = revert_changes([new, old, merged])?;
    if let [Some(old), Some(new), Some(merged)] =
        [old, new, merged].map(|version| version.as_ref()?.content.as_text().map(split_lines))
    {
        let merged = FxHashSet::from_iter(merged);
        let is_merged = |lines: &[&str]| lines.iter().all(|line| merged.contains(line));
        let (mut text, mut start) = (String::new(), 0);
        for Hunk {
            old: old_range,
            new: new_range,
        } in diff_lines(&old, &new)
        {
            let (old_lines, new_lines) = (&old[old_range.clone()], &new[new_range]);
            if !is_merged(old_lines) || (!new_lines.is_empty() && is_merged(new_lines)) {
                text.extend([&old[start..old_range.start], new_lines].concat());
                start = old_range.end;
            }
        }
        result.content = Content::Text((text + &old[start..].concat()).into());
    }
    Some(result)
}

/// Applies the change from `old` to `new` to `base`. The result differs from `new` only by those changes
/// from `base` to `old` that `new` still has.
pub(super) fn move_base([base, old, new]: [&Option<FileVersion>; 3]) -> Option<FileVersion> {
    if old == new || (base.is_none() && old.is_some()) {
        return base.clone();
    }
    let (Some(base), Some(old), Some(new)) = (base, old, new) else {
        return new.clone();
    };
    let select_version = |is_unchanged: bool| if is_unchanged { base } else { new };
    let content = match compare_texts([&old.content, &base.content, &new.content]) {
        Some((chunks, [old, sides @ ..])) => {
            let mut text = String::new();
            for chunk in chunks {
                let list_lines =
                    |side: usize| sides[side][chunk.sides[side].clone()].iter().copied();
                let Some(side) = chunk.select_side() else {
                    let old_lines = FxHashSet::from_iter(old[chunk.base.clone()].iter().copied());
                    let insertions = &old_lines - &FxHashSet::from_iter(list_lines(0));
                    let new_lines = FxHashSet::from_iter(list_lines(1));
                    text.extend(
                        list_lines(0)
                            .filter(|line| !old_lines.contains(line) && !new_lines.contains(line)),
                    );
                    text.extend(list_lines(1).filter(|line| !insertions.contains(line)));
                    continue;
                };
                text.extend(list_lines(side));
            }
            Content::Text(text.into())
        }
        None => select_version(old.content == new.content).content.clone(),
    };
    Some(FileVersion {
        path: select_version(old.path == new.path).path.clone(),
        mode: select_version(old.mode == new.mode).mode,
        content,
    })
}

impl<S: Source> Document<S> {
    /// Returns whether each of `versions` shows its one of `files`, and the two contents are similar.
    pub(in crate::query) fn are_files_similar(
        &mut self,
        versions: &[cdg_graph::Frontier; 2],
        files: [FileId; 2],
    ) -> Result<bool> {
        let first = self
            .read_file_versions(&versions[0], [Some(files[0])])?
            .remove(0);
        let second = self
            .read_file_versions(&versions[1], [Some(files[1])])?
            .remove(0);
        Ok((first.zip(second))
            .is_some_and(|(first, second)| are_similar([&first.content, &second.content])))
    }

    /// Reads each of `files` that `version` shows, with its claimed path.
    pub(super) fn read_file_versions(
        &mut self,
        version: &[DeltaId],
        files: impl IntoIterator<Item = Option<FileId>>,
    ) -> Result<Vec<Option<FileVersion>>> {
        let clock = self.check_out(version)?;
        let states = files
            .into_iter()
            .map(|file| self.tree.find_claim(file?).cloned());
        let states = Vec::from_iter(states);
        let visible = states.iter().flatten().cloned().collect();
        let mut texts =
            (self.map_text_files(visible, clock, |reader| reader.read_text())?).into_iter();
        let versions = states.into_iter().map(|state| {
            let entry = state?.entry;
            let content = match entry.blob {
                Some(blob) => Content::Blob(blob),
                None => Content::Text(texts.next().expect("each text file was read").into()),
            };
            Some(FileVersion {
                path: entry.path,
                mode: entry.mode,
                content,
            })
        });
        Ok(versions.collect())
    }
}
