//! Gives restored and moved text its origin before it is written, and indexes what was written.

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use cdg_client::Document;
use cdg_core::FileEntry;
use cdg_delta::{Operation, Role, split_at_scalar};
use cdg_graph::{DeltaId, Frontier};
use rustc_hash::{FxHashMap, FxHashSet};

use super::files::{FileUpdate, Hunk};
use super::replaced_versions::list_replaced_files;
use super::state::RecorderState;
use super::unscanned_edits::RETENTION_MS;
use super::{Cause, Recorder, find_first_import, read_content};
use crate::clock::get_time_ms;
use crate::diff::{Replacement, hash_line};
use crate::disk::content::FileContent;
use crate::error::Result;
use crate::origins::{
    FileVersion, LineEvent, LineStatus, Lines, OriginFinder, OriginSources, Search, TracedSpan,
    VersionId, is_from_git, slice_spans,
};

const RENAMES_KEY: &str = "earlier_renames";

/// By path, the paths that the file had in the directory's earlier threads, each with the end of its thread.
type Renames = BTreeMap<Arc<str>, BTreeMap<Arc<str>, u64>>;

/// Changes to files that are recorded together.
pub(super) struct ChangeGroup<'a> {
    /// The version before the changes.
    pub base: &'a Frontier,
    pub time_ms: u64,
    /// Whether git or `cdg restore` wrote the files, and so wrote no new text.
    pub is_checkout: bool,
}

/// Lines that were inserted into a file before they were removed from another.
#[derive(Default)]
struct Paste {
    line_hashes: FxHashSet<u64>,
    /// The cause of the removal.
    cause: Option<Cause>,
}

