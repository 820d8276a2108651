//! Comments, anchored to characters.
//!
//! A comment covers the text from its first character to its last, wherever those have moved. Once
//! that text is deleted or replaced, the comment has the length 0 and carries its original text.

use std::ops::Range;
use std::sync::Arc;

use cdg_graph::{Clock, DeltaId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::anchors::AnchoredRange;
use super::comment_copies::list_git_merges;
use crate::cache::ChunkPart;
use crate::index::Index;
use crate::tree::FileState;
use crate::{Document, Error, FileReader, Result, Source, Unit};

const COMMENT_INDEX_NAME: &str = "comments-5";
/// A diff keeps the punctuation and the common words of text that is replaced by unrelated text.
/// Text counts as replaced if less than one in this many of its characters remain in words.
const MAX_LENGTH_PER_KEPT_CHARACTER: u64 = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Comment {
    pub comment: DeltaId,
    /// The path of the file, or its last path if it is removed.
    pub path: Arc<str>,
    pub offset: u64,
    pub length: u64,
    pub text: String,
    pub author: Arc<str>,
    /// The text that was commented on, if it is deleted or its file is removed or binary.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deleted_text: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct CommentLocation {
    range: Range<u32>,
    deleted_text: Option<String>,
    /// Whether a merge may have replaced some of the text by a copy.
    may_have_copy: bool,
}

type CommentLocations = FxHashMap<DeltaId, CommentLocation>;

fn list_comment_ranges<'a>(
    index: &'a Index,
    state: &FileState,
    clock: Clock,
) -> impl Iterator<Item = AnchoredRange> + use<'a> {
    let comments = index.comments.get(&state.entry.file).into_iter().flatten();
    comments
        .map(|comment| AnchoredRange {
            delta: index.runs[comment.run].get_id(),
            offset: comment.offset,
            length: comment.length,
        })
        .filter(move |range| index.graph.includes(clock, range.delta))
}

