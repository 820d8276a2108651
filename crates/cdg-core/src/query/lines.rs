//! The lines of a text, by index, byte offset and scalar offset.

use std::ops::Range;

use cdg_delta::split_at_scalar;

/// A line includes its line break. The last line has none, and may be empty.
pub(super) struct Lines<'a> {
    pub text: &'a str,
    /// The scalar offset and the byte offset of each line, and then of the end of the text.
    starts: Vec<(u32, usize)>,
}

impl<'a> Lines<'a> {
    pub fn new(text: &'a str) -> Self {
        Self::with_start(text, 0)
    }

    /// Returns the lines of the part of a file that begins at the scalar offset `start`.
    pub fn with_start(text: &'a str, start: u32) -> Self {
        let is_ascii = text.is_ascii();
        let mut starts = vec![(start, 0)];
        let ends = memchr::memchr_iter(b'\n', text.as_bytes()).map(|index| index + 1);
        for end in ends.chain([text.len()]) {
            let (offset, start) = starts[starts.len() - 1];
            let length = if is_ascii {
                end - start
            } else {
                text[start..end].chars().count()
            };
            starts.push((offset + length as u32, end));
        }
        Self { text, starts }
    }

    pub fn get_count(&self) -> usize {
        self.starts.len() - 1
    }

    /// Returns the scalar offset of `line`, which may equal the line count.
    pub fn get_start(&self, line: usize) -> u32 {
        self.starts[line].0
    }

    pub fn get_range(&self, lines: &Range<usize>) -> Range<u32> {
        self.get_start(lines.start)..self.get_start(lines.end)
    }

    pub fn find_line(&self, offset: u32) -> usize {
        self.starts[..self.get_count()].partition_point(|&(start, _)| start <= offset) - 1
    }

    /// Returns the lines that `range` touches. An empty range between two lines touches none.
    pub fn find_lines(&self, range: &Range<u32>) -> Range<usize> {
        let last = self.find_line(range.end);
        self.find_line(range.start)..last + usize::from(self.get_start(last) < range.end)
    }

    pub fn get_byte_offset(&self, offset: u32) -> usize {
        let (line_offset, start) =
            self.starts[self.starts.partition_point(|&(start, _)| start <= offset) - 1];
        split_at_scalar(&self.text[start..], (offset - line_offset) as usize)
            .map_or(self.text.len(), |(prefix, _)| start + prefix.len())
    }

    pub fn get_line(&self, line: usize) -> &'a str {
        &self.text[self.starts[line].1..self.starts[line + 1].1]
    }

    pub fn get_text(&self, range: Range<u32>) -> &'a str {
        &self.text[self.get_byte_offset(range.start)..self.get_byte_offset(range.end)]
    }
}
