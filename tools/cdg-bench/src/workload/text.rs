//! Generated text that compresses like real prose, code or tool input, and never repeats between
//! generators: Zipf-distributed pseudo-words, and copies of the generator's earlier text.

use std::sync::LazyLock;

use rand::prelude::*;
use rand_distr::weighted::WeightedAliasIndex;

use super::{ZIPF_EXPONENT, compute_zipf_weights};

const WORD_COUNT: usize = 20_000;
/// Copies come from this much of the most recent text.
const COPY_WINDOW_BYTES: usize = 64 << 10;

struct Vocabulary {
    words: Vec<String>,
    popularity: WeightedAliasIndex<f64>,
}

static VOCABULARY: LazyLock<Vocabulary> = LazyLock::new(|| {
    let mut random = SmallRng::seed_from_u64(0);
    let generate_word = |index: usize| {
        (0..2 + index % 8)
            .map(|_| random.random_range('a'..='z'))
            .collect()
    };
    Vocabulary {
        words: (0..WORD_COUNT).map(generate_word).collect(),
        popularity: WeightedAliasIndex::new(compute_zipf_weights(WORD_COUNT, ZIPF_EXPONENT))
            .expect("the weights are positive"),
    }
});

#[derive(Clone, Copy)]
pub struct TextModel {
    copy_probability: f64,
    max_copy_bytes: usize,
    /// The probability that a word ends its line.
    line_break_probability: f64,
}

/// Compresses 3.3 times with zstd level 9, in lines of 80 bytes.
pub const PROSE: TextModel = TextModel {
    copy_probability: 0.025,
    max_copy_bytes: 88,
    line_break_probability: 0.073,
};
/// Compresses 4.2 times, in lines of 40 bytes.
pub const CODE: TextModel = TextModel {
    copy_probability: 0.11,
    max_copy_bytes: 82,
    line_break_probability: 0.14,
};
/// Compresses 5.7 times together with the code that calls insert, in lines of 45 bytes.
pub const TOOL_INPUT: TextModel = TextModel {
    copy_probability: 0.27,
    max_copy_bytes: 108,
    line_break_probability: 0.122,
};

/// An endless stream of ASCII text.
pub struct TextGenerator {
    model: TextModel,
    text: String,
    /// The start of the text that has not been drawn.
    position: usize,
}

impl TextGenerator {
    pub fn new(model: TextModel) -> Self {
        Self {
            model,
            text: String::new(),
            position: 0,
        }
    }

    fn extend_text(&mut self, random: &mut SmallRng) {
        if self.position > 2 * COPY_WINDOW_BYTES {
            self.text.drain(..self.position - COPY_WINDOW_BYTES);
            self.position = COPY_WINDOW_BYTES;
        }
        let length = self.text.len();
        if length > 16 * self.model.max_copy_bytes
            && random.random_bool(self.model.copy_probability)
        {
            let start = random.random_range(
                length.saturating_sub(COPY_WINDOW_BYTES)..length - self.model.max_copy_bytes,
            );
            return self.text.extend_from_within(
                start..start + random.random_range(8..=self.model.max_copy_bytes),
            );
        }
        self.text
            .push_str(&VOCABULARY.words[VOCABULARY.popularity.sample(random)]);
        self.text
            .push(if random.random_bool(self.model.line_break_probability) {
                '\n'
            } else {
                ' '
            });
    }

    pub fn draw_text(&mut self, byte_count: usize, random: &mut SmallRng) -> &str {
        while self.text.len() < self.position + byte_count {
            self.extend_text(random);
        }
        self.position += byte_count;
        &self.text[self.position - byte_count..self.position]
    }

    /// Returns the text up to and including the next line break.
    pub fn draw_line(&mut self, random: &mut SmallRng) -> &str {
        loop {
            match self.text[self.position..].find('\n') {
                Some(index) => return self.draw_text(index + 1, random),
                None => self.extend_text(random),
            }
        }
    }
}
