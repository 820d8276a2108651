//! The result of a redaction.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::Arc;

use cdg_graph::{DeltaId, Frontier};
use cdg_server::redaction::{BlobMatch, ThreadReport};
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Report {
    /// The erased characters, and bytes of binary files, of all threads.
    character_count: u64,
    /// The blobs that are erased, wholly or in part.
    blob_count: usize,
    /// The redaction deltas of the current thread; absent in a dry run.
    pub version: Option<Frontier>,
    pub acknowledged: bool,
    /// Whether the cluster has stopped serving the text, and has yet to erase it in the other threads.
    pub erasure_pending: bool,
    pub searched_thread_count: usize,
    #[serde(skip)]
    searched_threads: BTreeSet<String>,
    /// The running tool calls whose input has a match.
    pub running_call_count: usize,
    /// The blobs with a match that no thread names.
    unreferenced_blob_count: usize,
    /// The threads with a match.
    pub threads: Vec<MatchedThread>,
    /// What could not be searched or erased.
    pub failures: Vec<String>,
}

#[derive(Serialize)]
pub struct MatchedThread {
    thread: String,
    paths: BTreeSet<Arc<str>>,
    messages: BTreeSet<DeltaId>,
}

impl Report {
    pub fn add_thread(&mut self, report: ThreadReport) {
        let thread = report.thread;
        // After a failover, the new leader may search a thread again.
        let is_new = self.searched_threads.insert(thread.clone());
        self.searched_thread_count = self.searched_threads.len();
        for failure in report.failures {
            let failure = format!("thread {thread:?}: {failure}");
            if is_new || !self.failures.contains(&failure) {
                self.failures.push(failure);
            }
        }
        let has_match = report.character_count > 0 || report.blob_count > 0;
        if let Some(known) = self
            .threads
            .iter_mut()
            .find(|known| !is_new && known.thread == thread)
        {
            // Another form or part of the text may be in other files.
            known.paths.extend(report.paths);
            known.messages.extend(report.messages);
        } else if has_match {
            self.character_count += report.character_count;
            self.blob_count += report.blob_count;
            self.threads.push(MatchedThread {
                thread,
                paths: report.paths,
                messages: report.messages,
            });
        }
    }

    pub fn add_blob(&mut self, found: &BlobMatch) {
        self.unreferenced_blob_count += 1;
        self.blob_count += 1;
        self.character_count +=
            (found.ranges.iter().map(|range| u64::from(range.length))).sum::<u64>();
        if found.is_truncated {
            (self.failures).push(format!(
                "blob {} has more than {} matches; repeat the command",
                found.blob,
                found.ranges.len()
            ));
        }
    }

    pub fn has_stored_matches(&self) -> bool {
        !self.threads.is_empty() || self.unreferenced_blob_count > 0
    }

    pub fn write_text(&self, output: &mut impl Write, is_dry_run: bool) -> io::Result<()> {
        for MatchedThread {
            thread,
            paths,
            messages,
        } in &self.threads
        {
            writeln!(output, "Thread {thread:?}")?;
            paths
                .iter()
                .try_for_each(|path| writeln!(output, "  file {path:?}"))?;
            messages
                .iter()
                .try_for_each(|message| writeln!(output, "  message {message}"))?;
        }
        if self.running_call_count > 0 {
            writeln!(
                output,
                "Inputs of running tool calls: {}",
                self.running_call_count
            )?;
        }
        if self.unreferenced_blob_count > 0 {
            writeln!(
                output,
                "Blobs that no thread names: {}",
                self.unreferenced_blob_count
            )?;
        }
        let amount = format!(
            "{} characters and {} blobs",
            self.character_count, self.blob_count
        );
        if self.erasure_pending {
            writeln!(
                output,
                "Redacted {amount} in the local threads. The cluster no longer serves the text, but has not \
                 erased it yet; repeat the command without --no-wait to complete that"
            )
        } else if !self.has_stored_matches() {
            Ok(())
        } else if is_dry_run {
            writeln!(output, "Would redact {amount}")
        } else if self.acknowledged {
            writeln!(
                output,
                "Redacted {amount}; other replicas erase them at their next sync"
            )
        } else {
            writeln!(
                output,
                "Redacted {amount} locally; sync to erase them everywhere"
            )
        }
    }
}
