//! Converts offsets in a text between Unicode scalar values and another unit.

use std::ops::Range;

use super::Unit;
use super::widths::WidthTree;
use crate::{Error, Result};

/// Converts and checks offsets in one text, and follows splices to it, in logarithmic time.
/// Cloning takes constant time.
#[derive(Clone, Default)]
pub(crate) struct OffsetMap {
    pub(crate) unit: Unit,
    widths: WidthTree,
}

impl OffsetMap {
    pub fn from_text(text: &str, unit: Unit) -> Self {
        Self {
            unit,
            widths: WidthTree::from_spans(unit.list_spans(text)),
        }
    }

    /// Returns the map of [`Unit::Scalar`], which does not need the text.
    pub fn from_scalar_count(scalar_count: u32) -> Self {
        Self {
            unit: Unit::Scalar,
            widths: WidthTree::from_spans([WidthTree::new_span(scalar_count.into(), 1)]),
        }
    }

    pub fn get_unit_count(&self) -> u64 {
        self.widths.unit_count
    }

    pub fn get_scalar_count(&self) -> u64 {
        self.widths.scalar_count
    }

    /// Converts a range in units, which must lie on character boundaries inside the text.
    pub fn convert_to_scalars(&self, offset: u64, length: u64) -> Result<Range<u32>> {
        Ok(self.find_scalar_offset(offset)?
            ..self.find_scalar_offset(offset.saturating_add(length))?)
    }

    /// Returns the offset and the length of `range` in units.
    pub fn convert_to_units(&self, range: Range<u32>) -> (u64, u64) {
        let [(_, start), (_, end)] = [range.start, range.end].map(|offset| {
            self.widths
                .find_boundary(offset.into(), |node| node.scalar_count)
        });
        (start, end - start)
    }

    /// Replaces `range`, in scalars, with `text`.
    pub fn apply_splice(&mut self, range: Range<u32>, text: &str) {
        let mut offset = range.start.into();
        self.widths.delete_range(offset..range.end.into());
        for span in self.unit.list_spans(text) {
            let end = offset + span.scalar_count;
            self.widths.insert_span(offset, span);
            offset = end;
        }
    }

    fn find_scalar_offset(&self, offset: u64) -> Result<u32> {
        let (length, unit) = (self.get_unit_count(), self.unit);
        if offset > length {
            return Err(Error::OffsetPastEnd {
                offset,
                length,
                unit,
            });
        }
        match self.widths.find_boundary(offset, |node| node.unit_count) {
            (scalar_offset, unit_offset) if unit_offset == offset => Ok(scalar_offset as u32),
            _ => Err(Error::OffsetInsideCharacter { offset, unit }),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn check_map(map: &OffsetMap, characters: &[char]) {
        let mut offset = 0;
        for (index, &character) in (0..).zip(characters) {
            let width = map.unit.get_width(character);
            assert_eq!(map.convert_to_units(index..index + 1), (offset, width));
            assert_eq!(
                map.convert_to_scalars(offset, width).unwrap(),
                index..index + 1
            );
            assert!(
                (1..width).all(|distance| map.convert_to_scalars(offset + distance, 0).is_err())
            );
            offset += width;
        }
        assert_eq!(
            (map.get_scalar_count(), map.get_unit_count()),
            (characters.len() as u64, offset)
        );
        assert!(map.convert_to_scalars(offset, 1).is_err());
    }

    #[test]
    fn random_splices_match_a_character_list_and_leave_clones_unchanged() {
        let mut random = SmallRng::seed_from_u64(1);
        for unit in [Unit::Scalar, Unit::Utf8, Unit::Utf16].repeat(10) {
            let text = "aé€😀😀b".repeat(random.random_range(0..20));
            let mut characters: Vec<_> = text.chars().collect();
            let mut map = OffsetMap::from_text(&text, unit);
            for step in 0..200 {
                let (old_map, old_characters) = (map.clone(), characters.clone());
                let start = random.random_range(0..=characters.len());
                let range = match step % 100 {
                    49 => start..characters.len(),
                    99 => 0..characters.len(),
                    _ => start..characters.len().min(start + random.random_range(0..4)),
                };
                let text: String = (0..random.random_range(0..8))
                    .map(|_| ['a', 'é', '€', '😀'][random.random_range(0..4)])
                    .collect();
                map.apply_splice(range.start as u32..range.end as u32, &text);
                characters.splice(range, text.chars());
                check_map(&map, &characters);
                check_map(&old_map, &old_characters);
            }
        }
    }
}
