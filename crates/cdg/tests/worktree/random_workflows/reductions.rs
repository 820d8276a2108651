//! Failures of random workflows, reduced to their necessary steps, or else as seeds.

use cdg_testkit::Cluster;

use super::history::History;
use super::{can_restart, run_history};
use crate::fixture::{BINARY, Checkout};
use crate::owners::{create_origin, create_pair, sync_all};

const PROMPT: &str = "Add the discount";

/// Makes an agent insert the first line of `tax.py`.
fn insert_agent_line(checkout: &Checkout) {
    let agent = checkout.start_agent("claude");
    agent.submit_prompt(PROMPT);
    agent.run_edit(
        "t1",
        "tax.py",
        "RATE = 9",
        "DISCOUNT = compute_discount(customer)\nRATE = 9",
    );
}

#[track_caller]
fn assert_agent_line(checkout: &Checkout) {
    assert_eq!(
        checkout.list_causes("tax.py:1:1"),
        ["tool: Edit", &format!("user: {PROMPT}")]
    );
}

#[test]
fn a_staged_file_that_git_restores_after_a_remote_rename_keeps_its_prompts() {
    let (_cluster, origin) = create_origin();
    for index in 0..2 {
        let checkouts = create_pair(&origin, &index.to_string());
        insert_agent_line(&checkouts[index]);
        checkouts[index].run_git("add -u");
        sync_all(&checkouts);
        checkouts[1 - index].rename_file("tax.py", "moved.py");
        sync_all(&checkouts);
        checkouts[index].run_git("checkout .");
        sync_all(&checkouts);
        assert_agent_line(&checkouts[index]);
    }
}

#[test]
fn a_remote_edit_that_git_carries_to_another_branch_keeps_its_prompt() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "carry");
    let [owner, guest] = &checkouts;
    guest.run_steps(
        "git switch -qc side; echo side > side.txt; cdg sync; rm side.txt; cdg sync
         git switch -q main; cdg sync",
    );
    insert_agent_line(owner);
    sync_all(&checkouts);
    guest.run_steps("grep -q DISCOUNT tax.py; git switch -q side");
    assert_agent_line(guest);
}

#[test]
fn a_line_that_moves_back_to_its_committed_path_is_no_partial_restore() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "move");
    let [owner, guest] = &checkouts;
    owner.run_shell("mv tax.py moved.py; echo 'import moved' > tax.py");
    sync_all(&checkouts);
    guest.run_shell("tail -n 1 moved.py >> tax.py; sed -i '$d' moved.py");
    sync_all(&checkouts);
    assert_eq!(guest.get_branch(), "main");
    assert!(guest.read_file("tax.py").ends_with("/ 100\n"));
}

/// Returns `None` on a machine without user namespaces, where a seed has other steps.
fn run_pinned_seed(seed: u64) -> Option<Result<(), String>> {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let history = History { seed, steps: None };
    can_restart().then(|| {
        run_history(&cluster.get_endpoint(), &history, true).map_err(|failure| failure.to_string())
    })
}

/// The expected failure of an open bug, whose file in `journal/bugs` is `bug`.
#[track_caller]
fn expect_failure(bug: &str, seed: u64, expected_reason: &str) {
    if let Some(result) = run_pinned_seed(seed) {
        let Err(steps) = result else {
            panic!("seed {seed} passes; is {bug} fixed?");
        };
        assert!(steps.starts_with(expected_reason), "{steps}");
    }
}

#[test]
fn a_copy_does_not_publish_a_truncation_that_its_original_holds() {
    if let Some(Err(steps)) = run_pinned_seed(2021) {
        panic!("{steps}");
    }
}

#[test]
fn a_moved_line_whose_deletion_is_held_keeps_its_prompt() {
    expect_failure("held_move_loses_prompt", 18, "not linked to its prompt");
}

#[test]
fn a_deleted_line_stays_deleted_beside_a_copied_checkout() {
    expect_failure("workflow_resurrects_line", 2172, "resurrected: ");
}

#[test]
fn a_line_is_not_doubled() {
    expect_failure("workflow_doubles_line", 2032, "doubled: ");
}

#[test]
fn an_agents_line_keeps_its_prompt() {
    expect_failure("workflow_loses_prompt", 2024, "not linked to its prompt");
}
