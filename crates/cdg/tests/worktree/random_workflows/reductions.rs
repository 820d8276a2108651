//! Failures of random workflows, reduced to their necessary steps, or else as seeds.

use cdg_testkit::Cluster;
use serde_json::json;

use super::history::History;
use super::{can_restart, run_history};
use crate::fixture::{Checkout, get_binary};
use crate::holds::{assert_hold, resolve_holds};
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
fn the_removal_of_a_file_does_not_publish_its_held_deletion() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "removal");
    guest.run_shell("cp -a . ../copy; echo other > ../copy/notes.txt");
    let copy = guest.get_sibling("copy");
    copy.run_steps("cdg sync; rm notes.txt");
    assert_hold(&copy, &owner, false);
}

#[test]
fn a_held_deletion_also_applies_to_a_copys_recording_of_the_line() {
    let (_cluster, origin) = create_origin();
    // Random actor IDs select the recording that stays.
    for index in 0..6 {
        let checkouts = create_pair(&origin, &index.to_string());
        let [owner, guest] = &checkouts;
        let expected = guest.read_file("tax.py");
        insert_agent_line(owner);
        owner.run_steps(&format!("cp -a . ../copy-{index}; cdg sync"));
        guest.run_steps("cdg sync; sed -i /DISCOUNT/d tax.py; cdg sync");
        (owner.get_sibling(&format!("copy-{index}"))).run_steps("cdg status; cdg sync");
        sync_all(&checkouts);
        assert_eq!(guest.read_file("tax.py"), expected);
        assert_hold(guest, owner, index % 2 == 0);
    }
}

#[test]
fn an_edit_of_held_text_continues_it_although_a_teammate_has_accepted_it() {
    let (_cluster, origin) = create_origin();
    for index in 0..4 {
        let checkouts = create_pair(&origin, &index.to_string());
        let [owner, guest] = &checkouts;
        guest.run_steps("printf 'one\\ntwo\\n' > tax.py; cdg sync");
        owner.run_steps("cdg sync; cdg resolve tax.py; cdg sync");
        guest.run_steps("sed -i '1i zero' tax.py; cdg status");
        sync_all(&checkouts);
        assert_eq!(guest.read_file("tax.py"), "zero\none\ntwo\n");
        resolve_holds(guest, true);
        sync_all(&checkouts);
        assert_eq!(owner.read_file("tax.py"), "zero\none\ntwo\n");
    }
}

#[test]
fn a_line_that_is_pasted_into_a_file_with_a_hold_before_its_cut_keeps_its_prompt() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "paste");
    let [owner, guest] = &checkouts;
    insert_agent_line(owner);
    owner.run_shell("echo received >> notes.txt");
    sync_all(&checkouts);
    guest.run_steps(
        "sed -i /received/d notes.txt; cdg status
         sed -i \"1i $(grep DISCOUNT tax.py)\" notes.txt; cdg status; sed -i /DISCOUNT/d tax.py",
    );
    assert_agent_line(guest, "notes.txt");
}

#[test]
fn a_line_that_only_a_hold_has_keeps_its_prompt_when_it_moves() {
    let (_cluster, origin) = create_origin();
    let [_, guest] = &create_pair(&origin, "cut");
    guest.run_steps("printf 'one\\nRATE = 90 + two\\n' > tax.py; cdg status");
    insert_agent_line(guest);
    assert!(!guest.run_cdg("show HEAD:tax.py").contains("DISCOUNT"));
    guest.run_shell("grep DISCOUNT tax.py > moved.py; sed -i /DISCOUNT/d tax.py");
    assert_agent_line(guest, "moved.py");
}

#[test]
fn a_restored_line_keeps_its_prompt_when_its_hold_moves_to_another_branch() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "departure");
    let [owner, guest] = &checkouts;
    insert_agent_line(owner);
    sync_all(&checkouts);
    let buffer = guest.read_file("tax.py");
    owner.run_shell("mv tax.py moved.py; echo 'import moved' > tax.py");
    sync_all(&checkouts);
    guest.write_file("tax.py", buffer);
    guest.run_steps("cdg status; git checkout -q origin/topic -- notes.txt; cdg sync");
    assert_ne!(guest.get_branch(), "main");
    assert_agent_line(guest, "tax.py");
}

#[test]
fn a_held_removal_survives_the_deletion_of_a_copys_duplicates() {
    let (_cluster, origin) = create_origin();
    let [owner, _] = create_pair(&origin, "removal");
    insert_agent_line(&owner);
    owner.run_steps("cp -a . ../copy; echo later >> tax.py; cdg sync");
    let copy = owner.get_sibling("copy");
    copy.run_steps("rm tax.py; cdg status");
    assert_hold(&copy, &owner, true);
}

