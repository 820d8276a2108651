//! Ignored files and credentials stay out of the store.

mod erasure;
mod extent;
mod holds;
mod quarantine;

use std::fs;

use cdg_testkit::search_files;
use serde_json::json;

use crate::fixture::Checkout;

const SECRET: &str = "correct-horse-battery";

#[track_caller]
fn assert_not_stored(checkout: &Checkout, secret: &str) {
    assert!(search_files(&checkout.root.join(".git/cdg"), &[secret]).is_empty());
    assert!(
        checkout
            .open_replica()
            .read()
            .unwrap()
            .locate_text(secret)
            .unwrap()
            .is_empty()
    );
}

#[test]
fn ignored_files_stay_out_after_checking_out_a_commit_from_before_the_rule() {
    let checkout = Checkout::create_repository();
    checkout.write_file(".gitignore", ".env\nsecrets.yaml\n/keys/\n");
    checkout.write_file("config/.gitignore", "local.ini\n");
    checkout.commit_all();
    checkout.init_thread();
    for path in [".env", "secrets.yaml", "keys/server", "config/local.ini"] {
        checkout.write_file(path, SECRET);
    }
    checkout.run_git("checkout -q HEAD~");
    assert_not_stored(&checkout, SECRET);
    checkout.run_cdg("init --thread shop/second");
    assert_not_stored(&checkout, SECRET);

    assert!(
        checkout
            .run_failing("blame secrets.yaml:1:1")
            .contains("cdg add")
    );
    assert_eq!(
        checkout.run_json("add keys/server")["paths"],
        json!(["keys/server"])
    );
    checkout.write_file("keys/other", "sibling of a forced file");
    assert_not_stored(&checkout, "sibling of a forced file");
    for path in ["config/new/local.ini", "new/secrets.yaml"] {
        checkout.write_file(path, "later file");
    }
    assert_not_stored(&checkout, "later file");
    // The other two files predate the second thread.
    let expected = json!(["config/new/local.ini", "keys/other", "new/secrets.yaml"]);
    assert_eq!(
        checkout.run_json("add --reset-ignore-rules")["paths"],
        expected
    );
}

#[test]
fn tool_calls_do_not_leak_the_content_of_ignored_files() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    let write = agent.with_call(
        "t1",
        "Write",
        json!({ "file_path": ".env", "content": SECRET }),
    );
    write.run_call(|| checkout.write_file(".env", SECRET));
    let read = agent.with_call("t2", "Read", json!({ "file_path": ".env" }));
    read.with_field("tool_response", json!({ "content": SECRET }))
        .run_call(|| {});
    agent.run_shell("t3", &format!("echo {SECRET} >> .env"));
    assert_not_stored(&checkout, SECRET);
    assert!(checkout.run_cdg("log").contains("Input omitted: .env"));
}

#[test]
fn credentials_in_messages_are_masked_before_they_are_saved() {
    let checkout = Checkout::create_thread();
    let token = format!("ghp_{}", "a1B2".repeat(9));
    let agent = checkout.start_agent("claude");
    agent.submit_prompt(&format!("Deploy with {token} today"));
    agent.run_shell("t1", &format!(": {token}"));
    agent
        .with_field("last_assistant_message", token.clone())
        .send_event("Stop");
    assert_not_stored(&checkout, &token);
    assert!(
        checkout
            .run_cdg("log")
            .contains("Deploy with [masked] today")
    );
}

