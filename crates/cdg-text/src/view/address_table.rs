//! Finds the insertions that the addresses of a view name.

use std::ops::Range;

use cdg_graph::ActorId;
use rustc_hash::FxHashMap;

use super::spans::{Actors, Insertion};
use crate::memory::prefetch_value;
use crate::piece::MAX_PIECE_LENGTH;

/// The insertions of one source in an [`AddressTable`].
pub(super) struct SourceRange {
    indexes: Range<u32>,
    /// Where its previous span ended.
    end_address: u32,
    /// The number of the actor's deltas in the view's version.
    included_count: u32,
}

pub(super) struct LocatedSpan {
    addresses: Range<u32>,
    /// The insertions of its source, from that of its first character on.
    indexes: Range<u32>,
    included_count: u32,
}

/// The insertions of a weave by their addresses. It depends on no view, so it can be built while one is fetched.
pub(crate) struct AddressTable {
    /// That of the weave, which must not gain further deltas.
    pub(super) delta_count: u64,
    pub(super) actors: Actors,
    /// Those of one actor are adjacent, and in content order.
    insertions: Vec<Insertion>,
    /// One for each of `insertions`. A search touches only these.
    end_addresses: Vec<u32>,
    /// The base text, and then the actors with an insertion, in ascending order.
    ranges: Vec<ActorRange>,
}

struct ActorRange {
    actor: ActorId,
    indexes: Range<u32>,
    first_sequence: u32,
}

impl AddressTable {
    pub(super) fn new(delta_count: u64, actors: Actors, insertions: Vec<Insertion>) -> Self {
        let mut ranges = vec![0..0; actors.actors.len()];
        for insertion in &insertions {
            ranges[insertion.get_actor_index()].end += 1;
        }
        let mut end = 0;
        for range in &mut ranges {
            let start = end;
            end += range.end;
            *range = start..start;
        }
        let mut table = vec![Insertion::default(); insertions.len()];
        for insertion in insertions {
            let end = &mut ranges[insertion.get_actor_index()].end;
            table[*end as usize] = insertion;
            *end += 1;
        }
        let mut end_addresses = Vec::with_capacity(table.len());
        let mut actor_ranges = Vec::with_capacity(ranges.len());
        for (indexes, &actor) in ranges.into_iter().zip(&actors.actors) {
            let insertions = &mut table[indexes.start as usize..indexes.end as usize];
            insertions.sort_unstable_by_key(|insertion| insertion.content_start);
            let mut address = 0u32;
            end_addresses.extend(insertions.iter().map(|insertion| {
                address = address.wrapping_add(insertion.length);
                address
            }));
            if actor_ranges.is_empty() || !insertions.is_empty() {
                actor_ranges.push(ActorRange {
                    actor,
                    indexes,
                    first_sequence: insertions.first().map_or(0, |first| first.sequence),
                });
            }
        }
        actor_ranges[1..].sort_unstable_by_key(|range| range.actor);
        Self {
            delta_count,
            actors,
            insertions: table,
            end_addresses,
            ranges: actor_ranges,
        }
    }

    pub(super) fn get_base_length(&self) -> u32 {
        let base_addresses = &self.end_addresses[..self.ranges[0].indexes.end as usize];
        base_addresses.last().copied().unwrap_or(0)
    }

    /// Lists by their numbers the sources of a view, whose version has `counts` deltas of each actor.
    pub(super) fn list_sources(&self, counts: &FxHashMap<ActorId, u32>) -> Vec<SourceRange> {
        let mut sources = Vec::with_capacity(self.ranges.len());
        for (index, range) in self.ranges.iter().enumerate() {
            let included_count = match index {
                0 => u32::MAX,
                _ => counts.get(&range.actor).copied().unwrap_or(0),
            };
            sources.extend(
                (range.first_sequence < included_count).then(|| SourceRange {
                    indexes: range.indexes.clone(),
                    end_address: 0,
                    included_count,
                }),
            );
        }
        sources
    }

    /// Returns a span with all the insertions of its source, or `None` if that or an address is out of range.
    #[inline(always)]
    pub(super) fn start_span(
        &self,
        sources: &mut [SourceRange],
        (source, jump, length): (u64, i64, u64),
    ) -> Option<LocatedSpan> {
        let source = sources.get_mut(usize::try_from(source).ok()?)?;
        let start = u32::try_from(jump.checked_add(source.end_address.into())?).ok()?;
        source.end_address = start.checked_add(u32::try_from(length).ok()?)?;
        let middle = source.indexes.start.midpoint(source.indexes.end);
        prefetch_value(self.end_addresses.get(middle as usize)?);
        Some(LocatedSpan {
            addresses: start..source.end_address,
            indexes: source.indexes.clone(),
            included_count: source.included_count,
        })
    }

    /// Finds the first insertion of `span`.
    #[inline(always)]
    pub(super) fn locate_span(&self, span: &mut LocatedSpan) {
        let ends = &self.end_addresses[span.indexes.start as usize..span.indexes.end as usize];
        span.indexes.start += ends.partition_point(|&end| end <= span.addresses.start) as u32;
        (self.insertions.get(span.indexes.start as usize)).map(prefetch_value);
    }

    /// Appends the characters of `span`. Returns `None` if the version lacks any of them.
    #[inline(always)]
    pub(super) fn append_span(
        &self,
        mut span: LocatedSpan,
        output: &mut Vec<Insertion>,
    ) -> Option<()> {
        let Range {
            start: mut address,
            end,
        } = span.addresses;
        while address < end {
            let index = span.indexes.clone().next()? as usize;
            let (end_address, insertion) = (self.end_addresses[index], self.insertions[index]);
            let start = address.wrapping_sub(end_address.wrapping_sub(insertion.length));
            let length = (end.min(end_address).checked_sub(address)?).min(MAX_PIECE_LENGTH);
            let part = insertion.slice(start..start + length);
            if part.slice(length.checked_sub(1)?..length).sequence >= span.included_count {
                return None;
            }
            output.push(part);
            address += length;
            span.indexes.start += u32::from(address == end_address);
        }
        Some(())
    }
}
