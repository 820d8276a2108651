//! Failures of random workflows, reduced to their necessary steps, or else as seeds.

use cdg_testkit::Cluster;

use super::history::History;
use super::{can_restart, run_history};
use crate::fixture::{BINARY, Checkout};
use crate::holds::resolve_holds;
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
fn assert_agent_line(checkout: &Checkout, path: &str) {
    assert_eq!(
        checkout.list_causes(&format!("{path}:1:1")),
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
        assert_agent_line(&checkouts[index], "tax.py");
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
    assert_agent_line(guest, "tax.py");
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

#[test]
fn a_renamed_file_keeps_its_prompts_if_related_text_takes_its_old_path() {
    let (_cluster, origin) = create_origin();
    let scripts = [
        "git checkout -q .",
        "git checkout-index -af",
        "cp moved.py tax.py",
        "cp moved.py tax.py; echo later >> tax.py",
    ];
    for (index, script) in scripts.iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        insert_agent_line(&checkouts[0]);
        sync_all(&checkouts);
        checkouts[0].run_shell(&format!("mv tax.py moved.py; {script}"));
        assert_agent_line(&checkouts[0], "moved.py");
    }
}

#[test]
fn a_moved_line_keeps_its_prompt_if_its_held_deletion_follows_a_published_edit() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "move");
    let [owner, guest] = &checkouts;
    insert_agent_line(owner);
    owner.run_shell("(seq 5; cat tax.py) > ../text; cp ../text tax.py");
    sync_all(&checkouts);
    guest.run_shell("grep DISCOUNT tax.py > moved.py; sed -i -e /DISCOUNT/d -e '1i zero' tax.py");
    assert_eq!(guest.list_held_paths(), ["tax.py"]);
    assert_agent_line(guest, "moved.py");
}

#[test]
fn a_line_that_a_stale_save_brings_back_keeps_its_prompt() {
    let (_cluster, origin) = create_origin();
    let scripts = [
        "sed -i /DISCOUNT/d tax.py",
        "mv tax.py moved.py",
        "mv tax.py moved.py; echo 'import moved' > tax.py",
    ];
    for (index, script) in scripts.iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        let [owner, guest] = &checkouts;
        insert_agent_line(owner);
        sync_all(&checkouts);
        let buffer = guest.read_file("tax.py");
        owner.run_steps(&format!("{script}; cdg resolve ."));
        sync_all(&checkouts);
        guest.write_file("tax.py", buffer);
        resolve_holds(guest, true);
        sync_all(&checkouts);
        assert_agent_line(owner, "tax.py");
    }
}

#[test]
fn the_hold_of_a_copy_follows_a_remote_rename() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "rename");
    guest.run_shell("sed -i /RATE.=/d tax.py; cp -a . ../copy");
    let (copy, expected) = (guest.get_sibling("copy"), guest.read_file("tax.py"));
    owner.run_steps("mv tax.py moved.py; echo 'import moved' > tax.py; cdg sync");
    copy.run_steps("cdg sync; echo later >> moved.py; cdg sync");
    let actual = copy.read_file("moved.py");
    assert_eq!(actual, expected + "later\n");
}

#[test]
fn an_edit_of_a_held_file_continues_it_although_a_teammate_has_accepted_it() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "accept");
    let [owner, guest] = &checkouts;
    owner.rename_file("tax.py", "moved.py");
    sync_all(&checkouts);
    guest.run_steps("cp moved.py tax.py; cdg sync");
    owner.run_steps("cdg sync; cdg resolve tax.py; cdg sync");
    guest.run_steps("echo later >> tax.py; cdg status");
    let expected = guest.describe_files();
    sync_all(&checkouts);
    assert_eq!(guest.describe_files(), expected);
    resolve_holds(guest, true);
    sync_all(&checkouts);
    assert_eq!(owner.describe_files(), expected);
}

#[test]
fn seeds_that_found_bugs_pass() {
    // Without user namespaces a seed has other steps.
    if !can_restart() {
        return;
    }
    let cluster = Cluster::start(BINARY, 1).unwrap();
    for seed in [18, 2021, 2024, 2032, 2172, 2196] {
        let history = History { seed, steps: None };
        if let Err(failure) = run_history(&cluster.get_endpoint(), &history, true) {
            panic!("{failure}");
        }
    }
}
