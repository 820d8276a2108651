//! The entries that name a restorer.
//!
//! A replica can miss that name: its cursor matches again once others have uploaded what it holds, and
//! a fill changes an entry that it has passed. So a sync also delivers these records, unless the
//! replica has their hash.

use std::collections::BTreeMap;

use crate::Restoration;
use crate::host::sessions::SessionContext;
use crate::wire::ServerFrame;

/// The committed records of a thread.
#[derive(Default)]
pub struct Restorations {
    /// By the start offset of their entries.
    records: BTreeMap<u64, Restoration>,
    hash: u64,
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

impl SessionContext<'_> {
    pub(super) fn send_restorations(&mut self) {
        let Restorations { records, hash } = &self.thread.restorations;
        let known_hash = &mut self.session.download.position.restoration_hash;
        if std::mem::replace(known_hash, *hash) != *hash {
            let frame = ServerFrame::Restorations {
                end_offset: self.thread.index.committed.offset,
                hash: *hash,
                records: records.values().cloned().collect(),
            };
            self.outbox.send_frame(self.connection, frame);
        }
    }

    /// Sends the `records` of the entries before `end_offset` that a fill has changed.
    pub(super) fn send_changed_restorations(&mut self, end_offset: u64, records: Vec<Restoration>) {
        let hash = Restoration::UNKNOWN_HASH;
        self.session.download.position.restoration_hash = hash;
        let frame = ServerFrame::Restorations {
            end_offset,
            hash,
            records,
        };
        self.outbox.send_frame(self.connection, frame);
    }
}
