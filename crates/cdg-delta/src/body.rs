//! The splices, text and times of a run.
//!
//! A run of several message chunks has a *length code* in its operands for each chunk but the last:
//! 0 for text that ends at its first line break, and otherwise `varint(bytes + 1)`.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use crate::binary::{Reader, write_varint};
use crate::{Edit, EditKind, Edits};

/// Buffers shared by the bodies of one chunk.
#[derive(Default)]
pub(crate) struct Columns {
    pub tags: Vec<u8>,
    pub operands: Vec<u8>,
    pub times: Vec<u8>,
    pub text: String,
}

/// The splices and text of a run. Clones share their buffers.
#[derive(Clone, Default)]
pub struct RunBody {
    pub(crate) columns: Option<Arc<Columns>>,
    pub(crate) tags: Range<u32>,
    pub(crate) operands: Range<u32>,
    pub(crate) times: Range<u32>,
    pub(crate) text: Range<usize>,
}

/// One text delta: deletes `delete_count` scalars at `offset`, then inserts `text` there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Splice<'a> {
    pub offset: u32,
    pub delete_count: u32,
    pub text: &'a str,
}

/// Splits `text` after `scalar_count` Unicode scalar values, if it has that many.
pub fn split_at_scalar(text: &str, scalar_count: usize) -> Option<(&str, &str)> {
    let (mut end, mut remaining_count) = (0, scalar_count);
    // A scalar has at least one byte, and counting those of a slice is vectorized.
    while remaining_count > 0 {
        if text.as_bytes()[end..].get(..remaining_count)?.is_ascii() {
            return Some(text.split_at(end + remaining_count));
        }
        let part = &text[end..text.ceil_char_boundary(end + remaining_count)];
        remaining_count -= part.chars().count();
        end += part.len();
    }
    Some(text.split_at(end))
}

impl RunBody {
    /// Returns the body of a message, message chunk or comment.
    pub fn from_text(text: impl Into<String>) -> Self {
        Self::from_columns(Columns {
            text: text.into(),
            ..Columns::default()
        })
    }

    pub(crate) fn from_columns(columns: Columns) -> Self {
        let get_range = |column: &[u8]| 0..u32::try_from(column.len()).unwrap_or(u32::MAX);
        Self {
            tags: get_range(&columns.tags),
            operands: get_range(&columns.operands),
            times: get_range(&columns.times),
            text: 0..columns.text.len(),
            columns: Some(Arc::new(columns)),
        }
    }

    /// Returns the message text, or the concatenated text of all splices.
    #[inline]
    pub fn get_text(&self) -> &str {
        self.columns
            .as_ref()
            .map_or("", |columns| &columns.text[self.text.clone()])
    }

    /// Returns `N` bytes that start with the text, and its length, if its buffer has that many.
    #[inline]
    pub fn get_padded_text<const N: usize>(&self) -> Option<(&[u8; N], usize)> {
        let chunk = self.columns.as_ref()?.text.as_bytes()[self.text.start..].first_chunk()?;
        (self.text.len() <= N).then_some((chunk, self.text.len()))
    }

    /// Returns the tag column of the edits.
    #[inline]
    pub fn get_tags(&self) -> &[u8] {
        let range = self.tags.start as usize..self.tags.end as usize;
        self.columns
            .as_ref()
            .map_or(&[], |columns| &columns.tags[range])
    }

    /// Returns the operand column of the edits.
    #[inline]
    pub fn get_operands(&self) -> &[u8] {
        let range = self.operands.start as usize..self.operands.end as usize;
        self.columns
            .as_ref()
            .map_or(&[], |columns| &columns.operands[range])
    }

    /// Returns the encoded times of the deltas after the first.
    pub(crate) fn get_times(&self) -> &[u8] {
        let range = self.times.start as usize..self.times.end as usize;
        self.columns
            .as_ref()
            .map_or(&[], |columns| &columns.times[range])
    }

