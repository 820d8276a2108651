//! The life cycle of holds: how they start, change and end.

use serde_json::Value;

use crate::fixture::{BINARY, Checkout, THREAD};
use crate::syncing::start_host;

/// The fork marker and the message by which a directory announces that it follows a branch.
pub const ANNOUNCEMENT_DELTA_COUNT: u64 = 2;

/// Each word is one line.
pub fn format_lines(words: &str) -> String {
    words
        .split_whitespace()
        .flat_map(|word| [word, "\n"])
        .collect()
}

pub fn sync_checkouts<const COUNT: usize>(checkouts: [&Checkout; COUNT]) {
    for checkout in checkouts {
        checkout.run_cdg("sync");
    }
}

impl Checkout {
    /// Runs `script`, in which `cdg` is the binary under test.
    #[track_caller]
    pub fn run_steps(&self, script: &str) -> String {
        self.run_shell(&format!("cdg() {{ {BINARY} \"$@\"; }}; {script}"))
    }

    pub fn list_holds(&self) -> Vec<Value> {
        self.run_json("status")["holds"].as_array().unwrap().clone()
    }

    pub fn list_held_paths(&self) -> Vec<String> {
        let holds = self.list_holds();
        let paths = holds
            .iter()
            .flat_map(|hold| hold["paths"].as_array().unwrap());
        paths
            .map(|path| path.as_str().unwrap().to_owned())
            .collect()
    }

    /// Lists the path, permissions and content of each file on disk.
    pub fn describe_files(&self) -> String {
        self.run_shell(
            r#"find . -name .git -prune -o -name .cdg -prune -o -type f -print | sort |
               while read -r path; do ls -l "$path" | cut -c4; echo "$path"; od -c "$path"; done"#,
        )
    }
}

/// Checks the result that twins share. `saver` has a change on disk that is held entirely: both
/// directories keep their files and list the hold. Accepting it gives both the files of `saver`, and
/// dropping it those of `other`.
#[track_caller]
pub fn assert_hold(saver: &Checkout, other: &Checkout, should_accept: bool) {
    let expected = [saver, other].map(Checkout::describe_files);
    sync_checkouts([saver, other, saver]);
    assert_eq!([saver, other].map(Checkout::describe_files), expected);
    assert_ne!(saver.list_held_paths(), [""; 0]);
    assert_eq!(saver.list_held_paths(), other.list_held_paths());
    resolve_holds(other, should_accept);
    sync_checkouts([other, saver, other]);
    for checkout in [saver, other] {
        assert_eq!(
            checkout.describe_files(),
            expected[usize::from(!should_accept)]
        );
        assert_eq!(checkout.list_held_paths(), [""; 0]);
    }
}

pub fn resolve_holds(checkout: &Checkout, should_accept: bool) {
    let option = if should_accept { "" } else { "--source HEAD" };
    for hold in checkout.list_holds() {
        let [path, id] = [&hold["paths"][0], &hold["id"]].map(|field| field.as_str().unwrap());
        checkout.run_steps(&format!("cdg resolve '{path}' --hold {id} {option}"));
    }
}

/// Returns a clone whose `list` has received the line `remote`, and the owner that wrote it.
pub fn receive_line() -> (impl Drop, Checkout, Checkout) {
    let (cluster, owner) = start_host();
    owner.write_file("list", format_lines("a b c d e f g h"));
    owner.run_cdg("sync");
    let guest = owner.clone_thread("guest");
    owner.write_file("list", format_lines("a b c d remote e f g h"));
    sync_checkouts([&owner, &guest]);
    (Box::new(cluster), guest, owner)
}

#[track_caller]
fn assert_lists(checkouts: [&Checkout; 2], expected: [&str; 2]) {
    sync_checkouts([checkouts[0], checkouts[1], checkouts[0]]);
    let texts = checkouts.map(|checkout| checkout.read_file("list"));
    assert_eq!(texts, expected.map(format_lines));
}