impl FileReader<'_> {
    /// Returns whether the text of `comment`, which now has `range`, is deleted or replaced.
    fn is_text_deleted(&mut self, comment: &AnchoredRange, range: Range<u32>) -> Result<bool> {
        if range.is_empty() {
            return Ok(comment.length > 0);
        }
        let (graph, clock) = (&self.index.graph, self.clock);
        let text = self.get_weave().read_range(graph, clock, range.clone())?;
        let mut characters = text.chars();
        let (mut kept_length, mut kept_count, mut new_count) = (0, 0, 0);
        self.get_weave().visit_spans(graph, clock, range, |span| {
            for (index, character) in (0..span.length).zip(&mut characters) {
                let origin = span
                    .origin
                    .map(|origin| origin.advance_by(index * u32::from(span.is_typed)));
                let is_kept = origin.is_none_or(|origin| graph.is_ancestor(origin, comment.delta));
                kept_length += u32::from(is_kept);
                *(if is_kept {
                    &mut kept_count
                } else {
                    &mut new_count
                }) += u64::from(character.is_alphanumeric());
            }
        })?;
        Ok(kept_length == 0
            || (kept_length < comment.length
                && new_count > kept_count
                && kept_count * MAX_LENGTH_PER_KEPT_CHARACTER < comment.length.into()))
    }

    /// Returns whether the character before the empty range of `comment` is deleted.
    fn is_anchor_deleted(&mut self, comment: &AnchoredRange) -> Result<bool> {
        let (graph, clock) = (&self.index.graph, self.clock);
        let Some(offset) = comment.offset.checked_sub(1) else {
            return Ok(false);
        };
        let anchors = [(comment.get_parent_clock(graph), offset)];
        let positions = self.get_weave().map_anchors(graph, &anchors, clock)?;
        Ok(matches!(positions[..], [Some((_, false))]))
    }

    /// Returns whether a merge has deleted, or may have copied, text in `range` that the author of `comment` had.
    fn has_merge_deletion(&mut self, comment: &AnchoredRange, range: Range<u32>) -> Result<bool> {
        let (graph, clock, mut is_found) = (&self.index.graph, self.clock, false);
        let index = self.index;
        let record = index.files.find_record(self.state.entry.file);
        let Some(record) = record.filter(|record| !record.conflict_records.is_empty()) else {
            return Ok(false);
        };
        self.get_weave()
            .visit_range_fragments(graph, clock, range, |fragment| {
                is_found |= (fragment.span.origin)
                    .is_none_or(|origin| graph.is_ancestor(origin, comment.delta))
                    && fragment.deleters.iter().any(|deleter| {
                        !graph.is_ancestor(deleter.id, comment.delta)
                            && record
                                .list_writing_merges(graph, clock, deleter.id)
                                .chain(list_git_merges(index, record, clock, deleter.id))
                                .next()
                                .is_some()
                    });
            })?;
        Ok(is_found)
    }

    /// Lists the comments of the file that `is_selected`, each with the range between its anchors.
    pub(super) fn map_comment_anchors(
        &mut self,
        is_selected: impl Fn(DeltaId) -> bool,
    ) -> Result<Vec<(AnchoredRange, Range<u32>)>> {
        let (graph, clock) = (&self.index.graph, self.clock);
        let comments = list_comment_ranges(self.index, self.state, clock);
        let comments = Vec::from_iter(comments.filter(|comment| is_selected(comment.delta)));
        let ranges = AnchoredRange::map_ranges(&comments, self.get_weave(), graph, clock)?;
        Ok(comments.into_iter().zip(ranges).collect())
    }

    fn locate_comments(
        &mut self,
        is_file_hidden: bool,
        ids: &FxHashSet<DeltaId>,
    ) -> Result<CommentLocations> {
        let (graph, comments) = (
            &self.index.graph,
            self.map_comment_anchors(|id| ids.contains(&id))?,
        );
        let (mut locations, mut deleted) = (CommentLocations::default(), Vec::new());
        for (comment, range) in comments {
            if is_file_hidden || self.is_text_deleted(&comment, range.clone())? {
                deleted.push((comment, if is_file_hidden { 0 } else { range.start }));
            } else {
                locations.insert(
                    comment.delta,
                    CommentLocation {
                        may_have_copy: (!range.is_empty() || self.is_anchor_deleted(&comment)?)
                            && self.has_merge_deletion(&comment, range.clone())?,
                        range,
                        deleted_text: None,
                    },
                );
            }
        }
        for (comment, offset) in deleted {
            let parents = comment.get_parent_clock(graph);
            let old_range = comment.offset..comment.offset.saturating_add(comment.length);
            let old_text = self.get_weave().read_range(graph, parents, old_range)?;
            locations.insert(
                comment.delta,
                CommentLocation {
                    range: offset..offset,
                    deleted_text: Some(old_text),
                    may_have_copy: true,
                },
            );
        }
        Ok(locations)
    }
}

impl<S: Source> Document<S> {
    /// Lists the comments on the file at `path`, or on all files, by causal depth and ID. A removed
    /// file has its last path, unless another file has that now.
    pub fn list_comments(
        &mut self,
        version: &[DeltaId],
        path: Option<&str>,
        unit: Unit,
    ) -> Result<Vec<Comment>> {
        self.list_comments_since(version, &[], path, unit)
    }

    /// As [`Self::list_comments`], without the comments of the version `since`.
    pub fn list_comments_since(
        &mut self,
        version: &[DeltaId],
        since: &[DeltaId],
        path: Option<&str>,
        unit: Unit,
    ) -> Result<Vec<Comment>> {
        self.list_comment_page(version, since, path, None, None, unit)
    }

