//! Nobody's git command, or choice of a thread name, changes another person's checkout.

use cdg_testkit::Cluster;
use serde_json::json;

use crate::fixture::{BINARY, Checkout, TAX_SOURCE, THREAD};
use crate::holds::{assert_hold, resolve_holds};
use crate::syncing::start_host;

/// Each runs in a checkout that has an uncommitted edit and a new file from the thread.
const GIT_COMMANDS: [&str; 21] = [
    "git stash -q; echo unrelated > tax.py",
    "git commit -qam edit; git reset -q --hard origin/topic; echo later >> notes.txt; git add -u",
    "git restore tax.py; sleep 0.02; touch tax.py",
    "git commit -qam edit; git checkout -q origin/main -- tax.py",
    "git stash -q; echo later >> tax.py",
    "git restore tax.py; echo later >> tax.py",
    "git checkout -q .; git clean -qf",
    "git stash -qu",
    "git stash push -q -- tax.py",
    "git restore tax.py",
    "git restore --source origin/topic notes.txt",
    "git checkout -q origin/topic -- notes.txt",
    "git add -A; git reset -q --hard",
    "git switch -q topic",
    "git switch -q --detach origin/topic",
    "git merge -q origin/topic",
    "git merge -q --squash origin/topic; git commit -qm squash",
    "git cherry-pick -n origin/topic",
    "git commit -qam edit; git rebase -q origin/topic",
    "git commit -qam edit; ! git merge -q origin/conflicting",
    "git commit -qam edit; ! git rebase -q origin/conflicting",
];

pub fn create_origin() -> (Cluster, Checkout) {
    let cluster = Cluster::start(BINARY, 1).unwrap();
    let mut origin = Checkout::create_repository();
    origin.endpoint = Some(cluster.get_endpoint());
    origin.run_shell(
        "echo first > notes.txt; git add .; git commit -qm notes
         git switch -qc topic; echo topic >> notes.txt; git commit -qam topic
         git switch -qc conflicting main; echo 'RATE = 1' > tax.py; git commit -qam rate; git switch -q main",
    );
    (cluster, origin)
}

/// Returns an owner with uncommitted work, and a guest that has received it.
pub fn create_pair(origin: &Checkout, name: &str) -> [Checkout; 2] {
    let [owner, guest] =
        ["owner", "guest"].map(|role| origin.clone_repository(&format!("{role}-{name}"), ""));
    owner.run_cdg(&format!("init --thread shop/{name}"));
    owner.replace_text("tax.py", "7", "9");
    owner.write_file("new.py", "pass\n");
    owner.run_cdg("sync");
    guest.run_cdg(&format!("clone shop/{name} ."));
    [owner, guest]
}

pub fn read_files(checkout: &Checkout) -> String {
    checkout.run_shell("grep '' *.*")
}

pub fn sync_all(checkouts: &[Checkout]) {
    checkouts
        .iter()
        .chain(checkouts)
        .for_each(|checkout| drop(checkout.run_cdg("sync")));
}

fn check_git_commands(actor_index: usize, has_watcher: bool) {
    let (_cluster, origin) = create_origin();
    for (index, command) in GIT_COMMANDS.iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        let watcher = has_watcher.then(|| checkouts[actor_index].start_watcher());
        checkouts[actor_index].run_shell(command);
        let expected = checkouts.each_ref().map(read_files);
        if let Some(watcher) = &watcher {
            watcher.wait_for_event(if command.contains("switch") {
                "branch_changed"
            } else {
                "recorded"
            });
        }
        sync_all(&checkouts);
        assert_eq!(checkouts.each_ref().map(read_files), expected, "{command}");
        for checkout in &checkouts {
            for path in ["tax.py", "notes.txt"] {
                assert_eq!(
                    checkout.run_cdg(&format!("show HEAD:{path}")),
                    checkout.read_file(path),
                    "{command}"
                );
            }
        }
    }
}

#[test]
fn git_commands_of_the_owner_leave_a_guest_unchanged() {
    check_git_commands(0, false);
}

#[test]
fn git_commands_of_a_guest_leave_the_owner_unchanged() {
    check_git_commands(1, false);
}

#[test]
fn git_commands_beside_a_watcher_leave_the_other_checkout_unchanged() {
    check_git_commands(1, true);
}

