//! `cdg demo`: scripted replicas on real processes, through a network cut and the loss of the host.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cdg_testkit::{Cluster, LinkState, Network, RpcProcess};
use cdg_web::Link;
use serde_json::{Value, json};

use super::demo_storm::run_storm;
use super::signals::StopSignal;

const THREAD: &str = "demo/retry-uploads";
const SOURCE_PATH: &str = "src/upload.rs";
const SOURCE_TEXT: &str = "\
use std::time::Duration;

/// Sends one batch to the server.
pub fn upload(client: &Client, batch: &Batch) -> Result<(), Error> {
    client.send(batch, Duration::from_secs(5))
}
";
const RETRY_FUNCTION: &str = "
/// Calls `operation` up to five times, with exponential backoff.
fn retry<T>(operation: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    for attempt in 0..4 {
        match operation() {
            Err(Error::Timeout) => sleep(Duration::from_millis(100 << attempt)),
            result => return result,
        }
    }
    operation()
}
";
const TEST_TEXT: &str = "\
#[test]
fn upload_succeeds_after_two_timeouts() {
    let client = Client::with_failures(2);
    assert!(upload(&client, &Batch::default()).is_ok());
}
";
const PROMPT: &str = "Uploads fail on unreliable networks. Add retries and a test.";
const RETRY_TOOL_CALL: &str = "Edit src/upload.rs: retry with exponential backoff";
const TRACED_TEXT: &str = "100 << attempt";

#[derive(clap::Args)]
pub struct Arguments {
    /// Stop after the verification instead of keeping the cluster and the viewer running
    #[arg(long)]
    exit: bool,
}

/// One `cdg rpc` process with its own store.
struct Participant {
    name: &'static str,
    process: RpcProcess,
}

impl Participant {
    fn start(name: &'static str, cluster: &Cluster, network: &Network) -> Result<Self> {
        let endpoint = network.get_endpoint().with_variable("CDG_AUTHOR", name);
        let store = cluster.get_scratch_path(name);
        let process = RpcProcess::start(get_binary_path()?, &store, THREAD, Some(&endpoint))?;
        Ok(Self { name, process })
    }

    fn call(&mut self, method: &str, params: Value) -> Result<Value> {
        self.process
            .call(method, params)
            .with_context(|| format!("{method} failed on {}", self.name))
    }

    fn sync_thread(&mut self) -> Result<()> {
        self.call("sync", json!({})).map(drop)
    }

    fn append_message(&mut self, role: &str, text: &str, parent: Option<&Value>) -> Result<Value> {
        let params = json!({"role": role, "text": text, "parent": parent});
        Ok(self.call("append_message", params)?["message"].take())
    }

    fn read_file(&mut self, path: &str) -> Result<String> {
        let result = self.call("read_file", json!({"path": path}))?;
        Ok(get_string(&result["text"]).to_owned())
    }

    /// Replaces the first `old_text` after `prefix` in the source file, which is ASCII.
    fn edit_source(
        &mut self,
        prefix: &str,
        old_text: &str,
        new_text: &str,
        cause: &Value,
    ) -> Result<()> {
        let offset = find_offset(&self.read_file(SOURCE_PATH)?, prefix)? + prefix.len();
        let splices = json!([[offset, old_text.len(), new_text]]);
        self.call(
            "edit_file",
            json!({"path": SOURCE_PATH, "splices": splices, "cause": cause}),
        )
        .map(drop)
    }

    fn merge_into_main(&mut self) -> Result<()> {
        self.call("switch_branch", json!({"branch": "main"}))?;
        self.call("merge_branch", json!({"branch": self.name}))
            .map(drop)
    }
}

