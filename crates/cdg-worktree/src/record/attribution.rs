//! Decides which tool call, if any, caused each file change.
//!
//! A call is a candidate if it was open when the change was found. In order of preference:
//!
//! 1. A candidate that ends later and names the file. This is the only link that is not inferred.
//! 2. A candidate that ends later and can write any file, such as a shell command.
//! 3. A candidate that has not ended, if its input names the file and holds every changed word.
//!
//! An opening hook alone proves nothing: it precedes the permission prompt, and a denied or
//! cancelled call never ends.

use std::collections::{HashMap, HashSet};

use cdg_client::Document;

use super::Recorder;
use super::files::{Cause, FileUpdate};
use super::state::OpenCall;
use crate::capture::database::{Observation, SpoolEntry};
use crate::diff::{diff_text, is_word_character};
use crate::disk::content::FileContent;
use crate::disk::split_path;
use crate::error::Result;
use crate::hooks::event::{EventKind, ToolEffect};

/// A call that has been open for longer no longer delays recording or claims changes until it ends.
const OPEN_CALL_EXPIRY_MS: u64 = 15 * 60 * 1000;

struct Candidate {
    open_call: OpenCall,
    has_ended: bool,
    /// Without an opening hook, the change may be older than the call.
    has_opening_hook: bool,
    /// Paths that change again before the call ends. A tool that names its files writes each
    /// once, so the earlier change is someone's typing during the permission prompt.
    superseded_paths: HashSet<String>,
}

impl Candidate {
    fn names_path(&self, path: &str) -> bool {
        self.open_call.call.paths.iter().any(|named| named == path)
            && !self.superseded_paths.contains(path)
    }

    fn can_write_path(&self, path: &str) -> bool {
        self.open_call.call.effect == ToolEffect::WritesAnyPath || self.names_path(path)
    }

    fn create_cause(&self, is_inferred: bool) -> Cause {
        Cause {
            message: self.open_call.message,
            is_inferred: is_inferred || !self.has_opening_hook,
            author: self.open_call.conversation.agent.get_name().into(),
        }
    }
}

#[derive(Default)]
pub struct Attribution {
    /// Those that have ended come first, in the order in which they ended.
    candidates: Vec<Candidate>,
    /// Whether the first candidate's closing hook found the changes.
    is_found_by_closing_hook: bool,
}

impl Recorder<'_> {
    /// Lists the candidates for the changes of `entry`, by looking ahead in the spool.
    pub(super) fn prepare_attribution(
        &mut self,
        entry: &SpoolEntry,
        precedes_hook: bool,
        later: &[SpoolEntry],
    ) -> Result<Attribution> {
        let mut open_calls: Vec<_> = self
            .state
            .open_calls
            .iter()
            .map(|call| (call.clone(), true))
            .collect();
        let mut is_found_by_closing_hook = false;
        if let (true, [next, rest @ ..]) = (precedes_hook, later)
            && let Observation::Hook(event) = &next.observation
            && let EventKind::ToolEnd(call) = &event.kind
        {
            is_found_by_closing_hook = true;
            if !open_calls
                .iter()
                .any(|(open_call, _)| open_call.matches_call(event, call))
            {
                open_calls.push((self.record_unopened_call(next, event, call, rest)?, false));
            }
        }
        open_calls.retain(|(open_call, _)| {
            matches!(
                open_call.call.effect,
                ToolEffect::WritesNamedPaths | ToolEffect::WritesAnyPath
            )
        });
        let mut candidates = Vec::new();
        for (open_call, has_opening_hook) in open_calls {
            let is_expired = entry.time_ms.abs_diff(open_call.start_time_ms) > OPEN_CALL_EXPIRY_MS;
            let found = self.follow_call(open_call, has_opening_hook, later)?;
            candidates.extend(found.filter(|(_, candidate)| candidate.has_ended || !is_expired));
        }
        candidates.sort_by_key(|(end_index, _)| *end_index);
        let candidates = candidates
            .into_iter()
            .map(|(_, candidate)| candidate)
            .collect();
        Ok(Attribution {
            candidates,
            is_found_by_closing_hook,
        })
    }

    /// Returns the candidate and the index in `later` at which it ends, or `None` if it is abandoned.
    fn follow_call(
        &self,
        open_call: OpenCall,
        has_opening_hook: bool,
        later: &[SpoolEntry],
    ) -> Result<Option<(usize, Candidate)>> {
        let mut candidate = Candidate {
            open_call,
            has_ended: false,
            has_opening_hook,
            superseded_paths: HashSet::new(),
        };
        for (index, entry) in later.iter().enumerate() {
            let open_call = &mut candidate.open_call;
            let Observation::Hook(event) = &entry.observation else {
                if open_call.call.effect == ToolEffect::WritesNamedPaths {
                    candidate.superseded_paths.extend(
                        self.capture
                            .get_database()
                            .list_changed_paths(entry.sequence)?,
                    );
                }
                continue;
            };
            if let EventKind::ToolEnd(call) = &event.kind
                && open_call.matches_call(event, call)
            {
                open_call.call.paths.clone_from(&call.paths);
                candidate.has_ended = true;
                return Ok(Some((index, candidate)));
            }
            if event.abandons_calls(&open_call.conversation, open_call.turn.as_deref()) {
                return Ok(None);
            }
        }
        Ok(Some((later.len(), candidate)))
    }
}

