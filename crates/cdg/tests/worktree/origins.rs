//! Text keeps its prompt when git, a move or the next thread writes it again.

use serde_json::json;

use crate::fixture::{Checkout, THREAD};

const FUNCTION: &str = "def round_to_cents(amount):\n    return int(amount * 100) / 100  # 端数\n";

/// An agent changes a token and appends a short line and [`FUNCTION`]. The user then appends a line.
fn create_edited_checkout() -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.run_git("switch -qc upstream");
    checkout.replace_text("tax.py", "add_tax", "upstream");
    checkout.commit_all();
    checkout.run_git("switch -qc task main");
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Write it");
    agent.run_edit("t1", "tax.py", "7", "9");
    agent.run_edit(
        "t2",
        "tax.py",
        "/ 100\n",
        &format!("/ 100\nN = 3\n{FUNCTION}"),
    );
    agent.submit_prompt("Rearrange it");
    checkout.append_text("tax.py", "typed\n");
    checkout.run_cdg("status");
    checkout
}

#[track_caller]
fn assert_origin(checkout: &Checkout, location: &str) {
    assert_eq!(
        checkout.list_causes(location),
        ["tool: Edit", "user: Write it"],
        "{location}"
    );
    let blame = checkout.get_blame(location);
    assert_eq!(
        [&blame["thread"], &blame["author"], &blame["certainty"]],
        [THREAD, "claude", "exact"]
    );
}

/// `NEXT` in `commands` starts another thread. The agent runs the others, and then the user does.
fn check_commands(commands: &[&str]) {
    for is_agent in [true, false] {
        let checkout = create_edited_checkout();
        for (index, command) in commands.iter().enumerate() {
            match *command {
                "NEXT" => drop(checkout.run_cdg(&format!("init --thread shop/{index}"))),
                _ if is_agent => checkout
                    .start_agent("claude")
                    .run_shell(&index.to_string(), &format!("git {command}")),
                _ => drop(checkout.run_git(command)),
            }
        }
        for location in ["tax.py:1:8", "tax.py:1", "tax.py:5:5", "tax.py:7:40"] {
            assert_origin(&checkout, location);
        }
        for (location, author) in [("1:1", "git"), ("3:5", "git"), ("8:1", "joelle")] {
            assert_eq!(
                checkout.get_blame(&format!("tax.py:{location}"))["author"],
                author,
                "{location}"
            );
        }
        assert_eq!(checkout.run_json("status")["warnings"], json!([]));
    }
}

#[test]
fn text_survives_a_stash() {
    check_commands(&["NEXT", "stash", "stash pop"]);
    check_commands(&["stash", "merge upstream", "NEXT", "stash pop"]);
}

#[test]
fn text_survives_a_switch_an_amend_and_a_restore() {
    check_commands(&[
        "commit -am a",
        "switch upstream",
        "switch task",
        "commit --amend -m b",
    ]);
    check_commands(&["commit -am a", "restore --source=upstream .", "restore ."]);
}

#[test]
fn text_survives_a_rebase_and_a_squash() {
    check_commands(&["commit -am a", "rebase upstream"]);
    check_commands(&["commit -am a", "switch upstream", "merge --squash task"]);
    check_commands(&[
        "commit -am a",
        "switch upstream",
        "NEXT",
        "cherry-pick task",
    ]);
}

#[test]
fn committed_text_survives_the_next_threads() {
    check_commands(&["commit -am a", "NEXT", "NEXT"]);
    check_commands(&["commit -am a", "NEXT", "rebase upstream", "NEXT"]);
    check_commands(&[
        "commit -am a",
        "switch upstream",
        "cherry-pick task",
        "NEXT",
    ]);
}

#[test]
fn cut_and_paste_keep_the_origin_in_either_order() {
    for is_cut_first in [true, false] {
        let checkout = create_edited_checkout();
        let agent = checkout.start_agent("claude");
        let cut_function = || agent.run_edit("cut", "tax.py", FUNCTION, "");
        is_cut_first.then(cut_function);
        let content = format!("class Money:\n    {}", FUNCTION.replace("\n ", "\n     "));
        agent
            .with_call(
                "paste",
                "Write",
                json!({ "file_path": "money.py", "content": content }),
            )
            .run_call(|| checkout.write_file("money.py", &content));
        if !is_cut_first {
            assert_eq!(
                checkout.list_causes("money.py:2:5"),
                ["tool: Write", "user: Rearrange it"]
            );
            cut_function();
        }
        assert_origin(&checkout, "money.py:2:5");
        assert_origin(&checkout, "money.py:3:44");
        assert_eq!(
            checkout.list_causes("money.py:1:1"),
            ["tool: Write", "user: Rearrange it"]
        );
        assert_eq!(
            checkout.get_blame("money.py:2:5")["moved_by"]["messages"][1]["text"],
            "Rearrange it"
        );
        assert_eq!(checkout.run_cdg("show HEAD:money.py"), content);
    }
}

