//! The input of a call that may hold a private file is not recorded.

use serde_json::json;

use crate::fixture::Checkout;

const SECRET: &str = "Qm7xT2pLw9Rk4ZsB";

fn create_checkout() -> Checkout {
    let checkout = Checkout::create_repository();
    checkout.write_file(".gitignore", ".env\n*.key\n.claude/worktrees/\nplugin/\n");
    checkout.write_file(
        "deploy/sign.sh",
        "echo $1 > deploy/a.key\nrm deploy/a.key\ntouch deploy/$2\n",
    );
    checkout.write_file("release.sh", "sh deploy/sign.sh $1 $2\n");
    checkout.commit_all();
    checkout.init_thread();
    checkout
}

#[track_caller]
fn assert_inputs_omitted(checkout: &Checkout, commands: &[&str]) {
    let agent = checkout.start_agent("claude");
    for (index, command) in commands.iter().enumerate() {
        agent.run_shell(&format!("t{index}"), &command.replace('%', SECRET));
        let log = checkout.run_cdg("log");
        assert_eq!(log.matches("Input omitted").count(), index + 1, "{log}");
        assert!(!log.contains(SECRET), "{log}");
    }
}

#[test]
fn a_write_outside_the_thread_omits_the_input() {
    let checkout = create_checkout();
    checkout.create_fork("fork");
    assert_inputs_omitted(
        &checkout,
        &[
            "echo db:% >> ~/.pgpass",
            "sed -i s/db/%/ \"$HOME\"/.pgpass",
            "cd .. && sed -i 1a% .pgpass",
            "cat > '../my file' <<END\n%\nEND",
            "sed -i 1a% '../my file'",
            "expr % > ../scratch; rm ../scratch",
            "echo DSN=% >> ../fork/.env",
            "sed -i 1a% ../fork/.env",
        ],
    );
    let agent = checkout.start_agent("claude");
    let input = json!({ "path": checkout.root.with_file_name("denied"), "content": SECRET });
    (agent.with_call("m1", "mcp__filesystem__write_file", input)).run_call(|| {});
    assert!(!checkout.run_cdg("log").contains(SECRET));
    for command in [
        "echo a > /dev/null; echo b >&2",
        "wc ~/.pgpass",
        "echo c >> ../fork/tax.py",
    ] {
        agent.run_shell(command, command);
        assert!(checkout.run_cdg("log").contains(command), "{command}");
    }
}

#[test]
fn a_private_write_in_a_nested_checkout_omits_the_input() {
    let checkout = create_checkout();
    checkout.run_shell(
        "git worktree add -q .claude/worktrees/task; git init -q plugin
         echo DSN=none | tee .claude/worktrees/task/.env plugin/.env",
    );
    assert_inputs_omitted(
        &checkout,
        &[
            "sed -i 1a% .claude/worktrees/task/.env",
            "sed -i 1a% plugin/.env",
            "cd plugin; sed -i 1a% .e?v",
            "cd .claude/worktrees/task; sed -i 1a% .e?v",
        ],
    );
}

#[test]
fn a_new_file_does_not_hide_the_temporary_file_of_a_program() {
    assert_inputs_omitted(
        &create_checkout(),
        &["sh deploy/sign.sh phrase first", "sh release.sh % second"],
    );
}

#[test]
fn without_a_watcher_a_command_that_changes_a_directory_keeps_only_public_words() {
    let checkout = create_checkout();
    checkout.write_file("Makefile", "tables:\n\ttouch tables.py\n");
    checkout.write_file("local.key", "swordfish\n");
    let agent = checkout.start_agent("claude");
    for (command, expected) in [
        (
            "sh release.sh swordfish report",
            "sh release.sh [omitted] report",
        ),
        (
            "echo swordfish | xargs -I@ sh release.sh @ b",
            "echo [omitted] | xargs -I@ sh release.sh @ b",
        ),
        (
            "sh -c 'touch tables.py' tables",
            "sh -c 'touch tables.py' tables",
        ),
        (
            "sed -i s/7/8/ tax.py # any word",
            "sed -i s/7/8/ tax.py # any word",
        ),
    ] {
        let input = json!({ "command": command, "description": "Sign everything" });
        (agent.with_call(command, "Bash", input)).run_call(|| drop(checkout.run_shell(command)));
        let log = checkout.run_cdg("log");
        let expected = format!("command: {expected}\n    description: Sign everything");
        assert!(
            log.contains(&expected) && !log.contains("swordfish"),
            "{log}"
        );
    }
}

