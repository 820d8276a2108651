//! Finds the received changes that a save which changes only whitespace cannot have missed.

use std::ops::Range;

use cdg_client::Document;
use cdg_core::FileWrites;
use cdg_delta::FileId;
use cdg_gate::is_reformatting;
use cdg_graph::{ActorId, DeltaId, Frontier};

use crate::error::Result;
use crate::record::read_content;

/// How many of a file's latest received runs are inspected. Earlier ones stay protected.
const MAX_RUN_COUNT: usize = 64;

/// Lists the received runs of `writes` that precede a change of the words of `file`, or are one. A
/// buffer with the words of `saved` has them.
pub fn list_seen_runs(
    document: &mut Document,
    file: FileId,
    writes: &FileWrites,
    saved: &str,
    is_received: impl Fn(DeltaId) -> bool,
) -> Result<Vec<(ActorId, Range<u32>)>> {
    let ends = Vec::from_iter(writes.splices.iter().map(|(actor, sequences)| {
        [sequences.start, sequences.end - 1].map(|sequence| DeltaId::new(*actor, sequence))
    }));
    let received_ends = ends.iter().rev().filter(|[first, _]| is_received(*first));
    let mut runs = Vec::new();
    for &[first, last] in received_ends.take(MAX_RUN_COUNT) {
        // A run can span several saves, so a buffer may lack all of it or only its end.
        let mut cuts = vec![(first, document.get_run_structure(first)?.parents)];
        cuts.extend(
            (first != last).then(|| (last, DeltaId::new(last.actor, last.sequence - 1).into())),
        );
        let mut may_be_missed = false;
        for (cut, parents) in cuts {
            let graph = document.get_graph();
            let others = ends.iter().map(|[_, end]| *end);
            let others = others.filter(|&end| end != last && !graph.is_ancestor(cut, end));
            let tips = Vec::from_iter(others.chain(parents.iter().copied()));
            let version = graph.reduce_frontier(&tips);
            may_be_missed = may_be_missed || has_words(document, &version, file, saved)?;
        }
        runs.extend((!may_be_missed).then(|| (first.actor, first.sequence..last.sequence + 1)));
    }
    Ok(runs)
}

fn has_words(
    document: &mut Document,
    version: &Frontier,
    file: FileId,
    text: &str,
) -> Result<bool> {
    let Some(entry) = document.find_entry(version, file)? else {
        return Ok(false);
    };
    let content = read_content(document, version, &entry.path)?;
    let old_text = content.as_ref().and_then(|content| content.as_text());
    Ok(old_text.is_some_and(|old_text| is_reformatting(old_text, text)))
}
