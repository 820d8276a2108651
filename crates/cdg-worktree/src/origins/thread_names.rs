//! Keeps origins valid when a new thread has to take a free name.
//!
//! Deltas are immutable, so each thread whose origins have the old name gets a `system` message. Its
//! external ID holds the old name, and its text the new one.

use std::path::Path;
use std::sync::Arc;

use cdg_client::{Document, Replica, TracedSpan, get_default_author};
use cdg_core::HistoryFilter;
use cdg_delta::Role;
use cdg_graph::Graph;
use rustc_hash::FxHashMap;

use super::{INDEX_FILE_NAME, OriginIndex};
use crate::error::Result;
use crate::threads::LocalThread;

fn format_external_id(old_name: &str) -> String {
    format!("renamed-thread:{old_name}")
}

/// Call this after `thread` has lost `old_name`. Repeating it changes nothing.
pub fn record_rename(
    repository_directory: &Path,
    old_name: &str,
    thread: &LocalThread,
) -> Result<()> {
    let mut renamed = Replica::from_store(thread.open_store()?, "")?;
    let graph = renamed.get_document().get_graph();
    // The next search replaces a damaged index, and reports it.
    OriginIndex::open(&repository_directory.join(INDEX_FILE_NAME))
        .and_then(|index| index.rename_thread(old_name, thread.get_name(), graph))
        .ok();
    let others = LocalThread::list_all(repository_directory)?
        .into_iter()
        .filter(|other| other != thread);
    // The sync of a damaged thread reports its error.
    for store in others.filter_map(|other| other.open_store().ok()) {
        let mut replica = Replica::from_store(store, &get_default_author())?;
        if has_origin_in(replica.get_document(), old_name, graph)? {
            replica.write_at(None, |transaction| {
                transaction.append_message(
                    Role::System,
                    thread.get_name(),
                    None,
                    Some(&format_external_id(old_name)),
                )
            })?;
        }
    }
    Ok(())
}

/// Returns whether an origin in `document` names `thread` and a delta of `graph`.
fn has_origin_in(document: &mut Document, thread: &str, graph: &Graph) -> Result<bool> {
    for delta in document.list_history(&document.get_graph().get_frontier(), HistoryFilter::All)? {
        let (_, _, attribution) = document.get_cause(delta)?;
        if let Some(origin) = attribution.and_then(|attribution| attribution.origin.as_ref())
            && origin.thread.as_deref() == Some(thread)
            && graph.contains(origin.message)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Replaces the old names of renamed threads in `spans`, which were traced in `document`.
pub fn update_thread_names(document: &mut Document, spans: &mut [TracedSpan]) {
    let own_name = Arc::<str>::from(document.get_source().get_thread());
    let mut names = FxHashMap::from_iter([(own_name.clone(), own_name)]);
    for span in spans {
        let name = names
            .entry(span.get_thread().clone())
            .or_insert_with_key(|old_name| {
                // Without the transcripts, the origin keeps its stored name.
                let message = document
                    .find_message_by_external_id(&format_external_id(old_name), None)
                    .ok()
                    .flatten();
                let message = message.and_then(|message| document.get_message(message).ok());
                message.map_or(old_name.clone(), |message| message.text.into())
            });
        span.origin.thread = Some(name.clone());
    }
}
