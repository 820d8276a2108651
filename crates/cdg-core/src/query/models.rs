//! The model that wrote a message.
//!
//! It is often known only after the message is saved. It is therefore the author, after [`MODEL_AUTHOR_PREFIX`],
//! of a later delta that repeats the message's parent. Every release from 0.3 on reads such a delta.

use cdg_delta::MODEL_AUTHOR_PREFIX;
use cdg_graph::DeltaId;

use crate::{Document, Result, Source};

impl<S: Source> Document<S> {
    /// Returns the model of `message` on any branch, if one is recorded. It needs no transcript.
    pub fn find_message_model(&mut self, message: DeltaId) -> Result<Option<String>> {
        let runs = self.index.parent_writes.get(&message).into_iter().flatten();
        let mut deltas = Vec::from_iter(runs.map(|&run| self.index.runs[run].get_id()));
        deltas.sort();
        for delta in deltas {
            let author = self.get_run_structure(delta)?.author;
            if let Some(model) = author.strip_prefix(MODEL_AUTHOR_PREFIX) {
                return Ok(Some(model.to_owned()));
            }
        }
        Ok(None)
    }
}