#[test]
fn a_hold_delays_only_its_own_lines_in_both_directions() {
    let (_cluster, guest, owner) = receive_line();
    guest.write_file("list", format_lines("a b c d e f g h"));
    let holds = guest.list_holds();
    guest.replace_text("list", "a", "own\na");
    owner.replace_text("list", "h", "h\nlater");
    let expected = [
        "own a b c d e f g h later",
        "own a b c d remote e f g h later",
    ];
    assert_lists([&guest, &owner], expected);
    assert_eq!(owner.list_holds()[0]["branch"], holds[0]["branch"]);
    assert_eq!(
        guest.run_cdg("show WORKTREE:list"),
        format_lines(expected[0])
    );
    assert_hold(&guest, &owner, true);
}

#[test]
fn an_edit_of_held_lines_supersedes_the_hold_and_keeps_all_causes() {
    let (_cluster, guest, owner) = receive_line();
    let agent = guest.start_agent("claude");
    agent.run_shell("t1", "sed -i 's/remote/first second/' list");
    agent.run_edit("t2", "list", "second", "third");
    assert_eq!(guest.list_held_paths(), ["list"]);
    assert_hold(&guest, &owner, true);
    assert_eq!(owner.list_causes("list:5:1"), ["tool: Bash"]);
    assert_eq!(owner.list_causes("list:5:7"), ["tool: Edit"]);
}

#[test]
fn an_own_edit_beside_a_hold_is_no_conflict_when_that_is_accepted() {
    for held in ["/remote/d", "s/remote/held/"] {
        for published in ["/^e$/i own", "/^d$/a own", "s/^d$/own/", "/^e$/d"] {
            let (_cluster, guest, owner) = receive_line();
            guest.run_steps(&format!(
                "sed -i '{held}' list; cdg sync; sed -i '{published}' list"
            ));
            sync_checkouts([&guest, &owner]);
            assert_hold(&guest, &owner, true);
            assert_eq!(
                owner.run_json("conflicts")["conflicts"],
                serde_json::json!([]),
                "{held}; {published}"
            );
        }
    }
}

#[test]
fn a_held_deletion_of_a_line_outlasts_a_remote_edit_of_it() {
    for should_accept in [true, false] {
        let (_cluster, guest, owner) = receive_line();
        guest.run_steps("sed -i /remote/d list; cdg sync");
        owner.run_steps("sed -i 's/^remote$/remote = 1\\nlater/' list; cdg sync");
        guest.run_cdg("sync");
        assert_eq!(guest.read_file("list"), format_lines("a b c d e f g h"));
        assert_hold(&guest, &owner, should_accept);
    }
}

#[test]
fn a_proven_edit_of_received_text_is_published() {
    let (_cluster, guest, owner) = receive_line();
    (guest.start_agent("claude")).run_edit("t1", "list", "remote", "edited");
    assert_lists([&guest, &owner], ["a b c d edited e f g h"; 2]);
}

#[test]
fn a_hold_ends_when_its_difference_vanishes() {
    for (guest_edit, owner_edit, expected) in [
        ("s/own/remote/", "", "a b c d remote e f g h"),
        ("", "s/remote/own/", "a b c d own e f g h"),
    ] {
        let (_cluster, guest, owner) = receive_line();
        guest.replace_text("list", "remote", "own");
        sync_checkouts([&guest, &owner]);
        guest.run_shell(&format!("sed -i '{guest_edit}' list"));
        owner.run_shell(&format!("sed -i '{owner_edit}' list"));
        sync_checkouts([&owner, &guest]);
        assert_lists([&guest, &owner], [expected; 2]);
        assert_eq!(owner.list_held_paths(), [""; 0], "{expected}");
    }
}

#[test]
fn accepting_wins_over_a_concurrent_drop_and_is_reported() {
    let (_cluster, guest, owner) = receive_line();
    guest.replace_text("list", "remote", "own");
    sync_checkouts([&guest, &owner]);
    resolve_holds(&guest, false);
    resolve_holds(&owner, true);
    sync_checkouts([&owner]);
    assert_lists([&guest, &owner], ["a b c d own e f g h"; 2]);
    assert!(guest.run_cdg("status").contains("was accepted while"));
}