    /// As [`Self::list_comments_since`], for up to `limit` comments after the comment `after`.
    pub fn list_comment_page(
        &mut self,
        version: &[DeltaId],
        since: &[DeltaId],
        path: Option<&str>,
        after: Option<DeltaId>,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Comment>> {
        after.map_or(Ok(()), |after| self.index.check_delta(after))?;
        let (since, mut states) = (self.get_clock(since)?, self.list_commented_files(version)?);
        let Some(path) = path else {
            return self.read_comment_page(version, states, since, after, limit, unit);
        };
        let visible_file = self.tree.paths.find_file(path);
        let has_renamed_copy = self.retain_commented_files(version, &mut states, |state| {
            *state.entry.path == *path && visible_file.is_none_or(|file| file == state.entry.file)
        })?;
        if visible_file.is_none() && states.is_empty() {
            return Err(Error::FileNotFound(path.to_owned()));
        }
        let page_limit = limit.filter(|_| !has_renamed_copy);
        let comments = self.read_comment_page(version, states, since, after, page_limit, unit)?;
        let comments = comments
            .into_iter()
            .filter(|comment| *comment.path == *path);
        Ok(comments.take(limit.unwrap_or(usize::MAX)).collect())
    }

    /// As [`Self::list_comments`], for the first `limit` comments at the paths that `is_selected`.
    pub fn select_comments(
        &mut self,
        version: &[DeltaId],
        is_selected: impl Fn(&str) -> bool,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Comment>> {
        let mut states = self.list_commented_files(version)?;
        let has_renamed_copy = self
            .retain_commented_files(version, &mut states, |state| is_selected(&state.entry.path))?;
        let (since, page_limit) = (Clock::default(), limit.filter(|_| !has_renamed_copy));
        let comments = self.read_comment_page(version, states, since, None, page_limit, unit)?;
        let comments = comments
            .into_iter()
            .filter(|comment| is_selected(&comment.path));
        Ok(comments.take(limit.unwrap_or(usize::MAX)).collect())
    }

    /// Keeps the `states` for which `is_selected` accepts the file, or the copy that a merge kept instead.
    /// Returns whether such a copy has another path, so that the file's comments may have either.
    fn retain_commented_files(
        &mut self,
        version: &[DeltaId],
        states: &mut Vec<FileState>,
        is_selected: impl Fn(&FileState) -> bool,
    ) -> Result<bool> {
        let (clock, mut has_renamed_copy) = (self.get_clock(version)?, false);
        let former_paths = self.list_former_paths(clock, states.iter());
        states.retain(|state| {
            let mut copies = Vec::from_iter(self.find_remaining_copy(clock, state, &former_paths));
            copies
                .extend((self.list_redirections(clock, state).into_iter()).map(|(.., copy)| copy));
            let is_kept = is_selected(state) || copies.iter().any(&is_selected);
            has_renamed_copy |= is_kept
                && copies
                    .iter()
                    .any(|copy| copy.entry.path != state.entry.path);
            is_kept
        });
        Ok(has_renamed_copy)
    }

    /// Moves the tree to `version`, and lists the files with a comment in any version.
    fn list_commented_files(&mut self, version: &[DeltaId]) -> Result<Vec<FileState>> {
        self.check_out(version)?;
        let files = self.index.comments.keys();
        Ok(files
            .filter_map(|&file| self.tree.find_last_state(file, &self.index))
            .collect())
    }

    fn read_comment_page(
        &mut self,
        version: &[DeltaId],
        states: Vec<FileState>,
        since: Clock,
        after: Option<DeltaId>,
        limit: Option<usize>,
        unit: Unit,
    ) -> Result<Vec<Comment>> {
        let clock = self.get_clock(version)?;
        let (index, mut keys) = (&self.index, Vec::new());
        let after_key = after.map(|after| index.get_order_key(after));
        for (state_index, state) in states.iter().enumerate() {
            let ids = list_comment_ranges(index, state, clock).map(|range| range.delta);
            let ids = ids.filter(|&id| !index.graph.includes(since, id));
            keys.extend(ids.map(|id| (index.get_order_key(id), state_index)));
        }
        keys.retain(|&(key, _)| Some(key) > after_key);
        keys.sort_unstable();
        keys.truncate(limit.unwrap_or(usize::MAX));
        let mut files = Vec::from_iter(
            states
                .into_iter()
                .map(|state| (state, FxHashSet::default())),
        );
        for ((_, id), state_index) in keys {
            files[state_index].1.insert(id);
        }
        files.retain(|(_, ids)| !ids.is_empty());

        let former_paths = self.list_former_paths(clock, files.iter().map(|(state, _)| state));
        let mut comments = Vec::new();
        for ((state, ids), mut locations) in files
            .iter()
            .zip(self.locate_comments(version, clock, &files)?)
        {
            let offsets = self.build_result_offset_map(state, clock, unit)?;
            let anchors = list_comment_ranges(&self.index, state, clock);
            for anchor in Vec::from_iter(anchors.filter(|anchor| ids.contains(&anchor.delta))) {
                let (comment, mut path) = (anchor.delta, state.entry.path.clone());
                let mut location = locations.remove(&comment).expect("the comment was located");
                let (mut offset, mut length) = offsets.convert_to_units(location.range.clone());
                if location.may_have_copy
                    && let Some((copy, mut range)) =
                        self.find_comment_copy(clock, state, anchor, &former_paths)?
                    && (location.deleted_text.is_some()
                        || anchor.length == 0
                        || copy.entry.file != state.entry.file
                        || (range.start <= location.range.start && range.end >= location.range.end))
                {
                    location.deleted_text.take_if(|_| !range.is_empty());
                    if anchor.length == 0 {
                        let end = if anchor.offset == 0 { 0 } else { range.end };
                        range = end..end;
                    }
                    (offset, length) =
                        (self.build_result_offset_map(&copy, clock, unit)?).convert_to_units(range);
                    path = copy.entry.path;
                }
                comments.push(Comment {
                    comment,
                    path,
                    offset,
                    length,
                    text: String::new(),
                    author: Arc::default(),
                    deleted_text: location.deleted_text,
                });
            }
        }
        self.index
            .sort_by_chunk(&mut comments, |comment| comment.comment);
        for comment in &mut comments {
            let run = self
                .loader
                .load_run(&self.index, comment.comment, ChunkPart::Files)?;
            (comment.text, comment.author) = (run.body.get_text().to_owned(), run.header.author);
        }
        comments.sort_by_cached_key(|comment| self.index.get_order_key(comment.comment));
        Ok(comments)
    }

    /// Returns, for each of `files`, the locations of at least its given comments.
    fn locate_comments(
        &mut self,
        version: &[DeltaId],
        clock: Clock,
        files: &[(FileState, FxHashSet<DeltaId>)],
    ) -> Result<Vec<CommentLocations>> {
        if files.is_empty() {
            return Ok(Vec::new());
        }
        let mut stored = self.load_file_index::<CommentLocations>(COMMENT_INDEX_NAME, clock);
        let (mut results, mut outdated_states, mut requests) =
            (Vec::new(), Vec::new(), FxHashMap::default());
        for (mut state, mut ids) in files.iter().cloned() {
            let file = state.entry.file;
            let locations = stored.get_entry(file).unwrap_or_default();
            ids.retain(|id| !locations.contains_key(id));
            if !ids.is_empty() {
                let is_hidden =
                    state.entry.blob.take().is_some() || self.tree.find_claim(file).is_none();
                requests.insert(file, (results.len(), is_hidden, ids));
                outdated_states.push(state);
            }
            results.push(locations);
        }
        let entries = self.map_text_files(outdated_states, clock, |reader| {
            let (index, is_hidden, ids) = &requests[&reader.state.entry.file];
            Ok((*index, reader.locate_comments(*is_hidden, ids)?))
        })?;
        for (index, locations) in entries {
            results[index].extend(locations);
            stored.insert_entry(files[index].0.entry.file, &results[index]);
        }
        self.save_file_index(&stored, version);
        Ok(results)
    }
}
