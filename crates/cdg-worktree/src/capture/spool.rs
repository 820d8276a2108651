//! The spool: the changed files and hook events that are not recorded yet, in order.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use cdg_delta::{BlobId, REDACTION_PLACEHOLDER};
use rusqlite::params;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Deserializer, Serialize};

use super::checksum::ENTRY_KEY;
use super::database::Database;
use super::event_files::EventId;
use super::git_changes::GitChange;
use super::large_values::remove_files;
use crate::disk::content::{FileChange, FileContent, decode_mode, encode_mode};
use crate::error::{Error, Result};
use crate::git::{GitBaseline, PathBlobs};
use crate::hooks::event::{EventKind, HookEvent, StatedEdit};
use crate::json::{decode_json, encode_json};
use crate::renames::ProvenMoves;

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Observation {
    /// Files changed. If a hook's scan found them, the next entry is that hook.
    Changes {
        precedes_hook: bool,
        /// The hash of each file's previous content on disk.
        #[serde(default)]
        old_blobs: BTreeMap<String, BlobId>,
        /// The files whose data a power loss may have discarded. They are written again.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        emptied_paths: Vec<String>,
        /// When the first of the files was written, if a commit may lie between that and the scan.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        write_time_ms: Option<u64>,
        #[serde(default, skip_serializing_if = "ProvenMoves::is_empty")]
        moves: ProvenMoves,
        /// `None` outside a git checkout.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        git_baseline: Option<GitBaseline>,
        /// Whether the system has restarted, or mounted the directory again, since the last full scan.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_after_restart: bool,
        /// The files that have their recorded bytes on disk, and only a new stored form.
        #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
        reconverted_paths: BTreeSet<String>,
        /// The modification time of each file at the scan. A copy of the directory keeps those.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        modification_times_ms: BTreeMap<String, u64>,
    },
    /// Git wrote files or changed its branch.
    #[serde(alias = "import")]
    Git(GitChange),
    /// These commits were created in the checkout.
    Commits(Vec<String>),
    #[serde(alias = "stash", deserialize_with = "deserialize_saved_commit")]
    SavedCommit(SavedCommit),
    Hook(Box<HookEvent>),
}

/// A commit, stash or state of git's index with files that no scan has seen, and that are not on disk.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SavedCommit {
    pub id: String,
    pub is_stash: bool,
    #[serde(default)]
    pub is_index: bool,
    /// All paths that it changes.
    pub paths: BTreeSet<String>,
    /// Its parent, if that was not `HEAD` at the previous scan.
    pub unscanned_parent: Option<String>,
    /// The files of `unscanned_parent`, at the paths of the spool entry.
    pub parent_blobs: PathBlobs,
}

/// Also accepts the ID of a stash, which is all that earlier versions stored.
fn deserialize_saved_commit<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<SavedCommit, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Stored {
        Commit(SavedCommit),
        Stash(String),
    }
    Ok(match Stored::deserialize(deserializer)? {
        Stored::Commit(commit) => commit,
        Stored::Stash(id) => SavedCommit {
            id,
            is_stash: true,
            ..SavedCommit::default()
        },
    })
}

pub struct SpoolEntry {
    pub sequence: i64,
    /// Identifies the entry in the store. Unlike `sequence`, it is not reused after this database
    /// is deleted or restored from a backup.
    pub nonce: i64,
    pub time_ms: u64,
    pub observation: Observation,
}

/// The evidence that a tool call's input gives.
#[derive(Default)]
pub struct CallInput {
    pub text: String,
    pub edits: Vec<StatedEdit>,
}

impl SpoolEntry {
    pub fn get_event(&self) -> Option<&HookEvent> {
        match &self.observation {
            Observation::Hook(event) => Some(event),
            _ => None,
        }
    }
}

fn list_edit_texts(event: &mut HookEvent) -> impl Iterator<Item = &mut String> {
    let edits = match &mut event.kind {
        EventKind::ToolStart(call) | EventKind::ToolEnd(call) => &mut call.edits[..],
        _ => &mut [],
    };
    edits.iter_mut().flat_map(StatedEdit::list_texts_mut)
}

impl Database {
    /// Call this inside a transaction, as each method that appends.
    pub fn append_entry(
        &self,
        time_ms: u64,
        observation: &Observation,
        changes: &[FileChange],
    ) -> Result<()> {
        let sequence = self.insert_entry(rand::random(), time_ms, observation, "")?;
        for FileChange { path, content } in changes {
            let mode = content
                .as_ref()
                .map_or(0, |content| encode_mode(content.mode));
            let bytes = content.as_ref().map_or(&[][..], |content| &content.bytes);
            let bytes = self.large_values.write_value(sequence, path, bytes)?;
            let sql = "INSERT INTO spooled_files VALUES (?, ?, ?, ?)";
            self.execute(sql, params![sequence, path, mode, bytes])?;
        }
        Ok(())
    }

