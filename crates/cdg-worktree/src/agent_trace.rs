//! Exports line attribution as an Agent Trace 0.1.0 record.
//!
//! The format has no columns, so a line belongs to every message that wrote a character in it other
//! than whitespace. Imported text is left out: its author is in git.

use std::collections::{BTreeMap, HashMap};

use cdg_client::Document;
use cdg_core::FileReader;
use cdg_delta::Role;
use cdg_graph::DeltaId;
use serde_json::{Value, json};

use crate::error::Result;
use crate::record::IMPORT_AUTHOR;

/// Inclusive ranges of line numbers, counted from 1.
type LineRanges = Vec<(u64, u64)>;

/// `commit` is the git commit that has the files of `version`, if there is one. `format_url`
/// returns the link to a message.
pub fn build_agent_trace(
    document: &mut Document,
    version: &[DeltaId],
    commit: Option<&str>,
    format_url: &dyn Fn(DeltaId) -> String,
) -> Result<Value> {
    let mut templates: HashMap<DeltaId, Option<Value>> = HashMap::new();
    let mut files = Vec::new();
    for entry in document.list_files(version)? {
        if entry.blob.is_some() || entry.imported_blob.is_some() {
            continue;
        }
        let mut conversations = Vec::new();
        for (message, ranges) in document.map_file(version, &entry.path, list_line_ranges)? {
            if let std::collections::hash_map::Entry::Vacant(entry) = templates.entry(message) {
                entry.insert(describe_conversation(document, message, format_url)?);
            }
            if let Some(mut conversation) = templates[&message].clone() {
                let describe = |(start, end)| json!({ "start_line": start, "end_line": end });
                conversation["ranges"] = ranges.into_iter().map(describe).collect();
                conversations.push(conversation);
            }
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

fn list_line_ranges(file: &mut FileReader<'_>) -> cdg_core::Result<BTreeMap<DeltaId, LineRanges>> {
    let (text, length) = (file.read_text()?, file.get_length()?);
    let (mut characters, mut line) = (text.chars(), 1);
    let mut ranges: BTreeMap<DeltaId, LineRanges> = BTreeMap::new();
    file.visit_spans(0..length, |span| {
        let ranges = ranges.entry(span.message).or_default();
        for character in characters.by_ref().take(span.length as usize) {
            match ranges.last_mut() {
                _ if character.is_whitespace() => line += u64::from(character == '\n'),
                Some((_, end)) if *end + 1 >= line => *end = line,
                _ => ranges.push((line, line)),
            }
        }
    })?;
    ranges.retain(|_, ranges| !ranges.is_empty());
    Ok(ranges)
}

/// Returns `None` for an import.
fn describe_conversation(
    document: &mut Document,
    message: DeltaId,
    format_url: &dyn Fn(DeltaId) -> String,
) -> Result<Option<Value>> {
    let chain = document.list_message_chain(message)?;
    let contributor = match chain[0].role {
        Role::System if *chain[0].author == *IMPORT_AUTHOR => return Ok(None),
        Role::Tool | Role::Assistant => "ai",
        // An editor, a formatter and an agent without hooks all look the same on disk.
        Role::System | Role::User => "unknown",
    };
    let prompts = chain.iter().filter(|message| message.role == Role::User);
    let related: Value = prompts
        .map(|prompt| json!({ "type": "prompt", "url": format_url(prompt.message) }))
        .collect();
    Ok(Some(
        json!({ "url": format_url(message), "contributor": { "type": contributor }, "related": related }),
    ))
}
