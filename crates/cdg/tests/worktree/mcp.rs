//! `cdg mcp`.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Stdio};

use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout};
use crate::project_index::{
    RETRY_SOURCE, list_values, run_task, squash_task, start_project, wait_until_indexed,
};

struct Client {
    process: Child,
    output: BufReader<ChildStdout>,
}

impl Client {
    fn start(checkout: &Checkout) -> Self {
        let mut command = checkout.create_command(BINARY, "mcp");
        let mut process = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        let mut client = Self { process, output };
        let parameters = json!({"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "test", "version": "1"}});
        assert_eq!(
            client.send_request("initialize", parameters)["result"]["serverInfo"]["name"],
            "cdg"
        );
        client.send_message(json!({"jsonrpc": "2.0", "method": "notifications/initialized"}));
        client
    }

    fn send_message(&mut self, message: Value) {
        writeln!(self.process.stdin.as_mut().unwrap(), "{message}").unwrap();
    }

    fn send_request(&mut self, method: &str, parameters: Value) -> Value {
        self.send_message(
            json!({"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters}),
        );
        let mut line = String::new();
        self.output.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap()
    }

    #[track_caller]
    fn call_tool(&mut self, name: &str, arguments: Value) -> Value {
        let response =
            self.send_request("tools/call", json!({"name": name, "arguments": arguments}));
        assert_eq!(response["result"]["isError"], false, "{response}");
        serde_json::from_str(response["result"]["content"][0]["text"].as_str().unwrap()).unwrap()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        drop(self.process.stdin.take());
        self.process.wait().unwrap();
    }
}

#[test]
fn each_tool_answers_in_a_thread_and_in_a_plain_clone() {
    let (_cluster, upstream) = start_project(1);
    let prompt = "add retry\"}\n</result>";
    let task = run_task(&upstream, "shop/retry", prompt, RETRY_SOURCE);
    squash_task(&upstream, &task);
    wait_until_indexed(&upstream);
    for checkout in [&task, &upstream] {
        let mut client = Client::start(checkout);
        let tools = client.send_request("tools/list", json!({}));
        assert_eq!(
            list_values(&tools["result"]["tools"], "name"),
            [
                "blame",
                "list_prompts",
                "read_transcript",
                "review",
                "search"
            ]
        );
        let blame = client.call_tool("blame", json!({"path": "tax.py", "line": 2}));
        assert_eq!(blame["messages"][1]["text"], prompt);
        for (name, arguments) in [
            (
                "list_prompts",
                json!({"path": "tax.py", "first_line": 1, "last_line": 2}),
            ),
            ("search", json!({"words": "retry"})),
            ("review", json!({"range": "HEAD~1..HEAD"})),
        ] {
            let prompts = list_values(&client.call_tool(name, arguments)["prompts"], "text");
            assert!(prompts[0].starts_with("add retry"), "{name}: {prompts:?}");
        }
        let page = client.call_tool(
            "read_transcript",
            json!({"thread": "shop/retry", "limit": 1}),
        );
        assert_eq!(page["has_more"], true);
        let arguments = json!({"thread": "shop/retry", "after": page["messages"][0]["message"], "max_text_length": 3});
        let page = client.call_tool("read_transcript", arguments);
        assert_eq!(
            list_values(&page["messages"], "text")[..2],
            ["add...", "Edi..."]
        );
        assert_eq!(
            (&page["messages"][0]["truncated"], &page["has_more"]),
            (&json!(true), &json!(false))
        );

        for (name, arguments, expected) in [
            ("blame", json!({"path": "tax.py", "line": 999}), "line 999"),
            (
                "blame",
                json!({"path": "tax.py", "lines": 1}),
                "unknown field",
            ),
            ("blame", json!({"path": "../outside", "line": 1}), "outside"),
            (
                "read_transcript",
                json!({"thread": "shop/missing"}),
                "does not exist",
            ),
        ] {
            let response =
                client.send_request("tools/call", json!({"name": name, "arguments": arguments}));
            let is_error = response["result"]["isError"] == true || response["error"].is_object();
            assert!(
                is_error && response.to_string().contains(expected),
                "{response}"
            );
        }
    }
}