    /// The file of the event `id` must exist.
    pub fn append_event(&self, id: EventId, event: &HookEvent, text: &str) -> Result<()> {
        // The file predates the inspection, whose evidence may be gone when the database is lost.
        if matches!(&event.kind, EventKind::ToolEnd(call) if call.unrecorded_path.is_some() || call.names_private_file)
        {
            self.event_files.write_event(id, event, text)?;
        }
        let time_ms = self.event_files.touch_event(id)?;
        self.insert_entry(
            id.nonce,
            time_ms,
            &Observation::Hook(event.clone().into()),
            text,
        )
        .map(drop)
    }

    pub(super) fn insert_entry(
        &self,
        nonce: i64,
        time_ms: u64,
        observation: &Observation,
        text: &str,
    ) -> Result<i64> {
        let mut call_key = None;
        if let Observation::Hook(event) = observation
            && let EventKind::ToolStart(call) = &event.kind
        {
            call_key = Some(event.format_call_key(call));
        }
        let observation = encode_json(observation);
        let sql = "SELECT seq + 1 FROM sqlite_sequence WHERE name = 'spool'";
        let sequence = self.query_row(sql, [], |row| Ok(row.get(0)?))?.unwrap_or(1);
        let observation = self
            .large_values
            .write_value(sequence, ENTRY_KEY, &observation)?;
        let text = self
            .large_values
            .write_value(sequence, ENTRY_KEY, text.as_bytes())?;
        let sql = "INSERT INTO spool (sequence, nonce, time_ms, observation, text, call_key) VALUES (?, ?, ?, ?, ?, ?)";
        self.execute(
            sql,
            params![sequence, nonce, time_ms as i64, observation, text, call_key],
        )?;
        Ok(sequence)
    }

    /// Lists the events that are only in files: their hook could not use the database, or damage to
    /// the write-ahead log has undone its transaction.
    pub fn list_unspooled_events(&self) -> Result<Vec<EventId>> {
        self.check_file()?;
        // Nearly all files have a row, and testing a lock costs three system calls.
        let ids = self.remove_spooled_ids(self.event_files.list_events()?)?;
        // A hook may have added its row, and ended, in between.
        self.remove_spooled_ids(self.event_files.select_unlocked_events(ids))
    }

    fn remove_spooled_ids(&self, mut ids: Vec<EventId>) -> Result<Vec<EventId>> {
        if !ids.is_empty() {
            let nonces: FxHashSet<i64> =
                self.query_rows("SELECT nonce FROM spool", [], |row| Ok(row.get(0)?))?;
            ids.retain(|id| !nonces.contains(&id.nonce));
        }
        Ok(ids)
    }

