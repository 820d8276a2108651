//! Decides which objects of a shard may be deleted.
//!
//! A leader *marks* each listed object without a pointer, and deletes it once the mark is old. The marks are in
//! the shard, so they survive restarts, and a shard that returns to an earlier state loses them.
//!
//! ```text
//! 'y' term id    the time of the mark, in Unix milliseconds (u64, little-endian)
//! ```

use std::collections::BTreeSet;

use cdg_wire::{ShardId, ThreadName};

use super::pointer::ObjectName;
use super::reads::visit_pointers;
use crate::keys::{GARBAGE_BOUNDS, parse_thread_name};
use crate::store::{ReadError, ShardReader, WriteBatch};

/// The result of comparing the bucket with one shard.
#[derive(Default)]
pub struct GarbagePlan {
    /// Adds the missing marks, and deletes those of objects that are gone or have a pointer.
    pub mark_changes: WriteBatch,
    pub expired_names: Vec<ObjectName>,
    pub pointer_count: usize,
    /// The plaintext size of the objects with a pointer.
    pub referenced_bytes: u64,
    /// The objects that have a pointer, and that the bucket did not list, each with its thread.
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
    Some((name, u64::from_le_bytes(value.try_into().ok()?)))
}

impl GarbagePlan {
    /// The caller has led `shard` in `term` since before it listed `names`, and is storing no object of it.
    pub fn read(
        reader: &mut dyn ShardReader,
        shard: ShardId,
        term: u64,
        mut names: BTreeSet<ObjectName>,
        unix_ms: u64,
        delay_ms: u64,
    ) -> Result<Self, ReadError> {
        let mut plan = Self::default();
        visit_pointers(reader, shard, |key, pointer| {
            plan.pointer_count += 1;
            plan.referenced_bytes += pointer.byte_count as u64;
            if !names.remove(&pointer.name) && pointer.name.term <= term {
                (plan.missing_objects).push((pointer.name, parse_thread_name(key)));
            }
        })?;
        // A later leader may be about to commit the pointers of the others.
        names.retain(|name| name.term <= term);
        let (start, end) = GARBAGE_BOUNDS;
        reader.scan(shard, start, end, &mut |key, value| {
            match parse_mark(key, &value).filter(|(name, _)| names.remove(name)) {
                Some((name, mark_ms)) if mark_ms.saturating_add(delay_ms) <= unix_ms => {
                    plan.expired_names.push(name)
                }
                Some(_) => {}
                None => plan.mark_changes.delete(key.to_vec()),
            }
            true
        })?;
        for name in names {
            (plan.mark_changes).put(build_mark_key(name), unix_ms.to_le_bytes().to_vec());
        }
        Ok(plan)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::archive::{LogRange, ObjectPointer};
    use crate::keys::build_pointer_key;
    use crate::store::MemoryShards;

    const TERM: u64 = 5;
    const DELAY_MS: u64 = 100;

    fn apply_plan(shards: &mut MemoryShards, names: &[ObjectName], unix_ms: u64) -> GarbagePlan {
        let names = names.iter().copied().collect();
        let plan = GarbagePlan::read(shards, 0, TERM, names, unix_ms, DELAY_MS).unwrap();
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
        assert_eq!(apply_plan(shards, &names, 1099).expired_names, []);
        let plan = apply_plan(shards, &names, 1100);
        assert_eq!(plan.expired_names, names[..2]);
        assert_eq!((plan.pointer_count, plan.referenced_bytes), (1, 7));
        assert_eq!(
            apply_plan(shards, &[], 1100).missing_objects,
            [(names[3], "p/t".parse().ok())]
        );
        shards.apply(0, &removal);
        assert_eq!(apply_plan(shards, &names[2..], 1200).expired_names, []);
        assert_eq!(
            apply_plan(shards, &names[2..], 1300).expired_names,
            names[3..]
        );
        apply_plan(shards, &[], 1300);
        assert_eq!(shards.get_byte_count(), 0);
    }
}
