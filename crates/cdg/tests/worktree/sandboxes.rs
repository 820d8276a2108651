//! `cdg run` and `CDG_PARENT_MESSAGE` link a sandbox's edits to the prompt that started it.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use cdg_testkit::{Signal, send_signal};
use serde_json::json;

use crate::fixture::{BINARY, Checkout, THREAD};
use crate::syncing::start_host;

/// Returns the ID of the new prompt.
fn submit_task(checkout: &Checkout) -> String {
    checkout.start_agent("claude").submit_prompt("Delegate");
    let log = checkout.run_json("log --grep Delegate");
    log["messages"][0]["message"].as_str().unwrap().to_owned()
}

fn create_run(checkout: &Checkout, cause: &str, script: &str) -> Command {
    let mut command = checkout.create_command(BINARY, &format!("run --cause {cause} -- sh -c"));
    command.arg(script);
    command
}

#[test]
fn a_command_uploads_edits_that_lead_to_the_launchers_prompt() {
    let (_cluster, launcher) = start_host();
    launcher.run_cdg("sync");
    let sandbox = launcher.clone_thread("sandbox");
    let cause = submit_task(&launcher);
    launcher.run_cdg("sync");
    sandbox.write_file("earlier.txt", "earlier\n");
    let script = "echo generated > new.txt; echo output; : hunter2; exit 7";
    let output = create_run(&sandbox, &cause, script).output().unwrap();
    assert_eq!(
        (output.status.code(), &*output.stdout),
        (Some(7), &b"output\n"[..])
    );

    launcher.run_cdg("sync");
    assert_eq!(
        launcher.list_causes("new.txt:1:1"),
        ["tool: cdg run", "user: Delegate"]
    );
    assert_eq!(launcher.get_blame("new.txt:1:1")["certainty"], "inferred");
    launcher.assert_unexplained("earlier.txt:1:1");
    assert!(!launcher.run_cdg("log --json").contains("hunter2"));
    sandbox.write_file("later.txt", "later\n");
    sandbox.assert_unexplained("later.txt:1:1");
}

#[test]
fn a_running_command_is_the_cause_and_a_terminated_one_uploads() {
    let (_cluster, sandbox) = start_host();
    let cause = submit_task(&sandbox);
    let script = "trap 'echo last > last.txt; exit 0' TERM; echo first > first.txt; echo ready; while :; do sleep 0.05; done";
    let mut child = (create_run(&sandbox, &cause, script)
        .stdout(Stdio::piped())
        .spawn())
    .unwrap();
    BufReader::new(child.stdout.take().unwrap())
        .read_line(&mut String::new())
        .unwrap();
    let blame = sandbox.get_blame("first.txt:1:1");
    assert!(send_signal(child.id(), Signal::Terminate));
    assert!(child.wait().unwrap().success());
    assert_eq!(blame["certainty"], "inferred");
    let reader = sandbox.clone_thread("reader");
    assert_eq!(
        reader.list_causes("last.txt:1:1"),
        ["tool: cdg run", "user: Delegate"]
    );
}

#[test]
fn an_agent_and_an_rpc_client_continue_the_chain() {
    let sandbox = Checkout::create_thread();
    let cause = submit_task(&sandbox);
    let format_hook = |event: &str| {
        let payload = json!({
            "hook_event_name": event, "session_id": "inner", "prompt": "Subtask", "tool_name": "Bash",
            "tool_use_id": "t1", "tool_input": {"command": "./build"},
        });
        format!("echo '{payload}' | {BINARY} hook claude")
    };
    let request = json!({"jsonrpc": "2.0", "method": "create_file", "params": {"path": "rpc.txt", "text": "x"}});
    let store = sandbox
        .open_replica()
        .get_store()
        .get_directory()
        .to_owned();
    let script = [
        format_hook("UserPromptSubmit"),
        format_hook("PreToolUse"),
        "echo built > agent.txt".into(),
        format_hook("PostToolUse"),
        format!("echo '{request}' | {BINARY} rpc --store {store:?} --thread {THREAD}"),
    ];
    assert!(
        create_run(&sandbox, &cause, &script.join(" && "))
            .status()
            .unwrap()
            .success()
    );
    assert_eq!(
        sandbox.list_causes("agent.txt:1:1"),
        ["tool: Bash", "user: Subtask", "user: Delegate"]
    );
    assert_eq!(
        sandbox.list_causes("rpc.txt:1:1 -r main"),
        ["user: Delegate"]
    );
}

