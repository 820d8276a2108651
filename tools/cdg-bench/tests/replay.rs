//! `cdg-bench replay` against the published results of every trace in `CDG_TRACE_DIR`.

use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::{Value, json};

fn run_replay(path: &Path, arguments: &[&str]) -> Output {
    Command::new(env!("CARGO_BIN_EXE_cdg-bench"))
        .arg("replay")
        .arg(path)
        .args(arguments)
        .output()
        .unwrap()
}

fn parse_values(bytes: &[u8]) -> Vec<Value> {
    serde_json::Deserializer::from_slice(bytes)
        .into_iter()
        .map(Result::unwrap)
        .collect()
}

fn parse_output(output: &Output) -> Vec<Value> {
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    parse_values(&output.stdout)
}

fn replay_transactions(transactions: &Value, arguments: &[&str]) -> Output {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("trace.json");
    std::fs::write(&path, json!({ "txns": transactions }).to_string()).unwrap();
    run_replay(&path, arguments)
}

fn check_trace_file(path: &Path) {
    let input = flate2::read::GzDecoder::new(std::fs::File::open(path).unwrap());
    let traces = parse_values(std::io::read_to_string(input).unwrap().as_bytes());
    let results = parse_output(&run_replay(path, &["--blame"]));
    assert_eq!(results.len(), traces.len());
    for (index, (result, trace)) in results.iter().zip(&traces).enumerate() {
        assert!(
            result["text"] == trace["endContent"],
            "text of trace {index} in {path:?}"
        );
        let is_blame_equal = trace
            .get("endBlame")
            .is_none_or(|blame| *blame == result["blame"]);
        assert!(is_blame_equal, "blame of trace {index} in {path:?}");
    }
    let seed = rand::random::<u64>().to_string();
    let seeded = parse_output(&run_replay(path, &["--blame", "--seed", &seed]));
    assert!(seeded == results, "{path:?} differs with --seed {seed}");
}

#[test]
#[cfg_attr(not(has_traces), ignore = "CDG_TRACE_DIR is not set")]
fn every_trace_gives_its_published_result_in_any_order() {
    let directory = std::env::var_os("CDG_TRACE_DIR").expect("CDG_TRACE_DIR is set");
    let paths: Vec<PathBuf> = std::fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.extension().is_some_and(|extension| extension == "gz"))
        .collect();
    assert!(!paths.is_empty(), "CDG_TRACE_DIR holds no traces");
    std::thread::scope(|scope| {
        for path in &paths {
            scope.spawn(|| check_trace_file(path));
        }
    });
}

#[test]
fn concurrent_inserts_sort_by_agent_and_merge_through_an_empty_transaction() {
    let transactions = json!([
        { "parents": [], "agent": 10, "patches": [[0, 0, "b🙂"]] },
        { "parents": [], "agent": 9, "patches": [[0, 0, "a"]] },
        { "parents": [0, 1], "agent": 9, "patches": [] },
        { "agent": 9, "patches": [[3, 0, "c"], [0, 0, ""]] },
    ]);
    for arguments in [&["--blame"][..], &["--blame", "--seed", "1"]] {
        let results = parse_output(&replay_transactions(&transactions, arguments));
        assert_eq!(results, [json!({ "text": "ab🙂c", "blame": [1, 0, 0, 3] })]);
    }
}

#[test]
fn an_agent_may_be_concurrent_with_itself() {
    let transactions = json!([
        { "parents": [], "agent": 0, "patches": [[0, 0, "abc"]] },
        { "parents": [0], "agent": 0, "patches": [[0, 1, ""]] },
        { "parents": [0], "agent": 0, "patches": [[2, 1, "d"]] },
    ]);
    assert_eq!(
        parse_output(&replay_transactions(&transactions, &[])),
        [json!({ "text": "bd" })]
    );
}

#[test]
fn an_invalid_trace_is_refused_with_its_cause() {
    for (transactions, expected) in [
        (
            json!([{ "parents": [0], "patches": [] }]),
            "parent 0 of transaction 0",
        ),
        (
            json!([{ "patches": [[5, 0, "a"]] }]),
            "transaction 0 is past the end",
        ),
        (json!([{ "agent": 1 }]), "missing field `patches`"),
    ] {
        let output = replay_transactions(&transactions, &[]);
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1));
        assert!(message.contains(expected), "{message}");
    }
}
