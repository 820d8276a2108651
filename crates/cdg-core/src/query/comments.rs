//! Comments, anchored to characters.
//!
//! A comment covers the text from its first character to its last, wherever those have moved. A
//! comment on an empty range stays after the character before it.

use std::ops::Range;
use std::sync::Arc;

use cdg_graph::{Clock, DeltaId};
use serde::Serialize;

use crate::cache::ChunkPart;
use crate::index::{CommentRecord, RunNumber};
use crate::{Document, FileReader, Result, Source, Unit};

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Comment {
    pub comment: DeltaId,
    pub path: Arc<str>,
    pub offset: u64,
    pub length: u64,
    pub text: String,
    pub author: Arc<str>,
}

struct CommentLocation {
    run: RunNumber,
    path: Arc<str>,
    offset: u64,
    length: u64,
}

impl CommentRecord {
    /// Returns the first and the last anchor character.
    fn list_anchors(self, parents: Clock) -> [(Clock, u32); 2] {
        let last = self.offset.saturating_add(self.length).saturating_sub(1);
        [(parents, self.offset.min(last)), (parents, last)]
    }

    /// Returns the current range, given the offset and visibility of both anchors.
    fn compute_range(self, anchors: &[Option<(u32, bool)>]) -> Range<u32> {
        let &[Some((start, _)), Some((last, is_last_visible))] = anchors else {
            return 0..0;
        };
        let end = last + u32::from(is_last_visible);
        match (self.offset, self.length) {
            (0, 0) => 0..0,
            (_, 0) => end..end,
            _ => start..end,
        }
    }
}

impl FileReader<'_> {
    fn locate_comments(&mut self, unit: Unit) -> Result<Vec<CommentLocation>> {
        let (index, graph) = (self.index, &self.index.graph);
        let get_id = |comment: &CommentRecord| index.runs[comment.run].get_id();
        let comments = index.comments[&self.state.entry.file].iter();
        let comments: Vec<_> = comments
            .filter(|comment| graph.includes(self.clock, get_id(comment)))
            .collect();
        let list_anchors = |comment: &&CommentRecord| {
            comment.list_anchors(
                graph
                    .get_parent_clock(get_id(comment))
                    .expect("the comment was ingested"),
            )
        };
        let anchors: Vec<_> = comments.iter().flat_map(list_anchors).collect();
        let clock = self.clock;
        let anchors = self.get_weave().map_anchors(graph, &anchors, clock)?;
        let offsets = self.build_offset_map(unit)?;
        let locations = comments
            .iter()
            .zip(anchors.chunks(2))
            .map(|(comment, anchors)| {
                let (offset, length) = offsets.convert_to_units(comment.compute_range(anchors));
                CommentLocation {
                    run: comment.run,
                    path: self.state.entry.path.clone(),
                    offset,
                    length,
                }
            });
        Ok(locations.collect())
    }
}

impl<S: Source> Document<S> {
    /// Lists the comments on the file at `path`, or on all text files, by causal depth and ID.
    pub fn list_comments(
        &mut self,
        version: &[DeltaId],
        path: Option<&str>,
        unit: Unit,
    ) -> Result<Vec<Comment>> {
        let clock = self.check_out(version)?;
        let mut states = match path {
            Some(path) => vec![self.tree.get_file(path)?],
            None => self.tree.select_states(self.index.comments.keys().copied()),
        };
        states.retain(|state| self.index.comments.contains_key(&state.entry.file));
        let locations =
            self.map_text_files(states, clock, |reader| reader.locate_comments(unit))?;
        let mut locations: Vec<_> = locations.into_iter().flatten().collect();
        let index = &self.index;
        locations
            .sort_by_cached_key(|location| index.get_order_key(index.runs[location.run].get_id()));

        let comments = locations.into_iter().map(|location| {
            let comment = index.runs[location.run].get_id();
            let run = self.loader.load_run(index, comment, ChunkPart::Files)?;
            Ok(Comment {
                comment,
                path: location.path,
                offset: location.offset,
                length: location.length,
                text: run.body.get_text().to_owned(),
                author: run.header.author,
            })
        });
        comments.collect()
    }
}
