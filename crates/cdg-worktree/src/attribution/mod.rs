//! Decides which tool call, if any, caused each changed line. A wrong link is worse than none.
//!
//! | Evidence | Certainty |
//! | --- | --- |
//! | One edit call has succeeded, and proves the change or states the whole file | Exact |
//! | One edit call states the text in another way | Inferred |
//! | One shell call names more of the path and the text than any other, or is the only candidate | Inferred |
//! | Either of the last two, until the call completes | Shown as unknown, with that candidate |
//! | Anything else. The author is the directory's user only if there is no candidate. | Unknown |

mod candidate;
mod markers;
mod proofs;
mod statement;

use std::cell::LazyCell;

use cdg_delta::Certainty;
use rustc_hash::FxHashSet;

use crate::capture::markers::MarkedFiles;
use crate::cause::Cause;
use crate::diff::{
    Replacement, diff_text, is_word_character, list_line_ranges, list_words, mentions_name,
};
use crate::disk::split_path;
use crate::file_update::{FileUpdate, Hunk};
use crate::hooks::event::{PatchAction, StatedEdit};
use crate::hooks::masking::mask_credentials;
pub use candidate::{Candidate, Completion, Execution};
use markers::remove_edit_markers;
use proofs::Replay;
pub use statement::count_edit_texts;
use statement::{IndexedText, Statement, diff_targets};

pub struct Attribution {
    pub candidates: Vec<Candidate>,
    /// The cause of a change without candidates.
    pub unexplained: Cause,
    /// The cause of a change whose candidates do not decide it.
    pub ambiguous: Cause,
    /// The time of the changes' deltas, if it is not that of their scan.
    pub write_time_ms: Option<u64>,
    /// The files in which the candidates may have edited conflict markers.
    pub marked_files: MarkedFiles,
}

/// What one candidate says about one file.
struct Evidence<'a> {
    candidate: &'a Candidate,
    names_path: bool,
    /// The words of its input, if it can write text that it does not state.
    words: Option<&'a FxHashSet<&'a str>>,
    statement: Option<Statement>,
    /// Set if the call has succeeded.
    replay: Option<Replay>,
    edits: Vec<&'a StatedEdit>,
}

/// The evidence for the changes to one file.
struct FileEvidence<'a> {
    attribution: &'a Attribution,
    calls: Vec<Evidence<'a>>,
    /// Set if the edits that have succeeded, one after the other, turn `old` into `new`.
    combined_replay: Option<Replay>,
    old: &'a str,
    new: &'a str,
}

impl Attribution {
    /// Returns an attribution that gives every change `cause`.
    pub fn from_cause(cause: Cause) -> Self {
        Self {
            candidates: Vec::new(),
            unexplained: cause.clone(),
            ambiguous: cause,
            write_time_ms: None,
            marked_files: MarkedFiles::default(),
        }
    }

    /// Lists the edits of the calls that have succeeded, in the order in which those started.
    fn list_succeeded_edits(&self) -> impl DoubleEndedIterator<Item = &StatedEdit> {
        let calls = self.candidates.iter().filter(|call| call.has_succeeded());
        calls.flat_map(|call| &call.input.edits)
    }

    /// Returns whether a patch that has succeeded states the creation, removal or rename in `update`.
    fn proves_path_change(&self, update: &FileUpdate) -> bool {
        let [old_path, new_path] =
            [&update.old, &update.new].map(|file| file.as_ref().map(|(path, _)| path));
        self.list_succeeded_edits().any(|edit| {
            let path = Some(&edit.path);
            edit.patch.as_ref().is_some_and(|section| {
                (old_path, new_path)
                    == match (section.action, &section.old_path) {
                        (PatchAction::Add, _) => (None, path),
                        (PatchAction::Delete, _) => (path, None),
                        (PatchAction::Update, Some(source)) => (Some(source), path),
                        (PatchAction::Update, None) => return false,
                    }
            })
        })
    }

    /// Returns `text`, which is at `path`, as it was before the edits that completed calls state.
    /// Returns `None` if that is ambiguous, or would reveal text that the call's message masks.
    pub fn reverse_edits(&self, path: &str, text: &str) -> Option<String> {
        let mut edits = self.list_succeeded_edits().filter(|edit| edit.path == path);
        edits.try_rfold(text.to_owned(), |text, edit| {
            let old_text = edit
                .old_text
                .as_ref()
                .filter(|old| mask_credentials(old) == **old)?;
            (text.matches(&edit.new_text).count() == 1)
                .then(|| text.replace(&edit.new_text, old_text))
        })
    }

