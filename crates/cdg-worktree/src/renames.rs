//! Pairs removed files with created files, so that a move keeps the file's ID and provenance.

use std::cmp::Reverse;
use std::hash::Hash;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::disk::content::FileContent;
use crate::disk::{fold_name, split_path};
use crate::lineage::list_content_lines;

/// Git's default threshold.
const MIN_SIMILARITY_PERCENT: usize = 50;
/// A line that occurs in more removed files than this identifies none of them. Skipping such
/// lines keeps the time linear in the size of the files.
const MAX_FILES_PER_LINE: usize = 16;

type NamedFile = (String, FileContent);

/// Returns `(index in removed, index in created)` pairs. Each file is in at most one.
pub fn match_renames(removed: &[&NamedFile], created: &[&NamedFile]) -> Vec<(usize, usize)> {
    if removed.is_empty() || created.is_empty() {
        return Vec::new();
    }
    let mut matcher = Matcher {
        removed: removed.iter().copied().map(Some).collect(),
        created: created.iter().copied().map(Some).collect(),
        pairs: Vec::new(),
    };
    let created_paths = FxHashSet::from_iter(created.iter().map(|(path, _)| path));
    let reused_paths = FxHashSet::from_iter(
        removed
            .iter()
            .map(|(path, _)| path)
            .filter(|path| created_paths.contains(path)),
    );
    matcher.match_equal_keys(|(path, _)| (!reused_paths.contains(path)).then(|| fold_name(path)));
    matcher.match_equal_keys(|(path, content)| Some((split_path(path).1, &content.bytes)));
    matcher.match_equal_keys(|(_, content)| Some(&content.bytes).filter(|bytes| !bytes.is_empty()));
    matcher.match_similar_lines();
    matcher.pairs
}

/// A file becomes `None` when it is paired.
struct Matcher<'a> {
    removed: Vec<Option<&'a NamedFile>>,
    created: Vec<Option<&'a NamedFile>>,
    pairs: Vec<(usize, usize)>,
}

impl<'a> Matcher<'a> {
    fn add_pair(&mut self, removed_index: usize, created_index: usize) {
        if self.removed[removed_index].is_some() && self.created[created_index].is_some() {
            (self.removed[removed_index], self.created[created_index]) = (None, None);
            self.pairs.push((removed_index, created_index));
        }
    }

    fn match_equal_keys<K: Hash + Eq>(&mut self, get_key: impl Fn(&'a NamedFile) -> Option<K>) {
        let mut indexes: FxHashMap<K, Vec<usize>> = FxHashMap::default();
        for (index, file) in self.removed.iter().enumerate().rev() {
            if let Some(key) = file.and_then(&get_key) {
                indexes.entry(key).or_default().push(index);
            }
        }
        for created_index in 0..self.created.len() {
            let key = self.created[created_index].and_then(&get_key);
            if let Some(removed_index) = key.and_then(|key| indexes.get_mut(&key)?.pop()) {
                self.add_pair(removed_index, created_index);
            }
        }
    }

    fn match_similar_lines(&mut self) {
        let mut files_by_line: FxHashMap<&[u8], Vec<usize>> = FxHashMap::default();
        for (index, file) in self.removed.iter().enumerate() {
            for line in list_distinct_lines(*file) {
                files_by_line.entry(line).or_default().push(index);
            }
        }
        let mut removed_sizes = vec![0; self.removed.len()];
        for (line, files) in files_by_line
            .iter()
            .filter(|(_, files)| files.len() <= MAX_FILES_PER_LINE)
        {
            files
                .iter()
                .for_each(|index| removed_sizes[*index] += line.len());
        }
        let mut candidates = Vec::new();
        for (created_index, file) in self.created.iter().enumerate() {
            let (mut size, mut shared_sizes) = (0, FxHashMap::<usize, usize>::default());
            for line in list_distinct_lines(*file) {
                let files = files_by_line.get(line).map_or(&[][..], Vec::as_slice);
                if files.len() <= MAX_FILES_PER_LINE {
                    size += line.len();
                    files
                        .iter()
                        .for_each(|index| *shared_sizes.entry(*index).or_default() += line.len());
                }
            }
            for (removed_index, shared_size) in shared_sizes {
                let percent = shared_size * 100 / size.max(removed_sizes[removed_index]);
                if percent >= MIN_SIMILARITY_PERCENT {
                    candidates.push((Reverse(percent), removed_index, created_index));
                }
            }
        }
        candidates.sort_unstable();
        for (_, removed_index, created_index) in candidates {
            self.add_pair(removed_index, created_index);
        }
    }
}

fn list_distinct_lines(file: Option<&NamedFile>) -> FxHashSet<&[u8]> {
    file.map(|(_, content)| list_content_lines(content))
        .unwrap_or_default()
}
