//! Conversions between offsets, which belong to one version, and [`CharacterId`]s, which never change.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use cdg_delta::{Certainty, CharacterId, FileId, Origin};
use cdg_graph::{Clock, DeltaId, Graph};
use cdg_text::{Fragment, Weave};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::tree::FileState;
use crate::{Document, Result, Source, Unit};

/// Visible characters that are consecutive in the text of one delta. Offsets count scalars.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct CharacterSpan {
    pub offset: u64,
    pub length: u64,
    /// The first character.
    pub character: CharacterId,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CharacterPosition {
    /// The path of the file, or its last path if it is removed.
    pub path: Arc<str>,
    /// The length of the visible text before the character.
    pub offset: u64,
    /// Whether the character is deleted, or its file is removed or binary.
    pub is_deleted: bool,
}

/// All that the inserting delta of a character says about its cause.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CharacterTrace {
    pub file: FileId,
    pub character: CharacterId,
    pub message: DeltaId,
    pub author: Arc<str>,
    pub certainty: Certainty,
    pub candidates: Vec<DeltaId>,
    /// The origin of this character, which need not be the first of its splice.
    pub origin: Option<Origin>,
}

/// For up to this many splices, loading their lengths is quicker than scanning the start of a long file.
const MAX_LOADED_SPLICE_COUNT: usize = 8;
const MIN_UNSCANNED_PREFIX_LENGTH: u32 = 1 << 16;
const MAX_LOCAL_RANGE_LENGTH: usize = 1024;