    /// Sets the hunks of `updates`, and the cause and the proof of each update and hunk.
    pub fn assign_causes(&self, updates: &mut [FileUpdate]) {
        let inputs = self.candidates.iter().map(|candidate| {
            LazyCell::new(|| FxHashSet::from_iter(list_input_words(&candidate.input.text)))
        });
        let inputs = Vec::from_iter(inputs);
        for update in updates {
            let (old, new) = update.get_texts();
            let texts = LazyCell::new(|| (IndexedText::new(old), IndexedText::new(new)));
            let has_path = |path: &String| update.list_paths().any(|changed| changed == path);
            let marked = (update.list_paths()).find_map(|path| self.marked_files.0.get(path));
            let edit_lists = Vec::from_iter(self.candidates.iter().map(|candidate| {
                let edits = candidate.input.edits.iter();
                let edits = Vec::from_iter(edits.filter(|edit| has_path(&edit.path)));
                let unmarked = marked.and_then(|file| remove_edit_markers(&file.text, &edits, old));
                (edits, unmarked)
            }));
            let calls = self
                .candidates
                .iter()
                .zip(&inputs)
                .zip(&edit_lists)
                .filter_map(|((candidate, words), (edits, unmarked))| {
                    let edits = (unmarked.as_ref()).map_or_else(|| edits.clone(), Vec::from_iter);
                    let is_named = candidate.paths.iter().any(has_path);
                    let is_mentioned = || {
                        update
                            .list_paths()
                            .any(|path| mentions_name(&candidate.input.text, split_path(path).1))
                    };
                    let is_opaque = edits.is_empty() && candidate.execution != Execution::Finished;
                    let may_write = update.list_paths().any(|path| candidate.may_write(path));
                    let overlaps = update
                        .list_paths()
                        .any(|path| candidate.overlaps_change(path));
                    (overlaps && (is_named || may_write)).then(|| Evidence {
                        candidate,
                        names_path: is_named || is_mentioned(),
                        words: is_opaque.then(|| &**words),
                        statement: edits
                            .first()
                            .and_then(|_| Statement::locate(&edits, &texts.0, &texts.1)),
                        replay: (candidate.has_succeeded() && !edits.is_empty())
                            .then(|| Replay::compute(&edits, old, new))
                            .flatten(),
                        edits,
                    })
                });
            let calls = Vec::from_iter(calls);
            let succeeded_calls = calls.iter().filter(|call| call.candidate.has_succeeded());
            let edits = Vec::from_iter(succeeded_calls.flat_map(|call| call.edits.clone()));
            let evidence = FileEvidence {
                attribution: self,
                combined_replay: Replay::compute_complete(&edits, old, new),
                calls,
                old,
                new,
            };
            let hunks = Vec::from_iter(
                evidence
                    .list_changes()
                    .iter()
                    .flat_map(|change| evidence.split_change(change)),
            );
            // A creation, removal, rename or change of mode has the cause of the first text change.
            let first_hunk = hunks.first().cloned();
            let hunk = first_hunk.unwrap_or_else(|| {
                evidence.create_hunk(Replacement {
                    old: 0..0,
                    new: 0..0,
                })
            });
            (update.cause, update.hunks) = (hunk.cause, Some(hunks));
            update.is_path_proven = self.proves_path_change(update);
        }
    }
}