#[test]
fn a_wrong_cause_or_program_is_reported() {
    let sandbox = Checkout::create_thread();
    let (cause, unknown) = (submit_task(&sandbox), "0123456789abcdef-00000000");
    for (arguments, expected) in [
        (format!("--cause {unknown} -- touch ran"), "has no message"),
        ("--cause prompt -- touch ran".into(), "invalid value"),
        (
            format!("--cause {cause} -- ./missing"),
            "cannot run \"./missing\"",
        ),
    ] {
        let output = sandbox
            .create_command(BINARY, &format!("run {arguments}"))
            .output()
            .unwrap();
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(
            !output.status.success() && error.contains(expected),
            "{error}"
        );
    }
    assert!(!sandbox.root.join("ran").exists());
    let payload =
        json!({"hook_event_name": "UserPromptSubmit", "session_id": "inner", "prompt": "Subtask"});
    for (value, expected) in [
        (unknown, "is no message of this thread"),
        ("prompt", "must be the ID of a message"),
    ] {
        sandbox.run_shell(&format!(
            "echo '{payload}' | CDG_PARENT_MESSAGE={value} {BINARY} hook claude"
        ));
        assert!(sandbox.run_cdg("status").contains(expected), "{value}");
    }
}

#[test]
fn a_delegated_token_clones_and_uploads_blobs_but_cannot_redact() {
    let (_cluster, launcher) = start_host();
    launcher.write_file("old.bin", b"\xffimported value");
    let cause = submit_task(&launcher);
    launcher.run_cdg("sync");
    let mut delegate = launcher.clone();
    delegate.endpoint.as_mut().unwrap().token = (launcher
        .run_cdg(&format!("token delegate --thread {THREAD}"))
        .trim())
    .to_owned();
    let sandbox = delegate.clone_thread("sandbox");
    assert!(
        create_run(&sandbox, &cause, r"printf '\377new' > new.bin")
            .status()
            .unwrap()
            .success()
    );
    launcher.run_cdg("sync");
    assert_eq!(
        std::fs::read(launcher.root.join("new.bin")).unwrap(),
        b"\xffnew"
    );

    let expected =
        launcher.run_shell("cksum *") + &launcher.run_cdg("log --oneline --grep Delegate");
    assert!(
        sandbox
            .run_failing("redact --path tax.py")
            .contains("cannot redact")
    );
    sandbox.run_cdg("sync");
    for (index, target) in [
        &format!("--message {cause}"),
        "--path tax.py",
        "--path old.bin",
    ]
    .iter()
    .enumerate()
    {
        let eraser = delegate.clone_thread(&format!("eraser-{index}"));
        let mut offline = eraser.clone();
        offline.endpoint = None;
        offline.run_cdg(&format!("redact {target}"));
        let error = eraser.run_failing("sync");
        assert!(error.contains("cannot redact"), "{error}");
    }
    let reader = launcher.clone_thread("reader");
    assert_eq!(
        reader.run_shell("cksum *") + &reader.run_cdg("log --oneline --grep Delegate"),
        expected
    );
}

#[test]
fn a_killed_or_outer_command_is_not_the_cause() {
    let sandbox = Checkout::create_thread();
    let cause = submit_task(&sandbox);
    assert!(
        !create_run(&sandbox, &cause, "kill -9 $PPID")
            .status()
            .unwrap()
            .success()
    );
    sandbox.write_file("person.txt", "typed\n");
    assert_eq!(sandbox.get_blame("person.txt:1:1")["certainty"], "unknown");
    let script = format!(
        "echo outer > outer.txt; {BINARY} run -- touch inner.txt; {BINARY} run -- cp outer.txt inner.txt"
    );
    assert!(
        create_run(&sandbox, &cause, &script)
            .status()
            .unwrap()
            .success()
    );
    for (path, program) in [("outer.txt", "sh"), ("inner.txt", "cp")] {
        let blame = sandbox.get_blame(&format!("{path}:1:1"));
        assert_eq!(
            blame["messages"][0]["text"],
            format!("cdg run\nprogram: {program}")
        );
    }
    sandbox.run_failing(&format!("run --cause {cause} -- KEY=hunter2 sh"));
    assert!(!sandbox.run_cdg("log").contains("hunter2"));
}

#[test]
fn a_command_fails_if_one_of_its_files_is_not_recorded() {
    let sandbox = Checkout::create_thread();
    let cause = submit_task(&sandbox);
    let output = create_run(
        &sandbox,
        &cause,
        "git init -q vendor; echo text > vendor/a.txt",
    )
    .output()
    .unwrap();
    assert!(
        !output.status.success() && String::from_utf8(output.stderr).unwrap().contains("vendor")
    );
    assert!(
        create_run(&sandbox, &cause, "touch new.txt")
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn a_command_keeps_nohup_and_is_refused_in_a_nested_checkout() {
    let mut sandbox = Checkout::create_thread();
    let cause = submit_task(&sandbox);
    sandbox.run_shell(&format!(
        "nohup {BINARY} run --cause {cause} -- sh -c 'kill -HUP $PPID $$; sleep 0.2'"
    ));
    sandbox.run_git("worktree add -q nested");
    sandbox.root.push("nested");
    assert!(
        sandbox
            .run_failing(&format!("run --cause {cause} -- true"))
            .contains("another git checkout")
    );
}
