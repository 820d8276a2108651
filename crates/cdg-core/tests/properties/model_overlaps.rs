//! The rules of the model for conflicts within a text, character by character.

use std::collections::BTreeSet;
use std::ops::Range;

use cdg_delta::{ConflictRecord, Operation};
use cdg_graph::DeltaId;

use crate::model::{File, Version};

/// The insertion or the revival of a visible character, or the deletion of a character.
#[derive(Clone)]
struct Edit {
    id: DeltaId,
    /// Twice the line, plus one unless the character was deleted at the start of the line.
    slot: usize,
    /// The index and the inserting delta of the deleted character.
    deleted: Option<(usize, Option<DeltaId>)>,
    /// The index of the revived character.
    revived: Option<usize>,
}

/// Lines or offsets, and the conflicting deltas.
type Region = (Range<usize>, Vec<DeltaId>);

struct Text<'a> {
    version: &'a Version<'a>,
    file: &'a File,
    /// The offset of each line, and then the length.
    starts: Vec<usize>,
    edits: Vec<Edit>,
    records: Vec<(DeltaId, &'a ConflictRecord)>,
    /// The recorded regions that only edits without their record have corrected, each with that record.
    unseen_regions: Vec<(Range<usize>, DeltaId)>,
    /// The recorded regions that only a descendant of their record can correct, each with that record.
    required_records: Vec<(Range<usize>, DeltaId)>,
}

fn list_ids(edits: &[&Edit]) -> Vec<DeltaId> {
    edits.iter().map(|edit| edit.id).collect()
}