#[test]
fn holds_that_are_accepted_together_win_over_a_concurrent_drop_of_one() {
    let (_cluster, guest, owner) = receive_line();
    owner.run_steps("echo new > created; cdg sync");
    guest.run_steps("cdg sync; rm created; sed -i /remote/d list; cdg sync");
    let expected = guest.describe_files();
    guest.run_cdg("resolve list --source HEAD");
    owner.run_steps("cdg sync; cdg resolve .; cdg sync");
    sync_checkouts([&guest, &owner]);
    for checkout in [&guest, &owner] {
        assert_eq!(checkout.describe_files(), expected);
        assert_eq!(checkout.list_held_paths(), [""; 0]);
    }
    assert!(guest.run_cdg("status").contains("was accepted while"));
}

#[test]
fn a_hold_that_is_accepted_while_it_is_superseded_has_its_text_once() {
    let (_cluster, guest, owner) = receive_line();
    guest.replace_text("list", "remote", "own");
    owner.replace_text("list", "h", "h\nlast");
    sync_checkouts([&owner, &guest, &owner]);
    resolve_holds(&owner, true);
    guest.replace_text("list", "last\n", "");
    guest.run_cdg("status");
    sync_checkouts([&owner]);
    assert_lists(
        [&guest, &owner],
        ["a b c d own e f g h", "a b c d own e f g h last"],
    );
    assert_hold(&guest, &owner, true);
}

#[test]
fn an_edit_of_an_accepted_hold_that_is_not_checked_out_continues_it() {
    let (_cluster, guest, owner) = receive_line();
    guest.replace_text("list", "remote", "own");
    let branch = guest.list_holds()[0]["branch"].as_str().unwrap().to_owned();
    let mut replica = guest.open_replica();
    (replica.write(|transaction| transaction.merge_branch(&branch))).unwrap();
    guest.replace_text("list", "own", "own\nmore");
    assert_lists([&guest, &owner], ["a b c d own more e f g h"; 2]);
}

#[test]
fn a_change_that_undoes_a_received_change_of_a_whole_file_is_held() {
    for (received, observed) in [
        ("echo new > created", "rm created"),
        ("echo more >> text", "rm text"),
        ("rm text", "echo other > text"),
        ("mv text moved", "mv moved text"),
        ("mv text moved", "cp moved text"),
        ("chmod +x text", "chmod -x text"),
        (r"printf '\377new' > binary", r"printf '\377old' > binary"),
        (r"printf '\377new' > binary", "echo readable > binary"),
        ("echo more >> text", r"printf '\377' > text"),
        ("echo more >> text", "mv tax.py text"),
        (
            "echo more >> text",
            "rm text; mkdir text; echo inner > text/file",
        ),
        (
            "mkdir new; echo inner > new/file",
            "rm -r new; echo other > new",
        ),
    ] {
        for should_accept in [true, false] {
            println!("{received}; {observed}; should_accept={should_accept}");
            let (_cluster, owner) = start_host();
            owner.run_steps(r"seq 9 > text; printf '\377old' > binary; cdg sync");
            let guest = owner.clone_thread("guest");
            // The removal of an uncommitted file is itself held.
            owner.run_steps(&format!("{received}; cdg sync"));
            resolve_holds(&owner, true);
            sync_checkouts([&owner, &guest]);
            guest.run_shell(observed);
            assert_hold(&guest, &owner, should_accept);
        }
    }
}

#[test]
fn a_held_removal_ends_when_the_file_returns_and_keeps_a_new_file_at_its_path_held() {
    let (_cluster, guest, owner) = receive_line();
    guest.run_steps("mv list ../list; cdg sync; cp ../list list; cdg sync");
    assert_eq!(guest.list_held_paths(), [""; 0]);
    guest.run_steps("rm list; cdg sync; mkdir list; echo inner > list/file");
    assert_hold(&guest, &owner, true);
}

