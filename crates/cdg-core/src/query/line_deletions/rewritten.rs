//! Finds the deletion behind a line that was written again: moved, copied, or repeated by git.
//!
//! A line is identified by the origins of its characters, which every copy keeps. Its last change is
//! a deletion that left exactly those origins in a line, wherever that was.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;

use cdg_delta::FileId;
use cdg_graph::{Clock, DeltaId};
use cdg_text::{Deleter, Weave};
use rustc_hash::FxHashMap;

use super::visible::{DeletedText, Line, LineDeletion, is_repeated_edit};
use crate::Result;
use crate::index::Index;
use crate::query::characters::visit_indexed_fragments;

/// Bounds the search for the ends of a line, on each side of a deletion.
pub(super) const MAX_LINE_PIECE_COUNT: usize = 4096;

/// A line break, or consecutive other characters with one insertion and one deletion.
struct Piece {
    /// The offset of its first character that is not whitespace, if that is visible.
    offset: u32,
    /// The characters other than whitespace, so 0 for a line break.
    count: u32,
    /// `None` for imported text.
    insertion: Option<DeltaId>,
    deletion: Option<DeltaId>,
    /// The sum of the hashes of the origins of those characters.
    origin_hash: u64,
    /// The offset of the last of them.
    last_offset: u32,
}

impl Piece {
    fn is_line_break(&self) -> bool {
        self.count == 0
    }
}

/// A visible line that has a copied character, or text that git or a merge has deleted.
pub(super) struct RewrittenLine {
    origin_hash: u64,
    /// From the first to the last character that is not whitespace.
    pub range: Range<u64>,
    /// The last delta that wrote the line again.
    rewrite: DeltaId,
    pub is_repeated_edit: bool,
    /// The deltas that first wrote its copied characters.
    pub origins: Vec<(FileId, DeltaId)>,
    /// The best deletion so far. Its offset counts the line's characters other than whitespace.
    pub deletion: Option<LineDeletion>,
}

/// Hashes the origins of the characters that one delta has inserted.
#[derive(Clone, Copy)]
struct OriginHasher {
    insertion: Option<DeltaId>,
    /// The hash of the origin's file and delta.
    seed: u64,
    origin_offset: u32,
}

impl OriginHasher {
    fn new(index: &Index, file: FileId, insertion: Option<DeltaId>) -> Self {
        let attribution = insertion.and_then(|insertion| index.get_attribution(insertion));
        let (key, origin_offset) = match attribution.and_then(|found| found.origin.as_ref()) {
            Some(origin) => {
                let delta = origin.character.delta;
                let is_import = index.imports.iter().any(|import| import.id == delta);
                (
                    (origin.file, (!is_import).then_some(delta)),
                    origin.character.offset,
                )
            }
            None => ((file, insertion), 0),
        };
        Self {
            insertion,
            seed: BuildHasherDefault::<DefaultHasher>::default().hash_one(key),
            origin_offset,
        }
    }

