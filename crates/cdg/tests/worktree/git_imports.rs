//! What git does to a checkout.

use serde_json::json;

use crate::fixture::{Checkout, TAX_SOURCE};

fn describe_import(commit: &str) -> [String; 1] {
    [format!(
        "system: Imported from git commit {}.",
        commit.trim()
    )]
}

#[test]
fn init_leaves_git_status_clean_and_survives_git_clean() {
    let checkout = Checkout::create_thread();
    checkout.run_cdg("hook install");
    assert_eq!(checkout.run_git("status --porcelain"), "");
    checkout.run_git("clean -xffd");
    assert_eq!(
        checkout.list_causes("tax.py:1:1"),
        describe_import(&checkout.run_git("rev-parse HEAD"))
    );

    let delta_count = checkout.get_delta_count();
    assert_eq!(checkout.init_thread()["is_new"], false);
    assert_eq!(checkout.get_delta_count(), delta_count);
}

#[test]
fn init_works_in_linked_sparse_and_unborn_checkouts() {
    let checkout = Checkout::create_repository();
    checkout.write_file("docs/guide.md", "guide\n");
    checkout.commit_all();
    checkout.run_git("worktree add -q ../linked");
    let sparse = checkout.clone_repository("sparse", "--sparse");
    for other in [checkout.get_sibling("linked"), sparse] {
        assert_eq!(other.init_thread()["changed_count"], 0);
        assert_eq!(other.run_cdg("show HEAD:docs/guide.md"), "guide\n");
    }

    let unborn = checkout.get_sibling("unborn");
    unborn.write_file("a.txt", "a\n");
    assert!(
        unborn
            .run_failing("init --thread a/b")
            .contains("not in a git checkout")
    );
    unborn.run_git("init -q");
    unborn.init_thread();
    unborn.run_git("add a.txt");
    unborn.assert_unexplained("a.txt:1:1");
}

#[test]
fn a_pull_or_checkout_is_an_import() {
    let upstream = Checkout::create_repository();
    let checkout = upstream.clone_repository("laptop", "");
    checkout.init_thread();
    upstream.replace_text("tax.py", "7", "8");
    upstream.write_file("new.py", "pass\n");
    let commit = upstream.commit_all();

    let agent = checkout.start_agent("claude");
    agent.run_shell("t1", "git pull -q && echo done >> tax.py");
    assert_eq!(checkout.list_causes("tax.py:1:8"), describe_import(&commit));
    assert_eq!(checkout.get_blame("new.py:1:1")["author"], "git");
    assert_eq!(checkout.list_causes("tax.py:5:1"), ["tool: Bash"]);

    checkout.run_git("checkout -qf HEAD~");
    let commit = checkout.run_git("rev-parse HEAD");
    assert_eq!(checkout.list_causes("tax.py:1:8"), describe_import(&commit));

    agent.run_edit("t2", "tax.py", "7", "9");
    checkout.run_git("restore tax.py");
    assert_eq!(checkout.list_causes("tax.py:1:8"), describe_import(&commit));
}

#[test]
fn the_watcher_records_a_checkout_as_an_import() {
    let checkout = Checkout::create_repository();
    checkout.replace_text("tax.py", "7", "8");
    checkout.commit_all();
    checkout.init_thread();
    let watcher = checkout.start_watcher();
    checkout.run_git("checkout -q HEAD~");
    watcher.wait_for_event("recorded");
    assert_eq!(
        checkout.list_causes("tax.py:1:8"),
        describe_import(&checkout.run_git("rev-parse HEAD"))
    );
}

#[test]
fn a_commit_is_not_an_import() {
    let checkout = Checkout::create_thread();
    checkout
        .start_agent("claude")
        .run_shell("t1", "echo added >> tax.py && git commit -qam edit");
    checkout.replace_text("tax.py", "7", "9");
    checkout.commit_all();
    assert_eq!(checkout.list_causes("tax.py:5:1"), ["tool: Bash"]);
    checkout.assert_unexplained("tax.py:1:8");
}

#[test]
fn an_autocrlf_checkout_stores_lf_and_keeps_crlf_on_disk() {
    let upstream = Checkout::create_repository();
    let checkout = upstream.clone_repository("windows", "-c core.autocrlf=true");
    assert_eq!(checkout.init_thread()["changed_count"], 0);
    assert_eq!(checkout.run_json("diff")["files"], json!([]));

    upstream.write_file("new.py", "pass\n");
    upstream.commit_all();
    checkout.run_git("pull -q");
    assert_eq!(checkout.run_cdg("show HEAD:new.py"), "pass\n");

    checkout
        .create_fork("unix")
        .replace_text("tax.py", "7", "8\nLIMIT = 1");
    checkout.run_cdg("merge unix");
    let expected = TAX_SOURCE.replace('7', "8\nLIMIT = 1");
    assert_eq!(checkout.read_file("tax.py"), expected.replace('\n', "\r\n"));
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), expected);
}
