//! Recognizes the prompts that an agent submits to itself. They hold the output of a command or of
//! another agent, which no person wrote and which can hold the content of ignored files.

use serde::{Deserialize, Serialize};

use crate::digest::compute_digest;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Notification {
    pub task: Option<String>,
    /// The call that started the task.
    pub call: Option<String>,
    pub has_ended: bool,
}

/// An agent may truncate the scheduled prompts that it lists.
const MAX_COMPARED_PROMPT_BYTES: usize = 256;

/// The elements with which Claude Code and Codex start such a prompt.
const GENERATED_ELEMENTS: [&str; 15] = [
    "task-notification",
    "subagent_notification",
    "agent_message_board_notification",
    "agent-message",
    "teammate-message",
    "cross-session-message",
    "bash-input",
    "bash-stdout",
    "bash-stderr",
    "local-command-stdout",
    "local-command-stderr",
    "daemon-stderr",
    "system-reminder",
    "user_shell_command",
    "hook_prompt",
];
/// The endings of the names that other releases may use.
const ELEMENT_ENDINGS: [&str; 5] = [
    "notification",
    "agent-message",
    "session-message",
    "-stdout",
    "-stderr",
];

fn starts_with_generated_element(prompt: &str) -> bool {
    let Some((tag, content)) = prompt
        .strip_prefix('<')
        .and_then(|rest| rest.split_once('>'))
    else {
        return false;
    };
    let (name, attributes) = tag.split_once(char::is_whitespace).unwrap_or((tag, ""));
    let closing_tag = format!("</{name}>");
    if GENERATED_ELEMENTS.contains(&name) || (name == "channel" && attributes.contains("source=")) {
        return content.starts_with('\n') || content.contains(&closing_tag);
    }
    // A person adds a request to pasted markup.
    ELEMENT_ENDINGS.iter().any(|ending| name.ends_with(ending))
        && content.trim_end().ends_with(&closing_tag)
        && content.matches(&closing_tag).count() == 1
}

/// Returns `None` for a prompt that a person wrote.
pub fn parse_notification(prompt: &str) -> Option<Notification> {
    let prompt = prompt.trim_start();
    let is_generated =
        prompt.starts_with("[SYSTEM NOTIFICATION") || starts_with_generated_element(prompt);
    // The output follows the summary, and may hold any markup.
    let header = prompt.split("<summary>").next().filter(|_| is_generated)?;
    let read_element = |name: &str| {
        let (_, rest) = header.split_once(&format!("<{name}>"))?;
        Some(rest.split_once('<')?.0.to_owned())
    };
    Some(Notification {
        task: read_element("task-id"),
        call: read_element("tool-use-id"),
        has_ended: read_element("status").is_some_and(|status| status != "running"),
    })
}

/// Identifies a scheduled prompt, which has no markup. `masked_prompt` has its credentials masked.
pub fn compute_schedule_digest(masked_prompt: &str) -> String {
    let text = masked_prompt.trim();
    compute_digest(&text[..text.floor_char_boundary(MAX_COMPARED_PROMPT_BYTES)])
}