#[test]
fn a_move_within_a_file_keeps_the_origin_of_both_sides() {
    let checkout = create_edited_checkout();
    checkout.write_file(
        "tax.py",
        FUNCTION.to_owned() + &checkout.read_file("tax.py").replace(FUNCTION, ""),
    );
    assert_origin(&checkout, "tax.py:1:1");
    assert_origin(&checkout, "tax.py:3:8");
    assert_eq!(checkout.get_blame("tax.py:5:1")["author"], "git");
}

#[test]
fn short_text_that_is_typed_again_has_no_origin() {
    let checkout = create_edited_checkout();
    for (old, new) in [("N = 3", "N = 4"), ("N = 4", "N = 3")] {
        checkout.replace_text("tax.py", old, new);
        assert_eq!(checkout.get_blame("tax.py:5:5")["author"], "joelle");
    }
}

#[test]
fn text_survives_the_restore_of_a_version() {
    let checkout = create_edited_checkout();
    let version = checkout.run_json("status")["version"][0]
        .as_str()
        .unwrap()
        .to_owned();
    checkout.remove_file("tax.py");
    checkout.run_cdg(&format!("restore --source {version} ."));
    assert_origin(&checkout, "tax.py:1:8");
}

#[test]
fn a_damaged_index_is_reported_and_replaced() {
    let checkout = create_edited_checkout();
    checkout.write_file(".git/cdg/origins.sqlite", "damaged".repeat(1000));
    checkout.run_git("stash");
    assert!(
        checkout
            .run_cdg("status")
            .contains("the origin index was damaged")
    );
    checkout.run_git("stash pop");
    assert_origin(&checkout, "tax.py:1:8");
}

#[test]
fn a_copy_of_text_that_was_deleted_and_restored_is_new() {
    let checkout = create_edited_checkout();
    let (agent, text) = (checkout.start_agent("claude"), checkout.read_file("tax.py"));
    agent.run_edit("cut", "tax.py", FUNCTION, "");
    checkout.write_file("tax.py", text);
    assert_origin(&checkout, "tax.py:6:1");
    agent.run_shell("copy", "sed -n 6,7p tax.py > copy.py");
    assert_eq!(
        checkout.list_causes("copy.py:1:1"),
        ["tool: Bash", "user: Rearrange it"]
    );
}

#[test]
fn a_line_keeps_its_call_in_the_conflict_of_an_autostash() {
    let upstream = Checkout::create_repository();
    let checkout = upstream.clone_repository("clone", "");
    checkout.init_thread();
    checkout.start_agent("claude").run_edit(
        "t1",
        "tax.py",
        "RATE",
        "# The rate is a percentage of the price.\nRATE",
    );
    checkout.replace_text("tax.py", "RATE = 7\n", "");
    upstream.replace_text("tax.py", "RATE", "LIMIT = 1\nRATE");
    upstream.commit_all();
    checkout.run_git("pull -q --rebase --autostash");
    assert_eq!(checkout.get_blame("tax.py:1:1")["author"], "git");
    assert_eq!(checkout.list_causes("tax.py:5:1"), ["tool: Edit"]);
}

#[test]
fn a_rename_whose_old_path_is_reused_after_a_git_command_keeps_the_causes() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_edit("t1", "tax.py", "RATE", "A = 1\nRATE");
    checkout.run_shell("git switch -q main; mv tax.py old.py; echo 'import old' > tax.py");
    assert_eq!(checkout.list_causes("old.py:1:1"), ["tool: Edit"]);
}

#[test]
fn origins_follow_a_thread_that_takes_a_free_name() {
    let (_cluster, first) = crate::syncing::start_host();
    first.run_cdg("sync");
    let second = first.clone_repository("second", "");
    second.run_git("commit -q --allow-empty -m unrelated");
    second.init_thread();
    second
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    second.run_cdg("init --thread shop/next");
    let name = second.run_json("sync")["previous_threads"][0]["thread"].take();
    assert_ne!(name, THREAD);
    assert_eq!(second.list_causes("tax.py:1:8"), ["tool: Edit"]);
    second.run_cdg("clone shop/next ../reader");
    assert_eq!(
        second.get_sibling("reader").get_blame("tax.py:1:8")["thread"],
        name
    );
}

