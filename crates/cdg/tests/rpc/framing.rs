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
        (b"[]", -32600, None),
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
    let write = json!({"path": "pipelined", "text": ""});
    let write = replica.send_request("create_file", write).unwrap();
    expected["pipelined"] = "".into();
    for parameters in [json!({}), json!({"limit": 100})] {
        let result = replica.request("read_files", parameters);
        assert!(result["files"] == expected && result["version"].is_array());
    }
    replica.wait_for_response(write).unwrap();
}

#[test]
fn a_late_failure_of_a_large_read_returns_an_error_and_no_result() {
    let (directory, mut replica) = create_replica(None);
    let data_directory = directory.path().join("data");
    let list_files = || {
        let entries = std::fs::read_dir(&data_directory).unwrap();
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
    };
    // The first files are read before the chunk of the last one.
    for index in 0..300 {
        let text = "x".repeat(if index == 0 { 5 << 20 } else { 1 });
        replica.request(
            "create_file",
            json!({"path": index.to_string(), "text": text}),
        );
    }
    cdg_client::Store::open_existing(directory.path())
        .unwrap()
        .seal()
        .unwrap();
    let earlier_files = list_files();
    let text = String::from_iter((0..200_000u64).map(|index| (index.pow(3) % 999_983).to_string()));
    replica.request("create_file", json!({"path": "last", "text": text}));
    let last_files = Vec::from_iter(
        list_files()
            .into_iter()
            .filter(|path| !earlier_files.contains(path)),
    );
    replica.kill();
    std::fs::remove_dir_all(directory.path().join("snapshots")).ok();

    let mut command = std::process::Command::new(BINARY);
    command
        .args(["rpc", "--thread", THREAD, "--store"])
        .arg(directory.path());
    let mut replica = RpcProcess::start_command(command.env("RAYON_NUM_THREADS", "1")).unwrap();
    replica.request("list_files", json!({}));
    (last_files.iter()).for_each(|path| std::fs::remove_file(path).unwrap());
    let error = replica.call("read_files", json!({})).map(drop).unwrap_err();
    assert!(matches!(error, cdg_testkit::Error::Rpc { kind, .. } if kind == "corrupt"));
    assert_eq!(
        replica.request("read_file", json!({"path": "1"}))["text"],
        "x"
    );
}

/// Reduces each response to its ID and its error code, or `null` for a result.
fn summarize_response(response: &Value) -> Value {
    if let Some(responses) = response.as_array() {
        return responses.iter().map(summarize_response).collect();
    }
    assert_eq!(response["jsonrpc"], "2.0");
    assert_ne!(
        response.get("result").is_some(),
        response.get("error").is_some()
    );
    json!({ "id": response.get("id").unwrap(), "code": response["error"]["code"] })
}

fn assert_responses(input: &str, expected: Value) {
    let input = input.replace('@', r#""jsonrpc":"2.0""#);
    let responses = Value::from(exchange_lines(input.as_bytes()));
    assert_eq!(summarize_response(&responses), expected, "{:.200}", input);
}

#[test]
fn a_notification_gets_no_response_even_if_it_fails() {
    for notification in [
        r#"{@,"method":"read_file","params":["a"]}"#,
        r#"{@,"method":"read_file","params":{"path":"missing"}}"#,
        r#"{@,"method":"read_file","params":{"\ud800":1}}"#,
        r#"{@,"method":"get_status","params":[]}"#,
        r#"{@,"method":"unknown","params":[1]}"#,
        r#"{@,"method":"sync","params":{"timeout_ms":"soon"}}"#,
        r#"[{@,"method":"get_status"},{@,"method":"unknown"}]"#,
    ] {
        assert_responses(notification, json!([]));
    }
}

#[test]
fn a_request_gets_the_error_code_that_json_rpc_specifies() {
    for (request, id, code) in [
        (r#"{@,"id":null,"method":"get_status"}"#, json!(null), None),
        (
            r#"{@,"id":-1.5,"method":"get_status","params":[]}"#,
            json!(-1.5),
            None,
        ),
        (
            r#"{@,"id":"é","method":"unknown","params":[1]}"#,
            json!("é"),
            Some(-32601),
        ),
        (
            r#"{@,"id":1,"method":"get_status","params":[null]}"#,
            json!(1),
            Some(-32602),
        ),
        (
            r#"{@,"id":1,"method":"get_status","params":"a"}"#,
            json!(1),
            Some(-32600),
        ),
        (
            r#"{@,"method":"get_status","params":3}"#,
            json!(null),
            Some(-32600),
        ),
        (r#"{@,"method":1}"#, json!(null), Some(-32600)),
        (
            r#"[{@,"id":1,"method":"get_status"},{@,"method"]"#,
            json!(null),
            Some(-32700),
        ),
    ] {
        assert_responses(request, json!([{ "id": id, "code": code }]));
    }
}

#[test]
fn a_batch_runs_in_order_and_gets_one_array() {
    let batch = [
        r#"{@,"id":1,"method":"read_file","params":{"path":"a"}}"#,
        r#"{@,"method":"create_file","params":{"path":"a","text":"TEXT"}}"#,
        r#"{@,"id":2,"method":"read_file","params":{"path":"a"}}"#,
        r#"7,["2.0",1,"get_status",{}]"#,
        r#"{@,"id":3,"method":"unknown"}"#,
    ];
    let expected = json!([[
        { "id": 1, "code": -32000 },
        { "id": 2, "code": null },
        { "id": null, "code": -32600 },
        { "id": null, "code": -32600 },
        { "id": 3, "code": -32601 },
    ]]);
    for text in ["short".to_owned(), "long".repeat(1 << 20)] {
        let input = format!(" [{}]", batch.join(",")).replace("TEXT", &text);
        assert_responses(&input, expected.clone());
    }
    let oversized = format!("[{}1]", "1,".repeat(65_536));
    assert_responses(&oversized, json!([{ "id": null, "code": -32000 }]));
}

#[test]
fn a_batch_waits_for_its_sync_and_delays_no_later_request() {
    // The listener never answers, so the sync ends at its timeout.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let directory = tempfile::tempdir().unwrap();
    let lines = [
        json!([
            { "jsonrpc": "2.0", "id": 1, "method": "sync", "params": { "timeout_ms": 2000 } },
            { "jsonrpc": "2.0", "id": 2, "method": "get_status" },
        ]),
        json!([{ "jsonrpc": "2.0", "id": 3, "method": "get_status" }]),
    ];
    let input_path = directory.path().join("input");
    fs::write(&input_path, format!("{}\n{}\n", lines[0], lines[1])).unwrap();
    let output = create_command("rpc", &directory.path().join("store"))
        .args(["--thread", THREAD])
        .env("CDG_SERVER", listener.local_addr().unwrap().to_string())
        .env("CDG_TOKEN", "token")
        .stdin(fs::File::open(input_path).unwrap())
        .output()
        .unwrap();
    let responses = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    assert_eq!(
        summarize_response(&responses.map(Result::unwrap).collect()),
        json!([
            [{ "id": 3, "code": null }],
            [{ "id": 1, "code": -32000 }, { "id": 2, "code": null }],
        ])
    );
}