/// Runs `command` until its message has `expected`, which is so once the
/// watcher has observed all of the call.
#[cfg(target_os = "linux")]
fn repeat_command(checkout: &Checkout, command: &str, expected: &str) {
    let (agent, mut index) = (checkout.start_agent("claude"), 0);
    let probe = || {
        index += 1;
        agent.run_shell(
            &format!("{command}{index}"),
            &format!("{command} report{index}"),
        );
        checkout
            .run_cdg("log -n 1")
            .contains(expected)
            .then_some(())
    };
    cdg_testkit::wait_until(expected, cdg_testkit::DEFAULT_TIMEOUT, probe).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_watcher_tells_a_removed_private_file_from_none() {
    let checkout = create_checkout();
    let _watcher = checkout.start_watcher();
    repeat_command(&checkout, "sh -c 'touch $1' unpublished", "unpublished");
    repeat_command(
        &checkout,
        "sh release.sh swordfish",
        "deploy/a.key is ignored",
    );
    assert!(!checkout.run_cdg("log").contains("swordfish"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_removal_that_the_watcher_cannot_report_to_a_hook_still_omits_the_secret() {
    let checkout = create_checkout();
    checkout.write_file(
        "deploy/once.sh",
        "echo $1 > deploy/a.key\nrm deploy/a.key\n",
    );
    let removals = "for i in $(seq 99); do : > deploy/$i; rm deploy/$i; done\n";
    checkout.write_file(
        "deploy/many.sh",
        format!("sh deploy/once.sh $1\n{removals}"),
    );
    let _watcher = checkout.start_watcher();
    repeat_command(&checkout, "sh -c 'touch $1' unpublished", "unpublished");
    let agent = checkout.start_agent("claude");
    let call = agent.with_shell("t1", "sh deploy/once.sh swordfish");
    (call.with_field("tool_response", json!({ "backgroundTaskId": "b1" }))).run_call(|| {});
    checkout.run_shell("sh deploy/once.sh swordfish");
    agent
        .with_field("background_tasks", json!([]))
        .send_event("Stop");
    agent.run_shell("t2", "sh deploy/many.sh swordfish");
    let log = checkout.run_cdg("log -n 2");
    assert!(!log.contains("swordfish"), "{log}");
    assert_eq!(log.matches("Input omitted").count(), 2, "{log}");
}

#[test]
fn naming_a_private_file_omits_the_input() {
    let checkout = create_checkout();
    checkout.write_file(".env", SECRET);
    checkout.write_file("plugin/keys/main", SECRET);
    assert_inputs_omitted(
        &checkout,
        &[
            "grep % .env",
            "grep % ./plugin/keys/main",
            "cd plugin/keys && grep % main",
        ],
    );
}

#[test]
fn naming_a_private_file_keeps_the_public_words_of_each_parameter() {
    let checkout = create_checkout();
    checkout.write_file(".env", format!("KEY={SECRET}\n"));
    let command = format!(". ./.env && grep {SECRET} .env");
    let input = json!({ "command": command, "description": format!("check {SECRET}") });
    let agent = checkout.start_agent("claude");
    (agent.with_call("t1", "Bash", input)).run_call(|| {
        assert!(!checkout.run_cdg("log").contains(SECRET));
    });
    let log = checkout.run_cdg("log");
    let expected = "command: . ./.env && grep [omitted] .env\n    description: check [omitted]";
    assert!(log.contains(expected) && !log.contains(SECRET), "{log}");
}

#[test]
fn common_spellings_of_credentials_are_masked() {
    let checkout = Checkout::create_thread();
    let templates = [
        "curl -H 'cookie: session=%' host",
        r#"{"Cookie": "session=%"}"#,
        "Authorization: %",
        "Authorization: Bot %",
        r#"Authorization: Digest username="a", response="%""#,
        "const apiKey =\n  \"%\";",
        "password: |\n  first\n  %",
        "password = \"\"\"\n%\"\"\"",
        r#"password = f"%""#,
        r#"string password = @"%";"#,
        r#"var password string = "%""#,
        r#"char password[] = "%";"#,
        "define('DB_PASSWORD', '%');",
        "DB_PASSWORD=Xk(%",
        "DB_PASSWORD=ab&!%",
        r#"<wsse:Password Type="text">%</wsse:Password>"#,
        "mysql -u root \\\n  -p%",
        "docker login -u app \\\n  -p % registry",
        "-----BEGIN PGP PRIVATE KEY BLOCK-----\nVersion: GnuPG v2.0.22\n\n%%%\n%",
        "\"-----BEGIN PRIVATE KEY-----\\n\" +\n\"%%%\\n\" +\n\"%\\n\"",
    ];
    for template in templates {
        (checkout.start_agent("claude")).submit_prompt(&template.replace('%', SECRET));
    }
    let log = checkout.run_cdg("log --all --json");
    assert!(!log.contains(SECRET), "{log}");
    assert_eq!(log.matches("[masked]").count(), templates.len(), "{log}");
}

#[test]
fn a_target_that_only_resembles_an_outside_path_keeps_the_input() {
    let checkout = create_checkout();
    let agent = checkout.start_agent("claude");
    for command in [
        "cd deploy && echo a >> ../tax.py",
        "echo 'GET -> /api/users' >> tax.py",
        "echo 'x => /a/.test(x)' >> tax.py",
    ] {
        agent.run_shell(command, command);
        assert!(checkout.run_cdg("log").contains(command), "{command}");
    }
    // These calls are denied, so only their text shows the target.
    for command in [
        "cd deploy && echo % > ../.env",
        "cd deploy && echo % > ../../notes",
        "cd deploy; cd ..; echo % > ../notes",
        "cd absent; echo % > ../notes",
        "cat -> ../notes <<END\n%\nEND",
    ] {
        let input = json!({ "command": command.replace('%', SECRET) });
        (agent.with_call(command, "Bash", input)).run_call(|| {});
        assert!(!checkout.run_cdg("log").contains(SECRET), "{command}");
    }
}

#[test]
fn a_program_that_sed_or_git_runs_may_hide_a_private_write() {
    let checkout = create_checkout();
    checkout.run_shell("git config alias.sign '!sh release.sh'");
    assert_inputs_omitted(
        &checkout,
        &[
            "sed -n '1e sh release.sh % first' tax.py",
            "sed '1s/.*/sh release.sh % second/e' tax.py",
            "git sign % third",
        ],
    );
}
