//! The evidence that decides a change's cause, and whether a call's input is recorded.

use std::io::Write;

use serde_json::{Value, json};

use crate::fixture::{Agent, Checkout};
use crate::hooks::{create_claude_reply, write_transcript};

impl Checkout {
    pub fn append_text(&self, path: &str, text: &str) {
        self.write_file(path, self.read_file(path) + text);
    }

    /// Expects that the text of the character's cause contains `marker`.
    #[track_caller]
    fn assert_cause(&self, location: &str, certainty: &str, marker: &str) -> Value {
        let blame = self.get_blame(location);
        assert!(
            blame["messages"][0]["text"]
                .as_str()
                .unwrap()
                .contains(marker),
            "{blame}"
        );
        assert_eq!(blame["certainty"], certainty, "{blame}");
        blame
    }

    #[track_caller]
    fn assert_ambiguous(&self, location: &str, candidate_count: usize) {
        let blame = self.assert_cause(location, "unknown", "possibly by a tool call");
        assert_eq!(blame["author"], "unknown");
        assert_eq!(
            blame["candidates"].as_array().unwrap().len(),
            candidate_count
        );
    }

    /// Expects that the character has no cause, and one candidate that calls `tool`.
    #[track_caller]
    pub fn assert_candidate(&self, location: &str, tool: &str) -> Value {
        let mut blame = self.get_blame(location);
        assert_eq!(blame["certainty"], "unknown", "{blame}");
        assert_eq!(blame["author"], "unknown", "{blame}");
        let mut messages = blame["messages"].as_array().unwrap().iter();
        assert!(
            messages.all(|message| message["role"] == "system"),
            "{blame}"
        );
        assert_eq!(blame["candidates"].as_array().unwrap().len(), 1, "{blame}");
        let candidate = blame["candidates"][0].take();
        assert_eq!(
            candidate["text"].as_str().unwrap().lines().next(),
            Some(tool)
        );
        candidate
    }

    fn has_message_with(&self, text: &str) -> bool {
        self.run_json("log --all").to_string().contains(text)
    }
}

fn start_background_command(agent: &Agent<'_>, command: &str) {
    let call = agent.with_shell("background", command);
    call.with_field("tool_response", json!({ "backgroundTaskId": "b1" }))
        .run_call(|| {});
}

const END_NOTIFICATION: &str = "<task-notification>\n<task-id>b1</task-id>\n<status>completed</status>\n\
    <summary>Done</summary>\n<result>command output</result>\n</task-notification>";

#[test]
fn each_line_of_one_save_links_to_the_call_that_states_it() {
    let checkout = Checkout::create_thread();
    let start_session = |id: &str| checkout.start_agent("claude").with_field("session_id", id);
    let calls = [
        start_session("s1").with_shell("t1", "make"),
        start_session("s2").with_edit("t1", "tax.py", "/ 100\n", "/ 100\nfirst = {\n}\n"),
        start_session("s3").with_edit("t1", "tax.py", "/ 100\n", "/ 100\nsecond = {\n}\n"),
        start_session("s4").with_edit("t1", "tax.py", "RATE = 7\n", ""),
    ];
    calls.iter().for_each(|call| call.send_event("PreToolUse"));
    checkout.append_text("tax.py", "first = {\r\n}\r\nsecond = {\n}\nunstated\n");
    checkout.replace_text("tax.py", "RATE = 7\n", "");
    calls.iter().for_each(|call| call.send_event("PostToolUse"));
    for (line, marker) in [(4, "first"), (5, "first"), (6, "second"), (7, "second")] {
        checkout.assert_cause(&format!("tax.py:{line}:1"), "exact", marker);
    }
    checkout.assert_cause("tax.py:8:1", "inferred", "make");
    assert!(
        checkout
            .run_cdg("blame tax.py")
            .contains("claude (inferred cause) 8)")
    );
    let trace = checkout.run_cdg("export agent-trace");
    assert_eq!(
        trace.matches(r#""certainty":"inferred""#).count(),
        1,
        "{trace}"
    );
}

#[test]
fn of_several_shell_calls_only_one_that_names_the_change_is_its_cause() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.with_shell("t1", "generate named.txt").run_call(|| {
        agent
            .with_shell("t2", r"printf '\nquoted' > $OUTPUT")
            .run_call(|| {
                checkout.write_file("named.txt", "one\n");
                checkout.write_file("output.txt", "quoted\n");
                checkout.write_file("unnamed.txt", "two\n");
            });
    });
    checkout.assert_cause("named.txt:1:1", "inferred", "generate");
    checkout.assert_cause("output.txt:1:1", "inferred", "printf");
    checkout.assert_ambiguous("unnamed.txt:1:1", 2);
}