#[test]
fn a_held_removal_outlasts_a_remote_change_of_its_file() {
    for command in [
        "echo later >> list",
        "echo later >> list; mv list moved",
        "chmod +x list",
    ] {
        for should_accept in [true, false] {
            let (_cluster, guest, owner) = receive_line();
            guest.run_steps("rm list; cdg sync");
            let expected = guest.describe_files();
            owner.run_shell(command);
            sync_checkouts([&owner, &guest]);
            assert_eq!(guest.describe_files(), expected, "{command}");
            assert_hold(&guest, &owner, should_accept);
        }
    }
}

#[test]
fn text_that_a_held_change_cuts_keeps_its_cause_where_it_is_pasted() {
    let line = "def compute_total(prices): return sum(prices)\n";
    for order in [[0, 1, 2], [0, 2, 1], [1, 2, 0]] {
        let (_cluster, guest, owner) = receive_line();
        (owner.start_agent("claude")).run_edit("t1", "list", "h\n", &format!("h\n{line}"));
        sync_checkouts([&owner, &guest]);
        for step in order {
            match step {
                0 => guest.replace_text("list", line, ""),
                1 => guest.replace_text("tax.py", "RATE", &format!("{line}RATE")),
                _ => drop(guest.run_cdg("status")),
            }
        }
        assert_eq!(guest.list_held_paths(), ["list"]);
        assert_eq!(guest.list_causes("tax.py:1:1"), ["tool: Edit"], "{order:?}");
    }
}

#[test]
fn a_hold_takes_no_text_from_a_file_that_git_has_restored_since() {
    let (_cluster, guest, owner) = receive_line();
    guest.run_steps("echo received >> list; cdg sync");
    owner.run_steps(
        "cdg sync; echo '# own' >> tax.py; cdg sync; sed -i /received/d list; cdg sync
         git restore tax.py; cdg sync",
    );
    guest.run_steps("cdg sync; cdg switch main; sed -i '1a later' list; cdg sync");
    owner.run_cdg("sync");
    assert!(owner.read_file("list").contains("later"));
    assert!(!owner.read_file("tax.py").contains("own"));
    assert_eq!(owner.list_held_paths(), ["list"]);
}

#[test]
fn a_hold_follows_a_rename_in_either_directory() {
    let (_cluster, guest, owner) = receive_line();
    guest.run_steps("sed -i /remote/d list; cdg sync; mv list first; cdg sync");
    owner.run_steps("cdg sync; grep -q remote first");
    let mut replica = owner.open_replica();
    (replica.write(|transaction| transaction.rename_file("first", "second"))).unwrap();
    owner.run_cdg("sync");
    guest.run_cdg("sync");
    assert_eq!(guest.read_file("second"), format_lines("a b c d e f g h"));
    assert_eq!(guest.list_held_paths(), ["second"]);
    assert_hold(&guest, &owner, true);
}

#[test]
fn text_that_a_drop_has_restored_is_protected() {
    let (_cluster, guest, owner) = receive_line();
    guest.run_steps("sed -i '/remote/a own' list; cdg sync; sed -i /remote/,/own/d list");
    owner.run_cdg("sync");
    guest.run_cdg("status");
    resolve_holds(&guest, false);
    guest.write_file("list", format_lines("a b c d e f g h"));
    assert_hold(&guest, &owner, false);
}

#[test]
fn received_text_stays_protected_in_the_file_to_which_it_was_moved() {
    let line = "def compute_total(prices): return sum(prices)\n";
    let (_cluster, guest, owner) = receive_line();
    owner.replace_text("list", "remote\n", line);
    sync_checkouts([&owner, &guest]);
    guest.replace_text("list", line, "");
    guest.replace_text("tax.py", "RATE", &format!("{line}RATE"));
    resolve_holds(&guest, true);
    sync_checkouts([&guest, &owner]);
    guest.replace_text("tax.py", line, "");
    assert_hold(&guest, &owner, false);
}

#[test]
fn a_switch_hides_a_hold_until_the_directory_returns() {
    let (_cluster, guest, owner) = receive_line();
    guest.run_steps("cdg fork ../other; sed -i /remote/d list; cdg switch other");
    assert_eq!(guest.read_file("list"), owner.read_file("list"));
    assert_eq!(guest.list_held_paths(), [""; 0]);
    guest.run_cdg("switch main");
    assert_eq!(guest.read_file("list"), format_lines("a b c d e f g h"));
    assert_hold(&guest, &owner, true);
}

