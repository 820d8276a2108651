//! Tokens that a user delegates for one thread.

use cdg_testkit::{DEFAULT_TIMEOUT, Endpoint, run_command, run_json_command, wait_until};
use serde_json::json;

use crate::support::{
    Client, THREAD, create_command, create_token, download_messages, expect_command_error,
    list_threads, start_cluster, start_tls_cluster, upload_message,
};
use crate::tokens::wait_for_connection_state;
use crate::viewer::query_messages;

fn delegate_token(parent: &Endpoint, arguments: &str) -> Endpoint {
    let result = run_json_command(&mut create_command(
        parent,
        &format!("token delegate --json {arguments}"),
    ));
    Endpoint {
        token: result.unwrap()["token"].as_str().unwrap().to_owned(),
        ..parent.clone()
    }
}

#[test]
fn a_delegated_token_reaches_only_its_thread() {
    let cluster = start_cluster();
    let alice = create_token(&cluster, "--user alice --role web=write --role docs=read");
    for thread in ["web", "web/login", "web/login2", "docs/guide"] {
        upload_message(&cluster.get_endpoint(), thread, "by admin");
    }
    // The thread `web` has the name of its project.
    for (own, other) in [("web/login", "web/login2"), ("web", "web/login")] {
        let sandbox = delegate_token(&alice, &format!("--thread {own}"));
        upload_message(&sandbox, own, "by the sandbox");
        assert_eq!(download_messages(&sandbox, own).len(), 2);
        assert_eq!(list_threads(&sandbox), [own]);
        assert_eq!(query_messages(&cluster, 1, &sandbox.token, own).status, 200);
        for thread in [other, "docs/guide", "web/new"] {
            Client::start(&sandbox, thread).expect_sync_error("unauthorized");
            assert_eq!(
                query_messages(&cluster, 1, &sandbox.token, thread).status,
                401
            );
        }
        for arguments in [
            format!("token delegate --thread {other}"),
            format!("threads delete {own} --yes"),
            "token list".into(),
            "search admin".into(),
            "search admin --prefix docs/".into(),
            "threads --prefix docs/".into(),
        ] {
            expect_command_error(&mut create_command(&sandbox, &arguments), "lacks the");
        }
    }
    let reader = delegate_token(&alice, "--thread web/login --role read");
    Client::start(&reader, "web/login")
        .append_message("by the reader")
        .expect_sync_error("unauthorized");
    for (parent, arguments, expected) in [
        (&reader, "--thread web/login", "lacks the write role"),
        (&alice, "--thread docs/guide", "lacks the write role"),
        (
            &cluster.get_endpoint(),
            "--thread web/login --role admin",
            "only the read and write roles",
        ),
        (&alice, "--thread web/login --expires-in 0s", "above zero"),
    ] {
        expect_command_error(
            &mut create_command(parent, &format!("token delegate {arguments}")),
            expected,
        );
    }
}

#[test]
fn a_changed_or_foreign_token_is_refused() {
    let (cluster, other_cluster) = (start_cluster(), start_cluster());
    let arguments = format!("--thread {THREAD} --role read");
    let sandbox = delegate_token(&cluster.get_endpoint(), &arguments);
    let mut tokens = vec![
        delegate_token(&other_cluster.get_endpoint(), &arguments).token,
        sandbox.token[..20].to_owned(),
    ];
    tokens.extend(
        ("cdg_d1_".len()..sandbox.token.len())
            .step_by(19)
            .map(|index| {
                let mut token = sandbox.token.clone();
                let digit = if token[index..].starts_with('0') {
                    "1"
                } else {
                    "0"
                };
                token.replace_range(index..=index, digit);
                token
            }),
    );
    for token in tokens {
        let endpoint = Endpoint {
            token,
            ..sandbox.clone()
        };
        expect_command_error(&mut create_command(&endpoint, "threads"), "is damaged");
    }
}

#[test]
fn a_delegated_token_ends_with_its_parent() {
    let cluster = start_tls_cluster();
    let arguments = format!("--thread {THREAD}");
    let alice = create_token(&cluster, "--user alice --role project=write");
    let sandbox = delegate_token(&alice, &arguments);
    let mut client = Client::start(&delegate_token(&sandbox, &arguments), THREAD);
    client.call("connect", json!({}));
    wait_for_connection_state(&mut client, true);

    let short = delegate_token(&alice, &format!("{arguments} --expires-in 10s"));
    let mut short_client = Client::start(
        &delegate_token(&short, &format!("{arguments} --expires-in 9d")),
        THREAD,
    );
    let error = wait_until("the token expires", DEFAULT_TIMEOUT, || {
        short_client.sync_thread().err()
    });
    assert!(error.unwrap().to_string().contains("expired"));

    run_command(&mut create_command(
        &cluster.get_endpoint(),
        "token revoke --user alice",
    ))
    .unwrap();
    wait_for_connection_state(&mut client, false);
    assert!(client.expect_sync_error("unauthorized").contains("revoked"));
}