#[test]
fn a_call_that_never_completes_is_only_a_candidate_and_has_no_input() {
    for (name, is_scanned_early) in [("claude", false), ("claude", true), ("codex", true)] {
        let checkout = Checkout::create_thread();
        let agent = checkout.start_agent(name);
        agent.submit_prompt("Add a line");
        let shell = agent.with_shell("t1", "echo stated >> tax.py # swordfish");
        shell.send_event("PreToolUse");
        checkout.append_text("tax.py", "stated\nother\n");
        if is_scanned_early {
            checkout.run_cdg("status");
        }
        let edit = agent.with_edit("t2", "tax.py", "7", "swordfish");
        edit.send_event("PreToolUse");
        agent.send_event("Stop");
        checkout.append_text("tax.py", "typed\n");
        for location in ["tax.py:5:1", "tax.py:6:1"] {
            let candidate = checkout.assert_candidate(location, "Bash");
            assert_eq!(candidate["prompt"]["text"], "Add a line");
        }
        assert_eq!(checkout.get_blame("tax.py:7:1")["author"], "joelle");
        assert!(!checkout.has_message_with("swordfish"));
        assert!(!checkout.run_cdg("log").contains("inferred"));
    }
}

#[test]
fn a_running_command_becomes_the_cause_when_it_completes() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.with_shell("t1", "make").run_call(|| {
        checkout.append_text("tax.py", "generated\n");
        checkout.assert_candidate("tax.py:5:1", "Bash");
        assert!(checkout.run_cdg("log").contains("tax.py (unknown cause)"));
    });
    let blame = checkout.assert_cause("tax.py:5:1", "inferred", "make");
    assert_eq!(
        [&blame["author"], &blame["candidates"]],
        [&json!("claude"), &json!([])]
    );
}

#[test]
fn a_command_that_has_completed_stays_the_cause_in_the_next_thread() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.with_shell("t1", "make").run_call(|| {
        checkout.run_shell("echo generated >> tax.py; git stash -q");
        checkout.run_cdg("status");
    });
    checkout.run_cdg("init --thread shop/second");
    checkout.run_git("stash pop -q");
    checkout.assert_cause("tax.py:5:1", "inferred", "make");
}

#[test]
fn a_command_without_a_closing_hook_completes_by_its_transcript() {
    for (status, has_run) in [("completed", true), ("declined", false)] {
        let checkout = Checkout::create_thread();
        let agent = checkout.start_agent("codex");
        let call = agent.with_shell("t1", "echo stated >> tax.py");
        call.send_event("PreToolUse");
        checkout.append_text("tax.py", "stated\n");
        let item = json!({ "type": "CommandExecution", "id": "t1", "status": status });
        let payload = json!({ "type": "item_completed", "item": item });
        let record = json!({ "type": "event_msg", "payload": payload });
        write_transcript(&checkout, "session.jsonl", &[record]);
        agent.send_event("Stop");
        match has_run {
            true => checkout.assert_cause("tax.py:5:1", "inferred", "echo stated"),
            false => checkout.assert_candidate("tax.py:5:1", "Bash"),
        };
        assert_eq!(checkout.has_message_with("echo stated"), has_run);
    }
}

#[test]
fn formatting_right_after_an_edit_call_is_not_credited_to_the_user() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "f(a,b)");
    checkout.replace_text("tax.py", "a,b", "a, b");
    checkout.append_text("tax.py", "typed\n");
    checkout.assert_ambiguous("tax.py:1:12", 1);
    checkout.assert_cause("tax.py:1:13", "exact", "f(a,b)");
    assert_eq!(checkout.get_blame("tax.py:5:1")["author"], "joelle");
}

