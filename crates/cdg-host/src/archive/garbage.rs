//! Decides which objects of a shard may be deleted.
//!
//! A leader *marks* each listed object without a pointer, and deletes it once the mark is old. The marks are in
//! the shard, so they survive restarts, and a shard that returns to an earlier state loses them.
//!
//! Ages use the shard's *garbage clock*: the sum of the monotonic time for which its leaders have observed marks.
//!
//! ```text
//! 'y'            the garbage clock; absent while there is no mark
//! 'y' term id    its value when the object was marked
//!
//! time = version milliseconds:u64
//! ```
//!
//! A mark with the time `u64::MAX` never expires. It is a *damage mark*: a leader has found the object damaged, although
//! the bucket may list it with its size. Each inventory verifies that again, and deletes the mark of an intact object.
//!
//! Release 0.4 stores a Unix time without a version. Each release replaces the other's marks, which restarts the delay.

use std::collections::{BTreeMap, BTreeSet};

use cdg_wire::{ShardId, ThreadName};

use super::pointer::{ObjectName, ObjectPointer};
use super::reads::visit_pointers;
use crate::keys::{GARBAGE_BOUNDS, parse_thread_name};
use crate::store::{ReadError, ShardReader, WriteBatch};

const FORMAT_VERSION: u8 = 2;
const CLOCK_KEY: &[u8] = GARBAGE_BOUNDS.0;
const DAMAGE_MARK_MS: u64 = u64::MAX;

/// The result of comparing the bucket with one shard.
#[derive(Default)]
pub struct GarbagePlan {
    /// Advances the clock, adds the missing marks, and deletes those of objects that are gone or have a pointer.
    pub mark_changes: WriteBatch,
    pub expired_names: Vec<ObjectName>,
    pub pointer_count: usize,
    /// The plaintext size of the objects with a pointer.
    pub referenced_bytes: u64,
    /// The objects that have a pointer, and that the bucket did not list with its size, each with its thread.
    pub missing_objects: Vec<(ObjectName, Option<ThreadName>)>,
}

fn build_mark_key(name: ObjectName) -> Vec<u8> {
    [GARBAGE_BOUNDS.0, &name.term.to_be_bytes(), &name.id].concat()
}

fn parse_mark(key: &[u8], value: &[u8]) -> Option<(ObjectName, u64)> {
    let (term, id) = key.strip_prefix(GARBAGE_BOUNDS.0)?.split_first_chunk()?;
    let name = ObjectName {
        term: u64::from_be_bytes(*term),
        id: id.try_into().ok()?,
    };
    Some((name, parse_time(value)?))
}

fn encode_time(time_ms: u64) -> Vec<u8> {
    [&[FORMAT_VERSION][..], &time_ms.to_le_bytes()].concat()
}

fn parse_time(value: &[u8]) -> Option<u64> {
    let bytes = value.strip_prefix(&[FORMAT_VERSION])?;
    Some(u64::from_le_bytes(bytes.try_into().ok()?))
}

pub fn write_damage_mark(batch: &mut WriteBatch, name: ObjectName) {
    batch.put(build_mark_key(name), encode_time(DAMAGE_MARK_MS));
}

pub fn delete_damage_mark(batch: &mut WriteBatch, name: ObjectName) {
    batch.delete(build_mark_key(name));
}

pub(super) fn has_damage_mark(
    reader: &mut dyn ShardReader,
    shard: ShardId,
    name: ObjectName,
) -> Result<bool, ReadError> {
    let value = reader.get(shard, &build_mark_key(name))?;
    Ok(value.as_deref().and_then(parse_time) == Some(DAMAGE_MARK_MS))
}

/// Lists the objects of `shard` that have a damage mark, each with its pointer unless that is erased.
pub fn list_damage_marks(
    reader: &mut dyn ShardReader,
    shard: ShardId,
) -> Result<BTreeMap<ObjectName, Option<ObjectPointer>>, ReadError> {
    let (mut marks, (start, end)) = (BTreeMap::new(), GARBAGE_BOUNDS);
    reader.scan(shard, start, end, &mut |key, value| {
        if let Some((name, DAMAGE_MARK_MS)) = parse_mark(key, &value) {
            marks.insert(name, None);
        }
        true
    })?;
    if !marks.is_empty() {
        visit_pointers(reader, shard, |_, pointer| {
            if let Some(entry) = marks.get_mut(&pointer.name) {
                *entry = Some(pointer);
            }
        })?;
    }
    Ok(marks)
}