#[test]
fn a_held_file_that_a_copy_has_edited_is_united_with_the_originals() {
    let (_cluster, origin) = create_origin();
    // Random actor IDs select the file that stays.
    for index in 0..4 {
        let [owner, _] = create_pair(&origin, &index.to_string());
        owner.run_shell(&format!(
            "seq 3 > a.txt; sleep 0.02; cp -a . ../copy-{index}"
        ));
        let copy = owner.get_sibling(&format!("copy-{index}"));
        copy.run_steps("cdg sync; echo 4 >> a.txt; cdg sync");
        let checkouts = [owner, copy];
        sync_all(&checkouts);
        assert_eq!(checkouts[1].run_shell("cat a.txt*"), "1\n2\n3\n4\n");
        resolve_holds(&checkouts[1], true);
        sync_all(&checkouts);
        assert_eq!(checkouts[0].run_shell("cat a.txt*"), "1\n2\n3\n4\n");
    }
}

#[test]
fn an_unscanned_move_keeps_its_prompt_through_a_stash() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "stash");
    insert_agent_line(&checkouts[0]);
    sync_all(&checkouts);
    checkouts[0].run_shell(
        "sed -i \"1i $(grep DISCOUNT tax.py)\" notes.txt; sed -i /DISCOUNT/d tax.py
         git stash -qu; git stash pop -q",
    );
    assert_agent_line(&checkouts[0], "notes.txt");
}

#[test]
fn a_copy_edits_a_conflicted_file_whose_pending_rename_the_branch_has() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "conflict");
    for (checkout, line) in checkouts.iter().zip(["owner", "guest"]) {
        checkout.run_shell(&format!("sed -i '1a {line}' tax.py"));
    }
    sync_all(&checkouts);
    let guest = &checkouts[1];
    guest.run_steps("mv tax.py moved.py; echo other > tax.py; cp -a . ../copy; cdg sync");
    let copy = guest.get_sibling("copy");
    copy.run_steps("echo later >> moved.py; cdg sync");
    assert_eq!(copy.run_shell("grep -l RATE *"), "moved.py\n");
    assert!(copy.read_file("moved.py").ends_with("later\n"));
}

#[test]
fn a_copy_holds_a_pending_edit_that_a_hook_has_scanned_before_a_later_write() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "pending");
    guest.run_shell("echo pending >> notes.txt; sleep 0.02; cp -a . ../copy");
    let copy = guest.get_sibling("copy");
    (copy.start_agent("claude")).run_shell("t1", "sed -i '1i later' notes.txt");
    sync_all(&[copy.clone(), owner.clone()]);
    assert!(!owner.read_file("notes.txt").contains("pending"));
    assert_eq!(copy.list_held_paths(), ["notes.txt"]);
}

#[test]
fn a_shared_move_keeps_its_prompt_beside_a_held_change_of_its_file() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "beside");
    guest.run_shell("seq 8 > list.txt; echo received >> list.txt");
    sync_all(&[guest, owner.clone()]);
    let (agent, line) = (
        owner.start_agent("claude"),
        "DISCOUNT = compute_discount(customer)",
    );
    agent.submit_prompt(PROMPT);
    agent.run_edit("t1", "list.txt", "received", &format!("received\n{line}"));
    owner.run_shell(&format!(
        "sed -i -e '/DISCOUNT/d' -e '/^4$/d' -e '1i {line}' list.txt"
    ));
    assert_eq!(owner.list_held_paths(), ["list.txt"]);
    assert_agent_line(&owner, "list.txt");
}

#[test]
fn a_line_keeps_its_prompt_if_it_is_swapped_out_of_a_held_file() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "swap");
    insert_agent_line(&owner);
    sync_all(&[owner, guest.clone()]);
    let other_line = "SURCHARGE = compute_surcharge(order)";
    guest.run_steps(&format!(
        "echo '{other_line}' > list.txt; seq 8 >> list.txt; cdg status
         head -1 tax.py > ../line; sed -i 1d tax.py; echo '{other_line}' >> tax.py; cdg status
         sed -e 1d list.txt > ../rest; head -4 ../rest > list.txt; cat ../line >> list.txt
         tail -4 ../rest >> list.txt"
    ));
    assert_eq!(guest.list_held_paths(), ["tax.py"]);
    assert_eq!(
        guest.list_causes("list.txt:5:1"),
        ["tool: Edit", &format!("user: {PROMPT}")]
    );
}

