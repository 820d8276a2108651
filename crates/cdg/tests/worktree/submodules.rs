//! The files of a submodule are files of the thread, under the submodule's own rules.

use cdg_testkit::Cluster;
use serde_json::json;

use crate::fixture::{Checkout, THREAD};
use crate::git_rules::{PLAINTEXT, assert_not_stored, configure_cipher, list_recorded_paths};
use crate::owners::{create_origin, sync_all};

/// Returns a repository with the submodule `library`, which has the submodule `library/inner`.
fn create_superproject() -> (Cluster, Checkout) {
    let (cluster, origin) = create_origin();
    origin.run_shell(
        "git config --global protocol.file.allow always
         git init -q ../inner; cd ../inner; echo inner > a.txt; git add .; git commit -qm inner
         git init -q ../library; cd ../library; seq 5 > a.txt; echo '*.log' > .gitignore
         git submodule add -q $HOME/inner; git add .; git commit -qm first
         git switch -qc next; echo next >> a.txt; git commit -qam next; git switch -q -
         cd ../shop; git submodule add -q $HOME/library; git commit -qm library
         git submodule update -q --init --recursive",
    );
    (cluster, origin)
}

fn create_pair(origin: &Checkout, guest_options: &str) -> [Checkout; 2] {
    let owner = origin.clone_repository("owner", "--recurse-submodules");
    let guest = origin.clone_repository("guest", guest_options);
    assert_eq!(owner.init_thread()["changed_count"], 0);
    owner.run_cdg("sync");
    guest.run_cdg(&format!("clone {THREAD} ."));
    [owner, guest]
}

#[test]
fn edits_in_submodules_reach_checkouts_clones_and_forks_with_their_causes() {
    let (_cluster, origin) = create_superproject();
    let checkouts = create_pair(&origin, "--recurse-submodules");
    let [owner, guest] = &checkouts;
    let agent = owner.start_agent("claude");
    agent.run_edit("t1", "library/a.txt", "3", "three");
    agent.run_shell("t2", "echo new > library/inner/new.txt");
    sync_all(&checkouts);
    for checkout in [
        guest,
        &owner.clone_thread("plain"),
        &owner.create_fork("fork"),
    ] {
        assert_eq!(checkout.read_file("library/a.txt"), "1\n2\nthree\n4\n5\n");
        assert_eq!(checkout.read_file("library/inner/a.txt"), "inner\n");
        assert_eq!(checkout.read_file("library/inner/new.txt"), "new\n");
        let status = checkout.run_json("status");
        assert_eq!(status["unrecorded_files"], json!([]));
    }
    assert_eq!(guest.list_causes("library/a.txt:3:1"), ["tool: Edit"]);
    assert!(
        guest
            .run_cdg("blame library/inner/new.txt:1")
            .contains("echo new")
    );
    assert_eq!(owner.run_json("status")["warnings"], json!([]));
}

#[test]
fn the_rules_of_a_submodule_keep_its_private_files_out() {
    let (_cluster, origin) = create_superproject();
    configure_cipher(&origin.get_sibling("shop/library"));
    origin.run_shell(&format!(
        "cd library; echo local.key > $(git rev-parse --git-path info/exclude)
         echo 'vault filter=shift' > .gitattributes; echo first > vault; git add .; git commit -qm vault
         git update-index --skip-worktree a.txt; echo {PLAINTEXT} > older.txt"
    ));
    origin.init_thread();
    let script = format!(
        "cd library; for name in local.key debug.log vault a.txt; do echo {PLAINTEXT} > $name; done; cdg status"
    );
    origin.run_steps(&script);
    assert_eq!(origin.run_cdg("show HEAD:library/vault"), "txpsegjti\n");
    let fork = origin.create_fork("fork");
    assert_eq!(fork.read_file("library/vault"), format!("{PLAINTEXT}\n"));
    fork.run_steps(&script.replace("> $name", ">> $name"));
    assert_not_stored(&origin);
}

