//! The times of the deltas of runs, in seconds. A stored run gives them only in order.

use std::collections::BTreeMap;

use cdg_delta::Run;
use cdg_graph::DeltaId;

#[derive(Default)]
pub(crate) struct DeltaTimes {
    /// By the last of each series of deltas with one time: the first sequence number, and that time.
    series: BTreeMap<DeltaId, (u32, u64)>,
}

impl DeltaTimes {
    pub fn add_run(&mut self, run: &Run) {
        let (mut id, mut start) = (run.header.id, run.header.id.sequence);
        let mut times = run
            .list_deltas()
            .map(|delta| delta.time_ms / 1000)
            .peekable();
        while let Some(time_s) = times.next() {
            if times.peek() != Some(&time_s) {
                self.series.insert(id, (start, time_s));
                start = id.sequence.wrapping_add(1);
            }
            id.sequence = id.sequence.wrapping_add(1);
        }
    }

    pub fn find_time_s(&self, delta: DeltaId) -> Option<u64> {
        let (last, &(start, time_s)) = self.series.range(delta..).next()?;
        (last.actor == delta.actor && start <= delta.sequence).then_some(time_s)
    }
}