#[test]
fn a_held_deletion_wins_over_a_concurrent_move_of_its_line() {
    let (_cluster, origin) = create_origin();
    let line = "DISCOUNT = compute_discount(customer)\n";
    for should_accept in [true, false] {
        let checkouts = create_pair(&origin, &should_accept.to_string());
        let [owner, guest] = &checkouts;
        let (rest, moved_text) = ("1\n2\n3\n4\n5\n", format!("1\n2\n3\n4\n{line}5\n"));
        owner.write_file("list.txt", format!("{line}{rest}"));
        sync_all(&checkouts);
        guest.write_file("list.txt", rest);
        assert_eq!(guest.list_held_paths(), ["list.txt"]);
        owner.write_file("list.txt", &moved_text);
        sync_all(&checkouts);
        let texts = [guest, owner].map(|checkout| checkout.read_file("list.txt"));
        assert_eq!(texts, [rest, &moved_text]);
        assert_hold(guest, owner, should_accept);
    }
}

#[test]
fn a_file_is_no_longer_blocked_after_a_reset_discards_its_update() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "blocked");
    owner.run_steps("echo second >> notes.txt; cdg sync");
    guest.run_shell(&format!("{} sync 3>> notes.txt || true", get_binary()));
    let list_blocked_files = || guest.run_json("status")["blocked_files"].take();
    assert_eq!(list_blocked_files()[0]["path"], "notes.txt");
    guest.run_steps("git reset -q --hard; cdg sync");
    assert_eq!(list_blocked_files(), json!([]));
}

#[test]
fn held_text_keeps_its_cause_in_a_copy() {
    let (_cluster, origin) = create_origin();
    let [_, guest] = create_pair(&origin, "cause");
    guest.run_steps("echo 'typed_line of_a_person' > tax.py; cdg status");
    (guest.start_agent("claude"))
        .run_shell("call", "sed -i '/typed_line of_a_person/a appended' tax.py");
    guest.run_shell("cp -a . ../copy");
    guest.get_sibling("copy").assert_unexplained("tax.py:1:1");
}

#[test]
fn seeds_that_found_bugs_pass() {
    // Without user namespaces a seed has other steps.
    if !can_restart() {
        return;
    }
    let cluster = Cluster::start(get_binary(), 1).unwrap();
    for seed in [
        18, 2021, 2024, 2032, 2172, 2196, 10425, 10643, 15286, 15367, 15532, 16024,
    ] {
        let history = History { seed, steps: None };
        if let Err(failure) = run_history(&cluster.get_endpoint(), &history, true) {
            panic!("{failure}");
        }
    }
}

#[test]
#[should_panic(expected = "not linked to its prompt")]
fn a_line_keeps_its_prompt_if_it_moves_after_an_autostash_conflict() {
    let cluster = Cluster::start(get_binary(), 1).unwrap();
    let history = History::parse("31125:13@85,16@93,18@108,19@120,32@170,33@177,40@207");
    if let Err(failure) = run_history(&cluster.get_endpoint(), &history, false) {
        panic!("{failure}");
    }
}

/// An expected failure. The bug shows in about two of three runs.
#[test]
fn concurrent_renames_still_double_a_line_in_a_copy() {
    const MAX_ATTEMPT_COUNT: usize = 20;
    if !can_restart() {
        return;
    }
    let cluster = Cluster::start(get_binary(), 1).unwrap();
    let history = History::parse("32138");
    let failure = (0..MAX_ATTEMPT_COUNT)
        .find_map(|_| run_history(&cluster.get_endpoint(), &history, true).err())
        .expect("seed 32138 passed in every attempt; is the bug fixed?");
    assert!(failure.reason.starts_with("doubled"), "{failure}");
}

#[test]
fn a_file_that_returns_with_a_copys_duplicates_keeps_its_conflict() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "revival");
    owner.run_cdg("sync");
    insert_agent_line(&owner);
    // The deletion of this duplicate joins both recordings of `tax.py` while that file is absent.
    (owner.start_agent("claude")).run_edit("t3", "notes.txt", "first", "first\nsecond");
    // The proof keeps the removal from being held.
    let patch = json!({ "command": "*** Begin Patch\n*** Delete File: tax.py\n*** End Patch" });
    (owner
        .start_agent("codex")
        .with_call("t2", "apply_patch", patch))
    .run_call(|| owner.remove_file("tax.py"));
    owner.run_steps("cp -a . ../copy; cd ../copy; cdg sync");
    guest.run_shell("echo teammate >> tax.py");
    let checkouts = [owner.clone(), guest, owner.get_sibling("copy")];
    sync_all(&checkouts);
    for checkout in &checkouts {
        assert_eq!(checkout.read_file("tax.py").matches("DISCOUNT").count(), 1);
        let conflicts = checkout.run_json("conflicts")["conflicts"].to_string();
        assert!(conflicts.contains("edit_remove"), "{conflicts}");
    }
}