pub fn run_demo(arguments: Arguments) -> Result<()> {
    let mut stop_signal = StopSignal::install()?;
    println!("1. Starting a cluster of 3 nodes");
    let cluster = Cluster::start(get_binary_path()?, 3)?;
    let network = Network::start(&cluster.get_endpoint())?;
    let start = |name| Participant::start(name, &cluster, &network);
    let mut participants = [
        start("alice")?,
        start("bob")?,
        start("retry-agent")?,
        start("test-agent")?,
    ];

    println!("2. Two laptops and two subagents join the thread {THREAD}");
    let plan = start_thread(&mut participants[0])?;
    participants
        .iter_mut()
        .try_for_each(Participant::sync_thread)?;

    println!("3. Cutting the network; all four keep editing offline");
    network.set_state(LinkState::Refusing);
    edit_offline(&mut participants, &plan)?;
    let offline_sync = participants[0]
        .process
        .call("sync", json!({"timeout_ms": 200}));
    ensure!(
        offline_sync.is_err(),
        "sync succeeded while the network was cut"
    );

    let host_index = cluster.find_host(THREAD)?;
    println!(
        "4. Sending SIGKILL to the thread's host, {}",
        cluster.get_node(host_index).address
    );
    cluster.kill_node(host_index)?;

    println!("5. Restoring the network");
    network.set_state(LinkState::Connected);
    let rejoin_start = Instant::now();
    // The first round uploads every edit; the second delivers the last uploads to everyone.
    for _ in 0..2 {
        participants
            .iter_mut()
            .try_for_each(Participant::sync_thread)?;
    }
    let rejoin_ms = rejoin_start.elapsed().as_millis();
    let new_host = cluster.get_node(cluster.find_host(THREAD)?);
    println!(
        "   Rejoined through {} in {rejoin_ms} ms, failover included",
        new_host.address
    );

    println!("6. Comparing state hashes, also with a new replica");
    let mut new_replica = start("new-replica")?;
    new_replica.sync_thread()?;
    verify_replicas(&mut new_replica, &mut participants)?;

    println!("7. Tracing a character to its message\n");
    trace_character(&mut participants[1])?;
    println!("\nAll 5 replicas agree.");

    println!("\n8. Eight sandboxes with 1 MB each rejoin another thread through two caches");
    run_storm(&get_binary_path()?, &cluster)?;
    if arguments.exit {
        return Ok(());
    }

    cluster.restart_node(host_index)?;
    let endpoint = cluster.get_endpoint();
    let link = Link {
        thread: Some(THREAD),
        path: Some(SOURCE_PATH),
        token: Some(&endpoint.token),
        ..Link::default()
    };
    println!(
        "\nViewer:   {}",
        link.format_url(&format!("http://{}", new_host.http_address))
    );
    println!(
        "Clients:  export CDG_SERVER={} CDG_TOKEN={}",
        endpoint.addresses.join(","),
        endpoint.token
    );
    println!("Press Ctrl-C to stop the cluster and delete its data.");
    stop_signal.wait_for_signal(Duration::MAX);
    Ok(())
}

/// Creates the source file and the conversation. Returns the message that spawns the subagents.
fn start_thread(alice: &mut Participant) -> Result<Value> {
    alice.call(
        "create_file",
        json!({"path": SOURCE_PATH, "text": SOURCE_TEXT}),
    )?;
    let prompt = alice.append_message("user", PROMPT, None)?;
    alice.append_message(
        "assistant",
        "Starting one subagent for the retries and one for the test.",
        Some(&prompt),
    )
}

