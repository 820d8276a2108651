//! Finds the thread of an ID that is not from the current one.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use cdg_client::Document;
use cdg_client::sync::ServerConfig;
use cdg_graph::DeltaId;
use cdg_worktree::{Layout, OtherThreads};

/// Calls `read` with the thread that has `delta`: one of the repository of `layout`, or else `thread`,
/// which is downloaded into a temporary store.
pub fn read_other_thread<T>(
    layout: Option<&Layout>,
    delta: DeltaId,
    thread: Option<&str>,
    read: impl FnOnce(&mut Document) -> Result<T>,
) -> Result<T> {
    if let Some(mut threads) = layout.map(OtherThreads::new)
        && let Some(name) = threads.find_thread_with_delta(delta)?
        && let Some(replica) = threads.open_replica(&name)?
    {
        return read(replica.get_document());
    }
    let thread = thread.with_context(|| {
        format!("unknown revision \"{delta}\": no thread on this disk has it; name its thread with --thread to download that")
    })?;
    let (directory, has_space) = (tempfile::tempdir()?, Arc::new(|_| true) as _);
    let config = ServerConfig::from_environment(None)?;
    let mut replica =
        cdg_index::download_thread(&config, thread, directory.path(), &has_space, |_| true)?;
    let document = replica.get_document();
    ensure!(
        document.get_graph().get_delta_count() > 0,
        "thread {thread:?} does not exist"
    );
    ensure!(
        document.get_graph().contains(delta),
        "thread {thread:?} has no delta {delta}"
    );
    read(document)
}
