//! Finds the assistant text and the prompt that led to a tool call. Hooks carry neither the former
//! nor, if they were installed in the middle of a turn, the latter.
//!
//! A transcript is read once, incrementally. Only the locations of texts are kept, so a text
//! reaches the store only when a recorded tool call refers to it.

mod cursor;

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::event::HookEvent;
use super::masking;
use crate::agents::Agent;
use crate::agents::records::Record;
use crate::capture::database::Database;
use crate::digest::compute_digest;
use crate::error::{IoContext, Result};
pub use cursor::PromptPosition;
use cursor::{Cursor, IndexUpdates};

/// The record of a queued prompt can have the time of its submission, which precedes its hook by at most this.
const MAX_HOOK_DELAY_MS: i64 = 5000;

pub struct TranscriptText {
    /// Equal for every tool call that follows this text.
    pub id: String,
    /// Masked.
    pub text: String,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TextLocation {
    offset: u64,
    length: usize,
    /// Of the text; detects a transcript that has been rewritten.
    digest: String,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CallContext {
    pub prompt: Option<TextLocation>,
    /// The last prompt that the model has received since `prompt`, during its turn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub queued_prompt: Option<TextLocation>,
    /// The last text that the person has typed with an approval or a denial, and its turn. No hook reports it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub instruction: Option<(TextLocation, String)>,
    pub reply: Vec<TextLocation>,
    /// The model of the last response.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
}

pub struct Transcript<'a> {
    database: &'a Database,
    agent: Agent,
    path: PathBuf,
    file: File,
}

impl<'a> Transcript<'a> {
    /// Opens the transcript of the event's conversation, if it exists, and indexes its new lines.
    pub fn open(database: &'a Database, event: &HookEvent) -> Result<Option<Self>> {
        let agent = event.conversation.agent;
        let path = find_subagent_file(event, "jsonl").or_else(|| find_main_file(event));
        let Some(path) = path.filter(|path| path.is_file()) else {
            return Ok(None);
        };
        let file = File::open(&path).add_context("open the transcript", &path)?;
        let transcript = Self {
            database,
            agent,
            path,
            file,
        };
        transcript.index_new_lines()?;
        Ok(Some(transcript))
    }

    /// Returns `None` if the transcript does not hold the call yet.
    pub fn find_context(&self, call_id: &str) -> Result<Option<CallContext>> {
        self.database
            .get_value(&self.format_key(&format!("call/{call_id}")))
    }

    /// Returns the model of the last response, if that ends with `text`.
    pub fn find_reply_model(&self, text: &str) -> Result<Option<String>> {
        let cursor: Cursor =
            (self.database.get_value(&self.format_key("cursor"))?).unwrap_or_default();
        let reply = self.read_text(&cursor.context.reply);
        Ok((cursor.context.model)
            .filter(|_| reply.is_some_and(|reply| reply.text.trim().ends_with(text.trim()))))
    }

    /// Returns whether a Codex command has started and not finished. Such a command raises no
    /// closing hook unless the model polls it.
    pub fn is_running(&self, call_id: &str) -> Result<bool> {
        let key = self.format_key(&format!("completed/{call_id}"));
        Ok(self.agent.get_behavior().detaches_commands
            && self.database.get_value::<bool>(&key)?.is_none())
    }

    /// Returns whether a command has run to its end, with or without a closing hook.
    pub fn has_completed(&self, call_id: &str) -> Result<bool> {
        let key = self.format_key(&format!("completed/{call_id}"));
        Ok(self.database.get_value(&key)? == Some(true))
    }

    /// Returns whether a call of Claude Code had failed by `time_ms`. No hook reports a denial or an interruption.
    pub fn has_failed(&self, call_id: &str, time_ms: u64) -> Result<bool> {
        let key = self.format_key(&format!("failed/{call_id}"));
        let failure_time_ms = self.database.get_value::<i64>(&key)?;
        Ok(failure_time_ms.is_some_and(|failure_time_ms| failure_time_ms <= time_ms as i64))
    }

    /// Returns whether the model has received, at `position`, the prompt with `digest` whose hook ran at `time_ms`.
    pub fn has_prompt(&self, position: PromptPosition, digest: &str, time_ms: u64) -> Result<bool> {
        let key = self.format_prompt_key(position, digest);
        let record_time_ms = self.database.get_value::<i64>(&key)?;
        Ok(record_time_ms >= Some(time_ms as i64 - MAX_HOOK_DELAY_MS))
    }

    fn format_prompt_key(&self, position: PromptPosition, digest: &str) -> String {
        self.format_key(&match position {
            PromptPosition::TurnStart => format!("started/{digest}"),
            PromptPosition::WithinTurn => format!("queued/{digest}"),
        })
    }

    fn format_key(&self, name: &str) -> String {
        format!(
            "transcript/{}/{name}",
            compute_digest(&self.path.to_string_lossy())
        )
    }

    /// Returns `None` if `locations` is empty, or the transcript no longer has the text.
    pub fn read_text(&self, locations: &[TextLocation]) -> Option<TranscriptText> {
        let read_block = |location: &TextLocation| {
            let mut line = vec![0; location.length];
            self.file.read_exact_at(&mut line, location.offset).ok()?;
            let (Record::Prompt { text, .. }
            | Record::QueuedPrompt { text, .. }
            | Record::AnnotatedResult {
                instruction: Some((text, _)),
                ..
            }
            | Record::Output { text, .. }) = self.agent.parse_record(&line)
            else {
                return None;
            };
            (compute_digest(&text) == location.digest).then_some(text)
        };
        let last = locations.last()?;
        let blocks: Vec<String> = locations.iter().map(read_block).collect::<Option<_>>()?;
        Some(TranscriptText {
            id: format!("{}-{}", last.offset, last.digest),
            text: masking::mask_credentials(&blocks.join("\n")).into_owned(),
        })
    }