    pub(crate) fn copy_columns(&self) -> Columns {
        Columns {
            tags: self.get_tags().to_vec(),
            operands: self.get_operands().to_vec(),
            times: self.get_times().to_vec(),
            text: self.get_text().to_owned(),
        }
    }

    /// Copies the body out of the buffers of its chunk, so that those can be freed.
    pub fn detach(&mut self) {
        *self = Self::from_columns(self.copy_columns());
    }

    /// Returns the number of characters that the edits insert. It does not read the text.
    pub fn count_inserted_characters(&self) -> u64 {
        (self.list_edits().map(|edit| u64::from(edit.insert_count))).sum()
    }

    /// Returns the uncompressed size.
    pub fn get_byte_count(&self) -> usize {
        self.tags.len() + self.operands.len() + self.times.len() + self.text.len()
    }

    /// Lists the text of each delta of a run that has no splices. Iteration stops at the first
    /// malformed length code.
    pub fn list_texts(&self) -> impl Iterator<Item = &str> {
        let mut lengths = Reader::new(self.get_operands());
        let mut remaining_text = Some(self.get_text());
        std::iter::from_fn(move || match lengths.is_empty() {
            true => remaining_text.take(),
            false => read_text(&mut lengths, remaining_text.as_mut()?),
        })
        .fuse()
    }

    /// Returns the number of message chunks, or `None` if the length codes mismatch the text.
    pub(crate) fn count_texts(&self) -> Option<u64> {
        let (mut lengths, mut remaining_text) = (Reader::new(self.get_operands()), self.get_text());
        let mut count = 1;
        while !lengths.is_empty() {
            read_text(&mut lengths, &mut remaining_text)?;
            count += 1;
        }
        self.tags.is_empty().then_some(count)
    }

    pub fn get_edit_count(&self) -> usize {
        self.tags.len()
    }

    /// Lists the splices in run-length encoded form.
    #[inline]
    pub fn list_edits(&self) -> Edits<'_> {
        Edits::new(self.get_tags(), self.get_operands())
    }

    /// Lists one splice for each delta.
    pub fn list_splices(&self) -> impl Iterator<Item = Splice<'_>> {
        let expand_edit = |edit: Edit| {
            (0..edit.get_delta_count()).map(move |index| match edit.kind {
                EditKind::Type => (edit.offset + index, 0, 1),
                EditKind::Backspace => (edit.offset + (edit.delete_count - 1 - index), 1, 0),
                EditKind::ForwardDelete => (edit.offset, 1, 0),
                _ => (edit.offset, edit.delete_count, edit.insert_count),
            })
        };
        let mut remaining_text = self.get_text();
        self.list_edits().flat_map(expand_edit).map_while(
            move |(offset, delete_count, insert_count)| {
                let text;
                (text, remaining_text) = split_at_scalar(remaining_text, insert_count as usize)?;
                Some(Splice {
                    offset,
                    delete_count,
                    text,
                })
            },
        )
    }

    /// Divides the splices into bodies of `counts` deltas each, without their times. The cost follows
    /// the number of edits, not of deltas.
    pub fn split_splices(
        &self,
        counts: impl IntoIterator<Item = u32>,
    ) -> impl Iterator<Item = Self> {
        let (mut edits, mut remainder, mut remaining_text) =
            (self.list_edits(), None, self.get_text());
        counts.into_iter().map(move |mut count| {
            let (mut columns, mut cursor, mut scalar_count) = (Columns::default(), 0, 0);
            while count > 0
                && let Some(mut edit) = remainder.take().or_else(|| edits.next())
            {
                remainder = (edit.get_delta_count() > count).then(|| edit.split_off(count));
                count -= edit.get_delta_count();
                scalar_count += edit.insert_count as usize;
                edit.write(&mut cursor, &mut columns.tags, &mut columns.operands);
            }
            let text;
            (text, remaining_text) =
                split_at_scalar(remaining_text, scalar_count).unwrap_or((remaining_text, ""));
            Self::from_columns(Columns {
                text: text.to_owned(),
                ..columns
            })
        })
    }

    /// Returns the number of splices, or `None` if the edits are malformed or mismatch the text.
    pub(crate) fn count_splices(&self) -> Option<u64> {
        let mut edits = self.list_edits();
        let (mut delta_count, mut scalar_count) = (0, 0);
        for edit in &mut edits {
            delta_count += u64::from(edit.get_delta_count());
            scalar_count += u64::from(edit.insert_count);
        }
        (edits.is_exhausted() && scalar_count == self.get_text().chars().count() as u64)
            .then_some(delta_count)
    }
}

