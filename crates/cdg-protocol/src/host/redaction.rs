//! Applies redactions to the log, whether they arrive after their targets or before them.

use std::collections::{BTreeMap, BTreeSet};

use cdg_delta::Run;
use cdg_delta::limits::{MAX_CHUNK_BYTES, MAX_CHUNK_RUN_COUNT, check_limit};
use cdg_graph::DeltaId;

use super::log::Entry;
use super::thread::Thread;
use crate::Refusal;
use crate::store::{ReadError, ShardReader};

/// The redactions that name each run.
type Targets<'a> = BTreeMap<DeltaId, Vec<&'a Run>>;

impl Thread {
    /// Applies to `new_entry` its own `redactions` and the earlier ones that name it. Returns the
    /// new versions of the earlier entries that `redactions` name.
    pub fn redact_entries(
        &mut self,
        reader: &mut dyn ShardReader,
        new_entry: &mut Entry,
        redactions: &[Run],
    ) -> Result<Vec<Entry>, Refusal> {
        let early_redactions = self.read_early_redactions(reader, new_entry)?;
        redact_entry(
            new_entry,
            &mut list_targets(early_redactions.iter().chain(redactions)),
        )?;
        let mut targets = list_targets(redactions);
        targets.retain(|id, _| id.sequence < self.index.get_length(id.actor));
        let mut rewritten = Vec::new();
        while let Some((&id, _)) = targets.first_key_value() {
            let entry = self.find_entry(reader, id)?;
            let mut entry = self.log.find_enclosing_entry(reader, entry)?;
            redact_entry(&mut entry, &mut targets)?;
            rewritten.push(entry);
        }
        Ok(rewritten)
    }

    fn read_early_redactions(
        &mut self,
        reader: &mut dyn ShardReader,
        new_entry: &Entry,
    ) -> Result<Vec<Run>, ReadError> {
        let actors = new_entry.ranges.iter().map(|range| range.actor);
        let mut ids: BTreeSet<_> = actors
            .flat_map(|actor| self.index.list_early_redactions(actor))
            .collect();
        let mut runs = Vec::new();
        while let Some(id) = ids.pop_first() {
            let mut headers = self.find_entry(reader, id)?.chunk.decode_headers()?;
            headers.retain(|header| header.id == id || ids.remove(&header.id));
            runs.extend(headers.into_iter().map(Run::from));
        }
        Ok(runs)
    }
}

fn list_targets<'a>(redactions: impl IntoIterator<Item = &'a Run>) -> Targets<'a> {
    let mut targets = Targets::new();
    for run in redactions {
        for range in run.header.operation.list_redacted_ranges() {
            targets.entry(range.delta).or_default().push(run);
        }
    }
    targets
}

/// Applies, attaches and removes those of `targets` that lie in `entry`.
fn redact_entry(entry: &mut Entry, targets: &mut Targets) -> Result<(), Refusal> {
    for range in &entry.ranges {
        let ids = DeltaId::new(range.actor, range.start)..DeltaId::new(range.actor, range.end);
        for run in targets
            .extract_if(ids, |_, _| true)
            .flat_map(|(_, runs)| runs)
        {
            entry.redactions.insert_run(run);
        }
    }
    if entry.redactions.is_empty() {
        return Ok(());
    }
    let ranges = entry.redactions.list_ranges();
    if let Some(chunk) = entry.chunk.redact(&ranges).map_err(ReadError::from)? {
        entry.chunk = chunk;
    }
    // The entry must still fit in a frame.
    let redaction_count = entry.redactions.list_runs().len();
    check_limit(
        "redaction count of one entry",
        redaction_count,
        MAX_CHUNK_RUN_COUNT,
    )?;
    Ok(check_limit(
        "redacted entry size in bytes",
        entry.encode().len(),
        MAX_CHUNK_BYTES,
    )?)
}
