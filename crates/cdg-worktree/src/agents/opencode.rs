//! OpenCode. It has no hook commands, so a plugin sends neutral events, with the tools' own parameters.

use serde_json::Value;

use super::adapter::{AgentAdapter, Behavior, HookFormat, Installation, PayloadConverter};
use super::neutral::{self, NeutralCall, NeutralEvent, ToolKind};

const PLUGIN: &str = include_str!("opencode-plugin.js");
const PARAMETER_NAMES: [(&str, &str); 4] = [
    ("filePath", "file_path"),
    ("oldString", "old_string"),
    ("newString", "new_string"),
    ("patchText", "command"),
];

pub struct OpenCode;

impl AgentAdapter for OpenCode {
    fn get_name(&self) -> &'static str {
        "opencode"
    }

    fn get_installation(&self) -> Option<&'static Installation> {
        Some(&Installation {
            project_settings_path: ".opencode/plugins/cdg.js",
            user_directory_variable: ("XDG_CONFIG_HOME", "opencode"),
            user_directory_name: ".config/opencode",
            user_settings_name: "plugins/cdg.js",
            transcript_directory_name: "",
            hook_format: HookFormat::OwnFile(format_plugin),
            worktree_directory: None,
            denies_on_failure: false,
            is_optional: true,
            unsupported_events: &[],
            activation_advice: None,
            missing_hook_advice: "check that this directory is trusted, and that no setting disables hooks",
        })
    }

    fn get_behavior(&self) -> &'static Behavior {
        &Behavior::NEUTRAL
    }

    fn get_payload_converter(&self) -> Option<PayloadConverter> {
        Some(convert_payload)
    }

    fn convert_output(&self, output: Value) -> Value {
        neutral::convert_output(&output)
    }
}

fn format_plugin(command: &str) -> String {
    PLUGIN.replacen("\"COMMAND\"", &Value::from(command).to_string(), 1)
}

fn convert_payload(payload: Value) -> serde_json::Result<Option<NeutralEvent>> {
    let mut event: NeutralEvent = serde_json::from_value(payload)?;
    event.call = event.call.map(|call| {
        let kind = match call.tool.as_str() {
            "edit" => ToolKind::Edit,
            "write" => ToolKind::Write,
            "apply_patch" => ToolKind::Patch,
            "bash" => ToolKind::Shell,
            "task" => ToolKind::Subagent,
            "read" | "grep" | "glob" | "list" | "lsp" | "webfetch" | "websearch" | "todowrite"
            | "skill" | "question" => ToolKind::Read,
            _ => ToolKind::Other,
        };
        NeutralCall {
            id: call.id,
            ..NeutralCall::new(&call.tool, kind, &call.input, &PARAMETER_NAMES)
                .with_directory_parameter("workdir")
        }
    });
    Ok(Some(event))
}
