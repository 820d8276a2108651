//! Files whose form on disk differs from the one that git commits.

use crate::fixture::{Checkout, TAX_SOURCE, skip_without};
use crate::git_rules::configure_cipher;
use crate::holds::resolve_holds;

/// Returns a thread whose commit has the LFS file `model.dat`.
fn create_lfs_thread() -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.run_shell("git lfs install --local; git lfs track '*.dat'; echo base > model.dat");
    checkout.commit_all();
    checkout.init_thread();
    checkout
}

/// Saves a file as a client without filters would.
fn create_remote_file(checkout: &Checkout, path: &str, text: &str) {
    let mode = cdg_delta::FileMode::Regular;
    (checkout.open_replica())
        .write_at(None, |transaction| {
            transaction.create_file(path, text, mode)
        })
        .unwrap();
}

#[test]
fn an_exported_lfs_file_does_not_depend_on_the_file_on_disk() {
    if skip_without("git lfs version") {
        return;
    }
    let (checkout, text) = (create_lfs_thread(), "row\n".repeat(2000));
    checkout.create_fork("fork").write_file("model.dat", &text);
    checkout.get_sibling("fork").run_cdg("status");
    checkout.run_cdg("export git fork -b pointer");
    assert_eq!(
        checkout.run_git("cat-file --filters pointer:model.dat"),
        text
    );

    let other = checkout.clone_repository("other", "");
    other.run_shell("git lfs install --local; echo short > new.dat");
    create_remote_file(&checkout, "new.dat", &text);
    checkout.run_cdg("export git -b content --repository ../other");
    assert!(
        other
            .run_git("show content:new.dat")
            .ends_with("size 8000\n")
    );
    assert_eq!(other.run_git("cat-file --filters content:new.dat"), text);
}

#[test]
fn a_recorded_lfs_version_survives_pruning() {
    if skip_without("git lfs version") {
        return;
    }
    let checkout = create_lfs_thread();
    checkout.write_file("model.dat", "first\n");
    let version = checkout.run_json("status")["version"][0].clone();
    checkout.write_file("model.dat", "second\n");
    checkout.commit_all();
    checkout.run_git("lfs prune");
    checkout.run_cdg(&format!(
        "restore --source {} model.dat",
        version.as_str().unwrap()
    ));
    assert_eq!(checkout.read_file("model.dat"), "first\n");
}

#[test]
fn concurrent_writes_of_an_lfs_file_keep_one_side() {
    if skip_without("git lfs version") {
        return;
    }
    let checkout = create_lfs_thread();
    checkout
        .create_fork("fork")
        .write_file("model.dat", "fork\n");
    checkout.write_file("model.dat", "parent\n");
    assert!(checkout.run_failing("merge fork").contains("CONFLICT"));
    let text = checkout.read_file("model.dat");
    assert!(["fork\n", "parent\n"].contains(&&*text), "{text}");
}

#[test]
fn a_file_that_was_committed_with_crlf_keeps_it() {
    for script in [
        "git config core.autocrlf input",
        "echo '* text=auto' > .git/info/attributes",
    ] {
        let (checkout, text) = (
            Checkout::create_repository(),
            TAX_SOURCE.replace('\n', "\r\n"),
        );
        checkout.write_file("tax.py", &text);
        checkout.commit_all();
        checkout.run_shell(script);
        checkout.init_thread();
        checkout
            .create_fork("fork")
            .replace_text("tax.py", "7", "9");
        checkout.run_cdg("merge fork");
        checkout.run_cdg("export git -b review");
        assert_eq!(checkout.read_file("tax.py"), text.replace('7', "9"));
        assert_eq!(
            checkout.run_git("show review:tax.py"),
            text.replace('7', "9")
        );
    }
}

#[test]
fn attributes_outside_a_sparse_checkout_select_the_smudge_filter() {
    let checkout = Checkout::create_repository();
    configure_cipher(&checkout);
    checkout.write_file(".gitattributes", "*.key filter=shift\n");
    checkout.write_file("keys/a.key", "first\n");
    checkout.commit_all();
    checkout.run_git("sparse-checkout set --no-cone /keys/");
    checkout.init_thread();
    checkout
        .create_fork("fork")
        .write_file("keys/a.key", "second\n");
    checkout.run_cdg("merge fork");
    assert_eq!(checkout.read_file("keys/a.key"), "second\n");
}

#[test]
fn an_export_runs_a_filter_from_the_working_tree_and_fails_with_it() {
    let checkout = Checkout::create_repository();
    checkout.run_shell(
        "mkdir keys; echo 'tr a-z A-Z' > keys/clean.sh; echo '*.key filter=upper' > keys/.gitattributes
        git config filter.upper.clean false",
    );
    checkout.commit_all();
    checkout.init_thread();
    create_remote_file(&checkout, "keys/a.key", "text\n");
    assert!(
        checkout
            .run_failing("export git -b review")
            .contains("cannot convert")
    );
    checkout.run_shell("git config filter.upper.clean 'sh keys/clean.sh'");
    checkout.run_cdg("export git -b review");
    assert_eq!(checkout.run_git("show review:keys/a.key"), "TEXT\n");
}

#[test]
fn a_filter_has_the_environment_of_a_git_command() {
    let checkout = Checkout::create_thread();
    checkout.run_shell(
        "echo '*.big filter=store' > .git/info/attributes
        git config filter.store.clean 'git hash-object -w --stdin; echo flush=$GIT_FLUSH'",
    );
    checkout.write_file("a.big", "content\n");
    let stored = checkout.run_cdg("show HEAD:a.big");
    let (object, variables) = stored.split_once('\n').unwrap();
    assert_eq!(variables, "flush=\n");
    assert_eq!(
        checkout.run_git(&format!("cat-file blob {object}")),
        "content\n"
    );
}

#[test]
fn a_moved_file_takes_its_mode_from_the_index_if_the_disk_has_none() {
    let checkout = Checkout::create_repository();
    checkout.run_shell("chmod +x tax.py; git commit -qam mode; git config core.fileMode false");
    checkout.init_thread();
    checkout.run_git("mv tax.py moved.py");
    checkout.create_fork("fork").run_shell("test -x moved.py");
}

#[test]
fn both_sides_of_a_path_collision_keep_their_filter() {
    let checkout = Checkout::create_repository();
    configure_cipher(&checkout);
    checkout.write_file(".gitattributes", "*.key filter=shift\n");
    checkout.commit_all();
    checkout.init_thread();
    checkout
        .create_fork("fork")
        .write_file("[a] b.key", "fork\n");
    checkout.write_file("[a] b.key", "parent\n");
    assert!(
        checkout
            .run_failing("merge fork")
            .contains("path collision")
    );
    assert_eq!(checkout.run_shell("sort *.key*"), "fork\nparent\n");
    checkout.run_shell("git add -A; ! git grep --cached -e fork -e parent");
    let expected = checkout.run_shell("cat *.key~*; mv *.key~* *.key");
    resolve_holds(&checkout, true);
    assert_eq!(
        checkout.create_fork("result").read_file("[a] b.key"),
        expected
    );
}
