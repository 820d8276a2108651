//! What each agent tool does to files, and how a call is shown as a message.

use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::event::ToolEffect;

const PATCH_PATH_PREFIXES: [&str; 4] = [
    "*** Add File:",
    "*** Update File:",
    "*** Delete File:",
    "*** Move to:",
];

/// Parameters that are shown first, in this order.
const LEADING_PARAMETERS: [&str; 5] = [
    "file_path",
    "notebook_path",
    "command",
    "description",
    "old_string",
];

/// The parts of a tool's response that identify causes. Tool output is never recorded, because it
/// can hold the content of ignored files.
#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ToolResponse {
    #[serde(alias = "agent_id")]
    pub agent_id: Option<String>,
    pub bash_edit_diff: Option<ShellEdits>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ShellEdits {
    #[serde(default)]
    pub changed_files: Vec<String>,
    /// Another shell call ran at the same time, so the list may hold its files.
    #[serde(default)]
    shared: bool,
}

/// The response is an object, or a string that may hold one.
pub fn parse_response(response: &RawValue) -> Option<ToolResponse> {
    let embedded = serde_json::from_str::<String>(response.get());
    let json = embedded.as_deref().unwrap_or(response.get());
    let mut parsed: ToolResponse = serde_json::from_str(json).ok()?;
    parsed.bash_edit_diff.take_if(|edits| edits.shared);
    Some(parsed)
}

/// Returns the effect of the tool `name`, and the paths that `input` says it writes.
pub fn classify_call<'a>(name: &str, input: &'a Value) -> (ToolEffect, Vec<&'a str>) {
    match name {
        "Edit" | "MultiEdit" | "Write" | "NotebookEdit" => {
            let path = input["file_path"]
                .as_str()
                .or(input["notebook_path"].as_str());
            (ToolEffect::WritesNamedPaths, Vec::from_iter(path))
        }
        "apply_patch" => (ToolEffect::WritesNamedPaths, list_patch_paths(input)),
        "Agent" | "Task" | "spawn_agent" => (ToolEffect::SpawnsSubagent, Vec::new()),
        "Read" | "Grep" | "Glob" | "LS" | "WebFetch" | "WebSearch" | "TodoWrite" | "ToolSearch"
        | "AskUserQuestion" | "EnterPlanMode" | "ExitPlanMode" | "update_plan" | "view_image"
        | "request_user_input" | "wait_agent" => (ToolEffect::ReadsOnly, Vec::new()),
        _ => (ToolEffect::WritesAnyPath, list_patch_paths(input)),
    }
}

fn get_command(input: &Value) -> &str {
    input["command"]
        .as_str()
        .or(input.as_str())
        .unwrap_or_default()
}

fn list_patch_paths(input: &Value) -> Vec<&str> {
    let lines = get_command(input).lines().map(str::trim);
    let paths = lines.filter_map(|line| {
        PATCH_PATH_PREFIXES
            .iter()
            .find_map(|prefix| line.strip_prefix(prefix))
    });
    paths.map(str::trim).collect()
}

/// Lists the files to which a shell command writes literal text, as `echo KEY=1 >> .env` does.
pub fn list_shell_targets(input: &Value) -> Vec<&str> {
    const MAX_TARGET_COUNT: usize = 64;
    let has_literal = |line: &&str| {
        ["echo ", "printf ", "<<"]
            .iter()
            .any(|word| line.contains(word))
    };
    let lines = get_command(input).lines().filter(has_literal);
    let suffixes = lines.flat_map(|line| line.split('>').skip(1).chain(line.split("tee ").skip(1)));
    let targets = suffixes.filter_map(|suffix| {
        let mut words = suffix.split([' ', '\t', ';', '&', '|', '<', ')', '"', '\'']);
        words.find(|word| !word.is_empty() && !word.starts_with('-'))
    });
    targets.take(MAX_TARGET_COUNT).collect()
}

/// Formats a call as its tool's name, then one "parameter: value" entry for each parameter.
pub fn format_call(name: &str, input: &Value) -> String {
    let mut text = name.to_owned();
    append_value(&mut text, "input", input);
    text
}

fn append_value(text: &mut String, name: &str, value: &Value) {
    match value {
        Value::Null => {}
        Value::Object(object) => {
            let mut entries: Vec<_> = object.iter().collect();
            entries.sort_by_key(|(name, _)| {
                let index = LEADING_PARAMETERS
                    .iter()
                    .position(|leading| leading == name);
                index.unwrap_or(usize::MAX)
            });
            entries
                .into_iter()
                .for_each(|(name, value)| append_value(text, name, value));
        }
        Value::Array(items) => items.iter().for_each(|item| append_value(text, name, item)),
        Value::String(string) => {
            let separator = if string.contains('\n') { ":\n" } else { ": " };
            text.extend(["\n", name, separator, string]);
        }
        Value::Bool(_) | Value::Number(_) => text.push_str(&format!("\n{name}: {value}")),
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn finds_the_targets_of_literal_shell_writes() {
        for (command, expected) in [
            ("echo A=1 >> .env && ls", vec![".env"]),
            ("cat >'config/keys' <<EOF\nvalue\nEOF", vec!["config/keys"]),
            ("printf x | tee -a .env.local", vec![".env.local"]),
            ("cargo build > build.log", vec![]),
        ] {
            assert_eq!(list_shell_targets(&json!({ "command": command })), expected);
        }
    }
}
