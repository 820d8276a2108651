//! Records a command that `cdg run` starts as a tool call.

use cdg_graph::DeltaId;

use super::delivery::deliver_event;
use super::event::{Conversation, EventKind, HookEvent, ToolCall};
use crate::agents::Agent;
use crate::command_locks::CommandLock;
use crate::error::Result;
use crate::layout::Layout;

/// Lists the IDs of the commands around a process, separated by spaces.
const OUTER_COMMANDS_VARIABLE: &str = "CDG_OUTER_COMMANDS";

/// Keep it until the call's end is recorded. Without that end, dropping it abandons the call.
pub struct CommandCall {
    _lock: CommandLock,
    layout: Layout,
    event: HookEvent,
    call: ToolCall,
    text: String,
}

impl CommandCall {
    /// The call has only the name of `program`, because its arguments can hold secrets.
    pub fn start(layout: Layout, program: &str, parent: DeltaId) -> Result<Self> {
        let id = format!("{:032x}", rand::random::<u128>());
        let conversation = Conversation {
            agent: Agent::Generic,
            session: id.clone(),
            subagent: None,
            author: Some(cdg_client::get_default_author()),
        };
        let outer_commands = std::env::var(OUTER_COMMANDS_VARIABLE).unwrap_or_default();
        let call = Self {
            _lock: CommandLock::acquire(&layout, &id)?,
            layout,
            event: HookEvent {
                parent_message: Some(parent),
                ..HookEvent::from_context(conversation, None, None)
            },
            call: ToolCall {
                id,
                is_enclosing: true,
                outer_commands: outer_commands
                    .split_whitespace()
                    .map(str::to_owned)
                    .collect(),
                ..ToolCall::default()
            },
            text: format!("cdg run\nprogram: {program}"),
        };
        call.send_event(EventKind::ToolStart)?;
        Ok(call)
    }

    /// Returns the name and the value of a variable that the command must get.
    pub fn format_variable(&self) -> (&'static str, String) {
        let ids = [
            &self.call.outer_commands[..],
            std::slice::from_ref(&self.call.id),
        ]
        .concat();
        (OUTER_COMMANDS_VARIABLE, ids.join(" "))
    }

    pub fn finish(&self) -> Result<()> {
        self.send_event(EventKind::ToolEnd)
    }

    fn send_event(&self, create_kind: fn(ToolCall) -> EventKind) -> Result<()> {
        let event = HookEvent {
            kind: create_kind(self.call.clone()),
            ..self.event.clone()
        };
        deliver_event(&self.layout, event, self.text.clone())
    }
}