#[test]
fn a_hold_moves_to_the_branch_to_which_git_leads() {
    let checkout = Checkout::create_thread();
    checkout
        .create_fork("fork")
        .run_shell("echo merged >> tax.py");
    checkout.run_steps(
        "cdg merge fork; sed -i /merged/d tax.py; cdg status
         git switch -qc topic; cdg status; echo new > other; cdg switch $(cdg status --json |
             grep -o 'topic-[0-9a-f]*' | head -1)",
    );
    assert_eq!(checkout.list_held_paths(), ["tax.py"]);
    assert!(!checkout.read_file("tax.py").contains("merged"));
    assert!(checkout.run_cdg("show HEAD:tax.py").contains("merged"));
}

#[test]
fn own_published_work_is_protected_only_while_another_directory_follows() {
    for command in [
        "rm new",
        "git show HEAD:tax.py > ../old; cat ../old > tax.py",
    ] {
        let (_cluster, owner) = start_host();
        let edit = "echo new > new; echo '# end' >> tax.py; cdg sync";
        owner.run_steps(&format!("{edit}; {command}; cdg sync"));
        assert_eq!(owner.list_held_paths(), [""; 0], "{command}");
        owner.run_steps(edit);
        // The guest runs no command after it has joined.
        let guest = owner.clone_thread("guest");
        owner.run_steps(&format!("cdg sync; {command}"));
        assert_hold(&owner, &guest, true);
    }
}

#[test]
fn a_discard_of_published_work_is_held_although_its_file_is_then_renamed() {
    let (_cluster, owner) = start_host();
    owner.run_cdg("sync");
    let guest = owner.clone_thread("guest");
    owner.run_steps("cdg sync; echo '# end' >> tax.py; cdg sync");
    owner.run_steps("git diff tax.py | git apply -R; mv tax.py moved.py");
    sync_checkouts([&owner, &guest]);
    assert!(guest.read_file("moved.py").ends_with("# end\n"));
    assert_hold(&owner, &guest, true);
}

#[test]
fn a_directory_does_not_receive_the_version_that_it_was_created_from() {
    let (_cluster, owner) = start_host();
    owner.run_steps("echo first > list; cdg sync");
    for checkout in [owner.create_fork("fork"), owner.clone_thread("clone")] {
        checkout.write_file("list", "second\n");
        assert_eq!(checkout.run_cdg("show HEAD:list"), "second\n");
    }
}

#[test]
fn a_checkout_that_joins_protects_all_that_it_receives() {
    let (_cluster, owner) = start_host();
    owner.run_steps("echo first > list; cdg sync");
    let guest = owner.clone_repository("guest", "");
    guest.run_cdg(&format!("clone {THREAD} ."));
    guest.write_file("list", "second\n");
    assert_hold(&guest, &owner, true);
}

#[test]
fn recording_that_is_killed_among_many_holds_opens_each_once() {
    const FILE_COUNT: usize = 300;
    let checkout = Checkout::create_thread();
    let script =
        format!("mkdir -p files; for i in $(seq {FILE_COUNT}); do echo $i > files/$i; done");
    checkout.create_fork("fork").run_shell(&script);
    checkout.run_cdg("merge fork");
    let mut replica = checkout.open_replica();
    checkout.run_shell("sed -i s/./edit/ files/*");
    let mut count_branches = || replica.read().unwrap().list_branches().len();
    let initial_count = count_branches();
    for branch_count in [10, 100] {
        let mut command = checkout.create_command(BINARY, "status");
        let mut process = command.stdout(std::process::Stdio::null()).spawn().unwrap();
        while count_branches() < branch_count && process.try_wait().unwrap().is_none() {}
        process.kill().unwrap();
        process.wait().unwrap();
    }
    assert_eq!(checkout.list_held_paths().len(), FILE_COUNT);
    assert_eq!(count_branches(), initial_count + FILE_COUNT);
    checkout.run_steps(&script);
    assert_eq!(checkout.list_held_paths(), [""; 0]);
}