impl Text<'_> {
    fn is_in_version(&self, id: DeltaId, version: &[DeltaId]) -> bool {
        version
            .iter()
            .any(|&tip| self.version.model.is_ancestor(id, tip))
    }

    fn list_edits(&self, lines: &Range<usize>) -> Vec<&Edit> {
        let margin = usize::from(lines.is_empty());
        self.edits
            .iter()
            .filter(|edit| {
                edit.slot + margin >= 2 * lines.start && edit.slot <= 2 * lines.end + margin
            })
            .collect()
    }

    /// A revival changes only a version in which its character is deleted.
    fn is_change_from(&self, edit: &Edit, version: &[DeltaId]) -> bool {
        (edit.revived).is_none_or(|index| {
            self.file.characters[index].is_deleted_in(|id| self.is_in_version(id, version))
        })
    }

    fn list_effects(&self, lines: &Range<usize>, versions: [&[DeltaId]; 2]) -> [Vec<&Edit>; 2] {
        [0, 1].map(|side| {
            let mut edits = self.list_edits(lines);
            let is_in_other = |id| self.is_in_version(id, versions[1 - side]);
            edits.retain(|edit| {
                self.is_in_version(edit.id, versions[side])
                    && !is_in_other(edit.id)
                    && self.is_change_from(edit, versions[1 - side])
                    && edit
                        .deleted
                        .and_then(|(_, origin)| origin)
                        .is_none_or(is_in_other)
            });
            edits
        })
    }

    fn is_live_typing(&self, [first, second]: &[Vec<&Edit>; 2], hidden_ids: &[DeltaId]) -> bool {
        let ids = [&list_ids(first), &list_ids(second), hidden_ids].concat();
        let deltas = Vec::from_iter(ids.iter().map(|id| &self.version.model.deltas[id]));
        let is_shared = |edit: &&Edit| {
            edit.deleted.is_some() && second.iter().any(|other| other.deleted == edit.deleted)
        };
        !deltas.is_empty()
            && !first.iter().any(is_shared)
            && deltas.iter().all(|delta| {
                delta.delete_count + delta.text.len() == 1
                    && deltas.iter().all(|other| {
                        other.header.branch == delta.header.branch
                            && other.header.time_ms <= delta.header.time_ms + 5000
                    })
            })
    }

    fn list_checks(&self, pair: [DeltaId; 2], line: Option<usize>) -> Vec<DeltaId> {
        let checks = self.records.iter().filter(|(id, record)| {
            let is_unseen = self.unseen_regions.iter().any(|(lines, other)| {
                other == id && line.is_some_and(|line| lines.start <= line && line <= lines.end)
            });
            let [first, second] = pair.map(|id| {
                record
                    .sides
                    .each_ref()
                    .map(|side| self.is_in_version(id, side))
            });
            first[0] != first[1] && second == [first[1], first[0]] && !is_unseen
        });
        checks.map(|(id, _)| *id).collect()
    }

    /// Returns the latest edits of `line`, if it is mixed.
    fn list_mixed_edits(&self, line: usize, sides: &[DeltaId]) -> Vec<DeltaId> {
        let is_in_line = |edit: &&Edit| edit.slot == 2 * line + 1;
        let ids = list_ids(&Vec::from_iter(self.edits.iter().filter(is_in_line)));
        let mut tips = self.version.model.list_maximal(&ids).to_vec();
        tips.retain(|&tip| sides.iter().any(|&side| !self.is_in_version(tip, &[side])));
        let is_mixed = tips.iter().skip(1).any(|&other| {
            let effects = self.list_effects(&(line..line + 1), [&tips[..1], &[other]]);
            let [first, second] = effects.map(|edits| {
                BTreeSet::from_iter(
                    edits
                        .into_iter()
                        .filter(is_in_line)
                        .map(|edit| edit.deleted),
                )
            });
            (first.contains(&None) || !first.is_subset(&second))
                && (second.contains(&None) || !second.is_subset(&first))
        });
        if is_mixed { tips } else { Vec::new() }
    }

    /// Returns whether `edit` is in a gap, at or before a deleted line break.
    fn is_in_deleted_line(&self, edit: &Edit) -> bool {
        edit.slot.is_multiple_of(2)
            && edit.deleted.is_some_and(|(index, _)| {
                (self.file.characters[index..].iter())
                    .take_while(|character| !character.deleters.is_empty())
                    .any(|character| character.value == '\n')
            })
    }

    /// Returns whether the version of `edit` shows no character between it and `lines`.
    fn was_adjacent(&self, edit: &Edit, lines: &Range<usize>) -> bool {
        let Some((index, _)) = edit.deleted.filter(|_| !lines.is_empty()) else {
            return true;
        };
        let gap = self.edits.iter().filter(|other| other.slot == edit.slot);
        let between = gap.filter_map(|other| other.deleted).filter(|&(other, _)| {
            (edit.slot == 2 * lines.start && index < other)
                || (edit.slot == 2 * lines.end && other < index)
        });
        let precedes = |id| self.version.model.is_ancestor(id, edit.id);
        between
            .map(|(other, _)| &self.file.characters[other])
            .all(|character| {
                !character.origin.is_none_or(precedes)
                    || character.deleters.iter().copied().any(precedes)
            })
    }

    fn list_corrections(&self, lines: &Range<usize>, sides: &[DeltaId]) -> Vec<&Edit> {
        let mut corrections = self.list_edits(lines);
        corrections.retain(|edit| {
            self.version.descends_from_all(edit.id, sides)
                && !self.version.is_merge_splice(self.file, edit.id)
        });
        corrections
    }

    fn has_adjacent_correction(&self, lines: &Range<usize>, sides: &[DeltaId]) -> bool {
        let has_unseen_deletion = |correction: DeltaId| {
            self.edits.iter().any(|edit| {
                edit.deleted.is_some()
                    && (2 * lines.start + 1..2 * lines.end).contains(&edit.slot)
                    && !self.is_in_version(edit.id, &[correction])
                    && !self.version.descends_from_all(edit.id, sides)
                    && !self.version.is_merge_splice(self.file, edit.id)
            })
        };
        let deletes_later_neighbor = |edit: &Edit| {
            let insertion = edit.deleted.and_then(|(_, origin)| origin);
            !lines.is_empty()
                && (edit.slot == 2 * lines.start || edit.slot == 2 * lines.end)
                && insertion.is_some_and(|id| {
                    !sides.contains(&id) && self.version.descends_from_all(id, sides)
                })
        };
        (self.list_corrections(lines, sides).iter()).any(|edit| {
            self.was_adjacent(edit, lines)
                && !deletes_later_neighbor(edit)
                && !has_unseen_deletion(edit.id)
                && !self.has_unseen_edit(lines, sides, edit.id)
        })
    }

    fn has_unseen_edit(&self, lines: &Range<usize>, sides: &[DeltaId], decision: DeltaId) -> bool {
        self.list_edits(lines).iter().any(|edit| {
            !self.is_in_version(edit.id, &[decision])
                && !sides.iter().all(|&side| {
                    self.is_in_version(side, &[edit.id])
                        || !self.list_checks([edit.id, side], None).is_empty()
                })
                && self.list_checks([edit.id, decision], None).is_empty()
        })
    }

    fn list_latest_resolutions(&self) -> Vec<DeltaId> {
        let resolutions = self.version.list_file_deltas(self.file.id, |operation| {
            matches!(operation, Operation::Resolve { .. })
        });
        self.version.model.list_maximal(&resolutions).to_vec()
    }

    /// Lists the resolutions that have seen `sides`, and the other edits of `lines`.
    fn list_resolutions(&self, lines: &Range<usize>, sides: &[DeltaId]) -> Vec<DeltaId> {
        let mut resolutions = self.list_latest_resolutions();
        resolutions.retain(|&id| {
            sides.iter().all(|&side| self.is_in_version(side, &[id]))
                && !self.has_unseen_edit(lines, sides, id)
        });
        resolutions
    }

    fn is_resolved(&self, lines: &Range<usize>, sides: &[DeltaId]) -> bool {
        !self.list_resolutions(lines, sides).is_empty()
    }

    /// Returns the current lines of a region at the parents of `id`.
    fn map_region(&self, id: DeltaId, (offset, length): (u32, u32)) -> Range<usize> {
        let delta = &self.version.model.deltas[&id];
        let (start, mut end) = self.file.map_range(delta, offset, length);
        if length == 0 {
            let (next, _) = self.file.map_range(delta, offset, 1);
            let text_length = self.starts[self.starts.len() - 1] as u64;
            end = if next < start { text_length } else { next };
        }
        self.find_lines(start, end)
    }

    /// Lists the offsets of each line that was revived in or beside an overlap, concurrently with its resolution.
    fn list_unseen_revivals(&self) -> Vec<(Range<usize>, [DeltaId; 2])> {
        let (version, mut races) = (self.version, Vec::new());
        let revivals = version.list_file_deltas(self.file.id, |operation| {
            matches!(operation, Operation::Revive { .. })
        });
        for id in self.list_latest_resolutions() {
            let is_unseen = |&revival: &DeltaId| {
                version.are_concurrent(revival, id)
                    && self.list_checks([revival, id], None).is_empty()
            };
            if !revivals.iter().any(is_unseen) {
                continue;
            }
            let parents = version
                .model
                .open_version(&version.model.deltas[&id].header.parents);
            let files = parents.list_all_files().into_iter();
            let overlaps = (files.filter(|file| file.id == self.file.id))
                .flat_map(|file| parents.list_overlaps(&file));
            for ((range, _), _) in overlaps {
                let lines = self.map_region(id, (range.start as u32, range.len() as u32));
                for edit in self.edits.iter().filter(|edit| edit.revived.is_some()) {
                    let line = edit.slot / 2;
                    if lines.start <= line + 1
                        && line <= lines.end
                        && version.are_concurrent(edit.id, id)
                    {
                        races.push((self.starts[line]..self.starts[line + 1], [edit.id, id]));
                    }
                }
            }
        }
        races
    }

    fn is_corrected(&self, lines: &Range<usize>, sides: &[DeltaId]) -> bool {
        let corrections = self.list_corrections(lines, sides);
        self.has_adjacent_correction(lines, sides)
            && lines.clone().all(|line| {
                let mut mixed_edits = self.list_mixed_edits(line, sides).into_iter();
                !mixed_edits.any(|id| self.is_in_version(id, sides))
                    || corrections
                        .iter()
                        .any(|edit| edit.slot / 2 == line && !self.is_in_deleted_line(edit))
            })
    }

    /// Returns whether corrections beside `lines` have given them the text of one of `sides`.
    fn is_side_restored(&self, lines: &Range<usize>, sides: &[DeltaId]) -> bool {
        let records = (self.required_records.iter())
            .filter(|(part, _)| lines.start <= part.start && part.end <= lines.end);
        let seen_deltas = Vec::from_iter(records.map(|(_, id)| id).chain(sides).copied());
        let has_correction = |&line: &usize| {
            self.edits.iter().any(|edit| {
                edit.slot == 2 * line + 1
                    && self.version.descends_from_all(edit.id, &seen_deltas)
                    && !self.version.is_merge_splice(self.file, edit.id)
            })
        };
        let start = lines.start - (0..lines.start).rev().take_while(has_correction).count();
        let end = lines.end
            + (lines.end..self.starts.len() - 1)
                .take_while(has_correction)
                .count();
        let (mut offset, mut characters) = (0, Vec::new());
        for character in &self.file.characters {
            let is_visible = character.deleters.is_empty();
            if self.starts[start] <= offset && offset + usize::from(is_visible) <= self.starts[end]
            {
                characters.push(character);
            }
            offset += usize::from(is_visible);
        }
        let read_text = |is_included: &dyn Fn(DeltaId) -> bool| {
            let visible = characters
                .iter()
                .filter(|character| character.is_visible_in(is_included));
            String::from_iter(visible.map(|character| character.value))
        };
        (start..end) != *lines
            && (sides.iter()).any(|&side| {
                read_text(&|id| self.is_in_version(id, &[side])) == read_text(&|_| true)
            })
    }

    /// A resolution or a check does not count if one of `tips` deletes a character there that it had, and `pair` had not.
    fn is_settled(&self, pair: [DeltaId; 2], line: usize, tips: &[DeltaId]) -> bool {
        let mut edits = self.list_edits(&(line..line));
        edits.retain(|edit| {
            tips.contains(&edit.id) && !self.version.is_merge_splice(self.file, edit.id)
        });
        let is_current = |&decision: &DeltaId| {
            (edits.iter().filter_map(|edit| edit.deleted)).all(|(index, origin)| {
                let mut deleters = self.file.characters[index].deleters.iter();
                origin.is_none_or(|id| {
                    self.is_in_version(id, &pair) || !self.is_in_version(id, &[decision])
                }) || deleters.any(|&id| self.is_in_version(id, &[decision]))
            })
        };
        (self.list_resolutions(&(line..line), &pair).iter())
            .chain(&self.list_checks(pair, Some(line)))
            .any(is_current)
    }

    /// Returns whether two edits at the gap before `line` conflict, or `None` if they made equal deletions.
    fn compare_edits(
        &self,
        line: usize,
        [tip, other]: [DeltaId; 2],
        tips: &[DeltaId],
    ) -> Option<bool> {
        if self.is_settled([tip, other], line, tips) {
            return Some(false);
        }
        let effects = self.list_effects(&(line..line), [&[tip], &[other]]);
        let [first, second] = effects
            .each_ref()
            .map(|edits| BTreeSet::from_iter(edits.iter().map(|edit| edit.deleted)));
        let is_redundant = |id, effect: &BTreeSet<_>, other| {
            effect.is_empty()
                || (!effect.contains(&None)
                    && effect.is_subset(other)
                    && self.version.is_merge_splice(self.file, id))
        };
        if first == second && !first.contains(&None) {
            let has_hidden_deletion = |[own, other]: [DeltaId; 2]| {
                self.list_edits(&(line..line)).iter().any(|edit| {
                    let insertion = edit.deleted.and_then(|(_, origin)| origin);
                    self.is_in_version(edit.id, &[own])
                        && insertion.is_some_and(|id| !self.is_in_version(id, &[other]))
                })
            };
            return (has_hidden_deletion([tip, other]) || has_hidden_deletion([other, tip]))
                .then_some(false);
        }
        Some(
            !is_redundant(tip, &first, &second)
                && !is_redundant(other, &second, &first)
                && !self.is_live_typing(&effects, &[]),
        )
    }

    fn has_conflict(&self, line: usize, tips: &[DeltaId]) -> bool {
        if tips.len() < 2 || self.is_resolved(&(line..line), tips) {
            return false;
        }
        let mut distinct_tips = Vec::new();
        for &tip in tips {
            let mut results =
                (distinct_tips.iter()).map(|&other| self.compare_edits(line, [tip, other], tips));
            match results.find(|result| *result != Some(false)) {
                Some(Some(_)) => return true,
                Some(None) => {}
                None => distinct_tips.push(tip),
            }
        }
        let records = Vec::from_iter(self.records.iter().map(|(_, record)| &record.sides));
        let checks = records.iter().filter(|sides| {
            (0..2).all(|side| {
                (tips.iter()).any(|&tip| {
                    self.is_in_version(tip, &sides[side])
                        && !self.is_in_version(tip, &sides[1 - side])
                })
            })
        });
        let mut record_lists = checks.map(std::slice::from_ref).chain([&records[..]]);
        record_lists.any(|records| {
            let mut shared_edits = list_ids(&self.list_edits(&(line..line)));
            shared_edits.retain(|&id| {
                (records.iter()).any(|sides| {
                    sides[0] != sides[1] && sides.iter().all(|side| self.is_in_version(id, side))
                })
            });
            (self.version.model.list_maximal(&shared_edits).iter()).any(|&other| {
                (tips.iter()).any(|&tip| {
                    !self.is_in_version(other, &[tip])
                        && self.compare_edits(line, [tip, other], &[]) == Some(true)
                })
            })
        })
    }

    /// Returns the latest edits at the gap before `line`, or else the latest of users, if they conflict.
    fn find_conflicting_tips(&self, line: usize) -> Option<Vec<DeltaId>> {
        let ids = list_ids(&self.list_edits(&(line..line)));
        let mut user_ids = ids.clone();
        user_ids.retain(|&id| !self.version.is_merge_splice(self.file, id));
        let tips = [ids, user_ids].map(|ids| self.version.model.list_maximal(&ids).to_vec());
        tips.into_iter().find(|tips| self.has_conflict(line, tips))
    }

    /// Returns the lines that the offsets from `start` to `end` touch.
    fn find_lines(&self, start: u64, end: u64) -> Range<usize> {
        let count_lines = |end: u64| {
            self.starts[..self.starts.len() - 1]
                .iter()
                .filter(|&&start| (start as u64) < end)
                .count()
        };
        count_lines(start + 1) - 1..count_lines(end)
    }

    fn join_regions(&self, mut regions: Vec<Region>) -> Vec<Region> {
        regions.sort_by_key(|(lines, _)| lines.start);
        let mut joined = Vec::<Region>::new();
        for (mut lines, mut sides) in regions {
            if let Some((previous, previous_sides)) =
                joined.pop_if(|(previous, _)| previous.end >= lines.start)
            {
                lines = previous.start..previous.end.max(lines.end);
                sides.extend(previous_sides);
            }
            joined.push((lines, sides));
        }
        for (_, sides) in &mut joined {
            *sides = self.reduce_sides(sides);
        }
        joined
    }

    /// Returns the causally maximal `ids`. If that is one, it adds those of the others.
    fn reduce_sides(&self, ids: &[DeltaId]) -> Vec<DeltaId> {
        let mut sides = self.version.model.list_maximal(ids).to_vec();
        if let [last] = sides[..] {
            let others = Vec::from_iter(ids.iter().copied().filter(|&id| id != last));
            sides.extend(self.version.model.list_maximal(&others).iter());
            sides.sort_unstable();
        }
        sides
    }

    fn list_unchecked_regions(&self) -> Vec<Region> {
        let line_count = self.starts.len() - 1;
        let mut seeds = Vec::from_iter(
            (0..=line_count).filter_map(|gap| Some((gap..gap, self.find_conflicting_tips(gap)?))),
        );
        let gaps = Vec::from_iter(seeds.iter().map(|(lines, _)| lines.start));
        let mut regions = Vec::<Region>::new();
        for line in
            (0..line_count).filter(|line| !gaps.contains(line) && !gaps.contains(&(line + 1)))
        {
            // The edits of this line alone.
            let edits = self.edits.iter().filter(|edit| edit.slot == 2 * line + 1);
            let text = Text {
                edits: edits.cloned().collect(),
                starts: self.starts.clone(),
                records: self.records.clone(),
                unseen_regions: self.unseen_regions.clone(),
                required_records: Vec::new(),
                ..*self
            };
            if let Some(tips) = text.find_conflicting_tips(line)
                && !self.list_mixed_edits(line, &tips).is_empty()
            {
                seeds.push((line..line + 1, tips));
            }
        }
        seeds.sort_by_key(|(lines, _)| lines.start);
        for (Range { start, end }, sides) in seeds.iter().cloned() {
            let is_changed = |&line: &usize| {
                self.edits.iter().any(|edit| {
                    edit.slot == 2 * line + 1
                        && self.is_in_version(edit.id, &sides)
                        && sides
                            .iter()
                            .any(|&side| !self.is_in_version(edit.id, &[side]))
                })
            };
            let before = regions.last().map_or(0, |(lines, _)| lines.end)..start;
            let after = end..seeds
                .iter()
                .map(|(lines, _)| lines.start)
                .find(|&next| next > start)
                .unwrap_or(line_count);
            regions.push((
                start - before.rev().take_while(is_changed).count()
                    ..end + after.take_while(is_changed).count(),
                sides,
            ));
        }
        let mut regions = self.join_regions(regions);
        regions.retain(|(lines, sides)| !self.is_corrected(lines, sides));
        for (lines, sides) in &mut regions {
            let mut edits = (self.version.model)
                .list_maximal(&list_ids(&self.list_edits(lines)))
                .to_vec();
            edits.retain(|&id| !self.version.descends_from_all(id, sides));
            sides.extend(edits);
        }
        regions
    }

    fn find_recorded_region(
        &mut self,
        id: DeltaId,
        record: &ConflictRecord,
        region: (u32, u32),
    ) -> Option<Region> {
        let lines = self.map_region(id, region);
        let widen_lines = |margin: usize| lines.start.saturating_sub(margin)..lines.end + margin;
        let list_effects =
            |margin| self.list_effects(&widen_lines(margin), [&record.sides[0], &record.sides[1]]);
        let margin = ((0..16).map(|exponent| (1 << exponent) - 1))
            .find(|&margin| !list_effects(margin).iter().any(Vec::is_empty))
            .unwrap_or(self.starts.len());
        let effects = list_effects(margin);
        let list_side_ids = |side: usize| {
            let edits = self.list_edits(&widen_lines(margin)).into_iter();
            let edits = edits.filter(|edit| self.is_change_from(edit, &record.sides[1 - side]));
            let ids = edits.flat_map(|edit| [Some(edit.id), edit.deleted.and_then(|(_, id)| id)]);
            Vec::from_iter(ids.flatten().filter(|&id| {
                self.is_in_version(id, &record.sides[side])
                    && !self.is_in_version(id, &record.sides[1 - side])
            }))
        };
        let sides = [0, 1]
            .map(|side| {
                if effects[side].is_empty() {
                    record.sides[side].to_vec()
                } else {
                    self.version
                        .model
                        .list_maximal(&list_side_ids(side))
                        .to_vec()
                }
            })
            .concat();
        let sides = self.reduce_sides(&sides);
        let hidden_ids = Vec::from_iter((0..2).filter(|&side| effects[side].is_empty()).flat_map(
            |side| {
                self.version
                    .model
                    .list_maximal(&list_side_ids(side))
                    .to_vec()
            },
        ));
        let is_in_one_version = (record.sides.iter())
            .any(|version| sides.iter().all(|&side| self.is_in_version(side, version)));
        let has_added_text = self.edits.iter().any(|edit| {
            edit.deleted.is_none()
                && lines.contains(&(edit.slot / 2))
                && self.is_in_version(edit.id, &[id])
                && (!(record.sides.iter()).any(|version| self.is_in_version(edit.id, version))
                    || (edit.revived.is_some() && !self.is_in_version(edit.id, &sides)))
        });
        let seen_deltas = if is_in_one_version || has_added_text {
            &[id]
        } else {
            &sides[..]
        };
        if self.is_live_typing(&effects, &hidden_ids)
            || self.is_resolved(&lines, seen_deltas)
            || self.is_resolved(&lines, &[id])
        {
            return None;
        }
        if self.is_corrected(&lines, seen_deltas) {
            if !self.has_adjacent_correction(&lines, &[id]) {
                self.unseen_regions.push((lines, id));
            }
            return None;
        }
        if seen_deltas == [id] {
            self.required_records.push((lines.clone(), id));
        }
        Some((lines, sides))
    }
}

