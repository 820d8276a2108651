//! Every benchmark at a small scale. Each verifies its own answers, so success is the main check.
//!
//! Cluster tests use the `cdg` program beside `cdg-bench`, which `cargo test --workspace` builds.

use std::path::Path;
use std::process::Command;
use std::time::UNIX_EPOCH;

use cdg_testkit::{Cluster, run_command, run_json_command};
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_cdg-bench");
const PROFILES: [&str; 5] = ["typing", "clamped", "one-file", "scattered", "agent"];
const SMALL_STORM: &str = "storm --scale 0.008 --replicas 4 --deltas 1000";
const TINY_STORM: &str = "storm --scale 0.001 --replicas 3 --deltas 100";

fn create_command(arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split_whitespace());
    command
}

fn run_benchmark(arguments: &str) -> Value {
    run_json_command(&mut create_command(arguments)).unwrap()
}

fn assert_failure(command: &mut Command, expected: &str) {
    let message = run_command(command).unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn live_replica_reads_every_save() {
    let report = run_benchmark("live-replica --saves 5000 --writers 5 --files 3");
    assert_eq!(report["samples"][9]["saves"], 5000);
}

#[test]
fn forks_merge_as_expected_through_each_interface() {
    for interface in ["library", "rpc", "command-line"] {
        let report = run_benchmark(&format!(
            "forks --interface {interface} --nodes 1 --forks 8 --files 2 --lines 400 --deltas 200 --sites 10 --equal-changes"
        ));
        assert_eq!(report["model_checked_file_count"], 2);
        assert!(report["all"]["conflict_count"]["max"].as_f64() > Some(0.0));
    }
}

#[test]
fn merge_matches_the_model_for_every_profile() {
    for profile in PROFILES {
        let report = run_benchmark(&format!(
            "merge --profile {profile} --replicas 5 --deltas 3000 --repeats 1"
        ));
        let file_count = report["file_count"].as_u64().unwrap();
        assert_eq!(report["model_checked_file_count"], file_count);
        assert_eq!(report["totals"]["deltas"], 15_000 + 1 + 2 * file_count);
        assert_eq!(report["results"][0]["is_text_equal"], true);
    }
}

#[cfg(feature = "peers")]
#[test]
fn peers_merge_the_same_characters() {
    let report = run_benchmark("merge --engines yrs,loro --replicas 5 --deltas 3000 --repeats 1");
    for result in report["results"].as_array().unwrap() {
        assert_eq!(result["are_characters_equal"], true, "{result}");
    }
}

#[test]
fn the_synthetic_corpus_is_named_and_the_seed_determines_the_history() {
    let generate_workload = |seed| {
        let mut command = create_command(&format!(
            "{TINY_STORM} --generate-only --run-length 7 --seed {seed}"
        ));
        run_json_command(command.env_remove("CDG_TRACE_DIR")).unwrap()["workload"].take()
    };
    let workload = generate_workload(1);
    assert_eq!(workload["corpus"], "synthetic");
    assert_eq!(workload, generate_workload(1));
    assert_ne!(workload["state_hash"], generate_workload(2)["state_hash"]);
}

#[test]
fn deep_thread_stores_answer_at_old_versions() {
    for profile in ["typing", "agent"] {
        let report = run_benchmark(&format!(
            "deep-thread --profile {profile} --scale 0.008 --samples 3 --nodes 1"
        ));
        assert_eq!(
            report["synced_store"]["open_old_version"]["time_ms"]["count"],
            3
        );
    }
}

#[test]
fn storm_replicas_converge_in_every_variant() {
    for options in [
        "",
        "--profile agent",
        "--profile keystroke",
        "--profile mixed",
        "--profile mixed --rpc --replicas-per-store 2",
        "--profile mixed --watch",
        "--profile mixed --arrival-s 2",
        "--unequal --shared-prefix 500",
        "--kill-host-after-ms 5",
    ] {
        let report = run_benchmark(&format!("{SMALL_STORM} {options}"));
        assert_eq!(report["equal_state_hash_count"], 4, "{options}");
    }
}

#[test]
fn storm_refuses_a_mismatched_input_and_detects_a_wrong_answer() {
    let directory = tempfile::tempdir().unwrap();
    let mut command = create_command(&format!("{TINY_STORM} --nodes 1 --input input"));
    let report = run_json_command(command.current_dir(&directory)).unwrap();
    let digest = report["workload"]["digest"].as_str().unwrap().as_bytes();
    let path = directory.path().join("input");
    let mut input = std::fs::read(&path).unwrap();
    let offset = input
        .windows(digest.len())
        .position(|window| window == digest)
        .unwrap();
    input[offset] ^= 1;
    std::fs::write(&path, input).unwrap();
    assert_failure(&mut command, "wrong text or provenance");
    assert_failure(command.arg("--unequal"), "generated with other options");
}

/// Runs each of `parts` at once against one cluster, and returns the combined report.
fn run_split_benchmark(arguments: &str, parts: [&str; 2]) -> Value {
    const PREPARATION_SECONDS: u64 = 20;
    let cluster = Cluster::start(Path::new(PROGRAM).with_file_name("cdg"), 1).unwrap();
    let endpoint = cluster.get_endpoint();
    let start_at = UNIX_EPOCH.elapsed().unwrap().as_secs() + PREPARATION_SECONDS;
    let paths = ["first", "second"].map(|name| cluster.get_scratch_path(name));
    std::thread::scope(|scope| {
        for (part, path) in parts.iter().zip(&paths) {
            let mut command = create_command(&format!(
                "{arguments} {part} --start-at {start_at} --server {}",
                endpoint.addresses[0]
            ));
            endpoint.apply_to(&mut command);
            scope.spawn(move || std::fs::write(path, run_command(&mut command).unwrap()).unwrap());
        }
    });
    assert!(run_command(create_command("combine").arg(&paths[0])).is_err());
    run_json_command(create_command("combine").args(&paths)).unwrap()
}

#[test]
fn storm_ranges_combine() {
    let report = run_split_benchmark(TINY_STORM, ["--range 0..1", "--range 1..3"]);
    assert_eq!(report["rejoin_ms"]["count"], 3);
    if cfg!(target_os = "linux") {
        let time = &report["time"];
        assert_eq!(time["until_ms"], report["rejoin_ms"]["p90"]);
        assert_eq!(time["last_machines"].as_array().unwrap().len(), 2);
        assert!(time["replica_machines"]["page_faults_per_s"].is_number());
    }
}

#[test]
fn fleet_parts_combine() {
    let report = run_split_benchmark(
        "fleet --scale 0.001 --duration-s 1 --workers 2 --parts 2 --syncs-per-second 100",
        ["--part 0", "--part 1"],
    );
    assert_eq!(report["connection_count"], 50);
    for kind in ["warm", "cold", "import"] {
        assert!(
            report["sync_ms"][kind]["count"].as_u64() > Some(0),
            "{kind}"
        );
    }
}

#[test]
fn fleet_times_every_upload_at_its_writer_and_at_each_peer() {
    for (options, peer_count) in [
        ("--beside-thread bench/other", 1),
        ("--mode mixed --verify-downloads", 1),
        ("--mode one-thread", 15),
    ] {
        let report = run_benchmark(&format!(
            "fleet --scale 0.002 --duration-s 1 --workers 2 {options}"
        ));
        let get_count = |name: &str| {
            [&report, &report["same_shard"]]
                .iter()
                .filter_map(|group| group[name]["count"].as_u64())
                .sum::<u64>()
        };
        let upload_count = report["offered_uploads_per_second"].as_u64().unwrap();
        assert!(upload_count > 0);
        assert_eq!(get_count("acknowledged_ms"), upload_count);
        assert_eq!(get_count("visible_ms"), upload_count * peer_count);
    }
}

#[test]
fn dormant_threads_survive_a_restart() {
    let report = run_benchmark("fleet --mode dormant --threads 150 --workers 2");
    assert_eq!(report["first_sync_ms"]["count"], 150);
}

#[test]
fn everyday_wire_sizes_meet_their_targets() {
    let report = run_benchmark("everyday --scale 0.008 --samples 4 --failovers 1");
    let get_figure = |pointer| report.pointer(pointer).unwrap().as_f64().unwrap();
    assert!((1.0..=256.0).contains(&get_figure("/handshake/bytes_sent_without_token")));
    assert!((1.0..=256.0).contains(&get_figure("/handshake/bytes_received")));
    assert!((1.0..33.0).contains(&get_figure("/keystroke_bytes/p50")));
}

#[test]
fn every_method_and_command_has_a_verified_cell() {
    let report = run_benchmark("commands --histories mixed --factors 1 --scale 0.003 --nodes 1");
    let cells = &report["histories"]["mixed"]["at_1x"]["cells"];
    for name in ["rpc get_state_hash", "viewer trace_range", "cdg status"] {
        assert!(cells[name][1]["time_ms"].is_number(), "{name}");
    }
}

#[test]
fn every_difficult_history_matches_the_model() {
    let report = run_benchmark("commands --scale 0.001 --cells library");
    let histories = report["histories"].as_object().unwrap();
    assert_eq!(histories.len(), 20);
    for (name, history) in histories {
        for size in ["at_1x", "at_10x"] {
            let file_count = history[size]["model_checked_file_count"].as_u64();
            assert!(file_count > Some(0), "{name} {size}");
        }
    }
}

#[test]
fn plots_show_the_figures_and_escape_labels() {
    let directory = tempfile::tempdir().unwrap();
    let report = json!({
        "rejoin_ms": { "p50": 1000, "p99": 2500 },
        "acknowledged_ms": { "p99": 100 },
        "acknowledged_deltas_per_second": 1_500_000,
    });
    std::fs::write(directory.path().join("report"), report.to_string()).unwrap();
    let draw_plot = |arguments| {
        run_command(
            create_command(&format!("plot {arguments} --output plot.svg")).current_dir(&directory),
        )
        .unwrap();
        std::fs::read_to_string(directory.path().join("plot.svg")).unwrap()
    };
    let svg = draw_plot("rejoin <b>=report");
    assert!(
        svg.contains(">&lt;b&gt;<") && svg.contains(">2.50<"),
        "{svg}"
    );
    assert!(draw_plot("scale-out 3=report 12=report").contains(">6.00<"));
}
