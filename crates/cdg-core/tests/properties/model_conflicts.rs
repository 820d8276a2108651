//! The conflict rules of the model, character by character.

use std::collections::{BTreeMap, BTreeSet};

use cdg_core::{Conflict, ConflictKind};
use cdg_delta::Operation;
use cdg_graph::DeltaId;

use crate::model::{
    File, Version, get_written_blob, get_written_path, is_change, is_removal, is_splice,
};

struct Region {
    start: usize,
    end: usize,
    deletions: Vec<DeltaId>,
    insertions: Vec<DeltaId>,
}

impl Region {
    fn list_sides(&self) -> Vec<DeltaId> {
        [&self.deletions[..], &self.insertions].concat()
    }
}

fn join_regions(mut regions: Vec<Region>) -> Vec<Region> {
    regions.sort_by_key(|region| region.start);
    let mut joined = Vec::<Region>::new();
    for region in regions {
        match joined.last_mut().filter(|last| last.end >= region.start) {
            Some(last) => {
                last.end = last.end.max(region.end);
                last.deletions.extend(region.deletions);
                last.insertions.extend(region.insertions);
            }
            None => joined.push(region),
        }
    }
    joined
}

fn find_competing_writes<T: PartialEq>(writes: Vec<(DeltaId, T)>) -> Option<Vec<DeltaId>> {
    writes
        .iter()
        .any(|write| write.1 != writes[0].1)
        .then(|| writes.iter().map(|write| write.0).collect())
}

