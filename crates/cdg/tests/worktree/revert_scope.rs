//! Which edits `cdg revert` undoes where the disk has holds, or git has merged other branches.

use crate::fixture::Checkout;
use crate::line_blame::run_prompts;
use crate::reverts::find_prompt;

const SOURCE: &str = "import billing\nload_orders()\nprint_report()\nclose_files()\n";

/// Returns a checkout in which the prompt "fork" has added two lines, by a merged fork.
fn merge_added_lines() -> Checkout {
    let checkout = run_prompts(&[("start", "pass\n", SOURCE)]);
    let fork = checkout.create_fork("side");
    let agent = fork.start_agent("claude");
    agent.submit_prompt("fork");
    agent.run_edit("t1", "auth.py", "load_", "limit = 1\nrate = 7\nload_");
    checkout.run_cdg("merge side");
    checkout
}

#[test]
fn a_revert_keeps_a_hold_of_other_lines() {
    let checkout = merge_added_lines();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("rename");
    agent.run_edit("t2", "auth.py", "close_files", "close_all");
    agent.submit_prompt("tune");
    agent.run_shell("t3", "sed -i 's/rate = 7/rate = 8/' auth.py");
    checkout.run_cdg(&format!("revert {}", find_prompt(&checkout, "rename")));
    let expected = SOURCE.replace("load_", "limit = 1\nrate = 8\nload_");
    assert_eq!(checkout.read_file("auth.py"), expected);
    assert_eq!(checkout.list_holds().len(), 1);

    checkout.run_cdg(&format!("revert {}", find_prompt(&checkout, "tune")));
    assert_eq!(checkout.read_file("auth.py"), expected.replace('8', "7"));
    assert!(checkout.list_holds().is_empty(), "the hold is still open");
}

#[test]
fn a_hold_with_edits_of_two_prompts_is_a_conflict() {
    let checkout = merge_added_lines();
    let agent = checkout.start_agent("claude");
    for (prompt, script) in [("first", "s/= 1/= 2/"), ("second", "s/= 7/= 8/")] {
        agent.submit_prompt(prompt);
        agent.run_shell(prompt, &format!("sed -i '{script}' auth.py"));
    }
    let (text, prompt) = (
        checkout.read_file("auth.py"),
        find_prompt(&checkout, "first"),
    );
    let output = checkout.run_steps(&format!("! cdg revert {prompt}"));
    assert!(output.contains("conflict: auth.py: a held"), "{output}");
    assert_eq!(checkout.read_file("auth.py"), text);
    checkout.run_steps(&format!("cdg resolve auth.py; cdg revert {prompt}"));
    assert_eq!(checkout.read_file("auth.py"), text.replace('2', "1"));
}

#[test]
fn an_edit_of_a_held_line_is_a_conflict_until_it_is_corrected() {
    let checkout = merge_added_lines();
    checkout.run_steps("sed -i 's/= 7/= 8/' auth.py; sed -i 's/= 7/= 9/' ../side/auth.py");
    for command in ["merge --dry-run side", "merge side"] {
        let output = checkout.run_steps(&format!("! cdg {command}"));
        assert!(output.contains("CONFLICT (overlapping edits)"), "{output}");
    }
    let list_conflicted_paths = || checkout.run_json("status")["conflicted_paths"].to_string();
    assert_eq!(list_conflicted_paths(), r#"["auth.py"]"#);
    assert!(
        checkout
            .run_failing("export git WORKTREE")
            .contains("auth.py")
    );
    checkout.run_cdg("conflicts --markers");
    let text = checkout.read_file("auth.py");
    assert!(
        text.contains("rate = 8\n") && text.contains("rate = 9\n"),
        "{text}"
    );
    checkout.write_file(
        "auth.py",
        SOURCE.replace("load_", "limit = 1\nrate = 10\nload_"),
    );
    assert_eq!(list_conflicted_paths(), "[]");
}

#[test]
fn deletions_on_a_git_branch_are_undone_only_after_its_merge() {
    for is_merged in [false, true] {
        let checkout = run_prompts(&[("start", "pass\n", SOURCE)]);
        checkout.commit_all();
        let (agent, original) = (checkout.start_agent("claude"), checkout.read_file("tax.py"));
        checkout.run_steps("git switch -qc feature");
        agent.submit_prompt("draft");
        agent.run_edit("t1", "auth.py", "import", "draft_line()\nimport");
        agent.submit_prompt("tidy");
        agent.run_edit("t2", "auth.py", "draft_line()\n", "");
        agent.run_edit("t3", "auth.py", "print_report()\n", "");
        agent.run_shell("t4", "rm tax.py");
        let prompt = find_prompt(&checkout, "tidy");
        checkout.commit_all();
        checkout.run_steps("git switch -q -; cdg status");
        if is_merged {
            checkout.run_steps("git merge -q --squash feature; git commit -qm squash");
        }
        let output = match is_merged {
            true => checkout.run_steps(&format!("cdg revert {prompt}")),
            false => checkout.run_failing(&format!("revert {prompt}")),
        };
        assert!(output.contains("auth.py: an edit on another"), "{output}");
        assert_eq!(checkout.read_file("auth.py"), SOURCE, "{output}");
        assert_eq!(checkout.read_file("tax.py"), original);
    }
}

#[test]
fn markers_can_be_deleted_by_several_edit_calls() {
    let checkout = run_prompts(&[("start", "pass\n", SOURCE)]);
    checkout.create_fork("side");
    checkout.run_steps(
        "sed -i s/load_orders/load_mine/ auth.py; sed -i s/load_orders/load_theirs/ ../side/auth.py
         ! cdg merge side --markers",
    );
    let (text, agent) = (
        checkout.read_file("auth.py"),
        checkout.start_agent("claude"),
    );
    let lines = Vec::from_iter(text.split_inclusive('\n'));
    agent.submit_prompt("resolve");
    agent.run_edit("t1", "auth.py", lines[1], "");
    agent.run_edit("t2", "auth.py", &lines[3..6].concat(), "");
    assert!(checkout.list_holds().is_empty(), "the resolution is held");
    assert_eq!(
        checkout.read_file("auth.py"),
        SOURCE.replace("orders", "mine")
    );
    assert_eq!(
        checkout.run_json("status")["conflicted_paths"].to_string(),
        "[]"
    );
}
