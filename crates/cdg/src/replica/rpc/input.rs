//! Splits the input into lines of bounded size.

use std::io::{self, BufRead, BufReader, Read};

pub const MAX_LINE_BYTES: usize = 256 * 1024 * 1024;
const BUFFER_BYTES: usize = 64 * 1024;
const MAX_RETAINED_BYTES: usize = 4 * 1024 * 1024;

#[derive(Debug, PartialEq)]
pub enum Line<'a> {
    Complete(&'a [u8]),
    /// The start of a line over the limit. The rest was discarded.
    Oversized(&'a [u8]),
}

pub struct LineReader<R> {
    input: BufReader<R>,
    line: Vec<u8>,
    max_line_bytes: usize,
}

impl<R: Read> LineReader<R> {
    pub fn new(input: R, max_line_bytes: usize) -> Self {
        Self {
            input: BufReader::with_capacity(BUFFER_BYTES, input),
            line: Vec::new(),
            max_line_bytes,
        }
    }

    /// Returns `None` at the end of the input. The last line needs no terminator.
    pub fn read_line(&mut self) -> io::Result<Option<Line<'_>>> {
        self.line.clear();
        self.line.shrink_to(MAX_RETAINED_BYTES);
        let mut limited = (&mut self.input).take(self.max_line_bytes as u64 + 1);
        if limited.read_until(b'\n', &mut self.line)? == 0 {
            return Ok(None);
        }
        let line = self.line.strip_suffix(b"\n").unwrap_or(&self.line);
        if line.len() > self.max_line_bytes {
            self.input.skip_until(b'\n')?;
            return Ok(Some(Line::Oversized(line)));
        }
        Ok(Some(Line::Complete(line)))
    }

    /// Returns whether the next `read_line` can return without blocking.
    pub fn has_buffered_line(&self) -> bool {
        self.input.buffer().contains(&b'\n')
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reading_continues_after_an_oversized_line() {
        let mut reader = LineReader::new(&b"abc\nabcdefg\n\nxyz"[..], 3);
        assert_eq!(reader.read_line().unwrap(), Some(Line::Complete(b"abc")));
        assert_eq!(reader.read_line().unwrap(), Some(Line::Oversized(b"abcd")));
        assert!(reader.has_buffered_line());
        assert_eq!(reader.read_line().unwrap(), Some(Line::Complete(b"")));
        assert!(!reader.has_buffered_line());
        assert_eq!(reader.read_line().unwrap(), Some(Line::Complete(b"xyz")));
        assert_eq!(reader.read_line().unwrap(), None);
    }
}
