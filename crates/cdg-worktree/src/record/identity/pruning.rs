//! Keeps the recorder's state of an absent directory while its thread is pruned.
//!
//! That state is in the store, which pruning deletes. Without it, a directory that has only moved would
//! count as a copy when it returns, and its own text as received.

use cdg_client::Batch;
use serde::{Deserialize, Serialize};

use crate::capture::Capture;
use crate::error::Result;
use crate::record::Recorder;
use crate::record::provenance::DeltaLists;
use crate::record::state::RecorderState;

const PRUNED_STATE_KEY: &str = "pruned_state";

#[derive(Serialize, Deserialize)]
struct PrunedState {
    state: RecorderState,
    /// The store's metadata that lists the deltas which the directory has recorded or requested.
    recorded_entries: Vec<(String, Vec<u8>)>,
}

impl Capture {
    /// Lists the quarantined paths of a directory whose thread was pruned. Returns `None` for any other.
    pub(crate) fn list_pruned_quarantine(&self) -> Result<Option<Vec<String>>> {
        let pruned: Option<PrunedState> = self.get_database().get_value(PRUNED_STATE_KEY)?;
        Ok(pruned.map(|pruned| pruned.state.quarantine.list_paths()))
    }
}

impl Recorder<'_> {
    /// Copies the state to the capture database, without the conversations, which no redaction would reach.
    pub fn save_pruned_state(&self) -> Result<()> {
        let (store, layout) = (self.replica.get_store(), self.capture.get_layout());
        let mut state = self.state.clone();
        // The next store does not know which actors this one has written.
        (state.sessions, state.displaced_bases, state.actor_tag) = Default::default();
        let pruned = PrunedState {
            recorded_entries: DeltaLists::new(store, layout, &state).list_entries()?,
            state,
        };
        (self.capture.get_database()).set_value(PRUNED_STATE_KEY, &pruned)
    }

    /// Continues from the saved state, once the thread is downloaded, if only the store has been replaced.
    pub(super) fn restore_pruned_state(&mut self) -> Result<()> {
        let database = self.capture.get_database();
        let Some(PrunedState {
            mut state,
            recorded_entries,
        }) = database.get_value(PRUNED_STATE_KEY)?
        else {
            return Ok(());
        };
        let Some(checkpoint) = self.load_checkpoint()? else {
            return Ok(());
        };
        let location = self.read_location()?;
        let is_unchanged = !checkpoint.has_index
            && checkpoint.version == state.base
            && checkpoint.identity.first() == self.read_identity()?.first()
            && (checkpoint.pointer_identity)
                .is_none_or(|old| Some(old) == self.read_pointer_identity())
            && (checkpoint.location).is_none_or(|old| !location.is_snapshot_of(&old));
        let graph = self.replica.get_document().get_graph();
        let tips = state.holds.iter().map(|hold| &hold.tip);
        let is_downloaded = (tips.chain(state.path_bases.values()).chain([&state.base]))
            .all(|version| version.iter().all(|tip| graph.contains(*tip)));
        if !is_unchanged || !is_downloaded {
            return Ok(());
        }
        let mut batch = Batch::default();
        let entries = recorded_entries.into_iter();
        (batch.metadata).extend(entries.map(|(key, value)| (key, Some(value))));
        state.add_to_batch(self.capture.get_layout(), &mut batch);
        self.replica.get_store().commit_unsynced(batch)?;
        self.state = state;
        self.select_branch()?;
        self.save_checkpoint(false)?;
        database.remove_value(PRUNED_STATE_KEY)
    }
}