#[test]
fn a_background_command_is_a_candidate_until_its_notification() {
    let checkout = Checkout::create_thread();
    let start_turn = |id: &str| checkout.start_agent("claude").with_field("prompt_id", id);
    start_turn("p1").submit_prompt("Generate");
    start_background_command(&start_turn("p1"), "make tables");
    start_turn("p1")
        .with_field("background_tasks", json!([{ "id": "b1" }]))
        .send_event("Stop");
    start_turn("p2").submit_prompt("Unrelated");
    checkout.append_text("tax.py", "generated\n");
    checkout.assert_cause("tax.py:5:1", "inferred", "make tables");

    start_turn("p3").submit_prompt(END_NOTIFICATION);
    checkout.append_text("tax.py", "typed\n");
    start_turn("p3").run_edit("t1", "tax.py", "7", "9");
    assert_eq!(checkout.get_blame("tax.py:6:1")["author"], "joelle");
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Generate"]
    );
    assert!(!checkout.has_message_with("command output"));
}

#[test]
fn a_late_transcript_and_a_late_result_give_a_call_its_ancestors() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Fix the tax");
    agent
        .with_call("other", "Task", json!({}))
        .send_event("PreToolUse");
    let spawn = agent.with_call("spawn", "Agent", json!({}));
    spawn.send_event("PreToolUse");
    agent
        .with_field("agent_id", "a1")
        .run_edit("t1", "tax.py", "7", "9");
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Fix the tax"]
    );

    let reply = create_claude_reply("Changing it.", "t1");
    write_transcript(&checkout, "session/subagents/agent-a1.jsonl", &reply);
    let mut expected = vec!["tool: Edit", "assistant: Changing it.", "user: Fix the tax"];
    assert_eq!(checkout.list_causes("tax.py:1:8"), expected);
    spawn
        .with_field("tool_response", json!({ "agentId": "a1" }))
        .send_event("PostToolUse");
    expected.insert(2, "tool: Agent");
    assert_eq!(checkout.list_causes("tax.py:1:8"), expected);
}

#[test]
fn only_a_running_turn_takes_its_prompt_to_the_next_thread() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent
        .with_field("session_id", "idle")
        .submit_prompt("Earlier task");
    agent.submit_prompt("Raise the rate");
    agent.with_shell("t1", "start-task").run_call(|| {
        checkout.run_cdg("init --thread shop/second");
        checkout.run_cdg("init --thread shop/third");
        checkout.append_text("tax.py", "footer\n");
    });
    agent.run_edit("t2", "tax.py", "7", "9");
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Raise the rate"]
    );
    let blame = checkout.assert_cause("tax.py:5:1", "inferred", "start-task");
    assert_eq!(
        blame["messages"][1],
        checkout.get_blame("tax.py:1:8")["messages"][1]
    );
    assert!(!checkout.has_message_with("Earlier task"));
}

#[test]
fn any_shell_call_that_writes_an_ignored_or_filtered_file_is_withheld() {
    for has_watcher in [false, true] {
        let checkout = Checkout::create_repository();
        checkout.write_file(".gitignore", "*.local\n/keys/\n");
        checkout.write_file(".gitattributes", "vault filter=cipher\n");
        checkout.write_file("vault", "");
        checkout.write_file("keys/a/b/old", "");
        checkout.write_file("source/old.local", "");
        checkout.run_git("config filter.cipher.clean base64");
        checkout.commit_all();
        checkout.init_thread();
        let _watcher = has_watcher.then(|| checkout.start_watcher());
        let agent = checkout.start_agent("claude");
        agent.run_shell("visible", "echo visible >> tax.py");
        for target in [".e''nv", "sour*/ol*", "new.loc''al", "ke*/*/*/*", "vau*"] {
            agent.run_shell(target, &format!("echo swordfish | dd of=$(echo {target})"));
        }
        assert!(checkout.has_message_with("echo visible"));
        assert!(
            !checkout.has_message_with("swordfish"),
            "{}",
            checkout.run_cdg("log")
        );
    }
}