fn edit_offline(participants: &mut [Participant; 4], plan: &Value) -> Result<()> {
    let [alice, bob, retry_agent, test_agent] = participants;

    let request = alice.append_message("user", "Mention the retries in the doc comment.", None)?;
    alice.edit_source(
        "batch to the server",
        "",
        ", retrying after a timeout",
        &request,
    )?;

    let request = bob.append_message("user", "5 seconds is too short for large batches.", None)?;
    bob.edit_source("from_secs(", "5", "30", &request)?;
    let offset = find_offset(&bob.read_file(SOURCE_PATH)?, "30")?;
    let text = "Should this be configurable?";
    bob.call(
        "add_comment",
        json!({"path": SOURCE_PATH, "offset": offset, "length": 2, "text": text}),
    )?;

    retry_agent.call("create_branch", json!({"branch": retry_agent.name}))?;
    let tool_call = retry_agent.append_message("tool", RETRY_TOOL_CALL, Some(plan))?;
    retry_agent.edit_source("Error> {\n    ", "", "retry(|| ", &tool_call)?;
    retry_agent.edit_source("from_secs(5))", "", ")", &tool_call)?;
    retry_agent.edit_source("\n}\n", "", RETRY_FUNCTION, &tool_call)?;
    retry_agent.merge_into_main()?;

    test_agent.call("create_branch", json!({"branch": test_agent.name}))?;
    let tool_call = test_agent.append_message("tool", "Write tests/upload.rs", Some(plan))?;
    test_agent.call(
        "create_file",
        json!({"path": "tests/upload.rs", "text": TEST_TEXT, "cause": tool_call}),
    )?;
    test_agent.merge_into_main()
}

fn verify_replicas(reference: &mut Participant, participants: &mut [Participant]) -> Result<()> {
    let expected_text = SOURCE_TEXT
        .replace("server.", "server, retrying after a timeout.")
        .replace("client.send", "retry(|| client.send")
        .replace("from_secs(5))", "from_secs(30)))")
        + RETRY_FUNCTION;
    ensure!(
        reference.read_file(SOURCE_PATH)? == expected_text,
        "{SOURCE_PATH} differs from the expected merge"
    );
    ensure!(
        reference.read_file("tests/upload.rs")? == TEST_TEXT,
        "tests/upload.rs differs from the saved text"
    );

    let expected = reference.call("get_state_hash", json!({}))?;
    for participant in participants.iter_mut().chain([reference]) {
        let actual = participant.call("get_state_hash", json!({}))?;
        println!(
            "   {:<12} {}",
            participant.name,
            get_string(&actual["hash"])
        );
        ensure!(
            actual == expected,
            "{} has state {actual}, expected {expected}",
            participant.name
        );
    }
    Ok(())
}

/// Prints the merged file and the chain of messages behind one of its characters.
fn trace_character(participant: &mut Participant) -> Result<()> {
    let text = participant.read_file(SOURCE_PATH)?;
    for (index, line) in text.lines().enumerate() {
        println!("   {:>2} | {line}", index + 1);
        if let Some(column) = line.find(TRACED_TEXT) {
            println!("      | {:column$}^", "");
        }
    }
    println!();

    let params =
        json!({"path": SOURCE_PATH, "offset": find_offset(&text, TRACED_TEXT)?, "length": 1});
    let mut message_id = participant.call("blame_file", params)?["spans"][0]["message"].clone();
    let mut message_texts = Vec::new();
    while !message_id.is_null() {
        let mut message = participant.call("get_message", json!({"message": message_id}))?;
        let [role, author, text] =
            ["role", "author", "text"].map(|field| get_string(&message[field]));
        println!("   caused by {:<20} {text}", format!("{role} ({author}):"));
        message_texts.push(text.to_owned());
        message_id = message["parent"].take();
    }
    ensure!(
        matches!(&message_texts[..], [cause, _, prompt] if cause == RETRY_TOOL_CALL && prompt == PROMPT),
        "the character traces to {message_texts:?}, expected the tool call, the plan and the prompt"
    );
    Ok(())
}

fn get_binary_path() -> Result<PathBuf> {
    std::env::current_exe().context("failed to locate the cdg executable")
}

fn find_offset(text: &str, pattern: &str) -> Result<usize> {
    text.find(pattern)
        .with_context(|| format!("{SOURCE_PATH} does not contain {pattern:?}"))
}

fn get_string(value: &Value) -> &str {
    value.as_str().unwrap_or_default()
}
