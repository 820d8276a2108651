//! The edit profiles.

use cdg_delta::{FileId, Operation, Role, SpliceWriter};
use rand::prelude::*;
use serde::{Deserialize, Serialize};

use super::conversation::Conversation;
use super::corpus::{Keystroke, MAX_TEXT_LENGTH};
use super::{ActorLog, Corpus};

const MIN_BURST_LENGTH: u32 = 200;
pub const MAX_BURST_LENGTH: u32 = 2_000;
/// In `mixed`: the deltas of one actor, the replicas for each laptop, and a laptop's deltas for
/// each comment.
const MIXED_ACTOR_DELTA_COUNT: u32 = 1_600;
const LAPTOP_INTERVAL: usize = 10;
const COMMENT_INTERVAL: u32 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// Recorded keystrokes shifted to a random offset, which is redrawn when out of range
    Typing,
    /// As typing, but out-of-range offsets are clamped to the ends of the file
    Clamped,
    /// As typing, all in one file
    OneFile,
    /// Every delta inserts one character at a new random offset
    Scattered,
    /// Streamed transcript lines, block edits, whole-file rewrites, renames and comments
    Agent,
    /// As typing, with one save for each delta and irregular gaps
    Keystroke,
    /// Subagents with real transcript sizes, laptops, and forks that pull upstream or nest
    Mixed,
}

impl Profile {
    /// Returns whether a replica commits each run alone, which leaves the joining to the product.
    pub fn has_single_saves(self) -> bool {
        matches!(self, Self::Keystroke | Self::Mixed)
    }
}

/// Generates the edits of one actor.
pub struct Editor<'a> {
    pub random: SmallRng,
    pub profile: Profile,
    corpus: &'a Corpus,
    run_length: u32,
    /// The rest of the recording being typed.
    keystrokes: &'a [Keystroke],
    /// Added to the recording's offsets.
    shift: i64,
    /// The agent of `mixed`, once it has started.
    conversation: Option<Box<Conversation>>,
    /// For a laptop of `mixed`: its keystrokes minus its other deltas, which it keeps near 0.
    keystroke_surplus: Option<i64>,
}

impl<'a> Editor<'a> {
    pub fn new(
        corpus: &'a Corpus,
        profile: Profile,
        run_length: u32,
        index: usize,
        random: SmallRng,
    ) -> Self {
        Self {
            random,
            corpus,
            profile,
            run_length: if profile.has_single_saves() {
                1
            } else {
                run_length
            },
            keystrokes: &[],
            shift: 0,
            conversation: None,
            keystroke_surplus: (index % LAPTOP_INTERVAL == 1).then_some(0),
        }
    }

    /// Adds a message and the edits that it causes in `file`: 1 to `max_count` deltas in all.
    /// Updates `length`, the file's length as the actor sees it.
    pub fn add_burst(
        &mut self,
        log: &mut ActorLog,
        file: FileId,
        length: &mut u32,
        max_count: u32,
    ) {
        if self.profile.has_single_saves() {
            log.use_irregular_times();
        }
        if self.profile == Profile::Mixed {
            log.rotate_actor(MIXED_ACTOR_DELTA_COUNT, &mut self.random);
            if self.keystroke_surplus.is_none_or(|surplus| surplus > 0) {
                return self.add_conversation(log, file, length, max_count);
            }
        }
        if self.profile == Profile::Agent {
            let count = self.random.random_range(10..=40).min(max_count);
            return self.add_agent_turn(log, file, length, count);
        }
        let count = self
            .random
            .random_range(MIN_BURST_LENGTH..=MAX_BURST_LENGTH)
            .min(max_count);
        log.add_message(Role::User, self.draw_line());
        self.keystrokes = &[];
        self.add_edits(log, file, length, count - 1);
        if let Some(surplus) = &mut self.keystroke_surplus {
            *surplus += i64::from(count);
        }
    }

    fn add_conversation(
        &mut self,
        log: &mut ActorLog,
        file: FileId,
        length: &mut u32,
        max_count: u32,
    ) {
        let start_count = log.get_delta_count();
        let conversation = self
            .conversation
            .get_or_insert_with(|| Box::new(Conversation::new(self.random.random())));
        conversation.add_events(log, file, length, start_count + max_count);
        let count = log.get_delta_count() - start_count;
        if let Some(surplus) = &mut self.keystroke_surplus {
            *surplus -= i64::from(count);
            if count < max_count && self.random.random_range(0..COMMENT_INTERVAL) < 2 * count {
                conversation.add_comment(log, file, *length);
            }
        }
    }

