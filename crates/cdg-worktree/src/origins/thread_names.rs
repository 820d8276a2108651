//! Keeps origins valid when a new thread has to take a free name.
//!
//! Deltas are immutable, so each thread whose origins have the old name gets a `system` message. Its
//! external ID holds the old name, and its text the new one.

use std::path::Path;

use cdg_client::{Document, Replica, format_rename_id, get_default_author};
use cdg_core::HistoryFilter;
use cdg_delta::Role;
use cdg_graph::Graph;

use super::{INDEX_FILE_NAME, OriginIndex};
use crate::error::Result;
use crate::threads::LocalThread;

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
                    Some(&format_rename_id(old_name)),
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
