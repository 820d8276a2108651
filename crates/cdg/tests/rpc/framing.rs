//! The JSON-RPC envelope.

use super::*;

/// Runs `cdg rpc` on a new store with `input` as its whole standard input, and returns its lines.
fn exchange_lines(input: &[u8]) -> Vec<Value> {
    let directory = tempfile::tempdir().unwrap();
    let input_path = directory.path().join("input");
    fs::write(&input_path, input).unwrap();
    let mut command = create_command("rpc", &directory.path().join("store"));
    let output = command
        .args(["--thread", THREAD])
        .stdin(fs::File::open(input_path).unwrap())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout)
        .unwrap()
        .lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

#[test]
fn a_malformed_line_gets_an_error_and_the_next_line_is_served() {
    let nested = format!(
        r#"{{"jsonrpc":"2.0","id":1,"method":"list_files","params":{{"version":{}{}}}}}"#,
        "[".repeat(100_000),
        "]".repeat(100_000)
    );
    let cases: [(&[u8], i32, Option<u32>); 12] = [
        (br#"{"jsonrpc":"2.0","id":1,"method":"get_st"#, -32700, None),
        (
            b"{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"\xff\"}",
            -32700,
            None,
        ),
        (
            br#"{"jsonrpc":"2.0","id":1,"method":"get_status"} x"#,
            -32700,
            None,
        ),
        (b"7", -32600, None),
        (br#"["2.0",1,"get_status",{}]"#, -32600, None),
        (br#"{"jsonrpc":"2.0","id":1}"#, -32600, Some(1)),
        (
            br#"{"jsonrpc":"1.0","method":"get_status","id":1}"#,
            -32600,
            Some(1),
        ),
        (
            br#"{"jsonrpc":"2.0","id":{},"method":"get_status"}"#,
            -32600,
            None,
        ),
        (
            br#"{"jsonrpc":"2.0","id":1,"method":"unknown"}"#,
            -32601,
            Some(1),
        ),
        (
            br#"{"jsonrpc":"2.0","id":1,"method":"read_file","params":["a"]}"#,
            -32602,
            Some(1),
        ),
        (
            br#"{"jsonrpc":"2.0","id":1,"method":"read_file","params":{"path":"\ud800"}}"#,
            -32602,
            Some(1),
        ),
        (nested.as_bytes(), -32602, Some(1)),
    ];
    let responses = exchange_lines(&cases.map(|(line, ..)| line).join(&b'\n'));
    assert_eq!(responses.len(), cases.len());
    for ((_, code, id), response) in cases.iter().zip(responses) {
        assert_eq!(
            (&response["error"]["code"], &response["id"]),
            (&json!(code), &json!(id)),
            "{response}"
        );
        assert!(response["error"]["data"]["kind"].is_string());
    }
}

#[test]
fn ids_are_echoed_and_a_request_without_one_gets_no_response() {
    let lines = [
        r#"{"jsonrpc":"2.0","method":"create_file","params":{"path":"a","text":""}}"#,
        r#"{"jsonrpc":"2.0","method":"unknown"}"#,
        "",
        r#"{"jsonrpc":"2.0","id":"name","method":"list_files"}"#,
        r#"{"jsonrpc":"2.0","id":null,"method":"list_files","params":{"version":null}}"#,
    ];
    let responses = exchange_lines(lines.join("\r\n").as_bytes());
    assert!(
        responses
            .iter()
            .all(|response| response["result"]["paths"] == json!(["a"]))
    );
    assert_eq!(
        select_fields(&responses.into(), &["jsonrpc", "id"]),
        json!([["2.0", "name"], ["2.0", null]])
    );
}

#[test]
fn pipelined_requests_run_in_order() {
    let mut input =
        json!({"jsonrpc": "2.0", "method": "create_file", "params": {"path": PATH, "text": ""}})
            .to_string();
    for index in 0..3000 {
        let parameters = json!({"path": PATH, "splices": [[index, 0, "k"]]});
        input += &format!(
            "\n{}",
            json!({"jsonrpc": "2.0", "id": index, "method": "edit_file", "params": parameters})
        );
    }
    let responses = exchange_lines(input.as_bytes());
    assert_eq!(responses.len(), 3000);
    for (index, response) in responses.iter().enumerate() {
        assert!(
            response["id"] == index && response["result"]["length"] == index + 1,
            "{response}"
        );
    }
}

#[test]
fn files_beyond_the_memory_limit_of_a_result_are_read_whole() {
    let (_directory, mut replica) = create_replica(None);
    let mut expected = json!({});
    for index in 0..8 {
        let (path, text) = (index.to_string(), format!("\"{index}\"\n").repeat(500_000));
        replica.request("create_file", json!({"path": path, "text": text}));
        expected[path] = text.into();
    }
    assert!(replica.request("read_files", json!({}))["files"] == expected);
}