#[test]
fn edits_around_git_commands_that_write_no_file_reach_the_owner() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    let save = "save() { (cat $1; echo $2) > saving; mv saving $1; }";
    for script in [
        "save tax.py one; git add -A; save tax.py two",
        "save notes.txt three; git commit -qam edit; save notes.txt four; git status",
        "save tax.py five; git commit -qa --amend -m edit; git push -q origin HEAD:pushed",
        "git mv new.py moved.py; cp tax.py copy.py; git add -A",
        "git commit -qm copy; echo scratch > scratch.txt",
        "git rm -q copy.py",
    ] {
        checkouts[1].run_shell(&format!("{save}; {script}"));
        sync_all(&checkouts);
        assert_eq!(
            read_files(&checkouts[0]),
            read_files(&checkouts[1]),
            "{script}"
        );
    }
}

#[test]
fn a_guest_keeps_earlier_edits_is_told_why_it_left_and_can_return() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "tax");
    let (reader, writer) = (owner.clone_thread("reader"), owner.clone_thread("writer"));
    writer.write_file("writer.txt", "text\n");
    owner.write_file("new.py", "return\n");
    owner.run_cdg("status");
    owner.run_git("merge -q origin/topic");
    owner.run_cdg("sync");
    assert!(guest.run_cdg("sync").contains("cdg switch main"));
    assert_eq!(guest.run_shell("cat new.py notes.txt"), "return\nfirst\n");
    assert!(guest.run_cdg("status").contains("Left branch main"));
    sync_all(&[reader.clone(), writer.clone()]);
    assert_eq!(reader.read_file("notes.txt"), "first\ntopic\n");
    assert_eq!(writer.read_file("notes.txt"), "first\n");

    guest.write_file("private.txt", "text\n");
    let own_branch = guest.get_branch();
    guest.run_cdg("switch main");
    guest
        .start_agent("claude")
        .run_edit("t1", "tax.py", "9", "10");
    sync_all(&[guest.clone(), owner.clone()]);
    assert_eq!(read_files(&guest), read_files(&owner));
    assert_eq!(owner.read_file("tax.py"), TAX_SOURCE.replace('7', "10"));
    assert_eq!(
        owner.run_cdg(&format!("show {own_branch}:private.txt")),
        "text\n"
    );
}

#[test]
fn a_git_branch_gets_its_own_branch_at_its_first_edit() {
    let (_cluster, checkout) = create_origin();
    checkout.init_thread();
    let delta_count = checkout.get_delta_count();
    for branch in ["topic", "conflicting", "main", "topic"] {
        checkout.run_git(&format!("switch -q {branch}"));
        checkout.run_cdg("sync");
        assert!(checkout.get_branch().starts_with(branch));
        assert_eq!(checkout.get_delta_count(), delta_count);
        assert_eq!(checkout.run_git("status --porcelain"), "");
    }
    checkout
        .start_agent("claude")
        .run_edit("t1", "notes.txt", "topic", "topic edited");
    checkout.commit_all();
    let delta_count = checkout.get_delta_count();
    for branch in ["main", "topic"] {
        checkout.run_git(&format!("switch -q {branch}"));
        assert_eq!(
            checkout.run_cdg("show HEAD:notes.txt"),
            checkout.read_file("notes.txt")
        );
        assert_eq!(checkout.get_delta_count(), delta_count);
    }
    assert_eq!(checkout.list_causes("notes.txt:2:8"), ["tool: Edit"]);
    assert_eq!(checkout.get_blame("notes.txt:2:1")["author"], "git");
    assert_eq!(checkout.run_cdg("show main:notes.txt"), "first\n");
}

#[test]
fn the_later_of_two_unrelated_threads_takes_a_free_name() {
    for has_watcher in [false, true] {
        let (_cluster, first) = start_host();
        first.run_cdg("sync");
        let second = first.clone_repository("second", "");
        second.replace_text("tax.py", "7", "8");
        second.commit_all();
        second.init_thread();
        second.write_file("new.py", "pass\n");
        match has_watcher {
            true => drop(second.start_watcher().wait_for_event("renamed")),
            false => assert!(second.run_cdg("sync").contains("An unrelated thread")),
        }
        sync_all(&[second.clone(), first.clone()]);
        assert_eq!(first.run_git("status --porcelain"), "");
        assert_eq!(second.run_git("status --porcelain"), "?? new.py\n");
        let name = second.run_json("status")["thread"].take();
        second.run_cdg(&format!("clone {} ../reader", name.as_str().unwrap()));
        assert_eq!(
            read_files(&second.get_sibling("reader")),
            read_files(&second)
        );
    }
}

