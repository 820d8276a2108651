//! Subagents that work in git worktrees under `.claude/worktrees`.

use serde_json::json;

use crate::fixture::{Checkout, TAX_SOURCE};

fn add_worktree(checkout: &Checkout) -> Checkout {
    checkout.run_git("worktree add -q --detach .claude/worktrees/task");
    let mut nested = checkout.clone();
    nested.root.push(".claude/worktrees/task");
    nested
}

#[test]
fn edits_are_linked_to_the_prompt_and_survive_the_removal_of_the_worktree() {
    let checkout = Checkout::create_thread();
    checkout.replace_text("tax.py", "add_tax", "apply_tax");
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Raise the rate");
    agent
        .with_call("t1", "Agent", json!({ "prompt": "Use 9" }))
        .run_call(|| {
            let nested = add_worktree(&checkout);
            let subagent = nested.start_agent("claude").with_field("agent_id", "a1");
            subagent.send_event("SubagentStart");
            subagent.run_edit("t2", "tax.py", "7", "9");
            subagent.run_shell("t3", "echo pass > new.py");
        });
    checkout.run_git("worktree remove --force .claude/worktrees/task");

    let status = checkout.run_json("status");
    assert_eq!(status["unmerged_branches"], json!(["task"]));
    assert_eq!(status["warnings"], json!([]));
    checkout.run_cdg("merge task");
    assert_eq!(
        checkout.read_file("tax.py"),
        TAX_SOURCE.replace('7', "9").replace("add_", "apply_")
    );
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        ["tool: Edit", "tool: Agent", "user: Raise the rate"]
    );
    assert_eq!(checkout.list_causes("new.py:1:1")[0], "tool: Bash");

    let nested = add_worktree(&checkout);
    nested
        .start_agent("claude")
        .run_edit("t4", "tax.py", "7", "8");
    assert_eq!(nested.run_json("status")["branch"], "task-2");
}

#[test]
fn a_call_is_recorded_in_the_directory_of_the_file_that_it_names() {
    let checkout = Checkout::create_thread();
    let nested = add_worktree(&checkout);
    checkout
        .start_agent("claude")
        .run_edit("t1", ".claude/worktrees/task/tax.py", "7", "9");
    nested
        .start_agent("claude")
        .run_edit("t2", "../../../tax.py", "7", "8");
    for directory in [&checkout, &nested] {
        assert_eq!(directory.list_causes("tax.py:1:8"), ["tool: Edit"]);
    }
    assert_eq!(
        checkout.run_cdg("show task:tax.py"),
        TAX_SOURCE.replace('7', "9")
    );
}

#[test]
fn a_worktree_of_a_later_commit_merges_without_duplicates_also_after_a_git_merge() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_shell("t1", "echo first >> tax.py && git commit -qam first");
    let nested = add_worktree(&checkout);
    nested
        .start_agent("claude")
        .run_edit("t2", "tax.py", "\n", "\nLIMIT = 1\n");
    checkout.run_git(&format!("merge -q {}", nested.commit_all()));
    checkout.run_cdg("merge task");
    assert_eq!(checkout.read_file("tax.py"), nested.read_file("tax.py"));
    assert_eq!(checkout.list_causes("tax.py:2:1"), ["tool: Edit"]);
    assert_eq!(checkout.list_causes("tax.py:6:1"), ["tool: Bash"]);
}

#[test]
fn a_replacement_that_git_has_merged_is_not_a_conflict() {
    let checkout = Checkout::create_thread();
    let nested = add_worktree(&checkout);
    nested
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    checkout.run_git(&format!("merge -q {}", nested.commit_all()));
    assert_eq!(checkout.run_json("merge task")["conflicts"], json!([]));
    assert_eq!(checkout.read_file("tax.py"), nested.read_file("tax.py"));
}

#[test]
fn a_sparse_worktree_removes_no_files() {
    let checkout = Checkout::create_repository();
    checkout.write_file("docs/guide.md", "guide\n");
    checkout.commit_all();
    checkout.init_thread();
    let nested = add_worktree(&checkout);
    nested.run_git("sparse-checkout set");
    nested
        .start_agent("claude")
        .run_shell("t1", "echo pass > new.py");
    assert_eq!(checkout.run_json("merge task")["paths"], json!(["new.py"]));
}

#[test]
fn a_worktree_follows_its_parent_to_the_next_thread() {
    let checkout = Checkout::create_thread();
    let nested = add_worktree(&checkout);
    let agent = nested.start_agent("claude");
    agent.run_edit("t1", "tax.py", "7", "8");
    checkout.run_cdg("init --thread shop/second");
    agent.run_edit("t2", "tax.py", "8", "9");
    assert_eq!(
        checkout.run_cdg("show task:tax.py"),
        TAX_SOURCE.replace('7', "9")
    );
}

#[test]
fn the_name_of_a_worktree_as_a_revision_follows_its_git_branch() {
    let checkout = Checkout::create_thread();
    let nested = add_worktree(&checkout);
    let agent = nested.start_agent("claude");
    agent.run_shell("t1", "git switch -qc feature");
    agent.run_edit("t2", "tax.py", "7", "9");
    let edited = TAX_SOURCE.replace('7', "9");
    assert_eq!(checkout.run_cdg("show task:tax.py"), edited);
    assert_eq!(nested.run_cdg("show task:tax.py"), TAX_SOURCE);
}

#[test]
fn each_edit_of_a_resumed_subagent_leads_to_the_prompt_of_its_turn() {
    let checkout = Checkout::create_thread();
    let (agent, nested) = (checkout.start_agent("claude"), add_worktree(&checkout));
    let subagent = nested.start_agent("claude").with_field("agent_id", "a1");
    let turns = [("Agent", "a"), ("SendMessage", "b"), ("SendMessage", "c")];
    for (tool, name) in turns {
        agent.submit_prompt(&format!("Add {name}"));
        let input = json!({ "to": "a1", "message": name });
        agent.with_call(name, tool, input).run_call(|| {
            subagent.send_event("SubagentStart");
            subagent.run_shell(&format!("t{name}"), &format!("echo {name} > {name}.txt"));
        });
    }
    for (tool, name) in turns {
        assert_eq!(
            nested.list_causes(&format!("{name}.txt:1:1")),
            [
                "tool: Bash",
                &format!("tool: {tool}"),
                &format!("user: Add {name}")
            ]
        );
    }
}
