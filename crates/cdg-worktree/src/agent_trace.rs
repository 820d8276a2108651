//! Exports line attribution as an Agent Trace 0.1.0 record.
//!
//! The format has no columns, so a line belongs to every message that wrote a character in it other
//! than whitespace. Imported text is left out, unless an earlier thread on this disk wrote it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cdg_client::Document;
use cdg_delta::{Certainty, Operation, Role};
use cdg_graph::DeltaId;
use rustc_hash::FxHashMap;
use serde::Serialize;
use serde_json::{Value, json};

use crate::error::Result;
use crate::origins::{OriginSources, TracedSpan, VersionId, is_from_git};
use crate::other_threads::OtherThreads;
use crate::worktree::Worktree;

/// Files share chunks, so this many are merged together.
const MERGED_FILE_COUNT: usize = 1024;

/// Inclusive ranges of line numbers, counted from 1.
type LineRanges = Vec<(u64, u64)>;

/// A message, its thread, and how text was linked to it.
type Link = (DeltaId, Arc<str>, Certainty);

/// A thread, and one of its messages.
type MessageKey = (Arc<str>, DeltaId);

/// A message and its ancestors.
type MessageChain = Vec<(DeltaId, Role)>;

/// A record can have millions of ranges, so its repeated parts are not [`Value`] trees.
#[derive(Serialize)]
struct Record {
    #[serde(flatten)]
    header: Value,
    files: Vec<TracedFile>,
}

#[derive(Serialize)]
struct TracedFile {
    path: String,
    conversations: Vec<ConversationRanges>,
}

#[derive(Serialize)]
struct ConversationRanges {
    #[serde(flatten)]
    conversation: Arc<Conversation>,
    ranges: Vec<LineRange>,
}

#[derive(Serialize)]
struct LineRange {
    start_line: u64,
    end_line: u64,
}