impl FileEvidence<'_> {
    /// Beside equal lines, several diffs are equally short. An edit call states which one happened.
    fn list_changes(&self) -> Vec<Replacement> {
        let count_bytes = |changes: &Vec<Replacement>| -> usize {
            changes
                .iter()
                .map(|change| change.old.len() + change.new.len())
                .sum()
        };
        let calls = self.calls.iter().filter(|call| call.statement.is_some());
        let diff = diff_text(self.old, self.new);
        calls
            .filter_map(|call| diff_targets(&call.edits, [self.old, self.new], &diff))
            .find(|changes| count_bytes(changes) <= count_bytes(&diff))
            .unwrap_or(diff)
    }

    /// Splits `change` between the lines that have different causes.
    fn split_change(&self, change: &Replacement) -> Vec<Hunk> {
        let (start, text) = (change.new.start, &self.new[change.new.clone()]);
        // A line without words, such as a closing brace, stays with the line before it.
        let lines =
            list_line_ranges(text).filter(|line| text[line.clone()].contains(is_word_character));
        let ends = lines
            .skip(1)
            .map(|line| start + line.start)
            .chain([change.new.end]);
        let mut hunks: Vec<Hunk> = Vec::new();
        for end in ends {
            let hunk = self.create_hunk(match hunks.last() {
                None => Replacement {
                    old: change.old.clone(),
                    new: start..end,
                },
                Some(last) => Replacement {
                    old: change.old.end..change.old.end,
                    new: last.change.new.end..end,
                },
            });
            match hunks.last_mut() {
                Some(last) if last.cause == hunk.cause => {
                    last.change.new.end = end;
                    last.is_stated &= hunk.is_stated;
                    last.is_proven &= hunk.is_proven;
                }
                _ => hunks.push(hunk),
            }
        }
        hunks
    }

    fn create_hunk(&self, change: Replacement) -> Hunk {
        let (deleted, inserted) = (&self.old[change.old.clone()], &self.new[change.new.clone()]);
        let text = [inserted, deleted]
            .into_iter()
            .find(|text| text.contains(is_word_character));
        let names_text = |call: &Evidence<'_>| {
            let pair = call.words.zip(text);
            pair.is_some_and(|(words, text)| list_words(text).all(|word| words.contains(word)))
        };
        let states_text = |call: &Evidence<'_>| {
            call.statement.as_ref().is_some_and(|statement| {
                let may_have_written = match call.candidate.execution {
                    Execution::Confirmed => {
                        !(statement.has_unchanged_targets && call.candidate.has_later_write)
                    }
                    Execution::Open => statement.is_applicable && !statement.has_unchanged_targets,
                    Execution::Finished | Execution::Doubtful => false,
                };
                may_have_written && statement.covers_change(&change, self.old, self.new)
            })
        };
        let proves_change = |call: &Evidence<'_>| {
            let replay = call.replay.as_ref().filter(|_| states_text(call));
            replay.is_some_and(|replay| replay.proves_change(&change, self.old, self.new))
        };
        let is_reformatted = || list_words(inserted).eq(list_words(deleted));
        let mut calls =
            Vec::from_iter(self.calls.iter().filter(|call| {
                call.candidate.execution != Execution::Finished || is_reformatted()
            }));
        let get_priority = |call: &Evidence<'_>| {
            let Candidate {
                is_enclosing,
                completion,
                ..
            } = *call.candidate;
            (
                !is_enclosing,
                !is_enclosing || completion != Completion::Abandoned,
            )
        };
        let max_priority = calls.iter().map(|call| get_priority(call)).max();
        calls.retain(|call| Some(get_priority(call)) == max_priority);
        let is_confirmed = |call: &Evidence<'_>| call.candidate.execution == Execution::Confirmed;
        // `None` rules a call out: an edit call that has run has written only what it states.
        let compute_rank = |call: &Evidence<'_>| match call.words {
            None if states_text(call) && is_confirmed(call) => Some((3, proves_change(call))),
            // A denied edit is often repeated as a shell command, which then ranks higher.
            None if states_text(call) => Some((2, false)),
            None => None,
            // A call of another directory writes few of the files in a directory that it names.
            Some(_) if call.candidate.proxy_paths.is_some() && !call.names_path => None,
            Some(_) => {
                let count = u8::from(call.names_path) + u8::from(names_text(call));
                Some((count, count == 2 && is_confirmed(call)))
            }
        };
        let ranks = Vec::from_iter(calls.iter().map(|call| compute_rank(call)));
        let best_rank = ranks.iter().max().copied().flatten();
        let mut best = calls
            .iter()
            .zip(&ranks)
            .filter(|(_, rank)| rank.is_some() && **rank == best_rank);
        let winner = best
            .next()
            .filter(|_| best.next().is_none())
            .map(|(call, _)| *call)
            .filter(|call| call.candidate.completion != Completion::Abandoned);
        let is_stated = winner.is_some_and(|call| states_text(call) || names_text(call));
        let has_open_edit = || {
            calls
                .iter()
                .any(|call| call.words.is_none() && call.candidate.execution == Execution::Open)
        };
        let is_reproduced = (self.combined_replay.as_ref())
            .is_some_and(|replay| replay.proves_change(&change, self.old, self.new));
        let is_proven = is_reproduced || calls.iter().any(|call| proves_change(call));
        let is_exact = |call: &Evidence<'_>| {
            let replaces_file = call.edits.iter().any(|edit| edit.old_text.is_none());
            call.words.is_none() && (is_reproduced || replaces_file || proves_change(call))
        };
        let cause = match winner.map(|call| (call, call.candidate.execution)) {
            Some((call, Execution::Confirmed)) if is_exact(call) => {
                call.candidate.create_cause(Certainty::Exact)
            }
            Some((call, execution))
                if is_stated
                    || execution == Execution::Confirmed
                    || (execution == Execution::Open && !has_open_edit()) =>
            {
                call.candidate.create_cause(Certainty::Inferred)
            }
            _ if calls.is_empty() => self.attribution.unexplained.clone(),
            _ => self
                .attribution
                .ambiguous
                .with_candidates(calls.iter().map(|call| call.candidate.message)),
        };
        Hunk {
            cause: Some(cause),
            is_stated,
            is_proven,
            ..Hunk::from(change)
        }
    }
}

/// Lists the words of a command, also as they are after an escape sequence such as `\n`.
fn list_input_words(input: &str) -> impl Iterator<Item = &str> {
    let escaped = input
        .split('\\')
        .skip(1)
        .filter_map(|rest| list_words(rest.get(1..)?).next());
    list_words(input).chain(escaped)
}