#[test]
fn a_shell_call_is_withheld_whatever_the_state_of_the_ignored_file() {
    let checkout = Checkout::create_repository();
    checkout.write_file(".gitignore", "*.local\n/modules/\n/scratch/\n");
    checkout.write_file("source/main.py", "");
    checkout.commit_all();
    (0..600).for_each(|index| checkout.write_file(&format!("modules/{index}"), ""));
    checkout.write_file("modules/a/b/settings", "");
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    for (index, command) in [
        r"printf '\0swordfish' | dd of=binary.loc''al",
        "echo swordfish | dd of=$(echo mod*/*/*/*)",
        "echo swordfish | dd of=removed.local; rm removed.local",
        "cd source; echo swordfish | dd of=removed.local; rm removed.local",
        "mkdir scratch; echo swordfish | dd of=scratch/key; rm -r scratch",
    ]
    .iter()
    .enumerate()
    {
        agent.run_shell(&index.to_string(), command);
        assert!(!checkout.has_message_with("swordfish"), "{command}");
    }
    let call = agent.with_shell("open", "serve swordfish");
    call.send_event("PreToolUse");
    let mut log = std::fs::File::create(checkout.root.join("server.local")).unwrap();
    call.send_event("PostToolUse");
    agent
        .with_shell("append", "send swordfish")
        .run_call(|| writeln!(log, "swordfish").unwrap());
    assert!(!checkout.has_message_with("swordfish"));
    agent
        .with_shell("unrelated", "echo visible")
        .run_call(|| writeln!(log, "request").unwrap());
    assert!(checkout.has_message_with("echo visible"));
}

#[test]
fn the_input_of_a_running_command_is_shown_locally_and_recorded_when_it_ends() {
    for writes_ignored_file in [false, true] {
        let checkout = Checkout::create_thread();
        let is_recorded = || {
            !checkout
                .open_replica()
                .read()
                .unwrap()
                .locate_text("swordfish")
                .unwrap()
                .is_empty()
        };
        let agent = checkout.start_agent("claude");
        start_background_command(&agent, "configure swordfish");
        checkout.append_text("tax.py", "generated\n");
        checkout.assert_cause("tax.py:5:1", "inferred", "configure swordfish");
        assert!(checkout.has_message_with("configure swordfish") && !is_recorded());
        if writes_ignored_file {
            checkout.write_file(".env", "KEY=c3dvcmRmaXNo\n");
        }
        agent.submit_prompt(END_NOTIFICATION);
        assert_eq!(
            [is_recorded(), checkout.has_message_with("swordfish")],
            [!writes_ignored_file; 2]
        );
    }
}

#[test]
fn log_and_show_mark_certainty_and_follow_a_late_parent() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Add a footer");
    agent.run_shell("t1", "echo footer >> tax.py");
    checkout.write_file("typed.txt", "text\n");
    let log = checkout.run_cdg("log");
    assert!(
        log.contains("changed tax.py (inferred cause)")
            && log.contains("changed typed.txt (unknown cause)"),
        "{log}"
    );
    assert!(
        checkout
            .run_cdg("log --oneline")
            .contains("tax.py (inferred cause)")
    );

    write_transcript(
        &checkout,
        "session.jsonl",
        &create_claude_reply("Adding it.", "t1"),
    );
    let [call, reply] = ["Bash", "Adding"]
        .map(|text| checkout.run_json(&format!("log --grep {text}"))["messages"][0].take());
    assert_eq!(call["certainties"], json!({ "tax.py": "inferred" }));
    assert_eq!(call["parent"], reply["message"]);
    let shown = checkout.run_cdg(&format!("show {}", reply["message"].as_str().unwrap()));
    assert!(
        shown.contains("the cause is inferred") && shown.contains("+footer"),
        "{shown}"
    );
}