pub(crate) fn write_length_code(output: &mut Vec<u8>, text: &str) {
    let is_line =
        memchr::memchr(b'\n', text.as_bytes()).is_some_and(|index| index + 1 == text.len());
    write_varint(output, if is_line { 0 } else { text.len() as u64 + 1 });
}

/// Reads one length code from `lengths`, and removes that much from the start of `text`.
#[inline]
pub(crate) fn read_text<'a>(lengths: &mut Reader<'_>, text: &mut &'a str) -> Option<&'a str> {
    let byte_count = match lengths.take_varint()? {
        0 => memchr::memchr(b'\n', text.as_bytes())? + 1,
        code => usize::try_from(code - 1).ok()?,
    };
    let part;
    (part, *text) = text.split_at_checked(byte_count)?;
    Some(part)
}

/// Builds the columns of a run of message chunks.
#[derive(Default)]
pub(crate) struct TextWriter {
    columns: Columns,
    /// Where the length code of the last chunk starts.
    last_code_start: usize,
}

impl TextWriter {
    pub fn push(&mut self, text: &str) {
        self.last_code_start = self.columns.operands.len();
        write_length_code(&mut self.columns.operands, text);
        self.columns.text.push_str(text);
    }

    pub fn finish(mut self) -> Columns {
        self.columns.operands.truncate(self.last_code_start);
        self.columns
    }
}

impl PartialEq for RunBody {
    fn eq(&self, other: &Self) -> bool {
        self.get_tags() == other.get_tags()
            && self.get_operands() == other.get_operands()
            && self.get_times() == other.get_times()
            && self.get_text() == other.get_text()
    }
}

impl Eq for RunBody {}

impl fmt::Debug for RunBody {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_list()
            .entries(self.list_edits())
            .entry(&self.get_text())
            .finish()
    }
}

/// Builds the body of a [`crate::Operation::Splices`] run.
#[derive(Default)]
pub struct SpliceWriter {
    columns: Columns,
    /// The last edit, which the next splice may still extend.
    pending: Option<Edit>,
    cursor: u32,
    count: u32,
}

impl SpliceWriter {
    pub fn push(&mut self, offset: u32, delete_count: u32, text: &str) {
        let edit = Edit::from_splice(offset, delete_count, text.chars().count() as u32);
        self.columns.text.push_str(text);
        self.count += 1;
        if !self
            .pending
            .as_mut()
            .is_some_and(|pending| pending.try_extend(edit))
        {
            self.flush_pending();
            self.pending = Some(edit);
        }
    }

    /// Returns the number of splices pushed.
    pub fn get_count(&self) -> u32 {
        self.count
    }

    /// Returns the approximate uncompressed size of the body.
    pub fn get_byte_count(&self) -> usize {
        self.columns.tags.len() + self.columns.operands.len() + self.columns.text.len()
    }

    pub fn finish(self) -> RunBody {
        RunBody::from_columns(self.finish_columns())
    }

    pub(crate) fn finish_columns(mut self) -> Columns {
        self.flush_pending();
        self.columns
    }

    fn flush_pending(&mut self) {
        if let Some(edit) = self.pending.take() {
            edit.write(
                &mut self.cursor,
                &mut self.columns.tags,
                &mut self.columns.operands,
            );
        }
    }
}