#[test]
fn git_commands_in_the_submodule_of_a_guest_change_no_other_checkout() {
    for command in [
        "git -C library switch -q next",
        "git -C library checkout -q .",
        "git -C library stash -q",
        "git submodule deinit -q -f library",
    ] {
        let (_cluster, origin) = create_superproject();
        let checkouts = create_pair(&origin, "--recurse-submodules");
        let [owner, guest] = &checkouts;
        owner.write_file("library/inner/a.txt", "edit\n");
        owner.write_file("library/.gitignore", "*.log\n*.out\n");
        sync_all(&checkouts);
        guest.run_shell(command);
        sync_all(&checkouts);
        let files = owner.run_shell("cd library; cat a.txt .gitignore inner/a.txt");
        assert_eq!(
            files.trim(),
            "1\n2\n3\n4\n5\n*.log\n*.out\nedit",
            "{command}"
        );
    }
}

#[test]
fn a_checkout_in_the_submodule_of_the_owner_is_a_change_by_git() {
    let (_cluster, origin) = create_superproject();
    origin.init_thread();
    let command = "git -C library switch -q next; echo edit >> library/a.txt";
    origin.start_agent("claude").run_shell("t1", command);
    assert_ne!(origin.list_causes("library/a.txt:6:1"), ["tool: Bash"]);
    assert_eq!(origin.list_causes("library/a.txt:7:1"), ["tool: Bash"]);
}

#[test]
fn an_edit_waits_until_its_submodule_is_checked_out() {
    let (_cluster, origin) = create_superproject();
    let checkouts = create_pair(&origin, "");
    let [owner, guest] = &checkouts;
    owner.write_file("library/a.txt", "edit\n");
    owner.run_cdg("sync");
    let output = guest.run_steps("cdg sync 2>&1 || true");
    assert!(output.contains("git submodule update --init"), "{output}");
    guest.run_git("submodule update -q --init --recursive");
    sync_all(&checkouts);
    for checkout in &checkouts {
        assert_eq!(checkout.read_file("library/a.txt"), "edit\n");
        assert_eq!(checkout.read_file("library/inner/a.txt"), "inner\n");
        assert_eq!(checkout.get_branch(), "main");
        assert!(checkout.list_holds().is_empty());
    }
}

#[test]
fn a_submodule_that_is_checked_out_again_gets_the_files_that_its_commit_lacks() {
    for actor_index in [0, 1] {
        let (_cluster, origin) = create_superproject();
        let checkouts = create_pair(&origin, "--recurse-submodules");
        let (actor, other) = (&checkouts[actor_index], &checkouts[1 - actor_index]);
        other.write_file("library/inner/new.txt", "new\n");
        sync_all(&checkouts);
        actor.run_steps("git submodule deinit -q -f library; cdg sync");
        actor.run_git("submodule update -q --init --recursive");
        sync_all(&checkouts);
        for checkout in &checkouts {
            assert_eq!(checkout.read_file("library/inner/new.txt"), "new\n");
        }
        actor.run_shell("rm library/inner/new.txt");
        sync_all(&checkouts);
        // The removal of a teammate's file is held, and no checkout writes the file again.
        assert!(!actor.root.join("library/inner/new.txt").exists());
        assert_eq!(actor.list_holds().len(), 1);
    }
}

#[test]
fn a_worktree_without_its_submodules_removes_none_of_their_files() {
    let (_cluster, origin) = create_superproject();
    origin.init_thread();
    origin.run_steps(
        "echo edit >> library/a.txt; cdg status; git worktree add -q .claude/worktrees/task",
    );
    let worktree = origin.get_sibling("shop/.claude/worktrees/task");
    worktree
        .start_agent("claude")
        .run_edit("t1", "tax.py", "7", "9");
    origin.run_cdg(&format!("merge {}", worktree.get_branch()));
    assert!(origin.read_file("tax.py").contains('9'));
    assert!(origin.read_file("library/a.txt").ends_with("5\nedit\n"));
    assert_eq!(origin.read_file("library/inner/a.txt"), "inner\n");
}

