//! Encodes the view of a merged version.

use cdg_delta::binary::{write_compressed, write_signed, write_varint};
use cdg_graph::{ActorId, Clock, DeltaId, Graph};
use rustc_hash::FxHashMap;

use crate::content::Content;
use crate::{Result, SpliceRun, Weave};

/// Higher levels gain under 2%, because the columns have few repeats.
const COMPRESSION_LEVEL: i32 = 1;
/// One entry of the index into the content ranges covers this many characters.
const INDEX_INTERVAL: u32 = 256;

/// Adjacent characters of the content that one source has inserted.
#[derive(Clone, Copy)]
struct ContentRange {
    end: u32,
    /// An index into [`ViewEncoder::sources`].
    source: u32,
    /// The address of a character minus its position in the content.
    address_shift: u32,
}

struct Source {
    /// `None` for the base text.
    first_insertion: Option<DeltaId>,
    character_count: u32,
}

/// A weave that knows the address of each of its characters.
pub struct ViewEncoder {
    weave: Weave,
    sources: Vec<Source>,
    source_indexes: FxHashMap<ActorId, u32>,
    ranges: Vec<ContentRange>,
    /// The range of every [`INDEX_INTERVAL`]th character.
    range_indexes: Vec<u32>,
}

impl ViewEncoder {
    /// A view holds no text, so it needs only the length of the base text.
    pub fn new(base_length: u32) -> Self {
        let mut encoder = Self {
            weave: Weave::from_base_content(Content::without_text(base_length)),
            sources: vec![Source {
                first_insertion: None,
                character_count: 0,
            }],
            source_indexes: FxHashMap::default(),
            ranges: Vec::new(),
            range_indexes: Vec::new(),
        };
        encoder.add_range(0, 0);
        encoder
    }

    /// Returns the weave, to which only [`Self::queue_run`] may add splices. It has no text to read.
    pub fn get_weave(&mut self) -> &mut Weave {
        &mut self.weave
    }

    /// See [`Weave::queue_run`]. The body of `run` need not have its text.
    pub fn queue_run(&mut self, graph: &Graph, run: &SpliceRun) -> Result<()> {
        let start = self.weave.get_character_count();
        self.weave.queue_run(graph, run)?;
        if self.weave.get_character_count() > start {
            let source = *self.source_indexes.entry(run.id.actor).or_insert_with(|| {
                let deletions = (run.body.list_edits()).take_while(|edit| edit.insert_count == 0);
                let deletion_count = deletions.map(|edit| edit.get_delta_count()).sum();
                self.sources.push(Source {
                    first_insertion: Some(run.id.advance_by(deletion_count)),
                    character_count: 0,
                });
                self.sources.len() as u32 - 1
            });
            self.add_range(source, start);
        }
        Ok(())
    }

    /// Assigns the content from `start` on to `source`.
    fn add_range(&mut self, source: u32, start: u32) {
        let end = self.weave.get_character_count();
        let character_count = &mut self.sources[source as usize].character_count;
        match self.ranges.last_mut() {
            Some(last) if last.source == source => last.end = end,
            _ => self.ranges.push(ContentRange {
                end,
                source,
                address_shift: character_count.wrapping_sub(start),
            }),
        }
        *character_count += end - start;
        (self.range_indexes).resize(
            end.div_ceil(INDEX_INTERVAL) as usize,
            self.ranges.len() as u32 - 1,
        );
    }

    /// Returns the number in the view of `clock` of each source that is in that version.
    fn number_sources(&self, graph: &Graph, clock: Clock) -> Vec<u32> {
        let sources = self.sources.iter().map(|source| source.first_insertion);
        let included =
            (sources.zip(0..)).filter(|(id, _)| id.is_none_or(|id| graph.includes(clock, id)));
        let mut order: Vec<(Option<DeltaId>, usize)> = included.collect();
        order.sort_unstable_by_key(|(id, _)| id.map(|id| id.actor));
        let mut numbers = vec![0; self.sources.len()];
        for ((_, index), number) in order.into_iter().zip(0..) {
            numbers[index] = number;
        }
        numbers
    }

    /// Returns whether the text of `clock` is exactly the characters that no merged delta has deleted.
    fn has_only_undeleted_text(&self, graph: &Graph, clock: Clock) -> bool {
        let stretches = &self.weave.tree.stretches;
        let is_included =
            |actor| stretches.get_end_sequence(actor) <= graph.get_included_count(clock, actor);
        !stretches.has_derived_stretches() && stretches.list_actors().all(is_included)
    }

    /// Returns `None` if `clock` has a splice that is out of range. Its text has no pieces, so a reader
    /// could not compute the later addresses from a snapshot.
    pub fn encode_view(&mut self, graph: &Graph, clock: Clock) -> Result<Option<Vec<u8>>> {
        self.weave.resolve_queue(graph)?;
        if self.weave.layer.is_none() || !self.has_only_undeleted_text(graph, clock) {
            self.weave.select_version(graph, clock)?;
        }
        if (self.weave.invalid_deltas.iter()).any(|&(id, _)| graph.includes(clock, id)) {
            return Ok(None);
        }
        let numbers = self.number_sources(graph, clock);
        let (mut columns, mut span_count) = ([const { Vec::new() }; 3], 0);
        let mut end_addresses = vec![0u32; numbers.len()];
        let mut write_span = |(source, address, length): (u32, u32, u32)| {
            if length > 0 {
                let end = std::mem::replace(&mut end_addresses[source as usize], address + length);
                write_varint(&mut columns[0], numbers[source as usize].into());
                write_signed(&mut columns[1], i64::from(address) - i64::from(end));
                write_varint(&mut columns[2], length.into());
                span_count += 1;
            }
        };
        let mut pending = (0, 0, 0);
        let mut add_characters = |start: u32, length: u32| {
            // A piece has one inserting actor, so it lies within one range.
            let mut index = self.range_indexes[(start / INDEX_INTERVAL) as usize] as usize;
            while self.ranges[index].end <= start {
                index += 1;
            }
            let range = self.ranges[index];
            let address = start.wrapping_add(range.address_shift);
            if (range.source, address) == (pending.0, pending.1 + pending.2) {
                pending.2 += length;
            } else {
                write_span(std::mem::replace(
                    &mut pending,
                    (range.source, address, length),
                ));
            }
        };
        match &self.weave.layer {
            Some(layer) => layer.visit_undeleted(&self.weave.tree, add_characters)?,
            None => self.weave.tree.visit_slices(0..u32::MAX, |_, slices| {
                (slices.iter())
                    .for_each(|slice| add_characters(slice.content_start, slice.get_length()))
            })?,
        }
        write_span(pending);
        let mut output = Vec::new();
        write_varint(&mut output, span_count);
        write_varint(&mut output, self.sources[0].character_count.into());
        for column in &columns {
            write_compressed(&mut output, column, COMPRESSION_LEVEL);
        }
        Ok(Some(output))
    }
}
