//! Pages of a thread's messages, also of a thread that is only on the cluster.

use std::sync::Arc;

use anyhow::Result;
use cdg_client::Document;
use cdg_client::sync::ServerConfig;
use cdg_graph::DeltaId;
use cdg_worktree::{PendingInputs, read_with_transcripts};

use crate::messages::MessageView;

/// Lists up to `limit` messages of all branches that follow `after`, oldest first.
pub fn read_transcript(
    document: &mut Document,
    inputs: &PendingInputs,
    after: Option<DeltaId>,
    limit: usize,
) -> Result<Vec<MessageView>> {
    let version = document.get_graph().get_frontier();
    let messages = read_with_transcripts(document, |document| {
        document.list_messages_since(&version, &[], after, Some(limit))
    })?;
    (messages
        .into_iter()
        .map(|message| MessageView::new(document, inputs, message)))
    .collect()
}

/// As [`read_transcript`]. It downloads `thread` into a temporary store, without its unedited files.
pub fn fetch_transcript(
    config: &ServerConfig,
    thread: &str,
    after: Option<DeltaId>,
    limit: usize,
) -> Result<Vec<MessageView>> {
    let (directory, has_space) = (tempfile::tempdir()?, Arc::new(|_| true) as _);
    let mut replica =
        cdg_index::download_thread(config, thread, directory.path(), &has_space, |_| true)?;
    let document = replica.get_document();
    anyhow::ensure!(
        document.get_graph().get_delta_count() > 0,
        "thread {thread:?} does not exist"
    );
    read_transcript(document, &PendingInputs::default(), after, limit)
}