#[test]
fn one_deletion_is_not_the_move_of_several_copies_of_a_line() {
    const LINE: &str = "from collections import defaultdict\n";
    let (checkout, paths) = (Checkout::create_repository(), ["a.py", "b.py", "c.py"]);
    paths
        .iter()
        .for_each(|path| checkout.write_file(path, "pass\n"));
    checkout.commit_all();
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Write it");
    agent.run_edit("t1", "tax.py", "/ 100\n", &format!("/ 100\n{LINE}"));
    for path in paths {
        if path == "c.py" {
            agent.run_edit("t2", "tax.py", LINE, "");
        }
        agent.submit_prompt(path);
        agent.run_edit(path, path, "pass", &format!("{LINE}pass"));
    }
    // The last insertion before the deletion may be the first half of a move.
    for path in ["a.py", "c.py"] {
        let causes = checkout.list_causes(&format!("{path}:1"));
        assert_eq!(causes, ["tool: Edit", &format!("user: {path}")]);
    }
}

#[test]
fn a_backup_and_a_quotation_do_not_take_the_origin_of_text_that_then_moves() {
    const FUNCTION: &str = "def compute_shipping(weight):\n    return weight * 3\n";
    let checkout = Checkout::create_thread();
    checkout.write_file("shipping.py", "pass\n");
    checkout.write_file("README.md", "Usage\n");
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Write it");
    agent.run_edit("t1", "tax.py", "/ 100\n", &format!("/ 100\n{FUNCTION}"));
    agent.submit_prompt("Move it");
    agent.run_shell("t2", "cp tax.py tax_old.py");
    agent.run_edit("t5", "README.md", "Usage\n", &format!("Usage\n{FUNCTION}"));
    agent.run_edit("t3", "tax.py", FUNCTION, "");
    agent.run_edit("t4", "shipping.py", "pass", &format!("{FUNCTION}pass"));
    assert_eq!(
        checkout.list_causes("shipping.py:1")[..2],
        ["tool: Edit", "user: Write it"]
    );
}

const LONG_LINE: &str = "retry_policy = build_retry_policy(attempt_count, backoff_seconds)\n";

/// Returns a checkout in which the prompt "First" has written [`LONG_LINE`] to `a.py`.
fn create_checkout_with_long_line() -> Checkout {
    let checkout = Checkout::create_repository();
    for path in ["a.py", "b.py"] {
        checkout.write_file(path, "pass\n");
    }
    checkout.commit_all();
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("First");
    agent.run_edit("first", "a.py", "pass", &format!("{LONG_LINE}pass"));
    checkout
}

#[test]
fn a_line_that_another_prompt_writes_too_is_not_moved() {
    for (old, new) in [("backoff_seconds", "delay"), (LONG_LINE, "")] {
        for steps in [["Second", "Third"], ["Third", "Second"]] {
            let checkout = create_checkout_with_long_line();
            let agent = checkout.start_agent("claude");
            for step in steps {
                agent.submit_prompt(step);
                match step {
                    "Second" => agent.run_edit(step, "b.py", "pass", &format!("{LONG_LINE}pass")),
                    _ => agent.run_edit(step, "a.py", old, new),
                }
            }
            let causes = checkout.list_causes("b.py:1:1");
            assert_eq!(causes, ["tool: Edit", "user: Second"], "{old} {steps:?}");
        }
    }
}

#[test]
fn a_line_that_is_edited_in_place_is_not_moved() {
    let checkout = create_checkout_with_long_line();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Second");
    agent.run_edit("copy", "b.py", "pass", &format!("{LONG_LINE}pass"));
    agent.run_edit("edit", "a.py", "backoff_seconds", "delay");
    assert_eq!(
        checkout.list_causes("b.py:1:1"),
        ["tool: Edit", "user: Second"]
    );
}

#[test]
fn a_move_by_a_person_is_exact_only_within_one_scan() {
    for (is_scanned_between, certainty) in [(false, "exact"), (true, "inferred")] {
        let checkout = create_checkout_with_long_line();
        checkout.replace_text("a.py", LONG_LINE, "");
        is_scanned_between.then(|| checkout.run_cdg("status"));
        checkout.append_text("b.py", LONG_LINE);
        assert_eq!(
            checkout.list_causes("b.py:2:1"),
            ["tool: Edit", "user: First"]
        );
        assert_eq!(checkout.get_blame("b.py:2:1")["certainty"], certainty);
    }
}
