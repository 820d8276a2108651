//! Finds the received changes that a save which changes only whitespace cannot have missed.

use std::ops::Range;

use cdg_client::Document;
use cdg_core::FileWrites;
use cdg_delta::FileId;
use cdg_gate::is_reformatting;
use cdg_graph::{ActorId, DeltaId, Frontier};

use crate::error::Result;
use crate::record::read_content;

/// Each run costs up to two reads of an earlier version. A file with more keeps all of its protection.
const MAX_RUN_COUNT: usize = 100;

/// Lists the runs of `writes` that precede every version in which `file` had the words of `saved`.
pub fn list_seen_runs(
    document: &mut Document,
    file: FileId,
    writes: &FileWrites,
    saved: &str,
) -> Result<Vec<(ActorId, Range<u32>)>> {
    if writes.splices.len() > MAX_RUN_COUNT {
        return Ok(Vec::new());
    }
    let mut runs = writes.splices.clone();
    let get_last_id =
        |(actor, sequences): &(_, Range<u32>)| DeltaId::new(*actor, sequences.end - 1);
    for run in &writes.splices {
        let (first, last) = (DeltaId::new(run.0, run.1.start), get_last_id(run));
        // A run can span several saves, so a buffer may lack all of it or only its end.
        let mut cuts = vec![(first, document.get_run_structure(first)?.parents)];
        cuts.extend(
            (first != last).then(|| (last, DeltaId::new(last.actor, last.sequence - 1).into())),
        );
        for (cut, parents) in cuts {
            let (graph, ends) = (document.get_graph(), writes.splices.iter().map(get_last_id));
            let others = ends.filter(|&end| end != last && !graph.is_ancestor(cut, end));
            let version =
                graph.reduce_frontier(&Vec::from_iter(others.chain(parents.iter().copied())));
            if has_words(document, &version, file, saved)? {
                let graph = document.get_graph();
                runs.retain(|other| other != run && graph.is_ancestor(get_last_id(other), cut));
            }
        }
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
