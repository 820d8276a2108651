//! `cdg login`, `cdg enable` and `cdg disable`.

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, wait_until};
use serde_json::{Value, json};

use crate::fixture::{Agent, BINARY, Checkout};

/// Starts a conversation through the hooks of the user's settings.
fn start_conversation<'a>(checkout: &'a Checkout, session: &str) -> Agent<'a> {
    let agent = checkout
        .start_agent("claude --if-enabled")
        .with_field("session_id", session);
    agent.submit_prompt(&format!("Task of {session}"));
    agent
}

fn get_thread(checkout: &Checkout) -> String {
    checkout.run_json("status")["thread"]
        .as_str()
        .unwrap()
        .to_owned()
}

fn wait_until_watching(checkout: &Checkout, expected: bool) {
    let probe = || (checkout.run_json("status")["watching"] == expected).then_some(());
    wait_until(
        &format!("watching to be {expected}"),
        DEFAULT_TIMEOUT,
        probe,
    )
    .unwrap();
}

#[test]
fn conversations_are_recorded_and_uploaded_after_only_login_and_enable() {
    let (cluster, mut checkout) = (
        Cluster::start(BINARY, 1).unwrap(),
        Checkout::create_repository(),
    );
    checkout.endpoint = Some(cluster.get_endpoint());
    checkout.run_cdg("login");
    checkout.endpoint = None;
    assert!(
        checkout
            .run_shell("ls -l ~/.config/cdg/login.json")
            .starts_with("-rw-------")
    );
    assert!(
        checkout
            .run_failing("threads --server 127.0.0.1:1")
            .contains("no token")
    );
    checkout.run_git("remote add origin git@example.com:team/billing.git");
    assert_eq!(
        checkout.run_json("enable --idle-timeout 1")["project"],
        "billing"
    );

    let first = start_conversation(&checkout, "first");
    let first_thread = get_thread(&checkout);
    let overlapping = start_conversation(&checkout, "overlapping");
    first.run_edit("t1", "tax.py", "7", "9");
    assert_eq!(get_thread(&checkout), first_thread);
    [first, overlapping]
        .iter()
        .for_each(|agent| agent.send_event("SessionEnd"));
    checkout.run_git("worktree add -q ../linked");
    for directory in [&checkout, &checkout.get_sibling("linked")] {
        start_conversation(directory, "later");
    }
    checkout.wait_until_acknowledged();
    wait_until_watching(&checkout, false);
    assert_eq!(checkout.run_cdg("threads").matches("billing/").count(), 3);
    checkout.run_cdg(&format!("clone {first_thread} ../reader"));
    assert_eq!(
        checkout.get_sibling("reader").list_causes("tax.py:1:8"),
        ["tool: Edit", "user: Task of first"]
    );
}

#[test]
fn a_running_watcher_uses_a_new_login() {
    let (_cluster, online) = crate::syncing::start_host();
    let mut offline = online.clone();
    offline.endpoint = None;
    let _watcher = offline.start_watcher();
    online.run_cdg("login");
    offline.wait_until_acknowledged();
}

#[test]
fn the_first_conversation_after_init_and_its_nested_worktree_use_that_thread() {
    let checkout = Checkout::create_thread();
    checkout.run_cdg("enable");
    start_conversation(&checkout, "s1");
    checkout.run_git("worktree add -q --detach .claude/worktrees/task");
    let nested = checkout.get_sibling("shop/.claude/worktrees/task");
    nested
        .start_agent("claude --if-enabled")
        .run_edit("t1", "tax.py", "7", "9");
    assert_eq!(
        [get_thread(&checkout), get_thread(&nested)],
        [crate::fixture::THREAD; 2]
    );
    assert_eq!(nested.get_branch(), "task");
    wait_until_watching(&checkout, true);
    checkout.run_cdg("disable");
    wait_until_watching(&checkout, false);
}

#[test]
fn other_repositories_are_not_recorded_and_disable_restores_the_settings() {
    let enabled = Checkout::create_thread();
    let (other, initialized) = (
        enabled.clone_repository("other", ""),
        enabled.clone_repository("initialized", ""),
    );
    initialized.init_thread();
    enabled.write_file("../.claude/settings.json", r#"{"model": "large"}"#);
    enabled.run_cdg("enable");
    start_conversation(&other, "s1");
    start_conversation(&initialized, "s2");
    enabled.run_cdg("disable");
    start_conversation(&enabled, "s3");
    enabled
        .start_agent("claude")
        .submit_prompt("Task of a project hook");
    assert!(!other.root.join(".git/cdg").exists());
    assert!(!(initialized.run_cdg("log") + &enabled.run_cdg("log")).contains("Task"));
    assert_eq!(
        enabled
            .read_file("../.claude/settings.json")
            .parse::<Value>()
            .unwrap(),
        json!({ "model": "large" })
    );
}

#[test]
fn status_reports_hooks_that_do_not_fire() {
    let checkout = Checkout::create_repository();
    checkout.run_cdg("enable");
    assert_eq!(checkout.run_json("status")["setup_warnings"], json!([]));
    let header = json!({ "type": "session_meta", "payload": { "id": "s1", "cwd": checkout.root, "source": "cli" } });
    checkout.write_file(
        "../.codex/sessions/2027/01/08/rollout.jsonl",
        header.to_string(),
    );
    checkout.run_shell("touch -t 210001010000 ~/.codex/sessions/*/*/*/*");
    checkout.remove_file("../.claude/settings.json");
    let status = checkout.run_cdg("status");
    assert!(
        status.contains("claude hooks are not installed") && status.contains("not trusted"),
        "{status}"
    );
}

#[test]
fn status_reports_an_expired_token_until_a_sync_succeeds() {
    let (cluster, checkout) = crate::syncing::start_host();
    let token =
        checkout.run_json("token create --user joelle --role shop=write --expires-in 1s")["token"]
            .take();
    let mut expiring = checkout.clone();
    expiring.endpoint = Some(cluster.get_endpoint().with_token(token.as_str().unwrap()));
    let probe = || {
        (!expiring
            .create_command(BINARY, "sync")
            .output()
            .unwrap()
            .status
            .success())
        .then_some(())
    };
    wait_until("the token to expire", DEFAULT_TIMEOUT, probe).unwrap();
    assert!(checkout.run_cdg("status").contains("expired"));
    assert!(expiring.run_failing("login").contains("expired"));
    checkout.run_cdg("sync");
    assert_eq!(checkout.run_json("status")["setup_warnings"], json!([]));
}
