//! `cdg export git` onto commits that differ from the thread.

use crate::fixture::{Checkout, TAX_SOURCE};
use crate::holds::ANNOUNCEMENT_DELTA_COUNT;

/// Returns a repository that has the numbers 1 to 30 in `lines.txt`, and its clone with a thread.
fn create_clone(options: &str) -> [Checkout; 2] {
    let origin = Checkout::create_repository();
    origin.run_shell("seq 30 > lines.txt; git config uploadpack.allowFilter true");
    origin.commit_all();
    let checkout = origin.clone_repository("clone", &format!("--no-local {options}"));
    checkout.init_thread();
    [origin, checkout]
}

fn commit_script(checkout: &Checkout, script: &str) {
    checkout.run_shell(script);
    checkout.commit_all();
}

fn record_script(checkout: &Checkout, script: &str) {
    checkout.run_shell(script);
    checkout.run_cdg("status");
}

/// Exports to the branch `review`, which starts at the tip of `origin`.
#[track_caller]
fn assert_conflict(checkout: &Checkout, path: &str) {
    checkout.run_git("fetch -q origin main:review");
    let tip = checkout.run_git("rev-parse review");
    let output = checkout.run_failing("export git -b review");
    assert!(output.contains(&format!("{path} conflict")), "{output}");
    assert_eq!(checkout.run_git("rev-parse review"), tip);
}

/// Exports to the branch `review`, and returns the commit's `--numstat` and `--summary`.
#[track_caller]
fn export_changes(checkout: &Checkout) -> String {
    checkout.run_cdg("export git -b review");
    checkout.run_git("diff --no-renames --numstat --summary review~ review")
}

#[test]
fn a_new_file_conflicts_with_whatever_the_target_has_at_its_path() {
    let submodule = "git init -q deploy; git -C deploy commit -q --allow-empty -m empty";
    for (options, script, path) in [
        (
            "",
            "mkdir deploy; echo a > deploy/a; echo b > deploy.b",
            "deploy",
        ),
        ("", "echo a > deploy", "deploy/nested/a"),
        ("", submodule, "deploy"),
        ("", submodule, "deploy/a"),
        ("--filter=blob:none", "echo a > deploy", "deploy"),
    ] {
        let [origin, checkout] = create_clone(options);
        commit_script(&origin, script);
        checkout.write_file(path, "own\n");
        assert_conflict(&checkout, path);
    }
}

#[test]
fn an_export_replaces_a_file_by_a_directory_and_changes_the_case_of_a_name() {
    let [_, checkout] = create_clone("-c core.ignoreCase=true");
    checkout.run_shell("git mv tax.py Tax.py; rm lines.txt; mkdir lines.txt; echo a > lines.txt/a");
    export_changes(&checkout);
    assert_eq!(
        checkout.run_git("ls-tree -r --name-only review"),
        "Tax.py\nlines.txt/a\n"
    );
}

#[test]
fn an_edit_beside_a_reverted_commit_is_a_conflict() {
    for pull_count in [1, 2] {
        let [origin, checkout] = create_clone("");
        for _ in 0..pull_count {
            commit_script(&origin, "sed -i 10s/$/x/ lines.txt");
            record_script(&checkout, "git pull -q");
        }
        checkout.replace_text("lines.txt", "11", "own");
        origin.run_git("revert --no-edit HEAD");
        assert_conflict(&checkout, "lines.txt");
    }
}

#[test]
fn an_aborted_merge_is_not_exported() {
    let [origin, checkout] = create_clone("");
    commit_script(&origin, "sed -i 10s/$/x/ lines.txt; echo new > new.txt");
    record_script(&checkout, "git fetch -q origin main:review");
    record_script(&checkout, "git merge -q --no-ff --no-commit review");
    record_script(&checkout, "git merge --abort");
    record_script(&checkout, "echo own > own.txt");
    assert_eq!(
        export_changes(&checkout),
        "1\t0\town.txt\n create mode 100644 own.txt\n"
    );
}

#[test]
fn a_reset_that_discards_an_edit_and_a_commit_is_not_exported() {
    let [origin, checkout] = create_clone("");
    commit_script(&origin, "sed -i 20s/$/x/ lines.txt");
    for script in [
        "git fetch -q origin main:review; git cherry-pick -x review",
        "sed -i 5s/$/discarded/ lines.txt",
        "git reset -q --hard HEAD~",
        "sed -i s/7/9/ tax.py",
    ] {
        record_script(&checkout, script);
    }
    assert_eq!(export_changes(&checkout), "1\t1\ttax.py\n");
}