impl Recorder<'_> {
    fn use_origin_finder(
        &mut self,
        mut run: impl FnMut(&mut OriginFinder<'_>) -> Result<()>,
    ) -> Result<()> {
        self.use_finder_with_state(|finder, _| run(finder))
    }

    /// Origins never stop an edit from being recorded, so a failure of `run` is a warning.
    fn use_finder_with_state(
        &mut self,
        mut run: impl FnMut(&mut OriginFinder<'_>, &RecorderState) -> Result<()>,
    ) -> Result<()> {
        let result = OriginSources::use_finder(
            &mut self.origin_sources,
            self.capture,
            self.replica.get_document(),
            |finder| run(finder, &self.state),
        );
        result.or_else(|error| {
            let message = format!(
                "moved or restored text may have lost its origin: {}",
                error.format_chain()
            );
            self.capture.get_database().add_warning(&message, 1)
        })
    }

    fn load_earlier_renames(&self) -> Result<Renames> {
        let renames = self.capture.get_database().get_value(RENAMES_KEY)?;
        Ok(renames.unwrap_or_default())
    }

    pub(super) fn save_earlier_renames(&self, renames: &Renames) -> Result<()> {
        self.capture.get_database().set_value(RENAMES_KEY, renames)
    }

    /// Lists the renames of this thread and of earlier ones, across which git may apply a stash.
    pub(super) fn list_recent_renames(&mut self) -> Result<Renames> {
        let (mut renames, time_ms) = (self.load_earlier_renames()?, get_time_ms());
        let (document, base) = (self.replica.get_document(), &self.state.base);
        let import = Vec::from_iter(find_first_import(document, base)?.map(|(delta, _)| delta));
        let mut new_renames = Renames::new();
        for diff in document.list_changed_files(&import, base)? {
            let Some(file) = diff.new else {
                continue;
            };
            let mut paths =
                (diff.old.and_then(|old| renames.remove(&old.path))).unwrap_or_default();
            let own_paths = document.list_file_paths(base, &file.path)?.into_iter();
            paths.extend(
                own_paths
                    .filter(|path| *path != file.path)
                    .map(|path| (path, time_ms)),
            );
            new_renames.insert(file.path, paths);
        }
        renames.append(&mut new_renames);
        renames.retain(|_, paths| {
            paths.retain(|_, end_ms| *end_ms + RETENTION_MS > time_ms);
            !paths.is_empty()
        });
        Ok(renames)
    }

    /// Sets the origins of the hunks of `updates`. Adds an update for each file with text that was
    /// pasted before `updates` cut it, if `can_add_update` accepts its path. The `held` updates are
    /// part of the same save, and may cut text too.
    pub(super) fn assign_origins(
        &mut self,
        group: &ChangeGroup<'_>,
        updates: &mut Vec<FileUpdate>,
        held: &[&[FileUpdate]],
        can_add_update: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let renames = match group.is_checkout {
            true => self.load_earlier_renames()?,
            false => Renames::new(),
        };
        let held = rebase_held_updates(updates, held);
        self.use_finder_with_state(|finder, state| {
            for file in list_replaced_files(finder.document, group.base, &held)? {
                let indexes = file.line_indexes.iter();
                let indexed = IndexedFile {
                    indexed_ranges: indexes.map(|&index| index..index + 1).collect(),
                    ..IndexedFile::new(&file.path, &file.text)
                };
                // The time of the scan is reserved for the versions that it replaces.
                let time_ms = group.time_ms.saturating_sub(1);
                add_versions(
                    finder,
                    &file.version,
                    time_ms,
                    LineEvent::Shelved,
                    &[indexed],
                )?;
            }
            let mut pasted_lines = BTreeMap::new();
            for updates in [&held[..], &updates[..]] {
                group.index_removed_lines(finder, updates, &mut pasted_lines)?;
            }
            let mut shown_texts = BTreeMap::new();
            for (path, Paste { cause, line_hashes }) in &pasted_lines {
                if can_add_update(path)
                    && updates
                        .iter()
                        .flat_map(FileUpdate::list_paths)
                        .all(|other| other != path)
                {
                    let shown = state.get_shown_version(path);
                    let content = read_content(finder.document, &shown, path)?;
                    let text = content.as_ref().and_then(FileContent::as_text);
                    let text = text.unwrap_or_default();
                    // Writing a line again would bring it back, if an earlier hold deletes it.
                    if shown != *state.get_base(path)
                        && !line_hashes.is_subset(&text.lines().map(hash_line).collect())
                    {
                        continue;
                    }
                    shown_texts.insert(path.as_str(), text.to_owned());
                    let mut update = FileUpdate::read(finder.document, group.base, path, None)?;
                    (update.new, update.cause) = (update.old.clone(), cause.clone());
                    updates.extend(update.old.is_some().then_some(update));
                }
            }
            let texts = (updates.iter().chain(&held))
                .filter_map(|update| Some((update.old.as_ref()?.0.as_str(), update.get_texts().1)));
            let (mut changed_texts, mut hunk_lists) = (FxHashMap::from_iter(texts), Vec::new());
            // A line that only the base still has at such a path has left the disk, and so may have moved.
            changed_texts.extend(shown_texts.iter().map(|(path, text)| (*path, &**text)));
            for update in updates.iter() {
                // The held part of this file's save has its moved lines too, but is no second copy of them.
                let saved_text = update.old.as_ref().and_then(|(path, _)| {
                    let text = changed_texts.insert(path, update.get_texts().1)?;
                    Some((path.as_str(), text))
                });
                let pasted = update.list_paths().find_map(|path| pasted_lines.get(path));
                let predecessor = group.find_predecessor(finder, state, update)?;
                hunk_lists.push(group.find_hunks(
                    finder,
                    update,
                    predecessor,
                    pasted.map(|paste| &paste.line_hashes),
                    &changed_texts,
                    &renames,
                )?);
                changed_texts.extend(saved_text);
            }
            for (update, hunks) in updates.iter_mut().zip(hunk_lists) {
                update.hunks = Some(hunks);
            }
            updates.retain(|update| update.old != update.new || !update.get_hunks().is_empty());
            Ok(())
        })
    }

    /// As [`Self::assign_origins`], for `updates` at `base` that no disk follows, so nothing is indexed.
    pub(super) fn assign_saved_origins(
        &mut self,
        base: &Frontier,
        time_ms: u64,
        updates: &mut [&mut FileUpdate],
    ) -> Result<()> {
        let group = ChangeGroup {
            base,
            time_ms,
            is_checkout: false,
        };
        self.use_origin_finder(|finder| {
            let (texts, renames) = (FxHashMap::default(), Renames::new());
            for update in updates.iter_mut() {
                update.hunks =
                    Some(group.find_hunks(finder, update, None, None, &texts, &renames)?);
            }
            Ok(())
        })
    }

    /// Makes the text that `updates` will remove an origin for changes that are recorded before them.
    pub(super) fn index_removals(
        &mut self,
        group: &ChangeGroup<'_>,
        updates: &[FileUpdate],
    ) -> Result<()> {
        self.use_origin_finder(|finder| {
            group.index_removed_lines(finder, updates, &mut BTreeMap::new())
        })
    }

    /// As [`Self::assign_origins`], for `updates` at `base` that restore files of `source`.
    pub fn assign_restored_origins(
        &mut self,
        base: &Frontier,
        source: &Frontier,
        updates: &mut Vec<FileUpdate>,
    ) -> Result<()> {
        let group = ChangeGroup {
            base,
            time_ms: get_time_ms(),
            is_checkout: true,
        };
        let files = Vec::from_iter(updates.iter().filter_map(|update| {
            let path = &update.new.as_ref()?.0;
            Some(IndexedFile::new(path, update.get_texts().1))
        }));
        self.use_origin_finder(|finder| {
            add_versions(finder, source, group.time_ms, LineEvent::Shelved, &files)
        })?;
        self.assign_origins(&group, updates, &[], |_| true)
    }

    /// Indexes `updates`, which have resulted in `version`.
    pub(super) fn index_updates(
        &mut self,
        group: &ChangeGroup<'_>,
        version: &Frontier,
        updates: &[FileUpdate],
    ) -> Result<()> {
        self.use_origin_finder(|finder| {
            let mut files = Vec::new();
            for update in updates {
                let (old, new) = update.get_texts();
                let Some((path, _)) = update.new.as_ref().filter(|_| !new.is_empty()) else {
                    continue;
                };
                if !group.is_checkout {
                    let file = IndexedFile::new(path, new);
                    let blocks = Lines::new(old).diff_to(&file.lines).into_iter();
                    files.push(IndexedFile {
                        indexed_ranges: blocks.map(|block| block.new).collect(),
                        prompt: find_prompt(finder.document, update)?,
                        ..file
                    });
                } else if !finder
                    .index
                    .list_path_versions(path, VersionId::MAX)?
                    .is_empty()
                {
                    files.push(IndexedFile::new(path, new));
                }
            }
            add_versions(finder, version, group.time_ms, LineEvent::Inserted, &files)
        })
    }

    /// Indexes the files at `paths` as the disk shows them, with the edits of other replicas.
    pub(super) fn index_files(&mut self, paths: &[String]) -> Result<()> {
        let versions = (paths.iter()).map(|path| (path, self.state.get_shown_version(path)));
        self.index_file_versions(&Vec::from_iter(versions))
    }

    /// Indexes each of `files`, which are paths with a version, unless its content is a blob.
    pub(super) fn index_file_versions(&mut self, files: &[(&String, Frontier)]) -> Result<()> {
        self.use_origin_finder(|finder| {
            for (path, version) in files {
                if let Some(entry) = finder.document.find_file(version, path)? {
                    add_edited_file(finder, version, &entry)?;
                }
            }
            Ok(())
        })
    }

    /// Indexes the edited files as the disk shows them, with the edits of other replicas.
    pub(super) fn index_edited_files(&mut self) -> Result<()> {
        let version = self.state.base.clone();
        self.use_origin_finder(|finder| {
            for entry in finder.document.list_files(&version)? {
                add_edited_file(finder, &version, &entry)?;
            }
            Ok(())
        })
    }
}

/// Restates `held`, which apply after `published`, as updates of the base. The index numbers the lines of
/// a stored version, and the text between the two parts of a save is none yet.
fn rebase_held_updates(published: &[FileUpdate], held: &[&[FileUpdate]]) -> Vec<FileUpdate> {
    let published = published.iter().filter(|_| !held.is_empty());
    let published = FxHashMap::from_iter(
        published.filter_map(|update| Some((&update.new.as_ref()?.0, update))),
    );
    let rebase_update = |update: &FileUpdate| {
        let earlier = (update.old.as_ref()).and_then(|(path, _)| published.get(path).copied());
        let first = earlier.unwrap_or(update);
        FileUpdate {
            old: first.old.clone(),
            new: update.new.clone(),
            was_blob: first.was_blob,
            cause: get_last_cause(update).cloned(),
            hunks: update.hunks.clone().filter(|_| earlier.is_none()),
            ..FileUpdate::default()
        }
    };
    held.iter().copied().flatten().map(rebase_update).collect()
}

/// Indexes the file of `entry`, unless its content is a blob.
fn add_edited_file(
    finder: &mut OriginFinder<'_>,
    version: &Frontier,
    entry: &FileEntry,
) -> Result<()> {
    if entry.blob.or(entry.imported_blob).is_some() {
        return Ok(());
    }
    let text = finder.document.read_file(version, &entry.path)?;
    let file = IndexedFile::new(&entry.path, &text);
    add_versions(finder, version, get_time_ms(), LineEvent::Shelved, &[file])
}

fn get_last_cause(update: &FileUpdate) -> Option<&Cause> {
    let last_hunk = update.hunks.as_ref().and_then(|hunks| hunks.last());
    (last_hunk.and_then(|hunk| hunk.cause.as_ref())).or(update.cause.as_ref())
}

/// Returns the prompt that led to the last hunk of `update`, if an agent wrote that.
fn find_prompt(document: &mut Document, update: &FileUpdate) -> Result<Option<DeltaId>> {
    let Some(mut message) = get_last_cause(update).and_then(Cause::get_message) else {
        return Ok(None);
    };
    let mut visited = FxHashSet::default();
    while visited.insert(message)
        && let Some(parent) = document.get_message_parent(message)?
    {
        message = parent;
    }
    let operation = document.get_run_structure(message)?.operation;
    Ok(matches!(
        operation,
        Operation::Message {
            role: Role::User,
            ..
        }
    )
    .then_some(message))
}

struct IndexedFile<'a> {
    path: &'a str,
    lines: Lines<'a>,
    /// The indexes of the lines by which the index finds this version.
    indexed_ranges: Vec<Range<usize>>,
    edited_lines: Vec<usize>,
    prompt: Option<DeltaId>,
}

