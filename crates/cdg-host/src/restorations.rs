//! The entries that name a restorer.
//!
//! A replica can miss that name: its cursor matches again once others have uploaded what it holds, and
//! a backfill changes an entry that it has passed. So a sync also delivers these records, unless the
//! replica has their hash.

use std::collections::BTreeMap;

use cdg_wire::Restoration;

/// The committed records of a thread.
#[derive(Default)]
pub struct Restorations {
    /// By the start offset of their entries.
    pub(crate) records: BTreeMap<u64, Restoration>,
    pub(crate) hash: u64,
}

impl Restorations {
    pub fn replace_record(&mut self, offset: u64, record: Option<Restoration>) {
        let previous = self.records.remove(&offset);
        for record in previous.iter().chain(&record) {
            let hash = *blake3::hash(&record.encode()).as_bytes();
            self.hash ^= u64::from_le_bytes(*hash.first_chunk().expect("a hash has 32 bytes"));
        }
        self.records.extend(record.map(|record| (offset, record)));
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.records.len() * size_of::<(u64, Restoration)>()
    }
}
