//! Pairs removed files with created files, so that a move keeps the file's ID and provenance.
//!
//! Invariant: a pair needs evidence that no other pair has. In order of priority, that is the file's
//! inode, equal content, the move of its directory, and shared lines. Files without such evidence are
//! a removal and a creation, so a concurrent edit is a conflict and never lands in another file.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::disk::content::FileContent;
use crate::disk::{fold_name, split_path};
use crate::similarity::{is_replaced, list_content_lines, measure_shared_lines};

/// Git's default threshold.
const MIN_SIMILARITY_PERCENT: usize = 50;
/// A line that occurs in more removed files than this identifies none of them. Skipping such
/// lines keeps the time linear in the size of the files.
const MAX_FILES_PER_LINE: usize = 16;
/// Shorter content, such as a version number, equals that of another file by coincidence.
const MIN_REPLACED_FILE_BYTES: usize = 20;

type NamedFile = (String, FileContent);

/// What a scan knows about moves, beyond the contents of the changed files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProvenMoves {
    /// Maps the new path of each file whose inode has moved to its old path.
    pub old_paths: BTreeMap<String, String>,
    /// The removed and created files that equal a file which remains, so that their content proves nothing.
    pub duplicated_paths: BTreeSet<String>,
    /// For each of those that only one other path had the content of, that path. If the file there has
    /// been replaced, it does not remain.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sole_originals: BTreeMap<String, String>,
}

impl ProvenMoves {
    pub const fn new() -> Self {
        Self {
            old_paths: BTreeMap::new(),
            duplicated_paths: BTreeSet::new(),
            sole_originals: BTreeMap::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.old_paths.is_empty() && self.duplicated_paths.is_empty()
    }
}

/// The file at one path before and after a scan.
pub type PathChange<'a> = [Option<&'a NamedFile>; 2];