    /// Adds `count` splices, continuing the current recording.
    pub fn add_edits(&mut self, log: &mut ActorLog, file: FileId, length: &mut u32, count: u32) {
        self.extend_run(SpliceWriter::default(), log, file, length, count);
    }

    fn extend_run(
        &mut self,
        mut splices: SpliceWriter,
        log: &mut ActorLog,
        file: FileId,
        length: &mut u32,
        count: u32,
    ) {
        for _ in 0..count {
            if splices.get_count() >= self.run_length {
                log.add_splices(file, std::mem::take(&mut splices));
            }
            match self.profile {
                Profile::Typing
                | Profile::Clamped
                | Profile::OneFile
                | Profile::Keystroke
                | Profile::Mixed => self.push_keystroke(&mut splices, length),
                Profile::Scattered => self.push_block(&mut splices, length, 0, 1),
                Profile::Agent => {
                    let delete_count = self.random.random_range(0..=200);
                    let insert_count = self.random.random_range(20..=240);
                    self.push_block(&mut splices, length, delete_count, insert_count);
                }
            }
        }
        log.add_splices(file, splices);
    }

    /// Adds exactly `count` deltas, at least one: a streamed reply, a tool call and its changes.
    pub fn add_agent_turn(
        &mut self,
        log: &mut ActorLog,
        file: FileId,
        length: &mut u32,
        count: u32,
    ) {
        let tool_count = if count < 6 { 0 } else { count / 3 };
        let role = if self.random.random_ratio(1, 10) {
            Role::User
        } else {
            Role::Assistant
        };
        let message = log.add_message(role, self.draw_line());
        for _ in 1..count - tool_count {
            log.add_operation(
                Operation::ExtendMessage { message, count: 1 },
                self.draw_line(),
            );
        }
        if tool_count == 0 {
            return;
        }
        log.add_message(Role::Tool, self.draw_line());
        let mut splices = SpliceWriter::default();
        let mut edit_count = tool_count - 2;
        match self.random.random_range(0..100) {
            0..2 => {
                let new_length = (*length).clamp(1, MAX_TEXT_LENGTH);
                splices.push(
                    0,
                    *length,
                    self.corpus.draw_text(new_length, &mut self.random),
                );
                *length = new_length;
            }
            2 => {
                let path = format!("src/renamed_{:016x}.rs", self.random.next_u64()).into();
                log.add_operation(Operation::RenameFile { file, path }, "");
            }
            3..8 if *length > 0 => {
                let offset = self.random.random_range(0..*length);
                let length = (*length - offset).min(80);
                log.add_operation(
                    Operation::Comment {
                        file,
                        offset,
                        length,
                    },
                    self.draw_line(),
                );
            }
            _ => edit_count += 1,
        }
        self.extend_run(splices, log, file, length, edit_count);
    }

    fn draw_line(&mut self) -> &'a str {
        self.corpus
            .draw_text(self.random.random_range(20..=100), &mut self.random)
    }

    fn push_block(
        &mut self,
        splices: &mut SpliceWriter,
        length: &mut u32,
        delete_count: u32,
        insert_count: u32,
    ) {
        let delete_count = delete_count.min(*length);
        let offset = self.random.random_range(0..=*length - delete_count);
        splices.push(
            offset,
            delete_count,
            self.corpus.draw_text(insert_count, &mut self.random),
        );
        *length = *length - delete_count + insert_count;
    }

    /// Pushes the next recorded keystroke that changes the file.
    fn push_keystroke(&mut self, splices: &mut SpliceWriter, length: &mut u32) {
        loop {
            let is_new_slice = self.keystrokes.is_empty();
            if is_new_slice {
                self.keystrokes = self.corpus.draw_keystrokes(&mut self.random);
            }
            let keystroke = self
                .keystrokes
                .split_off_first()
                .expect("a slice is not empty");
            let max_offset = i64::from(length.saturating_sub(keystroke.delete_count));
            let recorded_offset = i64::from(keystroke.offset);
            let is_in_range = (0..=max_offset).contains(&(recorded_offset + self.shift));
            if is_new_slice || !(is_in_range || self.profile == Profile::Clamped) {
                self.shift = self.random.random_range(0..=max_offset) - recorded_offset;
            }
            let offset = (recorded_offset + self.shift).clamp(0, i64::from(*length)) as u32;
            let delete_count = keystroke.delete_count.min(*length - offset);
            if delete_count + keystroke.insert_count > 0 {
                splices.push(offset, delete_count, &keystroke.text);
                *length = *length - delete_count + keystroke.insert_count;
                return;
            }
        }
    }
}