    pub(super) fn append_unspooled_events(&self) -> Result<()> {
        for id in self.list_unspooled_events()? {
            match self.event_files.read_event(id) {
                Ok((mut event, text)) => {
                    event.is_unscanned = true;
                    self.add_unscanned_call(&event)?;
                    self.insert_entry(
                        id.nonce,
                        id.get_time_ms(),
                        &Observation::Hook(event.into()),
                        &text,
                    )?;
                }
                Err(Error::CorruptValue(_)) => {
                    self.add_warning("a hook event was damaged on disk, and is not recorded", 1)?;
                    // An empty entry has the file removed, after the warning is durable.
                    let observation = Observation::Changes {
                        modification_times_ms: BTreeMap::new(),
                        precedes_hook: false,
                        old_blobs: Default::default(),
                        emptied_paths: Vec::new(),
                        write_time_ms: None,
                        moves: ProvenMoves::new(),
                        git_baseline: None,
                        is_after_restart: false,
                        reconverted_paths: Default::default(),
                    };
                    self.insert_entry(id.nonce, id.get_time_ms(), &observation, "")?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    pub fn list_entries(&self) -> Result<Vec<SpoolEntry>> {
        if !self.list_unspooled_events()?.is_empty() {
            self.run_transaction(|| self.append_unspooled_events())?;
        }
        self.query_entries("NOT is_recorded", [])
    }

    fn query_entries(
        &self,
        condition: &str,
        parameters: impl rusqlite::Params + Copy,
    ) -> Result<Vec<SpoolEntry>> {
        let sql = format!(
            "SELECT sequence, time_ms, observation, nonce FROM spool WHERE {condition} ORDER BY sequence"
        );
        self.query_rows(&sql, parameters, |row| {
            let observation = self.large_values.read_value(ENTRY_KEY, row.get_ref(2)?)?;
            Ok(SpoolEntry {
                sequence: row.get(0)?,
                nonce: row.get(3)?,
                time_ms: row.get::<_, i64>(1)? as u64,
                observation: decode_json(&observation, "the spool")?,
            })
        })
    }

    pub fn get_entry_count(&self) -> Result<u32> {
        let sql = "SELECT count(*) FROM spool WHERE NOT is_recorded";
        let row_count = self.query_row(sql, [], |row| Ok(row.get(0)?))?.unwrap_or(0);
        Ok(row_count + self.list_unspooled_events()?.len() as u32)
    }

    pub fn list_spooled_paths(&self) -> Result<Vec<String>> {
        let sql = "SELECT DISTINCT path FROM spooled_files ORDER BY path";
        self.query_rows(sql, [], |row| Ok(row.get(0)?))
    }

    pub fn read_text(&self, sequence: i64) -> Result<String> {
        let sql = "SELECT text FROM spool WHERE sequence = ?";
        let bytes = self.query_row(sql, [sequence], |row| {
            self.large_values.read_value(ENTRY_KEY, row.get_ref(0)?)
        })?;
        Ok(
            String::from_utf8_lossy(&bytes.ok_or(rusqlite::Error::QueryReturnedNoRows)?)
                .into_owned(),
        )
    }

    /// Returns an empty input if no entry has `nonce`.
    pub fn read_call_input(&self, nonce: Option<i64>) -> Result<CallInput> {
        if let Some(entry) = self.query_entries("nonce = ?", [nonce])?.pop()
            && let Observation::Hook(event) = entry.observation
            && let EventKind::ToolStart(call) | EventKind::ToolEnd(call) = event.kind
        {
            return Ok(CallInput {
                text: self.read_text(entry.sequence)?,
                edits: call.edits,
            });
        }
        Ok(CallInput::default())
    }

    /// Copies the recorded entry `nonce` of `source`, which holds the input of an open call.
    pub fn copy_retained_entry(&self, source: &Database, nonce: i64) -> Result<()> {
        let Some(entry) = source.query_entries("nonce = ?", [nonce])?.pop() else {
            return Ok(());
        };
        let text = source.read_text(entry.sequence)?;
        self.run_transaction(|| {
            self.execute("DELETE FROM spool WHERE nonce = ?", [nonce])?;
            self.insert_entry(nonce, entry.time_ms, &entry.observation, &text)?;
            self.execute("UPDATE spool SET is_recorded = 1 WHERE nonce = ?", [nonce])
        })
    }

    /// Returns whether a call of the session of `event` is open, or is not recorded yet.
    pub fn has_session_calls(&self, event: &HookEvent) -> Result<bool> {
        let entries = self.query_entries("1", [])?;
        Ok(entries
            .iter()
            .filter_map(SpoolEntry::get_event)
            .any(|other| {
                matches!(other.kind, EventKind::ToolStart(_) | EventKind::ToolEnd(_))
                    && other.conversation.has_same_session(&event.conversation)
            }))
    }

    /// Lists the directories that have a proxy of a call which `event` may end.
    pub fn list_proxy_roots(&self, event: &HookEvent) -> Result<Vec<std::path::PathBuf>> {
        let (entries, mut roots) = (self.query_entries("call_key IS NOT NULL", [])?, Vec::new());
        for start in entries.iter().filter_map(SpoolEntry::get_event) {
            if let EventKind::ToolStart(call) = &start.kind
                && match &event.kind {
                    EventKind::ToolEnd(end) => {
                        event.format_call_key(end) == start.format_call_key(call)
                    }
                    EventKind::Notification(_) => {
                        event.conversation.has_same_session(&start.conversation)
                    }
                    _ => event.ends_turn(&start.conversation, start.turn.as_deref()),
                }
            {
                roots.extend_from_slice(&call.proxy_roots);
            }
        }
        Ok(roots)
    }

    /// Lists the text of each event, and the texts of the edits that it states.
    pub fn list_event_texts(&self) -> Result<Vec<String>> {
        let mut texts = Vec::new();
        for entry in self.query_entries("1", [])? {
            if let Observation::Hook(mut event) = entry.observation {
                texts.push(self.read_text(entry.sequence)?);
                texts.extend(list_edit_texts(&mut event).map(std::mem::take));
            }
        }
        Ok(texts)
    }

    /// Replaces `secret` by placeholders in each event, unless `is_dry_run`. Returns how many have it.
    pub fn redact_events(&self, secret: &str, is_dry_run: bool) -> Result<usize> {
        let placeholder = String::from_iter(secret.chars().map(|_| REDACTION_PLACEHOLDER));
        let (mut nonces, mut replaced_files) = (HashSet::new(), Vec::new());
        self.run_transaction(|| {
            for mut entry in self.query_entries("1", [])? {
                let Observation::Hook(event) = &mut entry.observation else {
                    continue;
                };
                let (sequence, mut text) = (entry.sequence, self.read_text(entry.sequence)?);
                let texts = list_edit_texts(event).chain([&mut text]);
                for text in texts.filter(|text| text.contains(secret)) {
                    *text = text.replace(secret, &placeholder);
                    nonces.insert(entry.nonce);
                }
                if nonces.contains(&entry.nonce) && !is_dry_run {
                    replaced_files
                        .append(&mut self.large_values.list_files(|found| found == sequence)?);
                    let write_value =
                        |bytes: &[u8]| self.large_values.write_value(sequence, ENTRY_KEY, bytes);
                    self.execute(
                        "UPDATE spool SET observation = ?, text = ? WHERE sequence = ?",
                        params![
                            write_value(&encode_json(&entry.observation))?,
                            write_value(text.as_bytes())?,
                            sequence
                        ],
                    )?;
                }
            }
            Ok(())
        })?;
        if !nonces.is_empty() && !is_dry_run {
            self.event_files
                .remove_events(|id| nonces.contains(&id.nonce))?;
            remove_files(replaced_files)?;
            self.truncate_log()?;
        }
        Ok(nonces.len())
    }

    /// Returns the time of the opening hook of a call that has not ended.
    pub fn find_start_time(&self, call_key: &str) -> Result<Option<u64>> {
        let sql = "SELECT time_ms FROM spool WHERE call_key = ? ORDER BY sequence DESC";
        self.query_row(sql, [call_key], |row| Ok(row.get::<_, i64>(0)? as u64))
    }

    pub fn list_changed_paths(&self, sequence: i64) -> Result<Vec<String>> {
        let sql = "SELECT path FROM spooled_files WHERE sequence = ? ORDER BY path";
        self.query_rows(sql, [sequence], |row| Ok(row.get(0)?))
    }

    pub fn read_changes(&self, sequence: i64) -> Result<Vec<FileChange>> {
        let sql = "SELECT path, mode, bytes FROM spooled_files WHERE sequence = ? ORDER BY path";
        self.query_rows(sql, [sequence], |row| {
            let path: String = row.get(0)?;
            let bytes = self.large_values.read_value(&path, row.get_ref(2)?)?;
            let content = decode_mode(row.get(1)?).map(|mode| FileContent { mode, bytes });
            Ok(FileChange { path, content })
        })
    }

    /// Removes the entries up to `sequence` and erases their bytes, so that a later redaction leaves
    /// no copy here. Those with `retained_nonces` stay readable until a later call omits them.
    pub fn remove_entries(&self, sequence: i64, retained_nonces: &[i64]) -> Result<()> {
        let sql = "SELECT sequence, nonce FROM spool WHERE sequence <= ? OR is_recorded";
        let rows: Vec<(i64, i64)> =
            self.query_rows(sql, [sequence], |row| Ok((row.get(0)?, row.get(1)?)))?;
        let removed = rows
            .iter()
            .filter(|(_, nonce)| !retained_nonces.contains(nonce));
        let removed_sequences: HashSet<i64> = removed.map(|(sequence, _)| *sequence).collect();
        if sequence == 0 && removed_sequences.is_empty() {
            return Ok(());
        }
        // A file that outlived its row would be spooled again.
        let nonces: HashSet<i64> = rows.iter().map(|(_, nonce)| *nonce).collect();
        self.event_files
            .remove_events(|id| nonces.contains(&id.nonce))?;
        self.run_transaction(|| {
            for sequence in &removed_sequences {
                self.execute("DELETE FROM spool WHERE sequence = ?", [sequence])?;
            }
            self.execute(
                "UPDATE spool SET is_recorded = 1 WHERE sequence <= ? AND NOT is_recorded",
                [sequence],
            )?;
            self.execute("DELETE FROM spooled_files WHERE sequence <= ?", [sequence])
        })?;
        // This also removes the values of aborted transactions, which have no row.
        remove_files(self.large_values.list_files(|found| {
            removed_sequences.contains(&found)
                || (found <= sequence && rows.iter().all(|row| row.0 != found))
        })?)?;
        self.truncate_log()
    }
}
