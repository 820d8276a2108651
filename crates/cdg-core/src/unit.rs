//! Conversion between the callers' offset units and the Unicode scalar values that deltas count.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Error, Result};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Unit {
    #[default]
    Scalar,
    Utf8,
    Utf16,
}

impl Unit {
    fn get_width(self, character: char) -> u8 {
        match self {
            Self::Scalar => 1,
            Self::Utf8 => character.len_utf8() as u8,
            Self::Utf16 => character.len_utf16() as u8,
        }
    }
}

impl fmt::Display for Unit {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Scalar => "Unicode scalar values",
            Self::Utf8 => "UTF-8 bytes",
            Self::Utf16 => "UTF-16 code units",
        })
    }
}

/// A character boundary, as a distance from one end of the text.
#[derive(Clone, Copy, Default)]
struct Boundary {
    scalars: u64,
    units: u64,
}

/// A character that is more than one unit wide.
#[derive(Clone, Copy)]
struct WideCharacter {
    start: Boundary,
    width: u8,
}

/// Converts and checks offsets in one text, and follows splices to it.
///
/// It is a gap buffer of the wide characters only, so a call costs the number of wide characters
/// between its offset and the previous call's.
#[derive(Clone, Default)]
pub(crate) struct OffsetMap {
    unit: Unit,
    length: Boundary,
    /// The characters before the gap, measured from the start of the text.
    before: Vec<WideCharacter>,
    /// The characters after the gap in reverse order, measured from the end of the text.
    after: Vec<WideCharacter>,
}

impl OffsetMap {
    pub fn from_text(text: &str, unit: Unit) -> Self {
        let mut map = Self {
            unit,
            ..Self::default()
        };
        map.apply_splice(0..0, text);
        map
    }

    /// Returns the map of [`Unit::Scalar`], which does not need the text.
    pub fn from_scalar_count(scalar_count: u32) -> Self {
        let length = Boundary {
            scalars: scalar_count.into(),
            units: scalar_count.into(),
        };
        Self {
            length,
            ..Self::default()
        }
    }

    pub fn get_unit_count(&self) -> u64 {
        self.length.units
    }

    pub fn get_scalar_count(&self) -> u64 {
        self.length.scalars
    }

    /// Converts a range in units, which must lie on character boundaries inside the text.
    pub fn convert_to_scalars(&mut self, offset: u64, length: u64) -> Result<Range<u32>> {
        Ok(self.find_scalar_offset(offset)?
            ..self.find_scalar_offset(offset.saturating_add(length))?)
    }

    /// Returns the offset and the length of `range` in units.
    pub fn convert_to_units(&mut self, range: Range<u32>) -> (u64, u64) {
        let offset = self.find_unit_offset(range.start);
        (offset, self.find_unit_offset(range.end) - offset)
    }

    /// Replaces `range`, in scalars, with `text`.
    pub fn apply_splice(&mut self, range: Range<u32>, text: &str) {
        let mut cursor = Boundary {
            scalars: range.start.into(),
            units: self.find_unit_offset(range.start),
        };
        let kept_count = self.before.len();
        let end = Boundary {
            scalars: range.end.into(),
            units: self.find_unit_offset(range.end),
        };
        self.before.truncate(kept_count);
        for character in text.chars() {
            let width = self.unit.get_width(character);
            if width > 1 {
                self.before.push(WideCharacter {
                    start: cursor,
                    width,
                });
            }
            cursor.scalars += 1;
            cursor.units += u64::from(width);
        }
        self.length.scalars = self.length.scalars - end.scalars + cursor.scalars;
        self.length.units = self.length.units - end.units + cursor.units;
    }

    fn find_scalar_offset(&mut self, offset: u64) -> Result<u32> {
        let (length, unit) = (self.length.units, self.unit);
        if offset > length {
            return Err(Error::OffsetPastEnd {
                offset,
                length,
                unit,
            });
        }
        let previous = self.move_gap(|start| start.units < offset);
        match offset.checked_sub(previous.units) {
            Some(distance) => Ok((previous.scalars + distance) as u32),
            None => Err(Error::OffsetInsideCharacter { offset, unit }),
        }
    }

    fn find_unit_offset(&mut self, offset: u32) -> u64 {
        let previous = self.move_gap(|start| start.scalars < offset.into());
        previous.units + u64::from(offset) - previous.scalars
    }

    /// Moves the gap after the last character whose start satisfies `is_before`. Returns its end.
    fn move_gap(&mut self, is_before: impl Fn(Boundary) -> bool) -> Boundary {
        let length = self.length;
        let reverse_origin = |character: WideCharacter| WideCharacter {
            start: Boundary {
                scalars: length.scalars - character.start.scalars,
                units: length.units - character.start.units,
            },
            ..character
        };
        while let Some(character) = self.before.pop_if(|character| !is_before(character.start)) {
            self.after.push(reverse_origin(character));
        }
        while let Some(character) = self
            .after
            .pop_if(|character| is_before(reverse_origin(*character).start))
        {
            self.before.push(reverse_origin(character));
        }
        self.before
            .last()
            .map_or(Boundary::default(), |character| Boundary {
                scalars: character.start.scalars + 1,
                units: character.start.units + u64::from(character.width),
            })
    }
}