    /// Hashes are added, so this must not be linear in `offset`. It is a step of SplitMix64.
    fn hash_character(self, offset: u32) -> u64 {
        let offset = u64::from(self.origin_offset.wrapping_add(offset));
        let mut hash = (self.seed).wrapping_add(offset.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        hash = (hash ^ hash >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        hash = (hash ^ hash >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        hash ^ hash >> 31
    }
}

/// A line break or a character other than whitespace, visible or deleted.
pub(super) struct Character {
    /// That of the next visible character, if it is deleted.
    pub offset: u32,
    /// `None` for imported text.
    pub insertion: Option<DeltaId>,
    pub deletion: Option<DeltaId>,
    /// `None` for a line break.
    pub origin_hash: Option<u64>,
}

pub(super) fn visit_characters(
    index: &Index,
    weave: &mut Weave,
    clock: Clock,
    file: FileId,
    mut visit: impl FnMut(Character),
) -> Result<()> {
    let mut fragments = Vec::new();
    visit_indexed_fragments(weave, &index.graph, clock, |fragment, text_offset| {
        let deleter = (fragment.deleters.iter().copied()).min_by_key(|&Deleter { id, .. }| {
            let is_repeated =
                fragment.deleters.len() > 1 && is_repeated_edit(index, clock, file, id);
            (is_repeated, index.graph.get_depth(id), id)
        });
        let content = fragment.content_start..fragment.content_start + fragment.span.length;
        fragments.push((
            fragment.offset,
            fragment.span,
            content,
            deleter,
            text_offset,
        ));
    })?;
    let content = weave.read_content(fragments.iter().map(|fragment| fragment.2.clone()))?;
    let (mut characters, mut hasher) = (content.chars(), OriginHasher::new(index, file, None));
    for (offset, span, _, deleter, text_offset) in fragments {
        for (position, character) in (0..span.length).zip(&mut characters) {
            if character.is_whitespace() && character != '\n' {
                continue;
            }
            let typed_count = position * u32::from(span.is_typed);
            let insertion = span.origin.map(|id| id.advance_by(typed_count));
            let deletion = deleter.map(|Deleter { mut id, step }| {
                id.sequence = id.sequence.wrapping_add_signed(step * position as i32);
                id
            });
            if hasher.insertion != insertion {
                hasher = OriginHasher::new(index, file, insertion);
            }
            visit(Character {
                offset: offset + if deletion.is_none() { position } else { 0 },
                insertion,
                deletion,
                origin_hash: (character != '\n')
                    .then(|| hasher.hash_character(text_offset + position - typed_count)),
            });
        }
    }
    Ok(())
}

fn read_pieces(index: &Index, weave: &mut Weave, clock: Clock, file: FileId) -> Result<Vec<Piece>> {
    let mut pieces = Vec::<Piece>::new();
    visit_characters(index, weave, clock, file, |character| {
        let Character {
            offset,
            insertion,
            deletion,
            origin_hash,
        } = character;
        let is_continued = pieces.last().is_some_and(|last| {
            !last.is_line_break() && (last.insertion, last.deletion) == (insertion, deletion)
        });
        if origin_hash.is_none() || !is_continued {
            pieces.push(Piece {
                offset,
                count: 0,
                insertion,
                deletion,
                origin_hash: 0,
                last_offset: offset,
            });
        }
        if let (Some(piece), Some(hash)) = (pieces.last_mut(), origin_hash) {
            piece.origin_hash = piece.origin_hash.wrapping_add(hash);
            (piece.count, piece.last_offset) = (piece.count + 1, offset);
        }
    })?;
    Ok(pieces)
}

fn sum_hashes<'a>(pieces: impl Iterator<Item = &'a Piece>) -> u64 {
    pieces.fold(0, |sum, piece| sum.wrapping_add(piece.origin_hash))
}

pub(super) fn get_origin(index: &Index, insertion: DeltaId) -> Option<(FileId, DeltaId)> {
    let origin = index.get_attribution(insertion)?.origin.as_ref()?;
    Some((origin.file, origin.character.delta))
}

/// Lists the rewritten lines of `range`, which consists of whole lines.
pub(super) fn list_rewritten_lines(
    index: &Index,
    weave: &mut Weave,
    clock: Clock,
    file: FileId,
    range: Range<u32>,
) -> Result<Vec<RewrittenLine>> {
    let mut deltas = (Vec::new(), Vec::new());
    weave.visit_range_fragments(&index.graph, clock, range.clone(), |fragment| {
        deltas.0.extend(
            fragment
                .span
                .origin
                .filter(|_| fragment.deleters.is_empty()),
        );
        deltas
            .1
            .extend(fragment.deleters.iter().map(|deleter| deleter.id));
    })?;
    let mut repeated_edits = FxHashMap::default();
    let mut is_repeated = |delta: DeltaId| {
        *(repeated_edits.entry(delta))
            .or_insert_with(|| is_repeated_edit(index, clock, file, delta))
    };
    if deltas
        .0
        .iter()
        .all(|&insertion| get_origin(index, insertion).is_none())
        && !deltas.1.into_iter().any(&mut is_repeated)
    {
        return Ok(Vec::new());
    }
    let (pieces, mut lines) = (read_pieces(index, weave, clock, file)?, Vec::new());
    for line in pieces.split(|piece| piece.is_line_break() && piece.deletion.is_none()) {
        let visible = line.iter().filter(|piece| piece.deletion.is_none());
        let (Some(first), Some(last)) = (visible.clone().next(), visible.clone().next_back())
        else {
            continue;
        };
        if !range.contains(&first.offset) {
            continue;
        }
        let insertions = visible.clone().filter_map(|piece| piece.insertion);
        let copies = insertions.filter_map(|delta| Some((delta, get_origin(index, delta)?)));
        let deletions = line.iter().filter_map(|piece| piece.deletion);
        let rewrite = (deletions.filter(|&delta| is_repeated(delta)))
            .chain(copies.clone().map(|(delta, _)| delta))
            .max_by_key(|&delta| (index.graph.get_depth(delta), delta));
        lines.extend(rewrite.map(|rewrite| RewrittenLine {
            origin_hash: sum_hashes(visible),
            range: first.offset.into()..u64::from(last.last_offset) + 1,
            rewrite,
            is_repeated_edit: is_repeated(rewrite),
            origins: copies.map(|(_, origin)| origin).collect(),
            deletion: None,
        }));
    }
    Ok(lines)
}

/// Lists the deletions in `file` that left one of `lines`, each with the index of that line.
pub(super) fn list_source_deletions(
    index: &Index,
    weave: &mut Weave,
    clock: Clock,
    file: FileId,
    lines: &[RewrittenLine],
) -> Result<Vec<(usize, LineDeletion)>> {
    let mut line_indexes = FxHashMap::<u64, Vec<usize>>::default();
    for (line_index, line) in lines.iter().enumerate() {
        line_indexes
            .entry(line.origin_hash)
            .or_default()
            .push(line_index);
    }
    let (pieces, mut found) = (read_pieces(index, weave, clock, file)?, Vec::new());
    let is_before = |delta, deletion| delta == deletion || index.graph.is_ancestor(delta, deletion);
    for (piece_index, piece) in pieces.iter().enumerate() {
        let Some(deletion) = piece.deletion.filter(|_| !piece.is_line_break()) else {
            continue;
        };
        let is_inserted = |piece: &&Piece| piece.insertion.is_none_or(|id| is_before(id, deletion));
        let is_visible = |piece: &&Piece| !piece.deletion.is_some_and(|id| is_before(id, deletion));
        let before = pieces[..piece_index]
            .iter()
            .rev()
            .take(MAX_LINE_PIECE_COUNT)
            .filter(is_inserted);
        let after = pieces[piece_index + 1..]
            .iter()
            .take(MAX_LINE_PIECE_COUNT)
            .filter(is_inserted);
        let is_text = |piece: &&Piece| !piece.is_line_break();
        // A whole line that was deleted is no part of its neighbors.
        if !(before.clone().take_while(is_text))
            .chain(after.clone().take_while(is_text))
            .any(|piece| is_visible(&piece))
        {
            continue;
        }
        let before = before.filter(is_visible).take_while(is_text);
        let remaining = before
            .clone()
            .chain(after.filter(is_visible).take_while(is_text));
        let Some(line_indexes) = line_indexes.get(&sum_hashes(remaining.clone())) else {
            continue;
        };
        let mut line = Line::default();
        remaining.for_each(|piece| line.add_visible_character(u32::MAX, piece.insertion));
        let offset = before.map(|piece| piece.count).sum();
        line.add_deleted_character(DeletedText {
            offset,
            insertion: piece.insertion,
            deletion,
        });
        if let Some(deletion) = line.find_last_deletion(index, clock, file) {
            found.extend(
                line_indexes
                    .iter()
                    .map(|&line_index| (line_index, deletion)),
            );
        }
    }
    Ok(found)
}

impl RewrittenLine {
    /// Prefers a deletion that precedes the rewrite to a concurrent one, and then the latest.
    pub fn add_candidate(&mut self, index: &Index, mut deletion: LineDeletion) {
        let graph = &index.graph;
        deletion.is_inferred =
            deletion.delta != self.rewrite && !graph.is_ancestor(deletion.delta, self.rewrite);
        if deletion.is_inferred && graph.is_ancestor(self.rewrite, deletion.delta) {
            return;
        }
        self.deletion = (self.deletion.into_iter().chain([deletion])).max_by_key(|found| {
            (
                !found.is_inferred,
                graph.get_depth(found.delta),
                found.delta,
            )
        });
    }
}
