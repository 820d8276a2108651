//! A private file stays private until a local action admits it, and a tracked file is recorded.

use crate::fixture::{BINARY, Checkout, TAX_SOURCE};
use crate::git_rules::{PLAINTEXT, assert_not_stored, configure_cipher, list_recorded_paths};

/// Runs `setup`, commits and starts a thread. Then runs each of `steps`, followed by a scan.
fn run_steps(setup: &str, steps: &[&str]) -> Checkout {
    let checkout = Checkout::create_repository();
    configure_cipher(&checkout);
    let run_script = |script: &str| {
        checkout.run_shell(&format!(
            "cdg() {{ {BINARY} \"$@\"; }}; secret={PLAINTEXT}; {script}"
        ))
    };
    checkout.write_file("config/main.py", "import os\n");
    run_script(setup);
    checkout.commit_all();
    checkout.init_thread();
    for step in steps {
        run_script(step);
        checkout.run_cdg("status");
    }
    checkout
}

#[test]
fn an_ignored_file_that_git_no_longer_tracks_is_private() {
    for (setup, step) in [
        (
            "echo none > key",
            "git rm -q --cached key; echo key > .gitignore",
        ),
        (
            "echo key > .gitignore",
            "echo none > key; git add -f key; cdg status; git reset -q key",
        ),
        (
            "touch .gitignore",
            "echo none > key; sleep 0.1; cdg status; echo key >> .gitignore",
        ),
    ] {
        let checkout = run_steps(setup, &[step, "echo $secret > key"]);
        assert_not_stored(&checkout);
        checkout.run_cdg("add key");
        checkout.run_shell("echo new > key; touch other; git add other");
        assert_eq!(checkout.run_cdg("show HEAD:key"), "new\n");
    }
}

#[test]
fn rules_outside_a_sparse_checkout_and_in_included_configuration_apply() {
    for (setup, step) in [
        (
            "echo key > .gitignore",
            "git sparse-checkout set --no-cone /config/",
        ),
        (
            "echo key > ~/ignore; git config --global include.path work",
            "cdg status; git config --file ~/work core.excludesFile ~/ignore",
        ),
    ] {
        assert_not_stored(&run_steps(setup, &[step, "echo $secret > config/key"]));
    }
}

#[test]
fn a_file_that_loses_its_ignore_rule_stays_private_until_git_adds_it() {
    let setup = "printf '/config/key\\n/config/keys/\\n' > .gitignore; mkdir config/keys
                 echo $secret | tee config/key config/keys/first";
    for (step, path) in [
        (
            "cdg fork ../fork; echo '!key*' > ../fork/config/.gitignore; cdg merge fork",
            "config/keys/first",
        ),
        (
            "sed -i s/x/y/ config/key; git mv config settings",
            "settings/key",
        ),
        ("mv config/key renamed", "renamed"),
    ] {
        let checkout = run_steps(setup, &[step]);
        assert_not_stored(&checkout);
        checkout.run_cdg("init --thread shop/next");
        assert_not_stored(&checkout);
        checkout.run_git(&format!("add {path}"));
        assert!(
            checkout
                .run_cdg(&format!("show HEAD:{path}"))
                .contains(PLAINTEXT)
        );
    }
}

#[test]
fn an_older_untracked_file_stays_private_after_a_save_and_a_move() {
    let checkout = Checkout::create_repository();
    checkout.write_file("docs/notes", PLAINTEXT);
    checkout.init_thread();
    checkout.run_shell("sed -i s/x/y/ docs/notes; mv docs documentation");
    assert_not_stored(&checkout);
}

#[test]
fn a_file_that_loses_its_filter_is_not_recorded_in_clear_text() {
    let setup = "echo '/config/key filter=shift' > .gitattributes; echo $secret > config/key";
    for step in [
        ": > .gitattributes; echo more >> config/key",
        "echo more >> config/key; cdg status; : > .gitattributes; cdg init --thread shop/next",
        "git mv config settings",
        "git mv config/key renamed; echo more >> renamed",
        "mv config/key key; echo more >> key",
    ] {
        assert_not_stored(&run_steps(setup, &[step]));
    }
}

#[test]
fn the_backup_of_a_private_file_is_not_recorded() {
    let setup = "echo 'a.yml filter=shift' > .gitattributes; echo b.yml > .gitignore
                 echo key: $secret | tee a.yml b.yml";
    // A file that only resembles a temporary copy is recorded after 5 s.
    let step = "sed -i.bak s/$secret/new/ a.yml; sed -i-e s/$secret/new/ b.yml; sleep 5.1";
    assert_not_stored(&run_steps(setup, &[step]));
}