/// Visits the fragments of `clock`, each with the index of its first character in its delta's text.
pub(super) fn visit_indexed_fragments(
    weave: &mut Weave,
    graph: &Graph,
    clock: Clock,
    visit: impl FnMut(Fragment<'_>, u32),
) -> Result<()> {
    visit_indexed_range(weave, graph, clock, 0..u32::MAX, visit)
}

/// As [`visit_indexed_fragments`]. An index is valid only if its delta has no character before `range`.
fn visit_indexed_range(
    weave: &mut Weave,
    graph: &Graph,
    clock: Clock,
    range: Range<u32>,
    mut visit: impl FnMut(Fragment<'_>, u32),
) -> Result<()> {
    // The characters of one delta keep their order, so counting them gives their indexes.
    let mut visited_counts = FxHashMap::<Option<DeltaId>, u32>::default();
    weave.visit_range_fragments(graph, clock, range, |fragment| {
        if fragment.span.is_typed {
            return visit(fragment, 0);
        }
        let visited_count = visited_counts.entry(fragment.span.origin).or_default();
        visit(fragment, *visited_count);
        *visited_count += fragment.span.length;
    })?;
    Ok(())
}

/// Returns an offset at or before `range` that no character of `splices` precedes. Together they
/// inserted `character_count` characters.
fn find_scan_start(
    weave: &mut Weave,
    graph: &Graph,
    clock: Clock,
    range: &Range<u32>,
    (splices, character_count): &(Vec<DeltaId>, u64),
) -> Result<u32> {
    let mut margin = MAX_LOCAL_RANGE_LENGTH as u32;
    while margin < range.start / 4 {
        let (start, mut count) = (range.start - margin, 0);
        weave.visit_range_fragments(
            graph,
            clock,
            start..range.end.saturating_add(margin),
            |Fragment { span, .. }| {
                if span.origin.is_some_and(|origin| splices.contains(&origin)) {
                    count += u64::from(span.length);
                }
            },
        )?;
        if count == *character_count {
            return Ok(start);
        }
        margin *= 4;
    }
    Ok(0)
}

/// Identifies the visible characters in `range`, whose deltas have no character before `scan_start`.
/// Base text belongs to `import`.
pub(super) fn collect_character_spans(
    weave: &mut Weave,
    graph: &Graph,
    clock: Clock,
    import: Option<DeltaId>,
    scan_start: u32,
    range: Range<u32>,
) -> Result<Vec<CharacterSpan>> {
    let mut spans = Vec::new();
    visit_indexed_range(
        weave,
        graph,
        clock,
        scan_start..range.end,
        |fragment, first_index| {
            let start = range.start.max(fragment.offset);
            let end = range.end.min(fragment.offset + fragment.span.length);
            if start >= end || !fragment.deleters.is_empty() {
                return;
            }
            let delta = fragment
                .span
                .origin
                .or(import)
                .expect("only an imported file has base text");
            let mut add_span = |offset: u32, length: u32, delta, index| {
                let character = CharacterId {
                    delta,
                    offset: index,
                };
                spans.push(CharacterSpan {
                    offset: offset.into(),
                    length: length.into(),
                    character,
                });
            };
            if fragment.span.is_typed {
                for offset in start..end {
                    add_span(offset, 1, delta.advance_by(offset - fragment.offset), 0);
                }
            } else {
                add_span(
                    start,
                    end - start,
                    delta,
                    first_index + start - fragment.offset,
                );
            }
        },
    )?;
    spans.dedup_by(|next, span| {
        let is_consecutive = next.character.delta == span.character.delta
            && u64::from(next.character.offset) == u64::from(span.character.offset) + span.length;
        if is_consecutive {
            span.length += next.length;
        }
        is_consecutive
    });
    Ok(spans)
}

impl<S: Source> Document<S> {
    pub(super) fn is_import(&self, id: DeltaId) -> bool {
        self.index.imports.iter().any(|import| import.id == id)
    }

    /// Identifies the characters of a range, in scalars. Without `length`, it runs to the end.
    pub fn list_characters(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
        length: Option<u64>,
    ) -> Result<Vec<CharacterSpan>> {
        let (clock, state) = self.open_text_file(version, path)?;
        let range = self.map_weave(&state, &[clock], |index, weave, offsets| {
            let offsets = offsets.get_map(weave, &index.graph, clock, Unit::Scalar)?;
            let length = length.unwrap_or(offsets.get_unit_count().saturating_sub(offset));
            offsets.convert_to_scalars(offset, length)
        })?;
        let splices = self.load_range_splices(&state, clock, &range)?;
        self.map_weave(&state, &[clock], |index, weave, _| {
            let graph = &index.graph;
            let start = (splices.as_ref()).map_or(Ok(0), |splices| {
                find_scan_start(weave, graph, clock, &range, splices)
            })?;
            collect_character_spans(weave, graph, clock, state.import, start, range.clone())
        })
    }

    /// Returns the splices other than keystrokes that inserted `range`, and their number of characters.
    /// Returns `None` if scanning the file up to `range` is as quick.
    fn load_range_splices(
        &mut self,
        state: &FileState,
        clock: Clock,
        range: &Range<u32>,
    ) -> Result<Option<(Vec<DeltaId>, u64)>> {
        if range.start < MIN_UNSCANNED_PREFIX_LENGTH || range.len() > MAX_LOCAL_RANGE_LENGTH {
            return Ok(None);
        }
        let origins = self.map_weave(state, &[clock], |index, weave, _| {
            let mut origins = BTreeSet::new();
            weave.visit_spans(&index.graph, clock, range.clone(), |span| {
                origins.extend((!span.is_typed).then_some(span.origin))
            })?;
            Ok(Option::<Vec<_>>::from_iter(origins))
        })?;
        let Some(splices) = origins.filter(|ids| ids.len() <= MAX_LOADED_SPLICE_COUNT) else {
            return Ok(None);
        };
        let mut character_count = 0;
        for &id in &splices {
            let run = self.loader.load_splices(&self.index, id, id.sequence + 1)?;
            character_count += run.body.get_text().chars().count() as u64;
        }
        Ok(Some((splices, character_count)))
    }

    /// Lists all characters of a file, deleted ones included, each span with the deltas that deleted
    /// its first character. Its offset counts visible characters. Consecutive keystrokes are one span.
    pub fn list_fragments(
        &mut self,
        version: &[DeltaId],
        path: &str,
    ) -> Result<Vec<(CharacterSpan, Vec<DeltaId>)>> {
        let (clock, state) = self.open_text_file(version, path)?;
        self.map_weave(&state, &[clock], |index, weave, _| {
            let mut fragments = Vec::new();
            visit_indexed_fragments(weave, &index.graph, clock, |fragment, offset| {
                let delta = fragment.span.origin.or(state.import);
                let span = CharacterSpan {
                    offset: fragment.offset.into(),
                    length: fragment.span.length.into(),
                    character: CharacterId {
                        delta: delta.expect("only an imported file has base text"),
                        offset,
                    },
                };
                fragments.push((
                    span,
                    fragment.deleters.iter().map(|deleter| deleter.id).collect(),
                ));
            })?;
            Ok(fragments)
        })
    }

    /// Returns the identity and the cause of the character at `offset`, in scalars.
    pub fn trace_character(
        &mut self,
        version: &[DeltaId],
        path: &str,
        offset: u64,
    ) -> Result<CharacterTrace> {
        let character = self.list_characters(version, path, offset, Some(1))?[0].character;
        let span = self.blame_file(version, path, offset, Some(1), Unit::Scalar)?[0];
        let header = self.get_run_structure(character.delta)?;
        let mut attribution = header.attribution.as_deref().cloned().unwrap_or_default();
        if let Some(origin) = &mut attribution.origin {
            origin.character.offset = origin.character.offset.saturating_add(character.offset);
        }
        Ok(CharacterTrace {
            file: self.tree.get_file(path)?.entry.file,
            character,
            message: span.message,
            author: match self.has_incomplete_cause(character.delta) {
                true => cdg_delta::UNKNOWN_AUTHOR.into(),
                false => header.author,
            },
            certainty: span.certainty,
            candidates: self.list_candidate_causes(character.delta).into(),
            origin: attribution.origin,
        })
    }

    /// Returns whether a splice of any version moved or restored text into or out of `file`.
    pub fn has_moved_text(&self, file: FileId) -> bool {
        (self.list_origins()).any(|(target, _, origin)| target == file || origin.file == file)
    }

    /// Lists the file, the ID and the origin of each splice that has one.
    pub(super) fn list_origins(&self) -> impl Iterator<Item = (FileId, DeltaId, &Origin)> {
        let index = &self.index;
        index.attributions.iter().filter_map(|(&id, attribution)| {
            let origin = attribution.origin.as_ref()?;
            let file = index.runs.find_record(id)?.file?;
            Some((index.files[file].id, id, origin))
        })
    }

    /// Returns the position, in scalars, of a visible character that has the same origin as
    /// `character` of `file`. It prefers `character` itself, and then one in `file`. Returns `None`
    /// without reading text if no other character has that origin.
    pub fn follow_character(
        &mut self,
        version: &[DeltaId],
        file: FileId,
        character: CharacterId,
    ) -> Result<Option<CharacterPosition>> {
        self.index.check_delta(character.delta)?;
        let attribution = self.index.get_attribution(character.delta);
        let (thread, first_file, first) = match attribution.and_then(|found| found.origin.clone()) {
            Some(mut origin) => {
                origin.character.offset = origin.character.offset.saturating_add(character.offset);
                (origin.thread, origin.file, origin.character)
            }
            None => (None, file, character),
        };
        let copies = self.list_origins().filter_map(|(target, delta, origin)| {
            let offset = first.offset.checked_sub(origin.character.offset)?;
            (origin.thread == thread
                && origin.file == first_file
                && origin.character.delta == first.delta)
                .then_some((target, CharacterId { delta, offset }))
        });
        let mut candidates = vec![(file, character)];
        let copies = copies.chain(thread.is_none().then_some((first_file, first)));
        candidates.extend(copies.filter(|&copy| copy != (file, character)));
        if candidates.len() == 1 {
            return Ok(None);
        }
        candidates[1..]
            .sort_unstable_by_key(|&(target, copy)| (target != file, target, copy.delta));
        for group in candidates.chunk_by(|first, second| first.0 == second.0) {
            let characters = Vec::from_iter(group.iter().map(|&(_, copy)| copy));
            let positions =
                self.locate_characters(version, group[0].0, &characters, Unit::Scalar)?;
            let mut positions = positions.into_iter().flatten();
            if let Some(position) = positions.find(|position| !position.is_deleted) {
                return Ok(Some(position));
            }
        }
        Ok(None)
    }

    /// Returns whether `file` is a restored or equal copy of `removed_file`: some of their text has
    /// one origin, or at least half of the lines of the longer are in both at `version`.
    pub fn is_file_continued(
        &mut self,
        version: &[DeltaId],
        removed_file: FileId,
        file: FileId,
    ) -> Result<bool> {
        let files = [removed_file, file];
        let [old_sources, new_sources] = files.map(|file| {
            let origins = self.list_origins().filter(|&(target, ..)| target == file);
            BTreeSet::from_iter(origins.map(|(.., origin)| origin.file).chain([file]))
        });
        if !old_sources.is_disjoint(&new_sources) {
            return Ok(true);
        }
        let clock = self.check_out(version)?;
        let [Some(old), Some(new)] = files.map(|file| self.tree.find_last_state(file, &self.index))
        else {
            return Ok(false);
        };
        if old.entry.blob.is_some() || new.entry.blob.is_some() {
            return Ok(old.entry.blob == new.entry.blob);
        }
        let [old_text, new_text] = [old, new].map(|state| {
            self.map_weave(&state, &[clock], |index, weave, _| {
                Ok(weave.read_text(&index.graph, clock)?)
            })
        });
        let texts = [old_text?, new_text?];
        let [old_lines, new_lines] = texts
            .each_ref()
            .map(|text| BTreeSet::from_iter(text.lines()));
        Ok(2 * old_lines.intersection(&new_lines).count() >= old_lines.len().max(new_lines.len()))
    }

    /// Returns whether `version` or an ancestor has `file`.
    pub fn has_created_file(&mut self, version: &[DeltaId], file: FileId) -> Result<bool> {
        self.check_out(version)?;
        Ok(self.tree.find_last_state(file, &self.index).is_some())
    }

    /// Returns where each of the `characters` of `file` is, or was before its deletion. The result
    /// is `None` for a character that `version` never had.
    pub fn locate_characters(
        &mut self,
        version: &[DeltaId],
        file: FileId,
        characters: &[CharacterId],
        unit: Unit,
    ) -> Result<Vec<Option<CharacterPosition>>> {
        let clock = self.check_out(version)?;
        let visible_state = self.tree.find_state(file);
        let is_hidden = visible_state
            .as_ref()
            .is_none_or(|state| state.entry.blob.is_some());
        let Some(state) = visible_state.or_else(|| self.tree.compute_state(file, &self.index))
        else {
            return Ok(vec![None; characters.len()]);
        };
        // Concurrent imports of one file share its base text, which has no delta in the weave.
        let is_splice = |id: &DeltaId| !self.is_import(*id);
        let keys = characters
            .iter()
            .map(|character| (Some(character.delta).filter(is_splice), character.offset));
        let mut requests: Vec<_> = keys.zip(0..).collect();
        requests.sort_unstable();
        self.map_weave(&state, &[clock], |index, weave, offsets| {
            let offsets = offsets.get_map(weave, &index.graph, clock, unit)?;
            let mut positions = vec![None; characters.len()];
            visit_indexed_fragments(weave, &index.graph, clock, |fragment, first_index| {
                let Fragment {
                    offset,
                    span,
                    deleters,
                    ..
                } = fragment;
                let end = match span.origin {
                    Some(origin) if span.is_typed => (Some(origin.advance_by(span.length)), 0),
                    origin => (origin, first_index + span.length),
                };
                let start = requests.partition_point(|(key, _)| *key < (span.origin, first_index));
                for &((delta, text_index), request_index) in
                    requests[start..].iter().take_while(|(key, _)| *key < end)
                {
                    let distance = match delta.zip(span.origin).filter(|_| span.is_typed) {
                        Some(_) if text_index > 0 => continue,
                        Some((delta, origin)) => delta.sequence - origin.sequence,
                        None => text_index - first_index,
                    };
                    let offset = offset + if deleters.is_empty() { distance } else { 0 };
                    positions[request_index] = Some(CharacterPosition {
                        path: state.entry.path.clone(),
                        offset: offsets.convert_to_units(offset..offset).0,
                        is_deleted: is_hidden || !deleters.is_empty(),
                    });
                }
            })?;
            Ok(positions)
        })
    }
}