impl Version<'_> {
    /// Also returns the edit that stands for each side.
    pub fn list_overlaps(&self, file: &File) -> Vec<(Region, Vec<DeltaId>)> {
        let (mut starts, mut edits, mut offset) = (vec![0], Vec::new(), 0);
        for (index, character) in file.characters.iter().enumerate() {
            let line = starts.len() - 1;
            let (slot, deleted) = (
                2 * line + usize::from(starts[line] < offset),
                Some((index, character.origin)),
            );
            edits.extend(character.deleters.iter().map(|&id| Edit {
                id,
                slot,
                deleted,
                revived: None,
            }));
            if character.deleters.is_empty() {
                let revivals = character.list_revivals().map(|id| (id, Some(index)));
                let ids = revivals.chain(character.origin.map(|id| (id, None)));
                edits.extend(ids.map(|(id, revived)| Edit {
                    id,
                    slot: 2 * line + 1,
                    deleted: None,
                    revived,
                }));
                offset += 1;
                starts.extend((character.value == '\n').then_some(offset));
            }
        }
        starts.push(offset);
        let records = self
            .deltas
            .iter()
            .filter_map(|delta| match &delta.header.operation {
                Operation::MarkConflict { file: id, record }
                    if *id == file.id && record.sides.iter().all(|side| !side.is_empty()) =>
                {
                    Some((delta.id, &**record))
                }
                _ => None,
            });
        let mut text = Text {
            version: self,
            file,
            starts,
            edits,
            records: records.collect(),
            unseen_regions: Vec::new(),
            required_records: Vec::new(),
        };
        let mut regions = Vec::new();
        for (id, record) in text.records.clone() {
            regions.extend(
                record
                    .regions
                    .iter()
                    .filter_map(|&region| text.find_recorded_region(id, record, region)),
            );
        }
        let mut races = regions.clone();
        regions.extend(text.list_unchecked_regions());
        let concurrent_lines = Vec::from_iter((0..text.starts.len()).filter(|line| {
            let edits = text.edits.iter().filter(|edit| edit.slot == 2 * line + 1);
            self.model
                .list_maximal(&list_ids(&Vec::from_iter(edits)))
                .len()
                > 1
        }));
        let merge_races = [self.list_merge_races(file), text.list_unseen_revivals()].concat();
        let merge_races = (merge_races.into_iter()).map(|(range, sides)| (range, sides, false));
        for (range, sides, has_kept_twins) in
            merge_races.chain(self.list_lost_lines(file, &concurrent_lines))
        {
            let lines = text.find_lines(range.start as u64, range.end as u64);
            if !text.is_resolved(&lines, &sides) && !text.is_corrected(&lines, &sides) {
                if has_kept_twins || text.list_checks(sides, None).is_empty() {
                    regions.push((lines.clone(), sides.to_vec()));
                }
                races.push((lines, sides.to_vec()));
            }
        }
        let starts = Vec::from_iter(regions.iter().map(|(lines, _)| lines.start));
        let mut regions = text.join_regions(regions);
        for (lines, sides) in &mut regions {
            let is_inside = |start: &&usize| (lines.start..=lines.end).contains(start);
            if starts.iter().filter(is_inside).count() == 1 {
                continue;
            }
            let parts = (races.iter())
                .filter(|(part, _)| lines.start <= part.end && part.start <= lines.end);
            sides.extend(parts.flat_map(|(_, sides)| sides));
            *sides = Vec::from_iter(BTreeSet::from_iter(sides.iter().copied()));
        }
        (regions.into_iter())
            .filter(|(lines, sides)| !text.is_side_restored(lines, sides))
            .map(|(lines, sides)| {
                let range = text.starts[lines.start]..text.starts[lines.end];
                let ids =
                    Vec::from_iter(lines.flat_map(|line| text.list_mixed_edits(line, &sides)));
                let edits = Vec::from_iter(sides.iter().map(|&side| {
                    let own = (ids.iter().copied()).filter(|&id| self.model.is_ancestor(id, side));
                    own.max_by_key(|&id| self.model.get_order_key(id))
                        .unwrap_or(side)
                }));
                ((range, sides), edits)
            })
            .collect()
    }
}