#[test]
fn a_save_that_a_hook_could_not_scan_is_not_linked_to_its_shell_call() {
    let checkout = Checkout::create_thread();
    let mut file = std::fs::File::create(checkout.root.join("tax.py")).unwrap();
    writeln!(file, "typed").unwrap();
    let agent = checkout.start_agent("claude");
    agent.with_shell("t1", "ls").run_call(|| drop(file));
    checkout.assert_ambiguous("tax.py:1:1", 1);

    let call = agent.with_shell("t2", "serve > output.txt");
    call.send_event("PreToolUse");
    let _output = std::fs::File::create(checkout.root.join("output.txt")).unwrap();
    call.send_event("PostToolUse");
    checkout.append_text("tax.py", "later\n");
    checkout.assert_ambiguous("tax.py:2:1", 1);
}

#[test]
fn an_edit_to_a_file_that_stays_open_past_the_turn_links_to_its_call() {
    let checkout = Checkout::create_thread();
    let file = std::fs::File::options()
        .append(true)
        .open(checkout.root.join("tax.py"))
        .unwrap();
    let agent = checkout.start_agent("claude");
    agent.run_edit("t1", "tax.py", "7", "9");
    agent.send_event("Stop");
    // A child that another test is starting may hold a copy of the descriptor, and so the lock.
    file.lock().unwrap();
    drop(file);
    let reader = std::fs::File::open(checkout.root.join("tax.py")).unwrap();
    reader.lock_shared().unwrap();
    checkout.assert_cause("tax.py:1:8", "exact", "new_string: 9");
}

#[test]
fn an_edit_that_reproduces_the_file_is_its_exact_cause() {
    for (before, old, new, after, location) in [
        (
            "legacy_rate = 7\n",
            "legacy_",
            "",
            "rate = 7\n",
            "a.txt:1:1",
        ),
        (
            "It’s a.\n",
            "It's a.",
            "It's a.\nDon't go.",
            "It’s a.\nDon’t go.\n",
            "a.txt:2:1",
        ),
    ] {
        let checkout = Checkout::create_thread();
        checkout.write_file("a.txt", before);
        let call = checkout
            .start_agent("claude")
            .with_edit("t1", "a.txt", old, new);
        call.run_call(|| checkout.write_file("a.txt", after));
        checkout.assert_cause(location, "exact", "Edit");
    }
}

#[test]
fn an_inline_edit_does_not_cause_a_similar_change_on_another_line() {
    let checkout = Checkout::create_thread();
    checkout.write_file("a.txt", "rate = 7\nname = a\ntimeout = 30\n");
    let call = checkout
        .start_agent("claude")
        .with_edit("t1", "a.txt", "7", "9");
    call.run_call(|| checkout.write_file("a.txt", "rate = 9\nname = a\ntimeout = 90\n"));
    checkout.assert_cause("a.txt:1:8", "exact", "Edit");
    checkout.assert_ambiguous("a.txt:3:11", 1);
}

#[test]
fn an_edit_of_several_lines_does_not_cause_a_similar_change_elsewhere() {
    let checkout = Checkout::create_thread();
    checkout.write_file("a.txt", "name = a\nrate = 7\nkind = b\ntimeout = 30\n");
    let agent = checkout.start_agent("claude");
    let call = agent.with_edit("t1", "a.txt", "a\nrate = 7", "timeout\n90");
    call.run_call(|| checkout.write_file("a.txt", "name = timeout\n90\nkind = b\ntimeout = 90\n"));
    checkout.assert_cause("a.txt:2:1", "exact", "Edit");
    checkout.assert_ambiguous("a.txt:4:11", 1);
}

#[test]
fn blame_maps_a_line_on_disk_to_the_stored_text() {
    let checkout = Checkout::create_repository();
    checkout.run_shell("git config filter.strip.clean 'sed /^local/d'");
    checkout.write_file(".gitattributes", "*.txt filter=strip\n");
    checkout.write_file("a.txt", "local\none\ntwo\n");
    checkout.commit_all();
    checkout.init_thread();
    checkout
        .start_agent("claude")
        .run_edit("t1", "a.txt", "two", "three");
    assert_ne!(checkout.get_blame("a.txt:2")["author"], "claude");
    assert_eq!(checkout.get_blame("a.txt:3")["author"], "claude");
    assert!(
        checkout
            .run_failing("blame a.txt:1")
            .contains("is not recorded")
    );
}
