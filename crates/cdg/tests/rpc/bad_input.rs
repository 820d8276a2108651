//! A refused request names the right kind of error and changes nothing.

use super::*;

const UNKNOWN_ID: &str = "00000000000000ab-00000000";

#[test]
fn refused_requests_change_nothing() {
    let (_directory, mut replica) = create_replica(None);
    let edit = replica.create_file("a😀b");
    replica.request("create_file", json!({"path": "src/b.txt", "text": ""}));
    let fork = replica.request("create_branch", json!({"branch": "fork"}))["version"].take();
    replica.request("switch_branch", json!({"branch": "main"}));
    let initial_state = (replica.get_status(), replica.get_state_hash());

    let cases = json!({
        "out_of_range": [
            ["edit_file", {"path": PATH, "splices": [[4, 0, "x"]]}],
            ["edit_file", {"path": PATH, "splices": [[0, 0, "x"], [0, 5, ""]]}],
            ["edit_file", {"path": PATH, "splices": [[1_u64 << 32, 0, "x"]]}],
            ["edit_file", {"path": PATH, "splices": [[1, u64::MAX, "x"]]}],
            ["edit_file", {"path": PATH, "splices": [[2, 0, "x"]], "unit": "utf16"}],
            ["edit_file", {"path": PATH, "splices": [[1, 3, ""]], "unit": "utf8"}],
            ["blame_file", {"path": PATH, "offset": 4}],
            ["blame_file", {"path": PATH, "offset": 1, "length": u64::MAX}],
            ["add_comment", {"path": PATH, "offset": 2, "length": 2, "text": "note"}],
        ],
        "not_found": [
            ["read_file", {"path": "missing"}],
            ["read_file", {"path": PATH, "version": []}],
            ["read_file", {"path": PATH, "version": [UNKNOWN_ID]}],
            ["read_file", {"path": PATH, "version": ["nonsense"]}],
            ["list_files", {"version": [UNKNOWN_ID]}],
            ["list_messages", {"after": UNKNOWN_ID}],
            ["list_changes", {"message": UNKNOWN_ID}],
            ["list_comments", {"path": "missing"}],
            ["list_conflicts", {"version": [UNKNOWN_ID]}],
            ["get_state_hash", {"version": [UNKNOWN_ID]}],
            ["get_message", {"message": edit[0]}],
            ["edit_file", {"path": PATH, "splices": [[0, 0, "x"]], "version": [UNKNOWN_ID]}],
            ["edit_file", {"path": PATH, "splices": [[0, 0, "x"]], "cause": UNKNOWN_ID}],
            ["edit_file", {"path": PATH, "splices": [[0, 0, "x"]], "cause": edit[0]}],
            ["append_message", {"role": "user", "text": "x", "parent": UNKNOWN_ID}],
            ["extend_message", {"message": UNKNOWN_ID, "text": "x"}],
            ["rename_file", {"path": "missing", "to": "new"}],
            ["remove_file", {"path": "src"}],
            ["create_branch", {"branch": "new", "version": [UNKNOWN_ID]}],
            ["switch_branch", {"branch": "missing"}],
            ["merge_branch", {"branch": "missing"}],
        ],
        "already_exists": [
            ["create_file", {"path": PATH, "text": ""}],
            ["create_file", {"path": "src", "text": ""}],
            ["create_file", {"path": "a.txt/child", "text": ""}],
            ["rename_file", {"path": PATH, "to": "src/b.txt"}],
            ["create_branch", {"branch": "fork"}],
            ["create_branch", {"branch": "main"}],
        ],
        "invalid_argument": [
            ["create_file", {"path": "", "text": ""}],
            ["create_file", {"path": "/absolute", "text": ""}],
            ["create_file", {"path": "a/../b", "text": ""}],
            ["create_file", {"path": "a//b", "text": ""}],
            ["create_file", {"path": "nul\0", "text": ""}],
            ["create_file", {"path": "new"}],
            ["rename_file", {"path": PATH, "to": ".git/config"}],
            ["edit_file", {"path": PATH, "splices": [[0, 0, "x"]], "version": fork}],
            ["edit_file", {"path": PATH, "splices": [[0, 0, "x"]], "versoin": edit}],
            ["edit_file", {"path": PATH, "splices": [[-1, 0, "x"]]}],
            ["edit_file", {"path": PATH, "splices": [[0.5, 0, "x"]]}],
            ["edit_file", {"path": PATH, "splices": [[0, 0]]}],
            ["read_file", {"path": PATH, "version": edit[0]}],
            ["read_file", {"path": 7}],
            ["stat_file", {"path": PATH, "unit": "lines"}],
            ["append_message", {"role": "robot", "text": "x"}],
            ["create_branch", {"branch": ""}],
            ["sync", {"timeout_ms": "soon"}],
        ],
        "limit_exceeded": [
            ["append_message", {"role": "tool", "text": "x".repeat(65 << 20)}],
            ["create_file", {"path": "x".repeat(5000), "text": ""}],
            ["create_branch", {"branch": "x".repeat(5000)}],
        ],
    });
    let mut mismatches = Vec::new();
    for (kind, requests) in cases.as_object().unwrap() {
        for (index, request) in requests.as_array().unwrap().iter().enumerate() {
            let result = replica.call(request[0].as_str().unwrap(), request[1].clone());
            if result.as_ref().err().and_then(|error| error.get_rpc_kind()) != Some(kind) {
                mismatches.push(format!("{kind} case {index}: {result:?}"));
            }
            assert_eq!(
                (replica.get_status(), replica.get_state_hash()),
                initial_state,
                "{kind} case {index}"
            );
        }
    }
    assert!(mismatches.is_empty(), "{mismatches:#?}");
    replica.splice_text(3, 0, "c");
    assert_eq!(replica.read_text(), "a😀bc");
}

#[test]
fn a_store_refuses_another_thread() {
    let (directory, replica) = create_replica(None);
    replica.close().unwrap();
    let output = create_command("rpc", directory.path())
        .args(["--thread", "other"])
        .output()
        .unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains(THREAD));
}
