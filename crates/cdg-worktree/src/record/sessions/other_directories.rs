//! Links a call to its prompt if that was recorded in another directory, the agent's current one.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use crate::capture::Capture;
use crate::error::Result;
use crate::hooks::event::{EventKind, HookEvent, ToolEffect};
use crate::layout::Layout;
use crate::record::state::RecorderState;
use crate::record::{Recorder, Timeouts};
use crate::sessions::Sessions;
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