#[test]
fn amending_a_commit_of_the_target_is_exported() {
    for pull_script in ["true", "git pull -q"] {
        for has_export in [false, true] {
            let [origin, checkout] = create_clone("");
            commit_script(&origin, "seq 40 > lines.txt");
            record_script(&checkout, &format!("{pull_script}; git branch review"));
            if has_export {
                checkout.write_file("new.txt", "new\n");
                export_changes(&checkout);
            }
            for script in [
                "sed -i '$d' lines.txt",
                "git commit -qa --amend --no-edit",
                "sed -i 5s/$/x/ lines.txt",
                "git stash -q",
                "git stash pop -q",
            ] {
                record_script(&checkout, script);
            }
            assert_eq!(export_changes(&checkout), "1\t2\tlines.txt\n");
        }
    }
}

#[test]
fn deleting_the_work_of_an_exported_fork_is_exported() {
    let checkout = Checkout::create_thread();
    for name in ["first", "second"] {
        record_script(
            &checkout.create_fork(name),
            &format!("echo {name} > {name}.txt"),
        );
        checkout.run_cdg(&format!("export git {name} -b review"));
    }
    checkout.run_cdg("merge first");
    checkout.run_cdg("merge second");
    record_script(&checkout, "rm first.txt");
    assert_eq!(
        export_changes(&checkout),
        "0\t1\tfirst.txt\n delete mode 100644 first.txt\n"
    );
}

#[test]
fn moving_to_an_older_commit_is_not_exported() {
    for command in ["git switch -qc older HEAD~", "git reset -q --hard HEAD~"] {
        for has_export in [false, true] {
            let [_, checkout] = create_clone("");
            checkout.run_git("branch review");
            if has_export {
                checkout.write_file("new.txt", "new\n");
                export_changes(&checkout);
            }
            record_script(&checkout, command);
            checkout.replace_text("tax.py", "7", "9");
            assert_eq!(export_changes(&checkout), "1\t1\ttax.py\n");
        }
    }
}

#[test]
fn moving_to_an_unrelated_commit_is_a_conflict() {
    let [_, checkout] = create_clone("");
    record_script(
        &checkout,
        "git reset -q --hard $(git commit-tree -m unrelated HEAD~^{tree})",
    );
    assert_conflict(&checkout, "lines.txt");
}

#[test]
fn undoing_a_pulled_change_is_exported() {
    for has_export in [false, true] {
        let [origin, checkout] = create_clone("");
        commit_script(
            &origin,
            "echo pulled > pulled.txt; sed -i 10s/$/x/ lines.txt",
        );
        checkout.run_git("fetch -q origin main:review");
        if has_export {
            checkout.replace_text("lines.txt", "20", "own");
            export_changes(&checkout);
        }
        record_script(&checkout, "git pull -q --autostash");
        checkout.run_shell("rm pulled.txt; sed -i s/x// lines.txt");
        assert_eq!(
            export_changes(&checkout),
            "1\t1\tlines.txt\n0\t1\tpulled.txt\n delete mode 100644 pulled.txt\n"
        );
    }
}

#[test]
fn a_pulled_change_that_the_disk_cannot_show_is_not_reverted() {
    for options in ["--sparse", "-c core.symlinks=false", ""] {
        let [origin, checkout] = create_clone(options);
        checkout.run_git(&format!("config core.fileMode {}", !options.is_empty()));
        commit_script(
            &origin,
            "mkdir bin; echo true > bin/run; ln -s tax.py link; seq 31 > lines.txt; chmod +x bin/run lines.txt",
        );
        checkout.run_git("pull -q");
        checkout.replace_text("tax.py", "7", "9");
        assert_eq!(export_changes(&checkout), "1\t1\ttax.py\n", "{options}");
    }
}

#[test]
fn a_redaction_is_neither_a_conflict_nor_a_change() {
    let checkout = Checkout::create_repository();
    let secret_line = "KEY = 'Qm7xT2pLw9Rk4Zsß'\n";
    checkout.write_file("tax.py", [secret_line, TAX_SOURCE].concat());
    checkout.commit_all();
    checkout.init_thread();
    checkout.run_cdg("redact --thread-only --text Qm7xT2pLw9Rk4Zsß");
    checkout.replace_text("tax.py", "= 7", "= 9");
    export_changes(&checkout);
    let source = TAX_SOURCE.replace('7', "9");
    assert_eq!(
        checkout.run_git("show review:tax.py"),
        [secret_line, &source].concat()
    );
    checkout.write_file("tax.py", &source);
    for branch in ["review", "other"] {
        checkout.run_cdg(&format!("export git -b {branch}"));
        assert_eq!(checkout.run_git(&format!("show {branch}:tax.py")), source);
    }
}

