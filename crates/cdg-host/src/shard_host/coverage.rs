//! Which entries of a loaded thread wait for [the sweep](crate::sweep_state).

use cdg_wire::{PENDING_SCAN_REASON, Refusal, ShardId};

use super::{ShardHost, Thread};
use crate::context::Context;
use crate::store::WriteBatch;
use crate::sweep_state::{Coverage, Generation, SweepChange, write_coverage};

const RETRY_DELAY_MS: u32 = 100;

impl Thread {
    /// The entries that start before this offset may hold a fingerprinted text.
    pub fn get_unscanned_end(&self) -> u64 {
        let coverage = &self.coverage;
        match [None, coverage.covered, coverage.finished].contains(&coverage.required) {
            true => 0,
            false => coverage.checked_offset,
        }
    }

    pub fn create_scan_refusal(&self) -> Refusal {
        Refusal::Retry {
            delay_ms: RETRY_DELAY_MS,
            reason: format!("thread {} {PENDING_SCAN_REASON}", self.name),
        }
    }

    /// Adds the `stored` coverage to the changes that were applied while the thread was loading.
    pub(super) fn install_coverage(&mut self, stored: Coverage, is_leader: bool) {
        self.coverage.covered = self.coverage.covered.or(stored.covered);
        self.require_scan(self.coverage.required.or(stored.required), is_leader);
    }

    /// Adds to the first write of the thread that it needs no scan.
    pub(super) fn write_initial_coverage(&self, batch: &mut WriteBatch) {
        if let Some(generation) = self.coverage.required {
            write_coverage(batch, &self.name, generation);
        }
    }

    fn require_scan(&mut self, generation: Option<Generation>, is_leader: bool) {
        self.coverage.required = generation;
        // A follower does not know where the log ends.
        self.coverage.checked_offset = if is_leader {
            self.index.end.offset
        } else {
            u64::MAX
        };
    }
}

impl ShardHost {
    /// Applies the writes of sweeps in `batch` to the loaded threads of `shard`.
    pub fn update_coverage(&mut self, context: &mut Context, shard: ShardId, batch: &WriteBatch) {
        let is_leader = context.shards[shard].is_leader;
        for change in batch.operations.iter().filter_map(SweepChange::parse) {
            match change {
                SweepChange::Started(project, generation) => {
                    self.visit_project(shard, project, |thread| {
                        thread.require_scan(Some(generation), is_leader)
                    })
                }
                SweepChange::Finished(project, generation) => {
                    self.visit_project(shard, project, |thread| {
                        thread.coverage.finished = Some(generation)
                    })
                }
                SweepChange::Covered(name, generation) => {
                    match self.threads.find_id(shard, &name) {
                        Some(id) if is_leader => {
                            self.threads[id].coverage.covered = Some(generation)
                        }
                        // A follower reads the redactions of the scan only when it loads the thread.
                        Some(id) if self.threads[id].coverage.covered != Some(generation) => {
                            let redirect = context.shards[shard].create_redirect();
                            self.unload_thread(context, id, &redirect);
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    fn visit_project(&mut self, shard: ShardId, project: &str, visit: impl Fn(&mut Thread)) {
        for id in self.threads.list_ids(shard) {
            if self.threads[id].name.get_project() == project {
                visit(&mut self.threads[id]);
            }
        }
    }
}