impl<'a> IndexedFile<'a> {
    fn new(path: &'a str, text: &'a str) -> Self {
        Self {
            path,
            lines: Lines::new(text),
            indexed_ranges: Vec::new(),
            edited_lines: Vec::new(),
            prompt: None,
        }
    }
}

fn add_versions(
    finder: &OriginFinder<'_>,
    version: &Frontier,
    time_ms: u64,
    event: LineEvent,
    files: &[IndexedFile<'_>],
) -> Result<()> {
    finder.index.add_versions(files.iter().map(|file| {
        let record = FileVersion {
            thread: finder.thread.clone(),
            version: version.clone(),
            path: file.path.to_owned(),
            time_ms,
            event,
            prompt: file.prompt,
            lines: file.indexed_ranges.clone(),
            edited_lines: file.edited_lines.clone(),
        };
        (record, &file.lines)
    }))
}

impl ChangeGroup<'_> {
    /// Returns the version and the path that had the lines which `update` writes again: those of the
    /// file's inode, or of its earlier hold.
    fn find_predecessor<'u>(
        &self,
        finder: &OriginFinder<'_>,
        state: &RecorderState,
        update: &'u FileUpdate,
    ) -> Result<Option<(Frontier, &'u str)>> {
        if let Some(path) = &update.former_path {
            // Another group of this scan, such as git's, may have changed that path already.
            let first = (finder.index).find_first_version_at(&finder.thread, path, self.time_ms)?;
            let version = (first.map(|file| file.version)).filter(|version| version != self.base);
            return Ok(Some((
                version.unwrap_or_else(|| state.get_shown_version(path)),
                path,
            )));
        }
        Ok(update.new.as_ref().and_then(|(path, _)| {
            let has_hold = state.holds.iter().any(|hold| hold.paths.contains(path));
            has_hold.then(|| (state.get_shown_version(path), &**path))
        }))
    }

    /// Adds to `pasted_lines`, by path, the removed lines that a recent edit has inserted there.
    fn index_removed_lines(
        &self,
        finder: &mut OriginFinder<'_>,
        updates: &[FileUpdate],
        pasted_lines: &mut BTreeMap<String, Paste>,
    ) -> Result<()> {
        let mut files = Vec::new();
        let new_lines = LazyCell::new(|| {
            let lines = updates
                .iter()
                .flat_map(|update| update.get_texts().1.lines());
            FxHashSet::from_iter(lines.map(str::trim))
        });
        for update in updates {
            let (old, new) = update.get_texts();
            let Some((path, _)) = update.old.as_ref().filter(|_| !old.is_empty()) else {
                continue;
            };
            // Git's changes to a file that no thread has edited need no origin.
            if self.is_checkout
                && finder
                    .index
                    .list_path_versions(path, VersionId::MAX)?
                    .is_empty()
                && finder
                    .document
                    .find_file(self.base, path)?
                    .is_some_and(|entry| entry.imported_blob.is_some())
            {
                continue;
            }
            let lines = Lines::new(old);
            let blocks = lines.diff_to(&Lines::new(new)).into_iter();
            let removed = Vec::from_iter(blocks.map(|block| block.old));
            let (mut edited_lines, mut prompt) = (Vec::new(), None);
            if !self.is_checkout && !removed.is_empty() {
                let hunks = update.get_hunks();
                let deletions = Vec::from_iter(hunks.iter().map(|hunk| hunk.change.old.clone()));
                let cut_lines: Vec<_>;
                (edited_lines, cut_lines) =
                    removed.iter().flat_map(Range::clone).partition(|&index| {
                        lines.is_mostly_kept(index, &deletions)
                            && !new_lines.contains(lines.lines[index].trim())
                    });
                prompt = find_prompt(finder.document, update)?;
                let indexes = cut_lines.into_iter();
                for (path, hashes) in finder.list_pastes(&lines, indexes, self.time_ms, prompt)? {
                    let paste = pasted_lines.entry(path).or_default();
                    paste.line_hashes.extend(hashes);
                    paste.cause = get_last_cause(update).cloned();
                }
            }
            files.push(IndexedFile {
                path,
                lines,
                indexed_ranges: removed,
                edited_lines,
                prompt,
            });
        }
        let event = if self.is_checkout {
            LineEvent::Shelved
        } else {
            LineEvent::Deleted
        };
        add_versions(finder, self.base, self.time_ms, event, &files)
    }

    fn find_hunks(
        &self,
        finder: &mut OriginFinder<'_>,
        update: &FileUpdate,
        predecessor: Option<(Frontier, &str)>,
        pasted: Option<&FxHashSet<u64>>,
        changed_texts: &FxHashMap<&str, &str>,
        renames: &Renames,
    ) -> Result<Vec<Hunk>> {
        let hunks = update.get_hunks().into_owned();
        let (old, new) = update.get_texts();
        let Some((path, _)) = update.new.as_ref().filter(|_| !new.is_empty()) else {
            return Ok(hunks);
        };
        let (old, new) = (&Lines::new(old), &Lines::new(new));
        let is_pasted = |line: &str| {
            pasted.is_some_and(|hashes| {
                hashes.contains(&hash_line(line)) || !line.contains(char::is_alphanumeric)
            })
        };
        let mut statuses = Vec::from_iter(new.lines.iter().map(|line| match is_pasted(line) {
            true => LineStatus::Explained,
            false => LineStatus::Settled,
        }));
        let mut is_changed = vec![false; new.lines.len()];
        let mut changed_lines =
            Vec::from_iter(old.diff_to(new).into_iter().flat_map(|block| block.new));
        // A diff may pair equal lines differently from the edits that git undoes or repeats.
        if self.is_checkout
            && finder
                .index
                .find_equal_version(path, new.text, VersionId::MAX)?
                .is_some()
        {
            changed_lines = (0..new.lines.len()).collect();
        }
        for index in changed_lines {
            let position =
                hunks.partition_point(|hunk| hunk.change.new.end <= new.ranges[index].start);
            is_changed[index] = true;
            statuses[index] = match hunks.get(position).or(hunks.last()) {
                _ if self.is_checkout => LineStatus::CheckedOut,
                Some(hunk) if hunk.is_stated => LineStatus::Explained,
                _ => LineStatus::Changed,
            };
        }
        let (time_ms, end) = (self.time_ms, VersionId::MAX);
        let mut earlier_paths = match &update.old {
            Some((old_path, _)) => finder.document.list_file_paths(self.base, old_path)?,
            None => Vec::new(),
        };
        let renamed = earlier_paths.iter().filter_map(|path| renames.get(path));
        earlier_paths.extend(Vec::from_iter(renamed.flat_map(BTreeMap::keys).cloned()));
        let prompt = find_prompt(finder.document, update)?;
        let held_version = (predecessor.as_ref())
            .filter(|_| update.former_path.is_none())
            .map(|(version, _)| version.clone());
        let mut spans = finder.find_origins(Search {
            path,
            earlier_paths: &earlier_paths,
            predecessor,
            old,
            new,
            statuses,
            changed_texts,
            time_ms,
            prompt,
            is_checkout: self.is_checkout,
            end,
        })?;
        if let Some(version) = held_version {
            // Text that the hold itself wrote keeps its cause, and has not moved.
            let graph = finder.document.get_graph();
            let is_held = |delta: DeltaId| {
                let contains =
                    |tips: &Frontier| tips.iter().any(|tip| graph.is_ancestor(delta, *tip));
                contains(&version) && !contains(self.base)
            };
            spans.retain(|span| !is_held(span.origin.character.delta));
        }
        let thread = finder.thread.clone();
        let old_spans = match &update.old {
            _ if spans.is_empty() => return Ok(hunks),
            Some((old_path, _)) if !old.text.is_empty() => {
                finder.trace_text(&thread, self.base, old_path, 0, None)?
            }
            _ => Vec::new(),
        };
        let graph = finder.document.get_graph();
        // The store may lack deltas of a thread of its name, as after pruning or before a download.
        let is_stored = |origin: &cdg_delta::Origin| {
            origin.thread.as_ref() == Some(&thread)
                && graph.contains(origin.message)
                && graph.contains(origin.character.delta)
        };
        let is_local = |span: &TracedSpan| is_stored(&span.origin);
        // A diff keeps equal tokens of unrelated lines. An unchanged line takes only an older origin:
        // deleting a copy does not make the original its move.
        let should_replace = |kept: &TracedSpan, span: &TracedSpan, offset: usize| {
            let is_older = || {
                is_local(kept)
                    && !is_from_git(&kept.origin)
                    && (!is_local(span)
                        || graph
                            .is_ancestor(span.origin.character.delta, kept.origin.character.delta))
            };
            kept.origin.message != span.origin.message
                && !(is_from_git(&kept.origin) && is_from_git(&span.origin))
                && (is_changed[new.ranges.partition_point(|line| line.end <= offset)] || is_older())
        };
        let mut hunks = apply_spans(
            &hunks,
            old.text,
            &old_spans,
            new.text,
            &spans,
            should_replace,
        );
        for hunk in &mut hunks {
            hunk.origin.take_if(|origin| {
                self.is_checkout && *origin.author == *crate::git_records::IMPORT_AUTHOR
            });
            if hunk
                .origin
                .as_ref()
                .is_some_and(|origin| origin.thread.as_ref() == Some(&thread))
            {
                let origin = hunk.origin.take().filter(is_stored);
                hunk.origin = origin.map(|origin| cdg_delta::Origin {
                    thread: None,
                    ..origin
                });
            }
        }
        Ok(hunks)
    }
}

