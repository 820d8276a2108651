//! Translates the addresses of a view to the weave's own content and deltas.

use std::ops::Range;

use cdg_delta::binary::Reader;
use cdg_graph::{ActorId, Graph};
use rustc_hash::FxHashMap;

use super::file_view::FileView;
use super::spans::{Actors, Insertion, Spans};
use crate::piece::MAX_PIECE_LENGTH;
use crate::stretches::BASE_STRETCH;
use crate::{Result, Weave};

const MAX_VARINT_BYTES: usize = 5;

/// The insertions of one source in an [`AddressTable`].
struct SourceRange {
    indexes: Range<u32>,
    /// Where its previous span ended, and the insertion of that span's last character.
    end_address: u32,
    last_index: u32,
    /// The number of the actor's deltas in the view's version.
    included_count: u32,
}

struct AddressTable {
    /// Each with its end address. Those of one source are adjacent, and ascend.
    insertions: Vec<(u32, Insertion)>,
    /// By the numbers of the view.
    sources: Vec<SourceRange>,
}

impl AddressTable {
    /// `insertions` are in content order.
    fn new(graph: &Graph, view: &FileView, actors: &Actors, insertions: &[Insertion]) -> Self {
        let mut ranges = vec![0..0; actors.actors.len()];
        for insertion in insertions {
            ranges[insertion.get_actor_index()].end += 1;
        }
        let mut end = 0;
        for range in &mut ranges {
            let start = end;
            end += range.end;
            *range = start..start;
        }
        let mut table = vec![(0, Insertion::default()); insertions.len()];
        let mut addresses = vec![0u32; ranges.len()];
        for &insertion in insertions {
            let actor = insertion.get_actor_index();
            addresses[actor] = addresses[actor].wrapping_add(insertion.length);
            table[ranges[actor].end as usize] = (addresses[actor], insertion);
            ranges[actor].end += 1;
        }
        let mut order = Vec::from_iter(0..ranges.len());
        order[1..].sort_unstable_by_key(|&index| actors.actors[index]);
        let sources = order.into_iter().filter_map(|index| {
            let indexes = ranges[index].clone();
            let included_count = match index {
                0 => u32::MAX,
                _ => graph.get_included_count(view.clock, actors.actors[index]),
            };
            let is_included = index == 0
                || !indexes.is_empty() && table[indexes.start as usize].1.sequence < included_count;
            is_included.then_some(SourceRange {
                last_index: indexes.start,
                indexes,
                end_address: 0,
                included_count,
            })
        });
        Self {
            sources: sources.collect(),
            insertions: table,
        }
    }

    fn get_base_length(&self) -> u32 {
        let base_insertions = &self.insertions[..self.sources[0].indexes.end as usize];
        base_insertions.last().map_or(0, |&(end, _)| end)
    }

    /// Appends the characters of one span. Returns `None` if the version lacks any of them.
    #[inline]
    fn append_span(
        &mut self,
        (source, jump, length): (u64, i64, u64),
        output: &mut Vec<Insertion>,
    ) -> Option<()> {
        let source = self.sources.get_mut(usize::try_from(source).ok()?)?;
        let mut address = u32::try_from(jump.checked_add(source.end_address.into())?).ok()?;
        let end = address.checked_add(u32::try_from(length).ok()?)?;
        let insertions = &self.insertions[..source.indexes.end as usize];
        let mut index = source.last_index as usize;
        if jump < 0 || insertions.get(index)?.0 <= address {
            index = source.indexes.start as usize;
            index += insertions[index..].partition_point(|&(end, _)| end <= address);
        }
        while address < end {
            let &(end_address, insertion) = insertions.get(index)?;
            let start = address.wrapping_sub(end_address.wrapping_sub(insertion.length));
            let length = (end.min(end_address).checked_sub(address)?).min(MAX_PIECE_LENGTH);
            let part = insertion.slice(start..start + length);
            if part.slice(length.checked_sub(1)?..length).sequence >= source.included_count {
                return None;
            }
            output.push(part);
            (address, source.last_index) = (address + length, index as u32);
            index += usize::from(address == end_address);
        }
        source.end_address = end;
        Some(())
    }
}

/// The characters of the content that a view has listed.
struct ContentSet(Vec<u64>);

