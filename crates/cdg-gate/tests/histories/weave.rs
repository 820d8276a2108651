//! A slow, obvious model of one file in a thread.

use std::collections::BTreeSet;

use cdg_diff::diff_text;
use cdg_gate::{Provenance, Segment, is_reformatting};

/// The writer of the file's first text.
pub const IMPORT_WRITER: usize = usize::MAX;

/// A set of indexes into [`Weave::writers`].
pub type Version = BTreeSet<usize>;

/// The model's texts are ASCII.
struct Character {
    value: char,
    insertion: usize,
    deletions: Vec<usize>,
}

impl Character {
    fn is_visible(&self, version: &Version) -> bool {
        version.contains(&self.insertion)
            && !self.deletions.iter().any(|delta| version.contains(delta))
    }
}

/// All characters of all versions, in their merged order.
#[derive(Default)]
pub struct Weave {
    characters: Vec<Character>,
    /// The directory that wrote each delta.
    writers: Vec<usize>,
    /// The version that each delta was written at.
    ancestors: Vec<Version>,
}

impl Weave {
    pub fn read_text(&self, version: &Version) -> String {
        let visible = (self.characters.iter()).filter(|other| other.is_visible(version));
        visible.map(|character| character.value).collect()
    }

    /// Adds to `version` a delta that changes its text to `new`, by the recorder's diff.
    pub fn write_text(&mut self, version: &mut Version, new: &str, writer: usize) -> usize {
        let delta = self.writers.len();
        self.writers.push(writer);
        self.ancestors.push(version.clone());
        let indexes = 0..self.characters.len();
        let indexes =
            Vec::from_iter(indexes.filter(|&index| self.characters[index].is_visible(version)));
        for change in diff_text(&self.read_text(version), new).into_iter().rev() {
            for &index in &indexes[change.old.clone()] {
                self.characters[index].deletions.push(delta);
            }
            let position = indexes[..change.old.end]
                .last()
                .map_or(0, |index| index + 1);
            let inserted = new[change.new].chars().map(|value| Character {
                value,
                insertion: delta,
                deletions: Vec::new(),
            });
            self.characters.splice(position..position, inserted);
        }
        version.insert(delta);
        delta
    }

    /// Lists the segments of `version` with which the gate compares `saved` in `directory`.
    pub fn list_segments(&self, version: &Version, directory: usize, saved: &str) -> Vec<Segment> {
        let mut received = version.clone();
        received.retain(|delta| ![directory, IMPORT_WRITER].contains(&self.writers[*delta]));
        if is_reformatting(&self.read_text(version), saved) {
            let cuts = Vec::from_iter(version.iter().filter(|&cut| {
                let mut earlier = version.clone();
                earlier.retain(|other| other != cut && !self.ancestors[*other].contains(cut));
                is_reformatting(&self.read_text(&earlier), saved)
            }));
            received.retain(|delta| {
                cuts.iter()
                    .any(|&&cut| !self.ancestors[cut].contains(delta))
            });
        }
        let is_received = |delta: &usize| received.contains(delta);
        let convert_flag = |is_received| match is_received {
            true => Provenance::Received,
            false => Provenance::Local,
        };
        let characters = self.characters.iter();
        let characters =
            Vec::from_iter(characters.filter(|other| version.contains(&other.insertion)));
        let groups = characters.chunk_by(|first, second| {
            first.insertion == second.insertion && first.deletions == second.deletions
        });
        let create_segment = |group: &[&Character]| {
            let mut deletions = (group[0].deletions.iter()).filter(|delta| version.contains(delta));
            Segment {
                text: group.iter().map(|character| character.value).collect(),
                insertion: convert_flag(is_received(&group[0].insertion)),
                deletion: (!group[0].is_visible(version))
                    .then(|| convert_flag(deletions.any(is_received))),
            }
        };
        groups.map(create_segment).collect()
    }
}
