//! The hooks that cdg adds to the settings of agents.

use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout};

const CLAUDE_SETTINGS: [&str; 2] = [".claude/settings.local.json", "../.claude/settings.json"];

#[test]
fn claude_settings_get_no_event_that_older_releases_reject() {
    let checkout = Checkout::create_thread();
    for (command, path) in ["hook install", "enable"].into_iter().zip(CLAUDE_SETTINGS) {
        checkout.run_cdg(command);
        let settings = checkout.read_file(path);
        assert!(settings.contains("PreToolUse"));
        assert!(!settings.contains("Interrupt") && !settings.contains("StopFailure"));
    }
    assert!(
        checkout
            .read_file("../.codex/hooks.json")
            .contains("Interrupt")
    );
}

#[test]
fn status_repairs_the_claude_settings_of_0_3() {
    let checkout = Checkout::create_thread();
    let own =
        json!({ "hooks": [{ "type": "command", "command": format!("'{BINARY}' hook claude") }] });
    let other = json!({ "hooks": [{ "type": "command", "command": "notify" }] });
    let mut settings = json!({
        "permissions": { "deny": ["Bash(rm:*)"] },
        "hooks": { "Interrupt": [own], "StopFailure": [own, other], "Stop": [own] },
    });
    for path in CLAUDE_SETTINGS {
        checkout.write_file(path, settings.to_string());
    }
    checkout.run_cdg("status");
    settings["hooks"] = json!({ "StopFailure": [other], "Stop": [own] });
    for path in CLAUDE_SETTINGS {
        assert_eq!(checkout.read_file(path).parse::<Value>().unwrap(), settings);
    }
}

#[test]
fn a_repository_at_the_home_directory_keeps_the_user_hooks() {
    let checkout = Checkout::create_thread();
    for command in ["enable", "hook uninstall"] {
        checkout.run_shell(&format!("HOME=$PWD {BINARY} {command}"));
        assert!(
            checkout
                .read_file(".codex/hooks.json")
                .contains("--if-enabled")
        );
    }
}

#[test]
fn a_moved_repository_keeps_the_user_hooks_until_it_is_disabled() {
    let checkout = Checkout::create_repository();
    checkout
        .clone_repository("other", "")
        .run_cdg("enable --project other");
    checkout.run_cdg("enable");
    checkout.rename_file("../other", "../moved");
    checkout.run_cdg("disable");
    assert!(
        checkout
            .read_file(CLAUDE_SETTINGS[1])
            .contains(" hook claude")
    );
    checkout.get_sibling("moved").run_cdg("disable");
    assert_eq!(checkout.read_file(CLAUDE_SETTINGS[1]), "{}\n");
}

#[test]
fn hooks_name_the_symlink_of_the_program_and_status_reports_its_absence() {
    let checkout = Checkout::create_thread();
    checkout.run_shell(&format!(
        "mkdir ~/bin; ln -s {BINARY} ~/bin/cdg; PATH=~/bin:$PATH; cdg hook install"
    ));
    assert!(
        checkout
            .read_file(CLAUDE_SETTINGS[0])
            .contains("/bin/cdg' hook")
    );
    assert_eq!(checkout.run_json("status")["setup_warnings"], json!([]));
    checkout.remove_file("../bin/cdg");
    assert!(
        checkout
            .run_cdg("status")
            .contains("/bin/cdg, which does not exist")
    );
}

#[test]
fn status_reports_an_unrecorded_conversation_in_a_subdirectory() {
    let checkout = Checkout::create_repository();
    checkout.clone_repository("shop-other", "");
    checkout.write_file("backend/main.py", "");
    checkout.run_cdg("enable");
    for (name, is_reported) in [("shop-other", false), ("shop/backend", true)] {
        let directory = checkout.get_sibling(name).root;
        let project = (directory.to_string_lossy())
            .replace(|character: char| !character.is_ascii_alphanumeric(), "-");
        let path = format!("../.claude/projects/{project}/s1.jsonl");
        checkout.write_file(&path, json!({ "cwd": directory }).to_string());
        checkout.run_shell(&format!("touch -t 210001010000 {path}"));
        assert_eq!(
            checkout.run_cdg("status").contains("did not fire"),
            is_reported
        );
    }
}