#[test]
fn a_treeless_clone_records_and_exports_a_staged_edit() {
    let [_, checkout] = create_clone("--filter=tree:0");
    record_script(&checkout, "sed -i s/7/9/ tax.py; git add tax.py");
    checkout.assert_unexplained("tax.py:1:8");
    assert_eq!(export_changes(&checkout), "1\t1\ttax.py\n");
}

#[test]
fn a_file_that_a_partial_import_lacks_is_recorded_only_when_it_changes() {
    let (_cluster, origin) = crate::owners::create_origin();
    commit_script(
        &origin,
        "git config uploadpack.allowFilter true; mkdir other; seq 30 > other/lines.txt",
    );
    let owner = origin.clone_repository("owner", "--no-local --sparse --filter=blob:none");
    owner.init_thread();
    owner.run_cdg("sync");
    let guest = origin.clone_repository("guest", "");
    guest.run_cdg("clone shop/tax .");
    assert_eq!(
        guest.get_delta_count(),
        owner.get_delta_count() + ANNOUNCEMENT_DELTA_COUNT
    );
    guest.replace_text("other/lines.txt", "20", "own");
    assert_eq!(export_changes(&guest), "1\t1\tother/lines.txt\n");
}

/// Exports three times, and returns a checkout whose branch `review` is the result of `script`.
fn apply_exports(script: &str) -> Checkout {
    let [_, checkout] = create_clone("");
    for edit in [
        "sed -i 1s/$/a/ lines.txt",
        "sed -i 20s/$/b/ lines.txt",
        "echo c > c",
    ] {
        checkout.run_shell(edit);
        checkout.run_cdg("export git -b exports");
    }
    checkout.run_shell(&format!(
        "git worktree add -q -b review ../review; cd ../review; {script}; git switch -q --detach"
    ));
    checkout
}

#[test]
fn an_export_adds_what_a_cherry_pick_of_later_exports_lacks() {
    for commits in [
        "exports",
        "exports~",
        "exports~ exports",
        "exports~2 exports",
    ] {
        let checkout = apply_exports(&format!("git cherry-pick {commits}"));
        export_changes(&checkout);
        assert_eq!(checkout.run_git("diff exports review"), "", "{commits}");
    }
}

#[test]
fn a_squash_of_exports_keeps_the_changes_of_its_reviewer() {
    for edit in [
        "true",
        "sed -i 1s/a// lines.txt",
        "sed -i 1s/a/x/ lines.txt",
    ] {
        let checkout = apply_exports(&format!(
            "git merge -q --squash exports; {edit}; git commit -qaC exports"
        ));
        checkout.replace_text("lines.txt", "20b", "20c");
        assert_eq!(export_changes(&checkout), "1\t1\tlines.txt\n", "{edit}");
    }
}

#[test]
fn an_export_that_a_rebase_has_dropped_stays_dropped() {
    let checkout = apply_exports("git switch -q exports; git rebase -q --onto HEAD~3 HEAD~2");
    checkout.write_file("c", "d\n");
    checkout.run_cdg("export git -b exports");
    assert_eq!(
        checkout.run_git("diff --numstat exports~ exports"),
        "1\t1\tc\n"
    );
}

#[test]
fn an_export_has_the_configured_author_and_signature() {
    if crate::fixture::skip_without("command -v ssh-keygen") {
        return;
    }
    let checkout = Checkout::create_thread();
    checkout.run_shell(
        "ssh-keygen -q -t ed25519 -N '' -f ../key; echo \"* $(cat ../key.pub)\" > ../signers
        git config gpg.format ssh; git config gpg.ssh.allowedSignersFile ../signers
        git config commit.gpgSign yes; git config user.signingKey ../missing
        git config author.email author@example.com; git config committer.email joelle@example.com
        git config i18n.commitEncoding latin1",
    );
    checkout.replace_text("tax.py", "7", "8");
    let references = checkout.run_git("for-each-ref");
    assert!(
        checkout
            .run_failing("export git -b review")
            .contains("missing")
    );
    assert_eq!(checkout.run_git("for-each-ref"), references);

    checkout.run_git("config user.signingKey ../key");
    checkout.run_cdg("export git -b review -m Größe");
    checkout.run_git("verify-commit review");
    let description = checkout.run_git("log -1 --encoding=UTF-8 --format=%ae,%ce,%s review");
    assert_eq!(
        description.trim(),
        "author@example.com,joelle@example.com,Größe"
    );
    assert_eq!(checkout.run_git("for-each-ref").lines().count(), 2);
}
