//! The rule of the model for a line of which concurrent writers have each deleted another copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_graph::DeltaId;

use crate::model::{File, Version};

/// The line of a gap between visible characters, and whether the gap is at its start.
type Gap = (usize, bool);

/// Lists the text and the first character of each line that consecutive deltas have deleted at a line's boundary,
/// or in one of `concurrent_lines`, and of each part of it that one actor has inserted. The value is true for a whole line.
fn list_deleted_lines(
    file: &File,
    gaps: &[Gap],
    concurrent_lines: &[usize],
) -> BTreeMap<(String, usize), bool> {
    let mut deletions = BTreeMap::<_, BTreeSet<_>>::new();
    for (index, character) in file.characters.iter().enumerate() {
        let mut later = file.characters[index..].iter();
        let next = later.find(|other| other.deleters.is_empty());
        if gaps[index].1
            || concurrent_lines.contains(&gaps[index].0)
            || next.is_none_or(|next| next.value == '\n')
        {
            for &id in &character.deleters {
                (deletions.entry((gaps[index].0, id)).or_default()).insert(index);
            }
        }
    }
    let mut runs = Vec::<BTreeSet<usize>>::new();
    for (&(line, id), indexes) in &deletions {
        let previous =
            (id.sequence.checked_sub(1)).map(|sequence| DeltaId::new(id.actor, sequence));
        match previous.filter(|&previous| deletions.contains_key(&(line, previous))) {
            Some(_) => runs.last_mut().unwrap().extend(indexes),
            None => runs.push(indexes.clone()),
        }
    }
    let (is_break, mut lines) = (
        |index: &usize| file.characters[*index].value == '\n',
        BTreeMap::new(),
    );
    for run in runs.into_iter().filter(|run| run.iter().any(is_break)) {
        for line in Vec::from_iter(run).split(is_break) {
            let get_inserter = |index: usize| file.characters[index].origin.map(|id| id.actor);
            let parts = line.chunk_by(|&left, &right| get_inserter(left) == get_inserter(right));
            for part in parts.chain([line]) {
                let text =
                    String::from_iter(part.iter().map(|&index| file.characters[index].value));
                if text.contains(char::is_alphanumeric) {
                    let key = (text.trim_end().to_owned(), part[0]);
                    *lines.entry(key).or_default() |= part == line;
                }
            }
        }
    }
    lines
}

impl Version<'_> {
    fn find_original(&self, id: DeltaId) -> DeltaId {
        let attribution = self.model.deltas[&id].header.attribution.as_ref();
        let origin = attribution.and_then(|attribution| attribution.origin.as_ref());
        (origin.filter(|origin| origin.thread.is_none()))
            .map_or(id, |origin| origin.character.delta)
    }

    fn are_twin_insertions(&self, [first, second]: [DeltaId; 2]) -> bool {
        let [first_root, second_root] = [first, second].map(|id| self.find_original(id));
        (first != second && first_root == second_root)
            || self.are_concurrent(first, second)
            || self.are_concurrent(first_root, second_root)
    }

    /// Lists the offsets of the second copy of each such line, with the two deletions, and whether each has kept a twin.
    pub fn list_lost_lines(
        &self,
        file: &File,
        concurrent_lines: &[usize],
    ) -> Vec<(Range<usize>, [DeltaId; 2], bool)> {
        let (mut lines, mut gaps) = (vec![String::new()], Vec::new());
        for character in &file.characters {
            let line = lines.len() - 1;
            gaps.push((line, lines[line].is_empty()));
            if character.deleters.is_empty() {
                lines[line].push(character.value);
                lines.extend((character.value == '\n').then(String::new));
            }
        }
        let get_start = |line: usize| lines[..line].concat().chars().count();
        let find_crossing = |indexes: [usize; 2], whole_count: u8| {
            let copies = indexes.map(|index| &file.characters[index]);
            let [first_start, second_start] = indexes.map(|index| get_start(gaps[index].0));
            let are_twins = (copies[0].origin.zip(copies[1].origin))
                .is_some_and(|pair| self.are_twin_insertions(pair.into()));
            let are_copies = (whole_count == 2 && second_start - first_start <= 128)
                || (whole_count > 0 && are_twins);
            let are_concurrent = copies[0].deleters.iter().all(|&first| {
                (copies[1].deleters.iter()).all(|&second| self.are_concurrent(first, second))
            });
            let [first, second] = [0, 1].map(|side| {
                let other = copies[1 - side];
                let deletions = copies[side].deleters.iter().copied().filter(|&id| {
                    match self.is_git_write(id) {
                        true => (other.deleters.iter()).all(|&id| self.is_merge_splice(file, id)),
                        false => (other.origin).is_none_or(|other| {
                            self.model.is_ancestor(self.find_original(other), id)
                        }),
                    }
                });
                deletions.min()
            });
            let pair = [first?, second?];
            let has_kept_twins = (0..2).all(|side| {
                (copies[1 - side].origin)
                    .is_none_or(|other| self.model.is_ancestor(other, pair[side]))
            });
            Some((pair, are_twins && has_kept_twins)).filter(|_| are_copies && are_concurrent)
        };
        let deleted_lines = Vec::from_iter(list_deleted_lines(file, &gaps, concurrent_lines));
        let races =
            (deleted_lines.iter().enumerate()).filter_map(|(count, ((text, second), is_whole))| {
                let (line, is_at_start) = gaps[*second];
                let start = line.saturating_sub(128);
                let earlier = deleted_lines[..count].iter().rev().take(8);
                let (pair, has_kept_twins) = earlier
                    .filter(|((other, first), _)| other == text && gaps[*first].0 >= start)
                    .find_map(|&((_, first), is_first_whole)| {
                        find_crossing(
                            [first, *second],
                            u8::from(is_first_whole) + u8::from(*is_whole),
                        )
                    })?;
                let range = get_start(line)..get_start(line + usize::from(!is_at_start));
                (lines[start..=line]
                    .iter()
                    .all(|other| other.trim_end() != text))
                .then_some((range, pair, has_kept_twins))
            });
        races.collect()
    }
}
