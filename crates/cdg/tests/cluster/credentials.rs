//! Replacing the administrator token and the cluster secret while the cluster serves.

use std::fs;

use cdg_server::config::Config;
use cdg_testkit::{
    Cluster, ClusterOptions, DEFAULT_TIMEOUT, Endpoint, run_command, run_json_command, wait_until,
};

use crate::failover::check_uploads_during;
use crate::support::{
    BINARY, create_command, expect_command_error, start_cluster, start_tls_cluster,
};

fn restart_node(cluster: &Cluster, endpoint: &Endpoint, index: usize) {
    cluster.stop_node(index).unwrap();
    cluster.restart_node(index).unwrap();
    let arguments = format!(
        "cluster status --check --server {}",
        cluster.get_node(index).address
    );
    wait_until("the node is healthy", DEFAULT_TIMEOUT, || {
        run_command(&mut create_command(endpoint, &arguments)).ok()
    })
    .unwrap();
}

/// Also updates each node's configuration, but restarts none.
pub fn rotate_admin_token(cluster: &Cluster, previous: &Endpoint) -> Endpoint {
    let mut command = create_command(
        previous,
        "cluster rotate-admin-token --timeout 100s --cluster-dir",
    );
    run_command(command.arg(cluster.get_data_directory())).unwrap();
    let token = fs::read_to_string(cluster.get_data_directory().join("admin.token")).unwrap();
    previous.clone().with_token(token.trim())
}

pub fn wait_until_refused(endpoint: &Endpoint) {
    for address in &endpoint.addresses {
        let arguments = format!("cluster status --server {address}");
        wait_until("the token is refused", DEFAULT_TIMEOUT, || {
            let error = run_command(&mut create_command(endpoint, &arguments)).err()?;
            error.to_string().contains("revoked").then_some(())
        })
        .unwrap();
    }
}

#[test]
fn a_node_with_an_old_configuration_accepts_only_the_latest_administrator_token() {
    let cluster = start_tls_cluster();
    let (original, config_file) = (cluster.get_endpoint(), cluster.get_node(0).config_file);
    let original_config = fs::read(&config_file).unwrap();
    let current = rotate_admin_token(&cluster, &original);
    fs::write(&config_file, original_config).unwrap();
    restart_node(&cluster, &current, 0);
    wait_until_refused(&original);
}

#[test]
fn each_rotation_revokes_the_previous_administrator_token_and_the_last_needs_no_quorum() {
    let cluster = start_cluster();
    let original = cluster.get_endpoint();
    let mut endpoint = original.clone();
    for _ in 0..2 {
        // A refused token still names the servers and their authority.
        let previous = std::mem::replace(&mut endpoint, rotate_admin_token(&cluster, &original));
        wait_until_refused(&previous);
        run_command(&mut create_command(&endpoint, "token list")).unwrap();
    }
    (0..3).for_each(|index| cluster.stop_node(index).unwrap());
    cluster.restart_node(0).unwrap();
    let arguments = format!(
        "cluster status --json --server {}",
        cluster.get_node(0).address
    );
    run_json_command(&mut create_command(&endpoint, &arguments)).unwrap();
}

#[test]
fn a_stored_token_that_the_nodes_configure_by_hand_is_not_reported_as_revoked() {
    let cluster = start_cluster();
    let (original, arguments) = (
        cluster.get_endpoint(),
        "token create --json --user admin --role *=admin",
    );
    let token = run_json_command(&mut create_command(&original, arguments)).unwrap();
    let endpoint = original.with_token(token["token"].as_str().unwrap());
    for index in 0..3 {
        let config = Config::load(&cluster.get_node(index).config_file).unwrap();
        let old_hash = serde_json::to_string(&config.admin_token_hash).unwrap();
        let replace_hash = |text: String| text.replace(&old_hash, &token["hash"].to_string());
        cluster.edit_config(index, replace_hash).unwrap();
        restart_node(&cluster, &endpoint, index);
    }
    let arguments = "token revoke --user admin --timeout 100s";
    expect_command_error(&mut create_command(&endpoint, arguments), "still works");
}

#[test]
fn cluster_secret_is_rotated_under_load_and_the_old_one_is_refused() {
    let cluster = start_tls_cluster();
    let endpoint = cluster.get_endpoint();
    let create_rotation = |arguments: &str| {
        let mut command = create_command(
            &endpoint,
            &format!("cluster rotate-secret --timeout 100s {arguments}"),
        );
        command.arg(cluster.get_data_directory());
        command
    };
    let old_secrets = Config::load(&cluster.get_node(0).config_file)
        .unwrap()
        .get_member_secrets();
    let (secret, _) = cdg_wire::split_token(&endpoint.token);
    let old_node = endpoint.clone().with_token(
        &endpoint
            .token
            .replace(secret, &old_secrets.derive_node_token()),
    );
    let cluster_id = run_json_command(&mut create_command(&old_node, "cluster status --json"))
        .unwrap()["cluster_id"]
        .take();

    check_uploads_during(&cluster, |wait_for_uploads| {
        for arguments in ["--cluster-dir", "--finish --cluster-dir"] {
            run_command(&mut create_rotation(arguments)).unwrap();
            for index in 0..3 {
                if arguments == "--cluster-dir" {
                    let expected = format!("node {} does not accept", index + 1);
                    expect_command_error(&mut create_rotation("--finish --cluster-dir"), &expected);
                }
                restart_node(&cluster, &endpoint, index);
                wait_for_uploads();
            }
        }
    });
    expect_command_error(
        &mut create_command(&old_node, "cluster status --timeout 100s"),
        "unknown",
    );
    assert_eq!(cluster.get_status(None).unwrap()["cluster_id"], cluster_id);
}

#[test]
fn unfinished_rotation_is_not_taken_for_a_new_one() {
    for has_removal in [true, false] {
        let options = ClusterOptions {
            node_count: 4,
            extra_arguments: vec!["--shards=8".into()],
            ..ClusterOptions::default()
        };
        let cluster = Cluster::start_with(BINARY, options).unwrap();
        let endpoint = cluster.get_endpoint();
        let create_cluster_command = |arguments: &str| {
            let mut command = create_command(
                &endpoint,
                &format!("cluster {arguments} --timeout 100s --cluster-dir"),
            );
            command.arg(cluster.get_data_directory());
            command
        };
        for _ in 0..2 {
            run_command(&mut create_cluster_command("rotate-secret")).unwrap();
        }
        if has_removal {
            run_command(&mut create_cluster_command("remove-node 4")).unwrap();
        } else {
            (0..4).for_each(|index| restart_node(&cluster, &endpoint, index));
        }
        expect_command_error(
            &mut create_cluster_command("rotate-secret"),
            "an earlier rotation is unfinished",
        );
    }
}