    fn index_new_lines(&self) -> Result<()> {
        let key = self.format_key("cursor");
        let metadata = self.file.metadata().add_context("inspect", &self.path)?;
        let mut cursor: Cursor = self.database.get_value(&key)?.unwrap_or_default();
        if cursor.inode != metadata.ino() || cursor.offset > metadata.len() {
            cursor = Cursor::default();
            cursor.inode = metadata.ino();
        }
        if cursor.offset == metadata.len() {
            return Ok(());
        }
        let mut reader = BufReader::with_capacity(1 << 20, &self.file);
        reader
            .seek(SeekFrom::Start(cursor.offset))
            .add_context("read", &self.path)?;
        let mut updates = IndexUpdates::default();
        let mut line = Vec::new();
        while reader
            .read_until(b'\n', &mut line)
            .add_context("read", &self.path)?
            > 0
        {
            let record = self.agent.parse_record(&line);
            if !line.ends_with(b"\n") && matches!(record, Record::Malformed) {
                // The agent is still writing this line.
                break;
            }
            cursor.advance(record, line.len(), &mut updates);
            line.clear();
        }
        // Parsing stays outside the transaction, which would block hooks.
        self.database.run_transaction(|| {
            for (call_id, context) in &updates.calls {
                self.database
                    .set_value(&self.format_key(&format!("call/{call_id}")), context)?;
            }
            for (call_id, context) in &updates.completions {
                if self.find_context(call_id)?.is_none() {
                    self.database
                        .set_value(&self.format_key(&format!("call/{call_id}")), context)?;
                }
                let has_run = !updates.declined_calls.contains(call_id);
                self.database
                    .set_value(&self.format_key(&format!("completed/{call_id}")), &has_run)?;
            }
            for (call_id, time_ms) in &updates.failures {
                self.database
                    .set_value(&self.format_key(&format!("failed/{call_id}")), time_ms)?;
            }
            for (position, text, time_ms) in &updates.prompts {
                let digest = compute_digest(masking::mask_credentials(text).trim());
                self.database
                    .set_value(&self.format_prompt_key(*position, &digest), time_ms)?;
            }
            for (subagent, call_id) in &updates.delegations {
                let key = format_delegation_key(subagent);
                let mut calls: Vec<String> = self.database.get_value(&key)?.unwrap_or_default();
                if !calls.contains(call_id) {
                    calls.push(call_id.clone());
                    self.database.set_value(&key, &calls)?;
                }
            }
            if updates.malformed_count > 0 {
                let agent = self.agent.get_name();
                let message = format!("skipped a malformed record in a {agent} transcript");
                self.database
                    .add_warning(&message, updates.malformed_count)?;
            }
            self.database.set_value(&key, &cursor)
        })
    }
}

fn format_delegation_key(subagent: &str) -> String {
    format!("transcript/delegations/{subagent}")
}

/// Lists the IDs of the tool calls that gave the event's subagent a task, oldest first. Claude Code
/// names one in a sidecar file, and Codex names them in the caller's transcript.
pub fn list_spawning_calls(database: &Database, event: &HookEvent) -> Result<Vec<String>> {
    let read_sidecar = || {
        let bytes = fs::read(find_subagent_file(event, "meta.json")?).ok()?;
        let sidecar: serde_json::Value = serde_json::from_slice(&bytes).ok()?;
        sidecar["toolUseId"].as_str().map(str::to_owned)
    };
    let subagent = event.conversation.subagent.as_deref().unwrap_or_default();
    let calls = database.get_value(&format_delegation_key(subagent))?;
    Ok(calls.unwrap_or_else(|| Vec::from_iter(read_sidecar())))
}

/// Returns the ID of the workflow run that has started the event's subagent, from `workflows/RUN/agent-ID.*`.
pub fn find_workflow_run(event: &HookEvent) -> Option<String> {
    let path = find_subagent_file(event, "meta.json")?;
    let directory = path.parent()?;
    let name = directory.file_name()?.to_str()?;
    directory
        .parent()?
        .ends_with("workflows")
        .then(|| name.to_owned())
}

/// Finds the transcript of the event's session. Claude Code moves it between the directories of
/// `projects` when it enters or leaves a worktree.
pub fn find_main_file(event: &HookEvent) -> Option<PathBuf> {
    let path = event.transcript.as_ref()?;
    let find_moved_file = || {
        let projects = (path.ancestors().nth(2))
            .filter(|parent| parent.ends_with("projects") && !path.exists())?;
        let (name, entries) = (path.file_name()?, fs::read_dir(projects).ok()?);
        (entries.flatten().map(|entry| entry.path().join(name))).find(|other| other.is_file())
    };
    Some(find_moved_file().unwrap_or_else(|| path.clone()))
}

/// Finds `SESSION/subagents/**/agent-ID.EXTENSION` beside the main transcript `SESSION.jsonl`.
fn find_subagent_file(event: &HookEvent, extension: &str) -> Option<PathBuf> {
    fn search(directory: &Path, name: &str, remaining_depth: u32) -> Option<PathBuf> {
        let path = directory.join(name);
        if path.is_file() {
            return Some(path);
        }
        let depth = remaining_depth.checked_sub(1)?;
        let entries = fs::read_dir(directory).ok()?.flatten();
        let mut children =
            entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
        children.find_map(|entry| search(&entry.path(), name, depth))
    }
    let subagent = event
        .conversation
        .subagent
        .as_ref()
        .filter(|id| !id.contains('/'))?;
    let directory = find_main_file(event)?.with_extension("").join("subagents");
    search(&directory, &format!("agent-{subagent}.{extension}"), 2)
}
