//! Writes long texts as JSON strings. `serde_json` tests one byte at a time, which took as long as
//! decompressing them.

const WORD_BYTES: usize = 8;

/// Returns a word whose lowest set bit is in the first byte of `word` that needs an escape.
fn find_special_bytes(word: u64) -> u64 {
    let repeat = |byte: u8| u64::from_ne_bytes([byte; WORD_BYTES]);
    let find_below = |word: u64, limit| word.wrapping_sub(repeat(limit)) & !word & repeat(0x80);
    find_below(word, b' ')
        | find_below(word ^ repeat(b'"'), 1)
        | find_below(word ^ repeat(b'\\'), 1)
}

fn write_byte(output: &mut Vec<u8>, byte: u8) {
    match byte {
        b'\n' => output.extend(*br"\n"),
        b'\t' => output.extend(*br"\t"),
        b'\r' => output.extend(*br"\r"),
        b'"' | b'\\' => output.extend([b'\\', byte]),
        ..b' ' => output.extend(format!(r"\u{byte:04x}").bytes()),
        _ => output.push(byte),
    }
}

pub fn write_json_text(output: &mut Vec<u8>, text: &str) {
    output.push(b'"');
    let mut remaining = text.as_bytes();
    while let Some(word) = remaining.first_chunk::<WORD_BYTES>() {
        output.extend_from_slice(word);
        let special = find_special_bytes(u64::from_le_bytes(*word));
        if special == 0 {
            remaining = &remaining[WORD_BYTES..];
            continue;
        }
        let index = special.trailing_zeros() as usize / 8;
        output.truncate(output.len() - WORD_BYTES + index);
        write_byte(output, word[index]);
        remaining = &remaining[index + 1..];
    }
    remaining.iter().for_each(|&byte| write_byte(output, byte));
    output.push(b'"');
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pair_of_characters_round_trips_at_each_offset() {
        let characters = Vec::from_iter(('\0'..='\u{a3}').chain(['語', '😀']));
        for (index, first) in characters.iter().enumerate() {
            for second in &characters {
                for offset in [index % WORD_BYTES, WORD_BYTES - 1] {
                    let text = format!("{}{first}{second}suffix text{first}", "x".repeat(offset));
                    let mut output = Vec::new();
                    write_json_text(&mut output, &text);
                    assert_eq!(serde_json::from_slice::<String>(&output).unwrap(), text);
                }
            }
        }
    }
}
