//! The keystrokes and source text that generators take slices of.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::prelude::*;

use crate::trace::{Patch, Trace, get_trace_directory, read_single_trace};

const MAX_PATCH_LENGTH: u32 = 1_000;
const SYNTHETIC_PATCH_COUNT: usize = 40_000;
/// The longest slice that `draw_text` returns.
pub const MAX_TEXT_LENGTH: u32 = 20_000;

pub struct Keystroke {
    pub offset: u32,
    pub delete_count: u32,
    pub text: Box<str>,
    pub insert_count: u32,
}

pub struct Corpus {
    /// `"traces"` or `"synthetic"`, for reports.
    pub source: &'static str,
    /// The first recording is drawn twice as often as the second.
    recordings: [Vec<Keystroke>; 2],
    /// ASCII, so byte and character offsets are equal.
    text: String,
}

impl Corpus {
    /// Reads the traces in `CDG_TRACE_DIR`, or uses the synthetic model when it is not set.
    pub fn from_environment() -> Result<Self> {
        match get_trace_directory() {
            Some(directory) => Self::from_patches(
                "traces",
                [
                    read_patches(&directory, "rustcode")?,
                    read_patches(&directory, "sveltecomponent")?,
                ],
            ),
            None => Self::from_patches("synthetic", [0, 1].map(generate_patches)),
        }
    }

    fn from_patches(source: &'static str, patches: [Vec<Patch>; 2]) -> Result<Self> {
        let mut text = String::new();
        for patches in &patches {
            text.extend(apply_patches(patches)?.into_iter().filter(char::is_ascii));
        }
        ensure!(
            text.len() >= MAX_TEXT_LENGTH as usize,
            "the traces produce fewer than {MAX_TEXT_LENGTH} characters"
        );
        let recordings = patches.map(|patches| {
            patches
                .into_iter()
                .map(|(offset, delete_count, text)| Keystroke {
                    offset,
                    delete_count,
                    insert_count: text.chars().count() as u32,
                    text: text.into(),
                })
                .filter(|keystroke| {
                    keystroke.delete_count.max(keystroke.insert_count) <= MAX_PATCH_LENGTH
                })
                .collect()
        });
        Ok(Self {
            source,
            recordings,
            text,
        })
    }

    /// Returns a non-empty suffix of a recording.
    pub fn draw_keystrokes(&self, random: &mut SmallRng) -> &[Keystroke] {
        let recording = &self.recordings[usize::from(random.random_ratio(1, 3))];
        &recording[random.random_range(0..recording.len())..]
    }

    /// Returns `length` ASCII characters of source text.
    pub fn draw_text(&self, length: u32, random: &mut SmallRng) -> &str {
        let start = random.random_range(0..=self.text.len() - length as usize);
        &self.text[start..][..length as usize]
    }
}

fn read_patches(directory: &Path, name: &str) -> Result<Vec<Patch>> {
    let trace: Trace = read_single_trace(&directory.join(format!("{name}.json.gz")))?;
    Ok(trace
        .transactions
        .into_iter()
        .flat_map(|transaction| transaction.patches)
        .collect())
}

fn apply_patches(patches: &[Patch]) -> Result<Vec<char>> {
    let mut characters = Vec::new();
    for (offset, delete_count, text) in patches {
        let range = *offset as usize..*offset as usize + *delete_count as usize;
        ensure!(
            range.end <= characters.len(),
            "trace patch {range:?} is past the end of the text"
        );
        characters.splice(range, text.chars());
    }
    Ok(characters)
}

/// The synthetic typing model: words typed at a cursor, with backspaces, deleted selections,
/// completions and cursor jumps.
fn generate_patches(seed: u64) -> Vec<Patch> {
    let mut random = SmallRng::seed_from_u64(seed);
    let words: Vec<String> = (0..500)
        .map(|index| {
            let letters = (0..random.random_range(2..10)).map(|_| random.random_range('a'..='z'));
            letters
                .chain([[' ', ' ', '.', '(', '\n'][index % 5]])
                .collect()
        })
        .collect();
    let mut patches = Vec::new();
    let (mut cursor, mut length) = (0_u32, 0_u32);
    while patches.len() < SYNTHETIC_PATCH_COUNT {
        if random.random_ratio(1, 4) {
            cursor = cursor
                .saturating_add_signed(random.random_range(-300..300))
                .min(length);
        }
        let word = &words[random.random_range(0..words.len())];
        let edits: Vec<(u32, String)> = match random.random_range(0..100) {
            0..65 => word
                .chars()
                .map(|character| (0, character.into()))
                .collect(),
            65..82 => vec![(1, String::new()); random.random_range(1..8)],
            82..90 => vec![(random.random_range(2..160), String::new())],
            _ => vec![(0, words.choose_multiple(&mut random, 14).cloned().collect())],
        };
        for (delete_count, text) in edits {
            if let Some(offset) = cursor.checked_sub(delete_count) {
                cursor = offset + text.len() as u32;
                length = length - delete_count + text.len() as u32;
                patches.push((offset, delete_count, text));
            }
        }
    }
    patches
}
