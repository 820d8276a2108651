//! The conflict rules of the model, character by character.

use std::collections::{BTreeMap, BTreeSet};

use cdg_core::{Conflict, ConflictKind};
use cdg_delta::{FileMode, Operation};
use cdg_graph::DeltaId;

use crate::model::{
    File, Version, get_written_blob, get_written_mode, get_written_path, is_change, is_removal,
    is_splice,
};

fn find_competing_writes<T: PartialEq>(writes: Vec<(DeltaId, T)>) -> Option<Vec<DeltaId>> {
    writes
        .iter()
        .any(|write| write.1 != writes[0].1)
        .then(|| writes.iter().map(|write| write.0).collect())
}

impl Version<'_> {
    pub fn descends_from_all(&self, id: DeltaId, sides: &[DeltaId]) -> bool {
        sides.iter().all(|&side| self.model.is_ancestor(side, id))
    }

    pub fn is_merge_splice(&self, file: &File, id: DeltaId) -> bool {
        let precedes = |tip: &DeltaId| self.model.is_ancestor(id, *tip);
        is_splice(&self.model.deltas[&id].header.operation)
            && self
                .deltas
                .iter()
                .any(|delta| match &delta.header.operation {
                    Operation::MarkConflict {
                        file: marked,
                        record,
                    } => {
                        *marked == file.id
                            && record.sides.iter().all(|side| !side.is_empty())
                            && precedes(&delta.id)
                            && !record.sides.iter().any(|side| side.iter().any(precedes))
                    }
                    _ => false,
                })
    }

    pub fn is_resolved(&self, file: &File, sides: &[DeltaId]) -> bool {
        let resolutions = self.list_file_deltas(file.id, |operation| {
            matches!(operation, Operation::Resolve { .. })
        });
        resolutions
            .into_iter()
            .any(|id| self.descends_from_all(id, sides))
    }

    fn create_conflict(&self, kind: ConflictKind, path: &str, sides: &[DeltaId]) -> Conflict {
        let messages = BTreeSet::from_iter(sides.iter().map(|&side| {
            match self.model.deltas[&side].header.operation {
                Operation::Message { .. } => side,
                _ => self.get_cause(side),
            }
        }));
        Conflict {
            kind,
            path: path.into(),
            messages: messages.into_iter().collect(),
            offset: None,
            length: None,
            deltas: self.model.list_maximal(sides),
            edits: self.model.list_maximal(sides).to_vec(),
        }
    }

    /// Of the recorded `sides` of `conflict`, the latest ones name a side only if they change its path or `file`.
    fn name_recorded_sides(&self, conflict: Conflict, file: &File, sides: &[DeltaId]) -> Conflict {
        let changes_path = |id: DeltaId| {
            let changed_file = match &self.model.deltas[&id].header.operation {
                Operation::CreateFile { .. } => Some(cdg_delta::FileId::Created(id)),
                Operation::Comment { .. } => None,
                operation => operation.get_file(),
            };
            changed_file.is_some_and(|changed_file| {
                let paths = self.list_writes(changed_file, get_written_path);
                changed_file == file.id || paths.iter().any(|(_, path)| *path == conflict.path)
            })
        };
        let sides = BTreeSet::from_iter(sides.iter().copied());
        let edits = Vec::from_iter(
            sides
                .iter()
                .copied()
                .filter(|&id| !conflict.deltas.contains(&id) || changes_path(id)),
        );
        if edits.len() < 2 || (edits.len() == sides.len() && conflict.deltas.len() > 1) {
            return conflict;
        }
        Conflict {
            messages: self
                .create_conflict(conflict.kind, &conflict.path, &edits)
                .messages,
            edits,
            ..conflict
        }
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

    /// Returns the merges that have written a register last, if each lacks a user's write of another value.
    fn find_crossed_writes<T: PartialEq>(
        &self,
        file: &File,
        get_value: fn(&Operation) -> Option<T>,
    ) -> Option<Vec<DeltaId>> {
        let writes = self.list_writes(file.id, get_value);
        let is_crossed = |(id, value): &(DeltaId, T)| {
            let is_other_value =
                |operation: &Operation| get_value(operation).is_some_and(|other| other != *value);
            let mut others = self.list_file_deltas(file.id, is_other_value).into_iter();
            id.actor.0 >> 56 == 0
                && others
                    .any(|other| other.actor.0 >> 56 != 0 && !self.model.is_ancestor(other, *id))
        };
        (writes.len() > 1 && writes.iter().all(is_crossed))
            .then(|| writes.iter().map(|write| write.0).collect())
    }

    fn list_file_conflicts(&self, path: &str, file: &File) -> Vec<Conflict> {
        let changes = self.list_file_deltas(file.id, is_change);
        let removals = self
            .model
            .list_maximal(&self.list_file_deltas(file.id, is_removal));
        let edit_remove = self.find_concurrent_changes(&removals, changes.clone());
        let modes = Some(self.list_writes(file.id, get_written_mode)).filter(|writes| {
            writes.iter().any(|write| write.1 == FileMode::Symlink)
                || writes.iter().all(|write| write.0.actor.0 >> 56 == 0)
        });
        let is_open_in = |file: &File, sides: &[DeltaId]| {
            !self.is_resolved(file, sides)
                && !self
                    .list_file_deltas(file.id, is_change)
                    .iter()
                    .any(|&change| {
                        self.descends_from_all(change, sides) && !self.is_merge_splice(file, change)
                    })
        };
        let is_open = |sides: &[DeltaId]| is_open_in(file, sides);
        let mut competing_replacements = Vec::new();
        for (other, mut pairs) in self.list_competing_replacements(file) {
            pairs.retain(|pair| is_open(pair) && is_open_in(&other, pair));
            competing_replacements.extend(pairs.concat());
        }
        let mut replaced_removals = self.list_replaced_removals(file.id);
        replaced_removals.retain(|pair| is_open(pair));
        let replaced_removals = Some(replaced_removals.concat()).filter(|sides| !sides.is_empty());
        let candidates = [
            edit_remove,
            replaced_removals,
            modes
                .and_then(find_competing_writes)
                .or_else(|| self.find_crossed_writes(file, get_written_mode)),
            Some(competing_replacements).filter(|sides| !sides.is_empty()),
        ];
        let edit_remove = candidates
            .into_iter()
            .flatten()
            .find(|sides| is_open(sides));
        let blob_writes = self.list_writes(file.id, get_written_blob);
        let blob_write_ids: Vec<_> = blob_writes.iter().map(|write| write.0).collect();
        let hidden_splices =
            file.blob.and(self.find_concurrent_changes(
                &blob_write_ids,
                self.list_file_deltas(file.id, is_splice),
            ));
        let find_recorded = |side: usize| {
            let mut sides = Vec::new();
            for delta in &self.deltas {
                if let Operation::MarkConflict { file: id, record } = &delta.header.operation
                    && *id == file.id
                    && record.sides[1 - side].is_empty()
                    && changes.iter().all(|&change| {
                        !self.descends_from_all(change, &[delta.id])
                            || self.is_merge_splice(file, change)
                    })
                {
                    sides.extend(record.sides[side].iter());
                }
            }
            Some(sides).filter(|sides| !sides.is_empty() && !self.is_resolved(file, sides))
        };
        let candidates = [
            (
                ConflictKind::Rename,
                find_competing_writes(self.list_writes(file.id, get_written_path))
                    .or_else(|| self.find_crossed_writes(file, get_written_path)),
            ),
            (ConflictKind::EditRemove, find_recorded(0).or(edit_remove)),
            (
                ConflictKind::Binary,
                find_recorded(1)
                    .or(find_competing_writes(blob_writes))
                    .or(hidden_splices),
            ),
        ];
        let create_conflict = |(kind, sides): (_, Option<Vec<_>>)| {
            sides
                .filter(|sides| !self.is_resolved(file, sides))
                .map(|sides| {
                    let conflict = self.create_conflict(kind, path, &sides);
                    let recorded = match kind {
                        ConflictKind::EditRemove => find_recorded(0),
                        ConflictKind::Binary => find_recorded(1),
                        _ => None,
                    };
                    match recorded {
                        Some(_) => self.name_recorded_sides(conflict, file, &sides),
                        None => conflict,
                    }
                })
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
            let mut resolutions = claimants.iter().flat_map(|file| {
                let ids = self.list_file_deltas(file.id, |operation| {
                    matches!(operation, Operation::Resolve { .. })
                });
                self.model.list_maximal(&ids).to_vec()
            });
            let has_seen_collision = |id| {
                let files = self.model.open_version(&[id]).list_files();
                self.descends_from_all(id, &sides)
                    && (claimants.iter())
                        .all(|file| files.values().any(|other| other.id == file.id))
            };
            if sides.len() > 1 && !resolutions.any(has_seen_collision) {
                let mut conflict = self.create_conflict(ConflictKind::PathCollision, path, &sides);
                if conflict.deltas.len() == 1 {
                    conflict.edits = Vec::from_iter(BTreeSet::from_iter(sides));
                }
                conflicts.push(conflict);
            }
        }
        conflicts.sort_by_key(|conflict| (conflict.path.clone(), conflict.kind));
        for (path, file) in files.iter().filter(|(_, file)| file.blob.is_none()) {
            conflicts.extend(
                self.list_overlaps(file)
                    .iter()
                    .map(|((range, sides), edits)| Conflict {
                        deltas: sides.iter().copied().collect(),
                        edits: edits.clone(),
                        offset: Some(range.start as u64),
                        length: Some(range.len() as u64),
                        ..self.create_conflict(ConflictKind::Overlap, path, edits)
                    }),
            );
        }
        conflicts
    }
}
