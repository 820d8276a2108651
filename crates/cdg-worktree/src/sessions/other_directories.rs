//! Adopts the start of a turn from the sessions of another working directory.

use cdg_graph::DeltaId;

use super::state::{Prompt, Sessions};
use super::writer::SessionWriter;
use crate::hooks::event::HookEvent;

impl SessionWriter<'_, '_> {
    /// Adds the message that started the turn of `event` from the `other` sessions, of a directory on `thread`.
    pub fn adopt_turn(&mut self, event: &HookEvent, other: &Sessions, thread: &str, time_ms: u64) {
        // The transcript decides which prompt of the turn a call follows.
        for prompt in other.prompts.iter().filter(|prompt| {
            prompt.conversation == event.conversation
                && prompt.turn.is_some()
                && prompt.turn == event.turn
                && prompt.time_ms <= time_ms
        }) {
            self.adopt_prompt(prompt, other, thread);
        }
        let prompt = other.prompts.iter().rfind(|prompt| {
            prompt.conversation == event.conversation
                && match (&prompt.turn, &event.turn) {
                    (Some(turn), Some(other)) => turn == other && prompt.time_ms <= time_ms,
                    _ => (1..=time_ms).contains(&prompt.time_ms),
                }
        });
        let find_task = |sessions: &Sessions| {
            let mut subagents = sessions.subagents.iter();
            Some(
                subagents
                    .rfind(|(subagent, _)| *subagent == event.conversation)?
                    .1,
            )
        };
        let mut resumptions = (other.resumptions.iter())
            .filter(|call| call.subagent == event.conversation)
            .peekable();
        let task = match resumptions.peek() {
            Some(_) => resumptions
                .rfind(|call| call.time_ms <= time_ms)
                .map(|call| call.message),
            None => find_task(other).filter(|_| find_task(self.sessions).is_none()),
        };
        match (prompt, task) {
            (Some(prompt), _) => self.adopt_prompt(prompt, other, thread),
            (None, Some(message)) if find_task(self.sessions) != task => {
                self.sessions
                    .add_subagent(event.conversation.clone(), message);
                self.note_foreign_message(message, other, thread);
            }
            // An earlier prompt without a turn ID must not stand in for one that `other` has dropped.
            (None, None)
                if event.turn.is_none()
                    && other
                        .prompts
                        .iter()
                        .any(|prompt| prompt.conversation == event.conversation) =>
            {
                (self.sessions.prompts).retain(|own| own.conversation != event.conversation);
            }
            _ => {}
        }
    }

    fn adopt_prompt(&mut self, prompt: &Prompt, other: &Sessions, thread: &str) {
        if (self.sessions.prompts.iter()).all(|own| own.message != prompt.message) {
            self.sessions.add_prompt(Prompt {
                running_since_ms: None,
                ..prompt.clone()
            });
            self.note_foreign_message(prompt.message, other, thread);
        }
    }

    fn note_foreign_message(&mut self, message: DeltaId, other: &Sessions, thread: &str) {
        let thread = other.find_thread(message).unwrap_or(thread);
        if thread != self.capture.get_layout().get_thread() {
            self.sessions
                .foreign_messages
                .push((message, thread.to_owned()));
        }
    }
}
