//! The deltas that each three-way check of a file has written, so that no query scans all its records.

use std::collections::BTreeMap;

use cdg_delta::ConflictRecord;
use cdg_graph::{DeltaId, Graph};

/// A check's writes directly precede its record, have its actor, and are in neither of its sides.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct MergeWrites {
    /// For each record that follows a write, the sequence number of the first write.
    starts: BTreeMap<DeltaId, u32>,
    /// The records that follow a splice or a revival.
    editing_records: Vec<DeltaId>,
}

impl MergeWrites {
    /// Adds the record `id`, if it is that of a check. `follows_edit` says that the previous delta is an edit.
    pub(super) fn add_record(
        &mut self,
        graph: &Graph,
        (id, record): (DeltaId, &ConflictRecord),
        follows_edit: bool,
    ) {
        let tips = record.sides.iter().flat_map(|side| side.iter());
        let clocks = tips.filter_map(|&tip| graph.get_delta_clock(tip));
        let start = clocks.map(|clock| graph.get_included_count(clock, id.actor));
        let start = start.max().unwrap_or(0);
        if is_check_record(record) && start < id.sequence {
            self.starts.insert(id, start);
            self.editing_records.extend(follows_edit.then_some(id));
        }
    }

    /// Returns the record of the check that wrote `delta`.
    pub fn find_record(&self, delta: DeltaId) -> Option<DeltaId> {
        let (&id, &start) = self.starts.range(delta..).next()?;
        (id.actor == delta.actor && start <= delta.sequence).then_some(id)
    }

    /// Lists the records of the checks that have edited the text, on all branches.
    pub fn list_editing_records(&self) -> &[DeltaId] {
        &self.editing_records
    }
}

/// Returns whether `record` has two versions. The other kinds have an empty one, or one removal twice.
pub(crate) fn is_check_record(record: &ConflictRecord) -> bool {
    let [target, source] = &record.sides;
    !target.is_empty() && !source.is_empty() && (target.len() > 1 || target != source)
}