#[test]
fn the_later_of_two_starts_at_one_commit_is_a_guest() {
    let (_cluster, first) = start_host();
    let checkouts = [first.clone(), first.clone_repository("second", "")];
    checkouts[1].init_thread();
    checkouts
        .iter()
        .for_each(|checkout| drop(checkout.run_shell("echo shared >> tax.py; echo new > new.py")));
    sync_all(&checkouts);
    assert_eq!(
        checkouts
            .each_ref()
            .map(|checkout| checkout.run_json("status")["owner"].take()),
        [true, false]
    );
    for checkout in &checkouts {
        assert_eq!(
            checkout.read_file("tax.py"),
            format!("{TAX_SOURCE}shared\n")
        );
        assert_eq!(
            checkout.run_git("status --porcelain"),
            " M tax.py\n?? new.py\n"
        );
    }
}

#[test]
fn a_copied_or_rolled_back_directory_neither_repeats_nor_reverts_edits() {
    let (_cluster, origin) = create_origin();
    for (index, path) in [
        "$PWD",
        "$PWD/.git/cdg",
        "$PWD/.git/cdg/stores",
        "$PWD/.git/cdg/directories",
    ]
    .iter()
    .enumerate()
    {
        let checkouts = create_pair(&origin, &index.to_string());
        let [owner, guest] = &checkouts;
        owner
            .start_agent("claude")
            .run_edit("t1", "notes.txt", "\n", "\nagent\n");
        owner.run_shell(&format!("cp -a {path} ../snapshot"));
        sync_all(&checkouts);
        guest.run_shell("echo guest >> notes.txt");
        sync_all(&checkouts);
        owner.run_shell(&format!(
            "path={path}; cd ..; rm -rf $path; mv snapshot $path"
        ));
        owner.replace_text("notes.txt", "first", "owner\nfirst");
        sync_all(&checkouts);
        for checkout in &checkouts {
            assert_eq!(
                checkout.read_file("notes.txt"),
                "owner\nfirst\nagent\nguest\n",
                "{path}"
            );
        }
        assert_eq!(owner.run_json("status")["owner"], false);
    }
}

#[test]
fn a_deleted_store_or_state_is_rebuilt_from_the_host() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    let [owner, guest] = &checkouts;
    for (path, command) in [
        (".git/cdg/stores/*/store", "sync"),
        (".git/cdg", &format!("clone {THREAD} .")),
    ] {
        guest.run_shell(&format!("rm -r {path}; echo '# {command}' >> tax.py"));
        let expected = read_files(guest);
        guest.run_cdg(command);
        // The lost state may have had the edit, as may a copy of the directory.
        resolve_holds(guest, true);
        sync_all(&checkouts);
        assert_eq!(
            [read_files(owner), read_files(guest)],
            [expected.as_str(); 2]
        );
        assert_eq!(guest.run_json("status")["blocked_files"], json!([]));
    }
}

#[test]
fn an_export_merges_with_commits_that_the_thread_lacks() {
    let (_cluster, origin) = create_origin();
    let [owner, _] = create_pair(&origin, "tax");
    origin.run_shell("echo '# end' >> tax.py; echo fix > fix.py; git rm -q notes.txt");
    origin.commit_all();
    for (old, new) in [("9", "10"), ("10", "7")] {
        owner.replace_text("tax.py", old, new);
        owner.run_cdg("export git -b exported --repository ../shop");
        assert_eq!(
            origin.run_git("show exported:tax.py"),
            TAX_SOURCE.replace('7', new) + "# end\n"
        );
        assert_eq!(
            origin.run_git("ls-tree --name-only exported"),
            "fix.py\nnew.py\ntax.py\n"
        );
    }
    owner.replace_text("tax.py", "7", "9");
    let output = owner.run_failing("export git -b conflicting --repository ../shop");
    assert!(output.contains("tax.py conflict"), "{output}");
}

#[test]
fn a_call_that_overwrites_a_remote_change_with_older_text_is_held() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "tax");
    owner
        .start_agent("claude")
        .with_edit("t1", "notes.txt", "first", "zero\nfirst")
        .run_call(|| {
            guest.run_shell("echo guest >> notes.txt");
            sync_all(&[guest.clone(), owner.clone()]);
            assert_eq!(owner.read_file("notes.txt"), "first\nguest\n");
            owner.write_file("notes.txt", "zero\nfirst\n");
        });
    sync_all(&[owner.clone(), guest.clone()]);
    assert_eq!(guest.read_file("notes.txt"), "zero\nfirst\nguest\n");
    assert_hold(&owner, &guest, false);
}