/// Returns `(source index, target index)` pairs of `changes`: the old file of the source is the new
/// file of the target. Each index is at most once a source, and at most once a target.
pub fn match_changes(changes: &[PathChange<'_>], moves: &ProvenMoves) -> Vec<(usize, usize)> {
    if changes.len() < 2 {
        return Vec::new();
    }
    // A file with unrelated content may have taken the path of one that moved or was overwritten.
    let is_discontinued = Vec::from_iter(changes.iter().map(|change| match change {
        [Some((_, old)), Some((_, new))] => old.bytes != new.bytes && is_replaced(old, new),
        _ => true,
    }));
    let list_files = |side: usize| Vec::from_iter(changes.iter().map(|change| change[side]));
    let (mut matcher, old_paths) = (Matcher::new(list_files(0), list_files(1)), &moves.old_paths);
    for (source, target) in select_renames(changes, &is_discontinued, old_paths) {
        matcher.add_pair(source, target);
    }
    let moved_paths = [
        old_paths.values().collect(),
        FxHashSet::from_iter(old_paths.keys()),
    ];
    for (files, moved_paths) in [&mut matcher.removed, &mut matcher.created]
        .into_iter()
        .zip(moved_paths)
    {
        for (index, file) in files.iter_mut().enumerate() {
            file.take_if(|(path, content)| {
                !is_discontinued[index]
                    || moved_paths.contains(path)
                    || (changes[index].iter().all(Option::is_some)
                        && content.bytes.len() < MIN_REPLACED_FILE_BYTES)
            });
        }
    }
    let source_paths = FxHashSet::from_iter(matcher.removed.iter().flatten().map(|file| &file.0));
    (matcher.duplicated_paths).extend(moves.duplicated_paths.iter().filter(|path| {
        (moves.sole_originals.get(*path)).is_none_or(|original| !source_paths.contains(original))
    }));
    matcher.match_contents()
}

/// Selects those of `moves` that are renames. An editor also moves inodes to keep a backup or to save
/// atomically, but the file at that path then continues with related content.
fn select_renames(
    changes: &[PathChange<'_>],
    is_discontinued: &[bool],
    moves: &BTreeMap<String, String>,
) -> BTreeMap<usize, usize> {
    let [old_indexes, new_indexes] = [0, 1].map(|side| {
        let files = changes.iter().enumerate().filter(|_| !moves.is_empty());
        FxHashMap::from_iter(files.filter_map(|(index, change)| Some((&change[side]?.0, index))))
    });
    let mut targets = BTreeMap::from_iter(
        (moves.iter())
            .filter_map(|(to, from)| Some((*old_indexes.get(from)?, *new_indexes.get(to)?))),
    );
    let mut sources = FxHashMap::from_iter(targets.iter().map(|(from, to)| (*to, *from)));
    // A path with related content on both sides must give up one file and receive another.
    let mut pending_indexes = Vec::from_iter(targets.iter().flat_map(|(from, to)| [*from, *to]));
    while let Some(index) = pending_indexes.pop() {
        if is_discontinued[index] || targets.contains_key(&index) == sources.contains_key(&index) {
            continue;
        }
        if let Some(target) = targets.remove(&index) {
            sources.remove(&target);
            pending_indexes.push(target);
        } else if let Some(source) = sources.remove(&index) {
            targets.remove(&source);
            pending_indexes.push(source);
        }
    }
    targets
}

/// Returns `(index in removed, index in created)` pairs. Each file is in at most one.
pub fn match_renames(removed: &[&NamedFile], created: &[&NamedFile]) -> Vec<(usize, usize)> {
    Matcher::from_files(removed, created).match_contents()
}

/// Extends [`match_renames`] by the most similar removed file of each other created file, even if
/// that is ambiguous. The result tells what a file may contain, and must not be recorded as renames.
pub fn find_closest_sources(removed: &[&NamedFile], created: &[&NamedFile]) -> Vec<(usize, usize)> {
    let matcher = Matcher::from_files(removed, created);
    let mut sources = BTreeMap::new();
    for (_, source, target) in matcher.list_similar_pairs() {
        sources.entry(target).or_insert(source);
    }
    sources.extend((matcher.match_contents().into_iter()).map(|(source, target)| (target, source)));
    (sources.into_iter().map(|(target, source)| (source, target))).collect()
}

/// A file becomes `None` when it is paired.
struct Matcher<'a> {
    removed: Vec<Option<&'a NamedFile>>,
    created: Vec<Option<&'a NamedFile>>,
    pairs: Vec<(usize, usize)>,
    /// The old and the new path of each of `pairs`.
    paired_paths: Vec<[&'a str; 2]>,
    /// The files that only their path or their directory can pair.
    duplicated_paths: FxHashSet<&'a String>,
}

impl<'a> Matcher<'a> {
    fn new(removed: Vec<Option<&'a NamedFile>>, created: Vec<Option<&'a NamedFile>>) -> Self {
        Self {
            removed,
            created,
            pairs: Vec::new(),
            paired_paths: Vec::new(),
            duplicated_paths: FxHashSet::default(),
        }
    }

    fn from_files(removed: &[&'a NamedFile], created: &[&'a NamedFile]) -> Self {
        let list_files = |files: &[&'a NamedFile]| files.iter().copied().map(Some).collect();
        Self::new(list_files(removed), list_files(created))
    }

    fn match_contents(mut self) -> Vec<(usize, usize)> {
        if [&self.removed, &self.created]
            .iter()
            .any(|files| files.iter().all(Option::is_none))
        {
            return self.pairs;
        }
        let created_paths = FxHashSet::from_iter(self.created.iter().flatten().map(|file| &file.0));
        let removed_paths = self.removed.iter().flatten().map(|file| &file.0);
        let reused_paths =
            FxHashSet::from_iter(removed_paths.filter(|path| created_paths.contains(path)));
        let get_bytes = |file: &'a NamedFile| Some(&file.1.bytes).filter(|bytes| !bytes.is_empty());
        self.match_unique_keys(
            |(path, _)| (!reused_paths.contains(path)).then(|| fold_name(path)),
            Self::add_pair,
        );
        self.match_unique_keys(get_bytes, Self::add_content_pair);
        self.match_moved_directories();
        self.match_unique_keys(
            |file| Some((split_path(&file.0).1, get_bytes(file)?)),
            Self::add_content_pair,
        );
        self.match_unique_keys(get_bytes, Self::add_content_pair);
        self.match_similar_lines();
        self.match_moved_directories();
        self.pairs
    }

    fn add_pair(&mut self, source: usize, target: usize) {
        if let Some((old, new)) = self.removed[source].zip(self.created[target]) {
            (self.removed[source], self.created[target]) = (None, None);
            self.pairs.push((source, target));
            self.paired_paths.push([&old.0, &new.0]);
        }
    }

    /// Adds a pair whose only evidence is its content, unless a file that remains has that content too.
    fn add_content_pair(&mut self, source: usize, target: usize) {
        let mut files = [self.removed[source], self.created[target]]
            .into_iter()
            .flatten();
        if !files.any(|(path, _)| self.duplicated_paths.contains(path)) {
            self.add_pair(source, target);
        }
    }

    /// Pairs the files of each key that exactly one removed file and one created file have.
    fn match_unique_keys<K: Hash + Eq>(
        &mut self,
        get_key: impl Fn(&'a NamedFile) -> Option<K>,
        add_pair: fn(&mut Self, usize, usize),
    ) {
        let [sources, targets] = [&self.removed, &self.created].map(|files| {
            let files = files.iter().enumerate();
            map_unique_values(files.filter_map(|(index, file)| Some((get_key((*file)?)?, index))))
        });
        let mut pairs = Vec::from_iter(
            (sources.iter()).filter_map(|(key, source)| source.zip(*targets.get(key)?)),
        );
        pairs.sort_unstable();
        for (source, target) in pairs {
            add_pair(self, source, target);
        }
    }

    /// Pairs similar files at one relative path in a directory whose paired files all moved to one other.
    fn match_moved_directories(&mut self) {
        let moves = (self.paired_paths.iter()).flat_map(|paths| list_directory_moves(*paths));
        let new_directories = map_unique_values(moves.map(|[old, new]| (old, new)));
        let created = self.created.iter().enumerate();
        let targets =
            FxHashMap::from_iter(created.filter_map(|(index, file)| Some((&(*file)?.0, index))));
        let find_target = |(path, content): &NamedFile| {
            let ends = path.rmatch_indices('/').map(|(index, _)| index + 1);
            let (directory, end) = (ends.chain([0]))
                .find_map(|end| Some((new_directories.get(&path[..end])?, end)))?;
            let target = *targets.get(&[(*directory)?, &path[end..]].concat())?;
            are_similar(content, &self.created[target]?.1).then_some(target)
        };
        let removed = self.removed.iter().enumerate();
        let candidates = removed.filter_map(|(index, file)| Some((index, find_target((*file)?)?)));
        for (source, target) in partition_candidates(candidates.collect()).0 {
            self.add_pair(source, target);
        }
    }

    /// Pairs files that share more bytes with each other than with any other unpaired file. Their
    /// percentages also depend on the lines that they do not share, which are no evidence.
    fn match_similar_lines(&mut self) {
        let (mut tied_sources, mut tied_targets) = (FxHashSet::default(), FxHashSet::default());
        for group in self
            .list_similar_pairs()
            .chunk_by(|left, right| left.0 == right.0)
        {
            let candidates = (group.iter().map(|(_, source, target)| (*source, *target))).filter(
                |(source, target)| self.removed[*source].and(self.created[*target]).is_some(),
            );
            let (unique_pairs, tied_pairs) = partition_candidates(candidates.collect());
            for (source, target) in unique_pairs {
                if !tied_sources.contains(&source) && !tied_targets.contains(&target) {
                    self.add_content_pair(source, target);
                }
            }
            tied_sources.extend(tied_pairs.iter().map(|pair| pair.0));
            tied_targets.extend(tied_pairs.iter().map(|pair| pair.1));
        }
    }

    /// Lists the shared byte count, the source and the target of each similar pair, highest count first.
    fn list_similar_pairs(&self) -> Vec<(Reverse<usize>, usize, usize)> {
        let list_lines = |file: &Option<&'a NamedFile>| {
            (file.map(|(_, content)| list_content_lines(content))).unwrap_or_default()
        };
        let mut files_by_line: FxHashMap<&[u8], Vec<usize>> = FxHashMap::default();
        for (index, file) in self.removed.iter().enumerate() {
            for line in list_lines(file) {
                files_by_line.entry(line).or_default().push(index);
            }
        }
        let mut removed_sizes = vec![0; self.removed.len()];
        for (line, files) in &files_by_line {
            for index in files.iter().filter(|_| files.len() <= MAX_FILES_PER_LINE) {
                removed_sizes[*index] += line.len();
            }
        }
        let mut pairs = Vec::new();
        for (target, file) in self.created.iter().enumerate() {
            let (mut size, mut shared_sizes) = (0, FxHashMap::<usize, usize>::default());
            for line in list_lines(file) {
                let files = files_by_line.get(line).map_or(&[][..], Vec::as_slice);
                if files.len() <= MAX_FILES_PER_LINE {
                    size += line.len();
                    for index in files {
                        *shared_sizes.entry(*index).or_default() += line.len();
                    }
                }
            }
            for (source, shared_size) in shared_sizes {
                if shared_size * 100 >= MIN_SIMILARITY_PERCENT * size.max(removed_sizes[source]) {
                    pairs.push((Reverse(shared_size), source, target));
                }
            }
        }
        pairs.sort_unstable();
        pairs
    }
}

/// Maps each key to its value, or to `None` if it has several different ones.
fn map_unique_values<K: Hash + Eq, V: PartialEq>(
    items: impl Iterator<Item = (K, V)>,
) -> FxHashMap<K, Option<V>> {
    let mut values = FxHashMap::<K, Option<V>>::default();
    for (key, value) in items {
        match values.get_mut(&key) {
            Some(known) => *known = known.take().filter(|known| *known == value),
            None => drop(values.insert(key, Some(value))),
        }
    }
    values
}

type IndexPairs = Vec<(usize, usize)>;

/// Separates the pairs whose source and target are in no other pair from the rest.
fn partition_candidates(candidates: IndexPairs) -> (IndexPairs, IndexPairs) {
    let targets = map_unique_values(candidates.iter().copied());
    let sources = map_unique_values(candidates.iter().map(|(source, target)| (*target, *source)));
    (candidates.into_iter())
        .partition(|(source, target)| targets[source].and(sources[target]).is_some())
}

/// Lists the directory moves that explain a file's move between `paths`. Each directory is empty or
/// ends with `/`.
fn list_directory_moves(paths: [&str; 2]) -> impl Iterator<Item = [&str; 2]> {
    let [old_names, new_names] = paths.map(|path| path.rsplit('/'));
    let equal_names = old_names.zip(new_names).take_while(|(old, new)| old == new);
    equal_names.scan(0, move |suffix_length, (name, _)| {
        *suffix_length += name.len() + 1;
        Some(paths.map(|path| &path[..path.len() + 1 - *suffix_length]))
    })
}

fn are_similar(old: &FileContent, new: &FileContent) -> bool {
    old.bytes == new.bytes || {
        let size = measure_shared_lines(old, old).max(measure_shared_lines(new, new));
        size > 0 && measure_shared_lines(old, new) * 100 >= MIN_SIMILARITY_PERCENT * size
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHARED: &str = "FROM python:3.12\nCOPY . /app\nCMD main.py\n";

    /// Returns the sorted "OLD>NEW" renames between two trees. `moves` has (old path, new path) pairs.
    fn list_renames(trees: [&[(&str, &str)]; 2], moves: &[(&str, &str)]) -> Vec<String> {
        let [old, new] = trees.map(|files| {
            BTreeMap::from_iter(files.iter().map(|(path, text)| {
                let (mode, bytes) = (Default::default(), text.replace('*', SHARED).into());
                (*path, (path.to_string(), FileContent { mode, bytes }))
            }))
        });
        let paths = BTreeSet::from_iter(old.keys().chain(new.keys()));
        let changes = Vec::from_iter(paths.iter().map(|path| [old.get(*path), new.get(*path)]));
        let old_paths = (moves
            .iter()
            .map(|(from, to)| (to.to_string(), from.to_string())))
        .collect();
        let moves = ProvenMoves {
            old_paths,
            ..ProvenMoves::new()
        };
        let format_pair = |(source, target): (usize, usize)| {
            let [old, new] = [changes[source][0], changes[target][1]].map(Option::unwrap);
            format!("{}>{}", old.0, new.0)
        };
        let mut renames =
            Vec::from_iter(match_changes(&changes, &moves).into_iter().map(format_pair));
        renames.sort();
        renames
    }

    #[test]
    fn equal_files_without_evidence_are_not_paired() {
        let old = [("api/a", "*"), ("web/a", "*")];
        for new in [
            &[("client/a", "*"), ("server/a", "*")][..],
            &[("server/a", "*")],
            &[("client/a", "*x\n"), ("server/a", "*longer\n")],
        ] {
            assert_eq!(list_renames([&old, new], &[]), [""; 0], "{new:?}");
        }
        assert_eq!(
            list_renames([&[("a/empty", "")], &[("b/empty", "")]], &[]),
            [""; 0]
        );
        let copies = [("b", "*"), ("c", "*")];
        assert_eq!(list_renames([&[("a", "*")], &copies], &[]), [""; 0]);
    }

    #[test]
    fn a_line_that_no_new_file_has_is_no_evidence() {
        let old = [("a", "*name = a\n"), ("b", "*name = longer b\n")];
        let new = [("c", "*name = c\n"), ("d", "*name = longer d\n")];
        assert_eq!(list_renames([&old, &new], &[]), [""; 0]);
    }

    #[test]
    fn a_line_that_only_two_files_share_pairs_them() {
        let old = [("a", "*"), ("b", "*name = b\n")];
        let new = [("c", "*name = b\nx\n"), ("d", "*y\n")];
        assert_eq!(list_renames([&old, &new], &[]), ["a>d", "b>c"]);
    }

    #[test]
    fn equal_and_empty_files_follow_their_directory() {
        let create_tree = |paths: [&'static str; 6], edited_text| {
            let texts = [edited_text, "", "api\n", "*", "", "web\n"];
            Vec::from_iter(paths.into_iter().zip(texts))
        };
        let old = create_tree(["a/x/D", "a/e", "a/s/m", "w/x/D", "w/e", "w/s/m"], "*");
        let new = create_tree(["s/x/D", "s/e", "s/s/m", "c/x/D", "c/e", "c/s/m"], "*x\n");
        let expected = [
            "a/e>s/e",
            "a/s/m>s/s/m",
            "a/x/D>s/x/D",
            "w/e>c/e",
            "w/s/m>c/s/m",
            "w/x/D>c/x/D",
        ];
        assert_eq!(list_renames([&old, &new], &[]), expected);
    }

    #[test]
    fn a_directory_that_was_split_is_no_evidence() {
        let old = [("a/1", "one\n"), ("a/2", "two\n"), ("a/D", "*")];
        let new = [
            ("b/1", "one\n"),
            ("c/2", "two\n"),
            ("b/D", "*"),
            ("c/D", "*"),
        ];
        assert_eq!(list_renames([&old, &new], &[]), ["a/1>b/1", "a/2>c/2"]);
    }

    #[test]
    fn an_inode_takes_priority_over_content() {
        let old = [("a", "*a\n"), ("b", "*b\n")];
        let new = [("c", "*a\n"), ("d", "*b\n")];
        assert_eq!(
            list_renames([&old, &new], &[("a", "d"), ("b", "c")]),
            ["a>d", "b>c"]
        );
    }

    #[test]
    fn a_file_can_move_to_the_path_that_an_equal_file_has_left() {
        let trees: [&[_]; 2] = [&[("a", "*"), ("b", "*")], &[("a", "*"), ("c", "*")]];
        assert_eq!(
            list_renames(trees, &[("a", "c"), ("b", "a")]),
            ["a>c", "b>a"]
        );
    }

    #[test]
    fn a_backup_or_an_atomic_save_is_no_rename() {
        let trees: [&[_]; 2] = [&[("a", "*"), ("b", "*")], &[("a", "*x\n"), ("c", "*")]];
        assert_eq!(list_renames(trees, &[("a", "c")]), [""; 0]);
        assert_eq!(list_renames(trees, &[("b", "a")]), [""; 0]);
    }
}
