//! Records a command that `cdg run` starts as a tool call.

use cdg_graph::DeltaId;

use super::delivery::deliver_event;
use super::event::{Conversation, EventKind, HookEvent, ToolCall};
use crate::agents::Agent;
use crate::error::Result;
use crate::layout::Layout;

pub struct CommandCall {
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
        let call = Self {
            layout,
            event: HookEvent {
                parent_message: Some(parent),
                ..HookEvent::from_context(conversation, None, None)
            },
            call: ToolCall {
                id,
                is_enclosing: true,
                ..ToolCall::default()
            },
            text: format!("cdg run\nprogram: {program}"),
        };
        call.send_event(EventKind::ToolStart)?;
        Ok(call)
    }

    pub fn finish(self) -> Result<()> {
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