impl Version<'_> {
    fn descends_from_all(&self, id: DeltaId, sides: &[DeltaId]) -> bool {
        sides.iter().all(|&side| self.model.is_ancestor(side, id))
    }

    fn is_resolved(&self, file: &File, sides: &[DeltaId]) -> bool {
        let resolutions = self.list_file_deltas(file.id, |operation| {
            matches!(operation, Operation::Resolve { .. })
        });
        resolutions
            .into_iter()
            .any(|id| self.descends_from_all(id, sides))
    }

    fn create_conflict(&self, kind: ConflictKind, path: &str, sides: &[DeltaId]) -> Conflict {
        let messages = BTreeSet::from_iter(sides.iter().map(|&side| self.get_cause(side)));
        Conflict {
            kind,
            path: path.into(),
            messages: messages.into_iter().collect(),
            offset: None,
            length: None,
        }
    }

    fn list_overlaps(&self, file: &File) -> Vec<Region> {
        let origins: Vec<_> = file
            .list_visible()
            .map(|character| character.origin)
            .collect();
        // Each edit with the closed interval of visible offsets that one of its characters touches.
        let mut footprints = Vec::new();
        let mut extents = BTreeMap::new();
        let mut offset = 0;
        for character in &file.characters {
            let end = offset + usize::from(character.deleters.is_empty());
            footprints.extend(
                character
                    .origin
                    .iter()
                    .chain(&character.deleters)
                    .map(|&edit| (edit, offset, end)),
            );
            for &deletion in &character.deleters {
                extents.entry(deletion).or_insert((offset, offset)).1 = offset;
            }
            offset = end;
        }

        let mut regions = Vec::new();
        for character in file
            .characters
            .iter()
            .filter(|character| character.deleters.len() > 1)
        {
            let start = character
                .deleters
                .iter()
                .map(|id| extents[id].0)
                .min()
                .unwrap();
            let end = character
                .deleters
                .iter()
                .map(|id| extents[id].1)
                .max()
                .unwrap();
            regions.push(Region {
                start,
                end,
                deletions: character.deleters.clone(),
                insertions: Vec::new(),
            });
        }
        for (&deletion, &(start, end)) in &extents {
            let inside = origins[start..end].iter().flatten().copied();
            let insertions: Vec<_> = inside
                .filter(|&origin| !self.model.is_ancestor(deletion, origin))
                .collect();
            if !insertions.is_empty() {
                regions.push(Region {
                    start,
                    end,
                    deletions: vec![deletion],
                    insertions,
                });
            }
        }

        let is_open = |region: &Region| {
            let sides = region.list_sides();
            let mut touching = footprints
                .iter()
                .filter(|(_, start, end)| *start <= region.end && *end >= region.start);
            !self.is_resolved(file, &sides)
                && !touching.any(|(edit, ..)| self.descends_from_all(*edit, &sides))
        };
        regions.retain(is_open);
        regions = join_regions(regions);
        for region in &mut regions {
            let is_replacement = |origin| {
                region
                    .deletions
                    .iter()
                    .any(|&deletion| self.model.is_ancestor(deletion, origin))
            };
            while region.start > 0 && origins[region.start - 1].is_some_and(is_replacement) {
                region.start -= 1;
            }
        }
        regions.retain(is_open);
        join_regions(regions)
    }

    fn find_concurrent_changes(
        &self,
        writes: &[DeltaId],
        mut changes: Vec<DeltaId>,
    ) -> Option<Vec<DeltaId>> {
        changes.retain(|&change| {
            !self.descends_from_all(change, writes)
                && writes
                    .iter()
                    .all(|&write| !self.model.is_ancestor(change, write))
        });
        (!changes.is_empty()).then(|| [writes, &changes].concat())
    }

    fn list_file_conflicts(&self, path: &str, file: &File) -> Vec<Conflict> {
        let changes = self.list_file_deltas(file.id, is_change);
        let removals = self
            .model
            .list_maximal(&self.list_file_deltas(file.id, is_removal));
        let edit_remove = self.find_concurrent_changes(&removals, changes.clone());
        let edit_remove = edit_remove.filter(|sides| {
            !changes
                .iter()
                .any(|&change| self.descends_from_all(change, sides))
        });
        let blob_writes = self.list_writes(file.id, get_written_blob);
        let blob_write_ids: Vec<_> = blob_writes.iter().map(|write| write.0).collect();
        let hidden_splices =
            file.blob.and(self.find_concurrent_changes(
                &blob_write_ids,
                self.list_file_deltas(file.id, is_splice),
            ));
        let candidates = [
            (
                ConflictKind::Rename,
                find_competing_writes(self.list_writes(file.id, get_written_path)),
            ),
            (ConflictKind::EditRemove, edit_remove),
            (
                ConflictKind::Binary,
                find_competing_writes(blob_writes).or(hidden_splices),
            ),
        ];
        let create_conflict = |(kind, sides): (_, Option<Vec<_>>)| {
            sides
                .filter(|sides| !self.is_resolved(file, sides))
                .map(|sides| self.create_conflict(kind, path, &sides))
        };
        candidates.into_iter().filter_map(create_conflict).collect()
    }

    pub fn list_conflicts(&self, files: &BTreeMap<String, File>) -> Vec<Conflict> {
        let mut conflicts: Vec<_> = files
            .iter()
            .flat_map(|(path, file)| self.list_file_conflicts(path, file))
            .collect();
        for path in BTreeSet::from_iter(files.values().map(|file| &file.claimed_path)) {
            let claimants: Vec<_> = files
                .values()
                .filter(|file| file.claimed_path == *path)
                .collect();
            let contents = files
                .values()
                .filter(|file| file.claimed_path.starts_with(&format!("{path}/")));
            let directory_write = contents
                .map(|file| file.path_write)
                .min_by_key(|&id| self.model.get_order_key(id));
            let sides: Vec<_> = claimants
                .iter()
                .map(|file| file.path_write)
                .chain(directory_write)
                .collect();
            if sides.len() > 1 && !claimants.iter().any(|file| self.is_resolved(file, &sides)) {
                conflicts.push(self.create_conflict(ConflictKind::PathCollision, path, &sides));
            }
        }
        conflicts.sort_by_key(|conflict| (conflict.path.clone(), conflict.kind));
        for (path, file) in files.iter().filter(|(_, file)| file.blob.is_none()) {
            conflicts.extend(self.list_overlaps(file).iter().map(|region| Conflict {
                offset: Some(region.start as u64),
                length: Some((region.end - region.start) as u64),
                ..self.create_conflict(ConflictKind::Overlap, path, &region.list_sides())
            }));
        }
        conflicts
    }
}