impl Attribution {
    /// Returns whether a call that is still open could become the cause of a change to `path`.
    pub fn awaits_open_call(&self, path: &str) -> bool {
        let mut ended = self
            .candidates
            .iter()
            .filter(|candidate| candidate.has_ended)
            .peekable();
        let is_explained = (self.is_found_by_closing_hook
            && ended.peek().is_some_and(|first| first.can_write_path(path)))
            || ended.any(|candidate| candidate.names_path(path));
        let mut open = self
            .candidates
            .iter()
            .filter(|candidate| !candidate.has_ended);
        !is_explained && open.any(|candidate| candidate.can_write_path(path))
    }

    pub fn assign_causes(&self, document: &mut Document, updates: &mut [FileUpdate]) -> Result<()> {
        let mut inputs = HashMap::new();
        for update in updates {
            let mut is_described_by = |candidate: &Candidate| -> Result<bool> {
                let message = candidate.open_call.message;
                if let std::collections::hash_map::Entry::Vacant(entry) = inputs.entry(message) {
                    entry.insert(document.get_message(message)?.text);
                }
                Ok(is_described(update, &inputs[&message]))
            };
            update.cause = self.find_cause(update, &mut is_described_by)?;
        }
        Ok(())
    }

    fn find_cause(
        &self,
        update: &FileUpdate,
        is_described_by: &mut dyn FnMut(&Candidate) -> Result<bool>,
    ) -> Result<Option<Cause>> {
        let ended = || {
            self.candidates
                .iter()
                .filter(|candidate| candidate.has_ended)
        };
        if let Some(named) =
            ended().find(|candidate| update.list_paths().any(|path| candidate.names_path(path)))
        {
            return Ok(Some(named.create_cause(false)));
        }
        let unbounded =
            ended().find(|candidate| candidate.open_call.call.effect == ToolEffect::WritesAnyPath);
        if unbounded.is_none() || self.candidates.len() > 1 {
            for candidate in &self.candidates {
                // A denied edit is often repeated as a shell command, which then is the cause.
                if (candidate.has_ended || unbounded.is_none()) && is_described_by(candidate)? {
                    return Ok(Some(candidate.create_cause(true)));
                }
            }
        }
        Ok(unbounded.map(|candidate| candidate.create_cause(true)))
    }
}

/// Returns whether the tool input `input` holds the file's name and every word that the update
/// inserts or, if it inserts none, every word that it deletes.
fn is_described(update: &FileUpdate, input: &str) -> bool {
    fn list_words(text: &str) -> impl Iterator<Item = &str> {
        text.split(|character| !is_word_character(character))
            .filter(|word| !word.is_empty())
    }
    fn get_text(file: &Option<(String, FileContent)>) -> &str {
        file.as_ref()
            .and_then(|(_, content)| content.as_text())
            .unwrap_or_default()
    }
    if !update
        .list_paths()
        .all(|path| input.contains(split_path(path).1))
    {
        return false;
    }
    let (old, new) = (get_text(&update.old), get_text(&update.new));
    let changes = diff_text(old, new);
    let mut words: HashSet<&str> = changes
        .iter()
        .flat_map(|change| list_words(&new[change.new.clone()]))
        .collect();
    if words.is_empty() {
        words = changes
            .iter()
            .flat_map(|change| list_words(&old[change.old.clone()]))
            .collect();
    }
    !words.is_empty() && words.is_subset(&list_words(input).collect())
}