#[test]
fn a_fork_records_tracked_files_that_a_rule_matches() {
    let setup = "echo vendor > .gitignore; echo old | tee .env.test vendor; git add -f vendor";
    let step = "cdg fork ../fork; echo new | tee ../fork/.env.test ../fork/vendor; cdg merge fork";
    assert_eq!(
        run_steps(setup, &[step]).run_shell("cat .env.test vendor"),
        "new\nnew\n"
    );
}

#[test]
fn a_tracked_file_that_a_default_rule_matches_survives_a_move_and_a_restore() {
    for (steps, path) in [
        (&["git mv config settings"][..], "settings/.env.test"),
        (
            &["rm config/.env.test", "git restore config"],
            "config/.env.test",
        ),
    ] {
        let checkout = run_steps("echo test > config/.env.test", steps);
        assert_eq!(checkout.run_cdg(&format!("show HEAD:{path}")), "test\n");
    }
}

#[test]
fn a_recorded_file_may_move_to_the_path_of_an_older_untracked_file() {
    let checkout = Checkout::create_repository();
    checkout.write_file("core.py", PLAINTEXT);
    checkout.init_thread();
    checkout.rename_file("tax.py", "core.py");
    assert_eq!(checkout.run_cdg("show HEAD:core.py"), TAX_SOURCE);
    assert_eq!(checkout.get_blame("core.py:1:1")["author"], "git");
}

#[test]
fn a_git_entry_excludes_only_a_directory_without_tracked_files() {
    let steps = [
        "mkdir -p other/inner; touch other/inner/old",
        "git init -q config; git init -q other; touch config/new other/inner/new",
    ];
    assert_eq!(
        list_recorded_paths(&run_steps("", &steps)),
        ["config/main.py", "config/new", "other/inner/old", "tax.py"]
    );
}

#[test]
fn an_older_untracked_file_that_is_stashed_stays_private_in_the_next_thread() {
    let checkout = Checkout::create_repository();
    checkout.write_file("notes", PLAINTEXT);
    checkout.init_thread();
    checkout.run_git("stash -qu");
    checkout.run_cdg("init --thread shop/next");
    checkout.run_git("stash pop -q");
    assert_not_stored(&checkout);
}

#[test]
fn git_admits_a_file_that_a_safeguard_has_excluded() {
    let filter =
        "git branch plain; echo '/tax.py filter=shift' > .gitattributes; git add --renormalize .";
    for (setup, steps, path) in [
        (
            filter,
            &["git switch -q plain", "echo edit >> tax.py"][..],
            "tax.py",
        ),
        (
            "echo /run > .gitignore; echo '#!/bin/bash' > run",
            &["echo '#!/bin/sh' > run.sh; git add run.sh"],
            "run.sh",
        ),
    ] {
        let checkout = run_steps(setup, steps);
        assert_eq!(
            checkout.run_cdg(&format!("show HEAD:{path}")),
            checkout.read_file(path),
            "{steps:?}"
        );
    }
}

#[test]
fn git_admits_neither_other_private_files_nor_an_edit_of_a_filtered_file() {
    for (setup, steps) in [
        (
            "echo lib/ > .git/info/exclude; mkdir lib; touch lib/first; echo $secret > lib/key",
            &[
                ": > .git/info/exclude; touch other",
                "git add lib/first; sleep 0.02; sed -i s/x/y/ lib/key",
            ][..],
        ),
        (
            "echo '/key filter=shift' > .gitattributes; echo $secret > key",
            &[": > .gitattributes; git add .gitattributes; echo more >> key"],
        ),
        (
            "seq 100 > key",
            &[
                "echo '/key filter=shift' > .gitattributes; echo $secret >> key",
                "rm .gitattributes; echo more >> key; git add tax.py",
            ],
        ),
    ] {
        assert_not_stored(&run_steps(setup, steps));
    }
}

#[test]
fn a_partly_encrypted_file_that_loses_its_filter_is_not_recorded_in_clear_text() {
    let setup = "git config filter.values.clean \"sed s/$secret/ciphertext/\"
                 echo '/key filter=values' > .gitattributes; (seq 100; echo $secret) > key";
    let step = "sleep 0.05; sed -i 1d key; git add key; git rm -q .gitattributes";
    assert_not_stored(&run_steps(setup, &[step]));
}
