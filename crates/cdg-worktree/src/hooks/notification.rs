//! Recognizes the prompts that an agent submits to itself. They hold the output of a command or of
//! another agent, which no person wrote and which can hold the content of ignored files.

use super::event::Notification;

/// Such a prompt starts with an element whose name has one of these endings.
const ELEMENT_ENDINGS: [&str; 10] = [
    "notification",
    "agent-message",
    "teammate-message",
    "session-message",
    "channel",
    "-stdout",
    "-stderr",
    "system-reminder",
    "user_shell_command",
    "hook_prompt",
];

/// Returns `None` for a prompt that a person wrote.
pub fn parse_notification(prompt: &str) -> Option<Notification> {
    let prompt = prompt.trim_start();
    let element = prompt
        .strip_prefix('<')
        .and_then(|rest| rest.split([' ', '>']).next());
    let is_generated = prompt.starts_with("[SYSTEM NOTIFICATION")
        || element.is_some_and(|name| ELEMENT_ENDINGS.iter().any(|ending| name.ends_with(ending)));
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
