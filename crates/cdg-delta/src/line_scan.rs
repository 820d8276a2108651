//! Skips the texts of a run of message chunks, most of which are single lines.

use crate::binary::Reader;
use crate::body::read_text;

const BLOCK_BYTES: usize = 64;

/// Equals `count` calls of [`read_text`].
pub(crate) fn skip_texts(
    lengths: &mut Reader<'_>,
    text: &mut &str,
    mut count: usize,
) -> Option<()> {
    while count > 0 {
        let codes = lengths.get_remaining().iter().take(count);
        let line_count = codes.take_while(|&&code| code == 0).count();
        if line_count == 0 {
            read_text(lengths, text)?;
        } else {
            lengths.read_slice(line_count).ok()?;
            *text = &text[find_line_end(text.as_bytes(), line_count)?..];
        }
        count -= line_count.max(1);
    }
    Some(())
}

/// Returns the offset after the line break number `line_count`, which counts from 1.
fn find_line_end(bytes: &[u8], mut line_count: usize) -> Option<usize> {
    let mut offset = 0;
    for block in bytes.as_chunks::<BLOCK_BYTES>().0 {
        // A sum of bytes is vectorized, and costs less than a search for each short line.
        let count: u8 = block.iter().map(|&byte| u8::from(byte == b'\n')).sum();
        if usize::from(count) >= line_count {
            break;
        }
        line_count -= usize::from(count);
        offset += BLOCK_BYTES;
    }
    let index = memchr::memchr_iter(b'\n', &bytes[offset..]).nth(line_count - 1)?;
    Some(offset + index + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::body::write_length_code;

    #[test]
    fn skipping_equals_reading_each_text() {
        let (mut codes, mut text) = (Vec::new(), String::new());
        for index in 0..300 {
            let suffix = ["", "\n\n", "\n", "\n", "\n", "\n", "\n"][index % 13 % 7];
            let part = "é".repeat(index * 7 % 71) + suffix;
            write_length_code(&mut codes, &part);
            text.push_str(&part);
        }
        for text in [&text[..], &text[..text.floor_char_boundary(5000)]] {
            for count in 0..=301 {
                let mut expected = (Reader::new(&codes), text);
                let mut actual = expected;
                let is_valid =
                    (0..count).all(|_| read_text(&mut expected.0, &mut expected.1).is_some());
                let result = skip_texts(&mut actual.0, &mut actual.1, count);
                assert_eq!(result.is_some(), is_valid);
                if is_valid {
                    assert_eq!(actual.0.get_remaining(), expected.0.get_remaining());
                    assert_eq!(actual.1, expected.1);
                }
            }
        }
    }
}
