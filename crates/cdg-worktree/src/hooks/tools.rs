//! What each agent tool does to files, and how a call is shown as a message.

use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::event::{StatedEdit, ToolEffect};
use super::patches::{list_patch_paths, parse_patch};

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
    #[serde(alias = "agent_id", alias = "resumedAgentId")]
    pub agent_id: Option<String>,
    #[serde(alias = "taskId")]
    pub background_task_id: Option<String>,
    pub run_id: Option<String>,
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

pub fn classify_tool(name: &str) -> ToolEffect {
    // Codex joins a tool's namespace and name.
    match name.strip_prefix("collaboration").unwrap_or(name) {
        "Edit" | "MultiEdit" | "Write" | "NotebookEdit" | "apply_patch" => {
            ToolEffect::WritesNamedPaths
        }
        "Agent" | "Task" | "SendMessage" | "spawn_agent" | "send_input" | "followup_task" => {
            ToolEffect::SpawnsSubagent
        }
        "Read" | "Grep" | "Glob" | "LS" | "LSP" | "WebFetch" | "WebSearch" | "TodoWrite"
        | "ToolSearch" | "AskUserQuestion" | "EnterPlanMode" | "ExitPlanMode" | "TaskCreate"
        | "TaskGet" | "TaskList" | "TaskUpdate" | "TaskOutput" | "TaskStop" | "BashOutput"
        | "update_plan" | "view_image" | "request_user_input" | "wait_agent" | "send_message"
        | "list_agents" | "close_agent" | "interrupt_agent" => ToolEffect::ReadsOnly,
        _ => ToolEffect::WritesAnyPath,
    }
}

/// Lists the files that a call says it writes, as its input spells them.
pub fn list_named_paths<'a>(name: &str, input: &'a Value) -> Vec<&'a str> {
    let path = input["file_path"]
        .as_str()
        .or(input["notebook_path"].as_str());
    let path = path.filter(|_| classify_tool(name) == ToolEffect::WritesNamedPaths);
    path.into_iter()
        .chain(list_patch_paths(get_command(input)))
        .collect()
}

/// Lists the replacements that a call states, with paths as its input spells them.
pub fn list_stated_edits(name: &str, input: &Value) -> Vec<StatedEdit> {
    let create_edit = |old_text: Option<&str>, new_text: &Value| {
        Some(StatedEdit {
            path: input["file_path"].as_str()?.to_owned(),
            old_text: old_text.map(str::to_owned),
            new_text: new_text.as_str()?.to_owned(),
            patch: None,
        })
    };
    let parse_edit = |edit: &Value| {
        let old_text = edit["old_string"].as_str().unwrap_or_default();
        create_edit(Some(old_text), &edit["new_string"])
    };
    match name {
        "Write" => Vec::from_iter(create_edit(None, &input["content"])),
        "Edit" | "MultiEdit" => {
            let edits = input["edits"].as_array().into_iter().flatten();
            edits.chain([input]).filter_map(parse_edit).collect()
        }
        "apply_patch" => parse_patch(get_command(input)),
        _ => Vec::new(),
    }
}

/// Lists the values of an unknown tool's parameters whose names suggest a file.
pub fn list_path_parameters<'a>(name: &str, value: &'a Value) -> Vec<&'a str> {
    const NAME_ENDINGS: [&str; 7] = [
        "path",
        "paths",
        "file",
        "files",
        "filename",
        "file_name",
        "destination",
    ];
    match value {
        Value::Object(object) => (object.iter())
            .flat_map(|(name, value)| list_path_parameters(name, value))
            .collect(),
        Value::Array(items) => (items.iter())
            .flat_map(|item| list_path_parameters(name, item))
            .collect(),
        // The note that replaces the input quotes the path, so it must not be a file's content.
        Value::String(path) if !path.contains(['\n', '=']) => {
            let name = name.to_ascii_lowercase();
            let is_path = NAME_ENDINGS.iter().any(|ending| name.ends_with(ending));
            Vec::from_iter(is_path.then_some(path.as_str()))
        }
        _ => Vec::new(),
    }
}

pub fn get_command(input: &Value) -> &str {
    input["command"]
        .as_str()
        .or(input.as_str())
        .unwrap_or_default()
}

/// Returns the text after each `>` of `line`, except that of the words `->` and `=>`.
fn split_redirections(line: &str) -> impl Iterator<Item = &str> {
    let pairs = line.split('>').zip(line.split('>').skip(1));
    pairs.filter_map(|(before, after)| {
        let is_arrow =
            before.ends_with(" =") || (before.ends_with(" -") && !before.ends_with("cat -"));
        (!is_arrow || !after.starts_with(' ')).then_some(after)
    })
}

/// Lists the files to which a shell command writes literal text, as `echo KEY=1 >> .env` does. They
/// matter when no changed file remains: the call is denied, or removes the file again.
pub fn list_shell_targets(input: &Value) -> Vec<&str> {
    const MAX_TARGET_COUNT: usize = 64;
    let has_literal = |line: &&str| {
        ["echo ", "printf ", "<<"]
            .iter()
            .any(|word| line.contains(word))
    };
    let lines = get_command(input).lines().filter(has_literal);
    let suffixes =
        lines.flat_map(|line| split_redirections(line).chain(line.split("tee ").skip(1)));
    // `>&2` duplicates a descriptor, and `></` is markup.
    let suffixes = suffixes.filter(|suffix| {
        !["&1", "&2", "</"]
            .iter()
            .any(|start| suffix.starts_with(start))
    });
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

/// Returns how many lines [`format_call`] gives a parameter with `value`.
pub fn count_formatted_lines(value: &str) -> usize {
    value.split('\n').count() + usize::from(value.contains('\n'))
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
