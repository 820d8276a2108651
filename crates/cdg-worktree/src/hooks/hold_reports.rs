//! Tells an agent and its user about the holds of their directory, by a hook's output.

use std::path::Path;

use serde_json::{Value, json};

use crate::error::Result;
use crate::layout::Layout;
use crate::worktree::Worktree;

const MAX_REPORTED_HOLD_COUNT: usize = 20;
const INTRODUCTION: &str = "cdg holds these changes, because they may undo someone else's work. \
    They are on this disk, but are not shared.";
const AGENT_ADVICE: &str = "Check each with `cdg diff HEAD WORKTREE`. Share a change only if it was intended, and otherwise ask the user.";

/// Returns `None` if the directory has no hold of its own.
fn format_report(layout: &Layout, current_directory: &Path) -> Result<Option<String>> {
    let mut holds =
        Worktree::open_for_reading(layout.clone())?.describe_holds(current_directory)?;
    holds.retain(|hold| hold.is_own);
    let mut report = INTRODUCTION.to_owned();
    for hold in holds.iter().take(MAX_REPORTED_HOLD_COUNT) {
        report += &format!("\n- {}; {}", hold.format_summary(), hold.format_advice());
    }
    if holds.len() > MAX_REPORTED_HOLD_COUNT {
        report += &format!("\n`cdg conflicts` lists all {}.", holds.len());
    }
    Ok((!holds.is_empty()).then_some(report))
}

/// Returns the output of the hook for `event_name`. Each `conversation` learns of a set of holds once, and
/// its user at the end of every turn. Without a hold, this only fails to open one file.
pub fn create_hook_output(
    layout: &Layout,
    event_name: &str,
    conversation: &str,
    current_directory: &Path,
) -> Result<Option<Value>> {
    let Some(notice) = layout.read_hold_notice()? else {
        return Ok(None);
    };
    Ok(match event_name {
        "Stop" => format_report(layout, current_directory)?
            .map(|report| json!({ "systemMessage": report })),
        "UserPromptSubmit" | "PostToolUse"
            if !layout.has_reported_notice(conversation, &notice) =>
        {
            let report = format_report(layout, current_directory)?;
            layout.mark_notice_reported(conversation, &notice);
            report.map(|report| {
                let context = format!("{report}\n{AGENT_ADVICE}");
                let output = json!({ "hookEventName": event_name, "additionalContext": context });
                json!({ "hookSpecificOutput": output })
            })
        }
        _ => None,
    })
}