#[test]
fn a_save_that_lacks_or_revises_a_remote_line_is_held() {
    let (_cluster, origin) = create_origin();
    for (index, (saved, published)) in [
        ("zero\nfirst\n", "zero\nfirst\nlimit = 10\n"),
        ("first\n", "first\nlimit = 10\n"),
        ("first\nlimit = 20\n", "first\nlimit = 10\n"),
    ]
    .into_iter()
    .enumerate()
    {
        for should_accept in [false, true] {
            let checkouts = create_pair(&origin, &format!("{index}-{should_accept}"));
            checkouts[1].write_file("notes.txt", "first\nlimit = 10\n");
            sync_all(&checkouts);
            checkouts[0].write_file("notes.txt", saved);
            sync_all(&checkouts);
            let texts = checkouts
                .each_ref()
                .map(|checkout| checkout.read_file("notes.txt"));
            assert_eq!(texts, [saved, published]);
            assert_hold(&checkouts[0], &checkouts[1], should_accept);
        }
    }
}

#[test]
fn the_rename_of_an_untracked_file_after_a_git_listing_reaches_another_checkout() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "rename");
    sync_all(&checkouts);
    checkouts[1].run_git("clean -n");
    checkouts[1].rename_file("new.py", "moved.py");
    sync_all(&checkouts);
    assert_eq!(checkouts[0].read_file("moved.py"), "pass\n");
    assert!(!checkouts[0].root.join("new.py").exists());
}

#[test]
fn concurrent_pulls_leave_each_checkout_with_one_copy_and_its_own_edit() {
    let (_cluster, upstream) = start_host();
    let checkouts = ["first", "second", "third"].map(|name| upstream.clone_repository(name, ""));
    checkouts
        .iter()
        .for_each(|checkout| drop(checkout.init_thread()));
    upstream.replace_text("tax.py", "\n", "\nLIMIT = 1\n");
    upstream.write_file("image.bin", [0xff, 0]);
    upstream.commit_all();
    for (checkout, limit) in checkouts.iter().zip(2..) {
        checkout.run_git("pull -q");
        checkout.start_agent("claude").run_edit(
            &format!("t{limit}"),
            "tax.py",
            "= 1",
            &format!("= {limit}"),
        );
    }
    sync_all(&checkouts);
    for (checkout, limit) in checkouts.iter().zip(2..) {
        assert_eq!(
            checkout.read_file("tax.py"),
            upstream
                .read_file("tax.py")
                .replace("= 1", &format!("= {limit}"))
        );
        assert_eq!(checkout.run_git("status --porcelain"), " M tax.py\n");
        assert_eq!(checkout.list_causes("tax.py:2:9"), ["tool: Edit"]);
        assert_eq!(checkout.run_cdg("conflicts"), "");
        assert_eq!(checkout.run_json("status")["unacknowledged_count"], 0);
    }
}

#[test]
fn an_edit_that_a_checkout_and_its_copy_both_record_appears_once() {
    let (_cluster, origin) = create_origin();
    for (index, (command, expected)) in [
        ("git reset -q --hard", "agent\nfirst\n"),
        ("echo later >> notes.txt", "agent\nfirst\nlater\n"),
    ]
    .into_iter()
    .enumerate()
    {
        let [owner, _] = create_pair(&origin, &index.to_string());
        owner
            .start_agent("claude")
            .run_edit("t1", "notes.txt", "\n", "\nagent\n");
        owner.run_shell(&format!("cp -a . ../copy-{index}; {command}"));
        let checkouts = [owner.get_sibling(&format!("copy-{index}")), owner];
        sync_all(&checkouts);
        assert_eq!(checkouts[0].run_shell("sort notes.txt"), expected);
    }
}

#[test]
fn a_new_file_at_the_path_of_a_renamed_one_is_no_save_of_older_text() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[1].append_text("tax.py", "remote\n");
    sync_all(&checkouts);
    checkouts[0].run_shell("mv tax.py old.py; echo 'import old' > tax.py");
    let expected = read_files(&checkouts[0]);
    sync_all(&checkouts);
    assert_eq!(checkouts.each_ref().map(read_files), [expected.as_str(); 2]);
}