/// A position in a text, in bytes and in Unicode scalar values. It only advances.
#[derive(Clone, Copy)]
struct TextCursor<'a> {
    text: &'a str,
    byte: usize,
    scalar: u64,
}

impl<'a> TextCursor<'a> {
    fn new(text: &'a str) -> Self {
        Self {
            text,
            byte: 0,
            scalar: 0,
        }
    }

    fn seek_byte(&mut self, byte: usize) -> u64 {
        self.scalar += self.text[self.byte..byte].chars().count() as u64;
        self.byte = byte;
        self.scalar
    }

    /// Returns the byte range of `span`.
    fn seek_span(&mut self, span: &TracedSpan) -> Range<usize> {
        let [start, end] = [span.offset, span.offset + span.length].map(|scalar| {
            let parts = split_at_scalar(&self.text[self.byte..], (scalar - self.scalar) as usize);
            self.byte += parts.expect("the span is inside the text").0.len();
            self.scalar = scalar;
            self.byte
        });
        start..end
    }
}

/// Splits `hunks` where `spans` give their text an origin. Text that `hunks` keep is written again
/// if `should_replace` accepts its span in `old_spans`, its span in `spans` and its byte offset.
fn apply_spans(
    hunks: &[Hunk],
    old: &str,
    old_spans: &[TracedSpan],
    new: &str,
    spans: &[TracedSpan],
    should_replace: impl Fn(&TracedSpan, &TracedSpan, usize) -> bool,
) -> Vec<Hunk> {
    let (mut old_cursor, mut new_cursor) = (TextCursor::new(old), TextCursor::new(new));
    let last = Hunk::from(Replacement {
        old: old.len()..old.len(),
        new: new.len()..new.len(),
    });
    let mut result = Vec::new();
    for hunk in hunks.iter().chain([&last]) {
        let mut add_hunk = |old: Range<usize>, new: Range<usize>, origin| {
            if !old.is_empty() || !new.is_empty() {
                result.push(Hunk {
                    change: Replacement { old, new },
                    origin,
                    ..hunk.clone()
                });
            }
        };
        let (old_start, new_start, mut cursor) = (old_cursor, new_cursor, new_cursor);
        let kept_range = old_start.scalar..old_cursor.seek_byte(hunk.change.old.start);
        for kept in slice_spans(old_spans, kept_range, new_start.scalar) {
            for span in slice_spans(spans, kept.offset..kept.offset + kept.length, kept.offset) {
                let range = cursor.seek_span(&span);
                if should_replace(&kept, &span, range.start) {
                    let start = old_start.byte + range.start - new_start.byte;
                    add_hunk(start..start + range.len(), range, Some(span.origin));
                }
            }
        }
        let Replacement {
            old: mut deleted,
            new: mut inserted,
        } = hunk.change.clone();
        let end = deleted.end;
        let range = new_cursor.seek_byte(inserted.start)..new_cursor.seek_byte(inserted.end);
        for span in slice_spans(spans, range.clone(), range.start) {
            let range = cursor.seek_span(&span);
            if inserted.start < range.start {
                add_hunk(
                    std::mem::replace(&mut deleted, end..end),
                    inserted.start..range.start,
                    None,
                );
            }
            inserted.start = range.end;
            add_hunk(
                std::mem::replace(&mut deleted, end..end),
                range,
                Some(span.origin),
            );
        }
        add_hunk(deleted, inserted, None);
        old_cursor.seek_byte(end);
    }
    result
}