#[derive(Serialize)]
struct Conversation {
    url: String,
    contributor: Contributor,
    related: Vec<RelatedResource>,
    certainty: Certainty,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum Contributor {
    Ai,
    Unknown,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum RelatedResource {
    Prompt { url: String },
}

/// `commit` is the git commit that has the files of `version`, if there is one. `format_url`
/// returns the link to a message of a thread. `fetch_chains` looks up the messages of threads that
/// are not on this disk.
pub fn build_agent_trace(
    worktree: &mut Worktree,
    version: &[DeltaId],
    commit: Option<&str>,
    format_url: &dyn Fn(&str, DeltaId) -> String,
    fetch_chains: &dyn Fn(BTreeSet<MessageKey>) -> BTreeMap<MessageKey, MessageChain>,
) -> Result<impl Serialize + use<>> {
    let (mut traced_files, mut links) =
        (Vec::new(), FxHashMap::<DeltaId, BTreeSet<Link>>::default());
    let entries = worktree.get_document().list_files(version)?;
    let mut sources = None;
    let paths = OriginSources::use_finder(
        &mut sources,
        &worktree.capture,
        worktree.replica.get_document(),
        |finder| {
            let mut paths = Vec::new();
            for entry in entries.iter().filter(|entry| entry.blob.is_none()) {
                // An unedited file matters only if a thread has recorded its path.
                if entry.imported_blob.is_none()
                    || !(finder
                        .index
                        .list_path_versions(&entry.path, VersionId::MAX)?)
                    .is_empty()
                {
                    paths.push(&*entry.path);
                }
            }
            Ok(paths)
        },
    )?;
    for paths in paths.chunks(MERGED_FILE_COUNT) {
        let texts = worktree.get_document().read_files(version, paths)?;
        let span_lists = OriginSources::use_finder(
            &mut sources,
            &worktree.capture,
            worktree.replica.get_document(),
            |finder| finder.trace_files(&finder.thread.clone(), version, paths, 0, None),
        )?;
        for ((path, text), spans) in paths.iter().zip(texts).zip(span_lists) {
            let ranges = list_line_ranges(&text, &spans);
            for link in ranges.keys() {
                links.entry(link.0).or_default().insert(link.clone());
            }
            traced_files.extend((!ranges.is_empty()).then_some((path, ranges)));
        }
    }
    let mut threads = OtherThreads::new(worktree.get_layout());
    let (mut chains, mut remote_keys) = (BTreeMap::new(), BTreeSet::new());
    let mut known_messages = FxHashMap::default();
    let mut messages = Vec::from_iter(links.keys().copied());
    worktree.get_document().sort_for_reading(&mut messages);
    for (message, thread, _) in messages.iter().flat_map(|message| &links[message]) {
        let key = (thread.clone(), *message);
        match threads.open_replica(thread)? {
            Some(replica) => {
                let known = known_messages.entry(thread.clone()).or_default();
                chains.insert(key, read_chain(replica.get_document(), *message, known)?);
            }
            None => drop(remote_keys.insert(key)),
        }
    }
    if !remote_keys.is_empty() {
        chains.append(&mut fetch_chains(remote_keys));
    }
    let templates = FxHashMap::<_, _>::from_iter(links.values().flatten().map(|link| {
        let chain = chains.get(&(link.1.clone(), link.0));
        (
            link,
            describe_conversation(link, chain.map_or(&[], |chain| chain), format_url),
        )
    }));
    let files = Vec::from_iter(traced_files.into_iter().map(|(path, ranges)| {
        let convert_range = |(start_line, end_line)| LineRange {
            start_line,
            end_line,
        };
        let conversations = ranges.into_iter().map(|(link, ranges)| ConversationRanges {
            conversation: Arc::clone(&templates[&link]),
            ranges: ranges.into_iter().map(convert_range).collect(),
        });
        TracedFile {
            path: path.to_string(),
            conversations: conversations.collect(),
        }
    }));
    let mut header = json!({
        "version": "0.1.0",
        "id": uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string(),
        "timestamp": format!("{:.0}", jiff::Timestamp::now()),
        "tool": { "name": "cdg", "version": env!("CARGO_PKG_VERSION") },
    });
    if let Some(commit) = commit {
        header["vcs"] = json!({ "type": "git", "revision": commit });
    }
    Ok(Record { header, files })
}

fn list_line_ranges(text: &str, spans: &[TracedSpan]) -> BTreeMap<Link, LineRanges> {
    let (mut characters, mut line) = (text.chars(), 1);
    let mut ranges: BTreeMap<Link, LineRanges> = BTreeMap::new();
    // Typed text has a span for each character.
    let get_key = |span: &TracedSpan| {
        let origin = &span.origin;
        (origin.message, origin.certainty, is_from_git(origin))
    };
    for group in spans.chunk_by(|left, right| {
        get_key(left) == get_key(right) && left.get_thread() == right.get_thread()
    }) {
        let (message, certainty, is_imported) = get_key(&group[0]);
        let link = (message, group[0].get_thread().clone(), certainty);
        let ranges = ranges.entry(link).or_default();
        let length = group.iter().map(|span| span.length as usize).sum();
        for character in characters.by_ref().take(length) {
            match ranges.last_mut() {
                _ if character.is_whitespace() || is_imported => {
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

/// `known_messages` has the role and the parent of each message of `document` that was read before.
fn read_chain(
    document: &mut Document,
    message: DeltaId,
    known_messages: &mut FxHashMap<DeltaId, (Role, Option<DeltaId>)>,
) -> Result<MessageChain> {
    let (mut chain, mut next) = (Vec::new(), Some(message));
    while let Some(id) = next {
        let (role, parent) = match known_messages.entry(id) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let role = match document.get_run_structure(id)?.operation {
                    Operation::Message { role, .. } => role,
                    _ => Role::System,
                };
                *entry.insert((role, document.get_message_parent(id)?))
            }
        };
        // Only the message itself and its prompts are exported.
        chain.extend((id == message || role == Role::User).then_some((id, role)));
        next = parent;
    }
    Ok(chain)
}

fn describe_conversation(
    (message, thread, certainty): &Link,
    chain: &[(DeltaId, Role)],
    format_url: &dyn Fn(&str, DeltaId) -> String,
) -> Arc<Conversation> {
    let contributor = match chain.first().map(|(_, role)| role) {
        Some(Role::Tool | Role::Assistant) => Contributor::Ai,
        // An editor, a formatter and an agent without hooks all look the same on disk.
        _ => Contributor::Unknown,
    };
    let prompts = chain.iter().filter(|(_, role)| *role == Role::User);
    let related = prompts.map(|(prompt, _)| RelatedResource::Prompt {
        url: format_url(thread, *prompt),
    });
    Arc::new(Conversation {
        url: format_url(thread, *message),
        contributor,
        related: related.collect(),
        certainty: *certainty,
    })
}
