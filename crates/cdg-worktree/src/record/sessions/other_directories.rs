//! Links a call to its prompt if that was recorded in another directory, the agent's current one.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use cdg_graph::DeltaId;

use super::SessionWriter;
use super::state::{Prompt, Sessions};
use super::threads::find_thread;
use crate::capture::Capture;
use crate::error::Result;
use crate::hooks::event::{EventKind, HookEvent, ToolEffect};
use crate::layout::Layout;
use crate::record::state::RecorderState;
use crate::record::{Recorder, Timeouts};
use crate::worktree::Worktree;

/// Returns the agent's current directory, if `event` belongs to a call that is recorded in another.
fn load_agent_layout(event: &HookEvent) -> Result<Option<Layout>> {
    match (&event.kind, &event.agent_root) {
        (EventKind::ToolStart(_) | EventKind::ToolEnd(_), Some(root)) => Layout::load(root),
        _ => Ok(None),
    }
}

fn can_start_turn(event: &HookEvent) -> bool {
    match &event.kind {
        EventKind::Prompt | EventKind::Notification(_) | EventKind::SubagentStart => true,
        EventKind::ToolStart(call) | EventKind::ToolEnd(call) => {
            call.effect == ToolEffect::SpawnsSubagent
        }
        EventKind::Stop | EventKind::SessionEnd => false,
    }
}

impl Worktree {
    /// Records, in the other directories, the prompts of the calls that are spooled here.
    pub(crate) fn record_other_prompts(&mut self) -> Result<()> {
        let mut prompts_by_root = HashMap::new();
        for call in self.capture.get_database().list_entries()? {
            let Some(event) = call.get_event() else {
                continue;
            };
            let Some(layout) = load_agent_layout(event)? else {
                continue;
            };
            let prompts = match prompts_by_root.entry(layout.get_root().to_owned()) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let mut prompts = Capture::open(layout.clone())?
                        .get_database()
                        .list_entries()?;
                    prompts.retain(|prompt| prompt.get_event().is_some_and(can_start_turn));
                    entry.insert(prompts)
                }
            };
            let Some(index) = prompts.iter().rposition(|prompt| {
                prompt.time_ms <= call.time_ms
                    && prompt.get_event().is_some_and(|other| {
                        other.conversation.has_same_session(&event.conversation)
                    })
            }) else {
                continue;
            };
            let prompt = prompts
                .drain(..=index)
                .next_back()
                .expect("the range is not empty");
            // The other directory's git may have merged the edits that precede the prompt.
            (self.open_recorder()?)
                .drain_entries(Timeouts::SETTLED, |entry| entry.time_ms < prompt.time_ms)?;
            let mut other = match layout.is_linked_to(self.get_layout()) {
                true => Worktree::from_store(layout, self.get_store().clone())?,
                false => Worktree::open(layout)?,
            };
            // Joining a nested worktree records its parent, which may be this directory.
            if !other.load_state()?.has_joined() {
                continue;
            }
            other.verify_state()?;
            (other.open_recorder()?)
                .drain_entries(Timeouts::NONE, |entry| entry.sequence <= prompt.sequence)?;
        }
        Ok(())
    }
}

impl Recorder<'_> {
    /// Returns the sessions and the thread of the agent's current directory, if that is another.
    pub(super) fn load_agent_sessions(
        &self,
        event: &HookEvent,
    ) -> Result<Option<(Sessions, String)>> {
        let own = self.capture.get_layout();
        let Some(layout) = load_agent_layout(event)?
            .filter(|layout| own.is_related_to(layout) || layout.is_related_to(own))
        else {
            return Ok(None);
        };
        let store = match layout.is_linked_to(own) {
            true => self.replica.get_store().clone(),
            false => layout.get_local_thread().open_store()?,
        };
        Ok(Some((
            RecorderState::load(&store, &layout)?.sessions,
            layout.get_thread().to_owned(),
        )))
    }
}

impl SessionWriter<'_, '_> {
    /// Adds the message that started the turn of `event` from the `other` sessions, of a directory on `thread`.
    pub(super) fn adopt_turn(
        &mut self,
        event: &HookEvent,
        other: &Sessions,
        thread: &str,
        time_ms: u64,
    ) {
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
        let thread = find_thread(other, message).unwrap_or(thread);
        if thread != self.capture.get_layout().get_thread() {
            self.sessions
                .foreign_messages
                .push((message, thread.to_owned()));
        }
    }
}
