//! Exports line attribution as an Agent Trace 0.1.0 record.
//!
//! The format has no columns, so a line belongs to every message that wrote a character in it other
//! than whitespace. Imported text is left out: its author is in git.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use cdg_delta::{Certainty, Role};
use cdg_graph::DeltaId;
use serde_json::{Value, json};

use crate::error::Result;
use crate::origins::{TracedSpan, is_from_git};
use crate::other_threads::OtherThreads;
use crate::transcripts::read_with_transcripts;
use crate::worktree::Worktree;

/// Inclusive ranges of line numbers, counted from 1.
type LineRanges = Vec<(u64, u64)>;

/// A message, its thread, and how text was linked to it.
type Link = (DeltaId, Arc<str>, Certainty);

/// `commit` is the git commit that has the files of `version`, if there is one. `format_url`
/// returns the link to a message of a thread.
pub fn build_agent_trace(
    worktree: &mut Worktree,
    version: &[DeltaId],
    commit: Option<&str>,
    format_url: &dyn Fn(&str, DeltaId) -> String,
) -> Result<Value> {
    let mut templates: HashMap<Link, Value> = HashMap::new();
    let mut threads = OtherThreads::new(worktree.get_layout());
    let mut files = Vec::new();
    for entry in worktree.get_document().list_files(version)? {
        if entry.blob.is_some() || entry.imported_blob.is_some() {
            continue;
        }
        let mut conversations = Vec::new();
        let text = worktree.get_document().read_file(version, &entry.path)?;
        for (link, ranges) in
            list_line_ranges(&text, &worktree.trace_text(version, &entry.path, 0, None)?)
        {
            if !templates.contains_key(&link) {
                templates.insert(
                    link.clone(),
                    describe_conversation(&mut threads, &link, format_url)?,
                );
            }
            let mut conversation = templates[&link].clone();
            let describe = |(start, end)| json!({ "start_line": start, "end_line": end });
            conversation["ranges"] = ranges.into_iter().map(describe).collect();
            conversations.push(conversation);
        }
        if !conversations.is_empty() {
            files.push(json!({ "path": entry.path, "conversations": conversations }));
        }
    }
    let mut record = json!({
        "version": "0.1.0",
        "id": uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string(),
        "timestamp": format!("{:.0}", jiff::Timestamp::now()),
        "tool": { "name": "cdg", "version": env!("CARGO_PKG_VERSION") },
        "files": files,
    });
    if let Some(commit) = commit {
        record["vcs"] = json!({ "type": "git", "revision": commit });
    }
    Ok(record)
}

fn list_line_ranges(text: &str, spans: &[TracedSpan]) -> BTreeMap<Link, LineRanges> {
    let (mut characters, mut line) = (text.chars(), 1);
    let mut ranges: BTreeMap<Link, LineRanges> = BTreeMap::new();
    for span in spans {
        let link = (
            span.origin.message,
            span.get_thread().clone(),
            span.origin.certainty,
        );
        let ranges = ranges.entry(link).or_default();
        for character in characters.by_ref().take(span.length as usize) {
            match ranges.last_mut() {
                _ if character.is_whitespace() || is_from_git(&span.origin) => {
                    line += u64::from(character == '\n')
                }
                Some((_, end)) if *end + 1 >= line => *end = line,
                _ => ranges.push((line, line)),
            }
        }
    }
    ranges.retain(|_, ranges| !ranges.is_empty());
    ranges
}

fn describe_conversation(
    threads: &mut OtherThreads,
    (message, thread, certainty): &Link,
    format_url: &dyn Fn(&str, DeltaId) -> String,
) -> Result<Value> {
    let chain = threads.open_replica(thread)?.map(|replica| {
        read_with_transcripts(replica.get_document(), |document| {
            document.list_message_chain(*message)
        })
    });
    let chain = chain.transpose()?.unwrap_or_default();
    let contributor = match chain.first().map(|cause| cause.role) {
        Some(Role::Tool | Role::Assistant) => "ai",
        // An editor, a formatter and an agent without hooks all look the same on disk.
        _ => "unknown",
    };
    let prompts = chain.iter().filter(|message| message.role == Role::User);
    let related: Value = prompts
        .map(|prompt| json!({ "type": "prompt", "url": format_url(thread, prompt.message) }))
        .collect();
    Ok(json!({
        "url": format_url(thread, *message),
        "contributor": { "type": contributor },
        "related": related,
        "certainty": certainty,
    }))
}
