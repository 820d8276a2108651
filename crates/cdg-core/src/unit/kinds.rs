//! The units in which callers count offsets.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::widths::WidthTree;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Unit {
    #[default]
    Scalar,
    Utf8,
    Utf16,
}

impl Unit {
    pub(super) fn get_width(self, character: char) -> u64 {
        match self {
            Self::Scalar => 1,
            Self::Utf8 => character.len_utf8() as u64,
            Self::Utf16 => character.len_utf16() as u64,
        }
    }

    /// Splits `text` into maximal spans of characters with equal widths.
    pub(super) fn list_spans(self, mut text: &str) -> impl Iterator<Item = WidthTree> {
        let is_uniform = self == Self::Scalar || text.is_ascii();
        std::iter::from_fn(move || {
            let width = self.get_width(text.chars().next()?);
            let find_end = || text.find(|character| self.get_width(character) != width);
            let end = if is_uniform { None } else { find_end() };
            let span;
            (span, text) = text.split_at(end.unwrap_or(text.len()));
            Some(WidthTree::new_span(span.chars().count() as u64, width))
        })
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
