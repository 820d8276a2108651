//! Metrics, health endpoints and logs.

use std::process::Command;

use cdg_testkit::{
    Cluster, DEFAULT_TIMEOUT, fetch_http, fetch_http_with_token, run_command, wait_until,
};
use serde_json::Value;

use crate::support::{
    Client, THREAD, create_command, expect_command_error, start_cluster, upload_message,
};

fn sum_metric(cluster: &Cluster, name: &str) -> u64 {
    (0..cluster.get_node_count())
        .filter_map(|index| cluster.get_metric(index, name))
        .sum()
}

#[test]
fn metrics_follow_uploads_refusals_and_leader_changes() {
    let cluster = start_cluster();
    for path in ["/healthz", "/readyz"] {
        assert_eq!(
            fetch_http(&cluster.get_node(0).http_address, path)
                .unwrap()
                .status,
            200
        );
    }
    for name in [
        "cdg_backlog_bytes",
        "cdg_refusals_total",
        "cdg_replication_lag_entries",
        "cdg_hash_mismatches_total",
    ] {
        assert!(cluster.get_metric(0, name).is_some(), "{name}");
    }

    upload_message(&cluster.get_endpoint(), THREAD, "text");
    assert_eq!(sum_metric(&cluster, "cdg_uploaded_deltas_total"), 1);
    let uploader_metric = r#"cdg_top_uploader_bytes{user="admin"}"#;
    let shows_uploader = |token: &str| {
        (0..cluster.get_node_count()).any(|index| {
            let address = &cluster.get_node(index).http_address;
            let body = fetch_http_with_token(address, "/metrics", token)
                .unwrap()
                .body;
            (body
                .lines()
                .filter_map(|line| line.strip_prefix(uploader_metric)))
            .any(|value| value.trim() != "0")
        })
    };
    assert!(shows_uploader(&cluster.get_endpoint().token));
    assert_eq!(sum_metric(&cluster, uploader_metric), 0);
    let arguments = "token create --user ann --role project=admin --timeout 100s";
    let project_token = run_command(&mut create_command(&cluster.get_endpoint(), arguments));
    assert!(!shows_uploader(project_token.unwrap().trim()));
    assert!(sum_metric(&cluster, "cdg_acknowledgement_latency_seconds_count") >= 1);
    Client::start(&cluster.get_endpoint().with_token("wrong"), THREAD)
        .expect_sync_error("unauthorized");
    assert!(sum_metric(&cluster, "cdg_authentication_failures_total") >= 1);

    let count_leader_changes = || {
        (1..3)
            .map(|index| {
                cluster
                    .get_metric(index, "cdg_leader_changes_total")
                    .unwrap()
            })
            .sum::<u64>()
    };
    let initial_count = count_leader_changes();
    cluster.kill_node(0).unwrap();
    wait_until("the other nodes lead every shard", DEFAULT_TIMEOUT, || {
        (sum_metric(&cluster, "cdg_led_shards") == 8).then_some(())
    })
    .unwrap();
    assert!(count_leader_changes() > initial_count);
}

#[test]
fn logs_are_json_without_tokens_or_content() {
    let cluster = start_cluster();
    upload_message(&cluster.get_endpoint(), THREAD, "confidential text");
    Client::start(
        &cluster.get_endpoint().with_token("confidential_token"),
        THREAD,
    )
    .expect_sync_error("unauthorized");
    for index in 0..3 {
        cluster.stop_node(index).unwrap();
        let log = std::fs::read_to_string(cluster.get_node(index).log_file).unwrap();
        assert!(
            log.contains("node started")
                && !log.contains("confidential")
                && !log.contains(&cluster.get_endpoint().token)
        );
        for line in log.lines() {
            let event: Value = serde_json::from_str(line).unwrap();
            assert!(
                ["timestamp", "level", "message"]
                    .iter()
                    .all(|field| event[field].is_string()),
                "{line}"
            );
        }
    }
}

#[test]
fn metrics_have_help_and_cover_the_alert_rules() {
    let cluster = start_cluster();
    let text = fetch_http(&cluster.get_node(0).http_address, "/metrics")
        .unwrap()
        .body;
    assert_eq!(
        text.matches("# HELP ").count(),
        text.matches("# TYPE ").count()
    );
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");
    let rules = std::fs::read_to_string(format!("{directory}/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    // This cluster has no certificates.
    for name in words.filter(|word| word.starts_with("cdg_") && !word.contains("certificate")) {
        assert!(text.contains(&format!("# HELP {name} ")), "{name}");
    }

    if Command::new("promtool").arg("--version").output().is_err() {
        assert!(!cdg_testkit::is_ci(), "promtool is not installed");
        return eprintln!("promtool is not installed; skipping its checks");
    }
    let path = cluster.get_scratch_path("metrics.txt");
    std::fs::write(&path, text).unwrap();
    let script = r#"promtool check metrics < "$0" && promtool test rules alerts.test.yml"#;
    run_command(
        Command::new("sh")
            .args(["-c", script])
            .arg(path)
            .current_dir(directory),
    )
    .unwrap();
}

#[test]
fn status_check_fails_unless_the_cluster_is_healthy() {
    let cluster = start_cluster();
    let create_check = || create_command(&cluster.get_endpoint(), "cluster status --check");
    let wait_for_result = |is_success: bool| {
        let has_result = || (run_command(&mut create_check()).is_ok() == is_success).then_some(());
        wait_until(
            "the check has the expected result",
            DEFAULT_TIMEOUT,
            has_result,
        )
        .unwrap();
    };
    wait_for_result(true);
    cluster.kill_node(2).unwrap();
    wait_for_result(false);
    expect_command_error(&mut create_check(), "not healthy");
}