impl GarbagePlan {
    /// The caller has led `shard` in `term` since before it listed `names`, and is storing no object of it.
    /// `elapsed_ms` is the monotonic time since it read the last plan that it has applied in `term`, or 0.
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        term: u64,
        mut names: BTreeSet<ObjectName>,
        has_expected_size: impl Fn(&ObjectPointer) -> bool,
        elapsed_ms: u64,
        delay_ms: u64,
    ) -> Result<Self, ReadError> {
        let mut plan = Self::default();
        visit_pointers(reader, shard, |key, pointer| {
            plan.pointer_count += 1;
            plan.referenced_bytes += pointer.byte_count as u64;
            let is_intact = names.remove(&pointer.name) && has_expected_size(&pointer);
            if !is_intact && pointer.name.term <= term {
                (plan.missing_objects).push((pointer.name, parse_thread_name(key)));
            }
        })?;
        // A later leader may be about to commit the pointers of the others.
        names.retain(|name| name.term <= term);
        let clock = reader.get(shard, CLOCK_KEY)?;
        let now_ms = (clock.as_deref().and_then(parse_time))
            .map_or(0, |time_ms| time_ms.saturating_add(elapsed_ms));
        if !names.is_empty() {
            plan.mark_changes.put(CLOCK_KEY, encode_time(now_ms));
        } else if clock.is_some() {
            plan.mark_changes.delete(CLOCK_KEY);
        }
        let (start, end) = ([CLOCK_KEY, &[0]].concat(), GARBAGE_BOUNDS.1);
        reader.scan(shard, &start, end, &mut |key, value| {
            let mark = parse_mark(key, &value);
            // If that object has lost its pointer, an ordinary mark replaces this one below.
            if let Some((_, DAMAGE_MARK_MS)) = mark {
                return true;
            }
            match mark.filter(|(name, _)| names.remove(name)) {
                Some((name, mark_ms)) if mark_ms.saturating_add(delay_ms) <= now_ms => {
                    plan.expired_names.push(name)
                }
                Some(_) => {}
                None => plan.mark_changes.delete(key.to_vec()),
            }
            true
        })?;
        for name in names {
            (plan.mark_changes).put(build_mark_key(name), encode_time(now_ms));
        }
        Ok(plan)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::LogRange;
    use crate::keys::build_pointer_key;
    use crate::store::MemoryShards;

    const TERM: u64 = 5;
    const DELAY_MS: u64 = 100;

    fn apply_plan(shards: &mut MemoryShards, names: &[ObjectName], elapsed_ms: u64) -> GarbagePlan {
        let names = names.iter().copied().collect();
        let plan =
            GarbagePlan::read(shards, 0, TERM, names, |_| true, elapsed_ms, DELAY_MS).unwrap();
        shards.apply(0, &plan.mark_changes);
        plan
    }

    #[test]
    fn only_an_old_unreferenced_object_of_an_own_or_earlier_term_expires() {
        let names = [(0, 1), (TERM, 2), (TERM + 1, 3), (TERM, 4)].map(|(term, byte)| ObjectName {
            term,
            id: [byte; 16],
        });
        let pointer = ObjectPointer {
            name: names[3],
            key: [0; 32],
            byte_count: 7,
            range: LogRange::default(),
        };
        let key = build_pointer_key(&"p/t".parse().unwrap(), pointer.get_number());
        let [mut addition, mut removal] = [WriteBatch::default(), WriteBatch::default()];
        addition.put(key.clone(), pointer.encode());
        removal.delete(key);
        let shards = &mut MemoryShards::default();

        // A pointer that returns ends the mark of its object, so the delay starts again.
        assert_eq!(apply_plan(shards, &names, 1000).expired_names, []);
        shards.apply(0, &addition);
        assert_eq!(apply_plan(shards, &names, 99).expired_names, []);
        let plan = apply_plan(shards, &names, 1);
        assert_eq!(plan.expired_names, names[..2]);
        assert_eq!((plan.pointer_count, plan.referenced_bytes), (1, 7));
        assert_eq!(
            apply_plan(shards, &[], 0).missing_objects,
            [(names[3], "p/t".parse().ok())]
        );
        shards.apply(0, &removal);
        assert_eq!(apply_plan(shards, &names[2..], 100).expired_names, []);
        assert_eq!(
            apply_plan(shards, &names[2..], 100).expired_names,
            names[3..]
        );
        apply_plan(shards, &[], 0);
        assert_eq!(shards.get_byte_count(), 0);
    }

    #[test]
    fn a_damage_mark_stays_until_its_object_has_no_pointer() {
        let name = ObjectName {
            term: TERM,
            id: [1; 16],
        };
        let pointer = ObjectPointer {
            name,
            key: [0; 32],
            byte_count: 7,
            range: LogRange::default(),
        };
        let key = build_pointer_key(&"p/t".parse().unwrap(), pointer.get_number());
        let [mut addition, mut removal] = [WriteBatch::default(), WriteBatch::default()];
        addition.put(key.clone(), pointer.encode());
        write_damage_mark(&mut addition, name);
        removal.delete(key);
        let shards = &mut MemoryShards::default();

        shards.apply(0, &addition);
        assert_eq!(apply_plan(shards, &[name], 1000).expired_names, []);
        assert!(list_damage_marks(shards, 0).unwrap() == [(name, Some(pointer))].into());
        shards.apply(0, &removal);
        assert_eq!(apply_plan(shards, &[name], 1000).expired_names, []);
        assert!(!has_damage_mark(shards, 0, name).unwrap());
        assert_eq!(apply_plan(shards, &[name], 99).expired_names, []);
        assert_eq!(apply_plan(shards, &[name], 1).expired_names, [name]);
    }

    #[test]
    fn a_mark_with_a_unix_time_restarts_the_delay() {
        let name = ObjectName {
            term: TERM,
            id: [1; 16],
        };
        let (shards, mut batch) = (&mut MemoryShards::default(), WriteBatch::default());
        batch.put(build_mark_key(name), 1u64.to_le_bytes().to_vec());
        shards.apply(0, &batch);
        assert_eq!(apply_plan(shards, &[name], 1000).expired_names, []);
        assert_eq!(apply_plan(shards, &[name], 99).expired_names, []);
        assert_eq!(apply_plan(shards, &[name], 1).expired_names, [name]);
    }
}
