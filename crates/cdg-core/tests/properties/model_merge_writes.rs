//! The rules of the model for a merge's own writes that are concurrent with a user's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use cdg_delta::{FileId, Operation};
use cdg_graph::DeltaId;
use cdg_model::Character;

use crate::model::{File, Version, is_removal};

/// A file, the delta that inserted a character unless it was imported, and its index in that text.
type Root = (FileId, Option<DeltaId>, u32);

impl Version<'_> {
    pub fn are_concurrent(&self, first: DeltaId, second: DeltaId) -> bool {
        !self.model.is_ancestor(first, second) && !self.model.is_ancestor(second, first)
    }

    /// Lists the removal, the removed file and the kept file of each replacement.
    pub fn list_all_replacements(&self) -> Vec<(DeltaId, FileId, FileId)> {
        let replacements = self
            .deltas
            .iter()
            .filter_map(|delta| match &delta.header.operation {
                Operation::MarkConflict { file, record } if record.sides[0] == record.sides[1] => {
                    let removal = *record.sides[0].first()?;
                    Some((
                        removal,
                        self.model.deltas[&removal].header.operation.get_file()?,
                        *file,
                    ))
                }
                _ => None,
            });
        replacements.collect()
    }

    /// Lists the removals that have replaced other files by `file`, in any number of steps, with those files.
    fn list_replacements(&self, file: FileId) -> BTreeMap<DeltaId, FileId> {
        let (all_replacements, mut replacements) = (self.list_all_replacements(), BTreeMap::new());
        for _ in &all_replacements {
            for &(removal, removed, kept) in &all_replacements {
                if kept == file || replacements.values().any(|other| *other == kept) {
                    replacements.insert(removal, removed);
                }
            }
        }
        replacements
    }

    /// Lists the other files that merges have replaced by `file` or it by, in any number of steps.
    fn list_related_files(&self, file: FileId) -> BTreeSet<FileId> {
        let all_replacements = self.list_all_replacements();
        let mut related_files = BTreeSet::from([file]);
        for &(_, removed, kept) in all_replacements
            .iter()
            .cycle()
            .take(all_replacements.len().pow(2))
        {
            if related_files.contains(&removed) || related_files.contains(&kept) {
                related_files.extend([removed, kept]);
            }
        }
        related_files.remove(&file);
        related_files
    }

    /// Lists each related file that has stayed at another path, with concurrent replacements by `file` and by it.
    pub fn list_competing_replacements(&self, file: &File) -> Vec<(File, Vec<[DeltaId; 2]>)> {
        let (related_files, mut others) = (self.list_related_files(file.id), self.list_all_files());
        others.retain(|other| {
            related_files.contains(&other.id)
                && !other.is_removed
                && other.claimed_path != file.claimed_path
        });
        let competitors = others.into_iter().map(|other| {
            let mut pairs = Vec::new();
            for first in self.list_replacements(file.id).into_keys() {
                let seconds = self.list_replacements(other.id).into_keys();
                pairs.extend(seconds.map(|second| [first, second]));
            }
            pairs.retain(|&[first, second]| self.are_concurrent(first, second));
            (other, pairs)
        });
        competitors.collect()
    }

    /// Lists each replacement of a file by `file` with each other removal that is concurrent with it.
    pub fn list_replaced_removals(&self, file: FileId) -> Vec<[DeltaId; 2]> {
        let (all_replacements, mut pairs) = (self.list_all_replacements(), Vec::new());
        let related_files = self.list_related_files(file);
        for replacement in self.list_replacements(file).into_keys() {
            for removal in related_files
                .iter()
                .flat_map(|&other| self.list_file_deltas(other, is_removal))
            {
                if self.are_concurrent(replacement, removal)
                    && all_replacements.iter().all(|other| other.0 != removal)
                {
                    pairs.push([replacement, removal]);
                }
            }
        }
        pairs
    }

    /// Lists, for each character of `file`, its own root and that of its origin.
    fn list_roots(&self, file: &File) -> Vec<(Root, Option<Root>)> {
        let mut counts = BTreeMap::new();
        let roots = file.characters.iter().map(|character| {
            let count = counts.entry(character.origin).or_insert(0);
            let index = std::mem::replace(count, *count + 1);
            let attribution = character
                .origin
                .and_then(|id| self.model.deltas[&id].header.attribution.as_ref());
            let original = attribution
                .and_then(|attribution| attribution.origin.as_ref())
                .map(|origin| {
                    let delta = origin.character.delta;
                    let operation = self
                        .model
                        .deltas
                        .get(&delta)
                        .map(|delta| &delta.header.operation);
                    let is_import = matches!(operation, Some(Operation::Import { .. }));
                    (
                        origin.file,
                        (!is_import).then_some(delta),
                        origin.character.offset + index,
                    )
                });
            ((file.id, character.origin, index), original)
        });
        roots.collect()
    }

    pub fn is_git_write(&self, id: DeltaId) -> bool {
        (self.model.deltas.values()).any(|delta| {
            matches!(delta.header.operation, Operation::Git(_))
                && self.get_cause(delta.id) == self.get_cause(id)
        })
    }

    /// Lists the offsets of `file` at which a merge has copied or deduplicated text that another writer has
    /// concurrently deleted or copied, each with those two deltas.
    pub fn list_merge_races(&self, file: &File) -> Vec<(Range<usize>, [DeltaId; 2])> {
        let (replacements, mut deletions, mut pairs) =
            (self.list_replacements(file.id), Vec::new(), Vec::new());
        let has_merge_splice = (self.deltas.iter()).any(|delta| {
            delta.header.operation.get_file() == Some(file.id)
                && self.is_merge_splice(file, delta.id)
        });
        if !has_merge_splice {
            return pairs;
        }
        let mut files = self.list_all_files();
        files
            .retain(|other| other.id == file.id || replacements.values().any(|id| *id == other.id));
        for other in &files {
            for (character, (own, original)) in other.characters.iter().zip(self.list_roots(other))
            {
                let mut removals = self.list_file_deltas(other.id, is_removal);
                removals.retain(|id| {
                    other.is_removed
                        && id.actor.0 >> 56 != 0
                        && self.model.deltas[id].has_visible(character)
                });
                for &id in character.deleters.iter().chain(&removals) {
                    if !self.is_merge_splice(other, id) && !self.is_git_write(id) {
                        let is_removal = removals.contains(&id);
                        deletions.extend(
                            original
                                .into_iter()
                                .chain([own])
                                .map(|root| (root, id, is_removal)),
                        );
                    }
                }
            }
        }
        let has_deletion_of = |character: &Character, deletion: DeltaId| {
            (character.deleters.iter())
                .any(|&id| id.actor == deletion.actor || self.model.is_ancestor(id, deletion))
        };
        let roots = self.list_roots(file);
        let get_offset = |index: usize| {
            file.characters[..index]
                .iter()
                .filter(|other| other.deleters.is_empty())
                .count()
        };
        // The copies of each character that only merges have deleted, unless one is visible or a user's deletion.
        let (mut lost_copies, mut kept_roots) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (index, (character, &(own, original))) in file.characters.iter().zip(&roots).enumerate()
        {
            let (deleters, root) = (&character.deleters, original.unwrap_or(own));
            let is_by_user = |&id| !self.is_merge_splice(file, id) && !self.is_git_write(id);
            if deleters.is_empty() || deleters.iter().any(is_by_user) {
                kept_roots.push(root);
            } else if deleters.iter().all(|&id| self.is_merge_splice(file, id)) {
                lost_copies.entry(root).or_default().push((index, deleters));
            }
        }
        lost_copies.retain(|root, _| !kept_roots.contains(root));
        for copies in lost_copies.values() {
            let offset = get_offset(copies[0].0);
            for &other in copies[1..].iter().flat_map(|copy| copy.1) {
                pairs.extend(copies[0].1.iter().map(|&id| (offset..offset, [id, other])));
            }
        }
        // A revival that git has concurrently deleted, and a deletion of another copy, if no copy is visible.
        let get_root = |index: usize| roots[index].1.unwrap_or(roots[index].0);
        for (index, character) in file.characters.iter().enumerate() {
            for revival in character.list_revivals() {
                let copies = (file.characters.iter().enumerate())
                    .filter(|&(other, _)| get_root(other) == get_root(index))
                    .map(|(_, copy)| &copy.deleters);
                if (character.deleters.iter())
                    .all(|&id| self.are_concurrent(revival, id) && self.is_git_write(id))
                    && copies.clone().all(|deleters| !deleters.is_empty())
                {
                    let offset = get_offset(index);
                    let others = copies.flatten().filter(|&&id| !self.is_git_write(id));
                    pairs.extend(others.map(|&id| (offset..offset, [revival, id])));
                }
            }
        }
        // For visible text that a merge has copied or revived, or a user has restored: its last delta, whether
        // that is a merge's, its first root, and the root to which deletions apply.
        let describe_copy = |character: &Character, (own, original): (Root, Option<Root>)| {
            let revival = character
                .list_revivals()
                .max_by_key(|&id| self.model.get_order_key(id));
            let id = revival
                .or(original.and(character.origin))
                .filter(|_| character.deleters.is_empty())?;
            let is_copy = character
                .origin
                .is_some_and(|id| self.is_merge_splice(file, id));
            let is_stashed = |&(_, first, _): &Root| {
                character.origin.is_some_and(|id| {
                    self.is_git_write(id)
                        && first.is_none_or(|first| self.model.is_ancestor(first, id))
                })
            };
            let deleted_root = original
                .filter(|root| is_copy || is_stashed(root))
                .unwrap_or(own);
            Some((
                id,
                is_copy || revival.is_some(),
                original.unwrap_or(own),
                deleted_root,
            ))
        };
        let copies = Vec::from_iter(
            (file.characters.iter().zip(roots))
                .map(|(character, roots)| describe_copy(character, roots)),
        );
        for (index, character) in file.characters.iter().enumerate() {
            let offset = get_offset(index);
            if let Some((id, is_by_merge, root, deleted_root)) = copies[index] {
                let missed = deletions.iter().filter(|deletion| {
                    is_by_merge && deletion.0 == if deletion.2 { root } else { deleted_root }
                });
                let doubles = (copies.iter().flatten())
                    .filter(|other| other.2 == root && (is_by_merge || other.1));
                let others = missed
                    .map(|deletion| deletion.1)
                    .chain(doubles.map(|other| other.0));
                pairs.extend(others.map(|other| (offset..offset + 1, [id, other])));
            }
            let Some(insertion) = character.origin else {
                continue;
            };
            let (mut deletions, user_deletions): (Vec<_>, Vec<_>) =
                (character.deleters.iter()).partition(|&&id| self.is_merge_splice(file, id));
            let mut cancellations = character.cancellations.clone();
            cancellations.retain(|&(id, _)| self.is_merge_splice(file, id));
            if !user_deletions.is_empty() {
                deletions.extend(cancellations.iter().map(|(id, _)| id));
            }
            if deletions.is_empty() && cancellations.is_empty() {
                continue;
            }
            let has_appeared_since = |character: &Character, id: DeltaId| {
                character.deleters.is_empty()
                    && !character.is_visible_in(|other| self.model.is_ancestor(other, id))
            };
            for (other_index, other) in file.characters.iter().enumerate() {
                let between = &file.characters[index.min(other_index)..index.max(other_index)];
                let is_at_same_position = between.iter().all(|between| {
                    !between.deleters.is_empty()
                        || between
                            .origin
                            .is_some_and(|id| !self.model.is_ancestor(id, insertion))
                });
                let Some(other_insertion) = other
                    .origin
                    .filter(|&id| is_at_same_position && self.are_concurrent(id, insertion))
                else {
                    continue;
                };
                let other_offset = get_offset(other_index);
                let range = offset.min(other_offset)..offset.max(get_offset(other_index + 1));
                for &(deletion, revival) in &cancellations {
                    for &id in &other.deleters {
                        if self.model.is_ancestor(other_insertion, deletion)
                            && has_appeared_since(character, id)
                            && !self.is_merge_splice(file, id)
                            && !self.is_git_write(id)
                        {
                            pairs.push((offset..offset + 1, [revival, id]));
                        }
                    }
                }
                for &deletion in deletions
                    .iter()
                    .filter(|&&id| self.model.is_ancestor(other_insertion, id))
                {
                    for &id in &other.deleters {
                        if user_deletions.is_empty()
                            && self.model.is_ancestor(insertion, id)
                            && !has_deletion_of(other, deletion)
                            && !has_deletion_of(character, id)
                        {
                            pairs.push((range.clone(), [deletion, id]));
                        }
                    }
                    for &id in &user_deletions {
                        if has_appeared_since(other, id) {
                            pairs.push((range.clone(), [deletion, id]));
                        }
                    }
                }
            }
        }
        pairs.retain(|(_, [first, second])| self.are_concurrent(*first, *second));
        pairs
    }
}
