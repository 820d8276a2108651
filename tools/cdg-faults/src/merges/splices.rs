//! Random splices, and the units in which requests count their offsets.

use std::ops::Range;

use rand::Rng;
use rand::rngs::StdRng;
use serde::Serialize;
use serde_json::{Value, json};

use super::model::ModelSplice;

/// The first four are ASCII.
const ALPHABET: [char; 7] = ['a', 'b', 'c', '\n', 'é', '語', '😀'];

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Unit {
    Scalar,
    Utf8,
    Utf16,
}

impl Unit {
    pub const ALL: [Self; 3] = [Self::Scalar, Self::Utf8, Self::Utf16];

    pub fn measure_text(self, text: &[char]) -> usize {
        match self {
            Self::Scalar => text.len(),
            Self::Utf8 => text.iter().copied().map(char::len_utf8).sum(),
            Self::Utf16 => text.iter().copied().map(char::len_utf16).sum(),
        }
    }
}

pub fn choose_item<T: Clone>(random: &mut StdRng, items: &[T]) -> T {
    items[random.random_range(0..items.len())].clone()
}

/// Returns a range of at most `max_count` of `length` characters.
pub fn choose_range(random: &mut StdRng, length: usize, max_count: usize) -> Range<usize> {
    let start = random.random_range(0..=length);
    start..start + random.random_range(0..=max_count.min(length - start))
}

/// Returns `count` successive splices of a text of `length` characters, in one random pattern:
/// typing, backward typing, scattered keystrokes or block edits.
pub fn generate_splices(random: &mut StdRng, mut length: usize, count: usize) -> Vec<ModelSplice> {
    let alphabet = &ALPHABET[..choose_item(random, &[4, ALPHABET.len()])];
    let jump_probability = choose_item(random, &[0.0, 0.01, 0.1, 1.0]);
    let delete_probability = choose_item(random, &[0.0, 0.1, 0.3, 0.6]);
    let max_count = choose_item(random, &[1, 1, 1, 3, 3000_usize.div_ceil(count)]);
    let is_backward = random.random_bool(0.1);
    // Concurrent writers often start at equal or nearby offsets.
    let distance = choose_item(random, &[0, 0, 0, 0, 0, 1, 2, 4]).min(length);
    let mut cursor = choose_item(random, &[distance, length / 2, length - distance]);
    let generate_splice = |_| {
        if random.random_bool(jump_probability) {
            cursor = random.random_range(0..=length);
        }
        let (mut delete_count, mut insert_count) = (0, random.random_range(1..=max_count));
        if length > 0 && random.random_bool(delete_probability) {
            delete_count = random.random_range(1..=max_count.min(length));
            cursor = cursor.saturating_sub(choose_item(random, &[0, delete_count]));
            cursor = cursor.min(length - delete_count);
            insert_count *= usize::from(random.random_bool(0.3));
        }
        let offset = cursor;
        length = length + insert_count - delete_count;
        if !is_backward {
            cursor += insert_count;
        }
        let characters = (0..insert_count).map(|_| choose_item(random, alphabet));
        ModelSplice {
            offset,
            delete_count,
            text: characters.collect(),
        }
    };
    (0..count).map(generate_splice).collect()
}

/// Returns the `splices` parameter that applies `splices` to `text`.
pub fn encode_splices(mut text: Vec<char>, splices: &[ModelSplice], unit: Unit) -> Value {
    let encode_splice = |splice: &ModelSplice| {
        let deleted = splice.offset..splice.offset + splice.delete_count;
        let offset = unit.measure_text(&text[..splice.offset]);
        let deleted = Vec::from_iter(text.splice(deleted, splice.text.chars()));
        json!([offset, unit.measure_text(&deleted), splice.text])
    };
    splices.iter().map(encode_splice).collect()
}