impl ContentSet {
    /// Returns `None` if the set has any of the characters already.
    #[inline]
    fn insert(&mut self, insertion: Insertion) -> Option<()> {
        let (mut start, mut length) = (insertion.content_start, insertion.length);
        while length > 0 {
            let bit_count = length.min(64 - start % 64);
            let mask = u64::MAX >> (64 - bit_count) << (start % 64);
            let word = self.0.get_mut(start as usize / 64)?;
            (*word & mask == 0).then(|| *word |= mask)?;
            (start, length) = (start + bit_count, length - bit_count);
        }
        Some(())
    }
}

impl Weave {
    /// Lists all insertions in content order: those of the tree, and then those of the queue.
    fn list_insertions(&self, actors: &mut Actors) -> Result<Vec<Insertion>> {
        let (tree, runs) = (&self.tree, self.queue.list_runs());
        let queued_start = runs.first().map_or(u32::MAX, |run| run.content.start);
        let mut insertions = Vec::new();
        let mut sources = vec![None; tree.stretches.list_stretches().len()];
        for leaf in tree.list_leaves(0).filter(|_| queued_start > 0) {
            tree.map_pieces(leaf, |pieces, _| {
                let pieces = pieces.iter().filter(|piece| {
                    !piece.is_sentinel() && piece.content_start < queued_start && piece.length > 0
                });
                insertions.extend(pieces.map(|piece| {
                    let stamp = piece.get_insertion();
                    let id = tree.stretches.get_delta(stamp.stretch, stamp.index);
                    let (sequence, source) = match stamp.stretch {
                        BASE_STRETCH => (0, 0),
                        stretch => {
                            let index = *sources[stretch as usize]
                                .get_or_insert_with(|| actors.intern_actor(id.actor));
                            (id.sequence, 2 * index + u32::from(stamp.step != 0))
                        }
                    };
                    Insertion {
                        content_start: piece.content_start,
                        // Typing may have extended the piece into the queue's runs.
                        length: u32::from(piece.length).min(queued_start - piece.content_start),
                        sequence,
                        source,
                    }
                }));
            })?;
        }
        insertions.sort_unstable_by_key(|insertion| insertion.content_start);
        for run in runs.iter().filter(|run| !run.content.is_empty()) {
            actors.visit_edits(&self.queue, run, |_, _, insertion| {
                insertions.extend((insertion.length > 0).then_some(insertion))
            });
        }
        Ok(insertions)
    }

    /// Returns `None` if `view` is for another base text, or rejects it if it is malformed.
    pub(super) fn decode_view(&self, graph: &Graph, view: &FileView) -> Result<Option<Spans>> {
        let mut actors = Actors {
            actors: vec![ActorId(0)],
            indexes: FxHashMap::default(),
        };
        let insertions = self.list_insertions(&mut actors)?;
        let table = AddressTable::new(graph, view, &actors, &insertions);
        drop(insertions);
        let mut reader = Reader::new(&view.bytes);
        let span_count = reader.take_varint().unwrap_or(u64::MAX);
        if (reader.take_varint()).is_some_and(|length| length != u64::from(table.get_base_length()))
        {
            return Ok(None);
        }
        let spans = self.decode_spans(reader, span_count, table, actors);
        if spans.is_none() {
            view.record_comparison(false);
        }
        Ok(spans)
    }

    fn decode_spans(
        &self,
        mut reader: Reader<'_>,
        span_count: u64,
        mut table: AddressTable,
        actors: Actors,
    ) -> Option<Spans> {
        let content_length = self.content.get_length() as usize;
        let span_count =
            (usize::try_from(span_count).ok()).filter(|&count| count <= content_length)?;
        let mut read_column = || reader.read_compressed(span_count * MAX_VARINT_BYTES).ok();
        let columns = [read_column()?, read_column()?, read_column()?];
        let [mut sources, mut jumps, mut lengths] =
            columns.each_ref().map(|column| Reader::new(column));
        let capacity = span_count.min(columns[0].len()) / 8 * 9;
        let (mut insertions, mut end_offsets) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let (mut listed, mut offset) = (ContentSet(vec![0; content_length.div_ceil(64)]), 0);
        for _ in 0..span_count {
            let span = (
                sources.take_varint()?,
                jumps.take_signed()?,
                lengths.take_varint()?,
            );
            table.append_span(span, &mut insertions)?;
            for &insertion in &insertions[end_offsets.len()..] {
                listed.insert(insertion)?;
                offset += insertion.length;
                end_offsets.push(offset);
            }
        }
        Some(Spans {
            actors,
            insertions,
            end_offsets,
        })
    }
}