#[test]
fn a_change_that_two_departed_guests_made_reaches_the_owner_once() {
    let (_cluster, origin) = create_origin();
    let [owner, guest] = create_pair(&origin, "tax");
    guest.run_shell("echo shared >> notes.txt; cp -a . ../copy");
    for checkout in [guest.get_sibling("copy"), guest] {
        checkout.run_cdg("status");
        checkout.run_git("reset -q --hard");
        checkout.run_cdg("sync");
    }
    owner.run_cdg("sync");
    assert_eq!(owner.read_file("notes.txt"), "first\nshared\n");
}

#[test]
fn a_rename_does_not_hide_that_git_restored_the_file() {
    let (_cluster, origin) = create_origin();
    origin.run_shell("git switch -qc adding; seq 9 > added.txt; git add .; git commit -qm add; git switch -q main");
    for (index, script) in [
        "git restore tax.py; mv tax.py old.py",
        "git restore tax.py; mv tax.py old.py; echo later >> old.py",
        "git restore tax.py; mv tax.py old.py; echo later >> old.py; echo 'import old' > tax.py",
        "git stash -q; git mv tax.py old.py; echo later >> old.py",
        "git merge -q origin/adding; mv added.txt old.txt",
        "git merge -q origin/adding; git mv added.txt old.txt; echo later >> old.txt; git commit -qam move",
        "git merge -q origin/topic; echo later >> notes.txt; mv notes.txt old.txt",
        "git restore tax.py; mv tax.py old.py; echo 'import old' > tax.py",
        "git checkout -q origin/topic -- notes.txt; mv notes.txt old.txt",
    ]
    .iter()
    .enumerate()
    {
        let checkouts = create_pair(&origin, &index.to_string());
        checkouts[1].run_shell(script);
        let expected = checkouts.each_ref().map(read_files);
        sync_all(&checkouts);
        assert_eq!(checkouts.each_ref().map(read_files), expected, "{script}");
    }
}

#[test]
fn a_move_with_an_edit_is_shared_although_git_has_run() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[1].run_shell("git mv tax.py old.py; echo later >> old.py; git commit -qam move");
    let expected = read_files(&checkouts[1]);
    sync_all(&checkouts);
    assert_eq!(read_files(&checkouts[0]), expected);
}

#[test]
fn a_file_that_is_open_at_the_first_scan_after_git_wrote_it_stays_gits() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[1].run_git("merge -q origin/topic");
    let file = std::fs::File::create(checkouts[1].root.join("notes.txt")).unwrap();
    checkouts[1].run_cdg("status");
    checkouts[1].write_file("notes.txt", "first\ntopic\nlater\n");
    drop(file);
    sync_all(&checkouts);
    assert_eq!(checkouts[0].read_file("notes.txt"), "first\n");
    assert_eq!(checkouts[1].get_blame("notes.txt:2:1")["author"], "git");
    checkouts[1].assert_unexplained("notes.txt:3:1");
}

#[test]
fn an_edit_that_git_saves_before_any_scan_keeps_its_cause() {
    let (_cluster, origin) = create_origin();
    for (index, (path, saving_command, restoring_command)) in [
        ("notes.txt", "git stash -q", "git stash pop -q"),
        ("notes.txt", "git stash -qu", "git stash pop -q"),
        ("notes.txt", "git stash -q; git stash pop -q", ":"),
        (
            "notes.txt",
            "git commit -qam edit; git switch -q topic",
            "git switch -q main",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let [person, agent] = create_pair(&origin, &index.to_string());
        let script = format!("echo unscanned >> {path}; {saving_command}");
        person.run_shell(&script);
        agent.start_agent("claude").run_shell("t1", &script);
        for (checkout, author) in [(person, "joelle"), (agent, "claude")] {
            checkout.run_cdg("status");
            checkout.run_shell(restoring_command);
            let line_number = checkout.read_file(path).lines().count();
            assert_eq!(
                checkout.get_blame(&format!("{path}:{line_number}:1"))["author"],
                author,
                "{script}"
            );
            assert_eq!(checkout.get_blame("notes.txt:1:1")["author"], "git");
        }
    }
}

#[test]
fn an_edit_does_not_hide_that_git_restored_a_file_after_a_remote_rename() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[0].rename_file("tax.py", "moved.py");
    sync_all(&checkouts);
    checkouts[1].run_shell("git restore tax.py; echo later >> tax.py");
    let expected = checkouts.each_ref().map(read_files);
    sync_all(&checkouts);
    assert_eq!(checkouts.each_ref().map(read_files), expected);
}

