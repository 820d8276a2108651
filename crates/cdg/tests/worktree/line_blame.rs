//! A line is blamed on its last change other than whitespace, which may be a deletion.

use crate::fixture::Checkout;

const GUARDED_LINE: &str = "allowed = is_admin and is_active\n";

/// Returns a checkout in which each of `edits` is a prompt, and the old and the new text of its call.
pub fn run_prompts(edits: &[(&str, &str, &str)]) -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.write_file("auth.py", "pass\n");
    checkout.commit_all();
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    for (prompt, old, new) in edits {
        agent.submit_prompt(prompt);
        agent.run_edit(prompt, "auth.py", old, new);
    }
    checkout
}

#[track_caller]
fn assert_line(checkout: &Checkout, line: usize, prompt: &str, is_deletion: bool) {
    let location = format!("auth.py:{line}");
    assert_eq!(
        checkout.list_causes(&location),
        ["tool: Edit", &format!("user: {prompt}")]
    );
    let (blame, file_blame) = (checkout.get_blame(&location), checkout.get_blame("auth.py"));
    assert_eq!(blame["deleted"], is_deletion);
    assert_eq!(
        file_blame["lines"][line - 1]["message"],
        blame["messages"][0]["message"]
    );
}

#[test]
fn whitespace_does_not_take_a_line() {
    for formatted in [
        "LIMIT = f(1, 2)\n\n",
        "\tLIMIT=f(1,2)  \r\n\r\n",
        "LIMIT=f(\n    1,2)\n",
    ] {
        let checkout = run_prompts(&[("Add", "pass\n", "LIMIT=f(1,2)\n\n")]);
        checkout.write_file("auth.py", formatted);
        assert_line(&checkout, 1, "Add", false);
    }
}

#[test]
fn a_deletion_takes_its_line_but_no_character() {
    for deleted in ["allowed = ", "is_admin and ", " and is_active"] {
        let checkout = run_prompts(&[("Add", "pass\n", GUARDED_LINE), ("Loosen", deleted, "")]);
        assert_line(&checkout, 1, "Loosen", true);
        assert_eq!(checkout.list_causes("auth.py:1:1")[1], "user: Add");
        checkout.run_git("stash");
        checkout.run_cdg("status");
        checkout.run_git("stash pop");
        assert_eq!(checkout.list_causes("auth.py:1:1")[1], "user: Add");
        assert_line(&checkout, 1, "Loosen", true);
        checkout.commit_all();
        checkout.run_cdg("init --thread shop/next");
        assert_line(&checkout, 1, "Loosen", true);
    }
}

#[test]
fn a_deletion_of_whole_lines_takes_no_neighbor() {
    for deleted in ["    second()\n", "\n    second()", "second()\n    "] {
        let text = "    first()\n    second()\n    third()\n";
        let checkout = run_prompts(&[("Add", "pass\n", text), ("Remove", deleted, "")]);
        assert_line(&checkout, 1, "Add", false);
        assert_line(&checkout, 2, "Add", false);
    }
}

#[test]
fn a_later_insertion_takes_the_line_from_a_deletion() {
    let checkout = run_prompts(&[
        ("Add", "pass\n", GUARDED_LINE),
        ("Loosen", "is_admin and ", ""),
        ("Extend", "is_active", "is_active or is_owner"),
    ]);
    assert_line(&checkout, 1, "Extend", false);
}

#[test]
fn an_equal_token_in_another_line_belongs_to_the_edit() {
    let new_text = "TIMEOUT = 60\nRETRIES = 3\nPAGE_SIZE = 30";
    let checkout = run_prompts(&[
        ("First", "pass", "TIMEOUT = 30"),
        ("Second", "TIMEOUT = 30", new_text),
    ]);
    for (location, prompt) in [
        ("1:1", "First"),
        ("1:9", "First"),
        ("1:11", "Second"),
        ("3:11", "Second"),
        ("3:13", "Second"),
    ] {
        let causes = checkout.list_causes(&format!("auth.py:{location}"));
        assert_eq!(causes[1], format!("user: {prompt}"), "{location}");
    }
}