#[test]
fn a_submodule_that_git_ignores_or_that_has_its_own_thread_is_not_recorded() {
    for script in [
        "git config submodule.library.ignore dirty",
        "cd library; cdg init --thread shop/library",
    ] {
        let (_cluster, origin) = create_superproject();
        origin.run_steps(script);
        origin.init_thread();
        origin
            .run_steps("echo edit >> library/a.txt; echo new > library/inner/new.txt; cdg status");
        let paths = list_recorded_paths(&origin);
        assert_eq!(paths, [".gitmodules", "notes.txt", "tax.py"], "{script}");
    }
}

#[test]
fn a_submodule_that_leaves_the_index_is_listed_until_it_returns() {
    for (leave_command, return_command) in [
        ("git rm -q --cached library", "git reset -q"),
        ("git switch -qc older HEAD~1", "git switch -q main"),
    ] {
        let (_cluster, origin) = create_superproject();
        origin.run_shell("git -C library update-index --skip-worktree a.txt");
        origin.init_thread();
        let fork = origin.create_fork("fork");
        let script = format!("echo {PLAINTEXT} >> library/a.txt; echo edit >> library/inner/a.txt");
        origin.run_steps(&format!(
            "{leave_command}; {script}; ! cdg add library/a.txt"
        ));
        let status = origin.run_json("status");
        assert_eq!(status["unrecorded_files"][0]["path"], "library", "{status}");
        assert_eq!(origin.run_cdg("show HEAD:library/inner/a.txt"), "inner\n");
        fork.run_steps(&format!("{script}; cdg status"));
        assert_eq!(
            fork.run_cdg("show HEAD:library/inner/a.txt"),
            "inner\nedit\n"
        );
        origin.run_steps(&format!("{return_command}; cdg status"));
        assert_eq!(origin.read_file("library/inner/a.txt"), "inner\nedit\n");
        assert_eq!(
            origin.run_cdg("show HEAD:library/inner/a.txt"),
            "inner\nedit\n"
        );
        assert_not_stored(&origin);
    }
}

#[test]
fn the_files_of_a_removed_submodule_are_recorded_as_removed() {
    let (_cluster, origin) = create_superproject();
    origin.init_thread();
    origin.run_steps("git rm -qf library; git commit -qm remove; cdg status");
    let paths = list_recorded_paths(&origin);
    assert_eq!(paths, [".gitmodules", "notes.txt", "tax.py"]);
}

#[test]
fn the_files_of_an_absent_submodule_are_removed_when_git_no_longer_has_it() {
    let (_cluster, origin) = create_superproject();
    origin.init_thread();
    let has_file = |path: &str| list_recorded_paths(&origin).contains(&path.to_owned());
    origin.run_steps("git -C library submodule deinit -q inner; cdg status");
    assert!(has_file("library/inner/a.txt"));
    origin.run_steps("git -C library rm -q inner; cdg sync");
    assert!(!has_file("library/inner/a.txt") && !origin.root.join("library/inner").exists());
    origin.run_steps(
        "git submodule deinit -q -f library; cdg status
         echo '<<<<<<<' >> .gitmodules; git add .gitmodules; cdg status",
    );
    assert!(has_file("library/a.txt"));
    origin.run_steps("git checkout -q HEAD .gitmodules; git rm -q library; cdg status");
    assert_eq!(
        list_recorded_paths(&origin),
        [".gitmodules", "notes.txt", "tax.py"]
    );
}

#[test]
fn a_guest_at_a_commit_without_its_absent_submodule_removes_no_file_of_the_owner() {
    for (command, return_command) in [
        ("git switch -q --detach HEAD~1", "git switch -q -"),
        (
            "git reset -q --hard HEAD~1",
            "git reset -q --hard origin/main",
        ),
    ] {
        let (_cluster, origin) = create_superproject();
        let checkouts = create_pair(&origin, "");
        let [owner, guest] = &checkouts;
        for command in [command, return_command] {
            guest.run_shell(command);
            sync_all(&checkouts);
            assert_eq!(
                owner.read_file("library/inner/a.txt"),
                "inner\n",
                "{command}"
            );
            assert!(guest.list_holds().is_empty(), "{command}");
        }
    }
}

