//! The result of `cdg redact`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::sync::Arc;

use cdg_core::Occurrences;
use cdg_graph::{DeltaId, Frontier};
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
    pub searched_thread_count: usize,
    /// The running tool calls whose input has a match.
    pub running_call_count: usize,
    /// The threads with a match.
    pub threads: Vec<ThreadReport>,
    /// What could not be searched or erased.
    pub failures: Vec<String>,
}

#[derive(Serialize)]
pub struct ThreadReport {
    thread: String,
    paths: BTreeSet<Arc<str>>,
    messages: BTreeSet<DeltaId>,
}

impl Report {
    pub fn add_thread(&mut self, thread: &str, found: &Occurrences) {
        let redaction = &found.redaction;
        let lengths = redaction
            .ranges
            .iter()
            .map(|range| range.length)
            .chain(redaction.blob_ranges.iter().map(|range| range.length));
        self.character_count += lengths.map(u64::from).sum::<u64>();
        self.blob_count += redaction.blobs.len()
            + redaction
                .blob_ranges
                .chunk_by(|left, right| left.blob == right.blob)
                .count();
        self.searched_thread_count += 1;
        self.failures.extend(
            found
                .gaps
                .iter()
                .map(|gap| format!("thread {thread:?}: {gap}")),
        );
        if !redaction.is_empty() {
            self.threads.push(ThreadReport {
                thread: thread.to_owned(),
                paths: found.paths.clone(),
                messages: found.messages.clone(),
            });
        }
    }

    pub fn write_text(&self, output: &mut impl Write, is_dry_run: bool) -> io::Result<()> {
        for ThreadReport {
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
        let amount = format!(
            "{} characters and {} blobs",
            self.character_count, self.blob_count
        );
        if self.threads.is_empty() {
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