#[test]
fn a_git_switch_after_a_stale_save_leaves_no_file_outdated() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[0].append_text("notes.txt", "remote\n");
    sync_all(&checkouts);
    checkouts[1].write_file("notes.txt", "local\nfirst\n");
    assert_eq!(checkouts[1].list_held_paths(), ["notes.txt"]);
    checkouts[1].run_git("switch -q --detach");
    sync_all(&checkouts);
    assert_eq!(checkouts[1].run_json("status")["outdated_paths"], json!([]));
    assert!(
        checkouts[1]
            .run_cdg("show HEAD:notes.txt")
            .starts_with("local\n")
    );
}

#[test]
fn a_remote_edit_that_git_restores_after_a_remote_change_keeps_its_cause() {
    let (_cluster, origin) = create_origin();
    for (index, script) in ["mv tax.py moved.py", "rm tax.py", "sed -i /LIMIT/d tax.py"]
        .iter()
        .enumerate()
    {
        let checkouts = create_pair(&origin, &index.to_string());
        checkouts[1]
            .start_agent("claude")
            .run_edit("t1", "tax.py", "RATE", "LIMIT = 1\nRATE");
        sync_all(&checkouts);
        checkouts[0].commit_all();
        checkouts[1].run_shell(script);
        sync_all(&checkouts);
        checkouts[0].run_git("restore tax.py");
        assert_eq!(
            checkouts[0].list_causes("tax.py:1:1"),
            ["tool: Edit"],
            "{script}"
        );
    }
}

#[test]
fn an_edit_does_not_hide_that_git_restored_a_file_after_a_local_rename() {
    let (_cluster, origin) = create_origin();
    for is_open_during_scan in [false, true] {
        let checkouts = create_pair(&origin, &is_open_during_scan.to_string());
        checkouts[0].rename_file("tax.py", "moved.py");
        sync_all(&checkouts);
        checkouts[0].run_git("checkout origin/main -- tax.py");
        if is_open_during_scan {
            let _file = std::fs::File::create(checkouts[0].root.join("tax.py")).unwrap();
            checkouts[0].run_cdg("status");
        }
        checkouts[0].write_file("tax.py", format!("{TAX_SOURCE}later\n"));
        let expected = checkouts.each_ref().map(read_files);
        sync_all(&checkouts);
        assert_eq!(checkouts.each_ref().map(read_files), expected);
    }
}

#[test]
fn a_copy_with_an_unrecorded_rename_does_not_receive_the_owners_git_change() {
    let (_cluster, origin) = create_origin();
    let [owner, _] = create_pair(&origin, "tax");
    owner.run_shell("mv notes.txt moved.txt; cp -a . ../copy");
    owner.run_cdg("sync");
    owner.run_git("restore tax.py");
    let checkouts = [owner.clone(), owner.get_sibling("copy")];
    let expected = checkouts.each_ref().map(read_files);
    sync_all(&checkouts);
    assert_eq!(checkouts.each_ref().map(read_files), expected);
}

#[test]
fn a_remote_edit_follows_a_move_although_the_old_path_keeps_a_line() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    checkouts[0].run_shell("seq -f 'line number %g' 20 > list.txt");
    sync_all(&checkouts);
    checkouts[0].run_shell("sed -i 10d list.txt");
    checkouts[1].run_shell("mv list.txt moved.txt; head -1 moved.txt > list.txt");
    let expected = checkouts[0].read_file("list.txt");
    sync_all(&checkouts);
    assert_eq!(checkouts[0].read_file("moved.txt"), expected);
    assert_eq!(checkouts[0].read_file("list.txt"), "line number 1\n");
}

#[test]
fn a_comment_stays_listed_on_a_new_git_branch() {
    let checkout = Checkout::create_thread();
    checkout.run_cdg("comment tax.py:1 -m Check");
    for script in ["git switch -qc feature", "echo pass > new.py"] {
        checkout.run_shell(script);
        assert_eq!(checkout.run_json("comment")["comments"][0]["text"], "Check");
    }
}