const OTHER_LINES: &str =
    "import os\nimport sys\nimport json\nimport math\nimport time\nimport enum\n";

fn format_function(expression: &str) -> String {
    format!("def can_delete_invoice(account):\n    return {expression}\n")
}

#[test]
fn a_moved_line_keeps_its_deletion() {
    let short = format_function("check(account.is_active)");
    for deleted in [" and account.is_admin", " and ü"] {
        let long = format_function(&format!("check(account.is_active{deleted})"));
        let move_down = |prompt, text: &str| {
            (
                prompt,
                format!("{text}{OTHER_LINES}"),
                format!("{OTHER_LINES}{text}"),
            )
        };
        let move_up = |prompt, text: &str| {
            (
                prompt,
                format!("{OTHER_LINES}{text}"),
                format!("{text}{OTHER_LINES}"),
            )
        };
        let add = ("Add", "pass\n".to_owned(), format!("{long}{OTHER_LINES}"));
        let loosen = ("Loosen", deleted.to_owned(), String::new());
        for (edits, line) in [
            (
                vec![add.clone(), loosen.clone(), move_down("Move", &short)],
                8,
            ),
            (
                vec![
                    add.clone(),
                    move_down("Move", &long),
                    loosen.clone(),
                    move_up("Return", &short),
                ],
                2,
            ),
        ] {
            let edits = Vec::from_iter(
                edits
                    .iter()
                    .map(|(prompt, old, new)| (*prompt, &**old, &**new)),
            );
            let checkout = run_prompts(&edits);
            assert_line(&checkout, line, "Loosen", true);
            assert_line(&checkout, line - 1, "Add", false);
        }
    }
}

#[test]
fn a_copied_line_keeps_only_the_deletions_before_the_copy() {
    let checkout = run_prompts(&[
        (
            "Add",
            "pass\n",
            &format_function("account.is_active and account.is_admin and account.is_owner"),
        ),
        ("Loosen", " and account.is_admin", ""),
    ]);
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Split");
    agent.run_shell("Split", "cat auth.py >> tax.py; echo pass > auth.py");
    agent.submit_prompt("Undo");
    agent.run_shell("Undo", "tail -2 tax.py > auth.py");
    agent.submit_prompt("Later");
    agent.run_edit("Later", "tax.py", " and account.is_owner", "");
    assert_line(&checkout, 2, "Loosen", true);
}

#[test]
fn a_line_that_is_moved_in_the_next_thread_keeps_its_deletion() {
    let long = format_function("account.is_active and account.is_admin");
    let checkout = run_prompts(&[
        ("Add", "pass\n", &format!("{long}{OTHER_LINES}")),
        ("Loosen", " and account.is_admin", ""),
    ]);
    checkout.commit_all();
    checkout.run_cdg("init --thread shop/next");
    checkout.write_file(
        "auth.py",
        OTHER_LINES.to_owned() + &format_function("account.is_active"),
    );
    assert_line(&checkout, 8, "Loosen", true);
}

#[test]
fn a_squashed_line_keeps_the_deletion_of_its_worktree() {
    for is_added_in_worktree in [false, true] {
        let long = format_function("account.is_active and account.is_admin");
        let parent = run_prompts(&[(
            "Add",
            "pass\n",
            if is_added_in_worktree {
                "import os\n"
            } else {
                &long
            },
        )]);
        parent.run_shell("echo .claude >> .git/info/exclude");
        parent.commit_all();
        parent.run_cdg("status");
        parent.run_git("worktree add -q -b sub .claude/worktrees/task");
        let mut worktree = parent.clone();
        worktree.root.push(".claude/worktrees/task");
        let agent = worktree.start_agent("claude");
        if is_added_in_worktree {
            agent.submit_prompt("Write");
            agent.run_edit("Write", "auth.py", "import os\n", &long);
        }
        agent.submit_prompt("Loosen");
        agent.run_edit("Shorten", "auth.py", " and account.is_admin", "");
        agent.run_shell("Commit", "git commit -qam sub");
        parent.run_git("merge -q --squash sub");
        assert_line(&parent, 2, "Loosen", true);
        assert_eq!(parent.get_blame("auth.py:2")["certainty"], "inferred");
    }
}