#[test]
fn an_absent_submodule_that_leaves_with_head_is_listed_until_it_returns_or_is_added() {
    let (_cluster, origin) = create_superproject();
    origin.init_thread();
    origin.run_steps("git submodule deinit -q -f library; cdg status; git switch -qc older HEAD~1");
    let status = origin.run_json("status");
    assert_eq!(status["unrecorded_files"][0]["path"], "library", "{status}");
    origin.run_git("switch -q main");
    assert_eq!(origin.run_json("status")["unrecorded_files"], json!([]));
    assert_eq!(origin.run_cdg("show HEAD:library/inner/a.txt"), "inner\n");
    origin.run_steps("git switch -q older; cdg status; cdg add library");
    assert_eq!(list_recorded_paths(&origin), ["notes.txt", "tax.py"]);
    assert_eq!(origin.run_json("status")["unrecorded_files"], json!([]));
}

#[test]
fn an_ignore_setting_stays_in_force_until_the_configuration_resets_it() {
    let (_cluster, origin) = create_superproject();
    origin.run_shell(
        "for value in none dirty; do
           git config -f .gitmodules submodule.library.ignore $value; git commit -qam $value
         done",
    );
    origin.init_thread();
    origin.run_steps(
        "git switch -qc older HEAD~1; echo edit | tee -a notes.txt >> library/a.txt; cdg status",
    );
    let paths = list_recorded_paths(&origin);
    assert_eq!(paths, [".gitmodules", "notes.txt", "tax.py"]);
    origin.run_steps("git config submodule.library.ignore none; cdg status");
    assert!(
        origin
            .run_cdg("show HEAD:library/a.txt")
            .ends_with("edit\n")
    );
}

#[test]
fn a_fork_follows_a_later_exclusion_of_a_submodule() {
    for script in [
        "git config submodule.library.ignore dirty",
        "cd library; cdg init --thread shop/library",
    ] {
        let (_cluster, origin) = create_superproject();
        origin.init_thread();
        let fork = origin.create_fork("fork");
        origin.run_steps(script);
        fork.start_agent("claude")
            .run_edit("t1", "library/a.txt", "3", PLAINTEXT);
        fork.run_steps(&format!("echo {PLAINTEXT} > library/inner/new.txt"));
        let status = fork.run_json("status");
        assert_eq!(status["unrecorded_files"][0]["path"], "library", "{status}");
        assert_eq!(fork.run_cdg("show HEAD:library/a.txt"), "1\n2\n3\n4\n5\n");
        assert_not_stored(&origin);
    }
}

#[test]
fn an_export_names_the_files_of_submodules_that_it_omits() {
    let (_cluster, origin) = create_superproject();
    origin.init_thread();
    let output = origin
        .run_steps("echo edit | tee -a library/a.txt >> notes.txt; cdg export git -b work 2>&1");
    assert!(
        output.contains("\"library/a.txt\" is not exported"),
        "{output}"
    );
    assert_eq!(
        origin.run_git("diff --name-only main work").trim(),
        "notes.txt"
    );
}

#[test]
fn a_submodule_that_is_added_later_is_recorded_and_its_stash_is_kept() {
    let (_cluster, origin) = create_superproject();
    origin.init_thread();
    origin.run_git("submodule add -q ../inner added");
    assert_eq!(origin.run_cdg("show HEAD:added/a.txt"), "inner\n");
    origin.run_shell("cd added; echo stashed >> a.txt; git stash -q");
    let stash = origin.run_git("-C added rev-parse stash");
    let text = origin.run_cdg(&format!("show stash/{stash:.10}:added/a.txt"));
    assert_eq!(text, "inner\nstashed\n");
}