#[test]
fn a_committed_edit_keeps_its_call_although_its_object_predates_the_last_write() {
    let edit = |script| format!("git ls-files '*.py' | xargs sed -i '{script}'; git add -u");
    let (repeat, format) = (edit("s/= 7/= 9/"), edit("s/ *$//"));
    for command in [
        format!("{repeat}; {format}; git commit -qm x"),
        format!("{repeat}; git commit -qm x; git gc -q"),
        format!(
            "git merge -q --squash topic; {}; {format}; git commit -qm x",
            edit("s/= 7/= 5/")
        ),
    ] {
        let checkout = Checkout::create_repository();
        checkout.run_shell(
            "for script in s/7/9/ s/9/7/ s/add_/get_/; do sed -i $script tax.py; git commit -qam x; done
             git switch -qc topic; echo x > x.txt; git add .; git commit -qm x; git switch -q main",
        );
        checkout.init_thread();
        checkout.start_agent("claude").run_shell("t1", &command);
        assert_eq!(
            checkout.list_causes("tax.py:1:8"),
            ["tool: Bash"],
            "{command}"
        );
    }
}

#[test]
fn a_committed_removal_or_move_that_reverts_no_commit_reaches_the_owner() {
    let (_cluster, origin) = create_origin();
    origin.run_shell("seq 9 > a.txt; seq 10 19 > b.txt; git add .; git commit -qm both");
    let commands = [
        "git rm -q a.txt; git commit -qm x",
        "git rm -q a.txt; git commit -qm x; git push -q origin HEAD:review; git commit -qm y --amend",
        "git mv notes.txt moved.txt; git commit -qm x",
    ];
    for (index, command) in commands.into_iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        checkouts[1].run_shell(command);
        let expected = read_files(&checkouts[1]);
        sync_all(&checkouts);
        assert_eq!(read_files(&checkouts[0]), expected, "{command}");
    }
}

#[test]
fn a_checkout_stays_on_its_branch_when_git_renames_the_git_branch() {
    let (_cluster, origin) = create_origin();
    let histories: [&[&str]; 3] = [
        &["git branch -m trunk"],
        &[
            "git branch -m trunk; git switch -qc feature",
            "git switch -q trunk",
        ],
        &[
            "git switch -qc feature",
            "git branch -m main trunk",
            "git switch -q trunk",
        ],
    ];
    for (index, commands) in histories.into_iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        for command in commands.iter().chain(&["echo later >> notes.txt"]) {
            checkouts[0].run_shell(command);
            sync_all(&checkouts);
        }
        assert_eq!(checkouts[0].get_branch(), "main", "{commands:?}");
        assert_eq!(checkouts[1].read_file("notes.txt"), "first\nlater\n");
    }
}

#[test]
fn a_move_back_to_a_committed_path_is_not_labelled() {
    let (_cluster, origin) = create_origin();
    origin.run_shell("seq 30 > a.txt; seq 41 70 > b.txt; git add .; git commit -qm lists");
    let histories = [
        ("mv a.txt c.txt", "true", "mv c.txt a.txt"),
        (
            "mv a.txt c.txt",
            "echo owner >> c.txt",
            "mv c.txt a.txt; sed -i '5a guest' a.txt",
        ),
        (
            "mv a.txt c.txt",
            "mv b.txt a.txt",
            "sed -i '5a guest' a.txt; mv c.txt d.txt; echo guest >> d.txt",
        ),
    ];
    for (index, (first, second, command)) in histories.into_iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        for owner_command in [first, second] {
            checkouts[0].run_shell(owner_command);
            sync_all(&checkouts);
        }
        checkouts[1].run_shell(&format!("sleep 0.05; {command}; sleep 0.05; git add -A"));
        let expected = read_files(&checkouts[1]);
        sync_all(&checkouts);
        // The move overwrites a received path.
        assert_hold(&checkouts[1], &checkouts[0], true);
        assert_eq!(read_files(&checkouts[0]), expected, "{command}");
    }
}

#[test]
fn a_move_over_a_file_or_a_change_of_mode_reaches_the_owner() {
    let (_cluster, origin) = create_origin();
    for (index, command) in ["mv new.py tax.py", "chmod +x new.py"].iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        // The received file is then newer than git's last change, and git has its content.
        checkouts[1].run_shell("seq 9 | git hash-object -w --stdin");
        checkouts[0].run_shell("seq 9 > new.py");
        sync_all(&checkouts);
        checkouts[1].run_shell(&format!("sleep 0.05; {command}; git status"));
        sync_all(&checkouts);
        assert_eq!(checkouts[1].get_branch(), "main", "{command}");
    }
}
