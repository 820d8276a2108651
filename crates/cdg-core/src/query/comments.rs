//! Comments, anchored to characters.
//!
//! A comment covers the text from its first character to its last, wherever those have moved. Once
//! that text is deleted or replaced, the comment has the length 0 and carries its original text.

use std::ops::Range;
use std::sync::Arc;

use cdg_graph::{Clock, DeltaId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::anchors::AnchoredRange;
use super::lines::Lines;
use crate::cache::ChunkPart;
use crate::index::Index;
use crate::tree::FileState;
use crate::{Document, Error, FileReader, Result, Source, Unit};

const COMMENT_INDEX_NAME: &str = "comments-1";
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
    fn is_text_deleted(
        &mut self,
        comment: &AnchoredRange,
        range: Range<u32>,
        lines: &Lines<'_>,
    ) -> Result<bool> {
        if range.is_empty() {
            return Ok(comment.length > 0);
        }
        let (graph, clock, mut characters) = (
            &self.index.graph,
            self.clock,
            lines.get_text(range.clone()).chars(),
        );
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

    /// Lists the comments of the file, each with the range between its anchors.
    pub(super) fn map_comment_anchors(&mut self) -> Result<Vec<(AnchoredRange, Range<u32>)>> {
        let (graph, clock) = (&self.index.graph, self.clock);
        let mut comments = Vec::from_iter(list_comment_ranges(self.index, self.state, clock));
        // Each comment selects its own version.
        graph.sort_for_replay(&mut comments, |comment| comment.get_parent_clock(graph));
        let ranges = AnchoredRange::map_ranges(&comments, self.get_weave(), graph, clock)?;
        Ok(comments.into_iter().zip(ranges).collect())
    }

    fn locate_comments(&mut self, is_file_hidden: bool) -> Result<CommentLocations> {
        let (graph, comments) = (&self.index.graph, self.map_comment_anchors()?);
        let text = self.read_text()?;
        let (lines, mut locations, mut deleted) =
            (Lines::new(&text), CommentLocations::default(), Vec::new());
        for (comment, range) in comments {
            if is_file_hidden || self.is_text_deleted(&comment, range.clone(), &lines)? {
                deleted.push((comment, if is_file_hidden { 0 } else { range.start }));
            } else {
                locations.insert(
                    comment.delta,
                    CommentLocation {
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
        let (since, clock) = (self.get_clock(since)?, self.check_out(version)?);
        let files = self.index.comments.keys();
        let mut states =
            Vec::from_iter(files.filter_map(|&file| self.tree.find_last_state(file, &self.index)));
        if let Some(path) = path {
            let visible_file = self.tree.paths.find_file(path);
            states.retain(|state| {
                *state.entry.path == *path
                    && visible_file.is_none_or(|file| file == state.entry.file)
            });
            if visible_file.is_none() && states.is_empty() {
                return Err(Error::FileNotFound(path.to_owned()));
            }
        }
        let list_new_ids = |index: &Index, state: &FileState| {
            let ids = list_comment_ranges(index, state, clock).map(|range| range.delta);
            Vec::from_iter(ids.filter(|&id| !index.graph.includes(since, id)))
        };
        states.retain(|state| !list_new_ids(&self.index, state).is_empty());
        if states.is_empty() {
            return Ok(Vec::new());
        }

        let mut stored = self.load_file_index::<CommentLocations>(COMMENT_INDEX_NAME, clock);
        let (mut outdated_states, mut is_hidden) = (Vec::new(), FxHashMap::default());
        for mut state in states.iter().cloned() {
            let file = state.entry.file;
            let is_complete = |locations: &CommentLocations| {
                list_new_ids(&self.index, &state)
                    .iter()
                    .all(|id| locations.contains_key(id))
            };
            if !stored.get_entry(file).is_some_and(is_complete) {
                is_hidden.insert(
                    file,
                    state.entry.blob.take().is_some() || self.tree.find_claim(file).is_none(),
                );
                outdated_states.push(state);
            }
        }
        let entries = self.map_text_files(outdated_states, clock, |reader| {
            let file = reader.state.entry.file;
            Ok((file, reader.locate_comments(is_hidden[&file])?))
        })?;
        for (file, locations) in entries {
            stored.insert_entry(file, locations);
        }
        self.save_file_index(&stored, version);

        let mut comments = Vec::new();
        for state in &states {
            let offsets = self.build_result_offset_map(state, clock, unit)?;
            let locations = stored
                .get_entry(state.entry.file)
                .expect("the file was scanned");
            for comment in list_new_ids(&self.index, state) {
                let (offset, length) = offsets.convert_to_units(locations[&comment].range.clone());
                let (path, deleted_text) = (
                    state.entry.path.clone(),
                    locations[&comment].deleted_text.clone(),
                );
                comments.push(Comment {
                    comment,
                    path,
                    offset,
                    length,
                    text: String::new(),
                    author: Arc::default(),
                    deleted_text,
                });
            }
        }
        // The comments of one actor share chunks.
        comments.sort_unstable_by_key(|comment| comment.comment);
        for comment in &mut comments {
            let run = self
                .loader
                .load_run(&self.index, comment.comment, ChunkPart::Files)?;
            (comment.text, comment.author) = (run.body.get_text().to_owned(), run.header.author);
        }
        comments.sort_by_cached_key(|comment| self.index.get_order_key(comment.comment));
        Ok(comments)
    }
}