#[test]
fn redacted_text_on_disk_is_not_recorded_again() {
    let checkout = Checkout::create_thread();
    checkout.write_file("config.py", format!("KEY = '{SECRET}'\nPORT = 1\n"));
    let mut remote = checkout.open_replica();
    let redaction = remote.read().unwrap().locate_text(SECRET).unwrap();
    remote
        .write(|transaction| transaction.redact(redaction.clone()))
        .unwrap();

    checkout.replace_text("config.py", "1", "2");
    checkout.run_cdg("merge main");
    assert_eq!(
        checkout.read_file("config.py"),
        format!("KEY = '{}'\nPORT = 2\n", "*".repeat(SECRET.len()))
    );
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn redacting_part_of_an_imported_file_keeps_the_rest() {
    let range = format!("--path config.py --offset 6 --length {}", SECRET.len());
    for target in [format!("--thread-only --text {SECRET}"), range] {
        let checkout = Checkout::create_repository();
        checkout.write_file("config.py", format!("CLÉ = {SECRET}\nPORT = 1\nHOST = a\n"));
        checkout.commit_all();
        checkout.init_thread();
        checkout.replace_text("config.py", "1", "22");
        let fork = checkout.create_fork("fork");
        fork.replace_text("config.py", "HOST", "USER = b\nHOST");

        checkout.run_cdg(&format!("redact {target}"));
        let expected = format!("CLÉ = {}\nPORT = 22\nHOST = a\n", "*".repeat(SECRET.len()));
        assert_eq!(checkout.read_file("config.py"), expected);
        checkout.assert_unexplained("config.py:2:8");
        assert_not_stored(&checkout, SECRET);
        fork.run_cdg("merge main");
        assert_eq!(
            fork.read_file("config.py"),
            expected.replace("HOST", "USER = b\nHOST")
        );
    }
}

#[test]
fn unrecorded_changes_are_kept_without_recording_a_redacted_secret_again() {
    let placeholder = "*".repeat(SECRET.len());
    for (path, edited) in [
        ("config.py", "KEY = SECRET\nPORT = 2 + 3\n"),
        ("config.py", "API_KEY = 'SECRET' # rotate\nPORT = 2 * 3\n"),
        ("renamed.py", "KEY = SECRET\nPORT = 2 * 3\n"),
    ] {
        let checkout = Checkout::create_repository();
        checkout.write_file("config.py", format!("KEY = {SECRET}\nPORT = 2 * 3\n"));
        checkout.commit_all();
        checkout.init_thread();
        let status = checkout.run_json("status");
        checkout.run_cdg(&format!(
            "redact --thread-only --store {} --text {SECRET}",
            status["store"].as_str().unwrap()
        ));
        checkout.remove_file("config.py");
        checkout.write_file(path, edited.replace("SECRET", SECRET));
        checkout.run_cdg("merge main");
        let expected = edited.replace("SECRET", &placeholder);
        assert_eq!(checkout.read_file(path), expected);
        assert_eq!(
            checkout.run_json(&format!("show HEAD:{path}"))["text"],
            expected
        );
        assert_not_stored(&checkout, SECRET);
    }
}

#[test]
fn offline_redaction_keeps_the_rest_of_a_latin1_file_and_names_the_unsearched_threads() {
    let checkout = Checkout::create_thread();
    let build_content = |key: &str| [b"caf\xe9\n", key.as_bytes(), b"\nend\n"].concat();
    checkout.write_file("app.properties", build_content(SECRET));
    let report = checkout.run_json(&format!("redact --thread-only --dry-run --text {SECRET}"));
    assert_eq!(report["threads"][0]["paths"], json!(["app.properties"]));
    assert!(
        checkout
            .run_failing(&format!("redact --text {SECRET}"))
            .contains("were not searched")
    );
    assert_eq!(
        fs::read(checkout.root.join("app.properties")).unwrap(),
        build_content(&"*".repeat(SECRET.len()))
    );
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn symlinked_directories_and_nested_repositories_are_not_read() {
    let checkout = Checkout::create_thread();
    checkout.write_file("data/file", "recorded");
    checkout.run_cdg("status");
    checkout.write_file("../outside/file", SECRET);
    fs::remove_dir_all(checkout.root.join("data")).unwrap();
    std::os::unix::fs::symlink("../outside", checkout.root.join("data")).unwrap();
    checkout.run_git("init -q nested");
    checkout.write_file("nested/file", SECRET);
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn a_secret_that_is_replaced_before_its_redaction_reaches_the_disk_keeps_the_replacement() {
    for replacement in [
        "another-valid-passkey",
        "a-slightly-longer-passphrase",
        "SECRET2",
    ] {
        let checkout = Checkout::create_thread();
        checkout.write_file("config.py", format!("KEY = {SECRET}\nPORT = 1\n"));
        let store = checkout.run_json("status")["store"].take();
        checkout.run_cdg(&format!(
            "redact --thread-only --store {} --text {SECRET}",
            store.as_str().unwrap()
        ));
        checkout.replace_text("config.py", SECRET, &replacement.replace("SECRET", SECRET));
        checkout.replace_text("tax.py", "7", SECRET);
        checkout.run_cdg("merge main");
        let expected =
            format!("KEY = {replacement}\nPORT = 1\n").replace("SECRET", &"*".repeat(SECRET.len()));
        assert_eq!(checkout.read_file("config.py"), expected);
        assert_eq!(checkout.run_cdg("show HEAD:config.py"), expected);
        assert_not_stored(&checkout, SECRET);
    }
}

#[test]
fn redaction_erases_the_input_of_running_calls() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    let calls = [
        agent.with_shell("t1", &format!("deploy {SECRET}")),
        agent.with_edit(
            "t2",
            "tax.py",
            "7",
            &format!("{SECRET}{}", " ".repeat(2 << 20)),
        ),
    ];
    for call in &calls {
        call.send_event("PreToolUse");
        let report = checkout.run_json(&format!("redact --thread-only --text {SECRET}"));
        assert_eq!(report["running_call_count"], 1);
        assert_not_stored(&checkout, SECRET);
    }
    calls[0].send_event("PostToolUse");
    assert!(checkout.run_cdg("log").contains("deploy ***"));
    assert_not_stored(&checkout, SECRET);
}

/// Redacts `texts` as a sync of another directory would, without updating this one.
fn redact_in_store(checkout: &Checkout, texts: &[&str]) {
    checkout.run_cdg("status");
    let mut remote = checkout.open_replica();
    for text in texts {
        let redaction = remote.read().unwrap().locate_text(text).unwrap();
        assert!(!redaction.is_empty());
        remote
            .write(|transaction| transaction.redact(redaction.clone()))
            .unwrap();
    }
}

#[test]
fn a_redaction_rewrites_only_the_overlaid_files_that_have_its_text() {
    let checkout = Checkout::create_thread();
    checkout.run_shell(&format!(
        "echo .claude >> .git/info/exclude; (echo {SECRET}; seq 9) > keys"
    ));
    checkout.run_shell("git add keys; echo 10 >> keys; echo draft >> tax.py; git commit -qm keys");
    checkout.run_git("worktree add -q --detach .claude/worktrees/task");
    let mut worktree = checkout.clone();
    worktree.root.push(".claude/worktrees/task");
    worktree.start_agent("claude").run_shell("t1", "true");
    redact_in_store(&checkout, &[SECRET]);
    worktree.run_cdg("restore keys");
    assert!(!worktree.read_file("keys").contains(SECRET));
    assert_eq!(worktree.run_git("status --short").trim(), "M keys");
    assert_eq!(worktree.run_json("diff")["files"], json!([]));
}

fn mask_texts(content: &str, texts: &[&str]) -> String {
    (texts.iter()).fold(content.to_owned(), |content, text| {
        content.replace(text, &"*".repeat(text.chars().count()))
    })
}

fn create_long_key(seed: u8) -> String {
    let lines = (0..8).map(|index| format!("{}\n", cdg_delta::BlobId::compute(&[seed, index])));
    format!(
        "-----BEGIN KEY-----\n{}-----END KEY-----",
        String::from_iter(lines)
    )
}

#[test]
fn only_the_redacted_texts_are_masked_in_a_file_with_several() {
    let (key, other_key) = (create_long_key(1), create_long_key(2));
    let secrets = [SECRET, "834921", "clé-numéro-deux", &key];
    let original = format!(
        "A = {SECRET}\nPIN = 834921\nB = clé-numéro-deux\nC = {SECRET}\n{key}\nN = 2 * 3\n"
    );
    let edits = [
        original
            .replace(SECRET, "another-valid-passkey")
            .replace("PIN =", "CODE ="),
        original
            .replace("834921", "570013")
            .replace(&key, &other_key)
            + "BUILD = 1834921\n",
        format!("KEY = '{key}'\nA = {SECRET}2\nB = clé-autre-sept!\n"),
    ];
    for (index, edited) in edits.iter().enumerate() {
        let checkout = Checkout::create_repository();
        if index == 1 {
            checkout.write_file("config.py", &original);
            checkout.commit_all();
        }
        checkout.init_thread();
        checkout.write_file("config.py", &original);
        redact_in_store(&checkout, &secrets);
        checkout.write_file("config.py", edited);
        checkout.run_cdg("merge main");
        let expected = mask_texts(edited, &secrets).replace("1******", "1834921");
        assert_eq!(checkout.read_file("config.py"), expected);
        assert_eq!(checkout.run_cdg("show HEAD:config.py"), expected);
        assert_not_stored(&checkout, SECRET);
        assert!(
            checkout
                .open_replica()
                .get_store()
                .read_erased_digests()
                .is_empty()
        );
    }
}

#[test]
fn a_rotated_key_is_kept_beside_a_secret_when_both_replaced_placeholders() {
    let checkout = Checkout::create_thread();
    checkout.write_file("keys", "é = sk-TODO\nb = pw-TODO\n");
    checkout.run_cdg("status");
    checkout.write_file("keys", "é = sk-9fQ2mLx7Zr4\nb = pw-Hh73kdLq0\n");
    redact_in_store(&checkout, &["sk-9fQ2mLx7Zr4", "pw-Hh73kdLq0"]);
    checkout.replace_text("keys", "Hh73kdLq0", "NewValue1");
    checkout.run_cdg("merge main");
    assert_eq!(
        checkout.read_file("keys"),
        "é = **************\nb = pw-NewValue1\n"
    );
    assert_not_stored(&checkout, "9fQ2mLx7Zr4");
}

#[test]
fn redacted_text_that_git_restores_is_not_recorded_again() {
    let checkout = Checkout::create_repository();
    let secrets = [SECRET, "second-secret-value"];
    for (key, port) in [("another-valid-passkey", 1), (SECRET, 2)] {
        checkout.write_file(
            "config.py",
            format!("KEY = {key}\nPORT = {port} # {}\n", secrets[1]),
        );
        checkout.commit_all();
    }
    checkout.init_thread();
    redact_in_store(&checkout, &secrets);
    checkout.run_cdg("merge main");
    for command in [
        "git checkout -q .",
        "sed -i s/PORT/HTTP_PORT/ config.py",
        "git reset -q --hard HEAD~",
    ] {
        checkout.run_shell(command);
        let expected = mask_texts(&checkout.read_file("config.py"), &secrets);
        assert_eq!(
            checkout.run_cdg("show HEAD:config.py"),
            expected,
            "{command}"
        );
        secrets
            .iter()
            .for_each(|secret| assert_not_stored(&checkout, secret));
    }
}

#[test]
fn a_redaction_from_another_machine_erases_the_input_of_a_running_call() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt(&format!("Deploy with {SECRET}"));
    let call = agent.with_shell("t1", &format!("deploy {SECRET} now"));
    call.send_event("PreToolUse");
    redact_in_store(&checkout, &[SECRET]);
    checkout.run_cdg("merge main");
    assert_not_stored(&checkout, SECRET);
    call.send_event("PostToolUse");
    assert!(
        checkout
            .run_cdg("log")
            .contains(&format!("deploy {} now", "*".repeat(SECRET.len())))
    );
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn a_call_is_withheld_for_ignored_files_that_it_does_not_name() {
    let checkout = Checkout::create_repository();
    checkout.write_file(".gitignore", "*.key\n/cache/\n");
    checkout.commit_all();
    checkout.init_thread();
    checkout.write_file("cache/CACHEDIR.TAG", "");
    checkout.write_file("old.key", "");
    let agent = checkout.start_agent("claude");
    for (index, command) in [
        "for f in c?che; do echo SECRET > $f/x; done",
        "echo SECRET | tee -a ol?.k?y; find . -name 'ol?.k?y' -delete; touch first",
        "e=ke; echo SECRET > a.${e}y; find . -name 'a.k?y' -delete",
        "e=ke; echo SECRET > a.${e}y; rm a.${e}y; touch second",
        "e=ke; echo SECRET > a.${e}y; find . -name 'a.k?y' -delete; touch fourth",
        "echo SECRET > a.k''ey; rm a.k?y; touch fifth",
        "echo SECRET > a.k''ey; ls a.k?y | xargs rm; mv fifth sixth",
        "echo SECRET > a.k''ey; git clean -qfX -e '!/cache/' 'a.k?y'; touch seventh",
    ]
    .iter()
    .enumerate()
    {
        agent.run_shell(&format!("t{index}"), &command.replace("SECRET", SECRET));
        let log = checkout.run_cdg("log");
        assert_eq!(log.matches("Input omitted").count(), index + 1);
        assert_not_stored(&checkout, SECRET);
    }
    for command in [
        "rm fourth",
        "mv second third",
        "sed -i s/7/8/ tax.py",
        "mkdir empty",
        "rm s?xth 2>/dev/null",
        "echo text > notes.txt; rm seventh",
        "echo : > fix.sh; sh fix.sh; rm -f fix.sh",
    ] {
        agent.run_shell(command, command);
        assert!(checkout.run_cdg("log").contains(command), "{command}");
    }
    agent.run_shell("heredoc", "cat > queue.py <<'END'\nitems.remove(item)\nEND");
    assert!(
        checkout
            .run_cdg("blame queue.py:1")
            .contains("cat > queue.py")
    );
}

#[test]
fn the_mount_points_of_the_codex_sandbox_withhold_no_call() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("codex");
    let command = "mkdir .agents; echo LIMIT >> tax.py; rmdir .agents";
    agent.run_shell("t1", command);
    assert!(checkout.run_cdg("log").contains(command));
    agent.run_shell(
        "t2",
        &format!("e=en; echo {SECRET} > .${{e}}v; rm .${{e}}v"),
    );
    assert!(checkout.run_cdg("log").contains("Input omitted"));
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn the_mount_points_of_a_sandbox_withhold_no_input_and_hide_no_removal() {
    let checkout = Checkout::create_repository();
    checkout.write_file(".gitignore", "*.key\n");
    checkout.write_file("consume.sh", "rm *.key\n");
    checkout.write_file("tools/produce.sh", "echo $1 > a.key\n");
    checkout.commit_all();
    checkout.init_thread();
    let agent = checkout.start_agent("codex");
    let run_in_sandbox = |id: &str, command: &str| {
        agent.with_shell(id, command).run_call(|| {
            checkout.run_shell(&format!("mkdir .agents; ({command}); rmdir .agents"));
        });
    };
    for command in [
        "echo text >> tax.py",
        "grep -vc remove tax.py 2>&1",
        "sh -n consume.sh",
    ] {
        run_in_sandbox(command, command);
        assert!(checkout.run_cdg("log").contains(command), "{command}");
    }
    for (index, command) in [
        "echo SECRET > a.key; sh consume.sh",
        "e=ke; echo SECRET > a.${e}y; sh consume.sh",
        "sh tools/produce.sh SECRET; rm a.k?y",
        "sh tools/produce.sh SECRET; ls a.k?y | xargs rm",
        "cd tools; sh produce.sh SECRET; sh ../consume.sh",
    ]
    .iter()
    .enumerate()
    {
        run_in_sandbox(&format!("t{index}"), &command.replace("SECRET", SECRET));
        let log = checkout.run_cdg("log");
        assert_eq!(log.matches("Input omitted").count(), index + 1, "{command}");
        assert_not_stored(&checkout, SECRET);
    }
}

#[test]
fn large_and_abandoned_temporary_copies_of_an_ignored_file_are_not_recorded() {
    let checkout = Checkout::create_thread();
    let lines = (0..100_000).map(|index| format!("VALUE_{index}=1\n"));
    let content = format!("KEY={SECRET}\n{}", String::from_iter(lines));
    for path in [".env", "env.Xq3r9B", "tmp"] {
        checkout.write_file(path, &content);
    }
    let probe =
        || (checkout.run_cdg("status").matches("temporary copy").count() == 2).then_some(());
    cdg_testkit::wait_until(
        "status names both copies",
        cdg_testkit::DEFAULT_TIMEOUT,
        probe,
    )
    .unwrap();
    assert_not_stored(&checkout, SECRET);
    assert_eq!(checkout.run_json("add tmp")["paths"], json!(["tmp"]));
}

#[test]
fn an_edit_inside_a_long_redacted_text_stays_on_disk_with_a_warning() {
    let (checkout, key) = (Checkout::create_thread(), create_long_key(1));
    let original = format!("KEY = {key}\n");
    checkout.write_file("config.py", &original);
    redact_in_store(&checkout, &[&key]);
    let edited = original.replace('\n', "\n  ");
    checkout.write_file("config.py", &edited);
    for _ in 0..2 {
        checkout.run_cdg("merge main");
    }
    assert_eq!(checkout.read_file("config.py"), edited);
    assert_not_stored(&checkout, key.lines().nth(1).unwrap());
    assert!(checkout.run_cdg("status").contains("held redacted text"));

    checkout.remove_file("config.py");
    checkout.run_cdg("merge main");
    assert_eq!(
        checkout.read_file("config.py"),
        mask_texts(&original, &[&key])
    );
}

#[test]
fn a_file_that_predates_the_thread_stays_out_after_a_move_until_git_adds_it() {
    let checkout = Checkout::create_repository();
    checkout.write_file("keys/server", SECRET);
    checkout.write_file("draft", "text\n");
    checkout.init_thread();
    checkout.run_shell("mv keys old_keys; mv draft notes; git add notes");
    assert_eq!(checkout.run_cdg("show HEAD:notes"), "text\n");
    checkout.rename_file("notes", "moved");
    assert_eq!(checkout.run_cdg("show HEAD:moved"), "text\n");
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn the_closed_temporary_copy_of_an_ignored_file_is_not_recorded() {
    let checkout = Checkout::create_thread();
    checkout.write_file(".env", format!("KEY={SECRET}\nPORT=1\n"));
    checkout.write_file("sedAb12Cd", format!("KEY={SECRET}\nPORT=2\n"));
    checkout.start_agent("claude").submit_prompt("Unrelated");
    checkout.rename_file("sedAb12Cd", ".env");
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn the_temporary_copy_of_an_ignored_file_is_not_recorded_by_a_scan_with_a_removal() {
    let checkout = Checkout::create_thread();
    checkout.write_file("removed.txt", "unrelated text\n");
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("First");
    checkout.write_file(".env", format!("KEY={SECRET}\nPORT=1\n"));
    checkout.remove_file("removed.txt");
    checkout.write_file("sedAb12Cd", format!("KEY={SECRET}\nPORT=2\n"));
    agent.submit_prompt("Second");
    checkout.rename_file("sedAb12Cd", ".env");
    assert_not_stored(&checkout, SECRET);
}

#[test]
fn the_move_of_a_file_that_resembles_an_ignored_file_is_recorded_without_delay() {
    let checkout = Checkout::create_thread();
    checkout.write_file("defaults.txt", "KEY=\nPORT=1\n");
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("First");
    checkout.write_file(".env", format!("KEY={SECRET}\nPORT=1\n"));
    checkout.rename_file("defaults.txt", "template");
    agent.submit_prompt("Second");
    assert_eq!(checkout.run_cdg("show HEAD:template"), "KEY=\nPORT=1\n");
}

#[test]
fn the_temporary_copy_of_an_ignored_file_is_not_recorded_if_sed_changes_every_line() {
    let checkout = Checkout::create_thread();
    checkout.write_file(".env", format!("KEY={SECRET}\n"));
    checkout.write_file("sedAb12Cd", format!("export KEY={SECRET}\n"));
    checkout.start_agent("claude").submit_prompt("Unrelated");
    checkout.rename_file("sedAb12Cd", ".env");
    assert_not_stored(&checkout, SECRET);
}
