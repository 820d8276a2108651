//! Resolves the conflicts of a rename that was repeated at the older base of a stale save.
//!
//! The repetition stands for its original: a later rename of either supersedes both.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_client::{Document, ErrorKind, Replica};
use cdg_delta::{Certainty, Operation, Role};
use cdg_graph::{DeltaId, Frontier, Graph};

use crate::error::Result;
use crate::record::stale_saves::REPETITION_ID_PREFIX;

type PathWrite = (DeltaId, Arc<str>);

/// Advances `merged`, which contains both `sides`, past each rename that resolves such a conflict.
/// Returns the new path of each of those files, by its old path.
pub fn resolve_repetitions(
    replica: &mut Replica,
    sides: [&[DeltaId]; 2],
    merged: &mut Frontier,
) -> Result<BTreeMap<Arc<str>, Arc<str>>> {
    let mut new_paths = BTreeMap::new();
    for (file, writes) in (replica.get_document()).list_competing_renames(merged, sides)? {
        let document = replica.get_document();
        let (mut originals, mut repetitions, mut cause) = (Vec::new(), Vec::new(), None);
        for write in writes {
            match find_repetition_cause(document, write.0)? {
                Some(message) => {
                    cause = Some(message);
                    repetitions.push(write);
                }
                None => originals.push(write),
            }
        }
        let (Some(cause), Some(entry)) = (cause, document.find_entry(merged, file)?) else {
            continue;
        };
        let Some(path) = find_latest_path(document.get_graph(), &originals, &repetitions) else {
            continue;
        };
        // With this cause, the resolution is a repetition too.
        let result = replica.write_at(Some(merged), |transaction| {
            transaction.set_attributed_cause(Some(cause), Certainty::Unknown, &[])?;
            let mut old_path = entry.path.to_string();
            if old_path == path {
                // A file cannot be renamed to its own path.
                old_path = format!("renaming-{:016x}", rand::random::<u64>());
                transaction.rename_file(path, &old_path)?;
            }
            transaction.rename_file(&old_path, path)
        });
        match result {
            // Another file has taken `path`, so the conflict stays.
            Err(error) if error.get_kind() == ErrorKind::AlreadyExists => {}
            result => {
                (_, *merged) = result?;
                new_paths.insert(entry.path, path.into());
            }
        }
    }
    Ok(new_paths)
}

/// Returns the cause of `delta`, if that has repeated a change for a stale save.
fn find_repetition_cause(document: &mut Document, delta: DeltaId) -> Result<Option<DeltaId>> {
    let result = document
        .get_cause(delta)
        .map(|(cause, ..)| cause)
        .and_then(|cause| Ok((cause, document.get_run(cause)?)));
    let (cause, run) = match result {
        // During a bulk download, the conflict stays.
        Err(cdg_core::Error::MissingTranscript(_)) => return Ok(None),
        result => result?,
    };
    let is_repetition = matches!(
        run.header.operation,
        Operation::Message { role: Role::System, external_id: Some(id) }
            if id.starts_with(REPETITION_ID_PREFIX)
    );
    Ok(is_repetition.then_some(cause))
}

/// Returns the path of those `originals` that no other supersedes, unless they have different paths.
fn find_latest_path<'a>(
    graph: &Graph,
    originals: &'a [PathWrite],
    repetitions: &[PathWrite],
) -> Option<&'a str> {
    let is_superseded = |delta: DeltaId| {
        (originals.iter()).any(|(later, _)| *later != delta && graph.is_ancestor(delta, *later))
    };
    let mut latest = originals.iter().filter(|(delta, path)| {
        !is_superseded(*delta)
            && !repetitions.iter().any(|(repetition, repeated_path)| {
                repeated_path == path
                    && !graph.is_ancestor(*repetition, *delta)
                    && is_superseded(*repetition)
            })
    });
    let (_, path) = latest.next()?;
    latest.all(|(_, other)| other == path).then_some(path)
}
