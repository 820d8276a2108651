//! Replacing the administrator token and the cluster secret while the cluster serves.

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

/// Follows "Replacing the administrator token", except that it leaves `admin.token` unchanged.
pub fn replace_admin_token(cluster: &Cluster, previous: &Endpoint) -> Endpoint {
    let arguments = "token create --json --user admin --role *=admin --timeout 100s";
    let token = run_json_command(&mut create_command(previous, arguments)).unwrap();
    let endpoint = previous
        .clone()
        .with_token(token["token"].as_str().unwrap());
    for index in 0..3 {
        configure_admin_token(cluster, &endpoint, index, &token["hash"].to_string());
    }
    endpoint
}

/// Returns `admin_token_hash` in quotes.
fn read_admin_token_hash(cluster: &Cluster, index: usize) -> String {
    let config = Config::load(&cluster.get_node(index).config_file).unwrap();
    serde_json::to_string(&config.admin_token_hash).unwrap()
}

fn configure_admin_token(cluster: &Cluster, endpoint: &Endpoint, index: usize, hash: &str) {
    let old_hash = read_admin_token_hash(cluster, index);
    cluster
        .edit_config(index, |text| text.replace(&old_hash, hash))
        .unwrap();
    restart_node(cluster, endpoint, index);
}

#[test]
fn return_to_the_original_administrator_token_revokes_the_stored_one() {
    let cluster = start_cluster();
    let (original, original_hash) = (cluster.get_endpoint(), read_admin_token_hash(&cluster, 0));
    let stored = replace_admin_token(&cluster, &original);
    // The stored token works on a node with another configuration while any member still has it.
    for (index, endpoint) in [&stored, &stored, &original].into_iter().enumerate() {
        configure_admin_token(&cluster, endpoint, index, &original_hash);
    }
    wait_until("the stored token is refused", DEFAULT_TIMEOUT, || {
        let error = run_command(&mut create_command(&stored, "token list")).err()?;
        error.to_string().contains("revoked").then_some(())
    })
    .unwrap();
}

#[test]
fn each_replacement_of_the_administrator_token_revokes_the_previous_one() {
    let cluster = start_cluster();
    let mut endpoint = cluster.get_endpoint();
    for _ in 0..2 {
        let previous = endpoint;
        endpoint = replace_admin_token(&cluster, &previous);
        for address in &endpoint.addresses {
            wait_until("the previous token is refused", DEFAULT_TIMEOUT, || {
                let result = run_command(&mut create_command(
                    &previous,
                    &format!("cluster status --server {address}"),
                ));
                result
                    .err()
                    .filter(|error| error.to_string().contains("revoked"))
            })
            .unwrap();
        }
        expect_command_error(
            &mut create_command(&endpoint, "token revoke --user admin --timeout 100s"),
            "still works",
        );
    }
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
