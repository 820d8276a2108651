//! Project roles, expiry and revocation.

use cdg_testkit::{DEFAULT_TIMEOUT, Endpoint, run_command, run_json_command, wait_until};
use serde_json::json;

use crate::support::{
    Client, THREAD, create_command, create_token, download_messages, expect_command_error,
    list_field, list_threads, start_cluster, upload_message,
};

pub fn wait_for_connection_state(client: &mut Client, expected: bool) {
    wait_until("the connection state changes", DEFAULT_TIMEOUT, || {
        (client.is_connected() == expected).then_some(())
    })
    .unwrap();
}

#[test]
fn roles_apply_to_their_project_only() {
    let cluster = start_cluster();
    let alice = create_token(&cluster, "--user alice --role web=write --role docs=read");
    for thread in ["docs/guide", "payroll/export"] {
        upload_message(&cluster.get_endpoint(), thread, "by admin");
    }

    upload_message(&alice, "web/login", "by alice");
    assert_eq!(download_messages(&alice, "docs/guide"), ["by admin"]);
    Client::start(&alice, "docs/guide")
        .append_message("by alice")
        .expect_sync_error("unauthorized");
    assert_eq!(
        download_messages(&cluster.get_endpoint(), "docs/guide"),
        ["by admin"]
    );
    for thread in ["payroll/export", "web2/login"] {
        Client::start(&alice, thread).expect_sync_error("unauthorized");
    }
    assert_eq!(list_threads(&alice), ["docs/guide", "web/login"]);
    assert_eq!(
        list_threads(&cluster.get_endpoint()),
        ["docs/guide", "payroll/export", "web/login"]
    );
}

#[test]
fn cluster_administration_needs_the_admin_role_on_all_projects() {
    let cluster = start_cluster();
    let project_admin = create_token(&cluster, "--user carol --role web=admin --role *=write");
    let backup = format!("backup {}", cluster.get_scratch_path("backup").display());
    for arguments in [
        "token create --user carol --role *=admin",
        "token list",
        "token revoke --user carol",
        "cluster remove-node 1 --drain",
        "cluster force-recover --accept-data-loss",
        &backup,
    ] {
        expect_command_error(
            &mut create_command(&project_admin, arguments),
            "lacks the admin role",
        );
    }
    let operator = create_token(&cluster, "--user joelle --role *=admin --no-expiry");
    let listing = run_json_command(&mut create_command(&operator, "token list --json")).unwrap();
    assert_eq!(list_field(&listing["tokens"], "user"), ["carol", "joelle"]);
    assert!(!listing.to_string().contains(&operator.token));
}

#[test]
fn revocation_closes_live_connections_and_applies_on_every_node() {
    let cluster = start_cluster();
    let alice = create_token(&cluster, "--user alice --role project=write");
    let bob = create_token(&cluster, "--user bob --role project=write");
    let create_status_command = |address: &String| {
        create_command(
            &Endpoint {
                addresses: vec![address.clone()],
                ..alice.clone()
            },
            "cluster status",
        )
    };
    let mut client = Client::start(&alice, THREAD);
    client.call("connect", json!({}));
    wait_for_connection_state(&mut client, true);
    for address in &alice.addresses {
        run_command(&mut create_status_command(address)).unwrap();
    }

    run_command(&mut create_command(
        &cluster.get_endpoint(),
        "token revoke --user alice",
    ))
    .unwrap();
    for address in &alice.addresses {
        expect_command_error(&mut create_status_command(address), "revoked");
    }
    wait_for_connection_state(&mut client, false);
    upload_message(&bob, THREAD, "after the revocation");
    client.expect_sync_error("unauthorized");
    assert!(client.list_messages().is_empty());
}

#[test]
fn expiry_ends_an_open_connection() {
    let cluster = start_cluster();
    let mut client = Client::start(
        &create_token(
            &cluster,
            "--user alice --role project=write --expires-in 2s",
        ),
        THREAD,
    );
    client.call("connect", json!({}));
    let error = wait_until("the token expires", DEFAULT_TIMEOUT, || {
        client.sync_thread().err()
    })
    .unwrap();
    assert_eq!(error.get_rpc_kind(), Some("unauthorized"));
    assert!(error.to_string().contains("expired"), "{error}");
}

#[test]
fn tokens_work_while_any_one_node_is_down() {
    let cluster = start_cluster();
    let alice = create_token(&cluster, "--user alice --role project=write");
    for index in 0..3 {
        cluster.kill_node(index).unwrap();
        upload_message(&alice, THREAD, &index.to_string());
        cluster.restart_node(index).unwrap();
        cluster.wait_until_node_ready(index).unwrap();
    }
    assert_eq!(download_messages(&alice, THREAD), ["0", "1", "2"]);
}
